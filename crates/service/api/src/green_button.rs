//! Totals as a Green Button feed.

use crate::espi::{Atom, END, LOCAL_TIME, period};
use crate::selection::Totals;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::outage::OVERALL_LOW_PERCENT;
use gridsum_protocol::row::Row;
use jiff::Timestamp;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter, Write};

/// One usage point for each district on a page, and for the system.
pub struct Feed<'a> {
    pub page: &'a Totals<Row>,
    pub committee: &'a Committee,
}

impl Display for Feed<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let updated = self.page.totals.last().map_or(Timestamp::UNIX_EPOCH, |row| row.end_utc);
        // The utility's key is the same at every operator and in every epoch.
        let atom = Atom::new(&self.committee.terms().utility.0, updated);
        atom.start(f, "gridsum totals", self.page.next.as_deref(), &jiff::ZonedDateTime::default())?;
        atom.entry(f, "ReadingType/1", &[], "Net energy in Wh", "ReadingType", &self.reading_type())?;

        let mut by_district = BTreeMap::<_, Vec<_>>::new();
        for row in &self.page.totals {
            by_district.entry(row.district.as_deref()).or_default().push(row);
        }
        by_district.iter().try_for_each(|(district, rows)| self.usage_point(&atom, f, *district, rows))?;
        f.write_str(END)
    }
}

impl Feed<'_> {
    fn usage_point(
        &self,
        atom: &Atom,
        f: &mut Formatter<'_>,
        district: Option<&str>,
        rows: &[&Row],
    ) -> fmt::Result {
        // No district has the empty name.
        let point = format!("UsagePoint/{}", atom.id(district.unwrap_or_default()).simple());
        let (readings, title) = (format!("{point}/MeterReading"), district.unwrap_or("System"));
        atom.entry(f, &point, &[&readings, LOCAL_TIME], title, "UsagePoint", VIRTUAL_ELECTRIC)?;
        let (reading, blocks) = (format!("{readings}/1"), format!("{readings}/1/IntervalBlock"));
        atom.entry(f, &reading, &[&blocks, "ReadingType/1"], "Net energy", "MeterReading", "")?;

        let (Some(first), Some(last)) = (rows.first(), rows.last()) else { return Ok(()) };
        let mut block = format!("<interval>{}</interval>", period(first.start_utc, last.end_utc));
        for row in rows {
            let (Some(wh), period) = (row.net_wh, period(row.start_utc, row.end_utc)) else { continue };
            write!(
                block,
                "\n<IntervalReading>{}<timePeriod>{period}</timePeriod><value>{wh}</value></IntervalReading>",
                quality(row)
            )?;
        }
        atom.entry(
            f,
            &format!("{blocks}/{}-{}", first.interval, last.interval),
            &[],
            title,
            "IntervalBlock",
            &block,
        )
    }

    fn reading_type(&self) -> String {
        let fields = [
            ("accumulationBehaviour", 4), // Each reading covers its own interval only.
            ("commodity", 1),             // Electricity.
            ("dataQualifier", 12),        // Normal.
            ("flowDirection", 4),         // Net: delivered less received.
            ("intervalLength", self.committee.schedule().interval_ms / 1000),
            ("kind", 12), // Energy.
            ("powerOfTenMultiplier", 0),
            ("uom", 72), // Wh.
        ];
        fields.map(|(name, code)| format!("<{name}>{code}</{name}>")).concat()
    }
}

/// Marks a total that lacks meters, by ESPI's codes for "raw" and, if it lacks many, for "questionable".
fn quality(row: &Row) -> &'static str {
    match row.counted_meters.saturating_mul(100) / row.enrolled_meters.max(1) {
        100.. => "",
        percent if percent < OVERALL_LOW_PERCENT.into() => {
            "<ReadingQuality><quality>10</quality></ReadingQuality>"
        }
        _ => "<ReadingQuality><quality>14</quality></ReadingQuality>",
    }
}

/// Electricity, summed over many meters and measured by none.
const VIRTUAL_ELECTRIC: &str = "<ServiceCategory><kind>0</kind></ServiceCategory><isVirtual>true</isVirtual>";
