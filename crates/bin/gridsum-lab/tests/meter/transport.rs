//! Datagrams to the operators, and HTTP through a gateway where a firewall stops them.

use crate::support::Running;
use crate::{Daemon, Home, OTHERS_WH, scenario, total};
use gridsum_client::now_ms;
use gridsum_client::uplink::probe;
use gridsum_fixtures::process::expect;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{Request, Response, Subject};
use gridsum_protocol::keys::Signature;
use gridsum_protocol::{MeterId, Operator, UnixMs, coap};
use parking_lot::Mutex;
use std::io::Write;
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::net::{TcpListener, TcpStream, UdpSocket};

/// What the firewall does to each of these meters' datagrams. It passes all others'.
const DROPPED: MeterId = 51;
const DROPPED_EVEN_FOR_ITS_GATEWAY: MeterId = 52;
const ANSWERED_WITH_FORGED_HINTS: MeterId = 53;
const DROPPED_FOR_ITS_FIRST_RELAY: MeterId = 54;

/// With less time than this to the cutoff, a meter sends to every operator, and not to a relay.
const RELAYING_MS_MIN: u64 = 10_000;

#[test]
fn a_reading_goes_by_udp_and_through_a_gateway_where_that_is_blocked() {
    // A fault that never comes puts a TCP proxy before each node, and leaves the UDP port of its URL closed.
    let mut scenario = scenario();
    scenario
        .script
        .faults
        .push("kind = 'isolate', nodes = [1, 2, 3, 4, 5, 6, 7], at_s = 3000".parse().unwrap());
    let running = Running::start(&scenario);
    let submit = |meter, code, options: &str| {
        let home = Home::new(&running, meter);
        (expect(code, &mut home.meter(&format!("submit --interval 0 --wh 1000 {options}"))), home)
    };
    let (said, _) = submit(60, 3, "--transport udp --timeout 1");
    assert!(said.contains("operator 7: over UDP: Connection refused"), "{said}");
    let (_gateway, gateway) = crate::gateway::start(&running, "");
    let by_http = &*format!("--gateway {gateway} --transport http");
    // A meter must turn to HTTP by itself, whether its datagrams are refused or lost.
    let (behind_closed_port, _) = tcp_only_proxy(&running, &gateway);
    let (behind_firewall, _swallows_datagrams) = tcp_only_proxy(&running, &gateway);
    submit(60, 0, &format!("--gateway {behind_closed_port}"));
    let by_itself = &*format!("--gateway {behind_firewall}");
    assert!(submit(63, 3, "--transport http").0.contains("name a --gateway"));

    let firewall = Firewall::start(&running);
    let cutoff = running.testbed.committee().schedule().cutoff(0);
    std::thread::scope(|scope| {
        for (meter, options, acks_by_http) in [
            (61, "", 0),
            (62, "--transport udp", 0),
            (63, by_http, 5),
            (DROPPED_EVEN_FOR_ITS_GATEWAY, by_itself, 5),
            (DROPPED_FOR_ITS_FIRST_RELAY, "", 0),
        ] {
            let firewall = &firewall;
            scope.spawn(move || {
                let (receipt, seen) = (submit(meter, 0, options).1.receipt(), firewall.lock());
                let acks = signatures(receipt.into());
                assert_eq!(acks.len(), 5);
                let by_http = acks.iter().filter(|ack| !seen.verdicts.contains(&(meter, **ack))).count();
                assert_eq!(by_http, acks_by_http, "meter {meter}");
            });
        }
        // Without a gateway these get no receipt. Forged hints must not make one of them give up on its reading.
        for meter in [DROPPED, ANSWERED_WITH_FORGED_HINTS] {
            let submit = &submit;
            scope.spawn(move || {
                assert!(submit(meter, 3, "--timeout 1").0.contains("It stays in the outbox"));
                submit(meter, 0, by_http);
            });
        }
        scope.spawn(|| assert!(submit(999, 3, "--transport udp --timeout 10").0.contains("not enrolled")));
        scope.spawn(|| a_run_waits_for_its_moment_in_the_window(&running, &firewall));
    });
    assert!(firewall.lock().first(63).is_none());
    let first = firewall.lock().first(61).unwrap();
    assert!(first.is_for_relay || first.at_ms + RELAYING_MS_MIN > cutoff);
    assert_eq!(total(&running), (OTHERS_WH + 9 * 1000, 59));
}

