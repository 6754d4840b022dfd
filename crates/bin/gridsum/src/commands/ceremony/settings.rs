//! The settings that a ceremony writes for an operator's nodes.

use super::{FIRST_COMMITTEE, KEY_FILE};
use anyhow::Context;
use gridsum_ceremony::{Address, files};
use gridsum_protocol::committee::Worker;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

/// The first worker's settings on a machine where gridsum is installed.
pub const INSTALLED: &str = "/etc/gridsum/node.toml";

/// Gives each worker a settings file unless it has one, and returns the files of the workers that are new.
///
/// If the `installed` file names this folder's key, it is the first worker's, and a second would only mislead.
pub fn provide(
    dir: &Path,
    workers: &[Worker],
    installed: &Path,
    is_new: bool,
) -> anyhow::Result<Vec<PathBuf>> {
    let mut new = Vec::new();
    for (slice, worker) in workers.iter().enumerate() {
        let suffix = if slice == 0 { String::new() } else { format!("-{slice}") };
        let path = dir.join(format!("node{suffix}.toml"));
        if slice == 0
            && key_file(installed).is_some_and(|key| dir.join(KEY_FILE).canonicalize().ok() == Some(key))
        {
            new.extend(is_new.then(|| installed.to_owned()));
        } else if !path.exists() {
            let text = text(worker, slice, &suffix).context("the card has an unusable address")?;
            files::write_public(&path, text.as_bytes())?;
            new.push(path);
        }
    }
    Ok(new)
}

fn key_file(settings: &Path) -> Option<PathBuf> {
    let table: toml::Table = std::fs::read_to_string(settings).ok()?.parse().ok()?;
    settings.parent()?.join(table.get("key_file")?.as_str()?).canonicalize().ok()
}

fn text(worker: &Worker, slice: usize, suffix: &str) -> Option<String> {
    let (listen, peer_listen) =
        (local(&Address::of_url(&worker.url)?), local(&Address::parse(&worker.peer_address)?));
    let upload_listen = local(&Address::of_url(&worker.upload_url)?);
    Some(format!(
        r#"# Relative paths start at this file's folder.

# The first committee file and the first roster. The node follows every later change by itself.
committee = "{FIRST_COMMITTEE}"
roster = "roster.bin"
# Each epoch's secrets are beside this file. The node finds new ones there, and erases old ones.
key_file = "{KEY_FILE}"
data_dir = "data{suffix}"
worker = {slice}
# `gridsum node` takes datagrams here. `gridsum mirror` reads this file too, and serves readers here.
listen = "{listen}"
upload_listen = "{upload_listen}"
peer_listen = "{peer_listen}"
"#
    ))
}

/// Where to listen so as to be reached at a public address: on every interface, unless that is loopback.
pub fn local(Address { host, port }: &Address) -> SocketAddr {
    let ip = match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, *port)
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::keys::PublicKey;

    #[test]
    fn a_node_listens_where_its_card_says_that_it_is() {
        for (public, listen) in [
            ("north.example:7100", "0.0.0.0:7100"),
            ("192.0.2.1", "0.0.0.0:443"),
            ("[2001:db8::1]:7100", "[::]:7100"),
            ("127.0.0.2:7100", "127.0.0.2:7100"),
            ("localhost", "127.0.0.1:443"),
            ("[::1]", "[::1]:443"),
        ] {
            let address = Address::of_url(&format!("https://{public}"));
            assert_eq!(address.map(|address| local(&address).to_string()).as_deref(), Some(listen));
        }
    }

    #[test]
    fn the_installed_settings_fit_the_default_folder_and_ports_and_get_no_rival() -> anyhow::Result<()> {
        let (url, peer_address) = ("https://north.example:7100".into(), "north.example:7200".into());
        let workers = [gridsum_ceremony::Endpoints::new(peer_address, url).into_worker(PublicKey([0; 32]))];
        let sample = include_str!("../../../../../../deploy/node.toml");
        let (shipped, written): (toml::Table, toml::Table) =
            (sample.parse()?, text(&workers[0], 0, "").context("no text")?.parse()?);
        for path in ["committee", "roster", "key_file", "data_dir"] {
            let written = format!("/var/lib/gridsum/{}", written[path].as_str().context("no path")?);
            assert_eq!(shipped[path].as_str(), Some(&*written));
        }
        assert!(
            ["listen", "upload_listen", "peer_listen"].into_iter().all(|key| shipped[key] == written[key])
        );

        let root = tempfile::tempdir()?;
        let [installed, dir, other] = ["node.toml", "state", "other"].map(|name| root.path().join(name));
        std::fs::write(&installed, sample.replace("/var/lib/gridsum", "state"))?;
        [&dir, &other].into_iter().try_for_each(|dir| files::write_public(&dir.join(KEY_FILE), &[]))?;
        assert_eq!(provide(&dir, &workers, &installed, true)?, std::slice::from_ref(&installed));
        assert!(provide(&dir, &workers, &installed, false)?.is_empty());
        assert_eq!(provide(&other, &workers, &installed, true)?, [other.join("node.toml")]);
        Ok(())
    }
}
