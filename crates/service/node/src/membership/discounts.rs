//! What a lead worker's lanes are to say of its operator's register.

use gridsum_aggregator::Disowned;
use gridsum_protocol::Interval;
use gridsum_protocol::history::History;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Some meters for each term, by its first interval.
pub type ByTerm = BTreeMap<Interval, Arc<Disowned>>;

/// The meters that give no cover.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Discounts {
    /// In each term whose roster has been checked. No round opens in any other.
    ByTerm(ByTerm),
    /// From each of these intervals on, whatever the roster.
    Since(BTreeMap<Interval, Arc<Disowned>>),
}

impl Discounts {
    pub(crate) fn of(&self, history: &History, interval: Interval) -> Option<&Arc<Disowned>> {
        match self {
            Self::ByTerm(terms) => terms.get(&history.term_of(interval)),
            Self::Since(starts) => starts.range(..=interval).next_back().map(|(_, disowned)| disowned),
        }
    }
}

impl From<Disowned> for Discounts {
    fn from(disowned: Disowned) -> Self {
        Self::Since([(0, disowned.into())].into())
    }
}

/// That of a worker without a register.
impl Default for Discounts {
    fn default() -> Self {
        Disowned::new().into()
    }
}
