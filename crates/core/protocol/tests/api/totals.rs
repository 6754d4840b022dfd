//! Signed totals and inclusion lists.

use crate::world::{World, some_hash};
use gridsum_protocol::excerpt::Excerpt;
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

/// Districts 00001, 00003 and so on.
fn streets(count: usize) -> Vec<Statement> {
    let (names, any) = ((0..count).map(|index| Some(street(2 * index + 1))), statements(1).remove(0));
    names.chain([None]).map(|district| Statement { district, ..any.clone() }).collect()
}

fn street(number: usize) -> String {
    format!("Feeder {number:05}")
}

#[test]
fn an_excerpt_proves_a_district_or_that_there_is_none_and_nothing_about_any_other() {
    for world in World::each() {
        let totals = world.publish(streets(5));
        for asked in 0..=10 {
            let excerpt =
                Excerpt::of(totals.around(Some(&street(asked))), world.threshold().quorum()).unwrap();
            for claimed in 0..=10 {
                let truth = (
                    totals.signed.clone(),
                    (claimed % 2 == 1).then(|| totals.statements[claimed / 2].clone()),
                );
                // The first district alone shows that there is none before it.
                let expected = (claimed == asked || asked.max(claimed) == 1)
                    .then_some(truth)
                    .ok_or(TotalsError::NotCovered);
                assert_eq!(excerpt.clone().verify(&world.committee, &street(claimed)), expected);
            }
        }
    }
}

#[test]
fn an_excerpt_cannot_hide_a_district_between_statements_that_are_not_neighbours_or_change_one() {
    let world = World::new(7);
    let totals = world.publish(streets(5));
    let of = |positions: &[usize]| {
        Excerpt::of(positions.iter().map(|at| totals.total(*at).unwrap()).collect(), 5).unwrap()
    };
    let mut changed = of(&[2]);
    changed.shown[0].0.counted += 1;
    let moved = [Excerpt { position: 0, ..of(&[3]) }, Excerpt { interval: 0, ..of(&[2]) }];
    for lie in [of(&[1, 3]), of(&[3]), of(&[1]), of(&[5]), changed].into_iter().chain(moved) {
        assert!(lie.verify(&world.committee, &street(5)).is_err());
    }
}

#[test]
fn thirty_days_of_one_district_among_34_000_take_under_three_megabytes() {
    let excerpt = Excerpt::of(World::new(7).publish(streets(34_000)).around(Some(&street(7))), 5).unwrap();
    assert!(30 * 96 * wire::encode(&excerpt).len() < 3_000_000);
}
