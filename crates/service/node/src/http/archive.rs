//! The worker's archive, as the reading API sees it. The API calls from threads that may block.

use super::Node;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use gridsum_api::{Archive, Missing, Pieces};
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::history::History;
use gridsum_protocol::list::Listed;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Hash, Interval, MeterId, Slice};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use tokio::runtime::Handle;

const FILE_PIECE_BYTES: u64 = 64 << 10;

impl Archive for Node {
    fn history(&self) -> Arc<History> {
        self.worker.membership.configuration().history
    }

    fn slice(&self) -> Slice {
        self.worker.membership.slice()
    }

    fn latest(&self) -> Option<Interval> {
        self.worker.archive().held().borrow().latest()
    }

    fn changes(&self) -> BoxStream<'static, ()> {
        let held = self.worker.archive().held();
        stream::unfold(held, async |mut held| Some((held.changed().await.ok()?, held))).boxed()
    }

    fn publication(&self, interval: Interval) -> Result<Arc<Publication>, Missing> {
        let archive = self.worker.archive();
        if !archive.is_published(interval) {
            return Err(Missing::Absent);
        }
        wait(archive.read_totals(interval)).map_err(io::Error::other)?.ok_or(Missing::Absent)
    }

    fn has(&self, interval: Interval) -> bool {
        self.worker.archive().is_published(interval)
    }

    fn roster(&self, digest: &Hash) -> Result<Pieces, Missing> {
        let path = self.first_roster.find(digest).ok_or(Missing::Absent)?;
        let length = path.metadata()?.len();
        // Opened for each piece, or stalled downloads would use up the process's open files.
        let read = move |offset| {
            let (mut file, mut piece) = (File::open(&path)?, Vec::new());
            file.seek(SeekFrom::Start(offset))?;
            file.take(FILE_PIECE_BYTES).read_to_end(&mut piece).map(|_| piece)
        };
        Ok(Box::new((0..length).step_by(FILE_PIECE_BYTES as usize).map(read)))
    }

    fn entries(&self, interval: Interval, positions: Range<usize>) -> Result<Vec<Listed>, Missing> {
        wait(self.worker.archive().lists().entries(interval, positions)).map_err(|_| self.no_list(interval))
    }

    fn position(&self, interval: Interval, meter: MeterId) -> Result<Option<usize>, Missing> {
        let found = wait(self.worker.archive().lists().find(interval, meter));
        Ok(found.map_err(|_| self.no_list(interval))?.map(|(position, _)| position))
    }

    fn leaves(&self, interval: Interval, district: usize) -> Result<Vec<Hash>, Missing> {
        wait(self.worker.archive().lists().leaves(interval, district)).map_err(|_| self.no_list(interval))
    }

    fn stubs(&self, interval: Interval) -> Result<Pieces, Missing> {
        let stubs = gridsum_public::Folder::at(self.data_dir.join("public"))
            .pieces(gridsum_public::Item::Stubs(interval));
        stubs.map_err(|_| missing(self.worker.are_reports_pruned(interval)))
    }

    fn intervals_with_evidence(&self, intervals: RangeInclusive<Interval>) -> Vec<Interval> {
        self.worker.archive().intervals_with_evidence(intervals)
    }

    fn evidence(&self, interval: Interval) -> Vec<Evidence> {
        wait(self.worker.archive().evidence(interval))
    }
}

impl Node {
    fn no_list(&self, interval: Interval) -> Missing {
        missing(self.worker.is_pruned(interval))
    }
}

fn missing(pruned: bool) -> Missing {
    if pruned { Missing::Pruned } else { Missing::Absent }
}

fn wait<T>(future: impl Future<Output = T>) -> T {
    Handle::current().block_on(future)
}
