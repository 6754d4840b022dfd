//! What each peer has answered a worker that has restarted, and so which of them confirm its disk.
//!
//! A liar that claims more than there is can only leave itself out.

use crate::message::Status;
use crate::{Context, Lanes};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::lane::Head;
use gridsum_protocol::{Operator, OperatorSet, Threshold};

/// The answer of a peer that sits the interval out, and so sends no status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Absence {
    /// How far it had followed the asker's lane, by its anchor's cell.
    pub head: Head,
    /// As in [`Status::cold`].
    pub cold: bool,
    /// Whether its record shows that it has lost its log. That makes it one of the `f` faults.
    pub lost: bool,
}

pub(super) struct Answers {
    /// By operator, the first status that it sent to this run. Later ones would be a moving target.
    first_statuses: Vec<Option<Status>>,
    /// By operator, what it has claimed of this operator's lane. A claim stands until the lane has that much.
    claims: Vec<Head>,
    /// The peers that have ever said each of these things.
    booted: OperatorSet,
    cold: OperatorSet,
    absent: OperatorSet,
    lost: OperatorSet,
}

/// The peers that confirm a disk which may have gone back in time.
pub(super) struct Confirmers {
    /// Those that do so from a round of their own.
    pub running: OperatorSet,
    /// Those of them that cannot have forgotten what they witnessed.
    pub reliable: OperatorSet,
    /// The running ones, and those that have nothing to tell: they sit out, or are proved to have forked.
    pub all: OperatorSet,
    /// Those of all that are cold, or are among the faults.
    pub cold: OperatorSet,
}

impl Answers {
    pub fn new(threshold: Threshold) -> Self {
        let (booted, cold, absent, lost) = Default::default();
        let (first_statuses, claims) =
            (vec![None; threshold.size()], vec![Head::default(); threshold.size()]);
        Self { first_statuses, claims, booted, cold, absent, lost }
    }

    /// Takes a status, which has a head for each lane.
    pub fn note_status(&mut self, from: Operator, status: &Status, lanes: &Lanes, cx: &Context) {
        self.first_statuses[from.index()].get_or_insert_with(|| status.clone());
        if status.booted {
            self.booted.insert(from);
        }
        self.note_claim(from, (status.heads[cx.me.index()], status.cold), lanes, cx);
    }

    pub fn note_absence(&mut self, from: Operator, absence: Absence, lanes: &Lanes, cx: &Context) {
        self.absent.insert(from);
        if absence.lost {
            self.lost.insert(from);
        }
        self.note_claim(from, (absence.head, absence.cold), lanes, cx);
    }

    fn note_claim(&mut self, from: Operator, (head, is_cold): (Head, bool), lanes: &Lanes, cx: &Context) {
        let claim = &mut self.claims[from.index()];
        if lanes.lane(cx.me).contains(claim) {
            *claim = head;
        }
        if is_cold {
            self.cold.insert(from);
        }
    }

    /// Each peer whose first status showed nothing that is lacking here: of this operator's lane, unless that `has_forked`,
    /// of the peer's own lane, or of the decision.
    pub fn level(&self, has_forked: bool, is_decided: bool, lanes: &Lanes, cx: &Context) -> OperatorSet {
        let confirms = |peer: &Operator| {
            self.first_statuses[peer.index()].as_ref().is_some_and(|first| {
                let has = |author: Operator| lanes.lane(author).contains(&first.heads[author.index()]);
                let knows_decision = !first.decided || is_decided;
                (has(cx.me) || has_forked) && (has(*peer) || lanes.lane(*peer).frozen) && knows_decision
            })
        };
        cx.others().filter(confirms).collect()
    }

    /// A peer that has once claimed more of this operator's lane is none of them, whatever it says or does later.
    pub fn confirmers(&self, is_decided: bool, lanes: &Lanes, cx: &Context) -> Confirmers {
        let level = self.level(false, is_decided, lanes, cx);
        let peers = |test: &dyn Fn(Operator) -> bool| {
            let has_no_more = |peer: &Operator| lanes.lane(cx.me).contains(&self.claims[peer.index()]);
            cx.others().filter(has_no_more).filter(|peer| test(*peer)).collect::<OperatorSet>()
        };
        let all = peers(&|it| level.contains(it) || self.absent.contains(it) || lanes.lane(it).convicted);
        Confirmers {
            running: peers(&|it| level.contains(it)),
            reliable: peers(&|it| level.contains(it) && !self.booted.contains(it)),
            cold: peers(&|it| all.contains(it) && (self.cold.contains(it) || self.is_faulty(it, lanes))),
            all,
        }
    }

    /// The peers that may have forgotten their words too, and still be part of a quorum.
    pub fn forgetful(&self, lanes: &Lanes, cx: &Context) -> OperatorSet {
        cx.others().filter(|&peer| self.booted.contains(peer) || self.is_faulty(peer, lanes)).collect()
    }

    /// A liar in such a peer's place could confirm any disk, and say that it has booted. So it is taken to have.
    fn is_faulty(&self, peer: Operator, lanes: &Lanes) -> bool {
        self.lost.contains(peer) || lanes.lane(peer).convicted
    }
}
