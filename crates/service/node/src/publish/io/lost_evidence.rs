//! Takes from peers the evidence that this worker lacks, as after a lost disk.
//!
//! After a start, and then daily, it goes through each peer's files, and asks only for the proofs that it lacks. A proof
//! is verified as an auditor would, so one peer's copy is enough. But a liar can make any number against itself, so each peer
//! has a day's allowance.
//!
//! Honest peers' files differ, since each keeps its own sample of cheating meters. So the data folder notes which have been gone
//! through, and each is asked about once. That note is lost or restored together with the evidence.

use super::Shared;
use crate::membership::neighbours;
use crate::peers::{FILE_PIECE_BYTES, PublicFile};
use crate::storage::io::state_file::StateFile;
use crate::storage::{EVIDENCE_PER_INTERVAL_MAX, merge_evidence};
use crate::worker::runtime::Context;
use commonware_runtime::Clock;
use futures::future::join_all;
use gridsum_protocol::evidence::{Culprit, Evidence};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Interval, wire};
use gridsum_public::{Index, Item, blocks};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const NOTE_NAME: &str = "evidence-seen";
const DAY: Duration = Duration::from_secs(24 * 3600);
/// The wait before each file.
const PAUSE: Duration = Duration::from_millis(100);
/// How long a peer has to send a piece.
const PATIENCE: Duration = Duration::from_secs(10);
/// The wait after a failure doubles between these.
const RETRY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
/// Enough for evidence in every quarter of an hour for 14 years.
const INDEX_BYTES_MAX: u64 = 4 << 20;
/// How much of a peer's files may be checked in a day. A liar can leave as much by sending wrong sums in each interval.
const ALLOWANCE_BYTES: u64 = 16 << 20;
/// What a file counts for at least.
const PAGE_BYTES: u64 = 4 << 10;
/// A check may read the whole roster. It is followed by a rest that is so many times as long.
const REST: u32 = 4;

pub(super) async fn run(context: &Context, shared: &Shared) {
    let note = Exhausted::open(shared.node.data_dir.join(NOTE_NAME)).into();
    let (search, membership) =
        (Search { context, shared, turn: ().into(), note }, &shared.node.worker.membership);
    while !shared.node.has_caught_up.load(Relaxed) {
        context.sleep(PAUSE).await;
    }
    loop {
        let place = membership.current_or_next_committee(membership.configuration().settled);
        let peers = place.iter().flat_map(|(committee, me)| neighbours(committee, *me));
        let peers = peers.filter(|(peer, _)| peer.slice == membership.slice()).map(|(_, it)| it.link_key);
        let mut day = std::pin::pin!(context.sleep(DAY));
        tokio::select! {
            _ = join_all(Vec::from_iter(peers).into_iter().map(|peer| search.go_through(peer))) => day.await,
            () = &mut day => {}
        }
    }
}

struct Search<'a> {
    context: &'a Context,
    shared: &'a Shared,
    /// Held for a check and its rest.
    turn: tokio::sync::Mutex<()>,
    note: Mutex<Exhausted>,
}

/// For each interval, the peers whose files have nothing more to add to the worker's own.
struct Exhausted {
    path: PathBuf,
    seen: BTreeMap<PublicKey, BTreeSet<Interval>>,
}

impl Exhausted {
    /// If it is damaged or cannot be written, files are only fetched again.
    fn open(path: PathBuf) -> Self {
        let read = || wire::decode_versioned(&blocks::decode(0, &std::fs::read(&path).ok()?).ok()?).ok();
        Self { seen: read().unwrap_or_default(), path }
    }

    fn save(&self) {
        let mut encoder = blocks::Encoder::default();
        encoder.push(&wire::encode_versioned(&self.seen));
        let _ = StateFile(&self.path).replace(&encoder.finish());
    }

