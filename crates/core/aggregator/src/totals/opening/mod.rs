//! The lead worker's last step: add up its operator's tallies, open the sums with its peers, and sign the totals.
//!
//! Three shares open a sum, so two liars need only one honest operator's. That is why [`Opening::begin`] is the only
//! place from which a share ever leaves an operator. It runs once, on the decided lists, and only for sets that have
//! cover.

mod sets;

use crate::message::{Message, Tally};
use crate::{Action, Context, Handled, Misbehaviour, Phase, Seat, ensure};
use gridsum_crypto::{Share, check};
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::keys::Endorsement;
use gridsum_protocol::sums::{Basis, PartialSums};
use gridsum_protocol::totals::{Publication, SignedSummary, Statement, Summary};
use gridsum_protocol::{Hash, Operator, OperatorSet, Slice};
use rand_chacha::ChaCha20Rng;
use sets::Set;
use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) struct Opening {
    seat: Arc<Seat>,
    /// By slice, the sums of each of this operator's workers.
    tallies: BTreeMap<Slice, Tally>,
    amendment: Option<Hash>,
    /// By district, how many meters are disowned, whether listed or not.
    disowned: Vec<u64>,
    /// Made once every tally is in.
    sets: Option<Sets>,
    /// Each peer's first signed sums, until they are checked.
    unchecked: BTreeMap<Operator, PartialSums>,
    /// The peers whose sums have come, whether checked or not.
    heard: OperatorSet,
    /// By operator, its share of each set, once that is known to fit the commitments.
    shares: BTreeMap<Operator, Vec<Share>>,
    /// The opened totals, which this operator has signed.
    totals: Option<(Summary, Vec<Statement>)>,
    /// Each operator's first signature, and the totals that it is on.
    endorsements: BTreeMap<Operator, (Summary, Endorsement)>,
    published: Option<SignedSummary>,
    /// The operators against which evidence has been published.
    accused: OperatorSet,
}

/// The sets of meters that may be opened, and the statements that wait for their totals.
struct Sets {
    /// One for each district, and the system's.
    statements: Vec<Statement>,
    sets: Vec<Set>,
    basis: Basis,
    mine: PartialSums,
}

impl Opening {
    pub fn new(seat: Arc<Seat>) -> Self {
        Self {
            disowned: vec![0; seat.roster.districts().len()],
            seat,
            tallies: BTreeMap::new(),
            amendment: None,
            sets: None,
            unchecked: BTreeMap::new(),
            heard: OperatorSet::default(),
            shares: BTreeMap::new(),
            totals: None,
            endorsements: BTreeMap::new(),
            published: None,
            accused: OperatorSet::default(),
        }
    }

    /// Takes the counts that the decision fixes. That is before the lead worker has its tally.
    pub fn set_disowned(&mut self, counts: Vec<u64>) {
        self.disowned = counts;
    }

    /// Takes the lead worker's own tally, and the amendment that its slice decided.
    pub fn add_own_tally(&mut self, tally: Tally, amendment: Option<Hash>) {
        self.tallies.insert(0, tally);
        self.amendment = amendment;
    }

    /// Takes the tally of another of this operator's workers.
    pub fn receive_tally(&mut self, slice: Slice, tally: Tally) -> Handled {
        ensure((1..self.seat.committee.slices()).contains(&slice), Misbehaviour::Misdirected)?;
        ensure(tally.0.len() == self.seat.roster.districts().len(), Misbehaviour::MalformedTally)?;
        ensure(!self.tallies.contains_key(&slice), Misbehaviour::Unneeded)?;
        self.tallies.insert(slice, tally);
        Ok(())
    }

    /// Takes a peer's shares. They are checked later, since this operator may not have its own sets yet.
    pub fn receive_sums(&mut self, from: Operator, sums: PartialSums) -> Handled {
        ensure(!self.heard.contains(from), Misbehaviour::Unneeded)?;
        // Wrong sums are kept as evidence, so longer ones than there can be sets would bloat it.
        ensure(sums.shares.len() <= self.seat.roster.districts().len() + 1, Misbehaviour::MalformedSums)?;
        let is_signed = || self.seat.committee.signed_by(from, &sums.digest(), &sums.signature);
        ensure(sums.operator == from && is_signed(), Misbehaviour::ForgedSums)?;
        self.heard.insert(from);
        self.unchecked.insert(from, sums);
        Ok(())
    }

