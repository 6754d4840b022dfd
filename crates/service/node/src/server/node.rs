//! What a node's HTTP handlers and its publisher share.

use super::http::listeners::Listeners;
use super::reach::{Card, Endpoint, Probe};
use crate::Config;
use crate::calendars::{Anchored, Calendars, Fetcher, Signer};
use crate::membership::io::epochs::Epochs;
use crate::membership::io::first_roster::FirstRoster;
use crate::membership::io::registrar::RegistrarStatus;
use crate::recovery::io::anchor::Anchor;
use crate::worker::Worker;
use crate::worker::runtime::Context;
use gridsum_ceremony::KeyFolder;
use gridsum_http::Counts;
use gridsum_protocol::outage::Coverage;
use gridsum_protocol::status::Status;
use gridsum_protocol::totals::Publication;
use parking_lot::Mutex;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::runtime::Handle;
use tokio::sync::watch;

/// A running worker, with what only a real process has: its files, its certificate and its sockets.
pub(crate) struct Node {
    pub worker: Arc<Worker<Context>>,
    /// Its link key, in hex.
    pub name: String,
    pub operator_key: gridsum_protocol::keys::PublicKey,
    pub anchor: Anchor,
    pub first_roster: Arc<FirstRoster>,
    pub calendars: Calendars,
    pub fetcher: Fetcher,
    pub calendar_turn: Arc<tokio::sync::Mutex<()>>,
    pub keys: KeyFolder,
    pub pads_ready: Arc<AtomicBool>,
    /// Whether the last attempt to bring the public folder up to date worked.
    pub is_publishing: AtomicBool,
    pub findings: watch::Receiver<RegistrarStatus>,
    pub data_dir: PathBuf,
    pub callers: Arc<Counts>,
    pub endpoint: Endpoint,
    /// The last attempts to reach itself.
    pub probes: Mutex<Vec<Probe>>,
    /// Whether the public index says so. Until then its mirror denies nothing, and readers cannot count on it.
    pub has_caught_up: AtomicBool,
}

impl Node {
    pub fn new(
        worker: Arc<Worker<Context>>,
        config: &Config,
        anchor: Anchor,
        epochs: &Epochs,
        findings: watch::Receiver<RegistrarStatus>,
        listeners: &Listeners,
    ) -> anyhow::Result<Arc<Self>> {
        let (first_roster, data_dir) = (epochs.roster_file.clone(), config.data_dir.clone());
        let (keys, spot_prices) = (KeyFolder::around(&config.key_file), config.spot_prices.clone());
        let key = keys.identity()?;
        let operator_key = key.public();
        let anchored = anchor
            .link()
            .map(|link| Anchored::new(link.clone(), Handle::current(), gridsum_os::clock::wall_ms));
        let signer = || Signer::new(key, keys.clone(), spot_prices, worker.participation(), anchored);
        let signer = (config.worker == 0).then(signer).transpose();
        let signer =
            anyhow::Context::context(signer, "cannot remove calendars/not-restored from the key folder")?;
        let calendars = Calendars::open(data_dir.join("calendars"), signer);
        Ok(Arc::new(Self {
            name: hex::encode(worker.membership.link_key().0),
            worker,
            operator_key,
            anchor,
            first_roster,
            calendars: anyhow::Context::context(calendars, "cannot read the calendars in data_dir")?,
            fetcher: Fetcher::default(),
            calendar_turn: Arc::default(),
            keys,
            pads_ready: epochs.pads_ready.clone(),
            is_publishing: AtomicBool::new(true),
            findings,
            data_dir,
            callers: listeners.callers(),
            endpoint: Endpoint::of(config),
            probes: Mutex::default(),
            has_caught_up: AtomicBool::new(false),
        }))
    }

    pub fn status(&self) -> Status {
        let (dropped, certificate_expires_ms) = (self.callers.dropped(), self.callers.certificate_expiry());
        let mut status = Status { dropped, certificate_expires_ms, ..self.worker.status() };
        // An expired certificate and settings that contradict the card are reported ahead of any other trouble. They do
        // not end by themselves, and may be the cause of the rest.
        let expired = certificate_expires_ms.filter(|expiry| expiry.has_passed(status.now_ms));
        let expired = expired.and_then(|expiry| expiry.warning(status.now_ms));
        let mismatch = self.card().and_then(|card| self.endpoint.matches(&card).err());
        let unanchored = self.anchor.link().is_some_and(|link| link.is_unreachable());
        let unanchored = unanchored.then(|| "its anchor does not answer; see the log".into());
        status.trouble = expired.or(mismatch).or(unanchored).or(status.trouble);
        if !self.has_caught_up.load(Ordering::Relaxed) {
            status
                .trouble
                .get_or_insert("catching up with the totals and calendars that its peers have".into());
        }
        if !self.pads_ready.load(Ordering::Relaxed) {
            status.trouble.get_or_insert("deriving the meters' pads".into());
        }
        if !self.is_publishing.load(Ordering::Relaxed) {
            let trouble = "it cannot write its public folder, so its mirror serves nothing new; see the log";
            status.trouble.get_or_insert(trouble.into());
        }
        status
    }

    /// Where the committee that it serves in, or will, tells others to find it.
    pub fn card(&self) -> Option<Card> {
        let next = self.worker.archive().front();
        let (committee, me) = self.worker.membership.current_or_next_committee(next)?;
        Card::of(&committee, me.operator, me.slice)
    }

    /// The newest totals, and what they show.
    pub async fn coverage(&self) -> Option<(Arc<Publication>, Coverage)> {
        let latest = self.worker.archive().held().borrow().latest()?;
        let totals = self.worker.archive().totals(latest).await?;
        let coverage =
            Coverage::of(self.worker.membership.committee_at(latest).terms().rule(), totals.districts());
        Some((totals, coverage))
    }
}
