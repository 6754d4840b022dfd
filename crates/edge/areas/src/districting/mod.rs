//! Districts from the network's own tree.
//!
//! Most transformers feed too few homes for a total. So small ones are joined on their feeder, and small feeders in
//! their substation. Nothing is joined across substations, so each of those is an exact sum of districts. If the export
//! names the sections between switches, districts keep within those, so that switching one moves no meter.
//!
//! A meter that is enrolled stays in its district, unless moves are asked for. Drawing districts afresh each month
//! would shift a few homes at each border, and the step in two totals would show what those few use.

mod joining;
mod names;
mod network;
mod placing;
mod report;
mod rows;

pub use network::Network;
pub use report::Report;

use crate::{Areas, Tree};
use anyhow::ensure;
use gridsum_protocol::label::Label;
use gridsum_protocol::roster::DISTRICTS_MAX;
use jiff::Timestamp;
use network::Branch;
use placing::{Joining, Places};
use std::cell::RefCell;
use std::io::{Seek, Write};
use std::sync::Arc;

/// How large a district must be.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// The fewest meters in a total.
    pub meters_min: u32,
    /// The share of a district's meters that may be missing on a bad day. Under 100.
    pub missing_percent: u8,
}

impl Sizes {
    /// The fewest meters in a new district.
    pub fn wanted(self) -> usize {
        (100 * self.meters_min as usize).div_ceil(100 - usize::from(self.missing_percent.min(99)))
    }

    /// A district is too small only once it has lost half its margin, so that one removal forces no move.
    fn least(self) -> usize {
        (self.meters_min as usize + self.wanted()).div_ceil(2)
    }
}

/// Each meter's district, and each district's areas.
pub struct Plan<'a> {
    network: &'a Network,
    sizes: Sizes,
    /// The roster's districts, then the new ones.
    names: Vec<String>,
    /// For each of the network's meters.
    district_of: Vec<usize>,
    places: Places,
    /// An earlier plan's areas, and when this one takes over.
    earlier: Option<(Areas, Timestamp)>,
    last_tree: Arc<Tree>,
    /// Whether that time was named, so that it overrules later rows which say the same.
    is_timed: bool,
}

impl<'a> Plan<'a> {
    /// With `may_move`, enrolled meters that lie outside their district's section move, and so do whole districts that
    /// have become too small.
    pub fn new(network: &'a Network, sizes: Sizes, may_move: bool) -> anyhow::Result<Self> {
        let (names, district_of) = joining::assign(network, sizes, may_move);
        let members =
            network.meters.iter().zip(&district_of).map(|(meter, &district)| (district, meter.transformer));
        let places = Places::new(network, sizes, (Branch::Feeder, Joining::AsTheyAre), members);
        let count = places.districts.len();
        ensure!(
            count <= DISTRICTS_MAX,
            "that makes {count} districts, and a roster holds {DISTRICTS_MAX}; give feeders in the column `transformer`"
        );
        Ok(Self {
            network,
            sizes,
            names,
            district_of,
            places,
            earlier: None,
            last_tree: Arc::default(),
            is_timed: false,
        })
    }

    /// Whether these areas can be an earlier plan's: they name one of the roster's districts.
    pub fn follows(&self, areas: &Areas) -> bool {
        let tree = areas.last();
        self.network.districts.iter().any(|name| tree.parent_of(name).is_some())
    }

    /// Makes it hold from a moment on, and an earlier plan's areas until then. Feeders keep the names that they have
    /// there, since points, topics and series go by those.
    pub fn after(self, areas: Areas, from: Timestamp, is_timed: bool) -> Self {
        Self { is_timed, last_tree: areas.at(from), earlier: Some((areas, from)), ..self }
    }

    /// Writes each meter with its district, and with its class and keys if the export has those.
    pub fn write_roster(&self, out: impl Write) -> csv::Result<()> {
        let (mut csv, network) = (gridsum_sheet::writer(out, false), self.network);
        csv.write_record(["meter", "district"].iter().chain(&network.carried_columns))?;
        let Some(mut file) = network.carried.as_ref().map(RefCell::borrow_mut) else {
            return Ok(csv.flush()?);
        };
        file.rewind()?;
        let mut carried = csv::ReaderBuilder::new().has_headers(false).from_reader(&mut *file);
        let mut cells = csv::ByteRecord::new();
        for (meter, &district) in network.meters.iter().zip(&self.district_of) {
            csv.write_field(Label(meter.id).to_string())?;
            csv.write_field(&self.names[district])?;
            carried.read_byte_record(&mut cells)?;
            csv.write_record(cells.iter().skip(1))?;
        }
        Ok(csv.flush()?)
    }

    /// Writes which transformers each district has, with their meters.
    pub fn write_joins(&self, out: impl Write) -> csv::Result<()> {
        let mut csv = gridsum_sheet::writer(out, false);
        csv.write_record([
            "district",
            "transformer",
            "feeder",
            "substation",
            "meters",
            "misplaced",
            "section",
        ])?;
        for (&at, district) in &self.places.districts {
            for (&transformer, meters) in &district.transformers {
                let ([name, section, feeder, substation, _], is_misplaced) =
                    (self.network.lineage(transformer), self.places.is_misplaced(at, transformer));
                csv.serialize((&self.names[at], name, feeder, substation, meters, is_misplaced, section))?;
            }
        }
        Ok(csv.flush()?)
    }
}
