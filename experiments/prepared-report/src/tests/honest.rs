//! Honest reports pass everywhere, have the sizes that `SPEC.md` gives, and add up.

extern crate std;

use super::*;
use crate::field::{P, Small};
use crate::squares::{DIGIT_MAX, SUM_OF_SQUARES};
use crate::{Refusal, Stub};
use alloc::{format, string::String};
use bulletproofs::{Commitments, Scalar, commit, open};

#[test]
fn every_committee_and_class_passes_and_opens() {
    for (size, sizes) in
        [(4, [(166, 112), (230, 144)]), (7, [(198, 128), (262, 160)]), (10, [(230, 144), (294, 176)])]
    {
        let committee = Committee::new(size);
        for ((statement, top), lengths) in
            [(HOUSEHOLD, 65_535), (INDUSTRIAL, u32::MAX)].into_iter().zip(sizes)
        {
            for value in [0, 1, 32_768, top - 1, top] {
                let prepared = committee.prepare(statement);
                let early = prepared.early();
                let (record, closing) = committee.meter.close(prepared, value).unwrap();
                assert_eq!((early.len(), closing.len()), lengths);
                let joined = [early, closing].concat();
                assert_eq!(committee.meter.repeat(&statement, &record).unwrap(), joined);
                for report in [joined, committee.meter.report(&statement, value).unwrap()] {
                    let shares = committee.shares(statement, &report);
                    assert_eq!(shares.len(), size);
                    let last: Vec<_> = shares.iter().rev().map(|(who, share)| (*who, share)).collect();
                    assert_eq!(open(&last[..committee.threshold.witnesses()]).value, Scalar::from(value));
                }
            }
        }
    }
}

#[test]
fn anyone_checks_a_summed_share_and_the_stubs_add_up_to_the_total() {
    let committee = Committee::new(7);
    let (mut sums, mut commitments) = (alloc::vec![Share::default(); 7], Commitments::default());
    let mut stubs: Vec<Stub> = Vec::new();
    for (meter, statement, value) in [(1, HOUSEHOLD, 420), (2, INDUSTRIAL, 4_000_000), (3, HOUSEHOLD, 0)] {
        let statement = Statement { meter, ..statement };
        let report = committee.meter.report(&statement, value).unwrap();
        committee.shares(statement, &report).iter().for_each(|(who, share)| sums[who.index()] += share);
        let (early, closing) = report.split_at(statement.early_bytes(committee.threshold));
        let early = Early::parse(committee.threshold, statement, early).unwrap();
        let closing = Closing::parse(committee.threshold, statement.width, closing).unwrap();
        commitments += &Commitments::decode(&early.commitments).unwrap();
        stubs.push(closing.stub(&statement, early.commitments[0], &early.id));
    }
    let offsets = commit(&stubs.iter().map(|it| Scalar::from(it.offset)).sum(), &Scalar::ZERO);
    for who in committee.threshold.operators() {
        assert_eq!(sums[who.index()].commitment(), commitments.at(who) + offsets);
    }
    let total = open(&[2, 5, 7].map(|it| (Operator(it), &sums[usize::from(it) - 1])));
    assert_eq!(total.value, Scalar::from(4_000_420u32));
    assert_eq!(
        total.commitment(),
        stubs.iter().fold(offsets, |sum, it| sum + it.commitment.decode().unwrap())
    );
}

#[test]
fn a_whole_report_is_the_same_bytes_again_and_another_reading_has_other_masks() {
    let meter = Committee::new(7).meter;
    let [first, again, other] = [5, 5, 6].map(|value| meter.report(&HOUSEHOLD, value).unwrap());
    assert_eq!(first, again);
    assert_ne!(first[22..38], other[22..38]);
    assert_eq!(meter.report(&HOUSEHOLD, 65_536), Err(Refusal::OutOfRange));
}

