//! A node's configuration file.

use crate::AnchorSettings;
use crate::storage::retention::RetentionSettings;
use gridsum_ceremony::KeyFolder;
use gridsum_http::{Client, Limits, QuotaServer, Tls, TokenFile, TokenHash};
use gridsum_protocol::Slice;
use gridsum_protocol::keys::SigningKey;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

const ADMIN_PORT: u16 = 7390;

/// One worker's settings. Relative paths start at the folder of the file that holds them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Another file of settings. This worker has each of those that it does not give itself, but for its number, its
    /// data folder and its addresses.
    pub inherit: Option<PathBuf>,
    /// The committee file.
    pub committee: PathBuf,
    /// Whether to accept a committee that the lab made, whose keys protect nothing.
    #[serde(default)]
    pub allow_lab_keys: bool,
    /// The roster that the committee file names.
    pub roster: PathBuf,
    /// This operator's secrets.
    pub key_file: PathBuf,
    /// Where this worker keeps its data. Everything in it can be had again from peers or the key file.
    pub data_dir: PathBuf,
    /// The operator's register of meters, as a file or an https URL. The node signs by itself for rows that it confirms.
    pub register: Option<String>,
    /// Whether, having no register, to sign for rows on the utility's word alone, within the limits.
    #[serde(default)]
    pub take_utilitys_word: bool,
    /// The node signs for no row once this many have ever been enrolled. By default half as many again as the first
    /// roster has, or three million if that is more.
    pub roster_rows_max: Option<u64>,
    /// Which of the operator's workers this is.
    #[serde(default)]
    pub worker: Slice,
    /// Where to listen for meters, over UDP. The mirror listens for readers at the same address, over TCP.
    pub listen: SocketAddr,
    /// Where to listen for gateways and the utility. By default at `listen`'s address, 1000 above `peer_listen`'s port.
    pub upload_listen: Option<SocketAddr>,
    /// Where to listen for other workers.
    pub peer_listen: SocketAddr,
    /// Whether a proxy or a NAT leads from the card's addresses to these three, so that ports and scheme may differ.
    #[serde(default)]
    pub forwarded: bool,
    /// Where to serve metrics, without TLS or tokens. By default on loopback, at port 7390 plus `worker`.
    pub admin_listen: Option<SocketAddr>,
    /// How many threads check reports. By default, one for each core.
    pub threads: Option<NonZeroUsize>,
    /// Where to reach workers, if not at the address in the committee file: that address, then the one to use.
    #[serde(default)]
    pub peer_overrides: BTreeMap<String, String>,
    /// The operator's own CSV of spot prices, if calendars are made from them.
    pub spot_prices: Option<PathBuf>,
    /// The second machine that remembers what this worker has said. By default, the one in the key folder's `anchor.toml`.
    pub anchor: Option<AnchorSettings>,
    /// How long data is kept.
    #[serde(default)]
    pub retention: RetentionSettings,
    /// The certificate for `listen` and `upload_listen`. Without one, it speaks plain HTTP.
    pub tls: Option<Tls>,
    /// Who may upload and read.
    #[serde(default)]
    pub access: AccessSettings,
    /// How much any caller may take.
    #[serde(default)]
    pub limits: Limits,
    /// Where the node finds changes to its tokens.
    #[serde(skip)]
    pub token_file: Option<TokenFile>,
}

impl Config {
    /// Reads a configuration file under the environment: `GRIDSUM_NODE_LIMITS__IDLE_S` sets `limits.idle_s`.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let token_file =
            TokenFile::new(path, |path| Ok(gridsum_http::load_worker::<Self>(path)?.access.clients));
        let mut config = Self { token_file, ..gridsum_http::load_worker(path)? };
        let folder = path.parent().unwrap_or(Path::new("."));
        for file in [&mut config.committee, &mut config.roster, &mut config.key_file, &mut config.data_dir] {
            *file = folder.join(&*file);
        }
        for file in config
            .register
            .iter_mut()
            .filter(|register| !crate::membership::io::register_source::is_url(register))
        {
            *file = folder.join(&*file).to_string_lossy().into_owned();
        }
        config.spot_prices = config.spot_prices.map(|file| folder.join(file));
        for file in config.anchor.iter_mut().flat_map(|anchor| &mut anchor.key_file) {
            *file = folder.join(&*file);
        }
        if config.anchor.is_none() {
            config.anchor = AnchorSettings::beside(&config.key_file)?;
        }
        if let Some(tls) = &mut config.tls {
            tls.anchor(folder);
        }
        Ok(config)
    }

    /// Where the admin listener is, unless the default port was taken.
    pub(crate) fn admin_address(&self) -> SocketAddr {
        self.admin_listen.unwrap_or((Ipv4Addr::LOCALHOST, ADMIN_PORT.saturating_add(self.worker)).into())
    }

    /// Where uploads are taken.
    pub(crate) fn upload_address(&self) -> SocketAddr {
        let usual_port = gridsum_ceremony::usual_upload_port(self.peer_listen.port());
        self.upload_listen.unwrap_or((self.listen.ip(), usual_port).into())
    }

    /// Binds a server with the certificate, the tokens and the limits of the one for uploads.
    pub(crate) fn bind(&self, address: SocketAddr) -> anyhow::Result<QuotaServer> {
        let server = QuotaServer::bind(address, self.tls.clone(), &self.access.clients, self.limits)?;
        Ok(server.with_tokens_tag(self.tokens_tag()?))
    }

    pub(crate) fn tokens_tag(&self) -> anyhow::Result<String> {
        Ok(tokens_tag(&KeyFolder::around(&self.key_file).identity()?, &self.access.clients))
    }
}

/// The tokens that may upload.
pub(crate) fn upload_tokens(clients: &BTreeMap<String, Client>) -> impl Iterator<Item = TokenHash> {
    clients.values().filter(|client| client.may_upload).map(|client| client.token_sha256)
}

/// It is the same for those of an operator's workers that take uploads with the same tokens. It is keyed with the
/// operator's secret, so nobody else can try guesses of a token against it.
pub(crate) fn tokens_tag(key: &SigningKey, clients: &BTreeMap<String, Client>) -> String {
    let hashes =
        String::from_iter(BTreeSet::from_iter(upload_tokens(clients).map(|token| token.to_string())));
    gridsum_crypto::hash("gridsum/1 upload tokens", &[&key.seed()[..], hashes.as_bytes()]).to_string()
}

/// Who may upload to the node, and who may read from its mirror.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AccessSettings {
    /// Whether the mirror serves totals, lists and the status to those who have no token.
    pub anonymous_reads: bool,
    /// The holders of tokens, by name. Only they, and the utility, can upload.
    pub clients: BTreeMap<String, Client>,
}

impl Default for AccessSettings {
    fn default() -> Self {
        Self { anonymous_reads: true, clients: BTreeMap::new() }
    }
}
