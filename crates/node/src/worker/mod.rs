//! A worker: one operator's process for one slice of the meters.
//!
//! The `clerk` opens a round for each interval and retires it once its totals are safe. A `driver` feeds each
//! round its events and runs its jobs, and a `writer` carries out its actions behind the disk. `catch_up`
//! fetches what was published while this worker was away.

mod catch_up;
mod clerk;
mod driver;
mod reply;
mod status;
mod writer;

pub use reply::Reply;

use crate::engine::Command;
use crate::metrics::Metrics;
use crate::net::{ArchiveMessage, Envelope, Outbox, Transport};
use crate::store::{Archive, StoreError};
use crate::{Cores, Retention, Runtime, Tap};
use commonware_runtime::Handle;
use driver::{RoundHandle, Submission};
use gridsum_aggregator::{Event, List, Peer, Progress, Seat, Source, Tuning};
use gridsum_protocol::answer::{Answer, Notice};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::upload::Upload;
use gridsum_protocol::{Interval, UnixMs};
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::UNIX_EPOCH;
use tokio::sync::mpsc;

/// A peer that has been silent this long is taken to be down. Idle peers speak twice a second.
const SILENCE_MS: u64 = 3_000;
/// No honest vote or certificate is longer.
const ENGINE_MESSAGE_BYTES_MAX: usize = 16 << 10;

/// What a worker is made from.
pub struct Parts {
    /// Who it is.
    pub seat: Arc<Seat>,
    /// Its links.
    pub transport: Arc<dyn Transport>,
    /// Its threads.
    pub cores: Cores,
    /// Its timers.
    pub tuning: Tuning,
    /// How long it keeps data.
    pub retention: Retention,
    /// [`crate::NoTap`], outside tests.
    pub tap: Arc<dyn Tap>,
}

/// A running worker, shared by its tasks and its HTTP handlers.
pub struct Worker<E: Runtime> {
    context: E,
    seat: Arc<Seat>,
    outbox: Outbox,
    cores: Cores,
    tuning: Tuning,
    retention: Retention,
    archive: Archive<E>,
    rounds: RwLock<BTreeMap<Interval, RoundHandle>>,
    catch_up: mpsc::Sender<(PublicKey, ArchiveMessage)>,
    contacts: Mutex<BTreeMap<PublicKey, Contact>>,
    /// The last failure to write, until writing works again.
    trouble: Mutex<Option<String>>,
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
}

impl<E: Runtime> Worker<E> {
    /// Opens the disk and starts the worker's tasks. The handle ends only if one of them fails.
    pub async fn start(context: E, parts: Parts) -> Result<(Arc<Self>, Handle<()>), StoreError> {
        let Parts { seat, transport, cores, tuning, retention, tap } = parts;
        tap.attach(&seat, transport.clone());
        let (catch_up, messages) = mpsc::channel(64);
        let worker = Arc::new(Self {
            archive: Archive::open(context.child("archive")).await?,
            context: context.child("shared"),
            seat,
            outbox: Outbox { transport, tap, metrics: Arc::new(Metrics::new()) },
            cores,
            tuning,
            retention,
            rounds: RwLock::default(),
            catch_up,
            contacts: Mutex::default(),
            trouble: Mutex::default(),
        });
        let (for_clerk, for_catch_up, for_archive) = (worker.clone(), worker.clone(), worker.clone());
        let task = context.spawn(async move |context| {
            let clerk = context.child("clerk").spawn(|context| clerk::run(context, for_clerk));
            let catch_up =
                context.child("catch_up").spawn(|context| catch_up::run(context, for_catch_up, messages));
            let archivist = context
                .child("archivist")
                .dedicated()
                .spawn(|context| clerk::keep_archive(context, for_archive));
            let _ = futures::future::select_all([clerk, catch_up, archivist]).await;
        });
        Ok((worker, task))
    }

    /// Takes an upload, waiting only for room in the round's queue. The answers follow through the reply.
    pub async fn upload(&self, source: Source, mut upload: Upload) -> Reply<E> {
        let interval = upload.interval;
        let seat = self.seat(interval);
        let (answers, reply) =
            Reply::new(self.context.child("reply"), seat.clone(), self.outbox.metrics.clone(), &upload);
        let _ = answers.send(self.outbox.tap.upload(&mut upload));
        let round = self.rounds.read().get(&interval).map(|round| round.uploads.clone());
        let counted =
            round.is_none() || (self.archive.is_published(interval) && self.archive.has_list(interval));
        if counted && let Some(list) = self.archive.list(interval).await {
            let _ = answers.send(answers_from(&list, &seat, &upload));
        } else if let Some(round) = round {
            let _ = round.send(Submission { source, upload, answers }).await;
        } else {
            let notice = Answer::Notice(self.excuse(interval));
            let _ =
                answers.send((0..upload.reports.len() as u16).map(|position| (position, notice)).collect());
        }
        reply
    }

