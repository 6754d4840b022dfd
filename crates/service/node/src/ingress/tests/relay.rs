//! What a stranger, a hacked meter and a lying peer can get from a relay, or keep from a meter.

use super::{OPEN, PAST, Rig, play};
use crate::ingress::{AnswerSink, Submission};
use crate::peers::{DropReason, Envelope};
use bytes::Bytes;
use gridsum_aggregator::relay::Word;
use gridsum_aggregator::relay::message::{Forward, Forwarded, ForwardedGroup, GroupSignature, RelayMessage};
use gridsum_aggregator::{Phase, Progress, Relaying};
use gridsum_crypto::dealing;
use gridsum_meter::exchange::Relayed;
use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::answer::{Answer, Group, Notice, Verdict};
use gridsum_protocol::crowding::{CROWDED_BACKLOG_S, CROWDED_WAIT_MS};
use gridsum_protocol::custody::PADDED_BYTES;
use gridsum_protocol::datagram::{Credential, HOLD_MS, Request, Response, Subject, poll_digest};
use gridsum_protocol::keys::Signature;
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, Operator, coap};
use rand::SeedableRng;

const METER: usize = 0;
const STRANGER: usize = 99;
const PEER: Operator = Operator(2);

impl Rig {
    /// A request to relay meter 0's report.
    fn relay(&self, interval: Interval, counter: u32) -> Vec<u8> {
        let (parcel, keys) = (self.meters[0].parcel(interval, 1).unwrap(), self.meters[0].ticket_keys());
        coap::observe(1, b"token", Request::envelope(&parcel, keys, Operator(1), counter))
    }

    /// The relay poll that meter 0 sends to this worker once the cutoff has passed.
    fn relay_poll(&self, interval: Interval) -> Vec<u8> {
        let (committee, meter) = (self.admission.seat.committee.clone(), &self.meters[0]);
        let (parcel, mut now) =
            (meter.parcel(interval, 1).unwrap(), committee.schedule().cutoff(interval) + 1);
        let mut exchange = Relayed::new(committee.into(), parcel, meter.ticket_keys(), *b"abcd", now, now);
        loop {
            match exchange.poll_transmit(now) {
                Some((Operator(1), datagram)) => return datagram,
                _ => now = exchange.poll_timeout().unwrap(),
            }
        }
    }

    /// The same as [`Self::relay`] or else a poll, asking for custody with the ticket for this counter.
    fn for_custody(&self, has_report: bool, counter: u32, ticketed: u32) -> Vec<u8> {
        let (parcel, keys) = (self.meters[0].parcel(OPEN, 1).unwrap(), self.meters[0].ticket_keys());
        let payload = match has_report {
            true => Request::envelope(&parcel, keys, Operator(1), counter),
            false => Request::relay_poll(
                (&parcel).into(),
                keys,
                Operator(1),
                counter,
                self.admission.seat.threshold(),
            ),
        };
        coap::observe_custody(1, b"token", payload, keys[0].custody_ticket(&parcel.id(), ticketed), 0)
    }

    /// Gives the round a backlog of ten seconds.
    fn fall_behind(&self) {
        self.fall_behind_in(Phase::Collecting);
    }

    fn fall_behind_in(&self, phase: Phase) {
        self.progress_to(phase, 2_000_000, 0);
    }

    fn progress_to(&self, phase: Phase, backlog: usize, time_of_day: u64) {
        let progress = Progress {
            is_restrained: false,
            impasse: None,
            phase,
            waiting_for: Default::default(),
            may_force: false,
            is_forced: false,
            backlog,
            unanswered: backlog,
            lane_entries: Vec::new(),
            counters: Default::default(),
        };
        self.admission.note_progress(&progress, 0, time_of_day, 8);
    }

    /// Relays three meters' reports. Every peer confirms the first at once, and the second as late as if its link were full.
    async fn become_crowded(&mut self) {
        for (meters, number, pause_ms) in [(4..5, 1, 0), (5..7, 2, 1_500)] {
            for meter in meters {
                let (parcel, keys) =
                    (self.meters[meter].parcel(OPEN, 1).unwrap(), self.meters[meter].ticket_keys());
                self.send(
                    meter,
                    &coap::observe(1, b"token", Request::envelope(&parcel, keys, Operator(1), 1)),
                    1,
                );
                self.wait(150).await;
            }
            self.wait(pause_ms).await;
            for peer in 2..=4 {
                let peer = self.admission.seat.committee.worker(Operator(peer), 0).unwrap().link_key;
                self.ingress.receive_relayed(peer, RelayMessage::Received(number)).await.unwrap();
            }
        }
        self.wait(600).await;
        drop((self.relay_messages(), self.arrivals()));
    }

