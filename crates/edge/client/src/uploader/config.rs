//! The uploader's settings, and the options for one report.

use crate::Live;
use crate::access::Access;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{OperatorSet, UnixMs};
use std::collections::BTreeMap;
use std::time::Duration;

/// How an [`Uploader`](super::Uploader) works. The default suits a gateway or a fleet.
#[derive(Clone)]
pub struct UploaderConfig {
    /// How reports are gathered into uploads.
    pub batching: Batching,
    /// Connections to each worker. One core serves a connection, and a node allows it 65,536 open requests.
    pub connections: usize,
    /// How long a request may go on after all its reports have their final answers.
    ///
    /// It is worth finishing, because an operator that misses a report has to fetch it from its peers, which costs
    /// more.
    pub straggler_grace: Duration,
    /// The most bytes of such requests to hold for one operator. This is what a paused operator costs.
    pub straggler_bytes_max: usize,
    /// The most reports that [`Uploader::relay`](super::Uploader::relay) holds at once. A gateway calls that method to
    /// upload a meter's report, so this is not an operator's relaying. Each report takes about 2 kB, with what is kept
    /// about its sender.
    pub relayed_reports_max: usize,
    /// How long it goes on retrying one of those reports.
    pub relay_patience: Duration,
    /// Certificates, and a token for all operators.
    pub access: Access,
    /// A token for each operator, by its key, in place of the common one. An operator could use a common one at the others.
    pub tokens: Live<BTreeMap<PublicKey, String>>,
}

impl Default for UploaderConfig {
    fn default() -> Self {
        Self {
            batching: Batching::default(),
            connections: 4,
            straggler_grace: Duration::from_secs(20),
            straggler_bytes_max: 512 << 20,
            relayed_reports_max: 500_000,
            relay_patience: Duration::from_secs(120),
            access: Access::default(),
            tokens: Live::default(),
        }
    }
}

/// How reports are gathered into uploads.
#[derive(Clone, Copy, Debug)]
pub struct Batching {
    /// How long the first report waits for others. It shrinks to nothing as the cutoff nears.
    pub linger: Duration,
    /// A batch this large leaves at once.
    pub reports_max: usize,
}

impl Default for Batching {
    fn default() -> Self {
        Self { linger: Duration::from_millis(5), reports_max: 1024 }
    }
}

/// How to send one report. The default is an honest meter's: now, to everyone, until there is a final answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendOptions {
    /// When the report was first sent, if not now. One first sent after the cutoff says that it is late.
    pub first_sent_ms: Option<UnixMs>,
    /// Send to these operators alone. The delivery ends when each has given a verdict, if not before.
    pub only: Option<OperatorSet>,
    /// Ask each operator once, and never again.
    pub once: bool,
}

impl SendOptions {
    /// As a meter that dies mid-send: one request to each of `operators`.
    pub fn once_to(operators: OperatorSet) -> Self {
        Self { only: Some(operators), once: true, ..Self::default() }
    }

    /// The same, for a report that was first sent at `first_sent_ms`.
    pub fn first_sent(self, first_sent_ms: UnixMs) -> Self {
        Self { first_sent_ms: Some(first_sent_ms), ..self }
    }
}
