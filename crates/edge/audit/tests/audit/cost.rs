//! What an audit costs. Run it with `cargo test --release -p gridsum-audit -- --ignored --nocapture`.

use crate::world::World;
use gridsum_audit::bundle::{self, Writer};
use std::time::Instant;

#[test]
#[ignore = "a measurement, not a test"]
fn audit_of_100_000_meters() {
    let world = World::new(&[10_000; 10]);
    let mut bytes = Vec::new();
    let mut writer =
        Writer::new(&mut bytes, &world.history(), &world.first_roster, &world.published).unwrap();
    world.stubs.values().collect::<Vec<_>>().chunks(32_768).for_each(|run| writer.add_stubs(run).unwrap());
    writer.finish(&[]).unwrap();
    println!("the bundle takes {} bytes", bytes.len());

    for threads in [1, 8] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let time = |_| {
            let start = Instant::now();
            assert!(
                pool.install(|| bundle::audit(&world.committee, &bytes[..]).unwrap().conclude().passed())
            );
            start.elapsed()
        };
        println!("{threads} threads: {:.2?}", [(); 3].map(time));
    }
}
