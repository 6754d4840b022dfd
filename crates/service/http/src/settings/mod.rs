//! What an operator may set, and how a file of settings is read.

mod token_file;
mod worker;

pub use token_file::TokenFile;
pub use worker::{inherited, load_worker};

use crate::TokenHash;
use anyhow::Context;
use gridsum_protocol::quoted::toml_error;
use gridsum_protocol::upload::UPLOAD_S_MAX;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

/// Everything about one server but its address.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Without it the server speaks plain HTTP, as suits a trial or a proxy in front.
    pub tls: Option<Tls>,
    /// Who may do what.
    pub access: Access,
    /// How much anyone may take.
    pub limits: Limits,
    /// Where the server finds changes to its tokens.
    #[serde(skip)]
    pub token_file: Option<TokenFile>,
}

impl Settings {
    /// Reads them as [`load`] does, for a server that is to follow the file's tokens.
    pub fn load(path: Option<&Path>, prefix: &'static str) -> anyhow::Result<Self> {
        let clients = move |path: &Path| Ok(load::<Self>(Some(path), prefix)?.access.clients);
        let token_file = path.and_then(|path| TokenFile::new(path, clients));
        let mut settings = Self { token_file, ..load(path, prefix)? };
        let folder = path.and_then(Path::parent).unwrap_or(Path::new("."));
        settings.tls.iter_mut().for_each(|tls| tls.anchor(folder));
        Ok(settings)
    }
}

/// A certificate. When its files change, it is read again within a minute.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The chain in PEM, the server's own certificate first.
    pub certificate: PathBuf,
    /// Its private key in PEM.
    pub key: PathBuf,
}

impl Tls {
    /// Makes relative paths start at `folder`.
    pub fn anchor(&mut self, folder: &Path) {
        (self.certificate, self.key) = (folder.join(&self.certificate), folder.join(&self.key));
    }
}

/// Who may do what at a server that answers strangers.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Access {
    /// Whether reports are taken without a token. Only enrolled meters' reports ever count, either way.
    pub anonymous_uploads: bool,
    /// Whether totals, lists and status can be read without a token.
    pub anonymous_reads: bool,
    /// The holders of tokens, by name.
    pub clients: BTreeMap<String, Client>,
}

impl Default for Access {
    fn default() -> Self {
        Self { anonymous_uploads: true, anonymous_reads: true, clients: BTreeMap::new() }
    }
}

/// A gateway or a reader. Every client may read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Client {
    /// The token itself is known only to the client.
    pub token_sha256: TokenHash,
    /// Whether it may also upload reports.
    #[serde(default)]
    pub may_upload: bool,
}

/// How much anyone may take.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Open connections. Near this many, addresses with more than eight lose their idlest. If none has, new ones
    /// wait, and the silent are closed. Readers may have a quarter of them, and 4,096 at most, and
    /// readers with tokens as many again. A mirror takes 16,384 at most.
    pub connections: NonZeroU32,
    /// Open connections from one IPv4 address or IPv6 /64. More are closed at once.
    pub connections_per_address: NonZeroU32,
    /// Requests at once on one HTTP/2 connection. A gateway that does not batch has one for each waiting meter.
    pub streams_per_connection: NonZeroU32,
    /// A connection that brings no new request in a period this long is closed, once its responses have ended.
    pub idle_s: NonZeroU32,
    /// How long an upload may take to arrive. On a full link it waits behind all the others.
    pub upload_s: NonZeroU32,
    /// Memory for uploads that are arriving or waiting for their answers. A node divides it among the tokens that may
    /// upload. At a gateway, strangers have this much between them, and the holders of tokens as much again.
    pub upload_memory_mib: NonZeroU32,
    /// The same for all other requests, and the responses that their callers have not yet taken.
    pub read_memory_mib: NonZeroU32,
}

impl Default for Limits {
    fn default() -> Self {
        let count = |count| NonZeroU32::new(count).unwrap_or(NonZeroU32::MIN);
        Self {
            connections: count(50_000),
            connections_per_address: count(4096),
            streams_per_connection: count(65_536),
            idle_s: count(120),
            upload_s: count(UPLOAD_S_MAX),
            upload_memory_mib: count(768),
            read_memory_mib: count(192),
        }
    }
}

/// Reads a TOML file, if there is one, under the environment: `<prefix>LIMITS__IDLE_S` sets `limits.idle_s`.
pub fn load<T: DeserializeOwned>(path: Option<&Path>, prefix: &str) -> anyhow::Result<T> {
    let text = path.map(read).transpose()?.unwrap_or_default();
    let file = path.map_or("the settings".into(), |path| path.display().to_string());
    merge(&text, prefix, variables()).with_context(|| format!("cannot use {file}"))
}

/// Parses TOML. Errors quote no value.
pub fn parse<T: DeserializeOwned>(text: &str) -> anyhow::Result<T> {
    toml::from_str(text).map_err(|error| anyhow::Error::msg(toml_error(error, text.as_bytes())))
}

