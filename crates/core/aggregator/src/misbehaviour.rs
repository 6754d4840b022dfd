//! Each reason for which a peer's message is dropped.

/// Declares the enum together with the list of its variants and their labels, so that none can be left out.
macro_rules! reasons {
    ($($(#[$doc:meta])* $variant:ident = $label:literal,)*) => {
        /// Why a peer's message was dropped. Each reason has a count in [`crate::Counters::dropped`].
        ///
        /// Links lose and delay messages, so honest peers cause the first three too. The rest show a fault.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Misbehaviour {
            $($(#[$doc])* $variant,)*
        }

        impl Misbehaviour {
            /// Every reason, in order.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Its name in metrics.
            pub fn label(self) -> &'static str {
                match self {
                    $(Self::$variant => $label,)*
                }
            }
        }
    };
}

impl Misbehaviour {
    /// Whether it shows that its sender lies. Each of these is about what the sender made itself, whatever it had been told or
    /// had forgotten. So no liar can draw one from an honest peer.
    pub(crate) fn is_a_lie(self) -> bool {
        matches!(self, Self::MalformedStatus | Self::MalformedProposal | Self::ForgedSeal)
    }
}

/// What came of a peer's message.
pub(crate) type Handled = Result<(), Misbehaviour>;

/// Drops the message for this reason, unless the condition holds.
pub(crate) fn ensure(condition: bool, otherwise: Misbehaviour) -> Handled {
    if condition { Ok(()) } else { Err(otherwise) }
}

reasons! {
    /// A repeat, a reply that nobody awaits, or a batch that cannot be followed now.
    Unneeded = "unneeded",
    /// A request for something that this worker does not have.
    Unanswerable = "unanswerable",
    /// The queue for this peer's batches or requests is full.
    Overflow = "overflow",
    /// The sender has no business sending this kind of message to this worker.
    Misdirected = "misdirected",
    /// A status that does not have one head for each lane.
    MalformedStatus = "malformed_status",
    /// A request for more than is allowed, or about a lane or a pass that cannot exist.
    MalformedRequest = "malformed_request",
    /// A report, sent on request, that its meter did not sign.
    ForgedReport = "forged_report",
    /// A batch that no lane could hold.
    MalformedBatch = "malformed_batch",
    /// A batch that its author did not sign.
    ForgedBatch = "forged_batch",
    /// A proof of a fork that proves none.
    FalseFork = "false_fork",
    /// A proposal that is not a quorum of different operators' seals.
    MalformedProposal = "malformed_proposal",
    /// A proposal with a seal that its author did not sign.
    ForgedSeal = "forged_seal",
    /// A tally that does not have one entry for each district.
    MalformedTally = "malformed_tally",
    /// More sums than there can be sets to open.
    MalformedSums = "malformed_sums",
    /// Sums that the sender did not sign.
    ForgedSums = "forged_sums",
    /// Sums over other commitments than the decided list has.
    ForeignSums = "foreign_sums",
    /// Sums that do not fit the commitments.
    WrongSums = "wrong_sums",
    /// A signature on the totals of another interval or committee.
    ForeignEndorsement = "foreign_endorsement",
    /// A signature on the totals that does not verify.
    ForgedEndorsement = "forged_endorsement",
    /// A signature on other totals than the sender signed before.
    SecondEndorsement = "second_endorsement",
}
