//! Supplies a worker with its seats as the roster and the committee change, and erases the keys, pads and slices that
//! it no longer needs.
//!
//! This is the part that needs the operator's own files. It has a thread of its own and works an interval
//! ahead, so no round waits for it.

use super::first_roster::FirstRoster;
use super::pads::{PadCache, PadDerivers};
use super::preparer::{ComingChange, Preparer};
use super::retired_tickets::Keys;
use super::slice_file::SliceFile;
use super::{pads, preparer, slice_file};
use crate::Config;
use crate::membership::{Membership, MembershipWriter, Preparation, WorkerIdentity};
use crate::worker::Worker;
use crate::worker::runtime::Context;
use anyhow::{Context as _, ensure};
use gridsum_aggregator::Seat;
use gridsum_ceremony::KeyFolder;
use gridsum_protocol::Interval;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

const PERIOD: Duration = Duration::from_millis(200);
/// How often the key folder is looked at.
const KEYS_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct Epochs {
    keys: KeyFolder,
    pub roster_file: Arc<FirstRoster>,
    data_dir: PathBuf,
    derivers: PadDerivers,
    preparer: Preparer,
    /// The coming committees that the operator had approved at the last look.
    approved: Vec<Arc<Committee>>,
    /// Each seat, by the first interval of its term.
    seats: BTreeMap<Interval, PreparedSeat>,
    /// Whether the pads that the worker needs first are all at hand.
    pub pads_ready: Arc<AtomicBool>,
    next_look: Instant,
    /// The secrets of all epochs before this one are gone.
    erased_below: u32,
    /// The last epoch whose announcement or adoption has been noted in the key folder, for the next ceremony to start from.
    noted_epoch: u32,
    /// Whether the data folder may hold a pad cache that no seat uses.
    unswept: bool,
    /// Whether it may hold a pad cache of an epoch that is over, which must be erased at once.
    sweep_now: bool,
    /// The threads that were still deriving pads for a seat when it was dropped, or derive those of former rows. They
    /// may yet write a cache.
    leaving: Vec<JoinHandle<bool>>,
    /// The last error that was logged, so that it is not repeated at every step.
    complaint: Option<String>,
}

struct PreparedSeat {
    seat: Arc<Seat>,
    slice_file: Option<SliceFile>,
    /// The thread that derives and caches its pads, if the cache lacked any.
    deriving: Option<JoinHandle<bool>>,
}

impl Epochs {
    /// Checks the operator's files as far as that can be done without the history.
    pub fn new(config: &Config, threads: NonZeroUsize) -> anyhow::Result<(Self, WorkerIdentity)> {
        let first = gridsum_ceremony::files::read_committee(&config.committee)?;
        ensure!(
            first.terms().epoch == 0,
            "{} is not the first committee file; a node starts from that one, and follows the rest",
            config.committee.display()
        );
        ensure!(
            config.allow_lab_keys || !first.has_lab_keys(),
            "{} has lab keys, so anyone can open its readings and forge its totals; \
             for an experiment, set allow_lab_keys = true",
            config.committee.display()
        );
        let keys = KeyFolder::around(&config.key_file);
        let key = keys.check(&first, config.worker)?;
        let outgoing = keys.outgoing()?.map(Arc::new);
        let roster_file = Arc::new(FirstRoster::new(config, &first));
        // A worker that has a copy of its slice, or has published the roster, has checked it before. Peers mend damage.
        let has_slice = slice_file::list(&config.data_dir).is_ok_and(|copies| !copies.is_empty());
        if has_slice || roster_file.was_published() {
            roster_file.check_present()
        } else {
            roster_file.check()
        }?;
        let derivers = PadDerivers::new(threads, config.data_dir.clone())?;
        let epochs = Self {
            keys,
            roster_file,
            data_dir: config.data_dir.clone(),
            preparer: Preparer::new(config.worker, config.data_dir.clone(), derivers.clone()),
            derivers,
            approved: Vec::new(),
            seats: BTreeMap::new(),
            pads_ready: Arc::default(),
            next_look: Instant::now(),
            erased_below: 0,
            noted_epoch: 0,
            unswept: true,
            sweep_now: false,
            leaving: Vec::new(),
            complaint: None,
        };
        Ok((
            epochs,
            WorkerIdentity { first: Arc::new(first), outgoing, key, slice: config.worker, seat: None },
        ))
    }

