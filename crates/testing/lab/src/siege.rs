//! Readers who never stop asking and never take their answers, from many addresses. They refuse to send anywhere
//! but to this machine, and need Linux, whose loopback has all of 127.0.0.0/8.

use crate::scenario::Scenario;
use anyhow::{Result, ensure};
use gridsum_protocol::Interval;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::ticket::Ticket;
use gridsum_protocol::upload::Upload;
use rand::seq::IndexedRandom;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Each connection sends one volley in this time, which keeps the besiegers' own use of the machine small.
const PERIOD: Duration = Duration::from_secs(1);
const VOLLEY_REQUESTS: u32 = 16;
/// After this many volleys a connection is replaced, unless the node has closed it first.
const VOLLEYS_MAX: usize = 60;

/// Whom to ask, and for what.
pub struct Siege {
    victims: Vec<Option<SocketAddr>>,
    /// Each request draws one of these, and each upload one of the intervals.
    paths: Vec<String>,
    past: Vec<Interval>,
    tally: Arc<Tally>,
}

/// What a siege got through.
#[derive(Debug, Default)]
pub struct Tally {
    /// Connections opened.
    pub connections: AtomicU64,
    /// Requests sent.
    pub requests: AtomicU64,
    /// Bytes of responses taken.
    pub bytes_taken: AtomicU64,
}

/// Each address keeps to one.
#[derive(Clone, Copy, PartialEq)]
enum Tactic {
    /// Gives HTTP/2 no window for any body.
    ClosedWindow,
    /// Gives it a huge window, and never reads the socket.
    DeafSocket,
    /// Takes 64 KiB for each volley.
    Trickle,
    /// Takes the first 16 KiB of every response, and no more.
    Nibble,
    /// Sends requests over HTTP/1.1, and never reads.
    Pipeline,
    /// Sends uploads about past intervals, and gives no window for their answers.
    PastUploads,
}

impl Siege {
    /// Asks for all that can be read about a scenario, at every worker's mirror and at its port for uploads.
    pub fn of_every_route(committee: &Committee, scenario: &Scenario) -> Self {
        let (roster, past) = (committee.terms().first_roster, Vec::from_iter(0..scenario.script.intervals));
        let meter = scenario.meters.first().map_or(0, |meter| meter.id);
        let district = scenario.districts.first().map_or("", String::as_str);
        let general = [
            "/",
            "/vendor/charts.js",
            "/openapi.json",
            "/readyz",
            "/v1/status",
            "/v1/committee",
            "/v1/evidence",
            "/v1/events",
            "/v1/adoptions/0",
            "/v1/epochs/1",
            "/v1/totals?last=100",
            "/v1/totals.csv?last=100",
            "/v1/totals.xml?last=100",
            "/v1/signed-totals?last=100",
            "/v1/intervals/1000000?wait_ms=30000",
        ];
        let mut paths: Vec<_> = general.map(String::from).into();
        paths.push(format!("/v1/rosters/{roster}"));
        let (page, proof) = (format!("/list?district={district}"), format!("/meters/{meter}"));
        for interval in &past {
            let parts = ["", "/total", "/entries", "/stubs", &page, &proof];
            paths.extend(parts.map(|part| format!("/v1/intervals/{interval}{part}")));
        }
        let workers = committee.terms().members.iter().flat_map(|member| &member.workers);
        let victims = workers
            .flat_map(|worker| [&worker.url, &worker.upload_url])
            .map(|url| url.strip_prefix("http://")?.parse().ok())
            .collect();
        Self { victims, paths, past, tally: Arc::default() }
    }

    /// Asks only at these ports of this machine.
    pub fn only_at(self, ports: &[u16]) -> Self {
        Self { victims: ports.iter().map(|&port| Some((Ipv4Addr::LOCALHOST, port).into())).collect(), ..self }
    }

    /// What it has got through so far. The figures go on rising while it runs.
    pub fn tally(&self) -> Arc<Tally> {
        self.tally.clone()
    }

    /// Keeps one connection from each of these many addresses to each victim, for this long.
    pub async fn run(self, addresses: u16, duration: Duration) -> Result<Arc<Tally>> {
        let victims: Vec<_> =
            self.victims.iter().flatten().copied().filter(|it| it.ip().is_loopback()).collect();
        ensure!(victims.len() == self.victims.len(), "every worker must be at http:// on loopback");
        let (tally, siege, mut besiegers) = (self.tally(), Arc::new(self), JoinSet::new());
        for (&victim, number) in victims.iter().flat_map(|victim| (0..addresses).map(move |n| (victim, n))) {
            let (siege, tally) = (siege.clone(), tally.clone());
            besiegers.spawn(async move {
                sleep(PERIOD.mul_f64(rand::random())).await;
                loop {
                    let _ = siege.press(victim, number, &tally).await;
                    sleep(PERIOD).await;
                }
            });
        }
        sleep(duration).await;
        besiegers.shutdown().await;
        Ok(tally)
    }

