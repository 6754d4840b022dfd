//! The event loop of one meter. Its [`Device`] makes every decision. This gives it samples, an uplink and the time.

use crate::daemon::clock::{self, ClockReading, now_ms, uptime_ms};
use crate::daemon::error::DaemonError;
use crate::daemon::feed::Feed;
use crate::daemon::mailbox::Mailbox;
use crate::daemon::reader::SampleReader;
use crate::daemon::sample::Timing;
use crate::daemon::source::SampleSource;
use crate::daemon::transformers::Ratio;
use crate::daemon::unheard;
use gridsum_client::uplink::Uplink;
use gridsum_meter::home::{Home, HomeError, Records};
use gridsum_meter::store::StoreError;
use gridsum_meter::{Address, BillingOutcome, Device, Entry, Error, Event};
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::{Interval, MeterId, ReportId, UnixMs, mailbox};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// The clocks are read at least this often, since the wall clock may be set meanwhile.
const SLEEP_MAX: Duration = Duration::from_secs(1);
/// How often old readings are deleted. The wall clock is trusted for their age only if nobody has set it for this long.
const PRUNE_PERIOD: Duration = Duration::from_secs(600);

/// One meter, ready to report.
pub struct MeterDaemon {
    home: Home<Device<Records>>,
    uplink: Uplink,
    /// It takes the place of the uplink, if a head-end polls the meter.
    mailbox: Option<Mailbox>,
    /// The outcomes that the caller has not been told of yet.
    outcomes: Vec<ReportOutcome>,
    /// Refusals that are held back while the device asks for a handover. If there is one, it explains them, and the
    /// reports are sent again.
    refusals: Vec<(Instant, ReportOutcome)>,
    /// Readings whose receipts the meter cannot verify yet, since they are from a committee that is only announced.
    unconfirmed: Vec<(Instant, Interval)>,
    /// The device's next timeout.
    due: UnixMs,
    /// The counter that the samples' uptimes go by.
    uptime_ms: fn() -> u64,
    /// Whether the samples have given any reading.
    has_reading: bool,
    /// The readings that they have given, until the caller is told what became of each.
    untold: BTreeMap<Interval, i64>,
    /// The last one's interval, if the meter may have signed for that long ago. A recording that grows has many such.
    forgotten: Option<Interval>,
}

/// How the sending of one reading ended.
#[derive(Debug)]
pub struct ReportOutcome {
    /// The meter.
    pub meter: MeterId,
    /// The interval.
    pub interval: Interval,
    /// The report's id, unless the reading has not been signed.
    pub report: Option<ReportId>,
    /// The final answer and the file that holds its receipt, or why there is none yet.
    pub answer: Result<(Verdict, PathBuf), Undelivered>,
}

/// What says that a submitted reading is its interval's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dating {
    /// The caller vouches for it.
    Vouched,
    /// It has just been measured.
    Now,
    /// It was measured at this time, by this machine's clock.
    At(UnixMs),
}

/// No route brought a final answer. The report may still be counted.
#[derive(Debug)]
pub struct Undelivered {
    /// Whether the meter refused the reading, or `f + 1` operators did under their keys, so that it cannot count.
    pub refused: bool,
    /// Whether the cause is more than an outage, so that the same try is likely to end in the same way.
    pub is_lasting: bool,
    /// Whether the reading stays in the outbox.
    pub is_kept: bool,
    /// What went wrong, and where.
    pub reasons: Vec<String>,
}

impl MeterDaemon {
    /// Prunes the folder, and sends nothing yet.
    pub fn new(home: Home, uplink: Uplink) -> Result<Self, DaemonError> {
        let home = home.connect(uplink.network().clone(), rand::random());
        let daemon = Self {
            home,
            uplink,
            mailbox: None,
            outcomes: Vec::new(),
            refusals: Vec::new(),
            unconfirmed: Vec::new(),
            due: 0,
            uptime_ms,
            has_reading: false,
            untold: BTreeMap::new(),
            forgotten: None,
        };
        daemon.prune()?;
        Ok(daemon)
    }