    /// The notices that have been sent to an address, each with its wait.
    fn notices(&self, to: usize) -> Vec<(Notice, u16)> {
        let notice = |it| match it {
            Response::Notice { notice, wait_ms, .. } => (notice, wait_ms),
            other => panic!("{other:?}"),
        };
        self.responses(to).into_iter().map(notice).collect()
    }

    /// Takes what has been sent to a peer, and counts the members of its forwards.
    fn forwarded(&self) -> usize {
        let members = |message| match message {
            RelayMessage::Forward(forward) => forward.groups.iter().map(|group| group.tickets.len()).sum(),
            _ => 0,
        };
        self.relay_messages().into_iter().map(members).sum()
    }

    fn relay_messages(&self) -> Vec<RelayMessage> {
        let peer = self.admission.seat.committee.worker(PEER, 0).unwrap().link_key;
        let sent = std::mem::take(&mut *self.links.0.lock());
        let relayed = |(to, envelope)| match envelope {
            Envelope::Relay(message) if to == peer => Some(message),
            _ => None,
        };
        sent.into_iter().filter_map(relayed).collect()
    }
}

#[test]
fn replays_are_not_relayed_and_use_up_nothing_of_their_meters() {
    play(async |mut rig| {
        rig.send(METER, &rig.relay(OPEN, 1), 1);
        rig.send(STRANGER, &rig.relay(OPEN, 1), 10);
        rig.wait(200).await;
        assert_eq!(rig.forwarded(), 1);
        rig.send(METER, &rig.relay(OPEN, 2), 1);
        rig.wait(200).await;
        assert_eq!(rig.forwarded(), 1);
    });
}

#[test]
fn a_relayed_report_is_stored_and_forwarded_with_its_clue_and_a_peer_stores_whatever_clue_it_is_sent() {
    play(async |mut rig| {
        let (own, other) = (rig.report(0, OPEN), rig.report(1, OPEN));
        let clue = dealing::clues([&own.bytes()[..]].into_iter(), rig.admission.seat.threshold())[0];
        let [clued, misleading] = [&own, &other].map(|it| Bytes::from([&it.bytes()[..], &clue].concat()));
        rig.send(METER, &rig.relay(OPEN, 1), 1);
        rig.wait(200).await;
        let [RelayMessage::Forward(sent)] = &rig.relay_messages()[..] else { panic!("one forward") };
        assert!(sent.groups[0].members.iter().eq([Forwarded::Report(clued.clone())]));

        let ticket = rig.meters[1].ticket_keys()[0].short_ticket(&other.id());
        let groups = vec![ForwardedGroup::new(None, [(Forwarded::Report(misleading.clone()), ticket)])];
        let peer = rig.admission.seat.committee.worker(PEER, 0).unwrap().link_key;
        let forward = RelayMessage::Forward(Forward { number: 1, interval: OPEN, groups });
        rig.ingress.receive_relayed(peer, forward).await.unwrap();
        let stored =
            rig.admission.take().1.unpack().into_iter().filter_map(|it| Some((it.entry.id, it.report?)));
        assert!(stored.eq([(own.id(), clued), (other.id(), misleading)]));
    });
}

#[test]
fn in_a_backlog_a_repeated_request_is_relayed_only_once_its_report_is_certified() {
    play(async |mut rig| {
        rig.fall_behind();
        rig.send(METER, &rig.relay(OPEN, 1), 1);
        rig.wait(200).await;
        assert_eq!(rig.forwarded(), 1, "a new report is always relayed");
        rig.admission.take();
        rig.send(STRANGER, &rig.relay(OPEN, 2), 1);
        assert!(rig.arrivals().is_empty(), "the round is not troubled");
        rig.wait(HOLD_MS).await;
        assert_eq!(rig.forwarded(), 0);
        assert!(matches!(rig.responses(STRANGER)[..], [Response::Notice { notice: Notice::Pending, .. }]));

        rig.admission.relayed.note_certified(0);
        rig.send(METER, &rig.relay(OPEN, 3), 1);
        rig.wait(200).await;
        assert_eq!(rig.forwarded(), 1);
    });
}

/// Its peers have been down, so the backlog is theirs.
#[test]
fn a_stalled_round_with_nothing_to_check_relays_no_poll_until_it_could_be_answered() {
    for (phase, is_certified) in [(Phase::Settling, true), (Phase::Opening, false)] {
        play(async move |mut rig| {
            let late = rig.admission.cutoff + 2_000;
            rig.send(STRANGER, &rig.copy(&rig.report(0, OPEN), 1), 1);
            rig.progress_to(Phase::Settling, 0, late);
            rig.send_at(late, METER, &rig.for_custody(false, 2, 2), 1);
            rig.send_at(late + 500, STRANGER, &rig.relay(OPEN, 3), 1);
            rig.wait(5_000).await;
            assert_eq!(rig.forwarded(), 0);
            assert!(matches!(rig.responses(METER)[..], [Response::Notice { notice: Notice::Pending, .. }]));

            is_certified.then(|| rig.admission.relayed.note_certified(0));
            rig.progress_to(phase, 0, late);
            rig.wait(1_900).await;
            assert_eq!(rig.forwarded(), 1);
        });
    }
}

