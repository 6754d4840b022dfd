//! An interval's totals as a control room wants them: power, with its time, its coverage and its quality.

use gridsum_areas::{Level, Sum, Tree};
use gridsum_client::reader::Reader;
use gridsum_protocol::cover::{Count, Rule};
use gridsum_protocol::estimate::{Classes, Estimate};
use gridsum_protocol::outage::{Coverage, OVERALL_LOW_PERCENT};
use gridsum_protocol::row::utc;
use gridsum_protocol::totals::{Publication, Statement};
use gridsum_protocol::{Interval, UnixMs};
use gridsum_sheet::composed;
use jiff::Timestamp;
use serde::Serialize;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

/// The system's name in topics, labels and points.
pub(crate) const SYSTEM: &str = "all";
/// A figure names so many of the districts that it lacks, which bounds a message.
const MISSING_NAMED_MAX: usize = 20;

/// How far a figure can be relied on. The numbers are those of Prometheus and Modbus: a register that was never read is no good one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Quality {
    /// A later total is overdue. There is no value.
    Stale = 0,
    Good = 1,
    /// Under 90% of the meters were heard, or one of its districts has an outage.
    LowCoverage = 2,
    /// The area lacks a district, or the system a dark one.
    Partial = 3,
    /// Too few meters were counted. There is no value.
    Refused = 4,
}

/// The load of the system, an area or a district.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Figure {
    pub level: Level,
    pub name: String,
    pub parent: Option<String>,
    /// The interval's mean, negative for export.
    pub kw: Option<f64>,
    pub wh: Option<i64>,
    pub quality: Quality,
    /// The share of the enrolled meters that were counted, rounded down. An area counts only those in its sum.
    pub coverage: f64,
    pub missing_districts: usize,
    pub missing: Vec<String>,
    /// How many of those it lacks for want of readings. The others are too small ever to have a total.
    pub dark_districts: usize,
    #[serde(flatten)]
    pub unsigned: Unsigned,
}

/// What stands beside the exact sum, and never in its place.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Unsigned {
    /// For all enrolled meters but those of dark districts, which may be in a blackout.
    pub estimate_kw: Option<f64>,
    estimate_wh: Option<i64>,
    pub estimate_margin_kw: Option<f64>,
    estimate_margin_wh: Option<i64>,
    /// For all enrolled meters, if every silent one has power. A good figure has none.
    pub if_powered_kw: Option<f64>,
}

impl Figure {
    /// What is left of it once a later one is overdue.
    pub fn stale(&self) -> Self {
        Self { kw: None, wh: None, quality: Quality::Stale, unsigned: Unsigned::default(), ..self.clone() }
    }
}

/// What is known of one interval, beside its totals.
struct Judge<'a> {
    interval_ms: u64,
    /// The districts that are refused for want of readings.
    dark: HashSet<&'a str>,
    /// Those that have a total of under half their meters.
    thin: HashSet<&'a str>,
    /// The districts with an industrial meter, if the roster has been read.
    mixed: Option<&'a BTreeSet<String>>,
    /// The mean readings of dark districts, if the power may be assumed to be on.
    filled: Option<HashMap<&'a str, f64>>,
}

