//! Which tariff each meter is on. A tariff file may name a file of *contracts*, for the meters that are on another.

use super::{Settlement, Tariff};
use crate::days::Days;
use crate::rows;
use anyhow::{bail, ensure};
use gridsum_protocol::MeterId;
use gridsum_protocol::label::Label;
use jiff::civil::Date;
use std::collections::BTreeMap;
use std::path::Path;

/// So many meters are looked up in one query.
const LOOK_UP_METERS: usize = 4096;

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
    pub async fn read(path: &Path, settlement: &Settlement) -> anyhow::Result<Self> {
        let period = settlement.period();
        let standard = Tariff::read(path, &period.calendar)?;
        let beside = |name: &str| path.parent().unwrap_or(Path::new("")).join(name);
        let days = Days::of(&settlement.store).await?;
        let contracts =
            standard.contracts.as_deref().map(|name| read_contracts(&beside(name), &days)).transpose()?;
        let mut tariffs =
            Self { standard, others: BTreeMap::new(), contracts: contracts.unwrap_or_default() };
        let mut meters = Vec::new();
        // A tariff that nobody is on in this period need not fit its calendar.
        for ((meter, day), name) in &tariffs.contracts {
            let is_in_force =
                *day <= period.last_day && tariffs.name(*meter, period.first_day.max(*day)) == Some(name);
            meters.extend(is_in_force.then_some(*meter));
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
        for meters in meters.chunks(LOOK_UP_METERS) {
            let known = settlement.store.enrolments(meters).await?;
            if let Some(&meter) = meters.iter().find(|meter| !known.contains_key(meter)) {
                bail!(
                    "meter {} was never enrolled; correct or remove its row in the contracts",
                    Label(meter)
                );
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

fn read_contracts(path: &Path, days: &Days) -> anyhow::Result<BTreeMap<(MeterId, Date), String>> {
    let mut contracts = BTreeMap::new();
    let columns = ["meter", "day", "tariff"].map(rows::Column::Text);
    let bad = rows::read_lasting(
        path,
        columns,
        Some("A contract holds until its meter's next row"),
        |_, [meter, day, tariff]| {
            let (meter, day) = (rows::parse::<Label>(meter, "a meter's id")?, days.parse(day)?);
            match contracts.insert((meter.0, day), tariff.to_owned()) {
                Some(_) => Err(format!("meter {meter} has another row for {day}")),
                None => Ok(()),
            }
        },
    )?;
    bad.first().map_or(Ok(contracts), |row| Err(anyhow::anyhow!("{row}")))
}
