//! Checks the utility's application against the operator's register and approvals, and tells the worker what to sign
//! for. It hands each register that it reads to the [`Disowner`].
//!
//! Only a lead worker does this. It has a thread of its own, as checking two million rows takes many seconds.

use super::disowner::{Disowner, is_caught_up};
use super::first_roster::FirstRoster;
use super::register_source::RegisterSource;
use crate::Config;
use crate::membership::{Applied, Confirmation, MembershipWriter};
use crate::worker::Worker;
use crate::worker::runtime::Context;
use bytes::Bytes;
use futures::future::select_all;
use gridsum_protocol::amendment::{Amendment, Change, Overlap};
use gridsum_protocol::application::Opinion;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use gridsum_protocol::{Hash, Interval, MeterId, wire};
use gridsum_register::{
    ApprovalFolder, Assessment, Basis, Case, Ceiling, Register, Review, RosterCheck, RowChange, Snapshot,
    assess,
};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use tokio::sync::{oneshot, watch};

const PERIOD: Duration = Duration::from_millis(100);
/// How often the whole roster is held against the register.
const CHECK_PERIOD: Duration = Duration::from_secs(24 * 3600);
/// The same while that finds a fault, so that an alert ends soon after the register is put right.
const RECHECK_PERIOD: Duration = Duration::from_secs(3600);
/// While rounds wait for a first read, the pause after a failed one doubles from the first of these to the second.
const RETRY_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(16)];

pub(crate) struct Registrar {
    source: Option<RegisterSource>,
    takes_utilitys_word: bool,
    rows_max: Option<u64>,
    approvals: ApprovalFolder,
    /// Whether this run has looked for approvals that a restore has set aside.
    has_taken_over: bool,
    first_roster: FirstRoster,
    data_dir: PathBuf,
    /// The interval in which the register was last read. The outer `None` means that it has never been read, and the
    /// inner one that no interval had opened yet.
    read_in: Option<Option<Interval>>,
    /// The register as it then was. It confirms no row once that interval is over.
    register: Option<Arc<Register>>,
    /// The end of the history when the register was last read whole, and the time.
    read_at: Option<(Hash, Instant)>,
    /// When a first read was last tried, and the pause before the next try.
    retry: Option<(Instant, Duration)>,
    /// Until it is started.
    disowner: Option<Disowner>,
    /// Takes each register to it.
    for_disowner: mpsc::Sender<Snapshot>,
    /// What the last assessment was made from.
    assessed: Option<Inputs>,
    /// The end of the history when its rows were last counted, and how many the first roster has.
    counted: Option<(Hash, Option<u64>)>,
    findings: watch::Sender<RegistrarStatus>,
}

/// What the registrar has found, for the utility and for the metrics.
#[derive(Clone, Default)]
pub(crate) struct RegistrarStatus {
    /// The encoded [`Opinion`] of the application that waits.
    pub opinion: Option<Bytes>,
    /// How many of its rows wait for a person.
    pub rows_waiting: usize,
    /// How the rows that were ever enrolled stand against the operator's limit.
    pub ceiling: Option<Ceiling>,
    /// Why the register could not be read, the last time that it was tried.
    pub register_error: Option<String>,
    /// Why the application could not be assessed, or the review not written.
    pub assessment_error: Option<String>,
    /// How the roster stood against the register, the last time that both could be read.
    pub roster: Arc<RosterCheck>,
    /// Why the roster could not be read for that.
    pub roster_error: Option<String>,
}

/// When any of these changes, the application is assessed again.
#[derive(PartialEq)]
struct Inputs {
    application: Option<Hash>,
    head: Hash,
    interval: Option<Interval>,
    approvals: Option<Vec<PathBuf>>,
}

impl Registrar {
    pub fn new(config: &Config, first: &Committee) -> anyhow::Result<Self> {
        let source = RegisterSource::of(config)?;
        let (findings, (for_disowner, registers)) = (watch::Sender::default(), mpsc::channel());
        let is_needed = source.is_some() && config.worker == 0;
        Ok(Self {
            disowner: is_needed.then(|| Disowner::new(config, first, registers, findings.clone())),
            for_disowner,
            retry: None,
            source,
            takes_utilitys_word: config.take_utilitys_word,
            rows_max: config.roster_rows_max,
            approvals: ApprovalFolder::beside(&config.key_file),
            has_taken_over: false,
            first_roster: FirstRoster::new(config, first),
            data_dir: config.data_dir.clone(),
            read_in: None,
            register: None,
            read_at: None,
            assessed: None,
            counted: None,
            findings,
        })
    }

