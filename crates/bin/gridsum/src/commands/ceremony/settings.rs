//! The settings that a ceremony writes for an operator's nodes.

use super::{FIRST_COMMITTEE, Folder, KEY_FILE};
use anyhow::Context;
use gridsum_ceremony::{Address, files};
use gridsum_protocol::committee::Worker;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

/// The first worker's settings on a machine where gridsum is installed.
pub const INSTALLED: &str = "/etc/gridsum/node.toml";

/// The settings that follow from the options of an operator's first ceremony. The first worker's file inherits them, so
/// it can give any of them again.
const NOTED: &str = "ceremony.toml";

/// Keeps a setting for the nodes, from a step of an operator's first ceremony. Later ones leave the settings alone.
pub fn note(folder: &Folder, key: &str, value: toml::Value) -> anyhow::Result<()> {
    if !folder.is_new() {
        return Ok(());
    }
    let path = folder.dir.join(NOTED);
    let text = if path.try_exists()? { std::fs::read_to_string(&path)? } else { String::new() };
    let mut noted: toml::Table =
        gridsum_http::parse(&text).with_context(|| format!("cannot use {}", path.display()))?;
    noted.insert(key.into(), value);
    let text =
        format!("# What the first ceremony was given. A setting in node.toml overrides it.\n\n{noted}");
    files::write_public(&path, text.as_bytes())
}

/// A file as a setting names it: from the operator's folder if it is inside, so that the folder can be copied.
/// There is no name for what will not be there later, such as a pipe.
pub fn name_of(folder: &Folder, file: &Path) -> Option<toml::Value> {
    let (file, dir) = (std::path::absolute(file).ok()?, std::path::absolute(&folder.dir).ok()?);
    let stays = file.is_file() && !["/dev/fd", "/dev/stdin", "/proc"].iter().any(|it| file.starts_with(it));
    file.strip_prefix(dir).unwrap_or(&file).to_str().filter(|_| stays).map(Into::into)
}

/// Whether the settings in a file, with those that it inherits, have this one.
pub fn gives(file: &Path, key: &str) -> bool {
    gridsum_http::load_worker::<toml::Table>(file).is_ok_and(|settings| settings.contains_key(key))
}

/// Gives each worker a settings file unless it has one, and returns the files of the workers that are new. Each
/// further worker inherits the first one's settings, and so takes the same gateways' readings.
///
/// If the `installed` file names this folder's key, it is the first worker's, and a second would only mislead.
pub fn provide(
    dir: &Path,
    workers: &[Worker],
    installed: &Path,
    is_new: bool,
) -> anyhow::Result<Vec<PathBuf>> {
    let is_installed =
        key_file(installed).is_some_and(|key| dir.join(KEY_FILE).canonicalize().ok() == Some(key));
    let (mut new, first) = (Vec::new(), if is_installed { installed } else { Path::new("node.toml") });
    for (slice, worker) in workers.iter().enumerate() {
        let suffix = if slice == 0 { String::new() } else { format!("-{slice}") };
        let path = dir.join(format!("node{suffix}.toml"));
        if slice == 0 && is_installed {
            new.extend(is_new.then(|| installed.to_owned()));
        } else if !path.exists() {
            let base =
                if slice > 0 { Some(first) } else { dir.join(NOTED).exists().then(|| Path::new(NOTED)) };
            let text = text(worker, slice, &suffix, base).context("the card has an unusable address")?;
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

fn text(worker: &Worker, slice: usize, suffix: &str, base: Option<&Path>) -> Option<String> {
    let (listen, peer_listen) =
        (local(&Address::of_url(&worker.url)?), local(&Address::parse(&worker.peer_address)?));
    let upload_listen = local(&Address::of_url(&worker.upload_url)?);
    let inherit = base.map_or_else(String::new, |base| {
        let name = toml::Value::from(base.display().to_string());
        format!("\n# Any setting that is not given here is as in this file.\ninherit = {name}\n")
    });
    Some(format!(
        r#"# Relative paths start at this file's folder.
{inherit}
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

/// Where to listen so as to be reached at a public address: on every interface and in both families, unless that is loopback.
pub fn local(Address { host, port }: &Address) -> SocketAddr {
    let ip = match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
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
            ("north.example:7100", "[::]:7100"),
            ("192.0.2.1", "[::]:443"),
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
            (sample.parse()?, text(&workers[0], 0, "", None).context("no text")?.parse()?);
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

        let second = provide(&dir, &[workers[0].clone(), workers[0].clone()], &installed, false)?;
        let tls = gridsum_node::Config::load(&second[0])?.tls.context("no [tls]")?;
        assert_eq!(tls.key, root.path().join("tls/key.pem"));
        Ok(())
    }
}
