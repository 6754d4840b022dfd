//! Finds the points of the load profile that others contradict, so that no statement rests on them.
//!
//! True points rise in both their intervals and their registers. Where the clock went back, two *runs* of consecutive
//! points claim the same time, and the longer is believed. Where a register fell, the points before were too high or
//! those after too low, and the fewer are left out. What is left out becomes a gap, whose energy is still billed.
//! A register that has lost most of its value was reset, unless it got there or came back by a leap.
//!
//! A profile does not fit in a microcontroller's memory. So it is read several times, and only the findings are kept.

use super::ProfilePoint;
use crate::StorageError;
use crate::sampling::register_history::Contradictions;
use alloc::vec::Vec;
use core::ops::Range;
use gridsum_protocol::Interval;

/// The most findings that are kept. All points after one more are doubted.
const FINDINGS_MAX: usize = 32;
/// How many runs back a wrong clock can be undone.
const RUNS_MAX: usize = 16;
/// A leap that explains a fall has a step of at least the fall's depth divided by this number.
const LEAP_PARTS_MAX: u64 = 8;

/// Visits each point with its *ordinal*, which is how many were taken before it.
pub(super) type Scan<'a> = dyn FnMut(&mut dyn FnMut(u32, ProfilePoint)) -> Result<(), StorageError> + 'a;

/// The findings about one profile.
pub(super) struct Sieve {
    /// Points for later intervals have not come yet, so they were taken under a clock that was ahead.
    latest: Interval,
    /// Whether a statement has ended at the first point, which must then stay.
    is_anchored: bool,
    findings: Vec<Finding>,
    /// The ordinal from which there were too many findings to keep.
    overflow: u32,
    /// The points before this ordinal were taken before a contradiction.
    contradicted: u32,
    /// And those before this one, before a leap that may have been a thaw.
    leapt: u32,
}

/// Points that cannot be trusted. Those for `left_out_from` and later are left out, and the rest are only doubted.
struct Finding {
    ordinals: Range<u32>,
    left_out_from: Interval,
}

/// Points for consecutive intervals.
struct Run {
    ordinals: Range<u32>,
    /// How many intervals just before its first point were timed, after or before a gap that was folded into that.
    timed_before: u8,
    first: Interval,
    last: Interval,
}

impl Run {
    fn points(&self) -> u64 {
        self.last - self.first + 1 + u64::from(self.timed_before)
    }
}

/// What one reading of the profile has seen so far.
#[derive(Default)]
pub(super) struct Pass {
    /// The last point that was not a repeat.
    taken: Option<ProfilePoint>,
    /// The interval of the last point that got through.
    passed: Option<Interval>,
    doubted: u32,
}

impl Pass {
    /// Whether a point goes back in both time and registers, as those of a recording do that is played again.
    fn is_repeat(&mut self, point: ProfilePoint) -> bool {
        let is_repeat = self.taken.is_some_and(|it| {
            let has_fallen = it.device == point.device && it.moved_until(point).is_none();
            point.interval == it.interval || (point.interval < it.interval && has_fallen)
        });
        if !is_repeat {
            self.taken = Some(point);
        }
        is_repeat
    }
}

impl Sieve {
    pub fn new(
        scan: &mut Scan<'_>,
        latest: Interval,
        is_anchored: bool,
        contradictions: u32,
    ) -> Result<Self, StorageError> {
        let mut sieve =
            Self { latest, is_anchored, findings: Vec::new(), overflow: u32::MAX, contradicted: 0, leapt: 0 };
        sieve.check_clock(scan, contradictions)?;
        sieve.check_registers(scan)?;
        Ok(sieve)
    }

    /// Lets a point through or not. Those that get through rise in their intervals, and have their `doubted` set.
    pub fn sift(&self, pass: &mut Pass, ordinal: u32, point: ProfilePoint) -> Option<ProfilePoint> {
        if ordinal == 0 && self.is_anchored {
            (pass.taken, pass.passed) = (Some(point), Some(point.interval));
            return Some(point);
        }
        let is_future = point.interval > self.latest;
        if !is_future && pass.is_repeat(point) {
            return None;
        }
        let findings = self.findings.iter().filter(|it| it.ordinals.contains(&ordinal));
        let left_out_from = findings.map(|it| it.left_out_from).min();
        let is_left_out = is_future
            || left_out_from.is_some_and(|from| point.interval >= from)
            || Some(point.interval) <= pass.passed;
        if is_left_out || left_out_from.is_some() || ordinal >= self.overflow || point.is_suspect {
            pass.doubted += point.span() as u32;
        }
        if is_left_out {
            return None;
        }
        pass.passed = Some(point.interval);
        let (doubted, is_contradicted) = (core::mem::take(&mut pass.doubted), ordinal < self.contradicted);
        Some(ProfilePoint { doubted, is_contradicted, is_before_leap: ordinal < self.leapt, ..point })
    }

