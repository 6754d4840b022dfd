//! Resolving a seal: getting hold of every batch that it reaches.

use crate::lanes::Lanes;
use crate::message::{Message, RUN_BATCHES_MAX, RUN_ENTRIES_MAX};
use gridsum_protocol::lane::{Batch, Body, Head};
use gridsum_protocol::{Operator, OperatorSet, Threshold, UnixMs};

/// A seal, and what is still missing of what it reaches.
pub(crate) struct Reach {
    pub seal: Batch,
    /// Whether it reaches batches that this operator does not follow, which its peers may have to fetch.
    pub strays: bool,
    gaps: Vec<Gap>,
}

/// The newest missing batch of one branch.
struct Gap {
    author: Operator,
    head: Head,
    /// Whom to ask besides the sealer.
    source: Operator,
    /// What was last asked for, and when.
    asked: Option<(Head, UnixMs)>,
}

impl Reach {
    pub fn new(seal: Batch, threshold: Threshold, lanes: &Lanes) -> Self {
        let gap =
            |(author, head): (Operator, &Head)| Gap { author, head: *head, source: seal.author, asked: None };
        let gaps = threshold.operators().zip(heads(&seal)).map(gap).collect();
        let mut reach = Self { seal, strays: false, gaps };
        reach.advance(lanes);
        reach
    }

    pub fn is_resolved(&self) -> bool {
        self.gaps.is_empty()
    }

    pub fn lacks(&self, author: Operator, head: &Head) -> bool {
        self.gaps.iter().any(|gap| gap.author == author && gap.head == *head)
    }

    /// Walks each branch back through the batches at hand, until it meets the followed one.
    pub fn advance(&mut self, lanes: &Lanes) {
        self.gaps.retain_mut(|gap| {
            while !lanes.lane(gap.author).contains(&gap.head) {
                let Some(batch) = lanes.get(&gap.head).filter(|batch| batch.author == gap.author) else {
                    return true;
                };
                gap.head = batch.previous;
                self.strays = true;
            }
            false
        });
    }

    /// The requests that are due. The sealer is always asked, since it may be the only one with a forked branch.
    /// Once it falls short, so is each other peer in turn, for as long as full replies come.
    pub fn requests(
        &mut self,
        now: UnixMs,
        retry_ms: u64,
        me: Operator,
        threshold: Threshold,
        lanes: &Lanes,
    ) -> Vec<(Operator, Message)> {
        let next = |operator: Operator| Operator(operator.0 % threshold.size() as u8 + 1);
        let mut requests = Vec::new();
        for gap in &mut self.gaps {
            if let Some((head, sent)) = gap.asked {
                if head == gap.head && now < sent + retry_ms {
                    continue;
                }
                let full = (head.batches - gap.head.batches) as usize >= RUN_BATCHES_MAX
                    || (head.entries - gap.head.entries) as usize >= RUN_ENTRIES_MAX;
                if !full {
                    gap.source = next(gap.source);
                }
            }
            if gap.source == me {
                gap.source = next(me);
            }
            gap.asked = Some((gap.head, now));
            let followed = lanes.lane(gap.author).head().batches;
            let after = if gap.head.batches > followed { followed } else { 0 };
            let sources: OperatorSet =
                [self.seal.author, gap.source].into_iter().filter(|&to| to != me).collect();
            requests.extend(sources.iter().map(|source| (source, Message::Trace { head: gap.head, after })));
        }
        requests
    }
}

/// The heads that a batch seals: none, if it is not a seal.
pub(crate) fn heads(batch: &Batch) -> &[Head] {
    match &batch.body {
        Body::Seal(heads) => heads,
        _ => &[],
    }
}
