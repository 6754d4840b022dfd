//! The lead worker's last step: add up its operator's tallies, open the sums with its peers, sign the totals.
//!
//! Two liars and one honest partial sum open a total. So [`Opening::begin`] is the only place from which a
//! share ever leaves an operator, and it runs once, on decided lists, for sets that have cover.

mod sets;

use crate::message::{Message, Tally};
use crate::{Action, Peer, Phase, Seat};
use gridsum_crypto::{Share, check};
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::keys::{Endorsement, Signature};
use gridsum_protocol::sums::{Basis, PartialSums};
use gridsum_protocol::totals::{Publication, SignedSummary, Statement, Summary};
use gridsum_protocol::{Hash, Interval, Operator, OperatorSet, Slice};
use rand_chacha::ChaCha20Rng;
use sets::Set;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

pub(crate) struct Opening {
    seat: Arc<Seat>,
    interval: Interval,
    tallies: BTreeMap<Slice, Tally>,
    amendment: Option<Hash>,
    sets: Option<Sets>,
    /// Each peer's first signed sums, until they are checked.
    unchecked: BTreeMap<Operator, PartialSums>,
    heard: OperatorSet,
    shares: BTreeMap<Operator, Vec<Share>>,
    totals: Option<(Summary, Vec<Statement>)>,
    endorsements: BTreeMap<Operator, (Summary, Signature)>,
    published: Option<SignedSummary>,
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
    pub fn new(seat: Arc<Seat>, interval: Interval) -> Self {
        Self {
            seat,
            interval,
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

    /// Takes the tally of one of this operator's workers. The lead's own brings the decided amendment.
    pub fn add_tally(&mut self, slice: Slice, tally: Tally, amendment: Option<Hash>) {
        if tally.0.len() == self.seat.roll.districts().len() {
            self.tallies.entry(slice).or_insert(tally);
            self.amendment = self.amendment.or(amendment);
        }
    }

    pub fn add_sums(&mut self, from: Operator, sums: PartialSums) {
        // Wrong sums are kept as evidence, so longer ones than there can be sets would bloat it.
        if !self.heard.contains(from)
            && sums.shares.len() <= self.seat.roll.districts().len() + 1
            && sums.operator == from
            && self.seat.committee.signed_by(from, &sums.digest(), &sums.signature)
        {
            self.heard.insert(from);
            self.unchecked.insert(from, sums);
        }
    }

    pub fn add_endorsement(
        &mut self,
        from: Operator,
        summary: Summary,
        signature: Signature,
        actions: &mut VecDeque<Action>,
    ) {
        let committee = &self.seat.committee;
        let belongs = summary.interval == self.interval && summary.committee == committee.fingerprint();
        if !belongs || !committee.signed_by(from, &summary.digest(), &signature) {
            return;
        }
        let first = *self.endorsements.entry(from).or_insert((summary, signature));
        if first.0 != summary {
            let roots = [first, (summary, signature)]
                .map(|(summary, signature)| (summary, Endorsement { operator: from, signature }));
            self.accuse(from, Evidence::TwoRoots(Box::new(roots)), actions);
        }
    }

    /// Takes every step that has become possible.
    pub fn advance(&mut self, rng: &mut ChaCha20Rng, actions: &mut VecDeque<Action>) {
        if self.sets.is_none() && self.tallies.len() == usize::from(self.seat.committee.slices()) {
            self.begin(actions);
        }
        if self.sets.is_none() {
            return;
        }
        let witnesses = self.seat.threshold().witnesses();
        // Sums that are not needed are checked only for evidence, so they wait until the totals are out.
        while (self.shares.len() < witnesses || self.published.is_some())
            && let Some((_, sums)) = self.unchecked.pop_first()
        {
            self.check(sums, rng, actions);
        }
        if self.totals.is_none() && self.shares.len() >= witnesses {
            self.sign(actions);
        }
        self.publish(actions);
    }

    /// What a peer that has the sums and the endorsements of these operators still lacks from this one.
    pub fn reminders(&self, sums: OperatorSet, endorsements: OperatorSet) -> impl Iterator<Item = Message> {
        let me = self.seat.me.operator;
        let sums =
            self.sets.as_ref().filter(|_| !sums.contains(me)).map(|sets| Message::Sums(sets.mine.clone()));
        let endorsement = self.endorsements.get(&me).filter(|_| !endorsements.contains(me));
        sums.into_iter()
            .chain(endorsement.map(|(summary, signature)| Message::Endorsed(*summary, *signature)))
    }

    /// The operators whose sums, and whose endorsements, have come.
    pub fn heard(&self) -> (OperatorSet, OperatorSet) {
        (self.heard, self.endorsements.keys().copied().collect())
    }

    /// The step that it is on, and the operators that have done their part in it.
    pub fn phase(&self) -> (Phase, OperatorSet) {
        let everyone = self.seat.threshold().operators();
        match (&self.sets, &self.totals, &self.published) {
            (None, ..) => (Phase::Opening, self.seat.counterparts().map(|peer| peer.operator).collect()),
            (_, None, _) => (Phase::Opening, self.shares.keys().copied().collect()),
            (_, Some((summary, _)), None) => {
                (Phase::Signing, self.endorsers(summary).iter().map(|e| e.operator).collect())
            }
            (.., Some(_)) => (Phase::Done, everyone.collect()),
        }
    }

    fn begin(&mut self, actions: &mut VecDeque<Action>) {
        let Some((statements, sets)) = self.group() else { return };
        let (seat, witnesses) = (&self.seat, self.seat.threshold().witnesses());
        let commitments = sets.iter().map(|set| set.sum.commitments.encode(witnesses)).collect();
        let basis = Basis { committee: seat.committee.fingerprint(), interval: self.interval, commitments };
        let shares = sets.iter().map(|set| set.sum.share.to_bytes()).collect();
        let mine = PartialSums::sign(seat.me.operator, basis.digest(), shares, &seat.secrets.signing);
        actions.push_back(Action::Send(self.peers(), Message::Sums(mine.clone())));
        self.shares.insert(seat.me.operator, sets.iter().map(|set| set.sum.share.clone()).collect());
        self.sets = Some(Sets { statements, sets, basis, mine });
    }

    fn check(&mut self, sums: PartialSums, rng: &mut ChaCha20Rng, actions: &mut VecDeque<Action>) {
        let Some(Sets { sets, basis, .. }) = self.sets.as_ref().filter(|sets| sets.mine.basis == sums.basis)
        else {
            return;
        };
        let fit = |shares: &Vec<Share>| {
            let pairs = shares.iter().zip(sets.iter().map(|set| &set.sum.commitments));
            let items: Vec<_> =
                pairs.map(|(share, commitments)| check::Item { share, commitments, proof: None }).collect();
            shares.len() == sets.len()
                && check::dealings(sums.operator, &items, check::Outlook::Clean, rng)
                    .into_iter()
                    .all(|good| good)
        };
        match sums.shares.iter().map(Share::from_bytes).collect::<Option<Vec<_>>>().filter(fit) {
            Some(shares) => drop(self.shares.insert(sums.operator, shares)),
            None => self.accuse(sums.operator, Evidence::BadSums(Box::new((basis.clone(), sums))), actions),
        }
    }

    fn sign(&mut self, actions: &mut VecDeque<Action>) {
        let Some(statements) = self.statements() else { return };
        let seat = &self.seat;
        let summary = Summary {
            committee: seat.committee.fingerprint(),
            epoch: seat.committee.terms().epoch,
            interval: self.interval,
            roster: seat.roll.roster(),
            amendment: self.amendment,
            statements: statements.len() as u32,
            root: Statement::root(&statements),
        };
        let signature = seat.secrets.signing.sign(&summary.digest());
        self.endorsements.insert(seat.me.operator, (summary, signature));
        self.totals = Some((summary, statements));
        actions.push_back(Action::Send(self.peers(), Message::Endorsed(summary, signature)));
    }

    fn publish(&mut self, actions: &mut VecDeque<Action>) {
        let Some((summary, statements)) = &self.totals else { return };
        let signatures = self.endorsers(summary);
        if self.published.is_none() && signatures.len() >= self.seat.threshold().quorum() {
            let signed = SignedSummary { summary: *summary, signatures };
            actions.push_back(Action::Publish(Publication {
                signed: signed.clone(),
                statements: statements.clone(),
            }));
            self.published = Some(signed);
        }
        let Some(published) = self.published.clone() else { return };
        for (operator, (summary, signature)) in self.endorsements.clone() {
            if summary != published.summary {
                let proof = (summary, Endorsement { operator, signature }, published.clone());
                self.accuse(operator, Evidence::FalseRoot(Box::new(proof)), actions);
            }
        }
    }

    fn endorsers(&self, summary: &Summary) -> Vec<Endorsement> {
        let agreeing = self.endorsements.iter().filter(|(_, (theirs, _))| theirs == summary);
        agreeing
            .map(|(operator, (_, signature))| Endorsement { operator: *operator, signature: *signature })
            .collect()
    }

    /// One proof against an operator is enough for an interval.
    fn accuse(&mut self, operator: Operator, evidence: Evidence, actions: &mut VecDeque<Action>) {
        if !self.accused.contains(operator) {
            self.accused.insert(operator);
            actions.push_back(Action::Accuse(evidence));
        }
    }

    fn peers(&self) -> Vec<Peer> {
        self.seat.counterparts().collect()
    }
}
