//! Reading all of an interval's totals.
//!
//! To learn which interval is the latest, or to wait for one, a reader asks many operators at once. With thousands of
//! districts each answers with only the signed summary, and the statements are then fetched once, in binary.

use super::body::Body;
use super::source::{WAIT_MAX, check_interval};
use super::{Failure, HEAD_START, NoTotals, ReadError, Reader, Stale, Which, WorkerSource};
use gridsum_protocol::list::Part;
use gridsum_protocol::roster::{DISTRICT_NAME_MAX, DISTRICTS_MAX};
use gridsum_protocol::totals::{Publication, SUMMARY_MEDIA_TYPE, SignedSummary, Summary};
use gridsum_protocol::{Interval, wire};
use reqwest::header::ACCEPT;
use std::time::Duration;

/// The head start for each statement of a download, which is about 60 Mbit/s.
const HEAD_START_STATEMENT: Duration = Duration::from_micros(15);

/// No operator answers in JSON for more districts than this. It bounds what seven answers at once can take.
const JSON_DISTRICTS_MAX: usize = 8192;

/// A worker's verified answer to a request for totals.
enum Offer {
    Whole(Publication),
    Summary(Summary),
}

impl Offer {
    fn interval(&self) -> Interval {
        match self {
            Self::Whole(publication) => publication.interval(),
            Self::Summary(summary) => summary.interval,
        }
    }
}

impl Reader {
    /// The number of an interval that is published, waiting as [`Self::publication`] does. It never fetches much.
    pub async fn published(&self, which: Which, wait: Duration) -> Result<Interval, NoTotals> {
        self.offer(which, wait).await.map(|offer| offer.interval())
    }

    /// The newest interval that is known to be published, however stale that is.
    pub async fn newest_published(&self) -> Option<Interval> {
        match self.published(Which::Latest, Duration::ZERO).await {
            Ok(interval)
            | Err(NoTotals::Stale(
                Stale::Overdue { interval, .. }
                | Stale::Early { interval }
                | Stale::Unwitnessed { interval, .. },
            )) => Some(interval),
            Err(_) => None,
        }
    }

    /// An interval's totals, waiting up to `wait` (at most [`WAIT_MAX`]) for them to be published.
    pub async fn publication(&self, which: Which, wait: Duration) -> Result<Publication, NoTotals> {
        let summary = match self.offer(which, wait).await? {
            Offer::Whole(publication) => return Ok(publication),
            Offer::Summary(summary) => summary,
        };
        let download = |source: WorkerSource| async move { source.download(summary).await };
        if let Ok(publication) =
            self.first(0, HEAD_START + HEAD_START_STATEMENT * summary.statements, download).await
        {
            return Ok(publication);
        }
        // Liars may alone have all the signatures on the newest totals, and keep the statements back.
        let read = |source: WorkerSource| async move { source.publication(which, wait).await };
        self.totals(which, !wait.is_zero(), read, Publication::interval).await
    }

    async fn offer(&self, which: Which, wait: Duration) -> Result<Offer, NoTotals> {
        let ask = |source: WorkerSource| async move { source.offer(which, wait).await };
        self.totals(which, !wait.is_zero(), ask, Offer::interval).await
    }
}

impl WorkerSource {
    /// An interval's totals, waiting up to `wait` (at most [`WAIT_MAX`]) for them to be published.
    pub async fn publication(&self, which: Which, wait: Duration) -> Result<Publication, ReadError> {
        match self.offer(which, wait).await? {
            Offer::Whole(publication) => Ok(publication),
            Offer::Summary(summary) => self.download(summary).await,
        }
    }

    async fn offer(&self, which: Which, wait: Duration) -> Result<Offer, ReadError> {
        self.blame(async {
            let (chain, wait) = (self.reader.committee_chain(), wait.min(WAIT_MAX));
            let slices = chain.epochs().map(|(_, committee)| committee.slices()).max().unwrap_or(1);
            let request = self.get(&format!("intervals/{which}?wait_ms={}", wait.as_millis()))?;
            let request = request.header(ACCEPT, format!("application/json, {SUMMARY_MEDIA_TYPE}"));
            let bytes_max = (JSON_DISTRICTS_MAX + 1) * (1024 + 128 * usize::from(slices));
            let body = Body::open(request, wait, bytes_max).await?;
            let offer = if body.is_of_type(SUMMARY_MEDIA_TYPE) {
                let signed: SignedSummary = body.json().await?;
                signed.verify(self.reader.signers_of(&signed.summary).await?).map_err(Failure::wrong)?;
                Offer::Summary(signed.summary)
            } else {
                let publication: Publication = body.json().await?;
                publication
                    .verify(self.reader.signers_of(&publication.signed.summary).await?)
                    .map_err(Failure::wrong)?;
                self.reader.check_cover(publication.interval(), |rule| rule.check(&publication))?;
                Offer::Whole(publication)
            };
            check_interval(which, offer.interval()).map(|()| offer)
        })
        .await
    }

    async fn download(
        &self,
        Summary { interval, statements, .. }: Summary,
    ) -> Result<Publication, ReadError> {
        self.blame(async {
            let committee = self.reader.committee_at(interval);
            let each = 100 + DISTRICT_NAME_MAX + size_of::<Part>() * usize::from(committee.slices());
            let bytes_max = 4096 + each * (statements as usize).min(DISTRICTS_MAX + 1);
            let request = self.get(&format!("publications?first={interval}&last={interval}"))?;
            let bytes = Body::open(request, Duration::ZERO, bytes_max).await?.all().await?;
            if bytes == [wire::VERSION] {
                return Err(Failure::Absent(format!("interval {interval} is not published here yet")));
            }
            let publication: Publication = wire::decode_versioned(&bytes).map_err(Failure::wrong)?;
            publication
                .verify(self.reader.signers_of(&publication.signed.summary).await?)
                .map_err(Failure::wrong)?;
            self.reader.check_cover(publication.interval(), |rule| rule.check(&publication))?;
            check_interval(Which::Interval(interval), publication.interval()).map(|()| publication)
        })
        .await
    }
}
