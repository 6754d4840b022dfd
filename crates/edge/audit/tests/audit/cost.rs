//! What an audit costs. Run it with `cargo test --release -p gridsum-audit -- --ignored --nocapture`.

use crate::bundle;
use crate::world::World;
use std::time::Instant;

#[test]
#[ignore = "a benchmark"]
fn audit_of_100_000_meters() {
    let world = World::new(&[10_000; 10]);
    let bytes = bundle::write(&world, 32_768);
    println!("the bundle takes {} bytes", bytes.len());

    for threads in [1, 8] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let time = |_| {
            let start = Instant::now();
            assert!(pool.install(|| bundle::read(&world.committee, &bytes[..]).unwrap().conclude().passed()));
            start.elapsed()
        };
        println!("{threads} threads: {:.2?}", [(); 3].map(time));
    }
}
