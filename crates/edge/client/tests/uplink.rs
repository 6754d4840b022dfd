//! Whom a meter opens a connection to, when operators or its gateway are slow, silent or lying over UDP.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use futures::FutureExt;
use gridsum_client::uplink::{Settings, Transport, Uplink};
use gridsum_fixtures::Memory;
use gridsum_meter::exchange::SharedLink;
use gridsum_meter::{Config, Dealer, Device, Event, Meter, MeterSecret, Recipient};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Class;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Hash, Operator, ReportId, Threshold, UnixMs, coap};
use std::io::Read;
use std::net::{TcpListener, UdpSocket};
use std::time::Duration;

const CLOSE: UnixMs = 1_800_000_000_000;

/// Its number among the servers, after the operators.
const GATEWAY: u8 = 8;

#[derive(Clone, Copy, Debug)]
enum Manner {
    /// Has the report, and never a verdict.
    Busy,
    Silent,
    /// Says, for itself and in every other operator's name, that the meter is unknown.
    Forging,
    /// Gets nothing, while somebody on the path answers in its name, without its key.
    Impersonated,
    /// Its port is closed.
    Closed,
    /// A gateway on a full link, which acknowledges parcels.
    Full,
}

use Manner::{Busy, Closed, Forging, Full, Impersonated, Silent};

/// `connected_by` also checks that the report is not given up, whatever is forged.
#[tokio::test]
async fn no_operator_gets_a_connection_and_no_forged_hint_ends_a_report_before_its_cutoff() {
    for manner in [Busy, Silent, Forging, Impersonated, Closed] {
        for left_ms in [4_000, 60_000] {
            let mut trial = Trial::new([manner; 7], None, left_ms);
            assert_eq!(trial.connected_by(left_ms).await, [0u8; 0], "{manner:?}");
            // A meter stops at the five that say they have its report.
            let least = match manner {
                Closed => 0,
                Busy => 5,
                _ => 7,
            };
            let asked = trial.servers.iter().filter(|it| it.was_asked).count();
            assert!(asked >= least, "only {asked} {manner:?} operators had a chance to play their part");
        }
    }
}

#[tokio::test]
async fn a_silent_gateway_gets_a_connection_with_a_third_of_the_time_left_but_not_in_the_burst() {
    for left_ms in [15_000, 30_000, 60_000] {
        let mut trial = Trial::new([Silent; 7], Some(Silent), left_ms);
        assert_eq!(trial.connected_by(left_ms / 3 * 2).await, [GATEWAY], "{left_ms} ms");
    }
    assert_eq!(Trial::new([Silent; 7], Some(Silent), 60_000).connected_by(14_000).await, [0u8; 0]);
}

#[tokio::test]
async fn forged_notices_do_not_keep_a_meter_from_http() {
    for (operators, gateway) in [(Impersonated, Impersonated), (Impersonated, Silent), (Forging, Silent)] {
        for left_ms in [15_000, 30_000, 60_000] {
            let mut trial = Trial::new([operators; 7], Some(gateway), left_ms);
            let connected = trial.connected_by(left_ms / 3 * 2).await;
            assert_eq!(connected, [GATEWAY], "{operators:?}, {gateway:?}, {left_ms} ms");
        }
    }
}

/// Somebody on the path keeps the requests for the time from the gateway, and answers them with no time at all.
#[tokio::test]
async fn a_reading_that_waits_for_the_time_goes_to_http_as_a_report_does_whatever_is_forged() {
    for gateway in [Silent, Impersonated] {
        for (elapsed_ms, expected) in [(14_000, &[][..]), (40_000, &[GATEWAY])] {
            let mut trial = Trial::unposted([Silent; 7], Some(gateway), 60_000);
            trial.device.meter().post_by_clock(CLOSE, CLOSE, 0, 1).unwrap();
            trial.device.send_only(0);
            assert_eq!(trial.connected_by(elapsed_ms).await, expected, "{gateway:?}");
        }
    }
}

/// The meter polls for its receipt half a minute after the cutoff.
#[tokio::test]
async fn a_gateway_that_has_acknowledged_a_parcel_on_a_full_link_is_not_silent() {
    assert_eq!(Trial::new([Silent; 7], Some(Full), 60_000).connected_by(100_000).await, [0u8; 0]);
}

#[tokio::test]
async fn a_gateway_whose_port_is_closed_gets_a_connection_at_once() {
    assert_eq!(Trial::new([Closed; 7], Some(Closed), 60_000).connected_by(1_000).await, [GATEWAY]);
}

