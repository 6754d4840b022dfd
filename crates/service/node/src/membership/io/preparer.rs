//! Derives the pads that a change will need before its operator signs for it, and keeps them until the change holds.
//!
//! A worker that meets a report without its pads derives them then, at ten times the cost of verifying it, and in a
//! burst that loses readings. How long deriving takes depends on the roster and on the machine, so no notice is sure to
//! be long enough. A change therefore waits for the pads instead.
//!
//! | change | the pads that it needs |
//! |---|---|
//! | a committee | those of every meter that all adopted changes leave, under that committee's keys |
//! | a run of rows | those of the meters that it enrols, under the newest committee's keys |

use super::first_roster::FirstRoster;
use super::pads;
use super::pads::{PadCache, PadDerivers};
use crate::membership::{Applied, Preparation};
use crate::storage::room;
use crate::storage::room::FolderGauge;
use anyhow::Context as _;
use gridsum_aggregator::Seat;
use gridsum_protocol::amendment::{Amendment, Change};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::{Hash, Interval, Slice, wire};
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
    /// The run of amendments, for a change of the roster. It is `None` for a handover to `committee`.
    pub run: Option<Vec<Arc<Amendment>>>,
}

pub(crate) struct Preparer {
    slice: Slice,
    data_dir: PathBuf,
    derivers: PadDerivers,
    /// By the change's digest.
    jobs: BTreeMap<Hash, PadJob>,
    /// The caches of jobs that were given up, each with the thread that may still be writing it.
    dropped: Vec<(PadCache, Option<JoinHandle<bool>>)>,
}

/// The derivation of one change's pads. They are kept in a seat that no round uses, from which the real seat later
/// copies them.
struct PadJob {
    seat: Arc<Seat>,
    cache: PadCache,
    is_committee: bool,
    began: Instant,
    /// Until when this worker waits for others to have their pads too. It is set when its own are first on disk.
    patient_until: Option<Instant>,
    state: PadJobState,
}

enum PadJobState {
    Deriving(JoinHandle<bool>),
    /// The pads could not be written at this time, and will be tried again.
    Failed(Instant),
    OnDisk,
}

impl ComingChange {
    /// The runs that are adopted and may not have their seat yet, and then the run that waits.
    pub fn runs(history: &History, oldest_live: Interval, waiting: Option<&Applied>) -> Vec<Self> {
        let committee_chain = history.committee_chain();
        let recent = history.adoptions().iter().rev().take_while(|it| history.holds_from(it) > oldest_live);
        let adopted = recent.map(|it| (&it.amendments, committee_chain.committee_at(history.holds_from(it))));
        let waiting = waiting.and_then(|applied| applied.run_after(history));
        let change = |(run, committee): (&Vec<Arc<Amendment>>, &Arc<Committee>)| {
            let last = run.last().filter(|last| matches!(last.change(), Change::Roster(_)))?;
            Some(Self { digest: last.digest(), committee: committee.clone(), run: Some(run.clone()) })
        };
        adopted.chain(waiting.map(|run| (run, committee_chain.newest()))).filter_map(change).collect()
    }

