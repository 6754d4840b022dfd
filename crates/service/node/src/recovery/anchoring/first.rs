//! The anchor that ran before the operator had a key, and so before any machine could serve.
//!
//! An anchor that no machine has used may be a spare's own. But every copy of the key folder names the same run of the
//! first one, so that may vouch for a blank machine. It is a permit which was given before any start. Hence no blank machine
//! passes for the first until some machine has used it up: `2f + 1` peers must note one that has another anchor.
//!
//! The permit also ends with the run. Only the process that has taken over its [`Post`] can show that, and no copy can.

use super::whole::{Sighting, Whole};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_anchor::{About, Client, Post, Read, StoreId, Topic};
use gridsum_protocol::{UnixMs, wire};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// For how long the note holds. Workers that are added later must not depend on a run that ended long ago.
const TERM_MS: u64 = 30 * 24 * 3_600_000;
const FORMAT: u8 = 2;
/// It lacks the post.
const FIRST_FORMAT: u8 = 1;

/// The key folder's note of one run of one anchor.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FirstAnchor {
    store: StoreId,
    run: u64,
    whole: Whole,
    post: Option<Post>,
}

impl FirstAnchor {
    /// What a damaged note counts as, since another copy of it may be sound.
    const UNKNOWN: Self = Self { store: [0; 16], run: 0, whole: Whole::NONE, post: None };

    /// For a simulator: the anchor that has just said this, to a machine with the same clock.
    pub fn of(about: About) -> Self {
        Self::seen(Sighting { asked: about.now_ms, about, answered: about.now_ms })
    }

    /// Asks the anchor until it answers promptly.
    pub(crate) async fn ask(client: &Client) -> Self {
        loop {
            let (_, seen) = Sighting::read(client, Topic::Machine, gridsum_os::clock::wall_ms).await;
            if seen.is_prompt() {
                return Self::seen(seen);
            }
        }
    }

    fn seen(seen: Sighting) -> Self {
        Self {
            store: seen.about.store,
            run: seen.about.run,
            whole: Whole::new(seen.answered, seen),
            post: seen.about.post,
        }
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
        Some(Self::decode(&bytes).unwrap_or(Self::UNKNOWN))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (bytes, _) = bytes
            .split_last_chunk::<{ blake3::OUT_LEN }>()
            .filter(|(bytes, sum)| blake3::hash(bytes) == **sum)?;
        match bytes.split_first()? {
            (&FORMAT, note) => wire::decode(note).ok(),
            (&FIRST_FORMAT, note) => wire::decode(&[note, &wire::encode(&None::<Post>)].concat()).ok(),
            _ => None,
        }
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

    /// Whether the noted run has ended, since another has its post. A machine that has lost time may be a clone.
    pub(super) fn has_ended(&self, seen: Sighting) -> bool {
        let later_ms = seen.about.post.zip(self.post).and_then(|(post, noted)| post.ms_after(noted));
        later_ms.filter(|_| seen.about.store == self.store && seen.about.run != self.run).is_some_and(
            |later_ms| {
                let about = About { up_ms: seen.about.up_ms.saturating_add(later_ms), ..seen.about };
                self.whole.has_answered(Sighting { about, ..seen }.start())
            },
        )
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
        let noted = About { store: [3; 16], run: 1, up_ms: 9_000, now_ms: 1_000_000, ..About::default() };
        let (note, about) = (FirstAnchor::of(noted), About { run: 2, up_ms: 9_500, ..noted });
        let is_noted =
            |about: About| note.is_noted(Sighting { asked: about.now_ms, about, answered: about.now_ms });
        assert_eq!([noted, about].map(is_noted), [true, false]);
    }

    #[test]
    fn only_a_later_run_at_the_same_post_on_a_machine_that_has_lost_no_time_ends_the_noted_one() {
        let post = |name, since_ms| Some(Post { name: [name; 16], since_ms });
        let noted = About { run: 1, up_ms: 9_000, post: post(1, 500), now_ms: 1_000_000, ..About::default() };
        let has_ended = |about: About| {
            FirstAnchor::of(noted).has_ended(Sighting { asked: about.now_ms, about, answered: about.now_ms })
        };
        let heir = About { run: 2, up_ms: 1_000, post: post(1, 20_500), now_ms: 1_012_000, ..noted };
        assert!(has_ended(heir));
        let (copy, resumed) = (About { post: post(2, 20_500), ..heir }, About { now_ms: 1_015_000, ..heir });
        assert_eq!([noted, copy, resumed, About { post: None, ..heir }].map(has_ended), [false; 4]);
    }

    #[test]
    fn a_note_of_the_first_format_is_read() {
        let bytes = wire::encode(&(FIRST_FORMAT, [3_u8; 16], 7_u64, 500_u64, [20_u64, 30]));
        let note = FirstAnchor::decode(&[&bytes[..], blake3::hash(&bytes).as_bytes()].concat()).unwrap();
        assert_eq!((note.store, note.run, note.whole.since, note.post), ([3; 16], 7, 500, None));
    }

    #[test]
    fn a_note_ends_with_its_term_and_a_damaged_one_holds_for_good_and_fits_no_anchor() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("operator.key");
        assert!(FirstAnchor::beside(&key).is_none());
        let about = About { store: [3; 16], run: 1, up_ms: 9_000, now_ms: 1_000_000, ..About::default() };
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
