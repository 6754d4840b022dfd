//! How long the datagrams are. A response that outgrew its request would never be sent.

use crate::network::Link;
use crate::servers::{CLOSE, END, Servers, World};
use gridsum_meter::Tracker;
use gridsum_protocol::answer::{Frame, FrameBody, GROUP_REPORTS, Notice, Verdict};
use gridsum_protocol::datagram::{Credential, DATAGRAM_BYTES_MAX, Request, Response, relay_group_reports};
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::roster::Class;
use gridsum_protocol::ticket::Ticket;
use gridsum_protocol::{Operator, coap};

#[test]
fn every_response_fits_every_request_that_can_draw_it() {
    let kinds = [4, 7, 10].into_iter().flat_map(|size| [(size, Class::Household), (size, Class::Industrial)]);
    for world in kinds.map(|(size, class)| World::with(size, class)) {
        let (credential, notice) =
            (Credential { counter: 1, ticket: Ticket::default() }, Notice::WrongWorker(63));
        let hint = Response::Hint { notice, wait_ms: 0 };
        let from_operator = [
            Response::Verdict(world.verdict(Operator(1), Verdict::Saved, world.subject())),
            Response::Notice { notice, wait_ms: 0, tag: Ticket::default() },
            hint.clone(),
        ];
        // A parcel that has no room for its rejection gets a hint, and the poll that follows has room.
        let from_gateway =
            [world.answer(Verdict::Saved, GROUP_REPORTS), hint, longest_rejection(&world).into()];
        let (keys, threshold) = (world.dealer.ticket_keys(), world.committee.threshold());
        let mut rejection = world.receipt(Verdict::Late, threshold.witnesses() as u8, world.subject());
        rejection.placements[0].path.truncate(relay_group_reports(threshold).ilog2() as usize);
        let from_relay = [world.answer(Verdict::Saved, relay_group_reports(threshold)), rejection.into()];
        for (payload, responses) in [
            (Request::report(credential, world.parcel.report()), &from_operator[..]),
            (Request::poll(credential, world.subject()), &from_operator),
            (Request::parcel(&world.parcel), &from_gateway[..2]),
            (Request::relay_poll(world.subject(), keys, Operator(1), 1, threshold), &from_relay),
            (Request::parcel_poll(&world.parcel.digest(), world.committee.threshold()), &from_gateway),
        ] {
            for token in [&[][..], &[0; 8]] {
                let request = coap::request(0, token, payload.clone());
                let (caller, _) = coap::read_request(&request).unwrap();
                assert!(request.len() <= DATAGRAM_BYTES_MAX);
                assert!(
                    responses.iter().all(|it| caller.respond(it).is_some_and(|it| it.len() <= request.len()))
                );
            }
        }
    }
}

/// Gives a gateway's tracker every mix of verdicts, as far as it listens.
fn longest_rejection(world: &World) -> Receipt {
    const VERDICTS: [Verdict; 4] = [Verdict::Saved, Verdict::Late, Verdict::Conflict, Verdict::Invalid];
    let threshold = world.committee.threshold();
    let reports = [(world.parcel.meter(), world.parcel.id()); GROUP_REPORTS];
    let receipts = (0..=threshold.faults()).flat_map(|acks| (1..=3).map(move |reasons| (acks, reasons)));
    let receipts = receipts.map(|(acks, reasons)| {
        let mut tracker = Tracker::new(world.committee.clone(), 1, &reports);
        for operator in threshold.operators() {
            let Some(mut attempt) = tracker.attempt(operator) else { break };
            let verdict = VERDICTS[if operator.index() < acks { 0 } else { 1 + operator.index() % reasons }];
            let body =
                FrameBody::Verdict(verdict, world.verdict(operator, verdict, world.subject()).signature);
            let mut response = Vec::new();
            Frame { group: 0, members: u32::MAX, body }.write(&mut response);
            tracker.handle_response(&mut attempt, &response, 0).unwrap();
        }
        tracker.poll_finished()[0].1.receipt().unwrap()
    });
    let longest = receipts.max_by_key(|receipt| receipt.placements[0].verdicts.len()).unwrap();
    assert_eq!(
        (longest.placements[0].verdicts.len(), longest.placements[0].path.len()),
        (threshold.quorum(), 5)
    );
    longest
}

/// Both ways, with IPv4's and UDP's headers. `docs/meters.md` gives these figures.
#[test]
fn a_household_s_link_carries_these_bytes_for_a_reading() {
    let world = World::new(7);
    let bytes = [300, 10_000].map(|ack_ms| {
        let (mut operators, mut gateway) = (Servers::new(&world, ack_ms), Servers::new(&world, ack_ms));
        let direct =
            Link::GOOD.run(&mut world.direct(CLOSE), CLOSE..END, |to, now, it| operators.serve(to, now, it));
        let relayed = Link::GOOD
            .run(&mut world.via_gateway(CLOSE), CLOSE..END, |to, now, it| gateway.serve(to, now, it));
        [direct.bytes, relayed.bytes]
    });
    assert_eq!(bytes, [[4_732, 839], [6_236, 1_501]]);
}
