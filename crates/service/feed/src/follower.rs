//! Fetches and verifies each interval as it is published.

use crate::context::Context;
use crate::{Options, Snapshot};
use gridsum_areas::Level;
use gridsum_client::now_ms;
use gridsum_client::reader::{NoTotals, Reader, Stale, WAIT_MAX, Which};
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Hash, Interval};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

/// Keeps a wait from hammering operators that fail at once.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// While an interval is overdue, so often are the operators asked whether they have gone on without it.
const SEARCH_PAUSE: Duration = Duration::from_secs(1);
/// The present figures wait so long for a new roster, and a historian's, which are not given again, for longer.
const ROSTER_PATIENCE: Duration = Duration::from_millis(300);
const ROSTER_PATIENCE_BACKLOG: Duration = Duration::from_secs(10);

pub(crate) type Newest = watch::Receiver<Option<Arc<Snapshot>>>;

/// The newest figures, and a way to earlier ones. Clones share one follower.
#[derive(Clone)]
pub struct Feed {
    pub(crate) newest: Newest,
    /// Each output that cannot go on holds a receiver.
    pub(crate) stuck: watch::Sender<()>,
    /// So does one whose intervals wait for a subscriber. That says nothing against the present figures.
    pub(crate) unheard: watch::Sender<()>,
    reader: watch::Receiver<Reader>,
    pub(crate) context: Arc<Context>,
}

impl Feed {
    /// It has figures only while the future runs, which never ends.
    pub fn new(
        reader: Reader,
        options: Options,
    ) -> anyhow::Result<(Self, impl Future<Output = anyhow::Result<()>> + use<>)> {
        let context = Arc::new(Context::new(options, reader.committee().schedule().interval_ms)?);
        let (newest, reader) = (watch::Sender::new(None), watch::Sender::new(reader));
        let feed = Self {
            newest: newest.subscribe(),
            stuck: watch::Sender::new(()),
            unheard: watch::Sender::new(()),
            reader: reader.subscribe(),
            context,
        };
        let own = feed.clone();
        let run = async move {
            let (roster, past) =
                (own.context.read_roster(|| own.reader()), own.context.read_past(|| own.reader()));
            tokio::try_join!(own.follow(reader, newest), roster, past).map(drop)
        };
        Ok((feed, run))
    }

    pub(crate) fn current(&self) -> Option<Arc<Snapshot>> {
        self.newest.borrow().clone()
    }

    /// It is the same in every epoch.
    pub(crate) fn deployment(&self) -> (Hash, u64) {
        let reader = self.reader();
        (reader.committee().terms().first_roster, reader.committee().schedule().first_close_ms)
    }

    /// An interval's figures for a backlog.
    pub(crate) async fn fetch(&self, interval: Interval) -> Result<Arc<Snapshot>, NoTotals> {
        let is_whole = |it: &Snapshot| it.has_roster || !self.context.homes_only;
        if let Some(current) = self.current().filter(|it| it.times.interval == interval && is_whole(it)) {
            return Ok(current);
        }
        let reader = self.reader();
        let publication = reader.publication(Which::Interval(interval), Duration::ZERO).await?;
        Ok(Arc::new(self.context.snapshot(&reader, &publication, ROSTER_PATIENCE_BACKLOG).await))
    }

    fn reader(&self) -> Reader {
        self.reader.borrow().clone()
    }

    async fn follow(
        &self,
        reader: watch::Sender<Reader>,
        newest: watch::Sender<Option<Arc<Snapshot>>>,
    ) -> anyhow::Result<()> {
        let mut publication = self.search(&reader, None).await;
        let (mut misfits, mut learned) = ((0, 0), self.context.learned.subscribe());
        loop {
            let make = async |publication| {
                Arc::new(self.context.snapshot(&self.reader(), publication, ROSTER_PATIENCE).await)
            };
            learned.mark_unchanged();
            let snapshot = make(&publication).await;
            let (interval, overdue) = (snapshot.times.interval, *snapshot.fresh.end());
            tracing::info!(interval, figures = snapshot.figures.len(), "verified");
            newest.send_replace(Some(snapshot.clone()));
            check_tree(&snapshot, &mut misfits);
            let later = async {
                until(overdue).await;
                tracing::warn!(
                    interval = interval + 1,
                    "overdue, so every figure is stale; `gridsum status` says why"
                );
                self.search(&reader, Some(interval)).await
            };
            let again = async {
                loop {
                    if learned.changed().await.is_ok() {
                        newest.send_replace(Some(make(&publication).await));
                    }
                }
            };
            // After an outage it leaps to the present. The intervals between are for the backlogs.
            publication = tokio::select! {
                never = again => never,
                next = self.wait_for(&reader, interval + 1), if now_ms() <= overdue => next,
                later = later => later,
            };
        }
    }

    /// It asks however early it is. Going by a clock that is slow, it would give each total late, and call it fresh.
    async fn wait_for(&self, reader: &watch::Sender<Reader>, interval: Interval) -> Publication {
        loop {
            let start = Instant::now();
            reader.send_replace(self.reader().follow().await);
            match self.reader().publication(Which::Interval(interval), WAIT_MAX).await {
                Ok(publication) => return publication,
                Err(_) => sleep_until(start + RETRY_PAUSE).await,
            }
        }
    }

    /// The newest that can be had, once that is later than `after`. It may be stale, and is then shown as that.
    async fn search(&self, reader: &watch::Sender<Reader>, after: Option<Interval>) -> Publication {
        let mut has_complained = false;
        loop {
            reader.send_replace(self.reader().follow().await);
            let latest = match self.reader().total(Which::Latest, None).await {
                Ok(total) => Ok(total.signed.summary.interval),
                Err(NoTotals::Stale(Stale::Overdue { interval, .. })) => Ok(interval),
                Err(error) => Err(error),
            };
            let fetched = match latest {
                Ok(latest) if Some(latest) <= after => None,
                Ok(latest) => Some(self.reader().publication(Which::Interval(latest), Duration::ZERO).await),
                Err(error) => Some(Err(error)),
            };
            match fetched {
                Some(Ok(publication)) => return publication,
                Some(Err(error)) if !std::mem::replace(&mut has_complained, true) => {
                    tracing::warn!("cannot get the latest totals, and will keep trying: {error}");
                }
                _ => {}
            }
            sleep(SEARCH_PAUSE).await;
        }
    }
}

/// Warns when the roster and the tree part, since areas are then partial.
fn check_tree(snapshot: &Snapshot, misfits: &mut (usize, usize)) {
    let unknown =
        Vec::from_iter(snapshot.tree.districts().filter(|it| snapshot.find(Level::District, it).is_none()));
    let unplaced = snapshot.figures.iter().filter(|it| it.level == Level::District && it.parent.is_none());
    let unplaced = Vec::from_iter(unplaced.map(|it| &it.name).filter(|_| !snapshot.tree.areas().is_empty()));
    let counts @ (not_on_the_roster, in_no_area) = (unknown.len(), unplaced.len());
    if std::mem::replace(misfits, counts) != counts
        && let Some(such_as) = unknown.first().or(unplaced.first())
    {
        tracing::warn!(
            not_on_the_roster,
            in_no_area,
            ?such_as,
            "--areas has other districts than the roster"
        );
    }
}

/// Waits until the wall clock has passed a moment, also if it is set meanwhile.
pub(crate) async fn until(moment: u64) {
    while let Some(left_ms) = moment.checked_sub(now_ms()) {
        sleep(Duration::from_millis(left_ms.clamp(1, 1000))).await;
    }
}
