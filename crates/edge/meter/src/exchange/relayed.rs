//! From a meter to one operator at a time, which passes the report on to the rest and brings back the receipt.
//!
//! Seven datagrams from every meter fill the operators' links, and nothing tells a meter to slow down. One datagram is a
//! seventh of that, and the other six copies travel between operators, in streams that share a link fairly.
//!
//! A relay is trusted with nothing. It may say that all is well and do nothing, and a meter cannot tell that from a slow
//! committee. So it does not try to: while it has no receipt, it goes on to the next operator at a steady pace. That costs
//! little, since a relay that already has the report passes on only the question. The pace is such that a quorum of
//! operators have had the report from the meter itself before the cutoff, which is all that [`Direct`] achieves.

use super::direct::VerifiedAnswer;
use super::timer::{ExchangeTimes, WAIT_MS_MAX, jitter, jitter_seed};
use super::{Direct, Token};
use alloc::vec::Vec;
use core::ops::RangeInclusive;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{Request, poll_digest};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Operator, OperatorSet, Shared, Threshold, UnixMs};

/// With less time than this to the cutoff, there is no room to try liars first, and a meter sends to all at once.
const TIME_LEFT_MS_MIN: u64 = 10_000;
/// A meter whose report is not safe yet sends it to all between this long before the cutoff, and twice as long.
const LAST_RESORT_MS: u64 = 4_000;
/// The least time that a relay which answers is given to bring the receipt.
const TURN_MS_MIN: u64 = 3_000;
/// Once the report is safe, a turn is at least one part in this many of the time waited so far, so a stalled committee is asked ever more rarely.
const WAIT_SHARE: u64 = 4;
/// How soon the next operator is asked, after one has said all that it can.
const HURRY_MS: u64 = 300;

/// One report on its way through the operators' relays.
pub struct Relayed {
    /// It keeps what each operator has said, as a relay or alone.
    direct: Direct,
    parcel: Parcel,
    threshold: Threshold,
    times: ExchangeTimes,
    /// The operators, the next to be asked first and the latest last.
    order: Vec<Operator>,
    /// When the latest relay was asked, and when the next one is.
    asked: UnixMs,
    due: UnixMs,
    /// How many relays in a row have not answered.
    silences: u8,
    /// The relays that were not waited for.
    passed_over: OperatorSet,
    /// When the report is sent to all, unless a quorum have shown that they have it.
    last_resort: RangeInclusive<UnixMs>,
}

impl Relayed {
    /// Starts at `now`. `keys` has one for each operator, and `first_sent_ms` is earlier only after a reboot.
    pub fn new(
        committee: Shared<Committee>,
        parcel: Parcel,
        keys: &[TicketKey],
        token: Token,
        first_sent_ms: UnixMs,
        now: UnixMs,
    ) -> Self {
        let (threshold, times) =
            (committee.threshold(), ExchangeTimes::new(committee.schedule(), parcel.interval(), now));
        let left_ms = times.cutoff.saturating_sub(now);
        let last_resort_ms = match left_ms {
            ..TIME_LEFT_MS_MIN => left_ms,
            _ => (LAST_RESORT_MS + jitter(LAST_RESORT_MS, jitter_seed(&parcel.id(), 0))).min(left_ms / 2),
        };
        // Each operator can work out only its own rank, and nothing is remembered from one interval to the next. So
        // liars can neither foresee whom a meter will ask, nor draw the fleet to themselves by serving it well.
        let mut order: Vec<_> = threshold.operators().take(keys.len()).collect();
        order.sort_unstable_by_key(|it| {
            keys[it.index()].derive("gridsum/1 relay", &parcel.interval().to_le_bytes())
        });
        Self {
            direct: Direct::new(committee, &parcel, keys, token, first_sent_ms, now),
            parcel,
            threshold,
            times,
            order,
            asked: now,
            due: now,
            silences: 0,
            passed_over: OperatorSet::default(),
            last_resort: times.cutoff - last_resort_ms..=times.cutoff,
        }
    }

    /// The next datagram that is due, and whom it is for.
    pub fn poll_transmit(&mut self, now: UnixMs) -> Option<(Operator, Vec<u8>)> {
        if self.is_last_resort(now) {
            let transmit = self.direct.poll_transmit_to(self.unreached(), now)?;
            (self.asked, self.due) = (now, now + TURN_MS_MIN);
            return Some(transmit);
        }
        if now < self.due {
            return None;
        }
        let position = self.order.iter().position(|&operator| self.direct.awaited().contains(operator))?;
        let relay = self.order[position];
        self.order.rotate_left(position + 1);
        let timeout_ms = self.times.timeout_ms(now, self.silences, self.jitter_seed(now));
        self.asked = now;
        self.due = now.saturating_add(timeout_ms.min(self.turn_ms()));
        self.silences = self.silences.saturating_add(1);

        let (parcel, threshold, has_report) =
            (&self.parcel, self.threshold, self.direct.may_count(relay, now));
        let payload = |credential| match has_report {
            true => Request::relay(credential, parcel),
            false => Request::relay_poll(credential, parcel, threshold),
        };
        let ticketed =
            if has_report { parcel.digest() } else { poll_digest(parcel.interval(), &parcel.digest()) };
        Some((relay, self.direct.request(relay, now, &ticketed, payload)))
    }

