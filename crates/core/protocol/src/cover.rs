//! Which sums may be opened. Aggregators, readers and auditors all call this, so the rule is written once.
//!
//! A total hides a home only among readings that the attacker does not know. The attacker may decide which reports
//! arrive, so the rule measures the listed meters against those enrolled, which change only if a quorum of operators
//! signs for it.

use crate::totals::{Outcome, Publication, Refusal, Statement};
use alloc::string::String;
use alloc::vec::Vec;
use core::iter::Sum;
use core::ops::Add;

/// No total ever covers fewer meters than this. A committee may ask for more.
pub const METERS_MIN: u32 = 50;
/// The coverage that a committee asks for unless it says otherwise, in percent.
pub const COVERAGE_DEFAULT_PERCENT: u8 = 25;
/// The version of the rule that readers apply. Earlier ones allowed fewer refusals as [`Refusal::Disowned`], so every
/// total that they allowed is still allowed.
pub const RULE_VERSION: u8 = 3;

/// A committee's two minimums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rule {
    /// The fewest meters in a sum that is opened.
    pub meters_min: u32,
    /// The share of its enrolled meters that a district must count to be in any such sum.
    pub coverage_min_percent: u8,
}

impl Rule {
    /// Sorts an interval's districts into the sets that are opened. The sets are disjoint, and the system's total
    /// is their sum, so no sum or difference of totals is over less than one whole set.
    pub fn apply(self, districts: impl IntoIterator<Item = Count>) -> Ruling {
        self.apply_barring(districts.into_iter().map(|count| (count, false)))
    }

    /// The same for aggregators, which also know how many of each district's listed meters registers may disown.
    ///
    /// Those hide nobody, so a set is opened only if it would have cover without them.
    pub fn apply_discounting(self, districts: impl IntoIterator<Item = (Count, u64)>) -> Ruling {
        self.apply_discounts(
            districts.into_iter().map(|(count, it)| (count, Discount { own: it, pooled: it })),
        )
    }

    /// The same where some meters may be cover for their own district, and for no other.
    pub fn apply_discounts(self, districts: impl IntoIterator<Item = (Count, Discount)>) -> Ruling {
        let rest =
            |count: Count, discount| Count { counted: count.counted.saturating_sub(discount), ..count };
        let rests =
            |(count, it): (Count, Discount)| (count, rest(count, it.own), rest(count, it.pooled.max(it.own)));
        let districts = Vec::from_iter(districts.into_iter().map(rests));
        let fates = self.apply(districts.iter().map(|(count, ..)| *count)).fates;
        let districts = districts.iter().zip(&fates);
        let pool = districts
            .clone()
            .filter(|((.., pooled), fate)| matches!(fate, Fate::Pooled(_)) && self.is_covered(*pooled));
        let pool_holds = self.is_enough(pool.map(|((.., pooled), _)| *pooled).sum());
        let is_barred = |(count, own, pooled): (Count, Count, Count), fate: &Fate| match fate {
            Fate::Published => self.alone(own).is_err(),
            Fate::Pooled(_) => pooled != count && !(pool_holds && self.is_covered(own)),
            Fate::Withheld(_) => false,
        };
        self.apply_barring(districts.map(|(district, fate)| (district.0, is_barred(*district, fate))))
    }

    /// The same for readers, which see only whether a district is refused as [`Refusal::Disowned`]. Such a one is in no
    /// set.
    pub fn apply_barring(self, districts: impl IntoIterator<Item = (Count, bool)>) -> Ruling {
        let (districts, barred): (Vec<_>, Vec<_>) = districts.into_iter().unzip();
        let may_pool =
            |count: &Count| self.alone(*count).is_err() && count.enrolled > 0 && self.is_covered(*count);
        let pool = districts.iter().zip(&barred).filter(|(count, is_barred)| !**is_barred && may_pool(count));
        let pool_opens = self.is_enough(pool.map(|(count, _)| *count).sum());
        let fate = |(count, is_barred): (&Count, &bool)| match self.alone(*count) {
            _ if *is_barred => Fate::Withheld(Refusal::Disowned),
            Ok(()) => Fate::Published,
            Err(reason) if pool_opens && may_pool(count) => Fate::Pooled(reason),
            Err(reason) => Fate::Withheld(reason),
        };
        let fates: Vec<_> = districts.iter().zip(&barred).map(fate).collect();

        let all: Count = districts.iter().copied().sum();
        let opened = districts.iter().zip(&fates).filter(|(_, fate)| fate.is_in_system_total());
        let opened: Count = opened.map(|(count, _)| *count).sum();
        let system = if opened.counted > 0 {
            Ok(())
        } else if self.is_enough(all) {
            Err(Refusal::LowCoverage)
        } else {
            Err(Refusal::TooFewMeters)
        };
        Ruling { fates, system, system_count: Count { counted: opened.counted, ..all } }
    }

