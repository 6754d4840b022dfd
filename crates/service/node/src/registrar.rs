//! Checks the utility's application against the operator's register and approvals, and tells the worker what to sign
//! for. It also holds the roster itself against the register.
//!
//! Only a lead worker does this. It has a thread of its own, as checking two million rows takes many seconds.

use crate::Config;
use crate::disowned_file::{self, Disownings};
use crate::first_roster::FirstRoster;
use crate::register_source::RegisterSource;
use crate::runtime::Context;
use crate::worker::{Applied, Confirmation, Discounts, MembershipWriter, Worker};
use bytes::Bytes;
use gridsum_aggregator::Disowned;
use gridsum_protocol::amendment::{Amendment, Change, Overlap};
use gridsum_protocol::application::Opinion;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::{Hash, Interval, MeterId, wire};
use gridsum_register::{
    ApprovalFolder, Assessment, Basis, Case, Ceiling, Register, Review, RosterCheck, RowChange, assess,
    is_mass_disowning,
};
use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{oneshot, watch};

const PERIOD: Duration = Duration::from_millis(100);
/// How often the whole roster is held against the register.
const CHECK_PERIOD: Duration = Duration::from_secs(24 * 3600);
/// The same while that finds a fault, so that an alert ends soon after the register is put right.
const RECHECK_PERIOD: Duration = Duration::from_secs(3600);
/// While rounds wait for a first check, the pause after a failed one doubles from the first of these to the second.
const RETRY_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(16)];

pub(crate) struct Registrar {
    source: Option<RegisterSource>,
    takes_utilitys_word: bool,
    rows_max: Option<u64>,
    approvals: ApprovalFolder,
    first_roster: FirstRoster,
    data_dir: PathBuf,
    /// The interval in which the register was last read. The outer `None` means that it has never been read, and the
    /// inner one that no interval had opened yet.
    read_in: Option<Option<Interval>>,
    /// The register as it then was. It is large, so it is let go once that interval is over.
    register: Option<Register>,
    /// The last check of the whole roster: the end of the history and the interval that it was for, and its time.
    checked: Option<((Hash, Option<Interval>), Instant)>,
    disowned: Disownings,
    /// When a first check was last tried, and the pause before the next try.
    retry: Option<(Instant, Duration)>,
    /// How many amendments were in force at that check, if those that were still to come would leave fewer disowned.
    disowned_until: Option<[u64; 2]>,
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

/// How many amendments are [`in_force`].
#[derive(Clone, Copy)]
pub(crate) struct InForce {
    /// In the oldest interval whose lane may yet begin.
    oldest: u64,
    /// Beyond the intervals that are stuck.
    unstuck: u64,
    /// The first interval beyond them.
    unstuck_from: Interval,
}

impl InForce {
    pub fn new(
        history: &History,
        undeclared: Interval,
        unstuck_from: Interval,
        now: Option<Interval>,
    ) -> Self {
        let [oldest, unstuck] = [undeclared, unstuck_from].map(|from| in_force(history, from, now));
        Self { oldest, unstuck, unstuck_from }
    }

    fn counts(self) -> [u64; 2] {
        [self.oldest, self.unstuck]
    }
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
        Ok(Self {
            disowned: source
                .as_ref()
                .filter(|_| config.worker == 0)
                .map(|_| Disownings::open(&config.data_dir, &config.key_file))
                .unwrap_or_default(),
            retry: None,
            disowned_until: None,
            source,
            takes_utilitys_word: config.take_utilitys_word,
            rows_max: config.roster_rows_max,
            approvals: ApprovalFolder::beside(&config.key_file),
            first_roster: FirstRoster::new(config, first),
            data_dir: config.data_dir.clone(),
            read_in: None,
            register: None,
            checked: None,
            assessed: None,
            counted: None,
            findings: watch::Sender::default(),
        })
    }

    pub fn findings(&self) -> watch::Receiver<RegistrarStatus> {
        self.findings.subscribe()
    }

    /// Tells the worker what the register disowned at the last check, which may have been before a restart.
    pub fn tell_disowned(&self, writer: &MembershipWriter) {
        writer.disown(self.disowned.accepted.clone());
        writer.await_confirmation(self.disowned.must_wait());
        writer.await_register(self.disowned.is_unread);
    }

