//! Getting the totals and lists of intervals that were published without this worker.
//!
//! Totals carry a quorum's signatures and name their lists, so any one peer can supply either. A worker that
//! missed an interval never needs its shares.

use super::{Contact, Worker};
use crate::Runtime;
use crate::net::{ArchiveMessage, Envelope};
use crate::store::Held;
use gridsum_aggregator::List;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::list::Listed;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Interval, UnixMs};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

const PERIOD: Duration = Duration::from_millis(500);
const RETRY_MS: u64 = 1_000;
/// How many intervals' totals are asked for at once.
const TOTALS_WINDOW: usize = 16;
/// How many scattered intervals a worker says that it holds.
const HOLDINGS_MAX: usize = 256;
/// A megabyte.
pub(super) const PIECE_ENTRIES: usize = 25_000;
/// How long a worker's own round has to produce the list, before a peer is asked for it.
const OWN_LIST_MS: u64 = 3_000;
/// How often the log may say that committee files differ. A liar can make it say so.
const COMPLAINT_MS: u64 = 60_000;

struct CatchUp<E: Runtime> {
    worker: Arc<Worker<E>>,
    /// Who has been asked for which totals, and when.
    asked: BTreeMap<(Interval, PublicKey), UnixMs>,
    /// Published intervals without a list, and when to ask for it next.
    listless: BTreeMap<Interval, UnixMs>,
    download: Option<Download>,
    /// Counts downloads, so that each tries another peer.
    attempts: usize,
    complained_ms: Option<UnixMs>,
}

struct Download {
    totals: Arc<Publication>,
    from: PublicKey,
    entries: Vec<Listed>,
    asked_ms: UnixMs,
}

pub(super) async fn run<E: Runtime>(
    context: E,
    worker: Arc<Worker<E>>,
    mut messages: mpsc::Receiver<(PublicKey, ArchiveMessage)>,
) {
    let mut held = worker.archive.held();
    let mut catch_up = CatchUp {
        worker,
        asked: BTreeMap::new(),
        listless: BTreeMap::new(),
        download: None,
        attempts: 0,
        complained_ms: None,
    };
    let mut tick = Box::pin(context.sleep(Duration::ZERO));
    loop {
        tokio::select! {
            biased;
            () = &mut tick => {
                tick.set(context.sleep(PERIOD));
                catch_up.announce();
                catch_up.compare_committees();
                catch_up.ask_for_list().await;
            }
            Some((from, message)) = messages.recv() => catch_up.receive(from, message).await,
            Ok(()) = held.changed() => catch_up.announce(),
        }
    }
}

impl<E: Runtime> CatchUp<E> {
    fn announce(&self) {
        let held = self.worker.archive.held().borrow().clone();
        let holdings = ArchiveMessage::Holdings {
            below: held.below,
            others: held.others.into_iter().rev().take(HOLDINGS_MAX).collect(),
            now_ms: self.worker.now(),
            committee: self.worker.tenure.first,
        };
        self.worker.outbox.send(self.worker.peer_keys(), &Envelope::Archive(holdings));
    }

    fn compare_committees(&mut self) {
        let (below, now) = (self.worker.archive.held().borrow().below, self.worker.now());
        if self.complained_ms.is_none_or(|last| now.abs_diff(last) >= COMPLAINT_MS)
            && let Some(mismatch) = self.worker.committee_mismatch(below)
        {
            self.complained_ms = Some(now);
            tracing::error!("{mismatch}");
        }
    }

    async fn receive(&mut self, from: PublicKey, message: ArchiveMessage) {
        match message {
            ArchiveMessage::Holdings { below, others, now_ms, committee } => {
                let held = Held { below, others: others.into_iter().take(HOLDINGS_MAX).collect() };
                self.ask_for_totals(from, &held);
                self.worker
                    .contacts
                    .lock()
                    .insert(from, Contact { heard_ms: self.worker.now(), clock_ms: now_ms, held, committee });
            }
            // Requests are served elsewhere, and never come here.
            ArchiveMessage::WantTotals(_) | ArchiveMessage::WantList { .. } => {}
            ArchiveMessage::Totals(totals) => {
                let interval = totals.interval();
                if !self.worker.archive.is_published(interval)
                    && totals.verify(&self.worker.committee_at(interval)).is_ok()
                {
                    tracing::info!(interval, "took the totals from a peer");
                    self.worker.archive.add_totals(totals);
                }
            }
            ArchiveMessage::ListPiece { interval, after, entries } => {
                let expected = |download: &mut Download| {
                    let length = (download.length(&self.worker) - download.entries.len()).min(PIECE_ENTRIES);
                    (download.from, download.totals.interval(), download.entries.len(), length)
                        == (from, interval, after as usize, entries.len())
                };
                if let Some(mut download) = self.download.take_if(expected) {
                    download.entries.extend(entries);
                    self.continue_download(download);
                    self.ask_for_list().await;
                }
            }
        }
    }

