//! Which figure is at which address. A master knows only addresses, so they are kept in a file, and never worked out anew.

use super::{POINT_REGISTERS, TWIN};
use crate::Snapshot;
use crate::figure::SYSTEM;
use anyhow::{Context, ensure};
use gridsum_areas::{Areas, Level};
use gridsum_protocol::totals::Publication;
use gridsum_sheet::{Row, Sheet};
use serde::Deserialize;
use serde::de::IntoDeserializer;
use serde::de::value::Error;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io::{Read, Write};

const COLUMNS: [&str; 4] = ["unit", "address", "level", "name"];
const UNIT_MAX: u8 = 247;

/// The file of points.
pub struct Points {
    /// The level and the name at each unit and address.
    figures: BTreeMap<(u8, u16), (Level, String)>,
    /// Every row from the header on, with any columns that the control room has added.
    rows: Vec<Vec<String>>,
    /// Where [`COLUMNS`] are in them.
    columns: [usize; 4],
}

impl Default for Points {
    fn default() -> Self {
        Self { figures: BTreeMap::new(), rows: vec![COLUMNS.map(String::from).into()], columns: [0, 1, 2, 3] }
    }
}

impl Points {
    /// Reads what [`Self::write`] wrote, or a person.
    pub fn read(csv: impl Read) -> anyhow::Result<Self> {
        let (mut sheet, mut points) = (Sheet::new(csv)?, BTreeMap::new());
        let (header, columns @ [unit, address, level, name]) = sheet.header(COLUMNS)?;
        let cells = |row: &Row| {
            Vec::from_iter((0..header.cells.len()).map(|at| row.cells.get(at).unwrap_or("").into()))
        };
        let mut rows = vec![cells(&header)];
        for row in sheet {
            let row = row?.under(&header)?;
            let unit = row.cells[unit].parse().map_err(|_| row.error("a unit is from 0 to 255"))?;
            let address =
                row.cells[address].parse().ok().filter(|it: &u16| it.is_multiple_of(POINT_REGISTERS));
            let address =
                address.ok_or_else(|| row.error("an address is a multiple of 8, from 0 to 65528"))?;
            let level = Level::deserialize(IntoDeserializer::<Error>::into_deserializer(
                row.cells[level].to_lowercase(),
            ));
            let point = (level.map_err(|error| row.error(error.to_string()))?, row.cells[name].into());
            ensure!(points.insert((unit, address), point).is_none(), row.error("that address is taken"));
            rows.push(cells(&row));
        }
        Ok(Self { figures: points, rows, columns })
    }

    /// Gives each figure that has none an address after the last, also the areas of past and coming times. Returns how many that were.
    pub fn extend(&mut self, publication: &Publication, areas: &Areas) -> anyhow::Result<usize> {
        let (known, before) = (HashSet::<_>::from_iter(self.figures.values().cloned()), self.figures.len());
        let signed = publication.statements.iter().map(|total| match &total.district {
            Some(name) => (Level::District, name.clone()),
            None => (Level::System, SYSTEM.into()),
        });
        let mut wanted = BTreeSet::from_iter(signed);
        wanted.extend(areas.last().areas().iter().map(|it| (it.level, it.name.clone())));
        for point in wanted.into_iter().filter(|it| !known.contains(it)) {
            let next = self.figures.last_key_value().map_or(Some((1, 0)), |(&(unit, address), _)| {
                let in_unit = address.checked_add(POINT_REGISTERS).map(|address| (unit, address));
                in_unit.or((unit < UNIT_MAX).then(|| (unit + 1, 0)))
            });
            let place = next.context("no address is left after the last; give that row a lower unit")?;
            let mut row = vec![String::new(); self.rows[0].len()];
            let cells = [place.0.to_string(), place.1.to_string(), point.0.to_string(), point.1.clone()];
            self.columns.into_iter().zip(cells).for_each(|(at, cell)| row[at] = cell);
            self.rows.push(row);
            self.figures.insert(place, point);
        }
        Ok(self.figures.len() - before)
    }

    /// Writes CSV, with the new rows last.
    pub fn write(&self, out: impl Write) -> anyhow::Result<()> {
        let mut csv = gridsum_sheet::writer(out, false);
        self.rows.iter().try_for_each(|row| csv.write_record(row))?;
        Ok(csv.flush()?)
    }

    pub(super) fn lacking_in(&self, snapshot: &Snapshot) -> Vec<&(Level, String)> {
        self.figures.values().filter(|(level, name)| snapshot.find(*level, name).is_none()).collect()
    }

    /// The places whose twin is a point too.
    pub(super) fn twins(&self) -> impl Iterator<Item = &(u8, u16)> {
        self.figures.keys().filter(|(unit, address)| self.at(unit ^ TWIN, *address).is_some())
    }

    pub(super) fn at(&self, unit: u8, address: u16) -> Option<&(Level, String)> {
        self.figures.get(&(unit, address))
    }
}
