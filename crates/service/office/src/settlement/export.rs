//! Each household's kWh by band, without prices, for a billing system that does its own pricing.

use super::accounts::Account;
use super::usage::Usage;
use super::{Basis, Notices, Settlement};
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
    /// Writes a row for each figure of each household, in order of meter.
    pub async fn export_csv(&self, out: impl Write) -> anyhow::Result<Notices> {
        let (calendar, mut csv) = (&self.period.calendar, gridsum_sheet::writer(out, true));
        csv.write_record(COLUMNS)?;
        let notices = self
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
        Ok(notices)
    }

    /// Writes a Green Button feed. Each household's stay is a usage point, with one reading for each figure.
    pub async fn export_green_button(&self, mut out: impl Write) -> anyhow::Result<Notices> {
        // Any statement, move or amendment may have changed any figure, and a reader keeps the newest.
        let now = gridsum_protocol::row::utc(gridsum_client::now_ms());
        let (atom, mut text) = (Atom::new(self.store.deployment().await?.as_bytes(), now), String::new());
        let mut described = BTreeSet::new();
        let local = self.midnight(0).in_tz(&self.period.calendar.time_zone)?;
        atom.start(&mut text, "gridsum energy by band", None, &local)?;
        let notices = self
            .each_household(|account, usage| {
                self.usage_point(&atom, &mut text, &mut described, Label(account.meter), &usage)?;
                Ok(out.write_all(std::mem::take(&mut text).as_bytes())?)
            })
            .await?;
        out.write_all((text + espi::END).as_bytes())?;
        out.flush()?;
        Ok(notices)
    }

    async fn each_household(
        &self,
        mut take: impl FnMut(&Account, Usage) -> anyhow::Result<()>,
    ) -> anyhow::Result<Notices> {
        let (mut pages, mut notices) = (self.accounts(), Notices::default());
        while let Some(page) = pages.try_next().await? {
            for account in &page {
                for usage in self.usage(account).await? {
                    notices.add(&self.notable(account, &usage));
                    take(account, usage)?;
                }
            }
        }
        Ok(notices)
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
        // ESPI's codes for "valid", "questionable" and "estimated using reference day".
        let quality = match usage.basis {
            Basis::Statement => 0,
            Basis::Unknown => 10,
            _ => 8,
        };
        for (index, flow) in FLOWS.into_iter().enumerate() {
            let mut kwh_by_bands = BTreeMap::<u16, Option<u64>>::new();
            // Import that is not known is a reading without a value.
            if usage.basis == Basis::Unknown && flow == Flow::Import {
                kwh_by_bands.insert(self.in_one_figure(0)[0].bands, None);
            }
            for figure in usage.figures[index].iter().chain(&usage.unmetered[index]) {
                *kwh_by_bands.entry(figure.bands).or_default().get_or_insert(0) += figure.kwh;
            }
            for (bands, kwh) in kwh_by_bands {
                let title = format!(
                    "{flow} {}",
                    band_names(Figure { bands, kwh: 0 }, &self.period.calendar).join("+")
                );
                // Another period's calendar may give the same numbers to other bands.
                let kind = format!("ReadingType/{}-{flow}-{bands}", self.period.first_day);
                if described.insert(kind.clone()) {
                    atom.entry(f, &kind, &[], &title, "ReadingType", &reading_type(flow, bands))?;
                }
                let reading = format!("{readings}/{flow}-{bands}");
                let blocks = format!("{reading}/IntervalBlock");
                atom.entry(f, &reading, &[&blocks, &kind], &title, "MeterReading", "")?;
                let value = kwh.map(|kwh| format!("<value>{kwh}</value>")).unwrap_or_default();
                let block = format!(
                    "<interval>{period}</interval><IntervalReading><ReadingQuality><quality>{quality}</quality>\
                     </ReadingQuality><timePeriod>{period}</timePeriod>{value}</IntervalReading>"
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
