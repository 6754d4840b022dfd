//! What a worker's anchor holds of an interval, and whether a disk accounts for it.
//!
//! Nothing leaves a worker until the anchor holds all that it rests on, and the anchor takes a write only from a disk that
//! accounts for the one before. So all copies of a worker together say only what one that never forgot could have said.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::lane::Head;
use gridsum_protocol::{Hash, Operator, wire};
use std::collections::BTreeSet;

/// How many votes a cell names, those of the newest views. A view takes up to three, and most intervals a few views.
const VOTES_MAX: usize = 256;

/// Stands for the view of a vote that is demanded by its id alone.
const ANY_VIEW: u64 = u64::MAX - 1;

/// Stands for one of this worker's votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The engine's view.
    pub view: u64,
    /// The start of a hash of the vote.
    pub id: [u8; 8],
}

/// The content of an interval's cell.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchored {
    /// How many entries the write-ahead log has.
    pub entries: u64,
    /// The running hash of them all. A count alone would pass a clone's log that is as long.
    pub hash: Hash,
    /// The followed head of each lane. From these a worker that has lost its log can recover.
    pub heads: Vec<Head>,
    /// The newest votes, and any [demand](Self::demanding).
    pub votes: Vec<Vote>,
}

impl Vote {
    /// A demand has the form of a vote that no disk has, so a program that knows of none sits the interval out.
    fn as_demand(&self) -> Option<u64> {
        Some(u64::from_le_bytes(self.id)).filter(|entries| self.view == u64::MAX && *entries > 0)
    }
}

impl Anchored {
    /// The same cell, for which only a log of at least so many entries accounts, whatever the later ones are.
    pub fn demanding(mut self, entries: u64) -> Self {
        if entries > self.least_entries() {
            self.votes.retain(|vote| vote.as_demand().is_none());
            self.votes.push(Vote { view: u64::MAX, id: entries.to_le_bytes() });
        }
        self
    }

    /// The same cell, for which only a journal with this vote accounts, or one in which the vote is over.
    pub fn demanding_vote(mut self, id: [u8; 8]) -> Self {
        if self.votes.iter().all(|vote| vote.id != id) {
            self.votes.push(Vote { view: ANY_VIEW, id });
        }
        self
    }

    /// Whether it names any vote that a round has anchored.
    pub fn has_votes(&self) -> bool {
        self.cast().next().is_some()
    }

    /// Every vote that has left the worker, unless there were more than a cell names.
    pub fn all_votes(&self) -> Option<BTreeSet<Vote>> {
        Some(BTreeSet::from_iter(self.cast().copied())).filter(|votes| votes.len() < VOTES_MAX)
    }

    fn cast(&self) -> impl Iterator<Item = &Vote> {
        self.votes.iter().filter(|vote| vote.as_demand().is_none() && vote.view != ANY_VIEW)
    }

    fn least_entries(&self) -> u64 {
        self.votes.iter().filter_map(Vote::as_demand).fold(self.entries, u64::max)
    }
}

/// All that a worker's own disk shows of its part in an interval.
pub struct Remembered {
    /// The running hash before the log's first entry, and after each.
    hashes: Vec<Hash>,
    heads: Vec<Head>,
    votes: BTreeSet<Vote>,
    /// It will never vote in an earlier view, and need not remember how it did.
    first_live_view: u64,
}

/// An empty disk.
impl Default for Remembered {
    fn default() -> Self {
        Self { hashes: vec![Hash::default()], heads: Vec::new(), votes: BTreeSet::new(), first_live_view: 0 }
    }
}

impl Remembered {
    /// Adds the log's next entry, by its digest.
    pub fn note_entry(&mut self, digest: Hash) {
        self.hashes.push(wire::digest("gridsum/1 log", &(self.hashes.last(), digest)));
    }

    /// Notes how far the log has followed a lane. A batch that is merely held, off the followed branch, is no such head.
    pub fn note_head(&mut self, author: Operator, head: Head) {
        self.heads.resize(self.heads.len().max(author.index() + 1), Head::default());
        self.heads[author.index()] = head;
    }

    /// Adds a vote that is on the engine's journal, and returns whether it is new.
    pub fn note_vote(&mut self, vote: Vote) -> bool {
        self.votes.insert(vote)
    }

    /// Notes that the views before this one are over for good: the engine has pruned them, or the log has the decision.
    pub fn end_views_before(&mut self, view: u64) {
        self.first_live_view = self.first_live_view.max(view);
    }

