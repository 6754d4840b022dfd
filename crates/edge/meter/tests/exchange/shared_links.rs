//! What a whole fleet does to a link that it shares, and to a committee that is behind.

use crate::mesh::{Fault, Figures, Mesh};
use crate::plan::Sending;
use crate::servers::World;
use gridsum_meter::exchange::SharedLink;
use gridsum_protocol::schedule::Schedule;

const FAULTS: [Fault; 4] = [Fault::None, Fault::Dead, Fault::Swallow, Fault::Withhold];

fn on_three_seeds(mesh: Mesh, world: &World) -> [Figures; 3] {
    std::thread::scope(|scope| {
        [1, 2, 3]
            .map(|seed| scope.spawn(move || Mesh { seed, ..mesh }.run(world)))
            .map(|it| it.join().unwrap())
    })
}

fn first_copies_percent(figures: &Figures) -> u64 {
    100 * figures.first_copy_bytes / figures.bytes
}

#[track_caller]
fn assert_all_count(mesh: Mesh, world: &World) -> Figures {
    let figures = mesh.run(world);
    assert!(figures.counted == mesh.meters && figures.unanswered == 0, "{figures:?} on {mesh:?}");
    figures
}

fn collectors() -> impl Iterator<Item = Mesh> {
    let cases = FAULTS.into_iter().flat_map(|fault| [(fault, 2_000), (fault, 30_000)]);
    cases.zip(0..).map(|((fault, queue_ms), seed)| Mesh { fault, queue_ms, seed, ..Mesh::COLLECTOR })
}

#[test]
fn two_thousand_meters_lose_nothing_on_130_kbit_s_and_have_their_receipts_within_three_minutes() {
    let world = World::on_timetable(110_000, 96_000);
    for mesh in collectors() {
        assert!(assert_all_count(Mesh { kbit_s: 130, ..mesh }, &world).quiet_ms < 110_000 + 180_000);
    }
}

#[test]
fn nor_do_eight_hundred_that_all_send_within_eight_seconds() {
    for world in [96_000, 55_000].map(|window_ms| World::on_timetable(110_000, window_ms)) {
        collectors()
            .for_each(|mesh| _ = assert_all_count(Mesh { meters: 800, burst_ms: 8_000, ..mesh }, &world));
    }
}

#[test]
fn nor_do_all_two_thousand() {
    let world = World::on_timetable(110_000, 96_000);
    collectors().for_each(|mesh| _ = assert_all_count(Mesh { burst_ms: 8_000, ..mesh }, &world));
}

#[test]
fn nor_do_they_keep_a_deep_queue_full_with_turns_that_are_shorter_than_it() {
    let world = World::on_timetable(110_000, 96_000);
    for (burst_ms, queue_ms) in [(8_000, 60_000), (15_000, 30_000), (22_000, 30_000), (30_000, 30_000)] {
        assert_all_count(Mesh { burst_ms, queue_ms, fault: Fault::Swallow, ..Mesh::COLLECTOR }, &world);
    }
}

#[test]
fn a_relay_that_says_to_wait_through_a_deep_queue_is_given_time_for_its_note() {
    let mesh = Mesh { burst_ms: 8_000, queue_ms: 30_000, fault: Fault::Dead, ..Mesh::COLLECTOR };
    let world = World::on_timetable(110_000, 96_000);
    let [quick, slow] = [400, 1_200].map(|ack_ms| assert_all_count(Mesh { ack_ms, ..mesh }, &world).bytes);
    // The notice itself has 55 bytes, and a probe with its answer over 200.
    assert!(slow < quick + 110 * u64::from(mesh.meters), "{quick} and {slow} bytes");
}

