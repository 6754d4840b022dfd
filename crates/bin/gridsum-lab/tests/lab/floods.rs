//! Hostile clients, from before the close until after the cutoff, cost no honest reading.

use crate::support::{Running, keys, town};
use gridsum_lab::fleet::{Fleet, Part};
use gridsum_lab::flood::{DatagramFlood, Fake, Flood, Junk};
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
    running.runtime.block_on(running.running_fleet.finished());
    assert_eq!(running.running_fleet.saved(), 100);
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

/// A hundred meters send within half a second, and the flood is ten times their rate.
fn withstands_datagrams(fake: Fake) -> (u64, u64) {
    let mut scenario = town(&[("A", 100)]);
    scenario.rows.iter_mut().for_each(|row| row.send_ms = 200 + 5 * row.wh);
    let overheard = Fleet::prepare(&scenario, Part::WHOLE, keys(7), None).unwrap();
    let running = Running::start_direct(&scenario);
    let meters = scenario.meters.iter().map(|meter| (meter.id, meter.class)).collect();
    let flood = DatagramFlood::new(running.testbed.committee().clone(), meters, Some(overheard));
    let exchange = flood.unwrap().run(&[fake], EVERYONE, 2000, Duration::from_secs(4)).unwrap();

    let system = running.publication(0).statements.pop().unwrap();
    assert_eq!((system.wh(), system.counted), (Some((1..=100).sum()), 100));
    running.runtime.block_on(running.running_fleet.finished());
    assert_eq!(running.running_fleet.saved(), 100);
    assert!(exchange.drawn > 0, "no node was seen to get the flood: {exchange:?}");
    assert!(exchange.bytes_drawn < exchange.bytes_sent, "{exchange:?}");
    (exchange.bytes_sent, exchange.bytes_drawn)
}

#[test]
fn forged_datagrams_cost_no_reading_and_draw_next_to_nothing() {
    let (sent, drawn) = withstands_datagrams(Fake::Forged);
    assert!(drawn < sent / 5, "{drawn} bytes for {sent}");
}

#[test]
fn replayed_datagrams_cost_no_reading_and_draw_less_than_they_send() {
    withstands_datagrams(Fake::Replayed);
}
