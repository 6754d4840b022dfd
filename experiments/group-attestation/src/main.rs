//! Has one receiver follow six lanes of each kind, and prints what a reading costs it.

mod by_entry;
mod by_group;
mod table;
mod world;

use by_group::{Groups, Served};
use gridsum_protocol::keys::SigningKey;
use std::time::{Duration, Instant};
use table::Table;
use world::{Lie, World};

const BATCH_PASSES: usize = 4096;

#[derive(Default)]
struct Cost {
    time: Duration,
    link_bytes: usize,
    /// Beside the table.
    kept_bytes: usize,
    batches: usize,
    /// The batches that could not be followed without asking their author.
    round_trips: usize,
}

fn main() {
    let meters = std::env::args().nth(1).map_or(2_000_000, |it| it.parse().expect("a number of meters"));
    let keys: Vec<_> = (0..7).map(|seed| SigningKey::from_seed(&[seed; 32])).collect();
    let public: Vec<_> = keys.iter().map(SigningKey::public).collect();
    println!("| lie | lanes | ns | bytes received | bytes kept | batches that need a round trip |");
    for lie in [Lie::None, Lie::Singles, Lie::Regroup, Lie::Invent] {
        let world = World::new(meters, lie);
        let lanes: Vec<_> = (1..7).map(|author| by_entry::write(&world, author, &keys[author])).collect();
        let by_entry = follow(&world, &lanes, Cost::default(), |message, author, table, cost| {
            by_entry::follow(message, author, &public[author], table, cost)
        });

        // The receiver has these roots anyway, for its verdicts.
        let roots: Vec<_> =
            world.attested[0].iter().map(|it| world::root(&world.entries(&it.members))).collect();
        let (mut groups, mut served, mut cost, began) =
            (Groups::default(), Served::default(), Cost::default(), Instant::now());
        for (root, group) in roots.into_iter().zip(&world.attested[0]) {
            groups.add(root, group.slots(), &mut cost);
        }
        cost.time = began.elapsed();
        let lanes: Vec<_> =
            (1..7).map(|it| by_group::write(&world, it, &keys[it], &groups, &mut served)).collect();
        let by_group = follow(&world, &lanes, cost, |message, author, table, cost| {
            groups.follow(message, (author, &public[author], &served), table, cost)
        });

        for (name, Cost { time, link_bytes, kept_bytes, batches, round_trips }) in
            [("entries", by_entry), ("groups", by_group)]
        {
            let [ns, received, kept] =
                [time.as_nanos() as usize, link_bytes, kept_bytes].map(|it| it as f64 / meters as f64);
            println!(
                "| {lie:?} | {name} | {ns:.0} | {received:.0} | {kept:.0} | {}% |",
                100 * round_trips / batches
            );
        }
    }
}

/// Takes the lanes' batches in turn, and checks that every report ends with all six passes.
fn follow(
    world: &World,
    lanes: &[Vec<Vec<u8>>],
    mut cost: Cost,
    mut take: impl FnMut(&[u8], usize, &mut Table, &mut Cost),
) -> Cost {
    let (mut table, began) = (Table::new(&world.ids), Instant::now());
    for position in 0..lanes.iter().map(Vec::len).max().unwrap() {
        for (message, author) in
            lanes.iter().zip(1..).filter_map(|(lane, author)| Some((lane.get(position)?, author)))
        {
            (cost.batches, cost.link_bytes) = (cost.batches + 1, cost.link_bytes + message.len());
            take(message, author, &mut table, &mut cost);
        }
    }
    cost.time += began.elapsed();
    assert!(table.all_have(6));
    cost
}