    /// Sends nothing, and lets a head-end carry it all through a socket at this path. It must be called in a Tokio runtime.
    pub fn polled_at(self, path: &Path) -> Result<Self, DaemonError> {
        let mailbox = Mailbox::bind(path).map_err(|error| DaemonError::Mailbox(path.into(), error))?;
        Ok(Self { mailbox: Some(mailbox), ..self })
    }

    /// The interval that closed last, if any has.
    pub fn last_closed(&self) -> Option<Interval> {
        self.home.peek(|meter| meter.schedule().last_closed(now_ms()))
    }

    /// The interval whose reading a measurement at this time completes, if any has closed by then.
    pub fn ended_at(&self, at_ms: UnixMs) -> Option<Interval> {
        self.home.peek(|meter| meter.schedule().last_opened(at_ms))
    }

    /// Signs one reading and sends it at once. The same reading may be submitted any number of times.
    ///
    /// If it was this machine's clock that chose the interval, the operators must first confirm that it has come. Whoever
    /// sets that clock must not learn whether a second reading equals the first. So the first is sent again in either case,
    /// and only then is the second refused.
    pub async fn submit(
        &mut self,
        interval: Interval,
        wh: i64,
        dating: Dating,
    ) -> Result<ReportOutcome, DaemonError> {
        let measured_ms = match dating {
            Dating::At(at_ms) => Some(crate::daemon::first_tries::uptime_at(self.home.folder(), at_ms)?),
            _ => None,
        };
        let is_by_clock = dating != Dating::Vouched;
        let early = ClockReading::now().until(self.home.peek(|meter| meter.schedule().opening(interval)));
        if early >= self.patience() {
            return Err(DaemonError::Future { interval, seconds: early.as_secs() });
        }
        tokio::time::sleep(early).await;
        self.keep_floor()?;
        let entry = self.home.with(|meter| match is_by_clock {
            true => meter.post_by_clock(now_ms(), measured_ms.unwrap_or_else(uptime_ms), interval, wh),
            false => meter.post(now_ms(), interval, wh).map(|()| Entry::Reading { interval, wh }),
        });
        let entry = match entry {
            Err(forgotten @ HomeError::Meter(Error::Forgotten)) => {
                return Ok(self.kept_answer(interval, Some(wh)).ok_or(forgotten)?);
            }
            entry => entry?,
        };
        let outcome = self.deliver(interval, is_by_clock).await?;
        match entry {
            Entry::Refused(_, refusal) => Err(HomeError::Meter(refusal).into()),
            _ if self.is_about_another(&outcome, wh) => Err(HomeError::Meter(Error::SecondReading).into()),
            _ => Ok(outcome),
        }
    }

    /// Sends a reading that was submitted by the clock again, as it stands.
    pub async fn resend(&mut self, interval: Interval) -> Result<ReportOutcome, DaemonError> {
        self.keep_floor()?;
        self.deliver(interval, true).await
    }

    /// Whether the report is of another reading than this. Until a reading is signed, any process can put another in its place.
    fn is_about_another(&self, outcome: &ReportOutcome, wh: i64) -> bool {
        outcome.report.is_some() && self.reading(outcome.interval).is_some_and(|kept| kept != wh)
    }

    /// Follows a handover that a tight link had no room for, once [`Self::submit`] has this interval's outcome. That can take
    /// until shortly before the next close. A failure changes nothing for the reading, so it is only logged.
    pub async fn stay(mut self, interval: Interval) {
        if let Err(error) = self.try_to_stay(interval).await {
            tracing::warn!("cannot look for a new committee: {error}");
        }
    }