    /// Whether the worker may go on from this cell. If so, the next one will name all of its votes too.
    pub fn take_over(&mut self, cell: &Anchored) -> bool {
        let has_log = cell.least_entries() < self.hashes.len() as u64
            && self.hashes[cell.entries as usize] == cell.hash;
        let has_votes = cell.cast().all(|vote| vote.view < self.first_live_view || self.votes.contains(vote));
        let mut demanded = cell.votes.iter().filter(|vote| vote.view == ANY_VIEW);
        let has_demanded =
            self.first_live_view > 0 || demanded.all(|vote| self.votes.iter().any(|own| own.id == vote.id));
        let accounts_for_it = has_log && has_votes && has_demanded;
        if accounts_for_it {
            self.votes.extend(cell.cast());
        }
        accounts_for_it
    }

    /// What the cell is to hold now.
    pub fn cell(&self) -> Anchored {
        let entries = self.hashes.len() - 1;
        let votes = self.votes.iter().skip(self.votes.len().saturating_sub(VOTES_MAX)).copied().collect();
        Anchored { entries: entries as u64, hash: self.hashes[entries], heads: self.heads.clone(), votes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disk(entries: &[u8], votes: &[(u64, u8)]) -> Remembered {
        let mut disk = Remembered::default();
        entries.iter().for_each(|&entry| disk.note_entry(Hash([entry; 32])));
        votes.iter().for_each(|&(view, id)| _ = disk.note_vote(Vote { view, id: [id; 8] }));
        disk
    }

    #[test]
    fn only_a_log_that_begins_with_the_anchored_one_goes_on() {
        let cell = disk(&[1, 2], &[]).cell();
        let logs: [&[u8]; 6] = [&[1, 2], &[1, 2, 3], &[1], &[], &[1, 3], &[3, 2, 1]];
        assert_eq!(logs.map(|log| disk(log, &[]).take_over(&cell)), [true, true, false, false, false, false]);
        assert!(disk(&[], &[]).take_over(&Remembered::default().cell()));
    }

    #[test]
    fn the_same_log_goes_on_only_with_every_vote_of_the_views_that_are_not_over() {
        let cell = disk(&[1], &[(1, 1), (6, 2)]).cell();
        let goes_on = |votes: &[(u64, u8)], first_live_view| {
            let mut disk = disk(&[1], votes);
            disk.end_views_before(first_live_view);
            disk.take_over(&cell).then(|| disk.cell().votes.len())
        };
        assert_eq!(goes_on(&[(1, 1), (6, 2), (7, 3)], 0), Some(3));
        assert_eq!([goes_on(&[(1, 1)], 0), goes_on(&[(6, 2)], 1), goes_on(&[(6, 9)], 2)], [None; 3]);
        assert_eq!([goes_on(&[(6, 2)], 2), goes_on(&[], u64::MAX)], [Some(2); 2]);
    }

    #[test]
    fn a_demand_keeps_out_shorter_logs_and_lets_in_no_other() {
        let cell = disk(&[1], &[]).cell().demanding(3).demanding(2);
        let logs: [&[u8]; 4] = [&[1, 2, 3], &[1, 5, 6, 7], &[1, 2], &[2, 2, 3]];
        assert_eq!(logs.map(|log| disk(log, &[]).take_over(&cell)), [true, true, false, false]);
        let mut sound = disk(&[1, 2, 3], &[]);
        assert!(sound.take_over(&cell) && sound.cell().votes.is_empty() && !cell.has_votes());
        assert!(!sound.take_over(&cell.demanding(u64::MAX)));
    }

    #[test]
    fn a_vote_that_is_demanded_must_be_on_the_journal_until_that_has_a_finalization() {
        let cell = disk(&[1], &[]).cell().demanding_vote([2; 8]).demanding(1);
        let (mut sound, mut old) = (disk(&[1], &[(1, 1), (6, 2)]), disk(&[1], &[(1, 1)]));
        assert!(sound.take_over(&cell) && sound.cell().votes.len() == 2 && !cell.has_votes());
        assert!(!old.take_over(&cell));
        old.end_views_before(1);
        assert!(old.take_over(&cell));
    }

    #[test]
    fn a_cell_stays_small_however_many_views_pass() {
        let votes: Vec<_> = (0..10_000).map(|view| (view, 0)).collect();
        let cell = disk(&[], &votes).cell();
        assert_eq!((cell.votes.len(), cell.votes[VOTES_MAX - 1].view), (VOTES_MAX, 9_999));
        assert_eq!(cell.all_votes(), None);
    }
}
