//! The rows that still wait from earlier changes. Nodes keep one application, so each new one must carry them on.
//!
//! The operators hold them, except while a part of an application is being adopted alone. For that time the whole is
//! noted beside the utility's key, so that a command which is killed or gives up loses none of the other rows.

use super::applying::Overtaken;
use super::overlaps::Overlaps;
use anyhow::Context;
use gridsum_cli::eprintln;
use gridsum_client::reader::Reader;
use gridsum_os::files::Draft;
use gridsum_protocol::amendment::{Amendment, Change, Overlap, Place, RosterChange};
use gridsum_protocol::application::Application;
use gridsum_protocol::history::History;
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::{MeterId, wire};
use gridsum_register::RowChange;
use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// The place in the history for which rows were handed in, the rows, and the meters that were to have no overlap.
type Handed = (Place, Vec<RosterChange>, Vec<MeterId>);

/// What waits.
#[derive(Default)]
pub struct Carried {
    pub pieces: Vec<RosterChange>,
    /// The meters whose rows could have had an overlap, and were handed in without.
    pub at_once: HashSet<MeterId>,
}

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
        (history, registry): (&History, &Registry<'_>),
    ) -> anyhow::Result<Carried> {
        let held = reader.application(key, history).await.context(
            "cannot learn which rows wait from earlier changes; try again, or give them up with --drop-waiting",
        )?;
        self.beside_held(held.as_ref(), (history, registry))
    }

    /// The same, given the application that the operators hold.
    pub fn beside_held(
        &self,
        held: Option<&(Application, Vec<Amendment>)>,
        (history, registry): (&History, &Registry<'_>),
    ) -> anyhow::Result<Carried> {
        let held: Option<Handed> = held.map(|(application, run)| {
            // Rows after an amendment of none are only shown ahead of their date, and do not wait.
            let waiting = run.iter().take_while(|it| rows_of(it) != Some(&RosterChange::default()));
            let plain = waiting.clone().filter(|it| it.overlap() == Overlap::None).filter_map(rows_of);
            let at_once =
                Overlaps::of(plain.flat_map(RowChange::all_of), (history, registry), |_| true).at_once;
            (application.head, waiting.filter_map(rows_of).cloned().collect(), Vec::from_iter(at_once))
        });
        let next = history.next_place();
        anyhow::ensure!(held.iter().all(|(head, ..)| head.sequence <= next.sequence), Overtaken);
        // The note may be another deployment's, or its rows may have been taken back from another machine.
        let is_withdrawn = held.iter().any(|(_, pieces, _)| pieces.is_empty());
        let is_in_history = |head| head == next || history.amendments().any(|it| it.place() == head);
        let noted = self.read()?.filter(|(head, ..)| !is_withdrawn && is_in_history(*head));

        let (mut rows, mut taken, mut at_once) = (Vec::new(), HashSet::new(), HashSet::new());
        for (head, pieces, plain) in held.iter().chain(&noted) {
            let since = history.amendments().filter(|it| it.place().sequence >= head.sequence);
            let adopted = since.filter_map(|it| rows_of(it)).flat_map(RowChange::all_of);
            let settled: HashSet<_> = adopted.map(RowChange::meter).collect();
            let waits = |row: &RowChange| !settled.contains(&row.meter()) && taken.insert(row.meter());
            rows.extend(pieces.iter().flat_map(RowChange::all_of).filter(waits));
            at_once.extend(plain.iter().filter(|meter| !settled.contains(meter)));
        }
        Ok(Carried { pieces: RowChange::pack(rows), at_once })
    }

    /// Keeps all the rows, before only some of them are applied for.
    pub fn note(&self, head: Place, whole: &[RosterChange], at_once: &HashSet<MeterId>) {
        let written =
            Draft::with(&self.note, 0o600, &wire::encode_versioned(&(head, whole, Vec::from_iter(at_once))))
                .and_then(Draft::replace);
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
            bytes => {
                // A stored note may end before its list of meters.
                let bytes = bytes?;
                let shorter = |_| wire::decode_versioned(&bytes).map(|(head, rows)| (head, rows, Vec::new()));
                anyhow::Ok(Some(wire::decode_versioned(&bytes).or_else(shorter)?))
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_opens_with_or_without_its_list_of_meters() -> anyhow::Result<()> {
        let folder = tempfile::tempdir()?;
        let backlog = Backlog::beside(&folder.path().join("utility.key"));
        let head = Place { sequence: 3, previous: Default::default() };
        let rows = vec![RosterChange { remove: vec![7], enrol: Vec::new() }];
        std::fs::write(&backlog.note, wire::encode_versioned(&(head, &rows)))?;
        assert_eq!(backlog.read()?, Some((head, rows.clone(), Vec::new())));
        backlog.note(head, &rows, &[9].into());
        assert_eq!(backlog.read()?, Some((head, rows, vec![9])));
        Ok(())
    }
}