    async fn try_to_stay(&mut self, interval: Interval) -> Result<(), HomeError> {
        let Some(end) = self.device(|device| device.stay(now_ms(), interval))? else { return Ok(()) };
        let (began, longest) = (Instant::now(), ClockReading::now().until(end));
        self.due = 0;
        while now_ms() < end && began.elapsed() < longest && self.device(|device| device.is_staying())? {
            self.sleep().await;
            self.step()?;
        }
        Ok(())
    }

    /// The reading that is kept for an interval, in Wh.
    pub fn reading(&self, interval: Interval) -> Option<i64> {
        self.home.peek(|meter| meter.reading(interval))
    }

    /// How long it is until an interval closes.
    pub fn until_close(&self, interval: Interval) -> Duration {
        ClockReading::now().until(self.home.peek(|meter| meter.schedule().close(interval)))
    }

    /// Where an interval's receipt is kept.
    pub fn receipt_path(&self, interval: Interval) -> PathBuf {
        self.home.receipt_path(interval)
    }

    async fn deliver(&mut self, interval: Interval, is_by_clock: bool) -> Result<ReportOutcome, DaemonError> {
        if !self.reuse_receipt(interval)? {
            if self.home.peek(|meter| meter.is_of_other_format(interval)) {
                return Err(HomeError::Meter(Error::OtherFormat).into());
            }
            if is_by_clock && !self.waiting().contains(&interval) {
                // Retired keys may have both dated and answered it, so only a caller who vouches has it signed again.
                let reason = format!("it no longer waits; to send it again, give --interval {interval}");
                return Ok(self.unanswerable(interval, reason)?);
            }
        }
        let (mut sent_as, before) = (None, unheard::load(self.home.folder()));
        self.device(|device| device.recall_unheard_runs(before))?;
        while self.outcomes.is_empty() {
            let epochs = self.home.peek(|meter| (meter.epoch(), meter.committee_at(interval).terms().epoch));
            let form = (epochs, self.home.peek(|meter| meter.class_at(interval)));
            if sent_as.replace(form) == Some(form) {
                self.sleep().await;
            } else {
                self.device(|device| device.send_only(interval))?;
            }
            self.step()?;
            self.refuse_early_committee()?;
        }
        let runs = self.device(|device| device.unheard_runs(before))?;
        if runs != before {
            unheard::keep(self.home.folder(), runs);
        }
        Ok(self.outcomes.remove(0))
    }

