//! When to send the next datagram to one server.

use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;

/// CoAP's `ACK_TIMEOUT`. It doubles with each silence, and is stretched by up to a half at random.
const TIMEOUT_MS: u64 = 2_000;
/// Before the cutoff a server that comes back must hear from every meter soon. Afterwards nothing is urgent.
const TIMEOUT_MS_MAX_EARLY: u64 = 4_000;
const TIMEOUT_MS_MAX_LATE: u64 = 16_000;
/// Whatever a server says, polls are this far apart...
const WAIT_MS_MIN: u64 = 300;
/// ...and one part in this many of the time waited so far, so a stalled committee does not drain a battery...
const WAIT_SHARE: u64 = 4;
/// ...but no further.
const WAIT_MS_MAX: u64 = 30_000;
/// The counter follows the clock in steps this long, so that it goes on rising after a reboot.
const COUNTER_MS: u64 = 10;

/// The times of one exchange.
#[derive(Clone, Copy, Debug)]
pub(super) struct Times {
    pub began: UnixMs,
    pub opening: UnixMs,
    pub cutoff: UnixMs,
}

impl Times {
    pub fn new(schedule: &Schedule, interval: u64, now: UnixMs) -> Self {
        Self { began: now, opening: schedule.opening(interval), cutoff: schedule.cutoff(interval) }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Timer {
    pub due: UnixMs,
    /// That of the last request.
    pub counter: u32,
    /// How many requests in a row have had no answer.
    pub unanswered: u8,
}

impl Timer {
    /// Notes a request. `dice` differs between meters, and is stirred for each use.
    pub fn sent(&mut self, now: UnixMs, times: &Times, dice: u32) {
        let by_clock = (now.saturating_sub(times.opening) / COUNTER_MS).try_into().unwrap_or(u32::MAX);
        self.counter = self.counter.saturating_add(1).max(by_clock);
        let longest = if now < times.cutoff { TIMEOUT_MS_MAX_EARLY } else { TIMEOUT_MS_MAX_LATE };
        let timeout = (TIMEOUT_MS << self.unanswered.min(8)).min(longest);
        self.due = now.saturating_add(timeout + self.jitter(timeout / 2, dice));
        self.unanswered = self.unanswered.saturating_add(1);
    }

    /// Notes a notice. Only the first for a request counts, or repeating one would put the next off for ever.
    pub fn answered(&mut self, now: UnixMs, wait_ms: u16, times: &Times, dice: u32) -> bool {
        if std::mem::take(&mut self.unanswered) == 0 {
            return false;
        }
        let least = if wait_ms == 0 { 0 } else { now.saturating_sub(times.began) / WAIT_SHARE };
        let wait = u64::from(wait_ms).max(least).clamp(WAIT_MS_MIN, WAIT_MS_MAX);
        self.due = now.saturating_add(wait + self.jitter(wait / 8, dice));
        true
    }

    fn jitter(&self, most: u64, dice: u32) -> u64 {
        (most * u64::from((dice ^ self.counter).wrapping_mul(0x9e37_79b9))) >> u32::BITS
    }
}

/// Bits of a report's id, which is as good as random.
pub(super) fn dice(id: &gridsum_protocol::Hash, server: usize) -> u32 {
    u32::from_le_bytes(std::array::from_fn(|index| id.0[(3 * server + index) % id.0.len()]))
}
