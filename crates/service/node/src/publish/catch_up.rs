//! Getting the totals and lists of intervals that were published without this worker.
//!
//! Totals carry a quorum's signatures and name their lists, so any one peer can supply either. A worker that
//! missed an interval never needs its shares.

use super::partial_totals::{PartialTotals, TOTALS_WINDOW};
use crate::Runtime;
use crate::ingress::Ingress;
use crate::membership::Membership;
use crate::peers::heartbeats::{Heartbeat, Heartbeats};
use crate::peers::{
    ArchiveMessage, DropReason, Envelope, HOLDINGS_MAX, LACKED_LISTS_MAX, PIECE_ENTRIES, TotalsPiece,
};
use crate::recovery::clock::{MonotonicMs, PeerClock};
use crate::storage::Held;
use crate::worker::services::Services;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::list::{List, Listed};
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Interval, Slice};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, watch};

/// How many of peers' messages may wait.
pub(crate) const QUEUE_MAX: usize = 16;
const PERIOD: Duration = Duration::from_millis(500);
const RETRY_MS: u64 = 1_000;
/// How long to wait before asking again for totals that come in several pieces. A busy peer takes most of a second to
/// send one of the largest.
const PIECE_RETRY_MS: u64 = 5_000;
/// How long a worker's own round has to produce the list, before a peer is asked for it.
const OWN_LIST_MS: u64 = 3_000;
/// The least and the most that a peer is given for a piece of a list.
const LIST_PATIENCE_MS: RangeInclusive<u64> = 2_000..=32_000;
/// How often the log may say that protocols or committee files differ. This is limited because a liar can cause that
/// message at will.
const COMPLAINT_MS: u64 = 60_000;

pub(crate) struct CatchUp<E: Runtime> {
    services: Arc<Services<E>>,
    membership: Membership,
    ingress: Arc<Ingress<E>>,
    heartbeats: Heartbeats,
    /// The writing end of `heartbeats`.
    heard: watch::Sender<BTreeMap<PublicKey, Heartbeat>>,
    /// Who has been asked for which totals: when, and for which piece.
    asked: BTreeMap<(Interval, PublicKey), (MonotonicMs, u32)>,
    partial: PartialTotals,
    /// Published intervals without a list, each with when to ask for it next, and how often that has been done.
    missing_lists: BTreeMap<Interval, (MonotonicMs, usize)>,
    download: Option<ListDownload>,
    patience: Patience,
    complained_ms: Option<MonotonicMs>,
}

/// How long a piece of a list is waited for. It grows only once more peers have been too slow than can be lying.
struct Patience {
    ms: u64,
    lapses: usize,
}

impl Patience {
    fn note_lapse(&mut self, witnesses: usize) {
        self.lapses += 1;
        if self.lapses >= witnesses {
            *self = Self { ms: (2 * self.ms).min(*LIST_PATIENCE_MS.end()), lapses: 0 };
        }
    }

    /// `took_ms` is the time of its last piece.
    fn note_list(&mut self, took_ms: u64) {
        *self = Self { ms: (3 * took_ms).clamp(*LIST_PATIENCE_MS.start(), self.ms), lapses: 0 };
    }
}

struct ListDownload {
    totals: Arc<Publication>,
    slice: Slice,
    from: PublicKey,
    /// How many entries each district has, as the first piece says.
    counts: Vec<u32>,
    entries: Vec<Listed>,
    asked_ms: MonotonicMs,
}

impl<E: Runtime> CatchUp<E> {
    pub fn new(
        services: Arc<Services<E>>,
        membership: Membership,
        ingress: Arc<Ingress<E>>,
        heartbeats: Heartbeats,
        heard: watch::Sender<BTreeMap<PublicKey, Heartbeat>>,
    ) -> Self {
        let (asked, partial, missing_lists, download, complained_ms) = Default::default();
        Self {
            services,
            membership,
            ingress,
            heartbeats,
            heard,
            asked,
            partial,
            missing_lists,
            download,
            patience: Patience { ms: *LIST_PATIENCE_MS.start(), lapses: 0 },
            complained_ms,
        }
    }

