//! Which totals a reader asks for: whose, and over what time. A long answer comes in pages of whole intervals.

use crate::industry::Mixed;
use crate::intervals::signed_total;
use crate::service::Service;
use crate::{Archive, Missing, Problem};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use gridsum_protocol::Interval;
use gridsum_protocol::estimate::Classes;
use gridsum_protocol::period::{Moment, Per};
use gridsum_protocol::row::{UnknownDistrict, utc};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::totals::{Publication, Statement};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};

/// A page spans at most this many intervals: a month of quarter hours.
pub const PAGE_INTERVALS_MAX: usize = 3000;
/// A page ends with the interval that brings it to this many totals: over a day's for 400 districts.
const PAGE_TOTALS: usize = 40_000;
/// So many districts are read one by one. For more, it is cheaper to read all.
const SINGLY_READ_MAX: usize = 16;

#[derive(Clone, Default, Deserialize, Serialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Selection {
    /// Only this district's totals. It may be repeated.
    #[serde(default)]
    #[param(value_type = Option<Vec<String>>)]
    pub district: BTreeSet<String>,
    /// Only the system's totals, or only the districts'.
    pub scope: Option<Scope>,
    /// Intervals that start at this time or later, such as `2027-01-01T00:00:00Z`, or with `tz` `2027-01-01`.
    #[param(value_type = Option<String>, example = "2027-01-01T00:00:00Z")]
    from: Option<Moment>,
    /// Intervals that start before this time. A date stands for its first moment, so it is not included.
    #[param(value_type = Option<String>, example = "2027-02-01T00:00:00Z")]
    to: Option<Moment>,
    /// The time zone of dates and periods. There is no default, since a wrong one would go unnoticed.
    #[param(example = "Europe/Amsterdam")]
    tz: Option<String>,
    /// For `/v1/energy` alone: the length of a period. The default is a day.
    pub per: Option<Per>,
    /// Only the last so many intervals. Without `from`, the default is 1: the latest.
    #[param(value_type = Option<u32>, minimum = 1)]
    last: Option<NonZeroU32>,
    /// Leave out intervals that this worker lacks, where that would be an error: in CSV, and in sums.
    allow_gaps: Option<bool>,
    /// Give each estimate its margin, in the rows for which the roster has never had an industrial meter.
    homes_only: Option<bool>,
    #[serde(skip)]
    mixed: Option<Mixed>,
}

/// Whose totals.
#[derive(Clone, Copy, PartialEq, Deserialize, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    System,
    Districts,
}

/// Some totals, oldest first.
#[derive(Serialize, ToSchema)]
pub struct Totals<T> {
    /// An interval that this worker does not have is left out.
    pub totals: Vec<T>,
    /// The path and query of the next page, if there is one. The `Link` header gives it too.
    pub next: Option<String>,
}

impl<S: Sync> FromRequestParts<S> for Selection {
    type Rejection = Problem;

    /// Axum's own extractor cannot repeat a parameter.
    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let query =
            serde_html_form::Deserializer::from_bytes(parts.uri.query().unwrap_or_default().as_bytes());
        let selection: Self =
            serde_path_to_error::deserialize(query).map_err(|e| Problem::bad_request(e.to_string()))?;
        if !selection.district.is_empty() && selection.scope == Some(Scope::System) {
            return Err(Problem::bad_request("ask for a district or for scope=system, not for both"));
        }
        Ok(selection)
    }
}

impl Selection {
    /// The first page of the selection as `path` serves it, with the `items` of each interval.
    pub fn page<T>(
        &self,
        archive: &dyn Archive,
        path: &str,
        items: impl Fn(Interval) -> Result<Vec<T>, Problem>,
    ) -> Result<Totals<T>, Problem> {
        self.refuse_periods()?;
        let (mut rest, mut totals) = (self.intervals(archive)?, Vec::new());
        self.check_districts(archive, &rest)?;
        for interval in rest.by_ref().take(PAGE_INTERVALS_MAX) {
            totals.extend(items(interval)?);
            if totals.len() >= PAGE_TOTALS {
                break;
            }
        }
        Ok(Totals { totals, next: self.link(path, archive.committee().schedule(), rest) })
    }

