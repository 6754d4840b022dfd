//! A node's configuration file.

use anyhow::Context;
use gridsum_protocol::Slice;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

/// One worker's settings. Relative paths start at the folder of the file that holds them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The committee file.
    pub committee: PathBuf,
    /// The roster that the committee file names.
    pub roster: PathBuf,
    /// This operator's secrets.
    pub key_file: PathBuf,
    /// Where this worker keeps its data. Everything in it can be had again from peers or the key file.
    pub data_dir: PathBuf,
    /// Which of the operator's workers this is.
    #[serde(default)]
    pub worker: Slice,
    /// Where to listen for meters and readers.
    pub listen: SocketAddr,
    /// Where to listen for other workers.
    pub peer_listen: SocketAddr,
    /// How many threads check reports. By default, one for each core.
    pub threads: Option<NonZeroUsize>,
    /// Where to reach workers, if not at the address in the committee file: that address, then the one to use.
    #[serde(default)]
    pub peer_overrides: BTreeMap<String, String>,
    /// How long data is kept.
    #[serde(default)]
    pub retention: Retention,
}

impl Config {
    /// Reads a configuration file.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut config: Self =
            toml::from_str(&text).with_context(|| format!("cannot use {}", path.display()))?;
        let folder = path.parent().unwrap_or(Path::new("."));
        for file in [&mut config.committee, &mut config.roster, &mut config.key_file, &mut config.data_dir] {
            *file = folder.join(&*file);
        }
        Ok(config)
    }
}

/// How many of the newest published intervals keep each kind of data. Totals are kept for good.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    /// Reports, which an audit needs: about 700 bytes for each meter and interval.
    pub reports: u64,
    /// Inclusion lists, which answer meters that ask late: 40 bytes for each meter and interval.
    pub lists: u64,
}

impl Default for Retention {
    fn default() -> Self {
        Self { reports: 8, lists: 192 }
    }
}
