//! Checks that totals are the latest, which no signature can prove.
//!
//! An old total verifies as well as a new one, and whoever jams the honest operators leaves a reader alone with the
//! liars. So "the latest" needs answers from `f + 1` operators, of which one is then honest. Each answer must also fit
//! the reader's own clock, since an honest operator may lag. `docs/api.md` has the rule.

use super::{NoTotals, ReadError, Reader, Stale, Unanswered, WorkerSource};
use crate::now_ms;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_protocol::Interval;

impl Reader {
    /// Asks everyone for its latest, until a quorum's answers are fresh.
    pub(super) async fn latest<T, F>(
        &self,
        read: impl Fn(WorkerSource) -> F,
        interval: impl Fn(&T) -> Interval,
    ) -> Result<T, NoTotals>
    where
        F: Future<Output = Result<T, ReadError>>,
    {
        let (committee_chain, threshold) = (&self.committee_chain, self.committee.threshold());
        let count_fresh = |answers: &[T], now| {
            answers.iter().filter(|answer| committee_chain.freshness(interval(answer)).contains(&now)).count()
        };
        // The sources are each operator's worker for slice 0, which is its lead and signs the totals.
        let mut running: FuturesUnordered<_> = self.sources(0).map(read).collect();
        let (mut answers, mut errors, mut now) = (Vec::new(), Vec::new(), now_ms());
        while count_fresh(&answers, now) < threshold.quorum()
            && let Some(answer) = running.next().await
        {
            answer.map_or_else(|error| errors.push(error), |answer| answers.push(answer));
            now = now_ms();
        }

        let (fresh, needed, errors) =
            (count_fresh(&answers, now), threshold.witnesses(), Unanswered::sorted(errors));
        let Some(newest) = answers.into_iter().max_by_key(&interval) else { return Err(errors.into()) };
        let (interval, times) = (interval(&newest), committee_chain.freshness(interval(&newest)));
        let stale = if now < *times.start() {
            Stale::Early { interval }
        } else if now > *times.end() {
            Stale::Overdue { interval, seconds: (now - times.end()).div_ceil(1000) }
        } else if fresh < needed {
            Stale::Unwitnessed { interval, fresh, needed, errors }
        } else {
            return Ok(newest);
        };
        Err(stale.into())
    }

    /// Refuses an interval that may belong to a committee which this reader was kept from learning of.
    ///
    /// That is possible if too few operators have said that the newest known committee has no successor. A successor
    /// could be in charge from `earliest_succession`, one notice period after that committee's first interval.
    pub(super) fn check_epoch(&self, interval: Interval) -> Result<(), Stale> {
        if self.may_lack_epochs && interval >= self.committee_chain.earliest_succession() {
            return Err(Stale::Epoch { epoch: self.committee_chain.newest().terms().epoch });
        }
        Ok(())
    }
}
