//! Which districts each area has at one time.

use crate::Placing;
use gridsum_sheet::{composed, is_no_value};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;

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
    pub(crate) const OF_AREAS: [Self; 4] = [Self::Region, Self::Area, Self::Substation, Self::Feeder];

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
#[derive(Clone, Debug)]
pub struct Area {
    /// With its name, this tells it from all others.
    pub level: Level,
    /// Its name.
    pub name: String,
    /// The next larger area that it is in.
    pub parent: Option<(Level, String)>,
    /// All that are below it. There are none once all have been switched away.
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

/// A tree that rows are being applied to.
#[derive(Default)]
pub(crate) struct Growing<'a> {
    areas: BTreeMap<&'a (Level, String), Area>,
    placed: BTreeMap<&'a str, &'a [(Level, String)]>,
}

impl<'a> Growing<'a> {
    pub fn remove(&mut self, district: &str) {
        for key in self.placed.remove(district).unwrap_or_default() {
            self.areas.entry(key).and_modify(|area| _ = area.districts.remove(district));
        }
    }

    pub fn add(&mut self, row: &'a Placing) -> Result<(), String> {
        let mut parent = None::<&(Level, String)>;
        for key @ (level, name) in &row.areas {
            let new = || Area { level: *level, name: name.clone(), parent: None, districts: BTreeSet::new() };
            let area = self.areas.entry(key).or_insert_with(new);
            match area.districts.first() {
                None => area.parent = parent.cloned(),
                Some(other) if area.parent.as_ref() != parent => {
                    let (here, there) = (describe(parent), describe(area.parent.as_ref()));
                    return Err(format!(
                        "{level} {name:?} is in {here} here, and in {there} for {other:?}; if these are two, give each \
                         its own name, and to switch it, give all its districts a row with the same `from`"
                    ));
                }
                Some(_) => {}
            }
            area.districts.insert(row.district.clone());
            parent = Some(key);
        }
        self.placed.insert(&row.district, &row.areas);
        Ok(())
    }

    pub fn finish(self) -> Tree {
        let parents =
            self.placed.into_iter().filter_map(|(name, areas)| Some((name.into(), areas.last()?.1.clone())));
        Tree { areas: self.areas.into_values().collect(), parents: parents.collect() }
    }
}

fn describe(area: Option<&(Level, String)>) -> String {
    area.map_or("no larger area".into(), |(level, name)| format!("{level} {name:?}"))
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
