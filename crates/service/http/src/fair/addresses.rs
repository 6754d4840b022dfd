//! How many connections each address has.

use crate::{Party, Refusal};
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

pub(crate) struct Addresses {
    /// Each of an address's connections holds a clone.
    presences: HashMap<Party, Arc<()>>,
    connections_max: usize,
}

impl Addresses {
    pub fn new(connections_max: usize) -> Self {
        Self { presences: HashMap::new(), connections_max }
    }

    /// The party of a new connection, and what the connection must hold while it is open.
    pub fn enter(&mut self, address: IpAddr) -> Result<(Party, Arc<()>), Refusal> {
        let party = Party { id: crate::listener::subscriber(address), is_known: false };
        let presence = self.presences.entry(party).or_default();
        if Arc::strong_count(presence) > self.connections_max {
            return Err(Refusal::Connections);
        }
        Ok((party, presence.clone()))
    }

    /// Forgets the addresses that have left.
    pub fn sweep(&mut self) {
        self.presences.retain(|_, presence| Arc::strong_count(presence) > 1);
    }
}
