//! The order in which stored reports are verified.
//!
//! The signature is half of the cost, and `f + 1` passes prove that an honest operator has checked it. So for each meter the
//! operators are put in an order (see [`CheckingOrder`]). The first `f + 1` check the whole report at once. The rest wait
//! for those passes, and then check only the range proof and their own share, which nobody can do for them. If the passes
//! do not come, the rest step in one after another, each after a timeout. Without faults each operator checks 3/7 of the
//! signatures, and none has to decide that another is faulty.
//!
//! Reports wait in *tiers*. Tier 0 has those whose signatures this operator checks at once, tier 1 those for which it is
//! the first to step in, and so on. Of those that are due the oldest go first, whatever their tier. So in a backlog reports
//! are certified in the order in which they came, also while operators are absent.
//!
//! A job that is full starts at once. Smaller jobs are spaced out, since every job has fixed costs, and leads to a
//! batch in the lane that seven operators must check and sync.
//!
//! Waiting for peers saves work, but after the cutoff it would delay the totals. From then on nothing waits, and the
//! tiers only say what is verified first.
//!
//! An operator that lags may never get to the end of its queue before its peers seal. So once they could, the *lone*
//! reports go before all others: those with at most `f` passes. Those may all be liars', so only this operator may have them.

use super::OWNER;
use super::order::CheckingOrder;
use crate::params::{
    BACKLOG_JOBS, JOB_REPORTS, JOB_REPORTS_MAX, PREFETCH_ROWS, SLACK_MS_MAX, SLACK_PARTS, UNFOLLOWED_WAIT_MS,
};
use crate::{ChunkId, Key, Table, Tuning, Uptime, Verification};
use gridsum_protocol::{Interval, Operator, Threshold};
use std::collections::VecDeque;

pub(super) struct VerificationQueue {
    threshold: Threshold,
    order: CheckingOrder,
    /// Reports with `f + 1` passes, whose signatures need no check. They have a single tier, and so never wait
    /// for peers.
    attested: TieredQueue,
    /// Reports with fewer passes, whose signatures this operator may have to check.
    unattested: TieredQueue,
    /// Those of the unattested reports that go first, from when [`Self::put_lone_first`] has picked them.
    lone: Option<VecDeque<Key>>,
    /// For each time at which reports were stored, the last of their chunks. A place on the disk thus tells a report's age.
    stored: Vec<(Uptime, ChunkId)>,
    pub lane_progress: LaneProgress,
}

/// How far this operator's lane has got, and how far its peers have followed it, both in entries.
///
/// If its own passes are held up by a full link or a slow disk, its peers' passes probably are too. It then waits
/// longer before it steps in for them, since that would be needless work just when there is least time to spare.
#[derive(Clone, Copy, Default)]
pub(super) struct LaneProgress {
    /// The entries in the lane, with the attestations that are still to be written to it.
    pub attested: u32,
    /// How many entries `f + 1` peers say that they have followed. It is `None` if fewer peers have ever been heard
    /// from, and then there is nobody to wait for.
    pub followed: Option<u32>,
}

impl VerificationQueue {
    pub fn new(threshold: Threshold, me: Operator, interval: Interval) -> Self {
        Self {
            threshold,
            order: CheckingOrder::new(threshold, me, interval),
            attested: TieredQueue::new(1),
            unattested: TieredQueue::new(threshold.size() - threshold.faults()),
            lone: None,
            stored: Vec::new(),
            lane_progress: LaneProgress::default(),
        }
    }

    /// Queues a report that has just been stored, has been resumed, or has just got its `f + 1` passes.
    pub fn push(&mut self, now: Uptime, key: Key, table: &Table) {
        if table[key].passes.len() >= self.threshold.witnesses() {
            self.attested.tiers[0].push(key, now);
        } else {
            let tier = self.order.position(table.slot(key)).saturating_sub(self.threshold.faults());
            let since = self.place_in_line(now, chunk(table, key));
            self.unattested.tiers[tier].push(key, since);
        }
        // If the meter has sent other reports, peers' passes may be split among them and never reach `f + 1`. More of
        // its reports are also fetched until this operator has passed one. So the others go to tier 0, and wait for
        // nobody.
        let rivals = table.keys_of(table.slot(key)).filter(|&it| it != key && table.needs_verifying(it));
        rivals.for_each(|rival| self.unattested.tiers[0].push(rival, now));
    }

