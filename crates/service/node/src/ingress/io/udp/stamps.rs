//! Turns the kernel's stamps on datagrams into times of the monotonic clock.
//!
//! The kernel stamps only by the wall clock, which may be stepped while a datagram waits. Its stamp is then by the clock as it
//! was when the socket was last empty, or as it is now. It came since that moment, which mostly leaves one of the two. If both
//! fit it gets the earlier, so that no step makes a report late.

use gridsum_os::udp::{Datagram, Receiver, Socket};
use std::io;

/// Each clock and each stamp is rounded to a millisecond.
const ROUNDING_MS: u64 = 3;

/// Both clocks at one moment.
#[derive(Clone, Copy)]
struct Clocks {
    wall_ms: u64,
    monotonic_ms: u64,
}

impl Clocks {
    fn read() -> Self {
        Self { wall_ms: gridsum_os::clock::wall_ms(), monotonic_ms: gridsum_os::clock::monotonic_ms() }
    }

    /// The monotonic time of a stamp that was made between `empty` and now.
    fn date(self, stamp_ms: u64, empty: Self) -> u64 {
        let [before, after] = [empty, self].map(|it| (stamp_ms + it.monotonic_ms).saturating_sub(it.wall_ms));
        let fitting = [before, after].into_iter().filter(|ms| ms + ROUNDING_MS >= empty.monotonic_ms);
        fitting.min().unwrap_or(after).min(self.monotonic_ms)
    }
}

/// A socket's reader, whose datagrams' times are those of [`gridsum_os::clock::monotonic_ms`].
pub(super) struct SteadyReceiver {
    receiver: Receiver,
    /// When the socket was last known to be empty.
    empty: Clocks,
}

impl SteadyReceiver {
    /// For a socket that has just been bound.
    pub fn new(socket: &Socket) -> Self {
        Self { receiver: Receiver::new(socket), empty: Clocks::read() }
    }

    /// Takes a batch, and says whether that has emptied the socket.
    pub fn read(&mut self) -> io::Result<(bool, impl ExactSizeIterator<Item = Datagram<'_>>)> {
        let (began, empty) = (Clocks::read(), self.empty);
        let (batch, now) = (self.receiver.read()?, Clocks::read());
        if batch.drained() {
            self.empty = began;
        }
        Ok((
            batch.drained(),
            batch.map(move |it| Datagram { arrived_ms: now.date(it.arrived_ms, empty), ..it }),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The socket was empty at second 100, and is read at 130. The wall clock, a day ahead of the other, is stepped at 110.
    #[test]
    fn a_step_of_the_wall_clock_makes_no_waiting_datagram_later_than_it_was() {
        let dates_s = |step_s: i64| {
            let wall_ms =
                |s: u64| (86_400 + s).saturating_add_signed(if s < 110 { 0 } else { step_s }) * 1000;
            let clocks = |s| Clocks { wall_ms: wall_ms(s), monotonic_ms: s * 1000 };
            [105, 125].map(|s| clocks(130).date(wall_ms(s), clocks(100)) / 1000)
        };
        assert_eq!([0, -3_600, 3_600].map(dates_s), [[105, 125]; 3]);
        assert_eq!([-20, 4].map(dates_s), [[105, 105], [101, 125]]);
    }
}
