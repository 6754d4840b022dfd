//! The options of every command that sends reports to a committee.

use crate::{Trust, read_ca};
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
}

impl Sending {
    /// Reads the files that the options name.
    pub fn load(&self) -> anyhow::Result<(Arc<Committee>, Access)> {
        let access = Access { ca_pem: self.ca.as_deref().map(read_ca).transpose()?, token: None };
        Ok((Arc::new(self.trust.committee()?), access))
    }
}
