//! Fetches the published calendars that a worker lacks, as after the loss of its disk.
//!
//! It asks each peer for the next calendar, skipping those that it holds, until the peer has no more. It has caught up once
//! `2f` other operators have said so. A liar that goes on for ever only leaves itself out.

use super::{Calendars, Refusal};
use gridsum_protocol::billing::SignedCalendar;
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Hash, Interval, Threshold};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// How many calendars of past committees one peer can vouch for: those of eighty years.
const VOUCHED_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Fetcher {
    /// By link key.
    peers: Mutex<BTreeMap<PublicKey, Progress>>,
    is_complete: AtomicBool,
}

#[derive(Default)]
struct Progress {
    /// The peer has been asked for all that is lacking before this interval.
    next: Interval,
    has_no_more: bool,
    /// Those of its calendars whose signatures are no longer a quorum.
    vouched: BTreeSet<Hash>,
}

/// The link keys of a worker's counterparts at the other operators.
pub(crate) struct Counterparts {
    pub keys: Vec<PublicKey>,
    pub threshold: Threshold,
}

impl Fetcher {
    pub fn is_complete(&self) -> bool {
        self.is_complete.load(SeqCst)
    }

    /// The interval from which a peer is to be asked.
    pub fn want(&self, peer: PublicKey, calendars: &Calendars) -> Interval {
        let mut peers = self.peers.lock();
        let next = &mut peers.entry(peer).or_default().next;
        *next = calendars.published.gap_from(*next);
        *next
    }

    /// Whether this is what a peer was last asked for.
    pub fn awaits(&self, peer: PublicKey, from: Interval) -> bool {
        self.peers.lock().get(&peer).is_some_and(|it| it.next == from)
    }

    /// Takes a peer's word that it has no further calendar.
    pub fn take_end(&self, peer: PublicKey, counterparts: &Counterparts) {
        self.peers.lock().entry(peer).or_default().has_no_more = true;
        let ended = self.count(counterparts, |it| it.has_no_more);
        self.is_complete.fetch_or(ended >= 2 * counterparts.threshold.faults(), SeqCst);
    }

    /// Takes a peer's next calendar. If the disk fails, the same is asked for again.
    ///
    /// A retired committee's keys may leak. So one that only that has signed needs the word of `f + 1` peers too.
    pub fn take(
        &self,
        peer: PublicKey,
        signed: &SignedCalendar,
        calendars: &Calendars,
        chain: &CommitteeChain,
        counterparts: &Counterparts,
    ) -> Result<(), Refusal> {
        let is_signed = |committee| signed.verify(committee).is_ok();
        let is_proven = is_signed(chain.newest())
            || self.vouch(peer, signed.calendar.digest(), counterparts)
                && chain.epochs().rev().any(|(_, committee)| is_signed(committee));
        if is_proven && let Err(error @ Refusal::Disk(_)) = calendars.recover(signed, chain.newest()) {
            return Err(error);
        }
        let mut peers = self.peers.lock();
        let next = &mut peers.entry(peer).or_default().next;
        *next = signed.calendar.period().end.max(*next);
        Ok(())
    }

    /// Returns whether an honest peer has now vouched for it.
    fn vouch(&self, peer: PublicKey, calendar: Hash, counterparts: &Counterparts) -> bool {
        if let Some(it) = self.peers.lock().get_mut(&peer).filter(|it| it.vouched.len() < VOUCHED_MAX) {
            it.vouched.insert(calendar);
        }
        self.count(counterparts, |it| it.vouched.contains(&calendar)) >= counterparts.threshold.witnesses()
    }

    fn count(&self, counterparts: &Counterparts, test: impl Fn(&Progress) -> bool) -> usize {
        let peers = self.peers.lock();
        counterparts.keys.iter().filter(|key| peers.get(key).is_some_and(&test)).count()
    }
}
