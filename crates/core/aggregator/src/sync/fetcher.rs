//! Asking peers for reports that their lanes mention.
//!
//! Each peer is asked only for what it mentioned itself, so a liar's phantoms delay nothing but its own lane.

use crate::message::FETCH_REPORTS_MAX;
use crate::{Key, Table, Uptime};
use gridsum_protocol::Operator;
use std::collections::{BTreeMap, VecDeque};

const OVERDUE_MAX: usize = 64;
const PATIENCE_MS_MAX: u64 = 30_000;

/// What one peer is being asked for.
#[derive(Default)]
pub(crate) struct Fetcher {
    wants: VecDeque<Want>,
    /// Wants that have waited long enough. The newest is asked for first: on a link that is behind, the oldest
    /// reports are the next to come from their meters, and so the two streams meet without overlapping.
    ripe: Vec<Key>,
    /// Wants that had to wait. They have their own queue, so that they hold up no new ones.
    retries: VecDeque<Want>,
    requests: BTreeMap<u32, Request>,
    /// When the last few requests that were given up on had been sent.
    overdue: VecDeque<(u32, Uptime)>,
    /// How long the last reply took, even if it came too late.
    reply_ms: u64,
    next_request: u32,
    distrusted: bool,
}

struct Want {
    key: Key,
    since: Uptime,
}

struct Request {
    keys: Vec<Key>,
    /// `None` once the reply has come, and is being checked.
    sent: Option<Uptime>,
}

/// When, and how much, to ask.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub delay_ms: u64,
    pub retry_ms: u64,
    pub requests_max: usize,
    /// After the decision, nothing else matters.
    pub listed_only: bool,
    pub me: Operator,
}

impl Fetcher {
    pub fn want(&mut self, now: Uptime, key: Key) {
        self.wants.push_back(Want { key, since: now });
    }

    /// Makes the next request, if one is due.
    pub fn request(&mut self, now: Uptime, table: &mut Table, pace: Pace) -> Option<(u32, &[Key])> {
        self.give_up(now, table, pace);
        if self.distrusted || self.requests.len() >= pace.requests_max {
            return None;
        }
        let needed = |table: &Table, key: Key| {
            let is_of_use = || !pace.listed_only && !table.has_enough(table[key].slot, pace.me);
            table[key].is_lacking() && ((pace.listed_only && table.marks(key).listed) || is_of_use())
        };
        while let Some(Want { key, .. }) = self.wants.pop_front_if(|want| want.since + pace.delay_ms <= now) {
            self.ripe.extend(needed(table, key).then_some(key));
        }
        let mut keys = Vec::new();
        while keys.len() < FETCH_REPORTS_MAX
            && let Some(key) = self.ripe.pop()
        {
            // Another peer gets one chance to deliver, this report or one that makes it needless. Only one: it may
            // be a liar that never will.
            match (needed(table, key), table.of(table[key].slot).any(|candidate| candidate.asked)) {
                (true, true) => self.retries.push_back(Want { key, since: now }),
                (true, false) => keys.push(key),
                (false, _) => {}
            }
        }
        while keys.len() < FETCH_REPORTS_MAX
            && let Some(Want { key, .. }) =
                self.retries.pop_front_if(|want| want.since + pace.retry_ms <= now)
        {
            keys.extend(needed(table, key).then_some(key));
        }
        if keys.is_empty() {
            return None;
        }
        keys.iter().for_each(|&key| table[key].asked = true);
        self.next_request = self.next_request.wrapping_add(1);
        let request = self.requests.entry(self.next_request).or_insert(Request { keys, sent: Some(now) });
        Some((self.next_request, &request.keys))
    }

    /// Replies are large, so they get longer than other messages, and longer still on a link that has been slow.
    /// With a fixed time, such a link would fill up with replies that all come too late.
    fn give_up(&mut self, now: Uptime, table: &mut Table, pace: Pace) {
        let patience_ms = (2 * self.reply_ms).min(PATIENCE_MS_MAX).max(4 * pace.retry_ms);
        let overdue = |request: &Request| request.sent.filter(|&sent| sent + patience_ms <= now);
        while let Some((number, sent)) =
            self.requests.iter().find_map(|(&n, request)| Some((n, overdue(request)?)))
        {
            self.overdue.truncate(OVERDUE_MAX - 1);
            self.overdue.push_front((number, sent));
            self.finish(now, number, table);
        }
    }

    /// How long this peer's last reply took.
    pub fn reply_ms(&self) -> u64 {
        self.reply_ms
    }

    /// Stops asking a peer that served a forgery. No honest one does, and they are slow to refuse.
    pub fn distrust(&mut self) {
        self.distrusted = true;
    }

    /// Whether a reply with this number and size is expected. Only the first is.
    pub fn accept(&mut self, now: Uptime, number: u32, reports: usize) -> bool {
        let open = self.requests.get_mut(&number).filter(|request| reports <= request.keys.len());
        let sent = open.and_then(|request| request.sent.take());
        let late = || self.overdue.iter().find(|request| request.0 == number).map(|request| request.1);
        self.reply_ms = sent.or_else(late).map_or(self.reply_ms, |sent| now - sent);
        sent.is_some()
    }

    /// Ends a request. What it did not bring is asked for again later.
    pub fn finish(&mut self, now: Uptime, number: u32, table: &mut Table) {
        for key in self.requests.remove(&number).map(|request| request.keys).unwrap_or_default() {
            table[key].asked = false;
            if table[key].is_lacking() {
                self.retries.push_back(Want { key, since: now });
            }
        }
    }
}
