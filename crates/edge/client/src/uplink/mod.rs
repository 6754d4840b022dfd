//! Carries a [`Device`]'s datagrams: over UDP, and as HTTP requests to a gateway or an office that UDP does not
//! reach. Operators are sent datagrams alone, since they take no HTTP from anyone who lacks a token.
//!
//! The device decides what is sent to whom and when, and verifies every answer. It never learns that HTTP was used,
//! since each HTTP response is turned into the datagram that the server would have sent. Sockets last only while the
//! device is busy and the server answers, so names are resolved anew for each interval, and during an outage.

mod http;
mod office;
mod query;
mod route;
mod server;
mod time_relay;

pub use gridsum_connect::probe;
pub use office::OfficeLink;
pub use route::{Transport, coap_url};
pub use time_relay::TimeRelay;

use crate::access::Access;
use crate::link::LinkError;
use futures::future::select_all;
use gridsum_meter::exchange::SharedLink;
use gridsum_meter::{Address, Device, Error, Meter, Network, Reception, Storage, Transmit};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::{Interval, UnixMs};
use route::Endpoints;
use server::{DeviceEvent, Server};
use std::collections::BTreeSet;
use std::time::Duration;

/// Where a gateway takes a parcel over HTTP.
pub const RELAY_PATH: &str = "/v1/relay";
/// Enough for ten operators with 64 workers each.
const HANDOVER_BYTES_MAX: usize = 256 << 10;
/// See [`Network::replaced_max`]. It also bounds what a fleet sends while its acks are slow.
const REPLACED_MAX: usize = 3;

/// The sockets and connections of one meter.
///
/// Call [`Self::drive`] at the device's timeout, after any call to its meter, and whenever [`Self::ready`] returns.
pub struct Uplink {
    settings: Settings,
    network: Network,
    /// The servers that have been sent something since the device was last idle.
    servers: Vec<Server>,
}

/// How a meter reaches the committee and the office.
#[derive(Clone)]
pub struct Settings {
    /// The URLs of gateways, in the order in which they are tried. A gateway with a `coap://` URL is never asked over
    /// HTTP.
    pub gateways: Vec<String>,
    /// Whether to send to the operators once the gateways have failed. It has no effect with [`Transport::Http`], since
    /// operators take only datagrams from meters.
    pub direct: bool,
    /// The URL of the utility's office, if statements may go straight to it.
    pub office: Option<String>,
    /// What carries the requests.
    pub transport: Transport,
    /// Whom to trust for TLS. A meter shows no token.
    pub access: Access,
    /// How long the device keeps trying to get a receipt for one report.
    pub patience: Duration,
}

impl Uplink {
    /// Checks the URLs. Nothing is opened yet.
    pub fn new(settings: Settings) -> Result<Self, LinkError> {
        let address = |url: &String| {
            Endpoints::new(url, settings.transport)?;
            Address::from_url(url).ok_or_else(|| LinkError::Url(url.clone()))
        };
        let network = Network {
            gateways: settings.gateways.iter().map(address).collect::<Result<_, _>>()?,
            direct: settings.direct && settings.transport != Transport::Http,
            office: settings.office.as_ref().map(address).transpose()?,
            link: None,
            patience_ms: settings.patience.as_millis() as u64,
            replaced_max: REPLACED_MAX,
            handover_bytes_max: HANDOVER_BYTES_MAX,
        };
        settings.access.tls()?;
        Ok(Self { settings, network, servers: Vec::new() })
    }

    /// Tells it of the link that the meter shares with others, if any. This must come before the [`Device`] is made.
    pub fn on_link(mut self, link: Option<SharedLink>) -> Self {
        self.network.link = link;
        self
    }

