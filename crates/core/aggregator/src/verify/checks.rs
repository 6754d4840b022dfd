//! The cryptographic checks on a batch of reports: first their signatures, then their range proofs and this operator's
//! shares.

use crate::totals::{Accumulator, Sum};
use crate::{Key, Located, Seat};
use gridsum_crypto::dealing::{Dealt, DealtBatch, Submission};
use gridsum_crypto::{Clue, schnorr};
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

/// A report that has been read back from disk, and the clue that came with it.
pub(crate) type Loaded = (Located, Report, Option<Clue>);

impl Checks {
    /// Checks those of the reports that could be read, and adds the good ones to the accumulator.
    pub fn run(
        &self,
        mut loaded: Vec<Loaded>,
        accumulator: &Accumulator,
        seat: &Seat,
        rng: &mut ChaCha20Rng,
    ) -> Vec<(Key, Finding)> {
        let (forged, signed) = (take_forged(seat, &mut loaded, rng), loaded);
        let mut findings: Vec<_> =
            forged.iter().map(|(located, ..)| (located.key, Finding::Forged)).collect();
        // Passes vouch for the signature alone. A value out of range can be made to fit `f` honest operators, so no
        // count of them short of a quorum says anything about the proof.
        let batch = Batch::new(seat, &signed, |batch, clues| seat.verifier.check(batch, clues, rng));
        findings.extend(
            batch
                .iter()
                .map(|(it, dealt)| (it.key, if dealt.is_some() { Finding::Good } else { Finding::Bad })),
        );
        batch.add_to(accumulator);
        findings
    }
}

/// Takes out the reports that their meters did not sign, and returns them. A signature that is already known to be good is
/// not checked again.
fn take_forged(seat: &Seat, reports: &mut Vec<Loaded>, rng: &mut ChaCha20Rng) -> Vec<Loaded> {
    let doubtful = reports.iter().filter(|(located, ..)| !located.signed);
    let doubtful = doubtful.map(|(located, report, _)| (located.entry.slot, report));
    let mut signed = authenticate(seat, doubtful, rng).into_iter();
    reports.extract_if(.., |(located, ..)| !located.signed && signed.next() != Some(true)).collect()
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

/// What each of some reports adds to the sums.
pub(crate) struct Batch<'a> {
    seat: &'a Seat,
    reports: &'a [Loaded],
    /// For each report, what is added to its value. It is `None` if its meter has no pads, and so no place in `dealt`.
    differences: Vec<Option<i64>>,
    dealt: DealtBatch,
}

impl<'a> Batch<'a> {
    /// Derives this operator's share of each report, and decodes its commitments, with no check. So each report must be listed,
    /// or have this operator's pass.
    pub fn extract(seat: &'a Seat, reports: &'a [Loaded]) -> Self {
        Self::new(seat, reports, |batch, clues| seat.verifier.extract(batch, clues))
    }

    fn new(
        seat: &'a Seat,
        reports: &'a [Loaded],
        take: impl FnOnce(&[Submission<'_>], &[Option<&Clue>]) -> DealtBatch,
    ) -> Self {
        let (mut batch, mut clues) = (Vec::with_capacity(reports.len()), Vec::with_capacity(reports.len()));
        let differences = Vec::from_iter(reports.iter().map(|(located, report, clue)| {
            let (row_seat, slot) = seat.row(located.entry.slot);
            batch.push(row_seat.submission(slot, report)?);
            clues.push(clue.as_ref());
            // A total is opened less the shifts of the enrolled classes. So a report under a former class gets the difference.
            Some(
                seat.roster.meter(seat.enrolled(located.entry.slot)).class.shift()
                    - report.header().class.shift(),
            )
        }));
        Self { seat, reports, differences, dealt: take(&batch, &clues) }
    }

    /// Each report, with `None` if it has no share.
    pub fn iter(&self) -> impl Iterator<Item = (&Located, Option<Dealt<'_>>)> {
        let mut all = self.dealt.iter();
        let dealt = self
            .differences
            .iter()
            .map(move |it| it.and_then(|difference| Some(all.next()??.plus(difference))));
        self.reports.iter().map(|(located, ..)| located).zip(dealt)
    }

    pub fn add_to(&self, accumulator: &Accumulator) {
        // The districts are looked up in a loop of their own, in which the waits for memory overlap.
        let districts = Vec::from_iter(self.reports.iter().map(|it| self.seat.district_of(it.0.entry.slot)));
        accumulator.add(
            districts
                .into_iter()
                .zip(self.iter())
                .filter_map(|(district, (_, dealt))| Some((district, dealt?))),
        );
    }

    pub fn sums(&self) -> Vec<(Key, Option<Sum>)> {
        let sum = |dealt: Dealt<'_>| {
            let (share, commitments) = dealt.read(self.seat.threshold());
            Sum { share, commitments }
        };
        self.iter().map(|(located, dealt)| (located.key, dealt.map(sum))).collect()
    }
}
