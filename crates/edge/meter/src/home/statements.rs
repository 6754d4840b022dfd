//! A home's own copy of each statement and its calendar, to check invoices against. The core keeps only the last few.

use super::store::{self, StoreError};
use super::{Home, HomeError, numbered};
use crate::StorageError;
use crate::billing::{Answer, Errand};
use gridsum_files::Draft;
use gridsum_protocol::billing::{Calendar, Response, SignedCalendar};
use gridsum_protocol::{Hash, UnixMs, wire};
use std::path::{Path, PathBuf};

const FOLDER: &str = "statements";

impl Home {
    /// [`Errand::new`].
    pub fn begin_errand(&self, salt: &[u8]) -> Result<Errand, HomeError> {
        store::create_folder(&self.folder.join(FOLDER))?;
        self.copy_answers()?;
        self.with(|meter| Errand::new(meter, salt))
    }

    /// [`Errand::handle`].
    pub fn continue_errand(
        &self,
        errand: &mut Errand,
        now: UnixMs,
        response: Response,
    ) -> Result<(), HomeError> {
        let keep = |signed: &SignedCalendar| {
            let path = calendar_path(&self.folder, &signed.calendar.digest());
            Draft::with(&path, 0o600, &wire::encode_versioned(signed))
                .and_then(Draft::replace)
                .or(Err(StorageError))
        };
        self.with(|meter| errand.handle_keeping(meter, now, response, keep))?;
        self.copy_answers()
    }

    fn copy_answers(&self) -> Result<(), HomeError> {
        for answer in self.with(|meter| meter.answers())? {
            let path = self.folder.join(format!("{FOLDER}/{}.json", answer.until));
            if store::read(&path).ok().flatten().as_ref() != Some(&answer) {
                store::replace(&path, &answer)?;
            }
        }
        Ok(())
    }
}

/// Every statement in a meter's folder, oldest first. It takes no key to read them.
pub fn statements(folder: &Path) -> Result<Vec<(Answer, Calendar)>, StoreError> {
    let mut files: Vec<_> = numbered(&folder.join(FOLDER)).collect();
    files.sort();
    let read = |(_, path): (_, PathBuf)| {
        let answer: Answer = store::read(&path)?.ok_or(StoreError::Damaged(path))?;
        let path = calendar_path(folder, &answer.statement.calendar);
        let signed =
            wire::decode_versioned::<SignedCalendar>(&std::fs::read(&path).map_err(StoreError::at(&path))?);
        let signed = signed.ok().filter(|signed| signed.calendar.digest() == answer.statement.calendar);
        Ok((answer, signed.ok_or(StoreError::Damaged(path))?.calendar))
    };
    files.into_iter().map(read).collect()
}

fn calendar_path(folder: &Path, digest: &Hash) -> PathBuf {
    folder.join(format!("{FOLDER}/{digest}.calendar"))
}