    /// Reports every interval that `source` covers, each at this meter's moment in the committee's window, and
    /// whatever an earlier run left waiting.
    ///
    /// Returns when the source has ended and each reading has been sent. A live source never ends.
    pub async fn run(
        mut self,
        source: SampleSource,
        timing: Timing,
        ratio: Ratio,
        mut tell: impl FnMut(ReportOutcome),
    ) -> Result<(), DaemonError> {
        let (_lock, mut pruned) = (self.lock()?, Instant::now());
        self.copy_statements();
        if matches!(source, SampleSource::File(_)) {
            // A recording's own times stand for the uptime, so its floor is not that of other processes.
            self.uptime_ms = now_ms;
        } else {
            self.keep_floor()?;
        }
        self.device(Device::check_committee)?;
        let schedule = self.home.peek(|meter| *meter.schedule());
        let mut feed = Feed::new(&schedule, timing.tolerance_ms);
        let (is_recording, mut disk_failure) = (source.is_recording(), None);
        let mut reader = SampleReader::start(source, timing, ratio, schedule);
        let (mut is_reading, mut failed) = (true, BTreeSet::new());
        let mut told = self.last_closed();
        while is_reading || !self.has_tried_all(&failed) {
            tokio::select! {
                event = reader.next(), if is_reading => match event? {
                    Some(event) => match feed.handle(&self.home, now_ms(), event).and_then(|it| Ok(self.enter(it)?)) {
                        // The next sample gives the same readings again.
                        Err(error @ DaemonError::Home(HomeError::Store(_))) if !is_recording => {
                            tracing::error!("a sample is lost: {error}");
                            disk_failure = Some(error);
                        }
                        handled => handled?,
                    },
                    None => is_reading = false,
                },
                () = self.sleep() => {}
            }
            match self.step() {
                // The device tries again later, and a live meter must go on with its next reading.
                Err(error) if is_reading => tracing::error!("{error}"),
                result => result?,
            }
            self.refuse_early_committee()?;
            // The datagrams leave from other tasks of this thread. They must not wait while more samples are written.
            tokio::task::yield_now().await;
            for outcome in std::mem::take(&mut self.outcomes) {
                if outcome.answer.as_ref().is_err_and(|it| it.is_kept) {
                    let (is_new, waiting) = (failed.insert(outcome.interval), self.waiting());
                    // The source has ended and this reading has failed twice, so all that wait are given up. In a long
                    // outage the newest would otherwise be retried for ever, before the oldest had been tried once.
                    if !is_new && !is_reading {
                        failed.extend(&waiting);
                    }
                    failed.retain(|interval| waiting.contains(interval));
                }
                tell(self.for_own_reading(outcome));
            }
            told = self.warn_of_replaced(told, &failed).or(told);
            if pruned.elapsed() >= PRUNE_PERIOD {
                pruned = Instant::now();
                self.untold.retain(|&interval, _| self.home.peek(|meter| meter.reading(interval).is_some()));
                if let Err(error) = self.prune() {
                    tracing::error!("cannot remove old readings: {error}");
                }
            }
        }
        // A recording may have reached the end of a period.
        self.device(Device::start_billing)?;
        self.due = 0;
        while self.device(|device| device.is_billing())? {
            self.sleep().await;
            self.step()?;
        }
        for outcome in std::mem::take(&mut self.outcomes) {
            tell(self.for_own_reading(outcome));
        }
        for (interval, wh) in self.untold.clone() {
            // Another process may have fetched the receipt.
            match self.kept_answer(interval, self.reading(interval).or(Some(wh))) {
                Some(outcome) => tell(self.for_own_reading(outcome)),
                None if failed.contains(&interval) => {}
                None => tell(self.unsent(interval, false, "it was withdrawn, or its receipt is gone".into())),
            }
        }
        if let Some(interval) = self.forgotten {
            tell(self.unsent(interval, false, Error::Forgotten.to_string()));
        }
        if let Some(error) = disk_failure {
            Err(error)
        } else if self.has_reading {
            Ok(())
        } else {
            reader.explain_no_reading(self.home.peek(|meter| meter.bills()))
        }
    }

    /// What an outcome says of the reading that the samples have given.
    fn for_own_reading(&mut self, outcome: ReportOutcome) -> ReportOutcome {
        let interval = outcome.interval;
        let own = if outcome.answer.is_ok() {
            self.untold.remove(&interval)
        } else {
            self.untold.get(&interval).copied()
        };
        match own.is_some_and(|wh| self.is_about_another(&outcome, wh)) {
            true => self.unsent(interval, true, Error::SecondReading.to_string()),
            false => outcome,
        }
    }

    fn unsent(&self, interval: Interval, refused: bool, reason: String) -> ReportOutcome {
        let answer = Err(Undelivered { refused, is_lasting: true, is_kept: false, reasons: vec![reason] });
        ReportOutcome { meter: self.home.peek(|meter| meter.id()), interval, report: None, answer }
    }

