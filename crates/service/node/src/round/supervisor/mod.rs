//! The task that opens and retires rounds.

mod withheld;

pub(crate) use withheld::Withheld;

use super::retirement::RetirementTimer;
use super::{Refused, RoundHandle, round_limit};
use crate::ingress::Watermark;
use crate::membership::{Configuration, Membership, OldestLive};
use crate::peers::heartbeats::Heartbeats;
use crate::recovery::anchoring::Lapse;
use crate::recovery::clock::MonotonicMs;
use crate::recovery::sitting_out::{self, ShortLog, SittingOut};
use crate::storage::{Held, StoreError, room};
use crate::worker::services::{Services, Views};
use crate::{Runtime, round};
use commonware_runtime::Handle;
use futures::FutureExt;
use gridsum_aggregator::Seat;
use gridsum_protocol::{Interval, UnixMs};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

const PERIOD: Duration = Duration::from_millis(200);
/// How long a round that failed waits before it is opened again.
const REOPEN_MS: u64 = 1_000;
/// For this long after a start, the unfinished rounds of an epoch that has ended are still opened, since after a
/// blackout their lists may be on no operator's disk. An interval that has no round by then has lost its secrets or
/// cannot be written, and must not delay the erasing of that epoch's keys.
const RESUME_MS: u64 = 30_000;

pub(crate) struct RoundSupervisor<E: Runtime> {
    services: Arc<Services<E>>,
    membership: Membership,
    heartbeats: Heartbeats,
    watermark: Watermark,
    rounds: watch::Sender<BTreeMap<Interval, Arc<RoundHandle>>>,
    oldest_live: OldestLive,
    /// The newest interval that this worker may have taken part in before, in an earlier run or in a round that has
    /// been retired. A round for any interval up to it starts as after a restart.
    maybe_joined_through: Option<Interval>,
    started_ms: MonotonicMs,
    /// When the wall clock was first believed, so that rounds could open.
    resumed_ms: Option<MonotonicMs>,
    sitting_out: SittingOut,
    withheld: watch::Sender<Withheld>,
    open: BTreeMap<Interval, OpenRound>,
    /// Intervals that have a write-ahead log and no round, and when to open them.
    unfinished: BTreeMap<Interval, MonotonicMs>,
    /// Those of them that an earlier run left, and that have had no turn to open for want of a clock or a seat.
    untried: BTreeSet<Interval>,
}

/// The time and the totals, as one pass of the supervisor sees them.
struct Moment {
    now: MonotonicMs,
    time_of_day: UnixMs,
    held: Held,
    configuration: Configuration,
    /// The first interval that has yet to open.
    end: Interval,
}

struct OpenRound {
    task: Handle<anyhow::Result<()>>,
    /// Started when the round's totals are published.
    retirement: Option<RetirementTimer>,
}

impl<E: Runtime> RoundSupervisor<E> {
    /// Finds the intervals that an earlier run left unfinished.
    pub async fn open(
        views: &Views<E>,
        watermark: Watermark,
        rounds: watch::Sender<BTreeMap<Interval, Arc<RoundHandle>>>,
        oldest_live: OldestLive,
    ) -> Result<Self, StoreError> {
        let Views { services, membership, heartbeats, .. } = views.clone();
        let untried = BTreeSet::from_iter(services.archive.unfinished().await?);
        let unfinished = untried.iter().map(|interval| (*interval, 0)).collect();
        let started_ms = services.monotonic_ms();
        let (maybe_joined_through, open) = (None, BTreeMap::new());
        let supervisor = Self {
            sitting_out: SittingOut::new(services.participation.clone(), services.archive.is_empty()),
            withheld: watch::Sender::default(),
            services,
            membership,
            heartbeats,
            watermark,
            rounds,
            oldest_live,
            maybe_joined_through,
            started_ms,
            resumed_ms: None,
            open,
            unfinished,
            untried,
        };
        supervisor.note_oldest();
        Ok(supervisor)
    }

    pub fn withheld(&self) -> watch::Receiver<Withheld> {
        self.withheld.subscribe()
    }