/// Returns a URL whose TCP port leads to a gateway, and a socket that holds its UDP port and is never read.
fn tcp_only_proxy(running: &Running, gateway: &str) -> (String, std::net::UdpSocket) {
    let gateway: SocketAddr = gateway.trim_start_matches("http://").parse().unwrap();
    let (listener, udp) = loop {
        let listener = running.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        if let Ok(udp) = std::net::UdpSocket::bind(listener.local_addr().unwrap()) {
            break (listener, udp);
        }
    };
    running.runtime.spawn(async move {
        while let Ok((mut outside, _)) = listener.accept().await {
            let mut inside = TcpStream::connect(gateway).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut outside, &mut inside).await });
        }
    });
    (format!("http://{}", udp.local_addr().unwrap()), udp)
}

fn a_run_waits_for_its_moment_in_the_window(running: &Running, firewall: &Mutex<Firewall>) {
    let schedule = running.testbed.committee().schedule();
    let moment = |meter| schedule.send_time(0, running.keys.meter(meter).phase());
    let last = (70..=100).max_by_key(|meter| moment(*meter)).unwrap();
    assert!(moment(last) > schedule.close(0) + schedule.window_ms / 2);
    let mut meter = Daemon::start(Home::new(running, last).meter("run --csv"));
    let [start, close] = [schedule.start(0), schedule.close(0)].map(|ms| ms.div_ceil(1000));
    write!(meter.child.0.stdin.take().unwrap(), "time,import_wh,export_wh\n{start},0,0\n{close},1001,1\n")
        .unwrap();
    meter.wait_for("interval 0: saved");
    assert!(firewall.lock().first(last).unwrap().at_ms >= moment(last));
}

/// Stands at the UDP port of each operator's URL, and notes what comes by.
#[derive(Default)]
struct Firewall {
    requests: Vec<Seen>,
    verdicts: Vec<(MeterId, [u8; 32])>,
}

#[derive(Clone, Copy)]
struct Seen {
    meter: MeterId,
    operator: Operator,
    at_ms: UnixMs,
    is_for_relay: bool,
}

impl Firewall {
    fn first(&self, meter: MeterId) -> Option<Seen> {
        self.requests.iter().find(|seen| seen.meter == meter).copied()
    }

    fn start(running: &Running) -> Arc<Mutex<Self>> {
        let (seen, committee) = (Arc::<Mutex<Self>>::default(), running.testbed.committee());
        for (operator, node) in
            committee.threshold().operators().zip(running.testbed.network(Default::default()).workers)
        {
            let address = committee.worker(operator, 0).unwrap().url.trim_start_matches("http://");
            let outside = running.runtime.block_on(UdpSocket::bind(address)).unwrap();
            running.runtime.spawn(Self::guard(seen.clone(), operator, outside.into(), node.unwrap()));
        }
        seen
    }

