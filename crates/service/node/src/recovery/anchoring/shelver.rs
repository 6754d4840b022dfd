//! Leaves copies of what the worker has published at its anchor, and takes back those that it has lost.
//!
//! If every honest signer of an interval is restored, the anchors stop a second run. Only their shelves can then supply
//! the first. All that is taken back is verified like a peer's copy. Nothing waits for this task.
//!
//! Stubs are only in the public folder, so the publisher sees to those.

use crate::Runtime;
use crate::membership::Membership;
use crate::peers::heartbeats::Heartbeats;
use crate::peers::{AmendmentMessage, LACKED_LISTS_MAX, PIECE_ENTRIES};
use crate::publish::catch_up::assemble_list;
use crate::recovery::clock::MonotonicMs;
use crate::worker::services::Services;
use gridsum_anchor::{Client, Item};
use gridsum_protocol::history::Adoption;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::list::Listed;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Interval, wire};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

const PERIOD: Duration = Duration::from_millis(250);
/// How often the anchor is asked what it has. A worker that is resumed with its memory has no start at which to ask.
const INDEX_MS: u64 = 10_000;
/// How long peers have to say that they have a list too, which spares the anchor 40 bytes a meter.
const PEERS_MS: u64 = 500;

pub(crate) struct Shelver<E: Runtime> {
    pub services: Arc<Services<E>>,
    pub membership: Membership,
    pub heartbeats: Heartbeats,
    pub to_reconfiguration: mpsc::Sender<(PublicKey, AmendmentMessage)>,
    pub client: Client,
}

impl<E: Runtime> Shelver<E> {
    pub async fn run(self, context: E) {
        // What the anchor has, and when that was asked.
        let (mut shelved, mut asked_ms) = (BTreeSet::new(), None::<MonotonicMs>);
        // Each recent item, with when it is due at the anchor unless it has been dealt with.
        let mut recent = BTreeMap::<Item, Option<MonotonicMs>>::new();
        let mut whole_since = None;
        loop {
            let now = self.services.monotonic_ms();
            if asked_ms.is_none_or(|asked| now >= asked + INDEX_MS) {
                let before =
                    std::mem::replace(&mut shelved, BTreeSet::from_iter(self.client.shelved().await));
                if shelved.is_empty() && !before.is_empty() {
                    recent.clear();
                }
                // After a break it may have an old disk, or a blank one that has since been given a newer item.
                if let Some(since) = self.services.anchor.whole_since()
                    && whole_since.replace(since).is_some_and(|before| before != since)
                {
                    recent.retain(|item, _| matches!(item, Item::List(_)) && was_pushed_out(&shelved, *item));
                }
                if asked_ms.replace(now).is_none() {
                    recent.extend(
                        self.recent().filter(|it| was_pushed_out(&shelved, *it)).map(|it| (it, None)),
                    );
                }
            }
            for item in Vec::from_iter(shelved.iter().copied().filter(|item| self.lacks(*item))) {
                match self.take_back(item).await {
                    Some(()) => tracing::info!(?item, "took a copy back from the anchor"),
                    None => drop(shelved.remove(&item)),
                }
            }
            self.services.anchor.note_long_items(&shelved);
            let due = |item| Some(now + if matches!(item, Item::List(_)) { PEERS_MS } else { 0 });
            recent =
                self.recent().map(|item| (item, recent.get(&item).copied().unwrap_or(due(item)))).collect();
            // Totals sort first, and one long list is all that they can wait for.
            let Some((&item, due)) = recent.iter_mut().find(|(_, due)| due.is_some_and(|due| due <= now))
            else {
                context.sleep(PERIOD).await;
                continue;
            };
            *due = None;
            if !shelved.contains(&item)
                && let Some(bytes) = self.copy(item).await
            {
                match self.client.shelve(item, &bytes).await {
                    true => drop(shelved.insert(item)),
                    false => tracing::warn!(
                        ?item,
                        "the anchor has no room for a copy; check its disk and --shelf-mib"
                    ),
                }
            }
        }
    }

