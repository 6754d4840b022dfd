//! Which intervals an output has yet to be given. An interval is struck off only after it has gone out, so a crash may
//! repeat one and never loses one.

use crate::{Feed, Snapshot};
use anyhow::{Context, ensure};
use gridsum_client::reader::NoTotals;
use gridsum_os::files::Draft;
use gridsum_protocol::{Hash, Interval};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

const FORMAT: u32 = 2;
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// With each new interval, so many of the unpublished ones are asked for again, in turn.
const RETRIES_MAX: usize = 96;

/// The intervals that one output is owed.
pub struct Backlog {
    feed: Feed,
    path: PathBuf,
    saved: Saved,
    /// How many of the unpublished are still to be asked for, before the next new interval.
    retries: usize,
    _lock: File,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Saved {
    format: u32,
    deployment: (Hash, u64),
    /// None until the first figures have come.
    next: Option<Interval>,
    /// Earlier ones that the operators lacked. After a partition totals may be
    /// published out of order.
    unpublished: VecDeque<Interval>,
    /// Whether a broker has ever had a subscriber for an interval. Format 1 lacks this.
    #[serde(default)]
    was_heard: bool,
}

impl Backlog {
    /// Takes up where this output left off. If it never ran, it begins with `first`, or else with the latest.
    pub fn open(feed: &Feed, folder: &Path, output: &str, first: Option<Interval>) -> anyhow::Result<Self> {
        let path = folder.join(format!("{output}.json"));
        let open = || {
            gridsum_os::files::create_folder(folder, 0o700)?;
            let lock = File::create(path.with_extension("lock"))?;
            lock.try_lock().context("another feed uses it; give each its own --state")?;
            let deployment = feed.deployment();
            let mut saved = match std::fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Saved {
                    format: FORMAT,
                    deployment,
                    next: first,
                    unpublished: VecDeque::new(),
                    was_heard: false,
                },
                bytes => serde_json::from_slice(&bytes?)
                    .context("it is damaged; remove it, and give --first-interval to go on without a gap")?,
            };
            ensure!(saved.format <= FORMAT, "a later version wrote it; run that version");
            saved.format = FORMAT;
            ensure!(
                saved.deployment == deployment,
                "it is for another committee; give this one its own --state"
            );
            Ok(Self { feed: feed.clone(), path: path.clone(), saved, retries: RETRIES_MAX, _lock: lock })
        };
        open().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Notes where a first run begins, so that an output which is down from the start misses nothing.
    pub(crate) async fn begin(&mut self) -> anyhow::Result<()> {
        if self.saved.next.is_none() {
            let newest = self.feed.newest.wait_for(Option::is_some).await?;
            self.saved.next = newest.as_ref().map(|it| it.times.interval);
        }
        self.save(&self.saved)
    }

    /// The oldest that is owed and can be had. It is the same until [`Self::strike`] is called.
    pub(crate) async fn next(&mut self) -> anyhow::Result<Arc<Snapshot>> {
        let mut stuck = None;
        loop {
            let newest = self.feed.newest.borrow_and_update().as_ref().map(|it| it.times.interval);
            let due = self.saved.next.filter(|&next| Some(next) <= newest);
            self.retries = self.retries.min(self.saved.unpublished.len());
            let retry =
                self.saved.unpublished.front().copied().filter(|_| self.retries > 0 && newest.is_some());
            let Some(interval) = due.or(retry) else {
                self.feed.newest.changed().await?;
                continue;
            };
            match self.feed.fetch(interval).await {
                Ok(snapshot) => {
                    if let Some(behind @ 1..) = newest.map(|newest| newest.saturating_sub(interval)) {
                        tracing::info!(interval, behind, "catching up");
                    }
                    return Ok(snapshot);
                }
                Err(NoTotals::Unanswered(errors)) if errors.is_absent() => {
                    if due.is_some() {
                        tracing::warn!(interval, "not published; it will go out if it ever is");
                    }
                    stuck = None;
                    self.pass(interval);
                    self.saved.unpublished.push_back(interval);
                }
                Err(error) => {
                    if stuck.replace(self.feed.stuck.subscribe()).is_none() {
                        tracing::warn!(interval, "cannot catch up, and will keep trying: {error}");
                    }
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Whether a message counts as delivered. One that nobody heard does only until somebody has heard one.
    pub(crate) fn is_delivered(&mut self, is_heard: bool) -> bool {
        self.saved.was_heard |= is_heard;
        self.saved.was_heard == is_heard
    }

    /// Records that an interval has gone out.
    pub(crate) fn strike(&mut self, interval: Interval) {
        let progress = self.go_on(interval);
        self.keep(&progress);
    }

    /// Goes on past an interval. After a restart it is owed again, until what this returns has been kept.
    pub(crate) fn go_on(&mut self, interval: Interval) -> Saved {
        self.pass(interval);
        self.saved.clone()
    }

    pub(crate) fn keep(&self, progress: &Saved) {
        // A full disk must not stop the figures. It costs only repeats after a restart.
        if let Err(error) = self.save(progress) {
            tracing::error!("{error:#}");
        }
    }

    fn pass(&mut self, interval: Interval) {
        if self.saved.unpublished.pop_front_if(|first| *first == interval).is_some() {
            self.retries = self.retries.saturating_sub(1);
        } else {
            (self.saved.next, self.retries) = (Some(interval + 1), RETRIES_MAX);
        }
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    fn save(&self, progress: &Saved) -> anyhow::Result<()> {
        let saved = Draft::with(&self.path, 0o600, &serde_json::to_vec(progress)?).and_then(Draft::replace);
        saved.with_context(|| format!("cannot write {}", self.path.display()))
    }
}
