//! A meter's storage in memory, for tests that never restart their meter.

use gridsum_meter::{Record, Storage, StorageError};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Memory(BTreeMap<Record, Vec<u8>>);

impl Storage for Memory {
    fn read(&mut self, record: Record) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.0.get(&record).cloned())
    }

    fn write(&mut self, record: Record, bytes: &[u8]) -> Result<(), StorageError> {
        self.0.insert(record, bytes.into());
        Ok(())
    }
}
