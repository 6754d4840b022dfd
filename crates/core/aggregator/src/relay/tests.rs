//! A relay with no network: the test carries its forwards, and says what each operator answers.

use super::message::Forwarded;
use super::*;
use gridsum_meter::exchange::{Relayed, SharedLink};
use gridsum_meter::{Dealer, MeterSecret};
use gridsum_protocol::answer::{Answer, Group, Verdict};
use gridsum_protocol::custody::{CustodyTag, PADDED_BYTES};
use gridsum_protocol::datagram::{Request, Response, Subject};
use gridsum_protocol::note::{NOTES_MAX, SavedTag};
use gridsum_protocol::receipt::ShortReceipt;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Class;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Threshold, coap};
use rand::SeedableRng;
use std::time::{Duration, UNIX_EPOCH};

/// Only this interval and the next have rounds, and so have their reports forwarded.
const WITH_ROUND: Interval = 5;

struct Town {
    rehearsal: Rehearsal,
    committee: Arc<Committee>,
    meter: Relayed,
    parcel: gridsum_protocol::parcel::Parcel,
    keys: Vec<TicketKey>,
    now: UnixMs,
    /// The slots from this one on are in a backlog.
    verified: Slot,
    /// Of [`WITH_ROUND`], and of the interval after it.
    marks: [Arc<RelayMarks>; 2],
}

struct HoldsAll;

impl super::Custodian for HoldsAll {
    fn needs_no_copy(&self, _: gridsum_protocol::MeterId, _: Option<TicketKey>) -> bool {
        true
    }
}

impl Host for Town {
    fn custodian(&self, _: Interval) -> impl super::Custodian {
        HoldsAll
    }

    fn committee(&self, _: Interval) -> Arc<Committee> {
        self.committee.clone()
    }

    fn marks(&self, interval: Interval) -> Option<Arc<RelayMarks>> {
        self.marks.get(interval.checked_sub(WITH_ROUND)? as usize).cloned()
    }

    fn backlog_ms(&self, _: Interval) -> u64 {
        0
    }

    fn is_in_backlog(&self, _: Interval, slot: Slot) -> bool {
        slot >= self.verified
    }
}

impl Town {
    fn new(operators: usize) -> Self {
        let (threshold, mut rng) = (Threshold::new(operators).unwrap(), rand::rngs::StdRng::seed_from_u64(0));
        let rehearsal = Rehearsal::new(threshold, 1, Hash::default(), |_, _| Default::default(), &mut rng);
        let committee = Arc::new(rehearsal.sign().unwrap());
        committee.prepare_keys();
        let dealer = Dealer::alone(7, Class::Household, MeterSecret::random(&mut rng), &committee).unwrap();
        let (parcel, now) = (dealer.parcel(1, 420).unwrap(), committee.schedule().close(1));
        let meter = Relayed::new(committee.clone(), parcel.clone(), dealer.ticket_keys(), *b"abcd", now, now);
        // A meter that is told of a link does not pad its envelopes.
        let meter = meter.on_link(Some(SharedLink { kbit_s: 1_000, meters: 1 }));
        let marks = [(); 2].map(|()| RelayMarks::new(1).into());
        Self {
            rehearsal,
            committee,
            meter,
            parcel,
            keys: dealer.ticket_keys().into(),
            now,
            verified: 0,
            marks,
        }
    }