    /// Whether a peer's file can be passed over. If the worker's own has gone, none of that interval can.
    fn spares(&mut self, peer: PublicKey, interval: Interval, has_own: bool) -> bool {
        if !has_own {
            self.seen.values_mut().for_each(|seen| _ = seen.remove(&interval));
        }
        self.seen.get(&peer).is_some_and(|seen| seen.contains(&interval))
    }
}

impl Search<'_> {
    /// Ends once each of a peer's files has been seen, or its allowance is spent.
    async fn go_through(&self, peer: PublicKey) {
        let (mut seen, mut spent, mut retry) = (BTreeSet::new(), 0, RETRY.0);
        // A round may add to its evidence for as long as it is open.
        let membership = &self.shared.node.worker.membership;
        let settled = membership.configuration().settled;
        let finished = settled.saturating_sub(membership.committee_at(settled).terms().notice_intervals);
        loop {
            if let Some(index) = self.index(peer).await {
                let mut is_complete = true;
                for &interval in index.evidence.range(..self.end()).rev() {
                    if spent >= ALLOWANCE_BYTES {
                        break;
                    }
                    let has_own = self.shared.folder.path(Item::Evidence(interval)).exists()
                        && !self
                            .shared
                            .node
                            .worker
                            .archive()
                            .intervals_with_evidence(interval..=interval)
                            .is_empty();
                    if !seen.contains(&interval) && !self.note.lock().spares(peer, interval, has_own) {
                        self.context.sleep(PAUSE).await;
                        let checked = self.take(peer, interval).await;
                        seen.extend(checked.map(|_| interval));
                        spent += checked.unwrap_or(0);
                        is_complete &= checked.is_some();
                    }
                }
                self.note_seen(peer, seen.range(..finished));
                if is_complete || spent >= ALLOWANCE_BYTES {
                    return;
                }
            }
            self.context.sleep(retry).await;
            retry = RETRY.1.min(2 * retry);
        }
    }

    fn note_seen<'a>(&self, peer: PublicKey, intervals: impl Iterator<Item = &'a Interval>) {
        let (note, mut intervals) = (&mut *self.note.lock(), intervals.peekable());
        if intervals.peek().is_some() {
            note.seen.entry(peer).or_default().extend(intervals);
            note.save();
        }
    }

    /// The first interval that has not opened, or whose committee and roster are not yet known.
    fn end(&self) -> Interval {
        let (worker, membership) = (&self.shared.node.worker, &self.shared.node.worker.membership);
        membership
            .last_opened(worker.now())
            .map_or(0, |last| last + 1)
            .min(membership.configuration().horizon())
    }

    /// Keeps what is new and true of a peer's file. Returns what that costs of its allowance, unless it must be tried again.
    async fn take(&self, peer: PublicKey, interval: Interval) -> Option<u64> {
        let Shared { node, folder, .. } = self.shared;
        let archive = node.worker.archive();
        // If only one of its two copies is damaged, the other mends it.
        let public = || folder.value::<Vec<_>>(Item::Evidence(interval)).unwrap_or_default();
        let held = async || merge_evidence(&archive.evidence(interval).await, &public());
        let before = held().await;
        if before.len() >= EVIDENCE_PER_INTERVAL_MAX {
            return Some(0);
        }
        let reply =
            node.worker.files.evidence(peer, (interval, &before), self.context.sleep(PATIENCE)).await?;
        let (length, _turn) = (reply.bytes.len() as u64, self.turn.lock().await);
        let offered = wire::decode(&reply.bytes).ok().filter(|_| length <= FILE_PIECE_BYTES)?;
        let fresh = lacking(interval, &held().await, offered);
        if fresh.is_empty() {
            return Some(0);
        }
        let began = Instant::now();
        let proofs = self.verified(interval, fresh);
        if let Some(proofs) = proofs.as_ref().filter(|it| !it.is_empty()) {
            tracing::info!(interval, "took evidence from a peer");
            proofs.iter().cloned().for_each(|proof| archive.add_evidence(proof));
        }
        self.context.sleep(REST * began.elapsed()).await;
        proofs.map(|_| length.max(PAGE_BYTES))
    }

    /// Those that hold. `None` if that takes the roster, and it cannot be read.
    fn verified(&self, interval: Interval, mut proofs: Vec<Evidence>) -> Option<Vec<Evidence>> {
        let (node, membership) = (&self.shared.node, &self.shared.node.worker.membership);
        let (committee, slice) = (membership.committee_at(interval), membership.slice());
        let is_own =
            |it: &Evidence| matches!(it.accused(), Culprit::Meter(it) if committee.slice_of(it) == slice);
        let scan =
            || node.first_roster.scan(&membership.configuration().history, interval, &committee, slice);
        let roster = proofs.iter().any(is_own).then(scan).transpose().ok()?;
        let find = |meter| roster.as_ref().and_then(|roster| Some(*roster.meter(roster.slot(meter)?)));
        proofs.retain(|proof| proof.verify_with(&committee, find).is_some());
        Some(proofs)
    }

    async fn index(&self, peer: PublicKey) -> Option<Index> {
        let files = &self.shared.node.worker.files;
        let piece = |offset| files.piece(peer, PublicFile::Index, offset, self.context.sleep(PATIENCE));
        let first = piece(0).await.filter(|it| it.length <= INDEX_BYTES_MAX)?;
        let mut bytes = first.bytes.to_vec();
        for offset in (0..first.length).step_by(FILE_PIECE_BYTES as usize).skip(1) {
            bytes.extend(piece(offset).await?.bytes);
        }
        let bytes = Some(bytes).filter(|it| it.len() as u64 == first.length)?;
        wire::decode_versioned(&blocks::decode(0, &bytes).ok()?).ok()
    }
}

