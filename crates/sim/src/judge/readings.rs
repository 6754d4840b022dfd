//! What meters were told, against what was counted.

use super::{Judge, Rule};
use crate::log;
use crate::plan::{Effect, Plan, Role};
use crate::stock::{Kind, Pick, SCHEDULE};
use gridsum_meter::Delivery;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::{Interval, MeterId, Operator, OperatorSet};
use std::collections::{BTreeMap, BTreeSet};

/// Every report of the plan, under the interval that it is for.
pub(super) struct Readings(BTreeMap<Pick, Fate>);

#[derive(Default)]
struct Fate {
    /// Whether any copy was sent by the cutoff.
    sent_on_time: bool,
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
        let mut fates = BTreeMap::<_, Fate>::new();
        for (sending, pick) in plan.sendings.iter().flat_map(|s| s.reports.iter().map(move |pick| (s, pick)))
        {
            fates.entry(*pick).or_default().sent_on_time |= sending.at_ms <= SCHEDULE.cutoff(pick.interval);
        }
        Self(fates)
    }

    pub fn picks(&self) -> impl Iterator<Item = Pick> {
        self.0.keys().copied()
    }

    /// Whether a meter signed more than one report for an interval.
    pub fn signed_twice(&self, interval: Interval, meter: MeterId) -> bool {
        let signed =
            |pick: &Pick| (pick.interval, pick.meter) == (interval, meter) && pick.kind != Kind::Forged;
        self.picks().filter(signed).count() > 1
    }
}

impl Judge {
    /// Notes that a worker took in reports that arrived at this time.
    pub fn reach(&self, host: usize, interval: Interval, reports: &[Pick], arrival_ms: u64) {
        let ahead = |effect| if let Effect::Skew { ahead_ms } = effect { ahead_ms } else { 0 };
        let ahead_ms = self.plan.faults.iter().map(|fault| ahead(fault.effect)).fold(0, i64::max);
        if arrival_ms.saturating_add_signed(ahead_ms) <= SCHEDULE.cutoff(interval) {
            let operator = self.plan.hosts[host].operator;
            reports.iter().for_each(|pick| self.note(operator, interval, *pick, |fate| &mut fate.reached));
        }
    }

    /// Notes one operator's verdict.
    pub fn hear(&self, operator: Operator, interval: Interval, pick: Pick, verdict: Verdict) {
        match verdict {
            Verdict::Saved => self.note(operator, interval, pick, |fate| &mut fate.ackers),
            _ => self.note(operator, interval, pick, |fate| &mut fate.rejecters),
        }
    }

    /// Notes final answers that came together. They share their signatures, so one receipt stands for all.
    pub fn settle(&self, interval: Interval, deliveries: impl Iterator<Item = (Pick, Delivery)>) {
        for (position, (pick, delivery)) in deliveries.enumerate() {
            let mut readings = self.readings.lock();
            let Some(fate) = readings.0.get_mut(&pick).filter(|_| pick.interval == interval) else {
                continue;
            };
            let Some(outcome) = delivery.outcome else {
                fate.refused = true;
                continue;
            };
            fate.outcomes.insert(outcome);
            let proven = || delivery.receipt()?.verify(&self.stock.committee).ok();
            if position == 0 && proven() != Some(outcome) {
                self.fail(Rule::Answer, format!("the receipt for {pick:?} does not prove {outcome:?}"));
            }
            log::count(["meter.saved", "meter.late", "meter.conflict", "meter.invalid"][outcome as usize], 1);
        }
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
        let has_liars = self.plan.roles.iter().any(|role| !role.follows_protocol());
        for (pick, fate) in readings.0.iter().filter(|(pick, _)| pick.interval == interval) {
            let saved = fate.outcomes.contains(&Verdict::Saved) || fate.ackers.len() >= witnesses;
            let rejected =
                fate.outcomes.iter().any(|outcome| *outcome != Verdict::Saved) || !fate.rejecters.is_empty();
            let genuine = pick.kind != Kind::Forged && term.enrols(pick.meter);
            let good = genuine && matches!(pick.kind, Kind::Honest | Kind::Second);
            let owed =
                good && fate.reached.len() >= witnesses && !readings.signed_twice(interval, pick.meter);
            log::count("meter.owed_as_on_time", u64::from(owed));
            let names = |operators: OperatorSet| Vec::from_iter(operators.iter().map(|operator| operator.0));
            let (rule, detail) = match counted.contains(pick) {
                false if saved => (Rule::Saved, format!("was acked by {:?} and is lost", names(fate.ackers))),
                false if owed => {
                    (Rule::OnTime, format!("reached {:?} on time and is dropped", names(fate.reached)))
                }
                _ if genuine && fate.refused => (Rule::Answer, "was refused as no report".into()),
                true if !good => (Rule::List, "is counted".into()),
                true if rejected => {
                    (Rule::Rejected, format!("was rejected by {:?} and is counted", names(fate.rejecters)))
                }
                true if !fate.sent_on_time && !has_liars => (Rule::List, "was late and is counted".into()),
                _ => continue,
            };
            self.fail(rule, format!("{pick:?} {detail}"));
        }
    }
}
