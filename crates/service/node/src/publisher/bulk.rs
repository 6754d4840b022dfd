//! The long files: stubs, adoptions and the first roster. Their thread yields to everything else on the machine.

use super::{Alarm, PERIOD, Shared};
use crate::runtime::Context;
use borsh::BorshSerialize;
use commonware_runtime::Clock;
use gridsum_protocol::{Interval, wire};
use gridsum_public::Item;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

/// After a failure, so that a full disk is not filled again four times a second.
const RETRY_PERIOD: Duration = Duration::from_secs(3);
/// How many chunks of the report log are read at a time. Each holds up to 32 reports.
const PIECE_CHUNKS: usize = 32;
/// How many files of totals are checked in one pass. A year of them takes nine minutes.
const CHECKS_PER_PASS: usize = 16;

pub(super) struct BulkWriter {
    shared: Arc<Shared>,
    has_roster: bool,
    /// The totals before this interval were written by an earlier run, and are yet to be checked for damage.
    unchecked_below: Interval,
}

impl BulkWriter {
    pub fn new(shared: Arc<Shared>) -> Self {
        let unchecked_below = shared.written.lock().totals.latest().map_or(0, |latest| latest + 1);
        Self { shared, has_roster: false, unchecked_below }
    }

    pub async fn run(mut self, context: Context) {
        crate::cores::be_nice(crate::background::NICENESS);
        let (shared, mut alarm) = (self.shared.clone(), Alarm::default());
        let mut held = shared.node.worker.archive().held();
        loop {
            let pruned = self.remove_old_stubs().and(self.check_totals());
            let documents = self.write_roster().and(self.write_adoptions());
            let stubs = self.write_stubs().await;
            if alarm.note(&shared.node, pruned.and(documents).and(stubs)).is_none() {
                context.sleep(RETRY_PERIOD).await;
            }
            tokio::select! {
                Ok(()) = held.changed() => {}
                () = context.sleep(PERIOD) => {}
            }
        }
    }

    fn remove_old_stubs(&self) -> io::Result<()> {
        let Shared { node, folder, written, .. } = &*self.shared;
        let (_, floor) = node.worker.floors();
        let old = Vec::from_iter(written.lock().stubs.range(..floor).copied());
        for interval in old {
            folder.remove(Item::Stubs(interval))?;
            written.lock().stubs.remove(&interval);
        }
        Ok(())
    }

    /// Totals are written without a sync, so a power cut may have torn some. The publisher writes those again.
    fn check_totals(&mut self) -> io::Result<()> {
        let Shared { folder, written, .. } = &*self.shared;
        for interval in (0..self.unchecked_below).rev().take(CHECKS_PER_PASS) {
            self.unchecked_below = interval;
            let is_written = written.lock().totals.contains(interval);
            if is_written && !folder.is_sound(Item::Totals(interval))? {
                written.lock().totals.remove(interval);
            }
        }
        Ok(())
    }

    /// The operator's own file is linked if anyone may read it. Otherwise it is copied, so that its mode stays.
    fn write_roster(&mut self) -> io::Result<()> {
        let Shared { node, folder, .. } = &*self.shared;
        if !self.has_roster {
            let (item, path) =
                (Item::Roster(node.first_roster.digest()), node.first_roster.path().canonicalize()?);
            let is_public = path.metadata()?.mode() & 0o644 == 0o644;
            if !is_public || folder.link(item, &path).is_err() {
                folder.write_plain(item, File::open(path)?)?;
            }
            self.has_roster = true;
        }
        Ok(())
    }

    /// An adoption can hold millions of rows, so it is encoded straight into its file.
    fn write_adoptions(&self) -> io::Result<()> {
        let Shared { node, folder, written, bulk_done } = &*self.shared;
        let (history, first) = (node.worker.membership.configuration().history, written.lock().adoptions);
        for (adoption, number) in history.adoptions().iter().zip(0..).skip(first as usize) {
            if !folder.is_sound(Item::Adoption(number))? {
                let mut writer = folder.writer(Item::Adoption(number))?;
                (wire::VERSION, &**adoption).serialize(&mut writer)?;
                writer.finish()?;
            }
            written.lock().adoptions = number + 1;
            bulk_done.notify_one();
        }
        Ok(())
    }

    /// Once an interval's stubs are on disk its report log can go, which is larger and which three keys could open.
    async fn write_stubs(&self) -> io::Result<()> {
        let Shared { node, written, bulk_done, .. } = &*self.shared;
        let mut outcome = Ok(());
        for interval in self.shared.pending_stubs().into_iter().rev() {
            match self.write_stubs_of(interval).await {
                Ok(true) => _ = written.lock().stubs.insert(interval),
                Ok(false) => {}
                Err(error) => outcome = Err(error),
            }
            bulk_done.notify_one();
        }
        node.worker.archive().release_reports(written.lock().stubs.clone());
        outcome
    }

    /// Returns whether they were written. They are not if the interval's reports have to make room meanwhile.
    async fn write_stubs_of(&self, interval: Interval) -> io::Result<bool> {
        let worker = &self.shared.node.worker;
        let (mut writer, mut first) = (self.shared.folder.writer(Item::Stubs(interval))?, 0);
        while !worker.are_reports_pruned(interval) {
            match worker.archive().stubs(interval, first..first + PIECE_CHUNKS).await {
                Ok(Some(stubs)) if stubs.is_empty() => return writer.finish_durably().map(|()| true),
                Ok(Some(stubs)) => writer.write_all(&wire::encode_each(&stubs))?,
                Ok(None) => {
                    tracing::warn!(
                        interval,
                        "the disk has lost some reports; auditors must ask another operator"
                    );
                    worker.archive().forget_reports(interval);
                    break;
                }
                Err(error) => return Err(io::Error::other(error)),
            }
            first += PIECE_CHUNKS;
        }
        Ok(false)
    }
}
