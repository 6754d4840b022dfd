//! Which districts open, which join the pool, and which are in no total.

use crate::run::Run;
use crate::{LISTS, OUTCOMES, TOTALS};
use gridsum_check::Rule::*;

/// The good run with a district C, of which `counted` meters send 100 Wh and the rest stay silent.
fn with_district(coverage_percent: u8, size: u32, counted: u32, status: &str) -> Run {
    let mut run = Run::good();
    run.add("scenario.toml", &format!("coverage_min_percent = {coverage_percent}"));
    for meter in 1000..1000 + size {
        run.add("meters.csv", &format!("{meter},C,industrial"));
    }
    for meter in 1000..1000 + counted {
        run.add("readings.csv", &format!("{meter},0,100,0,repeat:2"));
        run.add(OUTCOMES, &format!("{meter},0,100,id{meter},0,saved,9,34567"));
        run.add(LISTS, &format!("0,C,{meter},id{meter}"));
    }
    let wh = if status == "published" { (100 * counted).to_string() } else { "null".into() };
    let total = format!(r#""district":"C","status":"{status}","wh":{wh},"meters":{counted}"#);
    run.add(TOTALS, &format!(r#"{{"interval":0,{total},"signers":[1,2,3,4,5],"from":1,"seen_ms":21000}}"#));
    run
}

/// Has the system's total cover more than district A.
fn add_to_system(run: &mut Run, wh: u32, meters: u32) -> &mut Run {
    let system = |wh, meters| format!(r#"null,"status":"published","wh":{wh},"meters":{meters}"#);
    run.edit(TOTALS, &system(610, 61), &system(610 + wh, 61 + meters))
}

#[test]
fn a_district_opens_at_exactly_its_coverage() {
    assert_eq!(add_to_system(&mut with_district(25, 240, 60, "published"), 6000, 60).broken(), []);
    assert!(with_district(25, 240, 60, "refused").broken().contains(&LargeIsPublished));

    assert_eq!(with_district(25, 241, 60, "refused").broken(), []);
    assert_eq!(with_district(25, 241, 60, "published").broken(), [DarkIsRefused]);
}

#[test]
fn absent_coverage_means_none() {
    let mut run = with_district(25, 999, 50, "published");
    assert_eq!(add_to_system(&mut run, 5000, 50).drop_lines("scenario.toml", "coverage").broken(), []);
}

#[test]
fn a_pool_of_fifty_belongs_in_the_system_total() {
    let mut run = with_district(25, 188, 47, "refused");
    assert_eq!(run.broken(), [ExactSum, ListLength]);
    assert_eq!(add_to_system(&mut run, 4730, 50).broken(), []);
}

#[test]
fn a_dark_district_cannot_fill_the_pool() {
    for (size, counted) in [(189, 47), (241, 60)] {
        let mut run = with_district(25, size, counted, "refused");
        assert_eq!(run.broken(), []);
        let broken = add_to_system(&mut run, 100 * counted + 30, counted + 3).broken();
        assert_eq!(broken, [ExactSum, ListLength, NoSubtraction]);
    }
}

#[test]
fn a_dark_district_neither_joins_an_open_pool_nor_closes_it() {
    let mut run = with_district(25, 60, 47, "refused");
    for meter in 2000..2005 {
        run.add("meters.csv", &format!("{meter},D,household"));
    }
    run.add("readings.csv", "2000,0,7,0,ok").add(OUTCOMES, "2000,0,7,idD,0,saved,9,34567");
    let total = run.files[TOTALS].lines().last().unwrap().replace("\"C\"", "\"D\"").replace(":47,", ":1,");
    run.add(LISTS, "0,D,2000,idD").add(TOTALS, &total);
    assert!(run.broken().contains(&ExactSum));
    assert_eq!(add_to_system(&mut run, 4730, 50).broken(), []);
    assert!(run.edit(TOTALS, "5340,\"meters\":111", "5347,\"meters\":112").broken().contains(&NoSubtraction));
}

#[test]
fn coverage_over_a_hundred_percent_is_an_error() {
    assert!(Run::good().add("scenario.toml", "coverage_min_percent = 101").check().is_err());
}
