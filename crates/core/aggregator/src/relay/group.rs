//! A group of meters that a relay forwards together. It collects the operators' verdicts, and makes each
//! meter's receipt.

use super::message::{Forwarded, ForwardedGroup, GroupSignature};
use super::{Question, RelayMarks, RelayRequest, follow_up_ms};
use bytes::Bytes;
use gridsum_crypto::merkle;
use gridsum_protocol::answer::{Group, Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{Response, Subject};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::receipt::{JoinedAcks, Placement, Receipt, SignedVerdict, Votes};
use gridsum_protocol::ticket::{ShortTicket, ShortTickets};
use gridsum_protocol::{Interval, MeterId, Operator, OperatorSet, ReportId};
use std::sync::Arc;

pub(super) struct RelayedGroup<A> {
    pub committee: Arc<Committee>,
    pub interval: Interval,
    /// When the group was formed.
    pub since_ms: u64,
    /// The operators that have not yet confirmed that they received the group.
    pub unreceived: OperatorSet,
    /// Whether the cutoff has passed and the group is so old that it is no longer forwarded.
    pub is_stale: bool,
    /// This worker's operator in that committee.
    pub relay: Operator,
    members: Vec<GroupMember<A>>,
    tree: merkle::Tree,
    /// Each signed verdict, with a bit mask of the members for which it counts. Only an operator's first verdict on a
    /// member counts.
    verdicts: Vec<(SignedVerdict, u32)>,
}

struct GroupMember<A> {
    meter: MeterId,
    id: ReportId,
    tickets: ShortTickets,
    own_ticket: ShortTicket,
    /// The report to forward, and its meter's slot. It is dropped once all peers have it, or the cutoff has passed.
    report: Option<(Slot, Bytes)>,
    /// Where the receipt goes. It is `None` once the meter has been sent its receipt, or has been given up on.
    question: Option<Question<A>>,
    votes: Votes,
}

type Responses<A> = Vec<(A, Vec<u8>)>;

impl<A: Copy> RelayedGroup<A> {
    pub fn new(
        committee: Arc<Committee>,
        relay: Operator,
        interval: Interval,
        requests: impl Iterator<Item = RelayRequest<A>>,
        now_ms: u64,
    ) -> Self {
        let member =
            |RelayRequest { question, tickets, own_ticket, report, .. }: RelayRequest<A>| GroupMember {
                meter: question.meter,
                id: question.id,
                tickets,
                own_ticket,
                report,
                question: Some(question),
                votes: Votes::default(),
            };
        let members: Vec<_> = requests.map(member).collect();
        let leaves: Vec<_> = members.iter().map(|it| Group::leaf(it.meter, &it.id)).collect();
        Self {
            unreceived: committee.threshold().operators().collect(),
            committee,
            interval,
            since_ms: now_ms,
            is_stale: false,
            relay,
            members,
            tree: merkle::Tree::new(&leaves),
            verdicts: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// The group as it is sent to one operator, with that operator's tickets. If `marks` is `None`, only questions are
    /// sent and no reports.
    ///
    /// A report is also left out if another relay's copy has come by now, since that relay has sent it to everyone. So
    /// when links are slow and meters go on to a second relay, the links get extra questions, but no extra reports.
    pub fn forward(&self, serial: u64, to: Operator, marks: Option<&RelayMarks>) -> ForwardedGroup {
        let forwarded = |member: &GroupMember<A>| match &member.report {
            Some((slot, report)) if marks.is_some_and(|marks| !marks.was_forwarded(*slot)) => {
                Forwarded::Report(report.clone())
            }
            _ => Forwarded::Question(member.meter, member.id),
        };
        let ticket = |it: &GroupMember<A>| {
            if to == self.relay { it.own_ticket } else { it.tickets.of(to, self.relay) }
        };
        let members = self.members.iter().map(|member| (forwarded(member), ticket(member)));
        ForwardedGroup::new(self.has_askers().then_some(serial), members)
    }

    /// Counts a verdict that has been verified, and writes the receipts that it completes.
    pub fn take_verdict(
        &mut self,
        operator: Operator,
        signed: &GroupSignature,
        responses: &mut Responses<A>,
    ) {
        if signed.group()
            != (Group { interval: self.interval, count: self.len() as u8, root: self.tree.root() })
        {
            return;
        }
        let GroupSignature { verdict, members, signature, .. } = *signed;
        let mut counted = 0;
        for (member, position) in self.members.iter_mut().zip(0..) {
            if members >> position & 1 == 1
                && member.question.is_some()
                && !member.votes.voters().contains(operator)
            {
                member.votes.add(operator, verdict);
                counted |= 1u32 << position;
            }
        }
        if counted != 0 {
            self.verdicts.push((SignedVerdict { operator, verdict, members, signature }, counted));
        }
        // Neighbours mostly have the same acks, which are then joined once.
        let (mut last, mut joined) = (Vec::new(), None);
        for position in (0..self.len()).filter(|position| counted >> position & 1 == 1) {
            if self.members[position].votes.is_conclusive(self.committee.threshold())
                && let Some(question) = self.members[position].question.take()
            {
                if !self.verdicts_on(position).eq(&last) {
                    last = self.verdicts_on(position).copied().collect();
                    joined = JoinedAcks::new(&self.committee, &signed.group(), &last);
                }
                let response = match &joined {
                    Some(acks) => {
                        question.respond(Response::ShortReceipt(acks.receipt(&self.tree, position as u8)))
                    }
                    None => self.rejection(position, &question),
                };
                if response.is_none() && !self.members[position].votes.voters().contains(self.relay) {
                    self.members[position].question = Some(question);
                }
                responses.extend(response);
            }
        }
    }

    /// Tells the members in a bit mask that their signatures are bad. No receipt will come for them.
    pub fn refuse_forged(&mut self, members: u32, responses: &mut Responses<A>) {
        let forged = self.members.iter_mut().zip(0..).filter(|(_, position)| members >> position & 1 == 1);
        let questions = forged.filter_map(|(member, _)| member.question.take());
        responses.extend(questions.filter_map(|question| question.notice(Notice::BadSignature, 0)));
    }

    /// Tells the meters that have no receipt yet that their reports have come.
    pub fn send_notices(&mut self, backlog_ms: u64, responses: &mut Responses<A>) {
        let questions = self.members.iter_mut().filter_map(|member| member.question.as_mut());
        responses
            .extend(questions.filter_map(|it| it.notice_for_now(Notice::Pending, follow_up_ms(backlog_ms))));
    }

    /// Forgets the meters that still wait. They have gone on to other relays by now.
    pub fn give_up(&mut self, responses: &mut Responses<A>) {
        let questions = self.members.iter_mut().filter_map(|member| member.question.take());
        responses.extend(questions.filter_map(|question| question.give_up(0)));
    }

    pub fn drop_reports(&mut self) {
        self.members.iter_mut().for_each(|member| member.report = None);
    }

    /// Whether there is nobody left to answer, and nothing to forward.
    pub fn is_finished(&self) -> bool {
        !self.has_askers() && self.members.iter().all(|member| member.report.is_none())
    }

    fn has_askers(&self) -> bool {
        self.members.iter().any(|member| member.question.is_some())
    }

    fn verdicts_on(&self, position: usize) -> impl Iterator<Item = &SignedVerdict> {
        self.verdicts
            .iter()
            .filter(move |(_, counted)| counted >> position & 1 == 1)
            .map(|(signed, _)| signed)
    }

    /// Writes the receipt of a member that is rejected. It also has any acks, which show the meter that it need not ask
    /// those operators again.
    ///
    /// A poll has room for a quorum of verdicts, and a meter needs no more. An envelope may have room for fewer. Those
    /// wait for this relay's own and begin with it, so that each relay that the meter asks adds to what it has.
    fn rejection(&self, position: usize, question: &Question<A>) -> Option<(A, Vec<u8>)> {
        let mut verdicts: Vec<_> = self.verdicts_on(position).copied().collect();
        verdicts.sort_by_key(|signed| (signed.operator != self.relay, signed.verdict == Verdict::Saved));
        verdicts.truncate(self.committee.threshold().quorum());
        let subject = Subject { interval: self.interval, meter: question.meter, id: question.id };
        let fewest = if verdicts.first()?.operator == self.relay { 1 } else { verdicts.len() };
        (fewest..=verdicts.len()).rev().find_map(|fitting| {
            let (path, verdicts) = (self.tree.path(position), verdicts[..fitting].to_vec());
            let placement = Placement { position: position as u8, count: self.len() as u8, path, verdicts };
            question.respond(Receipt::new(self.committee.terms().epoch, subject, vec![placement]).into())
        })
    }
}