    /// Takes a peer's signature on totals. A second one, on other totals, is evidence against it.
    pub fn receive_endorsement(&mut self, summary: Summary, by: Endorsement, cx: &mut Context) -> Handled {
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

    /// Takes every step that has become possible.
    pub fn advance(&mut self, rng: &mut ChaCha20Rng, cx: &mut Context) {
        if self.sets.is_none() && self.tallies.len() == usize::from(self.seat.committee.slices()) {
            self.begin(cx);
        }
        if self.sets.is_none() {
            return;
        }
        let witnesses = cx.threshold.witnesses();
        // Sums that are not needed are checked only for evidence, so they wait until the totals are out.
        while (self.shares.len() < witnesses || self.published.is_some())
            && let Some((_, sums)) = self.unchecked.pop_first()
        {
            self.check(sums, rng, cx);
        }
        if self.totals.is_none() && self.shares.len() >= witnesses {
            self.sign(cx);
        }
        self.publish(cx);
    }

    /// What a peer that has the sums and the endorsements of these operators still lacks from this one.
    pub fn reminders(&self, sums: OperatorSet, endorsements: OperatorSet) -> impl Iterator<Item = Message> {
        let me = self.seat.me.operator;
        let sums =
            self.sets.as_ref().filter(|_| !sums.contains(me)).map(|sets| Message::Sums(sets.mine.clone()));
        let endorsement = self.endorsements.get(&me).filter(|_| !endorsements.contains(me));
        sums.into_iter().chain(endorsement.map(|(summary, mine)| Message::Endorsed(*summary, mine.signature)))
    }

    /// The operators whose sums, and whose endorsements, have come.
    pub fn heard(&self) -> (OperatorSet, OperatorSet) {
        (self.heard, self.endorsements.keys().copied().collect())
    }

    /// The step that it is on, and the operators that have done their part in it.
    pub fn phase(&self, cx: &Context) -> (Phase, OperatorSet) {
        let everyone = cx.threshold.operators();
        match (&self.sets, &self.totals, &self.published) {
            (None, ..) => (Phase::Opening, cx.others().collect()),
            (_, None, _) => (Phase::Opening, self.shares.keys().copied().collect()),
            (_, Some((summary, _)), None) => {
                (Phase::Signing, self.endorsers(summary).iter().map(|e| e.operator).collect())
            }
            (.., Some(_)) => (Phase::Done, everyone.collect()),
        }
    }

    /// Works out which sets may be opened, and sends all peers this operator's share of each.
    fn begin(&mut self, cx: &mut Context) {
        assert!(self.sets.is_none(), "an operator releases one set of shares in an interval");
        let Some((statements, sets)) = self.group() else { return };
        let (seat, witnesses) = (&self.seat, cx.threshold.witnesses());
        let commitments = sets.iter().map(|set| set.sum.commitments.encode(witnesses)).collect();
        let basis = Basis { committee: cx.scope.committee, interval: cx.scope.interval, commitments };
        let shares = sets.iter().map(|set| set.sum.share.to_bytes()).collect();
        let mine = PartialSums::sign(cx.me, basis.digest(), shares, &seat.secrets.signing);
        cx.broadcast(Message::Sums(mine.clone()));
        self.shares.insert(cx.me, sets.iter().map(|set| set.sum.share.clone()).collect());
        self.sets = Some(Sets { statements, sets, basis, mine });
    }

    /// Keeps a peer's shares if they fit the commitments, and otherwise publishes them as evidence.
    fn check(&mut self, sums: PartialSums, rng: &mut ChaCha20Rng, cx: &mut Context) {
        let Some(Sets { sets, basis, .. }) = self.sets.as_ref().filter(|sets| sets.mine.basis == sums.basis)
        else {
            return cx.blame(Misbehaviour::ForeignSums);
        };
        let fit = |shares: &Vec<Share>| {
            let pairs = shares.iter().zip(sets.iter().map(|set| &set.sum.commitments));
            let items: Vec<_> =
                pairs.map(|(share, commitments)| check::Item { share, commitments }).collect();
            let mut verdicts = || check::shares(sums.operator, &items, rng);
            shares.len() == sets.len() && !verdicts().contains(&false)
        };
        match sums.shares.iter().map(Share::from_bytes).collect::<Option<Vec<_>>>().filter(fit) {
            Some(shares) => drop(self.shares.insert(sums.operator, shares)),
            None => {
                cx.blame(Misbehaviour::WrongSums);
                self.accuse(sums.operator, Evidence::BadSums(Box::new((basis.clone(), sums))), cx);
            }
        }
    }

    /// Opens the sets from `f + 1` good shares of each, and signs the totals.
    fn sign(&mut self, cx: &mut Context) {
        let Some(statements) = self.statements() else { return };
        let seat = &self.seat;
        let summary = Summary {
            committee: cx.scope.committee,
            epoch: seat.committee.terms().epoch,
            interval: cx.scope.interval,
            roster: seat.roster.digest(),
            amendment: self.amendment,
            statements: statements.len() as u32,
            root: Statement::root(&statements),
        };
        let signature = seat.secrets.signing.sign(&summary.digest());
        self.endorsements.insert(cx.me, (summary, Endorsement { operator: cx.me, signature }));
        self.totals = Some((summary, statements));
        cx.broadcast(Message::Endorsed(summary, signature));
    }

    /// Publishes the totals once a quorum has signed them, and from then on accuses whoever has signed others.
    fn publish(&mut self, cx: &mut Context) {
        let Some((summary, statements)) = &self.totals else { return };
        let signatures = self.endorsers(summary);
        if self.published.is_none() && signatures.len() >= cx.threshold.quorum() {
            let signed = SignedSummary { summary: *summary, signatures };
            cx.act(Action::Publish(Publication { signed: signed.clone(), statements: statements.clone() }));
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

    fn endorsers(&self, summary: &Summary) -> Vec<Endorsement> {
        self.endorsements.values().filter(|(theirs, _)| theirs == summary).map(|(_, by)| *by).collect()
    }

    /// One proof against an operator is enough for an interval.
    fn accuse(&mut self, operator: Operator, evidence: Evidence, cx: &mut Context) {
        if !self.accused.contains(operator) {
            self.accused.insert(operator);
            cx.act(Action::Accuse(evidence));
        }
    }
}

#[cfg(test)]
mod tests;
