//! Tags of custody come while nothing is verified, and are kept to.

use crate::support::{Running, town};
use gridsum_lab::scenario::{Fault, FaultKind, Script};
use gridsum_meter::Dealer;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::roster::Class;
use gridsum_protocol::totals::Outcome;
use gridsum_protocol::{Operator, OperatorSet, coap};
use std::net::UdpSocket;
use std::time::Duration;

/// Asks a relay for custody. Returns the operators whose good tags come before it falls silent, and all its other responses.
fn ask(running: &Running, dealer: &Dealer, parcel: &Parcel, relay: Operator) -> (OperatorSet, Vec<Response>) {
    let (socket, keys) = (UdpSocket::bind("127.0.0.1:0").unwrap(), dealer.ticket_keys());
    let url = &running.testbed.committee().worker(relay, 0).unwrap().url;
    let envelope = Request::envelope(parcel, keys, relay, 1);
    let datagram =
        coap::observe_custody(1, b"token", envelope, keys[relay.index()].custody_ticket(&parcel.id(), 1), 0);
    socket.send_to(&datagram, url.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    let (mut tagged, mut others, mut buffer) = (OperatorSet::default(), Vec::new(), [0; 1500]);
    while tagged.len() < 7
        && let Ok(length) = socket.recv(&mut buffer)
    {
        match coap::read_response(&buffer[..length]).unwrap().1 {
            Response::Custody(note) => {
                for (operator, tag) in note.tags() {
                    assert!(tag.verify(&keys[operator.index()], &parcel.id()).is_some());
                    tagged.insert(operator);
                }
            }
            other => {
                socket.set_read_timeout(Some(Duration::from_secs(3))).unwrap();
                others.push(other)
            }
        }
    }
    (tagged, others)
}

#[test]
fn a_report_is_tagged_while_nothing_is_verified_and_counts_after_every_node_is_killed() {
    let mut scenario = town(&[("A", 60)]);
    scenario.script = Script::new(600.0, 20.0, 1, Vec::new()).unwrap();
    scenario.rows.remove(0);
    let running = Running::start_hooked(&scenario);
    let all: OperatorSet = running.keys.threshold.operators().collect();
    let overloads = Vec::from_iter(all.iter().map(|it| running.testbed.folder(it, 0).unwrap().overload()));
    overloads.iter().for_each(|file| std::fs::write(file, "").unwrap());
    let clock = running.testbed.clock();
    std::thread::sleep(Duration::from_millis((-clock.now()).max(0) as u64));

    let dealer = Dealer::new(1, Class::Household, running.keys.meter(1), &running.keys.recipient().unwrap());
    let ask =
        |interval, wh, relay| ask(&running, &dealer, &dealer.parcel(interval, wh).unwrap(), Operator(relay));
    let (tagged, others) = ask(0, 1, 1);
    assert!(tagged == all && !others.iter().any(Response::is_receipt), "{tagged:?} {others:?}");
    std::thread::scope(|scope| {
        let [second, early] =
            [(0, 1_000, 2), (1, 1, 3)].map(|(k, wh, to)| scope.spawn(move || ask(k, wh, to)));
        let [(second, told), (early, hinted)] = [second, early].map(|it| it.join().unwrap());
        assert!(second.is_empty() && matches!(told[..], [Response::Notice { .. }]), "{second:?} {told:?}");
        assert!(early.is_empty() && matches!(hinted[..], [Response::Hint { notice: Notice::Future, .. }]));
    });

    let at = clock.now();
    running.testbed.strike(vec![Fault {
        kind: FaultKind::Kill,
        nodes: all,
        worker: None,
        at_ms: at,
        until_ms: Some(at + 3_000),
    }]);
    let is_up = |it| {
        let url = &running.testbed.committee().worker(it, 0).unwrap().upload_url;
        std::net::TcpStream::connect(url.trim_start_matches("http://")).is_ok()
    };
    while all.iter().any(is_up) {
        assert!(clock.now() < at + 3_000, "the nodes were not all down at once");
    }
    overloads.iter().for_each(|file| std::fs::remove_file(file).unwrap());
    let system = running.publication(0).statements.pop().unwrap();
    assert!(matches!((system.counted, system.outcome), (60, Outcome::Published { wh: 1_830, .. })));
}