    fn note(&mut self, ordinals: Range<u32>, left_out_from: Interval) {
        if self.findings.len() < FINDINGS_MAX {
            self.findings.push(Finding { ordinals, left_out_from });
        } else {
            self.overflow = self.overflow.min(ordinals.start);
        }
    }

    fn check_clock(&mut self, scan: &mut Scan<'_>, contradictions: u32) -> Result<(), StorageError> {
        let (mut contest, mut pass, mut run) = (Contest::default(), Pass::default(), None::<Run>);
        scan(&mut |ordinal, point @ ProfilePoint { interval, .. }| {
            if ordinal == 0 && self.is_anchored {
                contest.floor = Some(interval);
            }
            // The count starts anew if its record is lost, so the points before this one may have the present count by chance.
            if point.contradictions != contradictions {
                self.leapt = ordinal + 1;
            }
            if !Contradictions::differ_only_by_leaps(point.contradictions, contradictions) {
                self.contradicted = ordinal + 1;
            }
            let timed = pass.taken.map_or(0, |last| last.timed_until(point)) as u64;
            if interval > self.latest || pass.is_repeat(point) {
                return;
            }
            // A step forward of the clock leaves two intervals or more that were not timed.
            let has_gap = timed + 1 < point.span();
            match &mut run {
                Some(run) if interval.checked_sub(run.last) == Some(point.span()) && !has_gap => {
                    (run.ordinals.end, run.last) = (ordinal + 1, interval);
                }
                _ => {
                    let timed_before = if has_gap { timed as u8 } else { 0 };
                    let next =
                        Run { ordinals: ordinal..ordinal + 1, timed_before, first: interval, last: interval };
                    run.replace(next).into_iter().for_each(|ended| contest.enter(ended, self));
                }
            }
        })?;
        run.into_iter().for_each(|ended| contest.enter(ended, self));
        Ok(())
    }

    fn check_registers(&mut self, scan: &mut Scan<'_>) -> Result<(), StorageError> {
        let mut checked = 0;
        for _ in 0..FINDINGS_MAX {
            let Some([(top, high), (bottom, low)]) = self.next_fall(scan, checked)? else { return Ok(()) };
            // The last point before the fall that its bottom fits, and the first after it that fits its top.
            let (mut pass, mut before, mut after) = (Pass::default(), None, None);
            let mut steps = [Steps::default(), Steps::default()];
            scan(&mut |ordinal, point| {
                let Some(point) = self.sift(&mut pass, ordinal, point) else { return };
                if point.device == high.device && after.is_none() {
                    steps[usize::from(ordinal >= bottom)].add(point);
                }
                if ordinal < top && point.moved_until(low).is_some() {
                    before = Some(ordinal + 1..bottom);
                } else if ordinal > bottom && high.moved_until(point).is_some() {
                    after.get_or_insert(bottom..ordinal);
                }
            })?;
            let before = before.filter(|_| steps[0].may_explain(high, low));
            let after = after.filter(|_| steps[1].may_explain(high, low));
            self.contradicted = self.contradicted.max(bottom);
            // With neither, the registers were reset, and nothing is billed for the step on which they fell.
            if let Some(wrong) = before.into_iter().chain(after).min_by_key(ExactSizeIterator::len) {
                self.note(wrong, 0);
            }
            checked = bottom;
        }
        self.overflow = self.overflow.min(checked);
        Ok(())
    }

    /// The first two points between which a register falls, of which the second comes after this ordinal.
    fn next_fall(
        &self,
        scan: &mut Scan<'_>,
        checked: u32,
    ) -> Result<Option<[(u32, ProfilePoint); 2]>, StorageError> {
        let (mut pass, mut last, mut fall) = (Pass::default(), None, None);
        scan(&mut |ordinal, point| {
            if let Some(point) = self.sift(&mut pass, ordinal, point)
                && let Some(top @ (_, high)) = last.replace((ordinal, point))
                && ordinal > checked
                && high.device == point.device
                && high.moved_until(point).is_none()
            {
                fall.get_or_insert([top, (ordinal, point)]);
            }
        })?;
        Ok(fall)
    }
}