    /// Where intervals are short, a try is replaced before it is given up, and so has no outcome. This warns of the oldest such
    /// reading after `told` that is overdue, and returns its interval.
    fn warn_of_replaced(&mut self, told: Option<Interval>, failed: &BTreeSet<Interval>) -> Option<Interval> {
        let schedule = self.home.peek(|meter| *meter.schedule());
        let (patience_ms, silence) = match self.mailbox {
            Some(_) => (u64::MAX, "the head-end has brought none"),
            None => (self.uplink.network().patience_ms, "no server answers"),
        };
        let interval =
            self.waiting().into_iter().rev().find(|it| Some(*it) > told && !failed.contains(it))?;
        let overdue = self.last_cutoff(interval).min(schedule.close(interval).saturating_add(patience_ms));
        if now_ms() < overdue.max(schedule.close(interval.saturating_add(1))) {
            return None;
        }
        let reasons = Some(self.uplink.troubles(interval).join("; ")).filter(|it| !it.is_empty());
        tracing::warn!(interval, "no receipt has come yet: {}", reasons.as_deref().unwrap_or(silence));
        Some(interval)
    }

    /// Ends a new meter whose committee file has yet to be adopted, since it would lose every reading.
    ///
    /// A gateway that was itself given that file knows of no adoption either. So its word is enough only once it has turned a
    /// report away for its epoch.
    fn refuse_early_committee(&self) -> Result<(), DaemonError> {
        if !self.home.peek(|meter| meter.may_be_early()) {
            return Ok(());
        }
        let is_early = self.device(|device| {
            let is_turned_away = !self.uplink.last_told(Notice::WrongEpoch).is_empty()
                || device.refusals().any(|(_, notice)| notice == Notice::WrongEpoch);
            device.is_adoption_denied() && (self.uplink.network().direct || is_turned_away)
        });
        // Trouble with the folder must not end a live meter.
        if is_early.unwrap_or(false) {
            Err(DaemonError::NotAdopted(self.home.peek(|meter| meter.epoch())))
        } else {
            Ok(())
        }
    }

    fn keep_floor(&mut self) -> Result<(), HomeError> {
        clock::boot().map_or(Ok(()), |boot| self.home.keep_floor(boot))
    }

    /// Lets the device do what is due, and collects its events.
    fn step(&mut self) -> Result<(), HomeError> {
        let entries = self.home.with(|meter| meter.handle_timeout(now_ms()))?;
        self.enter(entries)?;
        let driven = match self.mailbox {
            Some(_) => self.serve_head_end(),
            None => self.home.drive(|device| self.uplink.drive(device, now_ms, self.uptime_ms)),
        };
        self.due = self.device(|device| device.poll_timeout())?;
        if driven.is_err() {
            self.due = self.due.max(now_ms() + SLEEP_MAX.as_millis() as u64);
        }
        while let Some(event) = self.device(Device::poll_event)? {
            self.handle(event)?;
        }
        self.heed_gateways_on_class();
        if let Some(session) = self.device(Device::poll_billing)? {
            self.handle_billing(session);
        }
        let (is_polling_handovers, is_busy) = self.device(|device| {
            (
                device.is_polling_handovers(),
                device.is_sending() || device.is_polling_time() || device.is_billing(),
            )
        })?;
        // The announced committee may still take what the old one has refused.
        let is_standing_by =
            self.device(|device| device.is_sending() && device.meter().announced().is_some())?;
        let patience = self.patience();
        let stand = self.refusals.extract_if(.., |(since, _)| {
            !(is_polling_handovers || is_standing_by) || since.elapsed() >= patience
        });
        self.outcomes.extend(stand.map(|(_, outcome)| outcome));
        for (_, interval) in
            Vec::from_iter(self.unconfirmed.extract_if(.., |(since, _)| since.elapsed() >= patience))
        {
            let reason = format!(
                "an answer came, but the meter cannot verify {} as its receipt",
                self.receipt_path(interval).display()
            );
            self.outcomes.push(self.unanswerable(interval, reason)?);
        }
        if !is_polling_handovers && !is_busy {
            self.uplink.close();
        }
        driven
    }

