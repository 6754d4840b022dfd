//! Derives the pads that a change will need before its operator signs for it, and keeps them until the change holds.
//!
//! A worker that meets a report without its pads derives them then, at ten times the cost of judging it, and in a burst
//! that loses readings. How long deriving takes depends on the roster and on the machine, so no notice is sure to be
//! long enough. A change therefore waits for the pads instead.
//!
//! | change | the pads that it needs |
//! |---|---|
//! | a committee | those of every meter that all adopted changes leave, under that committee's keys |
//! | a run of rows | those of the meters that it enrols, under the newest committee's keys |

use crate::first_roster::FirstRoster;
use crate::pads::{self, Derivers, PadCache};
use crate::room::{self, FolderGauge};
use crate::worker::{Applied, Preparation};
use anyhow::Context as _;
use gridsum_aggregator::Seat;
use gridsum_protocol::amendment::{Amendment, Change};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::{Hash, Interval, Slice};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// How long after a failure the pads are written again.
const RETRY: Duration = Duration::from_secs(2);

/// A change that this worker may come to serve under.
pub(crate) struct ComingChange {
    /// The digest of its last amendment, which also names the history before it.
    pub digest: Hash,
    /// The committee whose keys its pads are made with.
    pub committee: Arc<Committee>,
    /// Its rows, unless it is that committee itself.
    pub run: Option<Vec<Arc<Amendment>>>,
}

pub(crate) struct Preparer {
    slice: Slice,
    data_dir: PathBuf,
    derivers: Derivers,
    /// By the change's digest.
    jobs: BTreeMap<Hash, Job>,
    /// The caches of jobs that were given up, each with the thread that may still be writing it.
    dropped: Vec<(PadCache, Option<JoinHandle<bool>>)>,
}

/// The pads for one change. They are in a seat that no round uses, from which the real one takes them.
struct Job {
    seat: Arc<Seat>,
    cache: PadCache,
    is_committee: bool,
    began: Instant,
    /// Until when others are waited for, from when the pads were first on disk.
    patient_until: Option<Instant>,
    state: State,
}

enum State {
    Deriving(JoinHandle<bool>),
    /// They could not be written then.
    Failed(Instant),
    OnDisk,
}

impl ComingChange {
    /// The runs that are adopted and may not have their seat yet, and then the run that waits.
    pub fn runs(history: &History, oldest_live: Interval, waiting: Option<&Applied>) -> Vec<Self> {
        let committee_chain = history.committee_chain();
        let recent = history.adoptions().iter().rev().take_while(|it| history.holds_from(it) > oldest_live);
        let adopted = recent.map(|it| (&it.amendments, committee_chain.committee_at(history.holds_from(it))));
        let waiting = waiting.filter(|applied| applied.application.head == history.next_place());
        let change = |(run, committee): (&Vec<Arc<Amendment>>, &Arc<Committee>)| {
            let last = run.last().filter(|last| matches!(last.change(), Change::Roster(_)))?;
            Some(Self { digest: last.digest(), committee: committee.clone(), run: Some(run.clone()) })
        };
        adopted
            .chain(waiting.map(|applied| (&applied.run, committee_chain.newest())))
            .filter_map(change)
            .collect()
    }

    /// The handover to an approved committee, if that can be the next.
    pub fn handover(history: &History, next: &Arc<Committee>) -> Option<Self> {
        next.terms().may_follow(history.committee_chain().newest()).ok()?;
        let digest = Amendment::handing_over(history.next_place(), next.file().clone()).digest();
        Some(Self { digest, committee: next.clone(), run: None })
    }

    /// The meters of one slice whose pads it needs.
    fn meters(&self, history: &History, first: &FirstRoster, slice: Slice) -> anyhow::Result<SliceRoster> {
        let Some(run) = &self.run else { return first.scan(history, Interval::MAX, &self.committee, slice) };
        let mut by_meter = BTreeMap::new();
        for amendment in run {
            if let Change::Roster(rows) = amendment.change() {
                by_meter.extend(rows.enrolments().map(|(_, row)| (row.meter, *row)));
            }
        }
        // Pads do not depend on the district.
        let roster = Roster::new(by_meter.into_values().map(|row| ("enrolled", row)))?;
        Ok(SliceRoster::new(&roster, |meter| self.committee.slice_of(meter) == slice))
    }
}

impl Preparer {
    pub fn new(slice: Slice, data_dir: PathBuf, derivers: Derivers) -> Self {
        Self { slice, data_dir, derivers, jobs: BTreeMap::new(), dropped: Vec::new() }
    }

    pub fn has_begun(&self, change: &ComingChange) -> bool {
        self.jobs.contains_key(&change.digest)
    }

