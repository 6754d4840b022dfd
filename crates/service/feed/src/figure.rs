//! An interval's totals as a control room wants them: power, with its time, its coverage and its quality.

use gridsum_areas::{Level, Tree};
use gridsum_client::reader::Reader;
use gridsum_protocol::cover::Rule;
use gridsum_protocol::outage::OVERALL_LOW_PERCENT;
use gridsum_protocol::row::utc;
use gridsum_protocol::totals::{Publication, Statement};
use gridsum_protocol::{Interval, UnixMs};
use gridsum_sheet::composed;
use jiff::Timestamp;
use serde::Serialize;
use std::ops::RangeInclusive;

/// The system's name in topics, labels and points.
const SYSTEM: &str = "all";
/// A figure names so many of the districts that it lacks, which bounds a message.
const MISSING_NAMED_MAX: usize = 20;

/// How far a figure can be relied on. The numbers are those of Prometheus and Modbus: a register that was never read is no good one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Quality {
    /// A later total is overdue. There is no value.
    Stale = 0,
    Good = 1,
    /// Under 90% of the meters are in it.
    LowCoverage = 2,
    /// The area, or the system, lacks a district.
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
    /// Whether all that it lacks are districts which no total can cover, however many of their meters report.
    #[serde(skip)]
    pub is_as_whole_as_ever: bool,
}

impl Figure {
    fn new(
        level: Level,
        name: &str,
        parent: Option<&String>,
        total: Option<&Statement>,
        interval_ms: u64,
    ) -> Self {
        let (wh, count) = (total.and_then(Statement::wh), total.map(Statement::count).unwrap_or_default());
        let basis_points = count.counted.saturating_mul(10_000) / count.enrolled.max(1);
        let quality = match wh {
            None => Quality::Refused,
            Some(_) if basis_points < 100 * u64::from(OVERALL_LOW_PERCENT) => Quality::LowCoverage,
            Some(_) => Quality::Good,
        };
        Self {
            level,
            name: name.into(),
            parent: parent.cloned(),
            kw: wh.map(|wh| wh as f64 * 3600.0 / interval_ms as f64),
            wh,
            quality,
            coverage: basis_points as f64 / 10_000.0,
            missing_districts: 0,
            missing: Vec::new(),
            is_as_whole_as_ever: false,
        }
    }

    fn of_system(total: &Statement, districts: &[Statement], rule: Rule, interval_ms: u64) -> Self {
        let fates = rule.apply_barring(districts.iter().map(|it| (it.count(), it.is_barred()))).fates;
        let at_best = rule.apply(districts.iter().map(|it| it.count().at_best())).fates;
        let left_out = (districts.iter().zip(fates).zip(at_best))
            .filter(|((it, fate), _)| it.enrolled > 0 && !fate.is_in_system_total());
        let (names, at_best): (Vec<_>, Vec<_>) =
            left_out.flat_map(|((it, _), at_best)| Some((it.district.as_deref()?, at_best))).unzip();
        let is_as_whole_as_ever = at_best.iter().all(|fate| !fate.is_in_system_total());
        let figure = Self::new(Level::System, SYSTEM, None, Some(total), interval_ms);
        Self { is_as_whole_as_ever, ..figure.lacking(names.len(), names) }
    }

    fn lacking<'a>(self, districts: usize, names: impl IntoIterator<Item = &'a str>) -> Self {
        Self {
            quality: if districts == 0 || self.kw.is_none() { self.quality } else { Quality::Partial },
            missing_districts: districts,
            missing: names.into_iter().take(MISSING_NAMED_MAX).map(String::from).collect(),
            ..self
        }
    }

    /// What is left of it once a later one is overdue.
    pub fn stale(&self) -> Self {
        Self { kw: None, wh: None, quality: Quality::Stale, ..self.clone() }
    }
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
pub struct Snapshot {
    #[serde(flatten)]
    pub(crate) times: Times,
    /// By level, from the system down, and then by name.
    pub(crate) figures: Vec<Figure>,
    #[serde(skip)]
    pub(crate) fresh: RangeInclusive<UnixMs>,
}

impl Snapshot {
    /// Works them out from totals that have been verified.
    pub fn new(reader: &Reader, tree: &Tree, publication: &Publication) -> Self {
        let interval = publication.interval();
        let (schedule, fresh) =
            (reader.committee_at(interval).schedule(), reader.committee_chain().freshness(interval));
        let signed = publication.statements.iter().map(|total| match &total.district {
            Some(name) => {
                Figure::new(Level::District, name, tree.parent_of(name), Some(total), schedule.interval_ms)
            }
            None => Figure::of_system(
                total,
                publication.districts(),
                reader.committee_at(interval).terms().rule(),
                schedule.interval_ms,
            ),
        });
        let areas = tree.sums(publication.districts()).into_iter().map(|sum| {
            let (area, total) = (sum.area, sum.partial());
            let parent = area.parent.as_ref().map(|(_, name)| name);
            let figure = Figure::new(area.level, &area.name, parent, total.as_ref(), schedule.interval_ms);
            // A district that the roster lacks may be a slip in the file, so the sum does not pass for whole.
            let count = sum.refused().count() + sum.unplaced.len() + sum.absent.len();
            figure.lacking(count, sum.missing().chain(sum.absent.clone()))
        });
        let mut figures = Vec::from_iter(areas.chain(signed));
        figures.sort_by(|one, other| (one.level, &one.name).cmp(&(other.level, &other.name)));
        let [start_utc, end_utc, valid_until_utc] =
            [schedule.start(interval), schedule.close(interval), *fresh.end()].map(utc);
        Self { times: Times { interval, start_utc, end_utc, valid_until_utc }, figures, fresh }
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
    use gridsum_protocol::cover::Count;
    use gridsum_protocol::totals::{Outcome, Refusal};

    #[test]
    fn the_system_is_as_whole_as_ever_without_a_hamlet_and_not_without_a_dark_town() {
        let (published, refused) = (
            Outcome::Published { wh: 1, blinding: [0; 32] },
            Outcome::Refused { reason: Refusal::LowCoverage },
        );
        let total = |outcome, counted, enrolled| {
            Statement::new(Some("A"), outcome, Count { counted, enrolled }, Vec::new())
        };
        for (other, is_as_whole) in [(total(refused, 20, 20), true), (total(refused, 0, 65), false)] {
            let (city, rule) = (total(published, 65, 65), Rule { meters_min: 50, coverage_min_percent: 0 });
            let figure = Figure::of_system(&city, &[city.clone(), other], rule, 900_000);
            assert_eq!((figure.quality, figure.is_as_whole_as_ever), (Quality::Partial, is_as_whole));
        }
    }
}