    /// The time from which a report counts as waiting.
    ///
    /// A relay resumes its own reports as peers pass them. At the back of a backlog they would hold up those peers' work
    /// until all else was done, so each gets the place that it had on arrival, or else the front.
    fn place_in_line(&mut self, now: Uptime, chunk: ChunkId) -> Uptime {
        match self.stored.last_mut() {
            Some((_, last)) if chunk < *last => {
                let (stored, _) = self.stored[self.stored.partition_point(|&(_, last)| last < chunk)];
                return self.unattested.tiers[0].oldest().map_or(now, |front| front.max(stored));
            }
            Some((time, last)) if *time == now => *last = chunk,
            Some((_, last)) if chunk == *last => {}
            _ => self.stored.push((now, chunk)),
        }
        now
    }

    /// Has the waiting reports that no honest lane need have passed verified before all others. Only the first call picks any.
    pub fn put_lone_first(&mut self, table: &Table) {
        let waiting =
            self.unattested.tiers.iter().flat_map(|tier| &tier.waiting).flat_map(|it| &it.keys).copied();
        self.lone.get_or_insert_with(|| waiting.filter(|&key| is_lone(table, key, self.threshold)).collect());
    }

    /// Takes the lone reports for one job. They stay in their tiers too, where they are passed over once verified.
    fn take_lone(&mut self, table: &mut Table) -> Option<Vec<Key>> {
        let (lone, mut keys) = (self.lone.as_mut()?, Vec::new());
        while let Some(key) = lone.pop_front_if(|_| keys.len() < JOB_REPORTS) {
            if is_lone(table, key, self.threshold) {
                table.set_verification(OWNER, key, Verification::Pending);
                keys.push(key);
            }
        }
        (!keys.is_empty()).then_some(keys)
    }

    /// Picks the reports for one job, and says whether their signatures are to be checked.
    pub fn take(
        &mut self,
        now: Uptime,
        may_wait: bool,
        table: &mut Table,
        tuning: &Tuning,
    ) -> Option<(Vec<Key>, bool)> {
        if let Some(keys) = self.take_lone(table) {
            return Some((keys, true));
        }
        let witnesses = self.threshold.witnesses();
        let wanted = |signatures: bool| {
            move |table: &Table, key: Key| {
                table.needs_verifying(key) && (table[key].passes.len() < witnesses) == signatures
            }
        };
        self.attested.advance(now, self.lane_progress, table, wanted(false), tuning);
        self.unattested.advance(now, self.lane_progress, table, wanted(true), tuning);
        // Reports that already have `f + 1` passes go first: they are cheap to check, and closest to being certified.
        let kinds = [(&mut self.attested, false), (&mut self.unattested, true)];
        let (tiers, signatures) =
            kinds.into_iter().find(|(tiers, _)| tiers.has_job(now, may_wait, tuning))?;
        Some((tiers.take(now, may_wait, table, wanted(signatures)), signatures))
    }
}

fn chunk(table: &Table, key: Key) -> ChunkId {
    table[key].location.map_or(0, |location| location.chunk())
}

fn is_lone(table: &Table, key: Key, threshold: Threshold) -> bool {
    table[key].passes.len() < threshold.witnesses() && table.needs_verifying(key)
}

/// Reports that need the same checks, and so can share a job.
struct TieredQueue {
    tiers: Vec<Tier>,
    /// When the last job started that was not full.
    last_small_job: Option<Uptime>,
}

impl TieredQueue {
    fn new(count: usize) -> Self {
        Self { tiers: (0..count).map(|_| Tier::default()).collect(), last_small_job: None }
    }

    /// Works out, for each tier, which of its reports have waited long enough to be verified.
    ///
    /// If the timeout counted from a report's arrival, it would run out at once in a backlog. Every operator that got
    /// ahead would then repeat the checks that its peers were about to finish. So it counts from when this operator had
    /// finished the reports of the same age in the tier before, which is the best guess at when its peers had finished
    /// theirs.
    fn advance(
        &mut self,
        now: Uptime,
        lane_progress: LaneProgress,
        table: &Table,
        wanted: impl Fn(&Table, Key) -> bool,
        tuning: &Tuning,
    ) {
        let mut earlier_done_before = None;
        for tier in &mut self.tiers {
            match earlier_done_before {
                Some(before) => tier.follow(before, now, lane_progress, tuning),
                None => tier.due_before = now + 1,
            }
            let mut dropped = 0usize;
            while tier.pop_if(|key, _| !wanted(table, key)).is_some() {
                if dropped.is_multiple_of(PREFETCH_ROWS) {
                    table.prefetch(
                        tier.waiting.iter().flat_map(|run| &run.keys).take(PREFETCH_ROWS).map(|key| key.0),
                    );
                }
                dropped += 1;
            }
            while tier
                .in_progress
                .pop_front_if(|(key, _)| table[*key].verification != Verification::Pending)
                .is_some()
            {}
            // All that was queued before the oldest unfinished report is done, as far as it was due.
            let unfinished =
                tier.in_progress.front().map(|&(_, since)| since).into_iter().chain(tier.oldest());
            earlier_done_before = Some(unfinished.fold(tier.due_before.min(now), Uptime::min));
        }
    }