    pub async fn run(mut self, context: E, mut messages: mpsc::Receiver<(PublicKey, ArchiveMessage)>) {
        let mut held = self.services.archive.held();
        let mut tick = Box::pin(context.sleep(Duration::ZERO));
        loop {
            tokio::select! {
                biased;
                () = &mut tick => {
                    tick.set(context.sleep(PERIOD));
                    let peers = self.membership.peer_keys();
                    self.heard.send_modify(|heard| heard.retain(|key, _| peers.contains(key)));
                    self.partial.retain(|interval| !self.services.archive.is_published(interval));
                    self.announce();
                    self.name_mismatches();
                    self.ask_for_list().await;
                }
                Some((from, message)) = messages.recv() => {
                    self.receive(from, message).await.unwrap_or_else(|why| self.services.metrics().note_drop(why));
                }
                Ok(()) = held.changed() => self.announce(),
            }
        }
    }

    /// Sends every peer a heartbeat: which totals this worker has, its clocks, and its first committee's fingerprint.
    fn announce(&self) {
        let held = self.services.archive.held().borrow().clone();
        let newest = held.others.iter().rev().copied().chain((0..held.below).rev()).take(LACKED_LISTS_MAX);
        let is_lacked = |it: &Interval| !self.services.archive.has_list(*it) && !self.services.is_pruned(*it);
        let holdings = ArchiveMessage::Holdings {
            lacks_lists: newest.filter(is_lacked).collect(),
            below: held.below,
            others: held.others.into_iter().rev().take(HOLDINGS_MAX).collect(),
            now_ms: self.services.clock.read().wall_ms,
            trusted_ms: self.services.clock.offered_ms(),
            committee: self.membership.first_fingerprint(),
            time: Some(self.ingress.signed_time()).filter(|it| it.time_ms > 0),
        };
        self.services.outbox.send(self.membership.peer_keys(), &Envelope::Archive(holdings));
    }

    /// Logs the peers that speak another protocol or have another committee file.
    fn name_mismatches(&mut self) {
        let (below, now) = (self.services.archive.front(), self.services.monotonic_ms());
        if self.complained_ms.is_some_and(|last| now.abs_diff(last) < COMPLAINT_MS) {
            return;
        }
        // `below` picks the committee that is checked.
        for mismatch in self.heartbeats.mismatches(below, now) {
            self.complained_ms = Some(now);
            tracing::error!("{mismatch}");
        }
    }

    async fn receive(&mut self, from: PublicKey, message: ArchiveMessage) -> Result<(), DropReason> {
        match message {
            ArchiveMessage::Holdings {
                below,
                others,
                mut lacks_lists,
                now_ms,
                trusted_ms,
                committee,
                time,
            } => {
                lacks_lists.truncate(LACKED_LISTS_MAX);
                lacks_lists.shrink_to_fit();
                let held = Held { below, others: others.into_iter().take(HOLDINGS_MAX).collect() };
                self.ask_for_totals(from, &held);
                let clock = PeerClock { wall_ms: now_ms, trusted_ms };
                let heartbeat = Heartbeat {
                    heard_ms: self.services.monotonic_ms(),
                    clock,
                    held,
                    lacks_lists,
                    committee,
                    time,
                };
                self.heard.send_modify(|heard| drop(heard.insert(from, heartbeat)));
            }
            // The router serves requests itself, and lives, times and files have their own tasks.
            ArchiveMessage::WantTotals { .. }
            | ArchiveMessage::WantList { .. }
            | ArchiveMessage::WantFile(..)
            | ArchiveMessage::WantEvidence(..)
            | ArchiveMessage::WantTime(_)
            | ArchiveMessage::Time(..)
            | ArchiveMessage::SitsOut(..)
            | ArchiveMessage::WantFreshTime(_)
            | ArchiveMessage::FreshTime(..)
            | ArchiveMessage::FilePiece(_)
            | ArchiveMessage::Tokens(_)
            | ArchiveMessage::Lives(_) => {
                return Err(DropReason::Misdirected);
            }
            ArchiveMessage::Totals(piece) => self.receive_totals(from, piece)?,
            ArchiveMessage::ListPiece { interval, after, counts, entries } => {
                let expected = |download: &mut ListDownload| {
                    download.from == from
                        && download.totals.interval() == interval
                        && download.entries.len() == after as usize
                };
                let mut download = self.download.take_if(expected).ok_or(DropReason::Unneeded)?;
                let took_ms = self.services.monotonic_ms().abs_diff(download.asked_ms);
                let outcome = download.add(counts, entries).and_then(|()| self.continue_download(download));
                // A liar's quick answer must not shorten the wait for the others, and only a whole list is checked.
                if self.services.archive.has_list(interval) {
                    self.patience.note_list(took_ms);
                }
                self.ask_for_list().await;
                outcome?;
            }
        }
        Ok(())
    }

