//! Keeps receipts from crowding readings off a thin link. Nothing here does I/O or reads a clock.
//!
//! The gateway sees all that crosses a mesh's link, and so knows how full it is. A receipt is sent only into room that is left
//! over. Until then its meter gets a *deferral*, a hint of a sixth the length. The operators' tags in it stop its resends.

use super::request_table::{Outbox, Requester};
use crate::Mesh;
use gridsum_os::udp::Peer;
use gridsum_protocol::datagram::{Response, Subject};
use gridsum_protocol::note::UploadTag;
use gridsum_protocol::{Hash, Interval, MeterId};
use ipnet::IpNet;
use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::net::IpAddr;
use std::time::{Duration, Instant};

/// IPv4's and UDP's. IPv6's further 20 are within what [`FULL_SHARE`] leaves.
const HEADER_BYTES: usize = 28;
/// A link that carries this share of its rate counts as full. Arrivals cannot exceed the rate itself, however long the queue.
const FULL_SHARE: f64 = 0.9;
/// Receipts may run this far ahead of the rate, since they are released in ticks.
const BURST: Duration = Duration::from_millis(50);
/// No load is remembered for longer, so that receipts soon follow the end of a flood.
const MEMORY: Duration = Duration::from_secs(3);
/// A link that is this far behind has no room for polls.
const OVERLOAD: Duration = Duration::from_secs(2);
const RECEIPT_BYTES: usize = 370;
/// A parcel, its receipt, and the two polls that a slow committee would draw.
const POLLED_READING_BYTES: usize = 2_100;
/// After the cutoff, receipts get at least the link's rate divided by this, whatever else comes in.
const RECEIPTS_PARTS: u32 = 4;
/// No more receipts wait than the link carries in this time. The other meters ask again.
const BACKLOG_MAX: Duration = Duration::from_secs(600);
/// A meter is told to wait for the cutoff, twice the time of the receipts ahead of its own, and this. Polls that came
/// too soon would slow the receipts, and so draw more polls.
const MARGIN: Duration = Duration::from_secs(30);

/// The pacer of each mesh.
pub(super) struct Pacers {
    pacers: HashMap<Option<IpNet>, Pacer>,
    prefix_lengths: BTreeSet<u8>,
    /// Those that may have something to send.
    active: HashSet<Option<IpNet>>,
}

impl Pacers {
    pub fn new(meshes: &[Mesh], now: Instant) -> Self {
        Self {
            pacers: meshes.iter().map(|mesh| (mesh.network, Pacer::new(mesh.kbit_s, now))).collect(),
            prefix_lengths: meshes.iter().filter_map(|mesh| Some(mesh.network?.prefix_len())).collect(),
            active: HashSet::new(),
        }
    }

    /// That of the smallest network which has this address.
    pub fn of(&mut self, address: IpAddr) -> Option<&mut Pacer> {
        let around = |&length: &u8| Some(IpNet::new(address.to_canonical(), length).ok()?.trunc());
        let mut networks = self.prefix_lengths.iter().rev().filter_map(around).map(Some).chain([None]);
        let network = networks.find(|it| self.pacers.contains_key(it))?;
        self.active.insert(network);
        self.pacers.get_mut(&network)
    }

    pub fn is_idle(&self) -> bool {
        self.active.is_empty()
    }

    /// Sends what there is room for.
    pub fn release(&mut self, now: Instant, outbox: &mut Outbox) {
        self.active.retain(|network| self.pacers.get_mut(network).is_some_and(|it| it.release(now, outbox)));
    }
}

pub(super) struct Pacer {
    bytes_per_s: f64,
    /// When the link will have carried all that has come and gone.
    free: Instant,
    /// The same, had each parcel cost [`POLLED_READING_BYTES`].
    free_if_polled: Instant,
    /// The latest of any parcel that has come.
    cutoff: Instant,
    last_receipt: Instant,
    /// Whether the last parcel's meter had no room for tags. Its link then has none for receipts before the cutoff either.
    is_full: bool,
    /// How many parcels have no answer yet.
    undecided: usize,
    receipts: VecDeque<(Hash, Peer, Vec<u8>)>,
    /// The parcels that those are for, with the operators' tags.
    queued: HashMap<Hash, Vec<UploadTag>>,
    /// Each meter's newest parcel that has had a receipt since none waited.
    newest: HashMap<MeterId, (Interval, Hash)>,
}

impl Pacer {
    fn new(kbit_s: f64, now: Instant) -> Self {
        let (undecided, receipts, queued, newest, is_full) = Default::default();
        let [free, free_if_polled, cutoff, last_receipt] = [now; 4];
        let bytes_per_s = kbit_s * 125.0 * FULL_SHARE;
        Self {
            bytes_per_s,
            free,
            free_if_polled,
            cutoff,
            last_receipt,
            undecided,
            receipts,
            queued,
            newest,
            is_full,
        }
    }

