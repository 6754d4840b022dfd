//! What a relay keeps of a group only until every peer has been sent it: the reports, and each operator's tickets.

use super::message::{Forwarded, Members};
use super::{RelayMarks, RelayRequest, mask};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::ticket::{ShortTicket, ShortTickets};
use gridsum_protocol::{MeterId, Operator, ReportId};

pub(super) struct Cargo {
    /// It is packed once, for all peers.
    pub members: Members,
    /// For each member, its meter's slot if `members` has its report.
    slots: Vec<Option<Slot>>,
    /// For each member, the peers' tickets and the relay's own.
    tickets: Vec<(ShortTickets, ShortTicket)>,
}

impl Cargo {
    pub fn new<A>(requests: &[RelayRequest<A>]) -> Self {
        let member = |request: &RelayRequest<A>| match &request.report {
            Some((_, report)) => Forwarded::Report(report.clone()),
            None => Forwarded::Question(request.question.meter, request.question.id),
        };
        Self {
            members: requests.iter().map(member).collect(),
            slots: requests.iter().map(|it| it.report.as_ref().map(|(slot, _)| *slot)).collect(),
            tickets: requests.iter().map(|it| (it.tickets, it.own_ticket)).collect(),
        }
    }

    pub fn has_reports(&self) -> bool {
        self.slots.iter().any(Option::is_some)
    }

    pub fn tickets(&self, to: Operator, relay: Operator) -> Vec<ShortTicket> {
        self.tickets.iter().map(|(peers, own)| if to == relay { *own } else { peers.of(to, relay) }).collect()
    }

    /// The members whose reports another relay's copies have overtaken.
    pub fn overtaken(&self, marks: &RelayMarks) -> u32 {
        mask(self.slots.iter().map(|slot| slot.is_some_and(|slot| marks.was_forwarded(slot))))
    }

    /// Puts questions in the place of these members' reports. `subjects` has every member's.
    pub fn drop_reports(&mut self, members: u32, subjects: impl Iterator<Item = (MeterId, ReportId)>) {
        let slots = self.slots.iter_mut().zip(0..);
        if mask(slots.map(|(slot, position)| slot.take_if(|_| members >> position & 1 == 1).is_some())) != 0 {
            let all = self.members.iter().zip(&self.slots).zip(subjects);
            let kept = Vec::from_iter(all.map(|((member, slot), (meter, id))| match slot {
                Some(_) => member,
                None => Forwarded::Question(meter, id),
            }));
            self.members = kept.into_iter().collect();
        }
    }
}
