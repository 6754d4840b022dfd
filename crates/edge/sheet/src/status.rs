//! The column `status` of a table of meters.

/// Where a line's device is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Status {
    /// In the home.
    Installed,
    /// It is to take an installed one's place.
    Planned,
    /// Gone.
    Removed,
}

impl Status {
    /// From a line's cell, which may be empty, and its cells that nothing reads.
    pub fn of<'a>(line: u64, cell: &str, mut unread: impl Iterator<Item = &'a str>) -> Result<Self, String> {
        const NAMES: [(&str, Status); 3] =
            [("installed", Status::Installed), ("planned", Status::Planned), ("removed", Status::Removed)];
        let named = |text: &str| Some(NAMES.iter().find(|(name, _)| text.eq_ignore_ascii_case(name))?.1);
        if !cell.is_empty() {
            let expected = "expected installed or removed, or planned, or nothing";
            return named(cell).ok_or_else(|| format!("line {line}, column `status`: {expected}"));
        }
        if unread.any(|it| named(it) == Some(Self::Removed)) {
            return Err(format!("line {line}: it says `removed`, but not in a column named `status`"));
        }
        Ok(Self::Installed)
    }

    /// Checks that a file without the column can do without it, given the headings that nothing reads.
    pub fn may_be_absent<'a>(mut unread: impl Iterator<Item = &'a str>) -> Result<(), String> {
        let Some(heading) = unread.find(|it| !it.is_empty()) else { return Ok(()) };
        let heading: String = heading.chars().take(40).collect();
        Err(format!(
            "it has no column `status`, so another, such as {heading:?}, may say which meters are gone; \
             add `status`, with `removed` for those, and leave it empty for the rest"
        ))
    }
}
