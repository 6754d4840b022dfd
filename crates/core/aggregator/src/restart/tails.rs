//! The *tail* of a lane: the followed batches that a worker could not count on its peers to give back.
//!
//! A worker that has lost its log may speak again only once it has followed every head that its anchor names. If `f + 1` peers
//! have a batch, one of them is neither absent nor lying. So the anchor keeps each batch until then.

use crate::lanes::Lane;
use crate::params::TAIL_WAIT_MS;
use crate::sync::Statuses;
use crate::{Context, Lanes, Table, Uptime};
use gridsum_protocol::Operator;
use gridsum_protocol::lane::{Batch, Head};
use std::collections::BTreeMap;

/// How the tails have changed.
#[derive(Debug, Default)]
pub struct Tails {
    /// By lane, how many of its first batches peers can give back.
    pub witnessed: Vec<u32>,
    /// Further batches for the anchor to keep.
    pub batches: Vec<Batch>,
}

/// How far each lane has been handed to the anchor.
#[derive(Default)]
pub(crate) struct TailCursors(BTreeMap<Operator, Cursor>);

struct Cursor {
    witnessed: u32,
    /// The batches before this are witnessed, or have been handed over.
    next: u32,
    /// How long the lane was when the present wait for peers began, and when that ends.
    wait: (u32, Uptime),
}

impl TailCursors {
    /// No peer can have this operator's batch before its head is anchored, so that is handed over at once. Another lane's
    /// would multiply the bytes by `n`, and is mostly witnessed a moment later. So a long tail of those waits for peers.
    pub fn take(&mut self, statuses: &Statuses, lanes: &Lanes, table: &Table, cx: &Context) -> Tails {
        let mut tails = Tails::default();
        for author in cx.threshold.operators() {
            let (lane, head) = (lanes.lane(author), lanes.lane(author).head());
            let cursor = self.0.entry(author).or_insert_with(|| Cursor::new(lane, cx));
            cursor.witnessed = cursor.witnessed.max(statuses.batches_witnessed(author, lane, cx));
            cursor.next = cursor.next.max(cursor.witnessed);
            let is_short = entries_after(cursor.witnessed, lane) < cx.tuning.long_entries;
            let end = match cursor.wait {
                _ if author == cx.me || is_short || lanes.lane(cx.me).sealed => head.batches,
                (batches, until) if cx.now() >= until => batches.max(cursor.next),
                _ => cursor.next,
            };
            let due = lanes.followed(author, cursor.next).take((end - cursor.next) as usize);
            tails.batches.extend(due.map(|batch| batch.restore(table)));
            tails.witnessed.push(cursor.witnessed);
            cursor.next = end;
            if cursor.wait.0 <= end {
                cursor.wait = (head.batches, cx.now() + TAIL_WAIT_MS);
            }
        }
        tails
    }
}

impl Cursor {
    /// After a restart no peer has been heard. The last process has handed over all but the last batches of the log.
    fn new(lane: &Lane, cx: &Context) -> Self {
        let is_recent = |&batches: &u32| entries_after(batches, lane) <= cx.tuning.lead_entries as usize;
        let next = (0..lane.head().batches).rev().take_while(is_recent).last();
        Self { witnessed: 0, next: next.unwrap_or_default(), wait: (0, cx.now()) }
    }
}

fn entries_after(batches: u32, lane: &Lane) -> usize {
    lane.head_after(batches).map_or(0, |earlier| lane.head().entries - earlier.entries) as usize
}

/// What a lost log had followed.
pub(crate) struct Owed {
    heads: Vec<Head>,
    /// The anchor's batches that lead to those, each by its author and the head that it extends.
    tails: BTreeMap<(Operator, Head), (Head, Batch)>,
}

impl Owed {
    /// A batch counts only if a chain of digests leads to it from a head, so the anchor can have no other branch followed.
    pub fn new(heads: Vec<Head>, batches: Vec<Batch>, cx: &Context) -> Self {
        let mut by_head = BTreeMap::from_iter(batches.into_iter().map(|it| (it.head(&cx.scope), it)));
        let mut tails = BTreeMap::new();
        for mut head in heads.iter().copied() {
            while let Some(batch) = by_head.remove(&head) {
                let previous = batch.previous;
                tails.insert((batch.author, previous), (head, batch));
                head = previous;
            }
        }
        Self { heads, tails }
    }

    /// A batch of the anchor's that extends its lane, with the head that it makes.
    pub fn take_next(&mut self, lanes: &Lanes, cx: &Context) -> Option<(Head, Batch)> {
        cx.threshold.operators().find_map(|author| self.tails.remove(&(author, lanes.lane(author).head())))
    }

    pub fn extends(&self, author: Operator, head: Head) -> bool {
        self.tails.contains_key(&(author, head))
    }

    pub fn is_followed(&self, lanes: &Lanes, cx: &Context) -> bool {
        cx.threshold.operators().zip(&self.heads).all(|(author, head)| lanes.lane(author).contains(head))
    }
}
