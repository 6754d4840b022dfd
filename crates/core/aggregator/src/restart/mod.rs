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
//! One that sits out, or is proved to have forked, counts in the same way, since its status may never come.
//!
//! After a blackout beside a faulty operator, not every peer confirms. But if a quorum of those that do is [cold](Past::is_cold),
//! `f + 1` honest machines have booted in this interval, and that is taken for a power cut. The worker then goes on freely, unless
//! it is shown a batch of its own that it has forgotten. This is *the count*. journal/five-cold-operators.md has its price.
//!
//! None of that helps where a whole machine goes back with its memory, or three go back together. An anchor on another
//! machine does, by the rule in `anchored`. It comes on top of these rules, since it may go back too.

mod anchored;
mod answers;
mod restraint;
mod standing;
mod tails;

pub use anchored::{Anchored, Remembered, Vote};
pub use answers::Absence;
pub(crate) use restraint::Voice;
pub(crate) use standing::Witnessed;
pub use standing::{Past, Standing, Unwitnessed};
pub use tails::Tails;
pub(crate) use tails::{Owed, TailCursors};

use crate::message::Status;
use crate::params::{COUNT_WAIT_MS, VOUCHED_RESTRAINT_MS};
use crate::{Action, Context, Impasse, Lanes, Uptime};
use answers::{Answers, Confirmers};
use gridsum_protocol::lane::{Batch, Head};
use gridsum_protocol::{Operator, OperatorSet, Threshold};
use restraint::Restraint;

pub(crate) struct Restart {
    /// What the worker last said of it, but that peers may since have ended a doubt.
    past: Past,
    answers: Answers,
    /// When a cold quorum first confirmed the disk.
    cold_since: Option<Uptime>,
    /// Whether the count has freed it.
    is_counted: bool,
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
            answers: Answers::new(threshold),
            cold_since: None,
            is_counted: false,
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

    pub fn note_absence(&mut self, from: Operator, absence: Absence, lanes: &Lanes, cx: &Context) {
        self.answers.note_absence(from, absence, lanes, cx);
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
        self.answers.note_status(from, status, lanes, cx);
        if self.owed.is_some() {
            return;
        }
        if !self.has_caught_up && self.past.is_cleared {
            self.review_disk(lanes, is_decided, cx);
        }
        if self.awaits_count(lanes, cx) {
            self.review_count(lanes, is_decided, cx);
        }
    }

    fn review_disk(&mut self, lanes: &Lanes, is_decided: bool, cx: &Context) {
        let quorum = cx.threshold.quorum();
        if self.past.standing != Standing::InDoubt {
            self.has_caught_up = self.confirmers(lanes, is_decided, cx).len() >= quorum;
            return;
        }
        let Confirmers { running, reliable, all, .. } = self.answers.confirmers(is_decided, lanes, cx);
        let peers = cx.threshold.size() - 1;
        let confirmed = Standing::Confirmed(unwitnessed(lanes, cx));
        self.past.standing = match running.len() + 1 >= quorum {
            true if reliable.len() >= quorum || running.len() == peers => confirmed,
            true if self.past.is_vouched => Standing::Sure,
            true if all.len() == peers => confirmed,
            _ => return,
        };
        self.has_caught_up = true;
    }

    /// The wait gives peers that know more the time to show it, with a batch or with the totals.
    fn review_count(&mut self, lanes: &Lanes, is_decided: bool, cx: &Context) {
        let Confirmers { running, cold, .. } = self.answers.confirmers(is_decided, lanes, cx);
        let cold_operators = cold.len() + usize::from(self.past.is_cold);
        if cold_operators < cx.threshold.quorum() || running.len() + 1 < cx.threshold.quorum() {
            return;
        }
        let has_waited = cx.now() >= *self.cold_since.get_or_insert(cx.now()) + COUNT_WAIT_MS;
        if has_waited && self.past.may_count && !lanes.lacks_own_batch() {
            self.is_counted = true;
            if !std::mem::replace(&mut self.has_caught_up, true) {
                self.past.standing = Standing::Confirmed(Unwitnessed::Nothing);
            }
        }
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

    pub fn may_ack(&self, lanes: &Lanes, cx: &Context) -> bool {
        self.is_witnessed() && self.restraint(lanes, cx).may_ack()
    }

    /// Whether peers have some of its lane. A seal that only liars had heard could be forgotten unnoticed, and would not
    /// reach what is acked afterwards. So the wait before a seal does not even begin until then.
    pub fn is_witnessed(&self) -> bool {
        self.witnessed >= Witnessed::Start
    }

    pub fn may_seal(&self, lanes: &Lanes, cx: &Context) -> bool {
        self.is_witnessed() && self.restraint(lanes, cx).may_seal(lanes, cx)
    }

    /// How it may vote, if at all.
    pub fn may_vote(&self, lanes: &Lanes, cx: &Context) -> Option<Voice> {
        self.restraint(lanes, cx).voice().filter(|_| self.witnessed == Witnessed::Seal)
    }

    /// Whether it has yet to do something that it may do only after enough peers have.
    pub fn is_restrained(&self, lanes: &Lanes, cx: &Context) -> bool {
        self.restraint(lanes, cx).binds(lanes.lane(cx.me).sealed)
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

    /// See [`Past::is_cold`].
    pub fn is_cold(&self) -> bool {
        self.past.is_cold
    }

    /// Whether the count could free it, so that any batch of its own that it has forgotten matters.
    pub fn awaits_count(&self, lanes: &Lanes, cx: &Context) -> bool {
        match self.has_caught_up {
            true => self.is_restrained(lanes, cx),
            false => self.past.standing == Standing::InDoubt,
        }
    }

    pub fn impasse(&self, lanes: &Lanes, is_decided: bool, cx: &Context) -> Option<Impasse> {
        if !self.awaits_count(lanes, cx) || self.owed.is_some() {
            return None;
        }
        if lanes.lacks_own_batch() {
            return Some(Impasse::HasForgotten);
        }
        let Confirmers { running, cold, .. } = self.answers.confirmers(is_decided, lanes, cx);
        let stayed_up = OperatorSet::from_iter(running.iter().filter(|peer| !cold.contains(*peer)));
        let lacking = cx.threshold.quorum().saturating_sub(cold.len() + usize::from(self.past.is_cold));
        let would_do = running.len() + 1 >= cx.threshold.quorum() && (1..=stayed_up.len()).contains(&lacking);
        (would_do && self.past.may_count).then_some(Impasse::StayedUp(stayed_up))
    }

    /// This operator, and each peer whose first status showed nothing that is lacking here.
    pub fn confirmers(&self, lanes: &Lanes, is_decided: bool, cx: &Context) -> OperatorSet {
        // A lane that is proven to have forked can never hold what peers have of its other branch.
        let has_forked = self.past.standing != Standing::InDoubt && lanes.lane(cx.me).convicted;
        self.answers.level(has_forked, is_decided, lanes, cx).iter().chain([cx.me]).collect()
    }

    fn restraint(&self, lanes: &Lanes, cx: &Context) -> Restraint {
        let is_lifted =
            self.is_counted || self.past.is_vouched && cx.clock.since_cutoff_ms() >= VOUCHED_RESTRAINT_MS;
        match self.past.standing {
            Standing::Confirmed(unwitnessed) if !is_lifted => {
                Restraint::new(unwitnessed, self.answers.forgetful(lanes, cx), cx)
            }
            _ => Restraint::new(Unwitnessed::Nothing, OperatorSet::default(), cx),
        }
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
