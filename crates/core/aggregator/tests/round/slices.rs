//! What the totals of several workers say of each slice's list.

use crate::bench::CUTOFF_MS;
use crate::disowned_slices::{UP, Workers};
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Event, Record};
use gridsum_protocol::lane::{Batch, Body, Head};
use gridsum_protocol::totals::Publication;
use std::sync::Arc;

/// The second workers have voted, and then have only their logs without the decision. Returns the totals too.
fn with_a_lost_decision() -> (Workers, Publication) {
    let mut workers = Workers::new();
    workers.send(0..60);
    workers.run_until(CUTOFF_MS + 500);
    let totals = workers.leads.node(1).totals.clone().expect("published");
    workers.seconds.in_flight.clear();
    for operator in UP {
        let node = workers.seconds.node(operator);
        node.ledger.retain(|record| !matches!(record, Record::Decided(_)));
        (node.round, node.counted, node.approved) = (None, None, false);
    }
    workers.seconds.restart(2);
    (workers, totals)
}

#[test]
fn one_voter_makes_the_list_of_published_totals_though_nobody_has_the_decision() {
    let (Workers { mut seconds, .. }, totals) = with_a_lost_decision();
    seconds.link = |_, _, message| {
        assert!(!matches!(message, Message::Tally(_)), "only a decision fixes the sets that may be opened");
        true
    };
    seconds.run_until(CUTOFF_MS + 2_000);
    assert!(seconds.node(2).counted.is_none());
    seconds.tell(2, Event::Published(Arc::new(totals.clone())));
    seconds.run_until(CUTOFF_MS + 4_000);
    let counted = seconds.node(2).counted.take().expect("it has the list");
    assert!(counted.list.matches(&totals, 1));
    assert_eq!(counted.listed.expect("it can be audited").iter().map(|it| it.count_ones()).sum::<u32>(), 60);
}

#[test]
fn a_proposal_with_another_list_than_the_totals_name_is_not_taken() {
    let (Workers { mut seconds, .. }, mut totals) = with_a_lost_decision();
    totals.statements[1].list[1].root.0[0] ^= 1;
    seconds.tell(2, Event::Published(Arc::new(totals)));
    seconds.run_until(CUTOFF_MS + 4_000);
    assert!(seconds.node(2).counted.is_none());
}

/// The totals of an empty interval, from folders that were taken over from format 2. So many leads had sealed by then.
fn after_an_upgrade(sealed: usize) -> Publication {
    let mut workers = Workers::new();
    for operator in UP {
        let node = workers.leads.node(operator);
        let (seat, mut heads) = (node.seat.clone(), vec![Head::default(); 7]);
        let sign = |previous, body| {
            Batch::sign(&seat.scope(0), seat.me.operator, previous, body, &seat.secrets.signing)
        };
        if usize::from(operator) <= sealed {
            let (end, head) = sign(Head::default(), Body::End);
            heads[seat.me.operator.index()] = head;
            node.ledger.extend([end, sign(head, Body::Seal(heads)).0].map(Record::Followed));
        }
        workers.leads.restart(operator);
        workers.leads.node(operator).round.as_mut().expect("it is up").note_folder_of_format_2();
    }
    workers.run_until(CUTOFF_MS + 3_000);
    workers.leads.finish()
}

#[test]
fn what_format_2_may_have_signed_keeps_its_root_and_nothing_later_has_that_layout() {
    let parts = |sealed| Vec::from_iter(after_an_upgrade(sealed).statements.iter().map(|it| it.list.len()));
    // Two of the five sealers may be liars, whose lanes look as they like.
    assert_eq!([5, 3, 2, 0].map(parts), [[2, 0], [2, 0], [0, 2], [0, 2]]);
}