    /// An interval is asked of up to `f + 1` peers that claim it, so liars that never answer delay nothing.
    fn ask_for_totals(&mut self, from: PublicKey, theirs: &Held) {
        let (mine, now) = (self.worker.archive.held().borrow().clone(), self.worker.now());
        self.asked
            .retain(|(interval, _), asked| !mine.contains(*interval) && now.abs_diff(*asked) < RETRY_MS);
        let claimed = (mine.below..theirs.below).chain(theirs.others.iter().copied());
        for interval in claimed.filter(|interval| !mine.contains(*interval)).take(TOTALS_WINDOW) {
            let askees = self.asked.keys().filter(|(asked, _)| *asked == interval).count();
            let busy = self.asked.keys().filter(|(_, peer)| *peer == from).count() >= TOTALS_WINDOW;
            if askees < self.worker.committee_at(interval).threshold().witnesses()
                && !busy
                && !self.asked.contains_key(&(interval, from))
            {
                self.asked.insert((interval, from), now);
                self.send(from, ArchiveMessage::WantTotals(interval));
            }
        }
    }

    /// Starts on the list that has waited longest, unless a download is making progress.
    async fn ask_for_list(&mut self) {
        let (worker, now) = (self.worker.clone(), self.worker.now());
        self.download.take_if(|download| now.abs_diff(download.asked_ms) >= 2 * RETRY_MS);
        let held = worker.archive.held().borrow().clone();
        let kept = (worker.archive.lists_floor(&worker.retention)..held.below).chain(held.others);
        let served = |interval| worker.place_in(&worker.committee_at(interval)).is_some();
        let due = |interval| (interval, self.listless.get(&interval).copied().unwrap_or(now + OWN_LIST_MS));
        self.listless = kept
            .filter(|interval| !worker.archive.has_list(*interval) && served(*interval))
            .map(due)
            .collect();
        // A list that cannot be written stays in memory.
        let can_store = worker.trouble.lock().archive.is_none();
        let next = self
            .listless
            .iter_mut()
            .filter(|(_, due)| **due <= now)
            .min_by_key(|(interval, due)| (**due, !**interval));
        let Some((&interval, due)) = next.filter(|_| self.download.is_none() && can_store) else { return };
        *due = now + RETRY_MS;

        let mut holders = worker.contacts(interval);
        holders.retain(|(peer, _, contact)| peer.slice == worker.slice() && contact.held.contains(interval));
        self.attempts += 1;
        let holder = self.attempts.checked_rem(holders.len()).map(|index| holders[index].1);
        if let (Some(from), Some(totals)) = (holder, worker.archive.totals(interval).await) {
            self.continue_download(Download { totals, from, entries: Vec::new(), asked_ms: now });
        }
    }

    fn continue_download(&mut self, mut download: Download) {
        let interval = download.totals.interval();
        if download.entries.len() < download.length(&self.worker) {
            self.send(
                download.from,
                ArchiveMessage::WantList { interval, after: download.entries.len() as u32 },
            );
            download.asked_ms = self.worker.now();
            self.download = Some(download);
            return;
        }
        let (mut list, mut rest) = (List::default(), &download.entries[..]);
        for count in download.counts(&self.worker) {
            list.push(rest.split_off(..count).unwrap_or_default().to_vec());
        }
        if list.matches(&download.totals, self.worker.slice()) {
            tracing::info!(interval, "took the list from a peer");
            self.worker.archive.add_list(interval, Arc::new(list));
        }
    }

    fn send(&self, to: PublicKey, message: ArchiveMessage) {
        self.worker.outbox.send([to], &Envelope::Archive(message));
    }
}

impl Download {
    /// How many entries each district has in this worker's slice.
    fn counts<E: Runtime>(&self, worker: &Worker<E>) -> impl Iterator<Item = usize> {
        let slice = usize::from(worker.slice());
        self.totals
            .districts()
            .iter()
            .map(move |statement| statement.list.get(slice).map_or(0, |part| part.count as usize))
    }

    fn length<E: Runtime>(&self, worker: &Worker<E>) -> usize {
        self.counts(worker).sum()
    }
}