#[test]
fn only_the_meter_itself_can_ask_for_custody() {
    for ticketed in [1, 2] {
        play(async |mut rig| {
            rig.send(METER, &rig.for_custody(true, 1, ticketed), 1);
            rig.wait(200).await;
            let [RelayMessage::Forward(forward)] = &rig.relay_messages()[..] else { panic!("one forward") };
            assert_eq!(forward.groups[0].custody == 1, ticketed == 1);
        });
    }
}

#[test]
fn only_a_meter_that_will_wait_is_held_for_longer_and_only_on_a_busy_link() {
    // The link is idle; the meter may be on a mesh; it has probed; the cutoff is near; or none of these.
    for case in 0..5 {
        play(async move |mut rig| {
            rig.ingress.note_link_busy(case != 0);
            let (parcel, keys) = (rig.meters[0].parcel(OPEN, 1).unwrap(), rig.meters[0].ticket_keys());
            let (payload, ticket) =
                (Request::envelope(&parcel, keys, Operator(1), 2), keys[0].custody_ticket(&parcel.id(), 2));
            let bytes = if case == 1 { 0 } else { PADDED_BYTES };
            let envelope = coap::observe_custody(1, b"token", payload, ticket, bytes);
            rig.send(STRANGER, &rig.poll(&rig.report(0, OPEN), 1), usize::from(case == 2));
            rig.send_at(rig.admission.cutoff - if case == 3 { 11_000 } else { 13_000 }, METER, &envelope, 1);
            rig.wait(HOLD_MS).await;
            let early = rig.responses(METER).len();
            rig.wait(1_300).await;
            assert_eq!((early, rig.responses(METER).len()), if case < 4 { (1, 0) } else { (0, 1) }, "{case}");
        });
    }
}

#[test]
fn a_poll_for_custody_can_be_told_to_send_the_report_and_is_parked_in_a_backlog() {
    is_parked(false);
}

#[test]
fn so_is_an_envelope_whose_report_is_not_new() {
    is_parked(true);
}

fn is_parked(has_report: bool) {
    play(async move |mut rig| {
        rig.fall_behind();
        rig.send(METER, &rig.for_custody(false, 1, 1), 1);
        assert!(rig.admission.take().0[0].answers.send(vec![(0, Answer::Notice(Notice::Missing))]));
        rig.wait(300).await;
        assert!(matches!(rig.responses(METER)[..], [Response::Notice { notice: Notice::Missing, .. }]));

        rig.send(STRANGER, &rig.copy(&rig.report(0, OPEN), 2), 1);
        rig.send(METER, &rig.for_custody(has_report, 3, 3), 1);
        rig.wait(5_000).await;
        assert_eq!(rig.forwarded(), 0);
        rig.admission.relayed.note_certified(0);
        rig.wait(1_900).await;
        assert_eq!(rig.forwarded(), 1);
        assert!(matches!(rig.responses(METER)[..], [Response::Notice { notice: Notice::Pending, .. }]));
    });
}

#[test]
fn a_crowded_round_sheds_only_what_can_neither_count_nor_be_answered_and_a_flood_uses_nothing_up() {
    play(async |mut rig| {
        rig.fall_behind();
        rig.admission.is_crowded.store(true, std::sync::atomic::Ordering::Relaxed);
        let (report, late) = (rig.report(0, OPEN), rig.admission.cutoff + 1);
        rig.send(METER, &rig.for_custody(true, 1, 1), 1);
        rig.send(METER, &rig.poll(&report, 2), 1);
        rig.wait(HOLD_MS).await;
        assert_eq!((rig.forwarded(), rig.responses(METER).len()), (1, 2), "a report and a probe are served");
        rig.admission.take();

        rig.send(METER, &rig.for_custody(false, 3, 3), 1);
        for datagram in [rig.for_custody(false, 4, 4), rig.relay(OPEN, 4), rig.poll(&report, 4)] {
            rig.send_at(late, STRANGER, &datagram, 10_000);
        }
        rig.admission.relayed.note_certified(0);
        rig.wait(2_000).await;
        assert_eq!((rig.responses(METER), rig.responses(STRANGER)), (vec![], vec![]));
        assert!(rig.arrivals().is_empty());

        rig.send_at(late, METER, &rig.for_custody(false, 4, 4), 1);
        rig.wait(200).await;
        assert!(matches!(rig.submissions()[..], [Submission { answers: AnswerSink::Forward(..), .. }]));

        let mut asks = |phase, counter| {
            rig.fall_behind_in(phase);
            rig.admission.take();
            rig.send_at(late, METER, &rig.copy(&rig.report(1, OPEN), counter), 1);
            rig.arrivals().len()
        };
        assert_eq!(
            [asks(Phase::Judging, 1), asks(Phase::Done, 2)],
            [0, 1],
            "a late meter is told from the list"
        );
    });
}

