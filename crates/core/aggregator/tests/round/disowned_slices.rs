//! Disowned meters in the slice of a worker that reads no register, and is told of them by its lead.

use crate::bench::{Bench, CUTOFF_MS};
use gridsum_aggregator::message::{DISOWNED_METERS_MAX, DisownedPiece, Message};
use gridsum_aggregator::{Event, Misbehaviour, Peer, Phase, Record};
use gridsum_protocol::Operator;
use gridsum_protocol::lane::{Annex, Batch, Body, Declaration, Head};
use gridsum_protocol::totals::Statement;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::ops::Range;
use std::sync::Arc;

pub const UP: [u8; 5] = [1, 2, 3, 4, 5];

/// Five operators with two workers each. Meters are named by their positions among those of the second slice.
pub struct Workers {
    pub leads: Bench,
    pub seconds: Bench,
    meters: Vec<u64>,
    /// The operators whose leads' messages do not reach their second workers.
    cut: &'static [u8],
    /// The messages that did not.
    lost: Vec<(Peer, Peer, Message)>,
}

impl Workers {
    pub fn new() -> Self {
        Self::of(&[200])
    }

    fn of(districts: &[usize]) -> Self {
        let [mut leads, mut seconds] = [0, 1].map(|slice| Bench::of_slice(districts, slice, 2));
        for bench in [&mut leads, &mut seconds] {
            (bench.node(6).round, bench.node(7).round) = (None, None);
        }
        let meters = (0..leads.meters.len() as u64).filter(|&it| leads.committee.slice_of(it) == 1).collect();
        Self { leads, seconds, meters, cut: &[], lost: Vec::new() }
    }

    fn disown(&mut self, operators: &[u8], meters: Range<usize>) {
        let meters = self.meters[meters].iter().copied().collect();
        let disowned = Arc::new([("D0".to_owned(), meters)].into());
        for &operator in operators {
            self.leads.node(operator).round.as_mut().expect("it is up").set_disowned(Arc::clone(&disowned));
        }
    }

    /// The second workers of operators 1 and 2 declare that none of their meters is disowned, or that all are.
    fn lie(&mut self, are_all_disowned: bool) {
        for liar in [1, 2] {
            let (seat, count) = (self.seconds.node(liar).seat.clone(), self.meters.len());
            let slots = (0..count as u32).filter(|_| are_all_disowned);
            let body = Body::Disowned(Declaration::new(vec![(0, 0)], slots, count));
            let (first, _) = Batch::sign(
                &seat.scope(0),
                seat.me.operator,
                Default::default(),
                body,
                &seat.secrets.signing,
            );
            self.seconds.node(liar).ledger.push(Record::Followed(first));
            self.seconds.restart(liar);
        }
    }

    pub fn run_until(&mut self, until: u64) {
        while self.leads.now < until {
            [&mut self.leads, &mut self.seconds].into_iter().for_each(|bench| bench.run_until(bench.now + 1));
            let (down, within): (Vec<_>, Vec<_>) =
                self.leads.in_flight.drain(..).partition(|it| it.1.slice == 1);
            let (up, beside): (Vec<_>, Vec<_>) =
                self.seconds.in_flight.drain(..).partition(|it| it.1.slice == 0);
            assert!(down.iter().all(|(from, to, _)| from.operator == to.operator));
            let (lost, down): (Vec<_>, Vec<_>) =
                down.into_iter().partition(|it| self.cut.contains(&it.0.operator.0));
            self.lost.extend(lost);
            self.leads.in_flight.extend(within.into_iter().chain(up));
            self.seconds.in_flight.extend(beside.into_iter().chain(down));
        }
    }

    pub fn send(&mut self, meters: Range<usize>) {
        let report = |&meter: &u64| self.seconds.report(meter as usize, 1);
        let reports = Vec::from_iter(self.meters[meters].iter().map(report));
        self.seconds.send(&reports, &UP);
    }

    /// Has these meters report, and returns the district's statement. Every lead must have it as soon as ever.
    fn close(mut self, reporting: Range<usize>) -> Statement {
        self.run_until(self.leads.now + 1_000);
        self.send(reporting);
        self.finish()
    }

    fn finish(mut self) -> Statement {
        self.run_until(CUTOFF_MS + 500);
        assert!(
            UP.iter().all(|&operator| self.leads.node(operator).totals.is_some()),
            "the close was held up"
        );
        self.leads.finish().statements.remove(0)
    }
}

