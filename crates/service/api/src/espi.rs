//! The framing of a Green Button feed: NAESB ESPI resources in Atom entries, tied together by their links.

use jiff::Timestamp;
use std::fmt::{self, Display, Formatter, Write};
use uuid::Uuid;

const ROOT: &str = "/espi/1_1/resource";

/// The path of the resource that says that times are in UTC. Every feed has it.
pub const LOCAL_TIME: &str = "LocalTimeParameters/1";
/// What ends a feed.
pub const END: &str = "</feed>\n";
/// No offset, and the rule that means "no daylight saving".
const UTC: &str = "<dstEndRule>FFFFFFFF</dstEndRule><dstOffset>0</dstOffset>\
    <dstStartRule>FFFFFFFF</dstStartRule><tzOffset>0</tzOffset>";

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

    /// Starts the feed. `next` is the URL of its next page.
    pub fn start(&self, f: &mut impl Write, title: &str, next: Option<&str>) -> fmt::Result {
        writeln!(f, r#"<?xml version="1.0" encoding="UTF-8"?>"#)?;
        writeln!(f, r#"<feed xmlns="http://www.w3.org/2005/Atom">"#)?;
        writeln!(f, "<id>{}</id>\n<title>{}</title>", self.id("feed").urn(), Escaped(title))?;
        writeln!(f, "<author><name>gridsum</name></author>\n<updated>{}</updated>", self.updated)?;
        if let Some(next) = next {
            writeln!(f, r#"<link rel="next" href="{}"/>"#, Escaped(next))?;
        }
        self.entry(f, LOCAL_TIME, &[], "UTC", "LocalTimeParameters", UTC)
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