    /// Ends only if the process must be restarted.
    pub async fn run(mut self, context: E) {
        loop {
            // The process exits only once the disk takes writes again. Before that, a restart would gain nothing.
            if self.reap() && self.services.archive.takes_writes().await {
                self.services.participation.mend_copy_before_exit();
                return tracing::error!(
                    "the disk works again, but a log whose sync failed needs a new process; exiting to be restarted"
                );
            }
            self.services.participation.mend_copy();
            self.close_finished().await;
            self.open_due(&context);
            self.retire().await;
            self.note_oldest();
            context.sleep(PERIOD).await;
        }
    }

    /// Drops the rounds that have failed. Each is opened again from its disk, exactly as after a crash.
    ///
    /// Returns whether the process must be restarted, because a log that is still needed has failed to sync and so can
    /// never be opened again by it.
    fn reap(&mut self) -> bool {
        let mut failed_syncs = Vec::new();
        self.open.retain(|&interval, open| {
            let Some(ended) = (&mut open.task).now_or_never() else { return true };
            let error = ended.unwrap_or_else(|error| Err(error.into())).err();
            let error = error.unwrap_or_else(|| anyhow::anyhow!("the round stopped"));
            let needs_restart = matches!(error.downcast_ref(), Some(StoreError::SyncFailed(_)))
                && !self.services.archive.is_published(interval);
            if error.is::<ShortLog>() {
                self.sitting_out.note_short_log(interval);
            } else if let Some(why) = error.downcast_ref::<Refused>() {
                tracing::warn!(interval, "stopped by the anchor: {why}");
                self.services.anchor.note_refusal(interval, why.to_string());
            } else if needs_restart {
                failed_syncs.push((interval, error));
            } else {
                self.services.round_alarm.raise(Some(interval), &error);
            }
            self.rounds.send_modify(|rounds| drop(rounds.remove(&interval)));
            self.unfinished.insert(interval, self.services.monotonic_ms() + REOPEN_MS);
            false
        });
        // The alarm shows the last failure, and these are the ones that do not heal by themselves.
        failed_syncs
            .iter()
            .for_each(|(interval, error)| self.services.round_alarm.raise(Some(*interval), error));
        !failed_syncs.is_empty()
    }

    /// Removes the logs of intervals that were published while their rounds were down, so that those are not opened
    /// again. Otherwise, after a long time on a full disk, every interval of that time would be opened again each
    /// second.
    async fn close_finished(&mut self) {
        let (services, now) = (&self.services, self.services.monotonic_ms());
        let due = self.unfinished.iter().filter(|(_, due)| **due <= now).map(|(interval, _)| *interval);
        for interval in due.filter(|interval| services.archive.is_published(*interval)).collect::<Vec<_>>() {
            // A peer can supply the list, but only the round can find its reports. So that must have had a chance to open.
            // The wait ends with the reports' own time, since no later reports can be pruned meanwhile.
            let is_given_up = self.resumed_ms.is_some_and(|resumed| now.abs_diff(resumed) >= RESUME_MS)
                && services.archive.are_reports_pruned(interval, &services.retention);
            let owes_reports =
                self.untried.contains(&interval) && !services.archive.has_reports(interval) && !is_given_up;
            // A round that never wrote anything has nothing from which to make the list.
            let needless = services.is_pruned(interval)
                || (services.archive.is_saved(interval) && !owes_reports)
                || services.participation.entries_needed(interval) == 0;
            if needless && services.archive.finish(interval).await.is_ok() {
                self.unfinished.remove(&interval);
                services.round_alarm.clear();
            } else if services.archive_alarm.failure().is_some() {
                self.unfinished.insert(interval, now + REOPEN_MS);
            }
        }
    }

    /// Opens a round for each interval that is due one, unless it must be sat out or the disk lacks room.
    fn open_due(&mut self, context: &E) {
        let Some(moment) = self.begin_pass() else { return };
        let (due, horizon) = self.due(&moment);
        let mut withheld = Withheld { settled: moment.configuration.settled, ..Withheld::default() };
        self.sitting_out.review(&self.membership);
        self.services.anchor.forget_before(self.membership.oldest_live());
        for interval in due {
            let has_log = self.unfinished.contains_key(&interval);
            let has_place = match moment.held.contains(interval) {
                true => round_limit::has_place_for_published(self.open.len()),
                // A round that is resumed may have yet to begin its lane.
                false => interval < horizon && self.membership.may_open(interval, !has_log),
            };
            let Some(seat) = self.membership.seat(interval).filter(|_| has_place) else { continue };
            self.untried.remove(&interval);
            if self.sits_out(interval, has_log) {
                self.note_sitting_out(&mut withheld, interval, &moment);
            } else if !has_log && !self.has_room_for(interval) {
                withheld.crowded_out.push(interval);
            } else {
                self.open_round(context, seat, interval);
            }
        }
        self.note_waits(&mut withheld, horizon, &moment);
        self.withhold(withheld);
    }

