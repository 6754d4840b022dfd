//! Which sources have served which handover, and whether that is enough to follow one.
//!
//! Whoever holds retired keys can sign a handover too, to a committee of its own. So one that verifies is only an *offer*.

use crate::network::Sources;
use crate::waits::WITNESSES_WAIT_MS;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::{Hash, UnixMs};

/// [`WITNESSES_WAIT_MS`] must also span so many searches, since a clock that is set after a boot can jump by years.
const WITNESSES_WAIT_SEARCHES: u8 = 32;

/// The offers of a successor to one epoch.
#[derive(Default)]
pub(crate) struct HandoverOffers {
    /// Each source's last offer, by the digest of the summary that adopts it.
    offers: Vec<(usize, Hash)>,
    wait: Option<WitnessWait>,
}

/// How long one offer has been made, and no other. It is stored, since a program may never run for a whole day.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct WitnessWait {
    summary: Hash,
    since_ms: UnixMs,
    /// How many searches have brought it since, up to [`WITNESSES_WAIT_SEARCHES`].
    searches: u8,
}

impl HandoverOffers {
    /// Goes on with the wait of an earlier run.
    pub fn resume(wait: Option<WitnessWait>) -> Self {
        Self { wait, offers: Vec::new() }
    }

    /// What is to be stored. Most offers are followed in the first search, and need no write.
    pub fn wait(&self) -> Option<WitnessWait> {
        self.wait.filter(|it| it.searches > 0)
    }

    /// Notes that a search which brought an offer has ended.
    pub fn count_search(&mut self) {
        self.wait.iter_mut().for_each(|it| it.searches += u8::from(it.searches < WITNESSES_WAIT_SEARCHES));
    }

    pub fn put_back(&mut self, back_ms: u64) {
        self.wait.iter_mut().for_each(|it| it.since_ms = it.since_ms.saturating_sub(back_ms));
    }

    pub fn is_empty(&self) -> bool {
        self.offers.is_empty()
    }

    /// Notes an offer, and returns whether `f + 1` operators have made it.
    pub fn note(&mut self, now: UnixMs, source: usize, summary: Hash, sources: Sources) -> bool {
        self.offers.retain(|(other, _)| *other != source);
        self.offers.reserve_exact(1);
        self.offers.push((source, summary));
        self.wait.take_if(|it| it.summary != summary);
        let wait = self.wait.get_or_insert(WitnessWait { summary, since_ms: now, searches: 0 });
        // An earlier run's clock may have been ahead.
        wait.since_ms = wait.since_ms.min(now);
        let witnesses = self.offers.iter().filter(|it| it.0 >= sources.gateways && it.1 == summary);
        witnesses.count() >= sources.witnesses
    }

    /// Whether this source's word is enough, once all others have had their chance to offer a rival.
    ///
    /// A meter may hear only gateways, which have asked `f + 1` operators themselves. After a day, one operator's word is as
    /// good. Only leaked keys can make a rival, so this gives nobody a veto.
    pub fn may_stand_alone(&self, now: UnixMs, source: usize, sources: Sources) -> bool {
        self.wait.is_some_and(|it| {
            let is_over = now.saturating_sub(it.since_ms) >= WITNESSES_WAIT_MS
                && it.searches >= WITNESSES_WAIT_SEARCHES;
            (source < sources.gateways || is_over) && self.offers.iter().all(|offer| offer.1 == it.summary)
        })
    }
}
