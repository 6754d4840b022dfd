//! For each reason to drop a peer's message, a message that operator 1 drops for it.

use crate::bench::{Bench, CUTOFF_MS};
use gridsum_aggregator::message::{FETCH_REPORTS_MAX, FETCH_REQUESTS_MAX, Message, Status};
use gridsum_aggregator::{Event, Misbehaviour, Peer};
use gridsum_protocol::keys::Signature;
use gridsum_protocol::lane::{Batch, Body, Entry, Head, Proposal};
use gridsum_protocol::sums::PartialSums;
use gridsum_protocol::totals::Summary;
use gridsum_protocol::{Hash, Operator, ProposalDigest, ReportId, wire};

const LIAR: Peer = Peer { operator: Operator(7), slice: 0 };
const UNSIGNED: Signature = Signature([0; 64]);

#[test]
fn each_reason_is_given_for_its_own_offence_and_for_no_other() {
    for &reason in Misbehaviour::ALL {
        let mut bench = Bench::with_slices(&[50], if reason == Misbehaviour::MalformedTally { 2 } else { 1 });
        bench.node(7).round = None;
        let (from, messages) = offence(reason, &mut bench);
        let before = bench.counters(1).dropped;
        // No job runs meanwhile, so requests pile up.
        let wall = bench.wall();
        for message in messages {
            bench.node(1).round.as_mut().expect("it is up").handle(wall, Event::Message(from, message));
        }
        bench.tell(1, Event::Tick);
        let after = bench.counters(1).dropped;
        let given = Misbehaviour::ALL.iter().filter(|&&it| after[it as usize] > before[it as usize]);
        assert_eq!(given.collect::<Vec<_>>(), [&reason]);
    }
}

#[test]
fn honest_peers_are_blamed_for_nothing_worse_than_repeats() {
    let mut bench = Bench::new(&[50]);
    bench.send_own_numbers(0..50);
    bench.finish();
    for operator in 1..=7 {
        let dropped = bench.counters(operator).dropped;
        assert!(
            dropped[Misbehaviour::Overflow as usize + 1..].iter().all(|&count| count == 0),
            "{dropped:?}"
        );
    }
}

fn offence(reason: Misbehaviour, bench: &mut Bench) -> (Peer, Vec<Message>) {
    let seat = bench.node(7).seat.clone();
    let (scope, key) = (seat.scope(0), &seat.secrets.signing);
    let batch = |body| Batch::sign(&scope, LIAR.operator, Head::default(), body, key).0;
    let phantom = Entry { slot: 0, id: ReportId([1; 32]) };
    let fetch = |entries| Message::Fetch { request: 0, entries: vec![phantom; entries] };
    let sums = |basis, sets| PartialSums::sign(LIAR.operator, basis, vec![[[0; 32]; 2]; sets], key);
    let endorsed = |summary: Summary| Message::Endorsed(summary, key.sign(&summary.digest()));
    let (committee, roster, root) = (scope.committee, scope.roster, Hash::default());
    let summary = Summary { committee, epoch: 0, interval: 0, roster, amendment: None, statements: 2, root };
    let message = match reason {
        Misbehaviour::Unneeded => Message::Reports { request: 1, reports: Vec::new() },
        Misbehaviour::Unanswerable => Message::WantProposal(ProposalDigest::default()),
        Misbehaviour::Overflow => return (LIAR, vec![fetch(1); FETCH_REQUESTS_MAX + 1]),
        Misbehaviour::Misdirected => return (Peer { slice: 1, ..LIAR }, vec![fetch(1)]),
        Misbehaviour::MalformedStatus => {
            let (heads, decided, sums, endorsements) = Default::default();
            Message::Status(Status {
                heads,
                decided,
                piece: 0,
                sums,
                endorsements,
                booted: false,
                cold: false,
                checking: false,
            })
        }
        Misbehaviour::MalformedRequest => fetch(FETCH_REPORTS_MAX + 1),
        Misbehaviour::ForgedReport => {
            let mention = batch(Body::Attested { passes: Vec::new(), fails: vec![phantom] });
            bench.tell(1, Event::Message(LIAR, Message::Batches(vec![mention])));
            bench.run_until(1_200);
            let mut forgery = bench.report(0, 1).bytes().to_vec();
            *forgery.last_mut().expect("it has a proof") ^= 1;
            Message::Reports { request: 1, reports: vec![forgery.into()] }
        }
        Misbehaviour::MalformedBatch => Message::Batches(vec![batch(Body::Seal(Vec::new()))]),
        Misbehaviour::ForgedBatch => {
            Message::Batches(vec![Batch { signature: UNSIGNED, ..batch(Body::End) }])
        }
        Misbehaviour::FalseFork => Message::Fork(Box::new([(); 2].map(|()| batch(Body::End).link(&scope)))),
        Misbehaviour::MalformedProposal => Message::Proposal(Proposal { seals: Vec::new(), amendment: None }),
        Misbehaviour::ForgedSeal => {
            let seal =
                |author| Batch { author: Operator(author), ..batch(Body::Seal(vec![Head::default(); 7])) };
            Message::Proposal(Proposal { seals: (3..=7).map(seal).collect(), amendment: None })
        }
        Misbehaviour::MalformedTally => {
            let of_no_districts = wire::take(&mut &[0; 64][..]).expect("an empty list");
            return (Peer { operator: Operator(1), slice: 1 }, vec![Message::Tally(of_no_districts)]);
        }
        Misbehaviour::MalformedSums => Message::Sums(0, sums(Hash::default(), 3)),
        Misbehaviour::ForgedSums => {
            Message::Sums(0, PartialSums { signature: UNSIGNED, ..sums(Hash::default(), 1) })
        }
        Misbehaviour::ForeignSums => {
            finish_and_overhear_basis(bench);
            Message::Sums(0, sums(Hash::default(), 1))
        }
        Misbehaviour::WrongSums => Message::Sums(0, sums(finish_and_overhear_basis(bench), 1)),
        Misbehaviour::ForeignEndorsement => endorsed(Summary { interval: 1, ..summary }),
        Misbehaviour::ForgedEndorsement => Message::Endorsed(summary, UNSIGNED),
        Misbehaviour::SecondEndorsement => {
            return (LIAR, vec![endorsed(summary), endorsed(Summary { root: Hash([1; 32]), ..summary })]);
        }
    };
    (LIAR, vec![message])
}

/// Runs the interval to its totals, and returns the digest of the commitments that honest sums are over.
fn finish_and_overhear_basis(bench: &mut Bench) -> Hash {
    bench.send_own_numbers(0..50);
    let basis = (CUTOFF_MS..2 * CUTOFF_MS).find_map(|now| {
        bench.run_until(now);
        bench
            .in_flight
            .iter()
            .find_map(|(.., sent)| if let Message::Sums(_, it) = sent { Some(it.basis) } else { None })
    });
    bench.finish();
    basis.expect("sums were sent")
}
