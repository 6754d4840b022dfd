//! The one queue in which a round's writer and its engine wait for the anchor.
//!
//! Each change to what the disk remembers gets a [`Mark`]. Whatever rests on a change waits until a write that has it has
//! been answered. One write takes all the changes so far, so a slow anchor makes each cover more.

use gridsum_aggregator::{Anchored, Remembered, Vote};
use parking_lot::Mutex;
use std::collections::VecDeque;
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
    pub fn new(remembered: Remembered) -> Arc<Self> {
        let state = State { remembered, log: OPENING, vote: OPENING, held: VecDeque::new() };
        Arc::new(Self {
            state: state.into(),
            changed: Notify::new(),
            anchored: watch::Sender::new(Mark::default()),
        })
    }

    /// Notes entries that have been synced.
    pub fn note_log(&self, note: impl FnOnce(&mut Remembered)) {
        let mut state = self.state.lock();
        note(&mut state.remembered);
        state.log = Mark(state.newest().0 + 1);
        self.changed.notify_one();
    }

    /// Notes a vote that is on the engine's journal.
    pub fn note_vote(&self, vote: Vote) {
        let mut state = self.state.lock();
        if state.remembered.note_vote(vote) {
            state.vote = Mark(state.newest().0 + 1);
            self.changed.notify_one();
        }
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
        while self.has_passed(self.state.lock().newest()) {
            self.changed.notified().await;
        }
    }

    /// What the cell is to hold, and the last change in that.
    pub fn cell(&self) -> (Mark, Anchored) {
        let state = self.state.lock();
        (state.newest(), state.remembered.cell())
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
        let (gate, sent) = (Gate::new(Remembered::default()), Arc::new(Mutex::new(Vec::new())));
        let send = |name| {
            let sent = sent.clone();
            gate.after_votes(move || sent.lock().push(name));
        };
        let vote = Vote { view: 1, id: [1; 8] };
        send("certificate");
        let (opening, _) = gate.cell();
        gate.note_vote(vote);
        send("vote");
        assert!(sent.lock().is_empty());
        gate.open_to(opening);
        assert_eq!(*sent.lock(), ["certificate"]);
        assert!(gate.passed(gate.last_vote()).now_or_never().is_none());

        let (mark, cell) = gate.cell();
        gate.open_to(mark);
        gate.note_vote(vote);
        send("repeat");
        assert_eq!((cell.votes, sent.lock().clone()), (vec![vote], vec!["certificate", "vote", "repeat"]));
        assert!(gate.changed().now_or_never().is_none());
    }
}
