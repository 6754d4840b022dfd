//! Finds the moment to open a slow dongle's input anew: just after a telegram, whole or not. Otherwise the telegram
//! after one that was cut short would be taken to have [waited](crate::daemon::backlog::TelegramBacklog).

use std::io::{self, ErrorKind, Read};
use std::time::{Duration, Instant};

/// The error that reading gives at that moment.
pub(crate) const LULL: ErrorKind = ErrorKind::StaleNetworkFileHandle;
/// Data that was waited for so long is a slow dongle's.
const SLOW_WAIT_MIN: Duration = Duration::from_secs(12);

/// An input that ends with [`LULL`] after a slow dongle's telegram.
pub(crate) struct UntilLull<F> {
    read_within: F,
    /// How long the next read may wait.
    patience: Duration,
    /// So much silence shows that a slow dongle's telegram is over.
    lull: Duration,
    slow_wait_min: Duration,
}

impl<F: FnMut(&mut [u8], Duration) -> io::Result<usize>> UntilLull<F> {
    /// `read_within` reads with a timeout.
    pub fn new(silence_max: Duration, lull: Duration, read_within: F) -> Self {
        Self { read_within, patience: silence_max, lull, slow_wait_min: SLOW_WAIT_MIN }
    }

    #[cfg(test)]
    pub fn taken_for_slow(self) -> Self {
        Self { slow_wait_min: Duration::ZERO, ..self }
    }
}

impl<F: FnMut(&mut [u8], Duration) -> io::Result<usize>> Read for UntilLull<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let began = Instant::now();
        let count = (self.read_within)(buffer, self.patience).map_err(|error| {
            if is_timeout(&error) && self.patience == self.lull { LULL.into() } else { error }
        })?;
        if began.elapsed() >= self.slow_wait_min {
            self.patience = self.lull;
        }
        Ok(count)
    }
}

pub(crate) fn is_timeout(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut)
}
