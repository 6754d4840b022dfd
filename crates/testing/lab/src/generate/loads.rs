//! Where readings come from: a formula, or a table of real ones.

use anyhow::{Context, Result, ensure};
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, MeterId};
use std::collections::HashSet;
use std::path::Path;

/// Gives a reading for any meter, by its position, and any interval.
pub(super) enum Loads {
    Synthetic { seed: u64 },
    Table { ids: Vec<MeterId>, rows: Vec<Vec<i64>> },
}

impl Loads {
    /// Reads a table with a time column and then one column for each home.
    pub fn read(path: &Path, first_row: usize) -> Result<Self> {
        let read = || {
            let mut reader = csv::Reader::from_path(path)?;
            let names = reader.headers()?.clone();
            let mut rows = Vec::new();
            for (record, line) in reader.records().zip(2..) {
                let cell = |(text, name): (&str, &str)| {
                    let wh = text.trim().parse().ok().filter(|wh| Class::Industrial.range().contains(wh));
                    wh.with_context(|| {
                        format!("line {line}, column {name}: {text:?} is not a whole number of Wh")
                    })
                };
                rows.push(record?.iter().zip(&names).skip(1).map(cell).collect::<Result<_>>()?);
            }
            ensure!(names.len() > 1, "expected a time column, then one column for each home");
            ensure!(first_row < rows.len(), "--first-row is {first_row}, but there are {} rows", rows.len());
            rows.rotate_left(first_row);
            // Homes keep their numbers if all have one, and one of their own.
            let mut ids: Vec<_> = names.iter().skip(1).filter_map(|name| name.parse::<u32>().ok()).collect();
            if ids.iter().collect::<HashSet<_>>().len() != names.len() - 1 {
                ids = (1..names.len() as u32).collect();
            }
            Ok(Self::Table { ids: ids.into_iter().map(MeterId::from).collect(), rows })
        };
        read().with_context(|| path.display().to_string())
    }

    /// How many homes a table has.
    pub fn homes(&self) -> Option<usize> {
        match self {
            Self::Synthetic { .. } => None,
            Self::Table { ids, .. } => Some(ids.len()),
        }
    }

    /// A number that no other position has.
    pub fn id(&self, position: usize) -> MeterId {
        match self {
            Self::Synthetic { seed } => mix(mix(*seed) ^ position as u64),
            Self::Table { ids, .. } => ids[position % ids.len()] | ((position / ids.len()) as u64) << 32,
        }
    }

    /// Whether the meter is a factory's, whatever it reads.
    pub fn is_industrial(&self, position: usize) -> bool {
        matches!(self, Self::Synthetic { .. }) && mix(self.id(position)).is_multiple_of(500)
    }

    /// Net energy in Wh.
    pub fn wh(&self, position: usize, interval: Interval) -> i64 {
        if let Self::Table { ids, rows } = self {
            return rows[(interval as usize + position / ids.len()) % rows.len()][position % ids.len()];
        }
        // Whole numbers only, so that every machine makes the same scenario.
        let home = mix(self.id(position));
        let draw = mix(home ^ interval);
        let dice = |shift: u32| (draw >> shift & 0xff).cast_signed();
        let load = 20 + dice(0) * dice(8) * dice(16) / 6000;
        let solar = if (home >> 32).is_multiple_of(7) { dice(24) * 5 } else { 0 };
        if self.is_industrial(position) { load * 400 } else { load - solar }
    }
}

/// SplitMix64's output function: it scatters numbers, and maps no two to the same one.
fn mix(mut x: u64) -> u64 {
    x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
