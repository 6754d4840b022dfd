//! A node's link to its operator's anchor: the settings, and whether the anchor answers.

use crate::recovery::FirstAnchor;
use anyhow::{Context, anyhow, bail};
use gridsum_anchor::{About, Client, Key, Owner, Tcp, Topic};
use gridsum_ceremony::Address;
use gridsum_protocol::Hash;
use gridsum_protocol::keys::PublicKey;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

const PROBE_PERIOD: Duration = Duration::from_secs(1);
/// An anchor that takes longer than this holds up every receipt as if it were gone.
const PROBE_PATIENCE: Duration = Duration::from_secs(3);
/// Has no cells. It is for asking an anchor how it is.
const NOBODY: Owner = Owner { deployment: Hash([0; 32]), operator: PublicKey([0; 32]), slice: 0 };
const ADVICE: &str = "see \"The anchor\" in docs/operating.md";

/// The table `[anchor]`: either an address and a key, or `declined = true`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AnchorSettings {
    /// The host and the port of `gridsum anchor`, on another machine.
    pub address: Option<String>,
    /// The key that the anchor has a copy of.
    pub key_file: Option<PathBuf>,
    /// Whether the operator has chosen to run without an anchor, and so never to resume or clone the node's machine.
    pub declined: bool,
    /// For the lab, whose anchor may be the node's child. See [`Client::never_vouching`].
    #[serde(skip)]
    pub dies_with_node: bool,
}

impl AnchorSettings {
    /// Where a ceremony keeps them, for workers whose own settings have none. A spare that has the keys has these too.
    pub fn file_beside(operator_key: &Path) -> PathBuf {
        operator_key.with_file_name("anchor.toml")
    }

    /// Reads that file, if there is one.
    pub(crate) fn beside(operator_key: &Path) -> anyhow::Result<Option<Self>> {
        // The settings may name a link to the key.
        let file = Self::file_beside(&operator_key.canonicalize().unwrap_or_else(|_| operator_key.into()));
        if !file.exists() {
            return Ok(None);
        }
        let settings: Self = gridsum_http::load(Some(&file), "GRIDSUM_NODE_ANCHOR__")?;
        Ok(Some(Self {
            key_file: settings.key_file.map(|name| gridsum_os::files::folder_of(&file).join(name)),
            ..settings
        }))
    }
}

impl FirstAnchor {
    /// Calls the anchor that the key folder names, if it names one.
    pub async fn meet(operator_key: &Path) -> anyhow::Result<Option<Self>> {
        let Anchor::Linked(link) = Anchor::new(AnchorSettings::beside(operator_key)?.as_ref(), NOBODY)?
        else {
            return Ok(None);
        };
        let met = link.wait_for(Self::ask(&link.client)).await;
        met.map(Some).map_err(|why| anyhow!("at {}: {why}", link.address))
    }
}

/// What a node has for an anchor.
pub(crate) enum Anchor {
    Linked(Arc<AnchorLink>),
    Declined,
    /// The settings say nothing of one. The node runs as if it were declined, but raises an alert.
    Missing,
}

pub(crate) struct AnchorLink {
    pub client: Client,
    address: String,
    /// The last probe's outcome.
    found: Mutex<Option<Result<About, String>>>,
}

impl Anchor {
    /// Reads the key, but does not call the anchor.
    pub fn new(settings: Option<&AnchorSettings>, owner: Owner) -> anyhow::Result<Self> {
        let (address, key_file) = match settings {
            None => return Ok(Self::Missing),
            Some(AnchorSettings { address: None, declined: true, .. }) => return Ok(Self::Declined),
            Some(AnchorSettings {
                address: Some(address), key_file: Some(file), declined: false, ..
            }) => (address.clone(), file),
            Some(_) => bail!("[anchor] needs either `address` and `key_file`, or `declined = true`"),
        };
        Address::parse(&address).with_context(|| {
            format!(
                "`anchor.address` is {address:?}, and not a host and a port such as \"anchor.example:7600\""
            )
        })?;
        let key = Key::read(key_file).context("cannot use `anchor.key_file`")?;
        let client =
            Client::new(Arc::new(Tcp::new(address.clone(), key.clone())), key, owner, rand::random());
        let client =
            if settings.is_some_and(|it| it.dies_with_node) { client.never_vouching() } else { client };
        Ok(Self::Linked(AnchorLink::new(client, address)))
    }

    pub fn link(&self) -> Option<&Arc<AnchorLink>> {
        if let Self::Linked(link) = self { Some(link) } else { None }
    }

    pub fn client(&self) -> Option<Client> {
        self.link().map(|link| link.client.clone())
    }

    /// Runs for as long as the node serves, and logs each change.
    pub async fn watch(&self) {
        match self {
            Self::Linked(link) => link.watch().await,
            Self::Declined => {}
            Self::Missing => tracing::warn!(
                "this node has no anchor, so a resumed snapshot or a clone of it can vote twice. Give it one, or set \
                 `declined = true` under [anchor]; {ADVICE}"
            ),
        }
    }

    /// Calls the anchor that these settings name, if they name one, and writes nothing.
    pub async fn check(settings: Option<&AnchorSettings>) -> Option<anyhow::Result<()>> {
        let link = match Self::new(settings, NOBODY) {
            Ok(Self::Linked(link)) => link,
            Ok(none) => {
                none.watch().await;
                return None;
            }
            Err(error) => return Some(Err(error)),
        };
        Some(match link.probe().await {
            Ok(About { was_damaged: false, .. }) => Ok(()),
            Ok(_) => Err(anyhow!(
                "its store was damaged; check its disk, and remove cells.damaged from its folder"
            )),
            Err(why) => Err(anyhow!("at {}: {why}", link.address)),
        })
    }
}

impl AnchorLink {
    pub fn new(client: Client, address: String) -> Arc<Self> {
        Arc::new(Self { client, address, found: Mutex::default() })
    }

    /// Asks the anchor how it is.
    async fn probe(&self) -> Result<About, String> {
        self.wait_for(self.client.read(Topic::Calendars)).await.map(|read| read.about)
    }

    async fn wait_for<T>(&self, call: impl Future<Output = T>) -> Result<T, String> {
        tokio::time::timeout(PROBE_PATIENCE, call).await.map_err(|_| {
            self.client.trouble().unwrap_or(format!("it does not answer in {} s", PROBE_PATIENCE.as_secs()))
        })
    }

    /// Whether the last probe failed.
    pub fn is_unreachable(&self) -> bool {
        matches!(*self.found.lock(), Some(Err(_)))
    }

    /// Whether the anchor has set a damaged store aside.
    pub fn is_damaged(&self) -> bool {
        matches!(*self.found.lock(), Some(Ok(About { was_damaged: true, .. })))
    }

    async fn watch(&self) {
        loop {
            let (found, address) = (self.probe().await, &self.address);
            match (self.is_unreachable(), &found) {
                (false, Err(why)) => {
                    tracing::error!(
                        "nothing is saved or signed until the anchor at {address} answers: {why}; {ADVICE}"
                    )
                }
                (true, Ok(_)) => tracing::info!("the anchor at {address} answers again"),
                _ => {}
            }
            *self.found.lock() = Some(found);
            tokio::time::sleep(PROBE_PERIOD).await;
        }
    }
}