    /// The seat from which this worker serves an interval.
    pub fn seat(&self, _interval: Interval) -> Arc<Seat> {
        self.seat.clone()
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

    /// The peers that have spoken lately.
    pub fn contacts(&self) -> BTreeMap<Peer, Contact> {
        let recent = |(key, contact): (&PublicKey, &Contact)| {
            (contact.heard_ms.abs_diff(self.now()) < SILENCE_MS)
                .then_some((peer_of(&self.seat, key)?, contact.clone()))
        };
        self.contacts.lock().iter().filter_map(recent).collect()
    }

    /// Whether this worker can save readings now; if not, why.
    pub fn readiness(&self) -> Result<(), String> {
        if let Some(trouble) = self.trouble.lock().clone() {
            return Err(trouble);
        }
        let threshold = self.seat.threshold();
        let mut contacts = self.contacts();
        contacts.retain(|peer, _| peer.slice == self.seat.me.slice);
        if contacts.len() + 1 < threshold.quorum() {
            return Err(format!(
                "linked to {} of the {} peers that are needed",
                contacts.len(),
                threshold.quorum() - 1
            ));
        }
        // One interval's lag is only the moment between two workers learning of the same totals.
        let below = self.archive.held().borrow().below;
        if contacts.values().filter(|contact| contact.held.below > below + 1).count() >= threshold.witnesses()
        {
            return Err(format!("catching up from interval {below}"));
        }
        Ok(())
    }

    /// The time by this worker's clock.
    pub fn now(&self) -> UnixMs {
        let now = self.context.current().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as UnixMs;
        now.saturating_add_signed(self.outbox.tap.clock_offset_ms())
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        &self.outbox.metrics
    }

    /// Routes a peer's message, waiting for room. One about an interval that is not open here is dropped.
    pub(crate) async fn receive(&self, from: PublicKey, envelope: Envelope) {
        let Some(peer) = peer_of(&self.seat, &from).filter(|_| self.outbox.tap.inbound(&from, &envelope))
        else {
            return;
        };
        let round = |interval| self.rounds.read().get(&interval).cloned();
        match envelope {
            Envelope::Round(interval, message) => {
                if let Some(round) = round(interval) {
                    let _ = round.events.send(Event::Message(peer, message)).await;
                }
            }
            Envelope::Engine(interval, channel, bytes) => {
                if let Some(round) = round(interval).filter(|_| bytes.len() <= ENGINE_MESSAGE_BYTES_MAX) {
                    let _ = round.engine.send(Command::Message(from, channel, bytes)).await;
                }
            }
            Envelope::Archive(message) => drop(self.catch_up.try_send((from, message))),
        }
    }

    /// Why there is neither a round nor a list for an interval.
    fn excuse(&self, interval: Interval) -> Notice {
        if self.seat.committee.schedule().opening(interval) > self.now() {
            Notice::Future
        } else if self.is_pruned(interval) {
            Notice::Unknown
        } else {
            Notice::Busy
        }
    }

    fn complain(&self, interval: Option<Interval>, error: &dyn std::fmt::Display) {
        self.metrics().disk_errors.inc();
        let error = error.to_string();
        if self.trouble.lock().replace(error.clone()).is_none() {
            tracing::error!(interval, "{error}");
        }
    }
}

/// The workers that a seat talks to: its counterparts at other operators, and its own operator's others.
pub fn neighbours(seat: &Seat) -> impl Iterator<Item = (Peer, &gridsum_protocol::committee::Worker)> {
    let me = seat.me;
    let siblings = (0..seat.committee.slices()).map(move |slice| Peer { slice, ..me });
    let siblings = siblings.filter(move |peer| *peer != me && (peer.slice == 0 || me.slice == 0));
    seat.counterparts()
        .chain(siblings)
        .filter_map(|peer| Some((peer, seat.committee.worker(peer.operator, peer.slice)?)))
}

fn peer_of(seat: &Seat, key: &PublicKey) -> Option<Peer> {
    neighbours(seat).find_map(|(peer, worker)| (worker.link_key == *key).then_some(peer))
}

fn answers_from(list: &List, seat: &Seat, upload: &Upload) -> Vec<(u16, Answer)> {
    let verdict = |report: &Option<gridsum_protocol::report::Report>| {
        let report = report.as_ref().ok_or(Notice::Malformed)?;
        let slot = seat.screen(upload.interval, report.header())?;
        Ok(list.verdict(seat.roll.district_of(slot), report.header().meter, &report.id()))
    };
    (0..=u16::MAX)
        .zip(upload.reports.iter().map(|report| verdict(report).map_or_else(Answer::Notice, Answer::Verdict)))
        .collect()
}
