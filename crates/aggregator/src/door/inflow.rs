//! Whether reports are still arriving, and how far behind their senders.
//!
//! Only a meter's first signed report counts, and it takes many, so neither junk nor a few meters look like traffic.

use gridsum_protocol::UnixMs;

/// Traffic is a lull while less than one in this many meters is heard from.
const CROWD_SHARE: usize = 2000;
/// The lag is an average over about the last one in this many meters.
const LAG_SHARE: usize = 50;
/// Both take at least this many meters, however small the roster.
const CROWD_MIN: usize = 16;
/// Senders state their own times, so this limits what a lie can do.
pub(super) const LAG_MS_MAX: u64 = 10_000;

#[derive(Default)]
pub(crate) struct Inflow {
    meters: usize,
    /// Meters heard from, at the door or through a peer. These keep the door open.
    heard: Stream,
    /// Reports timed at the door. These show whether this node's own link is full.
    direct: Stream,
    /// How long those have lately taken to come.
    lag_ms: f64,
}

/// A count, and when it last grew by a crowd.
#[derive(Default)]
struct Stream {
    count: usize,
    crowd_at: UnixMs,
    since_crowd: usize,
}

impl Inflow {
    pub fn new(meters: usize) -> Self {
        Self { meters, ..Self::default() }
    }

    /// How many meters have been heard from.
    pub fn heard(&self) -> usize {
        self.heard.count
    }

    /// Notes a meter's first signed report. One from a peer counts too: this node's own links may be starved.
    pub fn note_meter(&mut self, now: UnixMs) {
        self.heard.add(now, self.one_in(CROWD_SHARE));
    }

    /// Notes such a report that came to the door, and how long it was on its way.
    pub fn note_arrival(&mut self, now: UnixMs, lag_ms: u64) {
        self.note_lag(now, lag_ms);
        self.note_meter(now);
    }

    /// Notes a report that came to the door when it was no longer needed.
    ///
    /// A node that fetches faster than its own link delivers sees nothing else there, and would never learn that it
    /// is behind. Anyone can send copies, so they count only while most meters have come through peers.
    pub fn note_copy(&mut self, now: UnixMs, lag_ms: u64) {
        if 2 * self.direct.count < self.heard.count {
            self.note_lag(now, lag_ms);
            self.heard.crowd_at = self.heard.crowd_at.max(self.direct.crowd_at);
        }
    }

    /// Notes that uploads are being kept waiting, so that their absence is no lull.
    pub fn note_queue(&mut self, now: UnixMs) {
        (self.heard.crowd_at, self.heard.since_crowd) = (now, 0);
        self.direct.crowd_at = now;
    }

    /// How far reports are behind their senders, if that is more than `least_ms` and they are still pouring in.
    ///
    /// This ends sooner than a stall does, so that peers are asked for what is missing before the door shuts.
    pub fn behind_ms(&self, now: UnixMs, least_ms: u64) -> Option<u64> {
        let lag_ms = self.lag_ms as u64;
        let pause_ms = self.stall_ms().saturating_sub(lag_ms / 2).max(least_ms);
        (lag_ms > least_ms && now < self.direct.crowd_at + pause_ms).then_some(lag_ms)
    }

    /// From when, unless another crowd comes, the pause is too long to be a stall.
    pub(super) fn quiet_from(&self) -> UnixMs {
        self.heard.crowd_at + self.stall_ms()
    }

    /// What part of all meters this many are.
    pub(super) fn share(&self, meters: usize) -> f64 {
        meters as f64 / self.meters.max(1) as f64
    }

    /// A full link delivers in fits and starts. The further behind it is, and the more meters are missing, the
    /// longer a pause must be to mean that nothing more is coming.
    fn stall_ms(&self) -> u64 {
        let missing = 1.0 - self.share(self.heard.count);
        ((self.lag_ms * (0.5 + 4.0 * missing)) as u64).min(LAG_MS_MAX)
    }

    fn note_lag(&mut self, now: UnixMs, lag_ms: u64) {
        let weight = self.one_in(LAG_SHARE).min(self.heard.count + 1) as f64;
        self.lag_ms += (lag_ms.min(LAG_MS_MAX) as f64 - self.lag_ms) / weight;
        self.direct.add(now, self.one_in(CROWD_SHARE));
    }

    fn one_in(&self, many: usize) -> usize {
        (self.meters / many).max(CROWD_MIN)
    }
}

impl Stream {
    fn add(&mut self, now: UnixMs, crowd: usize) {
        self.count += 1;
        self.since_crowd += 1;
        if self.since_crowd == crowd {
            (self.crowd_at, self.since_crowd) = (now, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_stays_behind_through_a_stall_only_while_many_meters_are_missing() {
        for (heard, pause_ms) in [(50_000, 5_000), (95_000, 2_000), (99_500, 1_000)] {
            let mut inflow = Inflow::new(100_000);
            (0..heard).for_each(|_| inflow.note_arrival(0, LAG_MS_MAX));
            assert_eq!(inflow.behind_ms(pause_ms - 20, 1_000), Some(LAG_MS_MAX));
            // Or a node that has to fetch everything would stop after each reply.
            (0..100).for_each(|_| inflow.note_meter(pause_ms));
            assert_eq!(inflow.behind_ms(pause_ms + 20, 1_000), None);
        }
    }
}
