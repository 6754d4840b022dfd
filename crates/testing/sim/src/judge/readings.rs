//! What meters were told, against what was counted.

use super::{Judge, Rule};
use crate::plan::{Effect, Path, Plan, Role};
use crate::stock::{Kind, Pick};
use crate::{history, log};
use gridsum_node::recovery::CLOCK_STEP_MS_MAX;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::{Interval, MeterId, Operator, OperatorSet};
use std::collections::{BTreeMap, BTreeSet};

/// Every report of the plan, under the interval that it is for.
pub(super) struct Readings(BTreeMap<Pick, Fate>);

#[derive(Default)]
struct Fate {
    /// The hosts whose workers were handed a copy.
    handed: BTreeSet<usize>,
    /// Whether any of those had arrived by the cutoff, on its own host's clock.
    came_on_time: bool,
    /// The honest operators that it reached by the cutoff, on every clock.
    reached: OperatorSet,
    /// The honest operators that acked it, and that rejected it.
    ackers: OperatorSet,
    rejecters: OperatorSet,
    /// The final answers that its senders hold.
    outcomes: BTreeSet<Verdict>,
    /// Whether `f + 1` operators said that it is no report of an enrolled meter.
    refused: bool,
}

impl Readings {
    pub fn new(plan: &Plan) -> Self {
        let picks = plan.sendings.iter().flat_map(|sending| &sending.reports);
        Self(picks.map(|pick| (*pick, Fate::default())).collect())
    }

    pub fn picks(&self) -> impl Iterator<Item = Pick> {
        self.0.keys().copied()
    }

    /// Whether a meter signed more than one report for an interval.
    pub fn signed_twice(&self, interval: Interval, meter: MeterId) -> bool {
        self.of(interval, meter).filter(|(pick, _)| pick.kind.is_signed()).count() > 1
    }

    fn of(&self, interval: Interval, meter: MeterId) -> impl Iterator<Item = (&Pick, &Fate)> {
        let all = self.0.range(Pick { interval, meter, kind: Kind::Honest }..);
        all.take_while(move |(pick, _)| (pick.interval, pick.meter) == (interval, meter))
    }
}

impl Judge {
    /// Notes that a worker is handed a report that arrived at this time by its clock. Returns whether the meter's
    /// place is free for it: a meter that has ticketed something else before is promised nothing there.
    pub fn hand_over(&self, host: usize, pick: Pick, arrival_ms: u64) -> bool {
        let mut readings = self.readings.lock();
        let fate = readings.0.entry(pick).or_default();
        fate.handed.insert(host);
        fate.came_on_time |= arrival_ms <= self.plan.schedule.cutoff(pick.interval);
        let mut rivals = readings.of(pick.interval, pick.meter).filter(|(it, _)| **it != pick);
        // What a meter gives to a relay, it gives to all.
        let is_relayed = |rival| {
            self.plan.sendings.iter().any(|it| it.path == Path::Relayed && it.reports.contains(rival))
        };
        let has_come = |rival, fate: &Fate| {
            fate.handed.contains(&host) || (!fate.handed.is_empty() && is_relayed(rival))
        };
        !rivals.any(|(rival, fate)| rival.kind != Kind::Forged && has_come(rival, fate))
    }

    /// Notes that a worker took in a report that arrived at this time.
    pub fn reach(&self, host: usize, pick: Pick, arrival_ms: u64) {
        let ahead = |effect| if let Effect::Skew { ahead_ms } = effect { ahead_ms } else { 0 };
        // A clock that jumps further than a node follows at once is no excuse.
        let steps = self.plan.faults.iter().map(|fault| ahead(fault.effect));
        let ahead_ms = steps.filter(|ms| ms.unsigned_abs() <= CLOCK_STEP_MS_MAX).fold(0, i64::max);
        if arrival_ms.saturating_add_signed(ahead_ms) <= self.plan.schedule.cutoff(pick.interval) {
            self.note(self.plan.hosts[host].operator, pick.interval, pick, |fate| &mut fate.reached);
        }
    }

    /// Notes a command to force a seal, or with -1 that one was refused.
    pub fn note_forcing(&self, interval: Interval, commands: i32) {
        *self.forcings.lock().entry(interval).or_default() += commands;
    }