#[test]
fn a_tag_waits_for_the_rounds_word_and_states_the_backlog() {
    play(async |rig| {
        let (key, report) = (rig.meters[0].ticket_keys()[0], rig.report(0, OPEN));
        let members = [Default::default(), key.short_ticket(&report.id())].into_iter().zip([1, 0]);
        let members =
            members.map(|(ticket, it)| (Forwarded::Report(rig.report(it, OPEN).bytes().clone()), ticket));
        let groups = vec![ForwardedGroup { custody: u32::MAX, ..ForwardedGroup::new(Some(9), members) }];
        let peer = rig.admission.seat.committee.worker(PEER, 0).unwrap().link_key;
        rig.fall_behind();
        let forward = RelayMessage::Forward(Forward { number: 1, interval: OPEN, groups });
        rig.ingress.receive_relayed(peer, forward).await.unwrap();
        rig.wait(1_000).await;
        assert!(matches!(rig.relay_messages()[..], [RelayMessage::Received(_)]));

        let [asked] = &rig.submissions()[..] else { panic!("one submission") };
        assert!(asked.arrivals.iter().map(|it| (it.asker.position(), it.wants_custody)).eq([(1, true)]));
        asked.answers.confirm_custody(&[0, 1]);
        rig.wait(100).await;
        let [RelayMessage::Custody(groups)] = &rig.relay_messages()[..] else { panic!("one message") };
        assert_eq!((groups[0].serial, groups[0].members), (9, 0b10));
        let outlook = groups[0].tags[0].verify(&key, &report.id()).unwrap();
        assert_eq!((outlook.backlog_s, outlook.is_announced, outlook.is_handed_over), (10, false, false));
    });
}

#[test]
fn the_backlog_that_a_tag_states_includes_the_receipts_that_wait_for_the_link() {
    play(async |rig| {
        rig.fall_behind();
        rig.ingress.note_sending_backlog(3_000);
        assert_eq!(rig.ingress.outlook(OPEN).backlog_s, 13);
    });
}

#[test]
fn a_crowded_worker_says_so_at_once_stores_the_copy_and_relays_no_question_about_it() {
    play(async |mut rig| {
        rig.become_crowded().await;
        assert_eq!(rig.ingress.outlook(OPEN).backlog_s, CROWDED_BACKLOG_S);
        let report = rig.report(0, OPEN);
        for (datagram, notice) in [
            (rig.poll(&report, 1), Notice::Missing),
            (rig.copy(&report, 2), Notice::Pending),
            (rig.relay(OPEN, 3), Notice::Pending),
        ] {
            rig.send(METER, &datagram, 1);
            rig.wait(300).await;
            assert_eq!(rig.notices(METER), [(notice, CROWDED_WAIT_MS)]);
        }
        let [stored] = &rig.arrivals()[..] else { panic!("one arrival") };
        assert!(stored.on_time && stored.report.as_ref() == Some(report.bytes()));
        let asks = |it: &RelayMessage| match it {
            RelayMessage::Forward(it) => it.groups.iter().any(|group| group.serial > Some(2)),
            _ => false,
        };
        assert!(!rig.relay_messages().iter().any(asks));
    });
}

#[test]
fn it_still_forwards_a_new_report_and_says_the_word_when_no_receipt_comes() {
    play(async |mut rig| {
        rig.become_crowded().await;
        rig.send(METER, &rig.relay(OPEN, 1), 1);
        rig.wait(HOLD_MS).await;
        assert!(rig.forwarded() >= 1);
        assert_eq!(rig.notices(METER), [(Notice::Pending, CROWDED_WAIT_MS)]);
    });
}

#[test]
fn it_answers_as_usual_about_a_report_that_is_certified_and_about_any_once_it_has_its_list() {
    play(async |mut rig| {
        rig.become_crowded().await;
        rig.admission.relayed.note_certified(0);
        for meter in [0, 1] {
            rig.send(meter, &rig.poll(&rig.report(meter, OPEN), 1), 1);
            let [asked] = &rig.submissions()[..] else { panic!("the round is asked") };
            asked.answers.send(vec![(0, Answer::Verdict(Verdict::Saved))]);
            rig.wait(100).await;
            assert!(matches!(rig.responses(meter)[..], [Response::Verdict(_)]));
            assert!(rig.admission.relayed.is_crowded());
            rig.progress_to(Phase::Opening, 0, 0);
        }
    });
}

