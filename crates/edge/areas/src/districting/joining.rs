//! Gives each meter its district.

use super::names::{Names, joined};
use super::network::Branch;
use super::placing::{Joining, Places};
use super::{Network, Sizes};
use gridsum_protocol::roster::DISTRICT_NAME_MAX;
use std::mem::take;

/// Transformers that will be in one district.
#[derive(Default)]
struct Group {
    transformers: Vec<usize>,
    size: usize,
    /// The roster's districts that are in it. It carries on the first.
    formers: Vec<usize>,
}

impl Group {
    fn absorb(&mut self, other: Self) {
        self.transformers.extend(other.transformers);
        self.formers.extend(other.formers);
        self.size += other.size;
    }
}

/// The districts' names, and each meter's district.
pub(super) fn assign(network: &Network, sizes: Sizes, may_move: bool) -> (Vec<String>, Vec<usize>) {
    let enrolled = network.meters.iter().filter_map(|meter| Some((meter.enrolled?, meter.transformer)));
    let joining = if may_move { Joining::Needed } else { Joining::AsTheyAre };
    let before = Places::new(network, sizes, (Branch::Section, joining), enrolled);
    let stays = |district, transformer| !(may_move && before.is_misplaced(district, transformer));

    let (mut names, mut taken) =
        (network.districts.clone(), Names::new(DISTRICT_NAME_MAX, &network.districts));
    let (mut of_transformer, mut successors) = (vec![0; before.order.len()], Vec::from_iter(0..names.len()));
    for group in join(network, sizes, may_move, &before, pieces(network, &before, stays)) {
        let district = group.formers.first().copied().unwrap_or_else(|| {
            let path = network.path(group.transformers[0]);
            names.push(taken.claim(&joined(path[0], group.transformers.len()), &path[1..3]));
            names.len() - 1
        });
        group.transformers.iter().for_each(|&transformer| of_transformer[transformer] = district);
        group.formers.iter().for_each(|&former| successors[former] = district);
    }
    let districts = network.meters.iter().map(|meter| match meter.enrolled {
        Some(district) if stays(district, meter.transformer) => successors[district],
        _ => of_transformer[meter.transformer],
    });
    (names, districts.collect())
}

/// What cannot be split, for each section: the roster's districts, and then each transformer that is in none.
/// A transformer's new meters go where most of its enrolled ones are.
fn pieces(network: &Network, before: &Places, stays: impl Fn(usize, usize) -> bool) -> Vec<Vec<Group>> {
    let (mut free, mut owners) = (vec![0; before.order.len()], vec![None; before.order.len()]);
    network.meters.iter().for_each(|meter| free[meter.transformer] += 1);
    let mut formers = Vec::from_iter(network.districts.iter().map(|_| Group::default()));
    for (&at, district) in &before.districts {
        formers[at].formers.push(at);
        for (&transformer, &count) in district.transformers.iter().filter(|(it, _)| stays(at, **it)) {
            free[transformer] -= count;
            formers[at].size += count;
            owners[transformer] = owners[transformer].max(Some((count, &network.districts[at], at)));
        }
    }
    let mut loose = Vec::new();
    for &transformer in &before.order {
        let piece = Group { transformers: vec![transformer], size: free[transformer], formers: Vec::new() };
        match owners[transformer] {
            Some((.., owner)) => formers[owner].absorb(piece),
            None => loose.push((before.feeder_of[transformer], piece)),
        }
    }
    let mut kept =
        Vec::from_iter(before.districts.iter().map(|(&at, it)| (it.feeder, take(&mut formers[at]))));
    kept.sort_by_key(|(_, group)| &network.districts[group.formers[0]]);
    let mut pieces = Vec::from_iter(before.leaders.iter().map(|_| Vec::new()));
    kept.into_iter().chain(loose).for_each(|(feeder, piece)| pieces[feeder].push(piece));
    pieces
}

/// Joins in each section, then on each feeder what its sections could not place, and then likewise in each substation.
fn join(
    network: &Network,
    sizes: Sizes,
    may_move: bool,
    before: &Places,
    mut pieces: Vec<Vec<Group>>,
) -> Vec<Group> {
    let stands_alone = |piece: &Group| match piece.formers[..] {
        [_] => !may_move || piece.size >= sizes.least(),
        _ => piece.size >= sizes.wanted(),
    };
    // Returns what is left, if there is no district to add it to.
    let pack = |pieces: Vec<Group>, districts: &mut Vec<Group>| {
        let mut open = Group::default();
        for piece in pieces {
            if stands_alone(&piece) {
                districts.push(piece)
            } else {
                open.absorb(piece)
            }
            if open.size >= sizes.wanted() {
                districts.push(take(&mut open));
            }
        }
        // A transformer that has a total of its own keeps it, if there is another choice.
        match districts.iter_mut().min_by_key(|it| (it.transformers.len() == 1, it.size)) {
            Some(smallest) => smallest.absorb(open),
            None => return Some(open).filter(|open| open.size > 0),
        }
        None
    };
    let feeder = |&transformer: &usize| network.sections.parents[network.transformers.parents[transformer]];
    let substation = |transformer: &usize| network.feeders.parents[feeder(transformer)];
    let mut all = Vec::new();
    for transformers in before.order.chunk_by(|one, other| substation(one) == substation(other)) {
        let (mut districts, mut small_feeders) = (Vec::new(), Vec::new());
        for transformers in transformers.chunk_by(|one, other| feeder(one) == feeder(other)) {
            let (mut of_feeder, mut small_sections) = (Vec::new(), Vec::new());
            for &transformer in transformers {
                let mut of_section = Vec::new();
                small_sections
                    .extend(pack(take(&mut pieces[before.feeder_of[transformer]]), &mut of_section));
                of_feeder.extend(of_section);
            }
            small_feeders.extend(pack(small_sections, &mut of_feeder));
            districts.extend(of_feeder);
        }
        all.extend(pack(small_feeders, &mut districts));
        all.extend(districts);
    }
    all
}