/// The largest steps of each register on one side of a fall.
#[derive(Default)]
struct Steps {
    last: Option<(Interval, [u64; 2])>,
    /// The most that it has risen in one interval.
    usual_wh: [u64; 2],
    /// The most that it has risen in one step, less the usual for the other intervals of a gap.
    largest_wh: [u64; 2],
}

impl Steps {
    fn add(&mut self, point: ProfilePoint) {
        let to = [point.import_wh, point.export_wh];
        let Some((since, from)) = self.last.replace((point.interval, to)) else { return };
        let skipped = point.interval.saturating_sub(since).saturating_sub(1);
        for register in 0..2 {
            let rise_wh = to[register].saturating_sub(from[register]);
            let usual_wh = &mut self.usual_wh[register];
            let leap_wh = rise_wh.saturating_sub(usual_wh.saturating_mul(skipped));
            self.largest_wh[register] = self.largest_wh[register].max(leap_wh);
            if skipped == u64::from(point.folded) {
                *usual_wh = (rise_wh / point.span()).max(*usual_wh);
            }
        }
    }

    /// Whether the values on this side can be the wrong ones. They are not if a register that has lost half of its value
    /// has only counted as usual.
    fn may_explain(&self, high: ProfilePoint, low: ProfilePoint) -> bool {
        let may_explain = |high_wh: u64, low_wh: u64, largest_wh: u64| {
            low_wh >= high_wh / 2 || largest_wh >= (high_wh - low_wh) / LEAP_PARTS_MAX
        };
        may_explain(high.import_wh, low.import_wh, self.largest_wh[0])
            && may_explain(high.export_wh, low.export_wh, self.largest_wh[1])
    }
}

/// Decides between runs that claim the same time.
#[derive(Default)]
struct Contest {
    /// The interval at which the last statement ended. No run from before it can be right.
    floor: Option<Interval>,
    /// The last runs that are believed so far, in order.
    believed: Vec<Run>,
    /// The last run that lost, with the points of those that led up to it. A true run may be cut up by gaps.
    rival: Option<(Interval, u64)>,
}

impl Contest {
    fn enter(&mut self, mut run: Run, sieve: &mut Sieve) {
        let agreed = self.believed.partition_point(|it| it.last <= run.first);
        if let (Some(oldest), Some(newest)) = (self.believed.get(agreed), self.believed.last()) {
            let theirs: u64 = self.believed[agreed..].iter().map(Run::points).sum();
            let ours = run.points() + self.rival.filter(|it| it.0 < run.first).map_or(0, |it| it.1);
            // A run that leaves nothing of the earlier ones would erase their energy, so it must get past them.
            let is_plausible = agreed > 0 || run.last >= newest.last || theirs == 1;
            let ahead_since = self.put_forward_by(newest.last.saturating_sub(run.first));
            if Some(run.first) < self.floor || ours < theirs || !is_plausible {
                self.rival = Some((run.last, ours)).filter(|_| Some(run.first) >= self.floor);
                if run.last > newest.last {
                    sieve.note(ahead_since.unwrap_or(run.ordinals.start)..run.ordinals.end, Interval::MAX);
                    run.first = newest.last + 1;
                    self.believe(run);
                }
                return;
            }
            let since = ahead_since.map_or(oldest.ordinals.start, |it| it.min(oldest.ordinals.start));
            sieve.note(since..run.ordinals.start, run.first);
            self.believed.retain_mut(|it| {
                it.last = it.last.min(run.first);
                it.first < run.first
            });
        }
        self.believe(run);
    }

    /// The first ordinal after the last gap in which the clock can have been put forward by so many intervals. If it is
    /// now put back by as many, it may have been ahead ever since, whichever run is believed.
    fn put_forward_by(&self, intervals: u64) -> Option<u32> {
        let has_room = |pair: &&[Run]| {
            pair[1].first.saturating_sub(pair[0].last) >= intervals.max(2) + u64::from(pair[1].timed_before)
        };
        self.believed.windows(2).rfind(has_room).map(|pair| pair[1].ordinals.start)
    }

    fn believe(&mut self, run: Run) {
        if self.believed.len() == RUNS_MAX {
            self.believed.remove(0);
        }
        self.believed.push(run);
        self.rival = None;
    }
}
