//! The cryptographic checks on a batch of reports: first their signatures, then their range proofs and this operator's
//! shares.

use crate::totals::{Accumulator, Sum};
use crate::{Key, Located, Seat};
use gridsum_crypto::dealing::Submission;
use gridsum_crypto::{Commitments, Share, scalar_from_i64, schnorr};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::report::Report;
use rand_chacha::ChaCha20Rng;

/// A batch of reports to verify. Every proof and share is checked, and so is every signature that is not yet known to be
/// good.
pub(crate) struct Checks {
    pub reports: Vec<Located>,
}

/// The result of verifying one report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Unreadable,
    Forged,
    /// The meter did sign the report, but its proof or this operator's share is bad.
    Bad,
    Good,
}

impl Finding {
    pub fn is_rejection(self) -> bool {
        matches!(self, Self::Forged | Self::Bad)
    }
}

/// A report that has been read back from disk.
pub(crate) type Loaded = (Located, Report);

impl Checks {
    /// Checks those of the reports that could be read, and adds the good ones to the accumulator.
    pub fn run(
        &self,
        mut loaded: Vec<Loaded>,
        accumulator: &Accumulator,
        seat: &Seat,
        rng: &mut ChaCha20Rng,
    ) -> Vec<(Key, Finding)> {
        prefetch(seat, &loaded);
        let (forged, signed) = (take_forged(seat, &mut loaded, rng), loaded);
        let mut findings: Vec<_> = forged.iter().map(|(located, _)| (located.key, Finding::Forged)).collect();
        // Passes vouch for the signature alone. A value out of range can be made to fit `f` honest operators, so no
        // count of them short of a quorum says anything about the proof.
        let sums = sums(seat, &signed, |batch| seat.verifier.check_all(batch, rng));
        for ((key, sum), (located, _)) in sums.iter().zip(&signed) {
            findings.push((*key, if sum.is_some() { Finding::Good } else { Finding::Bad }));
            if let Some(sum) = sum {
                accumulator.add(seat.district_of(located.entry.slot), sum);
            }
        }
        findings
    }
}

/// Takes out the reports that their meters did not sign, and returns them. A signature that is already known to be good is
/// not checked again.
fn take_forged(seat: &Seat, reports: &mut Vec<Loaded>, rng: &mut ChaCha20Rng) -> Vec<Loaded> {
    let doubtful = reports.iter().filter(|(located, _)| !located.signed);
    let doubtful = doubtful.map(|(located, report)| (located.entry.slot, report));
    let mut signed = authenticate(seat, doubtful, rng).into_iter();
    reports.extract_if(.., |(located, _)| !located.signed && signed.next() != Some(true)).collect()
}

/// Brings the meters' rows and keys into the processor's cache. In a loop this tight, the waits for memory overlap.
fn prefetch(seat: &Seat, reports: &[Loaded]) {
    let touch = |(located, _): &Loaded| {
        let (seat, slot) = seat.row(located.entry.slot);
        let (row, pads) = (seat.roster.meter(slot), seat.keyring.get(slot).unwrap_or_default());
        let pads = pads.iter().step_by(4).chain(pads.last()).fold(0, |all, pad| all ^ pad.0[0]);
        row.class as u8 ^ row.signing_key.0[0] ^ row.exchange_key.0[0] ^ pads
    };
    std::hint::black_box(reports.iter().map(touch).fold(0, |all, byte| all ^ byte));
}

/// Whether each report is signed by the meter in its slot.
pub(crate) fn authenticate<'a>(
    seat: &Seat,
    reports: impl Iterator<Item = (Slot, &'a Report)>,
    rng: &mut ChaCha20Rng,
) -> Vec<bool> {
    let claim = |(slot, report): (Slot, &Report)| {
        let (seat, slot) = seat.row(slot);
        let row = seat.roster.meter(slot);
        // In an overlap a report may have one row's class and the other's key.
        (report.claim(row.signing_key), row.class == report.header().class)
    };
    let (claims, fits): (Vec<_>, Vec<_>) = reports.map(claim).unzip();
    let signed = schnorr::verify_all(&seat.committee.keyset(), &claims, rng);
    signed.into_iter().zip(fits).map(|(signed, fits)| signed && fits).collect()
}

/// Derives this operator's share of each report, and decodes its commitments, with no check. So each report must be listed,
/// or have this operator's pass. A malformed report gives `None`.
pub(crate) fn extract_sums(seat: &Seat, reports: &[Loaded]) -> Vec<(Key, Option<Sum>)> {
    sums(seat, reports, |batch| seat.verifier.extract_all(batch))
}

/// What each report adds to the sums, or `None` if `take` gives no share of it.
fn sums(
    seat: &Seat,
    reports: &[Loaded],
    take: impl FnOnce(&[Submission<'_>]) -> Vec<Option<(Share, Commitments)>>,
) -> Vec<(Key, Option<Sum>)> {
    let submissions = reports.iter().enumerate().filter_map(|(index, (located, report))| {
        let (seat, slot) = seat.row(located.entry.slot);
        Some((index, seat.submission(slot, report)?))
    });
    let mut unzipped = (Vec::with_capacity(reports.len()), Vec::with_capacity(reports.len()));
    unzipped.extend(submissions);
    let (indices, batch): (Vec<usize>, Vec<Submission>) = unzipped;
    let mut sums: Vec<_> = reports.iter().map(|(located, _)| (located.key, None)).collect();
    // A total is opened less the shifts of the enrolled classes. So a report under a former class gets the difference.
    let differences = Vec::from_iter(reports.iter().map(|(located, report)| {
        seat.roster.meter(seat.enrolled(located.entry.slot)).class.shift() - report.header().class.shift()
    }));
    // Shares are cloned, and not moved, so that the vector is wiped.
    for (index, dealt) in indices.into_iter().zip(&mut take(&batch)) {
        let (difference, Some((share, commitments))) = (differences[index], dealt) else { continue };
        if difference != 0 {
            share.value += scalar_from_i64(difference);
        }
        let commitments = std::mem::take(commitments).plus(difference.into());
        sums[index].1 = Some(Sum { share: share.clone(), commitments });
    }
    sums
}
