//! What a worker says of its own state, for people. It is unsigned, and nothing in it is about one meter.

use crate::{Interval, Operator, Slice, UnixMs};
use serde::{Deserialize, Serialize};

/// `/healthz` names the worker's link key in this header. That shows a wrong address; it proves nothing.
pub const NAME_HEADER: &str = "gridsum-worker";
/// The header in which a worker's port for uploads shows the operator's other workers whether they take the same tokens.
pub const TOKENS_HEADER: &str = "gridsum-tokens";

/// One worker's view of itself, its open intervals and its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Status {
    /// Whose worker this is.
    pub operator: Operator,
    /// Which of them.
    #[cfg_attr(feature = "openapi", schema(value_type = u16))]
    pub worker: Slice,
    /// The version of its program.
    pub version: String,
    /// Its clock.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub now_ms: UnixMs,
    /// Why it is not ready, if it is not.
    pub trouble: Option<String>,
    /// What it was too busy to read.
    pub dropped: Dropped,
    /// How near it is to what its machine can carry, once it has been through an interval.
    #[serde(default)]
    pub load: Option<Load>,
    /// When its TLS certificate expires, if it has one.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<u64>))]
    pub certificate_expires_ms: Option<Expiry>,
    /// The oldest interval whose totals it lacks.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub next: Interval,
    /// The intervals that it is working on, oldest first. One stays for some seconds after it is published.
    pub intervals: Vec<OpenInterval>,
    /// The unpublished intervals that it stays out of, because its disk has lost what it said in them.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<u64>))]
    pub sitting_out: Vec<Interval>,
    /// The workers that it talks to.
    pub peers: Vec<PeerStatus>,
}

/// What a worker's last intervals needed. It is the median of up to five.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Load {
    /// Their share of the time from a close to its deadline, or to the next close if that is sooner. Above 100, totals are late.
    pub percent: u16,
    /// How many meters would take all of that time, to two digits. It errs low while the load is light.
    pub meters_max: u64,
}

impl Load {
    /// From here on the operator should add cores or workers.
    pub const WARNING_PERCENT: u16 = 70;
}

/// What a gateway says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayStatus {
    /// The version of its program.
    pub version: String,
    /// Its clock.
    pub now_ms: UnixMs,
    /// The operators whose latest request from it failed.
    pub unreachable: Vec<Operator>,
    /// Whether reports are queueing on their way to the operators.
    pub congested: bool,
    /// What it was too busy to read.
    pub dropped: Dropped,
    /// When its TLS certificate expires, if it has one.
    pub certificate_expires_ms: Option<Expiry>,
}

/// When a certificate expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Expiry(pub UnixMs);

impl Expiry {
    /// Clients of public authorities renew with 30 days left, so by now such a renewal has failed.
    pub const WARNING_DAYS: u64 = 21;

    /// Whether clients refuse the certificate.
    pub fn has_passed(self, now: UnixMs) -> bool {
        self.0 < now
    }

    /// What to tell its owner, if it is near or past.
    pub fn warning(self, now: UnixMs) -> Option<String> {
        match self.0.checked_sub(now).map(|left_ms| left_ms / 86_400_000) {
            None => Some("its certificate has expired, so no client can connect; renew it".into()),
            Some(0) => Some("its certificate expires within a day; renew it".into()),
            Some(days @ ..Self::WARNING_DAYS) => {
                Some(format!("its certificate expires within {} days; renew it", days + 1))
            }
            Some(_) => None,
        }
    }
}

/// What the kernel has dropped since a process started, because the process did not read it in time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Dropped {
    /// Datagrams that found a socket's buffer full.
    pub datagrams: u64,
    /// Attempts to connect that found the listener's queue full.
    pub connections: u64,
    /// When either count was last seen to rise.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<u64>))]
    pub last_ms: Option<UnixMs>,
}

impl Dropped {
    /// The counts, by their labels in the metrics.
    pub fn by_kind(&self) -> [(&'static str, u64); 2] {
        [("datagram", self.datagrams), ("connection", self.connections)]
    }
}

/// Where one interval stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct OpenInterval {
    /// The interval's number.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub interval: Interval,
    /// The step that the worker is on.
    pub phase: Phase,
    /// The operators that this step still waits for. It may need only some of them.
    pub waiting_for: Vec<Operator>,
    /// The time since the cutoff; negative before it.
    pub after_cutoff_ms: i64,
    /// The share of the worker's meters whose readings a quorum has passed, rounded down.
    pub saved_percent: u8,
    /// The share whose reports have arrived and are not yet judged, rounded down.
    pub backlog_percent: u8,
    /// Whether the worker has the totals.
    pub published: bool,
}

/// What a worker knows of another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PeerStatus {
    /// Whose worker it is.
    pub operator: Operator,
    /// Which of them.
    #[cfg_attr(feature = "openapi", schema(value_type = u16))]
    pub worker: Slice,
    /// Whether it has spoken in the last few seconds.
    pub up: bool,
    /// The time since it last spoke; none if it has not since this worker started.
    pub silent_ms: Option<u64>,
    /// How far its clock was ahead then, less the time that the message took.
    pub clock_offset_ms: Option<i64>,
    /// The oldest interval whose totals it lacked then.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<u64>))]
    pub next: Option<Interval>,
    /// The peer protocol that it speaks, if that is not this worker's. Then it is not `up`.
    pub other_protocol: Option<u8>,
}

/// The steps of a round, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// Restarted, and waiting to hear from enough peers.
    Recovering,
    /// Taking reports.
    Collecting,
    /// Admission has ended, and what was admitted is being judged.
    Judging,
    /// Waiting for a quorum of lanes to end and settle.
    Settling,
    /// Sealed, and waiting for a quorum of seals.
    Sealed,
    /// The engine is voting.
    Deciding,
    /// Decided, and fetching or adding up what the list needs.
    Counting,
    /// Waiting for other workers' tallies, or other operators' sums.
    Opening,
    /// Waiting for other operators' signatures.
    Signing,
    /// Nothing is left to do but help peers.
    Done,
}

impl std::fmt::Display for Phase {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}
