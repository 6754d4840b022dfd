//! The close and its bytes on a narrow link, in simulated time.

use gridsum_sim::load::{Accident, City, Path, Strategy, Trial};
use std::sync::Arc;

#[test]
fn the_bulkiest_liars_cost_a_needed_node_on_a_narrow_link_seconds_and_few_bytes() {
    let city = Arc::new(City::new(4_000));
    for liars in Strategy::BULKY {
        let (narrow_mbit_s, others_mbit_s, sending_ms) = (300, 10_000, 0..10_000);
        let trial = Trial {
            liars: Some(liars),
            narrow_mbit_s,
            others_mbit_s,
            sending_ms,
            path: Path::Uploads,
            accidents: &[],
        };
        let measure = trial.run(&city, false);
        assert!(
            measure.counted == 1.0 && measure.close_ms.is_some_and(|ms| ms <= 4_000),
            "{liars:?}: {measure:?}"
        );
        assert!(measure.bytes["runs"] <= 30.0, "{liars:?}: {measure:?}");
        assert!(measure.lies > 0, "{liars:?} told no lie");
    }
}

#[test]
fn three_accidents_beside_two_liars_and_a_narrow_link_cost_no_reading_and_keep_the_deadline() {
    let trial = Trial {
        liars: Some(Strategy::Shun),
        narrow_mbit_s: 300,
        others_mbit_s: 10_000,
        sending_ms: 0..10_000,
        path: Path::Uploads,
        accidents: Accident::ALL,
    };
    let measure = trial.run(&Arc::new(City::new(1_000)), false);
    assert!(measure.counted == 1.0 && measure.close_ms.is_some_and(|ms| ms <= 60_000), "{measure:?}");
    assert_eq!(measure.restarts, 1, "the full disk did not strike");
    assert!(measure.lies > 0, "the liars told no lie");
}
