//! The heavy arithmetic, packed so that it can run on any thread.

use crate::chunk::Place;
use crate::door::Arrival;
use crate::table::Key;
use crate::tally::{Sheet, Sum};
use crate::{Chunk, ChunkId, Seat};
use bytes::Bytes;
use gridsum_crypto::check::{self, Outlook};
use gridsum_crypto::{Commitments, schnorr};
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::lane::{Entry, Slot};
use gridsum_protocol::report::Report;
use gridsum_protocol::{Interval, Operator};
use rand_chacha::ChaCha20Rng;
use rand_core::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A job this large first tries one signature alone, at random, to see whether it is mostly forgeries.
const SAMPLED_REPORTS_MIN: usize = 128;

/// Work that a round wants done. Every job must be run, and its result handed back as [`crate::Event::Done`].
pub struct Job {
    pub(crate) seat: Arc<Seat>,
    pub(crate) interval: Interval,
    pub(crate) task: Task,
    /// Draws the weights of batch checks, which senders must not be able to predict.
    pub(crate) rng: ChaCha20Rng,
}

pub(crate) enum Task {
    /// Check the signatures of reports at the door.
    Admit { arrivals: Vec<Arrival>, suspects: bool },
    /// Check the signatures of reports from a peer.
    Receive { from: Operator, request: u32, reports: Vec<Bytes> },
    /// Check shares, and perhaps proofs, and add the good reports to the sheet.
    Judge { reports: Vec<Located>, proofs: bool, outlook: Outlook, sheet: Sheet },
    /// Extract shares and commitments from reports that the sums should, or should not, have.
    Weigh(Vec<Located>),
    /// Turn one meter's reports into evidence.
    Expose(Vec<Located>),
    /// Read reports for a peer.
    Serve { to: Operator, request: u32, reports: Vec<Located> },
}

/// A held report.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Located {
    pub key: Key,
    pub entry: Entry,
    pub place: Place,
}

/// The result of a [`Job`].
#[derive(Debug)]
pub struct Done {
    pub(crate) outcome: Outcome,
    /// Reports that were not where they should be. They are left out of the outcome.
    pub(crate) unreadable: Vec<Located>,
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Admitted {
        arrivals: Vec<Arrival>,
        signed: Vec<bool>,
        suspects: bool,
    },
    Received {
        from: Operator,
        request: u32,
        reports: Vec<(Slot, Report)>,
        signed: Vec<bool>,
    },
    /// Whether each report is good, if it could be read.
    Judged {
        opinions: Vec<(Key, Option<bool>)>,
        sheet: Sheet,
    },
    Weighed(Vec<(Key, Option<Sum>)>),
    Exposed(Option<Evidence>),
    Served {
        to: Operator,
        request: u32,
        reports: Vec<Bytes>,
    },
}

impl Job {
    /// The chunks to read for [`Self::run`].
    pub fn chunks(&self) -> BTreeSet<ChunkId> {
        self.task.located().iter().map(|located| located.place.chunk()).collect()
    }

    /// Whether reports wait for it that are not yet on disk, and that a crash would therefore lose.
    pub fn is_urgent(&self) -> bool {
        matches!(self.task, Task::Admit { suspects: false, .. })
    }

    /// Does the work. A chunk that could not be read is simply left out: its reports will be fetched again.
    pub fn run(self, chunks: &BTreeMap<ChunkId, Chunk>) -> Done {
        let Self { seat, interval, task, mut rng } = self;
        let (loaded, unreadable) = load(task.located(), chunks);
        let outcome = match task {
            Task::Admit { arrivals, suspects } => {
                let signed = authenticate(
                    &seat,
                    arrivals.iter().map(|arrival| (arrival.slot, &arrival.report)),
                    &mut rng,
                );
                Outcome::Admitted { arrivals, signed, suspects }
            }
            Task::Receive { from, request, reports } => {
                let screened = |report: Report| Some((seat.screen(interval, report.header()).ok()?, report));
                let reports: Vec<_> =
                    reports.into_iter().filter_map(|bytes| screened(Report::decode(bytes).ok()?)).collect();
                let signed =
                    authenticate(&seat, reports.iter().map(|(slot, report)| (*slot, report)), &mut rng);
                Outcome::Received { from, request, reports, signed }
            }
            Task::Judge { proofs, outlook, mut sheet, .. } => {
                let mut opinions: Vec<_> = unreadable.iter().map(|located| (located.key, None)).collect();
                let sums = judge(&seat, &loaded, proofs, outlook, &mut rng);
                for ((key, sum), (located, _)) in sums.iter().zip(&loaded) {
                    opinions.push((*key, Some(sum.is_some())));
                    sum.iter().for_each(|sum| sheet[seat.roll.district_of(located.entry.slot)] += sum);
                }
                Outcome::Judged { opinions, sheet }
            }
            Task::Weigh(_) => Outcome::Weighed(weigh(&seat, &loaded)),
            Task::Expose(_) => {
                let stubs = loaded.first_chunk().map(|pair| pair.each_ref().map(|(_, report)| report.stub()));
                Outcome::Exposed(stubs.map(|stubs| Evidence::TwoReadings(Box::new(stubs))))
            }
            Task::Serve { to, request, .. } => {
                let reports = loaded.iter().map(|(_, report)| report.bytes().clone()).collect();
                Outcome::Served { to, request, reports }
            }
        };
        Done { outcome, unreadable }
    }
}

