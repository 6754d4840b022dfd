//! Fills the memory of the last honest operator, if its disk hangs for some seconds.
//!
//! Each short request draws a reply, which waits for the disk until the round must wait too. The long ones then stay in its
//! queue. They are lists of empty lists, which take 4 bytes each on the link and 24 in memory.

use super::Attack;
use crate::plot::Plot;
use gridsum_aggregator::message::{MESSAGE_BYTES_MAX, Message};
use gridsum_node::net::Envelope;

const SHORT_PER_TICK: usize = 160;

pub(super) struct Bloat;

impl Attack for Bloat {
    fn tick(&mut self, plot: &mut Plot) {
        let Some((interval, victim)) = plot.interval().zip(plot.honest().last().copied()) else { return };
        let request = |lists| {
            Envelope::Round(
                interval,
                Message::WantIds { request: 0, after: 0, gaps: vec![Vec::new(); lists] },
            )
        };
        if plot.me == plot.liars()[0] {
            (0..SHORT_PER_TICK).for_each(|_| plot.lie(victim, &request(0)));
        } else {
            plot.lie(victim, &request(MESSAGE_BYTES_MAX / 4 - 100));
        }
    }
}
