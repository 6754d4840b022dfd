//! A stall that hides a handover for longer than its notice, with real nodes, a real gateway and real meters.

use crate::deployment::{Deployment, METERS, eventually, row, secret};
use crate::device::start_gateway;
use crate::support::sleep_until;
use gridsum_client::now_ms;
use gridsum_fixtures::Memory;
use gridsum_fixtures::process::Guarded;
use gridsum_meter::{Config, Device, Meter, Network};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, MeterId};
use std::net::UdpSocket;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

const NOTICE: Interval = 2;
const STALL: Interval = 4;
/// A home that runs `gridsum-meter`, and so starts afresh for each reading.
const HOME: MeterId = 100;

/// Each operator has two workers. The first ones decide on the handover, and two of the second ones are down, so its
/// interval has no totals. One of those operators is the one that a newcomer replaces.
#[test]
fn a_stall_that_hides_the_handover_to_a_newcomer_loses_no_reading() {
    let (operators, meters) = ([1, 2, 3, 4], (1..=METERS).map(|meter| row(meter, "Harbour", meter)));
    let schedule = format!("--interval 7s --cutoff 6s --notice {NOTICE}");
    let mut it = Deployment::found_with_workers(&operators, 2, meters.collect(), &schedule);
    let workers = operators.map(|operator| [(operator, 0), (operator, 1)]).concat();
    workers.iter().for_each(|&worker| it.start_node(worker));
    eventually("the nodes", || workers.iter().all(|&worker| it.is_ready(worker)));
    it.write("home.csv", it.run(0, &format!("meter init --dir home --meter {HOME} --district Harbour")));
    it.amend("roster change --enrol home.csv");
    let (old, new) = (it.committee("epoch0"), it.ceremony("epoch1", &[1, 2, 3, 5], 2, "--after epoch0"));
    [0, 1].into_iter().for_each(|worker| it.start_node((5, worker)));
    let (_gateway, address) = start_gateway(&it);
    eventually("the announcement", || it.history().len() == 2);
    let adopting = it.history()[1]["adopted_in"].as_u64().unwrap() + NOTICE + 1;

    let intervals = adopting..=adopting + STALL;
    let devices = (1..=METERS).map(|meter| {
        let by_gateway = Network { gateways: vec![address.clone()], direct: false, ..Network::default() };
        let (committee, intervals) = (old.clone(), intervals.clone());
        std::thread::spawn(move || {
            report(meter, committee, if meter % 2 == 0 { by_gateway } else { Network::default() }, intervals)
        })
    });
    let devices = Vec::from_iter(devices);
    it.publication(adopting - 1);
    let down = [(3, 1), (4, 1)];
    down.into_iter().for_each(|worker| it.kill_node(worker));
    for interval in intervals.clone() {
        sleep_until(old.schedule().close(interval) + 200);
        let mut submit = it.command(&format!("meter submit --dir home --wh {HOME} --interval {interval}"));
        let _killed_at_the_cutoff = Guarded::start(submit.stderr(std::process::Stdio::null()));
        sleep_until(old.schedule().cutoff(interval));
    }
    devices.into_iter().for_each(|device| device.join().unwrap());
    assert_eq!(it.history().len(), 2, "the stall did not hide the handover");

    down.into_iter().for_each(|worker| it.start_node(worker));
    assert_eq!(it.handover("epoch1"), adopting + NOTICE, "the handover was not decided before the stall");
    for interval in intervals {
        let totals = it.publication(interval);
        totals.verify(if interval < adopting + NOTICE { &old } else { &new }).unwrap();
        let (district, sum) = (&totals.districts()[0], (1..=METERS).sum::<u64>() + HOME);
        assert_eq!((district.counted, district.wh()), (METERS + 1, Some(sum as i64)), "interval {interval}");
    }
    assert_eq!(it.json(&format!("audit --interval {}", adopting + STALL))["evidence"], serde_json::json!([]));
}

/// Runs a meter that has only datagrams until the last cutoff. Each reading is its number.
fn report(
    meter: MeterId,
    committee: Arc<Committee>,
    network: Network,
    mut intervals: RangeInclusive<Interval>,
) {
    let (mut memory, config) = (Memory::default(), Config::new(meter, Class::Household, secret(meter)));
    Meter::format(&mut memory, &config, None).unwrap();
    let (schedule, began, mut buffer) = (*committee.schedule(), Instant::now(), [0; 2048]);
    let mut device = Device::new(Meter::open(memory, config, committee).unwrap(), network, [meter as u8; 32]);
    let (socket, end) = (UdpSocket::bind("127.0.0.1:0").unwrap(), schedule.cutoff(*intervals.end()));
    let uptime_ms = || began.elapsed().as_millis() as u64;
    socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
    while let now = now_ms()
        && now < end
    {
        if !intervals.is_empty() && now >= schedule.close(*intervals.start()) {
            device.meter().post_by_clock(now, uptime_ms(), intervals.next().unwrap(), meter as i64).unwrap();
        }
        while let Some(transmit) = device.poll_transmit(now_ms()).unwrap() {
            socket.send_to(&transmit.datagram, (transmit.to.host, transmit.to.port)).unwrap();
        }
        if let Ok(length) = socket.recv(&mut buffer) {
            device.handle_datagram(now_ms(), uptime_ms(), &buffer[..length]).unwrap();
        }
    }
}