#[test]
fn after_the_cutoff_it_tells_a_probe_to_wait_for_the_list_but_still_gives_a_poll_its_ack() {
    play(async |mut rig| {
        rig.become_crowded().await;
        rig.admission.relayed.note_certified(0);
        let (report, late) = (rig.report(0, OPEN), rig.admission.cutoff + 1);
        let Request::Poll(credential, subject) = coap::read_request(&rig.poll(&report, 1)).unwrap().1 else {
            panic!()
        };
        rig.send_at(late, METER, &coap::observe(1, b"token", Request::probe(credential, subject)), 1);
        rig.wait(100).await;
        assert_eq!((rig.notices(METER), rig.arrivals().len()), (vec![(Notice::Pending, CROWDED_WAIT_MS)], 0));
        rig.send_at(late + 1_000, METER, &rig.poll(&report, 2), 1);
        assert_eq!(rig.arrivals().len(), 1, "the round is asked");
    });
}

#[test]
fn no_true_backlog_or_wait_is_stated_as_the_word() {
    play(async |rig| {
        rig.ingress.note_sending_backlog(1_000 * u64::from(CROWDED_BACKLOG_S));
        assert_eq!(rig.ingress.outlook(OPEN).backlog_s, CROWDED_BACKLOG_S + 1);
        assert_eq!(Word::from(Notice::Missing).wait_ms(CROWDED_WAIT_MS), CROWDED_WAIT_MS + 1);
    });
}

#[test]
fn a_report_whose_round_has_failed_is_not_said_to_be_held_by_any_route() {
    play(async |mut rig| {
        let [_, direct, uploaded] = [0, 1, 2].map(|meter| rig.report(meter, OPEN));
        rig.send(0, &rig.relay(OPEN, 1), 1);
        rig.send(1, &rig.copy(&direct, 1), 1);
        let mut reply = rig.ingress.upload(0, rig.ingress.stamp(), rig.upload(&[uploaded])).await;
        rig.open.send_modify(|rounds| rounds.clear());
        drop(rig.submissions());
        rig.wait(HOLD_MS).await;
        for meter in [0, 1] {
            let told = rig.responses(meter);
            assert!(matches!(told[..], [Response::Notice { notice: Notice::Busy, .. }]), "{told:?}");
        }
        let busy = gridsum_protocol::answer::FrameBody::Notice(Notice::Busy);
        assert_eq!(reply.next().await.unwrap()[0].body, busy);
    });
}

#[test]
fn a_request_that_is_not_relayed_is_still_answered() {
    play(async |mut rig| {
        // The stranger's copies overtake each of the meter's requests.
        for counter in 1..=5 {
            rig.send(STRANGER, &rig.relay(OPEN, counter), 2);
            rig.send(METER, &rig.relay(OPEN, counter), 1);
            rig.wait(HOLD_MS).await;
            assert!(matches!(rig.responses(METER)[..], [Response::Notice { notice: Notice::Pending, .. }]));
        }
    });
}

#[test]
fn a_ticket_is_good_for_no_other_interval_or_kind_of_request_than_its_own() {
    play(async |mut rig| {
        let (old, new) = (rig.meters[0].parcel(PAST, 1).unwrap(), rig.meters[0].parcel(OPEN, 1).unwrap());
        let credential = |datagram: Vec<u8>| match coap::read_request(&datagram).unwrap().1 {
            Request::Relay(relay) => relay.credential,
            Request::Report(credential, _) | Request::Poll(credential, _) => credential,
            _ => unreachable!(),
        };
        let (threshold, moved) =
            (rig.admission.seat.threshold(), Subject { interval: OPEN, ..(&old).into() });
        let relay_poll = |subject, credential: Credential| {
            let mut poll =
                Request::relay_poll(subject, rig.meters[0].ticket_keys(), Operator(1), 0, threshold);
            poll[2..14].copy_from_slice(&gridsum_protocol::wire::encode(&credential));
            poll
        };
        let forgeries = [
            relay_poll(moved, credential(rig.relay_poll(PAST))),
            Request::poll(credential(rig.poll(&rig.report(0, PAST), u32::MAX)), moved),
            Request::poll(credential(rig.copy(&rig.report(0, OPEN), 1)), (&new).into()),
            relay_poll((&new).into(), credential(rig.relay(OPEN, 1))),
        ];
        for forgery in forgeries {
            rig.send(STRANGER, &coap::observe(1, b"token", forgery), 1);
            rig.wait(HOLD_MS).await;
            assert_eq!(rig.responses(STRANGER), [Response::Hint { notice: Notice::BadTicket, wait_ms: 0 }]);
        }
        rig.send(METER, &rig.relay_poll(OPEN), 1);
        assert_eq!(rig.arrivals().len(), 1, "the meter's own poll is taken");
    });
}

