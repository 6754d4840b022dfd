//! The files with which a client and the operators know each other.

use crate::Trust;
use anyhow::Context;
use gridsum_client::Live;
use gridsum_client::access::Access;
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::PublicKey;
use std::collections::BTreeMap;
use std::path::Path;

/// The certificate authorities to trust, in PEM.
pub fn read_ca(path: &Path) -> anyhow::Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read the CA file {path:?}"))
}

/// The same, as the file is from now on.
pub fn follow_ca(path: Option<&Path>) -> anyhow::Result<Live<Option<Vec<u8>>>> {
    let read = |path: &Path, _: Option<&_>| {
        let access = Access { ca_pem: Some(read_ca(path)?), token: None };
        access.authorities()?;
        Ok(access.ca_pem)
    };
    path.map_or(Ok(Live::default()), |path| Live::follow(path, read))
}

impl Trust {
    /// Each operator's token, as the file of them is from now on, if there is one. Errors never quote it.
    ///
    /// Numbers are those of the committee file, which is `committee` so far. A token goes with the key, so a successor is
    /// never shown it.
    ///
    /// If they are `needed`, one that a later version lacks stays, since that may be half written. A reader may be served
    /// without one, and not with one that is revoked.
    pub fn follow_tokens(
        &self,
        path: Option<&Path>,
        committee: &Committee,
        needed: bool,
    ) -> anyhow::Result<Live<Tokens>> {
        let Some(path) = path else { return Ok(Live::default()) };
        let (trust, first) = (self.clone(), committee.clone());
        Live::follow(path, move |path, old: Option<&Tokens>| {
            let present = old.filter(|_| trust.committee.is_file()).map(|_| trust.committee()).transpose()?;
            let new = read_tokens(path, present.as_ref().unwrap_or(&first))?;
            Ok(old.filter(|_| needed).cloned().into_iter().flatten().chain(new).collect())
        })
    }
}

type Tokens = BTreeMap<PublicKey, String>;

fn read_tokens(path: &Path, committee: &Committee) -> anyhow::Result<Tokens> {
    let form = "each line must be an operator's number or key, `=`, and its token in quotes";
    let member = |number| committee.member(Operator(number)).map(|member| member.key);
    let operator =
        |name: &str| name.parse().map_or_else(|_| hex::FromHex::from_hex(name).ok().map(PublicKey), member);
    let read = || -> anyhow::Result<_> {
        let table: BTreeMap<String, String> =
            toml::from_str(&std::fs::read_to_string(path)?).ok().context(form)?;
        table.into_iter().map(|(number, token)| Ok((operator(&number).context(form)?, token))).collect()
    };
    read().with_context(|| format!("cannot use the tokens in {path:?}"))
}
