//! A plan in which an operator takes reports for lost, and has them again after a power cut.
//!
//! The formal model has a step for that. Drawn faults come to it in about one run of hundreds, so here it is staged.

use super::{Effect, Loss, Plan, Role, Start};
use crate::stock::{Kind, Pick};
use gridsum_protocol::MeterId;

/// So many that the victim is late in the line for some, and reads those only once its patience has run out.
const METERS: MeterId = 20;

impl Plan {
    /// One operator's reports are damaged during their sync, so only its cache is bad. It ends its lane without them,
    /// and then loses power. The seed chooses the committee, the victim and the links.
    pub fn bad_cache(seed: u64) -> Self {
        let mut draft = Plan::draft(seed);
        let plan = &mut draft.plan;
        (plan.theme, plan.intervals, plan.tuning.patience_ms) = ("plan.bad_cache", 1, 1_000);
        (plan.radio.loss_percent, plan.radio.delay_ms) = (0, 20);
        let sent_ms = plan.schedule.close(0) + 200;
        let restart_ms = plan.schedule.cutoff(0) + 1_500;

        // With `f` operators gone, the round waits for the victim.
        let gone = draft.cast_all(Role::Unreliable);
        draft.strike(draft.plan.hosts_of(gone), Effect::Kill(Loss::Memory), Start::At(0), None);
        // It must not be able to fetch what it has lost.
        let (victim, others) = draft.split_honest(1);
        draft.partition(victim, others, Start::At(sent_ms), Some(restart_ms - sent_ms));

        let reports = (0..METERS).map(|meter| Pick { interval: 0, meter, kind: Kind::Honest });
        draft.send_to_all(sent_ms, 0, reports.collect());
        draft.strike(victim, Effect::SlowDisk { sync_ms: 600 }, Start::At(sent_ms), Some(400));
        draft.strike(victim, Effect::LoseReports(0), Start::At(sent_ms + 400), Some(0));
        draft.strike(victim, Effect::Kill(Loss::Unsynced), Start::At(restart_ms - 200), Some(200));
        draft.plan
    }
}
