//! What a worker may say in its own name, given that it may have forgotten what it said before.
//!
//! [`Restart`] owns all such rules. It hears the worker's [`Past`] and its peers' statuses, and answers `may_ack`, `may_seal`
//! and `voice`. The node only stores the record from which the past is read.
//!
//! A worker cannot tell an old disk from a good one. If it wrote to its lane from an old one, it would fork the lane. So it
//! compares what it has with the first status of each peer, and waits until a quorum, itself included, knew nothing more.
//! What it lacks is fetched in the usual way, by the other parts.
//!
//! That is enough while the participation record shows the disk to be whole. A worker that is [`Standing::InDoubt`] has
//! no such sign, and `f` of that quorum may be liars, and the rest peers that never heard it. So it needs one peer more.
//! A peer that has booted may have forgotten what it witnessed, so it counts only if every peer confirms, as after a blackout.
//! The same goes for up to `f` that have lost their logs, and so will never send a status. Those are among the `f` faults, and a
//! liar in their place could confirm any disk.
//!
//! None of that helps where a whole machine goes back with its memory, or three go back together. An anchor on another
//! machine does, by the rule in `anchored`. It comes on top of these rules, since it may go back too.

mod anchored;
mod restraint;
mod standing;
mod tails;

pub use anchored::{Anchored, Remembered, Vote};
pub(crate) use restraint::Voice;
pub(crate) use standing::Witnessed;
pub use standing::{Past, Standing, Unwitnessed};
pub use tails::Tails;
pub(crate) use tails::{Owed, TailCursors};

use crate::message::Status;
use crate::params::VOUCHED_RESTRAINT_MS;
use crate::{Action, Context, Lanes};
use gridsum_protocol::lane::{Batch, Head};
use gridsum_protocol::{Operator, OperatorSet, Threshold};
use restraint::Restraint;

pub(crate) struct Restart {
    /// What the worker last said of it, but that peers may since have ended a doubt.
    past: Past,
    /// By operator, the first status that it sent to this run. Later ones would be a moving target.
    first_statuses: Vec<Option<Status>>,
    /// The peers that have ever said that they have booted.
    booted: OperatorSet,
    /// The peers that have said that they sit out.
    sitting_out: OperatorSet,
    /// What a lost log had followed, until this one has too.
    owed: Option<Owed>,
    has_caught_up: bool,
    /// Whether the record has been told that the doubt has ended.
    is_confirmed: bool,
    /// It acks, seals and votes only as far as this allows, since it could otherwise forget that unnoticed.
    witnessed: Witnessed,
}

/// What it is told.
impl Restart {
    pub fn new(restarted: bool, threshold: Threshold) -> Self {
        Self {
            past: Past::default(),
            first_statuses: vec![None; threshold.size()],
            booted: OperatorSet::default(),
            sitting_out: OperatorSet::default(),
            owed: None,
            has_caught_up: !restarted,
            is_confirmed: false,
            witnessed: Witnessed::Nothing,
        }
    }

    /// Notes that this run began with a log, which may be an old one.
    pub fn doubt_disk(&mut self) {
        self.has_caught_up = false;
    }

    /// Notes that the log is lost, and what the anchor says that it had followed.
    pub fn owe(&mut self, owed: Owed) {
        (self.owed, self.has_caught_up) = (Some(owed), false);
    }

    /// See [`Owed::take_next`].
    pub fn take_owed_batch(&mut self, lanes: &Lanes, cx: &Context) -> Option<(Head, Batch)> {
        self.owed.as_mut()?.take_next(lanes, cx)
    }

    /// Tells the worker once all that is owed has been followed again, or its operator has waived that.
    pub fn review_owed(&mut self, lanes: &Lanes, cx: &mut Context) {
        let is_paid =
            |owed: &mut Owed| self.past.standing == Standing::Rejoined || owed.is_followed(lanes, cx);
        if self.owed.take_if(is_paid).is_some() {
            cx.act(Action::Recovered);
        }
    }

