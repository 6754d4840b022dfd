//! `gridsum ceremony finish`.

use super::KEY_FILE;
use anyhow::Context;
use gridsum_ceremony::{Exchange, KeyFolder, Plan, files};
use gridsum_protocol::committee::{Committee, Worker};
use serde_json::json;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The operator's own folder. Anyone who is not an operator leaves it out
    #[arg(long, value_name = "DIR", env = "GRIDSUM_OPERATOR_DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    step: super::Step,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let exchange = args.step.exchange();
    let plan = exchange.plan()?;
    let committee = exchange.committee(&plan)?;
    let (path, fingerprint) = (exchange.put_committee(&committee)?, committee.fingerprint());
    let configs = args.dir.map(|dir| install(&dir, &exchange, &plan, &committee)).transpose()?;
    let configs = configs.unwrap_or_default();
    let mut text = format!("The committee file is {}, with fingerprint {fingerprint}.", path.display());
    text.extend(configs.iter().map(|config| format!("\nRun: gridsum node --config {}", config.display())));
    if !configs.is_empty() && committee.terms().members.iter().any(|m| m.workers[0].url.starts_with("https"))
    {
        text += "\nFor an https URL, first add a [tls] table to it; `gridsum certificate` prints one.";
    }
    if plan.epoch > 0 {
        text += "\nNodes that are running need no restart. The utility now runs `gridsum epoch propose`.";
    }
    let json = json!({ "epoch": plan.epoch, "fingerprint": fingerprint, "file": path, "configs": configs });
    args.step.print(json, text);
    Ok(())
}

/// Makes an operator's folder ready for its nodes, and returns the configuration files that are new.
fn install(
    dir: &Path,
    exchange: &Exchange,
    plan: &Plan,
    committee: &Committee,
) -> anyhow::Result<Vec<PathBuf>> {
    let keys = KeyFolder::around(dir.join(KEY_FILE));
    let me = committee.identify(&keys.secrets(committee)?)?;
    let earlier = exchange.earlier(plan)?;
    if !dir.join("committee.toml").exists() {
        files::write_public(&dir.join("roster.bin"), &exchange.roster(plan)?.encode())?;
        let first = earlier.first().unwrap_or(committee);
        files::write_public(&dir.join("committee.toml"), first.to_toml().as_bytes())?;
    }
    // The outgoing committee's file tells a newcomer whom to ask for the history.
    for committee in earlier.last().into_iter().chain([committee]) {
        keys.approve(committee)?;
    }
    // A later ceremony may be under way already.
    if keys.participant().is_ok_and(|participant| participant.place(plan).is_ok()) {
        keys.end_ceremony()?;
    }

    let mut configs = Vec::new();
    for (slice, worker) in committee.member(me).context("not a member")?.workers.iter().enumerate() {
        let suffix = if slice == 0 { String::new() } else { format!("-{slice}") };
        let path = dir.join(format!("node{suffix}.toml"));
        if !path.exists() {
            files::write_public(&path, config(worker, slice, &suffix).as_bytes())?;
            configs.push(path);
        }
    }
    Ok(configs)
}

fn config(worker: &Worker, slice: usize, suffix: &str) -> String {
    let (scheme, host) = worker.url.split_once("://").unwrap_or_default();
    let listen = local(host.split('/').next().unwrap_or_default(), if scheme == "https" { 443 } else { 80 });
    let peer_listen = local(&worker.peer_address, 0);
    format!(
        r#"# Relative paths start at this file's folder.

# The first committee file and the first roster. The node follows every later change by itself.
committee = "committee.toml"
roster = "roster.bin"
# Each epoch's secrets are beside this file. The node finds new ones there, and erases old ones.
key_file = "{KEY_FILE}"
data_dir = "data{suffix}"
worker = {slice}
listen = "{listen}"
peer_listen = "{peer_listen}"
"#
    )
}

/// Where to listen so as to be reached at a public address: on every interface, unless that is loopback.
fn local(address: &str, default_port: u16) -> SocketAddr {
    let with_port = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) = with_port.unwrap_or((address, default_port));
    let ip = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, port)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_node_listens_where_its_card_says_that_it_is() {
        for (public, listen) in [
            ("north.example:7401", "0.0.0.0:7401"),
            ("192.0.2.1", "0.0.0.0:443"),
            ("[2001:db8::1]:7401", "[::]:7401"),
            ("127.0.0.2:7401", "127.0.0.2:7401"),
            ("localhost", "127.0.0.1:443"),
            ("[::1]", "[::1]:443"),
        ] {
            assert_eq!(super::local(public, 443).to_string(), listen);
        }
    }
}