impl Judge<'_> {
    fn of_system(&self, total: &Statement, districts: &[Statement], rule: Rule) -> Figure {
        let fates = rule.apply_barring(districts.iter().map(|it| (it.count(), it.is_barred()))).fates;
        let left_out =
            districts.iter().zip(fates).filter(|(it, fate)| it.enrolled > 0 && !fate.is_in_system_total());
        let left_out = Vec::from_iter(left_out.map(|(it, _)| it));
        let figure = self.figure(Level::System, Some(total), &Vec::from_iter(districts), &left_out, false);
        Figure { name: SYSTEM.into(), ..figure }
    }

    fn of_area(&self, sum: &Sum<'_>) -> Figure {
        let (area, refused) = (sum.area, Vec::from_iter(sum.refused()));
        // A district that the roster lacks may be a slip in the file, so the sum does not pass for whole.
        let missing_districts = refused.len() + sum.unplaced.len() + sum.absent.len();
        let mut figure =
            self.figure(area.level, sum.partial().as_ref(), &sum.parts, &refused, missing_districts > 0);
        if missing_districts > refused.len() {
            figure.unsigned.if_powered_kw = None;
        }
        Figure {
            name: area.name.clone(),
            parent: area.parent.as_ref().map(|(_, name)| name.clone()),
            missing_districts,
            missing: sum.missing().take(MISSING_NAMED_MAX).map(String::from).collect(),
            ..figure
        }
    }

    fn of_district(&self, total: &Statement, tree: &Tree) -> Figure {
        let refused = Some(total).filter(|it| it.wh().is_none());
        let figure = self.figure(Level::District, Some(total), &[total], refused.as_slice(), false);
        let (name, parent) = (name(total).into(), tree.parent_of(name(total)).cloned());
        Figure { name, parent, missing_districts: 0, missing: Vec::new(), ..figure }
    }

    /// `total` is the sum of `parts`, without those that are `left_out`.
    fn figure(
        &self,
        level: Level,
        total: Option<&Statement>,
        parts: &[&Statement],
        left_out: &[&Statement],
        is_short: bool,
    ) -> Figure {
        let (wh, count) = (total.and_then(Statement::wh), total.map(Statement::count).unwrap_or_default());
        let dark =
            HashSet::<_>::from_iter(left_out.iter().map(|it| name(it)).filter(|it| self.dark.contains(it)));
        let heard: Count = parts.iter().map(|it| it.count()).sum();
        let has_outage = |it: &&Statement| self.dark.contains(name(it)) || self.thin.contains(name(it));
        let quality = match wh {
            None => Quality::Refused,
            _ if is_short || !dark.is_empty() => Quality::Partial,
            _ if 100 * heard.counted < u64::from(OVERALL_LOW_PERCENT) * heard.enrolled => {
                Quality::LowCoverage
            }
            _ if parts.iter().any(has_outage) => Quality::LowCoverage,
            _ => Quality::Good,
        };

        let lit = parts.iter().copied().filter(|it| !dark.contains(name(it)));
        let is_of_homes = |mixed: &BTreeSet<_>| !lit.clone().any(|it| mixed.contains(&*composed(name(it))));
        let estimate = total.and_then(|total| {
            let enrolled = lit.clone().map(|it| it.enrolled).sum();
            let total = Statement::new(None, total.outcome, Count { enrolled, ..count }, Vec::new());
            Estimate::of(&total, lit.clone(), Classes::new(self.mixed.is_some_and(is_of_homes)))
        });
        let (estimate_wh, estimate_margin_wh) =
            (estimate.map(|it| it.wh), estimate.and_then(|it| it.margin_wh));
        let kw = |wh: Option<i64>| wh.map(|wh| wh as f64 * 3600.0 / self.interval_ms as f64);
        Figure {
            level,
            name: String::new(),
            parent: None,
            kw: kw(wh),
            wh,
            quality,
            coverage: (count.counted.saturating_mul(10_000) / count.enrolled.max(1)) as f64 / 10_000.0,
            missing_districts: left_out.len(),
            missing: left_out.iter().take(MISSING_NAMED_MAX).map(|it| name(it).into()).collect(),
            dark_districts: dark.len(),
            unsigned: Unsigned {
                estimate_kw: kw(estimate_wh),
                estimate_wh,
                estimate_margin_kw: kw(estimate_margin_wh),
                estimate_margin_wh,
                if_powered_kw: kw((quality != Quality::Good).then(|| self.if_powered(parts)).flatten()),
            },
        }
    }

    /// Each district goes by its own mean reading, or if it has never had one by that of the others.
    fn if_powered(&self, parts: &[&Statement]) -> Option<i64> {
        let (filled, mut wh, mut known) = (self.filled.as_ref()?, 0.0, 0);
        for part in parts {
            let own = part.wh().map(|wh| wh as f64 / part.counted.max(1) as f64);
            if let Some(mean) = own.or_else(|| filled.get(name(part)).copied()) {
                (wh, known) = (wh + mean * part.enrolled as f64, known + part.enrolled);
            }
        }
        let enrolled: u64 = parts.iter().map(|it| it.enrolled).sum();
        (known > 0).then(|| (wh * enrolled as f64 / known as f64).round() as i64)
    }
}

fn name(total: &Statement) -> &str {
    total.district.as_deref().unwrap_or_default()
}

/// What all figures of an interval share.
#[derive(Debug, Serialize)]
pub(crate) struct Times {
    pub interval: Interval,
    pub start_utc: Timestamp,
    pub end_utc: Timestamp,
    /// When the next is overdue.
    pub valid_until_utc: Timestamp,
}

/// All figures of one verified interval.
#[derive(Debug, Serialize)]
pub(crate) struct Snapshot {
    #[serde(flatten)]
    pub(crate) times: Times,
    /// By level, from the system down, and then by name.
    pub(crate) figures: Vec<Figure>,
    #[serde(skip)]
    pub(crate) fresh: RangeInclusive<UnixMs>,
    #[serde(skip)]
    pub(crate) tree: Arc<Tree>,
    /// Whether the roster had been read, so that it has all its margins.
    #[serde(skip)]
    pub(crate) has_roster: bool,
}

