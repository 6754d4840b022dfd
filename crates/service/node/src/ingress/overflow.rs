//! Questions that are over their rate limit, while they wait for the link to have room.
//!
//! A stranger who sees a meter's datagram can get copies to an operator first, so that the meter's own looks like one
//! more replay. Nothing tells which address is the meter's, so each is answered, once. A burst of any size keeps nobody
//! out, since a newcomer to a full queue takes the place of another, at random. Only a flood that goes on does, and then
//! only some of a meter's tries.

use super::rate_limit::RateLimit;
use gridsum_aggregator::relay::Question;
use gridsum_protocol::{Interval, UnixMs};
use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, Hash};

/// A full queue is answered in this time, which is within a meter's timeout.
const WAIT_MS_MAX: usize = 800;
/// For how long a second question that would get the same datagram at the same address gets none.
const SEEN_MS: u64 = 100;
/// How many questions are remembered in that time. That is more than a link of a gigabit brings.
const SEEN_MAX: usize = 65_536;

pub(super) struct Overflow<A> {
    questions: VecDeque<(Interval, Question<A>)>,
    length_max: usize,
    pace: RateLimit,
    /// The fingerprints of this period's questions, whether or not they were over the limit.
    seen: HashSet<u64>,
    period: u64,
}

/// What [`Overflow::sort`] has done with a question.
pub(super) enum Sorted<A> {
    /// It is within its limit, and is to be asked now.
    Now(Question<A>),
    Later,
    Dropped,
}

impl<A: Hash> Overflow<A> {
    pub fn new(per_s: u32) -> Self {
        let (length_max, pace) = (per_s as usize * WAIT_MS_MAX / 1000, RateLimit::new(per_s));
        Self { questions: VecDeque::new(), length_max, pace, seen: HashSet::new(), period: 0 }
    }

    /// Queues a question that is over its limit, unless the same has just come.
    pub fn sort(
        &mut self,
        interval: Interval,
        question: Question<A>,
        is_within_limit: bool,
        now: UnixMs,
    ) -> Sorted<A> {
        if std::mem::replace(&mut self.period, now / SEEN_MS) != now / SEEN_MS {
            self.seen.clear();
        }
        // The stranger may forge the meter's own address, so this covers all that could make the answer useless there.
        let Question { from, caller, meter, id, .. } = &question;
        let fingerprint = self.seen.hasher().hash_one((from, caller, interval, meter, id));
        let is_new = self.seen.len() >= SEEN_MAX || self.seen.insert(fingerprint);
        if is_within_limit {
            return Sorted::Now(question);
        }
        if !is_new {
            return Sorted::Dropped;
        }
        if self.questions.len() < self.length_max {
            self.questions.push_back((interval, question));
        } else {
            self.questions[fingerprint as usize % self.length_max] = (interval, question);
        }
        Sorted::Later
    }

    /// The next question, if the pace allows one.
    pub fn pop(&mut self, now_ms: u64) -> Option<(Interval, Question<A>)> {
        self.questions.pop_front_if(|_| self.pace.take(now_ms))
    }
}
