//! Collects the operators' answers to one upload, until each of its reports has a final answer. Nothing here does I/O.
//!
//! The reports of an upload are cut into *groups* of [`GROUP_REPORTS`], and an operator signs its verdicts on a group
//! under one Merkle root. A retry carries whole groups, even if only one member still waits. The root then stays the
//! same, so verdicts from any number of attempts share one Merkle path, and a receipt does not grow.

use super::delivery::{Delivery, GroupNames, GroupProof, Notices};
use alloc::vec;
use alloc::vec::Vec;
use gridsum_crypto::merkle;
use gridsum_protocol::answer::{Frame, FrameBody, GROUP_REPORTS, Group, Notice, Verdict};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::receipt::{JoinedAcks, SignedVerdict, Votes};
use gridsum_protocol::wire::DecodeError;
use gridsum_protocol::{Interval, MeterId, Operator, OperatorSet, ReportId, Shared, Slice, UnixMs};

/// The votes on the reports of one upload.
pub struct Tracker {
    committee: Shared<Committee>,
    groups: Vec<GroupVotes>,
    finished: Vec<(usize, Delivery)>,
}

impl Tracker {
    /// Starts to follow these reports, given by meter and id in the upload's order.
    pub fn new(committee: Shared<Committee>, interval: Interval, reports: &[(MeterId, ReportId)]) -> Self {
        let groups = reports.chunks(GROUP_REPORTS).map(|reports| GroupVotes::new(interval, reports));
        Self { committee, groups: groups.collect(), finished: Vec::new() }
    }

    /// What to send to `operator` now: the groups in which a report still lacks its verdict, if there are any.
    pub fn attempt(&self, operator: Operator) -> Option<Attempt> {
        let wanted = self.groups.iter().enumerate().filter(|(_, group)| group.wanted_from(operator) != 0);
        let groups: Vec<_> = wanted.map(|(index, group)| (index, group.everyone())).collect();
        (!groups.is_empty()).then_some(Attempt { operator, groups, partial: Vec::new(), redirect: None })
    }

    /// Takes the next bytes of the response to `attempt`. After an error the response is not worth reading on.
    pub fn handle_response(
        &mut self,
        attempt: &mut Attempt,
        bytes: &[u8],
        now: UnixMs,
    ) -> Result<(), Misconduct> {
        let mut buffer = core::mem::take(&mut attempt.partial);
        buffer.extend_from_slice(bytes);
        let mut rest = &buffer[..];
        while let Some(frame) = Frame::read(&mut rest)? {
            self.handle_frame(attempt, frame, now)?;
        }
        attempt.partial = rest.to_vec();
        Ok(())
    }

    /// Stops waiting for the reports whose position in the upload is `unwanted`.
    pub fn give_up(&mut self, unwanted: impl Fn(usize) -> bool, now: UnixMs) {
        for index in 0..self.groups.len() {
            let open = positions(self.groups[index].open);
            let members = mask(open.filter(|position| unwanted(index * GROUP_REPORTS + position)));
            self.finish(index, members, now);
        }
    }

    /// Hands over the reports that have finished since the last call, each with its position in the upload.
    pub fn poll_finished(&mut self) -> Vec<(usize, Delivery)> {
        core::mem::take(&mut self.finished)
    }

    /// Whether every report has finished.
    pub fn is_done(&self) -> bool {
        self.groups.iter().all(|group| group.open == 0)
    }

    fn handle_frame(&mut self, attempt: &mut Attempt, frame: Frame, now: UnixMs) -> Result<(), Misconduct> {
        let operator = attempt.operator;
        let index = attempt.cross_off(&frame)?;
        let group = &mut self.groups[index];
        let news = frame.members & group.wanted_from(operator);
        if news == 0 {
            return Ok(());
        }
        match frame.body {
            FrameBody::Verdict(verdict, signature) => {
                let digest = group.group.digest(&self.committee.fingerprint(), verdict, frame.members);
                if !self.committee.signed_by(operator, &digest, &signature) {
                    return Err(Misconduct::BadSignature);
                }
                group.add_verdict(
                    SignedVerdict { operator, verdict, members: frame.members, signature },
                    news,
                );
            }
            FrameBody::Notice(notice) => {
                if let Notice::WrongWorker(slice) = notice {
                    attempt.redirect = Some(slice);
                }
                positions(news)
                    .for_each(|position| group.members[position].notices.set(operator, Some(notice)));
            }
        }
        let threshold = self.committee.threshold();
        let finished = mask(positions(news).filter(|&position| {
            let ReportVotes { votes, notices, .. } = &group.members[position];
            votes.is_conclusive(threshold) || notices.refusals().count() >= threshold.witnesses()
        }));
        self.finish(index, finished, now);
        Ok(())
    }

