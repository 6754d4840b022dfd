//! Tracks which meter waits for which parcel, and decides what each is told. Nothing here does I/O or reads a clock.
//!
//! A parcel's sender gets its receipt in the response, if that is ready within [`HOLD_MS`]. If not, it is told to wait,
//! and is later sent the receipt unasked. Those two datagrams together are shorter than a parcel, so a forged sender's
//! address amplifies nothing. The meter needs to poll only if the receipt is lost, and the gateway need not guess how
//! long the operators will take. On a thin link the receipt waits its turn at a [`Pacer`].

use super::hint;
use super::pacer::{Pacer, Pacers};
use super::response_cache::ResponseCache;
use crate::Mesh;
use gridsum_client::UploadTags;
use gridsum_os::udp::Peer;
use gridsum_protocol::Hash;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::coap::Caller;
use gridsum_protocol::datagram::{HOLD_MS, Response};
use gridsum_protocol::note::UploadTag;
use gridsum_protocol::receipt::Receipt;
use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

/// How long a response is held back for the receipt. It leaves the thread time to send within [`HOLD_MS`].
const HOLD: Duration = Duration::from_millis(HOLD_MS - 50);
/// A deferral is held back this long for the operators' tags, since one without them draws a probe.
const TAGS_HOLD: Duration = Duration::from_secs(3);
/// A meter is told to wait this many times as long as it has so far, within these limits. It then polls about 5, 20,
/// 50 and 80 s after sending.
const WAIT_FACTOR: u128 = 3;
const WAIT_MS_MIN: u128 = 4_000;
const WAIT_MS_MAX: u128 = 30_000;

/// Where a response goes.
#[derive(Clone, Copy)]
pub(crate) struct Requester {
    pub peer: Peer,
    pub caller: Caller,
}

impl Requester {
    /// A rejection may be longer than the parcel. The meter is then told to ask at once, which it does with a padded poll.
    pub fn answer(&self, response: &Response) -> Option<Vec<u8>> {
        let invitation = Response::Hint { notice: Notice::Pending, wait_ms: 0 };
        self.caller.respond(response).or_else(|| self.caller.respond(&invitation))
    }

    fn pacer<'a>(&self, pacers: &'a mut Pacers) -> Option<&'a mut Pacer> {
        pacers.of(self.peer.remote.ip())
    }
}

pub(super) type Outbox = Vec<(Peer, Vec<u8>)>;

pub(crate) struct RequestTable {
    /// The sender of each parcel that the uploader holds, by the parcel's digest. The uploader's capacity bounds it.
    waiting: HashMap<Hash, Waiter>,
    /// When each parcel's sender must be answered, soonest first.
    holds: VecDeque<(Instant, Hash)>,
    receipts: ResponseCache,
    /// Refusals have a cache of their own, so that junk cannot push receipts out.
    refusals: ResponseCache,
    pacers: Pacers,
    outbox: Outbox,
}

/// The first sender of a parcel. Anyone who has overheard the parcel may send it again, and must not take that sender's
/// place.
struct Waiter {
    requester: Requester,
    arrived: Instant,
    told_to_wait: bool,
    tags: Option<UploadTags>,
}

impl Waiter {
    fn tags(&self) -> Vec<UploadTag> {
        self.tags.as_ref().map(UploadTags::if_enough).unwrap_or_default()
    }
}

impl RequestTable {
    pub fn new(receipts_max: usize, meshes: &[Mesh], now: Instant) -> Self {
        Self {
            waiting: HashMap::new(),
            holds: VecDeque::new(),
            receipts: ResponseCache::new(receipts_max),
            refusals: ResponseCache::new(receipts_max / 8),
            pacers: Pacers::new(meshes, now),
            outbox: Vec::new(),
        }
    }

    /// Whether this parcel is on its way or has its receipt, so that a copy is only a poll.
    pub fn knows(&self, digest: &Hash) -> bool {
        self.waiting.contains_key(digest) || self.receipts.contains(digest)
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.pacers.is_idle()
    }

    /// Notes so many bytes on a meter's link, other than the table's own responses.
    pub fn charge(&mut self, now: Instant, peer: Peer, bytes: usize) {
        self.pacers.of(peer.remote.ip()).into_iter().for_each(|pacer| pacer.charge(now, bytes));
    }

    /// Notes a parcel that the uploader has taken.
    pub fn handle_parcel(
        &mut self,
        arrived: Instant,
        requester: Requester,
        digest: Hash,
        tags: Option<UploadTags>,
        cutoff: impl FnOnce() -> Instant,
    ) {
        if let Some(pacer) = requester.pacer(&mut self.pacers) {
            // Stock clients do not observe either, so on an idle link that shows nothing.
            let is_full =
                !requester.caller.wants_tags() && (requester.caller.observes() || pacer.is_busy(arrived));
            pacer.note_parcel(arrived, cutoff(), is_full);
        }
        let tags = tags.filter(|_| requester.caller.wants_tags());
        self.waiting.insert(digest, Waiter { requester, arrived, told_to_wait: false, tags });
        self.holds.push_back((arrived + HOLD, digest));
    }

