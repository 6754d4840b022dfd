//! A simulated meter's storage.

use gridsum_meter::{Record, Storage, StorageError};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Flash(BTreeMap<Record, Vec<u8>>);

impl Storage for Flash {
    fn read(&mut self, record: Record) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.0.get(&record).cloned())
    }

    fn write(&mut self, record: Record, bytes: &[u8]) -> Result<(), StorageError> {
        self.0.insert(record, bytes.into());
        Ok(())
    }
}
