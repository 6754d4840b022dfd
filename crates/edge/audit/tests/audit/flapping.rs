//! Who is named for dropping out.

use crate::server::{Conduct::Honest, serve};
use crate::world::{INTERVAL, World};
use gridsum_audit::flapping::{Attendance, Flapping};
use gridsum_protocol::list::Listed;
use gridsum_protocol::{MeterId, ReportId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::ops::Range;
use std::time::Instant;

fn listed(meters: impl Iterator<Item = MeterId>) -> Vec<Listed> {
    meters.map(|meter| Listed { meter, report: ReportId::default() }).collect()
}

#[test]
fn a_meter_is_named_in_its_own_district_among_the_most() {
    let last = gridsum_protocol::roster::DISTRICTS_MAX as MeterId - 1;
    let parts = Vec::from_iter((0..=last).map(|meter| (format!("D{meter}"), listed(meter..=meter))));
    let mut attendance = Attendance::default();
    for absent in [None, Some(70_000), None] {
        let present = parts.iter().filter(|(_, list)| Some(list[0].meter) != absent);
        attendance.add(present.map(|(name, list)| (&name[..], &list[..])));
    }
    assert_eq!(Vec::from_iter(attendance.flapping(1).into_keys()), ["D70000"]);
}

#[test]
fn a_lapse_is_a_return_however_long_the_absence() {
    let rolls = ["#.#.#.#.#.", "#..#...#.#", "#########.", "....######", "#........#", "##.##.####"];
    let mut attendance = Attendance::default();
    for interval in 0..10 {
        let list =
            listed((0..).zip(rolls).filter(|(_, roll)| roll.as_bytes()[interval] == b'#').map(|(m, _)| m));
        attendance.add([(if interval < 9 { "Old" } else { "New" }, &list[..])]);
    }
    let named = Vec::from_iter(attendance.flapping(attendance.lapses_unlikely()));
    let moved = Flapping { meter: 1, lapses: 3, counted: 4 };
    assert_eq!(named, [("New", vec![moved]), ("Old", vec![Flapping { meter: 0, lapses: 4, counted: 5 }])]);
    assert_eq!(attendance.flapping(1)["New"].iter().map(|named| named.meter).collect::<Vec<_>>(), [1, 5, 4]);
}

#[test]
fn a_home_that_is_kept_out_stands_out_from_those_that_fail_by_chance() {
    let attendance = day(20_000, 96, |_| {});
    let named = attendance.flapping(attendance.lapses_unlikely()).into_values().flatten();
    assert_eq!(named.map(|named| named.meter).collect::<Vec<_>>(), [VICTIM]);
}

/// Who is named of 390 meters in five districts. Each misses intervals at its own rate, and meter 7 every other one too.
fn named_on_a_mesh(seed: u64, intervals: u64, missing: Range<f64>) -> [Vec<MeterId>; 2] {
    let (mut attendance, mut rng) = (Attendance::default(), ChaCha8Rng::seed_from_u64(seed));
    let rates = Vec::from_iter((0..390).map(|_| rng.random_range(missing.clone())));
    for interval in 0..intervals {
        let mut is_in =
            |&meter: &MeterId| !rng.random_bool(rates[meter as usize]) && (meter, interval % 2) != (7, 1);
        let lists =
            Vec::from_iter((0..5).map(|d| (format!("D{d}"), listed((d..390).step_by(5).filter(&mut is_in)))));
        attendance.add(lists.iter().map(|(name, list)| (&name[..], &list[..])));
    }
    [Default::default(), attendance.lossy_districts()].map(|lossy| {
        let named = attendance.flapping_beside(attendance.lapses_unlikely(), &lossy);
        named.into_values().flatten().map(|named| named.meter).collect()
    })
}

#[test]
fn on_a_lossy_mesh_only_the_home_that_is_kept_out_is_named() {
    for (seed, intervals) in (0..10).zip([96, 192].into_iter().cycle()) {
        let [by_one_threshold, named] = named_on_a_mesh(seed, intervals, 0.03..0.08);
        assert!(by_one_threshold.len() > 10, "the mesh is not lossy enough");
        assert_eq!(named, [7]);
        let [_, named] = named_on_a_mesh(seed, intervals, 0.3..0.4);
        assert!(named.contains(&7), "making all meters lapse has hidden it");
    }
}

#[test]
#[ignore = "a benchmark"]
fn false_alarms_on_lossy_meshes() {
    for missing in [0.0..0.01, 0.01..0.03, 0.03..0.08, 0.0..0.16, 0.1..0.2, 0.2..0.3] {
        for intervals in [24, 48, 96, 672] {
            let runs = Vec::from_iter((0..100).map(|seed| named_on_a_mesh(seed, intervals, missing.clone())));
            let others =
                [0, 1].map(|rule| runs.iter().flat_map(|it| &it[rule]).filter(|it| **it != 7).count());
            let found = runs.iter().filter(|it| it[1].contains(&7)).count();
            println!(
                "{missing:?}, {intervals} intervals: {others:?} by chance in 100 runs, and the home in {found}"
            );
        }
    }
}

#[tokio::test]
async fn an_interval_that_cannot_be_read_is_reported_and_is_nobodys_lapse() {
    let (_, reader) = serve(World::new(&[50]), [Honest; 7]).await;
    let (attendance, unread) = Attendance::fetch(&reader, INTERVAL - 1..=INTERVAL + 1).await;
    assert_eq!(
        unread.iter().map(|(interval, _)| *interval).collect::<Vec<_>>(),
        [INTERVAL - 1, INTERVAL + 1]
    );
    assert_eq!((attendance.intervals(), attendance.flapping(0)["D0"].len()), (1, 50));
}

#[test]
#[ignore = "a benchmark"]
fn cost_and_false_alarms_with_two_million_meters() {
    let start = Instant::now();
    day(2_000_000, 192, |attendance| {
        let (intervals, lapses) = (attendance.intervals(), attendance.lapses_unlikely());
        if [8, 15, 31, 47, 96, 192].contains(&intervals) {
            let others =
                attendance.flapping(lapses).into_values().flatten().filter(|named| named.meter != VICTIM);
            println!(
                "{intervals} intervals, {lapses} lapses: {} by chance, {:?}",
                others.count(),
                start.elapsed()
            );
        }
    });
}

const VICTIM: MeterId = 1234;

/// Each meter misses one interval in 200, and the victim one in eight. Districts of 5,000 are dealt in turn.
fn day(meters: u64, intervals: u64, mut after_each: impl FnMut(&Attendance)) -> Attendance {
    let (mut attendance, mut rng, districts) =
        (Attendance::default(), ChaCha8Rng::seed_from_u64(1), meters / 5000);
    for interval in 0..intervals {
        let mut is_in = |&meter: &MeterId| rng.random_ratio(199, 200) && (meter, interval % 8) != (VICTIM, 4);
        let list =
            |d: u64| (format!("D{d}"), listed((d..meters).step_by(districts as usize).filter(&mut is_in)));
        let lists: Vec<_> = (0..districts).map(list).collect();
        attendance.add(lists.iter().map(|(name, list)| (&name[..], &list[..])));
        after_each(&attendance);
    }
    attendance
}