    /// Runs for as long as the worker lasts. The result is closed if it stops.
    pub fn start(
        mut self,
        worker: &Arc<Worker<Context>>,
        membership_writer: MembershipWriter,
    ) -> std::io::Result<oneshot::Receiver<()>> {
        let (worker, (running, stopped)) = (Arc::downgrade(worker), oneshot::channel());
        let work = move || {
            let _running = running;
            if self.disowned.is_unread {
                tracing::info!("{}", disowned_file::UNREAD);
            }
            // A register that is slow to answer must not keep the worker from being dropped.
            let look = |worker: Arc<Worker<Context>>| {
                let applied = worker.amendments.applied();
                let interval = worker.membership.last_opened(worker.now());
                let configuration = worker.membership.configuration();
                let undeclared = worker.first_undeclared(&configuration);
                let in_force =
                    InForce::new(&configuration.history, undeclared, configuration.foreseen, interval);
                (worker.membership.slice(), applied, configuration.history, interval, in_force)
            };
            while let Some((slice, applied, history, interval, in_force)) = worker.upgrade().map(look) {
                if slice == 0 {
                    if self.disowned.look_for_confirmation() {
                        self.tell_disowned(&membership_writer);
                    }
                    if self.disowned.is_unread {
                        self.try_first_check(&history, interval, in_force, &membership_writer);
                    } else {
                        self.read_register(
                            interval,
                            applied.is_some() || self.is_check_due(&history, in_force),
                        );
                        self.check_roster(&history, interval, in_force, &membership_writer);
                    }
                    self.step(applied.as_deref(), &history, interval, &membership_writer);
                    self.count_rows(&history);
                }
                std::thread::sleep(PERIOD);
            }
        };
        std::thread::Builder::new().name("registrar".into()).spawn(work).map(|_| stopped)
    }

    /// Rounds wait for this, so a failure is not left until the next interval.
    fn try_first_check(
        &mut self,
        history: &History,
        interval: Option<Interval>,
        in_force: InForce,
        writer: &MembershipWriter,
    ) {
        if self.retry.is_some_and(|(failed, pause)| failed.elapsed() < pause) {
            return;
        }
        (self.read_in, self.checked) = (None, None);
        self.read_register(interval, true);
        self.check_roster(history, interval, in_force, writer);
        let [first, longest] = RETRY_PAUSES;
        self.retry = Some((Instant::now(), self.retry.map_or(first, |(_, pause)| longest.min(2 * pause))));
    }

