//! Following a committee from one epoch to the next, as a gateway does.
//!
//! Whoever holds retired keys can sign a handover too, and meters take a gateway's word. So it follows a handover as a
//! reader does: only when more of the outgoing operators serve it than can be lying.

use crate::access::{Access, AccessError};
use crate::operator_clients::{OperatorClients, TrustedUrl};
use crate::reader::body::Body;
use crate::reader::{Failure, Reader};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::CommitteeChain;
use parking_lot::Mutex;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// Ten operators with 64 workers each take under a quarter of this.
pub(crate) const HANDOVER_BYTES_MAX: usize = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(5);

/// Keeps a chain of committees up to date by asking the operators for handovers.
pub struct HandoverFollower {
    committee_chain: Mutex<Arc<CommitteeChain>>,
    reader: Reader,
    authorities_file: Option<PathBuf>,
}

impl HandoverFollower {
    /// Handovers are public, so it shows no token.
    pub fn new(committee_chain: CommitteeChain, access: &Access) -> Result<Self, AccessError> {
        let reader = Reader::new(committee_chain.trusted().clone(), &access.anonymous())?;
        Ok(Self { committee_chain: Mutex::new(Arc::new(committee_chain)), reader, authorities_file: None })
    }

    /// Has it read the operators' authorities from this file each time that it asks, since later cards may name others.
    pub fn with_authorities_file(self, authorities_file: Option<PathBuf>) -> Self {
        Self { authorities_file, ..self }
    }

    /// The committees that are known so far.
    pub fn committee_chain(&self) -> Arc<CommitteeChain> {
        self.committee_chain.lock().clone()
    }

    /// Extends the chain for as long as there is a next handover, and then asks for an announcement. Returns whether
    /// there is news.
    pub async fn refresh(&self) -> bool {
        let ca_pem = self.authorities_file.as_ref().and_then(|file| std::fs::read(file).ok());
        let trusted = self.committee_chain().trusted().clone();
        let anew =
            ca_pem.and_then(|pem| Reader::new(trusted, &Access { ca_pem: Some(pem), token: None }).ok());
        let reader = anew.as_ref().unwrap_or(&self.reader);
        let mut is_new = false;
        while let Ok(Ok(longer)) =
            tokio::time::timeout(TIMEOUT, reader.next(&self.committee_chain(), Proof::Handover)).await
        {
            let mut known = self.committee_chain.lock();
            if longer.newest().terms().epoch > known.newest().terms().epoch {
                (*known, is_new) = (Arc::new(longer), true);
            }
        }
        let chain = self.committee_chain();
        if chain.announced().is_none()
            && let Ok(Ok(announced)) =
                tokio::time::timeout(TIMEOUT, reader.next(&chain, Proof::Announcement)).await
        {
            let mut known = self.committee_chain.lock();
            if known.tip() == chain.tip() {
                (*known, is_new) = (Arc::new(announced), true);
            }
        }
        is_new
    }
}

pub(crate) fn operator_urls(committee: &Committee) -> Vec<TrustedUrl> {
    committee.terms().members.iter().filter_map(TrustedUrl::of).collect()
}

/// What can be asked for about the next epoch.
#[derive(Clone, Copy)]
pub(crate) enum Proof {
    Announcement,
    Handover,
}

impl Proof {
    /// Where a server with this URL has it.
    pub fn url(self, server: &str, epoch: u64) -> String {
        let suffix = match self {
            Self::Announcement => "/announcement",
            Self::Handover => "",
        };
        format!("{}/v1/epochs/{epoch}{suffix}", server.trim_end_matches('/'))
    }
}

/// The chain with that proof of the next epoch, as one server has it.
pub(crate) async fn fetch_proof(
    http: &OperatorClients,
    committee_chain: &CommitteeChain,
    proof: Proof,
    TrustedUrl { url, authority }: TrustedUrl,
) -> Result<CommitteeChain, Failure> {
    let epoch = u64::from(committee_chain.newest().terms().epoch) + 1;
    let request = http.trusting(authority)?.get(proof.url(&url, epoch));
    let long_poll = Duration::ZERO;
    let handover = Body::open(request, long_poll, HANDOVER_BYTES_MAX).await?.json().await?;
    let mut longer = committee_chain.clone();
    let added = match proof {
        Proof::Announcement => longer.announce(handover),
        Proof::Handover => longer.extend(handover),
    };
    added.map(|()| longer).map_err(Failure::wrong)
}
