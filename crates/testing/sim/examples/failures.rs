//! Plays some seeds on all cores, and prints each that fails as a line of JSON, at once. `scripts/mutants` reads it.
//!
//! `cargo run -p gridsum-sim --example failures -- SEED...`, or `-- --like SEED COUNT` for a search.

use gridsum_sim::{Failure, Plan, run};
use rayon::prelude::*;

/// Each kind of seed, such as the ordinary ones or those with a handover, has a range this long.
const RANGE_SEEDS: u64 = 1_000_000_000;

fn main() {
    let mut arguments = std::env::args().skip(1).peekable();
    let is_search = arguments.next_if_eq("--like").is_some();
    let numbers: Vec<u64> = arguments.map(|it| it.parse().expect("a seed is a number")).collect();
    let seeds = if is_search { like(numbers[0], numbers[1] as usize) } else { numbers };
    rayon::ThreadPoolBuilder::new().stack_size(8 << 20).build_global().expect("there is no pool yet");
    seeds.into_iter().par_bridge().for_each(|seed| {
        if let Some(violation) = run(&Plan::from_seed(seed), false).violation {
            println!("{}", serde_json::to_string(&Failure { seed, violation }).expect("it is plain data"));
        }
    });
}

/// The first seeds of a seed's range. Two in three stage the same situation as it does, and so are likelier to catch what it did.
fn like(seed: u64, count: usize) -> Vec<u64> {
    let (first, theme) = (seed - seed % RANGE_SEEDS, Plan::from_seed(seed).theme());
    let mut alike = (first..first + RANGE_SEEDS).filter(|&it| Plan::from_seed(it).theme() == theme);
    let mut seen = std::collections::BTreeSet::new();
    let seeds = (first..).flat_map(|any| [alike.next(), alike.next(), Some(any)]).flatten();
    seeds.filter(|&it| seen.insert(it)).take(count).collect()
}
