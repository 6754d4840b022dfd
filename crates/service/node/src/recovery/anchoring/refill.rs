//! Fills an anchor that may have lost the cells which no round writes.
//!
//! A round fills its own cell, and the floor stands for old ones. But the floor passes no interval that is stuck, and rises
//! only with the next round. And a log may be lost, short or unreadable. So each other cell is made to *demand* a log as long
//! as the record says and its last vote, or is *barred* by a demand that no log meets.
//!
//! A demand takes nothing from a cell. A lost log can still be recovered from one whose anchor turns out to have missed
//! nothing, so none waits to find that out.

use super::whole::Sighting;
use crate::Runtime;
use crate::membership::Membership;
use crate::round::Rounds;
use crate::round::supervisor::Withheld;
use crate::worker::services::Services;
use gridsum_aggregator::{Anchored, Remembered};
use gridsum_anchor::{Client, Read, Topic};
use gridsum_protocol::{Interval, wire};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use tokio::sync::watch;

/// As often as a round writes a cell that has not changed.
const PERIOD: Duration = Duration::from_secs(10);
const BARRED: u64 = u64::MAX;

pub(crate) struct Refill<E: Runtime> {
    pub services: Arc<Services<E>>,
    pub membership: Membership,
    pub rounds: Rounds,
    pub withheld: watch::Receiver<Withheld>,
}

impl<E: Runtime> Refill<E> {
    pub(super) async fn run(&self, context: &E, client: &Client) {
        let mut versions = BTreeMap::new();
        loop {
            context.sleep(PERIOD).await;
            self.keep_lapses(client, &mut versions).await;
            self.fill_from_the_record(client).await;
        }
    }

    /// Where the anchor knew more than the disk, the record cannot say what a cell should hold. So one is barred if it is
    /// seen to go back. No other is touched, since it may be that of a copy which still serves.
    async fn keep_lapses(&self, client: &Client, versions: &mut BTreeMap<Interval, u64>) {
        let lapses = Vec::from_iter(self.services.anchor.lapses.lock().keys().copied());
        versions.retain(|interval, _| lapses.contains(interval));
        for interval in lapses {
            let read = client.read(Topic::Interval(interval)).await;
            let version = if read.floor > interval { u64::MAX } else { read.cell.version };
            let newest = versions.entry(interval).or_default();
            *newest = version.max(*newest);
            if version < *newest && self.services.anchor.lapse(interval).is_some() {
                self.demand(client, interval, &read, |held| held.demanding(BARRED)).await;
            }
        }
    }

    async fn fill_from_the_record(&self, client: &Client) {
        let Services { anchor, archive, participation, .. } = &*self.services;
        // A record that was restored or rebuilt has no line for some intervals that the worker had finished.
        let mut intervals = BTreeSet::from_iter(participation.lines());
        intervals.extend(archive.held().borrow().others.range(participation.floor()..));
        intervals.retain(|interval| self.is_unattended(*interval));
        if intervals.is_empty() {
            return;
        }
        // After the lines, since a log is begun before its line.
        let logs = archive.unfinished().await;
        let start = Sighting::read(client, Topic::Machine, || self.services.now()).await.1.start();
        for interval in intervals.into_iter().rev() {
            if !anchor.vouches(self.membership.opening(interval), start) || anchor.is_outlasted.load(SeqCst) {
                let read = client.read(Topic::Interval(interval)).await;
                let is_lost = logs.as_ref().is_ok_and(|logs| !logs.contains(&interval))
                    || self.withheld.borrow().lost.contains(&interval);
                if self.is_unattended(interval) {
                    self.demand(client, interval, &read, |held| self.filled(interval, held, is_lost)).await;
                }
            }
        }
    }

    /// Whether nothing else looks after an interval's cell.
    fn is_unattended(&self, interval: Interval) -> bool {
        self.rounds.get(interval).is_none_or(|round| round.progress.borrow().is_none())
            && (self.services.anchor.lapse(interval).is_none()
                || self.services.archive.is_published(interval))
    }

    /// A reboot erases the record's notes of votes, so the cell of a lost log is barred. A sound disk meets every other demand.
    fn filled(&self, interval: Interval, held: Anchored, is_lost: bool) -> Anchored {
        let Services { anchor, archive, participation, .. } = &*self.services;
        let has_had_a_break = anchor.whole_since() > Some(self.membership.opening(interval));
        if is_lost && (has_had_a_break || archive.is_published(interval)) {
            return held.demanding(BARRED);
        }
        let last_vote = participation.votes_needed(interval).pop();
        last_vote
            .into_iter()
            .fold(held.demanding(participation.entries_needed(interval)), Anchored::demanding_vote)
    }

    async fn demand(
        &self,
        client: &Client,
        interval: Interval,
        read: &Read,
        fill: impl FnOnce(Anchored) -> Anchored,
    ) {
        let held = match read.cell.version {
            0 => Ok(Remembered::default().cell()),
            _ => wire::decode_versioned::<Anchored>(&read.cell.content),
        };
        let floor = self.services.participation.floor();
        // No round goes on from a cell that it cannot read, or below a floor.
        let Some(held) = held.ok().filter(|_| interval >= read.floor.max(floor)) else { return };
        let filled = fill(held.clone());
        if filled != held || read.floor < floor {
            // One that is refused is looked at again next time.
            let content = wire::encode_versioned(&filled);
            let _ = client.write(Topic::Interval(interval), read.cell.stamp(), content, floor).await;
        }
    }
}
