//! A meter that has only datagrams, as firmware does, against real nodes and a real gateway.

use crate::deployment::{Deployment, PATIENCE, eventually, secret};
use gridsum_client::access::Access;
use gridsum_client::now_ms;
use gridsum_fixtures::Memory;
use gridsum_fixtures::process::Guarded;
use gridsum_meter::{Address, Config, Device, Event, Meter, Network};
use gridsum_protocol::MeterId;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::roster::Class;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

/// Both meters know only the first committee. One asks the operators for the handover, and the other a gateway.
pub fn find_the_new_committee(it: &Deployment) {
    let (_gateway, address) = start_gateway(it);
    report(it, 2, Network::default());
    report(it, 3, Network { gateways: vec![address], direct: false, ..Network::default() });
}

/// Its committee file is the first, whose operators are all gone by its second start.
#[test]
fn a_gateway_keeps_the_handovers_that_nobody_serves_any_more() {
    let mut it = Deployment::start();
    it.ceremony("epoch1", &[1, 2, 3, 4], 1, "--after epoch0");
    it.handover("epoch1");
    it.write("handovers", "damaged".into());
    let first_run = start_gateway(&it);
    eventually("the file", || it.path("handovers").metadata().unwrap().len() > 1000);
    drop(first_run);
    (1..=4).for_each(|operator| it.kill_node((operator, 0)));

    let (_gateway, Address { host, port }) = start_gateway(&it);
    let client = Access::default().client().unwrap().build().unwrap();
    let request = client.get(format!("http://{host}:{port}/v1/epochs/1"));
    assert_eq!(it.runtime.block_on(async { request.send().await }).unwrap().status(), 200);
}

fn report(it: &Deployment, meter: MeterId, network: Network) {
    let (mut memory, config) = (Memory::default(), Config::new(meter, Class::Household, secret(meter)));
    Meter::format(&mut memory, &config, None).unwrap();
    let mut device =
        Device::new(Meter::open(memory, config, it.committee("epoch0")).unwrap(), network, [0; 32]);
    let (socket, mut buffer, began) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 2048], Instant::now());
    let uptime_ms = || began.elapsed().as_millis() as u64;
    socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
    // It reports every interval, as a meter does, since a loaded machine may make any one of them late.
    while !matches!(device.poll_event(), Some(Event::Settled { verdict: Verdict::Saved, .. })) {
        assert!(began.elapsed() < PATIENCE, "meter {meter} has had no reading saved");
        let (meter, now) = (device.meter(), now_ms());
        if let Some(interval) = meter.schedule().last_closed(now).filter(|&it| meter.reading(it).is_none()) {
            meter.post_by_clock(now, uptime_ms(), interval, 5).unwrap();
        }
        while let Some(transmit) = device.poll_transmit(now_ms()).unwrap() {
            socket.send_to(&transmit.datagram, (transmit.to.host, transmit.to.port)).unwrap();
        }
        if let Ok(length) = socket.recv(&mut buffer) {
            device.handle_datagram(now_ms(), uptime_ms(), &buffer[..length]).unwrap();
        }
    }
    assert_eq!(device.receipt().unwrap().verify(&it.committee("epoch1")), Ok(Verdict::Saved));
}

pub fn start_gateway(it: &Deployment) -> (Guarded, Address) {
    let listen = "--listen 127.0.0.1:0 --admin-listen 127.0.0.1:0";
    let mut command = it.command(&format!("gateway --tokens tokens --handovers handovers {listen}"));
    let (gateway, url) = Guarded::listening(&mut command).unwrap();
    (gateway, Address::from_url(&url).unwrap())
}
