//! What the bytes from peers are for, which is the first thing to ask when a link is full.

use super::Envelope;
use gridsum_aggregator::message::Message;

/// The kinds of traffic that grow with the number of meters, and the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TrafficKind {
    /// Batches that their authors send unasked.
    Lanes,
    /// Batches that were asked for.
    Runs,
    Ids,
    Reports,
    /// Peers' requests for ids and reports.
    Requests,
    /// Totals and lists of intervals that were missed.
    Archive,
    /// Reports and questions that relays pass on, and the verdicts that come back.
    Relayed,
    /// Statuses, votes, sums and amendments, and whatever was dropped unread.
    Other,
}

impl TrafficKind {
    /// Their names in metrics, in order.
    pub const LABELS: [&str; 8] =
        ["lanes", "runs", "ids", "reports", "requests", "archive", "relayed", "other"];

    pub fn of(envelope: &Envelope) -> Self {
        match envelope {
            Envelope::Round(_, Message::Batches(_) | Message::Compact(_)) => Self::Lanes,
            Envelope::Round(_, Message::Run { .. }) => Self::Runs,
            Envelope::Round(_, Message::Ids { .. }) => Self::Ids,
            Envelope::Round(_, Message::Reports { .. }) => Self::Reports,
            Envelope::Round(_, Message::WantIds { .. } | Message::Fetch { .. }) => Self::Requests,
            Envelope::Archive(_) => Self::Archive,
            Envelope::Relay(_) => Self::Relayed,
            Envelope::Round(..) | Envelope::Engine(..) | Envelope::Amendment(_) | Envelope::Calendar(_) => {
                Self::Other
            }
        }
    }
}
