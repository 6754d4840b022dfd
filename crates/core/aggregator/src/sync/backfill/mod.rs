//! Backfill: getting hold of every batch that a seal reaches.

mod trail;
mod turns;

use crate::lanes::{Lanes, sealed_heads};
use crate::{Message, Uptime};
use gridsum_protocol::lane::{Batch, Head};
use gridsum_protocol::{Operator, Threshold};
use std::collections::BTreeMap;
use trail::Trail;

/// The seals of the followed lanes and of the proposals, and what is still missing of what they reach.
pub(crate) struct Backfill {
    me: Operator,
    threshold: Threshold,
    seals: BTreeMap<Head, Reach>,
    trails: Vec<Trail>,
}

pub(crate) struct Reach {
    pub seal: Batch,
    /// Whether it reaches batches that this operator does not follow, which its peers may have to fetch.
    pub strays: bool,
    /// Whether it leads from one lane into another. Only a liar's does, and it can never be resolved.
    is_void: bool,
}

impl Backfill {
    pub fn new(me: Operator, threshold: Threshold) -> Self {
        Self { me, threshold, seals: BTreeMap::new(), trails: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.seals.is_empty()
    }

    /// Takes a seal, whose own head is `name`.
    pub fn add(&mut self, name: Head, seal: &Batch, lanes: &Lanes) {
        if self.seals.contains_key(&name) {
            return;
        }
        self.seals.insert(name, Reach { seal: seal.clone(), strays: false, is_void: false });
        let trail = |(author, head): (Operator, &Head)| Trail::new(author, *head, name, seal.author);
        self.trails.extend(self.threshold.operators().zip(sealed_heads(seal)).map(trail));
        self.advance(lanes);
    }

    pub fn is_resolved(&self, name: &Head) -> bool {
        self.seals.get(name).is_some_and(|reach| !reach.is_void)
            && !self.trails.iter().any(|trail| trail.seals.contains(name))
    }

    pub fn resolved(&self) -> impl Iterator<Item = &Reach> {
        self.seals.iter().filter(|(name, _)| self.is_resolved(name)).map(|(_, reach)| reach)
    }

    /// Whether some seal waits for this batch. It may turn out to be of another lane, and so make the seal void.
    pub fn lacks(&self, head: &Head) -> bool {
        self.trails.iter().any(|trail| trail.head == *head)
    }

    /// Walks each trail back through the batches at hand, until it meets the followed branch.
    pub fn advance(&mut self, lanes: &Lanes) {
        self.trails.retain_mut(|trail| {
            let start = trail.head;
            let is_followed = |head: &Head| lanes.lane(trail.author).contains(head);
            while !is_followed(&trail.head)
                && let Some(batch) = lanes.get(&trail.head).filter(|batch| batch.author == trail.author)
            {
                trail.head = batch.previous;
            }
            // Honest peers have such a batch, and would send its page every turn, to no avail.
            let is_void = lanes.get(&trail.head).is_some_and(|batch| batch.author != trail.author);
            for name in &trail.seals {
                self.seals.entry(*name).and_modify(|reach| {
                    reach.strays |= trail.head != start;
                    reach.is_void |= is_void;
                });
            }
            !is_void && !is_followed(&trail.head)
        });
    }

    /// The requests that are due. A new seal's author is asked at once, as whoever was asked before may be a liar.
    pub fn requests(&mut self, now: Uptime, turn_ms: u64, lanes: &Lanes) -> Vec<(Operator, Message)> {
        let (me, threshold, mut requests) = (self.me, self.threshold, Vec::new());
        let mut ask =
            |trail: &mut Trail| requests.extend(trail.requests(me, lanes.lane(trail.author).head()));
        self.trails.iter_mut().filter(|trail| trail.is_new()).for_each(&mut ask);
        self.merge();
        for trail in &mut self.trails {
            trail.review(now, turn_ms, me, threshold);
            ask(trail);
        }
        requests
    }

    /// Seals mostly reach the same batches, which need to cross the link only once.
    fn merge(&mut self) {
        self.trails.sort_by_key(|trail| (trail.author, trail.head));
        self.trails.dedup_by(|newer, older| older.absorb(newer));
    }
}
