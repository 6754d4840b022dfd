//! Collects the answers to one forward or upload, so that few signatures cover them all.
//!
//! The reports are cut into *groups* of up to 32, and a set of a group's members is a `u32` with one bit for each. A
//! *frame* gives one answer for such a set. Nothing is signed here, so the caller chooses the thread for that.

use gridsum_protocol::Hash;
use gridsum_protocol::answer::{Answer, Frame, FrameBody, GROUP_REPORTS, Group, Notice};
use gridsum_protocol::keys::Signature;
use std::time::{Duration, SystemTime};

/// The shortest time that an answer waits for the rest of its group, so that one signature can cover them all.
const GROUP_WAIT_MIN: Duration = Duration::from_millis(60);

/// The answers that have not yet left. The times that it is given are those of a monotonic clock.
pub struct Framer {
    committee: Hash,
    groups: Vec<PendingGroup>,
    began: SystemTime,
    flush_at: Option<SystemTime>,
    group_wait_max: Duration,
}

/// A group, and the state of its answers.
struct PendingGroup {
    group: Group,
    /// A bit mask of the members that have no answer yet.
    open: u32,
    /// The answers that have not been sent, each with a bit mask of the members that it is for.
    unsent: Vec<(Answer, u32)>,
}

/// A frame that is due.
#[derive(Clone, Copy)]
pub struct UnsignedFrame {
    /// What is said.
    pub answer: Answer,
    /// Of which members.
    pub members: u32,
    pub(super) group: Group,
    pub(super) index: u16,
    committee: Hash,
}

impl UnsignedFrame {
    /// Signs those that give verdicts, with one call that gives a signature for each digest.
    pub fn sign_all<'a>(
        frames: impl Iterator<Item = &'a Self> + Clone,
        sign: impl FnOnce(&[Hash]) -> Vec<Signature>,
    ) -> Vec<Frame> {
        let digest = |it: &Self| match it.answer {
            Answer::Notice(_) => None,
            Answer::Verdict(verdict) => Some(it.group.digest(&it.committee, verdict, it.members)),
        };
        let mut signatures = sign(&Vec::from_iter(frames.clone().filter_map(digest))).into_iter();
        Vec::from_iter(frames.map(|it| {
            let body = match it.answer {
                Answer::Notice(notice) => FrameBody::Notice(notice),
                Answer::Verdict(verdict) => {
                    FrameBody::Verdict(verdict, signatures.next().expect("each digest is signed"))
                }
            };
            Frame { group: it.index, members: it.members, body }
        }))
    }
}

impl Framer {
    /// Starts to collect answers, for the committee with this fingerprint.
    pub fn new(committee: Hash, groups: impl Iterator<Item = Group>, began: SystemTime) -> Self {
        let pending =
            |group: Group| PendingGroup { group, open: Group::everyone(group.count), unsent: Vec::new() };
        Self {
            committee,
            groups: groups.map(pending).collect(),
            began,
            flush_at: None,
            group_wait_max: Duration::MAX,
        }
    }

    pub(super) fn with_group_wait_max(self, group_wait_max: Duration) -> Self {
        Self { group_wait_max, ..self }
    }

    pub(super) fn groups(&self) -> impl Iterator<Item = &Group> {
        self.groups.iter().map(|pending| &pending.group)
    }

    /// When it started.
    pub fn began(&self) -> SystemTime {
        self.began
    }

    /// When the answers at hand are due, even if their groups are not complete.
    pub fn flush_at(&self) -> Option<SystemTime> {
        self.flush_at
    }

    /// Whether every report has had its frame.
    pub fn is_finished(&self) -> bool {
        self.groups.iter().all(|group| group.open == 0 && group.unsent.is_empty())
    }

    /// Takes answers. Member `m` of group `g` has the position `32 g + m`.
    pub fn note(&mut self, answers: Vec<(u16, Answer)>) {
        for (position, answer) in answers {
            if let Some(group) = self.groups.get_mut(usize::from(position) / GROUP_REPORTS) {
                group.note(1 << (usize::from(position) % GROUP_REPORTS), answer);
            }
        }
    }

    /// Gives this notice to every report that has no answer.
    pub fn give_up(&mut self, notice: Notice) {
        self.groups.iter_mut().for_each(|group| group.note(u32::MAX, Answer::Notice(notice)));
    }

    /// Takes out the answers that are due: those of complete groups, or all of them once [`Self::flush_at`] has come.
    pub fn flush(&mut self, now: SystemTime) -> Vec<UnsignedFrame> {
        let everything = self.flush_at.take_if(|due| *due <= now).is_some();
        let (mut frames, committee) = (Vec::new(), self.committee);
        for (pending, index) in
            self.groups.iter_mut().zip(0..).filter(|(pending, _)| everything || pending.open == 0)
        {
            let frame =
                |(answer, members)| UnsignedFrame { answer, members, group: pending.group, index, committee };
            frames.extend(pending.unsent.drain(..).map(frame));
        }
        // In a backlog a group's answers come far apart, and each part would need a signature. So the wait grows to a
        // fifth of the time that the sender has already waited, which saves most of those signatures.
        let waited = now.duration_since(self.began).unwrap_or_default();
        let group_wait = (waited / 5).clamp(GROUP_WAIT_MIN, self.group_wait_max);
        let waiting = self.groups.iter().any(|group| !group.unsent.is_empty());
        self.flush_at = waiting.then(|| self.flush_at.unwrap_or(now + group_wait));
        frames
    }
}

impl PendingGroup {
    /// Records an answer for the members in a bit mask. Only a member's first answer counts.
    fn note(&mut self, members: u32, answer: Answer) {
        let members = members & self.open;
        self.open &= !members;
        match self.unsent.iter_mut().find(|(unsent, _)| *unsent == answer) {
            Some((_, others)) => *others |= members,
            None if members != 0 => self.unsent.push((answer, members)),
            None => {}
        }
    }
}
