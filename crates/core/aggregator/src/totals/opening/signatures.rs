//! The signatures on an interval's totals: this operator's one, its peers', and the proofs against those who lie.

use crate::message::Message;
use crate::{Action, Context, Handled, Misbehaviour, Record, Seat, ensure};
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::keys::Endorsement;
use gridsum_protocol::totals::{Publication, SignedSummary, Statement, Summary};
use gridsum_protocol::{Operator, OperatorSet};
use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) struct Signatures {
    seat: Arc<Seat>,
    /// Each operator's first signature, and the totals that it is on.
    endorsements: BTreeMap<Operator, (Summary, Endorsement)>,
    published: Option<SignedSummary>,
    /// The operators against which evidence has been published.
    accused: OperatorSet,
}

impl Signatures {
    pub fn new(seat: Arc<Seat>) -> Self {
        Self { seat, endorsements: BTreeMap::new(), published: None, accused: OperatorSet::default() }
    }

    /// Takes a peer's signature on totals. A second one, on other totals, is evidence against it.
    pub fn receive(&mut self, summary: Summary, by: Endorsement, cx: &mut Context) -> Handled {
        let is_ours = summary.interval == cx.scope.interval && summary.committee == cx.scope.committee;
        ensure(is_ours, Misbehaviour::ForeignEndorsement)?;
        let is_signed = self.seat.committee.signed_by(by.operator, &summary.digest(), &by.signature);
        ensure(is_signed, Misbehaviour::ForgedEndorsement)?;
        let first = *self.endorsements.entry(by.operator).or_insert((summary, by));
        if first.0 != summary {
            self.accuse(by.operator, Evidence::TwoRoots(Box::new([first, (summary, by)])), cx);
        }
        ensure(first.0 == summary, Misbehaviour::SecondEndorsement)
    }

    /// Makes this operator's signature on these totals, unless it has one on any. Returns the one that it has.
    pub fn hold(&mut self, summary: Summary) -> (Summary, Endorsement) {
        let (operator, key) = (self.seat.me.operator, &self.seat.secrets.signing);
        let sign = || (summary, Endorsement { operator, signature: key.sign(&summary.digest()) });
        *self.endorsements.entry(operator).or_insert_with(sign)
    }

    /// Signs these totals, unless this operator has signed others.
    pub(super) fn sign(&mut self, summary: Summary, cx: &mut Context) {
        // With one worker, the decision in this log allows only one root. With more, it rests on other machines too.
        if self.own().is_none() && self.seat.committee.slices() > 1 {
            cx.record(Record::Signed(summary));
        }
        let (summary, mine) = self.hold(summary);
        cx.broadcast(Message::Endorsed(summary, mine.signature));
    }

    /// This operator's signature.
    pub(super) fn own(&self) -> Option<Message> {
        let (summary, mine) = self.endorsements.get(&self.seat.me.operator)?;
        Some(Message::Endorsed(*summary, mine.signature))
    }

    /// The totals that `f + 1` operators have signed, and so an honest one.
    pub(super) fn witnessed(&self, cx: &Context) -> Option<Summary> {
        let mut summaries = self.endorsements.values().map(|(summary, _)| *summary);
        summaries.find(|summary| self.on(summary).count() >= cx.threshold.witnesses())
    }

    pub(super) fn on(&self, summary: &Summary) -> impl Iterator<Item = Endorsement> {
        self.endorsements.values().filter(move |(theirs, _)| theirs == summary).map(|(_, by)| *by)
    }

    pub(super) fn heard(&self) -> OperatorSet {
        self.endorsements.keys().copied().collect()
    }

    pub(super) fn is_published(&self) -> bool {
        self.published.is_some()
    }

    /// Publishes the totals once a quorum has signed them, and from then on accuses whoever has signed others.
    pub(super) fn publish(&mut self, summary: Summary, statements: &mut Vec<Statement>, cx: &mut Context) {
        if self.published.is_none() && self.on(&summary).count() >= cx.threshold.quorum() {
            let signed = SignedSummary { summary, signatures: self.on(&summary).collect() };
            cx.act(Action::Publish(Publication {
                signed: signed.clone(),
                statements: std::mem::take(statements),
            }));
            self.published = Some(signed);
        }
        let Some(published) = self.published.clone() else { return };
        for (operator, (summary, endorsement)) in self.endorsements.clone() {
            if summary != published.summary {
                let proof = (summary, endorsement, published.clone());
                self.accuse(operator, Evidence::FalseRoot(Box::new(proof)), cx);
            }
        }
    }

    /// One proof against an operator is enough for an interval.
    pub(super) fn accuse(&mut self, operator: Operator, evidence: Evidence, cx: &mut Context) {
        if !self.accused.contains(operator) {
            self.accused.insert(operator);
            cx.act(Action::Accuse(evidence));
        }
    }
}
