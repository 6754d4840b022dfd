//! The answering side of relaying: this worker's verdicts on the groups that one relay has forwarded to it. That may be its own.
//!
//! A forward is looked at only when it has had answers, or when its timer runs out. So those in a backlog cost no time.

use super::message::{FORWARD_GROUPS_MAX, GroupCustody, GroupSignature, SIGNATURES_MAX};
use super::{FIRST_FOLLOW_UP, Framer, UnsignedFrame, positions};
use gridsum_protocol::Hash;
use gridsum_protocol::answer::{Answer, FrameBody, GROUP_REPORTS, Group, Notice, Verdict};
use gridsum_protocol::custody::CustodyTag;
use gridsum_protocol::keys::Signature;
use gridsum_protocol::note::SavedTag;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// How many of one relay's forwards may wait for verdicts, before the oldest is dropped. In a backlog those of an honest
/// relay hold over a million reports.
const FORWARDS_WAITING_MAX: usize = 16_384;
/// The longest that an answer waits for the rest of its group. A relay's group is certified at one time, so a member that
/// takes longer is likely to be a hacked meter's.
const GROUP_WAIT_MAX: Duration = Duration::from_millis(500);

/// One relay's forwards that still wait for verdicts.
#[derive(Default)]
pub struct OpenForwards {
    open: BTreeMap<ForwardId, OpenForward>,
    next: u64,
    /// When each forward that has unsent answers is to be looked at.
    due: BTreeSet<(SystemTime, ForwardId)>,
    /// The tags that may leave.
    custody: Vec<GroupCustody>,
}

/// Names an open forward. Older ones are less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ForwardId(u64);

struct OpenForward {
    /// One for each of the framer's groups.
    asked: Vec<Asked>,
    framer: Framer,
}

/// What goes back with the verdicts on a group, or before them.
#[derive(Default)]
pub struct Asked {
    /// The relay's number for it.
    pub serial: u64,
    /// The members that want notes.
    pub notes: u32,
    /// This operator's tag for each of those. None leaves but with an ack of its member.
    pub tags: Vec<SavedTag>,
    /// The members that want tags of custody, and have had none.
    pub custody: u32,
    /// This operator's, by position, if any member wants one.
    pub custody_tags: Vec<CustodyTag>,
}

/// A frame that is due, with what goes beside it.
pub struct DueFrame {
    /// The frame.
    pub frame: UnsignedFrame,
    serial: u64,
    tags: Vec<SavedTag>,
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
    /// Signs frames.
    pub fn sign(frames: Vec<DueFrame>, sign: impl FnOnce(&[Hash]) -> Vec<Signature>) -> Self {
        let (mut all, signed) =
            (Self::default(), UnsignedFrame::sign_all(frames.iter().map(|it| &it.frame), sign));
        for (DueFrame { frame, serial, tags }, signed) in frames.into_iter().zip(signed) {
            let (Group { interval, count, root }, members) = (frame.group, frame.members);
            match signed.body {
                FrameBody::Verdict(verdict, signature) => {
                    let signed =
                        GroupSignature { serial, interval, count, root, verdict, members, signature, tags };
                    all.signatures.push(signed);
                }
                FrameBody::Notice(Notice::BadSignature) => all.forged.push((serial, members)),
                FrameBody::Notice(_) => {}
            }
        }
        all
    }
}

impl OpenForwards {
    /// Takes a forward that has been admitted.
    pub fn add(&mut self, asked: Vec<Asked>, framer: Framer) -> ForwardId {
        self.next += 1;
        let forward = OpenForward { asked, framer: framer.with_group_wait_max(GROUP_WAIT_MAX) };
        self.open.insert(ForwardId(self.next), forward);
        if self.open.len() > FORWARDS_WAITING_MAX {
            self.open.pop_first();
        }
        ForwardId(self.next)
    }

    /// Whether a forward still waits.
    pub fn has(&self, id: ForwardId) -> bool {
        self.open.contains_key(&id)
    }

    /// Takes the round's word that it has custody of the reports at these positions.
    pub fn note_custody(&mut self, id: ForwardId, kept: impl IntoIterator<Item = u16>) {
        let Some(OpenForward { asked, framer }) = self.open.get_mut(&id) else { return };
        let mut groups = [0; FORWARD_GROUPS_MAX];
        for position in kept.into_iter().map(usize::from) {
            groups[position / GROUP_REPORTS] |= 1 << (position % GROUP_REPORTS);
        }
        for ((asked, group), kept) in asked.iter_mut().zip(framer.groups()).zip(groups) {
            let members = asked.custody & kept;
            asked.custody &= !kept;
            if members != 0 {
                let tags = positions(members).map(|position| asked.custody_tags[position]).collect();
                self.custody.push(GroupCustody { serial: asked.serial, root: group.root, members, tags });
            }
        }
    }

    /// Takes out the tags that may leave.
    pub fn take_custody(&mut self) -> Vec<GroupCustody> {
        std::mem::take(&mut self.custody)
    }

    /// Takes answers from the round, and returns whether the forward still waited for any.
    ///
    /// An ack promises more than custody, so it brings the tag of a report that came only after the relay's question.
    pub fn note(&mut self, id: ForwardId, answers: Vec<(u16, Answer)>) -> bool {
        self.note_custody(
            id,
            answers.iter().filter(|it| it.1 == Answer::Verdict(Verdict::Saved)).map(|it| it.0),
        );
        let Some(forward) = self.open.get_mut(&id) else { return false };
        forward.framer.note(answers);
        self.due.insert((UNIX_EPOCH, id));
        true
    }

    /// When [`Self::take_due`] next has something to do, unless answers come first. It is `None` if no forward waits.
    pub fn next_due(&self) -> Option<SystemTime> {
        let expiry = self.open.values().next()?.framer.began() + FIRST_FOLLOW_UP;
        Some(self.due.first().map_or(expiry, |&(due, _)| due.min(expiry)))
    }

    /// Takes out frames that are due, until their verdicts fill a message. Forwards that are finished or too old are dropped.
    pub fn take_due(&mut self, now: SystemTime) -> Vec<DueFrame> {
        let (mut frames, mut verdicts) = (Vec::new(), 0);
        while verdicts < SIGNATURES_MAX
            && let Some(&(_, id)) = self.due.first().filter(|(due, _)| *due <= now)
        {
            self.due.pop_first();
            let Some(OpenForward { asked, framer }) = self.open.get_mut(&id) else { continue };
            for frame in framer.flush(now) {
                verdicts += usize::from(matches!(frame.answer, Answer::Verdict(_)));
                frames.extend(asked.get(usize::from(frame.index)).map(|asked| asked.accompany(frame)));
            }
            self.due.extend(framer.flush_at().map(|due| (due, id)));
            if framer.is_finished() {
                self.open.remove(&id);
            }
        }
        while self.open.values().next().is_some_and(|it| it.framer.began() + FIRST_FOLLOW_UP <= now) {
            self.open.pop_first();
        }
        frames
    }
}

impl Asked {
    fn accompany(&self, frame: UnsignedFrame) -> DueFrame {
        let acked = if frame.answer == Answer::Verdict(Verdict::Saved) { frame.members } else { 0 };
        let tagged = positions(self.notes).zip(&self.tags).filter(|(position, _)| acked >> position & 1 == 1);
        DueFrame { frame, serial: self.serial, tags: tagged.map(|(_, tag)| *tag).collect() }
    }
}