    /// Gives the worker its first seats now, and then starts the thread that supplies the rest. The returned channel
    /// closes if that thread stops.
    pub fn start(
        mut self,
        worker: &Arc<Worker<Context>>,
        membership_writer: MembershipWriter,
    ) -> std::io::Result<oneshot::Receiver<()>> {
        if let Err(error) = worker.ingress.retired_tickets.load(&self.data_dir) {
            tracing::warn!(%error, "cannot read the ticket keys of past intervals, so late meters may get no answer");
        }
        self.step(worker, &membership_writer);
        let worker = Arc::downgrade(worker);
        let (running, stopped) = oneshot::channel();
        let work = move || {
            let _running = running;
            while let Some(worker) = worker.upgrade() {
                self.step(&worker, &membership_writer);
                drop(worker);
                std::thread::sleep(PERIOD);
            }
        };
        std::thread::Builder::new().name("epochs".into()).spawn(work).map(|_| stopped)
    }

    fn step(&mut self, worker: &Worker<Context>, membership_writer: &MembershipWriter) {
        // This is read first. Any epoch that it shows to be over has then lost its seats by the time that its files are
        // erased below.
        let oldest_live = worker.membership.oldest_live();
        // A change's pads are kept while it waits, then while it is adopted, and then by its seat. If an adoption came
        // between these reads, the pads would seem to belong to none of the three, and would be erased. So in that case
        // this step is skipped.
        let (waiting, history) = (worker.amendments.confirmed(), &worker.membership.configuration().history);
        let needed = worker.membership.terms_needed(worker.now());
        if worker.membership.configuration().history.next_place() != history.next_place() {
            return;
        }
        if Instant::now() >= self.next_look {
            self.next_look = Instant::now() + KEYS_PERIOD;
            let approved = self.keys.backed(history.committee_chain().last_fixed().terms().epoch + 1);
            self.approved = approved.into_iter().map(Arc::new).collect();
            membership_writer.approve(self.approved.clone());
        }
        // New seats copy their pads from the old seats and from the preparer, so they are made before either drops any.
        let mut changes = ComingChange::runs(history, oldest_live, waiting.as_deref());
        let announced = history.committee_chain().announced().map(|(_, committee)| committee);
        let committees = announced.into_iter().chain(&self.approved);
        changes.extend(committees.filter_map(|next| ComingChange::handover(history, next)));
        let mut outcome = self.begin(&changes, &worker.membership, history);
        // Waiting reports are checked as soon as there is a seat, and some may need these.
        membership_writer.expect_seats(self.preparer.seats());
        for &term in &needed {
            if !self.seats.contains_key(&term) {
                outcome = outcome.and(self.seat(membership_writer, worker, history, term));
            }
        }
        let retired = &worker.ingress.retired_tickets;
        outcome = outcome.and(retired.prune(&self.data_dir, |interval| worker.is_pruned(interval)));
        for (term, prepared) in Vec::from_iter(self.seats.extract_if(.., |term, _| !needed.contains(term))) {
            if let Some(until) = history.terms().find(|from| *from > term) {
                let next = self.seats.range(term..).next().map(|(_, next)| &*next.seat);
                let kept = retired.keep(&self.data_dir, until, Keys::of(&prepared.seat, next));
                outcome = outcome.and(kept.context("cannot write the ticket keys of past intervals"));
            }
            membership_writer.leave_seat(term);
            self.leaving.extend(prepared.deriving);
            self.unswept = true;
        }
        outcome = outcome.and(self.preparer.retain(&changes));
        membership_writer.expect_seats(self.preparer.seats());
        membership_writer.prepare(self.preparations(&changes, &worker.membership, history));
        let deriving = self.seats.values().next().and_then(|prepared| prepared.deriving.as_ref());
        self.pads_ready.store(deriving.is_none_or(JoinHandle::is_finished), Ordering::Relaxed);

        outcome = outcome.and(self.note_adoptions(history));
        let erased_before = self.erased_below;
        outcome = outcome.and(self.erase_keys(oldest_live, history));
        self.sweep_now |= self.erased_below > erased_before;
        let in_use = self.caches_in_use(worker, history);
        outcome = outcome.and(self.preparer.erase_dropped(&in_use));
        if !history.adoptions().is_empty() {
            outcome = outcome.and(self.sweep(&in_use, self.seats.len() == needed.len()));
        }

        let complaint = outcome.err().map(|error| format!("{error:#}"));
        if let Some(new) = complaint.as_ref().filter(|_| complaint != self.complaint) {
            tracing::error!("{new}");
        }
        self.complaint = complaint;
    }

