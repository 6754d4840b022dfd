//! The lead worker's last step: add up its operator's tallies, open the sums with its peers, and sign the totals.
//!
//! Three shares open a sum, so two liars need only one honest operator's. That is why [`Opening::begin`] alone chooses
//! the sets whose shares leave an operator. It runs once, on the decided lists, and only for sets that have cover.
//!
//! The sets are cut into pieces. Each has its own basis and signature, so it is sent, checked and opened by itself.

mod piece;
mod sets;
mod signatures;
mod silent;
mod steps;
mod tallies;

pub(crate) use steps::{Step, StepOutcome};

use super::{Layout, piece_count};
use crate::discounts::Declared;
use crate::message::{DisownedPiece, Message, PIECE_DISTRICTS, Tally};
use crate::params::SUMS_REMINDER_PIECES;
use crate::{Action, Context, Handled, Misbehaviour, Peer, Phase, Seat, Uptime, ensure};
use gridsum_protocol::cover::{Fate, Ruling};
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::sums::PartialSums;
use gridsum_protocol::totals::{Refusal, Statement, Summary};
use gridsum_protocol::{Hash, Operator, OperatorSet, Slice};
use piece::Piece;
use sets::Sets;
use signatures::Signatures;
use silent::Silent;
use std::collections::VecDeque;
use std::sync::Arc;
use tallies::Tallies;

pub(crate) struct Opening {
    seat: Arc<Seat>,
    /// The sums of this operator's workers, until all are in.
    tallies: Option<Tallies>,
    /// When to ask for those that are missing. It is set once the lead's own slice is counted.
    tallies_due: Option<Uptime>,
    /// Whether it has had to ask since a piece last came.
    is_tally_overdue: bool,
    amendment: Option<Hash>,
    declared: Declared,
    silent: Silent,
    /// Whether the tallies alone would have a district refused, which the silent meters may yet save.
    needs_silent: bool,
    pub layout: Layout,
    /// Made once every tally is in.
    sets: Option<Sets>,
    additions: VecDeque<Step>,
    pieces: Vec<Piece>,
    /// Until then the sums may well be on their way, and nobody is reminded of them.
    reminders_from: Option<Uptime>,
    /// The peers that have signed wrong sums.
    spoilers: OperatorSet,
    /// Of the totals that this operator has opened itself.
    summary: Option<Summary>,
    pub signatures: Signatures,
}

/// What a lead worker has heard from its peers, for its status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Heard {
    /// The first piece that it has not opened, or else the last.
    pub piece: u16,
    /// Whose sums of that piece have come.
    pub sums: OperatorSet,
    pub endorsements: OperatorSet,
}

impl Opening {
    pub fn new(seat: Arc<Seat>) -> Self {
        let districts = seat.roster.districts().len();
        Self {
            tallies: Some(Tallies::new(seat.committee.slices(), districts)),
            tallies_due: None,
            is_tally_overdue: false,
            amendment: None,
            declared: Declared::default(),
            silent: Silent::new(seat.committee.slices()),
            needs_silent: false,
            layout: Layout::usual(&seat),
            sets: None,
            additions: VecDeque::new(),
            pieces: std::iter::repeat_with(Piece::default).take(piece_count(districts)).collect(),
            reminders_from: None,
            spoilers: OperatorSet::default(),
            summary: None,
            signatures: Signatures::new(seat.clone()),
            seat,
        }
    }

    /// Takes what the decision of the lead's own slice fixes. That is before it has its tally.
    pub fn note_decision(&mut self, declared: Declared, amendment: Option<Hash>) {
        (self.declared, self.amendment) = (declared, amendment);
    }

    /// Takes a piece of the tally of another of this operator's workers.
    pub fn receive_tally(&mut self, slice: Slice, tally: Tally, cx: &Context) -> Handled {
        ensure((1..self.seat.committee.slices()).contains(&slice), Misbehaviour::Misdirected)?;
        self.add_tally(slice, tally, cx)
    }

    /// Takes a piece of such a worker's silent meters.
    pub fn receive_silent(&mut self, slice: Slice, piece: DisownedPiece, cx: &mut Context) -> Handled {
        self.silent.add(slice, piece)?;
        self.ask_for_silent(|it| it == slice, cx);
        Ok(())
    }

