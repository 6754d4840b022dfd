//! What a meter and an operator, or a gateway, say to each other over UDP. [`crate::coap`] carries it.
//!
//! Each request is answered within about a second, and never with more bytes than it had, so a forged sender address
//! amplifies nothing. A server that has said "pending" follows that with the verdict or receipt, which still fits.
//! Only a rejection may be longer than an envelope or a parcel. It goes whole in answer to a poll, which is padded.
//! A poll without its padding is a *probe*, which has room for a notice or a note.

use crate::answer::{GROUP_REPORTS, Group, Notice, Verdict};
use crate::custody::{CustodyNote, CustodyTicket};
use crate::keys::Signature;
use crate::note::Note;
use crate::parcel::Parcel;
use crate::receipt::{Placement, Receipt, ShortReceipt, SignedVerdict};
use crate::report::Report;
use crate::roster::Class;
use crate::shared::{Bytes, part_of};
use crate::signed_time::{Challenge, FreshTimes, JoinedTimes, SignedTime};
use crate::ticket::{ShortTicket, ShortTickets, Ticket, TicketKey};
use crate::wire::{self, DecodeError};
use crate::{Hash, Interval, MeterId, Operator, ReportId, Threshold, billing};
use alloc::vec;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::{hash, merkle};

/// No request or response is longer, CoAP's header included. It fits the smallest packet that IPv6 must carry.
pub const DATAGRAM_BYTES_MAX: usize = 1152;
/// The longest that a request is held in the hope of a verdict. CoAP clients send again after 2 s.
pub const HOLD_MS: u64 = 900;

/// A gateway's `wait_ms` from this up makes its hint a *deferral*. What lies above it counts seconds.
pub const DEFERRAL_MS_MIN: u16 = 60_000;

/// A handover travels in pieces of this size.
pub const PIECE_BYTES_MAX: usize = 1024;
/// Or of this size, on a path that drops those. Its datagram is shorter than any report's.
pub const SMALL_PIECE_BYTES: usize = 384;
/// Every meter is built to follow a handover of this length. A ceremony makes no longer one unless each operator says so.
pub const HANDOVER_BYTES_USUAL: usize = 8192;

const PATH_BYTES_MAX: usize = GROUP_REPORTS.ilog2() as usize * size_of::<Hash>();
/// The longest [`Response::Verdict`].
const VERDICT_BYTES_MAX: usize = 9 + PATH_BYTES_MAX + size_of::<Signature>();
/// How much of a request's payload is used up by "pending", and by the CoAP around the answer that follows.
const PENDING_BYTES_MAX: usize = 26;
/// The kinds of an envelope that asks for a receipt, and for a note.
const ENVELOPE: u8 = 11;
const ENVELOPE_FOR_NOTE: u8 = 12;
const SHORT_PROBE: u8 = 13;
const FRESH_TIME: u8 = 14;

pub(crate) fn envelope_kind(wants_note: bool) -> u8 {
    if wants_note { ENVELOPE_FOR_NOTE } else { ENVELOPE }
}

/// `version || kind: u8 || ...`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// To an operator: `counter || ticket || report`.
    Report(Credential, Report),
    /// To an operator: `counter || ticket || interval || meter || id || padding`. A *short probe* ends after the meter.
    Poll(Credential, Subject),
    /// To a gateway: a parcel.
    Parcel(Parcel),
    /// To a gateway: `digest of the parcel || padding`.
    ParcelPoll(Hash),
    /// To either: `epoch || offset || padding`.
    Handover(Wanted),
    /// To the utility's office, or to a gateway for it: `request || padding`.
    Billing(billing::Request),
    /// To an operator, which is to ask all the others and bring back the receipt. With the report it is an *envelope*:
    /// `counter || short tickets || ticket || report`. Without, it is
    /// `counter || ticket || interval || meter || id || count || short tickets || padding`.
    Relay(Relay),
    /// To either: `padding`. It asks which time has come.
    Time {
        /// Whether it is as long as a request for a whole piece of a handover, which a flooded server prefers.
        is_whole: bool,
        /// Whether the padding begins with 1, which asks a gateway for [`JoinedTimes`].
        joins: bool,
    },
    /// To either: `epoch || nonce || padding`. It asks what the time is now.
    FreshTime {
        /// What the answer is to be signed with.
        challenge: Challenge,
        /// As for [`Self::Time`].
        is_whole: bool,
    },
}

