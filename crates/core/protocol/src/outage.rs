//! Whether readings are going missing, as an interval's signed figures show it.
//!
//! A committee that hears from no meter goes on signing refusals on time, and looks well. Whatever raises an alarm
//! about that goes by this module, so that all of them agree.

use crate::cover::{Count, Rule};
use crate::totals::Statement;
use alloc::string::String;
use alloc::vec::Vec;
use serde::{Deserialize, Serialize};

/// It is an outage if fewer of all enrolled meters than this are counted.
pub const OVERALL_LOW_PERCENT: u8 = 90;
/// The same for one district that has a total. Being smaller, it varies more.
pub const DISTRICT_LOW_PERCENT: u8 = 50;

/// How many meters one interval heard from, and which districts are the worse for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Coverage {
    /// Whether to raise an alarm: `low` is set, or a district is `silenced` or `thin`.
    pub outage: bool,
    /// Meters on any district's list. The system's own figure leaves out the districts that are in no total.
    pub counted_meters: u64,
    /// Meters on the roster.
    pub enrolled_meters: u64,
    /// Whether under 90% of them were counted.
    pub low: bool,
    /// Districts that are refused for want of readings.
    pub silenced: Vec<String>,
    /// Districts that have a total, but of under half their meters.
    pub thin: Vec<String>,
    /// Districts that would be refused even if every meter reported: they have too few enrolled.
    pub too_small: Vec<String>,
}

impl Coverage {
    /// Judges an interval by its districts' statements, and the rule of the committee that signed them.
    pub fn of(rule: Rule, districts: &[Statement]) -> Self {
        let all: Count = districts.iter().map(Statement::count).sum();
        let mut coverage = Self {
            counted_meters: all.counted,
            enrolled_meters: all.enrolled,
            low: is_low(all),
            ..Self::default()
        };
        for district in districts {
            let names = match district.wh() {
                Some(_) if is_below(district.count(), DISTRICT_LOW_PERCENT) => &mut coverage.thin,
                Some(_) => continue,
                None if rule.alone(district.count().at_best()).is_ok() => &mut coverage.silenced,
                None => &mut coverage.too_small,
            };
            names.extend(district.district.clone());
        }
        coverage.outage = coverage.low || !coverage.silenced.is_empty() || !coverage.thin.is_empty();
        coverage
    }
}

/// Whether under [`OVERALL_LOW_PERCENT`] of some meters were counted.
pub(crate) fn is_low(count: Count) -> bool {
    is_below(count, OVERALL_LOW_PERCENT)
}

fn is_below(count: Count, percent: u8) -> bool {
    100 * u128::from(count.counted) < u128::from(percent) * u128::from(count.enrolled)
}
