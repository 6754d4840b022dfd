//! An operator's answers to an upload.
//!
//! Answers stream back as [`Frame`]s while reports are decided. The upload is cut into [`Group`]s of 32, and
//! one signature gives a verdict to any subset of a group. All operators see the same groups, so a receipt
//! needs one Merkle path for all five signatures.

use crate::keys::Signature;
use crate::wire::{self, DecodeError};
use crate::{Hash, Interval, MeterId, ReportId, Slice};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::{hash, hash_each, merkle};
use serde::{Deserialize, Serialize};

/// Reports `32 g` to `32 g + 31` of an upload are its group `g`.
pub const GROUP_REPORTS: usize = u32::BITS as usize;

/// What an operator says of one report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Final, and signed.
    Verdict(Verdict),
    /// Not final, and not signed.
    Notice(Notice),
}

/// A final answer. A meter believes `2f + 1` acks, or `f + 1` rejections.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// The ack: this operator will see to it that the report is counted.
    Saved,
    /// The interval was decided without it.
    Late,
    /// The meter signed another reading for this interval, and this one is not counted.
    Conflict,
    /// Its range proof or its shares are bad.
    Invalid,
}

/// Why there is no verdict. One operator may lie, so a notice is a hint and no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Notice {
    /// Worth asking again.
    #[error("not decided yet; ask again")]
    Pending,
    /// Worth asking again.
    #[error("the operator is busy or catching up; try again shortly")]
    Busy,
    /// Worth asking again.
    #[error("the interval has not closed yet; check the meter's clock")]
    Future,
    /// The list is pruned.
    #[error("the interval is too old for this operator to say")]
    Unknown,
    /// Not a report.
    #[error("the report is malformed")]
    Malformed,
    /// The upload names another interval.
    #[error("the report is for another interval than its upload")]
    WrongInterval,
    /// Another committee is in charge of this interval.
    #[error("the report is for another epoch; fetch the current committee file")]
    WrongEpoch,
    /// Not in the roster.
    #[error("the meter is not enrolled for this interval")]
    UnknownMeter,
    /// Not what the roster says.
    #[error("the meter is enrolled in another class")]
    WrongClass,
    /// Forged, damaged, or made for another committee.
    #[error("the meter's signature does not verify")]
    BadSignature,
    /// Another of this operator's workers serves the meter.
    #[error("this meter is served by worker {0}; send it there")]
    WrongWorker(Slice),
    /// Forged, damaged, or made with another key than the roster has.
    #[error("the ticket is not this meter's; is it enrolled with this key?")]
    BadTicket,
    /// The answer to a poll: the report has not come, and there is still time.
    #[error("the report has not arrived; send it again")]
    Missing,
}

impl Notice {
    /// Whether sending the same report to the same place again may give a verdict.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Pending | Self::Busy | Self::Future | Self::Missing)
    }
}

/// One piece of a response: a length byte, then the frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Frame {
    /// Which group of the upload.
    pub group: u16,
    /// Bit `i` stands for the group's report `i`.
    pub members: u32,
    /// What is said of them.
    pub body: FrameBody,
}

/// What a [`Frame`] says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FrameBody {
    /// A verdict, with the operator's signature on [`Group::digest`].
    Verdict(Verdict, Signature),
    /// A notice.
    Notice(Notice),
}

impl Frame {
    /// Appends this frame to a response.
    pub fn write(&self, response: &mut Vec<u8>) {
        let bytes = wire::encode(self);
        response.push(bytes.len() as u8);
        response.extend(bytes);
    }

    /// Takes a frame from the front of a response, or `None` if all of it has not arrived yet.
    pub fn read(response: &mut &[u8]) -> Result<Option<Self>, DecodeError> {
        let Some((&length, rest)) = response.split_first() else { return Ok(None) };
        let Some((frame, rest)) = rest.split_at_checked(length.into()) else { return Ok(None) };
        *response = rest;
        wire::decode(frame).map(Some)
    }
}

const LEAF: &str = "gridsum/1 answer leaf";

/// Up to 32 neighbouring reports of an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Group {
    /// The upload's interval.
    pub interval: Interval,
    /// How many reports.
    pub count: u8,
    /// The Merkle root of their leaves.
    pub root: Hash,
}

impl Group {
    /// The group with these leaves. A malformed report's leaf is all zeros.
    pub fn new(interval: Interval, leaves: &[Hash]) -> Self {
        Self { interval, count: leaves.len() as u8, root: merkle::root(leaves) }
    }

    /// The leaf for one report.
    pub fn leaf(meter: MeterId, id: &ReportId) -> Hash {
        hash(LEAF, &[&meter.to_le_bytes(), &id.0])
    }

    /// The leaves for many reports, hashed side by side.
    pub fn leaves(reports: impl IntoIterator<Item = (MeterId, ReportId)>) -> Vec<Hash> {
        hash_each(LEAF, reports, |(meter, id), message| message.put_all(&[&meter.to_le_bytes(), &id.0]))
    }

    /// Cuts leaves into groups of these sizes, and hashes their trees side by side.
    pub fn all(interval: Interval, mut leaves: Vec<Hash>, sizes: &[usize]) -> Vec<Self> {
        let mut rest = &mut leaves[..];
        let roots = merkle::roots(sizes.iter().map_while(|&size| rest.split_off_mut(..size)).collect());
        roots.into_iter().zip(sizes).map(|(root, &size)| Self { interval, count: size as u8, root }).collect()
    }

    /// Names every member of a group of this size.
    pub fn everyone(count: u8) -> u32 {
        !u32::MAX.unbounded_shl(count.into())
    }

    /// What an operator signs to give `verdict` to `members`.
    pub fn digest(&self, committee: &Hash, verdict: Verdict, members: u32) -> Hash {
        wire::digest("gridsum/1 answer", &(committee, self.interval, self.count, self.root, verdict, members))
    }
}
