//! The task that opens and retires rounds.

use super::retirement::RetirementTimer;
use super::{Refused, RoundHandle, round_limit};
use crate::ingress::Watermark;
use crate::membership::{Configuration, Membership, OldestLive};
use crate::peers::heartbeats::Heartbeats;
use crate::recovery::anchoring::Lapse;
use crate::recovery::clock::MonotonicMs;
use crate::recovery::lives::Clearing;
use crate::recovery::sitting_out::{ShortLog, SittingOut};
use crate::recovery::{anchoring, sitting_out};
use crate::storage::{StoreError, room};
use crate::worker::services::Services;
use crate::{Runtime, round};
use commonware_runtime::Handle;
use futures::FutureExt;
use gridsum_aggregator::{Phase, Standing};
use gridsum_protocol::Interval;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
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
/// How long after rounds could first open one may be in doubt, before its operator is told that it sits out. Links form
/// and statuses cross in less.
const DOUBT_MS: u64 = 5_000;
/// The same for a round that may only follow its peers, counted from the cutoff. Most intervals are decided in less.
const RESTRAINT_MS: u64 = 15_000;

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

/// The intervals that are due a round, and get none.
#[derive(Default)]
pub(crate) struct Withheld {
    /// The first unsettled interval at the time when the other fields were worked out.
    pub settled: Interval,
    /// The intervals that the worker sits out, and that its operator could make it rejoin.
    pub sitting_out: Vec<Interval>,
    /// The first of those, if it is sat out for a lost log, and is a notice old or keeps later ones from having rounds.
    pub holding_up: Option<Interval>,
    /// Those of them that the anchor has a part in.
    pub lapses: BTreeMap<Interval, Lapse>,
    /// The intervals, published or not, of which the record shows that the data folder has lost the log, or some of it. That
    /// makes the worker one of the `f` faults there, which a machine that was restored or has started late is not.
    pub lost: BTreeSet<Interval>,
    /// Those whose rounds wait for peers to confirm the disk after a boot. After a while they are among the above too.
    pub doubted: Vec<Interval>,
    /// Those in which it has been confirmed, and may only follow its peers. Once overdue they are among the first too.
    pub restrained: Vec<Interval>,
    /// Those whose rounds are being replayed, or wait for peers to confirm the disk, as after any restart.
    pub recovering: Vec<Interval>,
    /// Those that have opened beyond the horizon, or beyond the limit on rounds.
    pub ahead: Range<Interval>,
    /// The first that waits only because too many older ones are unpublished.
    pub first_without_place: Option<Interval>,
    /// Those that would take room on the disk which an older interval needs to finish.
    pub crowded_out: Vec<Interval>,
}

impl Withheld {
    /// Why the worker takes no full part in one of these intervals, for its status and its log.
    pub fn reason(&self, interval: Interval, lives: &Clearing, membership: &Membership) -> String {
        let committee = membership.committee_at(interval);
        let needed = committee.threshold().quorum();
        if let Some(lapse) = self.lapses.get(&interval) {
            match lapse {
                Lapse::Refused(why) => format!("it sits out interval {interval}, as {why}"),
                Lapse::Following(..) => format!(
                    "it sits out interval {interval} until peers have sent it all that its lost log had followed"
                ),
            }
        } else if self.doubted.contains(&interval) && lives.is_doubtful(&committee) {
            format!(
                "it sits out interval {interval} and all later ones, as its machine or host name is new, or it may \
                 have served from another machine, until {needed} peers have noted this one or you run `gridsum rejoin`"
            )
        } else if self.doubted.contains(&interval) {
            format!(
                "it sits out interval {interval}, which was open when its machine booted, until {needed} peers \
                 confirm that its disk has forgotten nothing"
            )
        } else if self.restrained.contains(&interval) {
            format!(
                "it only follows its peers in interval {interval}, which was open when its machine booted, and \
                 cannot stand in for one that fails"
            )
        } else {
            format!("it sits out interval {interval}, as its disk has lost what it said there")
        }
    }
}

struct OpenRound {
    task: Handle<anyhow::Result<()>>,
    /// Started when the round's totals are published.
    retirement: Option<RetirementTimer>,
}