    /// Checks as much of the rule as an interval's statements show by their own figures.
    pub fn check(self, publication: &Publication) -> Result<(), Breach> {
        let districts = publication.districts();
        publication.statements.iter().try_for_each(|statement| self.check_alone(statement))?;
        let ruling = self.apply_barring(districts.iter().map(|it| (it.count(), it.is_barred())));
        let is_due = |system: &Statement| {
            (refusal(system), system.count()) == (ruling.system.err(), ruling.system_count)
        };
        let holds = publication.position(None) == Some(districts.len())
            && publication.statements.last().is_some_and(is_due);
        if holds { Ok(()) } else { Err(Breach(None)) }
    }

    /// The same for one statement.
    pub fn check_alone(self, statement: &Statement) -> Result<(), Breach> {
        let count = statement.count();
        let holds = match (&statement.district, refusal(statement)) {
            (district, Some(Refusal::Disowned)) => district.is_some(),
            (Some(_), refusal) => refusal == self.alone(count).err(),
            (None, Some(_)) => count.counted == 0,
            (None, None) => self.is_enough(count),
        };
        if holds && count.counted <= count.enrolled {
            Ok(())
        } else {
            Err(Breach(statement.district.clone()))
        }
    }

    /// How many enrolled meters an attacker must own to single out a home in a district of this size, whatever it
    /// does to the network.
    pub fn attacker_needs(self, size: u64) -> u64 {
        self.coverage_min(size).max(self.meters_min.into()).saturating_sub(1)
    }

    pub(crate) fn alone(self, district: Count) -> Result<(), Refusal> {
        if !self.is_enough(district) {
            return Err(Refusal::TooFewMeters);
        }
        if !self.is_covered(district) {
            return Err(Refusal::LowCoverage);
        }
        Ok(())
    }

    fn is_enough(self, count: Count) -> bool {
        count.counted >= u64::from(self.meters_min)
    }

    fn is_covered(self, district: Count) -> bool {
        district.counted >= self.coverage_min(district.enrolled)
    }

    fn coverage_min(self, size: u64) -> u64 {
        let least = (u128::from(size) * u128::from(self.coverage_min_percent)).div_ceil(100);
        least.try_into().unwrap_or(u64::MAX)
    }
}

fn refusal(statement: &Statement) -> Option<Refusal> {
    match statement.outcome {
        Outcome::Published { .. } => None,
        Outcome::Refused { reason } => Some(reason),
    }
}

/// This district's statement, or the system's, breaks the rule.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the committee signed what it must not: the statement of {:?} breaks the rule on cover",
    .0.as_deref().unwrap_or("the system")
)]
pub struct Breach(pub Option<String>);

/// How many of a district's listed meters give no cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Discount {
    /// To its own homes.
    pub own: u64,
    /// To the other districts of the pool.
    pub pooled: u64,
}

/// The meters of one district in one interval, or of several districts together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    /// On the inclusion list.
    pub counted: u64,
    /// On the roster.
    pub enrolled: u64,
}

impl Count {
    /// The figures if every meter had reported.
    pub fn at_best(self) -> Self {
        Self { counted: self.enrolled, ..self }
    }
}

impl Add for Count {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            counted: self.counted.saturating_add(other.counted),
            enrolled: self.enrolled.saturating_add(other.enrolled),
        }
    }
}

impl Sum for Count {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), Add::add)
    }
}

/// What the rule says of one interval.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ruling {
    /// One for each district.
    pub fates: Vec<Fate>,
    /// Whether the system has a total, and if not, why.
    pub system: Result<(), Refusal>,
    /// What the system's statement says: the listed meters that its total covers, and the whole roster's.
    pub system_count: Count,
}

/// What becomes of one district's sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is opened by itself.
    Published,
    /// It is refused, and is part of the pool, which is opened.
    Pooled(Refusal),
    /// It is refused, and is in no total.
    Withheld(Refusal),
}

impl Fate {
    /// Why the district has no total of its own, if it has none.
    pub fn refusal(self) -> Option<Refusal> {
        match self {
            Self::Published => None,
            Self::Pooled(reason) | Self::Withheld(reason) => Some(reason),
        }
    }

    /// Whether the system's total covers the district.
    pub fn is_in_system_total(self) -> bool {
        !matches!(self, Self::Withheld(_))
    }
}

#[cfg(test)]
mod tests {
    use super::Fate::{Pooled, Published, Withheld};
    use super::*;
    use Refusal::{Disowned, LowCoverage, TooFewMeters};

    const RULE: Rule = Rule { meters_min: METERS_MIN, coverage_min_percent: COVERAGE_DEFAULT_PERCENT };

    /// Each district is given as its listed meters and its enrolled ones.
    fn ruling(districts: &[(u64, u64)]) -> Ruling {
        RULE.apply(districts.iter().map(|&(counted, enrolled)| Count { counted, enrolled }))
    }

