//! What the API needs from a node.

use gridsum_protocol::committee::Committee;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Hash, Interval, Slice};
use std::io::{self, Read, Seek};
use std::sync::Arc;
use tokio::sync::watch;

/// The public data that one worker holds. Methods that can fail may block, and are called only where that is safe.
pub trait Archive: Send + Sync + 'static {
    /// The committee in charge.
    fn committee(&self) -> Arc<Committee>;

    /// The slice whose lists and stubs this worker holds.
    fn slice(&self) -> Slice;

    /// The newest interval that is published. It must be marked as changed whenever any is, older ones too.
    fn published(&self) -> watch::Receiver<Option<Interval>>;

    /// An interval's totals.
    fn publication(&self, interval: Interval) -> Result<Arc<Publication>, Missing>;

    /// The roster file with this digest.
    fn roster(&self, digest: &Hash) -> Result<Box<dyn Read + Send>, Missing>;

    /// This slice's list: encoded entries back to back, districts in the order of their statements.
    fn list(&self, interval: Interval) -> Result<Box<dyn Seekable>, Missing>;

    /// The encoded stub of every report on this slice's list, back to back, in any order.
    fn stubs(&self, interval: Interval) -> Result<Box<dyn Read + Send>, Missing>;

    /// The evidence that this worker holds.
    fn evidence(&self) -> Result<Vec<Evidence>, Missing>;
}

/// A file, or bytes in memory.
pub trait Seekable: Read + Seek + Send {}

impl<T: Read + Seek + Send> Seekable for T {}

/// Why an archive cannot give something.
#[derive(Debug)]
pub enum Missing {
    /// It does not have it, but may later.
    Absent,
    /// It was too old to keep.
    Pruned,
    /// The disk failed.
    Io(io::Error),
}

impl From<io::Error> for Missing {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}
