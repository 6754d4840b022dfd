//! Reports that are followed by the [`Clue`] to their commitments, as a relay forwards them and as operators store them.
//!
//! A clue follows from its report, and goes only where that goes. No id or signature covers it, and nothing rests on it.

use super::layout::{Part, Shape, Width};
use crate::{Clue, Engine, Threshold};
use alloc::vec::Vec;

/// The lengths of all reports differ by multiples of this, so a length tells whether there is a clue.
const LENGTH_STEP: usize = 48;

/// The clue of each report. They must be well formed, but one for a committee of another size only gets a useless clue.
pub fn clues<'a>(reports: impl Iterator<Item = &'a [u8]>, threshold: Threshold) -> Vec<Clue> {
    let place = Shape::new(Width::Bits16, threshold.faults()).range(Part::Commitments);
    let encodings = Vec::from_iter(reports.map(|report| &report[place.clone()])).concat();
    Engine::fastest().clues(encodings.as_chunks().0, threshold.witnesses())
}

/// Parts a report from its clue, if it has one.
pub fn split_clue(bytes: &[u8]) -> (&[u8], Option<&Clue>) {
    match bytes.split_last_chunk() {
        Some((report, clue)) if report.len() % LENGTH_STEP == Width::Bits16.report_bytes(1) % LENGTH_STEP => {
            (report, Some(clue))
        }
        _ => (bytes, None),
    }
}

#[cfg(test)]
mod tests {
    use super::super::weights::FAULTS_MAX;
    use super::*;

    #[test]
    fn every_length_of_report_is_told_from_one_with_a_clue() {
        for length in
            (1..=FAULTS_MAX).flat_map(|f| [Width::Bits16, Width::Bits32].map(|it| it.report_bytes(f)))
        {
            let report = alloc::vec![1; length];
            assert_eq!(split_clue(&report), (&report[..], None));
            assert_eq!(split_clue(&[&report[..], &[2; 32]].concat()), (&report[..], Some(&[2; 32])));
        }
    }
}
