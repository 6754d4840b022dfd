//! The files that several commands read or write.

use anyhow::Context;
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::PublicKey;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

pub fn read_committee(path: &Path) -> anyhow::Result<Committee> {
    let read = || anyhow::Ok(Committee::from_toml(&std::fs::read_to_string(path)?)?);
    read().with_context(|| format!("cannot use the committee file {}", path.display()))
}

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

/// Writes a file that must not exist yet.
pub fn create(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let file = File::options().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot create {}", path.display()))
}