#[test]
fn a_burst_beside_liars_that_lure_reports_needs_150_kbit_s_or_160_if_notes_are_slow() {
    let mesh = Mesh { burst_ms: 8_000, fault: Fault::Lure, ..Mesh::COLLECTOR };
    let world = World::on_timetable(110_000, 96_000);
    assert_all_count(mesh, &world);
    assert_all_count(Mesh { kbit_s: 160, ack_ms: 1_200, ..mesh }, &world);
    let it = Mesh { kbit_s: 140, ack_ms: 1_200, ..mesh }.run(&world);
    let busy_ms = it.bytes * 8 / 140;
    assert!(it.counted >= 1_800 && it.unanswered == 0 && busy_ms > 100_000, "{it:?}");
}

#[test]
fn a_cutoff_of_110_s_loses_none_of_a_burst() {
    let mesh = Mesh { fault: Fault::Lure, ack_ms: 1_200, end_ms: 110_000, ..Mesh::planned(Sending::AtOnce) };
    let world = World::on_timetable(110_000, mesh.planned_window_ms());
    for seed in 0..60 {
        assert_eq!(Mesh { seed, ..mesh }.run(&world).counted, mesh.meters, "seed {seed}");
    }
}

/// Older meters with signs of life all send in these twelve seconds.
#[test]
fn nor_of_twelve_seconds_halfway_to_it() {
    let mesh = Mesh { burst_ms: 12_000, end_ms: 110_000, ..Mesh::planned(Sending::Any) };
    assert_eq!(mesh.run(&World::on_timetable(110_000, mesh.planned_window_ms())).counted, mesh.meters);
}

#[test]
fn a_cutoff_of_110_s_loses_none_of_a_burst_on_150_kbit_s() {
    let mesh =
        Mesh { burst_ms: 8_000, fault: Fault::Lure, ack_ms: 1_200, end_ms: 110_000, ..Mesh::COLLECTOR };
    let world = World::on_timetable(110_000, 96_000);
    for seed in 0..60 {
        assert_eq!(Mesh { seed, ..mesh }.run(&world).counted, mesh.meters, "seed {seed}");
    }
}

/// Pins a limit: journal/bugs/bug-overfull-mesh.md. Each meter has 472 bytes left, and an envelope with its note takes 514.
#[test]
fn but_150_kbit_s_lose_up_to_two_fifths_of_those_twelve_seconds() {
    let mesh = Mesh { first_ms: 59_583, burst_ms: 12_000, end_ms: 110_000, ..Mesh::COLLECTOR };
    let counted = mesh.run(&World::on_timetable(110_000, 96_000)).counted;
    assert!((1_200..2_000).contains(&counted), "{counted}");
}

#[test]
fn with_118_s_even_150_kbit_s_lose_none_of_such_a_burst() {
    let mesh =
        Mesh { burst_ms: 8_000, fault: Fault::Lure, ack_ms: 1_200, end_ms: 118_000, ..Mesh::COLLECTOR };
    let world = World::on_timetable(118_000, 96_000);
    for seed in 0..60 {
        assert_eq!(Mesh { seed, ..mesh }.run(&world).counted, mesh.meters, "seed {seed}");
    }
}

/// Meters with signs of life send then.
#[test]
fn nor_of_one_that_begins_halfway_to_the_cutoff() {
    let (cutoff_ms, window_ms) = (Schedule::halfway_cutoff_ms(96_000), 96_000);
    let schedule = Schedule { window_ms, ..Schedule::new(0, 900_000, cutoff_ms) };
    let [first_ms, last_ms] = [0, u32::MAX].map(|phase| schedule.halfway_send_time(0, phase));
    let mesh =
        Mesh { first_ms, burst_ms: last_ms - first_ms, ack_ms: 1_200, end_ms: cutoff_ms, ..Mesh::COLLECTOR };
    let world = World::on_timetable(cutoff_ms, window_ms);
    for fault in [Fault::None, Fault::Dead, Fault::Lure] {
        assert_eq!(Mesh { fault, ..mesh }.run(&world).counted, mesh.meters, "{fault:?}");
    }
}