    /// Takes a peer's shares. They are checked later, since this operator may not have its own sets yet.
    pub fn receive_sums(&mut self, from: Operator, piece: u16, sums: PartialSums) -> Handled {
        let piece = self.pieces.get_mut(usize::from(piece)).ok_or(Misbehaviour::MalformedSums)?;
        ensure(!piece.heard.contains(from), Misbehaviour::Unneeded)?;
        // Wrong sums are kept as evidence, so longer ones than there can be sets would bloat it.
        let sets_max = PIECE_DISTRICTS.min(self.seat.roster.districts().len() + 1);
        ensure(sums.shares.len() <= sets_max, Misbehaviour::MalformedSums)?;
        let is_signed = || self.seat.committee.signed_by(from, &sums.digest(), &sums.signature);
        ensure(sums.operator == from && is_signed(), Misbehaviour::ForgedSums)?;
        piece.heard.insert(from);
        piece.unchecked.insert(from, sums);
        Ok(())
    }

    /// The next arithmetic to do. Peers wait for the additions, so those come first.
    pub fn next_step(&mut self, cx: &mut Context) -> Option<Step> {
        self.sets.as_ref()?;
        let (mut pieces, is_published) = (self.pieces.iter_mut().enumerate(), self.signatures.is_published());
        let of_piece =
            || pieces.find_map(|(index, piece)| piece.next_step(index, is_published, self.spoilers, cx));
        self.additions.pop_front().or_else(of_piece)
    }

    /// Takes the result of a step.
    pub fn finish_step(&mut self, outcome: StepOutcome, cx: &mut Context) {
        match outcome {
            StepOutcome::Tallied(tally) => self.add_tally(0, tally, cx).expect("each piece is tallied once"),
            StepOutcome::Added(index, mut added) => {
                cx.broadcast(Message::Sums(index as u16, added.mine.clone()));
                self.pieces[index].add_good(cx.me, std::mem::take(&mut added.shares), cx);
                self.pieces[index].added = Some(Arc::new(added));
            }
            StepOutcome::Checked(index, sums, shares) => {
                let (piece, operator) = (&mut self.pieces[index], sums.operator);
                piece.checking -= 1;
                if let Some(shares) = shares {
                    piece.add_good(operator, shares, cx);
                } else if let Some(added) = &piece.added {
                    cx.blame(Misbehaviour::WrongSums);
                    self.spoilers.insert(operator);
                    self.signatures.accuse(
                        operator,
                        Evidence::BadSums(Box::new((added.basis.clone(), sums))),
                        cx,
                    );
                }
            }
            StepOutcome::Opened(index, openings) => self.pieces[index].openings = Some(openings),
            StepOutcome::Failed => {}
        }
    }

    /// Does all that has become possible and takes no curve arithmetic.
    pub fn advance(&mut self, cx: &mut Context) {
        if let Some(ruling) = self.rule(cx)
            && let Some(tallies) = self.tallies.take()
        {
            self.begin(tallies, &ruling, cx);
        }
        self.ask_for_tallies(cx);
        self.countersign(cx);
        self.sign(cx);
        if let Some((summary, sets)) = self.summary.zip(self.sets.as_mut()) {
            self.signatures.publish(summary, &mut sets.statements, cx);
        }
    }

    /// What a peer that has heard this much still lacks from this operator.
    pub fn reminders(&self, theirs: Heard, now: Uptime) -> impl Iterator<Item = Message> {
        let me = self.seat.me.operator;
        let lacks_sums = !theirs.sums.contains(me) && self.reminders_from.is_some_and(|from| now >= from);
        let pieces = (0..).zip(&self.pieces).skip(theirs.piece.into());
        let pieces = pieces.take(if lacks_sums { SUMS_REMINDER_PIECES } else { 0 });
        let sums =
            pieces.filter_map(|(index, it)| Some(Message::Sums(index, it.added.as_ref()?.mine.clone())));
        sums.chain(self.signatures.own().filter(|_| !theirs.endorsements.contains(me)))
    }

    pub fn heard(&self) -> Heard {
        let piece = self.current_piece();
        Heard { piece: piece as u16, sums: self.pieces[piece].heard, endorsements: self.signatures.heard() }
    }

    /// The step that it is on, and the operators that have done their part in it.
    pub fn phase(&self, cx: &Context) -> (Phase, OperatorSet) {
        match (&self.sets, &self.summary) {
            _ if self.signatures.is_published() => (Phase::Done, cx.threshold.operators().collect()),
            (None, _) => (Phase::Opening, cx.others().collect()),
            (_, None) => (Phase::Opening, self.pieces[self.current_piece()].good),
            (_, Some(summary)) => {
                (Phase::Signing, self.signatures.on(summary).map(|it| it.operator).collect())
            }
        }
    }

    fn current_piece(&self) -> usize {
        self.pieces.iter().position(|piece| piece.openings.is_none()).unwrap_or(self.pieces.len() - 1)
    }

    fn add_tally(&mut self, slice: Slice, tally: Tally, cx: &Context) -> Handled {
        self.tallies.as_mut().ok_or(Misbehaviour::Unneeded)?.add(slice, tally)?;
        if slice == 0 || self.tallies_due.is_some() {
            (self.tallies_due, self.is_tally_overdue) = (Some(cx.now() + cx.tuning.retry_ms), false);
        }
        Ok(())
    }