    fn serve_head_end(&mut self) -> Result<(), HomeError> {
        let Some((answers, replier)) = self.mailbox.as_mut().and_then(|it| it.call.take()) else {
            return Ok(());
        };
        let mut requests = Vec::new();
        let refusals = self.home.drive(|device| {
            let (now, uptime_ms) = (now_ms(), (self.uptime_ms)());
            if answers.is_empty() {
                requests.resize(mailbox::BYTES_MAX, 0);
                let length = device.read_mailbox(now, uptime_ms, &mut requests)?;
                requests.truncate(length);
                return Ok(Vec::new());
            }
            let known = Vec::from_iter(device.refusals());
            device.write_mailbox(now, uptime_ms, &answers)?;
            Ok(Vec::from_iter(device.refusals().filter(|it| !known.contains(it))))
        })?;
        let _ = replier.send(requests);
        for (interval, notice) in refusals {
            // The meter follows a new committee by itself.
            if notice != Notice::WrongEpoch {
                tracing::warn!(interval, "the head-end says, which may be false, that {notice}");
            }
            // It could keep the meter out in any case.
            if notice == Notice::WrongClass {
                self.follow_class(interval, false);
            }
        }
        Ok(())
    }

    async fn sleep(&mut self) {
        if let Some(mailbox) = &mut self.mailbox {
            return drop(tokio::time::timeout(SLEEP_MAX, mailbox.ready()).await);
        }
        let _ = tokio::time::timeout(ClockReading::now().until(self.due).min(SLEEP_MAX), self.uplink.ready())
            .await;
    }

    fn handle(&mut self, event: Event) -> Result<(), HomeError> {
        match event {
            Event::Settled { interval, .. } => {
                self.uplink.end_report(interval);
                // If the receipt could not be written, there is an error to tell, and the reading still waits.
                if !self.reuse_receipt(interval)? && !self.waiting().contains(&interval) {
                    self.unconfirmed.push((Instant::now(), interval));
                }
            }
            Event::Undelivered { interval } => {
                let outcome = self.undelivered(interval, false)?;
                self.outcomes.extend(outcome);
            }
            Event::Refused { interval } => {
                let outcome = self.undelivered(interval, true)?;
                self.refusals.extend(outcome.map(|it| (Instant::now(), it)));
            }
            Event::Handover { epoch } => {
                tracing::info!(epoch, "learned of a new committee");
                self.refusals.clear();
                for (since, interval) in std::mem::take(&mut self.unconfirmed) {
                    if !self.reuse_receipt(interval)? {
                        self.unconfirmed.push((since, interval));
                    }
                }
            }
        }
        Ok(())
    }

    fn handle_billing(&self, BillingOutcome { by: Address { host, port }, statements }: BillingOutcome) {
        match statements {
            Ok(0) => {}
            Ok(statements) => tracing::info!(statements, "the office has signed for every statement"),
            Err(why) => tracing::warn!(host, port, "billing will be tried again: {why}"),
        }
        self.copy_statements();
    }

    fn enter(&mut self, entries: Vec<Entry>) -> Result<(), HomeError> {
        for entry in entries {
            self.has_reading |= matches!(entry, Entry::Reading { .. } | Entry::Refused(..));
            match entry {
                Entry::Reading { interval, wh } => {
                    self.forgotten = None;
                    self.untold.insert(interval, wh);
                    self.reuse_receipt(interval)?;
                }
                Entry::Lost(loss) => tracing::warn!("an interval gets no reading: {loss}"),
                Entry::Refused(interval, refusal) => {
                    tracing::warn!(interval, "a reading is not sent: {refusal}");
                    let is_final = matches!(refusal, Error::SecondReading | Error::OutOfRange);
                    match refusal {
                        Error::Forgotten => self.forgotten = Some(interval),
                        _ => self.outcomes.push(self.unsent(interval, is_final, refusal.to_string())),
                    }
                }
            }
        }
        Ok(())
    }