impl<E: Runtime> RoundSupervisor<E> {
    /// Finds the intervals that an earlier run left unfinished.
    pub async fn open(
        services: Arc<Services<E>>,
        watermark: Watermark,
        (membership, heartbeats): (Membership, Heartbeats),
        (rounds, oldest_live): (watch::Sender<BTreeMap<Interval, Arc<RoundHandle>>>, OldestLive),
    ) -> Result<Self, StoreError> {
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
        let (services, membership, now) = (&self.services, &self.membership, self.services.monotonic_ms());
        if services.clock.trusted_ms().is_none() {
            return;
        }
        // The time of day at which the worker started is worked out afresh each time, since the wall clock may have
        // been behind then.
        let time_of_day = services.now();
        let start = time_of_day.saturating_sub(now.saturating_sub(self.started_ms));
        self.maybe_joined_through = self.maybe_joined_through.max(membership.last_opened(start));
        sitting_out::review_doubt(services, membership);
        let held = services.archive.held().borrow().clone();
        let is_over =
            |interval| held.contains(interval) || self.heartbeats.is_published_elsewhere(interval, now);
        let end = membership.last_opened(time_of_day).map_or(0, |last| last + 1);
        // No round opens for a settled interval. Its totals have been seen, and are fetched again if the disk has lost
        // them since.
        let configuration = membership.configuration();
        let window = held.below.max(configuration.settled)..end.min(configuration.horizon());
        if now.abs_diff(*self.resumed_ms.get_or_insert(now)) >= RESUME_MS {
            self.unfinished.retain(|interval, _| !is_of_ended_epoch(membership, *interval));
        }
        let places =
            round_limit::places(membership.committee_at(window.start).terms(), self.meters(window.start));
        let fresh = window.filter(|interval| !is_over(*interval) && !self.unfinished.contains_key(interval));
        let begun = self.open.keys().chain(self.unfinished.keys()).copied().filter(|it| !held.contains(*it));
        let horizon = round_limit::first_without_place(fresh.clone(), begun, places as usize)
            .min(configuration.horizon());
        let fresh = fresh.take_while(|interval| *interval < horizon);
        let resumed = self.unfinished.iter().filter(|(_, due)| **due <= now).map(|(interval, _)| *interval);
        let mut withheld = Withheld { settled: configuration.settled, ..Withheld::default() };
        self.sitting_out.review(membership);
        services.anchor.forget_before(membership.oldest_live());
        for interval in
            fresh.chain(resumed).filter(|interval| !self.open.contains_key(interval)).collect::<BTreeSet<_>>()
        {
            let has_place = match held.contains(interval) {
                true => round_limit::has_place_for_published(self.open.len()),
                // A round that is resumed may have yet to begin its lane.
                false => {
                    interval < horizon
                        && membership.may_open(interval, !self.unfinished.contains_key(&interval))
                }
            };
            let Some(seat) = membership.seat(interval).filter(|_| has_place) else { continue };
            self.untried.remove(&interval);
            let (has_log, was_open) =
                (self.unfinished.contains_key(&interval), Some(interval) <= self.maybe_joined_through);
            let sits_out = match services.anchor.lapse(interval) {
                Some(Lapse::Refused(_)) => true,
                Some(Lapse::Following(..)) => {
                    self.sitting_out.forget_short_log(interval);
                    false
                }
                None => self.sitting_out.applies(
                    interval,
                    has_log,
                    was_open && !services.anchor.was_silent_in(interval),
                ),
            };
            if sits_out {
                if services.anchor.lapse(interval).is_none() && services.participation.expects_log(interval) {
                    withheld.lost.insert(interval);
                }
                let can_rejoin = interval >= services.participation.floor() && !is_over(interval);
                if can_rejoin {
                    withheld.sitting_out.push(interval);
                }
                continue;
            }
            if !has_log && !self.has_room_for(interval) {
                withheld.crowded_out.push(interval);
                continue;
            }
            self.unfinished.remove(&interval);
            let restarted = has_log || was_open || services.participation.mentions(interval);
            let views = (self.watermark.clone(), membership.clone());
            let context = context.child("round").with_attribute("interval", interval);
            let (round, task) = round::spawn(context, services.clone(), views, seat, interval, restarted);
            self.rounds.send_modify(|rounds| drop(rounds.insert(interval, round)));
            self.open.insert(interval, OpenRound { task, retirement: None });
        }
        let notice = configuration.horizon() - configuration.foreseen;
        let is_long_overdue = end > horizon.min(configuration.settled.saturating_add(notice));
        withheld.holding_up =
            Some(configuration.settled).filter(|it| is_long_overdue && withheld.sitting_out.contains(it));
        let is_following =
            |interval: &&Interval| services.anchor.lapse(**interval).is_some() && !is_over(**interval);
        withheld.sitting_out.extend(self.open.keys().filter(is_following));
        withheld.lapses =
            withheld.sitting_out.iter().filter_map(|it| Some((*it, services.anchor.lapse(*it)?))).collect();
        // An interval beyond the horizon cannot have a round yet. If it will have to be sat out, that is said now, or
        // the worker would seem ready until then.
        let ahead = self.maybe_joined_through.filter(|last| *last >= horizon);
        withheld
            .sitting_out
            .extend(ahead.filter(|last| self.sitting_out.applies(*last, false, true) && !is_over(*last)));
        withheld.ahead = horizon..end;
        withheld.first_without_place = Some(horizon).filter(|it| *it < configuration.horizon());
        withheld.doubted = self.doubted().into_iter().filter(|interval| !is_over(*interval)).collect();
        let has_waited = |interval: &&Interval| {
            let is_vouched = services.anchor.has_missed_nothing_since(membership.opening(**interval));
            let wait_ms = DOUBT_MS + if is_vouched { anchoring::STAND_IN_MS } else { 0 };
            self.resumed_ms.is_some_and(|resumed| now.abs_diff(resumed) >= wait_ms)
        };
        withheld.sitting_out.extend(withheld.doubted.iter().filter(has_waited));
        let restrained =
            self.restrained(|interval| !is_over(interval) && !withheld.doubted.contains(&interval));
        let is_overdue = |interval: &&Interval| time_of_day >= membership.cutoff(**interval) + RESTRAINT_MS;
        withheld.sitting_out.extend(restrained.iter().filter(is_overdue));
        withheld.sitting_out.sort_unstable();
        withheld.sitting_out.dedup();
        withheld.restrained = restrained;
        withheld.recovering = self.recovering().into_iter().filter(|interval| !is_over(*interval)).collect();
        self.withhold(withheld);
    }