    /// Asks a peer for totals that it claims to have and this worker lacks. Each interval is asked of up to `f + 1`
    /// peers, so liars that never answer delay nothing.
    ///
    /// Totals of several pieces are fetched one interval at a time, and with a longer timeout. Otherwise requests would
    /// wait at the peer for longer than the timeout, and their repeats would crowd out all else.
    fn ask_for_totals(&mut self, from: PublicKey, theirs: &Held) {
        let (mine, now) = (self.services.archive.held().borrow().clone(), self.services.monotonic_ms());
        let (window, retry_ms) =
            if self.partial.is_empty() { (TOTALS_WINDOW, RETRY_MS) } else { (1, PIECE_RETRY_MS) };
        self.asked
            .retain(|(interval, _), (asked, _)| !mine.contains(*interval) && now.abs_diff(*asked) < retry_ms);
        // Those before are the backfill's.
        let front = self.services.archive.front();
        // Long after a stuck interval, a heartbeat has room only for the newest of those that have followed it.
        let first_named = theirs.others.first().filter(|_| theirs.others.len() >= HOLDINGS_MAX);
        let stuck = self.membership.configuration().stuck;
        let unnamed = (front.max(theirs.below.saturating_add(1))..first_named.copied().unwrap_or(0))
            .filter(|it| !stuck.contains(it));
        let claimed = (front..theirs.below).chain(unnamed).chain(theirs.others.range(front..).copied());
        for interval in claimed.filter(|interval| !mine.contains(*interval)).take(window) {
            let askees = self.asked.keys().filter(|(asked, _)| *asked == interval).count();
            let busy = self.asked.keys().filter(|(_, peer)| *peer == from).count() >= TOTALS_WINDOW;
            if askees < self.membership.committee_at(interval).threshold().witnesses()
                && !busy
                && !self.asked.contains_key(&(interval, from))
            {
                self.ask_for_piece(from, interval);
            }
        }
    }

    fn ask_for_piece(&mut self, from: PublicKey, interval: Interval) {
        let piece = self.partial.next_piece(interval);
        self.asked.insert((interval, from), (self.services.monotonic_ms(), piece));
        self.send(from, ArchiveMessage::WantTotals { interval, piece });
    }

    fn receive_totals(&mut self, from: PublicKey, piece: TotalsPiece) -> Result<(), DropReason> {
        let interval = piece.interval();
        if self.services.archive.is_published(interval) {
            return Err(DropReason::Unneeded);
        }
        if !piece.is_genuine(&self.membership.committee_at(interval)) {
            return Err(DropReason::ForgedTotals);
        }
        // Only the reply to the latest request leads to a request for the next piece. Otherwise each duplicate reply
        // would start a second chain of requests.
        let was_awaited = self.asked.get(&(interval, from)).is_some_and(|(_, asked)| *asked == piece.index);
        if was_awaited {
            self.asked.remove(&(interval, from));
        }
        let added = self.partial.add(piece);
        if let Ok(Some(totals)) = added {
            tracing::info!(interval, "took the totals from a peer");
            self.services.archive.add_totals(totals);
            return Ok(());
        }
        // This peer is asked for the next piece even if another's copy of this one came first, since that other may be
        // a liar that now stops. But an older interval that it has been asked for goes first.
        let has_older = |&(older, peer): &(Interval, PublicKey)| {
            peer == from && older < interval && !self.services.archive.is_published(older)
        };
        if was_awaited && !self.asked.keys().any(has_older) {
            self.ask_for_piece(from, interval);
        }
        added.map(drop)
    }

