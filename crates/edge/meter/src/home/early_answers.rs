//! The record of statements as early builds wrote it, before a statement could carry the energy of blank stays.

use super::Records;
use crate::storage::{Found, RecordStore};
use crate::{MeterSecret, Record, Storage, StorageError};
use gridsum_protocol::billing::{Figure, OfficeKeys, Receipt, Stay};
use gridsum_protocol::{Hash, Interval, MeterId};

/// A statement, less the count of what it carries.
type Statement = (MeterId, Hash, Stay, Vec<Figure>, Vec<Figure>, Vec<u16>, u16);
/// The end of its stay, the office that it is for, and that office's receipt.
type Issue = (Interval, OfficeKeys, Option<Receipt>);
/// How far statements have been made, and the registers there.
type Cursor = (Interval, Option<((u32, u8), ([u64; 4], u32))>, bool);
/// What blank stays have left for the next statement, when that is nothing.
const NO_CARRY: [u8; 40] = [0; 40];

/// Rewrites such a record. It would otherwise pass for a damaged one, and a statement cannot be made again.
pub(super) fn upgrade(records: &Records, secret: &MeterSecret) -> Result<(), StorageError> {
    let mut store = RecordStore { secret: secret.clone(), storage: records.clone() };
    // Only later builds keep a second copy, and they write it after the first.
    if store.storage.read(Record::StatementsCopy)?.is_none()
        && let Found::Intact((answers, cursor)) =
            store.read::<(Vec<(Statement, Issue)>, Cursor)>(Record::Statements)?
    {
        let answers = Vec::from_iter(answers.into_iter().map(|(statement, issue)| (statement, 0u32, issue)));
        store.write(Record::Statements, &(answers, cursor, NO_CARRY))?;
    }
    Ok(())
}
