//! Keeps the public folder in step with what the worker holds, so that a mirror can serve it.
//!
//! The folder holds copies and links. A round never reads it, and a failure to write it never holds one up. Two tasks share the
//! work, each on a thread of its own, where they may block on the disk:
//!
//! - [`Publisher`] writes what is short, and totals first, the moment that the archive has them.
//! - [`BulkWriter`] writes what is long, at a low priority: stubs, adoptions and the first roster.

mod bulk;
mod documents;
mod lost_evidence;
mod mender;
mod scrub;
mod shelved_stubs;
mod stubs_note;
mod totals;

use crate::server::node::Node;
use crate::worker::runtime::Context;
use bulk::BulkWriter;
use commonware_runtime::{Clock, Handle, Spawner, Supervisor};
use documents::Documents;
use gridsum_protocol::Interval;
use gridsum_public::{CommitteeChainFile, Folder, Held, Index, Item, Standing};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// How often the status is rewritten, and everything else is looked over.
const PERIOD: Duration = Duration::from_millis(250);
/// How long a node counts as level after it last knew so. No two learn of the same totals at quite the same moment.
const LEVEL_LASTS: Duration = Duration::from_secs(3);

/// What the two tasks share.
struct Shared {
    node: Arc<Node>,
    folder: Folder,
    written: Mutex<Written>,
    /// Wakes the publisher when the bulk writer has finished a file.
    bulk_done: Notify,
}

/// What is in the folder, of the kinds that both tasks look at.
#[derive(Default)]
struct Written {
    totals: Held,
    /// The totals that may not be links to the archive's present files.
    unlinked: BTreeSet<Interval>,
    stubs: BTreeSet<Interval>,
    /// Those that a peer is to supply.
    damaged_stubs: BTreeSet<Interval>,
    adoptions: u32,
    lists: BTreeSet<Interval>,
    /// The committee chain, the calendars and the evidence, and whether one of them has to be written again.
    documents: Vec<Item>,
    has_damaged_document: bool,
    has_roster: bool,
}

impl Written {
    fn stubs_owed(&self) -> BTreeSet<Interval> {
        &self.stubs | &self.damaged_stubs
    }
}

struct Publisher {
    shared: Arc<Shared>,
    /// The index as it is to be, and as it was last written.
    index: Index,
    index_written: Option<Index>,
    is_chain_written: bool,
    was_level: Option<Instant>,
    documents: Documents,
}

/// Starts both tasks. The handle ends only if one of them panics.
pub(crate) fn start(context: Context, node: Arc<Node>) -> Handle<()> {
    let folder = Folder::at(node.data_dir.join(gridsum_public::FOLDER_NAME));
    node.worker.files.folder.get_or_init(|| folder.clone());
    let shared = Arc::new(Shared { node, folder, written: Mutex::default(), bulk_done: Notify::new() });
    context.dedicated().spawn(async move |context| {
        let mut alarm = Alarm::default();
        // On a full disk even the folders cannot be made, and the node must run all the same.
        let publisher = loop {
            let opened = Publisher::open(shared.clone());
            shared.node.is_publishing.store(opened.is_ok(), Ordering::Relaxed);
            match alarm.note(&shared.node, opened) {
                Some(publisher) => break publisher,
                None => context.sleep(PERIOD).await,
            }
        };
        let bulk = context.child("bulk").dedicated().spawn(|context| BulkWriter::new(shared).run(context));
        tokio::select! {
            never = publisher.run(&context, alarm) => never,
            _ = bulk => {}
        }
    })
}

impl Publisher {
    fn open(shared: Arc<Shared>) -> io::Result<Self> {
        let (folder, mut written) = (&shared.folder, Written::default());
        folder.prepare()?;
        folder.numbers(Item::Totals)?.into_iter().for_each(|interval| _ = written.totals.insert(interval));
        written.stubs = folder.numbers(Item::Stubs)?;
        *shared.written.lock() = written;
        // The archive may have replaced a list since it was linked, so all are linked afresh.
        let lists = shared.node.worker.archive().lists();
        for interval in folder.numbers(Item::List)?.into_iter().filter(|interval| !lists.is_saved(*interval))
        {
            folder.remove(Item::List(interval))?;
        }
        let membership = &shared.node.worker.membership;
        // Evidence is looked over slowly, and peers and the mirror take what the index lacks for none.
        let evidence = folder.numbers(Item::Evidence)?;
        let index = Index {
            slice: membership.slice(),
            link_key: membership.link_key().0,
            evidence,
            ..Index::default()
        };
        let documents = Documents::new(&shared.node, folder)?;
        Ok(Self { shared, index, index_written: None, is_chain_written: false, was_level: None, documents })
    }

    async fn run(mut self, context: &Context, mut alarm: Alarm) -> ! {
        let (shared, node) = (self.shared.clone(), self.shared.node.clone());
        let (mut held, mut calendars) = (node.worker.archive().held(), node.calendars.changes());
        loop {
            let passed = alarm.note(&node, self.pass().await);
            node.is_publishing.store(passed.is_some(), Ordering::Relaxed);
            tokio::select! {
                Ok(()) = held.changed() => {}
                Ok(()) = calendars.changed() => {}
                () = shared.bulk_done.notified() => {}
                () = context.sleep(PERIOD) => {}
            }
        }
    }

