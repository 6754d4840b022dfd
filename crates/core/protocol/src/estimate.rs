//! What all enrolled meters probably used, when a total lacks some of them. `docs/reading.md` gives the rule.
//!
//! An estimate is arithmetic on signed figures, which anyone could do, so it tells nothing new about a home.
//! Nobody signs it, and it must never be shown in the place of a total.

use crate::cover::Count;
use crate::outage::is_low;
use crate::totals::Statement;

/// The margin for one missing meter is so many times the mean reading. Measured homes differ from their mean by 1.5
/// times that mean, as a standard deviation, so this is two of those.
const MARGIN_FACTOR: f64 = 3.0;
/// It is never less than this. Where solar homes cancel the others the mean is near zero, though the homes differ most.
const MARGIN_MIN_WH: f64 = 1_500.0;
/// A mean beyond this, which is 16 kW for quarter hours, is not that of homes. A few industrial meters then decide
/// the total, and it does not say whether they are the ones that are missing.
const MEAN_MAX_WH: f64 = 4_096.0;

/// What a reader knows of the meters that a total is for. The roster gives their classes, but a total does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Classes {
    /// Some may be industrial. One of those can use as much as a thousand homes, so no margin can be given.
    Unknown,
    /// The reader has made sure that none is industrial.
    HomesOnly,
}

impl Classes {
    /// From the `homes_only` option, which the API and the command share.
    pub fn new(homes_only: bool) -> Self {
        if homes_only { Self::HomesOnly } else { Self::Unknown }
    }
}

/// The net energy of all enrolled meters, if the missing ones are like the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Estimate {
    /// The total, with each district scaled by enrolled over counted meters.
    pub wh: i64,
    /// The truth is within so much of it, at least 9 times in 10. None if the missing meters may be industrial.
    pub margin_wh: Option<i64>,
}

impl Estimate {
    /// `parts` are the districts of the system or of an area. A district has none.
    ///
    /// There is no estimate of a refused total, of one that is not of homes, or in an outage, since homes in a
    /// power cut use nothing and scaling would invent their load.
    pub fn of<'a>(
        total: &Statement,
        parts: impl IntoIterator<Item = &'a Statement>,
        classes: Classes,
    ) -> Option<Self> {
        let (wh, mean, mut heard) = (total.wh()?, mean(total)?, 0u64);
        let by_chance = (MARGIN_FACTOR * mean.abs()).max(MARGIN_MIN_WH)
            * (missing(total) * total.enrolled as f64 / total.counted as f64).sqrt();
        // Districts differ, so each that has a total is scaled by its own mean. Only whole Wh are added up, which
        // makes the result the same in any order and any language.
        let (mut added, mut margin, mut rest) = (0.0, by_chance.ceil(), missing(total));
        for part in parts {
            heard = heard.saturating_add(part.counted);
            let own_mean = self::mean(part);
            let part_added = own_mean.unwrap_or(mean) * missing(part);
            if own_mean.is_some() {
                (added, rest) = (added + (part_added + 0.5).floor(), rest - missing(part));
            }
            // One district's outage or industry is too small to be the system's, but all that it adds may be wrong.
            if is_withheld(part, part.counted, own_mean.unwrap_or(mean)) {
                margin += part_added.abs().ceil();
            }
        }
        // A district that is too small is in no total, but its meters are heard, and that is no outage.
        if is_withheld(total, heard.max(total.counted), mean) {
            return None;
        }
        added += (mean * rest + 0.5).floor();
        let margin_wh = (classes == Classes::HomesOnly || missing(total) == 0.0).then_some(margin as i64);
        Some(Self { wh: wh.checked_add(added as i64)?, margin_wh })
    }
}

fn is_withheld(total: &Statement, counted: u64, mean: f64) -> bool {
    is_low(Count { counted, ..total.count() }) || (missing(total) > 0.0 && mean.abs() > MEAN_MAX_WH)
}

fn mean(total: &Statement) -> Option<f64> {
    total.wh().filter(|_| total.counted > 0).map(|wh| wh as f64 / total.counted as f64)
}