/// The `offered` proofs of other offences in an interval than those `held`, as far as there is room beside them.
fn lacking(interval: Interval, held: &[Evidence], offered: Vec<Evidence>) -> Vec<Evidence> {
    let offence = |proof: &Evidence| (proof.accused(), proof.kind());
    let mut known = BTreeSet::from_iter(held.iter().map(offence));
    let fresh = offered.into_iter().filter(|it| it.interval() == interval && known.insert(offence(it)));
    fresh.take(EVIDENCE_PER_INTERVAL_MAX.saturating_sub(held.len())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::worker::tests::proof_against;

    #[test]
    fn a_peers_file_adds_each_offence_of_its_interval_once_and_pushes_out_no_proof() {
        let proofs = |accused: &[u8]| Vec::from_iter(accused.iter().copied().map(proof_against));
        assert_eq!(lacking(0, &proofs(&[2]), proofs(&[2, 3, 3, 4])), proofs(&[3, 4]));
        assert_eq!(lacking(1, &[], proofs(&[3])), []);
        let nearly_full = proofs(&Vec::from_iter(10..9 + EVIDENCE_PER_INTERVAL_MAX as u8));
        assert_eq!(lacking(0, &nearly_full, proofs(&[3, 4])), proofs(&[3]));
    }

    #[test]
    fn a_file_that_was_gone_through_is_passed_over_after_a_start_unless_the_own_copy_or_the_note_is_lost() {
        let (folder, peers) = (tempfile::tempdir().unwrap(), [1, 2].map(|byte| PublicKey([byte; 32])));
        let open = || Exhausted::open(folder.path().join(NOTE_NAME));
        Exhausted { seen: peers.map(|peer| (peer, [3, 5].into())).into(), ..open() }.save();
        let mut note = open();
        assert_eq!([3, 4, 5].map(|interval| note.spares(peers[0], interval, true)), [true, false, true]);
        assert!(!note.spares(peers[0], 3, false) && !note.spares(peers[1], 3, true));
        let mut bytes = std::fs::read(&note.path).unwrap();
        bytes[50] ^= 1;
        std::fs::write(&note.path, bytes).unwrap();
        assert!(open().seen.is_empty());
    }
}