impl Task {
    fn located(&self) -> &[Located] {
        match self {
            Self::Judge { reports, .. }
            | Self::Weigh(reports)
            | Self::Expose(reports)
            | Self::Serve { reports, .. } => reports,
            Self::Admit { .. } | Self::Receive { .. } => &[],
        }
    }
}

/// Checks each report against its id, so that a bad disk is never blamed on a meter.
fn load(wanted: &[Located], chunks: &BTreeMap<ChunkId, Chunk>) -> (Vec<(Located, Report)>, Vec<Located>) {
    let (mut loaded, mut unreadable) = (Vec::with_capacity(wanted.len()), Vec::new());
    for located in wanted {
        let report =
            chunks.get(&located.place.chunk()).and_then(|chunk| chunk.report(located.place.position()));
        match report.filter(|report| report.id() == located.entry.id) {
            Some(report) => loaded.push((*located, report)),
            None => unreadable.push(*located),
        }
    }
    (loaded, unreadable)
}

fn authenticate<'a>(
    seat: &Seat,
    reports: impl Iterator<Item = (Slot, &'a Report)>,
    rng: &mut ChaCha20Rng,
) -> Vec<bool> {
    let claims: Vec<_> =
        reports.map(|(slot, report)| report.claim(seat.roll.meter(slot).signing_key)).collect();
    let keyset = seat.committee.keyset();
    // Picking many forgeries out of a batch costs several times as much as checking each report alone.
    let mut is_forged = || !claims[rng.next_u32() as usize % claims.len()].verify(&keyset);
    if claims.len() >= SAMPLED_REPORTS_MIN && is_forged() && is_forged() {
        return claims.iter().map(|claim| claim.verify(&keyset)).collect();
    }
    schnorr::verify_all(&keyset, &claims, rng)
}

fn weigh(seat: &Seat, reports: &[(Located, Report)]) -> Vec<(Key, Option<Sum>)> {
    let points: Vec<_> = reports.iter().map(|(_, report)| &report.header().commitments[..]).collect();
    let sum = |((located, report), commitments): (&(Located, Report), _)| {
        let parts = seat.extract(located.entry.slot, report.header()).zip(commitments);
        (located.key, parts.map(|(share, commitments)| Sum { share, commitments }))
    };
    reports.iter().zip(Commitments::decode_all(&points)).map(sum).collect()
}

fn judge(
    seat: &Seat,
    reports: &[(Located, Report)],
    proofs: bool,
    outlook: Outlook,
    rng: &mut ChaCha20Rng,
) -> Vec<(Key, Option<Sum>)> {
    let mut sums = weigh(seat, reports);
    let keyset = seat.committee.keyset();
    let items = sums.iter().zip(reports).filter_map(|((_, sum), (_, report))| {
        let Sum { share, commitments } = sum.as_ref()?;
        let proof = proofs.then(|| (report.header().range_statement(&keyset), report.proof()));
        Some(check::Item { share, commitments, proof })
    });
    let good = check::dealings(seat.me.operator, &items.collect::<Vec<_>>(), outlook, rng);
    for ((_, sum), good) in sums.iter_mut().filter(|(_, sum)| sum.is_some()).zip(good) {
        sum.take_if(|_| !good);
    }
    sums
}
