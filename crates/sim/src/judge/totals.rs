//! What readers fetch: totals, lists and evidence.

use super::{Judge, Rule};
use crate::log;
use crate::plan::{REPORTS_KEPT_FOR_GOOD, Role};
use crate::stock::{DISTRICTS, NOTICE_INTERVALS, Pick, Term};
use gridsum_aggregator::{List, Peer};
use gridsum_protocol::cover::METERS_MIN;
use gridsum_protocol::evidence::{Culprit, Evidence};
use gridsum_protocol::list::Part;
use gridsum_protocol::report::Stub;
use gridsum_protocol::totals::{Publication, SignedSummary};
use gridsum_protocol::{Interval, OperatorSet, Slice};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Default)]
pub(super) struct Totals {
    publications: BTreeMap<Interval, Publication>,
    lists: BTreeMap<(Interval, Slice), Arc<List>>,
    /// The honest operators that have served every listed report.
    keepers: BTreeMap<(Interval, Slice), OperatorSet>,
    /// What has been verified already.
    signatures: Vec<SignedSummary>,
    evidence: Vec<Evidence>,
}

impl Totals {
    /// The intervals that adopted the amendment.
    fn adoptions(&self) -> impl Iterator<Item = Interval> {
        let summaries = self.publications.values().map(|totals| &totals.signed.summary);
        summaries.filter(|summary| summary.amendment.is_some()).map(|summary| summary.interval)
    }
}

impl Judge {
    /// Takes what a worker serves for an interval.
    pub fn read(&self, host: usize, served: &Publication, list: Option<&Arc<List>>) {
        let (mut totals, interval, slice) =
            (self.totals.lock(), served.interval(), self.plan.hosts[host].slice);
        if !totals.signatures.contains(&served.signed) {
            if let Err(error) = served.verify(&self.stock.committee) {
                return self
                    .fail(Rule::Total, format!("host {host} serves totals for {interval}, but {error}"));
            }
            totals.signatures.push(served.signed.clone());
        }
        let first = totals.publications.entry(interval).or_insert_with(|| served.clone());
        if (first.signed.summary, &first.statements) != (served.signed.summary, &served.statements) {
            return self.fail(Rule::Agreement, format!("interval {interval} has two sets of signed totals"));
        }
        let Some(list) = list else { return };
        let published = served.districts().iter().map(|statement| statement.list[usize::from(slice)]);
        if !published.eq(list.districts().iter().map(|(_, entries)| Part::of(entries))) {
            return self
                .fail(Rule::List, format!("host {host} serves a list for {interval} that was not signed"));
        }
        totals.lists.entry((interval, slice)).or_insert_with(|| list.clone());
    }

    /// Takes the reports that a worker serves to auditors, after it has served their list.
    pub fn read_stubs(&self, host: usize, interval: Interval, stubs: &[Stub]) {
        let (mut totals, Peer { operator, slice }) = (self.totals.lock(), self.plan.hosts[host]);
        let Some(list) = totals.lists.get(&(interval, slice)) else { return };
        let listed = list.districts().iter().flat_map(|(_, entries)| entries).map(|listed| listed.report);
        if listed.collect::<BTreeSet<_>>() != stubs.iter().map(Stub::id).collect() {
            self.blame(
                operator,
                Rule::List,
                format!("it serves other reports than interval {interval} lists"),
            );
        } else if self.plan.role(operator) == Role::Honest {
            totals.keepers.entry((interval, slice)).or_default().insert(operator);
        }
    }

    /// What is still owed: to the utility its amendment, and to auditors `f + 1` honest operators that serve
    /// every listed report.
    pub fn debt(&self) -> Option<String> {
        let totals = self.totals.lock();
        if self.plan.amendment_to.is_some() && totals.adoptions().next().is_none() {
            return Some("the amendment is not adopted".into());
        }
        let keepers = |part: &(_, _)| totals.keepers.get(part).map_or(0, |keepers| keepers.len());
        let (interval, slice) = (0..self.plan.intervals)
            .flat_map(|interval| (0..self.plan.workers).map(move |slice| (interval, slice)))
            .find(|part| keepers(part) < self.plan.threshold.witnesses())
            .filter(|_| self.plan.reports_kept == REPORTS_KEPT_FOR_GOOD)?;
        Some(format!("too few honest operators serve the reports of slice {slice} of interval {interval}"))
    }

