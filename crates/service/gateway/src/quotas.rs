//! Limits what a gateway forwards to the operators, whoever sends it and from whatever address.
//!
//! A gateway cannot check a parcel, and forwards it once for each operator. Junk would therefore fill the outgoing link
//! long before the incoming one. There are three quotas:
//!
//! - A few thousand parcels may be forwarded *unvetted*, and each of those that is saved is refunded. Beyond that, the
//!   operators are first asked whether a parcel's tickets are valid.
//! - Each meter may have a few parcels forwarded in an interval, so that a valid one cannot be replayed without end.
//! - Parcels for old intervals have a rate limit of their own.

use gridsum_protocol::{Interval, MeterId};
use std::collections::HashMap;
use std::time::{Duration, Instant};

/// The rate limit on parcels for old intervals. Parcels share an upload only with others of their interval, so each of
/// these may cost seven requests. And it is too late to count, so it can bring only a receipt.
const OLD_PARCELS_PER_S: u32 = 1000;
/// The most parcels that may have been forwarded unvetted, and not been saved. They take 20 MB on the outgoing link.
const UNVETTED_MAX: u32 = 4096;
/// How fast that quota refills by itself, since some honest parcels are never saved. This is also all that a lasting
/// flood gets through: 4 Mbit/s.
const UNVETTED_REFILL_PER_S: u32 = 100;
/// How many of one meter's parcels are forwarded in an interval. It needs one, and another if the gateway gives up on
/// the first.
const FORWARDS_MAX: u8 = 3;

/// Names the quota of [`FORWARDS_MAX`] that a parcel counts against.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct QuotaKey {
    pub meter: MeterId,
    /// In a stall a meter may deal to two committees.
    pub epoch: u32,
    /// The parcel's interval, if that is the newest or its cutoff is to come. All older ones are counted together, so that
    /// replays of them cannot use up the quota for a parcel that is on time.
    pub interval: Option<Interval>,
}

pub(crate) struct Quotas {
    /// When the quotas for each second were last refilled.
    since: Instant,
    /// How many more parcels for old intervals may be taken in this second.
    old: u32,
    /// How many more parcels may be forwarded unvetted.
    unvetted: u32,
    /// The newest interval that has opened, by the earliest and by the latest time that is plausible. The two differ
    /// only after a step of the clock.
    newest: [Interval; 2],
    /// How many parcels have been forwarded for each meter. Only meters that an honest operator knows get an entry, so
    /// the roster bounds its size.
    forwards: HashMap<QuotaKey, u8>,
}

impl Quotas {
    pub fn new(now: Instant) -> Self {
        Self {
            since: now,
            old: OLD_PARCELS_PER_S,
            unvetted: UNVETTED_MAX,
            newest: [0; 2],
            forwards: HashMap::new(),
        }
    }

    /// Refills the quotas that are due. The meters' quotas are reset whenever the newest interval changes, even
    /// backwards, as it does when a clock that was ahead is corrected.
    pub fn renew(&mut self, now: Instant, newest: [Interval; 2]) {
        if now - self.since >= Duration::from_secs(1) {
            (self.since, self.old) = (now, OLD_PARCELS_PER_S);
            self.unvetted = UNVETTED_MAX.min(self.unvetted + UNVETTED_REFILL_PER_S);
        }
        if newest != self.newest {
            (self.newest, self.unvetted) = (newest, UNVETTED_MAX);
            self.forwards.clear();
        }
    }

    pub fn take_old(&mut self) -> bool {
        take(&mut self.old)
    }

    pub fn take_unvetted(&mut self) -> bool {
        take(&mut self.unvetted)
    }

    /// Notes that a parcel which was forwarded unvetted has been saved. It is refunded only within its meter's quota,
    /// so that replays of one good parcel cannot refill the quota for junk.
    pub fn refund_unvetted(&mut self, quota_key: QuotaKey) {
        if self.take_forward(quota_key) {
            self.unvetted = UNVETTED_MAX.min(self.unvetted + 1);
        }
    }

    pub fn take_forward(&mut self, quota_key: QuotaKey) -> bool {
        let used = self.forwards.entry(quota_key).or_default();
        *used = used.saturating_add(1);
        *used <= FORWARDS_MAX
    }
}

fn take(left: &mut u32) -> bool {
    std::mem::replace(left, left.saturating_sub(1)) > 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readings_keep_trust_up_and_replays_of_one_do_not() {
        let mut quotas = Quotas::new(Instant::now());
        let mut save = |meter| {
            let is_trusted = quotas.take_unvetted();
            quotas.refund_unvetted(QuotaKey { meter, epoch: 0, interval: Some(1) });
            is_trusted
        };
        assert!((1..10_000).all(&mut save));
        assert_eq!((0..10_000).filter(|_| save(0)).count() as u32, UNVETTED_MAX + u32::from(FORWARDS_MAX));
    }

    #[test]
    fn passes_are_renewed_after_a_clock_that_was_a_day_ahead_has_come_back() {
        let (mut quotas, quota_key) =
            (Quotas::new(Instant::now()), QuotaKey { meter: 1, epoch: 0, interval: Some(1) });
        for newest in [[1, 1], [1, 97], [2, 98], [2, 2], [3, 3], [4, 4]] {
            quotas.renew(Instant::now(), newest);
            assert_eq!(
                (0..9).filter(|_| quotas.take_forward(quota_key)).count(),
                usize::from(FORWARDS_MAX),
                "{newest:?}"
            );
        }
    }

    #[test]
    fn a_meter_has_passes_for_each_new_interval_whatever_is_replayed() {
        let (mut quotas, quota_key) =
            (Quotas::new(Instant::now()), QuotaKey { meter: 1, epoch: 0, interval: Some(1) });
        for interval in [1, 2] {
            quotas.renew(Instant::now(), [interval; 2]);
            (0..1000).for_each(|_| _ = quotas.take_forward(QuotaKey { interval: None, ..quota_key }));
            assert_eq!(
                (0..1000).filter(|_| quotas.take_forward(quota_key)).count(),
                usize::from(FORWARDS_MAX)
            );
        }
    }
}
