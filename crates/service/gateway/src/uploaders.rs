//! Keeps one uploader for each epoch's committee.

use crate::HandoverFile;
use gridsum_client::{HandoverFollower, Uploader};
use gridsum_protocol::committee::Committee;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long a failure to make an uploader is remembered. Making one reads files, which must not happen for every
/// parcel.
const FAILURE_STANDS: Duration = Duration::from_secs(1);

/// Makes an uploader, or says why it cannot.
pub type MakeUploader = Box<dyn Fn(Arc<Committee>) -> Result<Uploader, String> + Send + Sync>;

/// The uploader to each committee.
pub struct Uploaders {
    pub(crate) follower: HandoverFollower,
    handover_file: Option<Mutex<HandoverFile>>,
    make: MakeUploader,
    /// The uploaders that have been made, by epoch. One that is no longer used holds no connections.
    made: Mutex<BTreeMap<u32, Creation>>,
}

/// When making an uploader was last tried, and what came of it.
type Creation = (Instant, Result<Uploader, String>);

impl Uploaders {
    /// `make` is not called until an epoch's first report comes, so that it reads the token for a new operator as late
    /// as possible.
    pub fn new(follower: HandoverFollower, handover_file: Option<HandoverFile>, make: MakeUploader) -> Self {
        Self { follower, handover_file: handover_file.map(Mutex::new), make, made: Mutex::default() }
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
    }

    /// The uploader to one of the chain's committees.
    pub fn to(&self, committee: &Arc<Committee>) -> Result<Uploader, String> {
        let (epoch, mut made) = (committee.terms().epoch, self.made.lock());
        let stands = |(when, result): &&Creation| result.is_ok() || when.elapsed() < FAILURE_STANDS;
        if let Some((_, result)) = made.get(&epoch).filter(stands) {
            return result.clone();
        }
        committee.prepare_keys();
        let result = (self.make)(committee.clone()).inspect_err(|error| tracing::error!("{error}"));
        made.insert(epoch, (Instant::now(), result.clone()));
        result
    }

    /// All the uploaders, starting with the newest epoch's.
    pub(crate) fn all(&self) -> Vec<Uploader> {
        self.made.lock().values().rev().filter_map(|(_, result)| result.clone().ok()).collect()
    }
}