    /// Catches up with the time. Gives nothing until the wall clock is believed.
    fn begin_pass(&mut self) -> Option<Moment> {
        let (services, membership, now) = (&self.services, &self.membership, self.services.monotonic_ms());
        services.clock.trusted_ms()?;
        // The time of day at which the worker started is worked out afresh each time, since the wall clock may have
        // been behind then.
        let time_of_day = services.now();
        let start = time_of_day.saturating_sub(now.saturating_sub(self.started_ms));
        self.maybe_joined_through = self.maybe_joined_through.max(membership.last_opened(start));
        sitting_out::review_doubt(services, membership);
        let held = services.archive.held().borrow().clone();
        let end = membership.last_opened(time_of_day).map_or(0, |last| last + 1);
        let configuration = membership.configuration();
        if now.abs_diff(*self.resumed_ms.get_or_insert(now)) >= RESUME_MS {
            self.unfinished.retain(|interval, _| !is_of_ended_epoch(membership, *interval));
        }
        Some(Moment { now, time_of_day, held, configuration, end })
    }

    /// The intervals that are due a round and have none, and the first for which there is no place.
    fn due(&self, moment: &Moment) -> (BTreeSet<Interval>, Interval) {
        let Moment { now, held, configuration, end, .. } = moment;
        // No round opens for a settled interval. Its totals have been seen, and are fetched again if the disk has lost
        // them since.
        let window = held.below.max(configuration.settled)..configuration.horizon().min(*end);
        let places = round_limit::places(
            self.membership.committee_at(window.start).terms(),
            self.meters(window.start),
        );
        let fresh = window.filter(|it| !self.is_over(*it, moment) && !self.unfinished.contains_key(it));
        let begun = self.open.keys().chain(self.unfinished.keys()).copied().filter(|it| !held.contains(*it));
        let horizon = round_limit::first_without_place(fresh.clone(), begun, places as usize)
            .min(configuration.horizon());
        let fresh = fresh.take_while(|interval| *interval < horizon);
        let resumed = self.unfinished.iter().filter(|(_, due)| *due <= now).map(|(interval, _)| *interval);
        (fresh.chain(resumed).filter(|interval| !self.open.contains_key(interval)).collect(), horizon)
    }

    /// Whether an interval is published, here or elsewhere.
    fn is_over(&self, interval: Interval, moment: &Moment) -> bool {
        moment.held.contains(interval) || self.heartbeats.is_published_elsewhere(interval, moment.now)
    }

    fn may_have_joined(&self, interval: Interval) -> bool {
        Some(interval) <= self.maybe_joined_through
    }

    /// Whether the worker must stay out of an interval, by its anchor's word or else by its record.
    fn sits_out(&mut self, interval: Interval, has_log: bool) -> bool {
        match self.services.anchor.lapse(interval) {
            Some(Lapse::Refused(_)) => true,
            Some(Lapse::Following(..)) => {
                self.sitting_out.forget_short_log(interval);
                false
            }
            None => {
                let may_have_spoken =
                    self.may_have_joined(interval) && !self.services.anchor.was_silent_in(interval);
                self.sitting_out.applies(interval, has_log, may_have_spoken)
            }
        }
    }

    fn open_round(&mut self, context: &E, seat: Arc<Seat>, interval: Interval) {
        let has_log = self.unfinished.remove(&interval).is_some();
        let restarted =
            has_log || self.may_have_joined(interval) || self.services.participation.mentions(interval);
        let views = (self.watermark.clone(), self.membership.clone());
        let context = context.child("round").with_attribute("interval", interval);
        let (round, task) = round::spawn(context, self.services.clone(), views, seat, interval, restarted);
        self.rounds.send_modify(|rounds| drop(rounds.insert(interval, round)));
        self.open.insert(interval, OpenRound { task, retirement: None });
    }

