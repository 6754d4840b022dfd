//! Tells a lead worker which meters give no cover in each term, by the newest snapshot of its operator's register.
//!
//! It has a thread of its own, since rounds wait for it and a register may hang.

use super::disowned_file;
use super::disowned_file::Disownings;
use super::first_roster::FirstRoster;
use super::registrar::RegistrarStatus;
use crate::Config;
use crate::membership::{ByTerm, Discounts, MembershipWriter};
use crate::worker::Worker;
use crate::worker::runtime::Context;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use gridsum_protocol::{Hash, Interval};
use gridsum_register::{RosterCheck, Snapshot};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tokio::sync::{oneshot, watch};

const PERIOD: Duration = Duration::from_millis(50);
/// How long after the first roster could not be read it is tried again.
const RETRY: Duration = Duration::from_secs(2);
/// The same for a snapshot that could not be written, which may have many megabytes.
const WRITE_RETRY: Duration = Duration::from_secs(10);
/// A worker that is behind asks about a mass only once it has got no further for this long.
const STALL: Duration = Duration::from_secs(10);

/// These three say why no round opens, for the log and the status.
pub(crate) const UNCONFIRMED: &str = "the register newly disowns over 5% of all meters, so no interval is begun; \
    put the register right, or if it is, rename disowned-meters.unconfirmed in the data folder to disowned-meters";
pub(crate) const UNREAD: &str = "it begins no interval until it has first read its register; \
    if that lasts, run `gridsum node --check`";
pub(crate) const UNCHECKED: &str = "catching up, until it has held the roster against its register";

pub(crate) struct Disowner {
    first_roster: FirstRoster,
    data_dir: PathBuf,
    files: Disownings,
    registers: mpsc::Receiver<Snapshot>,
    /// A register that has been read, and is to replace the snapshot.
    fresh: Option<Snapshot>,
    snapshot: Option<Snapshot>,
    /// What rounds were last given. It is stored with the snapshot, so that those which were open go on through a mass.
    given: ByTerm,
    /// The end of the history when the snapshot was last held against it.
    checked: Option<Hash>,
    failed: Option<Instant>,
    /// When the snapshot could not be written, unless it has been since.
    unwritten: Option<Instant>,
    /// What the worker was last told by, unless the snapshot has changed since.
    told: Option<(Interval, bool)>,
    /// The first interval whose totals the worker lacks, and since when.
    lacks: (Interval, Instant),
    /// Whether the operator has been asked about the mass that waits.
    has_asked: bool,
    findings: watch::Sender<RegistrarStatus>,
}

/// What a step goes by.
struct View {
    history: Arc<History>,
    is_caught_up: bool,
    /// The terms that may have rounds, and the newest.
    terms: BTreeSet<Interval>,
    settled: Interval,
}

/// Whether the worker's history is complete. If not, a sound register can seem to disown any number of meters. Its clock alone
/// may be behind, and its peers alone may have lost their disks too.
pub(crate) fn is_caught_up(worker: &Worker<Context>) -> bool {
    let horizon = worker.membership.configuration().horizon();
    worker.level_with_peers().is_some() && worker.membership.last_opened(worker.now()) < Some(horizon)
}

impl View {
    fn of(worker: &Worker<Context>) -> Self {
        // The history only grows, so it is read last.
        let is_caught_up = is_caught_up(worker);
        let mut terms = worker.membership.terms_needed(worker.now());
        let configuration = worker.membership.configuration();
        let (history, settled) = (configuration.history, configuration.settled);
        terms.extend([settled, configuration.foreseen, Interval::MAX].map(|it| history.term_of(it)));
        Self { history, is_caught_up, terms, settled }
    }
}

impl Disowner {
    pub fn new(
        config: &Config,
        first: &Committee,
        registers: mpsc::Receiver<Snapshot>,
        findings: watch::Sender<RegistrarStatus>,
    ) -> Self {
        Self {
            first_roster: FirstRoster::new(config, first),
            data_dir: config.data_dir.clone(),
            files: Disownings::open(&config.data_dir, &config.key_file),
            registers,
            fresh: None,
            snapshot: None,
            given: ByTerm::new(),
            checked: None,
            failed: None,
            unwritten: None,
            told: None,
            lacks: (0, Instant::now()),
            has_asked: false,
            findings,
        }
    }

    /// Holds rounds back from now on, and runs for as long as the worker lasts. The result is closed if it stops.
    pub fn start(
        mut self,
        worker: &Arc<Worker<Context>>,
        writer: MembershipWriter,
    ) -> std::io::Result<oneshot::Receiver<()>> {
        writer.disown(Discounts::ByTerm(Default::default()));
        let (worker, (running, stopped)) = (Arc::downgrade(worker), oneshot::channel());
        let work = move || {
            let _running = running;
            if let Some((snapshot, given)) = disowned_file::read_snapshot(&self.data_dir) {
                (self.snapshot, self.given) = (Some(snapshot), given);
            }
            if self.snapshot.is_none() && self.files.earlier.is_none() {
                tracing::info!("{UNREAD}");
            }
            while let Some(view) = worker.upgrade().map(|worker| View::of(&worker)) {
                // What is stored serves at once, since a check takes seconds.
                self.tell(&view, &writer);
                self.check(&view);
                self.tell(&view, &writer);
                std::thread::sleep(PERIOD);
            }
        };
        std::thread::Builder::new().name("disowner".into()).spawn(work).map(|_| stopped)
    }

