//! A receipt proves one outcome for one report.

use crate::world::World;
use gridsum_protocol::answer::Verdict::{self, Conflict, Invalid, Late, Saved};
use gridsum_protocol::receipt::{Receipt, ReceiptError, Votes};
use gridsum_protocol::{Operator, Threshold, wire};

#[test]
fn it_takes_a_quorum_of_acks_or_f_plus_one_rejections() {
    for world in World::each() {
        let (f, group) = (world.threshold().faults(), [world.report(1, 10)]);
        let outcome =
            |verdicts: &[Vec<_>]| world.receipt(&group, 0, 1, &verdicts.concat()).verify(&world.committee);
        assert_eq!(outcome(&[vec![Saved; 2 * f + 1], vec![Invalid; f]]), Ok(Saved));
        assert_eq!(outcome(&[vec![Saved; 2 * f], vec![Invalid; f]]), Err(ReceiptError::TooFew));
        assert_eq!(outcome(&[vec![Late; f + 1], vec![Invalid; f]]), Ok(Late));
        assert!(matches!(outcome(&[vec![Late; f], vec![Conflict]]), Ok(Late | Conflict)));
    }
}

#[test]
fn an_operator_counts_once_across_retries() {
    let world = World::new(7);
    let reports = [world.report(1, 10), world.report(3, 20)];
    let mut receipt = world.receipt(&reports, 1, 0b11, &[Saved; 4]);
    let retry = |acks: usize| world.receipt(&reports[1..], 0, 1, &vec![Saved; acks]).placements;
    receipt.placements.extend(retry(4));
    assert_eq!(receipt.verify(&world.committee), Err(ReceiptError::TooFew));
    receipt.placements.extend(retry(5));
    assert_eq!(receipt.verify(&world.committee), Ok(Saved));
}

#[test]
fn a_neighbours_acks_prove_nothing() {
    let world = World::new(7);
    let group = [world.report(1, 10), world.report(3, 20)];
    let verify = |position| world.receipt(&group, position, 0b01, &[Saved; 5]).verify(&world.committee);
    assert_eq!(verify(0), Ok(Saved));
    assert_eq!(verify(1), Err(ReceiptError::Signature(Operator(1))));
}

#[test]
fn a_full_groups_receipt_is_small_and_no_byte_of_it_can_change() {
    let world = World::new(7);
    let receipt = world.receipt(&vec![world.report(1, 10); 32], 31, 1 << 31, &[Saved; 5]);
    assert_eq!(receipt.verify(&world.committee), Ok(Saved));
    assert!(receipt.verify(&World::new(4).committee).is_err());
    let bytes = wire::encode_versioned(&receipt);
    assert!(bytes.len() < 600, "{} bytes", bytes.len());
    for (position, flip) in (0..bytes.len()).flat_map(|position| [(position, 0x01), (position, 0x80)]) {
        let mut changed = bytes.clone();
        changed[position] ^= flip;
        let receipt = wire::decode_versioned::<Receipt>(&changed);
        assert!(!receipt.is_ok_and(|receipt| receipt.verify(&world.committee).is_ok()), "byte {position}");
    }
}

#[test]
fn liars_who_reject_first_do_not_choose_the_reason() {
    let threshold = Threshold::new(7).unwrap();
    let after = |verdicts: &[Verdict]| {
        let mut votes = Votes::default();
        threshold.operators().zip(verdicts).for_each(|(operator, &verdict)| votes.add(operator, verdict));
        votes.outcome(threshold).filter(|_| votes.is_conclusive(threshold))
    };
    assert_eq!(after(&[Invalid, Invalid, Late, Late]), None);
    assert_eq!(after(&[Invalid, Invalid, Late, Late, Late]), Some(Late));
    assert_eq!(after(&[Invalid, Invalid, Late, Conflict, Conflict]), Some(Late));
}
