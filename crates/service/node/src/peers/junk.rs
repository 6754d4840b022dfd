//! *Junk* is what no honest peer of this version sends. A peer that sends much of it loses its link for a while.

use super::{
    AmendmentMessage, ArchiveMessage, DropReason, ENGINE_MESSAGE_BYTES_MAX, Envelope, HOLDINGS_MAX,
    OPERATORS_MAX,
};
use crate::storage::EVIDENCE_PER_INTERVAL_MAX;
use gridsum_aggregator::message::{FETCH_REPORTS_MAX, Message, PIECE_DISTRICTS, RUN_BATCHES_MAX};

impl Envelope {
    /// Whether a list in it is longer than an honest one can be. The part that it is for drops it, and names the reason.
    pub(super) fn is_overlong(&self) -> bool {
        match self {
            Self::Round(_, Message::Status(status)) => status.heads.len() > OPERATORS_MAX,
            Self::Round(_, Message::Proposal(proposal)) => proposal.seals.len() > OPERATORS_MAX,
            Self::Round(_, Message::Run { batches, .. }) => batches.len() > RUN_BATCHES_MAX,
            Self::Round(_, Message::WantIds { gaps, .. }) => gaps.len() > RUN_BATCHES_MAX,
            Self::Round(_, Message::Fetch { entries, .. }) => entries.len() > FETCH_REPORTS_MAX,
            Self::Round(_, Message::Reports { reports, .. }) => reports.len() > FETCH_REPORTS_MAX,
            Self::Round(_, Message::Sums(_, sums)) => sums.shares.len() > PIECE_DISTRICTS,
            Self::Round(_, Message::Certificate(bytes)) => bytes.len() > ENGINE_MESSAGE_BYTES_MAX,
            Self::Archive(ArchiveMessage::Holdings { others, .. }) => others.len() > HOLDINGS_MAX,
            Self::Archive(ArchiveMessage::WantEvidence(_, held)) => held.len() > EVIDENCE_PER_INTERVAL_MAX,
            Self::Archive(ArchiveMessage::Totals(piece)) => piece.signed.signatures.len() > OPERATORS_MAX,
            Self::Amendment(AmendmentMessage::Abstentions(it)) => it.signatures.len() > OPERATORS_MAX,
            _ => false,
        }
    }
}

impl DropReason {
    /// Whether a message that is dropped for this reason is junk.
    pub(super) fn is_junk(self) -> bool {
        use DropReason::*;
        matches!(self, OtherProtocol | Undecodable | OversizedVote | MalformedRelay | ForgedVerdict)
    }
}
