//! The options of every command that sends reports to a committee.

use crate::files;
use gridsum_client::CourierConfig;
use gridsum_client::access::Access;
use gridsum_protocol::committee::Committee;
use std::path::PathBuf;
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Sending {
    /// The committee file. Readings are hidden and answers verified with its keys, so get it from a source that you trust
    #[arg(long, value_name = "FILE", env = "GRIDSUM_COMMITTEE")]
    committee: PathBuf,
    /// Trust these certificate authorities (PEM) for https, instead of the system's
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CA")]
    ca: Option<PathBuf>,
    /// The bearer token that each operator gave us, in lines like `3 = "token"`
    #[arg(long, value_name = "FILE", env = "GRIDSUM_TOKENS")]
    tokens: Option<PathBuf>,
}

impl Sending {
    pub fn load(&self) -> anyhow::Result<(Arc<Committee>, CourierConfig)> {
        let committee = files::read_committee(&self.committee)?;
        let access = Access { ca_pem: self.ca.as_deref().map(files::read_ca).transpose()?, token: None };
        let tokens = files::read_tokens(self.tokens.as_deref(), &committee)?;
        Ok((Arc::new(committee), CourierConfig { access, tokens, ..CourierConfig::default() }))
    }
}
