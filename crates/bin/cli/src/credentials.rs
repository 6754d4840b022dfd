//! The files with which a client and the operators know each other.

use anyhow::Context;
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::PublicKey;
use std::collections::BTreeMap;
use std::path::Path;

/// The certificate authorities to trust, in PEM.
pub fn read_ca(path: &Path) -> anyhow::Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read the CA file {path:?}"))
}

/// Each operator's token, if there is a file of them. Errors never quote it.
///
/// Numbers are those of the given committee. A token goes with the key, so a successor is never shown it.
pub fn read_tokens(
    path: Option<&Path>,
    committee: &Committee,
) -> anyhow::Result<BTreeMap<PublicKey, String>> {
    let Some(path) = path else { return Ok(BTreeMap::new()) };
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
