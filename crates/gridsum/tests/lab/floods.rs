//! Hostile clients, from before the close until after the cutoff, cost no honest reading.

use crate::support::{Running, town};
use gridsum_lab::flood::{Flood, Junk};
use gridsum_protocol::OperatorSet;
use std::time::Duration;

const EVERYONE: OperatorSet = OperatorSet(0b111_1111);

fn withstands(junk: &[Junk], victims: OperatorSet, connections: usize) {
    let mut scenario = town(&[("A", 101)]);
    // Meter 1 is the one that signs junk.
    scenario.rows.remove(0);
    scenario.rows.iter_mut().for_each(|row| row.send_ms = 500);
    let running = Running::start(&scenario);
    let meters: Vec<_> = scenario.meters.iter().map(|meter| (meter.id, meter.class)).collect();
    let flood = |&junk| {
        let flood =
            Flood::new(running.testbed.committee().clone(), running.keys, meters.clone(), junk).unwrap();
        let duration = running.testbed.clock().until(scenario.script.cutoff_ms) + Duration::from_secs(1);
        running.runtime.spawn(flood.run(victims, connections, duration))
    };
    let floods: Vec<_> = junk.iter().map(flood).collect();

    let system = running.publication(0).statements.pop().unwrap();
    assert_eq!((system.wh(), system.counted), (Some((2..=101).sum()), 100));
    running.runtime.block_on(running.sortie.finished());
    assert_eq!(running.sortie.saved(), 100);
    for flood in floods {
        assert!(running.runtime.block_on(flood).unwrap().unwrap().requests >= connections as u64);
    }
}

#[test]
fn one_meter_signs_endless_junk() {
    withstands(&[Junk::Signed], EVERYONE, 1);
}

#[test]
fn one_gateway_sends_a_node_forgeries_garbage_and_endless_requests() {
    withstands(&[Junk::Forged, Junk::Garbage, Junk::Slow], OperatorSet(1), 4);
}
