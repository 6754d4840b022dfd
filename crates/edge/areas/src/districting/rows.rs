//! The file of areas that a plan writes. People keep their own rows and remarks there, so a plan only ever adds rows.

use super::{Plan, names};
use crate::{Areas, Level, Placing};
use anyhow::{Context, bail};
use jiff::Timestamp;
use std::collections::BTreeMap;
use std::io::Write;

/// Only a person adds the last.
const LEVELS: [Level; 4] = [Level::Feeder, Level::Substation, Level::Region, Level::Area];

/// A district's area at each of the levels.
type Path<'a> = [&'a str; 4];

impl Plan<'_> {
    /// Writes the file that [`Areas`] reads: all the earlier rows, and one for each district that differs from them.
    /// Returns how many those are.
    pub fn write_tree(&self, mut out: impl Write) -> anyhow::Result<usize> {
        let (earlier, from) = self.earlier.clone().unzip();
        let (earlier, paths) = (earlier.unwrap_or_default(), names::paths(self));
        let (begun, later) = earlier.split_at(from.unwrap_or(Timestamp::MAX));
        let last = BTreeMap::from_iter(begun.iter().map(|row| (row.district.as_str(), row)));
        // A substation keeps what a person has put above it.
        let above = BTreeMap::from_iter(begun.iter().map(|row| (row.name(Level::Substation), path_of(row))));

        let mut next = BTreeMap::from_iter(last.keys().map(|&name| (name.into(), Path::default())));
        for (&at, district) in &self.places.districts {
            let [feeder, substation, region] = paths[district.feeder].each_ref().map(String::as_str);
            let [.., kept_region, area] = above.get(substation).copied().unwrap_or_default();
            let region = if region.is_empty() { kept_region } else { region };
            next.insert(gridsum_sheet::composed(&self.names[at]), [feeder, substation, region, area]);
        }
        next.retain(|name, path| last.get(&**name).is_none_or(|row| path_of(row) != *path));
        let planned = BTreeMap::from_iter(later.iter().rev().map(|row| (row.district.as_str(), row)));
        next.retain(|name, path| {
            self.is_timed || planned.get(&**name).is_none_or(|row| path_of(row) != *path)
        });

        let mut added = Vec::new();
        for (name, &path) in &next {
            if let Some(row) =
                planned.get(&**name).filter(|row| path == Path::default() && !row.areas.is_empty())
            {
                bail!(
                    "line {} of the last areas.csv is for {name:?}, which this plan ends; delete that row",
                    row.line
                );
            }
            if let Some(row) = last.get(&**name).filter(|row| row.from == from) {
                bail!(
                    "line {} of the last areas.csv puts {name:?} elsewhere at that very time; \
                     delete that row, or give another --from",
                    row.line
                );
            }
            added.push((&**name, path, from));
            added.extend(switches(name, path, later).map(|row| (&**name, path_of(row), row.from)));
        }
        let text = render(&earlier, &added)?;
        Areas::read(&text[..]).context("the new rows would contradict the others in areas.csv")?;
        out.write_all(&text)?;
        Ok(next.len())
    }
}

fn path_of(row: &Placing) -> Path<'_> {
    LEVELS.map(|level| row.name(level))
}

/// The later rows that switch a district's whole feeder, which it follows until it has a row of its own.
fn switches<'a>(name: &str, mut path: Path<'a>, later: &'a [Placing]) -> impl Iterator<Item = &'a Placing> {
    let own_from = later.iter().find(|row| row.district == name).map(|row| row.from);
    later.iter().take_while(move |row| Some(row.from) != own_from).filter(move |row| {
        let is_on_feeder = !path[0].is_empty() && row.name(Level::Feeder) == path[0];
        is_on_feeder && std::mem::replace(&mut path, path_of(row)) != path
    })
}

fn render(earlier: &Areas, added: &[(&str, Path<'_>, Option<Timestamp>)]) -> anyhow::Result<Vec<u8>> {
    let width = 3 + usize::from(earlier.rows().iter().any(|row| !row.name(Level::Area).is_empty()));
    let mut csv = gridsum_sheet::writer(Vec::new(), false);
    csv.serialize(("district", &LEVELS.map(Level::name)[..width], "from", &*earlier.others))?;
    let mut rows = Vec::from_iter(earlier.rows());
    rows.sort_by_key(|row| row.line);
    for row in rows {
        csv.serialize((&row.district, &path_of(row)[..width], row.from, &row.others))?;
    }
    for (name, path, from) in added {
        csv.serialize((name, &path[..width], from, vec![""; earlier.others.len()]))?;
    }
    Ok(csv.into_inner()?.into_inner())
}