    pub fn handle_poll(&mut self, now: Instant, mut requester: Requester, digest: &Hash) {
        let known = self.receipts.get(digest).or_else(|| self.refusals.get(digest));
        let bytes = match (self.waiting.get(digest), known, requester.pacer(&mut self.pacers)) {
            (Some(waiter), _, Some(pacer)) if pacer.is_busy(now) => {
                return pacer.defer(now, &mut requester, &waiter.tags(), &mut self.outbox);
            }
            (Some(waiter), ..) => requester.caller.respond(&pending(now - waiter.arrived)),
            (None, Some(response), Some(pacer)) if response.is_receipt() => {
                pacer.offer(now, requester, *digest, &response, Vec::new(), &mut self.outbox);
                return;
            }
            (None, Some(response), _) => requester.answer(&response),
            (None, None, _) => requester.caller.respond(&hint(Notice::Missing)),
        };
        self.outbox.extend(bytes.map(|bytes| (requester.peer, bytes)));
    }

    /// Returns whether the receipt has to wait for room on its meter's link.
    pub fn handle_receipt(&mut self, now: Instant, digest: Hash, receipt: Receipt) -> bool {
        let Some(waiter) = self.waiting.remove(&digest) else { return false };
        let (requester, subject, response) = (waiter.requester, receipt.subject(), Response::from(receipt));
        let Some(pacer) = requester.pacer(&mut self.pacers) else {
            self.outbox.extend(requester.answer(&response).map(|bytes| (requester.peer, bytes)));
            self.receipts.insert(now, now, digest, &response);
            return false;
        };
        self.receipts.insert(now, now + 2 * pacer.wait(now), digest, &response);
        pacer.note_receipt(subject, digest);
        pacer.offer(now, requester, digest, &response, waiter.tags(), &mut self.outbox)
    }

    /// Takes a refusal, or a passing notice if the uploader has given up. Returns the sender, if it is still owed a
    /// response. Otherwise it will learn from its next poll.
    pub fn handle_notice(&mut self, now: Instant, digest: Hash, notice: Notice) -> Option<Requester> {
        let Waiter { requester, told_to_wait, .. } = self.waiting.remove(&digest)?;
        if told_to_wait && !notice.is_transient() {
            self.refusals.insert(now, now, digest, &hint(notice));
        }
        // A meter that has had a deferral would not poll before the cutoff.
        let is_paced = requester.pacer(&mut self.pacers).map(Pacer::note_decided).is_some();
        (is_paced || requester.caller.is_owed_response()).then_some(requester)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some((_, digest)) = self.holds.pop_front_if(|(end, _)| *end <= now) {
            let Some(waiter) = self.waiting.get_mut(&digest).filter(|waiter| !waiter.told_to_wait) else {
                continue;
            };
            let (pacer, tags) =
                (waiter.requester.pacer(&mut self.pacers).filter(|it| it.is_busy(now)), waiter.tags());
            if pacer.is_some() && waiter.tags.is_some() && tags.is_empty() && now < waiter.arrived + TAGS_HOLD
            {
                self.holds.push_back((now + HOLD, digest));
                continue;
            }
            waiter.told_to_wait = true;
            if let Some(pacer) = pacer {
                pacer.defer(now, &mut waiter.requester, &tags, &mut self.outbox);
                continue;
            }
            let bytes = waiter.requester.caller.respond_for_now(&pending(now - waiter.arrived));
            self.outbox.extend(bytes.map(|bytes| (waiter.requester.peer, bytes)));
        }
        self.pacers.release(now, &mut self.outbox);
        self.receipts.prune(now);
        self.refusals.prune(now);
    }

    pub fn poll_transmit(&mut self) -> Outbox {
        std::mem::take(&mut self.outbox)
    }
}

fn pending(waited: Duration) -> Response {
    let wait_ms = (WAIT_FACTOR * waited.as_millis()).clamp(WAIT_MS_MIN, WAIT_MS_MAX) as u16;
    Response::Hint { notice: Notice::Pending, wait_ms }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::datagram::Request;
    use gridsum_protocol::{Threshold, coap};
    use std::error::Error;
    use std::net::SocketAddr;

    /// The seconds at which a meter that does as it is told polls, in the first two minutes without a receipt.
    #[test]
    fn a_meter_is_answered_within_the_hold_and_polls_ever_more_rarely() -> Result<(), Box<dyn Error>> {
        let (digest, start) = (Hash::default(), Instant::now());
        let mut table = RequestTable::new(8, &[], start);
        let request = coap::observe(0, &[], Request::parcel_poll(&digest, Threshold::new(7)?));
        let (caller, _) = coap::read_request(&request).or(Err("it is a request"))?;
        let requester = Requester { peer: SocketAddr::from(([10, 0, 0, 1], 1)).into(), caller };
        let (mut now, mut polls) = (start + Duration::from_millis(HOLD_MS), Vec::new());
        table.handle_parcel(start, requester, digest, None, || start);
        table.handle_timeout(now);
        while now - start < Duration::from_secs(100) {
            let responses: Vec<_> =
                table.poll_transmit().into_iter().filter_map(|(_, it)| coap::read_response(&it)).collect();
            let [(_, Response::Hint { notice: Notice::Pending, wait_ms })] = responses[..] else {
                return Err(format!("{responses:?}").into());
            };
            now += Duration::from_millis(wait_ms.into());
            polls.push((now - start).as_secs());
            table.handle_poll(now, requester, &digest);
        }
        assert_eq!(polls, [4, 19, 49, 79, 109]);
        Ok(())
    }
}