#[test]
fn a_peer_cannot_make_a_worker_read_its_lists_and_a_late_meter_still_gets_a_verdict() {
    play(async |mut rig| {
        let question = (Forwarded::Question(0, rig.report(0, PAST).id()), Default::default());
        let groups = vec![ForwardedGroup::new(Some(0), vec![question])];
        let liar = rig.admission.seat.committee.worker(PEER, 0).unwrap().link_key;
        rig.send(METER, &rig.relay_poll(PAST), 1);
        for number in 0..2_000 {
            let forward = Forward { number, interval: PAST, groups: groups.clone() };
            rig.ingress.receive_relayed(liar, RelayMessage::Forward(forward)).await.unwrap();
        }
        rig.wait(HOLD_MS).await;
        let messages = rig.relay_messages();
        assert!(messages.len() == 2_000 && messages.iter().all(|it| matches!(it, RelayMessage::Received(_))));
        assert!(matches!(&rig.responses(METER)[..], [Response::Verdict(it)] if it.verdict == Verdict::Saved));
    });
}

#[test]
fn a_round_is_told_when_a_liars_copy_keeps_a_report_out_of_the_forwards() {
    play(async |mut rig| {
        rig.send(METER, &rig.relay(OPEN, 1), 1);
        let parcel = rig.meters[0].parcel(OPEN, 1).unwrap();
        let copy = (
            Forwarded::Report(parcel.report().clone()),
            rig.meters[0].ticket_keys()[0].short_ticket(&parcel.id()),
        );
        let groups = vec![ForwardedGroup::new(None, vec![copy; 2])];
        let forward = RelayMessage::Forward(Forward { number: 1, interval: OPEN, groups });
        let liar = rig.admission.seat.committee.worker(Operator(3), 0).unwrap().link_key;
        rig.ingress.receive_relayed(liar, forward).await.unwrap();
        let told = Vec::from_iter(rig.arrivals().iter().map(|arrival| arrival.relaying));
        assert_eq!(told, [Some(Relaying::Begun), Some(Relaying::Overtaken)]);

        rig.wait(200).await;
        let [RelayMessage::Forward(forward)] = &rig.relay_messages()[..] else { panic!("one forward") };
        assert!(matches!(Vec::from_iter(forward.groups[0].members.iter())[..], [Forwarded::Question(..)]));
    });
}

#[test]
fn a_meter_of_another_class_is_refused_under_its_key_and_not_left_to_be_told_late() {
    play(async |mut rig| {
        let secret = MeterSecret::random(&mut rand::rngs::StdRng::seed_from_u64(1));
        let recipient = Recipient::new(rig.admission.seat.committee.terms()).unwrap();
        rig.meters[0] = Dealer::new(0, Class::Industrial, secret, &recipient);
        let (report, key) = (rig.report(0, OPEN), rig.meters[0].ticket_keys()[0]);
        let (notice, wait_ms) = (Notice::WrongClass, 0);
        for datagram in [rig.relay(OPEN, 1), rig.copy(&report, 1)] {
            rig.send(METER, &datagram, 1);
            rig.wait(HOLD_MS).await;
            let tag = key.notice_tag(&report.id(), 1, notice, wait_ms);
            assert_eq!(rig.responses(METER), [Response::Notice { notice, wait_ms, tag }]);
        }
        let ticketless =
            Request::report(Credential { counter: 1, ticket: Default::default() }, report.bytes());
        rig.send(STRANGER, &coap::observe(1, b"token", ticketless), 1);
        rig.wait(HOLD_MS).await;
        assert_eq!(rig.responses(STRANGER), [Response::Hint { notice, wait_ms }]);
        assert!(rig.arrivals().is_empty());
    });
}

#[test]
fn a_relay_tells_its_meter_that_the_report_is_not_signed_with_the_enrolled_key() {
    play(async |mut rig| {
        rig.send(METER, &rig.relay(OPEN, 1), 1);
        rig.wait(200).await;
        let submissions = rig.submissions();
        assert!(!submissions.is_empty());
        for submission in submissions {
            let _ = submission.answers.send(vec![(0, Answer::Notice(Notice::BadSignature))]);
        }
        rig.wait(2 * HOLD_MS).await;
        let told = rig.responses(METER);
        assert!(!told.is_empty());
        let is_told = matches!(told.last(), Some(Response::Notice { notice: Notice::BadSignature, .. }));
        assert!(is_told, "{told:?}");
    });
}

