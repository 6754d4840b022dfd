//! The file that says which districts each area has. The Python client reads the same file by the same rules.

use anyhow::ensure;
use gridsum_sheet::{Sheet, composed, is_no_value};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::fs::File;
use std::io::Read;

/// It keeps a name within what a topic or a label may hold.
pub(crate) const NAME_BYTES_MAX: usize = 256;

/// What a figure is for, from the largest to the smallest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "each is named by its heading")]
pub enum Level {
    System,
    Region,
    Area,
    Substation,
    Feeder,
    District,
}

impl Level {
    /// Those that a file may have as columns.
    const OF_AREAS: [Self; 4] = [Self::Region, Self::Area, Self::Substation, Self::Feeder];

    /// Its word in headings, topics and labels.
    pub fn name(self) -> &'static str {
        match self {
            Self::System => "system",
            Self::Region => "region",
            Self::Area => "area",
            Self::Substation => "substation",
            Self::Feeder => "feeder",
            Self::District => "district",
        }
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// Some districts. Names are [`composed`].
#[derive(Clone, Debug, Serialize)]
pub struct Area {
    /// With its name, this tells it from all others.
    pub level: Level,
    /// Its name.
    pub name: String,
    /// The next larger area that it is in.
    pub parent: Option<(Level, String)>,
    /// All that are below it.
    pub districts: BTreeSet<String>,
}

/// Areas that nest. No district is in two of one level, so those of a level can be added up.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    areas: Vec<Area>,
    /// The smallest area of each district.
    parents: BTreeMap<String, String>,
}

impl Tree {
    /// Reads a file, as the parser of an option.
    pub fn open(path: &str) -> Result<Self, String> {
        File::open(path).map_err(Into::into).and_then(Self::read).map_err(|error| format!("{error:#}"))
    }

    /// Reads CSV with the column `district`, and one for each level. A bad row is an error, since its areas would be short.
    pub fn read(csv: impl Read) -> anyhow::Result<Self> {
        let mut sheet = Sheet::new(csv)?;
        let (header, [district]) = sheet.header(["district"])?;
        let mut columns = Vec::new();
        for level in Level::OF_AREAS {
            columns.extend(header.column(level.name())?.map(|column| (level, column)));
        }
        ensure!(
            !columns.is_empty(),
            header.error("name a column `feeder`, `substation`, `area` or `region`")
        );

        let (mut areas, mut parents, mut spellings) =
            (BTreeMap::new(), BTreeMap::new(), Spellings::default());
        for row in sheet {
            let row = row?.under(&header)?;
            let district = composed(&row.cells[district]).into_owned();
            ensure!(!parents.contains_key(&district), row.error(format!("{district:?} has an area already")));
            let mut parent = None;
            for &(level, column) in columns.iter().filter(|(_, column)| !row.cells[*column].is_empty()) {
                let name = composed(&row.cells[column]).into_owned();
                spellings.check(level, &name).map_err(|why| row.error(why))?;
                let area = areas.entry((level, name.clone())).or_insert_with(|| Area {
                    level,
                    name: name.clone(),
                    parent: parent.clone(),
                    districts: BTreeSet::new(),
                });
                ensure!(
                    area.parent == parent,
                    row.error(format!(
                        "{level} {name:?} is in {} here, and in {} above; if these are two, give each its own name",
                        describe(&parent),
                        describe(&area.parent)
                    ))
                );
                area.districts.insert(district.clone());
                parent = Some((level, name));
            }
            let parent = parent.filter(|_| !district.is_empty());
            parents.insert(district, parent.ok_or_else(|| row.error("give a district and an area"))?.1);
        }
        ensure!(!areas.is_empty(), "it names no district");
        Ok(Self { areas: areas.into_values().collect(), parents })
    }

    /// The largest level first, and each level by name.
    pub fn areas(&self) -> &[Area] {
        &self.areas
    }

    /// Each district once, by name.
    pub fn districts(&self) -> impl Iterator<Item = &String> {
        self.parents.keys()
    }

    /// The name of the smallest area that a district is in.
    pub fn parent_of(&self, district: &str) -> Option<&String> {
        self.parents.get(&*composed(district))
    }
}

fn describe(area: &Option<(Level, String)>) -> String {
    area.as_ref().map_or("no larger area".into(), |(level, name)| format!("{level} {name:?}"))
}

/// Catches one name that is written in two ways, and a word that stands for no name. Either would make an area short.
#[derive(Default)]
pub(crate) struct Spellings(HashMap<(Level, String), String>);

impl Spellings {
    pub fn check(&mut self, level: Level, name: &str) -> Result<(), String> {
        if name.len() > NAME_BYTES_MAX {
            return Err(format!("a name has at most {NAME_BYTES_MAX} bytes"));
        }
        if !name.is_empty() && is_no_value(name) {
            return Err(format!(
                "{name:?} stands for no value; fill it in, or if it is a name, write that out"
            ));
        }
        match self.0.entry((level, folded(name))).or_insert_with(|| name.into()) {
            first if first == name => Ok(()),
            first => Err(format!("{name:?} and {first:?} differ only by case or spaces")),
        }
    }
}

pub(crate) fn folded(name: &str) -> String {
    name.to_lowercase().split_whitespace().collect()
}