    /// The intervals of an answer that is not paged, having made sure that this worker has them all.
    pub fn whole(&self, archive: &dyn Archive) -> Result<Range<Interval>, Problem> {
        let intervals = self.intervals(archive)?;
        self.check_districts(archive, &intervals)?;
        if self.allows_gaps() {
            return Ok(intervals);
        }
        // A worker that has fallen behind has a gap at the end.
        let next = archive.latest().map_or(0, |latest| latest.saturating_add(1));
        let is_behind = (self.from.is_some() || self.to.is_some())
            && self.wanted(archive)?.end > next
            && archive.now_ms() > *archive.committee_chain().freshness(next.saturating_sub(1)).end();
        match intervals.clone().find(|&interval| !archive.has(interval)).or(is_behind.then_some(next)) {
            Some(interval) => Err(gap(archive, interval)),
            None => Ok(intervals),
        }
    }

    /// The intervals that are wanted, up to the latest. With `per`, whole periods of them.
    fn intervals(&self, archive: &dyn Archive) -> Result<Range<Interval>, Problem> {
        let published_end = archive.latest().map_or(0, |latest| latest.saturating_add(1));
        let wanted = self.wanted(archive)?;
        let end = wanted.end.min(published_end);
        let last = self.last.map_or(if self.from.is_some() { u64::MAX } else { 1 }, |last| last.get().into());
        // Overdue intervals count among the last before a time, or older ones would take their place.
        let due_end = if self.to.is_some() { overdue_end(archive, end..wanted.end) } else { end };
        let start = wanted.start.max(due_end.saturating_sub(last).min(end));
        let schedule = *archive.committee().schedule();
        let start = match self.per.filter(|_| start < end) {
            Some(per) => schedule.intervals_in(&per.around(utc(schedule.start(start)), &self.zone()?)).start,
            None => start,
        };
        if start < end.min(archive.totals_floor()) {
            return Err(Missing::AtLead.problem("such old totals"));
        }
        Ok(start..end)
    }

    /// An interval's totals, or `None` if this worker lacks them. They may have only the statements that are selected, so
    /// they are for [`Self::among`], and prove nothing.
    pub fn read(
        &self,
        archive: &dyn Archive,
        interval: Interval,
    ) -> Result<Option<Arc<Publication>>, Problem> {
        if !(1..=SINGLY_READ_MAX).contains(&self.district.len()) {
            return find(archive, interval);
        }
        let (mut signed, mut statements) = (None, Vec::new());
        for name in &self.district {
            for total in found(interval, archive.around(interval, Some(name)))?.into_iter().flatten() {
                statements.extend(Some(total.statement).filter(|it| it.district.as_ref() == Some(name)));
                signed = Some(total.signed);
            }
        }
        Ok(signed.map(|signed| Arc::new(Publication { signed, statements })))
    }

