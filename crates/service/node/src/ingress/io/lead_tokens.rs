//! Has a further worker take just the tokens that its lead takes, though its own copy of the settings may be old.
//!
//! The lead sends a *tag* for each token over their link. It is keyed with the operator's secret, so nobody can try guesses
//! against the copy that a worker keeps for its next start.

use crate::Config;
use crate::ingress::TokenLink;
use crate::server::config::{tokens_tag, upload_tokens};
use crate::storage::io::state_file::StateFile;
use gridsum_ceremony::KeyFolder;
use gridsum_http::{Client, QuotaServer, TokenHash, Tokens};
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::{Hash, wire};
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// How often the lead sends its list.
const PERIOD: Duration = Duration::from_secs(1);
/// In the data folder: the last list, after its checksum.
const FILE: &str = "lead-tokens";

pub(crate) struct LeadTokens {
    key: SigningKey,
    is_lead: bool,
    /// Those of this worker's own settings.
    own: RwLock<Vec<Hash>>,
    /// What the lead listed last. Until there is a list, the settings hold.
    listed: RwLock<Option<Vec<Hash>>>,
    file: PathBuf,
}

impl LeadTokens {
    pub fn new(config: &Config) -> anyhow::Result<Arc<Self>> {
        let (key, file) = (KeyFolder::around(&config.key_file).identity()?, config.data_dir.join(FILE));
        let own = Vec::from_iter(upload_tokens(&config.access.clients).map(|token| tag(&key, token)));
        let kept =
            std::fs::read(&file).ok().and_then(|it| wire::decode_versioned::<(Hash, Vec<Hash>)>(&it).ok());
        let listed = kept.filter(|(sum, tags)| *sum == checksum(&own, tags)).map(|(_, tags)| tags).into();
        Ok(Arc::new(Self { key, is_lead: config.worker == 0, own: own.into(), listed, file }))
    }

    /// Has a further worker's server go by the list.
    pub fn attach(self: &Arc<Self>, server: QuotaServer) -> QuotaServer {
        let this = self.clone();
        let ruling = move |token| Some(this.listed.read().as_ref()?.contains(&tag(&this.key, token)));
        if self.is_lead { server } else { server.with_ruling(Box::new(ruling)) }
    }

    /// Has the server take the clients of changed settings. The change holds for the lead's list too, until the lead speaks again.
    pub fn change(&self, server: &Tokens, clients: &BTreeMap<String, Client>) -> anyhow::Result<()> {
        server.replace(clients, tokens_tag(&self.key, clients))?;
        let new = Vec::from_iter(upload_tokens(clients).map(|token| tag(&self.key, token)));
        let old = std::mem::replace(&mut *self.own.write(), new.clone());
        if let Some(listed) = &mut *self.listed.write() {
            listed.retain(|tag| new.contains(tag) || !old.contains(tag));
            listed.extend(new.iter().filter(|tag| !old.contains(tag)));
        }
        Ok(())
    }

    /// Sends the list, or keeps it up to date. While the lead is silent, the last one holds.
    pub async fn run(&self, link: &TokenLink) -> ! {
        let mut heard = link.heard();
        loop {
            if self.is_lead {
                link.tell(&self.own.read());
                tokio::time::sleep(PERIOD).await;
            } else if heard.changed().await.is_ok() {
                let tags = heard.borrow().clone();
                self.take(tags).await;
            }
        }
    }

    async fn take(&self, tags: Vec<Hash>) {
        if self.listed.write().replace(tags.clone()).as_ref() == Some(&tags) {
            return;
        }
        let own = self.own.read().clone();
        if tags.len() != own.len() || tags.iter().any(|tag| !own.contains(tag)) {
            tracing::warn!("the first worker's tokens hold in place of this one's; copy its settings again");
        }
        let (file, bytes) = (self.file.clone(), wire::encode_versioned(&(checksum(&own, &tags), tags)));
        let write = move || StateFile(&file).replace(&bytes);
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
            tracing::warn!(%error, "cannot keep the first worker's list of tokens for the next start");
        }
    }
}

fn tag(key: &SigningKey, token: TokenHash) -> Hash {
    gridsum_crypto::hash("gridsum/1 upload token", &[&key.seed()[..], token.to_string().as_bytes()])
}

/// It covers the worker's own tokens, so that a kept list gives way to settings that have been changed since.
fn checksum(own: &[Hash], listed: &[Hash]) -> Hash {
    wire::digest("gridsum/1 list of upload tokens", &(own, listed))
}
