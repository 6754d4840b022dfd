//! `gridsum node --check`: all that can be known about a node's set-up without running it.

use super::reach::{Card, Endpoint, Probe};
use super::secrets_check;
use crate::Config;
use crate::membership::io::epochs::Epochs;
use crate::membership::io::first_roster::FirstRoster;
use crate::membership::io::register_source::RegisterSource;
use crate::recovery::io::anchor::Anchor;
use crate::storage::io::{copied_data, data_dir};
use anyhow::Context;
use axum::Router;
use gridsum_ceremony::KeyFolder;
use gridsum_connect::probe::QUESTION;
use gridsum_http::Application;
use gridsum_os::clock::wall_ms;
use gridsum_protocol::coap;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{DATAGRAM_BYTES_MAX, Request, Response};
use gridsum_protocol::status::Expiry;
use gridsum_public::{CommitteeChainFile, Folder, Item};
use rustix::fs::Access;
use std::io;
use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::os::fd::AsFd;
use std::sync::Arc;
use tokio::net::UdpSocket;

/// One thing that was checked.
#[derive(Debug)]
pub struct CheckResult {
    /// What should hold.
    pub claim: String,
    /// If it does not, why.
    pub outcome: Result<(), String>,
}

/// Checks the files, and then calls the card's addresses. It writes nothing, and may be run beside the node.
pub fn check(config: &Config) -> anyhow::Result<Vec<CheckResult>> {
    let mut findings = CheckResults::default();
    findings.note("the data folder can be used", data_dir::inspect(&config.data_dir));
    let keys = gridsum_os::files::folder_of(&config.key_file);
    let writable = rustix::fs::access(keys, Access::WRITE_OK | Access::EXEC_OK);
    if let unwritable @ Err(_) =
        writable.with_context(|| format!("this user cannot write to {}", keys.display()))
    {
        findings.note("it can note its votes beside its key", unwritable);
    }
    if let Some(file) = config.spot_prices.as_ref().filter(|_| config.worker == 0) {
        let read = std::fs::File::open(file).with_context(|| format!("cannot read {}", file.display()));
        findings.note("the spot prices can be read", read);
    }
    if let copied @ Err(_) = copied_data::check(&config.data_dir) {
        findings.note("no other worker's data has been copied here", copied);
    }
    if let Some(tls) = &config.tls
        && let Some(expiry) = findings.note("the certificate and its key can be used", tls.expiry())
    {
        let warning = expiry.warning(wall_ms()).map(anyhow::Error::msg);
        findings
            .note(&format!("it lasts over {} more days", Expiry::WARNING_DAYS), warning.map_or(Ok(()), Err));
    }
    // Only the first worker reads the register, and the others may be on machines that lack it.
    if let Some(source) = RegisterSource::of(config).transpose().filter(|_| config.worker == 0) {
        findings.note("the register can be read whole", source.and_then(|source| source.read()));
    }
    let Some((card, first)) =
        findings.note("the committee file, the roster and the keys agree", card(config))
    else {
        return Ok(findings.0);
    };
    let endpoint = Endpoint::of(config);
    findings
        .note("the ports and the scheme match the card", endpoint.matches(&card).map_err(anyhow::Error::msg));
    let runtime = tokio::runtime::Runtime::new()?;
    runtime.block_on(async {
        let secrets = secrets_check::check(&KeyFolder::around(&config.key_file), &first).await;
        findings.note("it has the secrets of the newest epoch", secrets);
        let claim = "its addresses are free, or its own";
        let Some(_peers) = findings.note(claim, stand_in(config, &card).await) else { return };
        for Probe { description, outcome, .. } in endpoint.probe(&card).await {
            findings.0.push(CheckResult { claim: format!("it can be reached {description}"), outcome });
        }
    });
    if let Some(outcome) = runtime.block_on(Anchor::check(config.anchor.as_ref())) {
        findings.note("its anchor answers, and is sound", outcome);
    }
    Ok(findings.0)
}

