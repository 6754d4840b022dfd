//! Keeps input that has waited from being dated by its arrival.
//!
//! The rule is the same for every source: *after a hold-up, nothing is dated by its arrival until the input is known to
//! have caught up.* The program sees its own hold-ups by [the clocks](ClockReading::resumed_ms), and those further up by
//! the source's pace. A port or a socket catches up by being opened anew, and Home Assistant by being asked anew. A pipe
//! has caught up when its signs of life come at their old pace again. At a start no pace is known: see [`FirstRows`].
//!
//! A telegram's arrival says nothing of when it was measured. An attacker who holds up the input could deliver an
//! interval's second telegram a quarter of an hour late. It would be taken for the interval's end, and the reading
//! would cover ten seconds.
//!
//! But delaying telegrams cannot make more of them. Nothing waits in an input that has just been opened, and from then
//! on the meter sends at most one telegram in each period. Counting them therefore gives the earliest moment at which
//! each can have been measured. When that moment falls too far behind, the input is opened anew, which discards
//! whatever waits in it.

use crate::daemon::clock::ClockReading;
use crate::daemon::lateness::{Arrivals, tolerance_in_force};
use crate::daemon::rhythm::Rhythm;
use crate::daemon::sample::SourceEvent;
use gridsum_protocol::UnixMs;

/// A sign of life that is read so soon after a hold-up may have waited through it.
const SETTLE_MS: u64 = 1000;
/// Signs that are closer together than this are a backlog's, whatever their usual pace.
pub(crate) const BURST_GAP_MS: u64 = 50;
/// But for so many, which are one sign that was written with further line breaks.
const TWINS_MAX: u8 = 2;
/// A backlog takes no longer to read than it took to form, or than this. Signs that are still quick have a new pace.
const CATCHING_UP_MS_MIN: u64 = 10_000;
/// A pace may waver by one part in so many.
const WAVER_PARTS: u64 = 16;
/// A sign may be late by the interval divided by this number at most, so a reading covers three quarters of it at least.
const LATE_PARTS: u64 = 8;
/// It may always be late by this much.
const LATE_MS_MIN: u64 = 2000;
/// Half of the pace that the guide gives. Signs that are as far apart at a start are not a backlog's.
const UNHURRIED_MS: u64 = 5000;
/// A telegram up to this old always counts as fresh, even with a tight tolerance, since the slowest meters send one
/// every 10 s.
const AGE_MS_MIN: u64 = 15_000;

/// What is known of the telegrams that may be waiting in one open input.
pub(crate) struct TelegramBacklog {
    opened_ms: u64,
    /// The uptime before which the next telegram cannot have been measured.
    earliest_ms: u64,
    tolerance_ms: u64,
}

/// How old a telegram can be at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Age {
    /// Within the tolerance.
    Fresh,
    /// Within twice the tolerance. It is used, and then the input is opened anew.
    Ageing,
    /// Older. It is not used, and the input is opened anew.
    Stale,
}

impl TelegramBacklog {
    /// `opened_ms` is an uptime from just before the input was opened.
    pub fn new(opened_ms: u64, tolerance_ms: u64) -> Self {
        Self { opened_ms, earliest_ms: opened_ms, tolerance_ms: tolerance_ms.max(AGE_MS_MIN) }
    }

    /// How long a telegram that arrives now can have waited.
    pub fn age_ms(&self, uptime_ms: u64) -> u64 {
        uptime_ms.saturating_sub(self.earliest_ms)
    }

    /// Takes the arrival of a telegram, after which its meter stays silent for at least `period_ms`.
    pub fn arrive(&mut self, uptime_ms: u64, period_ms: u64) -> Age {
        let age_ms = self.age_ms(uptime_ms);
        self.earliest_ms = self.earliest_ms.min(uptime_ms) + period_ms;
        match age_ms / self.tolerance_ms {
            0 => Age::Fresh,
            1 => Age::Ageing,
            _ => Age::Stale,
        }
    }

    /// Takes the arrival of a damaged telegram. It earns no time, since anyone can make one. But the input is opened anew
    /// if the next could otherwise be stale.
    pub fn arrive_damaged(&self, uptime_ms: u64) -> Age {
        if self.age_ms(uptime_ms) < self.tolerance_ms / 2 { Age::Fresh } else { Age::Ageing }
    }