    /// Whether a job should start: either enough reports are due to fill one, or it is time for a smaller one.
    ///
    /// Time is cut into fixed periods, with at most one smaller job in each. The two queues use the same periods, so
    /// their jobs start together, and their passes share a batch of the lane.
    fn has_job(&self, now: Uptime, may_wait: bool, tuning: &Tuning) -> bool {
        let period = |time: Uptime| time.0 / tuning.job_spacing_ms.max(1);
        let is_spaced = !may_wait || self.last_small_job.is_none_or(|last| period(last) < period(now));
        let has_waited_a_tick =
            |tier: &Tier| tier.due(may_wait).next().is_some_and(|run| run.since + tuning.tick_ms <= now);
        self.count_due(may_wait, JOB_REPORTS) >= JOB_REPORTS
            || (is_spaced && self.tiers.iter().any(has_waited_a_tick))
    }

    /// Counts the reports that are due, until there are `enough`.
    fn count_due(&self, may_wait: bool, enough: usize) -> usize {
        let (mut runs, mut count) = (self.tiers.iter().flat_map(|tier| tier.due(may_wait)), 0);
        while count < enough
            && let Some(run) = runs.next()
        {
            count += run.keys.len();
        }
        count
    }

    /// Takes the reports for one job. It ends with a chunk, so that no other job need read that.
    ///
    /// What is due in a higher tier is older, and goes first. Once nothing may wait, all is due. The lowest tiers then go
    /// first, so that the operators still begin with different reports.
    fn take(
        &mut self,
        now: Uptime,
        may_wait: bool,
        table: &mut Table,
        wanted: impl Fn(&Table, Key) -> bool,
    ) -> Vec<Key> {
        let due = self.count_due(may_wait, BACKLOG_JOBS * JOB_REPORTS_MAX);
        let (size, mut keys) = ((due / BACKLOG_JOBS).clamp(JOB_REPORTS, JOB_REPORTS_MAX), Vec::new());
        let mut tiers = Vec::from_iter(&mut self.tiers);
        if may_wait {
            tiers.reverse();
        }
        for tier in tiers {
            let (taken, due_before) = (keys.len(), tier.due_before);
            let next = tier.due(may_wait).flat_map(|run| &run.keys).take(size.saturating_sub(taken));
            table.prefetch(next.map(|key| key.0));
            while let Some((key, since)) = tier.pop_if(|key, since| {
                let fits = keys.len() < size || chunk(table, keys[size - 1]) == chunk(table, key);
                fits && (!may_wait || since < due_before)
            }) {
                if wanted(table, key) {
                    table.set_verification(OWNER, key, Verification::Pending);
                    tier.in_progress.extend((keys.len() == taken).then_some((key, since)));
                    keys.push(key);
                }
            }
        }
        if keys.len() < JOB_REPORTS {
            self.last_small_job = Some(now);
        }
        keys
    }
}

/// The reports for which the same number of other operators are to step in before this one does.
#[derive(Default)]
struct Tier {
    /// The reports, oldest first.
    waiting: VecDeque<Run>,
    /// The oldest report that each running job has taken from this tier. They show how far the tier's work is finished.
    in_progress: VecDeque<(Key, Uptime)>,
    /// The reports that were queued before this time are due to be verified.
    due_before: Uptime,
    /// Future values of `due_before`, in order. Each is applied within `patience_ms + SLACK_MS_MAX + UNFOLLOWED_WAIT_MS`,
    /// which bounds this queue.
    coming: VecDeque<Step>,
}

/// Reports that have waited since the same time. It is never empty.
struct Run {
    since: Uptime,
    keys: VecDeque<Key>,
}

