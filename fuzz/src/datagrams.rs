//! What anyone can send over UDP: requests to a server, and responses to a meter.

use crate::seed;
use crate::world::FOUR;
use bytes::Bytes;
use gridsum_meter::exchange::{Direct, Relayed, Token, ViaGateway};
use gridsum_protocol::answer::{Group, Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::custody::{CustodyNote, CustodyTag, Outlook};
use gridsum_protocol::datagram::{Credential, GroupVerdict, Relay, Request, Response};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::receipt::{JoinedAcks, Receipt};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::signed_time::{JoinedTimes, Nonces, SignedTime};
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Operator, OperatorSet, Threshold, coap, mailbox, wire};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use std::sync::{Arc, LazyLock};

/// Its cutoff leaves time for relays, which that of [`FOUR`] does not.
static REHEARSAL: LazyLock<Rehearsal> = LazyLock::new(|| {
    let (threshold, mut rng) = (Threshold::new(4).unwrap(), ChaCha20Rng::seed_from_u64(0));
    Rehearsal::new(threshold, 1, Hash::default(), |_, _| Default::default(), &mut rng)
});
static COMMITTEE: LazyLock<Arc<Committee>> = LazyLock::new(|| REHEARSAL.sign().unwrap().into());

const TOKEN: Token = *b"fuzz";
const HINT: Response = Response::Hint { notice: Notice::Pending, wait_ms: 500 };
const TIME_MS: u64 = 7;
const OUTLOOK: Outlook = Outlook { backlog_s: 9, second: 5, is_announced: true, is_handed_over: false };

