//! Committees of other sizes, and faults that strike single machines.

use crate::{OUTCOMES, Run, TOTALS};
use gridsum_check::Rule::*;

fn with_committee(size: usize, workers: usize) -> Run {
    let (mut run, workers) = (Run::good(), vec!["{}"; workers].join(","));
    run.add("committee.toml", &format!("[[terms.members]]\nworkers = [{workers}]\n").repeat(size));
    run
}

#[test]
fn totals_are_owed_while_each_slice_has_five_workers_and_three_aggregators_are_whole() {
    let is_owed = |dead: &[(&str, u32)]| {
        let mut run = with_committee(7, 4);
        dead.iter().for_each(|(nodes, worker)| _ = run.fault("kill", nodes, &format!("worker = {worker}")));
        run.drop_lines(TOTALS, "{").broken().contains(&Deadline)
    };
    assert!(is_owed(&[("[1]", 1), ("[2]", 2), ("[3]", 3)]));
    assert!(is_owed(&[("[1,2]", 0), ("[3,4]", 2)]));
    assert!(!is_owed(&[("[1,2]", 1), ("[3]", 5)]), "worker 5 of four is worker 1");
    assert!(!is_owed(&[("[1,2]", 1), ("[3,4]", 2), ("[5]", 3)]));
}

#[test]
fn committees_of_four_and_ten_are_held_to_their_own_quorums() {
    let cases =
        [(4, "124", "[1,2,4]", "[1,2]", "13"), (10, "123456a", "[1,2,3,4,5,6,10]", "[1,2,3,4,5,6]", "135a")];
    for (size, ackers, signers, too_few, witnesses) in cases {
        let mut run = with_committee(size, 1);
        run.edit(OUTCOMES, "12345", ackers).edit(TOTALS, "[1,2,3,4,5]", signers);
        run.edit("readings.csv", ":135", &format!(":{witnesses}")).summarise();
        run.edit("summary.json", "[1,2,3,4,5,6,7]", &format!("{:?}", vec![0; size]));
        assert_eq!(run.broken(), [], "{size}");
        assert_eq!(run.edit(TOTALS, signers, too_few).broken(), [FiveSigners]);
        assert!(crate::drop_the_partial_reading(&mut run).broken().contains(&OnTimeIsCounted));
    }
}