impl Request {
    /// Writes a [`Self::Report`].
    pub fn report(credential: Credential, report: &[u8]) -> Vec<u8> {
        [&wire::encode_datagram(&(0u8, credential)), report].concat()
    }

    /// Writes a [`Self::Poll`], padded to the size of a verdict.
    pub fn poll(credential: Credential, subject: Subject) -> Vec<u8> {
        padded(Self::probe(credential, subject), VERDICT_BYTES_MAX)
    }

    /// Writes a [`Self::Poll`] with no padding, which asks only whether the report has come and when its verdict is due.
    pub fn probe(credential: Credential, subject: Subject) -> Vec<u8> {
        wire::encode_datagram(&(1u8, credential, subject))
    }

    /// Writes a probe about a subject [without its id](Subject::without_id), which asks whether any report has come.
    pub fn short_probe(credential: Credential, subject: Subject) -> Vec<u8> {
        let mut bytes = Self::probe(credential, subject);
        bytes[1] = SHORT_PROBE;
        bytes.truncate(bytes.len() - size_of::<ReportId>());
        bytes
    }

    /// Writes a [`Self::Parcel`].
    pub fn parcel(parcel: &Parcel) -> Vec<u8> {
        [wire::encode_datagram(&2u8), parcel.encode()].concat()
    }

    /// Writes a [`Self::ParcelPoll`], padded to the size of a receipt with a quorum of signatures.
    pub fn parcel_poll(parcel: &Hash, threshold: Threshold) -> Vec<u8> {
        padded(Self::parcel_probe(parcel), receipt_bytes(GROUP_REPORTS, threshold.quorum()))
    }

    /// The same with no padding, which asks only whether the parcel has come.
    pub fn parcel_probe(parcel: &Hash) -> Vec<u8> {
        wire::encode_datagram(&(3u8, parcel))
    }

    /// Writes a [`Self::Relay`] with the report. `keys` has the meter's for each operator in turn, the relay included.
    pub fn envelope(parcel: &Parcel, keys: &[TicketKey], relay: Operator, counter: u32) -> Vec<u8> {
        Self::envelope_for(false, parcel, keys, relay, counter)
    }

    /// The same, asking for a note or else for the receipt.
    pub fn envelope_for(
        wants_note: bool,
        parcel: &Parcel,
        keys: &[TicketKey],
        relay: Operator,
        counter: u32,
    ) -> Vec<u8> {
        let tickets = ShortTickets::new(&parcel.id(), keys, relay);
        let own = keys[relay.index()].envelope_ticket(&parcel.id(), counter, &tickets, wants_note);
        [
            &[wire::DATAGRAM_VERSION, envelope_kind(wants_note)][..],
            &counter.to_le_bytes(),
            tickets.as_bytes(),
            &own.0,
            parcel.report(),
        ]
        .concat()
    }

    /// Writes a [`Self::Relay`] without the report, padded to the size of a notice and `f + 1` rejections. A short receipt is shorter.
    pub fn relay_poll(
        subject: Subject,
        keys: &[TicketKey],
        relay: Operator,
        counter: u32,
        threshold: Threshold,
    ) -> Vec<u8> {
        let room = PENDING_BYTES_MAX + receipt_bytes(relay_group_reports(threshold), threshold.witnesses());
        padded(Self::relay_probe(subject, keys, relay, counter), room)
    }