    /// Whether the program has been held up since the input was opened.
    pub fn has_waited(&self, arrival: ClockReading) -> bool {
        arrival.resumed_ms > self.opened_ms
    }
}

/// What is known of the signs of life that may be waiting in a pipe. But for a start, it goes by the signs
/// alone, since rows follow the load.
pub(crate) struct SignBacklog {
    late_ms_max: u64,
    /// When the last sign was read, and how long after the one before.
    last: Option<(u64, u64)>,
    /// How many lines have come together with that one, and when the last line did.
    twins: u8,
    line_ms: u64,
    rhythm: Rhythm,
    arrivals: Arrivals,
    tolerance_ms: u64,
    hold_up: Option<HoldUp>,
    first_rows: FirstRows,
}

/// Quick signs at a start may be the source's own pace, or a backlog from before. The age of the rows bounds that backlog.
#[derive(Clone, Copy)]
enum FirstRows {
    Awaited,
    /// The least age so far, and the uptime by which so long a backlog has been read. A backlog's rows get younger. Those
    /// of a clock that is behind do not, so that source is waited for only once.
    Old {
        age_ms: u64,
        until_ms: u64,
    },
    CaughtUp,
}

#[derive(Clone, Copy)]
struct HoldUp {
    ended_ms: u64,
    length_ms: u64,
    /// The gap between signs before it.
    pace_ms: u64,
    /// How late the signs still are, if none was lost.
    behind_ms: u64,
}

impl SignBacklog {
    pub fn new(interval_ms: u64, tolerance_ms: u64) -> Self {
        let late_ms_max = tolerance_ms.min(interval_ms / LATE_PARTS).max(LATE_MS_MIN);
        let rhythm = Rhythm::new(late_ms_max, tolerance_ms);
        let tolerance_ms = tolerance_in_force(interval_ms, tolerance_ms);
        Self {
            late_ms_max,
            last: None,
            twins: 0,
            line_ms: 0,
            rhythm,
            arrivals: Arrivals::new(tolerance_ms),
            tolerance_ms,
            hold_up: None,
            first_rows: FirstRows::Awaited,
        }
    }

    /// Takes the arrival of a row that bears this time.
    pub fn note_row(&mut self, at_ms: UnixMs, arrival: ClockReading) {
        let age_ms = arrival.now_ms.saturating_sub(at_ms);
        self.first_rows = match self.first_rows {
            FirstRows::CaughtUp => return,
            _ if age_ms <= self.late_ms_max => FirstRows::CaughtUp,
            FirstRows::Old { age_ms: least_ms, .. } if age_ms + LATE_MS_MIN > least_ms => return,
            _ => FirstRows::Old { age_ms, until_ms: arrival.uptime_ms + age_ms },
        };
    }

    /// Takes the arrival of a sign that has no time of its own. Says whether it may be dated by that.
    pub fn is_fresh(&mut self, arrival: ClockReading) -> bool {
        let gap_ms = |it: &Self| it.last.map_or(0, |(_, gap_ms)| gap_ms);
        let (before_ms, is_paced) = (gap_ms(self), self.is_paced(arrival) && !self.rhythm.is_late());
        if let FirstRows::Old { until_ms, .. } = self.first_rows {
            if !is_paced || before_ms.min(gap_ms(self)) < UNHURRIED_MS {
                return is_paced && arrival.uptime_ms > until_ms;
            }
            self.first_rows = FirstRows::CaughtUp;
        }
        is_paced
    }

    /// Takes the same arrival, and says how long the sign may have waited if it counts.
    pub fn lateness(&mut self, arrival: ClockReading) -> Option<SourceEvent> {
        self.arrivals.note(arrival.uptime_ms, self.tolerance_ms)
    }

