//! `gridsum ceremony card`, and what an operator says of itself.

use super::anchor::AnchorChoice;
use super::settings;
use crate::commands::certificate;
use anyhow::{Context, bail, ensure};
use gridsum_ceremony::{Address, CeremonyError, Endpoints, Flaw, KeyFolder};
use gridsum_client::access::authorities_in;
use gridsum_http::Tls;
use gridsum_protocol::Hash;
use gridsum_protocol::committee::{Member, authority_hash};
use serde_json::json;
use std::path::{Path, PathBuf};

const PEER_PORT: u16 = 7200;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: super::Folder,
    #[command(flatten)]
    details: Details,
    #[command(flatten)]
    anchor: AnchorChoice,
    #[command(flatten)]
    step: super::Step,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::files::refuse_root_in(&args.folder.dir)?;
    let keys = args.folder.keys();
    let (name, addresses, authority) = args.details.resolve(&keys)?;
    args.anchor.note_any(&args.folder)?;
    let participant = keys.begin_ceremony(&mut rand::rng())?;
    args.details.note_certificate(&args.folder)?;
    let card = participant.naming_authority(participant.card(name, addresses), authority);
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
    /// For https: the ca.pem behind your certificates, or `public`. Clients trust no other for you [default: as in the last ceremony]
    #[arg(long, value_name = "FILE|public")]
    authority: Option<PathBuf>,
}

impl Details {
    /// The name, where each worker is, and the authority behind their certificates.
    pub fn resolve(&self, keys: &KeyFolder) -> anyhow::Result<(String, Vec<Endpoints>, Option<Hash>)> {
        let last = last_entry(keys);
        let authority = self.authority(last.as_ref())?;
        let name = self.name.clone().or(last.as_ref().map(|last| last.name.clone()));
        let name = name.context("an operator's first ceremony needs --name and --url")?;
        if self.url.is_empty() {
            let workers = last.context("an operator's first ceremony needs --url")?.workers;
            return Ok((name, workers.iter().map(Endpoints::of).collect(), authority));
        }
        let beside =
            |(url, port): (&String, u16)| Some(Address { port, ..Address::of_url(url)? }.to_string());
        let peers = match self.peer_address.is_empty() {
            true => self.url.iter().zip(PEER_PORT..u16::MAX).filter_map(beside).collect(),
            false => self.peer_address.clone(),
        };
        ensure!(peers.len() == self.url.len(), "give one --peer-address for each --url");
        ensure!(
            [0, peers.len()].contains(&self.upload_url.len()),
            "give one --upload-url for each --url, or none"
        );
        let mut workers: Vec<_> =
            peers.into_iter().zip(self.url.clone()).map(|(peer, url)| Endpoints::new(peer, url)).collect();
        for (worker, upload_url) in workers.iter_mut().zip(self.upload_url.clone()) {
            worker.upload_url = upload_url;
        }
        Ok((name, workers, authority))
    }

    /// Has the nodes serve the certificate that `gridsum certificate` left beside the authority.
    pub fn note_certificate(&self, folder: &super::Folder) -> anyhow::Result<()> {
        let is_https = self.url.iter().any(|url| url.starts_with("https:"));
        let table = self.authority.as_deref().filter(|it| is_https && it.is_file()).and_then(|authority| {
            let Tls { certificate, key } = certificate::files_in(authority.parent()?);
            let entry = |name: &str, file: &Path| Some((name.to_owned(), settings::name_of(folder, file)?));
            Some(toml::Table::from_iter([entry("certificate", &certificate)?, entry("key", &key)?]))
        });
        table.map_or(Ok(()), |table| settings::note(folder, "tls", table.into()))
    }

    /// There is no default for a first https URL, since only another ceremony can mend a wrong one.
    fn authority(&self, last: Option<&Member>) -> anyhow::Result<Option<Hash>> {
        match &self.authority {
            Some(word) if word.as_os_str() == "public" => return Ok(None),
            Some(file) => return read_authority(file).map(Some),
            None => {}
        }
        let is_https = |url: &String| url.starts_with("https:");
        let had_https =
            |last: &Member| last.workers.iter().any(|it| is_https(&it.url) || is_https(&it.upload_url));
        ensure!(
            last.is_some_and(had_https) || !self.url.iter().chain(&self.upload_url).any(is_https),
            "an https URL needs --authority: the ca.pem that `gridsum certificate` makes, or `public`"
        );
        Ok(last.and_then(|last| last.authority))
    }
}

fn read_authority(file: &Path) -> anyhow::Result<Hash> {
    match &authorities_in(&gridsum_cli::read_ca(file)?)[..] {
        [certificate] => Ok(authority_hash(certificate)),
        _ => {
            bail!("--authority: {} must hold exactly one certificate in PEM, your own ca.pem", file.display())
        }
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
