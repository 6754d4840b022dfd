//! Utilities' own meter ids.

use gridsum_protocol::label::{LETTERED_FIRST, Label};

fn number(id: &str) -> u64 {
    id.parse::<Label>().unwrap().0
}

#[test]
fn ids_keep_their_numbers_and_read_back_as_written() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../../../docs/vectors/meter-ids.json")).unwrap();
    for (id, pinned) in vectors["numbers"].as_object().unwrap() {
        assert_eq!(number(id).to_string(), pinned.as_str().unwrap());
        assert_eq!(&Label(number(&id.to_lowercase())).to_string(), id);
    }
    for refused in vectors["refused"].as_array().unwrap() {
        assert!(refused.as_str().unwrap().parse::<Label>().is_err(), "{refused}");
    }
}

#[test]
fn no_two_numbers_are_shown_alike() {
    let spread = (0..=u64::MAX).step_by(400_000_000_000_037);
    for each in spread.chain(LETTERED_FIRST - 1..LETTERED_FIRST + 50_000).chain([u64::MAX]) {
        assert_eq!(number(&Label(each).to_string()), each);
    }
}