/// A scheduled advance of [`Tier::due_before`].
struct Step {
    due_before: Uptime,
    /// When it is applied, if peers have followed this operator's lane as far as `entries`. Otherwise it waits
    /// [`UNFOLLOWED_WAIT_MS`] longer.
    at: Uptime,
    /// The length of this operator's lane when the step was scheduled.
    entries: u32,
}

impl Tier {
    fn push(&mut self, key: Key, since: Uptime) {
        if let Some(last) = self.waiting.back_mut().filter(|last| last.since == since) {
            return last.keys.push_back(key);
        }
        match self.waiting.binary_search_by_key(&since, |run| run.since) {
            Ok(index) => self.waiting[index].keys.push_back(key),
            Err(index) => self.waiting.insert(index, Run { since, keys: [key].into() }),
        }
    }

    /// Takes the oldest report with its time, if they meet a condition.
    fn pop_if(&mut self, condition: impl FnOnce(Key, Uptime) -> bool) -> Option<(Key, Uptime)> {
        let Run { since, keys } = self.waiting.front_mut()?;
        let taken = (keys.pop_front_if(|key| condition(*key, *since))?, *since);
        self.waiting.pop_front_if(|run| run.keys.is_empty());
        Some(taken)
    }

    fn oldest(&self) -> Option<Uptime> {
        self.waiting.front().map(|run| run.since)
    }

    /// The waiting reports that are due. If they may not wait for peers, all are.
    fn due(&self, may_wait: bool) -> impl Iterator<Item = &Run> {
        self.waiting.iter().take_while(move |run| !may_wait || run.since < self.due_before)
    }

