//! Trees from files, and districts from networks. Plans are judged by the files that they write.
#![allow(clippy::unwrap_used)]

use gridsum_areas::districting::{Network, Plan, Report, Sizes};
use gridsum_areas::{Areas, Level};
use gridsum_protocol::cover::Count;
use gridsum_protocol::totals::{Outcome, Refusal, Statement};
use gridsum_sheet::Sheet;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};

#[test]
fn an_area_with_a_refused_district_gives_the_sum_of_the_rest_and_names_it() {
    let file = "\u{feff}District;Substation;Region;Remark\r\nA;North;North;\r\nB;North;North;new\r\nC;;North;\r\nD;South;;\r\n";
    let tree = Areas::read(file.as_bytes()).unwrap().last();
    let total = |name, wh: Option<i64>, counted| {
        let refused = Outcome::Refused { reason: Refusal::TooFewMeters };
        let outcome = wh.map_or(refused, |wh| Outcome::Published { wh, blinding: [0; 32] });
        Statement::new(Some(name), outcome, Count { counted, enrolled: 70 }, Vec::new())
    };
    let totals = [total("A", Some(900), 60), total("B", None, 12), total("C", Some(-100), 65)];
    let [region, north, south] = &tree.sums(&totals)[..] else { panic!() };

    assert_eq!((region.area.level, north.area.level), (Level::Region, Level::Substation));
    assert_eq!(region.partial().map(|it| (it.wh(), it.counted, it.enrolled)), Some((Some(800), 125, 210)));
    assert_eq!((north.partial().unwrap().wh(), north.whole().unwrap().wh()), (Some(900), None));
    assert_eq!(Vec::from_iter(region.refused()), [&totals[1]]);
    assert_eq!((south.partial(), &south.absent[..]), (None, &["D"][..]));
}

#[test]
fn a_file_that_is_no_tree_is_refused_with_its_line() {
    for (rows, why) in [
        ("A,F1,North\nB,F1,South", "line 3: feeder \"F1\" is in substation \"South\" here"),
        ("A,F1,North\nB,F1,", "is in no larger area here"),
        ("A,F1,North\nA,F2,North", "line 3: \"A\" has an area already"),
        ("A,F1,North\nB,F2,north", "differ only by case"),
        ("A,,", "line 2: give a district and an area"),
        ("", "it names no district"),
    ] {
        let error = Areas::read(format!("district,feeder,substation\n{rows}").as_bytes()).unwrap_err();
        assert!(error.to_string().contains(why), "{error}");
    }
}

/// A meter, its transformer, its feeder and its substation. Feeders are numbered anew in each substation.
type Export = Vec<(u64, u32, u32, u32)>;

fn export(seed: u64) -> Export {
    let (mut rng, mut rows, mut transformer) = (StdRng::seed_from_u64(seed), Vec::new(), 0);
    for substation in 0..12 {
        for feeder in 0..rng.random_range(1..6) {
            for _ in 0..rng.random_range(1..8) {
                transformer += 1;
                for _ in 0..rng.random_range(0.0..5.3f64).exp() as u32 {
                    rows.push((rows.len() as u64 + 1, transformer, feeder, substation));
                }
            }
        }
    }
    rows
}

struct Written {
    roster: Vec<u8>,
    districts: BTreeMap<u64, String>,
    tree: Vec<u8>,
    report: Report,
}

fn plan(export: &Export, earlier: Option<&Written>, may_move: bool) -> Written {
    let rows = export.iter().map(|(m, t, f, s)| format!("{m},T{t},F{f},S{s}\n"));
    plan_of(&format!("meter,transformer,feeder,substation\n{}", String::from_iter(rows)), earlier, may_move)
        .unwrap()
}

fn plan_of(csv: &str, earlier: Option<&Written>, may_move: bool) -> anyhow::Result<Written> {
    let mut network = Network::read(csv.as_bytes(), drop)?;
    earlier.map(|earlier| network.read_roster(&earlier.roster[..], drop)).transpose()?;
    let plan = Plan::new(&network, Sizes { meters_min: 50, missing_percent: 20 }, may_move)?;
    let (mut roster, mut tree) = (Vec::new(), Vec::new());
    plan.write_roster(&mut roster)?;
    plan.write_tree(&mut tree)?;
    let rows = Sheet::new(&roster[..])?.skip(1).map(|row| row.unwrap().cells);
    let districts = rows.map(|cells| (cells[0].parse().unwrap(), cells[1].into())).collect();
    Ok(Written { roster, districts, tree, report: plan.report() })
}

fn sets<K: Ord>(pairs: impl Iterator<Item = (K, u64)>) -> BTreeSet<BTreeSet<u64>> {
    let mut sets = BTreeMap::<_, BTreeSet<_>>::new();
    pairs.for_each(|(key, meter)| _ = sets.entry(key).or_default().insert(meter));
    sets.into_values().collect()
}

impl Written {
    /// The meters that each area of a level adds up.
    fn areas(&self, level: Level) -> BTreeSet<BTreeSet<u64>> {
        let tree = Areas::read(&self.tree[..]).unwrap().last();
        let area = |name| tree.areas().iter().position(|it| it.level == level && it.districts.contains(name));
        sets(self.districts.iter().map(|(&meter, name)| (area(name).unwrap(), meter)))
    }

    fn assert_sound(&self, export: &Export, size_min: usize) {
        let substations = sets(export.iter().map(|row| (row.3, row.0)));
        assert_eq!(self.areas(Level::Substation), substations);
        let feeders = self.areas(Level::Feeder);
        for feeder in sets(export.iter().map(|row| ((row.2, row.3), row.0))) {
            assert!(feeders.iter().any(|area| area.is_superset(&feeder)), "a feeder is split");
        }
        for district in sets(self.districts.iter().map(|(&meter, name)| (name, meter))) {
            assert!(district.len() >= size_min || substations.contains(&district), "{}", district.len());
        }
        assert_eq!(self.report.misplaced_meters, 0);
    }
}

