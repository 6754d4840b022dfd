//! A worker: one operator's process for one slice of the meters.
//!
//! The `clerk` opens a round for each interval and retires it once its totals are safe. `ingress` finds each
//! datagram its round, as `uploads` does each upload, whose `reply` signs the answers. A `driver` feeds each round its events and runs its jobs,
//! and a `writer` carries out its actions behind the disk, and answers its `requests`. `catch_up` fetches what was
//! published while this worker was away, and `serving` gives it to peers.
//! The `registrar` follows amendments, and `tenure` says what they make of this worker.

mod catch_up;
mod clerk;
mod docket;
mod driver;
mod ingress;
mod jobs;
mod registrar;
mod reply;
mod requests;
mod serving;
mod status;
mod tenure;
mod uploads;
mod writer;

pub use ingress::{Intake, Responder, Stamp};
pub use registrar::SubmitError;
pub use reply::Reply;
pub use tenure::{Post, Standing, neighbours};

use crate::aside::Errand;
use crate::engine::Command;
use crate::metrics::Metrics;
use crate::net::{AmendmentMessage, ArchiveMessage, Envelope, Outbox, Transport};
use crate::store::{Archive, StoreError};
use crate::{Aside, Cores, Retention, Runtime, Tap};
use commonware_runtime::Handle;
use driver::RoundHandle;
use gridsum_aggregator::{Event, Peer, Progress, Tuning};
use gridsum_protocol::amendment::Amendment;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Hash, Interval, UnixMs, wire};
use parking_lot::{Mutex, RwLock};
use registrar::{Registrar, Submission};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::UNIX_EPOCH;
use tenure::Tenure;
use tokio::sync::{mpsc, oneshot};

/// A peer that has been silent this long is taken to be down. Idle peers speak twice a second.
const SILENCE_MS: u64 = 3_000;
/// No honest vote or certificate is longer.
const ENGINE_MESSAGE_BYTES_MAX: usize = 16 << 10;

/// What a worker is made from.
pub struct Parts {
    /// Who it is.
    pub post: Post,
    /// Its links.
    pub transport: Arc<dyn Transport>,
    /// Its threads.
    pub cores: Cores,
    /// Its threads for what no open interval waits for.
    pub aside: Aside,
    /// Its timers.
    pub tuning: Tuning,
    /// How long it keeps data.
    pub retention: Retention,
    /// [`crate::NoTap`], outside tests.
    pub tap: Arc<dyn Tap>,
}

/// A running worker, shared by its tasks and its HTTP handlers.
pub struct Worker<E: Runtime> {
    context: Arc<E>,
    tenure: Tenure,
    outbox: Outbox,
    cores: Arc<Cores>,
    aside: Aside,
    tuning: Tuning,
    retention: Retention,
    archive: Archive<E>,
    rounds: RwLock<BTreeMap<Interval, RoundHandle>>,
    watermark: ingress::Watermark,
    catch_up: mpsc::Sender<(PublicKey, ArchiveMessage)>,
    registrar: mpsc::Sender<(PublicKey, AmendmentMessage)>,
    submissions: mpsc::Sender<Submission>,
    contacts: Mutex<BTreeMap<PublicKey, Contact>>,
    trouble: Mutex<Trouble>,
}

/// The last failures to write, until that kind of writing works again.
#[derive(Default)]
struct Trouble {
    round: Option<String>,
    archive: Option<String>,
}

/// What a peer last said of itself.
#[derive(Clone, Debug)]
pub struct Contact {
    /// When, by this worker's clock.
    pub heard_ms: UnixMs,
    /// When, by its own.
    pub clock_ms: UnixMs,
    /// The totals that it claims to have.
    pub held: crate::store::Held,
    /// The fingerprint of its first committee file.
    pub committee: Hash,
}

