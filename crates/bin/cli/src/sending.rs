//! The options of every command that sends reports to a committee.

use crate::{Trust, read_ca, read_tokens};
use gridsum_client::UploaderConfig;
use gridsum_client::access::Access;
use gridsum_protocol::committee::Committee;
use std::path::PathBuf;
use std::sync::Arc;

/// The committee, and how to reach it.
#[derive(clap::Args)]
pub struct Sending {
    #[command(flatten)]
    trust: Trust,
    /// Trust these certificate authorities (PEM) for https, instead of the system's
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CA")]
    ca: Option<PathBuf>,
    /// The bearer token that each operator gave us, in lines like `3 = "token"`
    #[arg(long, value_name = "FILE", env = "GRIDSUM_TOKENS")]
    tokens: Option<PathBuf>,
}

impl Sending {
    /// Reads the files that the options name.
    pub fn load(&self) -> anyhow::Result<(Arc<Committee>, UploaderConfig)> {
        let committee = self.trust.committee()?;
        let access = Access { ca_pem: self.ca.as_deref().map(read_ca).transpose()?, token: None };
        let tokens = read_tokens(self.tokens.as_deref(), &committee)?;
        Ok((Arc::new(committee), UploaderConfig { access, tokens, ..UploaderConfig::default() }))
    }
}
