//! A home's own copy of each statement and its calendar, to check invoices against. The core keeps only the last few.

use super::store::{self, StoreError};
use super::{Home, HomeError, Records, numbered};
use crate::Meter;
use crate::billing::IssuedStatement;
use gridsum_protocol::billing::{Calendar, SignedCalendar};
use gridsum_protocol::{Hash, Interval, wire};
use std::borrow::BorrowMut;
use std::path::{Path, PathBuf};

const FOLDER: &str = "statements";

impl<M: BorrowMut<Meter<Records>>> Home<M> {
    /// Brings the copies up to date. A meter that bills needs this before its first session, and after each.
    pub fn copy_statements(&self) -> Result<(), HomeError> {
        store::create_folder(&self.folder.join(FOLDER))?;
        for answer in self.with(|meter| meter.answers())? {
            let path = self.folder.join(format!("{FOLDER}/{}.json", answer.until));
            if store::read(&path).ok().flatten().as_ref() != Some(&answer) {
                store::replace(&path, &answer)?;
            }
        }
        Ok(())
    }

    /// Erases the statements that end by this interval, but for those that must still be sent. Returns how many are erased.
    pub fn erase_statements(&self, until: Interval) -> Result<usize, HomeError> {
        let kept = self.with(|meter| meter.erase_answers(until).and_then(|()| meter.answers()))?;
        let is_erased = |&(end, _): &(Interval, _)| end <= until && kept.iter().all(|it| it.until != end);
        let files = Vec::from_iter(numbered(&self.folder.join(FOLDER)).filter(is_erased));
        files.iter().try_for_each(|(_, path)| std::fs::remove_file(path).map_err(StoreError::at(path)))?;
        Ok(files.len())
    }
}

/// Every statement in a meter's folder, oldest first. It takes no key to read them.
pub fn statements(folder: &Path) -> Result<Vec<(IssuedStatement, Calendar)>, StoreError> {
    let mut files: Vec<_> = numbered(&folder.join(FOLDER)).collect();
    files.sort();
    let read = |(_, path): (_, PathBuf)| {
        let answer: IssuedStatement = store::read(&path)?.ok_or(StoreError::Damaged(path))?;
        let path = calendar_path(folder, &answer.statement.calendar);
        let signed =
            wire::decode_versioned::<SignedCalendar>(&std::fs::read(&path).map_err(StoreError::at(&path))?);
        let signed = signed.ok().filter(|signed| signed.calendar.digest() == answer.statement.calendar);
        Ok((answer, signed.ok_or(StoreError::Damaged(path))?.calendar))
    };
    files.into_iter().map(read).collect()
}

pub(super) fn calendar_path(folder: &Path, digest: &Hash) -> PathBuf {
    folder.join(format!("{FOLDER}/{digest}.calendar"))
}