impl<E: Runtime> Worker<E> {
    /// Opens the disk and starts the worker's tasks. The handle ends only if one of them fails.
    ///
    /// Totals, lists and evidence go to the storage of `outer`, which may be the same as that of `context`.
    pub async fn start(context: E, outer: E, parts: Parts) -> Result<(Arc<Self>, Handle<()>), StoreError> {
        let Parts { post, transport, cores, aside, tuning, retention, tap } = parts;
        post.seat.iter().for_each(|seat| tap.attach(0, seat, transport.clone()));
        let (registrar, from_peers) = mpsc::channel(registrar::QUEUE_MAX);
        let (submissions, submitted) = mpsc::channel(registrar::QUEUE_MAX);
        let (catch_up, messages) = mpsc::channel(16);
        let worker = Arc::new(Self {
            archive: Archive::open(context.child("archive"), outer).await?,
            context: Arc::new(context.child("shared")),
            tenure: Tenure::new(post),
            outbox: Outbox { transport, tap, metrics: Arc::new(Metrics::new()) },
            cores: Arc::new(cores),
            aside,
            tuning,
            retention,
            rounds: RwLock::default(),
            watermark: Default::default(),
            catch_up,
            registrar,
            submissions,
            contacts: Mutex::default(),
            trouble: Mutex::default(),
        });
        let registrar = Registrar::open(context.child("register"), worker.clone()).await?;
        let unfinished = worker.archive.unfinished().await;
        let oldest_live = unfinished.iter().copied().fold(worker.standing().settled, Interval::min);
        worker.tenure.oldest_live.store(oldest_live, Ordering::Relaxed);
        worker.relink();
        let (for_clerk, for_catch_up, for_archive) = (worker.clone(), worker.clone(), worker.clone());
        let task = context.spawn(async move |context| {
            let clerk = context.child("clerk").spawn(|context| clerk::run(context, for_clerk, unfinished));
            let catch_up = context
                .child("catch_up")
                .dedicated()
                .spawn(|context| catch_up::run(context, for_catch_up, messages));
            let archivist = context
                .child("archivist")
                .dedicated()
                .spawn(|context| clerk::keep_archive(context, for_archive));
            let registrar = context
                .child("registrar")
                .dedicated()
                .spawn(|context| registrar.run(context, from_peers, submitted));
            let _ = futures::future::select_all([clerk, catch_up, archivist, registrar]).await;
        });
        Ok((worker, task))
    }

    /// Reads an amendment from anyone, and submits it. One is taken at a time, and parties take turns, so all that
    /// strangers can put before the registrar's own work is one check.
    pub(crate) async fn hand_in(
        self: &Arc<Self>,
        party: u64,
        bytes: bytes::Bytes,
    ) -> Result<Result<(), SubmitError>, wire::DecodeError> {
        let worker = self.clone();
        let submit = async move { Ok(worker.submit(wire::decode_versioned(&bytes)?).await) };
        self.aside.run(Errand::Amendment(party), submit).await.unwrap_or(Ok(Err(SubmitError::Full)))
    }

    /// Checks an amendment and puts it on disk, to be spread and voted for.
    pub async fn submit(&self, amendment: Amendment) -> Result<(), SubmitError> {
        let (reply, outcome) = oneshot::channel();
        self.submissions.send((Arc::new(amendment), reply)).await.or(Err(SubmitError::Full))?;
        outcome.await.unwrap_or(Err(SubmitError::Full))
    }

    /// Past intervals.
    pub fn archive(&self) -> &Archive<E> {
        &self.archive
    }

    /// Whether an interval is too old for its reports to be kept.
    pub fn are_reports_pruned(&self, interval: Interval) -> bool {
        interval < self.archive.held().borrow().below.saturating_sub(self.retention.reports)
    }

    /// Whether an interval is too old for its list to be kept.
    pub fn is_pruned(&self, interval: Interval) -> bool {
        interval < self.archive.lists_floor(&self.retention)
    }

    /// Where each open round stands.
    pub fn progress(&self) -> BTreeMap<Interval, Progress> {
        self.rounds
            .read()
            .iter()
            .filter_map(|(interval, round)| Some((*interval, round.progress.lock().clone()?)))
            .collect()
    }

