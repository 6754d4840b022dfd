//! An outage is told from a district that is too small.

use gridsum_protocol::cover::{Count, Rule};
use gridsum_protocol::outage::Coverage;
use gridsum_protocol::totals::{Outcome, Statement};

const RULE: Rule = Rule { meters_min: 50, coverage_min_percent: 25 };

/// Each district has a name, then meters counted, of those vouched, enrolled, and approved.
fn coverage(districts: &[(&str, [u64; 4])]) -> Coverage {
    let statement = |&(name, [counted, vouched, enrolled, size]): &(&str, [u64; 4])| {
        let count = Count { counted, enrolled, vouched, size };
        let published = Outcome::Published { wh: 0, blinding: [0; 32] };
        let outcome =
            RULE.apply([count]).fates[0].refusal().map_or(published, |reason| Outcome::Refused { reason });
        Statement::new(Some(name), outcome, count, Vec::new())
    };
    Coverage::of(RULE, &districts.iter().map(statement).collect::<Vec<_>>())
}

#[test]
fn districts_that_no_reading_could_open_raise_no_alarm() {
    let coverage = coverage(&[
        ("City", [9900, 9900, 10_000, 10_000]),
        ("Hamlet", [0, 0, 49, 49]),
        ("New", [190, 0, 200, 0]),
        ("Rekeyed", [195, 10, 200, 200]),
    ]);
    assert_eq!(coverage.too_small, ["Hamlet", "New", "Rekeyed"]);
    assert!(!coverage.outage);
}

#[test]
fn missing_readings_raise_one() {
    let city = ("City", [100_000; 4]);
    for dark in [[49, 49, 50, 50], [249, 249, 1000, 1000]] {
        let coverage = coverage(&[city, ("Dark", dark)]);
        assert!(coverage.outage && !coverage.low && coverage.silenced == ["Dark"]);
    }
    let thin = coverage(&[city, ("Dim", [499, 499, 1000, 1000])]);
    assert!(thin.outage && thin.thin == ["Dim"]);
    assert!(coverage(&[("City", [899, 899, 1000, 1000])]).outage);
    assert!(!coverage(&[("City", [900, 900, 1000, 1000])]).outage);
}