    /// The next step towards an approved or announced committee, if that can be the next.
    pub fn handover(history: &History, next: &Arc<Committee>) -> Option<Self> {
        next.terms().may_follow(history.committee_chain().newest()).ok()?;
        let digest = history.step_towards(next).digest();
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
    pub fn new(slice: Slice, data_dir: PathBuf, derivers: PadDerivers) -> Self {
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
        // A committee's cache has the name that its first seat will look for. A run's is named by the run.
        let whole = PadCache::of(&seat);
        let cache = change.run.as_ref().map_or(whole, |run| PadCache { roster: run_digest(run), ..whole });
        let state = if cache.load(&self.data_dir, &seat) {
            PadJobState::OnDisk
        } else {
            seats.for_each(|old| _ = pads::carry_over(old, &seat));
            self.carry_over(&seat);
            let (epoch, meters) = (change.committee.terms().epoch, seat.roster.meters().len());
            tracing::info!(epoch, meters, "deriving the pads for a change, which waits for them");
            PadJobState::Deriving(self.derivers.start(cache, &seat)?)
        };
        // A handover gets a new digest whenever rows are adopted before it. It keeps the times of its earlier job, so
        // that such rows do not restart its wait.
        let is_earlier = |job: &&PadJob| is_committee && job.is_committee && job.cache.keyset == cache.keyset;
        let earlier = self.jobs.values().find(is_earlier);
        let (began, patient_until) = earlier.map_or((began, None), |job| (job.began, job.patient_until));
        self.jobs.insert(change.digest, PadJob { seat, cache, is_committee, began, patient_until, state });
        Ok(())
    }

    /// Gives a seat the pads that any job has for it. Returns the most that one had.
    pub fn carry_over(&self, seat: &Seat) -> usize {
        self.jobs.values().map(|job| pads::carry_over(&job.seat, seat)).max().unwrap_or(0)
    }

    /// Gives up the jobs for all other changes, and notes which have finished.
    pub fn retain(&mut self, changes: &[ComingChange]) -> anyhow::Result<()> {
        for (_, job) in self.jobs.extract_if(.., |digest, _| changes.iter().all(|it| it.digest != *digest)) {
            let thread = if let PadJobState::Deriving(thread) = job.state { Some(thread) } else { None };
            self.dropped.push((job.cache, thread));
        }
        let (disk, derivers) = (FolderGauge(self.data_dir.clone()), &self.derivers);
        self.jobs.values_mut().map(|job| job.advance(&disk, derivers)).fold(Ok(()), Result::and)
    }

    /// What the worker can say of a change, if its pads are on disk.
    pub fn preparation(&self, change: &ComingChange) -> Option<Preparation> {
        let job = self.jobs.get(&change.digest).filter(|job| matches!(job.state, PadJobState::OnDisk))?;
        let is_patient = job.patient_until.is_none_or(|until| Instant::now() < until);
        Some(Preparation { change: change.digest, committee: change.committee.clone(), is_patient })
    }

    /// The seats that hold the jobs' pads.
    pub fn seats(&self) -> Vec<Arc<Seat>> {
        self.jobs.values().map(|job| job.seat.clone()).collect()
    }

    /// The caches that jobs use.
    pub fn caches(&self) -> impl Iterator<Item = PadCache> {
        self.jobs.values().map(|job| job.cache)
    }

    /// Erases the caches of the jobs that were given up, so that no number of proposals can fill the disk.
    ///
    /// A cache that is still in use stays on the list, to be erased later, unless another job has taken it over.
    pub fn erase_dropped(&mut self, in_use: &[PadCache]) -> anyhow::Result<()> {
        let taken_over = Vec::from_iter(self.caches());
        let ended = self.dropped.extract_if(.., |(cache, thread)| {
            thread.as_ref().is_none_or(JoinHandle::is_finished)
                && (!in_use.contains(cache) || taken_over.contains(cache))
        });
        let unused = ended.map(|(cache, _)| cache).filter(|cache| !in_use.contains(cache));
        let erase = |cache: PadCache| gridsum_ceremony::files::erase(&cache.path(&self.data_dir));
        unused.map(erase).fold(Ok(()), Result::and)
    }
}

/// A digest of all of a run's amendments, which takes the roster's place in the name of that run's cache.
///
/// The last amendment's digest would not do. Once the beginning of a run is adopted, the rest is a run with the same
/// last amendment and other meters. Each of those would be given another meter's pads.
pub(crate) fn run_digest(run: &[Arc<Amendment>]) -> Hash {
    wire::digest("gridsum/1 run", &Vec::from_iter(run.iter().map(|amendment| amendment.digest())))
}

impl PadJob {
    fn advance(&mut self, disk: &FolderGauge, derivers: &PadDerivers) -> anyhow::Result<()> {
        let now = Instant::now();
        // A failed write is tried again only if the disk has room. Otherwise each attempt would take the room that open
        // intervals need.
        let has_room = || room::suffices(disk, &[(Interval::MAX, self.seat.roster.meters().len())]);
        self.state = match std::mem::replace(&mut self.state, PadJobState::Failed(now)) {
            PadJobState::Deriving(thread) if thread.is_finished() => match thread.join() {
                Ok(true) => PadJobState::OnDisk,
                _ => PadJobState::Failed(now),
            },
            PadJobState::Failed(when) if now >= when + RETRY && has_room() => {
                PadJobState::Deriving(derivers.start(self.cache, &self.seat).context("cannot derive pads")?)
            }
            unchanged => unchanged,
        };
        if let PadJobState::OnDisk = self.state {
            self.patient_until.get_or_insert(now + (now - self.began));
        }
        anyhow::ensure!(
            !matches!(self.state, PadJobState::Failed(_)),
            "cannot write the pads for a change, and will not sign for it until it can; check the room in data_dir"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_meter::MeterSecret;
    use gridsum_protocol::amendment::RosterChange;
    use gridsum_protocol::application::Application;
    use gridsum_protocol::rehearsal::Rehearsal;
    use gridsum_protocol::roster::Class;
    use gridsum_protocol::{MeterId, Threshold};
    use std::num::NonZeroUsize;

    /// One operator's preparer, and a run of two amendments that enrol meters 1 and 2.
    struct Bench {
        preparer: Preparer,
        secrets: OperatorSecrets,
        history: History,
        run: Vec<Arc<Amendment>>,
        folder: tempfile::TempDir,
    }

    impl Bench {
        fn new() -> Self {
            let (threshold, folder) = (Threshold::new(4).unwrap(), tempfile::tempdir().unwrap());
            let all =
                Rehearsal::new(threshold, 1, Hash::default(), |_, _| Default::default(), &mut rand::rng());
            let history = History::new(Arc::new(all.sign().unwrap()));
            let row = |meter| ("A", MeterSecret::random(&mut rand::rng()).enrolment(meter, Class::Household));
            let pieces = [1, 2].into_iter().flat_map(|meter| RosterChange::split(&[], [row(meter)]));
            let (_, run) = Application::sign(0, history.next_place(), pieces, &all.utility);
            let derivers = PadDerivers::new(NonZeroUsize::MIN, folder.path().into()).unwrap();
            let preparer = Preparer::new(0, folder.path().into(), derivers);
            let (secrets, run) = (all.operators[0].clone(), run.into_iter().map(Arc::new).collect());
            Self { preparer, secrets, history, run, folder }
        }

        /// Gives up every job, and then prepares the run without so many of its first amendments.
        fn prepare(&mut self, skipped: usize) -> &PadJob {
            let committee = self.history.committee_chain().newest().clone();
            let settings = "committee = ''\nroster = ''\nkey_file = ''\ndata_dir = ''\n\
                            listen = '[::]:1'\npeer_listen = '[::]:2'";
            std::fs::write(self.folder.path().join("node.toml"), settings).unwrap();
            let config = crate::Config::load(&self.folder.path().join("node.toml")).unwrap();
            let first = FirstRoster::new(&config, &committee);
            let (digest, run) = (self.run[1].digest(), Some(self.run[skipped..].to_vec()));
            let changes = [ComingChange { digest, committee, run }];
            self.preparer.retain(&[]).unwrap();
            let known = (&self.history, &first);
            self.preparer.begin(&changes[0], self.secrets.clone(), known, [].into_iter()).unwrap();
            while self.preparer.preparation(&changes[0]).is_none() {
                std::thread::sleep(Duration::from_millis(1));
                self.preparer.retain(&changes).unwrap();
            }
            &self.preparer.jobs[&digest]
        }
    }

    /// Once the first amendment is adopted alone, the second is a run by itself, with the same last digest as before.
    #[test]
    fn the_end_of_a_run_does_not_take_the_pads_of_its_beginning() {
        let pads = |job: &PadJob, meter: MeterId| {
            job.seat.keyring.get(job.seat.roster.slot(meter).unwrap()).unwrap().to_vec()
        };
        let mut bench = Bench::new();
        let whole = bench.prepare(0);
        let (first, second) = (pads(whole, 1), pads(whole, 2));
        let end = pads(bench.prepare(1), 2);
        assert!(end != first, "meter 2 was given the pads of meter 1");
        assert!(end == second);
    }

    /// The utility can apply for a run again just as its job is given up, and then withdraw it before it is assessed.
    #[test]
    fn a_cache_that_an_application_kept_from_being_erased_goes_with_that_application() {
        let mut bench = Bench::new();
        let cache = bench.prepare(0).cache;
        bench.preparer.retain(&[]).unwrap();
        bench.preparer.erase_dropped(&[cache]).unwrap();
        assert!(cache.path(bench.folder.path()).exists());
        bench.preparer.erase_dropped(&[]).unwrap();
        assert!(!cache.path(bench.folder.path()).exists());
    }
}
