//! The meters of every run, how their roster changes, and which of their sums may be opened.
//!
//! The judge's view of all that is written out by hand, so that it shares no mistake with the code that it judges.

use gridsum_protocol::MeterId;
use gridsum_protocol::roster::DISTRICT_NAME_MAX;
use std::ops::Range;

/// One district that can just reach its coverage, two that can be opened only as a pool, and one lone home.
pub(crate) const DISTRICTS: [(&str, Range<MeterId>); 4] =
    [("Abbey", 0..54), ("Brook", 54..84), ("Croft", 84..107), ("Dale", 107..109)];
/// More meters of Abbey, which never report. With them it needs 51 meters, where 50 would otherwise do.
pub(crate) const SILENT: Range<MeterId> = 1000..1148;
/// Where operators have registers, those disown these, and one of Abbey's meters that reports.
pub(crate) const SILENT_DISOWNED: Range<MeterId> = 1020..1148;
pub(crate) const DISOWNED: MeterId = 2;
/// They have the district at this position under another name, and so disown all of it.
pub(crate) const RENAMED: usize = 3;
/// Of the meters that report, the first roster has those below this number.
pub(crate) const METERS: MeterId = NEWCOMER;

/// The utility enrols this one.
pub(crate) const NEWCOMER: MeterId = 108;
/// It removes this one, whose going moves nearly every meter's slot.
pub(crate) const LEAVER: MeterId = 1;
/// Its second change removes these, which lowers what Abbey needs to 50.
pub(crate) const SILENT_LEAVERS: Range<MeterId> = 1000..1020;
/// That change also moves this one to Abbey.
pub(crate) const MOVER: MeterId = 84;

/// The districts of the largest roster of any run. Its tallies and its totals travel in many pieces.
const LARGE_DISTRICTS: usize = 8192;
/// The largest roster has a district for each meter from this number on. None of them reports.
pub(crate) const FILLERS_FROM: MeterId = 10_000;

/// Those districts and their meters. Their names are the longest that are allowed, and come last in order.
pub(crate) fn fillers() -> impl Iterator<Item = (String, MeterId)> {
    let meters = (FILLERS_FROM..).take(LARGE_DISTRICTS - DISTRICTS.len());
    meters.map(|meter| (format!("{meter:z>DISTRICT_NAME_MAX$}"), meter))
}

/// Which roster and which committee hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Term {
    First,
    Amended,
    Moved,
    /// The same roster, under the second committee.
    HandedOver,
}

impl Term {
    /// The term once so many adoptions hold. The third only announces the second committee.
    pub fn after(adoptions: usize) -> Self {
        [Self::First, Self::Amended, Self::Moved, Self::Moved, Self::HandedOver][adoptions.min(4)]
    }

    pub fn epoch(self) -> usize {
        usize::from(self == Self::HandedOver)
    }

    pub fn enrols(self, meter: MeterId) -> bool {
        meter != if self == Self::First { NEWCOMER } else { LEAVER }
    }

    /// A position in [`DISTRICTS`].
    pub fn district_of(self, meter: MeterId) -> usize {
        let moved = self >= Self::Moved && meter == MOVER;
        DISTRICTS.iter().position(|(_, meters)| meters.contains(&meter) && !moved).unwrap_or(0)
    }

    /// Given each district's counted meters, the sets of districts whose sums may be known: each that has cover by
    /// itself, and then the pool if that has.
    pub fn openable(self, counted: &[Vec<MeterId>], has_registers: bool) -> (Vec<usize>, Option<Vec<usize>>) {
        let count = |district: usize| counted[district].len();
        let covered = (0..DISTRICTS.len()).filter(|&district| 4 * count(district) >= self.sizes()[district]);
        let (mut alone, mut pool): (Vec<_>, Vec<_>) = covered.partition(|&district| count(district) >= 50);
        if has_registers {
            let homes = |district: usize| {
                counted[district].iter().filter(|meter| district != RENAMED && **meter != DISOWNED).count()
            };
            let is_covered = |district: usize| 4 * homes(district) >= self.sizes()[district];
            alone.retain(|&district| is_covered(district) && homes(district) >= 50);
            pool.retain(|&district| is_covered(district));
            if pool.iter().map(|it| homes(*it)).sum::<usize>() < 50 {
                pool.clear();
            }
        }
        (alone, (pool.iter().map(|&district| count(district)).sum::<usize>() >= 50).then_some(pool))
    }

    fn sizes(self) -> [usize; DISTRICTS.len()] {
        match self {
            Self::First => [202, 30, 23, 1],
            Self::Amended => [201, 30, 23, 2],
            Self::Moved | Self::HandedOver => [182, 30, 22, 2],
        }
    }
}
