//! The options of every command that sends reports to a committee.

use crate::remote;
use anyhow::Context;
use gridsum_client::CourierConfig;
use gridsum_client::access::Access;
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Committee;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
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
        let committee = remote::read_committee(&self.committee)?;
        let access = Access { ca_pem: self.ca.as_deref().map(remote::read_ca).transpose()?, token: None };
        let tokens = |path| {
            read_tokens(path, &committee).with_context(|| format!("cannot use the tokens in {path:?}"))
        };
        let tokens = self.tokens.as_deref().map(tokens).transpose()?.unwrap_or_default();
        Ok((Arc::new(committee), CourierConfig { access, tokens, ..CourierConfig::default() }))
    }
}

/// Errors never quote the file.
fn read_tokens(path: &Path, committee: &Committee) -> anyhow::Result<BTreeMap<Operator, String>> {
    let form = "each line must be an operator's number, `=`, and its token in quotes";
    let table: BTreeMap<String, String> =
        toml::from_str(&std::fs::read_to_string(path)?).ok().context(form)?;
    let operator = |number: &str| number.parse().ok().map(Operator).filter(|&o| committee.threshold().has(o));
    table.into_iter().map(|(number, token)| Ok((operator(&number).context(form)?, token))).collect()
}
