//! What the honest operators of a run did, written out for `formal/replay`, which holds it to the formal model.
//!
//! The judge sees a wrong step only in a run where it goes on to break a promise. The model refuses the step itself.

mod event;
mod recorder;

pub(crate) use recorder::{Recorder, hear, note_damage};

use crate::plan::{Effect, Fault, Hosts, Plan, Role, Start};
use crate::stock::{Kind, Pick, Stock};
use crate::{Rng, Violation};
use event::{Event, ReportName};
use gridsum_aggregator::Tuning;
use gridsum_protocol::{Interval, OperatorSet, Slice};
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use std::collections::BTreeSet;

/// One slice of one interval, which is what the model describes.
#[derive(Serialize)]
pub struct History {
    interval: Interval,
    slice: Slice,
    operators: usize,
    /// The operators that follow the protocol and keep their logs. The model says nothing of the others.
    honest: Vec<u8>,
    /// Those whose reports are damaged, and those that are commanded to seal. Neither leaves a record.
    damaged: Vec<u8>,
    commanded: Vec<u8>,
    /// Those whose damage may have spared the disk's copy of some reports, which a power cut then brings back.
    damaged_while_unsynced: Vec<u8>,
    /// The truth about each report that a meter sent. Any other is a liar's invention.
    reports: Vec<Truth>,
    /// In the order in which they happened, each with its operator.
    events: Vec<(u8, Event)>,
}

#[derive(Serialize)]
struct Truth {
    report: ReportName,
    signed: bool,
    ticketed: bool,
    in_range: bool,
    /// The operators whose shares fit its commitments.
    fits: Vec<u8>,
}

/// Plays a plan that has no handover. Returns what the judge found, and the history of each slice of each interval.
pub fn record(plan: &Plan) -> (Option<Violation>, Vec<History>) {
    assert!(plan.handover.is_none(), "the model has one committee");
    // Each event is made from one record, which must therefore have all its ids.
    let plan = &Plan { tuning: Tuning { long_entries: usize::MAX, ..plan.tuning }, ..plan.clone() };
    let (stock, honest) = (Stock::get(plan), plan.operators(|role| role == Role::Honest));
    let (outcome, recording) = recorder::record(stock.clone(), honest, || crate::run(plan, false));

    let struck_by = |effect: Effect| {
        let hosts =
            plan.faults.iter().filter(|fault| fault.effect == effect).flat_map(|fault| fault.hosts.iter());
        numbers(hosts.map(|host| plan.hosts[host].operator).collect())
    };
    let picks: BTreeSet<_> = plan.sendings.iter().flat_map(|sending| &sending.reports).collect();
    let history = |((interval, slice), events)| History {
        interval,
        slice,
        operators: plan.threshold.size(),
        honest: numbers(honest),
        damaged: struck_by(Effect::LoseReports(interval)),
        commanded: struck_by(Effect::ForceSeal),
        damaged_while_unsynced: (honest.iter())
            .filter(|&operator| recording.damaged_while_unsynced.contains(&(interval, operator)))
            .map(|operator| operator.0)
            .collect(),
        reports: (picks.iter())
            .filter(|pick| pick.interval == interval && stock.slice_of(pick.meter) == slice)
            .map(|pick| truth(**pick, &stock))
            .collect(),
        events,
    };
    (outcome.violation, recording.tape.into_iter().map(history).collect())
}

/// Adds to a plan that about half of the hosts, honest or not, lose their reports shortly before each cutoff.
///
/// That is more than the promises allow for, so the judge may object to such a run. The model still describes it.
pub fn lose_reports(plan: &mut Plan) {
    let mut rng = Rng::seed_from_u64(plan.seed);
    for interval in 0..plan.intervals {
        let hosts: Hosts = plan.everyone().iter().filter(|_| rng.random_bool(0.5)).collect();
        let start = Start::At(plan.schedule.cutoff(interval) - rng.random_range(0..plan.schedule.cutoff_ms));
        plan.faults.push(Fault { hosts, effect: Effect::LoseReports(interval), start, lasts_ms: Some(0) });
    }
}

fn truth(pick: Pick, stock: &Stock) -> Truth {
    let made = stock.report(pick);
    Truth {
        report: ReportName(pick.meter, made.report.id()),
        signed: pick.kind.is_signed(),
        ticketed: pick.kind != Kind::Forged,
        in_range: !matches!(pick.kind, Kind::OutOfRange | Kind::Aimed(_)),
        fits: numbers(made.fits),
    }
}

fn numbers(operators: OperatorSet) -> Vec<u8> {
    operators.iter().map(|operator| operator.0).collect()
}
