//! Holds what can be seen from outside the nodes against the promises.
//!
//! It sees the meters' answers (`readings`, `admission`), what readers fetch (`totals`), and every message between workers
//! (`wire`, `lanes`, `restarts`, `anchors`). It knows every reading and every share, and uses none of the node's code to work out what is right.

mod abstentions;
mod admission;
mod anchors;
mod lanes;
mod readings;
mod restarts;
mod totals;
mod wire;

use crate::disk::Disk;
use crate::log;
use crate::plan::{Effect, Plan};
use crate::stock::{Pick, Stock};
use gridsum_protocol::{Interval, Operator, ReportId};
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, OnceLock};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// Which.
    pub rule: Rule,
    /// How.
    pub detail: String,
}

/// What the judge holds a run to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rule {
    /// A saved reading is on the list.
    Saved,
    /// A rejected reading is not.
    Rejected,
    /// A reading that reached `f + 1` honest operators on time is on the list.
    OnTime,
    /// The list holds only good reports that were sent, one for a meter; and without liars, no late one.
    List,
    /// Admission ends at the cutoff.
    Cutoff,
    /// A copy that its meter did not sign is never served, passed or failed.
    Unsigned,
    /// Answers are well formed and no longer than their datagrams, reasons are true, and receipts verify.
    Answer,
    /// Each total is signed by a quorum and is the exact sum of its list. Small sets are refused.
    Total,
    /// An interval has one committee, one roster, one decision and one set of totals.
    Agreement,
    /// No share leaves an operator, but its sums over the decided sets once the decision is on its disk.
    Privacy,
    /// Evidence verifies, and none can be had against an honest meter, or an honest node with an intact disk.
    Evidence,
    /// No clock that jumps has totals signed before their time.
    Early,
    /// A lane that attests a meter twice is followed no further.
    Lane,
    /// A restarted node neither writes to its lane nor votes until it has caught up with `2f` peers.
    Restart,
    /// No status, batch or vote leaves a node before its anchor has it, and no honest one with a sound anchor votes twice.
    Anchor,
    /// Once faults are within bounds, every node serves all totals and lists, and every meter has its answer.
    Liveness,
    /// No node panics or gives up.
    Crash,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.rule, self.detail)
    }
}

pub(crate) struct Judge {
    /// By host.
    pub disks: Vec<Arc<Mutex<Disk>>>,
    plan: Arc<Plan>,
    stock: Arc<Stock>,
    /// The reports of the plan that their meters did not sign, by id.
    unsigned: BTreeMap<ReportId, Pick>,
    violation: OnceLock<Violation>,
    readings: Mutex<readings::Readings>,
    /// How many commands to force a seal have been given for each interval, and not refused.
    forcings: Mutex<BTreeMap<Interval, i32>>,
    totals: Mutex<totals::Totals>,
    wire: Mutex<wire::Wire>,
    lanes: Mutex<lanes::Lanes>,
    restarts: Mutex<restarts::Restarts>,
    anchored: Mutex<anchors::Notes>,
    abstainers: Mutex<abstentions::Abstainers>,
}

impl Judge {
    pub fn new(plan: Arc<Plan>, stock: Arc<Stock>) -> Self {
        let readings = readings::Readings::new(&plan);
        let unsigned = readings.picks().filter(|pick| !pick.kind.is_signed());
        Self {
            unsigned: unsigned.map(|pick| (stock.report(pick).report.id(), pick)).collect(),
            disks: plan.hosts.iter().map(|_| Arc::default()).collect(),
            violation: OnceLock::new(),
            readings: Mutex::new(readings),
            forcings: Mutex::default(),
            totals: Mutex::default(),
            wire: Mutex::default(),
            lanes: Mutex::default(),
            restarts: Mutex::default(),
            anchored: Mutex::default(),
            abstainers: Mutex::default(),
            plan,
            stock,
        }
    }

    pub fn fail(&self, rule: Rule, detail: String) {
        log::trace(format_args!("VIOLATION {rule:?}: {detail}"));
        self.violation.get_or_init(|| Violation { rule, detail });
    }

    /// Fails, unless the operator is one that may lie.
    pub fn blame(&self, operator: Operator, rule: Rule, detail: String) {
        if self.plan.role(operator).follows_protocol() {
            self.fail(rule, format!("operator {operator}: {detail}"));
        }
    }

    pub fn has_failed(&self) -> bool {
        self.violation.get().is_some()
    }

    /// Makes the checks that need the final lists, and returns the run's first violation.
    pub fn conclude(&self) -> Option<Violation> {
        for interval in self.published() {
            let Some(counted) = self.counted(interval) else { continue };
            self.check_readings(interval, &counted);
            self.check_totals(interval, &counted);
            self.check_sums(interval, &counted);
        }
        self.check_abstentions();
        self.check_leaks();
        self.violation.get().cloned()
    }
}

/// The first panic that had no good cause. The engine's way to report a bad disk is to panic.
pub(crate) fn unexpected(plan: &Plan, panics: &[(Option<usize>, String)]) -> Option<Violation> {
    let has_bad_disk = |host| {
        let mut faults = plan.faults.iter().filter(|fault| fault.hosts.contains(host));
        faults.any(|fault| {
            matches!(
                fault.effect,
                Effect::FullDisk | Effect::FailingSyncs | Effect::ReadErrors { .. } | Effect::Corrupt
            )
        })
    };
    let expected = |host: &Option<usize>, panic: &str| {
        host.is_some_and(has_bad_disk) && panic.contains("commonware-consensus") && panic.contains("journal")
    };
    let (host, panic) = panics.iter().find(|(host, panic)| !expected(host, panic))?;
    let place = host.map_or("the simulator".into(), |host| format!("host {host}"));
    Some(Violation { rule: Rule::Crash, detail: format!("{place} {}", panic.replace('\n', " ")) })
}
