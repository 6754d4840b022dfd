//! Fetching the totals of settled intervals that the disk lacks: those that were skipped, and those that have rotted.
//!
//! No round waits for these, so what counts is the rate. Every peer is asked for other intervals, and for more with each
//! reply. Only when there are no more to give out is one asked of several, so liars that never answer stop nothing.

use super::partial_totals::PartialTotals;
use crate::Runtime;
use crate::membership::Membership;
use crate::peers::heartbeats::{Heartbeats, SILENCE_MS};
use crate::peers::{ArchiveMessage, DropReason, Envelope, TotalsPiece};
use crate::recovery::clock::MonotonicMs;
use crate::worker::services::Services;
use gridsum_protocol::Interval;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::totals::Publication;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// How many of peers' pieces may wait.
pub(crate) const QUEUE_MAX: usize = 16;
const PERIOD: Duration = Duration::from_millis(250);
/// A busy peer takes most of a second to send one of the largest pieces.
const PATIENCE_MS: u64 = 3_000;
/// The most intervals that one peer is asked for at once, and the most pieces that they may have together.
const WINDOW_INTERVALS: usize = 8;
const WINDOW_PIECES: usize = 256;
/// The most pieces that wait for the disk before no more are asked for.
const UNSAVED_PIECES_MAX: usize = 512;
/// The least time between two writes, since each wakes every part that follows the archive.
const WRITE_SPACING: Duration = Duration::from_millis(50);
/// How many of the newest intervals come first, as readers want those most. The rest come oldest first, and no further
/// than this past the first gap, so that which totals are held stays short to say.
const REACH: Interval = 512;

pub(crate) struct Backfill<E: Runtime> {
    services: Arc<Services<E>>,
    membership: Membership,
    heartbeats: Heartbeats,
    downloads: BTreeMap<(Interval, PublicKey), Download>,
    /// The intervals that have come whole, and wait for the disk.
    unsaved: BTreeSet<Interval>,
    /// How many pieces the last totals had.
    pieces: usize,
}

struct Download {
    partial: PartialTotals,
    asked_ms: MonotonicMs,
}

impl<E: Runtime> Backfill<E> {
    pub fn new(services: Arc<Services<E>>, membership: Membership, heartbeats: Heartbeats) -> Self {
        let (downloads, unsaved) = Default::default();
        Self { services, membership, heartbeats, downloads, unsaved, pieces: WINDOW_PIECES }
    }

    pub async fn run(mut self, context: E, mut pieces: mpsc::Receiver<(PublicKey, TotalsPiece)>) {
        // `unsaved` bounds this queue.
        let ((whole, queue), services) = (mpsc::unbounded_channel(), self.services.clone());
        let (mut held, mut tick) = (services.archive.held(), Box::pin(context.sleep(PERIOD)));
        let fetch = async {
            loop {
                tokio::select! {
                    biased;
                    () = &mut tick => tick.set(context.sleep(PERIOD)),
                    Ok(()) = held.changed() => {}
                    Some((from, piece)) = pieces.recv() => match self.receive(from, piece) {
                        Ok(totals) => totals.into_iter().for_each(|totals| _ = whole.send(totals)),
                        Err(why) => services.metrics().note_drop(why),
                    },
                }
                self.ask();
            }
        };
        tokio::select! {
            biased;
            () = write(&context, &services, queue) => {}
            () = fetch => {}
        }
    }

