//! The tests, and the committee that they share.

mod hacked_meter;
mod honest;
mod spying_pair;
mod wire;

use crate::masks::{self, Masks};
use crate::squares::Witness;
use crate::weights::{Weights, half_bits};
use crate::{Closing, Early, Meter, Prepared, Readied, Statement, Verifier};
use alloc::vec::Vec;
use bulletproofs::pad::Pad;
use bulletproofs::range::Width;
use bulletproofs::{Hash, Operator, Point, Share, Threshold, hash};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

const HOUSEHOLD: Statement = Statement {
    keyset: Hash([1; 32]),
    epoch: 3,
    meter: 1,
    exchange_key: Point([5; 32]),
    interval: 9,
    width: Width::Bits16,
};
const INDUSTRIAL: Statement = Statement { width: Width::Bits32, ..HOUSEHOLD };
const NOBODY: [u8; 0] = [];

fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

/// The squares of a digit's low bits, beside a digit that may be out of range.
fn witness(digit: i128) -> Witness {
    let mut witness = Witness::find(digit as u16);
    witness.0[0] = digit;
    witness
}

/// One meter and all its operators.
struct Committee {
    threshold: Threshold,
    pads: Vec<Pad>,
    meter: Meter,
}

impl Committee {
    fn new(size: usize) -> Self {
        let threshold = Threshold::new(size).unwrap();
        let pad = |bits: u16| Pad(hash("test pad", &[&bits.to_le_bytes()]).0.as_chunks().0[0]);
        let pads: Vec<_> = threshold.coalitions().map(|coalition| pad(coalition.0)).collect();
        Self { threshold, meter: Meter::new(threshold, pads.clone(), &[2; 32]), pads }
    }

    fn prepare(&self, statement: Statement) -> Prepared {
        self.meter.prepare(&statement, &[7; 32]).unwrap()
    }

    fn pads_of(&self, operator: Operator) -> Vec<Pad> {
        let all = self.threshold.coalitions().zip(&self.pads);
        all.filter(|(coalition, _)| !coalition.contains(operator)).map(|(_, pad)| pad.clone()).collect()
    }

    fn masks_of(&self, operator: Operator, label: &Hash) -> Masks {
        let weights = Weights::of_share(self.threshold, operator);
        masks::draw_wide(&self.pads_of(operator), label, 2, half_bits(self.threshold), &weights)
    }

    fn ready(&self, operator: Operator, early: &Early) -> (Verifier, Readied) {
        let verifier = Verifier::new(self.threshold, HOUSEHOLD.keyset, operator);
        let readied = verifier.ready_all(&[(early, &self.pads_of(operator))], &mut rng()).remove(0);
        (verifier, readied)
    }

    /// The share of each operator that passes the report.
    fn shares(&self, statement: Statement, report: &[u8]) -> Vec<(Operator, Share)> {
        let check = |operator| {
            let (early, closing) = report.split_at_checked(statement.early_bytes(self.threshold))?;
            let closing = Closing::parse(self.threshold, statement.width, closing)?;
            let (verifier, readied) = self.ready(operator, &Early::parse(self.threshold, statement, early)?);
            let share =
                verifier.close_all(&[(&readied, closing, self.meter.public_key())], &mut rng()).pop()??;
            Some((operator, share))
        };
        self.threshold.operators().filter_map(check).collect()
    }

    /// Who passes the report once the meter has signed it, so that no test fails it for its signature alone.
    fn passers(&self, early: &Early, unsigned: Vec<u8>) -> Vec<u8> {
        let report = [early.to_bytes(), self.meter.sign(early, unsigned)].concat();
        self.shares(early.statement, &report).iter().map(|(operator, _)| operator.0).collect()
    }

    /// Who would pass this closing if neither its signature nor the size of its offsets were checked.
    fn careless_passers(&self, early: &Early, unsigned: &[u8]) -> Vec<u8> {
        let bytes = [unsigned, &[0; 64]].concat();
        let closing = Closing::parse_unbounded(self.threshold, early.statement.width, &bytes).unwrap();
        let passes = |operator: &Operator| {
            let (verifier, readied) = self.ready(*operator, early);
            verifier.close_signed(&readied, &closing, &readied.stub(&closing)).is_some()
        };
        self.threshold.operators().filter(passes).map(|it| it.0).collect()
    }
}