    pub fn findings(&self) -> watch::Receiver<RegistrarStatus> {
        self.findings.subscribe()
    }

    /// Runs for as long as the worker lasts. The result ends if one of its threads stops.
    pub fn start(
        mut self,
        worker: &Arc<Worker<Context>>,
        membership_writer: MembershipWriter,
    ) -> std::io::Result<impl Future + use<>> {
        let disowning =
            self.disowner.take().map(|it| it.start(worker, membership_writer.clone())).transpose()?;
        let (worker, (running, stopped)) = (Arc::downgrade(worker), oneshot::channel::<()>());
        let work = move || {
            let _running = running;
            // A register that is slow to answer must not keep the worker from being dropped.
            let look = |it: Arc<Worker<Context>>| {
                (it.membership.clone(), it.amendments.applied(), it.now(), is_caught_up(&it))
            };
            while let Some((membership, applied, now, is_caught_up)) = worker.upgrade().map(look) {
                let (history, interval) = (membership.configuration().history, membership.last_opened(now));
                if membership.slice() == 0 {
                    if membership.awaits_register() && self.read_at.is_none() {
                        self.retry_soon();
                    }
                    let is_needed =
                        applied.is_some() || membership.awaits_confirmation() || self.is_read_due(&history);
                    self.read_register((&history, is_caught_up), interval, is_needed);
                    if is_caught_up && !std::mem::replace(&mut self.has_taken_over, true) {
                        self.take_over_approvals(&history);
                    }
                    self.step(applied.as_deref(), &history, interval, &membership_writer);
                    self.count_rows(&history);
                }
                std::thread::sleep(PERIOD);
            }
        };
        std::thread::Builder::new().name("registrar".into()).spawn(work)?;
        Ok(select_all(disowning.into_iter().chain([stopped])))
    }

    /// Rounds wait for a first read, so a failure is not left until the next interval.
    fn retry_soon(&mut self) {
        if self.retry.is_none_or(|(tried, pause)| tried.elapsed() >= pause) {
            let [first, longest] = RETRY_PAUSES;
            let pause = self.retry.map_or(first, |(_, pause)| longest.min(2 * pause));
            (self.read_in, self.retry) = (None, Some((Instant::now(), pause)));
        }
    }

    /// Reads the register, if that is due. It is read at the start, so that a mistake shows at once. After that it is
    /// read only while rows wait, the roster is to be checked or the last read failed, and at most once an interval,
    /// however often the utility applies.
    fn read_register(
        &mut self,
        (history, is_caught_up): (&History, bool),
        interval: Option<Interval>,
        is_needed: bool,
    ) {
        let Some(source) = self.source.as_ref().filter(|_| self.read_in != Some(interval)) else { return };
        self.register = None;
        let error_before = self.findings.borrow().register_error.clone();
        if is_needed || error_before.is_some() {
            let read = source.read().map(Arc::new).map_err(|error| format!("{error:#}"));
            let error = read.as_ref().err().cloned();
            if let Some(error) = error.as_ref().filter(|_| error != error_before) {
                tracing::error!("{error}; until it can be read, it confirms no rows");
            }
            if let Ok(register) = &read {
                self.read_at = Some((history.next_place().previous, Instant::now()));
                let seen = is_caught_up.then(|| history.next_place().sequence);
                let _ = self.for_disowner.send(Snapshot::new(register.clone(), seen));
            }
            self.findings.send_modify(|findings| findings.register_error = error);
            (self.read_in, self.register) = (Some(interval), read.ok());
        }
    }

    fn take_over_approvals(&self, history: &History) {
        let adopted = Vec::from_iter(history.amendments().map(|amendment| amendment.change()));
        if let Err(error) = self.approvals.take_over_restored(&adopted) {
            tracing::warn!("{error:#}; its rows count against their districts' allowances");
        }
    }

    fn count_rows(&mut self, history: &History) {
        let (head, (counted_at, first)) = (history.next_place().previous, self.counted.unzip());
        if counted_at == Some(head) {
            return;
        }
        // A roster that cannot be read is reported where it is needed.
        let first = first.flatten().or_else(|| self.first_roster.count_meters().ok());
        self.counted = Some((head, first));
        let adopted = history.amendments().map(|amendment| amendment.change());
        let ceiling = first.map(|first| Ceiling::new(first, adopted, self.rows_max));
        if let Some(warning) = ceiling.and_then(|ceiling| ceiling.warning()) {
            tracing::warn!("{warning}");
        }
        self.findings.send_modify(|findings| findings.ceiling = ceiling);
    }

