//! A relay with no network: the test carries its forwards, and says what each operator answers.

use super::message::Forwarded;
use super::*;
use gridsum_meter::exchange::Relayed;
use gridsum_meter::{Dealer, MeterSecret};
use gridsum_protocol::answer::{Answer, Group, Verdict};
use gridsum_protocol::datagram::{Request, Subject};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Class;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Threshold, coap};
use rand::SeedableRng;
use std::time::{Duration, UNIX_EPOCH};

struct Town {
    rehearsal: Rehearsal,
    committee: Arc<Committee>,
    meter: Relayed,
    now: UnixMs,
}

impl Host for Town {
    fn committee(&self, _: Interval) -> Arc<Committee> {
        self.committee.clone()
    }

    fn marks(&self, _: Interval) -> Option<Arc<RelayMarks>> {
        None
    }

    fn backlog_ms(&self, _: Interval) -> u64 {
        0
    }
}

impl Town {
    fn new(operators: usize) -> Self {
        let (threshold, mut rng) = (Threshold::new(operators).unwrap(), rand::rngs::StdRng::seed_from_u64(0));
        let rehearsal = Rehearsal::new(threshold, 1, Hash::default(), |_, _| Default::default(), &mut rng);
        let committee = Arc::new(rehearsal.sign().unwrap());
        let dealer = Dealer::alone(7, Class::Household, MeterSecret::random(&mut rng), &committee).unwrap();
        let (parcel, now) = (dealer.parcel(1, 420).unwrap(), committee.schedule().close(1));
        let meter = Relayed::new(committee.clone(), parcel, dealer.ticket_keys(), *b"abcd", now, now);
        Self { rehearsal, committee, meter, now }
    }

    /// The meter's next relay puts its request first in a full group. After a second, each operator in turn gives a verdict
    /// on that one alone, which makes the receipt as long as it can be.
    fn ask_next_relay(&mut self, verdict: Verdict) {
        self.now = self.now.max(self.meter.poll_timeout().unwrap());
        let (me, datagram) = self.meter.poll_transmit(self.now).unwrap();
        let (caller, Request::Relay(it)) = coap::read_request(&datagram).unwrap() else {
            panic!("for a relay")
        };
        assert!(it.report.is_some(), "it is an envelope, and has no padding");
        let Subject { interval, meter, id } = it.subject;
        let request = |from| RelayRequest {
            interval,
            kind: GroupingKey { is_new: true, line: 0 },
            question: Question { from, caller, meter, id, key: Some(TicketKey::new([])), counter: 1 },
            tickets: it.tickets,
            wants_note: false,
            own_ticket: ShortTicket::default(),
            report: None,
        };
        let mut relay = Relay::new(self.committee.worker(me, 0).unwrap().link_key, 0, 0);
        relay.take_requests((0..32).map(request).collect());
        let mut forwards =
            Vec::from_iter(relay.forward(self, GATHER_MS).into_iter().map(|(to, it)| match to {
                Recipient::Own(me) => (me, it),
                Recipient::Peer(key) => (counterpart(&self.committee, 0, key).unwrap(), it),
            }));
        forwards.sort_by_key(|(operator, _)| *operator);
        let mut responses = relay.respond(self, 1_000, self.now);
        for (operator, forward) in forwards {
            let leaves = Vec::from_iter(forward.groups[0].members.iter().map(|member| match member {
                Forwarded::Question(meter, id) => Group::leaf(meter, &id),
                Forwarded::Report(_) => panic!("it was given none"),
            }));
            let groups = [Group::new(interval, &leaves)].into_iter();
            let mut framer = Framer::new(self.committee.fingerprint(), groups, UNIX_EPOCH);
            framer.note(vec![(0, Answer::Verdict(verdict))]);
            assert!(framer.flush(UNIX_EPOCH).is_empty(), "it waits for the rest of its group");
            let frames = [(0, framer.flush(UNIX_EPOCH + Duration::from_secs(1))[0])];
            let answers = Answers::sign(&frames, &self.rehearsal.operators[operator.index()].signing);
            relay.take_verdict(operator, &answers.signatures[0]);
        }
        responses.extend(relay.respond(self, 1_020, self.now));
        responses.retain(|(to, _)| *to == 0);
        let [(_, notice), (_, receipt)] = &responses[..] else { panic!("{} responses", responses.len()) };
        assert!(notice.len() + receipt.len() <= datagram.len());
        self.now += 1_020;
        assert!(self.meter.handle(self.now, receipt), "the receipt has nothing new");
    }

    fn proven(&self) -> Option<Verdict> {
        self.meter.direct().receipt()?.verify(&self.committee).ok()
    }
}

#[test]
fn one_envelope_brings_a_short_receipt() {
    for mut town in [4, 7, 10].map(Town::new) {
        town.ask_next_relay(Verdict::Saved);
        assert_eq!(town.proven(), Some(Verdict::Saved));
        assert!(town.meter.direct().receipt().unwrap().short.is_some());
    }
}

#[test]
fn a_rejection_that_outgrows_an_envelope_comes_in_parts_from_f_plus_one_relays_at_most() {
    for mut town in [4, 7, 10].map(Town::new) {
        let mut relays = 0;
        while town.proven().is_none() {
            town.ask_next_relay(Verdict::Invalid);
            relays += 1;
        }
        assert_eq!(town.proven(), Some(Verdict::Invalid));
        assert!((2..=town.committee.threshold().witnesses()).contains(&relays), "{relays}");
    }
}
