//! What a plan has joined, and where it falls short.

use super::{Plan, names};
use crate::Level;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// The figures of a [`Plan`].
#[derive(Debug, Default, Serialize)]
#[allow(missing_docs, reason = "the plain counts need no more than their names")]
pub struct Report {
    pub meters: usize,
    pub transformers: usize,
    pub feeders: usize,
    pub substations: usize,
    pub districts: usize,
    /// Those that the roster lacks.
    pub new_districts: usize,
    /// The fewest meters that a new district is given, unless its whole substation has fewer.
    pub size_wanted: usize,
    pub size_median: usize,
    pub size_max: usize,
    /// Those that are a district by themselves.
    pub lone_transformers: usize,
    /// Those that have a sum only together with another.
    pub joined_feeders: usize,
    /// Those that the roster lacks.
    pub new_meters: usize,
    /// Those whose district is not the roster's.
    pub moved_meters: usize,
    /// Those of the roster that the export lacks. The plan leaves them out.
    pub absent_meters: usize,
    /// The export's removed and planned devices. The plan leaves them out too.
    pub uninstalled_meters: usize,
    /// Those whose district hangs on another feeder than they do.
    pub misplaced_meters: usize,
    /// Those that lack some of their meters, or have another's.
    pub inexact_substations: BTreeSet<String>,
    /// Those that a bad day would leave without a total.
    pub small_districts: BTreeSet<String>,
    /// Those with too few industrial meters to hide each other. Homes do not hide a factory.
    pub exposed_districts: BTreeSet<String>,
    /// Those that share a district with another section, and so cannot be switched alone.
    pub tied_sections: BTreeSet<String>,
    /// The last tree's names that this one lacks.
    pub lost_feeders: BTreeSet<String>,
}

impl Plan<'_> {
    /// Sums it up.
    pub fn report(&self) -> Report {
        let Self { network, places, .. } = self;
        let mut sizes = Vec::from_iter(places.districts.values().map(|district| district.size()));
        sizes.sort_unstable();
        let led = places.leaders.iter().enumerate().filter(|(feeder, leader)| feeder != *leader);
        let meters = || network.meters.iter().map(|meter| meter.enrolled).zip(&self.district_of);
        let mut report = Report {
            meters: network.meters.len(),
            transformers: network.transformers.names.len(),
            feeders: network.feeders.names.len(),
            substations: network.substations.names.len(),
            districts: sizes.len(),
            new_districts: places.districts.range(network.districts.len()..).count(),
            size_wanted: self.sizes.wanted(),
            size_median: sizes[sizes.len() / 2],
            size_max: sizes[sizes.len() - 1],
            lone_transformers: places.districts.values().filter(|it| it.transformers.len() == 1).count(),
            joined_feeders: BTreeSet::from_iter(led.flat_map(|(feeder, &leader)| [feeder, leader])).len(),
            new_meters: meters().filter(|(old, _)| old.is_none()).count(),
            moved_meters: meters().filter(|(old, new)| old.is_some_and(|old| old != **new)).count(),
            absent_meters: network.absent,
            uninstalled_meters: network.not_installed,
            lost_feeders: self.lost_feeders(),
            ..Report::default()
        };
        let mut factories = BTreeMap::<usize, u32>::new();
        for (_, &at) in network.meters.iter().zip(&self.district_of).filter(|(it, _)| it.is_industrial) {
            *factories.entry(at).or_default() += 1;
        }
        let exposed = factories.into_iter().filter(|&(_, count)| count < self.sizes.meters_min);
        report.exposed_districts.extend(exposed.map(|(at, _)| self.names[at].clone()));
        for (&at, district) in &places.districts {
            let section = |&transformer: &usize| (network.transformers.parents[transformer], transformer);
            let sections = BTreeMap::from_iter(district.transformers.keys().map(section));
            for [_, section, feeder, ..] in sections.values().map(|&it| network.lineage(it)) {
                if sections.len() > 1 && !section.is_empty() {
                    report.tied_sections.insert(format!("{feeder}: {section}"));
                }
            }
            if district.size() < self.sizes.least() {
                report.small_districts.insert(self.names[at].clone());
            }
            for (&transformer, count) in
                district.transformers.iter().filter(|(it, _)| places.is_misplaced(at, **it))
            {
                report.misplaced_meters += count;
                let both =
                    [district.feeder, places.feeder_of[transformer]].map(|it| network.feeders.parents[it]);
                if both[0] != both[1] {
                    report.inexact_substations.extend(both.map(|it| network.substations.names[it].clone()));
                }
            }
        }
        report
    }

    fn lost_feeders(&self) -> BTreeSet<String> {
        let paths = names::paths(self);
        let kept = BTreeSet::from_iter(self.places.districts.values().map(|it| &paths[it.feeder][0]));
        let feeders = self.last_tree.areas().iter().filter(|it| it.level == Level::Feeder);
        feeders
            .filter(|it| !it.districts.is_empty() && !kept.contains(&it.name))
            .map(|it| it.name.clone())
            .collect()
    }
}
