//! Operators 6 and 7, with the utility, try to have honest operators test a guess at a reading.

use crate::bench::Bench;
use crate::system;
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Event, Record, Seat, Tuning};
use gridsum_crypto::dealing::{Part, Witness};
use gridsum_crypto::schnorr::SigningKey;
use gridsum_fixtures::{altered, signed_by};
use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::Operator;
use gridsum_protocol::lane::{Batch, Body, Entry, Head};
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::{Class, Roster};
use gridsum_protocol::slice_roster::SliceRoster;
use std::sync::Arc;

const VICTIM: u64 = 50;
const READING: i64 = 420;

/// The real report with its reading moved to 0, as a right guess would move it, and with claims that fit. The pair can
/// work out all of that but its own coalition's part of the new tag, so here the tag is off by one bit unless `has_tag`.
fn right_guess(dealer: &Dealer, has_tag: bool) -> Report {
    let (real, prover) = (dealer.report(0, READING).expect("it is in range"), dealer.prover());
    let nonce = real.dealing().part(Part::Nonce).as_chunks().0[0];
    let mut draft = prover.begin(&real.header().to_bytes(), Class::Household.width(), &nonce);
    draft.finish(&[Witness::find(Class::Household.shift() as u16)]);
    let moved = Report::decode(dealer.sign(real.header(), draft).to_vec().into()).expect("it is well formed");
    let moved = altered(&moved, Part::Tag, |tau| tau[0] ^= u8::from(!has_tag)).expect("it is well formed");
    signed_by(&moved, &SigningKey::from_seed(prover.seed), prover.keyset).expect("it is well formed")
}

/// How many honest operators pass the guess. The liars have passed it, and those that are not sent it may fetch it.
fn passes(is_former: bool, sent_to: &[u8], has_tag: bool) -> usize {
    let (mut bench, secret) = (Bench::new(&[51]), MeterSecret::from_bytes([9; 32]));
    let former = Roster::new([("D0", secret.enrolment(VICTIM, Class::Household))]).expect("it is sound");
    for node in &mut bench.nodes {
        let seat = Seat::new(bench.committee.clone(), &bench.roster, node.seat.secrets.clone(), 0);
        let seat = seat.and_then(|seat| seat.with_former(SliceRoster::new(&former, |_| true)));
        node.seat = Arc::new(seat.expect("a member"));
    }
    let recipient = Recipient::new(bench.committee.terms()).expect("the keys are sound");
    let old = Dealer::new(VICTIM, Class::Household, secret, &recipient);
    let mut bench = bench.tuned(Tuning::default());
    let guess = right_guess(if is_former { &old } else { &bench.meters[VICTIM as usize] }, has_tag);
    let entry = Entry { slot: VICTIM as u32 + u32::from(is_former), id: guess.id() };
    for liar in [6, 7] {
        let (seat, _) = (bench.node(liar).seat.clone(), bench.node(liar).round.take());
        let body = Body::Attested { passes: vec![entry], fails: Vec::new() };
        let (batch, _) =
            Batch::sign(&seat.scope(0), Operator(liar), Head::default(), body, &seat.secrets.signing);
        (1..=5).for_each(|to| bench.tell(to, Event::Message(seat.me, Message::Batches(vec![batch.clone()]))));
    }
    let mut arrivals = bench.arrivals(&[guess], bench.now);
    arrivals[0].entry = entry;
    sent_to.iter().for_each(|&to| bench.tell(to, Event::Arrived(arrivals.clone().into(), 0)));
    bench.send_own_numbers(0..50);
    bench.run_until(3_000);
    bench.restart(1);
    assert_eq!(system(&bench.finish()), (Some((0..50).sum()), 50 + u64::from(has_tag)));
    let has_passed = |who: &u8| {
        bench.nodes[usize::from(who - 1)].ledger.iter().any(|record| {
            matches!(record, Record::Followed(batch) if batch.author.0 == *who
                && matches!(&batch.body, Body::Attested { passes, .. } if passes.contains(&entry)))
        })
    };
    (1..=5).filter(has_passed).count()
}

#[test]
fn a_right_guess_under_a_stolen_signing_key_is_passed_in_neither_row_without_the_tag() {
    for is_former in [false, true] {
        for sent_to in [&[1][..], &[1, 2, 3, 4, 5]] {
            assert_eq!([true, false].map(|has_tag| passes(is_former, sent_to, has_tag)), [5, 0]);
        }
    }
}
