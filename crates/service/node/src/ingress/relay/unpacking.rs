//! Reads a forward. All its groups are hashed together, so small groups fill the lanes as well as large ones.

use crate::ingress::{Incoming, ShownTicket, TicketedArrival};
use bytes::Bytes;
use gridsum_aggregator::relay::Asked;
use gridsum_aggregator::relay::message::{FORWARD_GROUPS_MAX, Forward, Forwarded, ForwardedGroup, Holding};
use gridsum_crypto::dealing::split_clue;
use gridsum_protocol::answer::{GROUP_REPORTS, Group};
use gridsum_protocol::custody::{CustodyTag, Outlook};
use gridsum_protocol::datagram::Subject;
use gridsum_protocol::report::Report;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Operator, UnixMs};
use std::ops::Deref;

/// A forward that is well formed.
pub(super) struct Unpacked<'a> {
    forward: &'a Forward,
    /// What each member of each group is about, and whether it is a report.
    members: Vec<(Subject, bool)>,
    /// For each member, its bytes if they are a report and its clue.
    pub clued: Vec<Option<Bytes>>,
    /// Those reports. None is `None`.
    reports: Vec<Option<Report>>,
}

impl<'a> Unpacked<'a> {
    pub fn new(forward: &'a Forward) -> Option<Self> {
        let (interval, groups) = (forward.interval, &forward.groups);
        let sizes = groups.iter().map(|group| group.tickets.len());
        if groups.len() > FORWARD_GROUPS_MAX || sizes.clone().any(|size| !(1..=GROUP_REPORTS).contains(&size))
        {
            return None;
        }
        let count = sizes.sum();
        let (mut members, mut encoded) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let mut clued = Vec::with_capacity(count);
        for group in groups {
            let end = members.len() + group.tickets.len();
            members.extend(group.members.iter().take(GROUP_REPORTS + 1).map(|member| match member {
                Forwarded::Question(meter, id) => {
                    clued.push(None);
                    (Subject { interval, meter, id }, false)
                }
                Forwarded::Report(bytes) => {
                    let (report, clue) = split_clue(&bytes);
                    encoded.push(bytes.slice_ref(report));
                    clued.push(clue.is_some().then_some(bytes));
                    (Subject { interval, meter: 0, id: Default::default() }, true)
                }
            }));
            if members.len() != end {
                return None;
            }
        }
        let reports = Report::decode_all(encoded);
        for ((subject, _), report) in members.iter_mut().filter(|(_, is_report)| *is_report).zip(&reports) {
            *subject = report.as_ref().filter(|it| it.header().interval == interval)?.into();
        }
        Some(Self { forward, members, clued, reports })
    }

    /// Every member, for the door.
    pub fn incoming(&self, relay: Operator, arrived_ms: UnixMs) -> Vec<Incoming<'_>> {
        let (mut all, mut reports) = (Vec::with_capacity(self.members.len()), self.reports.iter().flatten());
        let tickets = self.forward.groups.iter().flat_map(|group| &group.tickets);
        all.extend(self.members.iter().zip(tickets).map(|(&(subject, is_report), &ticket)| Incoming {
            subject,
            report: if is_report { reports.next() } else { None },
            ticketed: TicketedArrival { arrived_ms, ticket: ShownTicket::Forwarded(relay, ticket) },
        }));
        all
    }

    /// For every member, where its answer goes in the reply, if its group wants verdicts.
    pub fn positions(&self) -> impl Iterator<Item = Option<u16>> {
        let mut firsts = (0..).step_by(GROUP_REPORTS);
        self.forward.groups.iter().flat_map(move |group| {
            let first = group.serial.and_then(|_| firsts.next());
            (0..group.tickets.len()).map(move |member| first.map(|first| (first + member) as u16))
        })
    }

    /// This worker's word on each member that waits for a note. `key_if_held` gives the key of one whose report it has.
    pub fn holdings(&self, key_if_held: impl Fn(usize) -> Option<TicketKey>) -> Vec<Holding> {
        let (mut holdings, mut first) = (Vec::new(), 0);
        for group in &self.forward.groups {
            holdings.extend(noted(group).filter_map(|position| {
                let (serial, member) = (group.serial?, first + position);
                let tag = key_if_held(member)?.held_tag(&self.members[member].0.id);
                Some(Holding { serial, position: position as u8, tag })
            }));
            first += group.tickets.len();
        }
        holdings
    }

    /// For each group that wants verdicts, what goes back with them and what is to be signed. `key_of` gives the key of a
    /// member's ticket, if that is good.
    pub fn asked(
        &self,
        key_of: impl Fn(usize) -> Option<TicketKey>,
        outlook: impl Deref<Target = Outlook>,
    ) -> (Vec<Asked>, Vec<Group>) {
        let tag = |member| key_of(member).map(|key| key.saved_tag(&self.members[member].0.id));
        let (mut asked, mut sizes, mut first) = (Vec::new(), Vec::new(), 0);
        let (mut kept, mut places) =
            (Vec::with_capacity(self.members.len()), Vec::with_capacity(self.members.len()));
        for group @ &ForwardedGroup { serial, notes, ref tickets, .. } in &self.forward.groups {
            if let Some(serial) = serial {
                let tags = noted(group).map(|position| tag(first + position).unwrap_or_default()).collect();
                let mut it = Asked { serial, notes, tags, ..Asked::default() };
                for position in (0..tickets.len()).filter(|position| group.custody >> position & 1 == 1) {
                    let Some(key) = key_of(first + position) else { continue };
                    it.custody |= 1 << position;
                    it.custody_tags.resize(tickets.len(), CustodyTag::default());
                    kept.push((key, &self.members[first + position].0.id));
                    places.push((asked.len(), position));
                }
                asked.push(it);
                sizes.push(tickets.len());
            }
            first += tickets.len();
        }
        if !kept.is_empty() {
            for ((group, position), tag) in places.into_iter().zip(CustodyTag::all(&kept, *outlook)) {
                asked[group].custody_tags[position] = tag;
            }
        }
        let members = self.members.iter().zip(self.positions()).filter(|(_, position)| position.is_some());
        let leaves = Group::leaves(members.map(|((subject, _), _)| (subject.meter, subject.id)));
        (asked, Group::all(self.forward.interval, leaves, &sizes))
    }
}

/// The positions of a group's members that want notes.
fn noted(group: &ForwardedGroup) -> impl Iterator<Item = usize> {
    (0..group.tickets.len()).filter(|position| group.notes >> position & 1 == 1)
}
