//! How long to wait before asking an operator again.

use core::time::Duration;

/// Waits that double up to a ceiling, each spread widely so that a fleet does not come back as one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    failures: u32,
}

impl Backoff {
    const FIRST: Duration = Duration::from_millis(200);
    /// An operator that comes back hears from every waiting meter within this long.
    const LONGEST: Duration = Duration::from_secs(5);

    /// The next wait: between half of the current step and all of it, as `random` chooses.
    pub fn next(&mut self, random: u16) -> Duration {
        let step = Self::FIRST.saturating_mul(2u32.saturating_pow(self.failures)).min(Self::LONGEST);
        self.failures = self.failures.saturating_add(1);
        step / 2 + step / 2 * u32::from(random) / u32::from(u16::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_double_up_to_the_ceiling() {
        let waits = |random| {
            let mut backoff = Backoff::default();
            (0..100).map(|_| backoff.next(random).as_millis()).collect::<Vec<_>>()
        };
        assert_eq!(waits(u16::MAX)[..7], [200, 400, 800, 1600, 3200, 5000, 5000]);
        assert_eq!((waits(0)[0], waits(0)[99]), (100, 2500));
    }
}