    /// Notes that the tier before has finished every report that was queued before the time `before`. This tier's
    /// reports of that age become due after a timeout. Also applies the steps whose time has come.
    fn follow(&mut self, before: Uptime, now: Uptime, lane_progress: LaneProgress, tuning: &Tuning) {
        let known = self.coming.back().map_or(self.due_before, |step| step.due_before);
        if known < before {
            let at = now + ((now - known) / SLACK_PARTS).min(SLACK_MS_MAX) + tuning.patience_ms;
            self.coming.push_back(Step { due_before: before, at, entries: lane_progress.attested });
        }
        let has_come = |step: &mut Step| {
            let are_peers_behind = lane_progress.followed.is_some_and(|followed| followed < step.entries);
            let extra_ms = if are_peers_behind { UNFOLLOWED_WAIT_MS } else { 0 };
            step.at + extra_ms <= now
        };
        while let Some(step) = self.coming.pop_front_if(has_come) {
            self.due_before = step.due_before;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Origin;
    use crate::testing::{context, entry, operators, store};
    use gridsum_protocol::lane::Slot;

    /// Operator 1's queue, with these meters' reports from time 0. In order of position, the first slots are 0, 1, 3, 2, 5, 6 and 4.
    fn queue_of(slots: impl Iterator<Item = Slot>, passes: u8) -> (VerificationQueue, Table) {
        let cx = context();
        let (mut queue, mut table) = (VerificationQueue::new(cx.threshold, cx.me, 0), Table::new(10_000));
        for slot in slots {
            let key = store(&mut table, entry(slot, 1), Origin::Meter);
            table[key].passes = operators(passes);
            queue.push(Uptime(0), key, &table);
        }
        (queue, table)
    }

    /// Takes a job every 20 ms, and lets each run for `job_ms`. Returns when each started, with its meters.
    fn run(queue: &mut VerificationQueue, table: &mut Table, job_ms: u64) -> Vec<(u64, Vec<Slot>)> {
        let mut jobs: Vec<(u64, Vec<Slot>)> = Vec::new();
        for now in (0..5_000).step_by(20) {
            let finished =
                jobs.iter().filter(|(start, _)| start + job_ms == now).flat_map(|(_, slots)| slots);
            finished.for_each(|&slot| table[Key(slot)].verification = Verification::Passed);
            let job = queue.take(Uptime(now), true, table, &Tuning::default());
            jobs.extend(job.map(|(keys, _)| (now, keys.iter().map(|key| key.0).collect())));
        }
        jobs
    }

    #[test]
    fn full_jobs_start_at_once_and_smaller_ones_are_spaced_out_until_the_cutoff() {
        let (mut queue, mut table) = queue_of(0..1, 3);
        let (tuning, mut next_slot) = (Tuning::default(), 1..);
        let mut job_after = |now, arrivals, may_wait| {
            for slot in next_slot.by_ref().take(arrivals) {
                let key = store(&mut table, entry(slot, 1), Origin::Meter);
                table[key].passes = operators(3);
                queue.push(Uptime(now), key, &table);
            }
            queue.take(Uptime(now), may_wait, &mut table, &tuning).map(|(keys, _)| keys.len())
        };
        assert_eq!([0, 20].map(|now| job_after(now, 0, true)), [None, Some(1)]);
        assert_eq!(job_after(20, JOB_REPORTS - 1, true), None);
        assert_eq!(job_after(40, 11, true), Some(JOB_REPORTS));
        assert_eq!(job_after(tuning.job_spacing_ms - 1, 5, true), None);
        assert_eq!(job_after(tuning.job_spacing_ms, 0, true), Some(15));
        assert_eq!(job_after(tuning.job_spacing_ms, 2, false), None);
        assert_eq!(job_after(tuning.job_spacing_ms + tuning.tick_ms, 0, false), Some(2));
    }

    #[test]
    fn patience_counts_from_when_the_turn_before_was_done_here_with_some_slack() {
        let (mut queue, mut table) = queue_of([0, 2, 5].into_iter(), 0);
        // The patience is 250 ms, and the slack is an eighth of 820 ms and then of 1,980 ms. Jobs start on a tick.
        assert_eq!(run(&mut queue, &mut table, 800), [(20, vec![0]), (1_180, vec![2]), (2_480, vec![5])]);
        let coming = queue.unattested.tiers.iter().map(|tier| tier.coming.len()).max();
        assert!(coming < Some(40), "times that have come are dropped");
    }

    #[test]
    fn patience_lasts_a_while_longer_if_this_operators_own_passes_are_not_getting_through() {
        let [heard, unheard] = [5, 4].map(|followed| {
            let (mut queue, mut table) = queue_of([0, 2].into_iter(), 0);
            queue.lane_progress = LaneProgress { attested: 5, followed: Some(followed) };
            run(&mut queue, &mut table, 100)[1].0
        });
        assert_eq!((heard, unheard), (400, 400 + UNFOLLOWED_WAIT_MS));
    }

    #[test]
    fn one_job_takes_from_every_turn_that_has_come_and_earlier_turns_first() {
        let (mut queue, mut table) = queue_of((0..7).rev(), 0);
        let (keys, _) = queue.take(Uptime(20), false, &mut table, &Tuning::default()).unwrap();
        assert_eq!(keys, [3, 1, 0, 2, 5, 6, 4].map(Key));
    }

    /// Queues 2,000 reports that this operator checks at once, from slot 1,000 on.
    fn add_backlog(queue: &mut VerificationQueue, table: &mut Table, now: u64) {
        for slot in (1_000..).filter(|slot| slot % 7 < 2).take(2_000) {
            queue.push(Uptime(now), store(table, entry(slot, 1), Origin::Meter), table);
        }
    }

    /// Takes a job, and finishes it at once.
    fn verify(queue: &mut VerificationQueue, table: &mut Table, now: u64) -> Vec<Key> {
        let (keys, _) = queue.take(Uptime(now), true, table, &Tuning::default()).unwrap();
        keys.iter().for_each(|&key| table[key].verification = Verification::Passed);
        keys
    }

    #[test]
    fn a_report_whose_checker_is_absent_does_not_wait_for_a_younger_backlog() {
        let (mut queue, mut table) = queue_of([2].into_iter(), 2);
        add_backlog(&mut queue, &mut table, 100);
        assert!(!verify(&mut queue, &mut table, 100).contains(&Key(2)), "its checker has had no time");
        assert_eq!(verify(&mut queue, &mut table, 400)[0], Key(2));
    }

    #[test]
    fn a_report_that_its_relay_resumes_has_the_place_that_it_had_on_arrival() {
        let (mut queue, mut table) = queue_of([14].into_iter(), 0);
        let deferred = store(&mut table, entry(7, 1), Origin::Meter);
        add_backlog(&mut queue, &mut table, 100);
        queue.push(Uptime(200), deferred, &table);
        assert_eq!(verify(&mut queue, &mut table, 200)[..2], [Key(14), deferred]);
    }

    #[test]
    fn jobs_grow_with_the_backlog_and_shrink_as_it_ends() {
        let (mut queue, mut table) = queue_of(0..10_000, 3);
        let sizes = [(); 5].map(|()| verify(&mut queue, &mut table, 0).len());
        assert_eq!(sizes, [625, 585, 549, 515, JOB_REPORTS]);
    }
}
