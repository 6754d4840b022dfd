//! Which figure is at which address. A master knows only addresses, so they are kept in a file, and never worked out anew.

use super::POINT_REGISTERS;
use crate::Snapshot;
use anyhow::{Context, ensure};
use gridsum_areas::Level;
use gridsum_sheet::Sheet;
use serde::Deserialize;
use serde::de::IntoDeserializer;
use serde::de::value::Error;
use std::collections::{BTreeMap, HashSet};
use std::io::{Read, Write};

const COLUMNS: [&str; 4] = ["unit", "address", "level", "name"];
const UNIT_MAX: u8 = 247;

/// The level and the name at each unit and address.
#[derive(Default)]
pub struct Points(BTreeMap<(u8, u16), (Level, String)>);

impl Points {
    /// Reads what [`Self::write`] wrote, or a person.
    pub fn read(csv: impl Read) -> anyhow::Result<Self> {
        let (mut sheet, mut points) = (Sheet::new(csv)?, BTreeMap::new());
        let (header, [unit, address, level, name]) = sheet.header(COLUMNS)?;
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
        }
        Ok(Self(points))
    }

    /// Gives each figure that has none an address after the last. Returns how many that were.
    pub fn extend(&mut self, snapshot: &Snapshot) -> anyhow::Result<usize> {
        let (known, before) = (HashSet::<_>::from_iter(self.0.values().cloned()), self.0.len());
        for point in
            snapshot.figures.iter().map(|it| (it.level, it.name.clone())).filter(|it| !known.contains(it))
        {
            let next = self.0.last_key_value().map_or(Some((1, 0)), |(&(unit, address), _)| {
                let in_unit = address.checked_add(POINT_REGISTERS).map(|address| (unit, address));
                in_unit.or((unit < UNIT_MAX).then(|| (unit + 1, 0)))
            });
            self.0.insert(
                next.context("no address is left after the last; give that row a lower unit")?,
                point,
            );
        }
        Ok(self.0.len() - before)
    }

    /// Writes CSV, by address.
    pub fn write(&self, out: impl Write) -> anyhow::Result<()> {
        let mut csv = gridsum_sheet::writer(out, false);
        csv.write_record(COLUMNS)?;
        self.0.iter().try_for_each(|row| csv.serialize(row))?;
        Ok(csv.flush()?)
    }

    pub(super) fn at(&self, unit: u8, address: u16) -> Option<&(Level, String)> {
        self.0.get(&(unit, address))
    }
}