/// Checks that no file of the key folder is damaged without which the node could not start or sign. It calls nobody.
pub fn check_keys(config: &Config, first: &Committee) -> anyhow::Result<()> {
    let keys = KeyFolder::around(&config.key_file);
    keys.check_whole(first, config.worker)?;
    Ok(crate::calendars::read_notes(&keys).map(drop)?)
}

#[derive(Default)]
struct CheckResults(Vec<CheckResult>);

impl CheckResults {
    fn note<T>(&mut self, claim: &str, result: anyhow::Result<T>) -> Option<T> {
        let outcome = result.as_ref().map(drop).map_err(|error| format!("{error:#}"));
        self.0.push(CheckResult { claim: claim.into(), outcome });
        result.ok()
    }
}

/// The card that is in force, if the data folder knows one. Otherwise that in the newest committee file that this operator
/// has approved, or else in the first. And the first committee.
fn card(config: &Config) -> anyhow::Result<(Card, Arc<Committee>)> {
    let (_, identity) = Epochs::new(config, NonZeroUsize::MIN)?;
    data_dir::check_owner(&config.data_dir, &identity.first, config.worker)?;
    FirstRoster::new(config, &identity.first).check()?;
    let approved = KeyFolder::around(&config.key_file).approved(0);
    let card_in = |it: &Committee| Card::of(it, it.operator_of(&identity.key.public())?, config.worker);
    let in_force = || {
        let public = Folder::at(config.data_dir.join(gridsum_public::FOLDER_NAME));
        let chain = public.value::<CommitteeChainFile>(Item::CommitteeChain).ok()?.verify().ok()?;
        card_in(chain.committee_at(chain.trusted().schedule().last_opened(wall_ms())?))
    };
    let cards =
        approved.iter().chain([&*identity.first]).filter_map(|it| Some((it.terms().epoch, card_in(it)?)));
    let newest = cards.max_by_key(|(epoch, _)| *epoch).map(|(_, card)| card);
    let card = in_force().or(newest).context("no committee file has a card for it")?;
    Ok((card, identity.first))
}

/// Answers probes in the place of the node and of its mirror, each unless something is listening already. The probes
/// then show whether that is the right process.
async fn stand_in(config: &Config, card: &Card) -> anyhow::Result<Option<TcpListener>> {
    serve_name(config, card, config.listen).context("cannot serve on `listen`")?;
    if !serve_name(config, card, config.upload_address()).context("cannot serve on `upload_listen`")? {
        return Ok(None);
    }
    let datagrams =
        gridsum_os::udp::Socket::bind(config.listen).and_then(|it| it.as_fd().try_clone_to_owned());
    let datagrams =
        datagrams.and_then(|it| UdpSocket::from_std(it.into())).context("cannot take UDP on `listen`")?;
    let peers = gridsum_os::udp::listen(config.peer_listen).context("cannot listen on `peer_listen`")?;
    tokio::spawn(answer_probes(datagrams));
    Ok(Some(peers))
}

/// Serves `/healthz` at an address, and returns whether that was free.
fn serve_name(config: &Config, card: &Card, address: std::net::SocketAddr) -> anyhow::Result<bool> {
    let is_taken = |error: &anyhow::Error| {
        error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::AddrInUse)
    };
    let server = match config.bind(address) {
        Err(error) if is_taken(&error) => return Ok(false),
        server => server?,
    };
    let (name, is_utility) = (hex::encode(card.worker.link_key.0), Box::new(|_: &[u8]| false));
    tokio::spawn(
        server.serve(Application { router: Router::new(), name, is_utility }, std::future::pending()),
    );
    Ok(true)
}

/// Answers probes over UDP. Any other datagram is ignored, so that meters see no server there.
async fn answer_probes(socket: UdpSocket) -> io::Result<()> {
    let mut datagram = [0; DATAGRAM_BYTES_MAX];
    loop {
        let (length, from) = socket.recv_from(&mut datagram).await?;
        if let Ok((caller, Request::Handover(QUESTION))) = coap::read_request(&datagram[..length])
            && let Some(answer) = caller.respond(&Response::Piece { total: 0, bytes: Vec::new() })
        {
            socket.send_to(&answer, from).await?;
        }
    }
}
