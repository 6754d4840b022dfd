//! Names for districts and areas. The export's need only be unique below their parents, and these must be so everywhere.

use super::Plan;
use crate::tree::{NAME_BYTES_MAX, folded};
use crate::{Level, Tree};
use foldhash::{HashMap, HashSet};
use std::collections::{BTreeMap, BTreeSet};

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
pub(super) fn paths(plan @ Plan { network, places, .. }: &Plan<'_>) -> Vec<[String; 3]> {
    fn census<T: Eq + std::hash::Hash>(all: impl Iterator<Item = T>) -> HashMap<T, usize> {
        let mut counts = HashMap::default();
        all.for_each(|each| *counts.entry(each).or_default() += 1);
        counts
    }
    let members = census(places.leaders.iter().copied());
    let bearers = census(network.feeders.names.iter().map(String::as_str));
    let (mut paths, mut names) =
        (vec![<[String; 3]>::default(); places.leaders.len()], Names::new(NAME_BYTES_MAX, &[]));
    let mut kept = BTreeMap::from_iter(
        last_names(plan, &bearers).map(|(leader, name)| (leader, names.claim(name, &[]))),
    );
    let former = substations_of_feeders(&plan.last_tree);
    for &transformer in &places.order {
        let (leader, [_, feeder, substation, region]) =
            (places.feeder_of[transformer], network.path(transformer));
        if paths[leader][0].is_empty() {
            // All of a name's bearers get their substation's, so that none passes for the only one.
            let was_anothers =
                former.get(&*joined(feeder, members[&leader])).is_some_and(|it| *it != substation);
            let parent = (bearers[feeder] > 1 || was_anothers).then_some(substation);
            let name = qualified(&joined(feeder, members[&leader]), parent.as_slice());
            let name = kept.remove(&leader).unwrap_or_else(|| names.claim(&name, &[]));
            paths[leader] = [name, substation.into(), region.into()];
        }
    }
    paths
}

/// Each leader's name in the last tree. One that has taken in another with a name keeps none, since its sum is a new one.
fn last_names<'a>(
    Plan { network, places, names, last_tree, .. }: &'a Plan<'_>,
    bearers: &HashMap<&str, usize>,
) -> impl Iterator<Item = (usize, &'a str)> + use<'a> {
    let substations = substations_of_feeders(last_tree);
    let (mut found, mut heirs) = (BTreeMap::new(), BTreeMap::new());
    for (&at, district) in &places.districts {
        let only =
            heirs.entry(last_tree.parent_of(&names[at]).map(String::as_str)).or_insert(Some(district.feeder));
        *only = only.filter(|it| *it == district.feeder);
    }
    // With one substation, nothing shows that a feeder's name means the same in another.
    let is_wide = network.substations.names.len() > 1 || BTreeSet::from_iter(substations.values()).len() > 1;
    for (&at, district) in &places.districts {
        let Some(name) = last_tree.parent_of(&names[at]).map(String::as_str) else { continue };
        // A district that was switched over brings along a name that is another's.
        let is_own = |&transformer: &usize| {
            let [_, feeder, substation, _] = network.path(transformer);
            let leader = network.feeders.names[district.feeder].as_str();
            let is_switched_whole = is_wide && heirs[&Some(name)].is_some() && bearers[leader] == 1;
            !places.is_misplaced(at, transformer)
                && (substations.get(name) == Some(&substation) || is_switched_whole)
                && [feeder, leader].iter().any(|it| is_made_from(name, it, substation))
        };
        if district.transformers.keys().any(is_own) {
            let only = found.entry(district.feeder).or_insert(Some(name));
            *only = only.filter(|it| *it == name);
        }
    }
    found.into_iter().filter_map(|(leader, name)| Some((leader, name?)))
}

fn substations_of_feeders(tree: &Tree) -> BTreeMap<&str, &str> {
    let feeders = tree.areas().iter().filter(|it| it.level == Level::Feeder);
    feeders.filter_map(|it| Some((&*it.name, &*it.parent.as_ref()?.1))).collect()
}

/// Whether [`joined`] and [`qualified`] make this name of a feeder's own.
fn is_made_from(name: &str, feeder: &str, substation: &str) -> bool {
    let is_count =
        |rest: &str| rest.is_empty() || rest.strip_prefix(" +").is_some_and(|it| it.parse::<u32>().is_ok());
    [feeder, &qualified(feeder, &[substation])].iter().any(|it| name.strip_prefix(it).is_some_and(is_count))
}

/// A key by which T9 comes before T10.
pub(super) fn natural(name: &str) -> Vec<(usize, &[u8])> {
    let runs = name.as_bytes().chunk_by(|one, other| one.is_ascii_digit() == other.is_ascii_digit());
    runs.map(|run| (if run[0].is_ascii_digit() { run.len() } else { usize::MAX }, run)).collect()
}