    fn finish(&mut self, index: usize, mut members: u32, now: UnixMs) {
        let (group, threshold) = (&mut self.groups[index], self.committee.threshold());
        group.open &= !members;
        while members != 0 {
            let first = members.trailing_zeros() as usize;
            let has_first = |counted: u32| counted >> first & 1 == 1;
            let narrow =
                |alike, &(_, counted): &(_, u32)| alike & if has_first(counted) { counted } else { !counted };
            let alike = group.verdicts.iter().fold(members, narrow);
            members &= !alike;

            let outcome = group.members[first].votes.outcome(threshold);
            let supports = |(signed, counted): &&(SignedVerdict, u32)| {
                has_first(*counted) && (signed.verdict == Verdict::Saved) == (outcome == Some(Verdict::Saved))
            };
            let verdicts: Vec<_> =
                group.verdicts.iter().filter(supports).map(|(signed, _)| *signed).collect();
            let proof = Shared::new(GroupProof {
                epoch: self.committee.terms().epoch,
                interval: group.group.interval,
                names: group.names.clone(),
                joined: JoinedAcks::new(&self.committee, &group.group, &verdicts),
                verdicts,
            });
            self.finished.extend(positions(alike).map(|position| {
                let ReportVotes { votes, notices, .. } = group.members[position];
                let proof = Some((proof.clone(), position as u8));
                (
                    index * GROUP_REPORTS + position,
                    Delivery { outcome, votes, notices, finished_ms: now, proof },
                )
            }));
        }
    }
}

/// One request to one operator, and how much of its response has come.
#[derive(Debug)]
pub struct Attempt {
    operator: Operator,
    /// For each group of the request: its index in the whole upload, and the members still owed a frame.
    groups: Vec<(usize, u32)>,
    /// The start of a frame whose end has not arrived.
    partial: Vec<u8>,
    redirect: Option<Slice>,
}

impl Attempt {
    /// The groups to send, in order, by their index in the whole upload.
    pub fn groups(&self) -> impl ExactSizeIterator<Item = usize> {
        self.groups.iter().map(|&(index, _)| index)
    }

    /// The worker that the operator said to ask instead.
    pub fn redirect(&self) -> Option<Slice> {
        self.redirect
    }

    /// Marks the reports that a frame answers, and returns the index of their group. Each report is owed exactly one
    /// frame, which bounds the length of a response and the work of reading it.
    fn cross_off(&mut self, frame: &Frame) -> Result<usize, Misconduct> {
        let (index, owed) = self.groups.get_mut(usize::from(frame.group)).ok_or(Misconduct::Unasked)?;
        if frame.members == 0 || frame.members & !*owed != 0 {
            return Err(Misconduct::Unasked);
        }
        *owed &= !frame.members;
        Ok(*index)
    }
}

/// What no honest operator sends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misconduct {
    /// Bytes that are no frame.
    #[error("it sent a frame that is {0}")]
    Junk(#[from] DecodeError),
    /// A frame about no report, or about one that has had its frame.
    #[error("it answered what was not asked")]
    Unasked,
    /// A verdict that it did not sign.
    #[error("its signature on a verdict does not verify; is the committee file the current one?")]
    BadSignature,
}

struct GroupVotes {
    group: Group,
    names: Shared<GroupNames>,
    members: Vec<ReportVotes>,
    /// The members that have not finished.
    open: u32,
    /// Each verified verdict, with the members for which it was this operator's first.
    verdicts: Vec<(SignedVerdict, u32)>,
}

impl GroupVotes {
    fn new(interval: Interval, reports: &[(MeterId, ReportId)]) -> Self {
        let leaves: Vec<_> = reports.iter().map(|(meter, id)| Group::leaf(*meter, id)).collect();
        let tree = merkle::Tree::new(&leaves);
        Self {
            group: Group { interval, count: reports.len() as u8, root: tree.root() },
            names: Shared::new(GroupNames { reports: reports.to_vec(), tree }),
            members: vec![ReportVotes::default(); reports.len()],
            open: mask(0..reports.len()),
            verdicts: Vec::new(),
        }
    }

    fn everyone(&self) -> u32 {
        mask(0..self.members.len())
    }

    /// A bit mask of the unfinished members that still need this operator's verdict. Only its first verdict counts. A
    /// member whose ticket it has rejected is left out, since sending that again would not help.
    fn wanted_from(&self, operator: Operator) -> u32 {
        mask(positions(self.open).filter(|&position| {
            let ReportVotes { voters, notices, .. } = &self.members[position];
            !voters.contains(operator) && notices.get(operator) != Some(Notice::BadTicket)
        }))
    }

    fn add_verdict(&mut self, signed: SignedVerdict, news: u32) {
        for position in positions(news) {
            let member = &mut self.members[position];
            member.voters.insert(signed.operator);
            member.votes.add(signed.operator, signed.verdict);
            member.notices.set(signed.operator, None);
        }
        self.verdicts.push((signed, news));
    }
}

#[derive(Clone, Copy, Default)]
struct ReportVotes {
    voters: OperatorSet,
    votes: Votes,
    notices: Notices,
}

fn positions(members: u32) -> impl Iterator<Item = usize> {
    (0..GROUP_REPORTS).filter(move |position| members >> position & 1 == 1)
}

fn mask(positions: impl Iterator<Item = usize>) -> u32 {
    positions.fold(0, |members, position| members | 1 << position)
}
