//! The framing of a Green Button feed: NAESB ESPI resources in Atom entries, tied together by their links.

use jiff::civil::DateTime;
use jiff::{Timestamp, ZonedDateTime};
use std::fmt::{self, Display, Formatter, Write};
use uuid::Uuid;

const ROOT: &str = "/espi/1_1/resource";

/// The path of the resource that names the local time. Every feed has it.
pub const LOCAL_TIME: &str = "LocalTimeParameters/1";
/// What ends a feed.
pub const END: &str = "</feed>\n";
/// The rule that means "no daylight saving".
const NO_RULE: u32 = u32::MAX;

/// Writes one feed's entries.
pub struct Atom {
    namespace: Uuid,
    updated: Timestamp,
}

impl Atom {
    /// Feeds of one `owner` give a resource the same id, so that importers recognise it again.
    pub fn new(owner: &[u8], updated: Timestamp) -> Self {
        Self { namespace: Uuid::new_v5(&Uuid::NAMESPACE_OID, owner), updated }
    }

    /// Starts the feed. `next` is the URL of its next page. Its local time is that of the year from `local` on.
    pub fn start(
        &self,
        f: &mut impl Write,
        title: &str,
        next: Option<&str>,
        local: &ZonedDateTime,
    ) -> fmt::Result {
        writeln!(f, r#"<?xml version="1.0" encoding="UTF-8"?>"#)?;
        writeln!(f, r#"<feed xmlns="http://www.w3.org/2005/Atom">"#)?;
        writeln!(f, "<id>{}</id>\n<title>{}</title>", self.id("feed").urn(), Escaped(title))?;
        writeln!(f, "<author><name>gridsum</name></author>\n<updated>{}</updated>", self.updated)?;
        if let Some(next) = next {
            writeln!(f, r#"<link rel="next" href="{}"/>"#, Escaped(next))?;
        }
        let zone = local.time_zone().iana_name().unwrap_or_default();
        self.entry(f, LOCAL_TIME, &[], zone, "LocalTimeParameters", &local_time(local))
    }

    /// Writes one resource. Only its title is escaped.
    pub fn entry(
        &self,
        f: &mut impl Write,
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
        writeln!(f, "<published>{0}</published>\n<updated>{0}</updated>\n</entry>", self.updated)
    }

    /// The id that goes with a name.
    pub fn id(&self, name: &str) -> Uuid {
        Uuid::new_v5(&self.namespace, name.as_bytes())
    }
}

/// The zone's winter time, and its next two changes if those are to summer time and back.
fn local_time(from: &ZonedDateTime) -> String {
    let (now, mut changes) = (from.offset(), from.time_zone().following(from.timestamp()));
    let (mut winter, mut summer, mut rules) = (now, now, [NO_RULE; 2]);
    if let (Some(away), Some(back)) = (changes.next(), changes.next())
        && back.offset() == now
    {
        (winter, summer) = (now.min(away.offset()), now.max(away.offset()));
        rules = [rule(now.to_datetime(away.timestamp())), rule(away.offset().to_datetime(back.timestamp()))];
        rules.rotate_left(usize::from(now == summer));
    }
    let ([start, end], offset) = (rules, winter.seconds());
    format!(
        "<dstEndRule>{end:08X}</dstEndRule><dstOffset>{}</dstOffset>\
         <dstStartRule>{start:08X}</dstStartRule><tzOffset>{offset}</tzOffset>",
        summer.seconds() - offset
    )
}

/// ESPI's `DstRuleType`, for a change on this weekday of its month: the first to the fourth, or the last.
fn rule(at: DateTime) -> u32 {
    let operator = if at.day() + 7 > at.days_in_month() { 7 } else { 2 + (at.day() - 1) / 7 };
    let fields =
        [(at.month(), 28), (operator, 25), (at.weekday().to_monday_one_offset(), 17), (at.hour(), 12)];
    fields.iter().map(|&(value, bit)| (value as u32) << bit).sum::<u32>() + 60 * at.minute() as u32
}

/// ESPI counts in whole seconds.
pub fn period(start: Timestamp, end: Timestamp) -> String {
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
