//! Meters that share a thin link.

use crate::played::{Played, Table};

/// Two districts of 100 meters, of which the first has a link. Its readings take that about 2 s.
fn play(path: &str, kbit_s: u32) -> Table {
    let town = "--meters 200 --districts 2 --even --dying 0 --interval-s 4 --cutoff-s 12";
    let played = Played::generate(&format!("{town} --link-kbit-s {kbit_s},0"));
    played.run(path).check().assert_exact();
    let (summary, meters) = (played.summary(), played.table("scenario/meters.csv"));
    assert_eq!(summary["saved"], 200);
    assert!(summary["upkeep_bytes"].as_u64() > Some(0), "no meter asked for a handover: {summary}");
    assert_eq!(meters.iter().filter(|row| row["district"] == "D001").count(), 100);
    played.table("record/links.csv")
}

fn bytes_up_a_reading(links: &Table) -> u64 {
    assert_eq!(Vec::from_iter(links.iter().map(|row| &row["district"])), ["D001"]);
    links[0]["bytes_up"].parse::<u64>().unwrap() / 100
}

/// The checker sees to it that no reading was saved sooner than the link allows.
#[test]
fn a_link_carries_its_own_district_and_no_other() {
    assert!((420..840).contains(&bytes_up_a_reading(&play("--relayed", 300))));
}

#[test]
fn meters_that_share_uploads_cross_their_link_first() {
    assert!((420..840).contains(&bytes_up_a_reading(&play("--batched", 300))));
}