    /// The meter's next relay puts its request first in a full group. After a second, each operator in turn gives a verdict
    /// on that one alone, which makes the receipt as long as it can be.
    fn ask_next_relay(&mut self, verdict: Verdict) {
        self.now = self.now.max(self.meter.poll_timeout().unwrap());
        let (me, datagram) = self.meter.poll_transmit(self.now).unwrap();
        let (caller, it) = match coap::read_request(&datagram).unwrap() {
            (caller, Request::Relay(it)) => (caller, it),
            // A probe is told that the verdict is ready, as by a node.
            (caller, Request::Poll(credential, Subject { meter, id, .. })) => {
                let (key, counter) = (Some(self.keys[me.index()]), credential.counter);
                let question = Question { from: (), caller, meter, id, key, counter };
                assert!(
                    self.meter
                        .handle(self.now, &question.notice(question.undecided(&HoldsAll), 0).unwrap().1)
                );
                return self.ask_next_relay(verdict);
            }
            _ => panic!("for a relay"),
        };
        assert!(it.report.is_some(), "it is an envelope, and has no padding");
        let Subject { interval, meter, id } = it.subject;
        let request = |from| RelayRequest {
            interval,
            kind: GroupingKey { is_new: true, line: 0 },
            question: Question { from, caller, meter, id, key: Some(TicketKey::new([])), counter: 1 },
            tickets: it.tickets,
            wants_note: false,
            wants_custody: false,
            is_patient: false,
            parked: None,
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
            let (mut open, asked) = (OpenForwards::default(), Asked::default());
            let id = open.add(vec![asked], Framer::new(self.committee.fingerprint(), groups, UNIX_EPOCH));
            open.note(id, vec![(0, Answer::Verdict(verdict))]);
            assert!(open.take_due(UNIX_EPOCH).is_empty(), "it waits for the rest of its group");
            let frames = open.take_due(UNIX_EPOCH + Duration::from_secs(1));
            let answers = Answers::sign(frames, |all| {
                all.iter().map(|it| self.rehearsal.operators[operator.index()].signing.sign(it)).collect()
            });
            relay.take_verdicts(self.link_key(operator.0), &answers.signatures);
        }
        self.check(&mut relay);
        responses.extend(relay.respond(self, 1_020, self.now));
        responses.retain(|(to, _)| *to == 0);
        let [(_, notice), (_, receipt)] = &responses[..] else { panic!("{} responses", responses.len()) };
        assert!(notice.len() + receipt.len() <= datagram.len());
        self.now += 1_020;
        assert!(self.meter.handle(self.now, receipt), "the receipt has nothing new");
    }

    fn link_key(&self, operator: u8) -> PublicKey {
        self.committee.worker(Operator(operator), 0).unwrap().link_key
    }

    /// Carries out the relay's checks, and counts them.
    fn check(&self, relay: &mut Relay<u64>) -> usize {
        let checks = relay.checks();
        let results = Check::run_all(&checks, &self.committee);
        checks.iter().zip(results).for_each(|(check, is_good)| relay.take_check(check, is_good));
        if checks.is_empty() { 0 } else { checks.len() + self.check(relay) }
    }

    /// Operator 1's relay, with one group of meters 0 to 15.
    fn relay_with_group(&self, wants_note: bool) -> Relay<u64> {
        let mut relay = Relay::new(self.link_key(1), 0, 0);
        relay.take_requests((0..16).map(|meter| RelayRequest { wants_note, ..request(meter, 0) }).collect());
        relay.forward(self, GATHER_MS);
        relay
    }

    /// An operator acks some members of that group, with this signer's key. Each of its tags is its own number.
    fn ack(&self, relay: &mut Relay<u64>, operator: u8, signer: u8, members: u32) {
        let leaves = Group::leaves((0..16).map(|meter| (meter, Default::default())));
        let (group @ Group { interval, count, root }, verdict) = (Group::new(1, &leaves), Verdict::Saved);
        let digest = group.digest(&self.committee.fingerprint(), verdict, members);
        let signature = self.rehearsal.operators[Operator(signer).index()].signing.sign(&digest);
        let tags = vec![SavedTag([operator; 6]); 16];
        let signed = GroupSignature { serial: 0, interval, count, root, verdict, members, signature, tags };
        relay.take_verdicts(self.link_key(operator), &[signed]);
    }

    /// How many signatures the relay checks, and how many receipts it then sends. All must verify.
    fn turn(&self, relay: &mut Relay<u64>, now_ms: u64) -> (usize, usize) {
        let checks = self.check(relay);
        let receipts = relay.respond(self, now_ms, self.now).into_iter().filter_map(|(meter, bytes)| {
            let subject = Subject { interval: 1, meter, id: Default::default() };
            coap::read_response(&bytes).unwrap().1.into_receipt(0, subject)
        });
        (checks, receipts.inspect(|it| assert_eq!(it.verify(&self.committee), Ok(Verdict::Saved))).count())
    }

    fn custody_request(&self, wants_note: bool) -> Vec<u8> {
        let envelope = Request::envelope_for(wants_note, &self.parcel, &self.keys, Operator(1), 1);
        coap::observe_custody(1, b"12345678", envelope, [0; 4], PADDED_BYTES)
    }

    /// The same as [`Self::relay_with_group`], where each member has sent an envelope that asks for custody.
    fn relay_for_custody(&self, wants_note: bool) -> Relay<u64> {
        self.patient_relay_for_custody(wants_note, false)
    }

