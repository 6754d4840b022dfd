//! The one queue in which a round's writer and its engine wait for the anchor.
//!
//! Each change to what the disk remembers gets a [`Mark`]. Whatever rests on a change waits until a write that has it has
//! been answered. One write takes all the changes so far, so a slow anchor makes each cover more.

use crate::consensus::votes::Artifact;
use crate::recovery::tail::{Parcel, Unsent};
use gridsum_aggregator::{Anchored, Remembered, Tails};
use gridsum_protocol::lane::Head;
use gridsum_protocol::{Hash, Operator};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use tokio::sync::{Notify, watch};

/// How many of the engine's messages may wait. Further ones are lost, as on a link, and the engine repeats them.
const HELD_MAX: usize = 1024;
/// The disk as the round found it. After a crash that may be ahead of the anchor, so it is a change too.
const OPENING: Mark = Mark(1);

/// Numbers the changes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark(u64);

type Message = Box<dyn FnOnce() + Send>;

pub(crate) struct Gate {
    state: Mutex<State>,
    changed: Notify,
    anchored: watch::Sender<Mark>,
}

struct State {
    remembered: Remembered,
    tail: Unsent,
    /// The last change to the log, and the last vote.
    log: Mark,
    vote: Mark,
    /// The engine's messages, in order.
    held: VecDeque<(Mark, Message)>,
}

impl State {
    fn newest(&self) -> Mark {
        self.log.max(self.vote)
    }
}

/// For the writer and the engine.
impl Gate {
    pub fn new(me: Operator, remembered: Remembered) -> Arc<Self> {
        let state =
            State { remembered, tail: Unsent::new(me), log: OPENING, vote: OPENING, held: VecDeque::new() };
        Arc::new(Self {
            state: state.into(),
            changed: Notify::new(),
            anchored: watch::Sender::new(Mark::default()),
        })
    }

    /// Notes the digests of entries that have been synced, the heads that they lead to, and the tails that go with those.
    pub fn note_log(&self, digests: Vec<Hash>, heads: BTreeMap<Operator, Head>, tails: Vec<Tails>) {
        let mut state = self.state.lock();
        if !digests.is_empty() {
            state.log = Mark(state.newest().0 + 1);
        }
        digests.into_iter().for_each(|digest| state.remembered.note_entry(digest));
        heads.into_iter().for_each(|(author, head)| state.remembered.note_head(author, head));
        tails.into_iter().for_each(|tails| state.tail.add_tails(tails));
        self.changed.notify_one();
    }

    /// Notes a vote or a certificate that is on the engine's journal.
    pub fn note_artifact(&self, artifact: Artifact) {
        let mut state = self.state.lock();
        if artifact.vote().is_some_and(|vote| state.remembered.note_vote(vote)) {
            state.vote = Mark(state.newest().0 + 1);
            self.changed.notify_one();
        }
        state.tail.add_artifact(artifact);
    }

    pub fn last_entry(&self) -> Mark {
        self.state.lock().log
    }

    pub fn last_vote(&self) -> Mark {
        self.state.lock().vote
    }

    pub fn has_passed(&self, mark: Mark) -> bool {
        *self.anchored.borrow() >= mark
    }

    /// Returns once the anchor has this change.
    pub async fn passed(&self, mark: Mark) {
        let _ = self.anchored.subscribe().wait_for(|anchored| *anchored >= mark).await;
    }

    /// Sends a message of the engine once every vote so far is anchored. Any certificate may hold one.
    pub fn after_votes(&self, send: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        let mark = state.vote;
        if self.has_passed(mark) {
            send();
        } else if state.held.len() < HELD_MAX {
            state.held.push_back((mark, Box::new(send)));
        }
    }
}

/// For the task that writes the cell.
impl Gate {
    /// See [`Remembered::take_over`].
    pub fn take_over(&self, cell: &Anchored) -> bool {
        self.state.lock().remembered.take_over(cell)
    }

    /// Waits for a change that the anchor lacks.
    pub async fn changed(&self) {
        let is_level = |state: &State| self.has_passed(state.newest()) && !state.tail.has_batches();
        while is_level(&self.state.lock()) {
            self.changed.notified().await;
        }
    }

    /// What the cell is to hold, the last change in that, and the next pieces for its tail.
    pub fn cell(&self) -> (Mark, Anchored, Parcel) {
        let state = self.state.lock();
        (state.newest(), state.remembered.cell(), state.tail.parcel())
    }

    /// Notes that the anchor has these pieces, or will never take them.
    pub fn note_taken(&self, parcel: Parcel) {
        self.state.lock().tail.note_taken(parcel);
    }

    /// Lets through all that waits for this change, or for an earlier one.
    pub fn open_to(&self, mark: Mark) {
        let mut state = self.state.lock();
        self.anchored.send_replace(mark);
        while let Some((_, send)) = state.held.pop_front_if(|(needed, _)| *needed <= mark) {
            send();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn a_message_waits_for_the_write_that_has_every_vote_before_it() {
        let (gate, sent) = (Gate::new(Operator(1), Remembered::default()), Arc::new(Mutex::new(Vec::new())));
        let send = |name| {
            let sent = sent.clone();
            gate.after_votes(move || sent.lock().push(name));
        };
        let vote = Artifact { view: 1, bytes: vec![0, 1].into() };
        send("certificate");
        let (opening, ..) = gate.cell();
        gate.note_artifact(vote.clone());
        send("vote");
        assert!(sent.lock().is_empty());
        gate.open_to(opening);
        assert_eq!(*sent.lock(), ["certificate"]);
        assert!(gate.passed(gate.last_vote()).now_or_never().is_none());

        let (mark, cell, _) = gate.cell();
        gate.open_to(mark);
        gate.note_artifact(vote.clone());
        send("repeat");
        assert_eq!(
            (cell.votes, sent.lock().clone()),
            (vec![vote.vote().unwrap()], vec!["certificate", "vote", "repeat"])
        );
        assert!(gate.changed().now_or_never().is_none());
    }
}
