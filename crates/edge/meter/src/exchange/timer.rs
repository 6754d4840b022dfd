//! When to send the next datagram to one server.

use gridsum_protocol::datagram::HOLD_MS;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Hash, Interval, UnixMs};

/// CoAP's `ACK_TIMEOUT`. It doubles with each silence.
const TIMEOUT_MS: u64 = 2_000;
/// Just before the cutoff it shrinks to this, so that a meter with 3 s left has a second try for certain.
const TIMEOUT_MS_MIN: u64 = HOLD_MS + 300;
/// Before the cutoff a timeout is at most one part in this many of the time that is left. There is no lower limit than
/// that, because silence is all that a meter sees of a full link, and the fleet's load must fall until the link carries it.
const TRIES_LEFT_MIN: u64 = 3;
const TIMEOUT_MS_MAX_LATE: u64 = 16_000;
/// Before the cutoff, how long a meter has waited puts its next poll off by no more than this, since a server that has
/// lost the report must hear from it in time.
const WAIT_MS_MAX_EARLY: u64 = 4_000;
/// Whatever a server says, polls are this far apart...
const WAIT_MS_MIN: u64 = 300;
/// ...and one part in this many of the time waited so far, so a stalled committee does not drain a battery...
const WAIT_SHARE: u64 = 4;
/// ...but no further.
pub(super) const WAIT_MS_MAX: u64 = 30_000;
/// How often a server may ask for the report at once. An honest one does after a loss or a restart, a liar always.
const HURRIES_MAX: u8 = 2;
/// The counter follows the clock in steps this long, so that it goes on rising after a reboot.
const COUNTER_MS: u64 = 10;
/// How long a route has to itself once the cutoff has passed, and nothing is left to hurry for.
const HEAD_START_LATE_MS: u64 = 5_000;

/// The lowest counter that a request about `interval` should carry at `now`.
pub fn counter_at(schedule: &Schedule, interval: Interval, now: UnixMs) -> u32 {
    ExchangeTimes::new(schedule, interval, now).counter(now)
}

/// How long a route has to itself before the next one starts: an even share of the time that is left to the cutoff.
pub fn head_start_ms(cutoff: UnixMs, now: UnixMs, routes_left: usize) -> u64 {
    cutoff.checked_sub(now).map_or(HEAD_START_LATE_MS, |left| left / routes_left.max(1) as u64)
}

/// The times of one exchange.
#[derive(Clone, Copy, Debug)]
pub(super) struct ExchangeTimes {
    pub began: UnixMs,
    pub opening: UnixMs,
    pub cutoff: UnixMs,
}

impl ExchangeTimes {
    pub fn new(schedule: &Schedule, interval: Interval, now: UnixMs) -> Self {
        Self { began: now, opening: schedule.opening(interval), cutoff: schedule.cutoff(interval) }
    }

    /// How long to wait for an answer, after so many silences in a row.
    ///
    /// It is stretched at random to as much as twice its length, so that meters that sent together do not resend
    /// together. Near the cutoff it is stretched by a half at most, to leave room for more tries.
    pub fn timeout_ms(&self, now: UnixMs, silences: u8, jitter_seed: u32) -> u64 {
        let longest = match self.cutoff.checked_sub(now) {
            Some(left) => (left / TRIES_LEFT_MIN).max(TIMEOUT_MS_MIN),
            None => TIMEOUT_MS_MAX_LATE,
        };
        let timeout = (TIMEOUT_MS << silences.min(8)).min(longest);
        timeout + jitter(timeout.min(longest / 2), jitter_seed)
    }

    /// Never 0, which is for uploads.
    fn counter(&self, now: UnixMs) -> u32 {
        (now.saturating_sub(self.opening) / COUNTER_MS + 1).try_into().unwrap_or(u32::MAX)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Timer {
    pub due: UnixMs,
    /// That of the last request. Its low 16 bits are the message id.
    pub counter: u32,
    /// How many requests in a row have had no answer, and the counter of the first.
    unanswered: u8,
    oldest_counter: u32,
    hurries: u8,
}

impl Timer {
    pub fn new(due: UnixMs) -> Self {
        Self { due, ..Self::default() }
    }

    /// Notes a request. `jitter_seed` differs between meters, and is stirred for each use.
    pub fn sent(&mut self, now: UnixMs, times: &ExchangeTimes, jitter_seed: u32) {
        self.counter = self.counter.saturating_add(1).max(times.counter(now));
        if self.unanswered == 0 {
            self.oldest_counter = self.counter;
        }
        self.due = now.saturating_add(times.timeout_ms(now, self.unanswered, jitter_seed ^ self.counter));
        self.unanswered = self.unanswered.saturating_add(1);
    }

    /// The counter of the unanswered request that has this message id. On a slow link it may not be the last.
    pub fn request(&self, message_id: u16) -> Option<u32> {
        let counter = self.counter.checked_sub((self.counter as u16).wrapping_sub(message_id).into())?;
        (self.unanswered > 0 && counter >= self.oldest_counter).then_some(counter)
    }

    /// Notes a notice. It answers every request so far, so a copy of it cannot put the next one off.
    pub fn answered(&mut self, now: UnixMs, wait_ms: u16, times: &ExchangeTimes, jitter_seed: u32) {
        self.unanswered = 0;
        let mut least = now.saturating_sub(times.began) / WAIT_SHARE;
        if wait_ms == 0 && self.hurries < HURRIES_MAX {
            (self.hurries, least) = (self.hurries + 1, 0);
        } else if now < times.cutoff {
            least = least.min(WAIT_MS_MAX_EARLY);
        }
        let wait = u64::from(wait_ms).max(least).clamp(WAIT_MS_MIN, WAIT_MS_MAX);
        self.due = now.saturating_add(wait + jitter(wait / 8, jitter_seed ^ self.counter));
    }
}

/// A time of up to `most`, as the jitter_seed fall.
pub(super) fn jitter(most: u64, jitter_seed: u32) -> u64 {
    most.saturating_mul(jitter_seed.wrapping_mul(0x9e37_79b9).into()) >> u32::BITS
}

/// Bits of a report's id, which is as good as random.
pub(super) fn jitter_seed(id: &Hash, server: usize) -> u32 {
    u32::from_le_bytes(core::array::from_fn(|index| id.0[(3 * server + index) % id.0.len()]))
}
