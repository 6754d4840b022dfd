//! Answers peers in the intervals that this worker sits out. One that is in doubt may need the word of every peer.
//!
//! The worker has no round there, but its anchor's cell says how far it had followed each lane. So it is still a witness.

use crate::Runtime;
use crate::peers::{ArchiveMessage, Envelope};
use crate::round::supervisor::Withheld;
use crate::worker::services::Services;
use gridsum_aggregator::{Absence, Anchored};
use gridsum_anchor::{Client, Topic};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::lane::Head;
use gridsum_protocol::{Interval, Operator, wire};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// How often a cell is read, for all who have asked meanwhile.
const PERIOD: Duration = Duration::from_millis(500);

/// The peers whose answers wait for the anchor. A copy of this worker may be writing the cell, so no earlier read will do.
#[derive(Default)]
pub(crate) struct Askers(Mutex<BTreeMap<Interval, BTreeMap<Operator, PublicKey>>>);

/// Takes a peer's status as its question.
pub(crate) fn note_status<E: Runtime>(
    services: &Services<E>,
    withheld: &Withheld,
    interval: Interval,
    (asker, key): (Operator, PublicKey),
) {
    let is_lost = withheld.lost.contains(&interval);
    let is_absent = withheld.absent.contains(&interval);
    if is_lost || is_absent && services.anchor.client.is_none() {
        answer(services, interval, key, Head::default(), is_lost);
    } else if is_absent {
        let askers = &mut *services.anchor.askers.0.lock();
        askers.retain(|interval, _| withheld.absent.contains(interval));
        askers.entry(interval).or_default().insert(asker, key);
    }
}

pub(super) async fn answer_from_cells<E: Runtime>(context: E, services: Arc<Services<E>>, client: Client) {
    loop {
        context.sleep(PERIOD).await;
        let asked = std::mem::take(&mut *services.anchor.askers.0.lock());
        for (interval, askers) in asked {
            let Some(heads) = followed(&client, interval).await else { continue };
            for (asker, key) in askers {
                answer(
                    &services,
                    interval,
                    key,
                    heads.get(asker.index()).copied().unwrap_or_default(),
                    false,
                );
            }
        }
    }
}

/// The heads in an interval's cell. Below the anchor's floor the worker has seen the totals, and confirms nobody.
async fn followed(client: &Client, interval: Interval) -> Option<Vec<Head>> {
    let read = client.read(Topic::Interval(interval)).await;
    match read.cell.version {
        0 => (read.floor <= interval).then(Vec::new),
        _ => wire::decode_versioned::<Anchored>(&read.cell.content).ok().map(|cell| cell.heads),
    }
}

fn answer<E: Runtime>(services: &Services<E>, interval: Interval, to: PublicKey, head: Head, lost: bool) {
    let absence = Absence { head, cold: services.participation.is_cold(interval), lost };
    services.outbox.send([to], &Envelope::Archive(ArchiveMessage::SitsOut(interval, absence)));
}
