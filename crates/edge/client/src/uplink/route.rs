//! Which transports a server is reached by, and at which addresses, given its URL.

use crate::link::LinkError;
use gridsum_connect::url::split;
use gridsum_protocol::coap;

/// What carries a report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transport {
    /// CoAP over UDP, and HTTP to a gateway or an office that does not answer it.
    #[default]
    Auto,
    /// CoAP over UDP alone.
    Udp,
    /// HTTP alone, which only gateways and the office take.
    Http,
}

/// Where the server at this URL takes CoAP requests: on the same host, at the same port number.
pub fn coap_url(url: &str) -> Result<String, LinkError> {
    Ok(format!("coap://{}/{}", split(url)?.1, coap::PATH))
}

/// A server's address for each transport that may be used with it. At least one is present.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Endpoints {
    /// The address for datagrams, as `host:port`.
    pub udp: Option<String>,
    /// The base URL for HTTP, with no slash at its end.
    pub http: Option<String>,
}

impl Endpoints {
    pub fn new(url: &str, transport: Transport) -> Result<Self, LinkError> {
        let (is_coap, authority) = split(url)?;
        if is_coap && transport == Transport::Http {
            return Err(LinkError::Url(url.into()));
        }
        Ok(Self {
            udp: (transport != Transport::Http).then_some(authority),
            http: (transport != Transport::Udp && !is_coap).then(|| url.trim_end_matches('/').into()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_go_to_the_host_and_port_of_the_url() {
        let endpoints = |udp: Option<&str>, http: Option<&str>| Endpoints {
            udp: udp.map(Into::into),
            http: http.map(Into::into),
        };
        for (url, transport, expected) in [
            (
                "https://a.example/x/",
                Transport::Auto,
                endpoints(Some("a.example:443"), Some("https://a.example/x")),
            ),
            ("http://[::1]:7300", Transport::Udp, endpoints(Some("[::1]:7300"), None)),
            ("http://gw", Transport::Http, endpoints(None, Some("http://gw"))),
            ("coap://gw", Transport::Auto, endpoints(Some("gw:5683"), None)),
        ] {
            assert_eq!(Endpoints::new(url, transport).unwrap(), expected);
        }
        assert!(Endpoints::new("coap://gw", Transport::Http).is_err());
        assert!(
            ["gw:7300", "coaps://gw", ""].iter().all(|url| Endpoints::new(url, Transport::Auto).is_err())
        );
    }
}
