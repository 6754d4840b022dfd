//! What a worker makes of its anchor, beyond each round's own cell.
//!
//! An anchor's *no* always holds. Its *yes* counts only while it is known to have missed nothing, which `voucher` finds
//! out. Then it can stand in for a fifth peer, and give a worker that has lost its log the heads to follow again.

mod first;
pub(crate) mod permit;
mod refill;
mod shelver;
mod umpire;
mod voucher;
mod whole;

pub use first::FirstAnchor;
pub(crate) use voucher::kept_time;

use super::lives::Clearance;
use super::tail::{Returned, TailKey};
use super::{absence, stance};
use crate::Runtime;
use crate::consensus::votes::Journalled;
use crate::consensus::voting_scheme;
use crate::membership::Membership;
use crate::peers::AmendmentMessage;
use crate::round::supervisor::Withheld;
use crate::storage::StoreError;
use crate::worker::services::{Services, Views};
use commonware_runtime::Handle;
use gridsum_aggregator::{Anchored, Remembered};
use gridsum_anchor::{Client, Item, Read, Stamp, Start, StoreId, Topic};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::lane::{Batch, Head};
use gridsum_protocol::{Interval, UnixMs, wire};
use parking_lot::Mutex;
use refill::Refill;
use shelver::Shelver;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use tokio::sync::{mpsc, watch};
use umpire::Umpire;
use voucher::{Kept, Voucher};
use whole::{READS_MAX, Sighting, Whole};

/// How long after a start the anchor may stand in for a peer. Peers that are there have answered by then, and their word
/// does not rest on one machine.
pub(crate) const STAND_IN_MS: u64 = 5_000;

/// Starts the tasks that deal with the anchor, if the operator has one.
pub(crate) fn spawn<E: Runtime>(
    context: &E,
    Views { services, membership, rounds, heartbeats }: Views<E>,
    withheld: watch::Receiver<Withheld>,
    to_reconfiguration: mpsc::Sender<(PublicKey, AmendmentMessage)>,
) -> Vec<Handle<()>> {
    let Some(client) = services.anchor.client.clone() else { return Vec::new() };
    let mut tasks = Vec::new();
    if membership.slice() == 0 {
        let (services, membership, client) = (services.clone(), membership.clone(), client.clone());
        tasks.push(context.child("stances").spawn(|it| stance::keep_cell(it, services, membership, client)));
    }
    let (absent, reader) = (services.clone(), client.clone());
    tasks.push(context.child("absence").spawn(|context| absence::answer_from_cells(context, absent, reader)));
    let umpire = Umpire { services: services.clone(), heartbeats: heartbeats.clone() };
    let refill = Refill {
        services: services.clone(),
        membership: membership.clone(),
        rounds,
        withheld: withheld.clone(),
    };
    let voucher =
        Voucher { umpire, refill, services: services.clone(), membership: membership.clone(), withheld };
    let shelver = Shelver { services, membership, heartbeats, to_reconfiguration, client: client.clone() };
    tasks.push(context.child("voucher").spawn(|context| voucher.run(context, client)));
    tasks.push(context.child("shelver").dedicated().spawn(|context| shelver.run(context)));
    tasks
}

#[derive(Default)]
pub(crate) struct Anchoring {
    /// `None` if the operator has no anchor.
    pub client: Option<Client>,
    /// What the key folder says of the first anchor, until this process has seen that a machine has used that up.
    first: Mutex<Option<FirstAnchor>>,
    /// What the anchor was last found to be. It may have gone back since.
    whole: Mutex<Option<Whole>>,
    /// Since when it was last found to have kept its disk, breaks or no breaks.
    kept: Mutex<Option<Kept>>,
    /// The stamp of the write by which this process last found that.
    written: Mutex<Option<Stamp>>,
    /// Whether `whole` reaches back over a restart. The anchor may then lack writes that only this process remembers.
    is_outlasted: AtomicBool,
    /// When the process started, by the monotonic clock.
    started_ms: u64,
    /// Whether this process has drawn the consequences of a permit that an earlier one gave.
    is_reviewed: AtomicBool,
    /// Whether the cell that the anchor had before peers told of a rival is gone.
    is_broken_off: AtomicBool,
    lapses: Mutex<BTreeMap<Interval, Lapse>>,
    /// For intervals that are sat out on suspicion, whether the anchor has vouched that the worker said nothing in them.
    silences: Mutex<BTreeMap<Interval, bool>>,
    pub poll: umpire::Poll,
    pub askers: absence::Askers,
    /// The lists and stubs that are known to be on the shelf.
    pub long_items: Mutex<Vec<Item>>,
}

