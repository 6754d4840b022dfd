//! The cutoff changes at a boundary.

use crate::deployment::{Deployment, METERS, own_keys, reports};
use crate::support::sleep_until;
use gridsum_protocol::answer::Verdict;

#[test]
fn a_handover_moves_the_cutoff_from_its_first_interval_on() {
    // A cutoff must be shorter than the notice.
    let mut it = Deployment::start_with_notice(8);
    let old = it.committee("epoch0");
    let new = it.ceremony("epoch1", &[1, 2, 3, 4], 1, "--after epoch0 --cutoff 15s --window 3s");
    assert_eq!([&old, &new].map(|committee| committee.schedule().window_ms), [1_000, 3_000]);
    let boundary = it.handover("epoch1");

    // Both intervals are then past the old cutoff, and short of the new.
    let moment = old.schedule().cutoff(boundary) + 3_000;
    let sides = [(&old, boundary - 1, Verdict::Late), (&new, boundary, Verdict::Saved)].map(
        |(committee, interval, verdict)| {
            (committee, reports(committee, interval, own_keys(1..=METERS)), verdict)
        },
    );
    sleep_until(moment);
    let status: serde_json::Value =
        serde_json::from_str(&it.ask((1, 0), "/v1/status", None).unwrap().1).unwrap();
    let open = status["intervals"].as_array().unwrap().iter().find(|open| open["interval"] == boundary);
    assert!(open.unwrap()["after_cutoff_ms"].as_i64().unwrap() < 0, "{status}");
    for (committee, reports, verdict) in sides {
        assert!(it.deliver(committee, reports).iter().all(|delivery| delivery.outcome == Some(verdict)));
    }
    let counted = [boundary - 1, boundary].map(|interval| it.publication(interval).districts()[0].counted);
    assert_eq!(counted, [0, METERS]);
}
