//! CSV files, read a row at a time with columns found by name.

use anyhow::{Context, Result};
use std::{path::Path, str::FromStr};

/// Calls `visit` with the named columns of each row. Errors name the file and the line.
pub fn for_each_row<const N: usize>(
    path: &Path,
    columns: [&str; N],
    mut visit: impl FnMut([&str; N]) -> Result<()>,
) -> Result<()> {
    let unreadable = || format!("cannot read {}", path.display());
    let mut reader = csv::Reader::from_path(path).with_context(unreadable)?;
    let header = reader.headers().with_context(unreadable)?;
    // Some writers emit the header only with the first row.
    if header.is_empty() {
        return Ok(());
    }
    let mut positions = [0; N];
    for (position, column) in positions.iter_mut().zip(columns) {
        *position = (header.iter().position(|name| name.trim() == column))
            .with_context(|| format!("{} has no column `{column}`", path.display()))?;
    }
    let mut row = csv::StringRecord::new();
    while reader.read_record(&mut row).with_context(unreadable)? {
        visit(positions.map(|position| row.get(position).unwrap_or_default().trim_ascii())).with_context(
            || format!("{}, line {}", path.display(), row.position().map_or(0, csv::Position::line)),
        )?;
    }
    Ok(())
}

pub fn number<T: FromStr>(text: &str) -> Result<T> {
    text.parse().ok().with_context(|| format!("`{text}` is not a whole number in this column's range"))
}

pub fn read_text(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