    async fn guard(seen: Arc<Mutex<Self>>, operator: Operator, outside: Arc<UdpSocket>, node: SocketAddr) {
        let mut buffer = [0; 2048];
        loop {
            let (length, from) = outside.recv_from(&mut buffer).await.unwrap();
            let (caller, request) = coap::read_request(&buffer[..length]).unwrap();
            let Subject { meter, .. } = match &request {
                Request::Report(_, report) => Subject::from(report),
                Request::Poll(_, subject) => *subject,
                Request::Relay(relay) => relay.subject,
                // The node, calling its own address.
                Request::Handover(probe::QUESTION) => continue,
                // A meter that has just started asks whether it has missed a handover.
                Request::Handover(_) => {
                    let none = caller.respond(&Response::Piece { total: 0, bytes: Vec::new() });
                    outside.send_to(&none.unwrap(), from).await.unwrap();
                    continue;
                }
                // It names no meter.
                Request::Time { .. } => {
                    let outside = outside.clone();
                    tokio::spawn(async move {
                        let inside = UdpSocket::bind("127.0.0.1:0").await.unwrap();
                        inside.send_to(&buffer[..length], node).await.unwrap();
                        let length = inside.recv(&mut buffer).await.unwrap();
                        outside.send_to(&buffer[..length], from).await.unwrap();
                    });
                    continue;
                }
                _ => panic!("that is for a gateway"),
            };
            let is_for_relay = matches!(request, Request::Relay(_));
            seen.lock().requests.push(Seen { meter, operator, at_ms: now_ms(), is_for_relay });
            let is_first_asked = seen.lock().first(meter).unwrap().operator == operator;
            match meter {
                DROPPED | DROPPED_EVEN_FOR_ITS_GATEWAY => {}
                DROPPED_FOR_ITS_FIRST_RELAY if is_first_asked => {}
                ANSWERED_WITH_FORGED_HINTS => {
                    let hint = caller.respond(&Response::Hint { notice: Notice::UnknownMeter, wait_ms: 0 });
                    outside.send_to(&hint.unwrap(), from).await.unwrap();
                }
                _ => {
                    let (seen, outside) = (seen.clone(), outside.clone());
                    tokio::spawn(async move {
                        let inside = UdpSocket::bind("127.0.0.1:0").await.unwrap();
                        inside.send_to(&buffer[..length], node).await.unwrap();
                        // A slow answer follows a notice.
                        while let Ok(length) = inside.recv(&mut buffer).await {
                            let signatures = coap::read_response(&buffer[..length])
                                .map_or(Vec::new(), |(_, it)| signatures(it));
                            seen.lock().verdicts.extend(signatures.into_iter().map(|it| (meter, it)));
                            outside.send_to(&buffer[..length], from).await.unwrap();
                        }
                    });
                }
            }
        }
    }
}

/// The first half of each signature in a response, which is all that a short receipt keeps.
fn signatures(response: Response) -> Vec<[u8; 32]> {
    let half = |it: Signature| it.0.as_chunks().0[0];
    match response {
        Response::Verdict(verdict) => vec![half(verdict.signature)],
        Response::Receipt(receipt) => {
            receipt.placements.iter().flat_map(|it| &it.verdicts).map(|it| half(it.signature)).collect()
        }
        Response::ShortReceipt(short) => short.acks.iter().map(|it| it.r).collect(),
        _ => Vec::new(),
    }
}

#[test]
fn one_operator_gives_a_meter_all_the_signed_times_that_it_needs() {
    let running = crate::committee();
    let (committee, socket) =
        (running.testbed.committee(), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let node = running.testbed.network(Default::default()).workers[0].unwrap();
    let pause = std::time::Duration::from_millis(200);
    socket.set_read_timeout(Some(pause)).unwrap();
    let is_enough = |message_id| {
        socket.send_to(&coap::request(message_id, b"time", Request::time(1, true)), node).unwrap();
        std::thread::sleep(pause);
        let mut buffer = [0; 2048];
        let response =
            socket.recv(&mut buffer).ok().and_then(|length| coap::read_response(&buffer[..length]));
        let Some((_, Response::Times(times))) = response else { return false };
        let signers = times.iter().filter(|it| it.time_ms > 0).filter_map(|it| it.verify(committee));
        std::collections::BTreeSet::from_iter(signers).len() == committee.threshold().witnesses()
    };
    assert!((0..600).any(is_enough));
}
