//! One meter at work: its folder, its outbox and its ways to the committee.

use crate::bookkeeper::Bookkeeper;
use crate::desks::{Desk, Desks};
use crate::error::StationError;
use crate::sample::Timing;
use crate::source::Source;
use futures::stream::{FuturesUnordered, StreamExt};
use gridsum_client::now_ms;
use gridsum_client::uplink::{Undelivered, Uplink};
use gridsum_meter::store::StoreError;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Hash, Interval, MeterId};
use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// How many old readings are on their way at once. A new one never waits for them.
const BACKLOG_SENDS_MAX: usize = 8;
/// How often readings that still have no receipt are sent again.
const RESEND_INTERVAL: Duration = Duration::from_secs(300);
/// Older readings stay in the outbox, but only `submit` sends them again: operators prune their lists.
const RESEND_AGE_MAX_MS: u64 = 24 * 3_600_000;

/// One meter, ready to report.
pub struct Station {
    desks: Desks,
    patience: Duration,
}

/// How the sending of one reading ended.
#[derive(Debug)]
pub struct Outcome {
    /// The meter.
    pub meter: MeterId,
    /// The interval.
    pub interval: Interval,
    /// The report's id.
    pub report: Hash,
    /// The final answer and the file that holds its receipt, or why there is none yet.
    pub answer: Result<(Verdict, PathBuf), Undelivered>,
}

impl Station {
    /// Opens a meter's folder. Each sending gives up after `patience`, and leaves its reading in the outbox.
    pub fn open(
        folder: &Path,
        committee: Arc<Committee>,
        uplink: Uplink,
        patience: Duration,
    ) -> Result<Self, StationError> {
        Ok(Self { desks: Desks::open(folder, committee, uplink)?, patience })
    }

    /// The interval that closed last, if any has.
    pub fn last_closed(&self) -> Option<Interval> {
        self.desks.schedule.last_closed(now_ms())
    }

    /// Signs one reading and sends it at once. The same reading may be submitted any number of times.
    pub async fn submit(&self, interval: Interval, wh: i64) -> Result<Outcome, StationError> {
        // A mistyped interval must not be signed: the real reading would be refused when its time came.
        let early = self.desks.time_to_opening(interval);
        if early >= self.patience {
            return Err(StationError::Future { interval, seconds: early.as_secs() });
        }
        tokio::time::sleep(early).await;
        self.desks.at(interval)?.outbox.post(interval, wh, now_ms())?;
        self.send(interval).await
    }

    /// Reports every interval that `source` covers, each at this meter's moment in the committee's window, and
    /// whatever an earlier run left waiting.
    ///
    /// Returns when the source has ended and each reading has been sent. A live source never ends.
    pub async fn run(
        self: Arc<Self>,
        source: Source,
        timing: Timing,
        mut tell: impl FnMut(Outcome),
    ) -> Result<(), StationError> {
        let _lock = self.lock()?;
        let mut readings = self.clone().read(source, timing);
        let (mut queued, mut on_the_way) = (self.backlog()?, BTreeSet::new());
        let mut sends = FuturesUnordered::new();
        let mut resend = tokio::time::interval(RESEND_INTERVAL);
        resend.reset();
        let mut watch = std::pin::pin!(self.desks.watch());
        let mut reading = true;
        while reading || !queued.is_empty() || !sends.is_empty() {
            while let Some(&interval) = queued.last()
                && (sends.len() < BACKLOG_SENDS_MAX || self.is_urgent(interval))
            {
                queued.remove(&interval);
                if on_the_way.insert(interval) {
                    let station = &self;
                    sends.push(async move {
                        tokio::time::sleep(station.desks.time_to_turn(interval)).await;
                        (interval, station.send(interval).await)
                    });
                }
            }
            tokio::select! {
                next = readings.recv(), if reading => match next {
                    Some(interval) => queued.extend([interval?]),
                    None => reading = false,
                },
                Some((interval, outcome)) = sends.next() => {
                    on_the_way.remove(&interval);
                    outcome.map_or_else(|error| tracing::error!(interval, "{error}"), &mut tell);
                }
                error = &mut watch => return Err(error.into()),
                _ = resend.tick(), if reading => queued.extend(self.backlog()?),
            }
        }
        Ok(())
    }

    /// Starts the thread that reads the source, and returns the intervals that it puts in the outbox.
    fn read(
        self: Arc<Self>,
        source: Source,
        timing: Timing,
    ) -> mpsc::Receiver<Result<Interval, StationError>> {
        let (sender, receiver) = mpsc::channel(16);
        std::thread::spawn(move || {
            let work = || {
                let mut books = Bookkeeper::open(&self.desks, timing)?;
                source.read(timing, |event| {
                    let mut posted = books.handle(event)?.into_iter();
                    posted
                        .try_for_each(|interval| sender.blocking_send(Ok(interval)))
                        .or(Err(StationError::Stopped))
                })
            };
            if let Err(error) = work() {
                let _ = sender.blocking_send(Err(error));
            }
        });
        receiver
    }

    /// A reading that fails may be for a committee that has handed over. It is then dealt again for the next.
    async fn send(&self, interval: Interval) -> Result<Outcome, StationError> {
        loop {
            let desk = self.desks.at(interval)?;
            let outcome = self.send_from(&desk, interval).await?;
            if outcome.answer.is_err() {
                self.desks.refresh().await?;
            }
            if outcome.answer.is_ok()
                || self.desks.at(interval)?.committee.fingerprint() == desk.committee.fingerprint()
            {
                return Ok(outcome);
            }
        }
    }

    async fn send_from(&self, desk: &Desk, interval: Interval) -> Result<Outcome, StationError> {
        let posted = desk.outbox.posted(interval)?;
        let (meter, report) = (posted.report.header().meter, posted.report.id());
        // A kept receipt that is damaged, or for another report, is simply earned again.
        let kept = desk.outbox.receipt(interval).ok().flatten().filter(|receipt| receipt.report == report);
        let verdict = match kept.and_then(|receipt| receipt.verify(&desk.committee).ok()) {
            Some(verdict) => Ok(verdict),
            None => match desk.uplink.send(&posted, self.patience).await {
                Ok((verdict, receipt)) => desk.outbox.keep(&receipt).map(|()| Ok(verdict))?,
                Err(undelivered) => Err(undelivered),
            },
        };
        let answer = verdict.map(|verdict| (verdict, desk.outbox.receipt_path(interval)));
        Ok(Outcome { meter, interval, report, answer })
    }

    fn backlog(&self) -> Result<BTreeSet<Interval>, StationError> {
        let oldest = self.desks.schedule.last_closed(now_ms().saturating_sub(RESEND_AGE_MAX_MS));
        let desk = self.desks.at(self.last_closed().unwrap_or(0))?;
        Ok(desk.outbox.waiting(oldest.unwrap_or(0)..)?.into_iter().collect())
    }

    fn is_urgent(&self, interval: Interval) -> bool {
        now_ms() <= self.desks.cutoff(interval)
    }

    /// Two runs on one folder would each move the other's place in the ledger.
    fn lock(&self) -> Result<File, StationError> {
        let path = &self.desks.folder;
        let failed = |error| StoreError::Io(path.clone(), error);
        let folder = File::open(path).map_err(failed)?;
        match folder.try_lock() {
            Ok(()) => Ok(folder),
            Err(TryLockError::WouldBlock) => Err(StationError::InUse(path.clone())),
            Err(TryLockError::Error(error)) => Err(failed(error).into()),
        }
    }
}