    fn is_read_due(&self, history: &History) -> bool {
        let is_sound = *self.findings.borrow().roster == RosterCheck::default();
        let period = if is_sound { CHECK_PERIOD } else { RECHECK_PERIOD };
        self.read_at
            .is_none_or(|(head, time)| head != history.next_place().previous || time.elapsed() >= period)
    }

    fn step(
        &mut self,
        applied: Option<&Applied>,
        history: &History,
        interval: Option<Interval>,
        membership_writer: &MembershipWriter,
    ) {
        let inputs = Some(Inputs {
            application: applied.map(|applied| applied.application.digest()),
            head: history.next_place().previous,
            interval,
            approvals: self.approvals.list().ok(),
        });
        if inputs == self.assessed {
            return;
        }
        self.assessed = inputs;
        let (assessed, error) = match applied.map(|applied| self.assess(applied, history)).transpose() {
            Ok(assessment) => (applied.zip(assessment), None),
            Err(error) => (None, Some(error)),
        };
        let review =
            assessed.as_ref().map(|(_, assessment)| &assessment.review).filter(|it| it.rows_waiting() > 0);
        let rows_waiting = review.map_or(0, Review::rows_waiting);
        let advice = review.and_then(|review| review.ceiling.advice());
        let error = error.or(Review::write(review, &self.data_dir).err()).map(|error| format!("{error:#}"));

        // An application whose place other rows have taken is never signed for. It is checked only so that the
        // operator can still review and approve its rows.
        let current = assessed.filter(|(applied, _)| history.takes_rows_for(applied.application.head));
        let current = current.map(|(applied, assessment)| (applied.application.digest(), assessment));
        let confirmation = |(application, assessment): &(Hash, Assessment)| {
            Some(Confirmation {
                application: *application,
                head: history.next_place(),
                ground: assessment.ground?,
                is_urgent: assessment.is_urgent,
            })
        };
        membership_writer.confirm(current.as_ref().and_then(confirmation));
        let opinion =
            current.map(|(application, Assessment { objections, .. })| Opinion { application, objections });
        self.findings.send_modify(|findings| {
            if let Some(error) = error.as_ref().filter(|_| error != findings.assessment_error) {
                tracing::error!("{error}");
            }
            if rows_waiting > 0 && rows_waiting != findings.rows_waiting {
                tracing::warn!(rows_waiting, "rows wait for this operator; run `gridsum roster review`");
                if let Some(advice) = &advice {
                    tracing::warn!("{advice}");
                }
            }
            findings.opinion = opinion.map(|opinion| wire::encode_versioned(&opinion).into());
            (findings.rows_waiting, findings.assessment_error) = (rows_waiting, error);
        });
    }

    fn assess(&self, applied: &Applied, history: &History) -> anyhow::Result<Assessment> {
        let basis = match (&self.source, &self.register) {
            (Some(_), Some(register)) => Basis::Register(register),
            (Some(_), None) => Basis::UnreadableRegister,
            (None, _) if self.takes_utilitys_word => Basis::UtilitysWord,
            (None, _) => Basis::Nothing,
        };
        let (first, approvals) = (self.first_roster.read()?, self.approvals.read()?);
        let adopted: Vec<_> = history.amendments().map(|amendment| amendment.change()).collect();
        let rule = history.committee_chain().newest().terms().rule();
        let run = applied.run.iter().map(|amendment| match amendment.change() {
            Change::Roster(rows) => Ok(rows),
            _ => Err(anyhow::anyhow!("the utility has applied for something other than rows")),
        });
        // A row that was to end an overlap must not hold up the rest of its run, if the operators have ended that since.
        let overlapping = history.overlapping_meters_at(applied.application.head);
        let at_once =
            applied.run.iter().filter(|it| it.overlap() == Overlap::None).flat_map(|it| meters_of(it));
        let case = Case {
            ending_overlaps: &at_once.filter(|meter| overlapping.contains(meter)).collect(),
            overlaps: &Vec::from_iter(applied.run.iter().map(|it| it.overlap())),
            first: &first,
            adopted: &adopted,
            adopted_overlaps: &Vec::from_iter(history.amendments().map(|it| it.overlap())),
            rule,
            approvals: &approvals,
            basis,
            rows_max: self.rows_max,
        };
        let mut assessment = assess(&case, &run.collect::<Result<Vec<_>, _>>()?);
        assessment.review.register_error = self.findings.borrow().register_error.clone();
        Ok(assessment)
    }
}

fn meters_of(amendment: &Amendment) -> impl Iterator<Item = MeterId> {
    let rows = if let Change::Roster(rows) = amendment.change() { Some(rows) } else { None };
    rows.into_iter().flat_map(RowChange::all_of).map(RowChange::meter)
}
