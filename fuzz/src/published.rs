//! What readers are served: totals, pages of lists, evidence, and bundles for an audit.

use crate::seed;
use crate::world::FOUR;
use gridsum_audit::{Claims, bundle};
use gridsum_protocol::evidence::{Accusation, Evidence};
use gridsum_protocol::list::{Page, Part};
use gridsum_protocol::sums::{Basis, PartialSums};
use gridsum_protocol::totals::{Publication, SignedTotal};
use gridsum_protocol::{Hash, wire};
use std::io::Cursor;

pub fn run(input: &[u8]) {
    let Some((decoder, bytes)) = input.split_first() else { return };
    let (committee, roster) = (&FOUR.committee, Some(&FOUR.roster));
    let read = |totals: Publication| (totals.verify(committee), totals.total(1), totals.position(None));
    match decoder % 7 {
        0 => drop(wire::decode(bytes).map(read)),
        1 => drop(serde_json::from_slice(bytes).map(read)),
        2 => drop(serde_json::from_slice(bytes).map(|total: SignedTotal| total.verify(committee))),
        3 => drop(serde_json::from_slice(bytes).map(|(part, page): (Part, Page)| part.holds(&page))),
        4 => drop(wire::decode(bytes).map(|evidence: Evidence| evidence.verify(committee, roster))),
        5 => drop(serde_json::from_slice(bytes).map(|Accusation(proof)| proof.verify(committee, roster))),
        _ => drop(
            bundle::audit(committee, Cursor::new(bytes), Claims::default()).map(|audit| audit.conclude()),
        ),
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let stage = FOUR.played();
    let (totals, list) = (stage.nodes[0].totals.clone().unwrap(), stage.nodes[0].list.clone().unwrap());
    let (part, entries) = &list.districts()[1];
    let seat = &FOUR.seats[3];
    let commitments =
        vec![FOUR.crowd[0].dealing().commitments().iter().copied().map(gridsum_crypto::Point).collect()];
    let basis = Basis { committee: FOUR.committee.fingerprint(), interval: 0, commitments };
    let sums = PartialSums::sign(seat.me.operator, basis.digest(), vec![[[1; 32]; 2]], &seat.secrets.signing);
    let (signed, mut other) = (totals.signed.clone(), totals.signed.summary);
    other.root = Hash::default();
    let evidence = [
        stage.evidence[0].clone(),
        Evidence::BadSums(Box::new((basis, sums))),
        Evidence::TwoRoots(Box::new([signed.summary, other].map(|summary| (summary, signed.signatures[0])))),
        Evidence::FalseRoot(Box::new((other, signed.signatures[0], signed))),
    ];
    let mut seeds = vec![
        seed(0, wire::encode(&totals)),
        seed(1, serde_json::to_vec(&totals).unwrap()),
        seed(2, serde_json::to_vec(&totals.total(1)).unwrap()),
        seed(3, serde_json::to_vec(&(part, Page::of(entries, 0))).unwrap()),
        seed(5, serde_json::to_vec(&Accusation(evidence[1].clone())).unwrap()),
    ];
    seeds.extend(evidence.iter().map(|evidence| seed(4, wire::encode(evidence))));

    let mut bytes = Vec::new();
    let history = gridsum_protocol::history::History::new(FOUR.committee.clone().into());
    let mut writer =
        bundle::Writer::new(&mut bytes, &history, Cursor::new(FOUR.roster.encode()), &totals).unwrap();
    writer.begin_slice(&Vec::from_iter(list.districts().iter().map(|(_, entries)| entries.clone()))).unwrap();
    let stubs: Vec<_> = FOUR.choices.iter().chain(&FOUR.crowd).map(|report| report.stub()).collect();
    writer.add_stubs(&Vec::from_iter(&stubs)).unwrap();
    writer.end_slice(&evidence).unwrap();
    seeds.push(seed(6, bytes));
    seeds
}