    /// If the folder has a valid receipt for this interval's report, settles the reading and notes the outcome. A
    /// receipt that is damaged, or is for another report, is ignored, and the report is sent again. Says whether it had one.
    fn reuse_receipt(&mut self, interval: Interval) -> Result<bool, HomeError> {
        let Some(outcome) = self.kept_answer(interval, self.reading(interval)) else { return Ok(false) };
        self.home.with(|meter| meter.settle(now_ms(), interval))?;
        self.outcomes.push(outcome);
        Ok(true)
    }

    /// What the folder's receipt says, if it is valid and for this reading.
    fn kept_answer(&self, interval: Interval, wh: Option<i64>) -> Option<ReportOutcome> {
        let (receipt, wh) = self.home.receipt(interval).ok()?.zip(wh)?;
        let committee = self.home.committee_of_receipt(interval);
        let (meter, verdict) = self.home.peek(|meter| {
            // A report from before an upgrade cannot be made again, so only the receipt knows its id.
            let is_own = (receipt.meter, receipt.interval) == (meter.id(), interval)
                && (meter.is_of_other_format(interval) || meter.is_receipt_for(&receipt, wh, &committee));
            (meter.id(), receipt.verify(&committee).ok().filter(|_| is_own))
        });
        let answer = Ok((verdict?, self.home.receipt_path(interval)));
        Some(ReportOutcome { meter, interval, report: Some(receipt.report), answer })
    }

    /// There is no outcome yet if the reading is sent again, in the class that the roster has.
    fn undelivered(&mut self, interval: Interval, refused: bool) -> Result<Option<ReportOutcome>, HomeError> {
        use Notice::{BadSignature, BadTicket, Unknown, UnknownMeter, WrongClass, WrongEpoch};
        let (mut reasons, (meter, report)) = (self.uplink.end_report(interval), self.identify(interval)?);
        // A gateway's refusal by HTTP is only text.
        let is_quoted = |notice: Notice| reasons.iter().any(|reason| reason.contains(&notice.to_string()));
        // These say nothing of whether the reading was counted in its time.
        let is_out_of_reach = [Unknown, WrongEpoch].into_iter().any(is_quoted);
        let is_lasting = refused
            || is_out_of_reach
            || [UnknownMeter, WrongClass, BadSignature, BadTicket].into_iter().any(is_quoted);
        let refused = refused && !is_out_of_reach;
        let is_early = [WrongEpoch, BadTicket].into_iter().any(is_quoted)
            && self.home.peek(|meter| meter.may_be_early());
        // A gateway proves nothing. But if no other route works, it could keep the meter out in any case.
        let network = self.uplink.network();
        let is_held = [Notice::Pending, Notice::Busy].into_iter().any(is_quoted);
        if is_quoted(WrongClass)
            && (refused || !network.direct || !(network.gateways.is_empty() || is_held))
            && self.follow_class(interval, refused)
        {
            return Ok(None);
        }
        reasons.extend(is_early.then(|| {
            "if its committee has yet to take over, give it that ceremony's for-meters.toml".into()
        }));
        reasons.extend(report.is_none().then(|| Error::Undated.to_string()));
        let answer = Err(Undelivered { refused, is_lasting, is_kept: true, reasons });
        Ok(Some(ReportOutcome { meter, interval, report, answer }))
    }

    /// A gateway's refusal ends no try, and where intervals are short, a try is replaced before it is given up. So a refusal
    /// for the class also counts if it still stands when the next reading is near, and no other server has the report.
    fn heed_gateways_on_class(&self) {
        if self.uplink.network().gateways.is_empty() {
            return;
        }
        let (refused, held) =
            (self.uplink.last_told(Notice::WrongClass), self.uplink.last_told(Notice::Pending));
        for &interval in refused.difference(&held) {
            let (next, schedule) = (interval.saturating_add(1), self.home.peek(|meter| *meter.schedule()));
            let near = schedule.close(next).saturating_sub(2 * SLEEP_MAX.as_millis() as u64);
            if (near..self.last_cutoff(next)).contains(&now_ms()) {
                self.follow_class(interval, false);
            }
        }
    }

