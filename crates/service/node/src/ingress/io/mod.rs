//! The real ways in: meters' datagrams over `udp`, and gateways' uploads over `http`.

pub(crate) mod http;
pub(crate) mod last_seconds;
pub(crate) mod lead_tokens;
pub(crate) mod udp;