#[test]
fn silent_disowned_meters_cost_no_total_with_several_workers() {
    for are_all_disowned in [false, true] {
        let mut workers = Workers::new();
        workers.disown(&UP, 0..40);
        workers.lie(are_all_disowned);
        assert_eq!(workers.close(30..90).wh(), Some(60));
    }
}

#[test]
fn listed_ones_are_no_cover_beside_two_liars_whichever_workers_are_told() {
    for cut in [&[][..], &[3], &[3, 4], &[3, 4, 5]] {
        let mut workers = Workers { cut, ..Workers::new() };
        workers.disown(&[3, 4, 5], 0..40);
        workers.lie(false);
        assert!(workers.close(30..89).is_barred(), "{cut:?}");
    }
}

#[test]
fn nor_are_they_if_a_lead_restarts_with_an_older_register_and_its_worker_has_forgotten() {
    let mut workers = Workers { cut: &[3], ..Workers::new() };
    workers.disown(&[3, 4, 5], 0..40);
    workers.lie(false);
    workers.run_until(1_000);
    workers.leads.restart(3);
    workers.seconds.restart(3);
    workers.disown(&[3], 0..1);
    workers.cut = &[];
    assert!(workers.close(30..89).is_barred());
}

#[test]
fn a_worker_is_told_what_its_leads_lane_began_with_though_the_register_then_changes() {
    let mut workers = Workers { cut: &[3], ..Workers::new() };
    workers.disown(&[3, 4, 5], 0..40);
    workers.lie(false);
    workers.run_until(1_000);
    workers.disown(&[3], 0..1);
    workers.cut = &[];
    assert!(workers.close(30..89).is_barred());
}

#[test]
fn workers_that_missed_the_first_word_are_told_again_and_keep_it_across_a_restart() {
    let mut workers = Workers { cut: &UP, ..Workers::new() };
    workers.disown(&UP, 0..40);
    workers.run_until(700);
    workers.cut = &[];
    workers.run_until(1_500);
    workers.cut = &UP;
    UP.iter().for_each(|&operator| workers.seconds.restart(operator));
    assert_eq!(workers.close(40..90).wh(), Some(50));
}

#[test]
fn workers_that_are_told_only_after_their_first_reports_still_name_the_meters() {
    for (reporting, wh) in [(30..90, Some(60)), (30..89, None)] {
        // The later time leaves them only the moments before their seals.
        for told_ms in [1_000, CUTOFF_MS - 100] {
            let mut workers = Workers { cut: &UP, ..Workers::new() };
            workers.disown(&[3, 4, 5], 0..40);
            workers.lie(wh.is_some());
            workers.run_until(500);
            workers.send(reporting.clone());
            workers.run_until(told_ms);
            workers.seconds.in_flight.extend(workers.lost.drain(..));
            assert_eq!(workers.finish().wh(), wh, "{told_ms}");
        }
    }
}

#[test]
fn a_worker_that_is_told_between_its_end_and_its_seal_still_names_the_meters() {
    let mut workers = Workers { cut: &UP, ..Workers::new() };
    workers.disown(&UP, 0..40);
    workers.send(40..90);
    while workers.seconds.progress(1).phase != Phase::Settling {
        assert!(workers.leads.now < CUTOFF_MS + 500, "its lane never ended");
        workers.run_until(workers.leads.now + 1);
    }
    workers.lost.drain(..).for_each(|it| workers.seconds.in_flight.push_front(it));
    assert_eq!(workers.finish().wh(), Some(50));
}

#[test]
fn a_lead_that_restarts_tells_what_its_lane_began_with() {
    for (reporting, wh) in [(30..90, Some(60)), (30..89, None)] {
        let mut workers = Workers { cut: &UP, ..Workers::new() };
        workers.disown(&[3, 4, 5], 0..40);
        workers.lie(wh.is_some());
        workers.run_until(500);
        (3..=5).for_each(|operator| workers.leads.restart(operator));
        workers.disown(&[3, 4, 5], 0..1);
        workers.cut = &[];
        assert_eq!(workers.close(reporting).wh(), wh);
    }
}

#[test]
fn a_lead_that_disowns_nothing_says_so_once_another_lane_declares_something() {
    for are_there_any in [false, true] {
        let mut workers = Workers::new();
        if are_there_any {
            workers.disown(&[1, 2, 4, 5], 0..40);
            workers.lie(true);
        } else {
            workers.cut = &UP;
        }
        // One report begins the leads' lanes.
        let meter = (0..200).find(|meter| !workers.meters.contains(meter)).expect("the leads have meters");
        let report = workers.leads.report(meter as usize, 1);
        workers.leads.send(&[report], &UP);
        workers.run_until(1_000);
        assert!(workers.lost.is_empty());
        assert_eq!(workers.close(40..89).wh(), Some(50));
    }
}