    /// The intervals whose rounds do nothing in this worker's name until more peers have confirmed its disk.
    fn doubted(&self) -> Vec<Interval> {
        let waits = |(interval, round): &(&Interval, &Arc<RoundHandle>)| {
            self.services.lives.is_doubtful(&round.seat.committee)
                && !anchoring::may_stand_in(&self.services, &self.membership, **interval)
                || self.services.participation.standing(**interval) == Standing::InDoubt
                    && round.progress.borrow().as_ref().is_none_or(|it| it.phase == Phase::Recovering)
        };
        self.rounds.borrow().iter().filter(waits).map(|(interval, _)| *interval).collect()
    }

    /// The intervals whose rounds ack nothing yet. A fresh round has no progress for a moment too, and does not count.
    fn recovering(&self) -> Vec<Interval> {
        let waits = |(interval, round): &(&Interval, &Arc<RoundHandle>)| match &*round.progress.borrow() {
            Some(progress) => progress.phase == Phase::Recovering,
            None => Some(**interval) <= self.maybe_joined_through,
        };
        self.rounds.borrow().iter().filter(waits).map(|(interval, _)| *interval).collect()
    }

    /// Those of the intervals in which this worker seals or votes only after enough peers have.
    fn restrained(&self, among: impl Fn(Interval) -> bool) -> Vec<Interval> {
        let follows =
            |round: &RoundHandle| round.progress.borrow().as_ref().is_some_and(|it| it.is_restrained);
        self.rounds
            .borrow()
            .iter()
            .filter(|(it, round)| among(**it) && follows(round))
            .map(|(it, _)| *it)
            .collect()
    }

    /// Publishes which rounds are withheld. If the disk is short of room, this has old reports removed early.
    fn withhold(&self, withheld: Withheld) {
        let is_news = |interval: &&Interval| !self.withheld.borrow().sitting_out.contains(interval);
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
            let has_stayed = services.archive.is_published(interval)
                && open.retirement.get_or_insert_with(timer).is_over(now, arrivals, noted);
            // A round of an epoch that has ended goes even if its list is not on disk yet, so that the epoch's secrets
            // can be erased.
            let needless =
                services.archive.is_saved(interval) || is_of_ended_epoch(&self.membership, interval);
            // After an outage, intervals are published far faster than rounds would leave by the timer.
            let Configuration { history, settled, .. } = self.membership.configuration();
            let notice = history.committee_chain().trusted().terms().notice_intervals;
            let is_overtaken = interval.saturating_add(notice) < settled || Some(interval) <= surplus;
            services.is_pruned(interval)
                || (has_stayed && needless)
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
