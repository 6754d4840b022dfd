//! A receipt proves one outcome for one report.

use crate::world::World;
use gridsum_protocol::answer::Verdict::{self, Conflict, Invalid, Late, Saved};
use gridsum_protocol::datagram::Response;
use gridsum_protocol::receipt::{Receipt, ReceiptError, ShortReceipt, Votes};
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

#[test]
fn a_short_receipt_holds_at_every_place_of_every_group_and_reads_back() {
    let world = World::new(4);
    let reports: Vec<_> = (0..32).map(|wh| world.report(1, wh)).collect();
    for (count, position) in (1..=32).flat_map(|count| (0..count).map(move |position| (count, position))) {
        let members = if position % 2 == 0 { u32::MAX >> (32 - count) } else { 1 << position };
        let receipt = world.short_receipt(&reports[..count.into()], position, members);
        assert_eq!(receipt.verify(&world.committee), Ok(Saved));
        assert_eq!(Receipt::decode_stored(&wire::encode_versioned(&receipt)).as_ref(), Ok(&receipt));
        assert_eq!(serde_json::from_value::<Receipt>(serde_json::json!(receipt)).unwrap(), receipt);
    }
}

#[test]
fn a_short_receipt_has_these_lengths_and_no_byte_of_it_can_change() {
    for (size, count, lengths) in [(4, 16, [262, 274]), (7, 16, [326, 346]), (10, 8, [358, 386])] {
        let world = World::new(size);
        for (members, length) in [(1 << count) - 1, 0b110].into_iter().zip(lengths) {
            let mut group = vec![world.report(1, 10); count];
            group[2] = world.report(3, 10);
            let receipt = world.short_receipt(&group, 2, members);
            let response = wire::encode_datagram(&Response::from(receipt.clone()));
            assert_eq!((response[1], response.len()), (8, length));
            let (bytes, remembering) = (wire::encode(&receipt), world.committee.clone());
            remembering.remember_receipts(1);
            assert_eq!(receipt.verify(&remembering), Ok(Saved));
            for (position, flip) in (0..bytes.len()).flat_map(|position| [(position, 0x01), (position, 0x80)])
            {
                let mut changed = bytes.clone();
                changed[position] ^= flip;
                for committee in [&world.committee, &remembering] {
                    let receipt = wire::decode::<Receipt>(&changed);
                    assert!(!receipt.is_ok_and(|it| it.verify(committee).is_ok()), "byte {position}");
                }
            }
        }
    }
}

#[test]
fn receipts_that_are_verified_ahead_get_the_same_answers_whatever_is_changed_in_one() {
    let world = World::new(7);
    let receipt = |wh| world.short_receipt(&[world.report(1, wh), world.report(3, wh)], 0, 0b11);
    let good = [1, 2, 2, 3].map(receipt);
    let bytes = wire::encode(&receipt(4));
    for flip in (0..bytes.len()).flat_map(|at| [(at, 0x01), (at, 0x80)]).chain([(0, 0)]) {
        let (mut changed, committee) = (bytes.clone(), world.committee.clone());
        changed[flip.0] ^= flip.1;
        let Ok(last @ Receipt { short: Some(_), .. }) = wire::decode(&changed) else { continue };
        committee.remember_receipts(64);
        let all = good.iter().chain([&last]).map(|it| (it.short.clone().unwrap(), it.subject()));
        assert!(ShortReceipt::verify_ahead(&committee, all) || flip.1 != 0);
        assert_eq!(last.verify(&committee).is_ok(), flip.1 == 0, "{flip:?}");
        assert_eq!(good[flip.0 % 4].verify(&committee), Ok(Saved));
    }
}

#[test]
fn a_short_receipt_needs_a_quorum_of_different_members_that_each_cover_the_report() {
    let world = World::new(7);
    let group = [world.report(1, 10), world.report(3, 20)];
    assert_eq!(
        world.short_receipt(&group, 1, 0b01).verify(&world.committee),
        Err(ReceiptError::Signature(Operator(1)))
    );
    let changed = |change: fn(&mut ShortReceipt)| {
        let mut receipt = world.short_receipt(&group, 0, 0b01);
        change(receipt.short.as_mut().unwrap());
        receipt.verify(&world.committee)
    };
    assert_eq!(changed(|_| {}), Ok(Saved));
    assert_eq!(changed(|it| it.acks.truncate(4)), Err(ReceiptError::TooFew));
    assert_eq!(changed(|it| it.acks[1] = it.acks[0]), Err(ReceiptError::TooFew));
    assert_eq!(changed(|it| it.acks[4].operator = Operator(8)), Err(ReceiptError::Signature(Operator(8))));
    assert_eq!(changed(|it| it.acks[0].operator = Operator(0)), Err(ReceiptError::Signature(Operator(0))));
    assert_eq!(changed(|it| it.acks[0].r = [0; 32]), Err(ReceiptError::Joined));
    assert_eq!(changed(|it| it.sum = [0xff; 32]), Err(ReceiptError::Joined));
    assert_eq!(changed(|it| (it.position, it.count) = (200, 201)), Err(ReceiptError::Path));
}

#[test]
fn a_receipt_that_was_stored_in_format_3_still_verifies() {
    let world = World::new(7);
    let it = world.receipt(&[world.report(1, 10)], 0, 1, &[Saved; 5]);
    let stored = wire::encode(&(3u8, it.epoch, it.meter, it.interval, it.report, it.placements));
    assert_eq!(Receipt::decode_stored(&stored).unwrap().verify(&world.committee), Ok(Saved));
}