    /// The same with no padding, which asks for a note.
    pub fn relay_probe(subject: Subject, keys: &[TicketKey], relay: Operator, counter: u32) -> Vec<u8> {
        let tickets = ShortTickets::new(&subject.id, keys, relay);
        let digest = relay_poll_digest(subject.interval, &subject.id, &tickets);
        let credential = Credential { counter, ticket: keys[relay.index()].ticket(&digest, counter) };
        wire::encode_datagram(&(7u8, credential, subject, tickets))
    }

    /// Writes a [`Self::Handover`], padded to the size of its answer.
    pub fn handover(Wanted { epoch, offset, bytes }: Wanted) -> Vec<u8> {
        let request = wire::encode_datagram(&(4u8, epoch, offset));
        let length = request.len() + bytes;
        padded(request, length)
    }

    /// Writes a [`Self::Billing`], padded to the size of its longest response.
    pub fn billing(request: &billing::Request) -> Vec<u8> {
        let bytes = wire::encode_datagram(&(5u8, request));
        let length = bytes.len().max(2 + request.response_bytes_max());
        padded(bytes, length)
    }

    /// Writes a [`Self::Time`], padded to the size of an answer with so many signed times, or else in full.
    pub fn time(count: usize, is_whole: bool) -> Vec<u8> {
        let length = if is_whole { 2 + PIECE_BYTES_MAX } else { 6 + count * SignedTime::BYTES };
        padded(wire::encode_datagram(&8u8), length)
    }

    /// The same, asking for them joined. Unless it `is_short`, it has room for whole ones, which an older gateway sends.
    pub fn joined_time(count: usize, is_short: bool) -> Vec<u8> {
        let length = if is_short { 2 + JoinedTimes::bytes(count) } else { 6 + count * SignedTime::BYTES };
        padded(vec![wire::DATAGRAM_VERSION, 8, 1], length)
    }

    /// Writes a [`Self::FreshTime`], padded to the size of an answer whose times so many `nonces` share, or else in full.
    pub fn fresh_time(challenge: Challenge, count: usize, nonces: usize, is_whole: bool) -> Vec<u8> {
        let length = 2 + if is_whole { PIECE_BYTES_MAX } else { FreshTimes::bytes_max(nonces, count) };
        padded(wire::encode_datagram(&(FRESH_TIME, challenge)), length)
    }

    /// Reads any of them.
    pub fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        Self::decode_ending_in(bytes, None)
    }

    /// Where the report is, in a request that brings one to a committee of seven.
    pub(crate) fn usual_report(bytes: &Bytes) -> Option<Bytes> {
        let tickets = match *bytes.get(1)? {
            0 => 0,
            ENVELOPE | ENVELOPE_FOR_NOTE => 6 * size_of::<ShortTicket>(),
            _ => return None,
        };
        Some(part_of(bytes, bytes.get(2 + size_of::<Credential>() + tickets..)?))
    }

    /// As [`Self::decode`], given a report that has been read from the end of these bytes.
    pub(crate) fn decode_ending_in(bytes: &Bytes, mut known: Option<Report>) -> Result<Self, DecodeError> {
        let mut report = |end: &[u8]| {
            known
                .take_if(|it| it.bytes().len() == end.len())
                .map_or_else(|| Report::decode(part_of(bytes, end)), Ok)
        };
        let rest = &mut wire::after_datagram_version(bytes)?;
        match wire::take::<u8>(rest)? {
            0 => Ok(Self::Report(wire::take(rest)?, report(rest)?)),
            1 => Ok(Self::Poll(wire::take(rest)?, wire::take(rest)?)),
            2 => Ok(Self::Parcel(Parcel::decode(&part_of(bytes, rest))?)),
            3 => Ok(Self::ParcelPoll(wire::take(rest)?)),
            4 => {
                let (epoch, offset) = wire::take(rest)?;
                Ok(Self::Handover(Wanted { epoch, offset, bytes: rest.len().min(PIECE_BYTES_MAX) }))
            }
            5 => Ok(Self::Billing(wire::take(rest)?)),
            7 => {
                let (credential, subject, tickets) = wire::take(rest)?;
                Ok(Self::Relay(Relay {
                    credential,
                    subject,
                    tickets,
                    report: None,
                    wants_note: rest.is_empty(),
                    custody: None,
                }))
            }
            8 => Ok(Self::Time { is_whole: rest.len() >= PIECE_BYTES_MAX, joins: rest.first() == Some(&1) }),
            FRESH_TIME => {
                Ok(Self::FreshTime { is_whole: rest.len() >= PIECE_BYTES_MAX, challenge: wire::take(rest)? })
            }
            kind @ (ENVELOPE | ENVELOPE_FOR_NOTE) => {
                Relay::open(report, kind == ENVELOPE_FOR_NOTE, wire::take(rest)?, rest).map(Self::Relay)
            }
            SHORT_PROBE => {
                let (credential, interval, meter) = wire::take(rest)?;
                Ok(Self::Poll(credential, Subject { interval, meter, id: ReportId::default() }.without_id()))
            }
            _ => Err(DecodeError::Malformed("no request is of this kind".into())),
        }
    }
}