    async fn press(&self, victim: SocketAddr, number: u16, tally: &Tally) -> io::Result<()> {
        use Tactic::*;
        let tactics = [ClosedWindow, DeafSocket, Trickle, Nibble, Pipeline, PastUploads];
        let tactic = tactics[usize::from(number) % tactics.len()];
        let mut socket = connect(victim, number).await?;
        tally.connections.fetch_add(1, Relaxed);
        let (mut wire, mut taken) = (Http2::default(), vec![0; 64 << 10]);
        match tactic {
            Pipeline => {}
            ClosedWindow | PastUploads => socket.write_all(&Http2::greeting(0)).await?,
            Nibble => socket.write_all(&Http2::greeting(16 << 10)).await?,
            DeafSocket | Trickle => socket.write_all(&Http2::greeting(1 << 30)).await?,
        }
        for _ in 0..VOLLEYS_MAX {
            let volley: Vec<_> = (0..VOLLEY_REQUESTS).flat_map(|_| self.request(tactic, &mut wire)).collect();
            socket.write_all(&volley).await?;
            tally.requests.fetch_add(VOLLEY_REQUESTS.into(), Relaxed);
            sleep(PERIOD).await;
            let reads = match tactic {
                DeafSocket | Pipeline => 0,
                Trickle => 1,
                ClosedWindow | Nibble | PastUploads => 16,
            };
            for _ in 0..reads {
                let Ok(read) = timeout(Duration::ZERO, socket.read(&mut taken)).await else { break };
                tally.bytes_taken.fetch_add(read? as u64, Relaxed);
            }
        }
        Ok(())
    }

    fn request(&self, tactic: Tactic, wire: &mut Http2) -> Vec<u8> {
        let path = self.paths.choose(&mut rand::rng()).map_or("/", String::as_str);
        match (tactic, self.past.choose(&mut rand::rng())) {
            (Tactic::Pipeline, _) => format!("GET {path} HTTP/1.1\r\nhost: siege\r\n\r\n").into(),
            (Tactic::PastUploads, Some(&interval)) => {
                let empty = [(&[][..], Ticket([0; 8]))];
                wire.post("/v1/reports", &Upload::encode(interval, false, empty.into_iter()))
            }
            _ => wire.get(path),
        }
    }
}

impl std::fmt::Display for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [connections, requests, bytes] =
            [&self.connections, &self.requests, &self.bytes_taken].map(|count| count.load(Relaxed));
        write!(f, "Sent {requests} requests on {connections} connections, and took {} MB.", bytes / 1_000_000)
    }
}

/// Connects from the besieger with this number. Its small buffer keeps the machine's own memory out of the fight.
pub async fn connect(victim: SocketAddr, number: u16) -> io::Result<TcpStream> {
    let (socket, [high, low]) = (TcpSocket::new_v4()?, number.to_be_bytes());
    socket.set_recv_buffer_size(32 << 10)?;
    socket.bind((Ipv4Addr::new(127, 1, high, low), 0).into())?;
    socket.connect(victim).await
}

/// The client's half of HTTP/2 (RFC 9113), without the good manners of a library.
#[derive(Default)]
pub struct Http2 {
    streams: u32,
    /// The encoded header that shows a token, if it has one.
    authorization: Vec<u8>,
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;

impl Http2 {
    /// One that shows this token, which must be shorter than 120 bytes, with each POST.
    pub fn with_token(token: &str) -> Self {
        let value = format!("Bearer {token}");
        // The name is entry 23 of HPACK's static table.
        Self { streams: 0, authorization: [&[0x0f, 0x08, value.len() as u8], value.as_bytes()].concat() }
    }

    /// Opens a connection on which each response may send this many bytes of its body.
    pub fn greeting(window: u32) -> Vec<u8> {
        let settings = frame(SETTINGS, 0, 0, &[&[0, 4][..], &window.to_be_bytes()].concat());
        let widen = frame(WINDOW_UPDATE, 0, 0, &(1u32 << 30).to_be_bytes());
        [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &settings, &frame(SETTINGS, ACK, 0, &[]), &widen].concat()
    }

    /// A GET on a new stream. The path must be shorter than 127 bytes.
    pub fn get(&mut self, path: &str) -> Vec<u8> {
        frame(HEADERS, END_HEADERS | END_STREAM, self.next_stream(), &headers(0x82, path))
    }

    /// A POST of at most 16 KiB on a new stream.
    pub fn post(&mut self, path: &str, body: &[u8]) -> Vec<u8> {
        let stream = self.next_stream();
        let headers = [&headers(0x83, path)[..], &self.authorization].concat();
        [frame(HEADERS, END_HEADERS, stream, &headers), frame(DATA, END_STREAM, stream, body)].concat()
    }

    fn next_stream(&mut self) -> u32 {
        self.streams += 1;
        2 * self.streams - 1
    }
}

/// `method` is an index into HPACK's static table, as are the scheme and the names of the path and the authority.
fn headers(method: u8, path: &str) -> Vec<u8> {
    [&[method, 0x86, 0x04, path.len() as u8], path.as_bytes(), b"\x01\x01x"].concat()
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}
