//! What a relay and its peers say to each other about the meters that have picked it.

use crate::reports::{split, write};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gridsum_crypto::dealing::split_clue;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::custody::CustodyTag;
use gridsum_protocol::keys::Signature;
use gridsum_protocol::note::SavedTag;
use gridsum_protocol::ticket::ShortTicket;
use gridsum_protocol::{Hash, Interval, MeterId, ReportId};

/// The most groups in one [`Forward`].
pub const FORWARD_GROUPS_MAX: usize = 64;
/// The most signatures in one [`RelayMessage::Verdicts`], and groups in one [`RelayMessage::Custody`]. Verifying so many
/// signatures takes some milliseconds.
pub const SIGNATURES_MAX: usize = 256;
/// The most in one [`RelayMessage::Held`].
pub const HELD_MAX: usize = FORWARD_GROUPS_MAX * gridsum_protocol::answer::GROUP_REPORTS;

/// A message between a relay and the same slice's worker at another operator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RelayMessage {
    /// From the relay.
    Forward(Forward),
    /// Says that the forward with this number has been read, which makes room in the relay's window.
    Received(u64),
    /// Verdicts on groups that the relay has forwarded.
    Verdicts(Vec<GroupSignature>),
    /// Which reports of one forward the sender holds, of those whose meters want notes.
    Held(Vec<Holding>),
    /// The sender's custody of members of groups that the relay has forwarded.
    Custody(Vec<GroupCustody>),
}

/// The sender's custody of some members of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupCustody {
    /// The relay's number for the group.
    pub serial: u64,
    /// The group's root, since a relay that restarts uses its numbers again.
    pub root: Hash,
    /// Of which members.
    pub members: u32,
    /// The sender's tag for each of them.
    pub tags: Vec<CustodyTag>,
}

/// The sender's word that it has one member's report, which came on time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    /// The relay's number for the group.
    pub serial: u64,
    /// The member's position in it.
    pub position: u8,
    /// See [`gridsum_protocol::ticket::TicketKey::held_tag`].
    pub tag: SavedTag,
}

/// Reports of one interval, and questions about them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Forward {
    /// Comes back in [`RelayMessage::Received`]. It rises with each forward to one peer.
    pub number: u64,
    /// The interval.
    pub interval: Interval,
    /// Every operator is sent the same groups, so that one Merkle path serves all the signatures in a receipt.
    pub groups: Vec<ForwardedGroup>,
}

/// The reports that share signatures.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForwardedGroup {
    /// The relay's number for the group, which comes back with its verdicts. `None` if it wants none.
    pub serial: Option<u64>,
    /// From 1 to [`gridsum_protocol::answer::GROUP_REPORTS`]. They are the same for every receiver.
    pub members: Members,
    /// The receiver's ticket for each member.
    pub tickets: Vec<ShortTicket>,
    /// A bit for each member that wants a note.
    pub notes: u32,
    /// A bit for each member that wants tags of custody.
    pub custody: u32,
}

impl ForwardedGroup {
    /// Packs members, each with its ticket.
    pub fn new(serial: Option<u64>, members: impl IntoIterator<Item = (Forwarded, ShortTicket)>) -> Self {
        let (members, tickets): (Vec<_>, _) = members.into_iter().unzip();
        Self { serial, members: Members::from_iter(members), tickets, notes: 0, custody: 0 }
    }
}

/// A group's members in one buffer, each behind its length as a `u16`. One of 40 bytes is a question: `meter || id`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Members(Bytes);

impl Members {
    /// The members, as far as they are whole. Reports share the buffer.
    pub fn iter(&self) -> impl Iterator<Item = Forwarded> {
        let question = |member: &[u8]| {
            let (meter, id) = member.split_first_chunk()?;
            Some(Forwarded::Question(MeterId::from_le_bytes(*meter), ReportId(id.try_into().ok()?)))
        };
        split(&self.0).map(move |it| question(it).unwrap_or_else(|| Forwarded::Report(self.0.slice_ref(it))))
    }

    /// The same without any clues.
    pub(super) fn bare(&self) -> Self {
        let mut bytes = Vec::with_capacity(self.0.len());
        split(&self.0).for_each(|member| write(split_clue(member).0, &mut bytes));
        Self(bytes.into())
    }
}

impl FromIterator<Forwarded> for Members {
    fn from_iter<I: IntoIterator<Item = Forwarded>>(members: I) -> Self {
        let (mut members, mut bytes) = (members.into_iter(), Vec::new());
        let mut question = [0; size_of::<MeterId>() + size_of::<ReportId>()];
        while let Some(member) = members.next() {
            let member = match &member {
                Forwarded::Report(report) => &report[..],
                Forwarded::Question(meter, id) => {
                    borsh::to_writer(&mut question[..], &(meter, id)).expect("that is their size");
                    &question
                }
            };
            bytes.reserve((1 + members.size_hint().0) * (2 + member.len()));
            write(member, &mut bytes);
        }
        Self(bytes.into())
    }
}

/// What is passed on of one meter's request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Forwarded {
    /// The report, and perhaps [its clue](split_clue).
    Report(Bytes),
    /// Only its meter and its id, since the receiver should have it already or the cutoff has passed.
    Question(MeterId, ReportId),
}

/// The sender's verdict on some members of a group. It has all that is needed to verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupSignature {
    /// The relay's number for the group.
    pub serial: u64,
    /// The group's interval.
    pub interval: Interval,
    /// Its size.
    pub count: u8,
    /// The Merkle root of its leaves.
    pub root: Hash,
    /// What is said.
    pub verdict: Verdict,
    /// Of which members.
    pub members: u32,
    /// On [`gridsum_protocol::answer::Group::digest`].
    pub signature: Signature,
    /// If it is an ack, the sender's tag for each of those members that wants a note.
    pub tags: Vec<SavedTag>,
}

impl GroupSignature {
    /// The group that it is about.
    pub fn group(&self) -> gridsum_protocol::answer::Group {
        gridsum_protocol::answer::Group { interval: self.interval, count: self.count, root: self.root }
    }
}
