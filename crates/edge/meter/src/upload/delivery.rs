//! What became of one report.

use alloc::vec;
use alloc::vec::Vec;
use gridsum_crypto::merkle;
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::datagram::Subject;
use gridsum_protocol::receipt::{JoinedAcks, Placement, Receipt, SignedVerdict, Votes};
use gridsum_protocol::{Interval, MeterId, Operator, OperatorSet, ReportId, Shared, Threshold, UnixMs};

/// What became of one report. Every vote in it has been verified.
#[derive(Clone, Debug, Default)]
pub struct Delivery {
    /// The final answer. `None` if `f + 1` operators refused the report, or no one was left to ask.
    pub outcome: Option<Verdict>,
    /// The verdicts up to the final answer. Later ones are not even verified.
    pub votes: Votes,
    /// What the operators without a verdict last said.
    pub notices: Notices,
    /// When the final answer came, or the sender gave up.
    pub finished_ms: UnixMs,
    /// The group's evidence, and the report's position in the group.
    pub(crate) proof: Option<(Shared<GroupProof>, u8)>,
}

impl Delivery {
    /// The operators whose acks verified.
    pub fn ackers(&self) -> OperatorSet {
        self.votes.of(Verdict::Saved)
    }

    /// Builds the proof of the outcome, if there is an outcome.
    pub fn receipt(&self) -> Option<Receipt> {
        let (proof, position) = self.proof.as_ref().filter(|_| self.outcome.is_some())?;
        let (GroupProof { epoch, interval, names, verdicts, joined }, position) = (&**proof, *position);
        let (meter, id) = *names.reports.get(usize::from(position))?;
        let subject = Subject { interval: *interval, meter, id };
        if let Some(joined) = joined {
            return Some(Receipt::from_short(*epoch, subject, joined.receipt(&names.tree, position)));
        }
        let (count, path) = (names.reports.len() as u8, names.tree.path(position.into()));
        Some(Receipt::new(
            *epoch,
            subject,
            vec![Placement { position, count, path, verdicts: verdicts.clone() }],
        ))
    }
}

/// The last notice from each operator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Notices([Option<Notice>; 10]);

impl Notices {
    /// Each operator that gave a notice, with that notice.
    pub fn iter(&self) -> impl Iterator<Item = (Operator, Notice)> {
        (1..).zip(self.0).filter_map(|(number, notice)| Some((Operator(number), notice?)))
    }

    /// The notices that asking again would not change. A redirection to another worker is not among them.
    pub fn refusals(&self) -> impl Iterator<Item = Notice> {
        let lasting = |notice: &Notice| !notice.is_transient() && !matches!(notice, Notice::WrongWorker(_));
        self.0.into_iter().flatten().filter(lasting)
    }

    /// The refusal that most operators gave.
    pub fn main_refusal(&self) -> Option<Notice> {
        self.refusals().max_by_key(|&notice| self.refusals().filter(|&other| other == notice).count())
    }

    /// The refusal that most operators gave, but only if `f + 1` refused, so that an honest operator is among them.
    pub fn certain_refusal(&self, threshold: Threshold) -> Option<Notice> {
        self.main_refusal().filter(|_| self.refusals().count() >= threshold.witnesses())
    }

    pub(crate) fn get(&self, operator: Operator) -> Option<Notice> {
        *self.0.get(operator.index())?
    }

    pub(crate) fn set(&mut self, operator: Operator, notice: Option<Notice>) {
        if let Some(slot) = self.0.get_mut(operator.index()) {
            *slot = notice;
        }
    }
}

/// The signed verdicts on one group of reports, from which each report's receipt is built. Reports that finish together,
/// on the same verdicts, share one.
#[derive(Debug)]
pub(crate) struct GroupProof {
    pub epoch: u32,
    pub interval: Interval,
    pub names: Shared<GroupNames>,
    pub verdicts: Vec<SignedVerdict>,
    /// The same, joined, if they are a quorum's acks.
    pub joined: Option<JoinedAcks>,
}

/// Which reports a group holds.
#[derive(Debug)]
pub(crate) struct GroupNames {
    pub reports: Vec<(MeterId, ReportId)>,
    pub tree: merkle::Tree,
}
