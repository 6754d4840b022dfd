//! The answering side of relaying: this worker's verdicts on the groups that relays have forwarded to it, its own relay
//! included.

use super::message::{GroupSignature, SIGNATURES_MAX};
use super::{FOLLOW_UP, Framer, UnsignedFrame};
use gridsum_protocol::answer::{Answer, FrameBody, Group, Notice};
use gridsum_protocol::keys::{PublicKey, SigningKey};
use std::collections::{BTreeMap, VecDeque};
use std::time::SystemTime;

/// How many of one relay's forwards may wait for verdicts, before the oldest is dropped. An honest relay sends a few
/// hundred a second at the peak.
const FORWARDS_WAITING_MAX: usize = 16_384;

/// For each relay, the forwards that still wait for verdicts, oldest first. `S` is where a forward's answers come from.
pub struct OpenForwards<S>(BTreeMap<PublicKey, VecDeque<OpenForward<S>>>);

/// A forward that has been admitted, and whose relay waits for verdicts.
pub struct OpenForward<S> {
    /// The relay's serial number for each of the framer's groups.
    pub serials: Vec<u64>,
    /// Collects the answers.
    pub framer: Framer,
    /// Brings them from the round.
    pub source: S,
}

/// What this worker has to say to one relay.
#[derive(Default)]
pub struct Answers {
    /// Its verdicts.
    pub signatures: Vec<GroupSignature>,
    /// The reports whose signatures are bad: a group's serial number, and a bit mask of its members. Nothing proves
    /// this, so it is of use only to this worker's own relay. After any other notice, a meter asks again in any case.
    pub(super) forged: Vec<(u64, u32)>,
}

impl Answers {
    /// Signs frames, each with its group's serial number.
    pub fn sign(frames: &[(u64, UnsignedFrame)], key: &SigningKey) -> Self {
        let mut all = Self::default();
        for &(serial, frame) in frames {
            let (Group { interval, count, root }, members) = (frame.group, frame.members);
            match frame.sign(key).body {
                FrameBody::Verdict(verdict, signature) => {
                    let signed =
                        GroupSignature { serial, interval, count, root, verdict, members, signature };
                    all.signatures.push(signed);
                }
                FrameBody::Notice(Notice::BadSignature) => all.forged.push((serial, members)),
                FrameBody::Notice(_) => {}
            }
        }
        all
    }
}

impl<S> Default for OpenForwards<S> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<S> OpenForwards<S> {
    /// Takes a forward of the relay with this link key.
    pub fn add(&mut self, relay: PublicKey, forward: OpenForward<S>) {
        let waiting = self.0.entry(relay).or_default();
        waiting.push_back(forward);
        if waiting.len() > FORWARDS_WAITING_MAX {
            waiting.pop_front();
        }
    }

    /// Whether no forward waits.
    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes all that `poll` gives from each source, and returns the frames that are due to each relay, with their groups'
    /// serial numbers. Once a relay's verdicts fill a message, the rest of its forwards wait for the next call. Forwards
    /// that are finished or too old are dropped.
    pub fn take_due(
        &mut self,
        now: SystemTime,
        mut poll: impl FnMut(&mut S) -> Option<Vec<(u16, Answer)>>,
    ) -> Vec<(PublicKey, Vec<(u64, UnsignedFrame)>)> {
        let mut due = Vec::new();
        self.0.retain(|relay, forwards| {
            let (mut frames, mut verdicts) = (Vec::new(), 0);
            forwards.retain_mut(|OpenForward { serials, framer, source }| {
                if verdicts >= SIGNATURES_MAX {
                    return true;
                }
                let mut has_news = false;
                while let Some(answers) = poll(source) {
                    framer.note(answers);
                    has_news = true;
                }
                if has_news || framer.flush_at().is_some() {
                    for frame in framer.flush(now) {
                        verdicts += usize::from(matches!(frame.answer, Answer::Verdict(_)));
                        frames.extend(serials.get(usize::from(frame.index)).map(|serial| (*serial, frame)));
                    }
                }
                !framer.is_finished() && now < framer.began() + FOLLOW_UP
            });
            due.push((*relay, frames));
            !forwards.is_empty()
        });
        due
    }
}