    fn seat(
        &mut self,
        membership_writer: &MembershipWriter,
        worker: &Worker<Context>,
        history: &History,
        term: Interval,
    ) -> anyhow::Result<()> {
        let (slice, is_awaited) =
            (worker.membership.slice(), worker.membership.last_opened(worker.now()) >= Some(term));
        let derivers = || if is_awaited { self.derivers.awaited() } else { Ok(self.derivers.clone()) };
        let committee = Committee::clone(history.committee_chain().committee_at(term));
        let (epoch, began) = (committee.terms().epoch, Instant::now());
        let secrets = self.keys.secrets(&committee).with_context(|| format!("cannot serve epoch {epoch}"))?;
        let amendment = history.amendments_at(term).next_back().map(|amendment| amendment.digest());
        let slice_file = SliceFile::new(&committee, amendment, slice);
        let copy = slice_file.and_then(|file| file.read(&self.data_dir, &secrets.signing.public()));
        let scanned = copy.is_none();
        let roster = copy.map_or_else(|| self.roster_file.scan(history, term, &committee, slice), Ok)?;
        if let Some(file) = slice_file.filter(|_| scanned)
            && let Err(error) = file.write(&self.data_dir, &roster, &secrets.signing)
        {
            tracing::warn!(%error, "cannot keep a copy of the slice, so the next start will scan the roster too");
        }
        let scan = |former| self.roster_file.scan(history, former, &committee, slice);
        let replaced = history
            .former_term(term)
            .map(scan)
            .transpose()?
            .map(|former| history.former_rows(term, &former, &roster));
        let seat = Seat::with_slice(committee, roster, secrets, slice)?;
        let seat = Arc::new(replaced.into_iter().try_fold(seat, Seat::with_former)?);
        // A round verifies thousands of its peers' signatures. The tables for that take 5 MB, and go with the seat.
        seat.committee.prepare_keys();
        let (cache, meters) = (PadCache::of(&seat), seat.roster.meters().len());
        let from_seats = || self.seats.values().map(|old| pads::carry_over(&old.seat, &seat)).max();
        let carry_over = || from_seats().unwrap_or(0).max(self.preparer.carry_over(&seat));
        let carried = if cache.path(&self.data_dir).exists() { 0 } else { carry_over() };
        if let Some(former) = &seat.former {
            let earlier = self.seats.values().flat_map(|old| old.seat.former.iter().chain([&old.seat]));
            earlier.for_each(|old| _ = pads::carry_over(old, former));
            if !PadCache::of(former).load(&self.data_dir, former) {
                self.leaving.push(derivers()?.start(PadCache::of(former), former)?);
            }
        }
        // The worker gets the seat before its pads are loaded. A round replays its log without pads, so after a restart
        // the two run side by side.
        membership_writer.take_seat(term, seat.clone());
        let is_cached = cache.load(&self.data_dir, &seat);
        // Until the pads are derived, reports are still verified, only more slowly.
        let derive = || {
            tracing::info!(meters, carried, "deriving the meters' pads");
            anyhow::Ok(derivers()?.start(cache, &seat)?)
        };
        let deriving = (!is_cached).then(derive).transpose()?;
        let took_ms = began.elapsed().as_millis();
        tracing::info!(from = term, epoch, operator = %seat.me.operator, meters, scanned, took_ms, "seated");
        self.seats.insert(term, PreparedSeat { seat, slice_file, deriving });
        Ok(())
    }

