//! A host's participation record. It is kept with the operator's keys, which no fault of the data disk touches.

use crate::machine::Machine;
use commonware_runtime::Clock;
use gridsum_node::Participation;
use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

pub(crate) struct KeptRecord {
    record: Participation,
    /// The machine has booted since its last process, so the record's copy in memory is gone.
    has_booted: bool,
    /// Its next process starts on another machine.
    has_moved: bool,
    /// By the number of the fault that will restore each.
    snapshots: BTreeMap<usize, Participation>,
}

impl KeptRecord {
    /// The first committee's machines have been up since before the run. A newcomer's boots when it first starts.
    pub fn new(has_booted: bool) -> Self {
        Self { record: Participation::default(), has_booted, has_moved: false, snapshots: BTreeMap::new() }
    }

    /// The record for a process that starts now.
    pub fn open(&mut self, machine: &Machine) -> Participation {
        let monotonic = machine.current().duration_since(UNIX_EPOCH).unwrap_or_default();
        if std::mem::take(&mut self.has_moved) {
            self.record = self.record.moved(monotonic.as_millis() as u64);
        }
        if std::mem::take(&mut self.has_booted) {
            self.record = self.record.rebooted(monotonic.as_millis() as u64);
        }
        self.record.clone()
    }

    /// Whether the next process will go on by the time that the last one kept.
    pub fn has_kept_time(&self) -> bool {
        !self.has_booted && !self.has_moved && self.record.has_kept_time()
    }

    pub fn lose_copy(&mut self) {
        self.has_booted = true;
    }

    pub fn change_machine(&mut self) {
        self.has_moved = true;
    }

    pub fn take_snapshot(&mut self, fault: usize) {
        self.snapshots.insert(fault, self.record.snapshot());
    }

    pub fn restore(&mut self, fault: usize, with_memory: bool) {
        self.record = self.snapshots.remove(&fault).unwrap_or_default();
        self.has_booted |= !with_memory;
    }
}