    /// The items of the newest intervals whose totals and lists this worker has.
    fn recent(&self) -> impl Iterator<Item = Item> {
        let (archive, history) = (&self.services.archive, self.membership.configuration().history);
        let published = archive.lists().intervals().into_iter().rev().filter(|it| archive.is_published(*it));
        published.take(LACKED_LISTS_MAX).flat_map(move |interval| {
            let adoption = history.adoption_in(interval).map(|_| Item::Adoption(interval));
            [Item::Totals(interval), Item::List(interval)].into_iter().chain(adoption)
        })
    }

    /// An item's bytes, if the anchor should have them. Further workers get totals and changes back from their lead.
    async fn copy(&self, item: Item) -> Option<Vec<u8>> {
        let archive = &self.services.archive;
        match item {
            Item::Totals(_) | Item::Adoption(_) if self.membership.slice() > 0 => None,
            Item::Totals(interval) => Some(wire::encode_versioned(&*archive.totals(interval).await?)),
            Item::Adoption(interval) => Some(wire::encode_versioned(
                &**self.membership.configuration().history.adoption_in(interval)?,
            )),
            Item::Stubs(_) => None,
            Item::List(interval) if self.have_all_peers_the_list(interval) => None,
            Item::List(interval) => {
                let counts = archive.lists().counts(interval).ok()?;
                let length: u32 = counts.iter().sum();
                let mut bytes = wire::encode_versioned(&(counts, length));
                bytes.reserve_exact(length as usize * Listed::BYTES);
                for start in (0..length as usize).step_by(PIECE_ENTRIES) {
                    let entries =
                        archive.lists().entries(interval, start..start + PIECE_ENTRIES).await.ok()?;
                    bytes.extend(wire::encode_each(&entries));
                }
                Some(bytes)
            }
        }
    }

    /// Liars may say so falsely, but then every honest operator has it too.
    fn have_all_peers_the_list(&self, interval: Interval) -> bool {
        let mut holders = self.heartbeats.recent(interval, self.services.monotonic_ms());
        holders.retain(|(peer, _, it)| peer.slice == self.membership.slice() && it.has_list(interval));
        holders.len() + 1 >= self.membership.committee_at(interval).threshold().size()
    }

    /// Whether the worker has a use for an item now. Totals that an honest peer has are left to come from there.
    fn lacks(&self, item: Item) -> bool {
        let archive = &self.services.archive;
        match item {
            Item::Totals(interval) => {
                !archive.is_published(interval)
                    && interval < self.membership.configuration().horizon()
                    && !self.heartbeats.is_published_elsewhere(interval, self.services.monotonic_ms())
            }
            Item::Stubs(_) => false,
            Item::Adoption(interval) => {
                interval == self.membership.configuration().settled && archive.is_published(interval)
            }
            Item::List(interval) => {
                !archive.has_list(interval)
                    && archive.is_published(interval)
                    && !self.services.is_pruned(interval)
            }
        }
    }

    async fn take_back(&self, item: Item) -> Option<()> {
        let (archive, bytes) = (&self.services.archive, self.client.fetch(item).await?);
        match item {
            Item::Totals(interval) => {
                let totals = wire::decode_versioned::<Publication>(&bytes)
                    .ok()
                    .filter(|it| it.interval() == interval)?;
                totals.verify(&self.membership.committee_at(interval)).ok()?;
                archive.add_totals(totals);
            }
            Item::Stubs(_) => {}
            Item::Adoption(_) => {
                let Adoption { certificate, amendments, .. } = wire::decode_versioned(&bytes).ok()?;
                let amendments = amendments.into_iter().rev().map(AmendmentMessage::Amendment);
                for message in amendments.chain([AmendmentMessage::Certificate(certificate)]) {
                    self.to_reconfiguration.send((self.membership.link_key(), message)).await.ok()?;
                }
            }
            Item::List(interval) => {
                let (counts, entries): (Vec<u32>, Vec<Listed>) = wire::decode_versioned(&bytes).ok()?;
                let totals = archive.totals(interval).await?;
                archive
                    .add_list(interval, assemble_list(&counts, &entries, &totals, self.membership.slice())?);
            }
        }
        Some(())
    }
}

/// Whether an item is older than all of its kind on the shelf. To put it back would only push out a newer one.
fn was_pushed_out(shelved: &BTreeSet<Item>, item: Item) -> bool {
    let oldest = shelved.iter().find(|it| std::mem::discriminant(*it) == std::mem::discriminant(&item));
    oldest.is_some_and(|oldest| item < *oldest)
}