    /// Notes one operator's verdict.
    pub fn hear(&self, operator: Operator, interval: Interval, pick: Pick, verdict: Verdict) {
        history::hear(operator, interval, pick, verdict);
        let is_slander = match verdict {
            Verdict::Conflict => {
                pick.kind.is_signed() && !self.readings.lock().signed_twice(interval, pick.meter)
            }
            Verdict::Invalid => pick.kind.is_good() || !pick.kind.is_signed(),
            Verdict::Saved | Verdict::Late => false,
        };
        if is_slander {
            self.blame(operator, Rule::Answer, format!("it says {verdict:?} of {pick:?}"));
        }
        match verdict {
            Verdict::Saved => self.note(operator, interval, pick, |fate| &mut fate.ackers),
            _ => self.note(operator, interval, pick, |fate| &mut fate.rejecters),
        }
    }

    /// Notes a sender's final answer, and checks its receipt if that is given.
    pub fn settle(&self, pick: Pick, outcome: Option<Verdict>, receipt: Option<Option<Receipt>>) {
        let mut readings = self.readings.lock();
        let fate = readings.0.entry(pick).or_default();
        let Some(outcome) = outcome else {
            fate.refused = true;
            return;
        };
        fate.outcomes.insert(outcome);
        let proven = |receipt: Option<Receipt>| receipt?.verify(self.stock.addressee(pick.interval)).ok();
        if receipt.is_some_and(|receipt| proven(receipt) != Some(outcome)) {
            self.fail(Rule::Answer, format!("the receipt for {pick:?} does not prove {outcome:?}"));
        }
        log::count(["meter.saved", "meter.late", "meter.conflict", "meter.invalid"][outcome as usize], 1);
    }

    fn note(
        &self,
        by: Operator,
        interval: Interval,
        pick: Pick,
        set: impl Fn(&mut Fate) -> &mut OperatorSet,
    ) {
        let counts = self.plan.role(by) == Role::Honest && pick.interval == interval;
        if let Some(fate) = self.readings.lock().0.get_mut(&pick).filter(|_| counts) {
            set(fate).insert(by);
        }
    }

    /// Liars can sign any verdict at any later time. So `f + 1` honest acks bind as a receipt does, and so does
    /// one honest rejection, whether or not a meter ever saw the rest.
    pub(super) fn check_readings(&self, interval: Interval, counted: &BTreeSet<Pick>) {
        let term = self.term(interval);
        let readings = self.readings.lock();
        let witnesses = self.plan.threshold.witnesses();
        let has_liars = self.plan.roles.iter().any(|role| matches!(role, Role::Liar(_)));
        // Forcing a seal gives up the promise to readings that are on time but not saved, and no other.
        let is_forced = self.forcings.lock().get(&interval).is_some_and(|commands| *commands > 0);
        for (pick, fate) in readings.0.iter().filter(|(pick, _)| pick.interval == interval) {
            let saved = fate.outcomes.contains(&Verdict::Saved) || fate.ackers.len() >= witnesses;
            let rejected =
                fate.outcomes.iter().any(|outcome| *outcome != Verdict::Saved) || !fate.rejecters.is_empty();
            let is_misdirected = self.stock.addressed(interval) != term.epoch();
            log::count("meter.wrong_epoch", u64::from(is_misdirected));
            let genuine = pick.kind.is_signed() && term.enrols(pick.meter) && !is_misdirected;
            let good = genuine && pick.kind.is_good();
            let owed =
                good && fate.reached.len() >= witnesses && !readings.signed_twice(interval, pick.meter);
            log::count("meter.owed_as_on_time", u64::from(owed));
            let is_hacked = readings.of(interval, pick.meter).any(|(it, _)| !it.kind.is_signed());
            log::count("meter.owed_despite_junk", u64::from(owed && is_hacked));
            log::count("meter.late_everywhere", u64::from(!fate.came_on_time && !fate.handed.is_empty()));
            let names = |operators: OperatorSet| Vec::from_iter(operators.iter().map(|operator| operator.0));
            let (rule, detail) = match counted.contains(pick) {
                false if saved => (Rule::Saved, format!("was acked by {:?} and is lost", names(fate.ackers))),
                false if owed && !is_forced => {
                    (Rule::OnTime, format!("reached {:?} on time and is dropped", names(fate.reached)))
                }
                _ if genuine && fate.refused => (Rule::Answer, "was refused as no report".into()),
                true if !good => (Rule::List, "is counted".into()),
                true if rejected => {
                    (Rule::Rejected, format!("was rejected by {:?} and is counted", names(fate.rejecters)))
                }
                true if !fate.came_on_time && !has_liars => (Rule::List, "was late and is counted".into()),
                _ => continue,
            };
            self.fail(rule, format!("{pick:?} {detail}"));
        }
    }
}