    fn is_paced(&mut self, ClockReading { uptime_ms: now_ms, resumed_ms, .. }: ClockReading) -> bool {
        let (last_ms, usual_ms) = self.last.unwrap_or((resumed_ms, 0));
        let gap_ms = now_ms.saturating_sub(last_ms);
        let is_burst = now_ms.saturating_sub(std::mem::replace(&mut self.line_ms, now_ms)) < BURST_GAP_MS;
        self.twins = if is_burst { self.twins.saturating_add(1) } else { 0 };
        if (1..=TWINS_MAX).contains(&self.twins) && resumed_ms < last_ms {
            return self.hold_up.is_none();
        }
        let gap_ms = if is_burst { 0 } else { gap_ms };
        // The first has no pace by which it could be late.
        let has_waited = self.last.is_none() || now_ms.saturating_sub(resumed_ms) < SETTLE_MS;
        let gap_ms = self.rhythm.even_out(gap_ms).filter(|_| !has_waited).unwrap_or(gap_ms);
        self.last = Some((now_ms, gap_ms));
        if has_waited || gap_ms.saturating_sub(usual_ms) > self.late_ms_max {
            let (length_ms, pace_ms) =
                self.hold_up.map_or((CATCHING_UP_MS_MIN, usual_ms), |it| (it.length_ms, it.pace_ms));
            let behind_ms = self.hold_up.map_or(0, |it| it.behind_ms) + gap_ms.saturating_sub(pace_ms);
            self.hold_up =
                Some(HoldUp { ended_ms: now_ms, length_ms: length_ms.max(gap_ms), pace_ms, behind_ms });
            return false;
        }
        // One long gap may be the hold-up itself, or a writer that had been blocked on the full pipe.
        self.hold_up.take_if(|HoldUp { ended_ms, length_ms, pace_ms, behind_ms }| {
            // Signs that are only a little quicker than before take long to make up for the hold-up.
            *behind_ms = behind_ms.saturating_sub(pace_ms.saturating_sub(gap_ms));
            if *behind_ms > self.late_ms_max && gap_ms.min(usual_ms) < *pace_ms - *pace_ms / WAVER_PARTS {
                return false;
            }
            let is_paced = last_ms > *ended_ms && gap_ms.min(usual_ms) >= BURST_GAP_MS.max(*pace_ms / 2);
            is_paced || now_ms.saturating_sub(*ended_ms) > *length_ms
        });
        self.hold_up.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ages of telegrams that arrive so many seconds apart, up to the first that is not fresh.
    fn ages(period_s: u64, gaps_s: impl IntoIterator<Item = u64>) -> (usize, Option<Age>) {
        let (mut backlog, mut uptime_ms, mut fresh) = (TelegramBacklog::new(0, 30_000), 0, 0);
        for gap_s in gaps_s {
            uptime_ms += gap_s * 1000;
            match backlog.arrive(uptime_ms, period_s * 1000) {
                Age::Fresh => fresh += 1,
                age => return (fresh, Some(age)),
            }
        }
        (fresh, None)
    }

    #[test]
    fn a_meter_that_keeps_its_period_is_never_interrupted() {
        assert_eq!(ages(10, [10; 1000]), (1000, None));
        assert_eq!(ages(1, [2, 0, 1].repeat(300)), (900, None));
    }

    #[test]
    fn a_dongle_that_passes_on_few_telegrams_loses_none() {
        assert_eq!(ages(1, [30]), (0, Some(Age::Ageing)));
        assert_eq!(ages(1, [29, 29]), (1, Some(Age::Ageing)));
    }

    #[test]
    fn telegrams_that_are_held_up_are_noticed_however_they_are_let_through() {
        assert_eq!(ages(10, [10, 890]), (1, Some(Age::Stale)));
        assert_eq!(ages(10, [11; 100]), (19, Some(Age::Ageing)));
        // A burst earns no credit for a later delay.
        assert_eq!(ages(10, [0; 100].into_iter().chain([890])), (100, Some(Age::Stale)));
    }

    /// How many of these signs count, after ten that came every 10 s. The program itself is never held up.
    fn fresh_signs(gaps_ms: &[u64]) -> usize {
        let (mut backlog, mut uptime_ms) = (SignBacklog::new(900_000, 30_000), 0);
        let mut is_fresh = |gap_ms: &&u64| {
            uptime_ms += **gap_ms;
            backlog.is_fresh(ClockReading { uptime_ms, ..ClockReading::default() })
        };
        assert_eq!([10_000; 10].iter().filter(&mut is_fresh).count(), 8);
        gaps_ms.iter().filter(is_fresh).count()
    }

    #[test]
    fn signs_that_were_held_up_before_the_pipe_count_only_once_they_have_their_pace_again() {
        for draining_ms in [0, 500, 3000] {
            let backlog = [&[840_000][..], &[draining_ms; 84]].concat();
            assert_eq!(fresh_signs(&backlog), 0);
            assert_eq!(fresh_signs(&[&backlog[..], &[10_000; 5]].concat()), 4);
        }
    }

    #[test]
    fn a_backlog_that_drains_only_a_little_faster_than_it_formed_is_waited_out() {
        for draining_ms in [6000, 9000] {
            let signs = (800_000 / (10_000 - draining_ms)) as usize;
            let backlog = |signs| [vec![840_000], vec![draining_ms; signs]].concat();
            assert_eq!((fresh_signs(&backlog(signs - 1)), fresh_signs(&backlog(signs))), (0, 1));
        }
    }

    #[test]
    fn signs_whose_gaps_alternate_count_at_one_minute_intervals() {
        let mut backlog = SignBacklog::new(60_000, 30_000);
        let mut arrivals = (2..200).map(|sign| sign / 2 * 10_000 + sign % 2 * 1000);
        let counts = |uptime_ms| backlog.is_fresh(ClockReading { uptime_ms, ..ClockReading::default() });
        assert!(arrivals.any(counts));
    }

    /// The uptimes of the signs that count at one-minute intervals.
    fn counted(arrivals: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let mut backlog = SignBacklog::new(60_000, 30_000);
        let counts =
            |&uptime_ms: &u64| backlog.is_fresh(ClockReading { uptime_ms, ..ClockReading::default() });
        arrivals.into_iter().filter(counts).collect()
    }

    /// An hour's signs with these gaps, over and over.
    fn written(gaps_ms: &[u64]) -> Vec<u64> {
        let times = gaps_ms.iter().cycle().scan(0, |at_ms, gap_ms| {
            *at_ms += gap_ms;
            Some(*at_ms)
        });
        times.take_while(|&at_ms| at_ms < 3_600_000).collect()
    }

    const RHYTHMS: [&[u64]; 6] = [
        &[1000, 9000],
        &[1000, 19_000],
        &[10_000, 0, 0, 0],
        &[10_000, 1, 1, 1, 1, 1, 1, 1, 1, 1],
        &[9400, 200, 200, 200],
        &[3000, 500, 9000, 500],
    ];

    #[test]
    fn a_sign_of_each_bunch_counts() {
        for gaps_ms in RHYTHMS {
            let (counted, round_ms) = (counted(written(gaps_ms)), gaps_ms.iter().sum::<u64>());
            assert!(counted[0] <= 5 * round_ms, "{gaps_ms:?}");
            assert!(counted.windows(2).all(|it| it[1] - it[0] <= round_ms), "{gaps_ms:?}");
            assert!(counted[counted.len() - 1] + round_ms >= 3_600_000, "{gaps_ms:?}");
        }
    }

    #[test]
    fn uneven_signs_that_were_held_up_count_only_once_they_have_caught_up() {
        for (gaps_ms, draining_ms) in RHYTHMS.iter().flat_map(|it| [0, 100, 500].map(|ms| (it, ms))) {
            for held_ms in [40_000, 300_000] {
                let (mut backlog, mut uptime_ms, mut last_ms) = (SignBacklog::new(60_000, 30_000), 0, 0);
                for written_ms in written(gaps_ms) {
                    uptime_ms = match written_ms {
                        ..200_500 => written_ms,
                        _ if written_ms < uptime_ms => uptime_ms + draining_ms,
                        _ => written_ms.max(200_500 + held_ms),
                    };
                    if backlog.is_fresh(ClockReading { uptime_ms, ..ClockReading::default() }) {
                        assert!(uptime_ms - written_ms <= 10_000, "{gaps_ms:?} {draining_ms} {held_ms}");
                        last_ms = uptime_ms;
                    }
                }
                assert!(last_ms > 3_500_000, "{gaps_ms:?} {draining_ms} {held_ms}");
            }
        }
    }

    #[test]
    fn of_steady_signs_that_are_passed_on_in_bunches_only_the_young_count() {
        for (apart_ms, any_counts) in [(10_000, true), (25_000, true), (60_000, false)] {
            let mut backlog = SignBacklog::new(60_000, 30_000);
            let ages = written(&[2000]).into_iter().filter_map(|written_ms| {
                let uptime_ms = written_ms.next_multiple_of(apart_ms);
                let counts = backlog.is_fresh(ClockReading { uptime_ms, ..ClockReading::default() });
                counts.then_some(uptime_ms - written_ms)
            });
            assert_eq!(ages.max().map(|age_ms| age_ms <= 10_000), any_counts.then_some(true), "{apart_ms}");
        }
    }

    #[test]
    fn so_do_those_that_were_held_up_from_the_programs_start() {
        for resumed_ms in [0, 835_000] {
            let mut backlog = SignBacklog::new(900_000, 30_000);
            let fresh = [840_000, 840_000, 840_001, 850_000, 860_000].map(|uptime_ms| {
                backlog.is_fresh(ClockReading { uptime_ms, resumed_ms, ..ClockReading::default() })
            });
            assert_eq!(fresh, [false, false, false, false, true]);
        }
    }

    /// A source writes a row and a sign in each period, by a clock that is behind. The first of them have waited, and come
    /// with these gaps. Returns the uptime of the first sign that counts, and how long that one had waited.
    fn first_fresh(period_ms: u64, behind_ms: u64, waited_ms: u64, gap_ms: u64) -> (u64, u64) {
        const START_MS: u64 = 10_000_000;
        let mut backlog = SignBacklog::new(60_000, 3000);
        let counts = |sign: u64| {
            let written_ms = START_MS - waited_ms + sign * period_ms;
            let now_ms = written_ms.max(START_MS + sign * gap_ms);
            let arrival = ClockReading { now_ms, uptime_ms: now_ms - START_MS, ..ClockReading::default() };
            backlog.note_row(written_ms - behind_ms, arrival);
            backlog.is_fresh(arrival).then_some((arrival.uptime_ms, now_ms - written_ms))
        };
        (0..100_000).find_map(counts).expect("it is silent for good")
    }

    #[test]
    fn and_those_of_a_backlog_that_drains_slowly_at_its_start() {
        for (period_ms, gap_ms) in [(1000, 100), (1000, 500), (10_000, 100), (10_000, 4000)] {
            for waited_ms in [34_000, 3_600_000] {
                for behind_ms in [0, 120_000] {
                    let (_, age_ms) = first_fresh(period_ms, behind_ms, waited_ms, gap_ms);
                    assert!(age_ms <= 3000, "{age_ms} at {period_ms} {gap_ms} {waited_ms} {behind_ms}");
                }
            }
        }
    }

    #[test]
    fn a_source_whose_clock_is_behind_waits_that_long_once_and_only_if_its_signs_are_quick() {
        assert_eq!(first_fresh(1000, 0, 0, 0), (2000, 0));
        assert_eq!(first_fresh(1000, 120_000, 0, 0), (121_000, 0));
        assert_eq!(first_fresh(10_000, 120_000, 0, 0), first_fresh(10_000, 0, 0, 0));
    }

    #[test]
    fn a_sign_that_is_several_empty_lines_counts_as_one() {
        for lines in 1..=3 {
            let mut backlog = SignBacklog::new(60_000, 30_000);
            let arrivals = (1..=20).flat_map(|sign| (0..lines).map(move |line| 10_000 * sign + line));
            let fresh = arrivals
                .filter(|&uptime_ms| backlog.is_fresh(ClockReading { uptime_ms, ..ClockReading::default() }));
            assert_eq!(fresh.count() as u64, 18 * lines);
        }
    }

    #[test]
    fn signs_that_waver_or_change_their_pace_go_on_counting() {
        assert_eq!(fresh_signs(&[2000, 25_000, 100, 9000].repeat(5)), 20);
        assert_eq!(fresh_signs(&[60_000; 10]), 8);
        assert_eq!(fresh_signs(&[&[50_000][..], &[1000; 100]].concat()), 50);
    }
}
