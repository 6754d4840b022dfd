//! The arithmetic of verifying, on many reports at once.

use crate::totals::{Accumulator, Sum};
use crate::{Key, Located, Seat};
use gridsum_crypto::check::{self, Outlook};
use gridsum_crypto::{Commitments, schnorr};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::report::Report;
use rand_chacha::ChaCha20Rng;

/// Reports whose shares are to be checked, and their signatures unless they are known to be signed.
pub(crate) struct Checks {
    pub reports: Vec<Located>,
    /// Whether their range proofs are to be checked too.
    pub proofs: bool,
    pub outlook: Outlook,
}

/// What verifying made of a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Unreadable,
    Forged,
    /// Signed, with a bad proof or share.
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
            sum.iter().for_each(|sum| accumulator[seat.roster.district_of(located.entry.slot)] += sum);
        }
        findings
    }

    /// What each report adds to the sums, if it is good.
    fn good_sums(&self, seat: &Seat, reports: &[Loaded], rng: &mut ChaCha20Rng) -> Vec<(Key, Option<Sum>)> {
        let mut sums = extract_sums(seat, reports);
        let keyset = seat.committee.keyset();
        let items = sums.iter().zip(reports).filter_map(|((_, sum), (_, report))| {
            let Sum { share, commitments } = sum.as_ref()?;
            let proof = self.proofs.then(|| (report.header().range_statement(&keyset), report.proof()));
            Some(check::Item { share, commitments, proof })
        });
        let good = check::dealings(seat.me.operator, &items.collect::<Vec<_>>(), self.outlook, rng);
        for ((_, sum), good) in sums.iter_mut().filter(|(_, sum)| sum.is_some()).zip(good) {
            sum.take_if(|_| !good);
        }
        sums
    }
}

/// Parts the reports that their meters signed from the rest. Only those not known to be signed are checked.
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
    let claims: Vec<_> =
        reports.map(|(slot, report)| report.claim(seat.roster.meter(slot).signing_key)).collect();
    schnorr::verify_all(&seat.committee.keyset(), &claims, rng)
}

/// This operator's share of each report and its commitments, unchecked. `None` for one that is malformed.
pub(crate) fn extract_sums(seat: &Seat, reports: &[Loaded]) -> Vec<(Key, Option<Sum>)> {
    let points: Vec<_> = reports.iter().map(|(_, report)| &report.header().commitments[..]).collect();
    let sum = |((located, report), commitments): (&Loaded, _)| {
        let parts = seat.extract(located.entry.slot, report.header()).zip(commitments);
        (located.key, parts.map(|(share, commitments)| Sum { share, commitments }))
    };
    reports.iter().zip(Commitments::decode_all(&points)).map(sum).collect()
}
