//! All that has arrived since the last tick, with the reports already packed as the log will have them.
//!
//! The thread that has just hashed a report copies it here, while it is in that core's cache. So the round's thread never
//! touches a report's bytes, and no report keeps the rest of its upload or forward in memory.

use super::chunk::{Chunk, ChunkBuilder};
use crate::{Arrival, Relaying};

/// Arrivals in bulk. Reports are sorted by [line](crate::Seat::line), and keep their order within each.
///
/// The reports of a line are verified in that order, so each chunk is needed by one job, and its neighbours by the same.
#[derive(Clone, Debug, Default)]
pub struct Arrivals {
    lines: Vec<Line>,
    /// The same for the reports that this worker relays. They wait for a peer's pass, and so for another job.
    relayed: Vec<Line>,
    questions: Vec<Arrival<()>>,
}

#[derive(Clone, Debug, Default)]
struct Line {
    full: Vec<Packed>,
    open: ChunkBuilder<Arrival<()>>,
}

/// A chunk, and how each of its reports arrived.
#[derive(Clone, Debug)]
pub(crate) struct Packed {
    pub chunk: Chunk,
    pub arrivals: Vec<Arrival<()>>,
}

impl Arrivals {
    /// Adds an arrival whose slot is in this line.
    pub fn push(&mut self, line: usize, arrival: &Arrival) {
        let Some(report) = &arrival.report else { return self.questions.push(arrival.with(())) };
        let lines =
            if arrival.relaying == Some(Relaying::Begun) { &mut self.relayed } else { &mut self.lines };
        if lines.len() <= line {
            lines.resize_with(line + 1, Line::default);
        }
        let Line { full, open } = &mut lines[line];
        full.extend(open.push(report, arrival.with(())).map(Packed::new));
    }

    /// The chunks, the relayed first and then by line and by age, and the arrivals that brought no report.
    pub(crate) fn into_parts(self) -> (Vec<Packed>, Vec<Arrival<()>>) {
        let chunks = |mut line: Line| line.full.into_iter().chain(line.open.finish().map(Packed::new));
        (self.relayed.into_iter().chain(self.lines).flat_map(chunks).collect(), self.questions)
    }

    /// The arrivals one by one, in the order in which a round takes them.
    pub fn unpack(self) -> Vec<Arrival> {
        let (packed, questions) = self.into_parts();
        let reports = packed.iter().flat_map(|it| it.arrivals.iter().zip(it.chunk.reports().map(Some)));
        reports.chain(questions.iter().map(|it| (it, None))).map(|(it, report)| it.with(report)).collect()
    }
}

/// Puts them all in one line.
impl FromIterator<Arrival> for Arrivals {
    fn from_iter<I: IntoIterator<Item = Arrival>>(arrivals: I) -> Self {
        let mut all = Self::default();
        arrivals.into_iter().for_each(|arrival| all.push(0, &arrival));
        all
    }
}

impl From<Vec<Arrival>> for Arrivals {
    fn from(arrivals: Vec<Arrival>) -> Self {
        Self::from_iter(arrivals)
    }
}

impl Packed {
    fn new((chunk, arrivals): (Chunk, Vec<Arrival<()>>)) -> Self {
        Self { chunk, arrivals }
    }
}