    fn patient_relay_for_custody(&self, wants_note: bool, is_patient: bool) -> Relay<u64> {
        let caller = coap::read_request(&self.custody_request(wants_note)).unwrap().0;
        let request = |meter| {
            let plain = request(meter, 0);
            RelayRequest {
                wants_note,
                wants_custody: true,
                is_patient,
                question: Question { caller, ..plain.question },
                ..plain
            }
        };
        let mut relay = Relay::new(self.link_key(1), 0, 0);
        relay.take_requests((0..16).map(request).collect());
        relay.forward(self, GATHER_MS);
        relay
    }

    /// These operators tag member 1. Returns all that it is then sent, with how many tags each response has.
    fn tag(&self, relay: &mut Relay<u64>, operators: &[u8], now_ms: u64) -> Vec<usize> {
        let meters = 0..relay_group_reports(self.committee.threshold()).min(16) as u64;
        let root = Group::new(1, &Group::leaves(meters.map(|meter| (meter, Default::default())))).root;
        let tag = |operator: u8| CustodyTag { said: [operator; 2], mac: [operator; 5] };
        for &it in operators {
            let custody = GroupCustody { serial: 0, root, members: 0b11, tags: vec![tag(0), tag(it)] };
            relay.take_custody(self.link_key(it), &[custody]);
        }
        let sent = relay.respond(self, now_ms, self.now).into_iter().filter(|(meter, _)| *meter == 1);
        Vec::from_iter(sent.map(|(_, bytes)| match coap::read_response(&bytes).unwrap().1 {
            Response::Custody(note) => note.tags().filter(|(by, it)| **it == tag(by.0)).count(),
            _ => 0,
        }))
    }

    fn proven(&self) -> Option<Verdict> {
        self.meter.direct().receipt()?.verify(&self.committee).ok()
    }
}

