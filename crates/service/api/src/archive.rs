//! What the API needs from whoever holds the data.

use futures::stream::BoxStream;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::list::Listed;
use gridsum_protocol::totals::{Publication, SignedTotal};
use gridsum_protocol::{Hash, Interval, MeterId, Slice, UnixMs};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

/// The public data that one worker holds. Methods that can fail may block, and are called only where that is safe.
pub trait Archive: Send + Sync + 'static {
    /// The committees so far.
    fn committee_chain(&self) -> Arc<CommitteeChain>;

    /// The committee of the newest interval that is published.
    fn committee(&self) -> Arc<Committee> {
        self.committee_chain().committee_at(self.latest().unwrap_or(0)).clone()
    }

    /// The slice whose lists and stubs this worker holds.
    fn slice(&self) -> Slice;

    /// The newest interval that is published.
    fn latest(&self) -> Option<Interval>;

    /// Whether it has what its peers have. It does not block.
    fn is_level(&self) -> bool {
        true
    }

    /// Yields whenever anything has been published since the last item, or since this call.
    fn changes(&self) -> BoxStream<'static, ()>;

    /// An interval's totals.
    fn publication(&self, interval: Interval) -> Result<Arc<Publication>, Missing>;

    /// As [`Publication::around`]. An archive on a disk need not read the other districts.
    fn around(&self, interval: Interval, district: Option<&str>) -> Result<Vec<SignedTotal>, Missing> {
        Ok(self.publication(interval)?.around(district))
    }

    /// The totals of earlier intervals may be [`Missing::AtLead`]. It does not block.
    fn totals_floor(&self) -> Interval {
        0
    }

    /// Where this operator's lead worker is read. It does not block.
    fn lead_url(&self) -> Option<String> {
        None
    }

    /// Whether it has an interval's totals. It does not block.
    fn has(&self, interval: Interval) -> bool;

    /// The time, by which it is known whether this worker has fallen behind.
    fn now_ms(&self) -> UnixMs {
        gridsum_os::clock::wall_ms()
    }

    /// Whether a file is on its way, so that a reader who waits a moment will get it. It does not block.
    fn is_being_written(&self, _file: LongFile) -> bool {
        false
    }

    /// The versioned adoption with this number.
    fn adoption(&self, number: u32) -> Result<Pieces, Missing>;

    /// The roster file with this digest.
    fn roster(&self, digest: &Hash) -> Result<Pieces, Missing>;

    /// Its length, if that is known.
    fn roster_bytes(&self, _digest: &Hash) -> Option<u64> {
        None
    }

    /// The entries at these positions of this slice's list, which is its part of each district's, in the order of
    /// their statements. Positions past the end give none.
    fn entries(&self, interval: Interval, positions: Range<usize>) -> Result<Vec<Listed>, Missing>;

    /// Where a meter is among those entries.
    fn position(&self, interval: Interval, meter: MeterId) -> Result<Option<usize>, Missing>;

    /// The Merkle leaves of this slice's part of the district whose statement has this position.
    fn leaves(&self, interval: Interval, district: usize) -> Result<Vec<Hash>, Missing>;

    /// Those of district after district. It is asked only about totals whose system's statement has the parts.
    fn all_leaves(&self, _interval: Interval) -> Result<Vec<Hash>, Missing> {
        Err(Missing::Absent)
    }

    /// How many entries each district has in this slice's list. It is asked only about such totals too.
    fn counts(&self, _interval: Interval) -> Result<Vec<u32>, Missing> {
        Err(Missing::Absent)
    }

    /// A run of the stubs of all reports on this slice's list, in any order.
    fn stubs(&self, interval: Interval) -> Result<Pieces, Missing>;

    /// Those of these intervals about which this worker holds evidence. It does not block.
    fn intervals_with_evidence(&self, intervals: RangeInclusive<Interval>) -> Vec<Interval>;

    /// The evidence that this worker holds about an interval. It may block.
    fn evidence(&self, interval: Interval) -> Vec<Evidence>;
}

/// A file that takes a while to write, and so follows the totals that it belongs to.
#[derive(Clone, Copy, Debug)]
pub enum LongFile {
    /// An interval's list.
    List(Interval),
    /// The stubs of its reports.
    Stubs(Interval),
    /// The adoption with this number.
    Adoption(u32),
}

/// Bytes that are read as they are asked for, in pieces of any size. Between two pieces it holds no file and little
/// memory, since a reader may stall for as long as it likes.
pub type Pieces = Box<dyn Iterator<Item = io::Result<Vec<u8>>> + Send>;

/// Why an archive cannot give something.
#[derive(Debug)]
pub enum Missing {
    /// It does not have it, but may later.
    Absent,
    /// It was too old to keep.
    Pruned,
    /// They are totals so old that only this operator's lead worker keeps them.
    AtLead,
    /// The disk failed.
    Io(io::Error),
}

impl From<io::Error> for Missing {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}
