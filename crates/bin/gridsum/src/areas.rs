//! Districts rolled up into areas, by a file. An area only adds up figures that its districts have: it opens no sum.

use anyhow::ensure;
use gridsum_protocol::totals::{Outcome, Publication, Statement};
use gridsum_sheet::{Sheet, composed};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;

/// The districts of each area. No district is in two, so areas can be added up. Names are [`composed`].
#[derive(Clone)]
pub struct Areas(BTreeMap<String, BTreeSet<String>>);

impl Areas {
    /// Reads CSV with the columns `district` and `area`. A bad row is an error, since its area would be short.
    pub fn read(path: &str) -> Result<Self, String> {
        Self::parse(Path::new(path)).map_err(|error| format!("{error:#}"))
    }

    /// Each area's name and districts, in order of name.
    pub fn iter(&self) -> impl Iterator<Item = (&String, &BTreeSet<String>)> {
        self.0.iter()
    }

    /// Each area's sum, with the districts' totals in it. An area is refused if any of its districts is.
    pub fn totals<'a>(&self, publication: &'a Publication) -> Vec<(Statement, Vec<&'a Statement>)> {
        let total = |(area, names): (&String, &BTreeSet<String>)| {
            let is_part =
                |it: &&Statement| it.district.as_ref().is_some_and(|name| names.contains(&*composed(name)));
            let parts = Vec::from_iter(publication.districts().iter().filter(is_part));
            let wh = parts.iter().filter_map(|it| it.wh()).reduce(i64::saturating_add).unwrap_or(0);
            let refusal = parts.iter().find(|it| it.wh().is_none()).map(|it| it.outcome);
            let outcome = refusal.unwrap_or(Outcome::Published { wh, blinding: [0; 32] });
            let count = parts.iter().map(|it| it.count()).sum();
            (!parts.is_empty()).then(|| (Statement::new(Some(area), outcome, count, Vec::new()), parts))
        };
        self.iter().filter_map(total).collect()
    }

    fn parse(path: &Path) -> anyhow::Result<Self> {
        let mut sheet = File::open(path).and_then(Sheet::new)?;
        let (header, [district, area]) = sheet.header(["district", "area"])?;
        let name = |cell: &str| composed(cell).into_owned();
        let mut spellings = BTreeMap::new();
        let (mut areas, mut seen) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        for row in sheet {
            let row = row?.under(&header)?;
            let (district, area) = (name(&row.cells[district]), name(&row.cells[area]));
            ensure!(
                !district.is_empty() && !area.is_empty(),
                "line {}: give a district and an area",
                row.line
            );
            ensure!(seen.insert(district.clone()), "line {}: {district:?} has an area already", row.line);
            let first = spellings.entry(String::from_iter(area.to_lowercase().split_whitespace()));
            let first = first.or_insert_with(|| area.clone());
            ensure!(
                *first == area,
                "line {}: {area:?} and {first:?} differ only by case or spaces",
                row.line
            );
            areas.entry(area).or_default().insert(district);
        }
        ensure!(!areas.is_empty(), "it names no district");
        Ok(Self(areas))
    }
}