    /// Publishes which rounds are withheld. If the disk is short of room, this has old reports removed early.
    fn withhold(&self, withheld: Withheld) {
        let is_news = |interval: &&Interval| {
            let before = self.withheld.borrow();
            let has_new_impasse =
                withheld.impasses.contains_key(interval) && !before.impasses.contains_key(interval);
            has_new_impasse || !before.sitting_out.contains(interval)
        };
        for interval in withheld.sitting_out.iter().filter(is_news) {
            let reason = withheld.reason(*interval, &self.services.lives, &self.membership);
            tracing::warn!(interval, "sitting out: {reason}");
        }
        if !withheld.crowded_out.is_empty() || !room::suffices(&*self.services.disk, &self.unpublished()) {
            self.services.archive.shed_reports(self.membership.oldest_live());
        }
        self.withheld.send_replace(withheld);
    }

    /// Whether the disk has room for another round. The oldest interval always gets one, since only its totals let
    /// anything be pruned.
    fn has_room_for(&self, interval: Interval) -> bool {
        let mut rounds = self.unpublished();
        let is_oldest = rounds.iter().all(|(other, _)| *other > interval);
        rounds.push((interval, self.meters(interval)));
        is_oldest || room::suffices(&*self.services.disk, &rounds)
    }

    /// The intervals that have begun on this disk and have no totals yet, each with its number of meters.
    fn unpublished(&self) -> Vec<(Interval, usize)> {
        let begun = self.open.keys().chain(self.unfinished.keys()).copied();
        let unpublished = begun.filter(|interval| !self.services.archive.is_published(*interval));
        unpublished.map(|interval| (interval, self.meters(interval))).collect()
    }

    fn meters(&self, interval: Interval) -> usize {
        self.membership.seat(interval).map_or(0, |seat| seat.roster.meters().len())
    }

    /// Publishes the oldest interval that is unsettled or still has a log, and so still needs its secrets.
    fn note_oldest(&self) {
        let oldest = self.open.keys().chain(self.unfinished.keys()).copied();
        let oldest = oldest.fold(self.membership.configuration().settled, Interval::min);
        self.oldest_live.publish(&self.membership, oldest);
    }

    /// Stops the rounds that are no longer needed, and removes their write-ahead logs.
    async fn retire(&mut self) {
        let (services, now) = (&self.services, self.services.monotonic_ms());
        let published = self.open.keys().copied().filter(|interval| services.archive.is_published(*interval));
        let surplus = round_limit::last_surplus(published);
        let finished = self.open.extract_if(.., |&interval, open| {
            let admission = self.rounds.borrow().get(&interval).map(|round| round.admission.clone());
            let (arrivals, noted) = admission.map_or((0, 0), |it| (it.late_arrivals(), it.relayed.noted()));
            let timer =
                || RetirementTimer::new(now, self.membership.committee_at(interval).schedule().cutoff_ms);
            let timer =
                services.archive.is_published(interval).then(|| open.retirement.get_or_insert_with(timer));
            let has_stayed = timer.is_some_and(|timer| match is_of_ended_epoch(&self.membership, interval) {
                // It goes even if meters still ask or its list is not on disk yet, so that the epoch's secrets can be erased.
                true => timer.has_served_peers(now),
                false => timer.is_over(now, arrivals, noted) && services.archive.is_saved(interval),
            });
            // After an outage, intervals are published far faster than rounds would leave by the timer.
            let Configuration { history, settled, .. } = self.membership.configuration();
            let notice = history.committee_chain().trusted().terms().notice_intervals;
            let is_overtaken = interval.saturating_add(notice) < settled || Some(interval) <= surplus;
            services.is_pruned(interval)
                || has_stayed
                || (is_overtaken && services.archive.is_saved(interval))
        });
        for (interval, open) in finished.collect::<Vec<_>>() {
            self.rounds.send_modify(|rounds| drop(rounds.remove(&interval)));
            // If its totals are later damaged on disk and it gets a second round, that must start as after a restart.
            self.maybe_joined_through = self.maybe_joined_through.max(Some(interval));
            open.task.abort();
            let _ = open.task.await;
            if let Err(error) = services.archive.finish(interval).await {
                services.round_alarm.raise(Some(interval), &error);
            }
        }
    }
}

/// Whether every interval of this one's epoch is published.
fn is_of_ended_epoch(membership: &Membership, interval: Interval) -> bool {
    membership.committee_at(interval).terms().epoch
        < membership.committee_at(membership.configuration().settled).terms().epoch
}
