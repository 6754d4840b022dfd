//! Adding up the registers of one direction.

use super::{Line, Unusable};
use std::collections::BTreeMap;

/// Some meters count in fractions of a Wh. Sums are taken in these units, and only then cut to whole Wh.
const MICRO_WH_DIGITS: usize = 6;
/// Far more than any meter has counted, and far less than overflows.
const WH_MAX: u128 = 1 << 54;

/// The registers of one direction, in millionths of a Wh. Number 0 is the total, and the rest are tariffs.
pub(super) struct Registers(BTreeMap<u8, u128>);

impl Registers {
    pub fn gather(lines: &[Line<'_>], prefix: &str) -> Result<Self, Unusable> {
        let mut registers = BTreeMap::new();
        for line in lines {
            let Some(number) = line.code.strip_prefix(prefix) else { continue };
            let unreadable = || Unusable::Value(line.code.chars().take(12).collect());
            let number = number.parse().map_err(|_| unreadable())?;
            if registers.insert(number, micro_wh(line.value).ok_or_else(unreadable)?).is_some() {
                return Err(Unusable::Twice(line.code.into()));
            }
        }
        Ok(Self(registers))
    }

    /// How many tariffs make up the total, if it has to be made up of them.
    pub fn tariffs(&self) -> Option<usize> {
        (!self.0.is_empty() && !self.0.contains_key(&0)).then_some(self.0.len())
    }

    /// The meter's own total if it gives one, and otherwise the sum of the tariffs.
    pub fn total_wh(&self) -> Result<Option<u64>, Unusable> {
        let total = match self.tariffs() {
            None => self.0.get(&0).copied(),
            Some(count) if self.0.keys().map(|&n| usize::from(n)).eq(1..=count) => {
                Some(self.0.values().sum())
            }
            Some(_) => return Err(Unusable::MissingTariff),
        };
        Ok(total.map(|micro_wh| (micro_wh / 10u128.pow(MICRO_WH_DIGITS as u32)) as u64))
    }
}

/// Reads `001581.123*kWh` without floating point.
fn micro_wh(value: &str) -> Option<u128> {
    let (number, unit) = value.split_once('*')?;
    let places = MICRO_WH_DIGITS
        + match unit {
            "MWh" => 6,
            _ if unit.eq_ignore_ascii_case("kWh") => 3,
            _ if unit.eq_ignore_ascii_case("Wh") => 0,
            _ => return None,
        };
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    if whole.is_empty() || !whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let amount: u128 = format!("{whole}{fraction:0<places$.places$}").parse().ok()?;
    (amount / 10u128.pow(MICRO_WH_DIGITS as u32) < WH_MAX).then_some(amount)
}