/// The second try stands for the lucky one of four thousand million.
#[test]
fn a_peer_that_guesses_at_short_tickets_cannot_take_a_meter_s_place() {
    play(async |rig| {
        let mut taken = Vec::new();
        for (peer, meter, is_right) in [(2, 0, false), (2, 0, true), (2, 1, true), (3, 0, true)] {
            let report = rig.report(meter, OPEN);
            let mut ticket = rig.meters[meter].ticket_keys()[0].short_ticket(&report.id());
            ticket.0[3] ^= u8::from(!is_right);
            let members = vec![(Forwarded::Report(report.bytes().clone()), ticket)];
            let groups = vec![ForwardedGroup::new(None, members)];
            let forward = RelayMessage::Forward(Forward { number: 1, interval: OPEN, groups });
            let peer = rig.admission.seat.committee.worker(Operator(peer), 0).unwrap().link_key;
            rig.ingress.receive_relayed(peer, forward).await.unwrap();
            taken.push(rig.arrivals().iter().any(|arrival| arrival.report.is_some()));
        }
        assert_eq!(taken, [false, false, true, true]);
    });
}

#[test]
fn a_forged_verdict_is_counted_alone() {
    play(async |mut rig| {
        rig.send(METER, &rig.relay(OPEN, 1), 1);
        rig.wait(200).await;
        let (root, verdict) = (Group::leaf(0, &rig.report(0, OPEN).id()), Verdict::Saved);
        let (signature, tags) = (Signature([0; 64]), Vec::new());
        let forged = GroupSignature {
            serial: 0,
            interval: OPEN,
            count: 1,
            root,
            verdict,
            members: 1,
            signature,
            tags,
        };
        for peer in [2, 3, 4, 4] {
            let peer = rig.admission.seat.committee.worker(Operator(peer), 0).unwrap().link_key;
            rig.ingress.receive_relayed(peer, RelayMessage::Verdicts(vec![forged.clone()])).await.unwrap();
        }
        rig.wait(100).await;
        let counts = DropReason::ALL.map(|(reason, _)| rig.worker.metrics().drops(reason));
        assert_eq!(
            counts,
            DropReason::ALL.map(|(it, _)| if it == DropReason::ForgedVerdict { 3 } else { 0 })
        );
        assert_eq!(rig.responses(METER), []);
    });
}

#[test]
fn a_tag_leaves_only_with_an_ack_of_a_member_that_wants_a_note() {
    play(async |rig| {
        let subjects =
            [0, 1, 2, 3].map(|meter| (rig.meters[meter].ticket_keys()[0], rig.report(meter, OPEN).id()));
        let members = subjects
            .iter()
            .zip(0..)
            .map(|((key, id), meter)| (Forwarded::Question(meter, *id), key.short_ticket(id)));
        let unasked = ForwardedGroup::new(None, members.clone().skip(1));
        let groups = vec![unasked, ForwardedGroup { notes: !1, ..ForwardedGroup::new(Some(0), members) }];
        let peer = rig.admission.seat.committee.worker(PEER, 0).unwrap().link_key;
        let forward = RelayMessage::Forward(Forward { number: 1, interval: OPEN, groups });
        rig.ingress.receive_relayed(peer, forward).await.unwrap();
        let answers = [(0, Verdict::Saved), (1, Verdict::Invalid), (3, Verdict::Saved)];
        assert!(
            rig.admission.take().0[0].answers.send(answers.map(|(at, it)| (at, Answer::Verdict(it))).into())
        );
        rig.wait(100).await;
        let [_, RelayMessage::Verdicts(signed)] = &rig.relay_messages()[..] else { panic!("one message") };
        let told = Vec::from_iter(signed.iter().map(|it| (it.members, it.tags.clone())));
        assert_eq!(told, [(0b1001, vec![subjects[3].0.saved_tag(&subjects[3].1)]), (0b10, vec![])]);
    });
}

#[test]
fn a_relay_is_told_that_a_report_is_held_only_in_a_stall_and_if_it_has_come_with_a_good_ticket() {
    play(async |mut rig| {
        let [wanted, asked_about, forged, unwanted] =
            [0, 1, 2, 3].map(|meter| (rig.meters[meter].ticket_keys()[0], rig.report(meter, OPEN)));
        let members = [
            (Forwarded::Question(1, asked_about.1.id()), asked_about.0.short_ticket(&asked_about.1.id())),
            (Forwarded::Report(wanted.1.bytes().clone()), wanted.0.short_ticket(&wanted.1.id())),
            (Forwarded::Report(forged.1.bytes().clone()), Default::default()),
            (Forwarded::Report(unwanted.1.bytes().clone()), unwanted.0.short_ticket(&unwanted.1.id())),
        ];
        let groups = vec![ForwardedGroup { notes: 0b111, ..ForwardedGroup::new(Some(9), members) }];
        let peer = rig.admission.seat.committee.worker(PEER, 0).unwrap().link_key;
        let forward = RelayMessage::Forward(Forward { number: 1, interval: OPEN, groups });
        rig.ingress.receive_relayed(peer, forward.clone()).await.unwrap();
        rig.wait(100).await;
        assert!(matches!(rig.relay_messages()[..], [RelayMessage::Received(_)]), "it is not stalled");

        rig.send(METER, &rig.relay(OPEN, 1), 1);
        rig.wait(3_500).await;
        assert!(rig.forwarded() > 0);
        rig.ingress.receive_relayed(peer, forward).await.unwrap();
        rig.wait(100).await;
        let [RelayMessage::Held(held), _] = &rig.relay_messages()[..] else { panic!("two messages") };
        let told = Vec::from_iter(held.iter().map(|it| (it.serial, it.position, it.tag)));
        assert_eq!(told, [(9, 1, wanted.0.held_tag(&wanted.1.id()))]);
    });
}