    /// The neighbours that have spoken lately, in an interval's committee or the next that this worker is in.
    pub fn contacts(&self, interval: Interval) -> Vec<(Peer, PublicKey, Contact)> {
        let Some((committee, me)) = self.engagement(interval) else { return Vec::new() };
        let (contacts, now) = (self.contacts.lock(), self.now());
        let recent = |key| contacts.get(&key).filter(|contact| contact.heard_ms.abs_diff(now) < SILENCE_MS);
        neighbours(&committee, me)
            .filter_map(|(peer, worker)| Some((peer, worker.link_key, recent(worker.link_key)?.clone())))
            .collect()
    }

    /// The time by this worker's clock.
    pub fn now(&self) -> UnixMs {
        let now = self.context.current().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as UnixMs;
        now.saturating_add_signed(self.clock_offset_ms())
    }

    /// How far that is ahead of the machine's.
    pub(crate) fn clock_offset_ms(&self) -> i64 {
        self.outbox.tap.clock_offset_ms()
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        &self.outbox.metrics
    }

    /// Whether an interval is between its close and its totals.
    pub(crate) fn is_busy(&self) -> bool {
        let now = self.now();
        let open: Vec<_> = self.rounds.read().keys().copied().collect();
        open.into_iter().any(|interval| {
            self.committee_at(interval).schedule().close(interval) <= now
                && !self.archive.is_published(interval)
        })
    }

    /// Routes a peer's message, waiting for room. One about an interval that is not open here is dropped.
    ///
    /// Peers wait for room in turn, so none can fill a queue against the others. Returns how many bytes were sent
    /// to help the peer catch up.
    pub(crate) async fn receive(self: &Arc<Self>, from: PublicKey, envelope: Envelope) -> usize {
        if !self.is_peer(&from) || !self.outbox.tap.inbound(&from, &envelope) {
            return 0;
        }
        // A peer has a say only in the intervals of its own epochs, and under its number there.
        let round = |interval| {
            let round = self.rounds.read().get(&interval).cloned()?;
            let sender = neighbours(&round.seat.committee, round.seat.me).find(|(_, w)| w.link_key == from);
            let (peer, _) = sender?;
            Some((peer, round))
        };
        match envelope {
            Envelope::Round(interval, message) => {
                if let Some((peer, round)) = round(interval) {
                    let _ = round.events.send(Event::Message(peer, message)).await;
                }
            }
            Envelope::Engine(interval, channel, bytes) => {
                if let Some((_, round)) = round(interval).filter(|_| bytes.len() <= ENGINE_MESSAGE_BYTES_MAX)
                {
                    let _ = round.engine.send(Command::Message(from, channel, bytes)).await;
                }
            }
            Envelope::Archive(ArchiveMessage::WantTotals(interval)) => {
                return self.serve_totals(from, interval).await;
            }
            Envelope::Archive(ArchiveMessage::WantList { interval, after }) => {
                return self.serve_list(from, interval, after).await;
            }
            Envelope::Amendment(AmendmentMessage::Want(digest)) => {
                return self.serve_amendment(from, digest).await;
            }
            Envelope::Amendment(message) => drop(self.registrar.send((from, message)).await),
            Envelope::Archive(message) => drop(self.catch_up.send((from, message)).await),
        }
        0
    }

    fn disk_trouble(&self) -> Option<String> {
        let trouble = self.trouble.lock();
        trouble.round.as_ref().or(trouble.archive.as_ref()).cloned()
    }

    fn complain(&self, interval: Option<Interval>, error: &dyn std::fmt::Display) {
        self.metrics().disk_errors.inc();
        let error = error.to_string();
        let mut trouble = self.trouble.lock();
        let last = if interval.is_some() { &mut trouble.round } else { &mut trouble.archive };
        if last.replace(error.clone()).is_none() {
            tracing::error!(interval, "{error}");
        }
    }
}