    /// Takes what the record says. If that is still in doubt and the round has caught up, the record is told so.
    pub fn note_past(&mut self, mut past: Past, cx: &mut Context) {
        if past.standing == Standing::InDoubt && self.has_caught_up && cx.clock.is_running() {
            past.standing = self.past.standing;
            if !std::mem::replace(&mut self.is_confirmed, true) {
                cx.act(Action::Confirm(past.standing));
            }
        }
        self.past = past;
    }

    pub fn note_sitting_out(&mut self, peer: Operator) {
        self.sitting_out.insert(peer);
    }

    /// Takes a peer's status, which has a head for each lane, and counts the confirmations again.
    pub fn note_status(
        &mut self,
        from: Operator,
        status: &Status,
        lanes: &Lanes,
        is_decided: bool,
        cx: &Context,
    ) {
        self.first_statuses[from.index()].get_or_insert_with(|| status.clone());
        if status.booted {
            self.booted.insert(from);
        }
        if self.has_caught_up || !self.past.is_cleared || self.owed.is_some() {
            return;
        }
        let confirmers = self.confirmers(lanes, is_decided, cx);
        if self.past.standing != Standing::InDoubt {
            self.has_caught_up = confirmers.len() >= cx.threshold.quorum();
            return;
        }
        let reliable = confirmers.iter().filter(|&peer| peer != cx.me && !self.booted.contains(peer));
        if reliable.count() >= cx.threshold.quorum() || confirmers.len() == cx.threshold.size() {
            (self.has_caught_up, self.past.standing) = (true, Standing::Confirmed(unwitnessed(lanes, cx)));
        } else if self.past.is_vouched && confirmers.len() >= cx.threshold.quorum() {
            (self.has_caught_up, self.past.standing) = (true, Standing::Sure);
        } else if confirmers.len() >= cx.threshold.quorum() {
            let rest = OperatorSet::from_iter(cx.others().filter(|peer| !confirmers.contains(*peer)));
            if rest.iter().all(|peer| self.has_nothing_to_tell(peer, lanes, cx)) {
                (self.has_caught_up, self.past.standing) =
                    (true, Standing::Confirmed(unwitnessed(lanes, cx)));
            }
        }
    }

    /// Whether a peer sits out, and has not shown before that this disk lacks any of its own lane.
    fn has_nothing_to_tell(&self, peer: Operator, lanes: &Lanes, cx: &Context) -> bool {
        let first = self.first_statuses[peer.index()].as_ref();
        self.sitting_out.contains(peer)
            && first.is_none_or(|it| lanes.lane(cx.me).contains(&it.heads[cx.me.index()]))
    }

    /// Notes how much of this operator's lane its peers have, and returns whether that is the first of it. That never goes
    /// back, whatever they say later.
    pub fn note_witnesses(&mut self, count: impl FnOnce() -> Witnessed, is_forced: bool) -> bool {
        if self.witnessed == Witnessed::Seal {
            return false;
        }
        let witnessed = match count() {
            _ if self.past.standing == Standing::Rejoined => Witnessed::Seal,
            // The stall that a person is ending may be that peers no longer follow this lane.
            Witnessed::Start if is_forced => Witnessed::Seal,
            witnessed => witnessed,
        };
        let is_first = self.witnessed == Witnessed::Nothing && witnessed > Witnessed::Nothing;
        self.witnessed = self.witnessed.max(witnessed);
        is_first
    }
}

