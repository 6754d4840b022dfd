//! The operator's limit on how far the roster may grow.
//!
//! A roll-out must be able to add meters by the million, and a register that the utility feeds can do the same. A node
//! keeps every adopted row for good, so the limit is on the rows that were ever enrolled, and not on those that still are.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::amendment::Change;

/// The default is never below this, so that a pilot can grow to the two million meters that a node is sized for.
const DEFAULT_ROWS_MIN: u64 = 3_000_000;

/// From this share of the limit on, people are told. At 550 rows a day the rest of the default lasts 18 months.
const WARNING_PERCENT: u64 = 90;

/// How a run of rows stands against the limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ceiling {
    /// The limit.
    pub rows_max: u64,
    /// The rows of the first roster, those that adopted changes enrolled, and those of the run that fit.
    pub listed: u64,
    /// The rows of the run that wait for nothing but a higher limit.
    pub held_back: u64,
}

impl Ceiling {
    /// Unless the operator has set one, the limit is half as many again as the `first` roster's rows.
    pub fn new<'a>(first: u64, adopted: impl Iterator<Item = &'a Change>, rows_max: Option<u64>) -> Self {
        let enrolled = |change: &Change| match change {
            Change::Roster(rows) => rows.enrol.iter().map(|rows| rows.meters.len() as u64).sum(),
            _ => 0,
        };
        let rows_max = rows_max.unwrap_or(DEFAULT_ROWS_MIN.max(first + first / 2));
        Self { rows_max, listed: first + adopted.map(enrolled).sum::<u64>(), held_back: 0 }
    }

    /// How many more rows fit.
    pub(crate) fn room(&self) -> u64 {
        self.rows_max.saturating_sub(self.listed)
    }

    /// Counts one more row, and returns whether it fits.
    pub(crate) fn admit(&mut self) -> bool {
        let fits = self.listed < self.rows_max;
        *(if fits { &mut self.listed } else { &mut self.held_back }) += 1;
        fits
    }

    /// A word of warning, if the limit is near and holds no row back yet.
    pub fn warning(&self) -> Option<String> {
        let Self { rows_max, listed, held_back } = *self;
        (held_back == 0 && listed * 100 >= rows_max.saturating_mul(WARNING_PERCENT)).then(|| {
            format!(
                "{listed} rows have been enrolled, of the {rows_max} that ever may be. From then on no meter can be \
                 added, moved or swapped, until five operators have raised `roster_rows_max`"
            )
        })
    }

    /// What the operator can do, if any rows are held back.
    pub fn advice(&self) -> Option<String> {
        let Self { rows_max, listed, held_back } = self;
        (*held_back > 0).then(|| {
            format!(
                "{held_back} row(s) would take the roster past your limit of {rows_max} rows ever enrolled. If those \
                 meters are real, and your machines have the memory and disk for them, set `roster_rows_max` to {} \
                 or more in your first worker's settings, and restart it",
                listed + held_back
            )
        })
    }
}
