//! What a lead worker's lanes are to say of its operator's register.

use gridsum_aggregator::{Disowned, Renamed, Round};
use gridsum_protocol::Interval;
use std::sync::Arc;

/// The meters that give no cover under some rosters.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Discounted {
    /// Those that give none at all.
    pub disowned: Arc<Disowned>,
    /// The districts whose meters give none to the pool.
    pub renamed: Arc<Renamed>,
}

impl Discounted {
    pub(super) fn tell(self, round: &mut Round) {
        round.set_disowned(self.disowned);
        round.set_renamed(self.renamed);
    }
}

/// The same for every interval whose lane has yet to begin.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Discounts {
    /// Under all their rosters.
    pub all: Discounted,
    /// An interval from which on there are fewer, and those. The rest count only under a stuck interval's roster.
    pub later: Option<(Interval, Discounted)>,
}

impl Discounts {
    pub(crate) fn of(&self, interval: Interval) -> &Discounted {
        self.later.as_ref().filter(|(from, _)| interval >= *from).map_or(&self.all, |(_, later)| later)
    }
}

impl From<Disowned> for Discounts {
    fn from(disowned: Disowned) -> Self {
        Self { all: Discounted { disowned: disowned.into(), ..Default::default() }, later: None }
    }
}
