//! The events of a history: a round's own records, with meters named by their ids and batches by their digests.

use gridsum_aggregator::{Counted, Origin, Record, Seat};
use gridsum_protocol::lane::{self, Entry, Slot};
use gridsum_protocol::{Hash, Interval, MeterId, ProposalDigest, ReportId};
use serde::Serialize;

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub(super) enum Event {
    Restarted,
    Stored {
        reports: Vec<ReportName>,
        from_a_peer: bool,
        while_open: bool,
    },
    Followed {
        batch: Batch,
    },
    Backfilled {
        batch: Batch,
    },
    Proposed {
        proposal: ProposalDigest,
        seals: Vec<Batch>,
    },
    Decided {
        proposal: ProposalDigest,
    },
    Listed {
        reports: Vec<ReportName>,
    },
    /// A verdict has left the node.
    Answered {
        report: ReportName,
        saved: bool,
    },
}

#[derive(Serialize)]
pub(super) struct ReportName(pub MeterId, pub ReportId);

#[derive(Serialize)]
pub(super) struct Batch {
    author: u8,
    digest: Hash,
    previous: Hash,
    #[serde(flatten)]
    body: Body,
}

#[derive(Serialize)]
#[serde(tag = "body", rename_all = "snake_case")]
enum Body {
    Attested { passes: Vec<ReportName>, fails: Vec<ReportName> },
    End,
    Seal { heads: Vec<Hash> },
    Lost { meters: Vec<MeterId> },
    Booted,
}

impl Event {
    pub fn of_record(record: &Record, seat: &Seat, interval: Interval) -> Option<Self> {
        let batch = |batch| Batch::new(batch, seat, interval);
        Some(match record {
            Record::Stored { origin, due, reports, .. } => Self::Stored {
                reports: names(reports, seat),
                from_a_peer: *origin == Origin::Peer,
                while_open: *due,
            },
            Record::Followed(followed) => Self::Followed { batch: batch(followed) },
            Record::Backfilled(backfilled) => Self::Backfilled { batch: batch(backfilled) },
            Record::Proposed(proposal) => Self::Proposed {
                proposal: proposal.digest(&seat.scope(interval)),
                seals: proposal.seals.iter().map(batch).collect(),
            },
            Record::Decided(decision) => Self::Decided { proposal: decision.proposal },
            Record::Abridged(_) => unreachable!("no batch is long in a recorded run"),
            // The model has no cover.
            Record::Telling(..) | Record::Signed(_) => return None,
        })
    }

    pub fn of_list(counted: &Counted) -> Self {
        let listed = counted.list.districts().iter().flat_map(|(_, listed)| listed);
        Self::Listed { reports: listed.map(|it| ReportName(it.meter, it.report)).collect() }
    }

    /// Whether it stands for an entry of the write-ahead log.
    pub fn is_record(&self) -> bool {
        !matches!(self, Self::Restarted | Self::Listed { .. } | Self::Answered { .. })
    }
}

impl Batch {
    fn new(batch: &lane::Batch, seat: &Seat, interval: Interval) -> Self {
        let body = match &batch.body {
            lane::Body::Attested { passes, fails } => {
                Body::Attested { passes: names(passes, seat), fails: names(fails, seat) }
            }
            // To the model it is a batch that says nothing of any report.
            lane::Body::Disowned(_)
            | lane::Body::Annexed(..)
            | lane::Body::Afar(_)
            | lane::Body::Named(_) => Body::Attested { passes: Vec::new(), fails: Vec::new() },
            lane::Body::End => Body::End,
            lane::Body::Booted => Body::Booted,
            lane::Body::Lost(slots) => {
                Body::Lost { meters: slots.iter().map(|slot| meter(*slot, seat)).collect() }
            }
            lane::Body::Seal(heads) => Body::Seal { heads: heads.iter().map(|head| head.digest).collect() },
        };
        let digest = batch.head(&seat.scope(interval)).digest;
        Self { author: batch.author.0, digest, previous: batch.previous.digest, body }
    }
}

fn names(entries: &[Entry], seat: &Seat) -> Vec<ReportName> {
    entries.iter().map(|entry| ReportName(meter(entry.slot, seat), entry.id)).collect()
}

fn meter(slot: Slot, seat: &Seat) -> MeterId {
    seat.roster.meters()[slot as usize].meter
}
