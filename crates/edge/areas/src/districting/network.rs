//! The utility's export, and the roster as it stands.

use crate::Level;
use crate::tree::Spellings;
use anyhow::{Context, bail, ensure};
use foldhash::{HashMap, HashSet};
use gridsum_protocol::MeterId;
use gridsum_protocol::label::Label;
use gridsum_protocol::roster::METERS_MAX;
use gridsum_sheet::{Row, Sheet, SheetError, Status, composed};
use std::cell::RefCell;
use std::io::Read;
use tempfile::SpooledTempFile;

/// The roster's other columns. An export that has them gives a whole roster.
const CARRIED: [&str; 3] = ["class", "signing_key", "exchange_key"];
/// Beyond a million meters or so, their cells wait in a temporary file.
const CARRIED_BYTES_IN_MEMORY: usize = 160 << 20;
const NO_ROOM: &str = "cannot keep its keys in a temporary file; set TMPDIR to a folder with more room";

/// Meters on transformers, in sections, on feeders, in substations, in regions.
#[derive(Default)]
pub struct Network {
    /// In the export's order.
    pub(super) meters: Vec<Meter>,
    pub(super) transformers: Layer,
    /// The stretches between switches. A feeder of an export that names none is one, with no name.
    pub(super) sections: Layer,
    pub(super) feeders: Layer,
    pub(super) substations: Layer,
    /// An export that names none has one, with no name.
    pub(super) regions: Layer,
    pub(super) carried_columns: Vec<&'static str>,
    /// Those columns' cells as CSV. Each meter's row begins with an empty cell, so that none is blank.
    pub(super) carried: Option<RefCell<SpooledTempFile>>,
    /// The roster's.
    pub(super) districts: Vec<String>,
    /// How many of the roster's meters the export lacks.
    pub(super) absent: usize,
    /// How many of the export's rows are of removed or planned devices.
    pub(super) not_installed: usize,
    positions: HashMap<MeterId, u32>,
}

pub(super) struct Meter {
    pub id: MeterId,
    pub transformer: usize,
    /// Its district on the roster.
    pub enrolled: Option<usize>,
    pub is_industrial: bool,
}

/// The parts of one level. A feeder's or a transformer's name need only be unique below its parent.
#[derive(Default)]
pub(super) struct Layer {
    pub names: Vec<String>,
    pub parents: Vec<usize>,
    /// For each parent.
    children: Vec<HashMap<String, usize>>,
}

impl Network {
    /// Reads CSV with the columns `meter`, `transformer`, `feeder`, `substation`, and perhaps `section`, `region` and `status`.
    /// `progress` is told after each row how many there have been.
    pub fn read(csv: impl Read, mut progress: impl FnMut(usize)) -> anyhow::Result<Self> {
        let (mut sheet, mut network, mut spellings) =
            (Sheet::new(csv)?, Self::default(), Spellings::default());
        let (header, [meter, transformer, feeder, substation]) =
            sheet.header(["meter", "transformer", "feeder", "substation"])?;
        let (region, mut carried) = (header.column("region")?, Vec::new());
        let (status, mut substations) = (header.column("status")?, HashSet::default());
        let (class, section) = (header.column("class")?, header.column("section")?);
        for name in CARRIED {
            carried.extend(header.column(name)?.inspect(|_| network.carried_columns.push(name)));
        }
        let mut cells = csv::Writer::from_writer(SpooledTempFile::new(CARRIED_BYTES_IN_MEMORY));
        for row in sheet {
            let row = row?.under(&header)?;
            let status = status.map_or("", |column| &row.cells[column]);
            if Status::of(row.line, status, row.cells.iter()).map_err(anyhow::Error::msg)?
                != Status::Installed
            {
                network.not_installed += 1;
                continue;
            }
            let mut parent = 0;
            for (layer, level, column) in [
                (&mut network.regions, Level::Region, region),
                (&mut network.substations, Level::Substation, Some(substation)),
                (&mut network.feeders, Level::Feeder, Some(feeder)),
                (&mut network.sections, Level::Area, section),
                (&mut network.transformers, Level::District, Some(transformer)),
            ] {
                let name = column.map_or("", |column| &row.cells[column]);
                ensure!(
                    matches!(level, Level::Region | Level::Area) || !name.is_empty(),
                    row.error("give the meter a transformer, a feeder and a substation")
                );
                let known = layer.names.len();
                parent = layer.find_or_add(parent, name);
                if parent == known {
                    spellings.check(level, &layer.names[parent]).map_err(|why| row.error(why))?;
                    ensure!(level != Level::Substation || substations.insert(layer.names[parent].clone()), row.error(format!("substation {name:?} is in another region above; if these are two, give each its own name")));
                }
            }
            let id = meter_in(&row, meter)?;
            if network.positions.insert(id, network.meters.len() as u32).is_some() {
                bail!(row.error(format!("meter {} is there twice; keep one of its rows", Label(id))));
            }
            network.meters.push(Meter {
                id,
                transformer: parent,
                enrolled: None,
                is_industrial: is_industrial(&row, class),
            });
            ensure!(network.meters.len() <= METERS_MAX, "a roster holds at most {METERS_MAX} meters");
            cells
                .write_record([""].into_iter().chain(carried.iter().map(|&column| &row.cells[column])))
                .context(NO_ROOM)?;
            progress(network.meters.len());
        }
        network.carried =
            Some(cells.into_inner().map_err(|error| error.into_error()).context(NO_ROOM)?.into());
        ensure!(!network.meters.is_empty(), "it names no meter");
        if status.is_none() {
            let read =
                [&[meter, transformer, feeder, substation], region.as_slice(), section.as_slice(), &carried]
                    .concat();
            let unread = header.cells.iter().enumerate().filter(|(at, _)| !read.contains(at));
            Status::may_be_absent(unread.map(|(_, heading)| heading)).map_err(anyhow::Error::msg)?;
        }
        Ok(network)
    }

