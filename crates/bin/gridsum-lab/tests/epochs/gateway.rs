//! A gateway between an announcement and its handover.

use crate::deployment::{Deployment, eventually, own_keys, reports};
use gridsum_client::now_ms;
use gridsum_fixtures::process::Guarded;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::rehearsal::LAB_TOKEN;
use gridsum_protocol::{Interval, coap};
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::process::Stdio;
use std::time::Duration;

struct Gateway {
    socket: UdpSocket,
    _process: Guarded,
}

impl Gateway {
    /// Has a committee announced, and starts a gateway that is then asked for the time.
    fn after_an_announcement(it: &mut Deployment) -> Self {
        it.ceremony("epoch1", &[1, 2, 3, 4], 1, "--after epoch0");
        eventually("the announcement", || !it.history().is_empty());
        it.publication(it.next_interval());
        Self::start(it, "given", Stdio::null())
    }

    fn start(it: &Deployment, tokens: &str, input: Stdio) -> Self {
        let mut command =
            it.command(&format!("gateway --listen 127.0.0.1:0 --admin-listen 127.0.0.1:0 --tokens {tokens}"));
        let (process, url) = Guarded::listening(command.stdin(input)).unwrap();
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(url.trim_start_matches("http://")).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
        let gateway = Self { socket, _process: process };
        eventually("the time", || gateway.ask(Request::time(0, true)).is_some());
        gateway
    }

    fn ask(&self, request: Vec<u8>) -> Option<Response> {
        let mut buffer = [0; 2048];
        self.socket.send(&coap::observe(1, b"test", request)).unwrap();
        let length = self.socket.recv(&mut buffer).ok()?;
        Some(coap::read_response(&buffer[..length])?.1)
    }

    fn gives_a_receipt(&self, committee: &Committee, interval: Interval) -> bool {
        let parcel = reports(committee, interval, own_keys([1])).remove(0);
        self.ask(Request::parcel(&parcel)).is_some_and(|it| it.is_receipt())
    }

    fn status(&self) -> String {
        let (mut link, mut text) =
            (TcpStream::connect(self.socket.peer_addr().unwrap()).unwrap(), String::new());
        link.write_all(b"GET /v1/status HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
        link.read_to_string(&mut text).map(|_| text).unwrap()
    }
}

fn give_tokens(it: &Deployment, operators: &[u8]) {
    it.write("given", operators.iter().map(|operator| format!("{operator} = '{LAB_TOKEN}'\n")).collect());
}

#[test]
fn a_gateway_names_the_operators_that_refuse_it_though_a_committee_is_announced() {
    let mut it = Deployment::start_with_notice(600);
    give_tokens(&it, &[2, 3, 4]);
    let (gateway, committee) = (Gateway::after_an_announcement(&mut it), it.committee("epoch0"));
    let interval = it.next_interval();
    eventually("a receipt", || gateway.gives_a_receipt(&committee, interval));
    eventually("operator 1 to be named", || gateway.status().contains("\"unreachable\":[1]"));
}

#[test]
fn a_gateway_takes_the_tokens_that_it_is_given_after_the_announcement() {
    let mut it = Deployment::start_with_notice(3);
    give_tokens(&it, &[]);
    let (gateway, committee) = (Gateway::after_an_announcement(&mut it), it.committee("epoch1"));
    give_tokens(&it, &[1, 2, 3, 4]);
    let interval = it.handover("epoch1");
    eventually("the new epoch", || now_ms() >= committee.schedule().opening(interval));
    eventually("a receipt", || gateway.gives_a_receipt(&committee, interval));
}

#[test]
fn a_gateway_keeps_the_tokens_that_came_through_a_pipe_across_a_handover() {
    let (mut it, (input, mut pipe)) = (Deployment::start_with_notice(3), std::io::pipe().unwrap());
    (1..=4).for_each(|operator| writeln!(pipe, "{operator} = '{LAB_TOKEN}'").unwrap());
    drop(pipe);
    let gateway = Gateway::start(&it, "/dev/stdin", input.into());
    let committee = it.ceremony("epoch1", &[1, 2, 3, 4], 1, "--after epoch0");
    let interval = it.handover("epoch1");
    eventually("the new epoch", || now_ms() >= committee.schedule().opening(interval));
    eventually("a receipt", || gateway.gives_a_receipt(&committee, interval));
}

#[test]
fn a_gateway_takes_each_operators_new_token_while_the_others_still_take_the_old() {
    let mut it = Deployment::start();
    let hash = gridsum_http::TokenHash::of(b"new");
    for operator in 1..=4 {
        it.set(operator, &format!("access.clients.new = {{ token_sha256 = '{hash}', may_upload = true }}"));
    }
    give_tokens(&it, &[1, 2, 3, 4]);
    let (gateway, committee) = (Gateway::start(&it, "given", Stdio::null()), it.committee("epoch0"));
    it.write("given", (1..=4).map(|operator| format!("{operator} = 'new'\n")).collect());
    for operator in [1, 2] {
        it.kill_node((operator, 0));
        it.start_node_without_token((operator, 0));
        eventually("the node", || it.is_ready((operator, 0)));
    }
    // A node that has been restarted may sit the open intervals out.
    eventually("a receipt", || {
        let interval = it.next_interval();
        (0..3).any(|_| gateway.gives_a_receipt(&committee, interval))
    });
}
