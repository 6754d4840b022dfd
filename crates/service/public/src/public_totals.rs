//! The totals in a public folder. Every call blocks on the disk.

use crate::folder::PREAMBLE_BYTES;
use crate::{EncodedTotals, Folder, Item, LinkedFile, NamesFile, TotalsFile};
use futures::executor::block_on;
use gridsum_protocol::Interval;
use gridsum_protocol::totals::{Publication, SignedTotal};
use std::io::{self, ErrorKind, Read};

/// What a folder has of an interval's totals.
pub enum PublicTotals {
    /// Their file, and that of their names.
    Pieced(Box<(TotalsFile<LinkedFile>, NamesFile<LinkedFile>)>),
    /// A file of format 3, which can only be read whole.
    Plain(Box<Publication>),
}

impl PublicTotals {
    /// All of them.
    pub fn publication(self) -> io::Result<Publication> {
        match self {
            Self::Pieced(files) => block_on(files.0.publication(&files.1)),
            Self::Plain(publication) => Ok(*publication),
        }
    }

    /// As [`TotalsFile::around`].
    pub fn around(&self, district: Option<&str>) -> io::Result<Vec<SignedTotal>> {
        match self {
            Self::Pieced(files) => block_on(files.0.around(&files.1, district)),
            Self::Plain(publication) => Ok(publication.around(district)),
        }
    }
}

impl Folder {
    /// Opens an interval's totals. Returns `None` if this worker keeps only their summary.
    pub fn totals(&self, interval: Interval) -> io::Result<Option<PublicTotals>> {
        let (file, size) = self.open_linked(Item::Totals(interval))?;
        match block_on(TotalsFile::open(file, size)) {
            Ok(totals) if !totals.is_whole() => Ok(None),
            Ok(totals) => {
                let (file, size) = self.open_linked(Item::Names(totals.names_digest()))?;
                Ok(Some(PublicTotals::Pieced(Box::new((totals, block_on(NamesFile::open(file, size))?)))))
            }
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                Ok(Some(PublicTotals::Plain(self.value(Item::Totals(interval))?)))
            }
            Err(error) => Err(error),
        }
    }

    /// Whether an interval's totals are there, and undamaged. A read that the system refuses is an error.
    pub fn are_totals_sound(&self, interval: Interval) -> io::Result<bool> {
        match self.totals(interval).and_then(|totals| totals.map(PublicTotals::publication).transpose()) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => Ok(false),
            checked => checked.map(|_| true),
        }
    }

    /// Writes totals as the node's own files will have them, for the time until those can be linked.
    pub fn write_totals(&self, totals: &Publication) -> io::Result<()> {
        let (encoded, preamble) = (EncodedTotals::of(totals), || io::repeat(0).take(PREAMBLE_BYTES));
        let names = Item::Names(encoded.names_digest);
        let present = std::fs::read(self.path(names)).unwrap_or_default();
        if present.get(PREAMBLE_BYTES as usize..) != Some(&encoded.names) {
            self.write_plain(names, preamble().chain(&encoded.names[..]))?;
        }
        self.write_plain(Item::Totals(totals.interval()), preamble().chain(&encoded.totals[..]))
    }
}