    /// Reads the register, if that is due. It is read at the start, so that a mistake shows at once. After that it is
    /// read only while rows wait, the roster is to be checked or the last read failed, and at most once an interval,
    /// however often the utility applies.
    fn read_register(&mut self, interval: Option<Interval>, is_needed: bool) {
        let Some(source) = self.source.as_ref().filter(|_| self.read_in != Some(interval)) else { return };
        self.register = None;
        let error_before = self.findings.borrow().register_error.clone();
        if is_needed || self.read_in.is_none() || error_before.is_some() {
            let read = source.read().map_err(|error| format!("{error:#}"));
            let error = read.as_ref().err().cloned();
            if let Some(error) = error.as_ref().filter(|_| error != error_before) {
                let more = if self.disowned.is_unread { ", and this node begins no interval" } else { "" };
                tracing::error!("{error}; until it can be read, it confirms no rows{more}");
            }
            self.findings.send_modify(|findings| findings.register_error = error);
            (self.read_in, self.register) = (Some(interval), read.ok());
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

    fn is_check_due(&self, history: &History, in_force: InForce) -> bool {
        let findings = self.findings.borrow();
        let period = if *findings.roster == RosterCheck::default() { CHECK_PERIOD } else { RECHECK_PERIOD };
        let is_stale = |((head, _), time): (_, Instant)| {
            head != history.next_place().previous || time.elapsed() >= period
        };
        let has_changed = self.disowned_until.is_some_and(|counts| counts != in_force.counts());
        findings.roster_error.is_some()
            || self.disowned.unconfirmed.is_some()
            || has_changed
            || self.checked.is_none_or(is_stale)
    }

    /// Holds the roster that all adopted changes make against a register that has just been read. A node that is
    /// catching up sees many changes, so this too is done at most once an interval.
    fn check_roster(
        &mut self,
        history: &History,
        interval: Option<Interval>,
        in_force: InForce,
        writer: &MembershipWriter,
    ) {
        let is_done = self.checked.is_some_and(|((_, checked_in), _)| checked_in == interval);
        let Some(register) = self.register.as_ref().filter(|_| !is_done) else { return };
        self.checked = Some(((history.next_place().previous, interval), Instant::now()));
        let check = self.first_roster.read().map_err(|error| format!("{error:#}")).map(|first| {
            let found = check_rosters(history, &first, register, in_force);
            let is_lasting = *found.discounts.all == found.newest.discounts(None);
            self.disowned_until = (!is_lasting).then_some(in_force.counts());
            self.disowned.take(found.discounts.clone(), |accepted| found.is_mass(accepted));
            disowned_file::write_list(&self.data_dir, &found.newest);
            found.newest
        });
        self.tell_disowned(writer);
        self.findings.send_modify(|findings| {
            let error = check.as_ref().err().cloned();
            if let Some(error) = error.as_ref().filter(|_| error != findings.roster_error) {
                tracing::error!("{error}; until it can be read, the roster is not held against the register");
            }
            findings.roster_error = error;
            if let Some(check) = check.ok().filter(|check| *check != *findings.roster) {
                check.warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
                findings.roster = Arc::new(check);
            }
        });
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

/// How the rosters that may still count stand against the register.
pub(crate) struct Found {
    newest: RosterCheck,
    /// What lanes are to say.
    pub discounts: Discounts,
    /// How many meters the newest roster has.
    enrolled: u64,
    /// How many the largest has.
    enrolled_max: u64,
}

impl Found {
    /// Meters whose removal is adopted are weighed against a roster that still has them.
    pub fn is_mass(&self, accepted: &Disowned) -> bool {
        is_mass_disowning(accepted, &self.newest.discounts(None), self.enrolled)
            || is_mass_disowning(accepted, &self.discounts.all, self.enrolled_max)
    }
}

/// Holds every roster that may still count against the register.
pub(crate) fn check_rosters(
    history: &History,
    first: &Roster,
    register: &Register,
    counts: InForce,
) -> Found {
    let (rule, last) = (history.committee_chain().newest().terms().rule(), history.registry(first, u64::MAX));
    let (newest, enrolled) = (RosterCheck::of(&last, register, rule), last.sizes().values().sum());
    let mut enrolled_max: u64 = enrolled;
    let mut since = |in_force| {
        let mut earlier = Vec::new();
        // A meter whose removal is adopted is still counted until the notice has run out.
        for count in earlier_rosters(history, in_force) {
            let registry = history.registry(first, count);
            earlier.push(RosterCheck::of(&registry, register, rule).follow_moves(&registry, &last));
            enrolled_max = enrolled_max.max(registry.sizes().values().sum());
        }
        Arc::new(newest.discounts(&earlier))
    };
    // A worker that sits a stuck interval out may yet begin its lane there. That roster must not cost later intervals their cover.
    let from = (counts.unstuck > counts.oldest).then_some(counts.unstuck_from);
    let discounts =
        Discounts { all: since(counts.oldest), later: from.map(|from| (from, since(counts.unstuck))) };
    Found { newest, discounts, enrolled, enrolled_max }
}

/// How many amendments hold in the oldest interval whose lanes may not all have begun: the first that is undeclared,
/// or else the one before this one. Rows that overlap do not count yet, since keys that the register disowns still do.
pub(crate) fn in_force(history: &History, undeclared: Interval, interval: Option<Interval>) -> u64 {
    let oldest = interval.unwrap_or(0).saturating_sub(1).min(undeclared);
    let adoptions = history.in_force(history.former_term(oldest).unwrap_or(oldest));
    adoptions.iter().map(|adoption| adoption.amendments.len() as u64).sum()
}

/// The rosters before the newest that have rows which may still count, each as a number of amendments: the one in force,
/// and each later one that has a row which is changed again.
fn earlier_rosters(history: &History, in_force: u64) -> Vec<u64> {
    let (mut counts, mut named) = (Vec::new(), HashSet::new());
    for amendment in history.amendments().rev().take_while(|it| it.place().sequence >= in_force) {
        if meters_of(amendment).any(|meter| named.contains(&meter)) {
            counts.push(amendment.next_place().sequence);
        }
        named.extend(meters_of(amendment));
    }
    counts.extend((in_force < history.next_place().sequence).then_some(in_force));
    counts
}

fn meters_of(amendment: &Amendment) -> impl Iterator<Item = MeterId> {
    let rows = if let Change::Roster(rows) = amendment.change() { Some(rows) } else { None };
    rows.into_iter().flat_map(RowChange::all_of).map(RowChange::meter)
}
