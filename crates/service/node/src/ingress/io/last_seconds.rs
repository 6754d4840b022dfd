//! Sees to it that an upload which lies in its socket at the cutoff is not late for that.
//!
//! The kernel stamps a datagram, but not an upload. So just after each cutoff, and now and then in between, this gives
//! the server a stamp as a mark. An upload comes with the last one from before it reached the machine, and admission
//! stays open for as long as any socket still holds that.
//!
//! It also puts the threads that read uploads ahead of the rest of the machine, for the last seconds before each
//! cutoff, so that little is left unread. They cannot always be ahead, since a gateway can keep them
//! busy, and would then starve the rounds. This way a flood costs a round these seconds at most, and none after the cutoff.

use crate::ingress::Stamp;
use crate::worker::Worker;
use crate::worker::runtime::Context;
use gridsum_http::{Mark, Marks, Precedence};
use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;
use std::sync::Arc;
use std::time::Duration;

/// Time to empty the sockets. It is also the margin that the promises give a reading.
const LEAD_MS_MAX: u64 = 3_000;
/// With a short timetable, they are ahead for at most one part in this many of it.
const LEAD_SHARE: u64 = 4;
const PERIOD_MS: u64 = 50;
/// How often a mark is set between cutoffs. A worker whose clock is slow takes the cutoff from its peers, and then ends
/// admission at the next mark. A connection has twelve marks in which to be read.
const MARK_PERIOD_MS: u64 = 250;

/// Starts a thread that lasts as long as the worker.
pub(crate) fn start(
    worker: &Arc<Worker<Context>>,
    precedence: Precedence,
    marks: Marks,
) -> std::io::Result<()> {
    let worker = Arc::downgrade(worker);
    let work = move || {
        // This thread must itself be on time.
        crate::worker::cores::be_nice(-10);
        let (mut was_ahead, mut marked_ms) = (false, 0);
        while let Some(worker) = worker.upgrade() {
            let (now, membership) = (worker.now(), &worker.membership);
            let committee = membership.committee_at(membership.last_opened(now).unwrap_or(0));
            let is_ahead = is_cutoff_near(committee.schedule(), now);
            if std::mem::replace(&mut was_ahead, is_ahead) != is_ahead {
                precedence.set(is_ahead);
            }
            let schedule = committee.schedule();
            // The interval before may have another committee, and so another cutoff.
            let cutoff_after = |time| {
                let before =
                    membership.committee_at(membership.last_opened(now).unwrap_or(0).saturating_sub(1));
                next_cutoff(schedule, time).min(next_cutoff(before.schedule(), time))
            };
            if now.abs_diff(marked_ms) >= MARK_PERIOD_MS || now > cutoff_after(marked_ms) {
                marked_ms = now;
                marks.set(Arc::new(worker.ingress.stamp()));
            }
            let pause_ms = PERIOD_MS.min((cutoff_after(marked_ms) + 1).saturating_sub(worker.now()));
            drop(worker);
            std::thread::sleep(Duration::from_millis(pause_ms));
        }
    };
    std::thread::Builder::new().name("last-seconds".into()).spawn(work).map(drop)
}

/// Has uploads stamped with the time at which the kernel knows them to have come, if that is after their mark.
pub(crate) fn date_marks(worker: &Arc<Worker<Context>>, marks: &Marks) {
    let worker = Arc::downgrade(worker);
    marks.date_with(move |earlier, came| {
        let mut stamp = worker.upgrade()?.ingress.stamp();
        stamp.advance(stamp.time().saturating_sub(came.elapsed().as_millis() as u64 + 1));
        (stamp.time() > earlier.downcast_ref::<Stamp>()?.time()).then(|| Arc::new(stamp) as Mark)
    });
}

/// The first cutoff that has not passed at this time.
fn next_cutoff(schedule: &Schedule, time: UnixMs) -> UnixMs {
    let passed = schedule.last_closed(time.saturating_sub(schedule.cutoff_ms + 1));
    schedule.cutoff(passed.map_or(0, |last| last + 1))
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