    /// Starts to derive the pads for each change that is new. One whose secrets this worker lacks is left for later.
    fn begin(
        &mut self,
        changes: &[ComingChange],
        membership: &Membership,
        history: &History,
    ) -> anyhow::Result<()> {
        for change in changes.iter().filter(|change| membership.place_in(&change.committee).is_some()) {
            if !self.preparer.has_begun(change)
                && let Ok(secrets) = self.keys.secrets(&change.committee)
            {
                let seats = self.seats.values().map(|prepared| &prepared.seat);
                self.preparer.begin(change, secrets, (history, &self.roster_file), seats)?;
            }
        }
        Ok(())
    }

    /// The waiting changes that this worker is ready for. It needs no pads for a committee that it is not in.
    ///
    /// No run of rows counts as ready while a handover's pads are being derived. Each adopted run adds to those pads,
    /// so a thief of the utility's key could otherwise keep the handover from ever being ready.
    fn preparations(
        &self,
        changes: &[ComingChange],
        membership: &Membership,
        history: &History,
    ) -> Vec<Preparation> {
        let preparation = |change: &ComingChange| match membership.place_in(&change.committee) {
            Some(_) => self.preparer.preparation(change),
            None => Some(Preparation {
                change: change.digest,
                committee: change.committee.clone(),
                is_patient: false,
            }),
        };
        let is_unready =
            |it: &ComingChange| it.run.is_none() && self.preparer.has_begun(it) && preparation(it).is_none();
        let rows_wait = changes.iter().any(is_unready);
        let waits = |change: &&ComingChange| match &change.run {
            Some(run) => !rows_wait && run.first().is_some_and(|first| first.place() == history.next_place()),
            None => true,
        };
        changes.iter().filter(waits).filter_map(preparation).collect()
    }

    /// The pad caches to keep. That of the waiting application is among them, even before a restarted node has
    /// confirmed it again.
    fn caches_in_use(&self, worker: &Worker<Context>, history: &History) -> Vec<PadCache> {
        let (newest, applied) = (history.committee_chain().newest(), worker.amendments.applied());
        let run = applied.as_ref().and_then(|applied| applied.run_after(history));
        let waiting = run.zip(worker.membership.place_in(newest)).map(|(run, me)| {
            let (keyset, roster, slices) = (newest.keyset(), preparer::run_digest(run), newest.slices());
            PadCache { keyset, roster, operator: me.operator, slice: me.slice, slices }
        });
        let seated = self
            .seats
            .values()
            .flat_map(|it| it.seat.former.iter().chain([&it.seat]))
            .map(|it| PadCache::of(it));
        seated.chain(self.preparer.caches()).chain(waiting).collect()
    }

    /// Erases the pad caches and slice files that nothing uses. Within an epoch this waits until the new ones are
    /// written, but those of an epoch that is over go at once.
    fn sweep(&mut self, in_use: &[PadCache], is_seated: bool) -> anyhow::Result<()> {
        self.leaving.retain(|deriving| !deriving.is_finished());
        let is_quiet = is_seated && self.leaving.is_empty() && self.pads_ready.load(Ordering::Relaxed);
        if self.sweep_now || (self.unswept && is_quiet) {
            pads::erase_except(&self.data_dir, in_use)?;
            let in_use = self.seats.values().filter_map(|prepared| prepared.slice_file);
            slice_file::remove_except(&self.data_dir, &Vec::from_iter(in_use))?;
            self.sweep_now &= !self.leaving.is_empty();
            self.unswept = !is_quiet;
        }
        Ok(())
    }

    fn note_adoptions(&mut self, history: &History) -> anyhow::Result<()> {
        let chain = history.committee_chain();
        for (_, committee) in chain.epochs().chain(chain.announced()).skip(self.noted_epoch as usize + 1) {
            self.keys.note_adopted(committee)?;
            self.noted_epoch = committee.terms().epoch;
        }
        Ok(())
    }

    fn erase_keys(&mut self, oldest_live: Interval, history: &History) -> anyhow::Result<()> {
        let live = history.committee_chain().committee_at(oldest_live).terms().epoch;
        for (_, committee) in
            history.committee_chain().epochs().take(live as usize).skip(self.erased_below as usize)
        {
            if self.keys.erase_through(committee)? {
                tracing::info!(epoch = self.erased_below, "the epoch is over, and its secrets are erased");
            }
            self.erased_below += 1;
        }
        Ok(())
    }
}
