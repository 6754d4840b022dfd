//! Puts the threads that read uploads ahead of the rest of the machine, for the last seconds before each cutoff.
//!
//! The kernel stamps a datagram, but an upload has arrived only when it has been read. On a machine that is short of
//! cores it could lie in its socket past the cutoff. Those threads cannot always be ahead, since a gateway can keep them
//! busy, and would then starve the rounds. This way a flood costs a round these seconds at most, and none after the cutoff.

use crate::runtime::Context;
use crate::worker::Worker;
use gridsum_http::Precedence;
use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;
use std::sync::Arc;
use std::time::Duration;

/// Time to empty the sockets. It is also the margin that the promises give a reading.
const LEAD_MS_MAX: u64 = 3_000;
/// With a short timetable, they are ahead for at most one part in this many of it.
const LEAD_SHARE: u64 = 4;
const PERIOD: Duration = Duration::from_millis(50);

/// Starts a thread that lasts as long as the worker.
pub(crate) fn start(worker: &Arc<Worker<Context>>, precedence: Precedence) -> std::io::Result<()> {
    let worker = Arc::downgrade(worker);
    let work = move || {
        // This thread must itself be on time.
        crate::cores::be_nice(-10);
        let mut was_ahead = false;
        while let Some(worker) = worker.upgrade() {
            let (now, membership) = (worker.now(), &worker.membership);
            let committee = membership.committee_at(membership.last_opened(now).unwrap_or(0));
            let is_ahead = is_cutoff_near(committee.schedule(), now);
            if std::mem::replace(&mut was_ahead, is_ahead) != is_ahead {
                precedence.set(is_ahead);
            }
            drop(worker);
            std::thread::sleep(PERIOD);
        }
    };
    std::thread::Builder::new().name("last-seconds".into()).spawn(work).map(drop)
}

fn is_cutoff_near(schedule: &Schedule, now: UnixMs) -> bool {
    let passed = schedule.last_closed(now.saturating_sub(schedule.cutoff_ms));
    let left_ms = schedule.cutoff(passed.map_or(0, |last| last + 1)).saturating_sub(now);
    left_ms <= LEAD_MS_MAX.min(schedule.cutoff_ms.min(schedule.interval_ms) / LEAD_SHARE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uploads_come_first_only_in_the_last_seconds_before_a_cutoff() {
        for (interval_ms, cutoff_ms, lead_ms) in
            [(900_000, 60_000, 3_000), (12_000, 8_000, 2_000), (2_000, 15_000, 500)]
        {
            let schedule = Schedule::new(1_000_000, interval_ms, cutoff_ms);
            for cutoff in [0, 1, 50].map(|interval| schedule.cutoff(interval)) {
                let times = [cutoff - lead_ms - 1, cutoff - lead_ms, cutoff - 1, cutoff];
                assert_eq!(times.map(|now| is_cutoff_near(&schedule, now)), [false, true, true, false]);
            }
        }
    }
}
