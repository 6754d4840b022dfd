//! A home does not hide its readings under keys that everyone has. Tests of running committees are the lab's.

use crate::{folder, meter};
use gridsum_fixtures::played::nowhere;
use gridsum_fixtures::process::{expect, expect_apart};
use gridsum_protocol::rehearsal::lab_utility;

#[test]
fn no_reading_is_signed_for_lab_keys_unless_that_is_asked_for() {
    let mut rehearsal = nowhere();
    rehearsal.terms.utility = lab_utility().public();
    let folder = folder(&rehearsal.sign().unwrap(), 1);
    for arguments in ["submit --interval 0 --wh 1", "run --csv", "request --interval 0 --wh 1 --out payload"]
    {
        let [_, error] = expect_apart(3, &mut meter(&folder, arguments));
        assert!(error.contains("has lab keys"), "{arguments}: {error}");
    }
    // Had a reading of 1 Wh been signed, this one would be refused as a second.
    expect(0, &mut meter(&folder, "request --interval 0 --wh 2 --out payload --allow-lab-keys"));
}
