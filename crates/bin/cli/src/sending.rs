//! The options of every command that sends reports to a committee.

use crate::{Trust, read_ca};
use gridsum_client::access::Access;
use gridsum_protocol::committee::Committee;
use std::path::PathBuf;
use std::sync::Arc;

/// The committee, and how to reach it.
#[derive(clap::Args)]
pub struct Sending {
    /// Which committee.
    #[command(flatten)]
    pub trust: Trust,
    #[command(flatten)]
    utility_ca: UtilityCa,
}

impl Sending {
    /// The file of the utility's authorities, unless there is none or it can be read only once.
    pub fn utility_ca_file(&self) -> Option<&std::path::Path> {
        self.utility_ca.utility_ca.as_deref().filter(|path| path.is_file())
    }

    /// Reads the files that the options name. The access is for the utility's servers.
    pub fn load(&self) -> anyhow::Result<(Arc<Committee>, Access)> {
        Ok((Arc::new(self.trust.committee()?), self.utility_ca.access()?))
    }
}

/// Whom to trust at the utility's servers. It is not the operators' file, since any of them may have written in that.
#[derive(clap::Args)]
pub struct UtilityCa {
    /// Trust these certificate authorities (PEM) for gateways and the office, instead of the system's. Give no operator's
    #[arg(long, value_name = "FILE", env = "GRIDSUM_UTILITY_CA")]
    utility_ca: Option<PathBuf>,
}

impl UtilityCa {
    /// Reads the file, if there is one.
    pub fn access(&self) -> anyhow::Result<Access> {
        Ok(Access { ca_pem: self.utility_ca.as_deref().map(read_ca).transpose()?, token: None })
    }
}