/// A meter's first request. Its address is its number.
fn request(meter: u64, line: u8) -> RelayRequest<u64> {
    let caller = coap::read_request(&coap::observe(0, b"abcd", Request::time(0, true))).unwrap().0;
    let question = Question { from: meter, caller, meter, id: Default::default(), key: None, counter: 1 };
    let ((tickets, own_ticket, wants_note), kind) = (Default::default(), GroupingKey { is_new: true, line });
    RelayRequest {
        interval: 1,
        kind,
        question,
        tickets,
        wants_note,
        wants_custody: false,
        is_patient: false,
        parked: None,
        own_ticket,
        report: None,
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

#[test]
fn a_group_costs_four_checks_however_many_verdicts_come_and_none_until_they_make_a_receipt() {
    let town = Town::new(7);
    let relay = &mut town.relay_with_group(false);
    let turns = [&[7, 6, 5, 5][..], &[4, 3, 1], &[2]].map(|operators| {
        operators.iter().for_each(|&operator| town.ack(relay, operator, operator, 0xffff));
        town.turn(relay, 200)
    });
    assert_eq!(turns, [(0, 0), (4, 16), (0, 0)]);
}

#[test]
fn a_forged_verdict_is_in_no_receipt_delays_none_and_has_no_second_try() {
    let town = Town::new(7);
    let relay = &mut town.relay_with_group(false);
    for (operator, signer) in [(2, 3), (3, 2), (2, 2), (4, 4), (5, 5), (6, 6), (7, 7), (1, 1)] {
        town.ack(relay, operator, signer, 0xffff);
    }
    assert_eq!(town.turn(relay, 200), (6, 16));
}

#[test]
fn members_get_their_receipts_however_differently_operators_have_cut_their_group() {
    let town = Town::new(7);
    let relay = &mut town.relay_with_group(false);
    let cuts = [(1, 0x00ff), (2, 0x0f0f), (3, 0x3333), (4, 0xffff), (5, u32::MAX)];
    cuts.iter().for_each(|&(operator, members)| town.ack(relay, operator, operator, members));
    assert_eq!(town.turn(relay, 200), (4, 2));
    cuts.iter().for_each(|&(operator, members)| town.ack(relay, operator, operator, !members));
    assert_eq!(town.turn(relay, 220), (2, 14));
}

#[test]
fn a_first_request_outlasts_a_backlog_of_under_a_minute() {
    let town = Town::new(7);
    let receipts = [59_000, 61_000].map(|backlog_ms| {
        let relay = &mut town.relay_with_group(false);
        assert_eq!([1_000, backlog_ms].map(|now_ms| town.turn(relay, now_ms)), [(0, 0); 2]);
        (1..=5).for_each(|operator| town.ack(relay, operator, operator, 0xffff));
        town.turn(relay, backlog_ms).1
    });
    assert_eq!(receipts, [16, 0]);
}

#[test]
fn a_note_waits_a_little_for_the_last_tags_follows_each_later_one_and_costs_no_check() {
    let town = Town::new(7);
    let tags_after = |relay: &mut Relay<u64>, operators: &[u8], now_ms| {
        operators.iter().for_each(|&operator| town.ack(relay, operator, operator, 0b10));
        assert_eq!(town.check(relay), 0);
        let (_, bytes) = relay.respond(&town, now_ms, town.now).into_iter().find(|(meter, _)| *meter == 1)?;
        let Response::Note(note) = coap::read_response(&bytes).unwrap().1 else { panic!("a note") };
        Some((1..=7).filter(|&it| note.tag(Operator(it)) == Some(SavedTag([it; 6]))).count())
    };
    assert_eq!(tags_after(&mut town.relay_with_group(true), &[1, 2, 3, 4, 5, 6, 7], 200), Some(7));
    let relay = &mut town.relay_with_group(true);
    let steps = [(&[1, 2, 3, 4][..], 200), (&[5], 500), (&[], 749), (&[], 750), (&[5], 1_000), (&[6], 2_000)];
    let tags = steps.map(|(operators, now_ms)| tags_after(relay, operators, now_ms));
    assert_eq!(tags, [None, None, None, Some(5), None, Some(6)]);
}

#[test]
fn a_meter_whose_note_is_overdue_is_told_once_who_holds_its_report() {
    let town = Town::new(7);
    for (wants_note, ackers, told) in [(true, 0, vec![(1_500, 1, 2)]), (true, 7, vec![]), (false, 0, vec![])]
    {
        let (relay, mut sent) = (&mut town.relay_with_group(wants_note), Vec::new());
        for (operator, position) in [(2, 1), (5, 1), (6, 200)] {
            relay.take_held(
                town.link_key(operator),
                &[Holding { serial: 0, position, tag: SavedTag([operator; 6]) }],
            );
        }
        (1..=ackers).for_each(|operator| town.ack(relay, operator, operator, 0b10));
        for now_ms in [1_000, 1_500, 2_000, 9_000] {
            for (meter, bytes) in relay.respond(&town, GATHER_MS + now_ms, town.now) {
                let Response::Holders(tags) = coap::read_response(&bytes).unwrap().1 else { continue };
                let holders = (1..=7).filter(|&it| tags.tag(Operator(it)) == Some(SavedTag([it; 6])));
                sent.push((now_ms, meter, holders.count()));
            }
        }
        assert_eq!(sent, told);
    }
}

/// Which of the tags are junk makes no difference to a relay, so every way to spread them over time is played.
#[test]
fn however_tags_are_timed_the_last_is_told_within_four_notes_unless_the_receipt_needs_its_room() {
    for (town, wants_note) in
        [4, 7, 10].into_iter().flat_map(|it| [false, true].map(|note| (Town::new(it), note)))
    {
        let (threshold, request_bytes) = (town.committee.threshold(), town.custody_request(wants_note).len());
        let (size, quorum) = (town.keys.len() as u8, threshold.quorum());
        let longest = 17 + ShortReceipt::bytes_max(threshold, relay_group_reports(threshold).min(16));
        for pauses in 0..1u32 << size {
            let (relay, mut now_ms, mut sent) = (&mut town.relay_for_custody(wants_note), 200, Vec::new());
            let is_told = |sent: &[usize], tags: u8| {
                let (told, note_bytes) = (sent.iter().sum::<usize>(), |tags: usize| 19 + 7 * tags);
                let left = request_bytes - sent.iter().map(|&it| note_bytes(it)).sum::<usize>();
                let untold = usize::from(tags).saturating_sub(told);
                // The shortest receipt lists no members. If not even that fits, there is no room to keep.
                let keeps_room = (longest - 4 * quorum..longest + note_bytes(untold)).contains(&left);
                untold == 0 || (!wants_note && told >= quorum && keeps_room)
            };
            for operator in 1..=size {
                now_ms += if pauses >> (operator - 1) & 1 == 1 { 1_000 } else { 0 };
                sent.extend([town.tag(relay, &[], now_ms), town.tag(relay, &[operator; 2], now_ms)].concat());
                if usize::from(operator) >= quorum && pauses >> operator & 1 == 1 {
                    sent.extend([900, 1_000].map(|ms| town.tag(relay, &[], now_ms + ms)).concat());
                    assert!(is_told(&sent, operator), "{sent:?} of {size}");
                }
            }
            sent.extend(town.tag(relay, &[], now_ms + 1_000));
            assert!(is_told(&sent, size), "{sent:?} of {size}");
            assert!(sent.iter().filter(|&&tags| tags > 0).count() <= usize::from(NOTES_MAX), "{sent:?}");
            if size == 7 && !wants_note {
                // Acks for a part of the group make the longest receipt. A notice and two long notes leave room only for the usual.
                let members: u32 =
                    if matches!(sent[..], [0, a, b] if a + b > 5 && a < 5) { 0xffff } else { 0b11 };
                (1..=5).for_each(|operator| town.ack(relay, operator, operator, members));
                assert_eq!(town.turn(relay, now_ms + 1_000).1, members.count_ones() as usize, "{sent:?}");
            }
        }
    }
}

#[test]
fn a_receipt_that_is_ready_in_time_comes_alone_and_three_tags_are_told_whenever_they_come() {
    let town = Town::new(7);
    let relay = &mut town.relay_for_custody(false);
    assert_eq!(town.tag(relay, &[1, 2, 3, 4, 5, 6, 7], 200), [0; 0]);
    (1..=5).for_each(|operator| town.ack(relay, operator, operator, 0xffff));
    assert_eq!((town.turn(relay, 400).1, town.tag(relay, &[], 1_000)), (16, vec![]));
    let relay = &mut town.relay_for_custody(false);
    let steps = [(&[1, 2][..], 1_000), (&[3], 2_000), (&[], 2_250), (&[4], 3_000), (&[], 4_000)];
    assert_eq!(steps.map(|(operators, ms)| town.tag(relay, operators, ms)), [&[0][..], &[], &[3], &[], &[]]);
}

#[test]
fn a_patient_request_waits_longer_for_its_receipt_but_holds_up_no_other_and_does_not_wait_in_a_backlog() {
    let town = Town::new(7);
    let add = |relay: &mut Relay<u64>, meters: std::ops::Range<u64>, now_ms| {
        let request = |meter| RelayRequest { is_patient: meter % 2 == 1, ..request(meter, 0) };
        relay.take_requests(meters.map(request).collect());
        relay.forward(&town, now_ms);
    };
    let told = |relay: &mut Relay<u64>, now_ms| {
        Vec::from_iter(relay.respond(&town, now_ms, town.now).into_iter().map(|(meter, _)| meter))
    };
    let relay = &mut Relay::new(town.link_key(1), 0, 0);
    add(relay, 0..2, 100);
    add(relay, 2..4, 200);
    assert_eq!([1_000, 2_100, 2_300].map(|ms| told(relay, ms)), [vec![0, 2], vec![], vec![1, 3]]);
    add(relay, 4..6, 3_000);
    assert_eq!(told(relay, 3_800), [4, 5]);

    for is_in_time in [true, false] {
        let relay = &mut town.patient_relay_for_custody(false, true);
        assert_eq!(town.tag(relay, &[1, 2, 3, 4, 5], 1_000), [0; 0]);
        (1..=5).filter(|_| is_in_time).for_each(|operator| town.ack(relay, operator, operator, 0xffff));
        assert_eq!(town.turn(relay, 2_000).1, if is_in_time { 16 } else { 0 });
        assert_eq!(town.tag(relay, &[], 2_200), if is_in_time { vec![] } else { vec![5] });
    }
}

#[test]
fn a_meter_that_wants_only_custody_has_it_at_once_and_is_sent_no_ack() {
    let town = Town::new(7);
    let relay = &mut town.relay_for_custody(true);
    assert_eq!(town.tag(relay, &[1, 2, 3, 4, 5, 6, 7], 200), [7]);
    assert!(relay.is_behind(4_000), "custody is no answer");
    (1..=7).for_each(|operator| town.ack(relay, operator, operator, 0xffff));
    assert_eq!((town.check(relay), town.tag(relay, &[], 4_000)), (0, vec![]));
    assert!(!relay.is_behind(4_000));
}

#[test]
fn a_tag_leaves_once_with_custody_or_else_with_an_ack() {
    let mut open = OpenForwards::default();
    let framer = Framer::new(Hash::default(), [Group::new(1, &[Hash::default(); 4])].into_iter(), UNIX_EPOCH);
    let asked = Asked { custody: 0b0111, custody_tags: vec![Default::default(); 4], ..Asked::default() };
    let id = open.add(vec![asked], framer);
    open.note_custody(id, [0, 3]);
    let verdicts = [Verdict::Saved, Verdict::Saved, Verdict::Invalid, Verdict::Saved];
    open.note(id, (0..).zip(verdicts.map(Answer::Verdict)).collect());
    assert_eq!(Vec::from_iter(open.take_custody().iter().map(|it| it.members)), [0b01, 0b10]);
}

#[test]
fn a_parked_poll_is_forwarded_when_its_report_leaves_the_backlog_and_forgotten_after_half_a_minute() {
    let (mut town, mut asked) = (Town::new(7), Vec::new());
    let mut relay = Relay::new(town.link_key(1), 0, 0);
    relay.take_requests(
        (0..3).map(|it| RelayRequest { parked: Some(it as Slot), ..request(it, 0) }).collect(),
    );
    for (now_ms, verified) in [(500, 0), (10_000, 1), (30_000, 2), (30_500, 3)] {
        town.verified = verified;
        relay.respond(&town, now_ms, town.now);
        let own = relay.forward(&town, now_ms).into_iter().filter(|(to, _)| matches!(to, Recipient::Own(_)));
        asked.push(own.map(|(_, forward)| forward.groups[0].tickets.len()).sum::<usize>());
    }
    assert_eq!(asked, [0, 1, 1, 0]);
}

#[test]
fn a_relay_is_behind_while_none_of_its_meters_has_an_answer() {
    let town = Town::new(7);
    for wants_note in [false, true] {
        let relay = &mut town.relay_with_group(wants_note);
        assert_eq!([2_999, 3_000].map(|ms| relay.is_behind(GATHER_MS + ms)), [false, true]);
        (1..=7).for_each(|operator| town.ack(relay, operator, operator, 0b10));
        town.turn(relay, 4_000);
        assert!(!relay.is_behind(20_000), "the other members may be hacked meters");
    }
}

#[test]
fn only_so_many_answered_reports_are_kept_for_a_silent_peer_but_all_for_a_slow_one_or_for_a_quorum() {
    let (town, count) = (Town::new(7), ANSWERED_MAX + 160);
    let kept = [(6, 5_000), (6, 900), (4, 5_000)].map(|(present, last_ms)| {
        let mut relay = Relay::new(town.link_key(1), 0, 0);
        let with_report = |meter| RelayRequest { report: Some((0, vec![0; 9].into())), ..request(meter, 0) };
        relay.take_requests((0..count as u64).map(with_report).collect());
        for now_ms in (GATHER_MS..900).step_by(PERIOD_MS as usize).chain([last_ms]) {
            for (to, forward) in relay.forward(&town, now_ms) {
                let peer = (2..=present).map(|it| town.link_key(it)).find(|it| to == Recipient::Peer(*it));
                peer.into_iter().for_each(|peer| relay.take_received(peer, forward.number, now_ms));
            }
        }
        [6_000, 61_000].map(|now_ms| {
            relay.respond(&town, now_ms, town.now);
            (relay.requests, relay.groups.contains_key(&0))
        })
    });
    assert_eq!(kept, [[(count, true), (ANSWERED_MAX, true)], [(count, true); 2], [(count, true); 2]]);
}

#[test]
fn a_member_that_is_never_answered_holds_up_its_group_for_half_a_second_at_most() {
    let (mut open, at) = (OpenForwards::default(), |ms| UNIX_EPOCH + Duration::from_millis(ms));
    let framer = Framer::new(Hash::default(), [Group::new(1, &[Hash::default(); 2])].into_iter(), at(0));
    let id = open.add(vec![Asked::default()], framer);
    assert_eq!(open.next_due(), Some(at(60_000)), "nothing polls it");
    open.note(id, vec![(0, Answer::Verdict(Verdict::Saved))]);
    assert_eq!([20_000, 20_499, 20_500].map(|ms| open.take_due(at(ms)).len()), [0, 0, 1]);
    assert!(open.take_due(at(60_000)).is_empty() && !open.has(id) && open.next_due().is_none());
}

#[test]
fn lines_are_mixed_only_when_requests_are_few() {
    let mut gathering = Gathering::new();
    let mut lines_after = |counts: [u64; 2], now_ms| {
        (0..2).for_each(|line| (0..counts[line]).for_each(|meter| gathering.add(request(meter, line as u8))));
        Vec::from_iter(gathering.take_due(now_ms, |_| 2).into_values().flatten().map(|it| it.kind.line))
    };
    assert_eq!(lines_after([3, 3], GATHER_MS), [0, 0, 1, 1, 0, 1]);
    assert_eq!(lines_after([5, 5], 2 * GATHER_MS), [0, 0, 0, 0, 1, 1, 1, 1]);
    assert_eq!(lines_after([0, 0], 3 * GATHER_MS), [0, 1]);
}

#[test]
fn a_peer_whose_link_is_full_is_sent_reports_without_their_clues() {
    let town = Town::new(4);
    let (bare, peer) = (town.parcel.report().clone(), town.link_key(2));
    let (mut relay, report) =
        (Relay::new(town.link_key(1), 0, 0), Some((0, Bytes::from([&bare[..], &[7; 32]].concat()))));
    let with_report =
        |meter| RelayRequest { interval: WITH_ROUND, report: report.clone(), ..request(meter, 0) };
    relay.take_requests((0..4_096).map(with_report).collect());
    let mut lengths = |now_ms| {
        let forwards = Vec::from_iter(
            relay.forward(&town, now_ms).into_iter().filter(|it| it.0 == Recipient::Peer(peer)),
        );
        forwards.iter().for_each(|(_, forward)| relay.take_received(peer, forward.number, now_ms));
        let members = forwards.iter().flat_map(|it| &it.1.groups).flat_map(|group| group.members.iter());
        BTreeSet::from_iter(members.map(|it| if let Forwarded::Report(it) = it { it.len() } else { 0 }))
    };
    let sent = [0, CLUES_MS - 1, CLUES_MS].map(|waited_ms| Vec::from_iter(lengths(GATHER_MS + waited_ms)));
    assert_eq!(sent, [[bare.len() + 32], [bare.len() + 32], [bare.len()]]);
}

/// Each slow peer confirms one forward in a tenth of a second, which is under half of what comes. The others confirm all.
#[test]
fn links_that_are_too_slow_carry_the_same_reports_to_all_in_time_and_the_rest_afterwards() {
    let town = Town::new(7);
    let [two, three] = [2, 3].map(|slow_peers| {
        let (mut relay, mut waits) = (Relay::new(town.link_key(1), 0, 0), BTreeMap::<_, Vec<_>>::new());
        let mut unconfirmed = vec![std::collections::VecDeque::new(); 8];
        let report = Some((0, Bytes::from(vec![0; 300])));
        for now_ms in (100..60_000).step_by(100) {
            let with_report =
                |meter| RelayRequest { interval: WITH_ROUND, report: report.clone(), ..request(meter, 0) };
            relay.take_requests((0..320).filter(|_| now_ms <= 10_000).map(with_report).collect());
            for (to, forward) in relay.forward(&town, now_ms) {
                let Recipient::Peer(key) = to else { continue };
                for serial in forward.groups.iter().filter_map(|it| it.serial) {
                    waits.entry(serial).or_default().push(now_ms - relay.groups[&serial].since_ms);
                }
                unconfirmed[counterpart(&town.committee, 0, key).unwrap().index()].push_back(forward.number);
            }
            for (peer, numbers) in (1..).zip(&mut unconfirmed) {
                let count = if peer <= 1 + slow_peers { numbers.len().min(1) } else { numbers.len() };
                numbers.drain(..count).for_each(|it| relay.take_received(town.link_key(peer), it, now_ms));
            }
        }
        assert!(waits.len() == 2_000 && waits.values().all(|it| it.len() == 6));
        waits.values().skip(1_000).filter(|it| it.iter().all(|&ms| ms < 1_500)).count()
    });
    assert!(two == 0 && three > 300, "{two} and {three} of the last thousand groups");
}

/// How a peer takes its forwards.
#[derive(Clone, Copy)]
enum Peer {
    Dead,
    /// It confirms each after so many milliseconds.
    Away(u64),
    /// It is a second away, and its stream stalls for two more now and then.
    Stuttering,
    /// It confirms nothing from the first second to the sixth, and otherwise all at once.
    Interrupted,
    /// It confirms one in every 200 ms, which is a third of what comes.
    Full,
}

/// What a relay did in 40 s.
#[derive(Default)]
struct Crowd {
    /// For each of the two rounds, the whole seconds at which it was crowded.
    seconds: [Vec<u64>; 2],
    /// The longest that a group had waited when it was sent to the last peer.
    waited_ms: u64,
    /// The groups that it was sent.
    sent: BTreeSet<u64>,
}

/// Reports come for so long, for the round of this index. The first round's cutoff is at `cutoff_ms`.
fn play_crowd(peers: [Peer; 6], burst_ms: u64, round: u64, cutoff_ms: u64) -> Crowd {
    let (town, mut crowd) = (Town::new(7), Crowd::default());
    let mut relay = Relay::new(town.link_key(1), 0, 0);
    let zero = town.committee.schedule().cutoff(WITH_ROUND) - cutoff_ms;
    let mut unconfirmed = vec![std::collections::VecDeque::new(); 7];
    let (interval, report) = (WITH_ROUND + round, Some((0, Bytes::from(vec![0; 300]))));
    for now_ms in (100..=40_000).step_by(100) {
        let meters = if peers.iter().any(|it| matches!(it, Peer::Full)) { 192 } else { 16 };
        let with_report = |meter| RelayRequest { interval, report: report.clone(), ..request(meter, 0) };
        relay.take_requests((0..meters).filter(|_| now_ms <= burst_ms).map(with_report).collect());
        for (to, forward) in relay.forward(&town, now_ms) {
            let Recipient::Peer(key) = to else { continue };
            let peer = counterpart(&town.committee, 0, key).unwrap();
            unconfirmed[peer.index()].push_back((now_ms, forward.number));
            for serial in forward.groups.iter().filter_map(|it| it.serial).filter(|_| peer == Operator(7)) {
                crowd.sent.insert(serial);
                crowd.waited_ms = crowd.waited_ms.max(now_ms - relay.groups[&serial].since_ms);
            }
        }
        for ((operator, peer), sent) in (2..).zip(peers).zip(&mut unconfirmed[1..]) {
            let count = match peer {
                Peer::Dead => 0,
                Peer::Away(ms) => sent.partition_point(|(at_ms, _)| at_ms + ms <= now_ms),
                Peer::Stuttering if now_ms % 10_000 < 7_000 => {
                    sent.partition_point(|it| it.0 + 1_000 <= now_ms)
                }
                Peer::Stuttering => sent.partition_point(|it| it.0 + 2_900 <= now_ms),
                Peer::Interrupted if (1_000..6_000).contains(&now_ms) => 0,
                Peer::Interrupted => sent.len(),
                Peer::Full => sent.len().min(usize::from(now_ms % 200 == 0)),
            };
            sent.drain(..count).for_each(|(_, it)| relay.take_received(town.link_key(operator), it, now_ms));
        }
        relay.respond(&town, now_ms, zero + now_ms);
        for (seconds, marks) in crowd.seconds.iter_mut().zip(&town.marks) {
            seconds.extend((marks.is_crowded() && now_ms % 1_000 == 0).then_some(now_ms / 1_000));
        }
    }
    crowd
}

#[test]
fn a_round_is_crowded_while_four_peers_are_behind_whatever_the_other_two_do() {
    use Peer::*;
    for other in [Dead, Away(0), Full] {
        let [seconds, later] = play_crowd([other, other, Full, Full, Full, Full], 1_200, 0, 60_000).seconds;
        assert!(seconds[0] <= 3 && seconds.len() <= 12 && later.is_empty(), "{seconds:?}");
    }
}

#[test]
fn a_crowded_relay_gives_up_forwards_that_are_too_late_and_its_round_then_stays_crowded() {
    let Crowd { seconds: [seconds, _], waited_ms, .. } = play_crowd([Peer::Full; 6], 10_000, 0, 60_000);
    assert!(seconds[0] <= 3 && seconds.iter().copied().eq(seconds[0]..=40), "{seconds:?}");
    assert!(waited_ms <= 4_500, "{waited_ms} ms");
}

#[test]
fn after_a_short_cut_nothing_is_given_up_and_the_round_soon_has_room_again() {
    let Crowd { seconds: [seconds, _], sent, .. } = play_crowd([Peer::Interrupted; 6], 10_000, 0, 60_000);
    assert!(seconds.iter().all(|&it| it < 15), "{seconds:?}");
    assert_eq!(sent.len(), 100);
}

#[test]
fn dead_distant_and_lying_peers_do_not_crowd_a_round_and_nor_does_a_partition() {
    use Peer::*;
    for peers in [
        [Dead, Dead, Away(1_200), Away(0), Away(0), Away(0)],
        [Full, Full, Away(1_200), Away(0), Away(0), Away(0)],
        [Full, Full, Full, Dead, Dead, Dead],
        [Stuttering; 6],
        [Dead; 6],
    ] {
        assert!(play_crowd(peers, 10_000, 0, 60_000).seconds.iter().all(Vec::is_empty));
    }
}

#[test]
fn a_round_that_is_crowded_at_its_cutoff_stays_so_and_a_later_round_s_crowding_marks_no_other() {
    assert_eq!(play_crowd([Peer::Full; 6], 1_200, 0, 3_000).seconds[0].last(), Some(&40));
    let [earlier, later] = play_crowd([Peer::Full; 6], 10_000, 1, 8_000).seconds;
    assert!(earlier.is_empty() && !later.is_empty());
}
