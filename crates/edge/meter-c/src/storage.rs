//! The firmware's flash, behind two callbacks.

use alloc::vec::Vec;
use core::ffi::c_void;
use gridsum_meter::{Record, Storage, StorageError};

/// What `read` returns for a record that has never been written.
pub const GRIDSUM_RECORD_MISSING: i32 = -1;
/// What `read` returns if the storage cannot be reached for now. The library's call gives `GRIDSUM_STATUS_STORAGE`.
pub const GRIDSUM_RECORD_FAILED: i32 = -2;
/// The record that repeats which intervals have been signed for. Keep it where a fault cannot take it together with
/// record 0: in other erase blocks at least.
pub const GRIDSUM_RECORD_SPENT: u8 = 1;
const _: () = assert!(GRIDSUM_RECORD_SPENT == Record::Spent.number());

/// Records 0 to 2, or to 68 if the meter bills, that outlast a power cut. Each has a checksum of its own, so damage is noticed.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct GridsumStorage {
    /// Handed to both callbacks. It must stay valid until `gridsum_close`.
    pub context: *mut c_void,
    /// Copies as much of the record as fits, and returns its whole length: 0 if it is there but damaged. The library
    /// first asks for the length alone, with a capacity of 0.
    pub read: Option<
        unsafe extern "C" fn(context: *mut c_void, record: u8, buffer: *mut u8, capacity: usize) -> i32,
    >,
    /// Replaces the record, and returns true only once the new bytes will outlast a power cut. After one, the record
    /// should hold the old bytes or the new.
    pub write: Option<
        unsafe extern "C" fn(context: *mut c_void, record: u8, bytes: *const u8, length: usize) -> bool,
    >,
}

/// Storage whose callbacks may be called.
pub(crate) struct Flash {
    callbacks: GridsumStorage,
    /// A longer record is damaged, and must not be what chooses an allocation.
    record_bytes_max: usize,
}

impl Flash {
    /// # Safety
    /// For as long as this lives, the callbacks do what their comments say, and stay inside the buffers.
    pub unsafe fn new(callbacks: GridsumStorage, record_bytes_max: usize) -> Option<Self> {
        (callbacks.read.is_some() && callbacks.write.is_some())
            .then_some(Self { callbacks, record_bytes_max })
    }

    /// Returns the record's whole length, if it has one.
    fn fill(&self, record: Record, buffer: &mut [u8]) -> Result<Option<usize>, StorageError> {
        let read = self.callbacks.read.ok_or(StorageError)?;
        // SAFETY: promised to `new`.
        match unsafe { read(self.callbacks.context, record.number(), buffer.as_mut_ptr(), buffer.len()) } {
            GRIDSUM_RECORD_MISSING => Ok(None),
            length => length.try_into().map(Some).or(Err(StorageError)),
        }
    }
}

impl Storage for Flash {
    fn read(&mut self, record: Record) -> Result<Option<Vec<u8>>, StorageError> {
        let Some(length) = self.fill(record, &mut [])? else { return Ok(None) };
        let mut bytes = Vec::new();
        if length <= self.record_bytes_max {
            bytes.try_reserve_exact(length).or(Err(StorageError))?;
            bytes.resize(length, 0);
            if self.fill(record, &mut bytes)? != Some(length) {
                bytes.clear();
            }
        }
        Ok(Some(bytes))
    }

    fn write(&mut self, record: Record, bytes: &[u8]) -> Result<(), StorageError> {
        let write = self.callbacks.write.ok_or(StorageError)?;
        // SAFETY: promised to `new`.
        let is_written =
            unsafe { write(self.callbacks.context, record.number(), bytes.as_ptr(), bytes.len()) };
        is_written.then_some(()).ok_or(StorageError)
    }
}
