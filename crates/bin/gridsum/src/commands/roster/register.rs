//! An independent register of meters, such as a metering authority's, to hold the utility's rows against.

use crate::roster_csv::{self, Row};
use gridsum_protocol::MeterId;
use gridsum_protocol::registry::Waiting;
use std::collections::HashMap;
use std::path::Path;

pub struct Register(HashMap<MeterId, Row>);

/// What a register says of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// It gives the same district and keys, or for a removal no longer has the meter.
    Confirmed,
    /// It agrees, but lacks the district or a key, so the meter may still be one that the utility plays.
    Incomplete,
    /// It does not have the meter.
    Unknown,
    /// It gives another district, class or key.
    Differs,
    /// It still has a meter that the utility has removed.
    StillRegistered,
}

impl Register {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        Ok(Self(roster_csv::read_rows(path)?.into_iter().map(|row| (row.meter, row)).collect()))
    }

    pub fn check(&self, waiting: &Waiting) -> Finding {
        match (self.0.get(&waiting.meter), waiting.row) {
            (None, None) => Finding::Confirmed,
            (None, Some(_)) => Finding::Unknown,
            (Some(_), None) => Finding::StillRegistered,
            (Some(entry), Some(row)) => {
                if entry.resolve(Some((waiting.district, row))).ok() != Some((waiting.district, *row)) {
                    Finding::Differs
                } else if entry.has_district_and_keys() {
                    Finding::Confirmed
                } else {
                    Finding::Incomplete
                }
            }
        }
    }
}

impl Finding {
    pub fn contradicts(self) -> bool {
        !matches!(self, Self::Confirmed | Self::Incomplete)
    }
}

impl std::fmt::Display for Finding {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Confirmed => "confirmed by the register",
            Self::Incomplete => "in the register, without its district or keys",
            Self::Unknown => "NOT IN THE REGISTER",
            Self::Differs => "NOT AS IN THE REGISTER",
            Self::StillRegistered => "STILL IN THE REGISTER",
        })
    }
}