    /// The addresses and limits with which the [`Device`] must be made.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Hands the device everything that has been received, and then sends the datagrams that it has due. It must be
    /// called in a Tokio runtime. See [`Device::handle_datagram`] for the uptime.
    pub fn drive(
        &mut self,
        device: &mut Device<impl Storage>,
        now: impl Fn() -> UnixMs,
        uptime_ms: impl Fn() -> u64,
    ) -> Result<(), Error> {
        for index in 0..self.servers.len() {
            while let Some(event) = self.servers[index].poll_event(now()) {
                match event {
                    DeviceEvent::Datagram(datagram) => {
                        device.handle_datagram(now(), uptime_ms(), &datagram)?;
                    }
                    DeviceEvent::Answer(datagram) => {
                        if device.handle_datagram(now(), uptime_ms(), &datagram)? == Reception::Believed {
                            self.servers[index].answered(&datagram);
                        }
                    }
                    DeviceEvent::Unreachable => device.handle_unreachable(&self.servers[index].address),
                    DeviceEvent::NoRelay => device.pass_over_relay(&self.servers[index].address),
                }
            }
        }
        while let Some(Transmit { to, datagram }) = device.poll_transmit(now())? {
            let patience_ms = self.network.patience_ms;
            match self.server(to, device.meter()) {
                Ok(server) => server.send(now(), datagram, device, patience_ms),
                Err(unusable) => device.handle_unreachable(&unusable),
            }
        }
        self.servers.iter_mut().for_each(|server| server.fall_back(&self.settings.access));
        Ok(())
    }

    /// Waits until something has been received, after which [`Self::drive`] must be called. It is cancel-safe.
    pub async fn ready(&mut self) {
        if self.servers.is_empty() {
            return std::future::pending().await;
        }
        select_all(self.servers.iter_mut().map(|server| Box::pin(server.ready()))).await;
    }

    /// Forgets the queries about an interval's report, once the device has finished with it. Returns its [`Self::troubles`].
    pub fn end_report(&mut self, interval: Interval) -> Vec<String> {
        let troubles = self.troubles(interval);
        self.servers.iter_mut().for_each(|server| server.end_report(interval));
        troubles
    }

    /// A line for each thing that has gone wrong with an interval's report, with the names of the servers that it concerns.
    pub fn troubles(&mut self, interval: Interval) -> Vec<String> {
        let mut reasons: Vec<(String, String)> = Vec::new();
        self.servers.sort_by(|one, other| one.name.cmp(&other.name));
        for server in &self.servers {
            let last = server.troubles().filter(|(about, _)| *about == interval).last();
            let Some((_, trouble)) = last.filter(|(_, trouble)| !trouble.is_empty()) else { continue };
            match reasons.iter_mut().find(|(_, other)| *other == trouble) {
                Some((names, _)) => *names = format!("{names}, {}", server.name),
                None => reasons.push((server.name.clone(), trouble.into())),
            }
        }
        reasons.into_iter().map(|(names, trouble)| format!("{names}: {trouble}")).collect()
    }

    /// The intervals of the open reports on which this notice is some server's last word. Nothing vouches for it.
    pub fn last_told(&self, notice: Notice) -> BTreeSet<Interval> {
        // A gateway's refusal by HTTP is only text.
        let (troubles, text) = (self.servers.iter().flat_map(Server::troubles), notice.to_string());
        troubles.filter(|(_, trouble)| trouble.contains(&text)).map(|(interval, _)| interval).collect()
    }

    /// Closes every socket and connection.
    pub fn close(&mut self) {
        self.servers.clear();
    }

    /// Finds the open server with this address, or opens it. Fails with the address if no known URL has it, or if the
    /// transport cannot use that URL.
    fn server(&mut self, address: Address, meter: &Meter<impl Storage>) -> Result<&mut Server, Address> {
        if let Some(index) = self.servers.iter().position(|server| server.address == address) {
            return Ok(&mut self.servers[index]);
        }
        let Settings { gateways, office, transport, .. } = &self.settings;
        let gateways = gateways.iter().map(|url| (url, format!("gateway {url}"), *transport));
        let office = office.iter().map(|url| (url, "the office".into(), *transport));
        let committees = [meter.newest(), meter.previous()].into_iter().chain(meter.announced());
        let members = committees.flat_map(|it| it.threshold().operators().zip(&it.terms().members));
        let workers = members.flat_map(|(operator, member)| {
            member
                .workers
                .iter()
                .map(move |worker| (&worker.url, format!("operator {operator}"), Transport::Udp))
        });
        // One card's unusable URL must not hide another's with the same address.
        let found = (gateways.chain(office).chain(workers))
            .filter(|(url, ..)| Address::from_url(url).as_ref() == Some(&address))
            .find_map(|(url, name, transport)| Some((Endpoints::new(url, transport).ok()?, name)));
        let Some((endpoints, name)) = found else { return Err(address) };
        let index = self.servers.len();
        self.servers.push(Server::open(address, name, endpoints));
        Ok(&mut self.servers[index])
    }
}
