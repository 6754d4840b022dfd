//! Names for districts and areas. The export's need only be unique below their parents, and these must be so everywhere.

use super::Network;
use super::placing::Places;
use crate::tree::{NAME_BYTES_MAX, folded};
use foldhash::{HashMap, HashSet};

/// Room for a number that tells two names apart.
const SUFFIX_BYTES_MAX: usize = 12;

/// The names that are taken at one level.
pub(super) struct Names {
    bytes_max: usize,
    taken: HashSet<String>,
}

impl Names {
    pub fn new(bytes_max: usize, taken: &[String]) -> Self {
        Self { bytes_max, taken: taken.iter().map(|name| folded(name)).collect() }
    }

    /// The name itself if it is free, or else with its parents' before it, or else with a number.
    pub fn claim(&mut self, name: &str, parents: &[&str]) -> String {
        let stem = &name[..name.floor_char_boundary(self.bytes_max - SUFFIX_BYTES_MAX)];
        let numbered = (self.taken.len() + 1..).map(|number| format!("{stem} ({number})"));
        let mut candidates = [name.into(), qualified(name, parents)].into_iter().chain(numbered);
        candidates.find(|it| it.len() <= self.bytes_max && self.taken.insert(folded(it))).unwrap_or_default()
    }
}

/// As in `T17 +3`, for four that begin with T17.
pub(super) fn joined(first: &str, count: usize) -> String {
    if count > 1 { format!("{first} +{}", count - 1) } else { first.into() }
}

fn qualified(name: &str, parents: &[&str]) -> String {
    parents.iter().fold(name.into(), |name, parent| format!("{parent}: {name}"))
}

/// For each feeder that leads, its name in the tree, and those of its substation and its region.
pub(super) fn paths(network: &Network, places: &Places) -> Vec<[String; 3]> {
    fn census<T: Eq + std::hash::Hash>(all: impl Iterator<Item = T>) -> HashMap<T, usize> {
        let mut counts = HashMap::default();
        all.for_each(|each| *counts.entry(each).or_default() += 1);
        counts
    }
    let members = census(places.leaders.iter().copied());
    let bearers = census(network.feeders.names.iter().map(String::as_str));
    let (mut paths, mut names) =
        (vec![<[String; 3]>::default(); places.leaders.len()], Names::new(NAME_BYTES_MAX, &[]));
    for &transformer in &places.order {
        let (leader, [_, feeder, substation, region]) =
            (places.feeder_of[transformer], network.path(transformer));
        if paths[leader][0].is_empty() {
            // All of a name's bearers get their substation's, so that none passes for the only one.
            let parent = (bearers[feeder] > 1).then_some(substation);
            let name = qualified(&joined(feeder, members[&leader]), parent.as_slice());
            paths[leader] = [names.claim(&name, &[]), substation.into(), region.into()];
        }
    }
    paths
}

/// A key by which T9 comes before T10.
pub(super) fn natural(name: &str) -> Vec<(usize, &[u8])> {
    let runs = name.as_bytes().chunk_by(|one, other| one.is_ascii_digit() == other.is_ascii_digit());
    runs.map(|run| (if run[0].is_ascii_digit() { run.len() } else { usize::MAX }, run)).collect()
}
