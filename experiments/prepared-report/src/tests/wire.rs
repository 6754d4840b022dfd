//! Envelopes, notes and receipts.

use super::*;
use crate::datagram::{self, Kind};
use crate::receipt::{self, Ack};
use bulletproofs::merkle::Tree;
use ed25519_dalek::{Signer, SigningKey};

#[test]
fn envelopes_have_their_sizes_and_only_their_relay_takes_them() {
    for (size, lengths) in [(4, [190, 146, 302]), (7, [234, 174, 362]), (10, [278, 202, 422])] {
        let committee = Committee::new(size);
        let (keys, id): (Vec<_>, _) = ((0..size as u8).map(|it| [it; 16]).collect(), Hash([4; 32]));
        let report = committee.meter.report(&HOUSEHOLD, 9).unwrap();
        let (early, closing) = report.split_at(HOUSEHOLD.early_bytes(committee.threshold));
        let bodies = [(Kind::Early, early), (Kind::Closing, closing), (Kind::Whole, &report)];
        for ((kind, body), length) in bodies.into_iter().zip(lengths) {
            let bytes = datagram::wrap(&keys, Operator(2), kind, 1, &id, &HOUSEHOLD, body);
            assert_eq!(bytes.len(), length);
            let takes = |index: usize, bytes: &[u8]| {
                datagram::is_ticketed(committee.threshold, &keys[index], &id, bytes)
            };
            assert!((0..size).all(|index| takes(index, &bytes) == (index == 1)));
            for place in 0..4 * size + 8 {
                let mut changed = bytes.clone();
                changed[place] ^= 1;
                assert!(!takes(1, &changed) && !takes(1, &bytes[..place]));
            }
        }
    }
}

#[test]
fn two_liars_tags_neither_spoil_a_note_nor_count() {
    let (keys, id): (Vec<_>, _) = ((0..7).map(|it| [it; 16]).collect(), Hash([4; 32]));
    let mut tags: Vec<_> = keys.iter().map(|key| datagram::held(key, &id)).collect();
    (tags[0], tags[1]) = ([0; 4], tags[2]);
    let note = datagram::note(&tags);
    assert_eq!((note.len(), datagram::holders(&keys, &id, &note).0), (30, 0b111_1100));
    assert!(datagram::holders(&keys, &Hash([5; 32]), &note).is_empty());
    assert!((0..30).all(|length| datagram::holders(&keys, &id, &note[..length]).is_empty()));
}

#[test]
fn a_receipt_holds_for_its_own_report_and_a_true_quorum_alone() {
    for (size, count, length) in
        [(4, 32, 294), (7, 32, 358), (7, 16, 326), (7, 8, 294), (7, 1, 198), (10, 32, 422)]
    {
        let threshold = Threshold::new(size).unwrap();
        let secrets: Vec<_> = (0..size as u8).map(|it| SigningKey::from_bytes(&[it; 32])).collect();
        let keys: Vec<_> = secrets.iter().map(|it| it.verifying_key().to_bytes()).collect();
        let committee = receipt::Committee { threshold, fingerprint: Hash([3; 32]), keys: &keys };
        let leaves: Vec<_> = (0..count).map(|it| receipt::leaf(it.into(), &Hash([it; 32]))).collect();
        let (tree, everyone) = (Tree::new(&leaves), u32::MAX >> (32 - count));
        let ack = |operator: Operator, members| {
            let signed = committee.signed(9, count, &tree.root(), members);
            Ack { operator, members, signature: secrets[operator.index()].sign(&signed.0).to_bytes() }
        };
        let make =
            |acks: &[Ack]| committee.aggregate(9, count, &tree.root(), acks).receipt(0, count, &tree.path(0));
        let holds = |bytes: &[u8]| committee.verify(9, leaves[0], bytes);

        let mut acks: Vec<_> =
            threshold.operators().skip(threshold.faults()).map(|it| ack(it, everyone)).collect();
        let bytes = make(&acks);
        assert!(holds(&bytes) && bytes.len() == length);
        assert!(!committee.verify(10, leaves[0], &bytes) && !committee.verify(9, Hash([0; 32]), &bytes));
        let (short, sum_at) = (make(&acks[1..]), 6 + 32 * (acks.len() - 1));
        assert!(!holds(&short) && !holds(&[&short[..sum_at], &keys[0], &short[sum_at..]].concat()));
        for place in 0..bytes.len() {
            for bit in [1, 128] {
                let mut changed = bytes.clone();
                changed[place] ^= bit;
                assert!(!holds(&changed) && !holds(&bytes[..place]), "byte {place}");
            }
        }
        let first = acks[0].operator;
        for (members, is_good) in [(1, true), (everyone - 1, false)] {
            acks[0] = ack(first, members);
            assert_eq!(holds(&make(&acks)), is_good);
        }
        acks[0] = Ack { operator: first, ..acks[1] };
        assert!(!holds(&make(&acks)));
    }
}
