//! A memory of joined signatures that have verified, for a process that plays many meters.
//!
//! All the members of a group get the same signatures. Each still checks its own path to the group's root.

use crate::Hash;
use std::fmt;
use std::sync::Mutex;

/// Each digest has one place, from which a later one may push it out.
pub(super) struct Verified(Box<[Mutex<Option<Hash>>]>);

impl Verified {
    pub fn new(places: usize) -> Self {
        Self(std::iter::repeat_with(Mutex::default).take(places.max(1)).collect())
    }

    /// Runs `check`, unless it has held for this digest. It never waits for another thread, which may be without a core.
    pub fn holds(&self, digest: Hash, check: impl FnOnce() -> bool) -> bool {
        let place = &self.0[u32::from_le_bytes(digest.0.as_chunks().0[0]) as usize % self.0.len()];
        if place.try_lock().is_ok_and(|known| *known == Some(digest)) {
            return true;
        }
        let holds = check();
        if holds && let Ok(mut known) = place.try_lock() {
            *known = Some(digest);
        }
        holds
    }
}

impl fmt::Debug for Verified {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Verified").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_check_that_held_is_spared_and_only_for_its_own_digest() {
        let (verified, good, bad) = (Verified::new(1), Hash([1; 32]), Hash::default());
        assert!(!verified.holds(bad, || false) && !verified.holds(bad, || false));
        assert!(verified.holds(good, || true));
        assert!(!verified.holds(bad, || false));
        assert!(verified.holds(good, || unreachable!()));
    }
}
