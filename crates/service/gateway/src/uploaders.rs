//! Keeps one uploader for each epoch's committee.

use crate::HandoverFile;
use gridsum_client::access::authorities_in;
use gridsum_client::{HandoverFollower, Live, Uploader, UploaderConfig, now_ms};
use gridsum_protocol::UnixMs;
use gridsum_protocol::committee::{Committee, authority_hash};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long a failure to make an uploader is remembered. Making one reads files, which must not happen for every
/// parcel.
const FAILURE_STANDS: Duration = Duration::from_secs(1);

/// The uploader to each committee.
pub struct Uploaders {
    pub(crate) follower: HandoverFollower,
    handover_file: Option<Mutex<HandoverFile>>,
    config: Live<UploaderConfig>,
    /// The uploaders that have been made, by epoch. One that is no longer used holds no connections.
    made: Mutex<BTreeMap<u32, Creation>>,
}

/// When making an uploader was last tried, and what came of it.
type Creation = (Instant, Result<Made, String>);

struct Made {
    uploader: Uploader,
    config: UploaderConfig,
}

impl Made {
    fn new(committee: &Arc<Committee>, config: UploaderConfig) -> Result<Self, String> {
        let uploader = Uploader::new(committee.clone(), config.clone()).map_err(|error| error.to_string())?;
        Ok(Self { uploader, config })
    }

    /// Whether these settings have every authority that it trusts, and another that a card names. A file may be half written.
    fn gains_by(&self, new: &UploaderConfig) -> bool {
        let members = &self.uploader.committee().terms().members;
        let named = |config: &UploaderConfig| {
            let all = authorities_in(config.access.ca_pem.as_deref().unwrap_or_default());
            let all = all.iter().map(|it| authority_hash(it));
            BTreeSet::from_iter(all.filter(|it| members.iter().any(|member| member.authority == Some(*it))))
        };
        new.access.ca_pem != self.config.access.ca_pem && {
            let (old, new) = (named(&self.config), named(new));
            new.is_superset(&old) && new != old
        }
    }
}

fn uploader_of((_, result): &Creation) -> Result<Uploader, String> {
    result.as_ref().map(|made| made.uploader.clone()).map_err(Clone::clone)
}

impl Uploaders {
    /// Changes to the settings' tokens and authorities are taken up.
    pub fn new(
        follower: HandoverFollower,
        handover_file: Option<HandoverFile>,
        config: Live<UploaderConfig>,
    ) -> Self {
        Self { follower, handover_file: handover_file.map(Mutex::new), config, made: Mutex::default() }
    }

    /// Asks the operators for handovers, and keeps them. A write that fails is tried again the next time.
    pub(crate) async fn follow_handovers(&self) {
        let is_new = self.follower.refresh().await;
        let committee_chain = self.follower.committee_chain();
        if is_new {
            let epoch = committee_chain.last_fixed().terms().epoch;
            match committee_chain.announced() {
                Some(_) => tracing::info!(epoch, "learned that a committee is announced"),
                None => tracing::info!(epoch, "learned of a new committee"),
            }
        }
        if let Some(Err(error)) = self.handover_file.as_ref().map(|file| file.lock().keep(&committee_chain)) {
            tracing::error!(%error, "cannot write the file given as --handovers");
        }
        self.ask_time();
    }

    /// Makes an uploader again if it lacked an authority that has come.
    pub(crate) fn take_new_authorities(&self) {
        let (config, epoch) = (self.config.get(), self.committee_in_charge().terms().epoch);
        for made in self.made.lock().range_mut(epoch..).filter_map(|(_, (_, it))| it.as_mut().ok()) {
            if made.gains_by(&config)
                && let Ok(new) = Made::new(made.uploader.committee(), config.clone())
            {
                // Their meters are told to send the old one's parcels again.
                std::mem::replace(made, new).uploader.retire();
            }
        }
    }

    /// Asks the operators for the time, without waiting for it. A wrong clock may take a committee that has left for the one
    /// in charge, so the newest is asked too.
    pub(crate) fn ask_time(&self) {
        let newest = self.follower.committee_chain().newest().clone();
        for uploader in [self.committee_in_charge(), newest].iter().filter_map(|it| self.to(it).ok()) {
            uploader.signed_times();
        }
    }

    /// Has certificates checked by the newest committee's time, if that proves this machine's wrong. Returns whether it did.
    pub(crate) async fn correct_certificate_clock(&self) -> bool {
        let Ok(uploader) = self.to(self.follower.committee_chain().newest()) else { return false };
        uploader.correct_certificate_clock().await
    }

    /// A reading of this machine's clock, corrected as far as the newest committee that has told the time shows it to be wrong.
    pub(crate) fn correct_time(&self, own: UnixMs) -> UnixMs {
        let (newest, made) = (self.follower.committee_chain().newest().terms().epoch, self.made.lock());
        let mut uploaders = made.range(..=newest).rev().filter_map(|(_, (_, it))| it.as_ref().ok());
        uploaders.find_map(|it| it.uploader.correct_time(own)).unwrap_or(own)
    }

    /// The committee of the newest interval, which is the one that meters ask.
    pub(crate) fn committee_in_charge(&self) -> Arc<Committee> {
        let (chain, now) = (self.follower.committee_chain(), self.correct_time(now_ms()));
        chain.committee_at(chain.trusted().schedule().last_opened(now).unwrap_or(0)).clone()
    }

    /// The uploader to that committee, or to the last before it that has had one.
    pub(crate) fn in_use(&self) -> Option<Uploader> {
        let epoch = self.committee_in_charge().terms().epoch;
        self.made.lock().range(..=epoch).rev().find_map(|(_, it)| uploader_of(it).ok())
    }

    /// The uploader to one of the chain's committees.
    pub fn to(&self, committee: &Arc<Committee>) -> Result<Uploader, String> {
        let (epoch, mut made) = (committee.terms().epoch, self.made.lock());
        let stands = |(when, result): &&Creation| result.is_ok() || when.elapsed() < FAILURE_STANDS;
        if made.get(&epoch).filter(stands).is_none() {
            committee.prepare_keys();
            let result = Made::new(committee, self.config.get());
            made.insert(epoch, (Instant::now(), result.inspect_err(|error| tracing::error!("{error}"))));
        }
        uploader_of(&made[&epoch])
    }

    /// All the uploaders, starting with the newest epoch's.
    pub(crate) fn all(&self) -> Vec<Uploader> {
        self.made.lock().values().rev().filter_map(|it| uploader_of(it).ok()).collect()
    }
}
