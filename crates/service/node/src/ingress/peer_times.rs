//! The peers' signed times, which a worker passes on. A meter needs those of `f + 1` operators, and may hear only one.

use super::Public;
use crate::Runtime;
use crate::peers::{ArchiveMessage, Envelope};
use crate::recovery::clock::MonotonicMs;
use crate::worker::Worker;
use gridsum_protocol::datagram::Response;
use gridsum_protocol::signed_time::SignedTime;
use parking_lot::Mutex;
use std::cmp::Reverse;

/// How long one choice is given to all who ask, so that no flood of requests makes a worker verify more.
const CHOICE_MS: u64 = 500;

/// The times that were chosen last, and when.
#[derive(Default)]
pub(crate) struct PeerTimes(Mutex<Option<(MonotonicMs, Vec<SignedTime>)>>);

impl<E: Runtime> Worker<E> {
    /// The answers to requests that anyone may make, in their order. Those for fresh times share signatures.
    pub fn answer_public(&self, requests: &[Public]) -> Vec<Response> {
        let nonces = Vec::from_iter(requests.iter().filter_map(|it| match it {
            Public::FreshTime { nonce, .. } => Some(*nonce),
            _ => None,
        }));
        let mut fresh = self.ingress.fresh_times(&nonces).map(Response::FreshTimes);
        let padded = Vec::from_iter(requests.iter().filter_map(|it| match it {
            Public::FreshTime { nonce, is_whole: true } => Some(*nonce),
            _ => None,
        }));
        let (peer_nonces, now) = (&self.router.peer_nonces, self.services.monotonic_ms());
        if let Some(root) = peer_nonces.gather(now, &padded, |root| self.ingress.fresh_time(root)) {
            let question = Envelope::Archive(ArchiveMessage::WantFreshTime(root));
            self.services.outbox.send(self.membership.peer_keys(), &question);
        }
        let answers = requests.iter().filter_map(|it| match *it {
            Public::Piece(wanted) => Some(self.membership.piece(wanted)),
            Public::Time { room_bytes, .. } => {
                Some(Response::Times(self.signed_times(room_bytes / SignedTime::BYTES)))
            }
            Public::FreshTime { nonce, is_whole } => {
                let faults = || self.router.timekeepers().threshold().faults();
                let with_peers = is_whole.then(|| peer_nonces.answer(&nonce, faults())).flatten();
                with_peers.map(Response::FreshTimes).or(fresh.next())
            }
        });
        answers.collect()
    }

    /// The answer to a meter's request for the time: this operator's own, and the latest of `f` others as far as the request has
    /// `room` for times.
    pub fn signed_times(&self, room: usize) -> Vec<SignedTime> {
        let mut times = vec![self.ingress.signed_time()];
        if room > 1 {
            let (now, mut chosen) = (self.services.monotonic_ms(), self.peer_times.0.lock());
            chosen.take_if(|(since, _)| now.abs_diff(*since) >= CHOICE_MS);
            times.extend(
                chosen.get_or_insert_with(|| (now, self.choose_peer_times(now))).1.iter().take(room - 1),
            );
        }
        times
    }

    /// A liar gains nothing by a time that is ahead, since a meter goes by the earliest of the `f + 1`.
    fn choose_peer_times(&self, now: MonotonicMs) -> Vec<SignedTime> {
        let interval = self.membership.last_opened(self.services.clock.now()).unwrap_or(0);
        let committee = self.membership.committee_at(interval);
        let Some(me) = self.membership.place_in(&committee) else { return Vec::new() };
        let heard = self.heartbeats.recent(interval, now).into_iter();
        let others = heard.filter(|(peer, ..)| peer.operator != me.operator);
        let mut times = Vec::from_iter(others.filter_map(|(peer, _, it)| Some((peer.operator, it.time?))));
        times.sort_by_key(|(_, time)| Reverse(time.time_ms));
        // A liar that passed on another's would make one operator fill two places.
        let genuine = times.into_iter().filter(|(operator, time)| time.verify(&committee) == Some(*operator));
        genuine.map(|(_, time)| time).take(committee.threshold().witnesses() - 1).collect()
    }
}
