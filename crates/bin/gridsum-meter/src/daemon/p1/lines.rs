//! The lines that tell of the electricity meter as it is now.

use super::Unusable;

/// The codes under which meters give their serial number.
const SERIAL_CODES: [&str; 7] = ["96.1.1", "96.1.0", "96.1.255", "42.0.0", "0.0.0", "C.1.0", "0.0.9"];
/// Two ids that end in so many like characters are one serial number with different prefixes.
const SERIAL_TAIL: usize = 6;
/// The codes under which they give the breaker's state.
const BREAKER_CODES: [&str; 2] = ["96.3.10", "96.50.68"];

/// `medium-channel:code*255(value)`, of which only the code and the value are always there.
pub(super) struct Line<'a> {
    pub code: &'a str,
    pub value: &'a str,
}

impl<'a> Line<'a> {
    /// Leaves out the figures of a past billing period. They follow code 98 in brackets, and may repeat other lines.
    pub fn all(texts: impl Iterator<Item = &'a str>) -> Result<Vec<Self>, Unusable> {
        let (mut lines, mut past, mut depth, mut follows_code) = (Vec::new(), Vec::new(), 0, false);
        for text in texts.map(|text| text.trim_matches(|c: char| c <= ' ')).filter(|text| !text.is_empty()) {
            let name = text.split('(').next().unwrap_or_default();
            let has_code = name.rsplit(':').next().is_some_and(|code| code.starts_with("98."));
            if depth > 0 || has_code || (follows_code && name.is_empty()) {
                depth = (depth + text.matches('(').count()).saturating_sub(text.matches(')').count());
                past.extend(Self::parse(text));
                past.retain(|_| depth > 0);
                follows_code = true;
            } else {
                lines.extend(Self::parse(text));
                follows_code = false;
            }
        }
        // If the bracket is never closed, a register that comes only after it may be of either time.
        let is_new = |it: &Self| lines.iter().all(|line| line.code != it.code);
        match past.iter().any(|it| (it.code.starts_with("1.8.") || it.code.starts_with("2.8.")) && is_new(it))
        {
            true => Err(Unusable::OpenBlock),
            false => Ok(lines),
        }
    }

    /// Returns `None` for lines about gas, water or past billing periods, and for those that hold no value.
    fn parse(line: &'a str) -> Option<Self> {
        let (name, rest) = line.split_once('(')?;
        let name = name.strip_suffix("*255").unwrap_or(name);
        let (device, code) = name.split_once(':').unwrap_or(("1-0", name));
        // Channels above 0 of medium 0 are other meters on the M-Bus. 1-1 is some makers' 1-0; 1-3 has the version.
        let ours = matches!(device, "0-0" | "1-0" | "1-1") || (device, code) == ("1-3", "0.2.8");
        (ours && !code.contains(['*', '&']))
            .then_some(Self { code, value: rest.strip_suffix(')').unwrap_or(rest).trim() })
    }
}

/// All the ids that the meter gives, since any one of them may be the same in every meter of its model.
pub(super) fn serial(lines: &[Line<'_>]) -> Option<String> {
    let is_error = |id: &str| id.len() <= 6 && id.to_ascii_uppercase().starts_with("ER");
    let mut ids = Vec::<&str>::new();
    for id in values(lines, &SERIAL_CODES).filter(|id| !id.bytes().all(|byte| byte == b'0') && !is_error(id))
    {
        let tail = id.as_bytes().last_chunk::<SERIAL_TAIL>().map_or(id.as_bytes(), |tail| tail);
        if !ids.iter().any(|known| known.as_bytes().ends_with(tail)) {
            ids.push(id);
        }
    }
    (!ids.is_empty()).then(|| ids.join(" "))
}

/// Whether any line says that the breaker is open. A state that is not known may mean that, so it is an error.
pub(super) fn is_switched_off(lines: &[Line<'_>]) -> Result<bool, Unusable> {
    let mut is_open = false;
    for state in values(lines, &BREAKER_CODES) {
        is_open |= match (state.parse::<u8>(), &*state.to_ascii_lowercase()) {
            (Ok(1), _) | (_, "" | "on" | "closed" | "connected" | "true") => false,
            // 2 is open, but ready to be closed by hand.
            (Ok(0 | 2), _) | (_, "off" | "open" | "disconnected" | "false") => true,
            _ => return Err(Unusable::Breaker(state.chars().take(24).collect())),
        };
    }
    Ok(is_open)
}

fn values<'a>(lines: &'a [Line<'a>], codes: &'a [&str]) -> impl Iterator<Item = &'a str> {
    codes.iter().flat_map(|code| lines.iter().filter(move |line| line.code == *code).map(|line| line.value))
}
