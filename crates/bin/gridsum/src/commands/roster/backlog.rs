//! The rows that still wait from earlier changes. Nodes keep one application, so each new one must carry them on.
//!
//! The operators hold them, except while a part of an application is being adopted alone. For that time the whole is
//! noted beside the utility's key, so that a command which is killed or gives up loses none of the other rows.

use super::applying::Overtaken;
use anyhow::Context;
use gridsum_client::reader::Reader;
use gridsum_files::Draft;
use gridsum_protocol::amendment::{Amendment, Change, Place, RosterChange};
use gridsum_protocol::history::History;
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::wire;
use gridsum_register::RowChange;
use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// Rows, and the place in the history for which they were handed in.
type Handed = (Place, Vec<RosterChange>);

pub struct Backlog {
    note: PathBuf,
}

impl Backlog {
    pub fn beside(utility_key: &Path) -> Self {
        Self { note: utility_key.with_added_extension("waiting") }
    }

    /// The rows that were applied for last, but for those of meters that a change has named since.
    pub async fn fetch(
        &self,
        reader: &Reader,
        key: &SigningKey,
        history: &History,
    ) -> anyhow::Result<Vec<RosterChange>> {
        let held = reader.application(key, history).await.context(
            "cannot learn which rows wait from earlier changes; try again, or give them up with --drop-waiting",
        )?;
        // Rows after an amendment of none are only shown ahead of their date, and do not wait.
        let waiting = |run: &[Amendment]| {
            run.iter().filter_map(rows_of).take_while(|it| **it != RosterChange::default()).cloned().collect()
        };
        let held: Option<Handed> = held.map(|(application, run)| (application.head, waiting(&run)));
        let next = history.next_place();
        anyhow::ensure!(held.iter().all(|(head, _)| head.sequence <= next.sequence), Overtaken);
        // The note may be another deployment's, or its rows may have been taken back from another machine.
        let is_withdrawn = held.iter().any(|(_, pieces)| pieces.is_empty());
        let is_in_history = |head| head == next || history.amendments().any(|it| it.place() == head);
        let noted = self.read()?.filter(|(head, _)| !is_withdrawn && is_in_history(*head));

        let (mut rows, mut taken) = (Vec::new(), HashSet::new());
        for (head, pieces) in held.iter().chain(&noted) {
            let since = history.amendments().filter(|it| it.place().sequence >= head.sequence);
            let adopted = since.filter_map(|it| rows_of(it)).flat_map(RowChange::all_of);
            let settled: HashSet<_> = adopted.map(RowChange::meter).collect();
            let waits = |row: &RowChange| !settled.contains(&row.meter()) && taken.insert(row.meter());
            rows.extend(pieces.iter().flat_map(RowChange::all_of).filter(waits));
        }
        Ok(RowChange::pack(rows))
    }

    /// Keeps all the rows, before only some of them are applied for.
    pub fn note(&self, head: Place, whole: &[RosterChange]) {
        let written =
            Draft::with(&self.note, 0o600, &wire::encode_versioned(&(head, whole))).and_then(Draft::replace);
        if let Err(error) = written {
            eprintln!(
                "warning: cannot write {}: {error}. If this stops before it lists the rows that wait, give those again.",
                self.note.display()
            );
        }
    }

    /// The operators hold every row that waits.
    pub fn forget(&self) {
        // There is seldom a note.
        let _ = std::fs::remove_file(&self.note);
    }

    fn read(&self) -> anyhow::Result<Option<Handed>> {
        let read = || match std::fs::read(&self.note) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => anyhow::Ok(Some(wire::decode_versioned(&bytes?)?)),
        };
        read().with_context(|| {
            format!("cannot use {}; give its rows up with --drop-waiting", self.note.display())
        })
    }
}

pub fn rows_of(amendment: &Amendment) -> Option<&RosterChange> {
    match amendment.change() {
        Change::Roster(rows) => Some(rows),
        _ => None,
    }
}