    /// A piece may have been lost, or this worker may have restarted and forgotten it.
    fn ask_for_tallies(&mut self, cx: &mut Context) {
        let Some(tallies) = &self.tallies else { return };
        if self.tallies_due.is_some_and(|due| cx.now() >= due) {
            self.tallies_due = Some(cx.now() + cx.tuning.retry_ms);
            for (slice, piece) in tallies.gaps().filter(|(slice, _)| *slice > 0) {
                self.is_tally_overdue = true;
                cx.act(Action::Send(vec![Peer { operator: cx.me, slice }], Message::WantTally(piece)));
            }
            self.is_tally_overdue |= self.needs_silent;
            self.ask_for_silent(|_| true, cx);
        }
    }

    fn ask_for_silent(&self, is_due: impl Fn(Slice) -> bool, cx: &mut Context) {
        for (slice, piece) in self.silent.gaps().filter(|(slice, _)| self.needs_silent && is_due(*slice)) {
            cx.act(Action::Send(vec![Peer { operator: cx.me, slice }], Message::WantSilent(piece)));
        }
    }

    /// Applies the rule on cover, once all that it needs is in. The decisions alone fix what that is, and so the ruling.
    fn rule(&mut self, cx: &mut Context) -> Option<Ruling> {
        let tallies = self.tallies.as_ref().filter(|tallies| tallies.is_complete())?;
        if !self.needs_silent {
            let ruling = sets::ruling(&self.seat, tallies, &self.declared);
            if !self.declared.has_annex() || !ruling.fates.contains(&Fate::Withheld(Refusal::Disowned)) {
                return Some(ruling);
            }
            self.needs_silent = true;
            self.ask_for_silent(|_| true, cx);
        }
        if self.silent.gaps().next().is_some() {
            return None;
        }
        self.declared
            .leave_out_silent(|meter| self.silent.contains(self.seat.committee.slice_of(meter), meter));
        Some(sets::ruling(&self.seat, tallies, &self.declared))
    }

    /// Works out which sets may be opened, and has this operator's share of each sent to all peers.
    fn begin(&mut self, tallies: Tallies, ruling: &Ruling, cx: &Context) {
        assert!(self.sets.is_none(), "an operator releases one set of shares in an interval");
        let (sets, tallies) = (Sets::new(&self.seat, &tallies, ruling, self.layout), Arc::new(tallies));
        self.pieces.truncate(piece_count(sets.sets.len()));
        let mut chunks = sets.sets.chunks(PIECE_DISTRICTS);
        let add = |piece| Step::Add {
            piece,
            sets: chunks.next().unwrap_or_default().into(),
            tallies: tallies.clone(),
        };
        self.additions = (0..self.pieces.len()).map(add).collect();
        self.reminders_from =
            Some(cx.now() + cx.tuning.retry_ms * (self.pieces.len() / SUMS_REMINDER_PIECES) as u64);
        self.sets = Some(sets);
    }

    /// Signs the totals once every piece is opened.
    fn sign(&mut self, cx: &mut Context) {
        let is_due = self.summary.is_none() && self.pieces.iter().all(|piece| piece.openings.is_some());
        let Some(sets) = self.sets.as_mut().filter(|_| is_due) else { return };
        if sets.fill_in(self.pieces.iter().flat_map(|piece| &piece.openings).flatten()).is_some() {
            let root = Statement::root(&sets.statements);
            let summary = self.summary_of(root, cx);
            self.summary = Some(summary);
            self.signatures.sign(summary, cx);
        }
    }

    /// An operator that lacks one of its workers cannot work the totals out. It signs those that `f + 1` others have
    /// signed, of whom one is honest. It releases no share for that. Otherwise one dead worker at each of three operators
    /// would stop all totals.
    ///
    /// An operator that can count for itself never takes others' word, so `f + 1` stolen keys do not make it sign.
    fn countersign(&mut self, cx: &mut Context) {
        if self.is_tally_overdue
            && self.signatures.own().is_none()
            && let Some(summary) = self.signatures.witnessed(cx)
            && summary == self.summary_of(summary.root, cx)
        {
            self.signatures.sign(summary, cx);
        }
    }

    fn summary_of(&self, root: Hash, cx: &Context) -> Summary {
        Summary {
            committee: cx.scope.committee,
            epoch: self.seat.committee.terms().epoch,
            interval: cx.scope.interval,
            roster: self.seat.roster.digest(),
            amendment: self.amendment,
            statements: self.seat.roster.districts().len() as u32 + 1,
            root,
        }
    }
}

#[cfg(test)]
mod tests;
