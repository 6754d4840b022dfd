//! The tests, and the committee that they share. `README.md` says which test belongs to which trap.

mod hacked_meter;
mod honest;
mod spying_pair;

use crate::masks::{Drawn, Masks};
use crate::squares::Witness;
use crate::weights::Weights;
use crate::{Meter, Report, Statement, Submission, Verifier};
use bulletproofs::pad::Pad;
use bulletproofs::range::Width;
use bulletproofs::{Hash, Operator, Point, Share, Threshold, hash};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

const HOUSEHOLD: Statement = Statement {
    keyset: Hash([1; 32]),
    meter: 1,
    exchange_key: Point([5; 32]),
    interval: 1,
    width: Width::Bits16,
};
const INDUSTRIAL: Statement = Statement { width: Width::Bits32, ..HOUSEHOLD };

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

    fn report(&self, statement: Statement, value: u32) -> Report {
        Report::parse(self.threshold, statement, &self.meter.report(&statement, value).unwrap()).unwrap()
    }

    /// A household's report of a digit that may be out of range, with the squares of its low bits.
    fn report_unchecked(&self, digit: i128) -> Report {
        let mut witness = Witness::find(digit as u16);
        witness.0[0] = digit;
        self.meter.deal(&HOUSEHOLD, &[witness])
    }

    fn pads_of(&self, operator: Operator) -> Vec<Pad> {
        let all = self.threshold.coalitions().zip(&self.pads);
        all.filter(|(coalition, _)| !coalition.contains(operator)).map(|(_, pad)| pad.clone()).collect()
    }

    fn masks_of(&self, operator: Operator, label: &Hash) -> Masks {
        Drawn::new(&self.pads_of(operator), label).combine(&Weights::of_share(self.threshold, operator))
    }

    fn verifier(&self, operator: Operator) -> Verifier {
        Verifier::new(self.threshold, HOUSEHOLD.keyset, operator)
    }

    /// The share of each operator that passes the report.
    fn shares(&self, report: &Report) -> Vec<(Operator, Share)> {
        let check = |operator| {
            let batch = [Submission { report, key: self.meter.public_key(), pads: &self.pads_of(operator) }];
            let share =
                self.verifier(operator).check_all(&batch, &mut ChaCha20Rng::seed_from_u64(1)).pop()??;
            Some((operator, share))
        };
        self.threshold.operators().filter_map(check).collect()
    }

    /// Who passes the report once the meter has signed it, so that no test fails it for its signature alone.
    fn passers(&self, report: &Report) -> Vec<u8> {
        self.shares(&self.meter.sign(report.clone())).iter().map(|(operator, _)| operator.0).collect()
    }
}

/// The label of a report's lowest digit.
fn label(report: &Report) -> Hash {
    report.statement.label(&report.nonce, 0)
}
