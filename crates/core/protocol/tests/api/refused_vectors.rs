//! Reports that each fail one check. The aggregator's tests, and a verifier in Python, hold them to the answers given here.

use crate::vectors::pin;
use crate::world::{World, secret};
use gridsum_crypto::dealing::{Part, Witness};
use gridsum_crypto::{Hash, Scalar, schnorr};
use gridsum_fixtures::{Flaw, Reading, altered, flawed};
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::Class;
use serde_json::json;

/// Where a household's report has these, in a committee of seven.
const CLASS_AT: usize = 21;
const SIGNATURE_AT: usize = 278;
/// `P`, and `L` for that committee.
const PRIME: u128 = u128::MAX - 158;
const LIMIT: u64 = (21 << 58) + (1 << 16);

#[test]
fn reports_that_must_be_refused() {
    let world = World::new(7);
    let (dealer, keyset) = (world.dealer(1, Class::Household), world.committee.keyset());
    let good = dealer.report(0, 1234).unwrap();
    let bytes = |report: Report| report.bytes().to_vec();
    // Changed on the way, or changed by the meter before it signs.
    let damaged = |change: &dyn Fn(&mut Vec<u8>)| {
        let mut bytes = good.bytes().to_vec();
        change(&mut bytes);
        bytes
    };
    let sign = |report: &Report, meter, keyset: &Hash| {
        let key = schnorr::SigningKey::from_seed(secret(meter).as_bytes());
        bytes(gridsum_fixtures::signed_by(report, &key, keyset).unwrap())
    };
    let signed = |part, change: &dyn Fn(&mut [u8])| sign(&altered(&good, part, change).unwrap(), 1, &keyset);
    let signed_by = |meter, keyset: &Hash| sign(&good, meter, keyset);
    let holding = |part, number: &[u8]| {
        damaged(&|it| it[good.dealing().place(part)][..number.len()].copy_from_slice(number))
    };
    let sized_for =
        |size| sign(&World::new(size).dealer(1, Class::Household).report(0, 1234).unwrap(), 1, &keyset);
    let beyond = |wh| {
        bytes(
            flawed(
                &dealer,
                &Reading { meter: 1, class: Class::Household, interval: 0, wh, flaw: Flaw::None },
            )
            .unwrap(),
        )
    };
    // Its proof holds all the same.
    let committed = |change: &dyn Fn(&mut [u8])| {
        let mut draft = dealer.prover().begin(&good.header().to_bytes(), Class::Household.width(), &[7; 16]);
        change(draft.part_mut(Part::Commitments));
        assert!(draft.finish(&[Witness::find(1234)]).is_zero());
        dealer.sign(good.header(), draft).to_vec()
    };

    let cases = [
        ("format", "It has version 1.", damaged(&|it| it[0] = 1)),
        ("format", "Its class has the tag 2.", damaged(&|it| it[CLASS_AT] = 2)),
        ("format", "Its q is P.", holding(Part::Norms, &PRIME.to_le_bytes())),
        ("format", "Its v_1 is P.", holding(Part::Claims, &PRIME.to_le_bytes())),
        ("format", "Its e_0 is L.", holding(Part::Offsets, &LIMIT.to_le_bytes())),
        ("format", "Its signature lacks a byte.", damaged(&|it| it.truncate(it.len() - 1))),
        ("format", "A byte follows its signature.", damaged(&|it| it.push(0))),
        ("interval", "It is for interval 1.", bytes(dealer.report(1, 1234).unwrap())),
        ("epoch", "It is for epoch 1.", signed(Part::Header, &|header| header[1] = 1)),
        (
            "meter",
            "Meter 99 is not enrolled.",
            bytes(world.dealer(99, Class::Household).report(0, 1234).unwrap()),
        ),
        (
            "class",
            "A household reports as industrial.",
            bytes(world.dealer(1, Class::Industrial).report(0, 1234).unwrap()),
        ),
        ("signature", "Meter 3 signed it.", signed_by(3, &keyset)),
        ("signature", "It is signed for another keyset.", signed_by(1, &Hash::default())),
        ("signature", "Its proof was changed after signing.", damaged(&|it| it[SIGNATURE_AT - 16] ^= 1)),
        ("signature", "Its s has l added.", damaged(&|it| add_order(&mut it[SIGNATURE_AT + 32..]))),
        ("signature", "Its R has the top bit set.", damaged(&|it| it[SIGNATURE_AT + 31] |= 0x80)),
        ("size", "It is for a committee of four.", sized_for(4)),
        ("size", "It is for a committee of ten.", sized_for(10)),
        ("proof", "It deals 32,768 Wh, with the squares of another reading.", beyond(32_768)),
        ("proof", "It deals -32,769 Wh, with the squares of another reading.", beyond(-32_769)),
        ("proof", "It was made for interval 1.", {
            let later = dealer.report(1, 1234).unwrap();
            sign(&altered(&later, Part::Header, |header| header[13] = 0).unwrap(), 1, &keyset)
        }),
        ("proof", "Its nonce is not the one that was dealt with.", signed(Part::Nonce, &|it| it[0] ^= 1)),
        ("proof", "Its z1 is changed.", signed(Part::Norms, &|it| it[32] ^= 1)),
        ("proof", "Its e_0 is changed.", signed(Part::Offsets, &|it| it[0] ^= 1)),
        ("proof", "Its tau is changed.", signed(Part::Tag, &|it| it[0] ^= 1)),
        ("proof", "Its v_2 is changed.", signed(Part::Claims, &|it| it[16] ^= 1)),
        ("commitments", "Its C_1 has the top bit set.", committed(&|it| it[63] |= 0x80)),
        ("commitments", "Its C_0 is the identity.", committed(&|it| it[..32].fill(0))),
        ("commitments", "Its C_2 is a copy of C_1.", committed(&|it| it.copy_within(32..64, 64))),
    ];
    let describe =
        |(check, fault, bytes)| json!({ "check": check, "fault": fault, "bytes": hex::encode(bytes) });
    pin(
        "refused",
        json!({ "interval": 0, "accepted": hex::encode(good.bytes()), "refused": cases.map(describe) }),
    );
}

/// Makes another encoding of the scalar that `bytes` starts with. The order is one more than the largest scalar.
fn add_order(bytes: &mut [u8]) {
    let mut carry = 1;
    for (byte, addend) in bytes.iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(addend);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
}
