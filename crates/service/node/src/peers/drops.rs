//! Why a peer's message is dropped before it reaches a round. A round has reasons of its own
//! ([`gridsum_aggregator::Misbehaviour`]), and both are counted in one metric.

/// Why a message was dropped. The first four reasons are no sign of a liar, since links delay messages and workers open
/// rounds at different times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DropReason {
    /// The queue for this peer is full.
    Overflow,
    /// A repeat, or a reply that nobody awaits.
    Unneeded,
    /// A request for something that this worker does not have, or has no thread free to read.
    Unanswerable,
    /// It is about an interval that has no round here.
    NoRound,
    /// The sender is not a peer, or has no place in that interval's committee.
    Misdirected,
    /// The sender runs a version that cannot share a committee with this one.
    OtherProtocol,
    Undecodable,
    /// Longer than any honest vote or certificate.
    OversizedVote,
    /// A certificate of a decision that a quorum did not sign.
    ForgedCertificate,
    /// Totals that a quorum did not sign.
    ForgedTotals,
    /// The last piece of a list that is not the one that the totals name.
    WrongList,
    /// An amendment or a certificate that cannot be taken.
    RefusedAmendment,
    /// A relay's message that breaks the limits on its size, or holds something that is no report.
    MalformedRelay,
    /// A verdict for a relay that its sender did not sign.
    ForgedVerdict,
}

impl DropReason {
    /// Each, in order, with its name in metrics.
    pub const ALL: [(Self, &str); 14] = [
        (Self::Overflow, "overflow"),
        (Self::Unneeded, "unneeded"),
        (Self::Unanswerable, "unanswerable"),
        (Self::NoRound, "no_round"),
        (Self::Misdirected, "misdirected"),
        (Self::OtherProtocol, "other_protocol"),
        (Self::Undecodable, "undecodable"),
        (Self::OversizedVote, "oversized_vote"),
        (Self::ForgedCertificate, "forged_certificate"),
        (Self::ForgedTotals, "forged_totals"),
        (Self::WrongList, "wrong_list"),
        (Self::RefusedAmendment, "refused_amendment"),
        (Self::MalformedRelay, "malformed_relay"),
        (Self::ForgedVerdict, "forged_verdict"),
    ];
}
