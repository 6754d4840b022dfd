//! New keys and another class, while the rows that they replace still count.

use crate::deployment::{Deployment, METERS, eventually, own_keys, reports, row};
use gridsum_protocol::answer::{Notice, Verdict};

#[test]
fn former_keys_and_classes_count_in_exact_totals_that_pass_the_audit_until_the_operators_end_that() {
    let mut it = Deployment::start();
    it.write(
        "enrol.csv",
        [row(1, "Harbour", 101), row(2, "Harbour", 102), "3,,industrial\n".into()].concat(),
    );
    let (from, committee) = (it.amend("roster change --enrol enrol.csv"), it.committee("epoch0"));
    assert_eq!(it.history()[0]["overlaps"], true);
    // A node that starts finds the former rows by itself.
    it.kill_node((1, 0));
    it.start_node((1, 0));

    // Only meter 1 has been switched over.
    let meters = [(1, 101)].into_iter().chain(own_keys(2..=METERS));
    let deliveries = it.deliver(&committee, reports(&committee, from, meters));
    assert!(deliveries.iter().all(|delivery| delivery.outcome == Some(Verdict::Saved)));
    assert_eq!(it.publication(from).districts()[0].wh(), Some((1..=METERS as i64).sum()));
    it.run(0, &format!("export --interval {from} --out overlap.bundle"));
    it.run(0, "audit --bundle overlap.bundle");

    eventually("the end of the overlap", || it.history().len() == 2);
    let end = it.history()[1]["holds_from"].as_u64().unwrap();
    assert!(
        end >= from + committee.terms().notice_intervals,
        "the overlap of {from} to {end} is under a notice"
    );
    let end = end.max(it.next_interval());
    let deliveries = it.deliver(&committee, reports(&committee, end, own_keys(2..=3)));
    let refusals = deliveries.iter().map(|it| it.notices.certain_refusal(committee.threshold()));
    assert_eq!(Vec::from_iter(refusals), [Some(Notice::BadTicket), Some(Notice::WrongClass)]);
}