    /// Says whether the reading is due again.
    fn follow_class(&self, interval: Interval, is_proven: bool) -> bool {
        let followed = self.home.follow_class(interval, is_proven);
        followed
            .inspect_err(|error| tracing::error!("cannot turn to the class that the roster has: {error}"))
            .unwrap_or(false)
    }

    fn unanswerable(&self, interval: Interval, reason: String) -> Result<ReportOutcome, HomeError> {
        let (meter, report) = self.identify(interval)?;
        let answer =
            Err(Undelivered { refused: false, is_lasting: true, is_kept: true, reasons: vec![reason] });
        Ok(ReportOutcome { meter, interval, report, answer })
    }

    fn identify(&self, interval: Interval) -> Result<(MeterId, Option<ReportId>), HomeError> {
        self.home.with(|meter| match meter.report(interval) {
            Err(Error::Undated | Error::OtherFormat) => Ok((meter.id(), None)),
            posted => Ok((meter.id(), Some(posted?.report.id()))),
        })
    }

    /// The intervals whose readings lack a receipt, newest first.
    pub fn waiting(&self) -> Vec<Interval> {
        self.home.peek(|meter| meter.agenda(now_ms()).map(|(interval, _)| interval).collect())
    }

    fn has_tried_all(&self, failed: &BTreeSet<Interval>) -> bool {
        self.refusals.is_empty() && self.waiting().iter().all(|interval| failed.contains(interval))
    }

    /// Updates the home's copies of its statements. A failure is only logged, because trouble with bills must not stop
    /// the readings.
    fn copy_statements(&self) {
        if self.home.peek(|meter| meter.bills())
            && let Err(error) = self.home.copy_statements()
        {
            tracing::warn!("cannot keep the home's copy of its bills' figures: {error}");
        }
    }

    /// Deletes old readings. Their age is what both a steady clock and the operators' word show, since either alone may be
    /// far ahead, and would delete every receipt.
    fn prune(&self) -> Result<(), HomeError> {
        self.prune_at(ClockReading::now())
    }

    pub(crate) fn prune_at(
        &self,
        ClockReading { now_ms, steady_ms, .. }: ClockReading,
    ) -> Result<(), HomeError> {
        let proven_ms = self.home.peek(|meter| meter.proven_time((self.uptime_ms)()));
        let proven_ms = proven_ms.filter(|_| Duration::from_millis(steady_ms) >= PRUNE_PERIOD);
        clock::age(&self.home)?;
        self.home.prune(now_ms.min(proven_ms.unwrap_or(0)))
    }

    fn device<T>(&self, act: impl FnOnce(&mut Device<Records>) -> T) -> Result<T, HomeError> {
        self.home.drive(|device| Ok(act(device)))
    }

    fn last_cutoff(&self, interval: Interval) -> UnixMs {
        self.home.peek(|meter| meter.last_cutoff(interval))
    }

    fn patience(&self) -> Duration {
        Duration::from_millis(self.uplink.network().patience_ms)
    }

    /// Locks the folder against a second `run`. Two would overwrite each other's sample of the last boundary.
    fn lock(&self) -> Result<File, DaemonError> {
        let path = self.home.folder();
        let failed = |error| StoreError::Io(path.into(), error);
        let folder = File::open(path).map_err(failed)?;
        match folder.try_lock() {
            Ok(()) => Ok(folder),
            Err(TryLockError::WouldBlock) => Err(DaemonError::InUse(path.into())),
            Err(TryLockError::Error(error)) => Err(failed(error).into()),
        }
    }
}

impl std::fmt::Display for Undelivered {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if self.refused { "refused" } else { "no final answer in time" })?;
        self.reasons.iter().try_for_each(|reason| write!(f, "; {reason}"))
    }
}
