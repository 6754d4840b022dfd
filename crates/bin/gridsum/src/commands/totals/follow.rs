//! `gridsum totals --follow`. After a stall, totals are published out of order.

use super::{Args, excerpts};
use gridsum_client::now_ms;
use gridsum_client::reader::{NoTotals, Reader, Which};
use gridsum_protocol::Interval;
use gridsum_protocol::totals::Publication;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};

/// An interval that is long past is not called overdue until there has been time to fetch it.
const FETCH_PATIENCE: Duration = Duration::from_secs(5);
/// While one is overdue, so often are the operators asked whether they have gone on without it.
const SEARCH_PAUSE: Duration = Duration::from_secs(1);
/// Those that were passed over hold up a new one for no longer than this.
const RETRY_PATIENCE: Duration = Duration::from_secs(2);

/// The intervals that are yet to be printed.
#[derive(Default)]
pub struct Owed {
    wanted: Interval,
    passed_over: VecDeque<Interval>,
    /// A fetch of the first of those. It goes on while new ones are printed, since it may take long.
    attempt: Option<JoinHandle<Result<Publication, NoTotals>>>,
    ready: VecDeque<Publication>,
}

impl Owed {
    /// One that was passed over comes just before a new one, so that the output always ends with the newest.
    pub async fn next(
        &mut self,
        args: &Args,
        reader: &mut Reader,
        printed: Interval,
    ) -> Result<Publication, NoTotals> {
        self.wanted = self.wanted.max(printed + 1);
        loop {
            if let Some(publication) = self.ready.pop_front() {
                return Ok(publication);
            }
            let (wanted, earlier) = (self.wanted, reader.clone());
            self.wanted += 1;
            tokio::select! {
                fetched = args.fetch(reader, Which::Interval(wanted), Duration::MAX) => {
                    self.retry(args, reader).await;
                    self.ready.push_back(fetched?);
                }
                () = is_left_behind(&earlier, wanted) => {
                    eprintln!("warning: interval {wanted} is passed over, and will be printed if it is ever published");
                    self.passed_over.push_back(wanted);
                }
            }
        }
    }

    async fn retry(&mut self, args: &Args, reader: &Reader) {
        let deadline = Instant::now() + RETRY_PATIENCE;
        for _ in (0..self.passed_over.len()).take_while(|_| Instant::now() < deadline) {
            let attempt = self.attempt.get_or_insert_with(|| {
                let (reader, names, which) =
                    (reader.clone(), args.district.clone(), Which::Interval(self.passed_over[0]));
                tokio::spawn(async move { excerpts::one(&reader, &names, which, Duration::ZERO).await })
            });
            let Ok(outcome) = timeout_at(deadline, attempt).await else { return };
            self.attempt = None;
            let interval = self.passed_over.pop_front();
            match outcome {
                Ok(Ok(publication)) => self.ready.push_back(publication),
                _ => self.passed_over.extend(interval),
            }
        }
    }
}

/// Ends once the operators lack this interval and have a later one. Silence must not pass for "nothing new", so it warns.
async fn is_left_behind(reader: &Reader, interval: Interval) {
    let overdue = *reader.committee_chain().freshness(interval - 1).end();
    let left = Duration::from_millis(overdue.saturating_sub(now_ms()));
    let warn = async {
        sleep(left.max(FETCH_PATIENCE)).await;
        eprintln!("warning: interval {} is stale, and the next is overdue; still waiting", interval - 1);
        std::future::pending().await
    };
    let search = async {
        sleep(left).await;
        loop {
            sleep(SEARCH_PAUSE).await;
            let reader = reader.follow().await;
            if reader.newest_published().await > Some(interval)
                && let Err(NoTotals::Unanswered(errors)) =
                    reader.published(Which::Interval(interval), Duration::ZERO).await
                && errors.is_absent()
            {
                return;
            }
        }
    };
    tokio::select! {
        () = search => {}
        () = warn => {}
    }
}
