//! Totals that are too long for one message, on their way from worker to worker.

use super::*;
use crate::peers::{ArchiveMessage, Envelope, Inbox, Transport, largest};
use crate::worker::tests::start_with;
use bytes::Bytes;
use commonware_runtime::deterministic::Runner;
use commonware_runtime::{Clock, Runner as _, Supervisor};
use gridsum_aggregator::Seat;
use gridsum_aggregator::message::MESSAGE_BYTES_MAX;
use gridsum_protocol::committee::WORKERS_MAX;
use gridsum_protocol::keys::{Endorsement, PublicKey};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::{Threshold, wire};
use parking_lot::Mutex;
use rand::SeedableRng;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// Only the lead worker signs totals. The others cannot go on to later intervals until they have them.
#[test]
fn a_worker_gets_the_largest_totals_from_its_lead_though_messages_are_lost() {
    let sent = fetch_from_lead(Fetch { workers: WORKERS_MAX, intervals: 1, reply_ms: 50, lose_every: 7 });
    assert_eq!(sent, 17 + 2, "only what was lost is sent again");
}

#[test]
fn a_worker_that_is_far_behind_does_not_bury_a_slow_lead_in_repeated_requests() {
    let sent = fetch_from_lead(Fetch { workers: 4, intervals: 6, reply_ms: 700, lose_every: usize::MAX });
    assert!(sent < 6 * 17 * 5 / 4, "{sent} pieces were sent");
}

/// The totals that a worker lacks, and how its lead serves them.
struct Fetch {
    workers: usize,
    intervals: u64,
    /// How long the lead takes over each request.
    reply_ms: u64,
    /// One piece in this many is lost.
    lose_every: usize,
}

/// Runs a lead and another of its operator's workers until that has all the totals. Returns how many pieces were sent.
fn fetch_from_lead(Fetch { workers, intervals, reply_ms, lose_every }: Fetch) -> usize {
    Runner::default().start(async |context| {
        let (all, _) = signed_totals(1, 0);
        let mut ends = Vec::new();
        for (name, slice) in [("lead", 0), ("other", 1)] {
            let (context, sent) = (context.child(name), Arc::new(Sent::default()));
            let seat = Seat::new(all.sign().unwrap(), &roster(), all.operators[0].clone(), slice).unwrap();
            let (worker, ..) = start_with(&context, seat.into(), sent.clone()).await;
            ends.push((Inbox::new(context.child("inbox"), worker.router.clone()), worker, sent));
        }
        let [(to_lead, lead, from_lead), (to_other, other, from_other)] = &mut ends[..] else {
            unreachable!()
        };
        let [lead_key, other_key] = [&lead, &other].map(|worker| worker.membership.link_key());
        let totals: Vec<_> = (0..intervals).map(|interval| signed_totals(workers, interval).1).collect();
        assert!(wire::encode(&totals[0]).len() > MESSAGE_BYTES_MAX);
        totals.iter().for_each(|totals| lead.archive().add_totals(totals.clone()));

        let (mut requests, mut pieces) = (VecDeque::new(), 0);
        for now_ms in (0..120_000).step_by(50) {
            context.sleep(Duration::from_millis(50)).await;
            let is_request = |bytes: &Bytes| {
                matches!(Envelope::decode(bytes), Ok(Envelope::Archive(ArchiveMessage::WantTotals { .. })))
            };
            requests.extend(from_other.take(lead_key).into_iter().filter(is_request));
            if let Some(request) = requests.pop_front_if(|_| now_ms % reply_ms == 0) {
                to_lead.deliver(other_key, request);
            }
            for bytes in from_lead.take(other_key) {
                let is_piece =
                    matches!(Envelope::decode(&bytes), Ok(Envelope::Archive(ArchiveMessage::Totals(_))));
                pieces += usize::from(is_piece);
                if !is_piece || pieces % lose_every != 0 {
                    to_other.deliver(lead_key, bytes);
                }
            }
            if other.archive().held().borrow().below == intervals {
                break;
            }
        }
        for totals in totals {
            let copy = other.archive().totals(totals.interval()).await;
            assert!(copy.is_some_and(|copy| *copy == totals), "interval {} is missing", totals.interval());
        }
        pieces
    })
}

#[test]
fn a_piece_is_refused_if_anything_in_it_is_changed() {
    let (all, totals) = signed_totals(1, 0);
    let (committee, genuine) = (all.sign().unwrap(), TotalsPiece::of(&totals, 3));
    assert!(genuine.is_genuine(&committee));
    let changes: [fn(&mut TotalsPiece); 6] = [
        |piece| piece.index += 1,
        |piece| piece.statements[7].counted += 1,
        |piece| piece.statements.truncate(PIECE_STATEMENTS / 2),
        |piece| piece.path.reverse(),
        |piece| piece.signed.summary.statements -= 1,
        |piece| piece.signed.signatures.truncate(2),
    ];
    for change in changes {
        let mut piece = genuine.clone();
        change(&mut piece);
        assert!(!piece.is_genuine(&committee));
    }
}

#[test]
fn pieces_are_taken_in_order_and_only_for_the_oldest_intervals() {
    let (mut partial, totals) = (PartialTotals::default(), largest::totals(8192, 1));
    assert_eq!(partial.add(TotalsPiece::of(&totals, 1)), Err(DropReason::Unneeded));
    let mut first = TotalsPiece::of(&totals, 0);
    for interval in (0..100).rev() {
        first.signed.summary.interval = interval;
        assert_eq!(partial.add(first.clone()), Ok(None));
    }
    assert_eq!(partial.add(first), Err(DropReason::Unneeded));
    assert!((0..100).filter(|&interval| partial.next_piece(interval) == 1).eq(0..TOTALS_WINDOW as u64));
}

fn roster() -> Roster {
    Roster::new([]).unwrap()
}

/// A committee whose operators have two workers each, and the largest totals that this many workers can make.
fn signed_totals(workers: usize, interval: Interval) -> (Rehearsal, Publication) {
    let (threshold, mut rng) = (Threshold::new(4).unwrap(), rand::rngs::StdRng::seed_from_u64(1));
    let all = Rehearsal::new(threshold, 2, roster().digest(), |_, _| Default::default(), &mut rng);
    let mut totals = largest::totals(8192, workers);
    let summary = &mut totals.signed.summary;
    (summary.committee, summary.interval, summary.amendment) = (all.terms.fingerprint(), interval, None);
    let signatures = all.operators.iter().map(|secrets| secrets.signing.sign(&summary.digest()));
    let signatures = threshold.operators().zip(signatures);
    totals.signed.signatures =
        signatures.map(|(operator, signature)| Endorsement { operator, signature }).collect();
    (all, totals)
}

/// What a worker has sent, and to whom.
#[derive(Default)]
struct Sent(Mutex<Vec<(PublicKey, Bytes)>>);

impl Sent {
    /// Takes all of it, and returns what was for this peer.
    fn take(&self, peer: PublicKey) -> Vec<Bytes> {
        self.0.lock().drain(..).filter(|(to, _)| *to == peer).map(|(_, bytes)| bytes).collect()
    }
}

impl Transport for Sent {
    fn send(&self, to: &[PublicKey], bytes: Bytes, _: bool) {
        self.0.lock().extend(to.iter().map(|to| (*to, bytes.clone())));
    }
}
