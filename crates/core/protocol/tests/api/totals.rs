//! Signed totals and inclusion lists.

use crate::world::{World, some_hash};
use gridsum_protocol::list::{Listed, PAGE_ENTRIES, Page, Part};
use gridsum_protocol::totals::{Outcome, Publication, SignedTotal, Statement, TotalsError};
use gridsum_protocol::wire;

pub fn statements(wh: i64) -> Vec<Statement> {
    let statement = |district: Option<&str>| Statement {
        district: district.map(String::from),
        outcome: Outcome::Published { wh, blinding: [1; 32] },
        counted: 50,
        enrolled: 52,
        list: vec![Part { count: 50, root: some_hash(0) }],
    };
    [Some("a"), Some("b"), None].map(statement).into()
}

#[test]
fn each_total_verifies_alone_and_through_json() {
    for world in World::each() {
        let json = serde_json::to_string(&world.publish(statements(-7))).unwrap();
        let publication: Publication = serde_json::from_str(&json).unwrap();
        let signers = publication.verify(&world.committee).unwrap();
        assert_eq!(signers.len(), world.threshold().quorum());
        for district in [Some("a"), Some("b"), None] {
            let total = publication.total(publication.position(district).unwrap()).unwrap();
            assert_eq!((total.verify(&world.committee), total.statement.wh()), (Ok(signers), Some(-7)));
        }
    }
}

#[test]
fn too_few_repeated_or_junk_signatures_are_refused() {
    for world in World::each() {
        let good = world.publish(statements(1));
        let refused = |change: fn(&mut Vec<_>)| {
            let mut publication = good.clone();
            change(&mut publication.signed.signatures);
            matches!(publication.verify(&world.committee), Err(TotalsError::Signatures { .. }))
        };
        assert!(refused(|signatures| signatures.truncate(signatures.len() - 1)));
        assert!(refused(|signatures| signatures[1] = signatures[0]));
        assert!(refused(|signatures| signatures.push(signatures[0])));
        assert!(refused(|signatures| signatures[0].operator.0 = 0));
    }
}

#[test]
fn changed_statements_and_other_committees_are_refused() {
    let world = World::new(7);
    let good = world.publish(statements(1));
    assert_eq!(good.verify(&World::new(4).committee), Err(TotalsError::OtherCommittee { epoch: 0 }));
    for statements in [statements(2), statements(1)[1..].to_vec(), Vec::new()] {
        let changed = Publication { statements, ..good.clone() };
        assert_eq!(changed.verify(&world.committee), Err(TotalsError::NotCovered));
    }
    let bytes = wire::encode(&good.total(1).unwrap());
    for position in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[position] ^= 1;
        let total = wire::decode::<SignedTotal>(&changed);
        assert!(!total.is_ok_and(|total| total.verify(&world.committee).is_ok()), "byte {position}");
    }
}

#[test]
fn a_summary_that_names_another_epoch_is_refused_even_if_signed() {
    let world = World::new(4);
    let mut signed = world.publish(statements(1)).signed;
    signed.summary.epoch = 1;
    signed.signatures.iter_mut().for_each(|by| *by = world.endorse(by.operator, &signed.summary));
    assert_eq!(signed.verify(&world.committee), Err(TotalsError::OtherCommittee { epoch: 1 }));
}

#[test]
fn a_page_proves_exactly_its_entries() {
    for count in [0, 1, PAGE_ENTRIES, PAGE_ENTRIES + 1, 5 * PAGE_ENTRIES - 1] {
        let entries: Vec<_> =
            (0..count as u64).map(|meter| Listed { meter, report: some_hash(meter).into() }).collect();
        let part = Part::of(&entries);
        assert_eq!(Page::of(&entries, part.pages() as u32), None);
        for index in 0..part.pages() as u32 {
            let mut page = Page::of(&entries, index).unwrap();
            assert!(part.holds(&page));
            assert!(!part.holds(&Page { index: index + 1, ..page.clone() }));
            page.entries.pop();
            assert!(!part.holds(&page));
        }
    }
}
