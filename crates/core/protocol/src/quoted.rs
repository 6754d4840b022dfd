//! Showing a person text that somebody else chose, or that may hold a secret.

use alloc::format;
use alloc::string::String;
use core::fmt::{self, Write};

/// Room for the longest name that a plan or a roster may hold, unless it needs escapes.
const CHARS_MAX: usize = 100;

/// Displays a name in quotes, with escapes, and cut short if it is long.
///
/// Whoever chose the name could otherwise redraw the screen of an operator who is about to approve something, or scroll
/// a warning off it. A run of spaces is escaped too, since it could imitate the start of a new line.
#[derive(Clone, Copy)]
pub struct Quoted<'a>(pub &'a str);

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_char('"')?;
        let (mut shown, mut after_space) = (0, false);
        for c in self.0.chars() {
            let is_padding = core::mem::replace(&mut after_space, c == ' ') && c == ' ';
            let (mut padding, mut other) = (c.escape_unicode(), c.escape_debug());
            let escaped: &mut dyn ExactSizeIterator<Item = char> = match c {
                '\'' => &mut core::iter::once(c),
                _ if is_padding => &mut padding,
                _ => &mut other,
            };
            shown += escaped.len();
            if shown > CHARS_MAX {
                return write!(f, "\"... ({} bytes)", self.0.len());
            }
            for c in escaped {
                f.write_char(c)?;
            }
        }
        f.write_char('"')
    }
}

/// What stands for a secret.
const HIDDEN: &str = "...";

/// A URL without its login, its query and its fragment, any of which may hold a secret.
///
/// It need not be valid, since that is when it is shown. A password that was not escaped may have any character.
pub fn shown_url(url: &str) -> String {
    let (scheme, rest) = url.split_at(url.find("://").map_or(0, |at| at + 3));
    let (login, place) = rest.split_at(rest.rfind('@').map_or(0, |at| at + 1));
    if login.contains(['?', '#']) || scheme.contains('@') {
        return HIDDEN.into();
    }
    let (place, query) = place.split_at(place.find(['?', '#']).unwrap_or(place.len()));
    let hide = |part: &str| if part.is_empty() { "" } else { HIDDEN };
    let (at, mark) = (&login[login.len().saturating_sub(1)..], &query[..query.len().min(1)]);
    format!("{scheme}{}{at}{place}{mark}{}", hide(login), hide(query))
}

/// Text without the secrets that can be told by their form: the logins and queries of URLs, and our tokens and keys.
///
/// Every log line and error passes through this, so that none depends on each author's care. JSON stays valid.
pub fn without_secrets(text: &str) -> String {
    let ends_word = |it: char| it.is_whitespace() || it.is_control() || "\"\\`".contains(it);
    let show = |word: &str| {
        let is_ours = |at: &usize| {
            let name =
                word[*at..].split(|it: char| !it.is_ascii_alphanumeric() && !"_-:".contains(it)).next();
            let parts = name.and_then(|it| it.trim_end_matches(':').rsplit_once(['_', '-', ':']));
            parts.is_some_and(|(_, it)| it.len() >= 32 && it.bytes().all(|it| it.is_ascii_hexdigit()))
        };
        match word.match_indices("gridsum").map(|(at, _)| at).find(is_ours) {
            Some(at) => without_secrets(&word[..at]) + HIDDEN,
            // Our own advice has this form.
            None if word.contains("://user@host") => word.into(),
            None if word.contains("://") || word.rsplit_once('@').is_some_and(|it| it.0.contains(':')) => {
                shown_url(word)
            }
            None => word.into(),
        }
    };
    let piece = |piece: &str| {
        let (word, end) = piece.split_at(piece.trim_end_matches(ends_word).len());
        show(word) + end
    };
    text.split_inclusive(ends_word).map(piece).collect()
}

/// What is wrong with TOML, and where. The library's own message quotes the line, and a file of secrets may have been
/// given by mistake.
#[cfg(feature = "std")]
pub fn toml_error(mut error: toml::de::Error, text: &[u8]) -> String {
    let head = error.span().and_then(|span| text.get(..span.start));
    let line = head.map(|head| format!("line {}: ", head.split(|it| *it == b'\n').count()));
    error.set_input(None);
    let message = format!("{error}").trim_end().replace('\n', " ");
    // A value of the wrong type is quoted too.
    let message = match message.split_once("string \"").zip(message.rsplit_once("\", expected")) {
        Some(((before, _), (_, after))) => format!("{before}string, expected{after}"),
        None => message,
    };
    line.unwrap_or_default() + &message
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_url_shows_its_login_or_its_query_however_it_is_written() {
        for url in [
            "https://user:SECRET@host/path",
            "https://SECRET@host:1/path?key=SECRET#SECRET",
            "https://user:SECRET/SECRET@SECRET@host",
            "https://user:SECRET?SECRET@host",
            "https://host/?user=a@b.example&key=SECRET",
            "user:SECRET@host/path",
            "user:SECRET@host/path?next=https://other",
        ] {
            let shown =
                shown_url(url) + &without_secrets(&format!("cannot use {url:?}: at {url}, or ({url})"));
            assert!(!shown.contains("SECRET"), "{shown}");
        }
        assert_eq!(shown_url("https://user:a b@host:1/path?key"), "https://...@host:1/path?...");
    }

    #[test]
    fn tokens_and_keys_are_hidden_and_other_text_is_left_as_it_is() {
        let digits = "ab12".repeat(16);
        for label in [
            "gridsum_",
            "gridsum_utility_",
            "gridsum-backup-key-1:",
            "gridsum-anchor-",
            "/etc/gridsum-x/gridsum_",
        ] {
            let shown = without_secrets(&format!(r#"{{"error":"no \"{label}{digits}\""}}"#));
            assert!(!shown.contains("ab12") && shown.ends_with(r#"...\""}"#), "{shown}");
        }
        let plain = format!(
            "é gridsum_rows_waiting {digits}\n\thttp://[::1]:7100/v1, me@host /var/lib/gridsum-audit/{digits}: gone"
        );
        assert_eq!(without_secrets(&plain), plain);
    }
    use alloc::string::ToString;

    #[test]
    fn an_ordinary_name_is_unchanged_and_a_hostile_one_takes_a_line_at_most() {
        assert_eq!(Quoted("Zürich's Old Town").to_string(), "\"Zürich's Old Town\"");
        assert_eq!(Quoted("a\x1b[2J\n\u{202e}\"  b").to_string(), r#""a\u{1b}[2J\n\u{202e}\" \u{20}b""#);
        for c in [" ", "x", "\n", "\u{a0}", "\u{3000}"] {
            let shown = Quoted(&c.repeat(5000)).to_string();
            assert!(shown.len() < 120 && shown.is_ascii() && !shown.contains("  "), "{shown}");
        }
    }
}