    /// Notes the districts that meters have already, from CSV with the columns `meter` and `district`.
    pub fn read_roster(&mut self, csv: impl Read, mut progress: impl FnMut(usize)) -> anyhow::Result<()> {
        let (mut sheet, mut numbers) = (Sheet::new(csv)?, HashMap::<String, usize>::default());
        let (header, [meter, district]) = sheet.header(["meter", "district"])?;
        let class = header.column("class")?;
        for (count, row) in (1..).zip(sheet) {
            let row = row?.under(&header)?;
            let (id, name) = (meter_in(&row, meter)?, &row.cells[district]);
            ensure!(
                !name.is_empty(),
                row.error("the meter has no district; use what `gridsum roster show` prints")
            );
            let number = numbers.get(name).copied().unwrap_or_else(|| {
                numbers.insert(name.into(), self.districts.len());
                self.districts.push(name.into());
                self.districts.len() - 1
            });
            match self.positions.get(&id) {
                Some(&at) => {
                    let meter = &mut self.meters[at as usize];
                    meter.is_industrial |= is_industrial(&row, class);
                    ensure!(
                        meter.enrolled.replace(number).is_none(),
                        row.error(format!("meter {} is there twice", Label(id)))
                    );
                }
                None => self.absent += 1,
            }
            progress(count);
        }
        Ok(())
    }

    /// The names of a transformer, its feeder, its substation and its region, as the export has them.
    pub(super) fn path(&self, transformer: usize) -> [&str; 4] {
        let [transformer, _, feeder, substation, region] = self.lineage(transformer);
        [transformer, feeder, substation, region]
    }

    /// The same, with its section's after its own.
    pub(super) fn lineage(&self, transformer: usize) -> [&str; 5] {
        let mut at = transformer;
        [&self.transformers, &self.sections, &self.feeders, &self.substations, &self.regions].map(|layer| {
            let name = layer.names[at].as_str();
            at = layer.parents[at];
            name
        })
    }

    /// Each transformer's feeder or section, and each of those's substation.
    pub(super) fn branches(&self, branch: Branch) -> (Vec<usize>, Vec<usize>) {
        let above =
            |lower: &Layer, upper: &Layer| lower.parents.iter().map(|&at| upper.parents[at]).collect();
        match branch {
            Branch::Feeder => (above(&self.transformers, &self.sections), self.feeders.parents.clone()),
            Branch::Section => (self.transformers.parents.clone(), above(&self.sections, &self.feeders)),
        }
    }
}

/// What districts are kept within.
#[derive(Clone, Copy)]
pub(super) enum Branch {
    Feeder,
    Section,
}

impl Layer {
    fn find_or_add(&mut self, parent: usize, name: &str) -> usize {
        self.children.resize_with(self.children.len().max(parent + 1), HashMap::default);
        if let Some(&known) = self.children[parent].get(name) {
            return known;
        }
        *self.children[parent].entry(composed(name).into_owned()).or_insert_with_key(|name| {
            self.names.push(name.clone());
            self.parents.push(parent);
            self.names.len() - 1
        })
    }
}

fn is_industrial(row: &Row, class: Option<usize>) -> bool {
    class.is_some_and(|column| row.cells[column].eq_ignore_ascii_case("industrial"))
}

fn meter_in(row: &Row, column: usize) -> Result<MeterId, SheetError> {
    row.cells[column].parse::<Label>().map(|label| label.0).map_err(|error| row.error(error.to_string()))
}
