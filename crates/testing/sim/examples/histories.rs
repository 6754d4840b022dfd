//! Prints what the honest operators did in some seeds, as one line of JSON for each seed. `scripts/prove` reads it.
//!
//! `cargo run -p gridsum-sim --example histories -- [--lose-reports | --bad-cache] SEED...`

use gridsum_sim::{Plan, history};

fn main() {
    let mut arguments = std::env::args().skip(1).peekable();
    let loses_reports = arguments.next_if_eq("--lose-reports").is_some();
    let draw = if arguments.next_if_eq("--bad-cache").is_some() { Plan::bad_cache } else { Plan::from_seed };
    for seed in arguments {
        let mut plan = draw(seed.parse().expect("a seed is a number"));
        if loses_reports {
            history::lose_reports(&mut plan);
        }
        println!("{}", serde_json::to_string(&history::record(&plan)).expect("a history is plain data"));
    }
}
