//! A gateway in front of the stage, and the meters' end of the wire.

use crate::stage::{Role, Stage};
use gridsum_client::{HandoverFollower, UploaderConfig, now_ms};
use gridsum_gateway::{Claim, Limits, Listeners, ParcelFile, Uploaders};
use gridsum_http::Settings;
use gridsum_meter::exchange::ViaGateway;
use gridsum_os::udp::{Peer, Receiver, Sender, Socket};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::coap;
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::datagram::Response;
use gridsum_protocol::parcel::Parcel;
use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Runtime};

/// Only a test that fails waits this long.
const PATIENCE: Duration = Duration::from_secs(60);
/// What the gateway's threads are called.
pub const GATEWAY_THREADS: &str = "gateway";

pub struct Site {
    pub stage: Stage,
    pub address: SocketAddr,
    pub admin: SocketAddr,
    pub runtime: Runtime,
    _actors: Runtime,
    _claim: Option<Claim>,
}

impl Site {
    pub fn new(roles: [Role; 7]) -> Self {
        Self::with(roles, 100_000, |_| {})
    }

    /// `before` runs when the gateway is bound but not yet reading.
    pub fn with(roles: [Role; 7], reports_max: usize, before: impl FnOnce(&Listeners)) -> Self {
        Self::start(&Settings::default(), 0, roles, reports_max, None, before)
    }

    pub fn with_settings(roles: [Role; 7], settings: &Settings) -> Self {
        Self::start(settings, 0, roles, 1_000, None, |_| {})
    }

    pub fn for_a_mesh(ahead_ms: i64, roles: [Role; 7], parcel_file: &std::path::Path) -> Self {
        let (file, claim) = ParcelFile::claim(parcel_file.into(), PATIENCE).unwrap();
        Self::start(&Settings::default(), ahead_ms, roles, 1_000, Some((file, Some(claim))), |_| {})
    }

    pub fn for_no_mesh(roles: [Role; 7], parcel_file: &std::path::Path) -> Self {
        Self::start(
            &Settings::default(),
            0,
            roles,
            1_000,
            Some((ParcelFile::only_left_over(parcel_file.into()), None)),
            |_| {},
        )
    }

    pub fn with_a_clock_ahead_by(ahead_ms: i64, roles: [Role; 7]) -> Self {
        Self::start(&Settings::default(), ahead_ms, roles, 1_000, None, |_| {})
    }

    /// By the operators' clocks, interval 0 has just closed. The gateway's is so far ahead of them.
    fn start(
        settings: &Settings,
        ahead_ms: i64,
        roles: [Role; 7],
        reports_max: usize,
        parcel_file: Option<(ParcelFile, Option<Claim>)>,
        before: impl FnOnce(&Listeners),
    ) -> Self {
        let (parcel_file, _claim) = parcel_file.map_or((None, None), |(file, claim)| (Some(file), claim));
        let meshes = Vec::from_iter(_claim.as_ref().map(|_| "150".parse().unwrap()));
        let start = |name, threads| {
            Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build()
        };
        let (runtime, _actors) = (start(GATEWAY_THREADS, 4).unwrap(), start("actor", 8).unwrap());
        let close_ms = now_ms().saturating_add_signed(-ahead_ms);
        let stage = _actors.block_on(Stage::closed_at(close_ms, None, roles, 1));
        stage.actors.iter().for_each(|actor| *actor.time.lock() = (ahead_ms != 0).then_some(close_ms));
        let any = SocketAddr::from(([127, 0, 0, 1], 0));
        let listeners = Listeners::bind(any, Some(any), settings).unwrap();
        let parse =
            |url: std::io::Result<String>| url.unwrap().trim_start_matches("http://").parse().unwrap();
        let (address, admin) = (parse(listeners.url()), parse(listeners.admin_url()));
        before(&listeners);
        let config = UploaderConfig { relayed_reports_max: reports_max, ..UploaderConfig::default() };
        let follower = HandoverFollower::new(CommitteeChain::new(stage.committee.clone()), &config.access);
        let uploaders = Uploaders::new(follower.unwrap(), None, config.into());
        let limits = Limits { receipts_max: reports_max, patience: PATIENCE, meshes };
        runtime.spawn(gridsum_gateway::serve(
            listeners,
            uploaders,
            None,
            limits,
            parcel_file,
            std::future::pending(),
        ));
        Self { stage, address, admin, runtime, _actors, _claim }
    }

