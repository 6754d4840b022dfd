//! A mirror's settings.

use gridsum_http::{Access, Limits, Settings, Tls, TokenFile};
use serde::Deserialize;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// The part of a node's settings that its mirror uses.
///
/// The two read one file, so that a certificate or a token is set once. The node is the one to refuse an unknown name.
#[derive(Clone, Debug, Deserialize)]
pub struct Config {
    /// The node's data folder. Only the public folder in it is read.
    pub data_dir: PathBuf,
    /// Where to listen for readers, over TCP.
    pub listen: SocketAddr,
    /// The certificate. Without one, it speaks plain HTTP.
    pub tls: Option<Tls>,
    /// Who may read.
    #[serde(default)]
    pub access: Access,
    /// How much any reader may take.
    #[serde(default)]
    pub limits: Limits,
    /// Where it finds changes to its tokens.
    #[serde(skip)]
    pub token_file: Option<TokenFile>,
}

impl Config {
    /// Reads a node's settings, under the same variables of the environment as the node does.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let token_file =
            TokenFile::new(path, |path| Ok(gridsum_http::load_worker::<Self>(path)?.access.clients));
        let mut config = Self { token_file, ..gridsum_http::load_worker(path)? };
        let folder = path.parent().unwrap_or(Path::new("."));
        config.data_dir = folder.join(&config.data_dir);
        config.tls.iter_mut().for_each(|tls| tls.anchor(folder));
        Ok(config)
    }

    pub(crate) fn server_settings(&self) -> Settings {
        let Self { tls, access, limits, token_file, .. } = self.clone();
        Settings { tls, access, limits, token_file }
    }
}