/// What becomes of an interval whose cell the disk does not account for.
#[derive(Clone)]
pub(crate) enum Lapse {
    /// It is sat out, for this reason.
    Refused(String),
    /// Its round follows what the lost log had, and says nothing until it has.
    Following(Arc<LostLog>),
}

/// What the anchor knows of a lost log.
pub(crate) struct LostLog {
    /// That of the cell which had these heads.
    pub stamp: Stamp,
    pub heads: Vec<Head>,
    pub batches: Vec<Batch>,
    pub journal: Journalled,
}

/// Why an interval cannot be rejoined without risk.
#[derive(Debug, thiserror::Error)]
pub enum Unfollowable {
    /// The settings name no anchor.
    #[error("it has no anchor")]
    NoAnchor,
    /// It may have missed a write.
    #[error(
        "its anchor cannot vouch for interval {0}: it is new to this machine, or has not been up since that opened"
    )]
    Unvouched(Interval),
    /// The cell's tail lacks a vote.
    #[error("it has voted in interval {0}, and its anchor no longer knows how")]
    Voted(Interval),
    /// Its disk is not known to lack anything.
    #[error("in interval {0} it waits for peers, and has no lost log to recover")]
    Waits(Interval),
    /// The record cannot be written.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Anchoring {
    pub fn new(client: Option<Client>, first: Option<FirstAnchor>, started_ms: u64) -> Self {
        Self { client, first: first.into(), started_ms, ..Self::default() }
    }

    /// The first anchor, if it may vouch for a blank machine at this time.
    pub fn first_at(&self, time: UnixMs) -> Option<FirstAnchor> {
        self.first.lock().filter(|it| it.holds_at(time))
    }

    pub fn is_broken_off(&self) -> bool {
        self.is_broken_off.load(SeqCst)
    }

    pub fn lapse(&self, interval: Interval) -> Option<Lapse> {
        self.lapses.lock().get(&interval).cloned()
    }

    pub fn note_refusal(&self, interval: Interval, reason: String) {
        self.lapses.lock().insert(interval, Lapse::Refused(reason));
    }

    /// Notes that a round has followed the cell's heads.
    pub fn end_lapse(&self, interval: Interval) {
        self.lapses.lock().remove(&interval);
    }

    /// Takes the operator's word. A round that is following hears of it from the record.
    pub fn waive(&self, intervals: &[Interval]) {
        self.lapses.lock().retain(|interval, _| !intervals.contains(interval));
    }

    pub fn forget_before(&self, oldest_live: Interval) {
        self.lapses.lock().retain(|interval, _| *interval >= oldest_live);
        self.silences.lock().retain(|interval, _| *interval >= oldest_live);
    }

    /// Whether an anchor that has missed nothing has no cell for an interval, so that there is nothing to have forgotten.
    pub fn was_silent_in(&self, interval: Interval) -> bool {
        self.silences.lock().get(&interval) == Some(&true)
    }

    fn note_long_items(&self, shelved: &BTreeSet<Item>) {
        *self.long_items.lock() = shelved.range(Item::List(0)..).copied().collect();
    }

    /// Since when the anchor has had no break, if that is known.
    fn whole_since(&self) -> Option<UnixMs> {
        self.whole.lock().map(|it| it.since)
    }

    /// Whether the anchor can be expected to vouch for an interval. Only [`Self::vouches`] lets a worker act.
    pub fn has_missed_nothing_since(&self, opening: UnixMs) -> bool {
        self.whole.lock().is_some_and(|it| it.since <= opening)
    }

    /// The anchor's store, if that has had all of this worker's writes since then. It may have been restored from a backup.
    pub fn store_kept_since(&self, opening: UnixMs) -> Option<StoreId> {
        self.kept.lock().filter(|it| it.since <= opening).map(|it| it.store)
    }

    /// Whether an answer, which showed this start, came from an anchor that has missed nothing of an interval.
    pub fn vouches(&self, opening: UnixMs, start: Start) -> bool {
        self.whole.lock().is_some_and(|it| it.since <= opening && it.has_answered(start))
    }
}

