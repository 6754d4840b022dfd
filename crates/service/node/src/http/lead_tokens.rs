//! Has a further worker take every token that its lead takes, though its own copy of the settings may be old.
//!
//! The lead lists a *tag* for each token, which is keyed with the operator's secret. So even without TLS nobody else can
//! invent a token for the list, or try guesses against it. Nothing is stored: a worker learns the list anew at each start.

use crate::Config;
use crate::node::Node;
use gridsum_ceremony::KeyFolder;
use gridsum_http::{QuotaServer, TokenHash};
use gridsum_protocol::keys::SigningKey;
use parking_lot::RwLock;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// How often the lead is asked.
const PERIOD: Duration = Duration::from_secs(2);

pub(super) struct LeadTokens {
    key: SigningKey,
    /// What the lead listed last.
    tags: RwLock<BTreeSet<String>>,
}

impl LeadTokens {
    pub fn new(config: &Config) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self { key: KeyFolder::around(&config.key_file).identity()?, tags: RwLock::default() }))
    }

    /// Has a lead's server list its tokens, and any other's take those.
    pub fn attach(self: &Arc<Self>, server: QuotaServer, config: &Config) -> QuotaServer {
        if config.worker == 0 {
            let list = config.upload_tokens().map(|token| self.tag(token) + "\n").collect();
            return server.with_private_health(TokenHash::of(self.password().as_bytes()), list);
        }
        let lead = self.clone();
        server.with_guests(Box::new(move |token| lead.tags.read().contains(&lead.tag(TokenHash::of(token)))))
    }

    /// Keeps the list up to date. While the lead does not answer, the last one holds.
    pub async fn follow(&self, node: &Node) -> ! {
        loop {
            if let Some(card) = node.card()
                && let Some(list) = node.endpoint.ask_lead(&card, self.password()).await
            {
                *self.tags.write() = list.lines().map(str::to_owned).collect();
            }
            tokio::time::sleep(PERIOD).await;
        }
    }

    fn tag(&self, token: TokenHash) -> String {
        gridsum_crypto::hash("gridsum/1 upload token", &[&self.key.seed()[..], token.to_string().as_bytes()])
            .to_string()
    }

    /// What a worker shows to be given the list.
    fn password(&self) -> String {
        gridsum_crypto::hash("gridsum/1 list of upload tokens", &[&self.key.seed()[..]]).to_string()
    }
}
