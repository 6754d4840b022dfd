//! The receiver's table, with the product's sizes. Each meter has one report, which the receiver holds.

use gridsum_protocol::ReportId;
use gridsum_protocol::lane::Slot;

#[derive(Clone, Default)]
#[repr(align(16))]
struct Row {
    passes: u16,
}

pub struct Table {
    pub ids: Vec<ReportId>,
    rows: Vec<Row>,
}

impl Table {
    pub fn new(ids: &[ReportId]) -> Self {
        Self { ids: ids.into(), rows: vec![Row::default(); ids.len()] }
    }

    /// Counts an author's passes. Returns false if it has passed a meter twice, which freezes a lane.
    pub fn pass(&mut self, author: usize, slots: &[Slot]) -> bool {
        std::hint::black_box(slots.iter().fold(0, |all, &slot| all | self.rows[slot as usize].passes));
        slots.iter().all(|&slot| {
            let passes = &mut self.rows[slot as usize].passes;
            std::mem::replace(passes, *passes | 1 << author) >> author & 1 == 0
        })
    }

    pub fn all_have(&self, passes: u32) -> bool {
        self.rows.iter().all(|row| row.passes.count_ones() == passes)
    }
}
