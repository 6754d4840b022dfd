//! The task that compares the wall clock with the disk and with the peers' clocks, to decide whether to believe it.

use super::trust::ClockEvidence;
use crate::Runtime;
use crate::membership::Membership;
use crate::peers::heartbeats::Heartbeats;
use crate::recovery::anchoring;
use crate::storage::StoreError;
use crate::worker::services::Services;
use gridsum_protocol::{Interval, UnixMs};
use std::sync::Arc;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(100);
/// How long a start after a boot waits for the anchor's uptime. Meters need the worker's time even while that is down.
const RECALL: Duration = Duration::from_secs(2);
/// How often the time is left to the next process.
const REVIEWS_PER_NOTE: usize = 5;

pub(crate) struct Timekeeper<E: Runtime> {
    services: Arc<Services<E>>,
    membership: Membership,
    heartbeats: Heartbeats,
    /// The newest interval that an earlier run had opened and not finished.
    unfinished: Option<Interval>,
    believed: bool,
}

impl<E: Runtime> Timekeeper<E> {
    /// After an ordinary restart, the wall clock is believed by the time that this returns.
    pub async fn open(
        services: Arc<Services<E>>,
        membership: Membership,
        heartbeats: Heartbeats,
    ) -> Result<Self, StoreError> {
        let unfinished = services.archive.unfinished().await?.into_iter().max();
        let record = &services.participation;
        let has_booted = record.assured_for_ms(services.monotonic_ms()).is_some() && !record.is_first_start();
        if has_booted && services.clock.offered_ms().is_none() {
            tokio::select! {
                biased;
                kept = anchoring::kept_time(&services) => {
                    kept.into_iter().for_each(|(kept, uptime_ms)| services.clock.recall(kept, uptime_ms))
                }
                () = services.context.sleep(RECALL) => {}
            }
        }
        let mut keeper = Self { services, membership, heartbeats, unfinished, believed: true };
        keeper.review();
        Ok(keeper)
    }

    pub async fn run(mut self, context: E) {
        loop {
            self.services.clock.bequeath(&self.services.participation);
            for _ in 0..REVIEWS_PER_NOTE {
                context.sleep(PERIOD).await;
                self.review();
            }
        }
    }

    fn review(&mut self) {
        let now = self.services.clock.read();
        let held = self.services.archive.held().borrow().clone();
        let front = self.services.archive.front();
        let committee = self.membership.current_or_next_committee(front).map(|(committee, _)| committee);
        let committee = committee.unwrap_or_else(|| self.membership.committee_at(front));
        // Only this slice's peers are counted, so that each operator counts once, however many workers it runs.
        let mut heartbeats = self.heartbeats.recent(front, now.monotonic_ms);
        heartbeats.retain(|(peer, ..)| peer.slice == self.membership.slice());
        let evidence = ClockEvidence {
            peers: heartbeats.iter().map(|(.., heartbeat)| (heartbeat.clock, heartbeat.heard_ms)).collect(),
            witnesses: committee.threshold().witnesses(),
            quorum: committee.threshold().quorum(),
            meters_agree: self.meters_agree(now.wall_ms),
            outage_ms: self.outage_ms(now.wall_ms, held.latest().max(self.unfinished)),
            first_opening_ms: self.membership.opening(0),
        };
        let (believed, trusted_ms) = {
            let mut trust = self.services.clock.trust.write();
            trust.review(now, &evidence);
            (trust.believes(now), trust.trusted_ms(now.monotonic_ms))
        };
        let ahead_ms = trusted_ms.map_or(0, |trusted_ms| now.wall_ms.wrapping_sub(trusted_ms).cast_signed());
        self.services.metrics().clock_unconfirmed.set(i64::from(!believed));
        let was_believed = std::mem::replace(&mut self.believed, believed);
        match (was_believed, believed, trusted_ms) {
            (true, false, Some(_)) => {
                tracing::warn!(
                    ahead_ms,
                    "the wall clock has jumped, and is ignored until it is confirmed; check NTP"
                );
            }
            (true, false, None) => tracing::warn!(
                outage_ms = evidence.outage_ms,
                "the wall clock is far from the last interval on disk, or has jumped; no round opens until it is confirmed"
            ),
            (false, true, _) => tracing::info!("following the wall clock"),
            _ => {}
        }
    }

    /// Whether a quarter of the meters have reports waiting for the newest interval by the wall clock, or for an earlier
    /// one that is still open. That is far more than may be hacked. Files from an earlier run do not count.
    fn meters_agree(&self, wall_ms: UnixMs) -> bool {
        let Some(newest) = self.membership.last_opened(wall_ms) else { return false };
        let open =
            (0..=newest).rev().take_while(|it| *it == newest || self.membership.cutoff(*it) >= wall_ms);
        open.into_iter().any(|interval| {
            let heard = self.services.waiting.meters_heard(interval);
            let seat = || self.membership.likely_seat(interval);
            heard > 0 && seat().is_some_and(|seat| 4 * heard >= seat.roster.meters().len())
        })
    }

    /// How long an outage the wall clock implies: its distance from the times that the disk would lead one to expect.
    /// Those run from the opening of the newest known interval to the cutoff of the next.
    fn outage_ms(&self, wall_ms: UnixMs, newest: Option<Interval>) -> u64 {
        let earliest = newest.map_or(0, |newest| self.membership.opening(newest));
        let latest = self.membership.cutoff(newest.map_or(0, |newest| newest.saturating_add(1)));
        earliest.saturating_sub(wall_ms).max(wall_ms.saturating_sub(latest))
    }
}
