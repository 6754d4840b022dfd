//! Notes which intervals' stubs the public folder has had, so that one which vanishes while the node is down is missed.
//!
//! If the note is lost or damaged, at worst some stubs are not fetched, or others are.

use super::Shared;
use crate::storage::io::state_file::StateFile;
use gridsum_protocol::Interval;
use std::collections::BTreeSet;

const FILE_NAME: &str = "stubs-held";

pub(super) struct StubsNote(BTreeSet<Interval>);

impl StubsNote {
    /// Has peers supply those that are gone.
    pub fn open(shared: &Shared) -> Self {
        let bytes = std::fs::read(shared.node.data_dir.join(FILE_NAME)).unwrap_or_default();
        let noted =
            BTreeSet::from_iter(String::from_utf8_lossy(&bytes).lines().filter_map(|it| it.parse().ok()));
        let (worker, archive) = (&shared.node.worker, shared.node.worker.archive());
        let mut gone = &noted - &shared.written.lock().stubs;
        gone.retain(|it| {
            archive.is_published(*it) && !archive.has_reports(*it) && !worker.are_reports_pruned(*it)
        });
        shared.written.lock().damaged_stubs.extend(gone);
        Self(noted)
    }

    /// This takes no sync. A write that fails is tried again by the next call.
    pub fn renew(&mut self, shared: &Shared) {
        let held = shared.written.lock().stubs_owed();
        if held != self.0 {
            let text = String::from_iter(held.iter().map(|interval| format!("{interval}\n")));
            if StateFile(&shared.node.data_dir.join(FILE_NAME)).overwrite(text.as_bytes()).is_ok() {
                self.0 = held;
            }
        }
    }
}