#[test]
fn liars_that_take_back_their_tags_all_at_once_set_off_no_burst() {
    let world = World::on_timetable(110_000, 96_000);
    let lost = [70_000, 85_000, 95_000, 100_000].map(|at_ms| {
        let mesh = Mesh { fault: Fault::Recant(at_ms), kbit_s: 130, ..Mesh::COLLECTOR };
        let it = mesh.run(&world);
        (mesh.meters - it.counted, it.envelopes - mesh.meters)
    });
    assert_eq!(lost, [(0, 0); 4]);
}

#[test]
fn under_twice_its_load_a_link_carries_mostly_first_copies_and_is_quiet_within_ten_minutes() {
    let world = World::on_timetable(110_000, 96_000);
    for mesh in collectors() {
        let it = Mesh { kbit_s: 60, ..mesh }.run(&world);
        assert!(it.counted < mesh.meters && first_copies_percent(&it) >= 80, "{it:?} on {mesh:?}");
        assert!(it.unanswered == 0 && it.quiet_ms < 110_000 + 600_000, "{it:?} on {mesh:?}");
    }
}

#[test]
fn after_an_outage_each_meter_of_a_thin_link_has_its_answer_in_the_time_promised() {
    let (world, link) = (World::on_timetable(110_000, 96_000), SharedLink { kbit_s: 150, meters: 2_000 });
    for mesh in collectors() {
        let it = Mesh { outage_ms: 300_000, ..mesh }.run(&world);
        assert!(it.unanswered == 0 && it.quiet_ms < 360_000 + 3 * link.time_ms(1_300), "{it:?} on {mesh:?}");
    }
}

#[test]
fn meters_that_know_nothing_of_a_slow_and_lossy_link_do_not_fill_it() {
    let world = World::new(7);
    for (delay_ms, queue_ms) in [(3_000, 2_000), (1_000, 30_000), (3_000, 30_000)] {
        assert!(assert_all_count(Mesh { delay_ms, queue_ms, ..Mesh::UNKNOWN }, &world).envelopes < 1_400);
    }
}

#[test]
fn a_committee_that_is_behind_in_its_checks_or_its_forwards_is_sent_no_report_twice() {
    let world = World::new(7);
    for (ack_ms, forward_ms) in [(10_000, 150), (25_000, 150), (16_000, 15_000)] {
        let it = assert_all_count(Mesh { meters: 500, ack_ms, forward_ms, ..Mesh::WIDE }, &world);
        assert!(it.envelopes == 500 && it.datagrams < 1_700 && it.wait_ms_p99 < ack_ms + 100, "{it:?}");
    }
}

#[test]
fn on_a_wide_link_two_faulty_relays_cost_the_slowest_meters_under_eight_seconds() {
    let world = World::new(7);
    for (fault, most_ms) in [(Fault::Dead, 6_000), (Fault::Swallow, 8_000), (Fault::Withhold, 8_000)] {
        let it = assert_all_count(Mesh { meters: 500, fault, ..Mesh::WIDE }, &world);
        assert!((4_000..most_ms).contains(&it.wait_ms_p99), "{it:?} beside {fault:?}");
    }
}

#[test]
fn a_committee_that_is_down_gets_few_datagrams_but_all_readings_if_it_is_back_two_seconds_before_the_cutoff()
{
    // A meter cannot tell the silence from loss: journal/bugs/bug-few-copies-on-bad-path.md.
    for is_known in [true, false] {
        let (world, mesh) = (World::new(7), Mesh { meters: 500, is_known, ..Mesh::WIDE });
        assert_all_count(Mesh { outage_ms: 58_000, ..mesh }, &world);
        let it = Mesh { outage_ms: 70_000, ..mesh }.run(&world);
        assert!(it.counted == 0 && it.unanswered == 0 && it.datagrams_max <= 30, "{it:?}");
    }
}