    /// Whatever fails, the index tells of all that was written. The status follows only if nothing failed, because a
    /// mirror takes a fresh status to mean that what the folder lacks does not exist.
    async fn pass(&mut self) -> io::Result<()> {
        let shared = self.shared.clone();
        if std::mem::take(&mut shared.written.lock().has_damaged_document) {
            (self.documents, self.is_chain_written) = (Documents::new(&shared.node, &shared.folder)?, false);
        }
        // This comes first because it makes room, which the rest may need.
        let pruned = self.remove_old_lists();
        let to_catch_up_with =
            shared.node.worker.level_with_peers().filter(|_| shared.node.fetcher.is_complete());
        let totals = totals::write(&shared).await;
        let committee_chain = self.write_committee_chain();
        let first_index = self.write_index();
        let lists = self.link_lists().and(totals::relink(&shared).await);
        let documents = self.documents.write(&shared.node, &shared.folder, &mut self.index).await;
        pruned
            .and(totals)
            .and(committee_chain)
            .and(first_index)
            .and(lists)
            .and(documents)
            .and(self.write_index())?;
        if to_catch_up_with.is_some_and(|held| held.missing_from(&self.index.totals).next().is_none()) {
            self.was_level = Some(Instant::now());
        }
        self.index.standing = match self.was_level {
            None => Standing::CatchingUp,
            Some(moment) if moment.elapsed() < LEVEL_LASTS => Standing::Level,
            Some(_) => Standing::Adrift,
        };
        self.write_index()?;
        shared.node.has_caught_up.store(self.was_level.is_some(), Ordering::Relaxed);
        shared.folder.write_plain(Item::Status, &serde_json::to_vec(&shared.node.status())?[..])
    }

    fn write_committee_chain(&mut self) -> io::Result<()> {
        let history = self.shared.node.worker.membership.configuration().history;
        let newest = history.committee_chain().tip();
        if self.index.newest_committee != newest || !self.is_chain_written {
            self.shared
                .folder
                .write_value(Item::CommitteeChain, &CommitteeChainFile::of(history.committee_chain()))?;
            (self.index.newest_committee, self.is_chain_written) = (newest, true);
        }
        self.index.adoptions = history.adoptions().len() as u32;
        Ok(())
    }

    /// A list can be drawn up before its totals are signed, and is not public until they are.
    fn link_lists(&self) -> io::Result<()> {
        let Shared { node, folder, written, .. } = &*self.shared;
        for interval in self.pending_lists() {
            if node.worker.archive().lists().is_saved(interval) {
                folder.link(Item::List(interval), &crate::storage::list_path(&node.data_dir, interval))?;
                written.lock().lists.insert(interval);
            }
        }
        Ok(())
    }

    fn pending_lists(&self) -> BTreeSet<Interval> {
        let archive = self.shared.node.worker.archive();
        let linked = self.shared.written.lock().lists.clone();
        let unlinked = archive.lists().intervals().into_iter().filter(|interval| !linked.contains(interval));
        unlinked.filter(|interval| archive.is_published(*interval)).collect()
    }

    /// Removes the links to lists that the archive has pruned, or has found damaged.
    fn remove_old_lists(&self) -> io::Result<()> {
        let lists = self.shared.node.worker.archive().lists();
        let linked = self.shared.written.lock().lists.clone();
        for interval in linked.into_iter().filter(|interval| !lists.is_saved(*interval)) {
            self.shared.folder.remove(Item::List(interval))?;
            self.shared.written.lock().lists.remove(&interval);
        }
        Ok(())
    }

    fn write_index(&mut self) -> io::Result<()> {
        let Shared { node, folder, written, .. } = &*self.shared;
        (self.index.lists_floor, self.index.stubs_floor) = node.worker.floors();
        (self.index.lists_pending, self.index.stubs_pending) =
            (self.pending_lists(), self.shared.pending_stubs());
        // Totals that wait for their repair stay in the index, or a mirror would deny them.
        let fresh = Vec::from_iter(written.lock().totals.missing_from(&self.index.totals));
        fresh.into_iter().rev().for_each(|interval| _ = self.index.totals.insert(interval));
        self.index.adoptions_written = written.lock().adoptions;
        if self.index_written.as_ref() != Some(&self.index) {
            folder.write_value(Item::Index, &self.index)?;
            self.index_written = Some(self.index.clone());
            let calendars = self.index.calendars.iter().copied().map(Item::Calendar);
            let evidence = self.index.evidence.iter().copied().map(Item::Evidence);
            written.lock().documents = calendars.chain(evidence).chain([Item::CommitteeChain]).collect();
        }
        Ok(())
    }
}

impl Shared {
    /// The published intervals whose reports the worker has, and whose stubs are not yet written.
    fn pending_stubs(&self) -> BTreeSet<Interval> {
        let (worker, archive) = (&self.node.worker, self.node.worker.archive());
        let mut intervals = archive.intervals_with_reports();
        intervals.retain(|interval| !worker.are_reports_pruned(*interval) && archive.is_published(*interval));
        let written = self.written.lock();
        intervals.into_iter().filter(|interval| !written.stubs.contains(interval)).collect()
    }
}

/// Logs the first of a run of failures, and counts them all.
#[derive(Default)]
struct Alarm {
    is_raised: bool,
}

impl Alarm {
    fn note<T>(&mut self, node: &Node, outcome: io::Result<T>) -> Option<T> {
        let was_raised = std::mem::replace(&mut self.is_raised, outcome.is_err());
        if let Err(error) = &outcome {
            node.worker.metrics().publishing_errors.inc();
            if !was_raised {
                tracing::error!(%error, "cannot write the public folder, so the mirror falls behind; is the disk full?");
            }
        }
        outcome.ok()
    }
}
