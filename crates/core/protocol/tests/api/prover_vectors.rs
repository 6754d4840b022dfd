//! The values on the way from a reading to its report, for whoever writes a meter.
//!
//! The meter's own code gives out none of them. So they are worked out again here, and held against the report that it made.

use crate::vectors::{pin, reading};
use crate::world::{FACTORY, World, class, secret};
use gridsum_crypto::dealing::{Part, Small, Witness};
use gridsum_crypto::{Hash, Point, Scalar, commit, hash, hash_to_scalar};
use gridsum_protocol::MeterId;
use hex::encode as hex;
use serde_json::{Value, json};

#[test]
fn every_value_on_the_way_to_a_report() {
    let world = World::new(7);
    pin("prover", Value::from_iter([1, FACTORY].map(|meter| steps(&world, meter))));
}

fn steps(world: &World, meter: MeterId) -> Value {
    let (wh, keyset, seed) = (reading(meter), world.committee.keyset(), *secret(meter).as_bytes());
    let (report, v) = (world.report(meter, wh), (wh + class(meter).shift()) as u64);
    let (dealer, dealing, digits) =
        (world.dealer(meter, class(meter)), report.dealing(), class(meter).width().digits());
    let (pads, keys) = (dealer.prover().pads, dealer.prover().keys);
    let [header, nonce, norms, offsets, tau] =
        [Part::Header, Part::Nonce, Part::Norms, Part::Offsets, Part::Tag].map(|it| dealing.part(it));
    let small = |digest: Hash| Small::reduce(u128::from_le_bytes(digest.0.as_chunks().0[0]));

    let witnesses = Vec::from_iter((0..digits).map(|place| Witness::find((v >> (16 * place)) as u16).0));
    let label = hash("gridsum/2 label", &[&keyset.0, &keys.signing.0, &keys.exchange.0, header, nonce]);
    let streams = Vec::from_iter(pads.iter().map(|pad| {
        let (message, mut stream) =
            ([&b"gridsum/2 masks\0"[..], &pad.0, &label.0].concat(), vec![0; 64 + 128 * digits]);
        blake3::Hasher::new().update(&message).finalize_xof().fill(&mut stream);
        stream
    }));
    let short_masks = Vec::from_iter((0..4 * digits).map(|index| {
        let halves = streams
            .iter()
            .flat_map(|stream| &stream.as_chunks().0[8 + index / 4 * 16 + index % 4 * 2..][..2]);
        halves.map(|half| u64::from_le_bytes(*half) % (1 << 57)).sum::<u64>()
    }));
    let masked =
        witnesses.as_flattened().iter().zip(&short_masks).flat_map(|(&w, r)| (w as u64 + r).to_le_bytes());
    assert_eq!(Vec::from_iter(masked), offsets);

    let stated = Vec::from_iter(norms.chunks(64).flat_map(|digit| &digit[..32]).copied());
    let front_id = hash("gridsum/2 front", &[&report.bytes()[..dealing.place(Part::Norms).end]]);
    let bound = hash("gridsum/2 bound", &[&label.0, &front_id.0]);
    let tags =
        Vec::from_iter(pads.iter().map(|pad| small(hash("gridsum/2 tag", &[&pad.0, &bound.0, offsets]))));
    assert_eq!(tags.iter().fold(Small::default(), |sum, &tag| sum + tag).to_bytes(), tau);

    let (x, key) = (hash_to_scalar("gridsum/1 meter signing key", &[&seed]), keys.signing);
    let claim = report.claim(key);
    let k = hash_to_scalar("gridsum/1 signature nonce", &[x.as_bytes(), &keyset.0, &claim.digest.0]);
    let r = Point::from(commit(&k, &Scalar::ZERO));
    let c = hash_to_scalar("gridsum/1 signature", &[&r.0, &key.0, &keyset.0, &claim.digest.0]);
    assert_eq!([r.0, (k + c * x).to_bytes()].concat(), claim.signature);

    json!({
        "meter": meter,
        "v": v,
        "witnesses": witnesses,
        "nonce": hex(nonce),
        "label": label,
        "mask_streams": Value::from_iter(streams.iter().map(hex)),
        "r": Value::from_iter(short_masks.iter().map(u64::to_string)),
        "c": hex(small(hash("gridsum/2 c", &[&label.0, &stated])).to_bytes()),
        "q_t_z1_z2": Value::from_iter(norms.chunks(16).map(hex)),
        "front_id": front_id,
        "bound": bound,
        "tags": Value::from_iter(tags.iter().map(|tag| hex(tag.to_bytes()))),
        "tau": hex(tau),
        "u": hex(small(hash("gridsum/2 u", &[&bound.0, offsets, tau])).to_bytes()),
        "claims": Value::from_iter(dealing.part(Part::Claims).chunks(16).map(hex)),
        "signature": { "x": show(x), "k": show(k), "R": r, "c": show(c), "s": show(k + c * x) },
    })
}

fn show(scalar: Scalar) -> String {
    hex(scalar.as_bytes())
}
