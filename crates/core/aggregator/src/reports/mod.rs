//! The reports of an interval: their bytes in a log on disk, and what is known of each in a table in memory.

mod chunk;
mod table;

pub(crate) use chunk::Location;
pub use chunk::{Chunk, ChunkId};
pub(crate) use table::{Inclusion, Key, Located, Table, Verification};

use crate::{Action, Context, Origin, Record};
use bytes::Bytes;
use chunk::CHUNK_REPORTS;
use gridsum_protocol::lane::Entry;

/// Packs reports into chunks for the report log, and numbers the chunks.
#[derive(Default)]
pub(crate) struct ReportIndex {
    chunks: ChunkId,
}

impl ReportIndex {
    /// Has reports written in new chunks, and says where each will be.
    pub fn append(
        &mut self,
        reports: &[(Key, Bytes)],
        origin: Origin,
        due: bool,
        table: &Table,
        cx: &mut Context,
    ) -> Vec<(Key, Location)> {
        let mut locations = Vec::with_capacity(reports.len());
        for reports in reports.chunks(CHUNK_REPORTS) {
            let chunk = self.chunks;
            self.chunks += 1;
            cx.act(Action::Store(chunk, Chunk::new(reports.iter().map(|(_, report)| &report[..]))));
            let entries = reports.iter().map(|(key, _)| table.entry(*key)).collect();
            cx.record(Record::Stored { chunk, origin, due, reports: entries });
            locations
                .extend(reports.iter().zip(0..).map(|(report, at)| (report.0, Location::new(chunk, at))));
        }
        locations
    }

    /// Says where the reports are of a chunk that an earlier run wrote.
    pub fn replay(&mut self, chunk: ChunkId, reports: &[Entry], table: &mut Table) -> Vec<(Key, Location)> {
        self.chunks = self.chunks.max(chunk.saturating_add(1));
        let slots = table.slots();
        let enrolled =
            reports.iter().zip(0..CHUNK_REPORTS).filter(|(entry, _)| (entry.slot as usize) < slots);
        enrolled.map(|(entry, position)| (table.intern(entry), Location::new(chunk, position))).collect()
    }

    /// Notes where a report is on disk.
    pub fn note_stored(key: Key, location: Location, table: &mut Table) {
        table.set_location(key, Some(location));
    }

    /// Forgets a location at which a report could not be read, unless the report has been stored anew since.
    pub fn forget(key: Key, location: Location, table: &mut Table) {
        if table[key].location == Some(location) {
            table.set_location(key, None);
        }
    }

    /// For each chunk, a bit for each of its reports that is listed. `None` if a listed report is not on disk.
    pub fn listed(&self, table: &Table) -> Option<Vec<u32>> {
        let mut listed = vec![0; self.chunks as usize];
        for key in table.keys().filter(|&key| table.inclusion(key).listed) {
            let location = table[key].location?;
            listed[location.chunk() as usize] |= 1 << location.position();
        }
        Some(listed)
    }
}

#[cfg(test)]
mod tests;