/// Each lead disowns more meters than one message holds. Those that may report are in its last piece.
fn with_a_long_list() -> Workers {
    let mut workers = Workers::new();
    let others = (1_000..1_000 + 3 * DISOWNED_METERS_MAX as u64).collect();
    let meters = workers.meters[..40].iter().copied().collect();
    let disowned = Arc::new([("Before".to_owned(), others), ("D0".to_owned(), meters)].into());
    for operator in UP {
        workers.leads.node(operator).round.as_mut().expect("it is up").set_disowned(Arc::clone(&disowned));
    }
    workers
}

#[test]
fn too_many_meters_for_one_message_are_told_in_several() {
    assert_eq!(with_a_long_list().close(30..90).wh(), Some(60));
    assert!(with_a_long_list().close(30..89).is_barred());
}

#[test]
fn too_many_meters_for_one_message_are_not_named_in_part() {
    let mut workers = with_a_long_list();
    workers.leads.link = |_, _, message| match message {
        Message::Disowned(piece) => {
            assert!(piece.count == 2 && piece.meters.len() <= DISOWNED_METERS_MAX);
            piece.index == 0
        }
        _ => true,
    };
    workers.run_until(1_000);
    // Nor does a piece of another list make it whole.
    for operator in UP {
        let lead = workers.leads.node(operator).seat.me;
        let piece = DisownedPiece { index: 1, count: 2, ..Default::default() };
        workers.seconds.tell(operator, Event::Message(lead, Message::Disowned(piece)));
    }
    assert!(workers.close(30..89).is_barred());
}

#[test]
fn a_worker_names_the_meters_once_though_it_restarts_and_is_told_again() {
    let mut workers = Workers::new();
    workers.disown(&UP, 0..40);
    workers.send(40..50);
    workers.run_until(1_000);
    workers.seconds.restart(3);
    workers.run_until(2_000);
    workers.send(50..90);
    workers.run_until(3_000);
    let is_named = |it: &&Record| matches!(it, Record::Followed(Batch { body: Body::Named(_), .. }));
    assert_eq!(workers.seconds.node(3).ledger.iter().filter(is_named).count(), UP.len());
    assert_eq!(workers.finish().wh(), Some(50));
}

/// Operator 3's lead or worker keeps only so many records, and its lead then has an older register. The list has two pieces.
#[test]
fn no_torn_log_makes_cover_of_a_disowned_meter_or_forks_a_lane() {
    for (is_lead, kept) in [true, false].into_iter().flat_map(|it| (0..8).map(move |kept| (it, kept))) {
        for reporting in [30..89, 30..90] {
            let mut workers = with_a_long_list();
            workers.lie(false);
            workers.cut = if is_lead { &[3] } else { &[] };
            workers.run_until(if is_lead { 400 } else { 2_800 });
            let torn = if is_lead { &mut workers.leads } else { &mut workers.seconds };
            torn.node(3).ledger.truncate(kept);
            torn.restart(3);
            workers.disown(&[3], 0..1);
            workers.cut = &[];
            workers.run_until(3_000);
            workers.send(reporting.clone());
            workers.run_until(CUTOFF_MS + 1_000);
            let statement = workers.leads.finish().statements.remove(0);
            assert_eq!(statement.counted, reporting.len() as u64);
            assert_eq!(statement.is_barred(), reporting.len() < 60, "{is_lead} {kept}");
            let mut nodes = workers.leads.nodes.iter().chain(&workers.seconds.nodes);
            assert!(nodes.all(|node| node.evidence.is_empty()), "{is_lead} {kept}");
        }
    }
}

#[test]
fn silent_meters_cost_no_total_even_where_three_workers_never_hear_from_their_leads() {
    let is_barred = |cut| {
        let mut workers = Workers { cut, ..Workers::new() };
        workers.disown(&UP, 0..40);
        workers.close(40..90).is_barred()
    };
    assert!(!is_barred(&[4, 5]));
    assert!(!is_barred(&[3, 4, 5]));
}

/// The leads of operators 1 and 2 begin their lanes with this count, and name these meters of the second slice.
fn lie_as_leads(workers: &mut Workers, count: u32, named: &[usize]) {
    for liar in [1, 2] {
        let first = Declaration { counts: vec![(0, count)], bitmap: Vec::new() };
        let meters = named.iter().map(|it| (0, workers.meters[*it])).chain([(u32::MAX, workers.meters[0])]);
        let annex =
            Annex { renamed: vec![1, 0, 0, 0, 0, 0, 0, 0, 0, 1 << 5], ..Annex::new(meters, &first) }.into();
        crate::disowned::store_everywhere(&mut workers.leads, liar, Body::Annexed(first, annex));
    }
}

