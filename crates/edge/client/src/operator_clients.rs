//! HTTP clients for the operators. Each trusts only what one card names, so that no operator can pass for another.

use crate::access::{Access, AccessError};
use crate::reader::Failure;
use gridsum_protocol::Hash;
use gridsum_protocol::committee::{Member, authority_hash};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::PathBuf;

/// Only signed cards add a client. Over the years they could still be many, so beyond this all are made anew.
const CLIENTS_MAX: usize = 64;

/// A URL, and the authority that is trusted there. With none, the public ones are.
pub(crate) struct TrustedUrl {
    pub url: String,
    pub authority: Option<Hash>,
}

impl TrustedUrl {
    /// That of a member's first mirror.
    pub fn of(member: &Member) -> Option<Self> {
        Some(Self { url: member.workers.first()?.url.clone(), authority: member.authority })
    }
}

/// One client for each authority. They share no connection and no TLS session, even where two cards have one host.
#[derive(Debug)]
pub(crate) struct OperatorClients {
    access: Access,
    /// Where `access` has its authorities from.
    ca_file: Option<PathBuf>,
    keeps_connections: bool,
    clients: Mutex<BTreeMap<Option<Hash>, reqwest::Client>>,
}

impl OperatorClients {
    /// Checks the file of authorities and the token. Clients are made on first use.
    pub fn new(access: Access, keeps_connections: bool) -> Result<Self, AccessError> {
        access.authorities()?;
        access.authorization()?;
        Ok(Self { access, ca_file: None, keeps_connections, clients: Mutex::default() })
    }

    /// The same, but an authority that is not known is looked for in this file, until it is there.
    pub fn rereading(&self, ca_file: Option<PathBuf>) -> Self {
        Self { access: self.access.clone(), ca_file, clients: Mutex::default(), ..*self }
    }

    /// The client for an operator whose card names this authority.
    pub fn trusting(&self, authority: Option<Hash>) -> Result<reqwest::Client, Failure> {
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(&authority) {
            return Ok(client.clone());
        }
        let lacks_it = |access: &Access| {
            authority.is_some_and(|named| {
                !access.authorities().iter().flatten().any(|it| authority_hash(it) == named)
            })
        };
        let reread = self.ca_file.as_ref().filter(|_| lacks_it(&self.access));
        let reread = reread.map(|file| Access { ca_pem: std::fs::read(file).ok(), ..self.access.clone() });
        let builder = reread.as_ref().unwrap_or(&self.access).operator_client(authority);
        let builder = builder.map_err(|error| Failure::Unreachable(error.to_string()))?;
        let client =
            if self.keeps_connections { builder } else { builder.pool_max_idle_per_host(0) }.build()?;
        if clients.len() >= CLIENTS_MAX {
            clients.clear();
        }
        if !reread.as_ref().is_some_and(lacks_it) {
            clients.insert(authority, client.clone());
        }
        Ok(client)
    }
}