/// What a meter asks of the operator that it has picked as its relay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relay {
    /// Its ticket is a [`TicketKey::envelope_ticket`], or in a poll is for the [`relay_poll_digest`].
    pub credential: Credential,
    /// Which report.
    pub subject: Subject,
    /// What the relay shows each peer.
    pub tickets: ShortTickets,
    /// After the cutoff a meter leaves this out, and only asks for the receipt.
    pub report: Option<Report>,
    /// Whether acks are to come as a [`Note`], in place of a receipt.
    pub wants_note: bool,
    /// It comes [beside the payload](crate::coap::observe_custody). If it is good, notes are of custody, and a poll is parked.
    pub custody: Option<CustodyTicket>,
}

impl Relay {
    /// Reads what follows an envelope's counter. It has no count of tickets, but only one size of committee leaves a report
    /// of a possible length.
    fn open(
        mut report: impl FnMut(&[u8]) -> Result<Report, DecodeError>,
        wants_note: bool,
        counter: u32,
        body: &[u8],
    ) -> Result<Self, DecodeError> {
        let with_peers = |peers| {
            let rest = &mut &body[..];
            let (tickets, ticket) = (ShortTickets::read(peers, rest).ok()?, wire::take(rest).ok()?);
            let (credential, report) = (Credential { counter, ticket }, report(rest).ok()?);
            let subject = (&report).into();
            Some(Self { credential, subject, tickets, report: Some(report), wants_note, custody: None })
        };
        let relay = [6, 3, 9].into_iter().find_map(with_peers);
        relay.ok_or_else(|| DecodeError::Malformed("the envelope holds no report".into()))
    }
}

/// The most reports in a relay's group: with more, "pending" and a short receipt could outgrow a household's envelope.
pub fn relay_group_reports(threshold: Threshold) -> usize {
    let report_bytes = Class::Household.width().report_bytes(threshold.faults());
    let envelope_bytes = 2 + size_of::<Credential>() + 4 * (threshold.size() - 1) + report_bytes;
    let fits =
        |&count: &usize| PENDING_BYTES_MAX + 2 + ShortReceipt::bytes_max(threshold, count) <= envelope_bytes;
    (0..=GROUP_REPORTS.ilog2()).map(|height| 1 << height).rfind(fits).unwrap_or(1)
}

/// A piece of the [`crate::committee_chain::Handover`] to an epoch. Asking for no bytes tells whether there is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wanted {
    /// The epoch, plus [`Self::ANNOUNCEMENT`] or [`Self::PREDECESSOR`] if that is what is wanted.
    pub epoch: u32,
    /// Where the piece starts in the handover's encoding.
    pub offset: u32,
    /// Its length at most: that of the padding.
    pub bytes: usize,
}

