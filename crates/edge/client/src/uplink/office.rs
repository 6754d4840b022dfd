//! A link to the utility's office, for one request at a time or for a gateway's batches.

use super::route::{Endpoints, Transport};
use crate::Live;
use crate::access::{Access, bearer};
use crate::reader::body::Body;
use gridsum_connect::port::UdpPort;
use gridsum_protocol::billing::{Request, Response, batch};
use gridsum_protocol::{coap, datagram};
use reqwest::header::AUTHORIZATION;
use std::io;
use std::path::Path;
use std::time::Duration;
use tokio::time::timeout;

/// How long each copy of a datagram waits for its answer. CoAP's own timers start at 2 s, and double.
const TIMEOUTS_S: [u64; 3] = [2, 4, 8];

/// The office, or a gateway that relays to it. Nothing that it answers has been verified.
#[derive(Clone, Debug)]
pub struct OfficeLink {
    url: String,
    udp: Option<String>,
    token: Option<Live<String>>,
    http: Option<(Live<reqwest::Client>, String)>,
}

impl OfficeLink {
    /// Checks the URL. The token of `access` is the operators', so the link does not send it.
    pub fn new(url: &str, transport: Transport, access: &Access) -> Result<Self, String> {
        let Endpoints { udp, http } = Endpoints::new(url, transport).map_err(|error| error.to_string())?;
        let client = access.anonymous().client().map_err(|error| error.to_string())?;
        let client = client.build().map_err(|error| error.to_string())?;
        Ok(Self {
            url: url.into(),
            udp,
            token: None,
            http: http.map(|base| (client.into(), base + batch::PATH)),
        })
    }

    /// Shows this token with each request by HTTP. It must be one that the office gave.
    pub fn with_token(self, token: Live<String>) -> Result<Self, String> {
        bearer(&token.get()).map_err(|error| error.to_string())?;
        Ok(Self { token: Some(token), ..self })
    }

    /// Trusts the authorities that this file has from now on.
    pub fn with_ca_file(self, path: &Path) -> io::Result<Self> {
        let client = |path: &Path, _: Option<&_>| {
            let access = Access { ca_pem: Some(std::fs::read(path)?), token: None };
            access.client().map_err(io::Error::other)?.build().map_err(io::Error::other)
        };
        let http = self.http.map(|(_, url)| Live::follow(path, client).map(|client| (client, url)));
        Ok(Self { http: http.transpose()?, ..self })
    }

    /// The URL, as it was given to [`Self::new`].
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Sends one request, by datagram if it can. Once datagrams have failed, this link uses HTTP from then on.
    pub async fn ask(&mut self, request: &Request) -> Result<Response, String> {
        if let Some(authority) = &self.udp {
            match ask_by_datagram(authority, request).await {
                Err(_) if self.http.is_some() => self.udp = None,
                outcome => return outcome,
            }
        }
        Ok(self.post(std::slice::from_ref(request)).await?.remove(0))
    }

    /// Sends up to [`batch::REQUESTS_MAX`] requests in one HTTP call, and returns a response to each.
    pub async fn post(&self, requests: &[Request]) -> Result<Vec<Response>, String> {
        let (client, url) = self.http.as_ref().ok_or("it has no HTTP address")?;
        let token =
            self.token.as_ref().map(|it| bearer(&it.get())).transpose().map_err(|error| error.to_string())?;
        let headers = token.into_iter().map(|value| (AUTHORIZATION, value)).collect();
        let request = client.get().post(url).headers(headers).body(batch::encode(requests));
        let bytes_max = 5 + requests.iter().map(Request::response_bytes_max).sum::<usize>();
        let bytes = async { Body::open(request, Duration::ZERO, bytes_max).await?.all().await };
        let bytes = bytes.await.map_err(|failure| failure.to_string())?;
        batch::decode_responses(&bytes, requests.len()).map_err(|error| error.to_string())
    }
}

async fn ask_by_datagram(authority: &str, request: &Request) -> Result<Response, String> {
    let (mut port, token) = (UdpPort::open(authority.into()), rand::random::<[u8; 8]>());
    let datagram = coap::request(rand::random(), &token, datagram::Request::billing(request));
    for seconds in TIMEOUTS_S {
        port.send(datagram.clone());
        let answer = async {
            loop {
                let bytes =
                    port.receive().await.ok_or("its socket has closed")?.map_err(|e| e.to_string())?;
                match coap::read_response(&bytes) {
                    _ if coap::token(&bytes) != Some(&token) => {}
                    Some((_, datagram::Response::Billing(response))) => return Ok(response),
                    _ => return Err("it is neither an office nor a gateway to one".to_owned()),
                }
            }
        };
        if let Ok(outcome) = timeout(Duration::from_secs(seconds), answer).await {
            return outcome;
        }
    }
    Err("it does not answer datagrams".into())
}
