//! Fills an anchor that has lost the cells of intervals whose logs are gone.
//!
//! A round fills its own cell, and the floor stands for old ones. But the floor passes no interval that is stuck, and rises
//! only with the next round. What the worker said in between is known no more, so those cells are *barred*: no disk accounts
//! for them, and none can be recovered from them.

use super::Lapse;
use crate::Runtime;
use crate::worker::{Membership, Services};
use gridsum_aggregator::{Anchored, Vote};
use gridsum_anchor::{Cell, Client, Stamp, Topic};
use gridsum_protocol::{Hash, Interval, wire};
use std::time::Duration;

/// As often as a round writes a cell that has not changed.
const PERIOD: Duration = Duration::from_secs(10);
/// Later than any round's. A copy of the node that names a later version than the cell's would be let in.
const BARRED_FROM: Stamp = Stamp { version: 1 << 62, ..Stamp::NONE };

pub(super) async fn run<E: Runtime>(
    context: &E,
    services: &Services<E>,
    membership: &Membership,
    client: &Client,
) {
    loop {
        context.sleep(PERIOD).await;
        // In this order, since a log is begun before its line.
        let lines = services.participation.lines();
        let Ok(logs) = services.archive.unfinished().await else { continue };
        for interval in lines.into_iter().rev().filter(|it| !logs.contains(it)) {
            if may_be_barred(services, membership, interval) {
                let cell = client.read(Topic::Interval(interval)).await.cell;
                if is_behind(services, interval, &cell) {
                    bar(services, client, interval, &cell).await;
                }
            }
        }
    }
}

/// A crash can leave the record ahead of a cell that has missed nothing. A lost log may yet be recovered from that, so
/// while it is not known whether the anchor has had a break, only published intervals are barred.
fn may_be_barred<E: Runtime>(services: &Services<E>, membership: &Membership, interval: Interval) -> bool {
    let has_had_a_break = services.anchor.whole_since().map(|since| since > membership.opening(interval));
    has_had_a_break.unwrap_or_else(|| services.archive.is_published(interval))
        && !matches!(services.anchor.lapse(interval), Some(Lapse::Following(..)))
}

fn is_behind<E: Runtime>(services: &Services<E>, interval: Interval, cell: &Cell) -> bool {
    let entries = services.participation.entries_needed(interval);
    let last_vote = services.participation.votes_needed(interval).pop();
    let is_level = |held: Anchored| {
        held.entries == u64::MAX
            || held.entries >= entries
                && last_vote.is_none_or(|id| held.votes.iter().any(|vote| vote.id == id))
    };
    (1..u64::MAX).contains(&entries) && !wire::decode_versioned(&cell.content).is_ok_and(is_level)
}

async fn bar<E: Runtime>(services: &Services<E>, client: &Client, interval: Interval, cell: &Cell) {
    let votes = vec![Vote { view: u64::MAX, id: [0; 8] }];
    let barred = Anchored { entries: u64::MAX, hash: Hash::default(), heads: Vec::new(), votes };
    let from = if cell.version < BARRED_FROM.version { BARRED_FROM } else { cell.stamp() };
    let (content, floor) = (wire::encode_versioned(&barred), services.participation.floor());
    // One that is refused is looked at again next time.
    let _ = client.write(Topic::Interval(interval), from, content, floor).await;
}
