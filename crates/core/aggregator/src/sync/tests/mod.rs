//! Operator 1's synchronizer, with messages from its peers made by hand.

mod branches;
mod checking;
mod lanes;
mod race;
mod reports;
mod statuses;

use super::*;
use crate::testing::{METERS, actions, entry};
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::lane::{Body, Head, Proposal, Slot};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::report::REPORT_BYTES_MAX;
use gridsum_protocol::{Hash, Threshold};
use rand::SeedableRng;
use std::ops::Range;
use std::sync::LazyLock;

static COMMITTEE: LazyLock<(Committee, Vec<OperatorSecrets>)> = LazyLock::new(|| {
    let (threshold, mut rng) = (Threshold::new(7).unwrap(), rand_chacha::ChaCha20Rng::seed_from_u64(0));
    let rehearsal = Rehearsal::new(threshold, 1, Hash::default(), |_, _| Default::default(), &mut rng);
    (rehearsal.sign().unwrap(), rehearsal.operators)
});

struct Rig {
    sync: Synchronizer,
    restart: Restart,
    stage: Stage,
    is_admitting: bool,
    has_backlog: bool,
    is_voting: bool,
    is_decided: bool,
    held_back: OperatorSet,
    lanes: Lanes,
    table: Table,
    cx: Context,
}

impl Rig {
    fn new() -> Self {
        let cx = context();
        Self {
            sync: Synchronizer::new(&cx),
            restart: Restart::new(false, cx.threshold),
            stage: Stage::Saving,
            is_admitting: true,
            has_backlog: false,
            is_voting: false,
            is_decided: false,
            held_back: OperatorSet::default(),
            lanes: Lanes::new(&cx),
            table: Table::new(METERS),
            cx,
        }
    }

    fn state(&self) -> RoundState {
        let Self { stage, is_admitting, has_backlog, is_voting, is_decided, held_back, .. } = *self;
        RoundState { stage, is_admitting, has_backlog, is_voting, is_decided, held_back }
    }

    fn next_task(&mut self) -> Option<(Owner, Task)> {
        self.sync.next_task(false, &self.table, &self.cx)
    }

    fn tick(&mut self) {
        self.with(|sync, local| sync.tick(Default::default(), local));
    }

    fn with<T>(&mut self, work: impl FnOnce(&mut Synchronizer, &mut Local) -> T) -> T {
        let mut local = Local {
            state: self.state(),
            restart: &self.restart,
            committee: &COMMITTEE.0,
            lanes: &mut self.lanes,
            table: &mut self.table,
            cx: &mut self.cx,
        };
        work(&mut self.sync, &mut local)
    }

    fn hear(&mut self, from: u8, message: Message) -> Handled {
        let Message::Status(status) = message else {
            return self.with(|sync, local| sync.receive(Operator(from), message, local));
        };
        // As in a round, a peer that lacks the decision is to be sent its certificate.
        let missed = |status: &Status| match self.is_decided && !status.decided {
            true => vec![Message::Certificate(Bytes::new())],
            false => Vec::new(),
        };
        self.sync.receive_status(
            Operator(from),
            status,
            missed,
            (&mut self.restart, &self.lanes, self.is_decided),
            &mut self.cx,
        )
    }

    /// Hears that a peer has got this far in one lane, and nowhere in the others.
    fn hear_status(&mut self, from: u8, author: u8, head: Head) {
        self.hear(from, Message::Status(status(author, head))).unwrap();
    }

    /// Has an author send these batches of its own.
    fn hear_lane(&mut self, batches: &[(Batch, Head)]) {
        let message = Message::Batches(batches.iter().map(|(batch, _)| batch.clone()).collect());
        self.hear(batches[0].0.author.0, message).unwrap();
    }

    /// Lets the time come, and returns all but the statuses that have been sent by then.
    fn run_to(&mut self, now: u64) -> Vec<(u8, Message)> {
        self.cx.clock.set(now);
        self.tick();
        self.with(Synchronizer::request);
        self.sent().into_iter().filter(|(_, message)| !matches!(message, Message::Status(_))).collect()
    }

    /// Each message with the first operator that it is for.
    fn sent(&mut self) -> Vec<(u8, Message)> {
        let sent =
            |action| if let Action::Send(to, it) = action { Some((to[0].operator.0, it)) } else { None };
        actions(&mut self.cx).into_iter().filter_map(sent).collect()
    }

    fn followed(&self, author: u8) -> u32 {
        self.lanes.lane(Operator(author)).head().batches
    }
}

fn context() -> Context {
    let mut cx = crate::testing::context();
    cx.scope.committee = COMMITTEE.0.fingerprint();
    cx
}

fn status(author: u8, head: Head) -> Status {
    let (mut heads, (decided, sums, endorsements)) = (vec![Head::default(); 7], Default::default());
    heads[Operator(author).index()] = head;
    Status { heads, decided, piece: 0, sums, endorsements, booted: false, cold: false, checking: false }
}

/// A branch of a lane from its start, each batch with the head that it makes.
fn branch(author: u8, bodies: impl IntoIterator<Item = Body>) -> Vec<(Batch, Head)> {
    let (author, scope, mut head) = (Operator(author), context().scope, Head::default());
    let sign = |body| {
        let signed = Batch::sign(&scope, author, head, body, &COMMITTEE.1[author.index()].signing);
        head = signed.1;
        signed
    };
    bodies.into_iter().map(sign).collect()
}

fn passes(slots: Range<Slot>, version: u8) -> Body {
    Body::Attested { passes: slots.map(|slot| entry(slot, version)).collect(), fails: Vec::new() }
}

/// A branch that passes one meter in each batch.
fn one_by_one(author: u8, batches: Slot, version: u8) -> Vec<(Batch, Head)> {
    branch(author, (0..batches).map(|slot| passes(slot..slot + 1, version)))
}

/// A head that nobody has the batches of.
fn head(batches: u32, entries: u32) -> Head {
    Head { batches, entries, digest: Hash([9; 32]) }
}