    /// Notes a datagram of this length, in either direction.
    pub fn charge(&mut self, now: Instant, bytes: usize) {
        self.free = self.after(self.free, now, bytes);
    }

    pub fn note_parcel(&mut self, now: Instant, cutoff: Instant, is_full: bool) {
        self.is_full = is_full;
        self.free_if_polled = self.after(self.free_if_polled, now, POLLED_READING_BYTES);
        self.cutoff = self.cutoff.max(cutoff);
        self.undecided += 1;
    }

    /// Gives up the receipt that waits for a meter's earlier parcel. The meter no longer listens for it, and will ask again.
    pub fn note_receipt(&mut self, Subject { meter, interval, .. }: Subject, digest: Hash) {
        let newest = self.newest.entry(meter).or_insert((interval, digest));
        if newest.0 < interval {
            self.queued.remove(&std::mem::replace(newest, (interval, digest)).1);
        }
        self.note_decided();
    }

    pub fn note_decided(&mut self) {
        self.undecided = self.undecided.saturating_sub(1);
    }

    /// Whether meters that wait must not poll.
    pub fn is_busy(&self, now: Instant) -> bool {
        !self.receipts.is_empty() || self.free.max(self.free_if_polled) > now + OVERLOAD
    }

    /// How long it may take until all receipts that are owed have been sent.
    pub fn wait(&self, now: Instant) -> Duration {
        let ahead = self.receipts_time(self.queued.len() + self.undecided).min(BACKLOG_MAX);
        self.cutoff.saturating_duration_since(now) + 2 * ahead + MARGIN
    }

    /// Tells a meter that its receipt will come unasked, and by when.
    pub fn defer(
        &mut self,
        now: Instant,
        Requester { peer, caller }: &mut Requester,
        tags: &[UploadTag],
        outbox: &mut Outbox,
    ) {
        let Some(bytes) = caller.defer(self.wait(now).as_secs(), tags) else { return };
        self.send(now, *peer, bytes, outbox);
    }

    /// Sends a receipt, now or in its turn. Returns whether it has to wait.
    pub fn offer(
        &mut self,
        now: Instant,
        mut requester: Requester,
        digest: Hash,
        receipt: &Response,
        tags: Vec<UploadTag>,
        outbox: &mut Outbox,
    ) -> bool {
        // An invitation to poll is no longer than a deferral.
        let is_invitation = !self.queued.contains_key(&digest) && requester.caller.respond(receipt).is_none();
        if (self.receipts.is_empty() && self.has_room(now)) || (is_invitation && now > self.cutoff) {
            requester.answer(receipt).into_iter().for_each(|it| self.send(now, requester.peer, it, outbox));
            return false;
        }
        let tags = self.queued.get(&digest).cloned().unwrap_or(tags);
        if requester.caller.is_owed_response() {
            self.defer(now, &mut requester, &tags, outbox);
        }
        if let Some(bytes) = requester.answer(receipt)
            && self.receipts_time(self.queued.len()) < BACKLOG_MAX
            && self.queued.insert(digest, tags).is_none()
        {
            self.receipts.push_back((digest, requester.peer, bytes));
        }
        true
    }

    /// Returns whether anything is left to send.
    fn release(&mut self, now: Instant, outbox: &mut Outbox) -> bool {
        while self.has_room(now)
            && let Some((digest, peer, bytes)) = self.receipts.pop_front()
        {
            if self.queued.remove(&digest).is_some() {
                self.last_receipt = now;
                self.send(now, peer, bytes, outbox);
            }
        }
        if self.receipts.is_empty() {
            self.newest = HashMap::new();
        }
        !self.receipts.is_empty()
    }

    fn has_room(&self, now: Instant) -> bool {
        if self.is_full && now < self.cutoff {
            return false;
        }
        let starved = self.last_receipt.max(self.cutoff) + self.time(RECEIPT_BYTES) * RECEIPTS_PARTS;
        self.free <= now + BURST || (now > starved && !self.receipts.is_empty())
    }

    fn send(&mut self, now: Instant, peer: Peer, bytes: Vec<u8>, outbox: &mut Outbox) {
        self.charge(now, bytes.len());
        outbox.push((peer, bytes));
    }

    fn after(&self, free: Instant, now: Instant, bytes: usize) -> Instant {
        (free.max(now) + self.time(bytes)).min(now + MEMORY)
    }

    fn receipts_time(&self, count: usize) -> Duration {
        self.time(RECEIPT_BYTES).saturating_mul(count.try_into().unwrap_or(u32::MAX))
    }

    fn time(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64((bytes + HEADER_BYTES) as f64 / self.bytes_per_s)
    }
}

#[cfg(test)]
mod tests;
