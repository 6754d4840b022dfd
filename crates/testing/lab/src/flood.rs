//! Hostile clients, to see that a committee's ingress holds. They refuse to send anywhere but to this machine.

mod datagrams;

pub use datagrams::{DatagramFlood, Exchange, Fake};

use crate::keys::Keys;
use anyhow::{Context, Result};
use bytes::Bytes;
use gridsum_client::now_ms;
use gridsum_crypto::schnorr::SigningKey;
use gridsum_fixtures::{blank, signed_by};
use gridsum_meter::{Dealer, Recipient};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::rehearsal::LAB_TOKEN;
use gridsum_protocol::report::{Header, Report};
use gridsum_protocol::roster::Class;
use gridsum_protocol::ticket::{Ticket, TicketKey};
use gridsum_protocol::upload::{UPLOAD_BYTES_MAX, UPLOAD_REPORTS_MAX, Upload};
use gridsum_protocol::{MeterId, Operator, OperatorSet};
use rand::seq::IndexedRandom;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout_at};

/// Not the honest fleet's address, as a real attacker's would not be.
const SOURCE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// What is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Junk {
    /// Ever new reports, all signed and ticketed by one meter, and none valid.
    Signed,
    /// Reports in every meter's name, with guessed tickets.
    Forged,
    /// Uploads of noise and of empty reports, and bytes that are not HTTP.
    Garbage,
    /// Requests that never end: in the headers, early in the body, or one byte short of the largest upload.
    Slow,
}

/// One gateway that attacks over HTTP, with the lab's token. Each request has a connection of its own.
pub struct Flood {
    committee: Arc<Committee>,
    junk: Junk,
    meters: Vec<(MeterId, Class)>,
    /// A real report of the first meter's, and that meter's keys.
    model: (Report, SigningKey, Box<[TicketKey]>),
}

/// What a flood got through.
#[derive(Clone, Copy, Debug, Default)]
pub struct Volume {
    /// Requests begun.
    pub requests: u64,
    /// Bytes written.
    pub bytes: u64,
}

impl Flood {
    /// Prepares to misuse these meters' names, and the first one's key.
    pub fn new(
        committee: Arc<Committee>,
        keys: Keys,
        meters: Vec<(MeterId, Class)>,
        junk: Junk,
    ) -> Result<Self> {
        let &(meter, class) = meters.first().context("there are no meters")?;
        let key = SigningKey::from_seed(keys.meter(meter).as_bytes());
        let dealer = Dealer::new(meter, class, keys.meter(meter), &Recipient::new(committee.terms())?);
        Ok(Self { model: (dealer.report(0, 0)?, key, dealer.ticket_keys().into()), committee, junk, meters })
    }

    /// Keeps this many requests under way at each victim's first worker, for this long.
    pub async fn run(self, victims: OperatorSet, connections: usize, duration: Duration) -> Result<Volume> {
        let addresses: Vec<_> =
            victims.iter().map(|victim| Ok((victim, self.address(victim)?))).collect::<Result<_>>()?;
        let (flood, end, mut senders) = (Arc::new(self), Instant::now() + duration, JoinSet::new());
        for target in addresses.into_iter().flat_map(|target| vec![target; connections]) {
            let flood = flood.clone();
            senders.spawn(async move {
                let mut volume = Volume::default();
                let _ = timeout_at(end, flood.pester(target, &mut volume)).await;
                volume
            });
        }
        let sum =
            |a: Volume, b: Volume| Volume { requests: a.requests + b.requests, bytes: a.bytes + b.bytes };
        Ok(senders.join_all().await.into_iter().fold(Volume::default(), sum))
    }

    fn address(&self, victim: Operator) -> Result<SocketAddr> {
        let url = &self
            .committee
            .worker(victim, 0)
            .with_context(|| format!("there is no operator {victim}"))?
            .upload_url;
        let address = url.strip_prefix("http://").and_then(|address| address.parse::<SocketAddr>().ok());
        address
            .filter(|address| address.ip().is_loopback())
            .with_context(|| format!("{url} is not http:// on loopback"))
    }

    async fn pester(self: Arc<Self>, target: (Operator, SocketAddr), volume: &mut Volume) {
        loop {
            if self.request(target, volume).await.is_err() {
                sleep(Duration::from_millis(20)).await;
            }
        }
    }

    /// Waits only for the first byte of the response, by when the node has taken the upload.
    async fn request(
        self: &Arc<Self>,
        (victim, address): (Operator, SocketAddr),
        volume: &mut Volume,
    ) -> Result<()> {
        let flood = self.clone();
        let bytes = spawn_blocking(move || flood.compose(victim)).await??;
        let mut stream = connect(address).await?;
        volume.requests += 1;
        for piece in bytes.chunks(1 << 16) {
            stream.write_all(piece).await?;
            volume.bytes += piece.len() as u64;
        }
        stream.read_u8().await?;
        Ok(())
    }

    fn compose(&self, victim: Operator) -> Result<Vec<u8>> {
        let now = now_ms();
        let interval = self.committee.schedule().last_opened(now).unwrap_or(0);
        let upload = |reports: Vec<Bytes>| {
            Upload::encode(
                interval,
                false,
                reports.iter().map(|report| (&report[..], Ticket(rand::random()))),
            )
        };
        let (model, key, ticket_keys) = &self.model;
        let header = Header { interval, ..*model.header() };
        let blank = |header| Bytes::from(blank(&header, &rand::random(), self.committee.threshold()));
        let noise = |length| Bytes::from_iter(rand::random_iter().take(length));
        Ok(match (self.junk, rand::random_range(0..3)) {
            (Junk::Signed, _) => {
                let sign = |_| signed_by(&Report::decode(blank(header))?, key, &self.committee.keyset());
                let reports: Vec<_> = (0..256).map(sign).collect::<Result<_, _>>()?;
                let ticket = |report: &Report| ticket_keys[victim.index()].ticket(&report.id(), 0);
                post(&Upload::encode(interval, false, reports.iter().map(|it| (&it.bytes()[..], ticket(it)))))
            }
            (Junk::Forged, size) => {
                let forge = |&(meter, class): &(MeterId, Class)| blank(Header { meter, class, ..header });
                let victims = (0..[30, 60, 1000][size]).filter_map(|_| self.meters.choose(&mut rand::rng()));
                post(&upload(victims.map(forge).collect()))
            }
            (Junk::Garbage, 0) => post(&upload(vec![Bytes::new(); UPLOAD_REPORTS_MAX])),
            (Junk::Garbage, 1) => post(&upload(vec![noise(700); UPLOAD_REPORTS_MAX])),
            (Junk::Garbage, _) => noise(2000).into(),
            (Junk::Slow, cut) => {
                let mut request = post(&vec![0; UPLOAD_BYTES_MAX]);
                request.truncate([20, 240, request.len() - 1][cut]);
                request.shrink_to_fit();
                request
            }
        })
    }
}

pub(crate) fn post(body: &[u8]) -> Vec<u8> {
    let head = format!(
        "POST /v1/reports HTTP/1.1\r\nhost: flood\r\nauthorization: Bearer {LAB_TOKEN}\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    [head.as_bytes(), body].concat()
}

async fn connect(address: SocketAddr) -> std::io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    // Only Linux has the whole of 127/8 on its loopback.
    let _ = socket.bind((SOURCE, 0).into());
    socket.connect(address).await
}