fn read(path: &Path) -> anyhow::Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))
}

fn variables() -> impl Iterator<Item = (String, String)> {
    std::env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)))
}

fn merge<T: DeserializeOwned>(
    text: &str,
    prefix: &str,
    variables: impl Iterator<Item = (String, String)>,
) -> anyhow::Result<T> {
    apply(parse(text)?, text, Vec::new(), prefix, variables)
}

/// Lays the variables over the settings, which are those of `text` and of these other `sources`.
fn apply<T: DeserializeOwned>(
    mut settings: toml::Table,
    text: &str,
    mut sources: Vec<String>,
    prefix: &str,
    variables: impl Iterator<Item = (String, String)>,
) -> anyhow::Result<T> {
    for (name, value) in variables {
        let Some(path) = name.strip_prefix(prefix).map(str::to_lowercase) else { continue };
        if is_service_link(&path, &value) {
            continue;
        }
        let mut keys: Vec<_> = path.split("__").collect();
        let last = keys.pop().unwrap_or_default();
        let mut table = &mut settings;
        for key in keys {
            let inner = table.entry(key).or_insert_with(|| toml::Table::new().into()).as_table_mut();
            table = inner.with_context(|| format!("{name}: `{key}` has no settings inside it"))?;
        }
        table.insert(last.into(), value.parse().unwrap_or(toml::Value::String(value)));
        sources.push(format!("{name} from the environment"));
    }
    // Only the text can point at a line.
    if sources.is_empty() {
        return parse(text);
    }
    let settings = settings.try_into().map_err(|error| anyhow::Error::msg(toml_error(error, &[])));
    settings.with_context(|| format!("with {}", sources.join(", ")))
}

/// Whether this is one of the variables that Kubernetes gives every pod for each Service in its namespace. They begin
/// with the Service's name, which may well be `gridsum-node` or `gridsum-node-1`.
fn is_service_link(name: &str, value: &str) -> bool {
    let words = Vec::from_iter(name.split('_'));
    let is_link = |start: usize| match words[start..] {
        ["service", "host"] | ["service", "port", ..] => true,
        ["port"] => value.contains("://"),
        ["port", number, "tcp" | "udp" | "sctp", ..] => number.parse::<u16>().is_ok(),
        _ => false,
    };
    !name.contains("__") && (0..words.len()).any(is_link)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str, variables: &[(&str, &str)]) -> Result<Settings, String> {
        let variables = variables.iter().map(|&(name, value)| (name.into(), value.into()));
        merge(text, "APP_", variables).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn the_environment_overrides_the_file() -> Result<(), String> {
        let variables = [
            ("APP_LIMITS__IDLE_S", "7"),
            ("APP_ACCESS__ANONYMOUS_READS", "false"),
            ("APP_TLS__KEY", "/run/key.pem"),
            ("APP_TLS__CERTIFICATE", "cert.pem"),
            ("OTHER", "1"),
        ];
        let settings = read("[limits]\nidle_s = 5\nupload_s = 9", &variables)?;
        assert_eq!((settings.limits.idle_s.get(), settings.limits.upload_s.get()), (7, 9));
        assert!(!settings.access.anonymous_reads);
        assert_eq!(settings.tls.map(|tls| tls.key), Some("/run/key.pem".into()));
        Ok(())
    }

    #[test]
    fn the_variables_of_a_kubernetes_service_with_the_same_name_are_no_settings() -> Result<(), String> {
        let variables = [
            ("APP_SERVICE_HOST", "10.0.0.11"),
            ("APP_SERVICE_PORT", "7100"),
            ("APP_SERVICE_PORT_PEERS", "7200"),
            ("APP_PORT", "tcp://10.0.0.11:7100"),
            ("APP_PORT_7100_UDP", "udp://10.0.0.11:7100"),
            ("APP_PORT_7100_TCP_ADDR", "10.0.0.11"),
            ("APP_1_PORT_7100_TCP_PORT", "7100"),
            ("APP_HEADLESS_SERVICE_HOST", "10.0.0.12"),
            ("APP_LIMITS__IDLE_S", "7"),
        ];
        assert_eq!(read("", &variables)?.limits.idle_s.get(), 7);
        Ok(())
    }

    #[test]
    fn errors_name_the_setting() {
        for (text, variables, named) in [
            ("[limits]\nidle_s = 0", &[][..], "idle_s"),
            ("[limits]\nidel_s = 1", &[], "idel_s"),
            ("[access.clients.a]\ntoken_sha256 = \"abc\"", &[], "token_sha256"),
            ("", &[("APP_LIMITS__IDLE_S", "soon")], "limits.idle_s"),
            ("", &[("APP_LIMTS", "1")], "APP_LIMTS"),
            ("", &[("APP_PORT", "7100")], "APP_PORT"),
        ] {
            let error = read(text, variables).expect_err(named);
            assert!(error.contains(named), "{error}");
        }
    }
}
