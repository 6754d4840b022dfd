//! Which sources have served which handover, and whether that is enough to follow one.
//!
//! Whoever holds retired keys can sign a handover too, to a committee of its own. So one that verifies is only an *offer*.

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::{Hash, UnixMs};

/// How long a meter looks for `f + 1` operators. The others may have left, and it would never be counted again.
const WITNESSES_WAIT_MS: u64 = 86_400_000;
/// And for how many rounds at least, since a clock that is set after a boot can jump by years.
const WITNESSES_WAIT_ROUNDS: u8 = 32;

/// Counts the turns. The sources have theirs in a fixed order, with the gateways first.
pub(super) type Turn = usize;

/// The offers of a successor to one epoch.
#[derive(Default)]
pub(super) struct HandoverOffers {
    epoch: u32,
    /// Each source's last offer, by the digest of the summary that adopts it. The latest is last.
    offers: Vec<(Turn, Hash)>,
    wait: Option<WitnessWait>,
    /// The turn after which the wait's next round began.
    round_from: Turn,
}

/// How long one offer has been made, and no other. It is stored, since a program may never run for a whole day.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct WitnessWait {
    summary: Hash,
    since_ms: UnixMs,
    /// How often every source has had its turn since, up to [`WITNESSES_WAIT_ROUNDS`].
    rounds: u8,
}

/// Whom a meter can ask.
#[derive(Clone, Copy)]
pub(super) struct Sources {
    pub all: usize,
    pub gateways: usize,
    /// `f + 1`.
    pub witnesses: usize,
}

impl Sources {
    /// Whether a turn is an operator's.
    pub fn is_operator(self, turn: Turn) -> bool {
        turn.checked_rem(self.all) >= Some(self.gateways)
    }
}

/// What an offer calls for.
pub(super) enum Next {
    Follow,
    AskEveryone,
    Wait,
}

impl HandoverOffers {
    /// Goes on with the wait of an earlier run.
    pub fn resume(epoch: u32, wait: Option<WitnessWait>) -> Self {
        Self { epoch, wait, ..Self::default() }
    }

    /// What is to be stored. Most offers are followed within a round, and need no write.
    pub fn wait(&self) -> Option<WitnessWait> {
        self.wait.filter(|it| it.rounds > 0)
    }

    /// Notes that a turn begins.
    pub fn begin(&mut self, turn: Turn, sources: Sources) {
        let is_round = !self.is_empty() && turn.wrapping_sub(self.round_from) >= sources.all;
        if let Some(wait) = self.wait.as_mut().filter(|it| is_round && it.rounds < WITNESSES_WAIT_ROUNDS) {
            (wait.rounds, self.round_from) = (wait.rounds + 1, turn);
        }
    }

    /// Forgets the offers, unless they are for the successor to this epoch.
    pub fn keep_to(&mut self, epoch: u32) {
        if epoch != self.epoch {
            *self = Self { epoch, ..Self::default() };
        }
    }

    pub fn put_back(&mut self, back_ms: u64) {
        self.wait.iter_mut().for_each(|it| it.since_ms = it.since_ms.saturating_sub(back_ms));
    }

    pub fn is_empty(&self) -> bool {
        self.offers.is_empty()
    }

    /// Whether this is the turn of an operator that has made its offer, and would gain nothing by making it again.
    pub fn is_needless(&self, now: UnixMs, turn: Turn, sources: Sources) -> bool {
        !self.may_stand_alone(now, turn, sources)
            && self.offers.iter().any(|(other, _)| other % sources.all == turn % sources.all)
    }

    /// Notes an offer. It is followed once `f + 1` operators have made it.
    ///
    /// A meter may hear only gateways, which have asked as many themselves. So a gateway's word is enough if nobody has
    /// offered a rival. Only leaked keys can make one, so this is no veto. After a day, so is one operator's word.
    /// Such a source must make its offer before and after the others' turns, since the link may have been down earlier.
    pub fn note(&mut self, now: UnixMs, turn: Turn, summary: Hash, sources: Sources) -> Next {
        let is_first = self.is_empty();
        let is_repeated = self.offers.iter().any(|(other, _)| other.wrapping_add(sources.all) == turn);
        self.offers.retain(|(other, _)| other % sources.all != turn % sources.all);
        self.offers.reserve_exact(1);
        self.offers.push((turn, summary));
        if self.wait.take_if(|it| it.summary != summary).is_some() || is_first {
            self.round_from = turn;
        }
        let wait = self.wait.get_or_insert(WitnessWait { summary, since_ms: now, rounds: 0 });
        // An earlier run's clock may have been ahead.
        wait.since_ms = wait.since_ms.min(now);
        let alike = || self.offers.iter().filter(|(_, other)| *other == summary);
        let is_enough = self.may_stand_alone(now, turn, sources) && alike().count() == self.offers.len();
        if self.is_witnessed(summary, sources)
            || (is_enough && (is_repeated || self.offers.len() == sources.all))
        {
            Next::Follow
        } else if is_first || is_enough {
            Next::AskEveryone
        } else {
            Next::Wait
        }
    }

    /// Whether `f + 1` operators have made this offer.
    pub fn is_witnessed(&self, summary: Hash, sources: Sources) -> bool {
        let alike = self.offers.iter().filter(|(_, other)| *other == summary);
        alike.filter(|(other, _)| other % sources.all >= sources.gateways).count() >= sources.witnesses
    }

    /// Whether there is any offer of a successor to this epoch.
    pub fn are_for(&self, epoch: u32) -> bool {
        self.epoch == epoch && !self.is_empty()
    }

    /// How many turns in a row have brought the last offer, up to this one.
    pub fn streak(&self, turn: Turn) -> usize {
        let last = self.offers.last().map(|(_, summary)| *summary);
        let is_in_row = |(back, (other, summary)): &(usize, &(Turn, Hash))| {
            other.wrapping_add(*back) == turn && Some(*summary) == last
        };
        self.offers.iter().rev().enumerate().take_while(is_in_row).count()
    }

    /// The turns that brought a rival to the last offer.
    pub fn rival_turns(&self) -> impl Iterator<Item = Turn> {
        let last = self.offers.last().map(|(_, summary)| summary);
        self.offers.iter().filter(move |(_, summary)| Some(summary) != last).map(|(turn, _)| *turn)
    }

    fn may_stand_alone(&self, now: UnixMs, turn: Turn, sources: Sources) -> bool {
        let is_over = |wait: &WitnessWait| {
            now.saturating_sub(wait.since_ms) >= WITNESSES_WAIT_MS && wait.rounds >= WITNESSES_WAIT_ROUNDS
        };
        turn % sources.all < sources.gateways || self.wait.as_ref().is_some_and(is_over)
    }
}
