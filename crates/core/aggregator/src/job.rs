//! Jobs: a round's cryptography on reports, packaged with its inputs so that it can run on any thread.

use crate::lanes::CheckedBatch;
use crate::reports::CHUNK_REPORTS;
use crate::sync::BatchChecks;
use crate::totals::{Accumulator, Step, StepOutcome, Sum};
use crate::verify::checks::{Batch, Checks, Finding, Loaded, authenticate};
use crate::{Chunk, ChunkId, Claim, Key, Located, Owner, Seat};
use bytes::Bytes;
use gridsum_crypto::dealing::split_clue;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::lane::Slot;
use gridsum_protocol::report::Report;
use gridsum_protocol::{Interval, Operator};
use rand_chacha::ChaCha20Rng;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A job reads its reports so many at a time, which fills the lanes of their hashes twice.
const DECODED_AT_ONCE: usize = 32;

/// Work that a round wants done. Every job must be run, and its result handed back as [`crate::Event::Done`].
pub struct Job {
    pub(crate) seat: Arc<Seat>,
    pub(crate) interval: Interval,
    pub(crate) task: Task,
    pub(crate) owner: Owner,
    /// The source of the random coefficients in batch verification, which senders must not be able to predict.
    pub(crate) rng: ChaCha20Rng,
}

/// What a job is to do. Each kind has its own kind of [`JobOutcome`].
pub(crate) enum Task {
    /// Check the signatures of reports from a peer.
    Receive { from: Operator, request: u32, reports: Vec<Bytes> },
    /// Check proofs and shares, and perhaps signatures, and add the good reports to the accumulator.
    Verify(Checks, Accumulator),
    /// Extract this operator's share and the commitments from each report. The round uses them to correct its running
    /// sums, where those differ from the decided list.
    Extract(Vec<Located>),
    /// After a restart, add to the accumulator the reports that this operator had already passed. They are not verified
    /// again.
    Recount(Vec<Located>, Accumulator),
    /// Turn two different reports that one meter signed into evidence against it.
    ProveConflict(Vec<Located>),
    /// Read reports for a peer.
    Serve { to: Operator, request: u32, reports: Vec<Located> },
    /// Take a piece of the districts one step towards its totals.
    Total(Step),
    /// Check a peer's batches.
    CheckBatches(BatchChecks),
}

/// The result of a [`Job`].
#[derive(Debug)]
pub struct Done {
    pub(crate) outcome: JobOutcome,
    /// The reports that could not be read from their chunks, or did not match their ids. They are left out of the
    /// outcome.
    pub(crate) unreadable: Vec<Located>,
}

/// One that has added to the accumulator holds it, so that the sums are not taken before the round knows what is in them.
#[derive(Debug)]
pub(crate) enum JobOutcome {
    Received { from: Operator, request: u32, reports: Vec<(Slot, Report)>, signed: Vec<bool> },
    Verified { findings: Vec<(Key, Finding)>, accumulator: Accumulator },
    Extracted(Vec<(Key, Option<Sum>)>),
    Recounted { summed: Vec<Key>, accumulator: Accumulator },
    ConflictProved(Option<Evidence>),
    Totalled(Box<StepOutcome>),
    BatchesChecked(Operator, Vec<CheckedBatch>),
    Served { to: Operator, request: u32, reports: Vec<Bytes> },
}

impl Job {
    /// What decides its place in the [`crate::JobQueue`].
    pub fn claim(&self) -> Claim {
        let reports = match &self.task {
            Task::Receive { reports, .. } => reports.len(),
            task => task.located().len(),
        };
        Claim { interval: self.interval, owner: self.owner, reports }
    }

    /// Whether it verifies reports, so that its time shows how many the machine can carry.
    pub fn is_verification(&self) -> bool {
        matches!(self.task, Task::Verify(..))
    }

    /// The chunks to read for [`Self::run`], in order, each with a bit for every report of it that is needed.
    pub fn chunks(&self) -> Vec<(ChunkId, u32)> {
        let mut chunks = BTreeMap::<_, u32>::new();
        for run in self.task.located().chunk_by(|it, next| it.location.chunk() == next.location.chunk()) {
            let members = run.iter().fold(0, |members, it| members | 1 << it.location.position());
            *chunks.entry(run[0].location.chunk()).or_default() |= members;
        }
        Vec::from_iter(chunks)
    }