fn missing(total: &Statement) -> f64 {
    total.enrolled.saturating_sub(total.counted) as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::totals::{Outcome, Refusal};
    use alloc::vec::Vec;

    fn total(wh: i64, counted: u64, enrolled: u64) -> Statement {
        let outcome = Outcome::Published { wh, blinding: [0; 32] };
        Statement::new(None, outcome, Count { counted, enrolled }, Vec::new())
    }

    fn estimate(total: &Statement, parts: &[Statement]) -> Option<(i64, i64)> {
        Estimate::of(total, parts, Classes::HomesOnly).map(|it| (it.wh, it.margin_wh.unwrap()))
    }

    #[test]
    fn a_whole_total_is_its_own_estimate_and_a_short_one_is_scaled() {
        assert_eq!(estimate(&total(i64::MAX, 50, 50), &[]), Some((i64::MAX, 0)));
        assert_eq!(estimate(&total(-81_000, 81, 90), &[]), Some((-90_000, 9_487)));
    }

    /// Three of 5,000 meters are works of 1 MW, and one of them is among the 250 that are missing.
    #[test]
    fn a_total_that_may_hide_industrial_meters_gets_no_margin() {
        let (mixed, truth_wh) = (total(4_748 * 500 + 2 * 250_000, 4_750, 5_000), 4_997 * 500 + 3 * 250_000);
        let (wh, margin_wh) = estimate(&mixed, &[]).unwrap();
        assert!(truth_wh - wh > 7 * margin_wh, "the margin for homes is far too narrow here");

        assert_eq!(Estimate::of(&mixed, [], Classes::Unknown), Some(Estimate { wh, margin_wh: None }));
        let system = Estimate::of(&mixed, [&mixed], Classes::Unknown);
        assert_eq!(system, Some(Estimate { wh, margin_wh: None }));
        let whole = Estimate::of(&total(truth_wh, 5_000, 5_000), [], Classes::Unknown);
        assert_eq!(whole, Some(Estimate { wh: truth_wh, margin_wh: Some(0) }));
    }

    #[test]
    fn a_district_whose_panels_cancel_its_load_still_has_a_margin() {
        assert_eq!(estimate(&total(0, 81, 90), &[]), Some((0, 4_744)));
    }

    #[test]
    fn there_is_no_estimate_in_an_outage_or_of_industry_or_of_a_refusal() {
        let refused =
            Statement { outcome: Outcome::Refused { reason: Refusal::TooFewMeters }, ..total(0, 49, 49) };
        for total in [total(80_000, 80, 90), total(99 * 4_097, 99, 100), refused, total(0, 0, 0)] {
            assert_eq!(estimate(&total, &[]), None);
        }
    }

    #[test]
    fn a_hamlet_that_is_heard_does_not_take_the_systems_estimate_away() {
        let (system, refused) = (total(33_000, 330, 390), Outcome::Refused { reason: Refusal::TooFewMeters });
        let with =
            |counted| [total(33_000, 330, 350), Statement { outcome: refused, ..total(0, counted, 40) }];
        assert_eq!([38, 0].map(|it| estimate(&system, &with(it)).map(|it| it.0)), [Some(39_000), None]);
    }

    #[test]
    fn a_power_cut_in_one_district_is_within_the_systems_margin() {
        let (system, districts) = (total(9_500_000, 9_500, 10_000), [total(500_000, 500, 1_000)]);
        let (wh, margin_wh) = estimate(&system, &districts).unwrap();
        assert!(wh - margin_wh <= 9_500_000 && margin_wh < 600_000);
    }

    #[test]
    fn a_district_of_industry_neither_inflates_the_missing_homes_nor_hides_in_their_margin() {
        let homes = total(9_500 * 400, 9_500, 10_000);
        let with_works = |counted| {
            let works = total(counted as i64 * 100_000, counted, 100);
            let system = total(homes.wh().unwrap() + works.wh().unwrap(), 9_500 + counted, 10_100);
            estimate(&system, &[homes.clone(), works]).unwrap()
        };
        let [(wh, margin_wh), (short_wh, short_margin_wh)] = [100, 95].map(with_works);
        assert_eq!([wh, short_wh], [14_000_000; 2]);
        assert!(margin_wh < 100_000 && short_margin_wh > 500_000);
    }
}