impl Snapshot {
    /// Works them out from totals that have been verified. `fill` is asked for the dark districts' mean readings.
    pub fn new(
        reader: &Reader,
        tree: Arc<Tree>,
        publication: &Publication,
        mixed: Option<&BTreeSet<String>>,
        fill: impl for<'a> FnOnce(&HashSet<&'a str>) -> Option<HashMap<&'a str, f64>>,
    ) -> Self {
        let (interval, districts) = (publication.interval(), publication.districts());
        let (committee, fresh) =
            (reader.committee_at(interval), reader.committee_chain().freshness(interval));
        let (schedule, rule) = (committee.schedule(), committee.terms().rule());
        let coverage = Coverage::of(rule, districts);
        let [dark, thin] =
            [&coverage.silenced, &coverage.thin].map(|it| it.iter().map(String::as_str).collect());
        let judge = Judge { interval_ms: schedule.interval_ms, filled: fill(&dark), dark, thin, mixed };
        let signed = publication.statements.iter().map(|total| match total.district {
            Some(_) => judge.of_district(total, &tree),
            None => judge.of_system(total, districts, rule),
        });
        let mut figures =
            Vec::from_iter(tree.sums(districts).iter().map(|sum| judge.of_area(sum)).chain(signed));
        figures.sort_by(|one, other| (one.level, &one.name).cmp(&(other.level, &other.name)));
        let [start_utc, end_utc, valid_until_utc] =
            [schedule.start(interval), schedule.close(interval), *fresh.end()].map(utc);
        let times = Times { interval, start_utc, end_utc, valid_until_utc };
        Self { times, figures, fresh, tree, has_roster: mixed.is_some() }
    }

    /// Whether it can be the latest, by the rule that every reader goes by.
    pub(crate) fn is_fresh(&self, now: UnixMs) -> bool {
        self.fresh.contains(&now)
    }

    pub(crate) fn find(&self, level: Level, name: &str) -> Option<&Figure> {
        let find =
            |name: &str| self.figures.binary_search_by(|it| (it.level, &*it.name).cmp(&(level, name))).ok();
        self.figures.get(find(name).or_else(|| find(&composed(name)))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::totals::Outcome;

    const RULE: Rule = Rule { meters_min: 50, coverage_min_percent: 25 };

    /// The system of a city of 2,000 homes, a town of 120 and a hamlet of 40, each home of which takes 250 Wh.
    fn system(counted: [u64; 3], mixed: Option<&str>) -> Figure {
        let counts = [0, 1, 2].map(|at| Count { counted: counted[at], enrolled: [2000, 120, 40][at] });
        let total = |name, count: Count, refusal: Option<_>| {
            let published = Outcome::Published { wh: 250 * count.counted as i64, blinding: [0; 32] };
            Statement::new(
                name,
                refusal.map_or(published, |reason| Outcome::Refused { reason }),
                count,
                Vec::new(),
            )
        };
        let ruling = RULE.apply(counts);
        let districts = [0, 1, 2]
            .map(|at| total(Some(["city", "town", "hamlet"][at]), counts[at], ruling.fates[at].refusal()));
        let (coverage, mixed) = (Coverage::of(RULE, &districts), mixed.map(|it| BTreeSet::from([it.into()])));
        let [dark, thin] =
            [&coverage.silenced, &coverage.thin].map(|it| it.iter().map(String::as_str).collect());
        let judge = Judge {
            interval_ms: 900_000,
            dark,
            thin,
            mixed: mixed.as_ref(),
            filled: Some([("town", 500.0)].into()),
        };
        judge.of_system(&total(None, ruling.system_count, None), &districts, RULE)
    }

    #[test]
    fn a_hamlet_leaves_the_system_good_and_each_kind_of_outage_does_not() {
        for (counted, quality) in [
            ([1900, 114, 38], Quality::Good),
            // Under 90% are in the total, but more were heard.
            ([1810, 110, 40], Quality::Good),
            ([1700, 114, 38], Quality::LowCoverage),
            ([2000, 55, 38], Quality::LowCoverage),
            ([2000, 0, 38], Quality::Partial),
            // The town is refused, but is in the system's total together with the hamlet.
            ([2000, 45, 38], Quality::LowCoverage),
        ] {
            assert_eq!(system(counted, None).quality, quality, "{counted:?}");
        }
    }

    #[test]
    fn a_dark_districts_load_is_only_in_the_figure_that_assumes_power() {
        let figures =
            |it: Figure| (it.kw, it.unsigned.estimate_kw, it.unsigned.if_powered_kw, it.dark_districts);
        assert_eq!(figures(system([1900, 114, 38], None)), (Some(2014.0), Some(2160.0), None, 0));
        assert_eq!(figures(system([1900, 0, 38], None)), (Some(1900.0), Some(2040.0), Some(2282.264), 1));
        assert_eq!(figures(system([1900, 0, 38], None).stale()), (None, None, None, 1));
    }

    #[test]
    fn a_margin_needs_a_roster_with_no_industrial_meter_in_the_estimate() {
        let has_margin = |town, mixed| system([1900, town, 38], mixed).unsigned.estimate_margin_kw.is_some();
        let cases = [(114, None), (114, Some("town")), (114, Some("elsewhere")), (0, Some("town"))];
        assert_eq!(cases.map(|(town, mixed)| has_margin(town, mixed)), [false, false, true, true]);
    }
}
