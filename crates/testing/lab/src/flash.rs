//! A simulated meter's storage.

use gridsum_meter::{Posted, Record, Storage, StorageError};
use gridsum_protocol::Interval;
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Flash {
    records: BTreeMap<Record, Vec<u8>>,
    pub prepared: Vec<Posted>,
}

impl Storage for Flash {
    fn read(&mut self, record: Record) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.records.get(&record).cloned())
    }

    fn write(&mut self, record: Record, bytes: &[u8]) -> Result<(), StorageError> {
        self.records.insert(record, bytes.into());
        Ok(())
    }

    fn prepared(&self, interval: Interval) -> Option<&Posted> {
        self.prepared.iter().find(|it| it.report.header().interval == interval)
    }
}