#[test]
fn the_search_finds_squares_below_2_to_the_16_for_every_digit() {
    for digit in 0..=u16::MAX {
        let [x, y1, y2, y3] = Witness::find(digit).0;
        assert_eq!(
            (2 * x - i128::from(DIGIT_MAX)).pow(2) + y1 * y1 + y2 * y2 + y3 * y3,
            SUM_OF_SQUARES.into()
        );
        assert!([x, y1, y2, y3].iter().all(|it| (0..1 << 16).contains(it)));
    }
}

#[test]
fn masks_drawn_side_by_side_are_the_librarys() {
    for committee in [4, 7, 10].map(Committee::new) {
        for who in committee.threshold.operators() {
            let (label, weights) = (Hash([who.0; 32]), [Weights::of_share(committee.threshold, who)]);
            let theirs =
                masks::draw(&committee.pads_of(who), &label, 2, half_bits(committee.threshold), &weights);
            let all = |it: &Masks| {
                let numbers = it.digits.iter().flat_map(|it| [&it.r[..], &it.p, &[it.g, it.m]].concat());
                (
                    numbers.map(Small::to_bytes).collect::<Vec<_>>(),
                    it.value.to_bytes(),
                    it.blinding.to_bytes(),
                )
            };
            assert_eq!(all(&committee.masks_of(who, &label)), all(&theirs[0]));
        }
    }
}

#[test]
fn the_field_agrees_with_schoolbook_arithmetic_at_its_edges() {
    let number = |it: Small| u128::from_le_bytes(it.to_bytes());
    let add = |a: u128, b: u128| if a >= P - b { a - (P - b) } else { a + b };
    let times = |a, b: u128| (0..128).rev().fold(0, |sum, bit: u32| add(add(sum, sum), a * (b >> bit & 1)));
    let mut edges: Vec<u128> = Vec::new();
    for base in [0, 159, 1 << 63, 1 << 64, 1 << 127, P / 159, P / 2, P - (1 << 64), P - 159, number(Small::J)]
    {
        edges.extend([0, 1, 2, P - 1, P - 2].map(|step| add(base, step)));
    }
    edges.extend((0..200u8).map(|it| u128::from_le_bytes(hash("edge", &[&[it]]).0.as_chunks().0[0]) % P));
    for (&a, &b) in edges.iter().flat_map(|a| edges.iter().map(move |b| (a, b))) {
        let (x, y) = (Small::reduce(a), Small::reduce(b));
        assert_eq!([x + y, x - y, x * y].map(number), [add(a, b), add(a, (P - b) % P), times(a, b)]);
    }
    let signed = |it: i128| if it < 0 { P - it.unsigned_abs() } else { it as u128 };
    let limbs = [0, 1, -1, 1 << 64, -(1 << 64), (1 << 102) - 1, 1 - (1 << 102)];
    for (low, high) in limbs.into_iter().flat_map(|low| limbs.map(|high| (low, high))) {
        assert_eq!(number(Small::from_limbs(low, high)), add(signed(low), times(signed(high), 1 << 64)));
    }
    assert_eq!([Small::J * Small::J, Small::reduce(u128::MAX)].map(number), [P - 1, 158]);
}

/// `check.py` makes the same reports from `SPEC.md`'s formulas. To write the file anew, set `GRIDSUM_WRITE_VECTORS`.
#[test]
fn the_vectors_are_what_the_meter_makes() {
    let mut text = String::new();
    for size in [4, 7, 10] {
        for (statement, value) in [(HOUSEHOLD, 33_188), (INDUSTRIAL, 2_147_999_999)] {
            let report = Committee::new(size).meter.report(&statement, value).unwrap();
            let hex: String = report.iter().map(|byte| format!("{byte:02x}")).collect();
            text += &format!("{size} {} {value} {hex}\n", statement.digits());
        }
    }
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/vectors.txt");
    if std::env::var_os("GRIDSUM_WRITE_VECTORS").is_some() {
        std::fs::write(path, &text).unwrap();
    }
    assert_eq!(std::fs::read_to_string(path).unwrap(), text);
}