    #[test]
    fn a_district_is_opened_with_fifty_meters_that_are_a_quarter_of_its_size() {
        let fates = ruling(&[(50, 200), (50, 201), (49, 49)]).fates;
        assert_eq!(fates, [Published, Withheld(LowCoverage), Withheld(TooFewMeters)]);
        assert_eq!(
            fates.iter().map(|fate| fate.refusal()).collect::<Vec<_>>(),
            [None, Some(LowCoverage), Some(TooFewMeters)]
        );
        assert_eq!([0, 200, 201].map(|size| RULE.attacker_needs(size)), [49, 49, 50]);
    }

    #[test]
    fn the_pool_is_the_small_districts_that_have_meters_and_meet_their_coverage() {
        let Ruling { fates, system, system_count } = ruling(&[(60, 60), (49, 49), (1, 4), (1, 5), (0, 0)]);
        let (pooled, withheld) = (Pooled(TooFewMeters), Withheld(TooFewMeters));
        assert_eq!((&fates[..], system), (&[Published, pooled, pooled, withheld, withheld][..], Ok(())));
        assert_eq!(system_count, Count { counted: 110, enrolled: 118 });
    }

    /// Each district is given as its listed meters, its enrolled ones and its disowned ones.
    fn discounted(districts: &[(u64, u64, u64)]) -> Ruling {
        RULE.apply_discounting(
            districts.iter().map(|&(counted, enrolled, gone)| (Count { counted, enrolled }, gone)),
        )
    }

    #[test]
    fn a_district_needs_its_cover_beside_the_disowned_meters_even_if_it_is_nearly_whole() {
        let fates = discounted(&[(98, 150, 49), (99, 150, 49), (299, 800, 100), (300, 800, 100)]).fates;
        assert_eq!(fates, [Withheld(Disowned), Published, Withheld(Disowned), Published]);
        assert_eq!(discounted(&[(89, 100, 100), (100, 100, u64::MAX)]).fates, [Withheld(Disowned); 2]);
    }

    #[test]
    fn no_number_of_disowned_meters_is_cover() {
        let fates = discounted(&[(90, 100, 89), (2_000_000, 2_000_000, 1_999_999), (50, 50, 0)]).fates;
        assert_eq!(fates, [Withheld(Disowned), Withheld(Disowned), Published]);
    }

    #[test]
    fn the_pool_needs_its_cover_beside_the_disowned_meters() {
        let (pooled, withheld) = (Pooled(TooFewMeters), Withheld(TooFewMeters));
        assert_eq!(discounted(&[(40, 60, 10), (20, 20, 0)]).fates, [pooled, pooled]);
        assert_eq!(discounted(&[(40, 60, 11), (20, 20, 0)]).fates, [Withheld(Disowned), withheld]);
        assert_eq!(
            discounted(&[(40, 60, 26), (49, 49, 0), (1, 1, 0)]).fates,
            [Withheld(Disowned), pooled, pooled]
        );
    }

    #[test]
    fn every_opened_set_has_cover_after_the_discounts_and_readers_come_to_the_same_ruling() {
        let mut kinds = Vec::new();
        for enrolled in [4, 40, 56, 240] {
            for counted in [0, 1, 10, 30, 49, 50, 60, 220].into_iter().filter(|it| *it <= enrolled) {
                kinds.extend([0, 1, 20, 49].map(|gone| (counted, enrolled, gone)));
            }
        }
        let pairs = || kinds.iter().flat_map(|a| kinds.iter().map(move |b| (*a, *b)));
        for districts in pairs().flat_map(|(a, b)| [(0, 0, 0), (25, 25, 9), (25, 40, 9)].map(|c| [a, b, c])) {
            let (stated, mut pool) = (discounted(&districts), None);
            let counts = districts.map(|(counted, enrolled, _)| Count { counted, enrolled });
            let barred = stated.fates.iter().map(|fate| *fate == Withheld(Disowned));
            assert_eq!(RULE.apply_barring(counts.into_iter().zip(barred)), stated, "{districts:?}");
            // What version 1 of the rule published still verifies.
            let first =
                discounted(&districts.map(|it| if 10 * it.0 >= 9 * it.1 { (it.0, it.1, 0) } else { it }));
            let barred = first.fates.iter().map(|fate| *fate == Withheld(Disowned));
            assert_eq!(RULE.apply_barring(counts.into_iter().zip(barred)), first, "{districts:?}");
            for ((counted, enrolled, gone), fate) in districts.into_iter().zip(stated.fates) {
                let rest = counted.saturating_sub(gone);
                assert!(!fate.is_in_system_total() || 4 * rest >= enrolled, "{districts:?}");
                assert!(fate != Published || rest >= 50, "{districts:?}");
                pool = if let Pooled(_) = fate { Some(pool.unwrap_or(0) + rest) } else { pool };
            }
            assert!(pool.is_none_or(|rest| rest >= 50), "{districts:?}");
        }
    }

    #[test]
    fn a_system_without_an_opened_set_says_which_minimum_it_missed() {
        assert_eq!(
            [49, 50].map(|counted| ruling(&[(counted, 1_000)]).system),
            [Err(TooFewMeters), Err(LowCoverage)]
        );
    }
}