/// What it allows.
impl Restart {
    /// Whether enough peers have confirmed, since a restart, that the disk has forgotten nothing.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    pub fn may_ack(&self, cx: &Context) -> bool {
        self.is_witnessed() && self.restraint(cx).may_ack()
    }

    /// Whether peers have some of its lane. A seal that only liars had heard could be forgotten unnoticed, and would not
    /// reach what is acked afterwards. So the wait before a seal does not even begin until then.
    pub fn is_witnessed(&self) -> bool {
        self.witnessed >= Witnessed::Start
    }

    pub fn may_seal(&self, lanes: &Lanes, cx: &Context) -> bool {
        self.is_witnessed() && self.restraint(cx).may_seal(lanes, cx)
    }

    /// How it may vote, if at all.
    pub fn may_vote(&self, cx: &Context) -> Option<Voice> {
        self.restraint(cx).voice().filter(|_| self.witnessed == Witnessed::Seal)
    }

    /// Whether it has yet to do something that it may do only after enough peers have.
    pub fn is_restrained(&self, lanes: &Lanes, cx: &Context) -> bool {
        self.restraint(cx).binds(lanes.lane(cx.me).sealed)
    }

    /// Whether this operator's own batches are taken from peers. One that is in doubt and lacks any has forgotten, and
    /// its lane would not tell it what it has acked or how it has voted. Only its anchor can.
    pub fn may_take_own_lane(&self) -> bool {
        self.owed.is_some()
            || !self.has_caught_up && self.past.is_cleared && self.past.standing != Standing::InDoubt
    }

    /// Whether the batch after this head is to come from the anchor, since peers may have another branch from here on.
    pub fn is_owed_after(&self, author: Operator, head: Head) -> bool {
        self.owed.as_ref().is_some_and(|owed| owed.extends(author, head))
    }

    /// Whether it may send statuses. One that may yet find that it has run elsewhere must not pass for a reliable witness.
    pub fn may_bear_witness(&self) -> bool {
        self.past.is_cleared || self.has_booted()
    }

    /// Whether it may have forgotten what it witnessed. At a first start there was nothing to forget.
    pub fn has_booted(&self) -> bool {
        match self.past.standing {
            Standing::Sure => false,
            Standing::Rejoined => true,
            Standing::InDoubt | Standing::Confirmed(_) => !self.past.is_first_start,
        }
    }

    /// Whether its further passes must be provisional. One that has rejoined is taken at its operator's word.
    pub fn may_have_forgotten_passes(&self) -> bool {
        self.has_booted() && self.past.standing != Standing::Rejoined
    }

    /// This operator, and each peer whose first status showed nothing that is lacking here: of this operator's lane, of
    /// the peer's own lane, or of the decision.
    ///
    /// A liar that claims more than there is can only leave itself out.
    pub fn confirmers(&self, lanes: &Lanes, is_decided: bool, cx: &Context) -> OperatorSet {
        // A lane that is proven to have forked can never hold what peers have of its other branch.
        let has_forked = self.past.standing != Standing::InDoubt && lanes.lane(cx.me).convicted;
        let confirms = |peer: &Operator| {
            self.first_statuses[peer.index()].as_ref().is_some_and(|first| {
                let has = |author: Operator| lanes.lane(author).contains(&first.heads[author.index()]);
                let knows_decision = !first.decided || is_decided;
                (has(cx.me) || has_forked) && (has(*peer) || lanes.lane(*peer).frozen) && knows_decision
            })
        };
        cx.threshold.operators().filter(confirms).chain([cx.me]).collect()
    }

    fn restraint(&self, cx: &Context) -> Restraint {
        let is_lifted = self.past.is_vouched && cx.clock.since_cutoff_ms() >= VOUCHED_RESTRAINT_MS;
        // A peer that has lost its log is one of the faults, and a liar in its place could say that it has booted.
        let forgetful = self.booted.iter().chain(self.sitting_out.iter()).collect();
        Restraint::new(if is_lifted { Standing::Sure } else { self.past.standing }, forgetful, cx)
    }
}

/// What a worker whose disk has just been confirmed may still have forgotten.
///
/// A seal needs a quorum of ended lanes, and a vote a quorum of seals. One of those would be an honest confirmer's, which
/// has been followed by now. A forced seal needs only that the cutoff has passed.
fn unwitnessed(lanes: &Lanes, cx: &Context) -> Unwitnessed {
    match lanes.lane(cx.me) {
        own if own.sealed => Unwitnessed::Votes,
        own if own.head().batches == 0 => Unwitnessed::Nothing,
        _ if !lanes.those(|lane| lane.sealed).is_empty() => Unwitnessed::Everything,
        _ if lanes.those(|lane| lane.has_ended()).is_empty() && !cx.clock.is_near_cutoff(0) => {
            Unwitnessed::Acks
        }
        _ => Unwitnessed::AcksAndSeal,
    }
}
