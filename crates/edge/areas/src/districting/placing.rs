//! Where districts hang in the tree. That follows from their meters alone, so a later run finds the same places.
//!
//! While districts are cut, each section stands for a feeder here.

use super::names::natural;
use super::network::Branch;
use super::{Network, Sizes};
use foldhash::HashMap;
use std::cmp::Reverse;
use std::collections::BTreeMap;

pub(super) struct Places {
    /// Those that have a meter.
    pub districts: BTreeMap<usize, District>,
    /// For each feeder, the first of those that it is joined with, so that together they are an exact sum.
    pub leaders: Vec<usize>,
    /// The transformers, in an order that does not depend on that of the export's rows.
    pub order: Vec<usize>,
    /// For each transformer, the leader of its feeder.
    pub feeder_of: Vec<usize>,
}

/// Which feeders of one substation are joined. A few meters on the wrong one never join two: they are misplaced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Joining {
    /// One that is too small for a district of its own, with those that it shares one with.
    Needed,
    /// Also any whose transformers share a district, as after a small one has grown or a transformer was switched.
    AsTheyAre,
}

#[derive(Default)]
pub(super) struct District {
    /// How many meters it has on each.
    pub transformers: BTreeMap<usize, usize>,
    /// The leader on which most of them are.
    pub feeder: usize,
}

impl District {
    pub fn size(&self) -> usize {
        self.transformers.values().sum()
    }
}

impl Places {
    /// Each member is one meter's district and transformer.
    pub fn new(
        network: &Network,
        sizes: Sizes,
        (branch, joining): (Branch, Joining),
        members: impl Iterator<Item = (usize, usize)>,
    ) -> Self {
        let (own_feeder, substation) = network.branches(branch);
        let mut counts = HashMap::<_, usize>::default();
        members.for_each(|member| *counts.entry(member).or_default() += 1);
        let (mut districts, mut feeder_sizes) = (BTreeMap::<_, District>::new(), vec![0; substation.len()]);
        let mut transformer_sizes = vec![0; own_feeder.len()];
        for ((district, transformer), count) in counts {
            districts.entry(district).or_default().transformers.insert(transformer, count);
            transformer_sizes[transformer] += count;
        }
        network.meters.iter().for_each(|meter| feeder_sizes[own_feeder[meter.transformer]] += 1);

        let (mut order, mut rank) = (Vec::from_iter(0..own_feeder.len()), vec![0; substation.len()]);
        order.sort_by_cached_key(|&at| Vec::from_iter(network.lineage(at).into_iter().rev().map(natural)));
        order.iter().enumerate().for_each(|(place, &transformer)| rank[own_feeder[transformer]] = place);

        let mut links = Vec::from_iter(0..substation.len());
        let leader = |links: &[usize], mut feeder: usize| {
            while links[feeder] != feeder {
                feeder = links[feeder];
            }
            feeder
        };
        for district in districts.values() {
            let share = |(&at, count): (&usize, &usize)| (own_feeder[at], 2 * count > transformer_sizes[at]);
            let mut feeders = Vec::from_iter(district.transformers.iter().map(share));
            feeders.sort_by_key(|&(feeder, _)| substation[feeder]);
            for sharing in feeders.chunk_by(|one, other| substation[one.0] == substation[other.0]) {
                let has_small = sharing.iter().any(|&(feeder, _)| feeder_sizes[feeder] < sizes.wanted());
                let joined = sharing
                    .iter()
                    .filter(|(_, is_most)| has_small || (*is_most && joining == Joining::AsTheyAre));
                let mut leaders = Vec::from_iter(joined.map(|&(feeder, _)| leader(&links, feeder)));
                leaders.sort_by_key(|&feeder| rank[feeder]);
                leaders.iter().for_each(|&feeder| links[feeder] = leaders[0]);
            }
        }
        let leaders = Vec::from_iter((0..links.len()).map(|feeder| leader(&links, feeder)));
        let feeder_of = Vec::from_iter(own_feeder.iter().map(|&feeder| leaders[feeder]));

        for district in districts.values_mut() {
            let mut shares = BTreeMap::<_, usize>::new();
            district
                .transformers
                .iter()
                .for_each(|(&at, count)| *shares.entry(feeder_of[at]).or_default() += count);
            let most = shares.into_iter().max_by_key(|&(feeder, count)| (count, Reverse(rank[feeder])));
            district.feeder = most.map_or(0, |(feeder, _)| feeder);
        }
        Self { districts, leaders, order, feeder_of }
    }

    /// Whether a district's meters on this transformer are added to another feeder than their own.
    pub fn is_misplaced(&self, district: usize, transformer: usize) -> bool {
        self.districts[&district].feeder != self.feeder_of[transformer]
    }
}
