//! Which tariff each meter is on. A tariff file may name a file of *contracts*, for the meters that are on another.

use super::Tariff;
use crate::rows;
use crate::store::Period;
use anyhow::ensure;
use gridsum_protocol::MeterId;
use gridsum_protocol::label::Label;
use jiff::civil::Date;
use std::collections::BTreeMap;
use std::path::Path;

/// Every tariff that some meter is on during one period.
#[derive(Clone, Debug)]
pub struct Tariffs {
    standard: Tariff,
    /// By the name of its file, as the contracts give it.
    others: BTreeMap<String, Tariff>,
    /// The tariff that a meter is on from a day.
    contracts: BTreeMap<(MeterId, Date), String>,
}

impl Tariffs {
    /// Reads a tariff file, and those that its contracts name. Any bad row is an error, since it would be a wrong bill.
    pub fn read(path: &Path, period: &Period) -> anyhow::Result<Self> {
        let standard = Tariff::read(path, &period.calendar)?;
        let beside = |name: &str| path.parent().unwrap_or(Path::new("")).join(name);
        let contracts =
            standard.contracts.as_deref().map(|name| read_contracts(&beside(name))).transpose()?;
        let mut tariffs =
            Self { standard, others: BTreeMap::new(), contracts: contracts.unwrap_or_default() };
        // A tariff that nobody is on in this period need not fit its calendar.
        for ((meter, day), name) in &tariffs.contracts {
            let is_in_force =
                *day <= period.last_day && tariffs.name(*meter, period.first_day.max(*day)) == Some(name);
            if is_in_force && !tariffs.others.contains_key(name) {
                let (tariff, currency) =
                    (Tariff::read(&beside(name), &period.calendar)?, &tariffs.standard.currency);
                ensure!(
                    tariff.currency == *currency,
                    "{name} must be in {currency}, as {} is",
                    path.display()
                );
                tariffs.others.insert(name.clone(), tariff);
            }
        }
        Ok(tariffs)
    }

    /// A meter's tariff on a day of the period, and the name that its contract gives it, if it has one.
    pub(super) fn of(&self, meter: MeterId, day: Date) -> (&Tariff, Option<&String>) {
        let name = self.name(meter, day);
        (name.and_then(|name| self.others.get(name)).unwrap_or(&self.standard), name)
    }

    fn name(&self, meter: MeterId, day: Date) -> Option<&String> {
        self.contracts.range((meter, Date::MIN)..=(meter, day)).next_back().map(|(_, name)| name)
    }
}

fn read_contracts(path: &Path) -> anyhow::Result<BTreeMap<(MeterId, Date), String>> {
    let mut contracts = BTreeMap::new();
    let bad = rows::read(path, ["meter", "day", "tariff"], |_, [meter, day, tariff]| {
        let (meter, day) =
            (rows::parse::<Label>(meter, "a meter's id")?, rows::parse(day, "a date like 2027-03-15")?);
        if tariff.is_empty() {
            return Err("it names no tariff file".into());
        }
        match contracts.insert((meter.0, day), tariff.to_owned()) {
            Some(_) => Err(format!("meter {meter} has another row for {day}")),
            None => Ok(()),
        }
    })?;
    bad.first().map_or(Ok(contracts), |row| Err(anyhow::anyhow!("{row}")))
}