    /// Begins on a change's pads. Those that its cache has are read, and those that `seats` or other jobs have are copied.
    pub fn begin<'a>(
        &mut self,
        change: &ComingChange,
        secrets: OperatorSecrets,
        (history, first): (&History, &FirstRoster),
        seats: impl Iterator<Item = &'a Arc<Seat>>,
    ) -> anyhow::Result<()> {
        let (began, is_committee) = (Instant::now(), change.run.is_none());
        let (committee, meters) =
            (Committee::clone(&change.committee), change.meters(history, first, self.slice)?);
        let seat = Arc::new(Seat::with_slice(committee, meters, secrets, self.slice)?);
        // A committee's cache is the very one that its first seat will look for.
        let whole = PadCache::of(&seat);
        let cache = if is_committee { whole } else { PadCache { roster: change.digest, ..whole } };
        let state = if cache.load(&self.data_dir, &seat) {
            State::OnDisk
        } else {
            seats.for_each(|old| _ = pads::carry_over(old, &seat));
            self.carry_over(&seat);
            let (epoch, meters) = (change.committee.terms().epoch, seat.roster.meters().len());
            tracing::info!(epoch, meters, "deriving the pads for a change, which waits for them");
            State::Deriving(self.derivers.start(cache, &seat)?)
        };
        // Rows that are adopted first give a handover another digest. They must not start its waiting afresh.
        let is_earlier = |job: &&Job| is_committee && job.is_committee && job.cache.keyset == cache.keyset;
        let earlier = self.jobs.values().find(is_earlier);
        let (began, patient_until) = earlier.map_or((began, None), |job| (job.began, job.patient_until));
        self.jobs.insert(change.digest, Job { seat, cache, is_committee, began, patient_until, state });
        Ok(())
    }

    /// Gives a seat the pads that any job has for it. Returns the most that one had.
    pub fn carry_over(&self, seat: &Seat) -> usize {
        self.jobs.values().map(|job| pads::carry_over(&job.seat, seat)).max().unwrap_or(0)
    }

    /// Gives up the jobs for all other changes, and notes which have finished.
    pub fn retain(&mut self, changes: &[ComingChange]) -> anyhow::Result<()> {
        for (_, job) in self.jobs.extract_if(.., |digest, _| changes.iter().all(|it| it.digest != *digest)) {
            let thread = if let State::Deriving(thread) = job.state { Some(thread) } else { None };
            self.dropped.push((job.cache, thread));
        }
        let (disk, derivers) = (FolderGauge(self.data_dir.clone()), &self.derivers);
        self.jobs.values_mut().map(|job| job.advance(&disk, derivers)).fold(Ok(()), Result::and)
    }

    /// What the worker can say of a change, if its pads are on disk.
    pub fn preparation(&self, change: &ComingChange) -> Option<Preparation> {
        let job = self.jobs.get(&change.digest).filter(|job| matches!(job.state, State::OnDisk))?;
        let is_patient = job.patient_until.is_none_or(|until| Instant::now() < until);
        Some(Preparation { change: change.digest, committee: change.committee.clone(), is_patient })
    }

    /// The caches that jobs use.
    pub fn caches(&self) -> impl Iterator<Item = PadCache> {
        self.jobs.values().map(|job| job.cache)
    }

    /// Erases the caches of the jobs that were given up, so that no number of proposals can fill the disk.
    pub fn erase_dropped(&mut self, in_use: &[PadCache]) -> anyhow::Result<()> {
        let ended = self.dropped.extract_if(.., |(_, it)| it.as_ref().is_none_or(JoinHandle::is_finished));
        let unused = ended.map(|(cache, _)| cache).filter(|cache| !in_use.contains(cache));
        let erase = |cache: PadCache| gridsum_ceremony::files::erase(&cache.path(&self.data_dir));
        unused.map(erase).fold(Ok(()), Result::and)
    }
}

impl Job {
    fn advance(&mut self, disk: &FolderGauge, derivers: &Derivers) -> anyhow::Result<()> {
        let now = Instant::now();
        // Writing to a disk that is nearly full would take, each time, the room that open intervals need.
        let has_room = || room::suffices(disk, &[(Interval::MAX, self.seat.roster.meters().len())]);
        self.state = match std::mem::replace(&mut self.state, State::Failed(now)) {
            State::Deriving(thread) if thread.is_finished() => match thread.join() {
                Ok(true) => State::OnDisk,
                _ => State::Failed(now),
            },
            State::Failed(when) if now >= when + RETRY && has_room() => {
                State::Deriving(derivers.start(self.cache, &self.seat).context("cannot derive pads")?)
            }
            unchanged => unchanged,
        };
        if let State::OnDisk = self.state {
            self.patient_until.get_or_insert(now + (now - self.began));
        }
        anyhow::ensure!(
            !matches!(self.state, State::Failed(_)),
            "cannot write the pads for a change, and will not sign for it until it can; check the room in data_dir"
        );
        Ok(())
    }
}