#[test]
fn where_no_worker_is_told_two_lying_leads_can_neither_raise_a_discount_nor_lower_it() {
    for (count, named) in [(0, vec![]), (40, vec![0; 99]), (u32::MAX, vec![]), (60, Vec::from_iter(30..90))] {
        for (reporting, wh) in [(30..90, Some(60)), (30..89, None)] {
            let mut workers = Workers::new();
            workers.leads.link = |_, _, message| !matches!(message, Message::Disowned(_));
            lie_as_leads(&mut workers, count, &named);
            workers.disown(&[3, 4, 5], 0..40);
            assert_eq!(workers.close(reporting).wh(), wh, "{count}");
        }
    }
}

/// Each register disowns ten listed meters. Operator 3's count is the lowest, and operator 5's has most that are silent.
#[test]
fn no_count_is_lowered_by_the_silent_meters_of_another_register() {
    let mut workers = Workers::new();
    workers.leads.link = |_, _, message| !matches!(message, Message::Disowned(_));
    lie_as_leads(&mut workers, 0, &Vec::from_iter(0..30));
    [(3, 30), (4, 15), (5, 0)]
        .into_iter()
        .for_each(|(operator, first)| workers.disown(&[operator], first..40));
    assert!(workers.close(30..89).is_barred());
}

#[test]
fn a_lead_that_has_missed_the_silent_meters_asks_for_them_or_is_sent_them_again() {
    for (cut, wait_ms) in [(&[][..], 1_000), (&UP, 6_000)] {
        let mut workers = Workers { cut: &UP, ..Workers::new() };
        workers.disown(&UP, 0..40);
        workers.send(40..90);
        workers.seconds.link = |_, _, message| !matches!(message, Message::Silent(_));
        workers.run_until(CUTOFF_MS + 2_000);
        assert!(UP.iter().all(|&operator| workers.leads.progress(operator).phase == Phase::Opening));
        workers.cut = cut;
        workers.seconds.link = |_, _, _| true;
        workers.run_until(CUTOFF_MS + 2_000 + wait_ms);
        assert_eq!(workers.finish().wh(), Some(50));
    }
}

/// Other meters have taken all the room in the leads' lanes.
#[test]
fn nor_do_silent_meters_cost_a_total_there_if_the_registers_disown_more_than_a_lead_can_name() {
    let is_barred = |others: u64| {
        let mut workers = Workers { cut: &UP, ..Workers::of(&[1, 199]) };
        workers.meters.retain(|meter| *meter > 0);
        let meters = workers.meters[..40].iter().copied().collect();
        let disowned = Arc::new(
            [("D0".to_owned(), (1_000..1_000 + others).collect()), ("D1".to_owned(), meters)].into(),
        );
        for operator in UP {
            workers
                .leads
                .node(operator)
                .round
                .as_mut()
                .expect("it is up")
                .set_disowned(Arc::clone(&disowned));
        }
        workers.send(40..90);
        workers.run_until(CUTOFF_MS + 500);
        workers.leads.finish().statements[1].is_barred()
    };
    assert!(!is_barred(250_000));
    assert!(!is_barred(280_000));
}

/// The second district's meters are in the last of each lead's batches.
#[test]
#[ignore = "by hand: making so many meters' pads takes minutes"]
fn nor_if_the_leads_name_them_in_several_batches_and_the_listed_ones_are_still_no_cover() {
    let others = 440_000;
    let mut workers = Workers { cut: &UP, ..Workers::of(&[others as usize, 200, 200]) };
    let [first, second] =
        [others, others + 200].map(|start| workers.meters.partition_point(|it| *it < start));
    let some = |start: usize| workers.meters[start..start + 40].iter().copied().collect();
    let disowned = [("D0", (0..others).collect()), ("D1", some(first)), ("D2", some(second))];
    let disowned = Arc::new(disowned.map(|(name, meters)| (name.to_owned(), meters)).into());
    for operator in UP {
        workers.leads.node(operator).round.as_mut().expect("it is up").set_disowned(Arc::clone(&disowned));
    }
    workers.send(first + 30..first + 90);
    workers.send(second + 30..second + 89);
    workers.run_until(CUTOFF_MS + 500);
    // The leads must ask for the second piece of the silent meters.
    workers.cut = &[];
    workers.run_until(CUTOFF_MS + 6_000);
    let is_afar = |it: &&Record| matches!(it, Record::Followed(Batch { body: Body::Afar(_), .. }));
    assert!(workers.leads.node(1).ledger.iter().filter(is_afar).count() > UP.len());
    let statements = workers.leads.finish().statements;
    assert_eq!((statements[1].wh(), statements[2].is_barred()), (Some(60), true));
}