    /// Holds the rosters against the register, if either has changed.
    fn check(&mut self, View { history, is_caught_up, terms, .. }: &View) {
        let place = history.next_place();
        if let Some(mut read) = self.registers.try_iter().last() {
            // A mass that waits may be a bad export, which must not outlast its remedy.
            let terms =
                self.snapshot.iter().filter(|_| !self.files.is_waiting()).flat_map(|it| it.terms.values());
            let checked = terms.map(|it| &*it.disowned).chain(self.given.values().map(|it| &**it));
            let disowned =
                checked.chain([self.files.accepted()]).flat_map(|it| it.values().flatten().copied());
            read.register = read.register.still_disowning(disowned).map_or(read.register, Arc::new);
            let is_same = |it: &Snapshot| it.seen == Some(place.sequence) && it.register == read.register;
            self.fresh = (!self.snapshot.as_ref().is_some_and(is_same)).then_some(read);
        }
        let Some(mut snapshot) = self.fresh.clone().or_else(|| self.snapshot.clone()) else {
            return;
        };
        let mut is_changed = terms.iter().any(|term| !snapshot.terms.contains_key(term));
        if is_changed || self.checked != Some(place.previous) {
            if self.failed.is_some_and(|failed| failed.elapsed() < RETRY) {
                return;
            }
            let found = self.first_roster.read().map(|first| snapshot.check(history, &first, terms));
            self.failed = found.is_err().then(Instant::now);
            self.report(found.map_err(|error| format!("{error:#}")));
            if self.failed.is_some() {
                return;
            }
            (self.fresh, self.checked, self.told) = (None, Some(place.previous), None);
        }
        if snapshot.seen.is_none() && *is_caught_up {
            (snapshot.seen, is_changed) = (Some(place.sequence), true);
        }
        if is_changed || self.unwritten.is_some_and(|it| it.elapsed() >= WRITE_RETRY) {
            let is_written = disowned_file::write_snapshot(&self.data_dir, &snapshot, &self.given);
            self.unwritten = (!is_written).then(Instant::now);
        }
        self.snapshot = Some(snapshot);
    }

    fn report(&self, found: Result<RosterCheck, String>) {
        found.iter().for_each(|check| disowned_file::write_list(&self.data_dir, check));
        self.findings.send_modify(|findings| {
            let error = found.as_ref().err().cloned();
            if let Some(error) = error.as_ref().filter(|_| error != findings.roster_error) {
                tracing::error!("{error}; until it can be read, no interval is begun under a new roster");
            }
            findings.roster_error = error;
            if let Some(check) = found.ok().filter(|check| *check != *findings.roster) {
                check.warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
                findings.roster = Arc::new(check);
            }
        });
    }

    /// Gives the worker what the snapshot disowns, unless that is a mass. Open rounds then keep what they have.
    fn tell(&mut self, view: &View, writer: &MembershipWriter) {
        let told = Some((view.history.term_of(view.settled), view.is_caught_up));
        if self.files.look_for_confirmation() || self.told != told {
            self.told = told;
            self.judge(view, writer);
        }
        if self.lacks.0 != view.settled {
            self.lacks = (view.settled, Instant::now());
        }
        let is_sure = view.is_caught_up || self.lacks.1.elapsed() >= STALL;
        if self.files.is_waiting() && is_sure && !std::mem::replace(&mut self.has_asked, true) {
            tracing::error!("{UNCONFIRMED}");
            writer.note_mass(true, true);
        }
    }

    fn judge(&mut self, View { history, is_caught_up, settled, .. }: &View, writer: &MembershipWriter) {
        let discounts = match &self.snapshot {
            Some(Snapshot { terms, .. }) => {
                let is_whole = *is_caught_up && self.checked == Some(history.next_place().previous);
                let unpublished = terms.range(history.term_of(*settled)..).map(|(_, it)| it);
                self.files.judge(&Vec::from_iter(unpublished), is_whole);
                if !self.files.is_waiting() {
                    self.given = terms.iter().map(|(term, it)| (*term, it.disowned.clone())).collect();
                }
                (!self.given.is_empty()).then(|| Discounts::ByTerm(self.given.clone()))
            }
            None => self.files.earlier.clone(),
        };
        let (is_mass, is_unread) = (self.files.is_waiting(), self.snapshot.is_none() && discounts.is_none());
        self.has_asked &= is_mass;
        // No round may open in between with the meters from before a mass.
        if is_mass {
            writer.note_mass(true, self.has_asked);
        }
        discounts.into_iter().for_each(|discounts| writer.disown(discounts));
        writer.await_register(is_unread);
        writer.note_mass(is_mass, self.has_asked);
    }
}
