//! Totals as a Green Button feed: NAESB ESPI resources in Atom entries, tied together by their links.

use crate::selection::Totals;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::row::Row;
use jiff::Timestamp;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter, Write};
use uuid::Uuid;

const ROOT: &str = "/espi/1_1/resource";

/// One usage point for each district on a page, and for the system.
pub struct Feed<'a> {
    pub page: &'a Totals<Row>,
    pub committee: &'a Committee,
}

impl Display for Feed<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, r#"<?xml version="1.0" encoding="UTF-8"?>"#)?;
        writeln!(f, r#"<feed xmlns="http://www.w3.org/2005/Atom">"#)?;
        writeln!(f, "<id>{}</id>\n<title>gridsum totals</title>", self.id("feed").urn())?;
        writeln!(f, "<author><name>gridsum</name></author>\n<updated>{}</updated>", self.updated())?;
        if let Some(next) = &self.page.next {
            writeln!(f, r#"<link rel="next" href="{}"/>"#, Escaped(next))?;
        }
        self.entry(f, "LocalTimeParameters/1", &[], "UTC", "LocalTimeParameters", UTC)?;
        self.entry(f, "ReadingType/1", &[], "Net energy in Wh", "ReadingType", &self.reading_type())?;

        let mut by_district = BTreeMap::<_, Vec<_>>::new();
        for row in &self.page.totals {
            by_district.entry(row.district.as_deref()).or_default().push(row);
        }
        by_district.iter().try_for_each(|(district, rows)| self.usage_point(f, *district, rows))?;
        writeln!(f, "</feed>")
    }
}

impl Feed<'_> {
    fn usage_point(&self, f: &mut Formatter<'_>, district: Option<&str>, rows: &[&Row]) -> fmt::Result {
        // No district has the empty name.
        let point = format!("UsagePoint/{}", self.id(district.unwrap_or_default()).simple());
        let (readings, title) = (format!("{point}/MeterReading"), district.unwrap_or("System"));
        self.entry(f, &point, &[&readings, "LocalTimeParameters/1"], title, "UsagePoint", VIRTUAL_ELECTRIC)?;
        let (reading, blocks) = (format!("{readings}/1"), format!("{readings}/1/IntervalBlock"));
        self.entry(f, &reading, &[&blocks, "ReadingType/1"], "Net energy", "MeterReading", "")?;

        let (Some(first), Some(last)) = (rows.first(), rows.last()) else { return Ok(()) };
        let mut block = format!("<interval>{}</interval>", period(first.start_utc, last.end_utc));
        for row in rows {
            let (Some(wh), period) = (row.net_wh, period(row.start_utc, row.end_utc)) else { continue };
            write!(
                block,
                "\n<IntervalReading><timePeriod>{period}</timePeriod><value>{wh}</value></IntervalReading>"
            )?;
        }
        self.entry(
            f,
            &format!("{blocks}/{}-{}", first.interval, last.interval),
            &[],
            title,
            "IntervalBlock",
            &block,
        )
    }

    fn entry(
        &self,
        f: &mut Formatter<'_>,
        path: &str,
        related: &[&str],
        title: &str,
        element: &str,
        content: &str,
    ) -> fmt::Result {
        writeln!(f, "<entry>\n<id>{}</id>", self.id(path).urn())?;
        let up = path.rsplit_once('/').map_or(path, |(up, _)| up);
        for (rel, path) in
            [("self", path), ("up", up)].into_iter().chain(related.iter().map(|path| ("related", *path)))
        {
            writeln!(f, r#"<link rel="{rel}" href="{ROOT}/{path}"/>"#)?;
        }
        writeln!(f, "<title>{}</title>", Escaped(title))?;
        writeln!(
            f,
            r#"<content type="application/xml"><{element} xmlns="http://naesb.org/espi">{content}</{element}></content>"#
        )?;
        writeln!(f, "<published>{0}</published>\n<updated>{0}</updated>\n</entry>", self.updated())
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

    /// The same from every operator and in every epoch, so that importers recognise a resource again.
    fn id(&self, name: &str) -> Uuid {
        Uuid::new_v5(&Uuid::new_v5(&Uuid::NAMESPACE_OID, &self.committee.terms().utility.0), name.as_bytes())
    }

    fn updated(&self) -> Timestamp {
        self.page.totals.last().map_or(Timestamp::UNIX_EPOCH, |row| row.end_utc)
    }
}

/// No offset, and the rule that means "no daylight saving".
const UTC: &str = "<dstEndRule>FFFFFFFF</dstEndRule><dstOffset>0</dstOffset>\
    <dstStartRule>FFFFFFFF</dstStartRule><tzOffset>0</tzOffset>";
/// Electricity, summed over many meters and measured by none.
const VIRTUAL_ELECTRIC: &str = "<ServiceCategory><kind>0</kind></ServiceCategory><isVirtual>true</isVirtual>";

/// ESPI counts in whole seconds.
fn period(start: Timestamp, end: Timestamp) -> String {
    let (start, end) = (start.as_second(), end.as_second());
    format!("<duration>{}</duration><start>{start}</start>", end - start)
}

/// Text in XML. Characters that XML cannot hold at all are replaced.
struct Escaped<'a>(&'a str);

impl Display for Escaped<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|c| match c {
            '&' | '<' | '>' | '"' => write!(f, "&#{};", u32::from(c)),
            '\0'..' ' | '\u{fffe}' | '\u{ffff}' => f.write_char(char::REPLACEMENT_CHARACTER),
            _ => f.write_char(c),
        })
    }
}