pub fn run(input: &[u8]) {
    let Some((decoder, bytes)) = input.split_first() else { return };
    match decoder % 6 {
        0 => {
            let response =
                coap::read_request(bytes).map_or_else(|it| it, |(caller, _)| caller.respond(&HINT));
            let Some(response) = response else { return };
            assert!(response.len() <= bytes.len());
            assert!(
                matches!(coap::read_request(&response), Err(None)),
                "two servers would answer each other"
            );
        }
        1 => {
            let (mut direct, mut via_gateway) = exchanges();
            while direct.poll_transmit(0).is_some() || via_gateway.poll_transmit(0).is_some() {}
            let _ = (coap::token(bytes), coap::message_id(bytes));
            direct.handle(1, bytes);
            via_gateway.handle(1, bytes);
            let is_proven = direct.receipt().is_some_and(|it| it.verify(&COMMITTEE) == Ok(Verdict::Saved));
            assert!(is_proven || direct.poll_timeout().is_some(), "less than a receipt ended an exchange");
            assert!(via_gateway.outcome().is_none_or(|(verdict, _)| *verdict == Verdict::Saved));
        }
        2 => {
            let mut relayed = relayed();
            relayed.poll_transmit(0);
            relayed.handle(1, bytes);
            // Only a whole receipt ends it, and anything else leaves the next relay to be asked in time.
            let is_saved = relayed.direct().outcome() == Some(Verdict::Saved);
            let cutoff = COMMITTEE.schedule().cutoff(0);
            assert!(is_saved || relayed.poll_timeout().is_some_and(|due| due < cutoff));
        }
        4 => {
            let datagrams = Vec::from_iter(mailbox::datagrams(bytes));
            assert!(datagrams.len() <= mailbox::DATAGRAMS_MAX);
            assert!(datagrams.iter().all(|it| it.len() + 2 <= mailbox::PART_BYTES_MAX));
            assert_eq!(Vec::from_iter(mailbox::datagrams(&packed(&datagrams))), datagrams);
            datagrams.iter().for_each(|datagram| run(&seed(0, datagram)));
        }
        // Whatever verifies must be what the seeds' operators signed.
        5 => match wire::decode(bytes) {
            Ok(Response::JoinedTimes(joined)) if joined.verify(&COMMITTEE) => {
                assert!((0..).map_while(|index| joined.get(index)).all(|it| it.1 == TIME_MS))
            }
            Ok(Response::FreshTimes(fresh)) => {
                let Some(root) = fresh.root(&Hash::default()) else { return };
                for time in fresh.times.iter().map(|it| it.expand(&COMMITTEE)) {
                    assert!(time.verify_with(&COMMITTEE, Some(&root)).is_none() || time.time_ms == TIME_MS);
                }
            }
            Ok(Response::Custody(note)) => {
                assert!(
                    note.tags().filter_map(|it| it.1.verify(&key(), &parcel().id())).all(|it| it == OUTLOOK)
                )
            }
            _ => {}
        },
        _ => {
            let Ok(parcel) = Parcel::decode(&Bytes::copy_from_slice(bytes)) else { return };
            assert_eq!(parcel.encode(), bytes);
            let _ = (parcel.digest(), COMMITTEE.threshold().operators().map(|it| parcel.ticket(it)).count());
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (parcel, (mut direct, mut via_gateway)) = (parcel(), exchanges());
    let (to_operator, to_gateway) =
        (direct.poll_transmit(0).unwrap().1, via_gateway.poll_transmit(0).unwrap());
    let (caller, Request::Report(Credential { counter, ticket }, _)) =
        coap::read_request(&to_operator).unwrap()
    else {
        unreachable!("the first datagram carries the report")
    };
    let (committee, leaves) = (COMMITTEE.fingerprint(), [Group::leaf(parcel.meter(), &parcel.id()); 5]);
    let acks =
        REHEARSAL.operators.iter().zip(COMMITTEE.threshold().operators()).map(|(secrets, operator)| {
            let sign = |digest: &Hash| secrets.signing.sign(digest);
            (GroupVerdict::sign(&committee, 0, Verdict::Saved, &leaves, sign).next().unwrap(), operator)
        });
    let placements = acks.clone().take(3).map(|(ack, operator)| ack.into_placement(operator)).collect();
    let receipt = Receipt {
        epoch: 0,
        meter: parcel.meter(),
        interval: 0,
        report: parcel.id(),
        placements,
        short: None,
    };
    let tree = gridsum_crypto::merkle::Tree::new(&leaves);
    let verdicts = Vec::from_iter(receipt.placements.iter().flat_map(|it| it.verdicts.clone()));
    let joined = JoinedAcks::new(&COMMITTEE, &Group { interval: 0, count: 5, root: tree.root() }, &verdicts);
    let short = Response::ShortReceipt(joined.unwrap().receipt(&tree, 0));
    let tag = key().notice_tag(&parcel.id(), counter, Notice::Missing, 0);
    let gateway = coap::read_request(&to_gateway).unwrap().0;
    let mut relayed = relayed();
    let to_relay = relayed.poll_transmit(0).unwrap().1;
    let (relay, Request::Relay(Relay { credential, .. })) = coap::read_request(&to_relay).unwrap() else {
        unreachable!("there is time for a relay")
    };
    let (notice, wait_ms) = (Notice::Pending, 4_000);
    let pending = key().notice_tag(&parcel.id(), credential.counter, notice, wait_ms);
    let custody = CustodyNote::new(OperatorSet::from_iter((1..=3).map(Operator)), |_| {
        CustodyTag::new(&key(), &parcel.id(), OUTLOOK)
    });
    let times = |root| {
        let keys = REHEARSAL.operators[..2].iter().map(|it| &it.signing);
        Vec::from_iter(keys.map(|key| SignedTime::sign_with(&COMMITTEE, key, TIME_MS, root)))
    };
    let nonces = Nonces::new(&[Hash::default(), Hash([1; 32])]);
    let root = nonces.root();
    let words = [
        Response::Custody(custody),
        Response::JoinedTimes(JoinedTimes::new(&COMMITTEE, &times(None)).unwrap()),
        Response::FreshTimes(nonces.answers(times(Some(&root))).next().unwrap()),
    ];
    let others = [seed(3, parcel.encode()), seed(4, packed(&[&to_gateway, &to_relay]))];
    let from_relay = [
        relay.respond(&words[0]),
        relay.respond(&Response::Notice { notice, wait_ms, tag: pending }),
        relay.respond(&short),
        relay.unlimited().respond(&Response::Receipt(receipt.clone())),
    ];
    let responses = [
        caller.respond(&Response::Verdict(acks.clone().next().unwrap().0)),
        caller.respond(&Response::Notice { notice: Notice::Missing, wait_ms: 0, tag }),
        gateway.respond(&HINT),
        gateway.respond(&short),
        gateway.unlimited().respond(&Response::Receipt(receipt)),
    ];
    let polls = [
        Request::poll(Credential { counter, ticket }, (&parcel).into()),
        Request::parcel_poll(&parcel.digest(), COMMITTEE.threshold()),
        Request::relay_poll((&parcel).into(), &[key(); 4], Operator(1), counter, COMMITTEE.threshold()),
    ];
    let requests = polls.into_iter().map(|poll| coap::request(1, &TOKEN, poll)).chain([
        to_operator,
        to_gateway,
        to_relay,
    ]);
    let seeds = requests.map(|it| seed(0, it)).chain(responses.map(|it| seed(1, it.unwrap())));
    let seeds = seeds.chain(from_relay.map(|it| seed(2, it.unwrap()))).chain(others);
    seeds.chain(words.map(|it| seed(5, wire::encode(&it)))).collect()
}

fn packed(datagrams: &[&[u8]]) -> Vec<u8> {
    [wire::DATAGRAM_VERSION].into_iter().chain(datagrams.iter().flat_map(|it| mailbox::part(it))).collect()
}

fn exchanges() -> (Direct, ViaGateway) {
    let direct = Direct::new(COMMITTEE.clone(), &parcel(), &[key(); 4], TOKEN, 0, 0);
    (direct, ViaGateway::new(COMMITTEE.clone(), parcel(), &[key(); 4], TOKEN, 0))
}

fn relayed() -> Relayed {
    Relayed::new(COMMITTEE.clone(), parcel(), &[key(); 4], TOKEN, 0, 0)
}

fn parcel() -> Parcel {
    Parcel::new(&FOUR.crowd[0], &[key(); 4])
}

fn key() -> TicketKey {
    TicketKey::new([])
}