    fn ask(&mut self) {
        let (archive, now) = (&self.services.archive, self.services.monotonic_ms());
        let (held, settled) = (archive.held().borrow().clone(), self.membership.configuration().settled);
        self.unsaved.retain(|interval| !held.contains(*interval));
        let is_lacked = |interval: &Interval| !held.contains(*interval) && !self.unsaved.contains(interval);
        self.downloads.retain(|(interval, _), it| is_lacked(interval) && now < it.asked_ms + PATIENCE_MS);
        if held.below >= settled || self.unsaved.len() * self.pieces >= UNSAVED_PIECES_MAX {
            return;
        }
        let newest = settled.saturating_sub(REACH).max(held.below);
        let lacked =
            (newest..settled).rev().chain(held.below..newest.min(held.below + REACH)).filter(is_lacked);
        let mut askees = BTreeMap::<_, usize>::new();
        self.downloads.keys().for_each(|(interval, _)| *askees.entry(*interval).or_default() += 1);
        let mut lacked = Vec::from_iter(lacked.map(|it| (it, askees.get(&it).copied().unwrap_or(0))));

        let (window, floor) = (
            (WINDOW_PIECES / self.pieces).clamp(1, WINDOW_INTERVALS),
            archive.lists_floor(&self.services.retention),
        );
        let witnesses = self.membership.committee_at(settled).threshold().witnesses();
        let (mut peers, lead) = (self.membership.peer_keys(), self.membership.lead_link_key());
        // A retry goes to others first.
        let turn = (now / PATIENCE_MS).checked_rem(peers.len() as u64).unwrap_or(0);
        peers.rotate_left(turn as usize);
        for peer in peers {
            let free = window.saturating_sub(self.downloads.keys().filter(|(_, it)| *it == peer).count());
            let heartbeat = Some(&peer).filter(|_| free > 0).and_then(|peer| self.heartbeats.get(peer));
            let Some(theirs) = heartbeat.filter(|it| now.abs_diff(it.heard_ms) < SILENCE_MS) else {
                continue;
            };
            // Of old totals, only leads keep more than the summary.
            let oldest = if lead.is_none_or(|lead| lead == peer) { 0 } else { floor };
            for _ in 0..free {
                let on_offer = lacked.iter_mut().filter(|(it, _)| *it >= oldest && theirs.held.contains(*it));
                let open = on_offer.filter(|(it, askees)| {
                    *askees == 0 || (*askees < witnesses && !self.downloads.contains_key(&(*it, peer)))
                });
                let Some((interval, askees)) = open.min_by_key(|(_, askees)| *askees) else { break };
                *askees += 1;
                self.downloads
                    .insert((*interval, peer), Download { partial: PartialTotals::default(), asked_ms: now });
                self.request(peer, *interval, 0);
            }
        }
    }

    /// Takes a piece, and returns the totals if it was their last. A peer that forges one keeps its turn until that runs out.
    fn receive(&mut self, from: PublicKey, piece: TotalsPiece) -> Result<Option<Publication>, DropReason> {
        let interval = piece.interval();
        let download = self.downloads.get_mut(&(interval, from)).ok_or(DropReason::Unneeded)?;
        if !piece.is_genuine(&self.membership.committee_at(interval)) {
            return Err(DropReason::ForgedTotals);
        }
        self.pieces = piece.count().max(1);
        let totals = download.partial.add(piece)?;
        download.asked_ms = self.services.monotonic_ms();
        let next = download.partial.next_piece(interval);
        match totals {
            Some(_) => drop(self.unsaved.insert(interval)),
            None => self.request(from, interval, next),
        }
        Ok(totals)
    }

    fn request(&self, from: PublicKey, interval: Interval, piece: u32) {
        self.services.outbox.send([from], &Envelope::Archive(ArchiveMessage::WantTotals { interval, piece }));
    }
}

/// Writes totals as they come.
async fn write<E: Runtime>(
    context: &E,
    services: &Services<E>,
    mut queue: mpsc::UnboundedReceiver<Publication>,
) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, UNSAVED_PIECES_MAX / 4).await > 0 {
        let spacing = context.sleep(WRITE_SPACING);
        while let Err(error) = services.archive.save_past_totals(&batch).await {
            services.archive_alarm.raise(None, &error);
            context.sleep(4 * PERIOD).await;
        }
        batch.clear();
        spacing.await;
    }
}