impl Wanted {
    /// Added to an epoch, it asks for the announcement in place of the handover. A server that knows nothing of
    /// announcements then truly says that it has none.
    pub const ANNOUNCEMENT: u32 = 1 << 31;
    /// Added to an epoch, it asks for the handover with the file of the committee that handed over, in place of the new
    /// one's. That is for a meter which was given the new one before it took over.
    pub const PREDECESSOR: u32 = 1 << 30;

    /// The epoch whose announcement is wanted, unless a handover is.
    pub fn announced_epoch(&self) -> Option<u32> {
        self.epoch.checked_sub(Self::ANNOUNCEMENT)
    }
}

/// Shows an operator that a request is from the meter, and whether it has been seen before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    /// Higher in each datagram about one interval.
    pub counter: u32,
    /// The ticket for the report's id and this counter.
    pub ticket: Ticket,
}

/// What a poll's ticket is for.
///
/// A report names its interval, but a poll only claims one. Without this, anyone could turn last interval's datagram into a
/// poll about this one, with a counter that makes all of the meter's own look like replays.
pub fn poll_digest(interval: Interval, id: &ReportId) -> Hash {
    hash("gridsum/1 poll", &[&interval.to_le_bytes(), &id.0])
}

/// The same for a poll to a relay, whose ticket covers the peers' too.
pub fn relay_poll_digest(interval: Interval, id: &ReportId, tickets: &ShortTickets) -> Hash {
    hash("gridsum/2 relay poll", &[&interval.to_le_bytes(), &id.0, tickets.as_bytes()])
}

/// Which report a request is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Subject {
    /// Its interval.
    pub interval: Interval,
    /// Its meter.
    pub meter: MeterId,
    /// Its id.
    pub id: ReportId,
}

impl Subject {
    /// What a short probe is about. The interval stands in for the id, so that no other interval's notice passes for its answer.
    pub fn without_id(mut self) -> Self {
        self.id = ReportId::default();
        self.id.0[..size_of::<Interval>()].copy_from_slice(&self.interval.to_le_bytes());
        self
    }
}

impl From<&Report> for Subject {
    fn from(report: &Report) -> Self {
        Self { interval: report.header().interval, meter: report.header().meter, id: report.id() }
    }
}

impl From<&Parcel> for Subject {
    fn from(parcel: &Parcel) -> Self {
        Self { interval: parcel.interval(), meter: parcel.meter(), id: parcel.id() }
    }
}

/// Behind the version byte.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// From an operator: final, and signed.
    Verdict(GroupVerdict),
    /// From an operator: why there is no verdict, and when to ask again.
    Notice {
        /// Usually [`Notice::Pending`], or [`Notice::Missing`].
        notice: Notice,
        /// How long to wait.
        wait_ms: u16,
        /// See [`crate::ticket::TicketKey::notice_tag`].
        tag: Ticket,
    },
    /// The same from a gateway, or from an operator that could not check the ticket. Nothing vouches for it.
    Hint {
        /// What is said.
        notice: Notice,
        /// How long to wait.
        wait_ms: u16,
    },
    /// From a relay or a gateway: final, if it verifies.
    Receipt(Receipt),
    /// From either: a piece of a handover. Only the whole can be verified, and each server may have other signatures in it.
    Piece {
        /// The length of the whole, or 0 if the server knows of no such epoch.
        total: u32,
        /// The piece.
        #[borsh(deserialize_with = "wire::read_list")]
        bytes: Vec<u8>,
    },
    /// From the utility's office, or from a gateway for it.
    Billing(billing::Response),
    /// From an operator, its own. From a gateway, the latest `f + 1` that it has.
    Times(#[borsh(deserialize_with = "wire::read_list")] Vec<SignedTime>),
    /// From a relay that was asked for it: the report is saved, if a quorum of its tags are right.
    Note(Note),
    /// From a relay or a gateway: the report is saved, if it verifies.
    ShortReceipt(ShortReceipt),
    /// From a relay whose note is overdue: the peers that hold the report, each by its [`TicketKey::held_tag`].
    Holders(Note),
    /// From a relay that was asked for it: these operators have custody of the report, if their tags are right.
    Custody(CustodyNote),
    /// From either, for a [`Request::FreshTime`].
    FreshTimes(FreshTimes),
    /// From a gateway that was asked for them, in place of [`Self::Times`].
    JoinedTimes(JoinedTimes),
}

