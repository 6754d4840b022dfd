//! A group of meters that a relay forwards together. It collects the operators' verdicts, and makes each
//! meter's receipt or note. A set of its members is a `u32` with one bit for each.

use super::cargo::Cargo;
use super::custody_notes::CustodyNotes;
use super::holders::Holders;
use super::message::{Forwarded, ForwardedGroup, GroupSignature};
use super::verdicts::Verdicts;
use super::{Check, Custodian, Question, RelayMarks, RelayRequest, follow_up_ms, mask, positions};
use gridsum_crypto::merkle;
use gridsum_protocol::answer::{Group, Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{Response, Subject};
use gridsum_protocol::note::Note;
use gridsum_protocol::receipt::{JoinedAcks, Placement, Receipt, ShortReceipt, SignedVerdict};
use gridsum_protocol::{MeterId, Operator, OperatorSet, ReportId};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How long a note waits for the other operators' tags once it has a quorum's. A relay cannot check tags, so some may be junk.
pub(super) const NOTE_WAIT_MS: u64 = 250;
/// What CoAP, the version and the kind add to a receipt that follows a note.
const NOTIFICATION_BYTES: usize = 17;

pub(super) struct RelayedGroup<A> {
    pub committee: Arc<Committee>,
    /// What the operators sign.
    pub signed: Group,
    /// When the group was formed.
    pub since_ms: u64,
    /// This worker's operator in that committee.
    pub relay: Operator,
    /// The peers that have not yet confirmed that they received the group.
    unreceived: OperatorSet,
    /// It is `None` once the group is no longer forwarded.
    cargo: Option<Cargo>,
    questions: Box<[Question<A>]>,
    /// The members that have neither had their last response nor been given up on.
    waiting: u32,
    /// Those that brought their meters' first reports, and so are bounded by the roster.
    firsts: u32,
    /// Those whose hold has not ended, and those that may be held for longer.
    held: u32,
    patient: u32,
    pub verdicts: Verdicts,
    notes: Notes,
    pub holders: Holders,
    pub custody: CustodyNotes,
}

/// For the members that want a note of acks in place of their receipt.
struct Notes {
    wanted: u32,
    /// Every member's, if any wants one.
    notes: Vec<Note>,
    /// The members that have been sent one, and those that have had an ack since their last.
    sent: u32,
    changed: u32,
    /// When the first notes go that have a quorum's tags, but not all.
    due_ms: Option<u64>,
}

type Responses<A> = Vec<(A, Vec<u8>)>;

impl<A: Copy> RelayedGroup<A> {
    pub fn new(
        committee: Arc<Committee>,
        relay: Operator,
        signed: Group,
        requests: &[RelayRequest<A>],
        now_ms: u64,
    ) -> Self {
        let (noted, kept) =
            (mask(requests.iter().map(|it| it.wants_note)), mask(requests.iter().map(|it| it.wants_custody)));
        let (threshold, wanted) = (committee.threshold(), noted & !kept);
        let notes = if wanted == 0 { Vec::new() } else { vec![Note::new(threshold); requests.len()] };
        Self {
            committee,
            signed,
            since_ms: now_ms,
            relay,
            unreceived: threshold.operators().filter(|&operator| operator != relay).collect(),
            cargo: Some(Cargo::new(requests)),
            questions: requests.iter().map(|request| request.question).collect(),
            waiting: Group::everyone(signed.count),
            firsts: mask(requests.iter().map(|request| request.kind.is_new)),
            held: Group::everyone(signed.count),
            patient: mask(requests.iter().map(|request| request.is_patient)),
            verdicts: Verdicts::default(),
            holders: Holders::new(threshold, notes.len()),
            custody: CustodyNotes::new(threshold, kept, noted & kept),
            notes: Notes { wanted, notes, sent: 0, changed: 0, due_ms: None },
        }
    }

    pub fn len(&self) -> usize {
        self.questions.len()
    }

    /// The group as it is sent to one operator, with that operator's tickets. If `marks` is `None`, only questions are
    /// sent and no reports.
    ///
    /// A report is also left out if another relay's copy has come by now, since that relay has sent it to everyone. So
    /// when links are slow and meters go on to a second relay, the links get extra questions, but no extra reports.
    pub fn forward(
        &mut self,
        serial: u64,
        to: Operator,
        marks: Option<&RelayMarks>,
    ) -> Option<ForwardedGroup> {
        let (cargo, subjects) = (self.cargo.as_mut()?, subjects(&self.questions));
        let members = match marks {
            Some(marks) => {
                cargo.drop_reports(cargo.overtaken(marks), subjects);
                cargo.members.clone()
            }
            None => subjects.map(|(meter, id)| Forwarded::Question(meter, id)).collect(),
        };
        let (serial, tickets) = ((self.waiting != 0).then_some(serial), cargo.tickets(to, self.relay));
        Some(ForwardedGroup {
            serial,
            members,
            tickets,
            notes: self.notes.wanted,
            custody: self.custody.wanted,
        })
    }

    /// Takes a peer's word that it has received the group.
    pub fn note_received(&mut self, peer: Operator) {
        self.unreceived.remove(peer);
        self.cargo.take_if(|_| self.unreceived.is_empty());
    }

    pub fn is_forwarded(&self) -> bool {
        self.cargo.is_some()
    }

    /// Whether it has reports that fewer than a quorum are known to have.
    pub fn is_unspread(&self) -> bool {
        self.unreceived.len() > self.committee.threshold().faults() && self.has_reports()
    }

    /// Whether a member that brought its meter's first report no longer waits.
    pub fn has_answered_a_first(&self) -> bool {
        self.firsts & (!self.waiting | self.noted()) != 0
    }

    /// The members that may still wait for tags, but whose reports are saved.
    fn noted(&self) -> u32 {
        self.notes.sent | self.acked(self.committee.threshold().quorum()) & self.custody.without_receipt
    }

    /// Has only questions forwarded from now on, or if the group `is_stale`, nothing.
    pub fn drop_reports(&mut self, is_stale: bool) {
        self.cargo.take_if(|_| is_stale);
        self.cargo.iter_mut().for_each(|cargo| cargo.drop_reports(u32::MAX, subjects(&self.questions)));
    }

    /// Takes a verdict, whose signature is yet to be checked unless it is this operator's. Returns whether it is news.
    pub fn take_verdict(&mut self, operator: Operator, signed: &GroupSignature) -> bool {
        if signed.group() != self.signed {
            return false;
        }
        let GroupSignature { verdict, members, signature, ref tags, .. } = *signed;
        let signed = SignedVerdict { operator, verdict, members, signature };
        let counted = self.verdicts.add(signed, self.waiting, operator == self.relay);
        if verdict == Verdict::Saved {
            self.notes.changed |= counted & self.notes.wanted;
            let tagged = positions(members & self.notes.wanted).zip(tags);
            for (position, tag) in tagged.filter(|(position, _)| counted >> position & 1 == 1) {
                self.notes.notes[position].set(operator, *tag);
            }
        }
        counted != 0
    }

    /// The signatures that receipts wait for. A note waits for none, since its meter checks the tags.
    pub fn checks(&self, serial: u64) -> impl Iterator<Item = Check> {
        let parts = self.verdicts.parts(self.waiting & !self.acked(self.committee.threshold().quorum()));
        let needed = parts.flat_map(|part| self.verdicts.to_check(part, self.committee.threshold()));
        BTreeMap::from_iter(needed).into_iter().map(move |(index, signed)| Check {
            interval: self.signed.interval,
            serial,
            index,
            operator: signed.operator,
            digest: self.signed.digest(&self.committee.fingerprint(), signed.verdict, signed.members),
            signature: signed.signature,
        })
    }

    /// Writes the receipts and notes that are ready. Returns whether a note will become due by time alone.
    pub fn respond(&mut self, now_ms: u64, responses: &mut Responses<A>) -> bool {
        let mut tree = None;
        for part in self.verdicts.parts(self.waiting & !self.acked(self.committee.threshold().quorum())) {
            let Some(verdicts) = self.verdicts.conclusion(part, self.committee.threshold()) else { continue };
            // It is hashed again, since to keep it would make an open group half as large again.
            let tree =
                tree.get_or_insert_with(|| merkle::Tree::new(&Group::leaves(subjects(&self.questions))));
            let joined = JoinedAcks::new(&self.committee, &self.signed, &verdicts);
            let has_own = verdicts.iter().any(|signed| signed.operator == self.relay);
            for position in positions(part) {
                let response = match &joined {
                    Some(acks) => self.questions[position]
                        .respond(Response::ShortReceipt(acks.receipt(tree, position as u8))),
                    None => self.rejection(position, tree, verdicts.clone()),
                };
                if response.is_some() || has_own {
                    self.waiting &= !(1 << position);
                }
                responses.extend(response);
            }
        }
        self.send_notes(now_ms, responses);
        self.send_custody(now_ms, responses);
        self.notes.due_ms.or(self.custody.due_ms).is_some()
    }

    /// Ends the hold of the members that are not patient, or of all. Returns whether that is news to any.
    pub fn end_hold(&mut self, is_for_all: bool) -> bool {
        let ended = self.held & if is_for_all { u32::MAX } else { !self.patient };
        self.held &= !ended;
        if ended != 0 {
            self.custody.end_hold();
        }
        ended != 0
    }

    /// Writes the notes of custody that are due. A member that wants no receipt waits on, since it may yet be rejected.
    pub fn send_custody(&mut self, now_ms: u64, responses: &mut Responses<A>) {
        let (threshold, count) = (self.committee.threshold(), usize::from(self.signed.count));
        let longest = NOTIFICATION_BYTES + ShortReceipt::bytes_max(threshold, count.next_power_of_two());
        // An ack for the whole group lists no members.
        let shortest = longest - size_of::<u32>() * threshold.quorum();
        for (position, is_optional, note) in
            self.custody.take_due(self.waiting & !(self.held & self.patient), now_ms)
        {
            let (before, mut after) = (self.questions[position], self.questions[position]);
            let response = after.respond_for_now(&Response::Custody(note));
            if !is_optional || after.caller.bytes_left() >= longest || before.caller.bytes_left() < shortest {
                self.questions[position] = after;
                responses.extend(response);
            }
        }
        self.waiting &= !(self.noted() & self.custody.finished());
    }

    /// Tells the meters whose notes are overdue who holds their reports.
    pub fn send_holders(&mut self, age_ms: u64, responses: &mut Responses<A>) {
        for (position, tags) in
            self.holders.take_due(self.waiting & self.notes.wanted & !self.notes.sent, age_ms)
        {
            responses.extend(self.questions[position].respond_for_now(&Response::Holders(tags)));
        }
    }

    /// Tells these members that their signatures are bad. No receipt will come for them.
    pub fn refuse_forged(&mut self, members: u32, responses: &mut Responses<A>) {
        responses.extend(self.dismiss(members).filter_map(|it| it.notice(Notice::BadSignature, 0)));
    }

    /// Tells the meters that have heard nothing yet whether their reports have come.
    pub fn send_notices(
        &mut self,
        custodian: &impl Custodian,
        backlog_ms: u64,
        responses: &mut Responses<A>,
    ) {
        for position in positions(self.waiting & !self.held & !self.notes.sent) {
            let question = &mut self.questions[position];
            if question.caller.is_owed_response() {
                responses
                    .extend(question.notice_for_now(question.undecided(custodian), follow_up_ms(backlog_ms)));
            }
        }
    }

    /// Forgets the meters that still wait. If it `spares_firsts`, it keeps those whose first reports may be in a backlog, and
    /// which have been told to wait.
    pub fn give_up(&mut self, custodian: &impl Custodian, spares_firsts: bool, responses: &mut Responses<A>) {
        let told = mask(self.questions.iter().map(|it| spares_firsts && !it.caller.is_owed_response()));
        let spared = self.firsts & told & !self.noted();
        responses.extend(self.dismiss(!spared).filter_map(|it| it.give_up(it.undecided(custodian), 0)));
    }

    /// Whether there is nobody left to answer, and nothing to forward.
    pub fn is_finished(&self) -> bool {
        self.waiting == 0 && !self.has_reports()
    }

    /// Whether there is nobody left to answer, and a quorum has the reports that are still to be forwarded.
    pub fn is_kept_for_stragglers(&self) -> bool {
        self.waiting == 0 && self.has_reports() && !self.is_unspread()
    }

    fn has_reports(&self) -> bool {
        self.cargo.as_ref().is_some_and(Cargo::has_reports)
    }

    /// Ends the wait of these members, and returns the questions of those that were waiting.
    fn dismiss(&mut self, members: u32) -> impl Iterator<Item = &Question<A>> {
        let dismissed = self.waiting & members;
        self.waiting &= !members;
        positions(dismissed).map(|position| &self.questions[position])
    }

    /// The members that want no receipt, and of which so many operators have said `saved`.
    fn acked(&self, operators: usize) -> u32 {
        let parts = self.verdicts.parts(self.waiting & (self.notes.wanted | self.custody.without_receipt));
        parts.filter(|&part| self.verdicts.acks(part) >= operators).sum()
    }

    /// A member's first note goes once all have acked it, or [`NOTE_WAIT_MS`] after a quorum have. Each later ack brings another.
    fn send_notes(&mut self, now_ms: u64, responses: &mut Responses<A>) {
        let threshold = self.committee.threshold();
        let (ready, whole) =
            (self.notes.changed & self.acked(threshold.quorum()), self.acked(threshold.size()));
        let Notes { notes, sent, changed, due_ms, .. } = &mut self.notes;
        let is_time = due_ms.is_some_and(|due_ms| due_ms <= now_ms);
        let due = if is_time { ready } else { ready & (whole | *sent) };
        *due_ms = (due != ready).then(|| due_ms.unwrap_or(now_ms + NOTE_WAIT_MS));
        (*sent, *changed) = (*sent | due, *changed & !due);
        for position in positions(due) {
            let (question, note) = (&mut self.questions[position], Response::Note(notes[position].clone()));
            if whole >> position & 1 == 1 || !question.caller.observes() {
                self.waiting &= !(1 << position);
                responses.extend(question.respond(note));
            } else {
                responses.extend(question.respond_for_now(&note));
            }
        }
    }

    /// Writes the receipt of a member that is rejected. It also has any acks, which show the meter that it need not ask
    /// those operators again.
    ///
    /// A meter needs a quorum of verdicts at most. A poll has room for `f + 1`, and an envelope may have less. Those
    /// wait for this relay's own and begin with it, so that each relay that the meter asks adds to what it has.
    fn rejection(
        &self,
        position: usize,
        tree: &merkle::Tree,
        mut verdicts: Vec<SignedVerdict>,
    ) -> Option<(A, Vec<u8>)> {
        verdicts.sort_by_key(|signed| (signed.operator != self.relay, signed.verdict == Verdict::Saved));
        verdicts.truncate(self.committee.threshold().quorum());
        let question = &self.questions[position];
        let subject = Subject { interval: self.signed.interval, meter: question.meter, id: question.id };
        let fewest = if verdicts.first()?.operator == self.relay { 1 } else { verdicts.len() };
        (fewest..=verdicts.len()).rev().find_map(|fitting| {
            let (path, verdicts) = (tree.path(position), verdicts[..fitting].to_vec());
            let placement = Placement { position: position as u8, count: self.signed.count, path, verdicts };
            question.respond(Receipt::new(self.committee.terms().epoch, subject, vec![placement]).into())
        })
    }
}

fn subjects<A>(questions: &[Question<A>]) -> impl Iterator<Item = (MeterId, ReportId)> {
    questions.iter().map(|question| (question.meter, question.id))
}
