//! What a lead worker's lanes are to say of its operator's register.

use gridsum_aggregator::Disowned;
use gridsum_protocol::Interval;
use std::sync::Arc;

/// The meters that give no cover, in every interval whose lane has yet to begin.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Discounts {
    /// Under all their rosters.
    pub all: Arc<Disowned>,
    /// An interval from which on there are fewer, and those. The rest count only under a stuck interval's roster.
    pub later: Option<(Interval, Arc<Disowned>)>,
}

impl Discounts {
    pub(crate) fn of(&self, interval: Interval) -> &Arc<Disowned> {
        self.later.as_ref().filter(|(from, _)| interval >= *from).map_or(&self.all, |(_, later)| later)
    }
}

impl From<Disowned> for Discounts {
    fn from(disowned: Disowned) -> Self {
        Self { all: disowned.into(), later: None }
    }
}