    /// When the next datagram is due, or `None` if the exchange is over.
    pub fn poll_timeout(&self) -> Option<UnixMs> {
        self.direct.poll_timeout()?;
        let to_all = self
            .direct
            .poll_timeout_of(self.unreached())
            .unwrap_or(UnixMs::MAX)
            .max(*self.last_resort.start());
        Some(match (self.is_last_resort(self.due), self.is_last_resort(to_all)) {
            (true, true) => to_all,
            (true, false) => self.times.cutoff + 1,
            (false, true) => self.due.min(to_all),
            (false, false) => self.due,
        })
    }

    /// Takes a datagram from anywhere, and returns whether it verified. If not, it changes nothing but [`Direct::notices`].
    pub fn handle(&mut self, now: UnixMs, datagram: &[u8]) -> bool {
        let Some((operator, heard)) = self.direct.take(now, datagram) else { return false };
        // An earlier relay has had its turn, and must not use up the next one's by answering late.
        let has_turn = self.silent_relay() == Some(operator);
        match heard {
            // Once a quorum have the report it is sure to count, so the meter can wait as long as it is asked to.
            VerifiedAnswer::Notice { notice: Notice::Pending, wait_ms } if self.direct.is_safe() => {
                self.end_turn_after(self.turn_ms().max(wait_ms.into()))
            }
            _ if !has_turn => {}
            VerifiedAnswer::Notice { notice: Notice::Pending, .. } => self.end_turn_after(self.turn_ms()),
            VerifiedAnswer::Notice { notice: Notice::Busy, .. } => {}
            VerifiedAnswer::Notice { .. } | VerifiedAnswer::Verdicts => self.end_turn_after(HURRY_MS),
        }
        true
    }

    /// The latest relay, unless it has answered.
    pub fn silent_relay(&self) -> Option<Operator> {
        self.order.last().copied().filter(|_| self.silences > 0)
    }

    /// Ends the turn of [`Self::silent_relay`] at once, because its port is closed, say.
    ///
    /// That is no sign of a full link, so the next timeout is no longer for it. Once all have been passed over, the meter
    /// goes back to its timers, and so never sends in a loop.
    pub fn pass_over(&mut self) {
        let Some(relay) = self.silent_relay() else { return };
        self.passed_over.insert(relay);
        if self.direct.awaited().iter().any(|operator| !self.passed_over.contains(operator)) {
            (self.due, self.silences) = (self.asked, self.silences - 1);
        }
    }

    /// What the operators have said: the verdicts, the outcome and its receipt.
    pub fn direct(&self) -> &Direct {
        &self.direct
    }

    /// The operators that are awaited, and have not shown that they have the report.
    fn unreached(&self) -> OperatorSet {
        self.direct.awaited().iter().filter(|&operator| !self.direct.holders().contains(operator)).collect()
    }

    fn is_last_resort(&self, time: UnixMs) -> bool {
        self.last_resort.contains(&time) && !self.direct.is_safe()
    }

    /// How long the latest relay has to bring the receipt.
    ///
    /// A quorum of relays are to have the report when four fifths of the time to the cutoff have passed. The first `f`
    /// share half of it, so that a burst is mostly over before any meter asks again. The next `f` share the rest.
    fn turn_ms(&self) -> u64 {
        let (left_ms, faults) =
            (self.times.cutoff.saturating_sub(self.times.began), self.threshold.faults() as u64);
        let waited_ms = self.asked.saturating_sub(self.times.began);
        let turn_ms = match self.direct.holders().len() as u64 {
            holders if holders <= faults && waited_ms < left_ms / 3 => left_ms / 2 / faults.max(2),
            holders if holders <= 2 * faults && waited_ms < left_ms => left_ms / 10 * 3 / faults.max(2),
            _ => left_ms.max(waited_ms) / WAIT_SHARE,
        };
        turn_ms.clamp(TURN_MS_MIN, WAIT_MS_MAX)
    }

    /// Turns are shortened at random, so that a fleet that began together drifts apart.
    fn end_turn_after(&mut self, turn_ms: u64) {
        let turn_ms = turn_ms.min(WAIT_MS_MAX);
        self.due = self.asked.saturating_add(turn_ms - jitter(turn_ms / 8, self.jitter_seed(self.asked)));
        self.silences = 0;
    }

    fn jitter_seed(&self, now: UnixMs) -> u32 {
        jitter_seed(&self.parcel.id(), 1) ^ now as u32
    }
}
