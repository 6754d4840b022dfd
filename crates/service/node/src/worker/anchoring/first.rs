//! The anchor that ran before the operator had a key, and so before any machine could serve.
//!
//! An anchor that no machine has used may be a spare's own. But every copy of the key folder names the same run of the
//! first one, so that may vouch for a blank machine. It is a permit which was given before any start. Hence no blank machine
//! passes for the first until some machine has used it up: `2f + 1` peers must note one that has another anchor.

use super::whole::{Sighting, Whole};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_anchor::{About, Client, Read, StoreId, Topic};
use gridsum_protocol::{UnixMs, wire};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// For how long the note holds. Workers that are added later must not depend on a run that ended long ago.
const TERM_MS: u64 = 30 * 24 * 3_600_000;
const FORMAT: u8 = 1;

/// The key folder's note of one run of one anchor.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FirstAnchor {
    store: StoreId,
    run: u64,
    whole: Whole,
}

impl FirstAnchor {
    /// What a damaged note counts as, since another copy of it may be sound.
    const UNKNOWN: Self = Self { store: [0; 16], run: 0, whole: Whole::NONE };

    /// For a simulator: the anchor that has just said this, to a machine with the same clock.
    pub fn of(about: About) -> Self {
        Self::seen(Sighting { asked: about.now_ms, about, answered: about.now_ms })
    }

    /// Asks the anchor until it answers promptly.
    pub(crate) async fn ask(client: &Client) -> Self {
        loop {
            let (_, seen) = Sighting::read(client, Topic::Machine, gridsum_clock::wall_ms).await;
            if seen.is_prompt() {
                return Self::seen(seen);
            }
        }
    }

    fn seen(seen: Sighting) -> Self {
        Self { store: seen.about.store, run: seen.about.run, whole: Whole::new(seen.answered, seen) }
    }

    /// Where the note is kept.
    pub fn file_beside(operator_key: &Path) -> PathBuf {
        // The settings may name a link to the key.
        operator_key.canonicalize().unwrap_or_else(|_| operator_key.into()).with_file_name("anchor.first")
    }

    /// Reads that file, if there is one.
    pub(crate) fn beside(operator_key: &Path) -> Option<Self> {
        let bytes = match std::fs::read(Self::file_beside(operator_key)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            bytes => bytes.unwrap_or_default(),
        };
        let note = <(u8, Self)>::deserialize(&mut &bytes[..]).ok().map(|(_, note)| note);
        Some(note.filter(|it| it.encode() == bytes).unwrap_or(Self::UNKNOWN))
    }

    /// The file's bytes, which end with a checksum.
    pub fn encode(&self) -> Vec<u8> {
        let bytes = wire::encode(&(FORMAT, self));
        [&bytes[..], blake3::hash(&bytes).as_bytes()].concat()
    }

    pub(super) fn holds_at(&self, time: UnixMs) -> bool {
        time < self.whole.since.saturating_add(TERM_MS)
    }

    /// The run that has missed nothing, if this is the worker's cell in its store, and no machine has written it.
    ///
    /// The noted anchor may be a copy of one that runs on. That lacks any cell that was written since, but not an unwritten one.
    pub(super) fn unused(&self, read: &Read, seen: Sighting) -> Option<Whole> {
        (self.is_noted(seen) && read.cell.version == 0).then_some(self.whole)
    }

    fn is_noted(&self, seen: Sighting) -> bool {
        (seen.about.store, seen.about.run) == (self.store, self.run) && !self.whole.began_after(seen)
    }

    /// Whether a cell has gone on from this note without a break.
    pub(super) fn has_led_to(&self, about: About, whole: Whole) -> bool {
        about.store == self.store && whole.since == self.whole.since
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_started_half_a_second_apart_is_not_the_noted_run() {
        let noted = About { store: [3; 16], run: 1, up_ms: 9_000, now_ms: 1_000_000, was_damaged: false };
        let (note, about) = (FirstAnchor::of(noted), About { run: 2, up_ms: 9_500, ..noted });
        let is_noted =
            |about: About| note.is_noted(Sighting { asked: about.now_ms, about, answered: about.now_ms });
        assert_eq!([noted, about].map(is_noted), [true, false]);
    }

    #[test]
    fn a_note_ends_with_its_term_and_a_damaged_one_holds_for_good_and_fits_no_anchor() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("operator.key");
        assert!(FirstAnchor::beside(&key).is_none());
        let about = About { store: [3; 16], run: 1, up_ms: 9_000, now_ms: 1_000_000, was_damaged: false };
        let judge = |bytes: &[u8]| {
            std::fs::write(FirstAnchor::file_beside(&key), bytes).unwrap();
            let (note, end) = (FirstAnchor::beside(&key).unwrap(), about.now_ms + TERM_MS);
            [note.whole.has_answered(about.start(about.now_ms)), note.holds_at(end - 1), note.holds_at(end)]
        };
        let sound = FirstAnchor::of(about).encode();
        assert_eq!(judge(&sound), [true, true, false]);
        for at in 0..sound.len() {
            let mut rotten = sound.clone();
            rotten[at] ^= 1;
            assert_eq!([judge(&rotten), judge(&sound[..at])], [[false, true, true]; 2], "byte {at}");
        }
    }
}