    /// Runs a real meter for each parcel until it has its outcome, or the gateway refuses it. `beside` is called with each one's first datagram.
    pub fn deliver(&self, parcels: Vec<Parcel>, mut beside: impl FnMut(usize)) -> Vec<Option<Verdict>> {
        let (mut wire, deadline) = (Wire::to(self.address), Instant::now() + PATIENCE);
        let mut waiting = (0u32..).zip(parcels).peekable();
        let mut meters: Vec<ViaGateway> = Vec::new();
        let is_waiting = |meter: &ViaGateway| meter.outcome().is_none() && !meter.hints_at_refusal();
        while waiting.peek().is_some() || meters.iter().any(is_waiting) {
            assert!(Instant::now() < deadline, "some meters have no answer");
            for (number, parcel) in waiting.by_ref().take(4) {
                beside(meters.len());
                meters.push(ViaGateway::new(
                    self.stage.committee.clone(),
                    parcel,
                    &[],
                    number.to_le_bytes(),
                    now_ms(),
                ));
            }
            meters
                .iter_mut()
                .filter(|meter| is_waiting(meter))
                .filter_map(|meter| meter.poll_transmit(now_ms()))
                .for_each(|bytes| wire.send(bytes));
            std::thread::sleep(Duration::from_millis(2));
            for bytes in wire.arrived() {
                let number = u32::from_le_bytes(coap::token(&bytes).unwrap().try_into().unwrap());
                meters[number as usize].handle(now_ms(), &bytes);
            }
        }
        meters.iter().map(|meter| meter.outcome().map(|(verdict, _)| *verdict)).collect()
    }

    /// The value of one series in `/metrics`.
    pub fn metric(&self, series: &str) -> u64 {
        let text = get(self.admin, "/metrics");
        text.lines().find_map(|line| line.strip_prefix(series)).unwrap().trim().parse().unwrap()
    }

    pub fn events(&self, event: &str) -> u64 {
        self.metric(&format!("gridsum_gateway_events_total{{event=\"{event}\"}}"))
    }
}

/// A socket that talks to the gateway, and counts the bytes.
pub struct Wire {
    socket: Socket,
    gateway: SocketAddr,
    inbox: VecDeque<Vec<u8>>,
    pub sent_bytes: usize,
    pub received_bytes: usize,
}

impl Wire {
    pub fn to(gateway: SocketAddr) -> Self {
        Self::from([127, 0, 0, 1], gateway)
    }

    pub fn from(address: [u8; 4], gateway: SocketAddr) -> Self {
        let socket = Socket::bind((address, 0).into()).unwrap();
        Self { socket, gateway, inbox: VecDeque::new(), sent_bytes: 0, received_bytes: 0 }
    }

    pub fn send(&mut self, bytes: Vec<u8>) {
        self.sent_bytes += bytes.len();
        let mut sender = Sender::new(&self.socket);
        sender.push(Peer::from(self.gateway), bytes);
        sender.flush();
    }

    pub fn request(&mut self, payload: Vec<u8>) {
        self.send(coap::observe(1, b"test", payload));
    }

    pub fn ask(&mut self, payload: Vec<u8>) -> Response {
        self.request(payload);
        self.response()
    }

    pub fn response(&mut self) -> Response {
        let deadline = Instant::now() + PATIENCE;
        while self.inbox.is_empty() {
            assert!(Instant::now() < deadline, "the gateway is silent");
            self.socket.wait(Duration::from_millis(100));
            self.inbox = self.arrived().into();
        }
        coap::read_response(&self.inbox.pop_front().unwrap()).unwrap().1
    }

    pub fn arrived(&mut self) -> Vec<Vec<u8>> {
        let (mut receiver, mut all) = (Receiver::new(&self.socket), Vec::new());
        loop {
            let batch = receiver.read().unwrap();
            let drained = batch.drained();
            all.extend(batch.map(|datagram| datagram.bytes.to_vec()));
            if drained {
                self.received_bytes += all.iter().map(Vec::len).sum::<usize>();
                return all;
            }
        }
    }
}

/// The body of the response.
pub fn get(address: SocketAddr, path: &str) -> String {
    let (mut socket, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(socket, "GET {path} HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
    socket.read_to_string(&mut response).unwrap();
    response.split_once("\r\n\r\n").unwrap().1.into()
}

/// The status and the body of the response.
pub fn post(address: SocketAddr, path: &str, body: &[u8]) -> (u16, Vec<u8>) {
    let (mut socket, mut response) = (TcpStream::connect(address).unwrap(), Vec::new());
    write!(socket, "POST {path} HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len())
        .unwrap();
    socket.write_all(body).and_then(|()| socket.read_to_end(&mut response)).unwrap();
    let head = response.windows(4).position(|it| it == b"\r\n\r\n").unwrap();
    (str::from_utf8(&response[9..12]).unwrap().parse().unwrap(), response.split_off(head + 4))
}

pub fn until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "it never came about");
        std::thread::sleep(Duration::from_millis(20));
    }
}
