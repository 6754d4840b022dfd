//! Which totals a reader asks for: whose, and over what time. A long answer comes in pages of whole intervals.

use crate::intervals::no_district;
use crate::{Archive, Missing, Problem};
use gridsum_protocol::Interval;
use gridsum_protocol::row::utc;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::totals::{Publication, Statement};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;
use std::ops::Range;
use utoipa::{IntoParams, ToSchema};

/// A page spans at most this many intervals: a month of quarter hours.
const PAGE_INTERVALS_MAX: usize = 3000;
/// A page ends with the interval that brings it to this many totals: over a day's for 400 districts.
const PAGE_TOTALS: usize = 40_000;

#[derive(Clone, Default, Deserialize, Serialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Selection {
    /// Only this district's totals.
    pub district: Option<String>,
    /// Only the system's totals, or only the districts'.
    pub scope: Option<Scope>,
    /// Intervals that start at this time or later, such as `2027-01-01T00:00:00Z`.
    #[param(value_type = Option<String>, format = DateTime)]
    from: Option<Timestamp>,
    /// Intervals that start before this time.
    #[param(value_type = Option<String>, format = DateTime)]
    to: Option<Timestamp>,
    /// Only the last so many intervals. Without `from`, the default is 1: the latest.
    #[param(value_type = Option<u32>, minimum = 1)]
    last: Option<NonZeroU32>,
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

impl Selection {
    /// The first page of the selection as `path` serves it, with `item` made of each statement's position.
    pub fn page<T>(
        &self,
        archive: &dyn Archive,
        path: &str,
        item: impl Fn(&Publication, usize) -> Option<T>,
    ) -> Result<Totals<T>, Problem> {
        if self.district.is_some() && self.scope == Some(Scope::System) {
            return Err(Problem::bad_request("ask for a district or for scope=system, not for both"));
        }
        let schedule = *archive.committee().schedule();
        let latest = archive.latest();
        let mut rest = self.intervals(&schedule, latest);
        let (mut totals, mut any_published) = (Vec::new(), false);
        for interval in rest.by_ref().take(PAGE_INTERVALS_MAX) {
            let publication = match archive.publication(interval) {
                Ok(publication) => publication,
                Err(Missing::Absent | Missing::Pruned) => continue,
                Err(missing) => {
                    return Err(missing.problem(format_args!("the totals of interval {interval}")));
                }
            };
            any_published = true;
            let wanted =
                publication.statements.iter().enumerate().filter(|(_, statement)| self.covers(statement));
            totals.extend(wanted.filter_map(|(position, _)| item(&publication, position)));
            if totals.len() >= PAGE_TOTALS {
                break;
            }
        }
        if any_published
            && totals.is_empty()
            && self.district.is_some()
            && !self.names_current_district(archive, latest)
        {
            return Err(no_district(self.district.as_deref()));
        }
        Ok(Totals { totals, next: self.link(path, &schedule, rest) })
    }

    /// How many intervals it covers.
    pub fn span(&self, archive: &dyn Archive) -> u64 {
        let intervals = self.intervals(archive.committee().schedule(), archive.latest());
        intervals.end.saturating_sub(intervals.start)
    }

    fn covers(&self, statement: &Statement) -> bool {
        let scope = if statement.district.is_some() { Scope::Districts } else { Scope::System };
        self.scope.is_none_or(|wanted| wanted == scope)
            && (self.district.is_none() || self.district == statement.district)
    }

    /// Tells a mistyped name from that of a district which is younger than the intervals asked for.
    fn names_current_district(&self, archive: &dyn Archive, latest: Option<Interval>) -> bool {
        let current = latest.and_then(|latest| archive.publication(latest).ok());
        current.is_some_and(|current| current.position(self.district.as_deref()).is_some())
    }

    fn intervals(&self, schedule: &Schedule, latest: Option<Interval>) -> Range<Interval> {
        let published_end = latest.map_or(0, |latest| latest.saturating_add(1));
        let end = self.to.map_or(published_end, |to| first_starting_at(schedule, to).min(published_end));
        let last = self.last.map_or(if self.from.is_some() { u64::MAX } else { 1 }, |last| last.get().into());
        let start = self.from.map_or(0, |from| first_starting_at(schedule, from));
        start.max(end.saturating_sub(last))..end
    }

    /// Both ends are fixed, so that paging ends where it would have when it began.
    fn link(&self, path: &str, schedule: &Schedule, rest: Range<Interval>) -> Option<String> {
        let [from, to] = [rest.start, rest.end].map(|interval| Some(utc(schedule.start(interval))));
        let query = serde_urlencoded::to_string(Self { from, to, last: None, ..self.clone() }).ok()?;
        (!rest.is_empty()).then(|| format!("{path}?{query}"))
    }
}

/// The first interval that starts at `moment` or later.
fn first_starting_at(schedule: &Schedule, moment: Timestamp) -> Interval {
    const NS_PER_MS: u128 = 1_000_000;
    let first_start_ms = i128::from(schedule.first_close_ms) - i128::from(schedule.interval_ms);
    let since_ns = u128::try_from(moment.as_nanosecond() - first_start_ms * NS_PER_MS as i128).unwrap_or(0);
    since_ns.div_ceil(u128::from(schedule.interval_ms) * NS_PER_MS).try_into().unwrap_or(Interval::MAX)
}