#[test]
fn a_lane_names_no_more_meters_of_other_slices_than_are_enrolled_and_only_at_its_start() {
    let seat = Bench::new(&[1]).node(1).seat.clone();
    let fits = |(before, named, enrolled): (u32, usize, usize)| {
        let (head, body) =
            (Head { batches: 1, entries: before, ..Head::default() }, Body::Afar(vec![(0, 0); named]));
        let (batch, _) = Batch::sign(&seat.scope(0), seat.me.operator, head, body, &seat.secrets.signing);
        batch.is_well_formed_for(seat.threshold(), 50, 50, enrolled)
    };
    assert_eq!([(1, 99, 99), (1, 100, 99), (2, 99, 99), (1, 1, 0)].map(fits), [true, false, false, false]);
}

#[test]
fn only_its_own_lead_tells_a_worker_which_meters_are_disowned() {
    for (slice, operator, from) in [(1, 2, 0), (1, 2, 1), (1, 1, 2), (0, 1, 1), (0, 2, 0)] {
        let mut bench = Bench::of_slice(&[9], slice, 3);
        let from = Peer { operator: Operator(operator), slice: from };
        bench.tell(
            1,
            Event::Message(from, Message::Disowned(DisownedPiece { count: 1, ..Default::default() })),
        );
        bench.run_until(500);
        assert_eq!(bench.counters(1).dropped[Misbehaviour::Misdirected as usize], 1);
        assert_eq!(bench.progress(1).lane_entries[0], 0);
    }
}

/// A lead's every message is held back, and comes late, twice or never. Honest workers restart at any time, and a lead whose
/// lane has begun then has an older register. With one home more, some runs must have a total.
#[test]
fn no_order_of_messages_and_restarts_makes_cover_of_a_disowned_meter_or_forks_a_lane() {
    let mut totals = 0;
    for seed in 0..60 {
        let (mut workers, mut rng) = (Workers::new(), ChaCha20Rng::seed_from_u64(seed));
        let (reporting, sent_ms) = (30..89 + seed as usize % 2, rng.random_range(0..2_500));
        workers.disown(&[3, 4, 5], 0..40);
        workers.lie(false);
        workers.cut = &UP;
        let mut held = Vec::new();
        while workers.leads.now < CUTOFF_MS - 1_000 {
            workers.run_until(workers.leads.now + 1);
            held.append(&mut workers.lost);
            if !held.is_empty() && rng.random_ratio(1, [5, 15, 40][seed as usize % 3]) {
                workers.seconds.in_flight.push_back(held[rng.random_range(0..held.len())].clone());
            }
            let operator = rng.random_range(3..=5);
            match rng.random_range(0..40) {
                0 => workers.seconds.restart(operator),
                1 => {
                    let has_begun =
                        workers.leads.progress(operator).lane_entries[usize::from(operator) - 1] > 0;
                    workers.leads.restart(operator);
                    workers.disown(&[operator], if has_begun { 0..1 } else { 0..40 });
                }
                2..5 if workers.leads.now >= sent_ms => workers.send(reporting.clone()),
                _ => {}
            }
        }
        workers.run_until(CUTOFF_MS - 500);
        workers.send(reporting.clone());
        workers.run_until(CUTOFF_MS + 1_000);
        let first = workers.leads.finish().statements;
        assert_eq!(first[0].counted, reporting.len() as u64, "seed {seed}");
        assert!(first[0].is_barred() || reporting.len() == 60, "seed {seed}");
        totals += usize::from(first[0].wh().is_some());

        workers.leads.node(3).totals = None;
        [&mut workers.leads, &mut workers.seconds].into_iter().for_each(|bench| bench.restart(3));
        workers.seconds.run_until(workers.leads.now);
        workers.run_until(workers.leads.now + 3_000);
        assert_eq!(workers.leads.finish().statements, first, "seed {seed}");
        let mut nodes = workers.leads.nodes.iter().chain(&workers.seconds.nodes);
        assert!(nodes.all(|node| node.evidence.is_empty()), "seed {seed}");
    }
    assert!(totals > 0, "no worker was ever told in time");
}