#[test]
fn a_probe_is_told_how_far_forwards_lag_and_a_padded_poll_is_not() {
    play(async |mut rig| {
        rig.send(METER, &rig.relay(OPEN, 1), 1);
        rig.wait(5_000).await;
        rig.admission.take();
        let mut waits = Vec::new();
        for (meter, length) in [(1, 100), (2, usize::MAX)] {
            let mut poll = rig.poll(&rig.report(meter, OPEN), 1);
            poll.truncate(length);
            rig.send(meter, &poll, 1);
            assert!(rig.admission.take().0[0].answers.send(vec![(0, Answer::Notice(Notice::Missing))]));
            rig.wait(100).await;
            let [Response::Notice { wait_ms, .. }] = rig.responses(meter)[..] else { panic!("one notice") };
            waits.push((wait_ms + 500) / 1000);
        }
        assert_eq!(waits, [5, 0]);
    });
}

#[test]
fn a_short_probe_gets_a_notice_that_is_good_only_for_its_interval() {
    play(async |mut rig| {
        let [subject, other] = [OPEN, PAST].map(|it| Subject::from(&rig.report(METER, it)).without_id());
        let key = rig.meters[METER].ticket_keys()[0];
        let credential = Credential { counter: 1, ticket: key.ticket(&poll_digest(OPEN, &subject.id), 1) };
        rig.send(METER, &coap::observe(1, b"token", Request::short_probe(credential, subject)), 1);
        assert!(rig.admission.take().0[0].answers.send(vec![(0, Answer::Notice(Notice::Missing))]));
        rig.wait(100).await;
        let [Response::Notice { tag, .. }] = rig.responses(METER)[..] else { panic!("one notice") };
        let is_good = [subject, other].map(|it| tag == key.notice_tag(&it.id, 1, Notice::Missing, 0));
        assert_eq!(is_good, [true, false]);
    });
}

#[test]
fn a_probe_whose_verdict_is_ready_is_told_to_wait_for_no_time() {
    play(async |mut rig| {
        let mut probe = rig.poll(&rig.report(METER, OPEN), 1);
        probe.truncate(80);
        rig.send(METER, &probe, 1);
        assert!(rig.admission.take().0[0].answers.send(vec![(0, Answer::Verdict(Verdict::Saved))]));
        rig.wait(100).await;
        let responses = rig.responses(METER);
        assert!(
            matches!(responses[..], [Response::Notice { notice: Notice::Pending, wait_ms: 0, .. }]),
            "{responses:?}"
        );
    });
}

#[test]
fn each_member_of_a_forward_stands_by_its_own_ticket_and_one_wrong_try_ends_the_tries_within_it() {
    play(async |rig| {
        let peer = rig.admission.seat.committee.worker(PEER, 0).unwrap().link_key;
        let member = |meter: usize, ticketer: usize| {
            let report = rig.report(meter, OPEN);
            let ticket = rig.meters[ticketer].ticket_keys()[0].short_ticket(&report.id());
            (Forwarded::Report(report.bytes().clone()), ticket)
        };
        let stranger = (Forwarded::Question(999, Default::default()), Default::default());
        let question = (Forwarded::Question(2, rig.report(2, OPEN).id()), member(2, 2).1);
        let groups = vec![
            ForwardedGroup::new(None, [member(0, 0), member(1, 0)]),
            ForwardedGroup::new(Some(0), [stranger, question, member(3, 3), member(1, 1)]),
            ForwardedGroup::new(Some(1), [member(4, 5), member(5, 5)]),
        ];
        let forward = |groups| RelayMessage::Forward(Forward { number: 1, interval: OPEN, groups });
        for tickets in [1, 3] {
            let mut groups = groups.clone();
            groups[2].tickets.resize(tickets, Default::default());
            assert_eq!(
                rig.ingress.receive_relayed(peer, forward(groups)).await,
                Err(DropReason::MalformedRelay)
            );
        }
        rig.ingress.receive_relayed(peer, forward(groups)).await.unwrap();
        let taken =
            rig.arrivals().into_iter().map(|it| (it.entry.slot, it.asker.position(), it.report.is_some()));
        assert_eq!(Vec::from_iter(taken), [(2, 1, false), (3, 2, true), (5, 33, true), (0, 0, true)]);
    });
}