    pub fn among<'a>(&self, publication: &'a Publication) -> impl Iterator<Item = &'a Statement> {
        publication.statements.iter().filter(|statement| self.covers(statement))
    }

    /// For the routes that give single intervals.
    pub fn refuse_periods(&self) -> Result<(), Problem> {
        let elsewhere = || Problem::bad_request("`per` belongs to /v1/energy and /v1/energy.csv");
        self.per.map_or(Ok(()), |_| Err(elsewhere()))
    }

    /// How many intervals it covers.
    pub fn span(&self, archive: &dyn Archive) -> Result<u64, Problem> {
        self.intervals(archive).map(|intervals| intervals.end.saturating_sub(intervals.start))
    }

    fn covers(&self, statement: &Statement) -> bool {
        match &statement.district {
            Some(name) if !self.district.is_empty() => self.district.contains(name),
            Some(_) => self.scope != Some(Scope::System),
            None => self.district.is_empty() && self.scope != Some(Scope::Districts),
        }
    }

    pub fn allows_gaps(&self) -> bool {
        self.allow_gaps == Some(true)
    }

    /// Until this is done, no row has a margin.
    pub async fn with_roster(mut self, service: &Service) -> Result<Self, Problem> {
        if self.homes_only == Some(true) {
            self.mixed = Some(service.mixed().await?);
        }
        Ok(self)
    }

    pub fn classes(&self, total: &Statement) -> Classes {
        self.mixed.as_ref().map_or(Classes::Unknown, |mixed| mixed.classes(total.district.as_deref()))
    }

    pub fn zone(&self) -> Result<TimeZone, Problem> {
        let name = self.tz.as_deref().ok_or_else(|| {
            Problem::bad_request(
                "dates and periods need a time zone; add tz=Europe/Amsterdam, tz=UTC or the like",
            )
        })?;
        let zone = TimeZone::get(name).ok().filter(|zone| !zone.is_unknown());
        zone.ok_or_else(|| {
            Problem::bad_request(format!("tz: {name:?} is no zone's name, as Europe/Amsterdam is"))
        })
    }

    fn wanted(&self, archive: &dyn Archive) -> Result<Range<Interval>, Problem> {
        let is_local = [self.from, self.to].iter().any(|end| matches!(end, Some(Moment::Local(_))));
        let zone =
            if is_local || self.per.is_some() || self.tz.is_some() { self.zone()? } else { TimeZone::UTC };
        let at = |end: Option<Moment>, open| end.map_or(open, |moment| moment.at(&zone));
        let times = at(self.from, Timestamp::MIN)..at(self.to, Timestamp::MAX);
        if is_local && times.is_empty() {
            return Err(Problem::bad_request("`to` must be after `from`; for one day, it is the day after"));
        }
        Ok(archive
            .committee()
            .schedule()
            .intervals_in(&self.per.map_or(times.clone(), |per| per.widen(times, &zone))))
    }

    /// A district may be younger than the range, or gone since. One that is at neither end, nor now, is mistyped.
    fn check_districts(&self, archive: &dyn Archive, intervals: &Range<Interval>) -> Result<(), Problem> {
        let has = |name: &String| {
            archive
                .latest()
                .is_some_and(|latest| matches!(signed_total(archive, latest, Some(name)), Ok(Some(_))))
        };
        if self.district.len() <= SINGLY_READ_MAX && self.district.iter().all(has) {
            return Ok(());
        }
        let probes =
            archive.latest().into_iter().chain(intervals.clone().next()).chain(intervals.clone().next_back());
        let (mut unknown, mut latest) = (self.district.clone(), None);
        for interval in probes {
            if !unknown.is_empty()
                && let Some(publication) = find(archive, interval)?
            {
                for name in publication.districts().iter().flat_map(|statement| &statement.district) {
                    unknown.remove(name);
                }
                latest.get_or_insert(publication);
            }
        }
        match unknown.first().zip(latest) {
            Some((name, latest)) => Err(no_district(name, &latest)),
            None => Ok(()),
        }
    }

    /// Both ends are fixed, so that paging ends where it would have when it began.
    fn link(&self, path: &str, schedule: &Schedule, rest: Range<Interval>) -> Option<String> {
        let [from, to] =
            [rest.start, rest.end].map(|interval| Some(Moment::Exact(utc(schedule.start(interval)))));
        let query = serde_html_form::to_string(Self { from, to, last: None, ..self.clone() }).ok()?;
        (!rest.is_empty()).then(|| format!("{path}?{query}"))
    }
}

/// The end of those of these intervals that are overdue, or their start if none is.
fn overdue_end(archive: &dyn Archive, intervals: Range<Interval>) -> Interval {
    let (chain, now) = (archive.committee_chain(), archive.now_ms());
    let closed_end = chain.trusted().schedule().last_closed(now).map_or(0, |last| last.saturating_add(1));
    let is_overdue = |interval: &Interval| now > *chain.freshness(interval.saturating_sub(1)).end();
    (intervals.start..intervals.end.min(closed_end))
        .rev()
        .find(is_overdue)
        .map_or(intervals.start, |it| it + 1)
}

/// None if this worker lacks the interval.
pub fn find(archive: &dyn Archive, interval: Interval) -> Result<Option<Arc<Publication>>, Problem> {
    found(interval, archive.publication(interval))
}

/// The same for any read of an interval's totals.
pub fn found<T>(interval: Interval, read: Result<T, Missing>) -> Result<Option<T>, Problem> {
    match read {
        Ok(found) => Ok(Some(found)),
        Err(Missing::Absent | Missing::Pruned) => Ok(None),
        Err(missing) => Err(missing.problem(format_args!("the totals of interval {interval}"))),
    }
}

fn gap(archive: &dyn Archive, interval: Interval) -> Problem {
    Problem::not_found(format!(
        "this worker lacks interval {interval}, which starts at {}; ask another operator, or add allow_gaps=true",
        utc(archive.committee().schedule().start(interval))
    ))
}

pub fn no_district(name: &str, publication: &Publication) -> Problem {
    Problem::not_found(format!("{} /v1/totals lists them all", UnknownDistrict::new(name, publication)))
}