/// Prints the tables of `journal/thin-links.md`.
#[test]
#[ignore = "a benchmark"]
fn figures() {
    let (mesh, town) = (World::on_timetable(110_000, 96_000), World::new(7));
    let show = |name: String, world: &World, mesh: Mesh| {
        let runs = on_three_seeds(mesh, world);
        let (lost, it) = (runs.each_ref().map(|it| mesh.meters - it.counted), &runs[0]);
        let each = |count| f64::from(count) / f64::from(mesh.meters);
        println!(
            "{name:32} {:8} lost {lost:?}, {} unanswered, {:.2} envelopes in {:.2} datagrams (up to {}), {} bytes, {}% first, \
             p99 {} ms, quiet at {} s",
            format!("{:?}", mesh.fault),
            it.unanswered,
            each(it.envelopes),
            each(it.datagrams),
            it.datagrams_max,
            it.bytes / u64::from(mesh.meters),
            first_copies_percent(it),
            it.wait_ms_p99,
            it.quiet_ms / 1000,
        );
    };
    for (fault, queue_ms) in FAULTS.into_iter().flat_map(|it| [(it, 2_000), (it, 30_000)]) {
        let link = Mesh { fault, queue_ms, ..Mesh::COLLECTOR };
        for kbit_s in [60, 75, 85, 100, 110, 120, 130, 150, 260] {
            show(format!("{kbit_s} kbit/s, queue {queue_ms}"), &mesh, Mesh { kbit_s, ..link });
        }
        show(format!("800 in 8 s, queue {queue_ms}"), &mesh, Mesh { meters: 800, burst_ms: 8_000, ..link });
        for kbit_s in [150, 200] {
            show(
                format!("{kbit_s} untold, queue {queue_ms}"),
                &mesh,
                Mesh { kbit_s, is_known: false, ..link },
            );
        }
    }
    for (delay_ms, queue_ms) in
        [(1_000, 2_000), (3_000, 2_000), (1_000, 30_000), (2_000, 30_000), (3_000, 30_000)]
    {
        for fault in [Fault::None, Fault::Dead] {
            show(
                format!("delay {delay_ms}, queue {queue_ms}"),
                &town,
                Mesh { delay_ms, queue_ms, fault, ..Mesh::UNKNOWN },
            );
        }
    }
    show("3,000 untold".into(), &town, Mesh { meters: 3_000, delay_ms: 1_000, ..Mesh::UNKNOWN });
    for (fault, ack_ms) in
        FAULTS.into_iter().flat_map(|it| [400, 3_000, 10_000, 25_000].map(|ack_ms| (it, ack_ms)))
    {
        show(format!("wide, acks take {ack_ms}"), &town, Mesh { fault, ack_ms, ..Mesh::WIDE });
    }
    show("forwards take 15 s".into(), &town, Mesh { ack_ms: 16_000, forward_ms: 15_000, ..Mesh::WIDE });
    for outage_ms in [20_000, 52_000, 70_000, 90_000] {
        show(format!("all down until {outage_ms}"), &town, Mesh { outage_ms, ..Mesh::WIDE });
        show(format!("mesh, all down until {outage_ms}"), &mesh, Mesh { outage_ms, ..Mesh::COLLECTOR });
    }
    show("mesh, all down until 300 s".into(), &mesh, Mesh { outage_ms: 300_000, ..Mesh::COLLECTOR });
}

#[test]
fn a_deep_queue_loses_none_of_two_thousand_that_send_within_eight_seconds_on_any_seed() {
    let world = World::on_timetable(110_000, 96_000);
    let mesh = Mesh { burst_ms: 8_000, queue_ms: 30_000, ..Mesh::COLLECTOR };
    let [beside_dead, lost] = [Fault::Dead, Fault::Swallow].map(|fault| {
        Vec::from_iter((0..12).map(|seed| mesh.meters - Mesh { seed, fault, ..mesh }.run(&world).counted))
    });
    assert!(beside_dead == [0; 12] && lost.iter().all(|&it| it < 20), "{beside_dead:?}, {lost:?}");
    assert!(lost.iter().all(|&it| it == 0), "{lost:?}");
}
