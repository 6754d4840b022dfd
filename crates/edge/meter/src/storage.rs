//! What a meter asks of its flash, or its disk: a few small records, each replaced as a whole.

use crate::MeterSecret;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::hash_secret;
use gridsum_protocol::billing::SignedCalendar;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::wire::{self, VERSION};
use gridsum_protocol::{Hash, Interval};
use zeroize::Zeroizing;

pub(crate) const CHECKSUM_BYTES: usize = 16;

/// Where a meter keeps what must outlast a power cut.
///
/// The meter survives the loss, damage or rollback of any one record. It cannot notice if [`Record::Outbox`] and
/// [`Record::Spent`] go back to older contents together, so keep them in different erase blocks, and restore no backup.
pub trait Storage {
    /// The record as it was last written, if it ever was. One that cannot be read back may be given as empty.
    fn read(&mut self, record: Record) -> Result<Option<Vec<u8>>, StorageError>;

    /// Replaces the record, durably. A power cut should leave the old bytes or the new.
    fn write(&mut self, record: Record, bytes: &[u8]) -> Result<(), StorageError>;

    /// Whether a page may grow past 512 bytes, to some 10 KB at most. Gaps between short intervals then take less from
    /// the days that the load profile holds.
    #[cfg(feature = "std")]
    fn has_room(&self) -> bool {
        false
    }

    /// A report that was made beforehand, which is due at its `first_sent_ms`. It is for a process that plays many meters.
    #[cfg(feature = "std")]
    #[doc(hidden)]
    fn prepared(&self, _: Interval) -> Option<&crate::Posted> {
        None
    }

    /// Is called with each verified receipt before its reading is marked as settled. A storage that has room may keep
    /// it.
    fn keep_receipt(&mut self, _: &Receipt) -> Result<(), StorageError> {
        Ok(())
    }

    /// Is called before the meter forgets a committee, with the first interval that is not that one's, and the fingerprint of
    /// the trusted committee that led to it. A storage that keeps receipts may keep it to verify them.
    fn keep_committee(&mut self, _: &Committee, _until: Interval, _root: Hash) -> Result<(), StorageError> {
        Ok(())
    }

    /// Is called with each verified calendar before any statement is made for it. A storage that has room may keep it.
    fn keep_calendar(&mut self, _: &SignedCalendar) -> Result<(), StorageError> {
        Ok(())
    }
}

/// The storage failed. A write may have happened all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StorageError;

/// The name of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Record {
    /// The registers at the last boundary, the outbox, and the intervals that have been signed for.
    Outbox,
    /// A second copy of those intervals, and the sum of the registers' falls.
    Spent,
    /// The two newest committees, once there has been an announcement or a handover.
    Epochs,
    /// The last few statements, if the meter bills.
    Statements,
    /// One of the [`Self::PAGES`] pages of the load profile, if the meter bills. The newest page also repeats how far
    /// statements have been made.
    Page(u8),
    /// A second copy of the last few statements, since none can be made again.
    StatementsCopy,
}

impl Record {
    /// How many pages there are.
    pub const PAGES: u8 = 64;

    /// Every record.
    pub fn all() -> impl Iterator<Item = Self> {
        [Self::Outbox, Self::Spent, Self::Epochs, Self::Statements]
            .into_iter()
            .chain((0..Self::PAGES).map(Self::Page))
            .chain([Self::StatementsCopy])
    }

    /// Its position among [`Self::all`].
    pub const fn number(self) -> u8 {
        match self {
            Self::Outbox => 0,
            Self::Spent => 1,
            Self::Epochs => 2,
            Self::Statements => 3,
            Self::Page(page) => page.saturating_add(4),
            Self::StatementsCopy => Self::PAGES + 4,
        }
    }
}

/// Reads and writes typed values in a [`Storage`], each as `version || value || checksum`. The checksum is keyed with
/// the meter's secret, so another meter's record is rejected like a damaged one.
pub(crate) struct RecordStore<S: ?Sized> {
    pub secret: MeterSecret,
    /// Code that is used with two kinds of storage takes it as `dyn`, so that a small meter's flash holds it once.
    pub storage: S,
}

/// What reading a record gave.
#[derive(PartialEq)]
pub(crate) enum Found<T> {
    Intact(T),
    Damaged,
    Nothing,
}

impl<S: Storage + ?Sized> RecordStore<S> {
    pub fn read<T: BorshDeserialize>(&mut self, record: Record) -> Result<Found<T>, StorageError> {
        let Some(bytes) = self.storage.read(record)?.map(Zeroizing::new) else { return Ok(Found::Nothing) };
        Ok(self.decode(record, &bytes).map_or(Found::Damaged, Found::Intact))
    }

    /// The value in a record's bytes, unless they are damaged.
    pub fn decode<T: BorshDeserialize>(&self, record: Record, bytes: &[u8]) -> Option<T> {
        let content = bytes
            .split_last_chunk()
            .filter(|(content, sum)| **sum == self.checksum(record.number(), content));
        content.and_then(|(content, _)| wire::decode_versioned(content).ok())
    }

    pub fn write(&mut self, record: Record, value: &impl BorshSerialize) -> Result<(), StorageError> {
        // A buffer that grew would leave unwiped copies of readings in the heap.
        self.write_with_checksum(record, wire::encode_exact(&(VERSION, value, [0u8; CHECKSUM_BYTES])))
    }

    /// The bytes end in room for the checksum. It is not generic, so that a small meter's flash holds it once.
    #[inline(never)]
    fn write_with_checksum(&mut self, record: Record, bytes: Vec<u8>) -> Result<(), StorageError> {
        let mut bytes = Zeroizing::new(bytes);
        let (content, checksum) = bytes.split_last_chunk_mut().ok_or(StorageError)?;
        *checksum = self.checksum(record.number(), content);
        self.storage.write(record, &bytes)
    }

    pub fn checksum(&self, number: u8, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let hash = hash_secret("gridsum/1 record", &[self.secret.as_bytes(), &[number], content]);
        core::array::from_fn(|index| hash.0[index])
    }
}

impl<T> Found<T> {
    pub fn intact(&self) -> Option<&T> {
        if let Self::Intact(value) = self { Some(value) } else { None }
    }
}

impl<S: Storage> Storage for &mut S {
    #[cfg(feature = "std")]
    fn has_room(&self) -> bool {
        S::has_room(self)
    }

    fn keep_committee(
        &mut self,
        committee: &Committee,
        until: Interval,
        root: Hash,
    ) -> Result<(), StorageError> {
        (**self).keep_committee(committee, until, root)
    }

    fn read(&mut self, record: Record) -> Result<Option<Vec<u8>>, StorageError> {
        (**self).read(record)
    }

    fn write(&mut self, record: Record, bytes: &[u8]) -> Result<(), StorageError> {
        (**self).write(record, bytes)
    }

    fn keep_receipt(&mut self, receipt: &Receipt) -> Result<(), StorageError> {
        (**self).keep_receipt(receipt)
    }

    fn keep_calendar(&mut self, signed: &SignedCalendar) -> Result<(), StorageError> {
        (**self).keep_calendar(signed)
    }
}
