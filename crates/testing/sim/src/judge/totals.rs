//! What readers fetch: totals, lists and evidence.

use super::{Judge, Rule};
use crate::log;
use crate::plan::{REPORTS_KEPT_FOR_GOOD, Role};
use crate::stock::Pick;
use crate::stock::SCHEDULE;
use crate::succession::{ANNOUNCEMENT, NOTICE_INTERVALS};
use crate::town::{DISTRICTS, Term};
use gridsum_aggregator::Peer;
use gridsum_protocol::amendment::Change;
use gridsum_protocol::evidence::{Culprit, Evidence};
use gridsum_protocol::list::{List, Part};
use gridsum_protocol::report::Stub;
use gridsum_protocol::totals::{Publication, SignedSummary, Statement};
use gridsum_protocol::{Interval, MeterId, OperatorSet, Slice};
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
    /// The intervals that adopted an amendment.
    pub fn adoptions(&self) -> impl Iterator<Item = Interval> {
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
            // Whether that committee was in charge is checked at the end, when all earlier totals are known.
            let verdicts = self.stock.epochs.iter().map(|epoch| served.verify(&epoch.committee));
            if let Some(Err(error)) = verdicts.reduce(Result::or) {
                return self
                    .fail(Rule::Total, format!("host {host} serves totals for {interval}, but {error}"));
            }
            totals.signatures.push(served.signed.clone());
        }
        let is_planned = |digest| self.stock.amendments.iter().any(|planned| planned.digest() == digest);
        if !served.signed.summary.amendment.is_none_or(is_planned) {
            return self.fail(
                Rule::Agreement,
                format!("interval {interval} adopts what lacks the operators' approval"),
            );
        }
        let first = totals.publications.entry(interval).or_insert_with(|| served.clone());
        if (first.signed.summary, &first.statements) != (served.signed.summary, &served.statements) {
            return self.fail(Rule::Agreement, format!("interval {interval} has two sets of signed totals"));
        }
        let Some(list) = list else { return };
        let published =
            served.statements.iter().filter_map(|statement| statement.list.get(usize::from(slice)));
        let entries = list.districts().iter().map(|(_, entries)| entries);
        let expected = match self.plan.workers {
            1 => entries.map(|entries| Part::of(entries)).collect(),
            _ => vec![Part::of_districts(entries)],
        };
        if !published.eq(&expected) {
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
        } else if self.plan.role(operator) == Role::Honest || self.plan.clones == Some(operator) {
            totals.keepers.entry((interval, slice)).or_default().insert(operator);
        }
    }

    /// What is still owed: to the utility each of its amendments, and to auditors `f + 1` honest operators that serve
    /// every listed report. The last two amendments are for the handover, which is not owed once its newcomer is gone for good.
    pub fn debt(&self, is_newcomer_gone: bool) -> Option<String> {
        let totals = self.totals.lock();
        let owed = self.stock.amendments.len() - 2 * usize::from(is_newcomer_gone);
        if self.plan.amendment_to.is_some() && totals.adoptions().count() < owed {
            return Some("an amendment is not adopted".into());
        }
        let keepers = |part: &(_, _)| totals.keepers.get(part).map_or(0, |keepers| keepers.len());
        let (interval, slice) = (self.plan.first_owed..self.plan.intervals)
            .flat_map(|interval| (0..self.plan.workers).map(move |slice| (interval, slice)))
            .find(|part| keepers(part) + self.plan.lost_keepers < self.plan.threshold.witnesses())
            .filter(|_| self.plan.reports_kept == REPORTS_KEPT_FOR_GOOD)?;
        Some(format!("too few honest operators serve the reports of slice {slice} of interval {interval}"))
    }

    /// Once nothing disturbs the honest operators, a change that they all sign for is adopted within `f + 1`
    /// intervals: each liar can lead in one, and leave it out. Only an announcement may wait for a newcomer's faults too.
    /// Its handover is due a notice later, which begins again at a node that restarts.
    pub fn check_adoptions_were_prompt(&self, last_fault_ms: u64, last_fault_of_all_ms: u64) {
        if self.plan.handover.is_none() {
            return;
        }
        // Nodes get the interval in which the last fault ends, and one more, to catch up.
        let struck = |fault_ms| SCHEDULE.last_closed(fault_ms).map_or(0, |interval| interval + 1);
        let calm = |fault_ms| if fault_ms == 0 { 0 } else { struck(fault_ms) + 2 };
        let (adoptions, mut next) = (Vec::from_iter(self.totals.lock().adoptions()), 0);
        for (adopted, amendment) in adoptions.into_iter().zip(&self.stock.amendments) {
            let due = next.max(match amendment.change() {
                Change::Announcement(_) => calm(last_fault_of_all_ms).max(ANNOUNCEMENT),
                Change::Committee(_) => calm(last_fault_ms).max(next) + NOTICE_INTERVALS,
                Change::Roster(_) | Change::OverlapEnd => calm(last_fault_ms),
            });
            log::count("epochs.adoptions_timed", u64::from(adopted >= due));
            log::count("epochs.adoptions_put_off", u64::from(adopted > due));
            if adopted > due + self.plan.threshold.faults() as u64 {
                let detail = format!("a change that was due in interval {due} was adopted in {adopted}");
                self.fail(Rule::Liveness, detail);
            }
            next = adopted + 1;
        }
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
        let roster = Some(self.stock.roster(Term::First));
        if !guilty
            || self.stock.epochs.iter().all(|epoch| evidence.verify(&epoch.committee, roster).is_none())
        {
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

    /// The second committee's first interval, once its handover is adopted.
    pub fn boundary(&self) -> Option<Interval> {
        self.totals.lock().adoptions().nth(3).map(|adopted| self.holds_from(adopted))
    }

    fn holds_from(&self, adopted: Interval) -> Interval {
        adopted + self.stock.committee(Term::First).terms().notice_intervals
    }

    /// Which roster holds in an interval, by the totals before it.
    pub fn term(&self, interval: Interval) -> Term {
        let holds = |adopted: &Interval| self.holds_from(*adopted) <= interval;
        Term::after(self.totals.lock().adoptions().filter(holds).count())
    }

    pub(super) fn published(&self) -> Vec<Interval> {
        self.totals.lock().publications.keys().copied().collect()
    }

    /// The reports on an interval's list, if all of it has been served.
    pub(super) fn counted(&self, interval: Interval) -> Option<BTreeSet<Pick>> {
        let term = self.term(interval);
        let (totals, readings) = (self.totals.lock(), self.readings.lock());
        let sent = readings.picks().filter(|pick| pick.interval == interval);
        let sent: BTreeMap<_, _> = sent.map(|pick| (self.stock.report(pick).report.id(), pick)).collect();
        let mut counted = BTreeMap::new();
        for slice in 0..self.plan.workers {
            for (district, (_, entries)) in
                totals.lists.get(&(interval, slice))?.districts().iter().enumerate()
            {
                for listed in entries {
                    let belongs =
                        |pick: &&Pick| pick.meter == listed.meter && term.district_of(pick.meter) == district;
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
        let term = self.term(interval);
        let (districts, opened) =
            (by_district(term, counted), openable(term, counted, self.plan.has_registers));
        let (alone, pool) = term.openable(&meters_of(&districts), self.plan.has_registers);
        let total = |(district, set): (usize, &Vec<Pick>)| {
            (set.len() as u64, alone.contains(&district).then(|| sum(set)))
        };
        let mut expected: Vec<_> = districts.iter().enumerate().map(total).collect();
        expected.resize(self.stock.roster(term).districts().len(), (0, None));
        let covered = opened.concat();
        expected.push((covered.len() as u64, (!opened.is_empty()).then(|| sum(&covered))));
        let Publication { signed, statements } = self.totals.lock().publications[&interval].clone();
        if signed.summary.roster != self.stock.roster(term).digest()
            || self.totals.lock().adoptions().count() > self.stock.amendments.len()
        {
            self.fail(
                Rule::Agreement,
                format!("interval {interval}'s roster does not follow from the adoptions"),
            );
        }
        if signed.verify(self.stock.committee(term)).is_err() {
            self.fail(Rule::Agreement, format!("interval {interval} is signed by another epoch's committee"));
        }
        log::count("totals.after_a_handover", u64::from(term == Term::HandedOver));
        log::count(
            "totals.opened_after_a_handover",
            u64::from(term == Term::HandedOver && !opened.is_empty()),
        );
        log::count("totals.under_a_new_roster", u64::from(term == Term::Amended));
        log::count("totals.after_a_move", u64::from(term == Term::Moved));
        let published: Vec<_> =
            statements.iter().map(|statement| (statement.counted, statement.wh())).collect();
        if published != expected {
            self.fail(
                Rule::Total,
                format!("interval {interval} has (meters, Wh) {published:?}, not {expected:?}"),
            );
        }
        let is_dark = |statement: &&Statement| statement.counted >= 50 && statement.wh().is_none();
        log::count("totals.intervals", 1);
        log::count(
            "totals.refused_as_disowned",
            statements.iter().filter(|it| it.is_barred()).count() as u64,
        );
        log::count("totals.districts_opened", alone.len() as u64);
        log::count("totals.pools_opened", u64::from(pool.is_some()));
        log::count("totals.refused_at_49", districts.iter().filter(|set| set.len() == 49).count() as u64);
        log::count("totals.refused_for_coverage", statements.iter().filter(is_dark).count() as u64);
    }
}

/// The sets whose sums may be known: each district that has cover, and then the pool if that has.
pub(super) fn openable(term: Term, counted: &BTreeSet<Pick>, has_registers: bool) -> Vec<Vec<Pick>> {
    let districts = by_district(term, counted);
    let (alone, pool) = term.openable(&meters_of(&districts), has_registers);
    let sets = alone.into_iter().map(|district| vec![district]).chain(pool);
    sets.map(|set| set.into_iter().flat_map(|district| districts[district].clone()).collect()).collect()
}

pub(super) fn by_district(term: Term, counted: &BTreeSet<Pick>) -> [Vec<Pick>; DISTRICTS.len()] {
    std::array::from_fn(|district| {
        counted.iter().copied().filter(|pick| term.district_of(pick.meter) == district).collect()
    })
}

fn meters_of(districts: &[Vec<Pick>]) -> Vec<Vec<MeterId>> {
    districts.iter().map(|picks| picks.iter().map(|pick| pick.meter).collect()).collect()
}
