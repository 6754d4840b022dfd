//! Approvals that come back from a backup, and may have been taken back since.

use crate::operator::{OWN_KEYS, Operator, register, removals, rows, signed_for};
use gridsum_protocol::application::Objection::*;
use gridsum_register::{ApprovalFolder, Basis};
use std::path::Path;

/// Sets these approvals aside as a restore does, in place of the operator's.
fn restore(operator: &mut Operator, keys: &Path, backup: &[gridsum_register::Approval]) {
    let folder = ApprovalFolder::beside(&keys.join("operator.key"));
    backup.iter().for_each(|approval| drop(folder.add(approval).unwrap()));
    std::fs::rename(keys.join("approved-rows"), keys.join("approved-rows.old")).unwrap();
    start(operator, keys);
}

fn start(operator: &mut Operator, keys: &Path) {
    let folder = ApprovalFolder::beside(&keys.join("operator.key"));
    folder.take_over_restored(&Vec::from_iter(&operator.adopted)).unwrap();
    operator.approvals = folder.read().unwrap();
}

#[test]
fn additions_that_were_approved_do_not_come_to_rest_on_the_utilitys_word_by_a_restore() {
    let (mut operator, keys) = (Operator::new(&[("Harbour", 400)]), tempfile::tempdir().unwrap());
    let added = rows(500..620, "Harbour", 2);
    operator.approve(&added);
    assert_eq!(operator.offer(Basis::UtilitysWord, &added), [None; 120]);
    let backup = std::mem::take(&mut operator.approvals);
    assert_eq!(operator.offer(Basis::UtilitysWord, &rows(620..623, "Harbour", 2)), [Some(OverLimit); 3]);
    restore(&mut operator, keys.path(), &backup);
    assert_eq!(operator.offer(Basis::UtilitysWord, &rows(620..623, "Harbour", 2)), [None; 3]);
}

#[test]
fn an_approval_that_was_taken_back_lets_no_move_through_and_no_removals_a_few_at_a_time() {
    let (mut operator, keys) =
        (Operator::new(&[("Harbour", 400), ("Hill", 400)]), tempfile::tempdir().unwrap());
    let (gone, moved) = (removals(0..150), rows(1000..1001, "Harbour", OWN_KEYS));
    operator.approve(&[&gone[..], &moved].concat());
    let backup = std::mem::take(&mut operator.approvals);
    restore(&mut operator, keys.path(), &backup);
    assert_eq!(operator.offer(Basis::UtilitysWord, &moved), [Some(Move)]);
    let register = register(&gone);
    for passing in [20, 0] {
        assert_eq!(signed_for(&operator.offer(Basis::Register(&register), &gone)), passing);
        start(&mut operator, keys.path());
    }
}

#[test]
fn rows_that_were_approved_after_the_backup_count_as_unattended_until_the_next_approval() {
    let (mut operator, keys) = (Operator::new(&[("Harbour", 400)]), tempfile::tempdir().unwrap());
    let register = register(&removals(0..70));
    for meters in [0..30, 30..60] {
        operator.approve(&removals(meters.clone()));
        operator.offer(Basis::Register(&register), &removals(meters));
    }
    let backup = [operator.approvals.remove(0)];
    restore(&mut operator, keys.path(), &backup);
    assert_eq!(operator.offer(Basis::Register(&register), &removals([60])), [Some(OverLimit)]);
    operator.approve(&removals([60]));
    assert_eq!(operator.offer(Basis::Register(&register), &removals(60..70)), [None; 10]);
}
