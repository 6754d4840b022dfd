//! Each household's kWh by band, without prices, for a billing system that does its own pricing.

use super::accounts::Account;
use super::usage::Usage;
use super::{Basis, Settlement};
use futures::TryStreamExt;
use gridsum_api::espi::{self, Atom};
use gridsum_billing::civil;
use gridsum_billing::invoice::{Flow, band_names};
use gridsum_protocol::billing::Figure;
use gridsum_protocol::label::Label;
use jiff::Timestamp;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

const COLUMNS: [&str; 9] =
    ["meter", "district", "first_day", "last_day", "estimated", "basis", "kind", "bands", "kwh"];
const FLOWS: [Flow; 2] = [Flow::Import, Flow::Export];

impl Settlement {
    /// Writes a row for each figure of each household, in order of meter. Returns the meters that exceed their class.
    pub async fn export_csv(&self, out: impl Write) -> anyhow::Result<Vec<Label>> {
        let (calendar, mut csv) = (&self.period.calendar, gridsum_sheet::writer(out, true));
        csv.write_record(COLUMNS)?;
        let over_class = self
            .each_household(|account, usage| {
                let (first_day, last_day) = civil::dates(calendar, usage.stay)?.into_inner();
                let (meter, district, basis) = (Label(account.meter), &account.district, usage.basis);
                if basis == Basis::Unknown {
                    let bands = calendar.names.join("+");
                    csv.serialize((meter, district, first_day, last_day, true, basis, "import", bands, ""))?;
                }
                let kinds = ["import", "export", "unmetered import", "unmetered export"];
                for (kind, figures) in kinds.into_iter().zip(usage.figures.iter().chain(&usage.unmetered)) {
                    for figure in figures {
                        let (estimated, bands) =
                            (basis != Basis::Statement, band_names(*figure, calendar).join("+"));
                        csv.serialize((
                            meter, district, first_day, last_day, estimated, basis, kind, bands, figure.kwh,
                        ))?;
                    }
                }
                Ok(())
            })
            .await?;
        csv.flush()?;
        Ok(over_class)
    }

    /// Writes a Green Button feed. Each household's stay is a usage point, with one reading for each figure.
    /// Returns the meters that exceed their class.
    pub async fn export_green_button(&self, mut out: impl Write) -> anyhow::Result<Vec<Label>> {
        // Any statement, move or amendment may have changed any figure, and a reader keeps the newest.
        let now = gridsum_protocol::row::utc(gridsum_client::now_ms());
        let (atom, mut text) = (Atom::new(self.store.deployment().await?.as_bytes(), now), String::new());
        let mut described = BTreeSet::new();
        atom.start(&mut text, "gridsum energy by band", None)?;
        let over_class = self
            .each_household(|account, usage| {
                self.usage_point(&atom, &mut text, &mut described, Label(account.meter), &usage)?;
                Ok(out.write_all(std::mem::take(&mut text).as_bytes())?)
            })
            .await?;
        out.write_all((text + espi::END).as_bytes())?;
        out.flush()?;
        Ok(over_class)
    }

    async fn each_household(
        &self,
        mut take: impl FnMut(&Account, Usage) -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<Label>> {
        let (mut pages, mut over_class) = (self.accounts(), Vec::new());
        while let Some(page) = pages.try_next().await? {
            for account in &page {
                over_class.extend(account.is_over_class.then_some(Label(account.meter)));
                for usage in self.usage(account).await? {
                    take(account, usage)?;
                }
            }
        }
        Ok(over_class)
    }

    /// `described` has the reading types that the feed holds already.
    fn usage_point(
        &self,
        atom: &Atom,
        f: &mut String,
        described: &mut BTreeSet<String>,
        meter: Label,
        usage: &Usage,
    ) -> anyhow::Result<()> {
        let first_day = *civil::dates(&self.period.calendar, usage.stay)?.start();
        let point = format!("UsagePoint/{}-{first_day}", meter.0);
        let (readings, electric) =
            (format!("{point}/MeterReading"), "<ServiceCategory><kind>0</kind></ServiceCategory>");
        atom.entry(f, &point, &[&readings, espi::LOCAL_TIME], &meter.to_string(), "UsagePoint", electric)?;

        let period = espi::period(self.midnight(usage.stay.from_day), self.midnight(usage.stay.until_day));
        // ESPI's codes for "valid" and "estimated using reference day".
        let quality = if usage.basis == Basis::Statement { 0 } else { 8 };
        for (index, flow) in FLOWS.into_iter().enumerate() {
            let mut kwh_by_bands = BTreeMap::<u16, u64>::new();
            for figure in usage.figures[index].iter().chain(&usage.unmetered[index]) {
                *kwh_by_bands.entry(figure.bands).or_default() += figure.kwh;
            }
            for (bands, kwh) in kwh_by_bands {
                let title =
                    format!("{flow} {}", band_names(Figure { bands, kwh }, &self.period.calendar).join("+"));
                // Another period's calendar may give the same numbers to other bands.
                let kind = format!("ReadingType/{}-{flow}-{bands}", self.period.first_day);
                if described.insert(kind.clone()) {
                    atom.entry(f, &kind, &[], &title, "ReadingType", &reading_type(flow, bands))?;
                }
                let reading = format!("{readings}/{flow}-{bands}");
                let blocks = format!("{reading}/IntervalBlock");
                atom.entry(f, &reading, &[&blocks, &kind], &title, "MeterReading", "")?;
                let block = format!(
                    "<interval>{period}</interval><IntervalReading><ReadingQuality><quality>{quality}</quality>\
                     </ReadingQuality><timePeriod>{period}</timePeriod><value>{kwh}</value></IntervalReading>"
                );
                atom.entry(f, &format!("{blocks}/1"), &[], &title, "IntervalBlock", &block)?;
            }
        }
        Ok(())
    }

    fn midnight(&self, day: u8) -> Timestamp {
        self.period.start(self.period.calendar.midnight(day.into()))
    }
}

/// A single band's time-of-use code is its place in the calendar, from 1. Merged bands have none.
fn reading_type(flow: Flow, bands: u16) -> String {
    let fields = [
        ("accumulationBehaviour", Some(4)), // Each reading covers its own stay only.
        ("commodity", Some(1)),             // Electricity.
        ("flowDirection", Some(if flow == Flow::Import { 1 } else { 19 })), // Forward, or reverse.
        ("kind", Some(12)),                 // Energy.
        ("powerOfTenMultiplier", Some(3)),
        ("tou", bands.is_power_of_two().then(|| bands.trailing_zeros() + 1)),
        ("uom", Some(72)), // Wh.
    ];
    fields.into_iter().filter_map(|(name, code)| Some(format!("<{name}>{}</{name}>", code?))).collect()
}
