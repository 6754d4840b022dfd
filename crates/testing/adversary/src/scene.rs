//! What a liar has said and heard in one interval.

use crate::branch::Branch;
use crate::votes::Ballots;
use commonware_consensus::types::View;
use gridsum_aggregator::message::Message;
use gridsum_protocol::lane::{Batch, Body, Entry, Head};
use gridsum_protocol::{Operator, OperatorSet};
use std::collections::BTreeMap;

/// Few enough that a message holds them, however full they are.
pub(crate) const RUN_BATCHES: usize = 4;

pub(crate) struct Scene {
    me: Operator,
    stories: BTreeMap<Operator, Story>,
    /// Branches that no status mentions, each with the peers that may trace it.
    pub hidden: Vec<(Branch, Vec<Operator>)>,
    /// The seals of honest operators.
    pub seals: BTreeMap<Operator, Batch>,
    /// The honest operators that have ended their lanes.
    pub ended: OperatorSet,
    /// The view of each honest operator's latest vote, for a strategy that notes it.
    pub last_votes: BTreeMap<Operator, View>,
    /// Each lane's head, as the last honest peer to speak follows it.
    pub heads: Vec<Head>,
    /// What the worker inside has passed, which honest operators will hold too.
    pub passes: Vec<Entry>,
    pub ballots: Ballots,
    pub has_led: bool,
}

/// The liar's lane as one peer is told it.
struct Story {
    branch: Branch,
    /// How many batches of the true lane it stands for.
    retold: u32,
    /// The length at which it first left the truth.
    false_from: Option<u32>,
}

impl Scene {
    pub fn new(me: Operator, ballots: Ballots) -> Self {
        let (stories, seals, ended, last_votes) = Default::default();
        Self {
            me,
            stories,
            hidden: Vec::new(),
            seals,
            ended,
            last_votes,
            heads: Vec::new(),
            passes: Vec::new(),
            ballots,
            has_led: false,
        }
    }

    /// Starts a peer's story from the true head, unless it has one. Returns the story's head.
    pub fn begin(&mut self, peer: Operator, truth: Head) -> Head {
        let story = || Story { branch: Branch::new(self.me, truth), retold: truth.batches, false_from: None };
        let story = self.stories.entry(peer).or_insert_with(story);
        let head = story.branch.head();
        if head != truth {
            story.false_from.get_or_insert(head.batches);
        }
        head
    }

    pub fn branch(&mut self, peer: Operator) -> Option<&mut Branch> {
        self.stories.get_mut(&peer).map(|story| &mut story.branch)
    }

    /// Whether this is the next batch of the true lane, which the peer's story is now to stand for.
    pub fn is_news(&mut self, peer: Operator, batch: &Batch) -> bool {
        let is_next = |story: &&mut Story| batch.author == self.me && batch.previous.batches == story.retold;
        self.stories.get_mut(&peer).filter(is_next).map(|story| story.retold += 1).is_some()
    }

    /// Whether a peer can see a batch without seeing through its story.
    pub fn may_show(&self, peer: Operator, (author, after): (Operator, u32)) -> bool {
        let is_older = |story: &Story| after < story.branch.base.batches;
        author != self.me || self.stories.get(&peer).is_none_or(is_older)
    }

    /// Whether a peer that follows the liar's lane up to `head` has swallowed a lie.
    pub fn is_deceived(&self, peer: Operator, head: &Head) -> bool {
        self.stories.get(&peer).is_some_and(|story| {
            story.false_from.is_some_and(|from| from <= head.batches) && story.branch.contains(head)
        })
    }

    /// Answers a request for batches that the worker inside knows nothing of.
    pub fn serve(&self, peer: Operator, request: &Message) -> Option<Message> {
        let story = self.stories.get(&peer).map(|story| &story.branch);
        let hidden = self.hidden.iter().filter(|(_, audience)| audience.contains(&peer));
        match request {
            Message::Pull { author, after, order } if *author == self.me => story?.pulled(*after, *order),
            Message::Backfill { head, order, .. } => {
                let mut branches = hidden.map(|(branch, _)| branch).chain(story);
                branches.find_map(|branch| branch.backfilled(head, *order))
            }
            Message::WantIds { request, after, gaps } => {
                Some(Message::Ids { request: *request, ids: story?.ids(*after, gaps)? })
            }
            _ => None,
        }
    }

    /// Learns from a batch of an honest operator's.
    pub fn note(&mut self, batch: &Batch) {
        if batch.body == Body::End {
            self.ended.insert(batch.author);
        } else if let Body::Seal(_) = batch.body {
            self.seals.insert(batch.author, batch.clone());
        }
    }
}
