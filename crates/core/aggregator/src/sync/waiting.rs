//! A peer's batches that cannot be followed yet: they lack ids, or come after one that does.

use crate::lanes::{CompactBatch, Reconstruction};
use crate::message::RUN_BATCHES_MAX;
use crate::{Handled, Misbehaviour, Uptime, ensure};
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Batch, Entry};
use std::collections::BTreeMap;

/// What one peer may have waiting as it came: in compact form, a whole lane of two million meters.
const UNREAD_BYTES_MAX: usize = 16 << 20;
/// Keeps tiny batches from being free.
const OVERHEAD_BYTES: usize = 512;
/// Guesses take seven times the room, so there are few: 9 MB, or two seconds of a lane at full speed.
const GUESSED_ENTRIES_MAX: usize = 1 << 18;

/// Batches are known by how many precede them in their lane. They are read in order, and so become guesses.
#[derive(Default)]
pub(crate) struct Waiting {
    unread: BTreeMap<u32, Unread>,
    unread_bytes: usize,
    /// Each with when it was made.
    guesses: BTreeMap<u32, (Reconstruction, Uptime)>,
    /// When one was last handed on. Ids come in order, so the next are late only counting from then.
    moved_at: Uptime,
}

/// A batch as it came.
pub(crate) enum Unread {
    Compact(CompactBatch),
    Whole(Batch),
}

/// Why a lane's next batch is not at hand.
pub(crate) enum Delay {
    /// It has not come.
    Missing,
    /// It has come, and has not been read yet.
    Unread,
    /// Its ids have been awaited since this time.
    Asked(Uptime),
}

impl Waiting {
    /// Keeps a batch if there is room. One that is turned away will be pulled.
    pub fn add(&mut self, batch: Unread) -> Handled {
        ensure(self.unread_bytes + batch.bytes() <= UNREAD_BYTES_MAX, Misbehaviour::Overflow)?;
        self.unread_bytes += batch.bytes();
        let replaced = self.unread.insert(batch.after(), batch);
        self.unread_bytes -= replaced.map_or(0, |batch| batch.bytes());
        Ok(())
    }

    /// The batch to read now, if there is room for its guess. The lane has `followed` batches.
    pub fn next_unread(&self, followed: u32) -> Option<&Unread> {
        let (after, batch) = self.unread.first_key_value()?;
        let earlier = self.guesses.values().map(|(guess, _)| guess.batch.body.entries());
        // A batch that fills a hole must get in, or those behind it would keep it out for ever.
        let has_room = || earlier.sum::<usize>() + BATCH_ENTRIES_MAX <= GUESSED_ENTRIES_MAX;
        let lead = after.checked_sub(followed)? as usize;
        (lead == 0 || (lead < RUN_BATCHES_MAX && has_room())).then_some(batch)
    }

    /// Replaces that batch with the guess at it, or with nothing if it makes no sense.
    pub fn mark_read(&mut self, now: Uptime, guess: Option<Reconstruction>) {
        if let Some((after, guess)) = self.pop_unread().zip(guess) {
            self.guesses.insert(after, (guess, now));
        }
    }

    pub fn guess_mut(&mut self, after: u32) -> Option<&mut Reconstruction> {
        self.guesses.get_mut(&after).map(|(guess, _)| guess)
    }

    /// Drops what the lane has got past, and gives up its next batch if that has no gaps.
    pub fn take(&mut self, now: Uptime, followed: u32) -> Option<Batch> {
        while self.unread.range(..followed).next().is_some() {
            self.pop_unread();
        }
        self.guesses.extract_if(..followed, |_, _| true).for_each(drop);
        self.guess_mut(followed).filter(|guess| guess.gaps.is_empty())?;
        self.moved_at = now;
        self.guesses.remove(&followed).map(|(guess, _)| guess.batch)
    }

    pub fn delay(&self, followed: u32) -> Delay {
        match self.guesses.get(&followed) {
            Some(&(_, since)) => Delay::Asked(since.max(self.moved_at)),
            None if self.unread.contains_key(&followed) => Delay::Unread,
            None => Delay::Missing,
        }
    }

    fn pop_unread(&mut self) -> Option<u32> {
        let (after, batch) = self.unread.pop_first()?;
        self.unread_bytes -= batch.bytes();
        Some(after)
    }
}

impl Unread {
    fn after(&self) -> u32 {
        match self {
            Self::Compact(compact) => compact.previous.batches,
            Self::Whole(batch) => batch.previous.batches,
        }
    }

    fn bytes(&self) -> usize {
        let body = match self {
            Self::Compact(CompactBatch { passes, parities, fails, .. }) => {
                size_of_val(&passes[..]) + size_of_val(&parities[..]) + size_of_val(&fails[..])
            }
            Self::Whole(batch) => batch.body.entries() * size_of::<Entry>(),
        };
        OVERHEAD_BYTES + body
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::Operator;
    use gridsum_protocol::keys::Signature;
    use gridsum_protocol::lane::{Body, Head};

    fn whole(after: u32, entries: usize) -> Unread {
        let passes = vec![Entry { slot: 0, id: Default::default() }; entries];
        let (previous, signature) = (Head { batches: after, ..Head::default() }, Signature([0; 64]));
        let body = Body::Judged { passes, fails: Vec::new() };
        Unread::Whole(Batch { author: Operator(1), previous, body, signature })
    }

    #[test]
    fn unread_batches_have_a_limit_and_give_their_room_back() {
        for (entries, kept) in [(0, 32_768), (BATCH_ENTRIES_MAX, 56)] {
            let mut waiting = Waiting::default();
            let added = (1..2 * kept).flat_map(|after| [after, 1]).map(|it| waiting.add(whole(it, entries)));
            assert_eq!(added.collect::<Vec<_>>().pop(), Some(Err(Misbehaviour::Overflow)));
            assert_eq!(waiting.unread.len(), kept as usize);
            assert!(waiting.take(Uptime(0), u32::MAX).is_none());
            assert_eq!((waiting.unread.len(), waiting.unread_bytes), (0, 0));
        }
    }
}