/// Whether the anchor stands in for the fifth peer in an interval, if it finds the round's disk whole.
pub(crate) fn may_stand_in<E: Runtime>(
    services: &Services<E>,
    membership: &Membership,
    interval: Interval,
) -> bool {
    services.anchor.has_missed_nothing_since(membership.opening(interval))
        && services.monotonic_ms() >= services.anchor.started_ms + STAND_IN_MS
        && services.lives.lacks_one_note_at_most(&membership.committee_at(interval))
}

/// Whether a cold quorum may free a round whose disk this store has found whole.
///
/// Such an anchor refuses a restored node, unless it was restored too. The count also stands in for the last note of a life,
/// but clears no machine that has moved.
pub(crate) fn allows_count<E: Runtime>(
    services: &Services<E>,
    membership: &Membership,
    interval: Interval,
    store: &StoreId,
) -> bool {
    let (lives, committee) = (&services.lives, membership.committee_at(interval));
    services.anchor.store_kept_since(membership.opening(interval)).as_ref() == Some(store)
        && !permit::is_pending(services)
        && !lives.has_rival()
        && lives.clearance(&committee) >= Clearance::Cleared
        && lives.lacks_one_note_at_most(&committee)
}

/// An interval's cell, unless the anchor may have missed something since its `opening`.
async fn read_vouched<E: Runtime>(
    services: &Services<E>,
    client: &Client,
    interval: Interval,
    opening: UnixMs,
) -> Option<Read> {
    for _ in 0..READS_MAX {
        let (read, seen) = Sighting::read(client, Topic::Interval(interval), || services.now()).await;
        if !services.anchor.whole.lock().is_some_and(|it| it.is_unclear(seen)) {
            return services.anchor.vouches(opening, seen.start()).then_some(read);
        }
    }
    None
}

/// Whether an interval's cell was never written. Nothing has then left the worker, though its record may have noted a log.
fn shows_silence(read: &Read, interval: Interval) -> bool {
    read.cell.version == 0 && read.floor <= interval
}

/// Has a round opened for an interval that is sat out, to fetch from peers all that the cell says was followed.
///
/// Every ack rested on those batches, and the own lane is among them. With its votes too, the round cannot contradict itself.
/// But it has lost any reports that it had not yet passed, and its lane will end without them. So unless the recovery
/// `is_needed`, it begins only if a vote shows that the lane has ended.
pub(crate) async fn follow<E: Runtime>(
    services: &Services<E>,
    membership: &Membership,
    interval: Interval,
    is_needed: bool,
) -> Result<(), Unfollowable> {
    let (anchor, opening) = (&services.anchor, membership.opening(interval));
    let client = anchor.client.as_ref().ok_or(Unfollowable::NoAnchor)?;
    if matches!(anchor.lapse(interval), Some(Lapse::Following(..))) {
        return Ok(());
    }
    let read =
        read_vouched(services, client, interval, opening).await.ok_or(Unfollowable::Unvouched(interval))?;
    let cell = match shows_silence(&read, interval) {
        true => Some(Remembered::default().cell()),
        false => wire::decode_versioned::<Anchored>(&read.cell.content).ok(),
    };
    let cell = cell.ok_or(Unfollowable::Unvouched(interval))?;
    if !is_needed && !cell.has_votes() {
        return Ok(());
    }
    // If the tail has changed since the cell was read, so has the stamp, and the round's first write is refused.
    let (batches, journal) = match membership.seat(interval) {
        Some(seat) => {
            let pieces = client.tail(Topic::Interval(interval)).await;
            let Returned { batches, artifacts } = TailKey::new(&seat, interval).open(pieces);
            let scheme = voting_scheme(&seat.committee, &seat.scope(interval), &seat.secrets.signing);
            (batches, scheme.and_then(|scheme| Journalled::of_cell(&cell, artifacts, &scheme)))
        }
        None if read.cell.version == 0 => (Vec::new(), Some(Journalled::default())),
        // Only the seat opens the tail. The record now asks for a recovery, which the voucher begins once there is one.
        None => return Ok(services.participation.disown_log(interval).await?),
    };
    let journal = journal.ok_or(Unfollowable::Voted(interval))?;
    services.participation.disown_log(interval).await?;
    if cell.has_votes() {
        tracing::warn!(interval, "taking back its votes from its anchor");
    }
    let lost = LostLog { stamp: read.cell.stamp(), heads: cell.heads, batches, journal };
    anchor.lapses.lock().insert(interval, Lapse::Following(Arc::new(lost)));
    tracing::warn!(interval, "fetching from peers what its anchor says that it had followed");
    Ok(())
}
