//! The heavy arithmetic, packed so that it can run on any thread.

use crate::chunk::Place;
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
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Work that a round wants done. Every job must be run, and its result handed back as [`crate::Event::Done`].
pub struct Job {
    pub(crate) seat: Arc<Seat>,
    pub(crate) interval: Interval,
    pub(crate) task: Task,
    /// Draws the weights of batch checks, which senders must not be able to predict.
    pub(crate) rng: ChaCha20Rng,
}

pub(crate) enum Task {
    /// Check the signatures of reports from a peer.
    Receive { from: Operator, request: u32, reports: Vec<Bytes> },
    /// Check shares, and perhaps signatures and proofs, and add the good reports to the sheet.
    Judge { reports: Vec<Located>, proofs: bool, outlook: Outlook, sheet: Sheet },
    /// Extract shares and commitments from reports that the sums should, or should not, have.
    Weigh(Vec<Located>),
    /// Turn one meter's reports into evidence.
    Expose(Vec<Located>),
    /// Read reports for a peer.
    Serve { to: Operator, request: u32, reports: Vec<Located> },
}

/// A stored report.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Located {
    pub key: Key,
    pub entry: Entry,
    pub place: Place,
    pub signed: bool,
}

type Loaded = (Located, Report);

/// What judging made of a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Opinion {
    Unreadable,
    Forged,
    /// Signed, with a bad proof or share.
    Bad,
    Good,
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
    Received { from: Operator, request: u32, reports: Vec<(Slot, Report)>, signed: Vec<bool> },
    Judged { opinions: Vec<(Key, Opinion)>, sheet: Sheet },
    Weighed(Vec<(Key, Option<Sum>)>),
    Exposed(Option<Evidence>),
    Served { to: Operator, request: u32, reports: Vec<Bytes> },
}

impl Job {
    /// The chunks to read for [`Self::run`].
    pub fn chunks(&self) -> BTreeSet<ChunkId> {
        self.task.located().iter().map(|located| located.place.chunk()).collect()
    }

    /// Does the work. A chunk that could not be read is simply left out: its reports will be fetched again.
    pub fn run(self, chunks: &BTreeMap<ChunkId, Chunk>) -> Done {
        let Self { seat, interval, task, mut rng } = self;
        let (loaded, unreadable) = load(task.located(), chunks);
        let outcome = match task {
            Task::Receive { from, request, reports } => {
                let screened = |report: Report| Some((seat.screen(interval, report.header()).ok()?, report));
                let reports: Vec<_> =
                    reports.into_iter().filter_map(|bytes| screened(Report::decode(bytes).ok()?)).collect();
                let signed =
                    authenticate(&seat, reports.iter().map(|(slot, report)| (*slot, report)), &mut rng);
                Outcome::Received { from, request, reports, signed }
            }
            Task::Judge { proofs, outlook, mut sheet, .. } => {
                let (loaded, forged) = sift(&seat, loaded, &mut rng);
                let mut opinions: Vec<_> =
                    unreadable.iter().map(|it| (it.key, Opinion::Unreadable)).collect();
                opinions.extend(forged.iter().map(|(located, _)| (located.key, Opinion::Forged)));
                let sums = judge(&seat, &loaded, proofs, outlook, &mut rng);
                for ((key, sum), (located, _)) in sums.iter().zip(&loaded) {
                    opinions.push((*key, if sum.is_some() { Opinion::Good } else { Opinion::Bad }));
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
            Self::Receive { .. } => &[],
        }
    }
}

/// Checks each report against its id, so that a bad disk is never blamed on a meter.
fn load(wanted: &[Located], chunks: &BTreeMap<ChunkId, Chunk>) -> (Vec<Loaded>, Vec<Located>) {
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
    schnorr::verify_all(&seat.committee.keyset(), &claims, rng)
}

/// Parts the reports that their meters signed from the rest. Only those not known to be signed are checked.
fn sift(seat: &Seat, reports: Vec<Loaded>, rng: &mut ChaCha20Rng) -> (Vec<Loaded>, Vec<Loaded>) {
    let doubtful = reports.iter().filter(|(located, _)| !located.signed);
    let doubtful = doubtful.map(|(located, report)| (located.entry.slot, report));
    let mut signed = authenticate(seat, doubtful, rng).into_iter();
    reports.into_iter().partition(|(located, _)| located.signed || signed.next() == Some(true))
}

fn weigh(seat: &Seat, reports: &[Loaded]) -> Vec<(Key, Option<Sum>)> {
    let points: Vec<_> = reports.iter().map(|(_, report)| &report.header().commitments[..]).collect();
    let sum = |((located, report), commitments): (&Loaded, _)| {
        let parts = seat.extract(located.entry.slot, report.header()).zip(commitments);
        (located.key, parts.map(|(share, commitments)| Sum { share, commitments }))
    };
    reports.iter().zip(Commitments::decode_all(&points)).map(sum).collect()
}

fn judge(
    seat: &Seat,
    reports: &[Loaded],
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