/// The meter's clock is ahead, so its reading must not be on its way when the interval truly closes. The clock stands still
/// just after the cutoff, so the meter's patience never runs out.
#[tokio::test]
async fn a_gateways_word_by_http_that_the_interval_has_not_closed_ends_the_sending_at_the_cutoff() {
    let mut trial = Trial::by_agenda([Silent; 7], Some(Closed), 60_000);
    let listener = tokio::net::TcpListener::from_std(trial.servers[7].tcp.try_clone().unwrap()).unwrap();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(async {
                let Ok(mut connection) = h2::server::handshake(socket).await else { return };
                let mut requests = Vec::new();
                while let Some(Ok((request, mut sender))) = connection.accept().await {
                    requests.push(request);
                    let _ =
                        sender.send_response(http::Response::builder().status(425).body(()).unwrap(), true);
                }
            });
        }
    });
    let given_up = async {
        trial.settle(CLOSE + 59_000).await;
        loop {
            trial.settle(CLOSE + 60_001).await;
            match trial.device.poll_event() {
                Some(event) => return event,
                None => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let event = tokio::time::timeout(Duration::from_secs(60), given_up).await;
    assert_eq!(event, Ok(Event::Undelivered { interval: 0 }));
    assert_eq!(trial.device.meter().agenda(CLOSE + 900_000).count(), 0);
}

/// A meter and its operators, on real sockets and a clock that moves only when they have all had their say.
struct Trial {
    uplink: Uplink,
    device: Device<Memory>,
    servers: Vec<Server>,
}

impl Trial {
    /// The meter begins `left_ms` before the cutoff.
    fn new(operators: [Manner; 7], gateway: Option<Manner>, left_ms: u64) -> Self {
        let mut trial = Self::by_agenda(operators, gateway, left_ms);
        trial.device.send_only(0);
        trial
    }

    /// The meter sends when its reading is due, as `gridsum-meter run` does.
    fn by_agenda(operators: [Manner; 7], gateway: Option<Manner>, left_ms: u64) -> Self {
        let mut trial = Self::unposted(operators, gateway, left_ms);
        trial.device.meter().post(CLOSE, 0, 1).unwrap();
        trial
    }

    fn unposted(operators: [Manner; 7], gateway: Option<Manner>, left_ms: u64) -> Self {
        let manners = Vec::from_iter(operators.into_iter().chain(gateway));
        let mut sockets = Vec::new();
        while sockets.len() < manners.len() {
            let tcp = TcpListener::bind("127.0.0.1:0").unwrap();
            sockets.extend(UdpSocket::bind(tcp.local_addr().unwrap()).map(|udp| (tcp, udp)));
        }
        let url = |operator: Operator, _| {
            (String::new(), format!("http://{}", sockets[operator.index()].0.local_addr().unwrap()))
        };
        let mut rehearsal =
            Rehearsal::new(Threshold::new(7).unwrap(), 1, Hash::default(), url, &mut rand::rng());
        let secret = MeterSecret::random(&mut rand::rng());
        let dealer =
            Dealer::new(7, Class::Household, secret.clone(), &Recipient::new(&rehearsal.terms).unwrap());
        let id = dealer.report(0, 1).unwrap().id();
        let gateways =
            sockets.iter().skip(7).map(|(tcp, _)| format!("http://{}", tcp.local_addr().unwrap())).collect();
        let servers = (sockets.into_iter().zip(manners).zip(dealer.ticket_keys().iter().cycle()))
            .map(|(((tcp, udp), manner), &key)| Server::new(tcp, udp, manner, key, id))
            .collect();

        rehearsal.terms.schedule = Schedule::new(CLOSE, 900_000, left_ms);
        let committee = rehearsal.sign().unwrap().into();
        let (transport, access, patience) = (Transport::Auto, Default::default(), Duration::from_secs(180));
        let settings = Settings { gateways, direct: true, office: None, transport, access, patience };
        let link = matches!(gateway, Some(Full)).then_some(SharedLink { kbit_s: 70, meters: 1_000 });
        let (uplink, mut memory) = (Uplink::new(settings).unwrap().on_link(link), Memory::default());
        let config = Config::new(7, Class::Household, secret);
        Meter::format(&mut memory, &config, None).unwrap();
        let meter = Meter::open(memory, config, committee).unwrap();
        let device = Device::new(meter, uplink.network().clone(), rand::random());
        Self { uplink, device, servers }
    }

    /// The servers that the meter has connected to within this long.
    async fn connected_by(&mut self, elapsed_ms: u64) -> Vec<u8> {
        let mut now = CLOSE;
        while now <= CLOSE + elapsed_ms {
            self.settle(now).await;
            assert_eq!(self.device.poll_event(), None);
            // `gridsum-meter` wakes at least once a second.
            now = self.device.poll_timeout().clamp(now + 1, now + 1_000);
        }
        (1..).zip(&self.servers).filter(|(_, it)| it.was_connected_to()).map(|(number, _)| number).collect()
    }

    /// Lets everyone act until nothing more happens. The loopback delivers at once, so that takes turns of the runtime, and no time.
    async fn settle(&mut self, now: UnixMs) {
        let mut quiet_turns = 0;
        while quiet_turns < 20 {
            self.uplink.drive(&mut self.device, || now, || now).unwrap();
            tokio::task::yield_now().await;
            let served: usize = self.servers.iter_mut().map(Server::serve).sum();
            let has_news = self.uplink.ready().now_or_never().is_some();
            quiet_turns = if served > 0 || has_news { 0 } else { quiet_turns + 1 };
        }
    }
}

struct Server {
    /// It never accepts before the end.
    tcp: TcpListener,
    udp: UdpSocket,
    manner: Manner,
    key: TicketKey,
    id: ReportId,
    /// Whether the report, or a question about it, has come by UDP.
    was_asked: bool,
}

impl Server {
    fn new(tcp: TcpListener, udp: UdpSocket, manner: Manner, key: TicketKey, id: ReportId) -> Self {
        tcp.set_nonblocking(true).unwrap();
        udp.set_nonblocking(true).unwrap();
        if matches!(manner, Closed) {
            // A connected socket takes nothing from anyone else, and keeps its port from other tests.
            udp.connect(udp.local_addr().unwrap()).unwrap();
        }
        Self { tcp, udp, manner, key, id, was_asked: false }
    }

    /// A meter that has just started asks for a handover by HTTP if the UDP port is closed. That is not under test.
    fn was_connected_to(&self) -> bool {
        self.tcp.incoming().map_while(Result::ok).any(|mut connection| {
            let mut method = [0; 4];
            connection.set_nonblocking(true).unwrap();
            let is_inquiry = connection.read_exact(&mut method).is_ok() && method == *b"GET ";
            !(is_inquiry && matches!(self.manner, Closed))
        })
    }

    /// Answers the datagrams that have come, and returns how many they were.
    fn serve(&mut self) -> usize {
        let (mut buffer, mut count) = ([0; 2048], 0);
        while let Ok((length, meter)) = self.udp.recv_from(&mut buffer) {
            count += 1;
            for response in self.responses(&buffer[..length]) {
                self.udp.send_to(&response, meter).unwrap();
            }
        }
        count
    }

    fn responses(&mut self, datagram: &[u8]) -> Vec<Vec<u8>> {
        let (caller, request) = coap::read_request(datagram).unwrap();
        let credential = match request {
            Request::Report(credential, _) | Request::Poll(credential, _) => credential,
            Request::Relay(relay) => relay.credential,
            // The question of a meter that has just started is not under test.
            Request::Handover(_) => {
                return vec![caller.respond(&Response::Piece { total: 0, bytes: Vec::new() }).unwrap()];
            }
            Request::Time { .. } if matches!(self.manner, Impersonated) => {
                return vec![caller.respond(&Response::Times(Vec::new())).unwrap()];
            }
            Request::Parcel(_) if matches!(self.manner, Full) => {
                return Vec::from_iter({ caller }.defer(0, &[]));
            }
            _ => return Vec::new(),
        };
        self.was_asked = true;
        match self.manner {
            Silent | Closed | Full => Vec::new(),
            Busy => {
                let (notice, wait_ms) = (Notice::Pending, 10_000);
                let tag = self.key.notice_tag(&self.id, credential.counter, notice, wait_ms);
                vec![caller.respond(&Response::Notice { notice, wait_ms, tag }).unwrap()]
            }
            Impersonated => {
                let (notice, wait_ms, tag) = (Notice::Pending, 10_000, credential.ticket);
                vec![caller.respond(&Response::Notice { notice, wait_ms, tag }).unwrap()]
            }
            Forging => {
                let hint =
                    caller.respond(&Response::Hint { notice: Notice::UnknownMeter, wait_ms: 0 }).unwrap();
                // The token's last byte names the operator.
                (1..=7).map(|operator| [&hint[..11], &[operator], &hint[12..]].concat()).collect()
            }
        }
    }
}
