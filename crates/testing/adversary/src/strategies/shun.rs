//! Tells all honest operators but the first one lane, as long as a lane can be, and helps with nothing.
//!
//! The lane passes and fails an invented report for every meter, in as many batches as its followers will take
//! before the cutoff. It never forks, so their seals reach all of it. The shunned operator is needed for the vote,
//! and must trace it from them. When it asks the liar, it gets one reply just before each timeout.

use super::{Attack, Fate};
use crate::TICK_MS;
use crate::branch::Branch;
use crate::plot::Plot;
use gridsum_aggregator::Tuning;
use gridsum_aggregator::message::Message;
use gridsum_node::peers::Envelope;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Body, Head, Slot};
use gridsum_protocol::{Interval, Operator, UnixMs};
use std::collections::BTreeMap;
use std::ops::Range;

/// A little under the pace at which statuses let a lane be followed.
const BATCHES_PER_TICK: usize = 16;
/// How far a follower may be beyond its last status.
const LEAD_BATCHES: usize = 128;
/// The lane is complete this long before the cutoff.
const SPARE_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct Shun {
    /// How many batches the furthest follower has, in each interval whose lane still grows.
    pub followed: BTreeMap<Interval, u32>,
    next_reply: UnixMs,
}

impl Attack for Shun {
    fn tick(&mut self, plot: &mut Plot) {
        self.followed.retain(|&interval, _| plot.now < plot.seat.committee.schedule().cutoff(interval));
        self.followed.iter().for_each(|(&interval, &followed)| grow(plot, interval, followed));
    }

    fn retell(&mut self, _: &mut Plot, _: Interval, _: Operator, _: Body) -> Vec<Body> {
        Vec::new()
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        match envelope {
            Envelope::Round(interval, Message::Status(status)) => {
                let (me, mut status) = (plot.me, status.clone());
                // A lane that was begun in earnest could not take a second judgement of its meters.
                if status.heads[me.index()] != Head::default() || !followers(plot).contains(&to) {
                    return Fate::Pass;
                }
                self.followed.entry(*interval).or_default();
                status.heads[me.index()] = lane(plot, *interval).head();
                Fate::Swap(Envelope::Round(*interval, Message::Status(status)))
            }
            Envelope::Round(_, Message::Run { batches, .. })
                if is_shunned(plot, to)
                    && plot.now >= self.next_reply
                    && batches.first().is_some_and(|form| form.place().0 == plot.me) =>
            {
                let delay_ms = Tuning::default().retry_ms * 3 / 8;
                self.next_reply = plot.now + delay_ms;
                Fate::Delay(delay_ms)
            }
            Envelope::Round(..) | Envelope::Engine(..) => Fate::Drop,
            Envelope::Archive(_) | Envelope::Amendment(_) | Envelope::Relay(_) | Envelope::Calendar(_) => {
                Fate::Pass
            }
        }
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        match envelope {
            Envelope::Round(interval, Message::Status(status)) if followers(plot).contains(&from) => {
                let batches = status.heads[plot.me.index()].batches;
                self.followed.entry(*interval).and_modify(|most| *most = batches.max(*most));
                plot.score.heard += u64::from(batches > 0);
                true
            }
            Envelope::Round(interval, Message::Pull { author, after, order }) if *author == plot.me => {
                let run = lane(plot, *interval).pulled(*after, *order);
                if let Some(run) = run.filter(|_| followers(plot).contains(&from)) {
                    plot.lie(from, &Envelope::Round(*interval, run));
                }
                false
            }
            _ => true,
        }
    }
}

/// Sends the next batches. They are as small as they can be if every entry is to be out in time.
fn grow(plot: &mut Plot, interval: Interval, followed: u32) {
    let (seat, head, entries_max) = (plot.seat.clone(), lane(plot, interval).head(), 2 * plot.meters());
    let (schedule, rest) = (seat.committee.schedule(), head.entries as usize..entries_max);
    let room_by = |time: UnixMs| {
        let age_ms = time.saturating_sub(schedule.opening(interval));
        // Every other interval tests whether followers keep to their limit, by ignoring it.
        let most = if interval.is_multiple_of(2) { Tuning::default().batches_max(age_ms) } else { u32::MAX };
        most.saturating_sub(head.batches) as usize
    };
    let end = schedule.cutoff(interval).saturating_sub(SPARE_MS);
    let ticks = end.saturating_sub(plot.now) / TICK_MS + 1;
    let batches = room_by(end).clamp(1, ticks as usize * BATCHES_PER_TICK);
    let size = rest.len().div_ceil(batches).clamp(1, BATCH_ENTRIES_MAX);
    let lead = head.batches.saturating_sub(followed) as usize;
    let room = LEAD_BATCHES.saturating_sub(lead).min(room_by(plot.now));
    for start in rest.step_by(size).take(room.min(BATCHES_PER_TICK)) {
        let body = inventions(plot, plot.me, start..entries_max.min(start + size));
        lane(plot, interval).push(&seat.scope(interval), body, &seat.secrets.signing);
    }
    show(plot, interval, head.batches);
}

/// Sends the followers all of the lane but its first `sent` batches.
pub(super) fn show(plot: &mut Plot, interval: Interval, mut sent: u32) {
    while let Some(run) = lane(plot, interval).run_after(sent).filter(|run| !run.is_empty()) {
        sent += run.len() as u32;
        let envelope = Envelope::Round(interval, Message::Batches(run));
        followers(plot).into_iter().for_each(|follower| plot.lie(follower, &envelope));
    }
}

/// Some of the lane's entries: for each meter in turn, a pass and a fail.
pub(super) fn inventions(plot: &Plot, author: Operator, positions: Range<usize>) -> Body {
    let every_other = |parity: usize| {
        let salt = u64::from(author.0) << 1 | parity as u64;
        let positions = positions.clone().filter(|position| position % 2 == parity);
        positions.map(|position| plot.phantom((position / 2) as Slot, salt)).collect()
    };
    Body::Attested { passes: every_other(0), fails: every_other(1) }
}

/// The scene keeps the lane, and so answers the shunned operator's traces.
pub(super) fn lane(plot: &mut Plot, interval: Interval) -> &mut Branch {
    if plot.scene(interval).hidden.is_empty() {
        let empty = (Branch::new(plot.me, Head::default()), plot.honest());
        plot.scene(interval).hidden.push(empty);
    }
    &mut plot.scene(interval).hidden[0].0
}

fn is_shunned(plot: &Plot, peer: Operator) -> bool {
    plot.honest().first() == Some(&peer)
}

pub(super) fn followers(plot: &Plot) -> Vec<Operator> {
    plot.honest().into_iter().skip(1).collect()
}
