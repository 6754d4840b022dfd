//! What figures need beside an interval's totals: the areas, the meters' classes, and the districts' past.

use crate::Snapshot;
use crate::past::Past;
use futures::StreamExt;
use gridsum_areas::{Areas, Watched};
use gridsum_client::now_ms;
use gridsum_client::reader::{Industry, NoTotals, Reader, Which};
use gridsum_protocol::row::utc;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Hash, Interval};
use gridsum_sheet::composed;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::watch;

/// The past is asked for so many intervals at once, which hides the round trips.
const IN_FLIGHT: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// What a feed is to give beside the exact sums and their estimates.
#[derive(Default)]
pub struct Options {
    /// The file of areas.
    pub areas: Option<PathBuf>,
    /// Whether to read the roster, and give margins where it has no industrial meter.
    pub homes_only: bool,
    /// Whether to keep a week's totals, and give figures that assume the power is on.
    pub assume_power_on: bool,
}

pub(crate) struct Context {
    areas: Mutex<Option<Watched>>,
    /// While that file has a fault, a switch that it holds is not followed, and the feed would not start again.
    pub areas_faulty: AtomicBool,
    mixed: watch::Sender<Option<Mixed>>,
    /// While the roster cannot be had, nothing waits for it.
    roster_fails: AtomicBool,
    past: Option<Mutex<Past>>,
    /// The newest interval that has been seen, with its roster.
    seen: watch::Sender<Option<(Interval, Hash)>>,
    /// Changes when figures can be made that could not before.
    pub learned: watch::Sender<()>,
    pub homes_only: bool,
}

/// The districts that have had an industrial meter, as read after an interval was published.
struct Mixed {
    interval: Interval,
    roster: Hash,
    names: Arc<BTreeSet<String>>,
}

impl Mixed {
    fn covers(&self, interval: Interval, roster: Hash) -> bool {
        interval <= self.interval || roster == self.roster
    }
}

impl Context {
    pub fn new(options: Options, interval_ms: u64) -> anyhow::Result<Self> {
        Ok(Self {
            areas: Mutex::new(
                options
                    .areas
                    .map(Watched::open)
                    .transpose()
                    .map_err(|it| it.context("cannot use --areas"))?,
            ),
            areas_faulty: AtomicBool::new(false),
            mixed: watch::Sender::new(None),
            roster_fails: AtomicBool::new(false),
            past: options.assume_power_on.then(|| Mutex::new(Past::new(interval_ms))),
            seen: watch::Sender::new(None),
            learned: watch::Sender::new(()),
            homes_only: options.homes_only,
        })
    }

    /// Looks at the file first. While that has a fault, the last sound areas hold.
    pub fn areas(&self) -> Areas {
        let Some(file) = &mut *self.areas.lock() else { return Areas::default() };
        if let Some(read) = file.refresh(now_ms()) {
            self.areas_faulty.store(read.is_err(), Relaxed);
            match read {
                Ok(()) => tracing::info!("--areas has changed, and is read again"),
                Err(error) => tracing::error!("--areas has a fault, so its last version holds: {error}"),
            }
        }
        file.areas().clone()
    }

    /// Waits so long for a roster that is new, and then does without margins.
    pub async fn snapshot(&self, reader: &Reader, publication: &Publication, patience: Duration) -> Snapshot {
        let (interval, roster) = (publication.interval(), publication.signed.summary.roster);
        self.past.iter().for_each(|past| past.lock().add(publication));
        self.seen
            .send_modify(|seen| *seen = (*seen).filter(|it| it.0 > interval).or(Some((interval, roster))));
        let (mut mixed, mut names) = (self.mixed.subscribe(), None);
        if self.homes_only {
            let patience = if self.roster_fails.load(Relaxed) { Duration::ZERO } else { patience };
            let read = mixed.wait_for(|it| it.as_ref().is_some_and(|it| it.covers(interval, roster)));
            let read = tokio::time::timeout(patience, read).await.ok().and_then(Result::ok);
            names = read.and_then(|it| Some(it.as_ref()?.names.clone()));
        }
        let tree = self.areas().at(utc(reader.committee_at(interval).schedule().start(interval)));
        Snapshot::new(reader, tree, publication, names.as_deref(), |dark| {
            Some(self.past.as_ref()?.lock().fill(interval, dark))
        })
    }

    /// Keeps up with the roster, if margins are wanted.
    pub async fn read_roster(&self, reader: impl Fn() -> Reader) -> anyhow::Result<()> {
        let (mut industry, mut seen) = (Industry::default(), self.seen.subscribe());
        let is_read = |&(interval, roster): &_| {
            self.mixed.borrow().as_ref().is_some_and(|it| it.covers(interval, roster))
        };
        loop {
            let wanted =
                *seen.wait_for(|it| self.homes_only && it.as_ref().is_some_and(|it| !is_read(it))).await?;
            let (interval, roster) = wanted.unwrap_or_default();
            match industry.districts(&reader()).await {
                Ok(names) => {
                    let names = Arc::new(names.iter().map(|name| composed(name).into_owned()).collect());
                    self.mixed.send_replace(Some(Mixed { interval, roster, names }));
                    self.learned.send_replace(());
                    self.roster_fails.store(false, Relaxed);
                }
                Err(error) => {
                    if !self.roster_fails.swap(true, Relaxed) {
                        tracing::warn!(
                            "no margins until the roster is read: {:#}",
                            anyhow::Error::from(error)
                        );
                    }
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Fetches the week before the start, newest first.
    pub async fn read_past(&self, reader: impl Fn() -> Reader) -> anyhow::Result<()> {
        let Some(past) = &self.past else { return Ok(()) };
        let (newest, _) = self.seen.subscribe().wait_for(Option::is_some).await?.unwrap_or_default();
        let fetch = async |interval| {
            while interval >= past.lock().first {
                match reader().publication(Which::Interval(interval), Duration::ZERO).await {
                    Ok(publication) => return past.lock().add(&publication),
                    Err(NoTotals::Unanswered(errors)) if errors.is_absent() => return,
                    Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
                }
            }
        };
        let first = past.lock().first;
        futures::stream::iter((first..newest).rev()).for_each_concurrent(IN_FLIGHT, fetch).await;
        tracing::info!(intervals = newest.saturating_sub(first), "the past is read");
        self.learned.send_replace(());
        Ok(())
    }
}
