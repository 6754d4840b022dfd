//! Reading one district over time, by its own proofs: a kilobyte an interval, however many districts there are.

use super::body::Body;
use super::{Failure, HEAD_START, ReadError, Reader, WorkerSource};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_protocol::excerpt::Excerpt;
use gridsum_protocol::totals::{SignedSummary, Statement};
use gridsum_protocol::{Interval, Operator, wire};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// So many intervals are asked for at a time. If an operator is slow, no more than that is fetched twice.
const REQUEST_INTERVALS: usize = 128;
/// The head start for each of them, which is about 80 kbit/s.
const HEAD_START_INTERVAL: Duration = Duration::from_millis(100);
/// An operator that takes longer than this goes to the back of the line, or a liar could dawdle over every request.
const BRISK: Duration = Duration::from_secs(1);
/// Two statements with a part for each of 64 workers, their paths, and ten signatures.
const EXCERPT_BYTES_MAX: usize = 8 << 10;

/// By interval, what was signed, and a district's statement unless the interval is shown to have no such district.
pub type Excerpts = BTreeMap<Interval, (SignedSummary, Option<Statement>)>;

impl Reader {
    /// What each of these intervals says about one district, verified. What one operator leaves out is asked of the next.
    ///
    /// An interval that nobody proves is missing from the result. [`Self::publication`] then says why.
    pub async fn excerpts(&self, district: &str, intervals: Range<Interval>) -> Excerpts {
        let wanted = Vec::from_iter(intervals.take_while(|interval| self.check_epoch(*interval).is_ok()));
        let (mut found, mut order) = (Excerpts::new(), self.operators.clone());
        for wanted in wanted.chunks(REQUEST_INTERVALS) {
            let began = Instant::now();
            let best = self.gather(district, wanted, &order, &mut found).await;
            let was_brisk = began.elapsed() < BRISK;
            order.sort_by_key(|operator| (Some(*operator) == best) != was_brisk);
        }
        found
    }

    /// Asks operators in this order until all that is wanted is found, or a quorum has answered and the rest are slow. Returns
    /// the operator whose answer completed it.
    async fn gather(
        &self,
        district: &str,
        wanted: &[Interval],
        order: &[Operator],
        found: &mut Excerpts,
    ) -> Option<Operator> {
        let (mut unasked, mut running) = (order.iter(), FuturesUnordered::new());
        let (mut last, mut answers) = (None, 0);
        loop {
            let mut missing = wanted.iter().copied().filter(|interval| !found.contains_key(interval));
            let Some(first) = missing.next() else { return last };
            let span = first..=missing.next_back().unwrap_or(first);
            let head_start = HEAD_START + HEAD_START_INTERVAL * span.clone().count() as u32;
            let ask = |&operator| async move {
                (operator, self.source(operator, 0).excerpts(district, span).await)
            };
            running.extend(unasked.next().map(ask));
            match timeout(head_start, running.next()).await {
                Ok(answer) => {
                    let (operator, excerpts) = answer?;
                    (last, answers) = (Some(operator), answers + 1);
                    found.extend(excerpts.unwrap_or_default());
                }
                Err(_) if unasked.len() == 0 && answers >= self.committee.threshold().quorum() => {
                    return None;
                }
                Err(_) => {}
            }
        }
    }
}

impl WorkerSource {
    /// As many of these intervals' excerpts as this worker gives.
    async fn excerpts(
        &self,
        district: &str,
        intervals: RangeInclusive<Interval>,
    ) -> Result<Excerpts, ReadError> {
        self.blame(async {
            let request =
                self.get(&format!("excerpts?first={}&last={}", intervals.start(), intervals.end()))?;
            let bytes_max = intervals.clone().count() * EXCERPT_BYTES_MAX;
            let body =
                Body::open(request.query(&[("district", district)]), Duration::ZERO, bytes_max).await?;
            let (bytes, mut found) = (body.all().await?, Excerpts::new());
            let mut rest = wire::after_version(&bytes).map_err(Failure::wrong)?;
            while !rest.is_empty() {
                let excerpt: Excerpt = wire::take(&mut rest).map_err(Failure::wrong)?;
                let interval = excerpt.interval;
                if !intervals.contains(&interval) || found.contains_key(&interval) {
                    return Err(Failure::Wrong(format!(
                        "interval {interval} was not asked for, or came twice"
                    )));
                }
                let committee = self.reader.committee_chain().committee_at(interval);
                let (signed, statement) = excerpt.verify(committee, district).map_err(Failure::wrong)?;
                self.reader
                    .check_cover(interval, |rule| statement.iter().try_for_each(|it| rule.check_alone(it)))?;
                found.insert(interval, (signed, statement));
            }
            Ok(found)
        })
        .await
    }
}