#[test]
fn districts_keep_their_fifty_on_a_bad_day_and_each_substation_is_an_exact_sum() {
    let (mut small, mut joined) = (0, 0);
    for seed in 0..40 {
        let export = export(seed);
        let first = plan(&export, None, false);
        first.assert_sound(&export, 63);
        let homes = BTreeSet::from_iter(export.iter().map(|row| (row.1, &first.districts[&row.0])));
        assert_eq!(homes.len(), first.report.transformers, "a transformer is split");
        small += first.report.small_districts.len();
        joined += first.report.joined_feeders;
    }
    assert!(small > 0 && joined > 0);
}

#[test]
fn neither_the_order_of_rows_nor_a_second_run_changes_anything() {
    for seed in 0..40 {
        let mut export = export(seed);
        let first = plan(&export, None, false);
        export.shuffle(&mut StdRng::seed_from_u64(seed));
        for (earlier, may_move) in [(None, false), (Some(&first), false), (Some(&first), true)] {
            let again = plan(&export, earlier, may_move);
            assert!(again.districts == first.districts && again.tree == first.tree, "seed {seed}");
        }
    }
}

/// Homes go, homes come, and there are some new transformers.
fn grown(export: &Export, rng: &mut StdRng) -> Export {
    let mut next = Vec::from_iter(export.iter().copied().filter(|_| rng.random_bool(0.9)));
    for new in 0..30 {
        let (_, old, feeder, substation) = export[rng.random_range(..export.len())];
        let (transformer, count) = if new < 6 { (1000 + new, rng.random_range(1..90)) } else { (old, 8) };
        next.extend(
            (0..count).map(|at| (u64::from(100_000 + 100 * new + at), transformer, feeder, substation)),
        );
    }
    next
}

#[test]
fn next_months_export_moves_no_meter_where_a_fresh_plan_would() {
    let mut redrawn = 0;
    for seed in 0..40 {
        let first = plan(&export(seed), None, false);
        let next = grown(&export(seed), &mut StdRng::seed_from_u64(seed));
        let moves = |later: &Written| {
            let is_moved =
                |(meter, name): &(&u64, &String)| first.districts.get(meter).is_some_and(|it| it != *name);
            later.districts.iter().filter(is_moved).count()
        };
        let second = plan(&next, Some(&first), false);
        assert_eq!((moves(&second), second.report.moved_meters), (0, 0));
        second.assert_sound(&next, 1);
        redrawn += moves(&plan(&next, None, false));
    }
    assert!(redrawn > 0);
}

#[test]
fn meters_that_were_switched_elsewhere_are_reported_and_move_only_when_asked() {
    let mut inexact = 0;
    for seed in 0..40 {
        let first = plan(&export(seed), None, false);
        let mut next = grown(&export(seed), &mut StdRng::seed_from_u64(seed));
        next.iter_mut().filter(|row| row.1 % 23 == 0).for_each(|row| (row.2, row.3) = (0, (row.3 + 1) % 12));

        let kept = plan(&next, Some(&first), false);
        let wrong =
            sets(next.iter().map(|row| (row.3, row.0))).difference(&kept.areas(Level::Substation)).count();
        assert_eq!((kept.report.moved_meters, kept.report.inexact_substations.len()), (0, wrong));
        inexact += wrong;

        let moved = plan(&next, Some(&first), true);
        moved.assert_sound(&next, 57);
        assert_eq!(plan(&next, Some(&moved), true).report.moved_meters, 0);
    }
    assert!(inexact > 0);
}

#[test]
fn names_that_repeat_or_are_too_long_are_told_apart_and_keys_are_carried() {
    let long = "é".repeat(80);
    let places =
        ["T1,F1,North".into(), "T1,F1,South".into(), format!("{long}a,F1,=S"), format!("{long}b,F1,=S")];
    let rows = (0..280).map(|meter| format!("k{meter},{meter},{}\n", places[meter / 70]));
    let csv = format!("Signing key,meter,transformer,feeder,substation\n{}", String::from_iter(rows));
    let written = plan_of(&csv, None, false).unwrap();
    let names = BTreeSet::from_iter(written.districts.values());
    assert!(names.len() == 4 && names.iter().all(|name| name.len() <= 100), "{names:?}");
    assert_eq!(written.areas(Level::Feeder).len(), 3);
    assert!(written.roster.starts_with(b"meter,district,signing_key\n0,T1,k0\n1,T1,k1\n"));
    assert!(String::from_utf8(written.tree).unwrap().contains(",'=S: F1,'=S,"));
}

#[test]
fn an_export_with_a_bad_row_is_refused_with_its_line() {
    let split = plan_of("meter,transformer,feeder,substation,region\n1,T,F,S,Coast\n2,T,F,S,", None, false);
    assert!(split.err().unwrap().to_string().contains("line 3: substation \"S\" is in another region"));
    for (rows, why) in [
        ("1,T,F,S\n1,U,F,S", "line 3: meter 1 is there twice"),
        ("1,T,,S", "line 2: give the meter a transformer, a feeder"),
        ("1.2E+15,T,F,S", "line 2: \"1.2E+15\" is not a meter id"),
        ("1,T,F,North\n2,U,F,NORTH", "differ only by case"),
        ("", "it names no meter"),
    ] {
        let error =
            plan_of(&format!("meter,transformer,feeder,substation\n{rows}"), None, false).err().unwrap();
        assert!(error.to_string().contains(why), "{error}");
    }
}
