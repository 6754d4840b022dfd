//! The cryptographic checks on a batch of reports: their signatures, this operator's shares, and their range proofs.

use crate::totals::{Accumulator, Sum};
use crate::{Key, Located, Seat};
use gridsum_crypto::check::{self, Outlook};
use gridsum_crypto::{Commitments, Share, scalar_from_i64, schnorr};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::report::Report;
use rand_chacha::ChaCha20Rng;

/// A batch of reports to verify. Every share is checked, and so is every signature that is not yet known to be good.
pub(crate) struct Checks {
    pub reports: Vec<Located>,
    /// Whether their range proofs are to be checked too.
    pub proofs: bool,
    /// How likely the batch is to hold bad reports, going by those so far. It affects only how the checks are batched.
    pub outlook: Outlook,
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
        loaded: Vec<Loaded>,
        accumulator: &mut Accumulator,
        seat: &Seat,
        rng: &mut ChaCha20Rng,
    ) -> Vec<(Key, Finding)> {
        let (signed, forged) = partition_signed(seat, loaded, rng);
        let mut findings: Vec<_> = forged.iter().map(|(located, _)| (located.key, Finding::Forged)).collect();
        for ((key, sum), (located, _)) in self.good_sums(seat, &signed, rng).iter().zip(&signed) {
            findings.push((*key, if sum.is_some() { Finding::Good } else { Finding::Bad }));
            if let Some(sum) = sum {
                accumulator[seat.district_of(located.entry.slot)] += sum;
            }
        }
        findings
    }

    /// Checks the shares, and the proofs if they are asked for. Returns what each report adds to the sums, or `None`
    /// for a bad one.
    fn good_sums(&self, seat: &Seat, reports: &[Loaded], rng: &mut ChaCha20Rng) -> Vec<(Key, Option<Sum>)> {
        let mut sums = sums_as_dealt(seat, reports);
        let keyset = seat.committee.keyset();
        let items = sums.iter().zip(reports).filter_map(|((_, sum), (_, report))| {
            let Sum { share, commitments } = sum.as_ref()?;
            let proof = self.proofs.then(|| (report.header().range_statement(&keyset), report.proof()));
            Some(check::Item { share, commitments, proof })
        });
        let good = check::dealings(seat.me.operator, &items.collect::<Vec<_>>(), self.outlook, rng);
        for ((_, sum), good) in sums.iter_mut().filter(|(_, sum)| sum.is_some()).zip(good) {
            if !good {
                *sum = None;
            }
        }
        shift_to_enrolled_classes(seat, reports, sums)
    }
}

/// Splits reports into those that their meters signed and those that are forged. A signature that is already known to
/// be good is not checked again.
fn partition_signed(seat: &Seat, reports: Vec<Loaded>, rng: &mut ChaCha20Rng) -> (Vec<Loaded>, Vec<Loaded>) {
    let doubtful = reports.iter().filter(|(located, _)| !located.signed);
    let doubtful = doubtful.map(|(located, report)| (located.entry.slot, report));
    let mut signed = authenticate(seat, doubtful, rng).into_iter();
    reports.into_iter().partition(|(located, _)| located.signed || signed.next() == Some(true))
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

/// Derives this operator's share of each report, and decodes its commitments. The share is not checked against them. A
/// malformed report gives `None`.
pub(crate) fn extract_sums(seat: &Seat, reports: &[Loaded]) -> Vec<(Key, Option<Sum>)> {
    shift_to_enrolled_classes(seat, reports, sums_as_dealt(seat, reports))
}

/// A total is opened less the shifts of the enrolled classes. So a report under a former class gets the difference added.
fn shift_to_enrolled_classes(
    seat: &Seat,
    reports: &[Loaded],
    mut sums: Vec<(Key, Option<Sum>)>,
) -> Vec<(Key, Option<Sum>)> {
    for ((_, sum), (located, report)) in sums.iter_mut().zip(reports).filter(|_| seat.former.is_some()) {
        let difference = seat.roster.meter(seat.enrolled(located.entry.slot)).class.shift()
            - report.header().class.shift();
        if let Some(sum) = sum.as_mut().filter(|_| difference != 0) {
            let share = Share { value: scalar_from_i64(difference), ..Share::default() };
            let commitments =
                Commitments::decode(&[share.commitment().into()]).expect("it has just been encoded");
            *sum += &Sum { share, commitments };
        }
    }
    sums
}

fn sums_as_dealt(seat: &Seat, reports: &[Loaded]) -> Vec<(Key, Option<Sum>)> {
    let points: Vec<_> = reports.iter().map(|(_, report)| &report.header().commitments[..]).collect();
    let sum = |((located, report), commitments): (&Loaded, _)| {
        let (seat, slot) = seat.row(located.entry.slot);
        let parts = seat.extract(slot, report.header()).zip(commitments);
        (located.key, parts.map(|(share, commitments)| Sum { share, commitments }))
    };
    reports.iter().zip(Commitments::decode_all(&points)).map(sum).collect()
}
