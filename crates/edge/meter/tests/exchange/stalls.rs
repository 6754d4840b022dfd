//! What a fleet does to its link, and to the operators', while the committee gives no receipts.

use crate::mesh::{Fault, Figures, Mesh};
use crate::plan::Sending;
use crate::servers::World;

const TOGETHER: [usize; 7] = [0; 7];
const THREE_CUT_OFF: [usize; 7] = [0, 0, 0, 0, 1, 1, 1];
const ONE_CUT_OFF: [usize; 7] = [0, 0, 0, 0, 0, 0, 1];
const IN_PAIRS: [usize; 7] = [0, 0, 1, 1, 2, 2, 3];
const ALL_APART: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];

fn on_seeds(seeds: std::ops::Range<u64>, mesh: Mesh, worlds: &[World]) -> Vec<Figures> {
    std::thread::scope(|scope| {
        let runs = Vec::from_iter(
            seeds.map(|seed| scope.spawn(move || Mesh { seed, ..mesh }.run_intervals(worlds))),
        );
        runs.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

/// Plays the time up to the cutoff, and returns how many readings each of four seeds loses.
fn lost(mesh: Mesh, world: World) -> Vec<u32> {
    let end_ms = world.committee.schedule().cutoff_ms;
    on_seeds(0..4, Mesh { end_ms, ..mesh }, &[world]).iter().map(|it| mesh.meters - it.counted).collect()
}

fn lost_on_a_mesh(meters: u32, fault: Fault, sides: [usize; 7]) -> Vec<u32> {
    lost(
        Mesh { meters, fault, sides, stall_ms: 150_000, ..Mesh::COLLECTOR },
        World::on_timetable(110_000, 96_000),
    )
}

/// The same in a stall, with the window that `gridsum mesh` gives.
fn lost_as_planned(mesh: Mesh) -> Vec<u32> {
    lost(Mesh { stall_ms: 150_000, ..mesh }, World::on_timetable(110_000, mesh.planned_window_ms()))
}

#[test]
fn a_partition_costs_a_mesh_no_reading() {
    for meters in [2_000, 1_300, 1_000] {
        for (fault, sides) in
            [(Fault::None, THREE_CUT_OFF), (Fault::Dead, ONE_CUT_OFF), (Fault::None, ALL_APART)]
        {
            assert_eq!(lost_on_a_mesh(meters, fault, sides), [0; 4], "of {meters}: {fault:?}, {sides:?}");
        }
    }
}

#[test]
fn nor_does_a_backlog_beside_two_faulty_operators() {
    for meters in [2_000, 1_300, 1_000] {
        for fault in [Fault::None, Fault::Dead, Fault::Swallow, Fault::Withhold, Fault::Lure, Fault::FeignCut]
        {
            assert_eq!(lost_on_a_mesh(meters, fault, TOGETHER), [0; 4], "of {meters} beside {fault:?}");
        }
    }
}

#[test]
fn nor_does_a_partition_beside_two_liars() {
    for sides in [THREE_CUT_OFF, ONE_CUT_OFF] {
        assert_eq!(lost_on_a_mesh(2_000, Fault::Swallow, sides), [0; 4], "{sides:?}");
    }
}

#[test]
fn nor_does_one_beside_liars_that_ask_for_reports_and_drop_them() {
    assert_eq!(
        lost_as_planned(Mesh { fault: Fault::Lure, sides: THREE_CUT_OFF, ..Mesh::planned(Sending::Even) }),
        [0; 4]
    );
}

#[test]
fn nor_does_any_split_with_room_for_three_copies() {
    for meters in [1_300, 1_200] {
        for fault in [Fault::Dead, Fault::Swallow, Fault::Lure, Fault::FeignCut] {
            for sides in [THREE_CUT_OFF, IN_PAIRS, ALL_APART] {
                assert_eq!(lost_on_a_mesh(meters, fault, sides), [0; 4], "of {meters}: {fault:?}, {sides:?}");
            }
        }
    }
}

#[test]
fn liars_that_only_say_that_they_are_cut_off_gain_nothing_by_a_burst_or_a_lossy_link() {
    let mesh = Mesh { fault: Fault::FeignCut, ..Mesh::COLLECTOR };
    for mesh in [
        Mesh { burst_ms: 8_000, ..mesh },
        Mesh { kbit_s: 240, first_ms: 35_000, burst_ms: 12_000, ..mesh },
        Mesh { delay_ms: 700, loss: 0.05, ..mesh },
    ] {
        assert_eq!(lost(mesh, World::on_timetable(110_000, 96_000)), [0; 4], "{mesh:?}");
    }
}

#[test]
fn nor_do_five_operators_that_are_all_apart() {
    assert_eq!(
        lost_as_planned(Mesh { fault: Fault::Dead, sides: ALL_APART, ..Mesh::planned(Sending::Even) }),
        [0; 4]
    );
}

#[test]
fn a_planned_link_loses_nothing_in_any_split_whenever_its_meters_send_and_however_far_they_are() {
    let [even, at_once, halfway] = [Sending::Even, Sending::AtOnce, Sending::Any].map(Mesh::planned);
    for plan in [even, at_once, halfway, Mesh { kbit_s: halfway.kbit_s, ..at_once }] {
        let plan = Mesh { meters: plan.meters / 4, kbit_s: plan.kbit_s.div_ceil(4), ..plan };
        for (delay_ms, queue_ms) in [(20, 2_000), (700, 2_000), (1_500, 30_000)] {
            for fault in [Fault::Dead, Fault::Swallow, Fault::Lure, Fault::FeignCut] {
                for sides in [TOGETHER, THREE_CUT_OFF, ALL_APART] {
                    let mesh = Mesh { delay_ms, queue_ms, fault, sides, ..plan };
                    assert_eq!(lost_as_planned(mesh), [0; 4], "{mesh:?}");
                }
            }
        }
    }
}

/// That is what the ceremony offers to a link that cannot be widened. Its meters take no notes.
#[test]
fn nor_does_the_old_density_with_the_later_cutoff_that_it_now_needs() {
    let (fault, sides) = (Fault::Swallow, THREE_CUT_OFF);
    let mesh =
        Mesh { meters: 400, kbit_s: 30, delay_ms: 700, burst_ms: 8_000, fault, sides, ..Mesh::COLLECTOR };
    let plan = mesh.plan(Sending::AtOnce);
    let world = World::on_timetable(plan.cutoff_ms(), plan.window_ms());
    let lost = lost(Mesh { stall_ms: plan.cutoff_ms() + 40_000, ..mesh }, world);
    assert_eq!(lost, [0; 4]);
}

#[test]
#[should_panic(expected = "known issue: mesh-of-older-plan")]
fn nor_with_its_old_cutoff_beside_liars_that_ask_for_reports_and_drop_them() {
    assert_eq!(lost_on_a_mesh(2_000, Fault::Lure, THREE_CUT_OFF), [0; 4], "known issue: mesh-of-older-plan");
}

#[test]
#[should_panic(expected = "known issue: mesh-of-older-plan")]
fn nor_with_its_old_cutoff_if_five_operators_are_all_apart() {
    assert_eq!(lost_on_a_mesh(2_000, Fault::Dead, ALL_APART), [0; 4], "known issue: mesh-of-older-plan");
}

/// Pins a limit: journal/bugs/bug-overfull-mesh.md. Each meter has 1,031 bytes, and three envelopes take 1,278.
#[test]
fn beside_two_liars_that_pose_as_cut_off_that_split_costs_under_a_fifth() {
    for fault in [Fault::Swallow, Fault::FeignCut] {
        let lost = lost_on_a_mesh(2_000, fault, ALL_APART);
        assert!(lost.iter().all(|it| (56..400).contains(it)), "{lost:?} beside {fault:?}");
    }
}

/// Meters that took no notes there filled it just before the cutoff.
#[test]
fn nor_does_a_link_with_more_room_than_was_planned() {
    for meters in [690, 550, 360, 220] {
        let (fault, burst_ms) = (Fault::FeignCut, 8_000);
        let mesh = Mesh { meters, fault, burst_ms, sides: ALL_APART, stall_ms: 150_000, ..Mesh::COLLECTOR };
        assert_eq!(lost(mesh, World::on_timetable(110_000, 96_000)), [0; 4], "of {meters}");
    }
}

#[test]
fn nor_one_that_is_both_slow_and_lossy() {
    let (fault, sides) = (Fault::Swallow, ALL_APART);
    let mesh =
        Mesh { meters: 692, delay_ms: 1_500, queue_ms: 30_000, loss: 0.05, fault, sides, ..Mesh::COLLECTOR };
    assert_eq!(lost_as_planned(mesh), [0; 4]);
}

/// The cap is the sizing table's, of 100,000 datagrams a second for five million meters.
#[test]
fn meters_that_wait_for_receipts_keep_no_first_copy_off_an_operator_s_link() {
    let town = Mesh { meters: 5_000, cap: Some(100), stragglers: 100, stall_ms: 61_000, ..Mesh::WIDE };
    for (fault, sides) in [
        (Fault::Dead, TOGETHER),
        (Fault::Swallow, TOGETHER),
        (Fault::Lure, TOGETHER),
        (Fault::Dead, ONE_CUT_OFF),
        (Fault::None, THREE_CUT_OFF),
    ] {
        assert_eq!(lost(Mesh { fault, sides, ..town }, World::new(7)), [0; 4], "{fault:?}, {sides:?}");
    }
}

/// Meters that hear nobody send up to thirty datagrams each.
#[test]
fn nor_does_what_they_send_in_an_outage_keep_that_link_full_afterwards() {
    let town = Mesh { meters: 2_500, cap: Some(50), fault: Fault::Dead, ..Mesh::WIDE };
    assert_eq!(lost(Mesh { outage_ms: 15_000, ..town }, World::new(7)), [0; 4]);
    let it = Mesh { outage_ms: 70_000, ..town }.run(&World::new(7));
    assert!(it.unanswered == 0 && it.quiet_ms < 180_000, "{it:?}");
}

/// Each interval's receipts may take three times what the link needs for 1,300 bytes a meter.
#[test]
fn a_mesh_that_is_owed_two_intervals_receipts_has_them_in_the_time_promised() {
    let (fault, sides) = (Fault::Dead, ONE_CUT_OFF);
    let mesh = Mesh { meters: 840, burst_ms: 41_000, fault, sides, stall_ms: 240_000, ..Mesh::COLLECTOR };
    for it in on_seeds(0..2, mesh, &World::in_a_row(2, 180_000, 55_000, 41_000)) {
        assert!(it.counted == 1_680 && it.unanswered == 0 && it.quiet_ms < 302_000 + 2 * 175_000, "{it:?}");
    }
}

/// The promise is 60 s, and three times what the link needs for 1,300 bytes a meter.
#[test]
fn so_has_one_that_loses_a_tenth_of_its_datagrams() {
    let mesh = Mesh { meters: 1_200, burst_ms: 58_000, fault: Fault::Dead, loss: 0.1, ..Mesh::COLLECTOR };
    for it in on_seeds(0..4, mesh, &[World::on_timetable(72_000, 58_000)]) {
        assert!(it.unanswered == 0 && it.quiet_ms < 74_000 + 310_000, "{it:?}");
    }
}

/// Each meter then needs five answers in place of one.
#[test]
fn polls_stay_within_the_link_when_operators_answer_only_for_themselves() {
    let mesh = Mesh { meters: 400, kbit_s: 30, queue_ms: 10_000, is_retired: true, ..Mesh::COLLECTOR };
    for fault in [Fault::None, Fault::Dead, Fault::Swallow] {
        let it = Mesh { fault, ..mesh }.run(&World::on_timetable(110_000, 96_000));
        assert!(it.unanswered == 0 && it.dropped < it.datagrams / 5, "{it:?} beside {fault:?}");
    }
}

/// Prints the tables of `journal/waiting-meters.md`, or the rows whose names begin with a word of `ONLY`.
#[test]
#[ignore = "a benchmark"]
fn stall_figures() {
    let only = std::env::var("ONLY").unwrap_or_default();
    let show = |name: &str, worlds: &[World], mesh: Mesh| {
        if !only.split(',').any(|it| name.starts_with(it)) {
            return;
        }
        let mesh = if name.starts_with("owed") {
            mesh
        } else {
            Mesh { end_ms: worlds[0].committee.schedule().cutoff_ms, ..mesh }
        };
        let (runs, readings) = (on_seeds(100..104, mesh, worlds), mesh.meters * worlds.len() as u32);
        let all = |figure: &dyn Fn(&Figures) -> u32| Vec::from_iter(runs.iter().map(figure));
        let each = |count| f64::from(count) / f64::from(readings);
        println!(
            "{name:24} {:8} lost {:?}, {} with under three, {} unanswered, {:.2} envelopes in {:.1} datagrams, {} bytes, \
             {} dropped, p99 {} s, quiet at {:?} s",
            format!("{:?}", mesh.fault),
            all(&|it| readings - it.counted),
            readings - runs[0].owed,
            runs[0].unanswered,
            each(runs[0].envelopes),
            each(runs[0].datagrams),
            runs[0].bytes / u64::from(mesh.meters),
            runs[0].dropped,
            runs[0].wait_ms_p99 / 1000,
            all(&|it| (it.quiet_ms / 1000) as u32),
        );
    };
    let (mesh, town) = ([World::on_timetable(110_000, 96_000)], [World::new(7)]);
    let cuts = [
        ("stall", TOGETHER),
        ("3|4", THREE_CUT_OFF),
        ("1|6", ONE_CUT_OFF),
        ("pairs", IN_PAIRS),
        ("apart", ALL_APART),
    ];
    for fault in [Fault::None, Fault::Dead, Fault::Swallow, Fault::Lure, Fault::FeignCut] {
        for (name, sides) in cuts {
            let it = Mesh { fault, sides, stall_ms: 150_000, ..Mesh::COLLECTOR };
            show(&format!("mesh, {name}"), &mesh, it);
            show(&format!("mesh, from 65 s, {name}"), &mesh, Mesh { stall_from_ms: 65_000, ..it });
            show(&format!("wide, {name}"), &mesh, Mesh { meters: 1_300, ..it });
            show(&format!("wider, {name}"), &mesh, Mesh { meters: 1_000, ..it });
            let capped =
                Mesh { meters: 5_000, cap: Some(100), stragglers: 100, stall_ms: 61_000, ..Mesh::WIDE };
            show(&format!("capped, {name}"), &town, Mesh { fault, sides, ..capped });
        }
        for (burst_ms, queue_ms) in
            [(8_000, 2_000), (8_000, 30_000), (22_000, 30_000), (8_000, 60_000), (30_000, 2_000)]
        {
            let it = Mesh { fault, burst_ms, queue_ms, ack_ms: 1_200, ..Mesh::COLLECTOR };
            show(&format!("burst {burst_ms}, {queue_ms}"), &mesh, it);
        }
        show("even 130", &mesh, Mesh { fault, kbit_s: 130, ack_ms: 1_200, ..Mesh::COLLECTOR });
        show("even slow", &mesh, Mesh { fault, ack_ms: 10_000, ..Mesh::COLLECTOR });
        show("even lossy", &mesh, Mesh { fault, loss: 0.05, ack_ms: 1_200, ..Mesh::COLLECTOR });
        show("even bad", &mesh, Mesh { fault, loss: 0.25, kbit_s: 240, ack_ms: 1_200, ..Mesh::COLLECTOR });
        let short = Mesh {
            fault,
            meters: 840,
            burst_ms: 41_000,
            sides: ONE_CUT_OFF,
            stall_ms: 240_000,
            ..Mesh::COLLECTOR
        };
        show("owed, two", &World::in_a_row(2, 180_000, 55_000, 41_000), short);
        show(
            "owed, two, retired",
            &World::in_a_row(2, 180_000, 55_000, 41_000),
            Mesh { is_retired: true, ..short },
        );
        show("owed, two of five", &World::in_a_row(5, 180_000, 55_000, 41_000), short);
        show(
            "owed, beyond the plan",
            &World::in_a_row(2, 180_000, 110_000, 96_000),
            Mesh { fault, ..Mesh::COLLECTOR },
        );
        show("owed, retired", &mesh, Mesh { fault, is_retired: true, ..Mesh::COLLECTOR });
        show("owed, outage", &mesh, Mesh { fault, outage_ms: 300_000, ..Mesh::COLLECTOR });
    }
}
