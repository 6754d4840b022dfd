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
}
