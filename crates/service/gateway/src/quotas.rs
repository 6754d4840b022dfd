//! How much may go out to the operators, whoever sends it and from whatever address.
//!
//! A parcel leaves once for each operator, so junk would fill the way out long before the way in. Only a few thousand
//! parcels may therefore be out *on trust*, and each that turns out to be a reading makes room for another. The rest
//! are vetted first. Either way a meter gets a few passes an interval, so its parcels cannot be replayed without end.

use gridsum_protocol::{Interval, MeterId};
use std::collections::HashMap;
use std::time::{Duration, Instant};

/// Parcels share an upload only with others of their interval. So one for an old interval may cost seven requests,
/// and it can bring nothing but a receipt.
const OLD_PARCELS_PER_S: u32 = 1000;
/// 20 MB on the way out.
const UNVETTED_MAX: u32 = 4096;
/// Some honest parcels are never saved. This is also all that a lasting flood gets through: 4 Mbit/s.
const UNVETTED_REFILL_PER_S: u32 = 100;
/// A meter needs one, and another if the gateway gives up on the first.
const FORWARDS_MAX: u8 = 3;

/// Whose pass a parcel uses.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct QuotaKey {
    pub meter: MeterId,
    /// Replays of a meter's earlier parcels must not use up the passes for its new one.
    pub is_newest: bool,
}

pub(crate) struct Quotas {
    since: Instant,
    old: u32,
    unvetted: u32,
    /// The newest interval that has opened, by the earliest and by the latest time that it can be.
    newest: [Interval; 2],
    /// Only meters that an honest operator knows get in, so the roster bounds it.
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

    /// Any change of the newest interval renews the passes, since a clock that was ahead comes back.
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

    /// A parcel that went out on trust has been saved.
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
            quotas.refund_unvetted(QuotaKey { meter, is_newest: true });
            is_trusted
        };
        assert!((1..10_000).all(&mut save));
        assert_eq!((0..10_000).filter(|_| save(0)).count() as u32, UNVETTED_MAX + u32::from(FORWARDS_MAX));
    }

    #[test]
    fn passes_are_renewed_after_a_clock_that_was_a_day_ahead_has_come_back() {
        let (mut quotas, quota_key) = (Quotas::new(Instant::now()), QuotaKey { meter: 1, is_newest: true });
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
        let (mut quotas, quota_key) = (Quotas::new(Instant::now()), QuotaKey { meter: 1, is_newest: true });
        for interval in [1, 2] {
            quotas.renew(Instant::now(), [interval; 2]);
            (0..1000).for_each(|_| _ = quotas.take_forward(QuotaKey { is_newest: false, ..quota_key }));
            assert_eq!(
                (0..1000).filter(|_| quotas.take_forward(quota_key)).count(),
                usize::from(FORWARDS_MAX)
            );
        }
    }
}
