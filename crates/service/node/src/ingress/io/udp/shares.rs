//! How the kinds of answer share a node's link, when more is to be said than it carries.
//!
//! A meter that is back from an outage sends no reading until it has the time, and any handover that it missed. So those
//! answers cannot wait for the receipts, which come for as long as the burst does. But anyone can ask for them, so they cannot
//! simply go first either. This is start-time fair queueing (Goyal, Vin and Cheng, 1996): each kind that waits gets its part,
//! and one that has had less than that goes next.

use std::time::Duration;

/// Of two that have had the same, the one that is named first goes first.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Times,
    Responses,
    Pieces,
}

impl Kind {
    const ALL: [Self; 3] = [Self::Times, Self::Responses, Self::Pieces];

    /// Its eighths of the link. What needs no ticket has half.
    fn parts(self) -> u32 {
        match self {
            Self::Times => 3,
            Self::Responses => 4,
            Self::Pieces => 1,
        }
    }
}

#[derive(Default)]
pub(super) struct Shares {
    /// How far each kind is ahead of the one that was last chosen, in the link's time for each of its parts.
    ahead: [Duration; Kind::ALL.len()],
}

impl Shares {
    /// Chooses among those that wait. One that does not saves nothing up for later.
    pub fn choose(&mut self, waits: impl Fn(Kind) -> bool) -> Option<Kind> {
        let kind = Kind::ALL.into_iter().filter(|it| waits(*it)).min_by_key(|it| self.ahead[*it as usize])?;
        self.ahead = self.ahead.map(|it| it.saturating_sub(self.ahead[kind as usize]));
        Some(kind)
    }

    /// Notes that a kind has had the link for so long.
    pub fn charge(&mut self, kind: Kind, time: Duration) {
        self.ahead[kind as usize] += time / kind.parts();
    }
}