    pub fn read_evidence(&self, host: usize, evidence: &Evidence) {
        let mut totals = self.totals.lock();
        if totals.evidence.contains(evidence) {
            return;
        }
        totals.evidence.push(evidence.clone());
        let (kind, accused) = (evidence.kind(), evidence.accused());
        let guilty = match accused {
            Culprit::Operator(operator) => self.plan.role(operator) != Role::Honest,
            Culprit::Meter(meter) => self.readings.lock().signed_twice(evidence.interval(), meter),
        };
        if !guilty || evidence.verify(&self.stock.committee, Some(self.stock.roster(Term::First))).is_none() {
            self.fail(Rule::Evidence, format!("host {host} wrongly accuses {accused} of {kind}"));
        }
        let name = match evidence {
            Evidence::Fork(_) => "evidence.forks",
            Evidence::BadSums(_) => "evidence.bad_sums",
            Evidence::TwoRoots(_) | Evidence::FalseRoot(_) => "evidence.wrong_roots",
            Evidence::TwoReadings(_) => "evidence.two_readings",
        };
        log::count(name, 1);
    }

    /// Which roster holds in an interval, by the totals before it.
    pub(super) fn term(&self, interval: Interval) -> Term {
        let holds = |adopted: &Interval| adopted + NOTICE_INTERVALS <= interval;
        if self.totals.lock().adoptions().any(|adopted| holds(&adopted)) {
            Term::Amended
        } else {
            Term::First
        }
    }

    pub(super) fn published(&self) -> Vec<Interval> {
        self.totals.lock().publications.keys().copied().collect()
    }

    /// The reports on an interval's list, if all of it has been served.
    pub(super) fn counted(&self, interval: Interval) -> Option<BTreeSet<Pick>> {
        let (totals, readings) = (self.totals.lock(), self.readings.lock());
        let sent = readings.picks().filter(|pick| pick.interval == interval);
        let sent: BTreeMap<_, _> = sent.map(|pick| (self.stock.report(pick).report.id(), pick)).collect();
        let mut counted = BTreeMap::new();
        for slice in 0..self.plan.workers {
            for ((_, entries), (_, meters)) in
                totals.lists.get(&(interval, slice))?.districts().iter().zip(DISTRICTS)
            {
                for listed in entries {
                    let belongs = |pick: &&Pick| pick.meter == listed.meter && meters.contains(&pick.meter);
                    let pick = sent.get(&listed.report).filter(belongs);
                    if pick.is_none_or(|pick| counted.insert(pick.meter, *pick).is_some()) {
                        let meter = listed.meter;
                        self.fail(
                            Rule::List,
                            format!("interval {interval} lists meter {meter} twice or falsely"),
                        );
                    }
                }
            }
        }
        Some(counted.into_values().collect())
    }

    pub(super) fn check_totals(&self, interval: Interval, counted: &BTreeSet<Pick>) {
        let sum = |set: &[Pick]| set.iter().map(|pick| self.stock.report(*pick).wh).sum::<i64>();
        let districts = by_district(counted);
        let covered = openable(counted).concat();
        let mut expected: Vec<_> =
            districts.iter().map(|set| (set.len() as u64, is_large(set).then(|| sum(set)))).collect();
        expected.push((covered.len() as u64, is_large(&covered).then(|| sum(&covered))));
        let Publication { signed, statements } = self.totals.lock().publications[&interval].clone();
        let term = self.term(interval);
        if signed.summary.roster != self.stock.roster(term).digest()
            || self.totals.lock().adoptions().count() > 1
        {
            self.fail(
                Rule::Agreement,
                format!("interval {interval}'s roster does not follow from one adoption"),
            );
        }
        log::count("totals.under_a_new_roster", u64::from(term == Term::Amended));
        let published: Vec<_> =
            statements.iter().map(|statement| (statement.counted, statement.wh())).collect();
        if published != expected {
            self.fail(
                Rule::Total,
                format!("interval {interval} has (meters, Wh) {published:?}, not {expected:?}"),
            );
        }
        let opened = districts.iter().filter(|set| is_large(set)).count();
        log::count("totals.intervals", 1);
        log::count("totals.districts_opened", opened as u64);
        log::count("totals.pools_opened", (openable(counted).len() - opened) as u64);
        log::count("totals.refused_at_49", districts.iter().filter(|set| set.len() == 49).count() as u64);
    }
}

/// The sets whose sums may be known: each large district, and then the pool of the others if that is large.
pub(super) fn openable(counted: &BTreeSet<Pick>) -> Vec<Vec<Pick>> {
    let (mut sets, small): (Vec<_>, Vec<_>) = by_district(counted).into_iter().partition(|set| is_large(set));
    sets.extend(Some(small.concat()).filter(|pool| is_large(pool)));
    sets
}

pub(super) fn by_district(counted: &BTreeSet<Pick>) -> [Vec<Pick>; DISTRICTS.len()] {
    DISTRICTS.map(|(_, meters)| counted.iter().copied().filter(|pick| meters.contains(&pick.meter)).collect())
}

fn is_large(set: &[Pick]) -> bool {
    set.len() >= METERS_MIN as usize
}
