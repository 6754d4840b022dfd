//! Signing this worker's verdicts for the relays that wait for them, its own among them.

use super::receiving::AdmittedForward;
use crate::Runtime;
use crate::net::relay::GroupSignature;
use crate::worker::ingress::Reply;
use crate::worker::ingress::responder::FOLLOW_UP;
use gridsum_protocol::answer::{Frame, FrameBody};
use gridsum_protocol::keys::PublicKey;
use std::collections::{BTreeMap, VecDeque};

/// How many forwards of one relay may wait for verdicts. An honest one sends a few hundred a second at the peak.
const FORWARDS_WAITING_MAX: usize = 16_384;

/// By relay, the oldest first.
pub(super) struct OpenForwards<E>(BTreeMap<PublicKey, VecDeque<OpenForward<E>>>);

struct OpenForward<E> {
    serials: Vec<u64>,
    reply: Reply<E>,
    since_ms: u64,
}

impl<E: Runtime> OpenForwards<E> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub fn add(
        &mut self,
        relay: PublicKey,
        AdmittedForward { serials, reply }: AdmittedForward<E>,
        now_ms: u64,
    ) {
        let waiting = self.0.entry(relay).or_default();
        waiting.push_back(OpenForward { serials, reply, since_ms: now_ms });
        if waiting.len() > FORWARDS_WAITING_MAX {
            waiting.pop_front();
        }
    }

    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    /// The verdicts that are ready, for each relay. Once one has `enough`, the rest of its forwards wait for the next call.
    pub fn sign(&mut self, now_ms: u64, enough: usize) -> Vec<(PublicKey, Vec<GroupSignature>)> {
        let mut ready = Vec::new();
        self.0.retain(|relay, forwards| {
            let mut signatures = Vec::new();
            forwards.retain_mut(|waiting| {
                if signatures.len() >= enough {
                    return true;
                }
                let frames = waiting.reply.try_next();
                signatures.extend(frames.iter().filter_map(|frame| waiting.signature(frame)));
                !waiting.reply.is_finished()
                    && now_ms.saturating_sub(waiting.since_ms) < FOLLOW_UP.as_millis() as u64
            });
            ready.push((*relay, signatures));
            !forwards.is_empty()
        });
        ready
    }
}

impl<E: Runtime> OpenForward<E> {
    /// A relay has no use for notices. Its meter asks again in any case.
    fn signature(&self, frame: &Frame) -> Option<GroupSignature> {
        let FrameBody::Verdict(verdict, signature) = frame.body else { return None };
        let (serial, group) = (*self.serials.get(usize::from(frame.group))?, self.reply.group(frame)?);
        let (interval, count, root, members) = (group.interval, group.count, group.root, frame.members);
        Some(GroupSignature { serial, interval, count, root, verdict, members, signature })
    }
}