    /// Does the work. A chunk that could not be read is simply left out: its reports will be fetched again.
    pub fn run(self, chunks: &BTreeMap<ChunkId, Chunk>) -> Done {
        let Self { seat, interval, task, mut rng, .. } = self;
        let (loaded, unreadable) = load(&seat, task.located(), chunks);
        let outcome = match task {
            Task::Receive { from, request, reports } => {
                let screened = |report: Report| Some((seat.screen(interval, report.header()).ok()?, report));
                let reports =
                    Report::decode_all(reports).into_iter().flatten().filter_map(screened).collect();
                let (reports, signed) = place_fetched(&seat, reports, &mut rng);
                JobOutcome::Received { from, request, reports, signed }
            }
            Task::Verify(checks, accumulator) => {
                let mut findings: Vec<_> =
                    unreadable.iter().map(|it| (it.key, Finding::Unreadable)).collect();
                findings.extend(checks.run(loaded, &accumulator, &seat, &mut rng));
                JobOutcome::Verified { findings, accumulator }
            }
            Task::Extract(_) => JobOutcome::Extracted(Batch::extract(&seat, &loaded).sums()),
            Task::Recount(_, accumulator) => {
                let batch = Batch::extract(&seat, &loaded);
                batch.add_to(&accumulator);
                let summed = batch.iter().filter_map(|(located, dealt)| dealt.map(|_| located.key)).collect();
                JobOutcome::Recounted { summed, accumulator }
            }
            Task::ProveConflict(_) => {
                // Evidence is held against the present row.
                let is_present =
                    |(located, ..): &Loaded| seat.enrolled(located.entry.slot) == located.entry.slot;
                let stubs = loaded
                    .first_chunk()
                    .filter(|pair| pair.iter().all(is_present))
                    .map(|pair| pair.each_ref().map(|(_, report, _)| report.stub()));
                JobOutcome::ConflictProved(stubs.map(|stubs| Evidence::TwoReadings(Box::new(stubs))))
            }
            Task::Total(step) => JobOutcome::Totalled(Box::new(step.run(&seat, interval, &mut rng))),
            Task::CheckBatches(checks) => {
                JobOutcome::BatchesChecked(checks.author, checks.run(&seat.committee))
            }
            Task::Serve { to, request, .. } => {
                let reports = loaded.iter().map(|(_, report, _)| report.bytes().clone()).collect();
                JobOutcome::Served { to, request, reports }
            }
        };
        Done { outcome, unreadable }
    }
}

impl Task {
    /// The stored reports that the task needs.
    fn located(&self) -> &[Located] {
        match self {
            Self::Verify(Checks { reports, .. }, _)
            | Self::Extract(reports)
            | Self::Recount(reports, _)
            | Self::ProveConflict(reports)
            | Self::Serve { reports, .. } => reports,
            Self::Receive { .. } | Self::Total(_) | Self::CheckBatches(_) => &[],
        }
    }
}

/// Gives each fetched report the slot of the row that signed it, and says whether any did.
fn place_fetched(
    seat: &Seat,
    mut reports: Vec<(Slot, Report)>,
    rng: &mut ChaCha20Rng,
) -> (Vec<(Slot, Report)>, Vec<bool>) {
    let mut signed = authenticate(seat, reports.iter().map(|(slot, report)| (*slot, report)), rng);
    for ((slot, report), signed) in reports.iter_mut().zip(&mut signed).filter(|(_, signed)| !**signed) {
        if let Some(former) = seat.former_slot(*slot)
            && authenticate(seat, [(former, &*report)].into_iter(), rng)[0]
        {
            (*slot, *signed) = (former, true);
        }
    }
    (reports, signed)
}

/// Takes the wanted reports out of their chunks. Returns those that were read, and those that were not.
///
/// Each report is checked against its id, so that damage on the disk is never blamed on a meter.
fn load(seat: &Seat, wanted: &[Located], chunks: &BTreeMap<ChunkId, Chunk>) -> (Vec<Loaded>, Vec<Located>) {
    let (mut loaded, mut unreadable) = (Vec::with_capacity(wanted.len()), Vec::new());
    let (mut open, mut reports) = (None, Vec::with_capacity(CHUNK_REPORTS));
    let mut bytes = |Located { location, .. }: &Located| {
        if open.is_none_or(|(id, _)| id != location.chunk()) {
            let chunk = chunks.get(&location.chunk())?;
            open = Some((location.chunk(), chunk));
            reports.clear();
            reports.extend(chunk.encoded().take(CHUNK_REPORTS));
        }
        let (report, clue) = split_clue(reports.get(location.position())?);
        Some((open?.1.0.slice_ref(report), clue.copied()))
    };
    for wanted in wanted.chunks(DECODED_AT_ONCE) {
        // The meters' rows and pads come from memory while their reports are hashed.
        for (seat, slot) in wanted.iter().map(|it| seat.row(it.entry.slot)) {
            gridsum_crypto::prefetch(seat.roster.meter(slot));
            seat.keyring.prefetch(slot);
        }
        let (encoded, clues): (Vec<_>, Vec<_>) =
            wanted.iter().map(|it| bytes(it).unwrap_or_default()).unzip();
        for ((located, report), clue) in wanted.iter().zip(Report::decode_all(encoded)).zip(clues) {
            match report.filter(|report| report.id() == located.entry.id) {
                Some(report) => loaded.push((*located, report, clue)),
                None => unreadable.push(*located),
            }
        }
    }
    (loaded, unreadable)
}