    /// Starts to download the newest missing list, unless another download is making progress. One that `f + 1` peers have
    /// failed to supply goes behind the others.
    async fn ask_for_list(&mut self) {
        let (services, membership, now) = (&self.services, &self.membership, self.services.monotonic_ms());
        let witnesses = membership.committee_at(services.archive.front()).threshold().witnesses();
        if self.download.take_if(|download| now.abs_diff(download.asked_ms) >= self.patience.ms).is_some() {
            self.patience.note_lapse(witnesses);
        }
        let kept = services.archive.lists_to_keep(&services.retention);
        let served = |interval| membership.place_in(&membership.committee_at(interval)).is_some();
        let due = |interval| {
            (interval, self.missing_lists.get(&interval).copied().unwrap_or((now + OWN_LIST_MS, 0)))
        };
        self.missing_lists = kept
            .filter(|interval| !services.archive.has_list(*interval) && served(*interval))
            .map(due)
            .collect();
        // A list that cannot be written stays in memory, so no more are fetched while the disk refuses writes.
        let can_store = services.archive_alarm.failure().is_none();
        let next = self
            .missing_lists
            .iter_mut()
            .filter(|(_, (due, _))| *due <= now)
            .min_by_key(|(interval, (_, tries))| (*tries / witnesses, std::cmp::Reverse(**interval)));
        let Some((&interval, (due, tries))) = next.filter(|_| self.download.is_none() && can_store) else {
            return;
        };
        (*due, *tries) = (now + RETRY_MS, *tries + 1);
        let turn = tries.wrapping_add(interval as usize);

        // These are the peers in the interval's committee that sent a heartbeat lately. Each comes as its place in
        // the committee, its link key and that heartbeat.
        let mut holders = self.heartbeats.recent(interval, now);
        holders
            .retain(|(peer, _, heartbeat)| peer.slice == membership.slice() && heartbeat.has_list(interval));
        let holder = turn.checked_rem(holders.len()).map(|index| holders[index].1);
        if let (Some(from), Some(totals)) = (holder, services.archive.totals(interval).await) {
            let (slice, (counts, entries)) = (membership.slice(), Default::default());
            self.ask_for_entries(ListDownload { totals, slice, from, counts, entries, asked_ms: now });
        }
    }

    /// Asks for the next piece of a list. If the list is complete, this checks it against the totals and stores it.
    fn continue_download(&mut self, download: ListDownload) -> Result<(), DropReason> {
        if download.entries.len() < download.length() {
            self.ask_for_entries(download);
            return Ok(());
        }
        let ListDownload { totals, slice, counts, entries, .. } = download;
        let list = assemble_list(&counts, &entries, &totals, slice).ok_or(DropReason::WrongList)?;
        tracing::info!(interval = totals.interval(), "took the list from a peer");
        self.services.archive.add_list(totals.interval(), list);
        Ok(())
    }

    fn ask_for_entries(&mut self, download: ListDownload) {
        let (interval, after) = (download.totals.interval(), download.entries.len() as u32);
        self.send(download.from, ArchiveMessage::WantList { interval, after });
        self.download = Some(ListDownload { asked_ms: self.services.monotonic_ms(), ..download });
    }

    fn send(&self, to: PublicKey, message: ArchiveMessage) {
        self.services.outbox.send([to], &Envelope::Archive(message));
    }
}

impl ListDownload {
    /// Takes the next piece. The totals bound the list, and a short piece would let a liar draw it out.
    fn add(&mut self, counts: Vec<u32>, entries: Vec<Listed>) -> Result<(), DropReason> {
        if self.entries.is_empty() {
            self.counts = counts;
        }
        let parts = self.totals.statements.iter().filter_map(|it| it.list.get(usize::from(self.slice)));
        let fits = self.counts.len() == self.totals.districts().len()
            && self.length() <= parts.map(|part| part.count as usize).sum()
            && entries.len() == (self.length() - self.entries.len()).min(PIECE_ENTRIES);
        fits.then(|| self.entries.extend(entries)).ok_or(DropReason::WrongList)
    }

    fn length(&self) -> usize {
        self.counts.iter().map(|count| *count as usize).sum()
    }
}

/// The list that has so many of these entries in each district, if it is the one that the totals name for the slice.
pub(crate) fn assemble_list(
    counts: &[u32],
    mut entries: &[Listed],
    totals: &Publication,
    slice: Slice,
) -> Option<Arc<List>> {
    let mut list = List::default();
    for count in counts {
        list.push(entries.split_off(..*count as usize)?.to_vec());
    }
    list.matches(totals, slice).then(|| Arc::new(list))
}
