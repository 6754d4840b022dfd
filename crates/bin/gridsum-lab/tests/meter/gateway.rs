//! `gridsum gateway`, and meters whose gateways fail or lie.

use crate::support::{Running, gridsum, sleep_until, status_text};
use crate::{Daemon, Home, OTHERS_WH, committee, total};
use gridsum_fixtures::process::expect;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::wire;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

pub fn start(running: &Running, arguments: &str) -> (Daemon, String) {
    let mut command = gridsum(&format!("gateway --listen 127.0.0.1:0 {arguments} --committee"));
    command.arg(running.committee_file());
    let mut gateway = Daemon::start(command);
    let url = gateway.wait_for("listening on ").replace("listening on ", "");
    (gateway, url)
}

/// A gateway that gives every meter this receipt.
fn liar(running: &Running, receipt: &Receipt) -> String {
    let body = wire::encode_versioned(receipt);
    let router = axum::Router::new().fallback(async move |_: axum::body::Bytes| body);
    let listener = running.runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    running.runtime.spawn(axum::serve(listener, router).into_future());
    url
}

fn post(url: &str, body: &[u8]) -> String {
    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let head =
        format!("POST /v1/relay HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
    socket.write_all(&[head.as_bytes(), body].concat()).unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn meters_get_receipts_through_gateways_and_round_the_bad_ones() {
    let running = committee();
    let (mut gateway, good) = start(&running, "");
    let (_narrow, narrow) = start(&running, "--reports-max 1");
    let silent_port = TcpListener::bind("127.0.0.1:0").unwrap();
    let (silent, dead) = (format!("http://{}", silent_port.local_addr().unwrap()), "http://127.0.0.1:1");
    let submit = |meter, code, routes: &str| {
        let home = Home::new(&running, meter);
        (expect(code, &mut home.meter(&format!("submit --interval 0 --wh 1000 {routes}"))), home)
    };

    let (_, first) = submit(51, 0, &format!("--gateway {good} --no-direct"));
    assert!(wire::encode_versioned(&first.receipt()).len() < 600);
    let liar = liar(&running, &first.receipt());
    let coap = good.replace("http", "coap");
    let routes = [
        format!("--gateway {dead},{liar},{good} --no-direct"),
        format!("--gateway {silent},{good} --no-direct"),
        format!("--gateway {liar},{dead}"),
        format!("--gateway {narrow} --no-direct"),
        format!("--gateway {narrow} --no-direct"),
        format!("--gateway {narrow} --no-direct"),
        format!("--gateway coap://127.0.0.1:1,{coap} --no-direct"),
        format!("--gateway {good} --no-direct --transport http"),
    ];
    std::thread::scope(|scope| {
        for (meter, routes) in (52..).zip(&routes) {
            scope.spawn(move || assert_eq!(submit(meter, 0, routes).1.receipt().meter, meter));
        }
        // Nothing that a gateway says is final, so these wait out their time, beside the others.
        for (meter, gateway, reason) in [
            (60, &liar, "receipt does not verify"),
            (999, &good, "not enrolled"),
            (998, &coap, "not enrolled"),
        ] {
            let options = format!("--gateway {gateway} --no-direct --timeout 8");
            scope.spawn(move || assert!(submit(meter, 3, &options).0.contains(reason)));
        }
        // A reading that found no way out is sent by the next run.
        let (said, stranded) = submit(61, 3, &format!("--gateway {dead} --no-direct --timeout 1"));
        assert!(said.contains("stays in the outbox"), "{said}");
        let mut rebooted = Daemon::start(stranded.meter(&format!("run --csv --gateway {good}")));
        rebooted.wait_for("interval 0: saved");
    });

    let mut status = gridsum(&format!("status --late-after 900 --gateway {good},{dead} --committee"));
    let said = status_text(status.arg(running.committee_file()));
    assert!(said.contains(&format!("gateway {good}: no trouble")), "{said}");
    assert!(said.contains(&format!("gateway {dead}: ")) && said.matches("no trouble").count() == 1, "{said}");

    assert!(post(&good, b"junk").starts_with("HTTP/1.1 400"));
    assert!(post(&good, &[1; 2000]).starts_with("HTTP/1.1 413"));
    assert_eq!(total(&running), (OTHERS_WH + 10 * 1000, 60));
    assert!(submit(62, 1, &format!("--gateway {good} --no-direct")).0.contains("late"));

    gateway.child.signal(rustix::process::Signal::TERM);
    assert!(gateway.child.0.wait().unwrap().success());
}

#[test]
fn under_a_long_cutoff_a_meter_gets_fresh_times_by_every_route() {
    let mut scenario = crate::scenario();
    scenario.script = gridsum_lab::scenario::Script::new(1800.0, 900.0, 1, Vec::new()).unwrap();
    let running = Running::start(&scenario);
    let (_gateway, url) = start(&running, "");
    let schedule = *running.testbed.committee().schedule();
    assert!(schedule.has_long_cutoff());
    sleep_until(schedule.close(0));
    let through = |transport| format!("--gateway {url} --no-direct --transport {transport}");
    std::thread::scope(|scope| {
        for (meter, route) in (51..).zip([String::new(), through("udp"), through("http")]) {
            let mut submit = Home::new(&running, meter).meter(&format!("submit --wh 1000 {route}"));
            scope.spawn(move || expect(0, &mut submit));
        }
    });
}
