//! The reports of an interval: their bytes in a log on disk, and what is known of each in a table in memory.

mod arrivals;
mod chunk;
mod table;

pub use arrivals::Arrivals;
pub(crate) use arrivals::Packed;
pub(crate) use chunk::{CHUNK_REPORTS, Location, select, split, write};
pub use chunk::{Chunk, ChunkId};
pub(crate) use table::{FirstIds, Inclusion, Key, Located, Table, Verification};

use crate::{Action, Context, Origin, Record};
use bytes::Bytes;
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
            let chunk = Chunk::new(reports.iter().map(|(_, report)| &report[..]));
            let entries = reports.iter().map(|(key, _)| table.entry(*key)).collect();
            locations.extend(reports.iter().map(|it| it.0).zip(self.write(chunk, entries, origin, due, cx)));
        }
        locations
    }

    /// Has those reports of a packed chunk written whose bits are set in `admitted`, and says where each will be.
    ///
    /// Nearly always that is all of them, and nothing is copied. Any other is cut out, so that the roster bounds the log.
    pub fn adopt(
        &mut self,
        Packed { chunk, arrivals }: &Packed,
        admitted: u32,
        due: bool,
        cx: &mut Context,
    ) -> impl Iterator<Item = Location> + use<> {
        let mut entries = Vec::with_capacity(admitted.count_ones() as usize);
        entries.extend(select(arrivals.iter(), admitted).map(|arrival| arrival.entry));
        let is_whole = entries.len() == arrivals.len();
        let chunk = if is_whole { chunk.clone() } else { Chunk::new(chunk.select(admitted)) };
        self.write(chunk, entries, Origin::Meter, due, cx)
    }

    fn write(
        &mut self,
        bytes: Chunk,
        reports: Vec<Entry>,
        origin: Origin,
        due: bool,
        cx: &mut Context,
    ) -> impl Iterator<Item = Location> + use<> {
        let (chunk, count) = (self.chunks, reports.len());
        if count > 0 {
            self.chunks += 1;
            cx.act(Action::Store(chunk, bytes));
            cx.record(Record::Stored { chunk, origin, due, reports });
        }
        (0..count).map(move |position| Location::new(chunk, position))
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