impl From<Receipt> for Response {
    fn from(receipt: Receipt) -> Self {
        match receipt.short {
            Some(short) => Self::ShortReceipt(short),
            None => Self::Receipt(receipt),
        }
    }
}

impl Response {
    /// The receipt in it, if any, for one who has asked about this report. It is yet to be verified.
    pub fn into_receipt(self, epoch: u32, subject: Subject) -> Option<Receipt> {
        match self {
            Self::Receipt(receipt) if receipt.subject() == subject => Some(receipt),
            Self::ShortReceipt(short) => Some(Receipt::from_short(epoch, subject, short)),
            _ => None,
        }
    }

    /// Whether it is a receipt, of either form.
    pub fn is_receipt(&self) -> bool {
        matches!(self, Self::Receipt(_) | Self::ShortReceipt(_))
    }

    /// Says that the receipt will come unasked within so many seconds, once the meter's link has room.
    pub fn deferral(wait_s: u64) -> Self {
        let wait_ms = DEFERRAL_MS_MIN.saturating_add(wait_s.try_into().unwrap_or(u16::MAX));
        Self::Hint { notice: Notice::Pending, wait_ms }
    }

    /// Denies a handover, and says by its one byte that an announcement is worth asking for.
    pub fn only_announced() -> Self {
        Self::Piece { total: 0, bytes: alloc::vec![1] }
    }
}

/// One operator's verdict on all of a group of unrelated reports, which share its signature, as one of them sees it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupVerdict {
    /// What is said.
    pub verdict: Verdict,
    /// The report's position in the group.
    pub position: u8,
    /// The size of the group.
    pub count: u8,
    /// From the report's leaf to the group's root.
    #[borsh(deserialize_with = "crate::wire::read_list")]
    pub path: Vec<Hash>,
    /// On [`Group::digest`], with every member named.
    pub signature: Signature,
}

impl GroupVerdict {
    /// Gives one verdict to 1 to [`GROUP_REPORTS`] reports, by their leaves, and returns what each is sent.
    pub fn sign(
        committee: &Hash,
        interval: Interval,
        verdict: Verdict,
        leaves: &[Hash],
        sign: impl FnOnce(&Hash) -> Signature,
    ) -> impl Iterator<Item = Self> {
        let (tree, count) = (merkle::Tree::new(leaves), leaves.len() as u8);
        let group = Group { interval, count, root: tree.root() };
        let signature = sign(&group.digest(committee, verdict, Group::everyone(count)));
        let path = move |position: u8| tree.path(position.into());
        (0..count).map(move |position| Self { verdict, position, count, path: path(position), signature })
    }

    /// The same as part of a receipt. It is yet to be verified.
    pub fn into_placement(self, operator: Operator) -> Placement {
        let Self { verdict, position, count, path, signature } = self;
        let signed = SignedVerdict { operator, verdict, members: Group::everyone(count), signature };
        Placement { position, count, path, verdicts: vec![signed] }
    }
}

/// The longest [`Response::Receipt`] of one group of so many reports.
fn receipt_bytes(reports: usize, signatures: usize) -> usize {
    68 + reports.ilog2() as usize * size_of::<Hash>() + signatures * (6 + size_of::<Signature>())
}

fn padded(mut bytes: Vec<u8>, length: usize) -> Vec<u8> {
    bytes.resize(length, 0);
    bytes
}
