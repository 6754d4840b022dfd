//! `gridsum ceremony card`, and what an operator says of itself.

use anyhow::{Context, ensure};
use gridsum_ceremony::{Address, CeremonyError, Endpoints, Flaw, KeyFolder};
use gridsum_protocol::committee::Member;
use serde_json::json;

const PEER_PORT: u16 = 7200;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: super::Folder,
    #[command(flatten)]
    details: Details,
    #[command(flatten)]
    step: super::Step,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::files::refuse_root_in(&args.folder.dir)?;
    let keys = args.folder.keys();
    let (name, addresses) = args.details.resolve(&keys)?;
    let card = keys.begin_ceremony(&mut rand::rng())?.card(name, addresses);
    Flaw::check_cards(std::slice::from_ref(&card)).map_err(CeremonyError::from)?;
    let (path, key) = (args.step.exchange().put_card(&card)?, hex::encode(card.member.key.0));
    args.step.output.print(
        json!({ "key": key, "file": path }),
        format!("Your public key is {key}.\nSend {} to the host.", path.display()),
    );
    Ok(())
}

/// What goes on a card.
#[derive(clap::Args)]
pub struct Details {
    /// The operator's name, for people to read [default: as in the last ceremony]
    #[arg(long)]
    name: Option<String>,
    /// Where meters and readers will reach the node. Repeat it for each worker [default: as in the last ceremony]
    #[arg(long, value_name = "https://HOST:7100", value_parser = parse_url)]
    url: Vec<String>,
    /// Where other operators will reach the node. One for each --url [default: its host, and port 7200 on]
    #[arg(long, value_name = "HOST:PORT", requires = "url", value_parser = parse_address)]
    peer_address: Vec<String>,
    /// Where gateways and the utility will upload. One for each --url [default: its host, and 1000 above the peers' port]
    #[arg(long, value_name = "https://HOST:8200", requires = "url", value_parser = parse_url)]
    upload_url: Vec<String>,
}

impl Details {
    /// The name, and where each worker is.
    pub fn resolve(self, keys: &KeyFolder) -> anyhow::Result<(String, Vec<Endpoints>)> {
        let last = last_entry(keys);
        let name = self.name.or(last.as_ref().map(|last| last.name.clone()));
        let name = name.context("an operator's first ceremony needs --name and --url")?;
        if self.url.is_empty() {
            let workers = last.context("an operator's first ceremony needs --url")?.workers;
            return Ok((name, workers.iter().map(Endpoints::of).collect()));
        }
        let beside =
            |(url, port): (&String, u16)| Some(Address { port, ..Address::of_url(url)? }.to_string());
        let peers = match self.peer_address.is_empty() {
            true => self.url.iter().zip(PEER_PORT..u16::MAX).filter_map(beside).collect(),
            false => self.peer_address,
        };
        ensure!(peers.len() == self.url.len(), "give one --peer-address for each --url");
        ensure!(
            [0, peers.len()].contains(&self.upload_url.len()),
            "give one --upload-url for each --url, or none"
        );
        let mut workers: Vec<_> =
            peers.into_iter().zip(self.url).map(|(peer, url)| Endpoints::new(peer, url)).collect();
        for (worker, upload_url) in workers.iter_mut().zip(self.upload_url) {
            worker.upload_url = upload_url;
        }
        Ok((name, workers))
    }
}

/// This operator in the newest committee file that it has.
fn last_entry(keys: &KeyFolder) -> Option<Member> {
    let (key, mut committees) = (keys.identity().ok()?.public(), keys.approved(0));
    committees.sort_by_key(|committee| committee.terms().epoch);
    committees
        .iter()
        .flat_map(|committee| &committee.terms().members)
        .rfind(|member| member.key == key)
        .cloned()
}

pub fn parse_url(text: &str) -> Result<String, &'static str> {
    Address::of_url(text).map(|_| text.into()).ok_or("expected https://HOST:PORT")
}

fn parse_address(text: &str) -> Result<String, &'static str> {
    Address::parse(text).map(|_| text.into()).ok_or("expected HOST:PORT")
}
