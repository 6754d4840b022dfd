//! Turns the answers to one upload, or to one forward of a relay, into signed frames.
//!
//! The reports are cut into *groups* of up to 32, and a set of a group's members is a `u32` with one bit for each. A
//! *frame* gives one answer for such a set, so a single signature covers a verdict on many reports.

use super::AnswerSender;
use crate::Runtime;
use crate::metrics::Metrics;
use gridsum_protocol::Hash;
use gridsum_protocol::answer::{Answer, Frame, FrameBody, GROUP_REPORTS, Group, Notice};
use gridsum_protocol::keys::SigningKey;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::sync::mpsc;

/// After this long, whatever is undecided is answered `pending`, and the sender asks again.
const HOLD: Duration = Duration::from_secs(60);
/// The shortest time that an answer waits for the rest of its group, so that one signature can cover them all.
const GROUP_WAIT_MIN: Duration = Duration::from_millis(60);

/// The response to one upload or forward, which comes as a series of frames.
pub struct Reply<E> {
    context: Arc<E>,
    /// The fingerprint of the interval's committee.
    committee: Hash,
    key: Arc<SigningKey>,
    metrics: Arc<Metrics>,
    /// The round's answers, each with its report's position in the upload.
    answers: mpsc::UnboundedReceiver<Vec<(u16, Answer)>>,
    groups: Vec<PendingGroup>,
    began: SystemTime,
    /// When the answers at hand are sent, even if their groups are not complete.
    flush_at: Option<SystemTime>,
}

/// A group, and the state of its answers.
struct PendingGroup {
    group: Group,
    /// A bit mask of the members that have no answer yet.
    open: u32,
    /// The answers that have not been sent, each with a bit mask of the members that it is for.
    unsent: Vec<(Answer, u32)>,
}

impl<E: Runtime> Reply<E> {
    pub(super) fn new(
        context: Arc<E>,
        committee: Hash,
        key: Arc<SigningKey>,
        metrics: Arc<Metrics>,
        groups: impl Iterator<Item = Group>,
    ) -> (AnswerSender, Self) {
        let pending =
            |group: Group| PendingGroup { group, open: Group::everyone(group.count), unsent: Vec::new() };
        let groups = groups.map(pending).collect();
        let (sender, answers) = mpsc::unbounded_channel();
        let began = context.current();
        (sender, Self { context, committee, key, metrics, answers, groups, began, flush_at: None })
    }

    /// The next frames, or `None` once every report has had one.
    pub async fn next(&mut self) -> Option<Vec<Frame>> {
        while !self.is_finished() {
            let deadline = self.began + HOLD;
            let answers = tokio::select! {
                            biased;
                            answers = self.answers.recv() => answers,
                            () = self.context.sleep_until(self.flush_at.unwrap_or(deadline)) => {
                                // Before the deadline it is only time to flush, with no new answers.
            if self.context.current() < deadline { Some(Vec::new()) } else { None }
                            }
                        };
            match answers {
                Some(answers) => {
                    for (position, answer) in answers {
                        self.note(position, answer);
                    }
                }
                // [`HOLD`] is over, or the round has gone. Every report without an answer is told `pending`.
                None => {
                    for group in &mut self.groups {
                        group.note(u32::MAX, Answer::Notice(Notice::Pending));
                    }
                }
            }
            let frames = self.flush();
            if !frames.is_empty() {
                return Some(frames);
            }
        }
        None
    }

    /// The frames that are due, without waiting. The caller decides when to give up on the rest.
    pub(super) fn try_next(&mut self) -> Vec<Frame> {
        let mut has_news = false;
        while let Ok(answers) = self.answers.try_recv() {
            for (position, answer) in answers {
                self.note(position, answer);
            }
            has_news = true;
        }
        if has_news || self.flush_at.is_some() { self.flush() } else { Vec::new() }
    }

    /// The group that a frame is about.
    pub(super) fn group(&self, frame: &Frame) -> Option<Group> {
        self.groups.get(usize::from(frame.group)).map(|pending| pending.group)
    }

    /// Whether every report has had its frame.
    pub fn is_finished(&self) -> bool {
        self.groups.iter().all(|group| group.open == 0 && group.unsent.is_empty())
    }

    fn note(&mut self, position: u16, answer: Answer) {
        if let Some(group) = self.groups.get_mut(usize::from(position) / GROUP_REPORTS) {
            group.note(1 << (usize::from(position) % GROUP_REPORTS), answer);
        }
    }

    /// Makes frames of the answers that are due: those of complete groups, or all of them once `flush_at` has come.
    fn flush(&mut self) -> Vec<Frame> {
        let now = self.context.current();
        let everything = self.flush_at.take_if(|due| *due <= now).is_some();
        let mut frames = Vec::new();
        for (pending, group) in
            self.groups.iter_mut().zip(0..).filter(|(pending, _)| everything || pending.open == 0)
        {
            for (answer, members) in pending.unsent.drain(..) {
                self.metrics.note_answers(answer, members.count_ones());
                let body = match answer {
                    Answer::Notice(notice) => FrameBody::Notice(notice),
                    Answer::Verdict(verdict) => {
                        let digest = pending.group.digest(&self.committee, verdict, members);
                        FrameBody::Verdict(verdict, self.key.sign(&digest))
                    }
                };
                frames.push(Frame { group, members, body });
            }
        }
        // In a backlog a group's answers come far apart, and each part would need a signature. So the wait grows to a
        // fifth of the time that the upload has already waited, which saves most of those signatures.
        let group_wait = GROUP_WAIT_MIN.max(now.duration_since(self.began).unwrap_or_default() / 5);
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
