//! The long files: stubs, adoptions and the first roster. Their thread yields to everything else on the machine.

use super::scrub::{Scrub, is_own_roster_sound};
use super::stubs_note::StubsNote;
use super::{Alarm, PERIOD, Shared};
use crate::worker::runtime::Context;
use borsh::BorshSerialize;
use commonware_runtime::Clock;
use gridsum_protocol::stub::RUN_MARK;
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

pub(super) struct BulkWriter {
    shared: Arc<Shared>,
    scrub: Scrub,
    note: StubsNote,
}

impl BulkWriter {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { scrub: Scrub::new(&shared), note: StubsNote::open(&shared), shared }
    }

    pub async fn run(self, context: Context) {
        crate::worker::cores::be_nice(crate::worker::background::NICENESS);
        let shared = self.shared.clone();
        let all = futures::future::join4(
            self.write(&context),
            super::shelved_stubs::run(&context, &shared),
            super::lost_evidence::run(&context, &shared),
            super::mender::run(&context, &shared),
        );
        crate::worker::background::with_own_files(all).await;
    }

    async fn write(mut self, context: &Context) {
        let (shared, mut alarm) = (self.shared.clone(), Alarm::default());
        let mut held = shared.node.worker.archive().held();
        loop {
            let pruned = self.remove_old_stubs();
            let documents = self.write_roster().and(self.write_adoptions());
            let stubs = self.write_stubs().await;
            self.note.renew(&shared);
            let scrubbed = self.scrub.pass(&shared).await;
            if alarm.note(&shared.node, pruned.and(documents).and(stubs).and(scrubbed)).is_none() {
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
        let stubs = written.lock().stubs_owed();
        for interval in stubs.into_iter().filter(|interval| node.worker.are_reports_pruned(*interval)) {
            folder.remove(Item::Stubs(interval))?;
            written.lock().stubs.remove(&interval);
            written.lock().damaged_stubs.remove(&interval);
        }
        Ok(())
    }

    /// The operator's own file is linked if anyone may read it. Otherwise it is copied, so that its mode stays.
    fn write_roster(&self) -> io::Result<()> {
        let Shared { node, folder, written, .. } = &*self.shared;
        if !written.lock().has_roster {
            let (item, path) =
                (Item::Roster(node.first_roster.digest()), node.first_roster.path().canonicalize()?);
            let own = path.metadata()?;
            let is_public = own.mode() & 0o644 == 0o644;
            // A worker that starts from its slice has not checked its own file, which must not spoil a sound copy.
            let copy = folder.path(item).metadata();
            let has_copy = copy.is_ok_and(|it| (it.dev(), it.ino()) != (own.dev(), own.ino()));
            let may_write = !has_copy || is_own_roster_sound(&self.shared);
            if may_write && (!is_public || folder.link(item, &path).is_err()) {
                folder.write_plain(item, File::open(path)?)?;
            }
            written.lock().has_roster = true;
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
        writer.write_all(&RUN_MARK)?;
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
