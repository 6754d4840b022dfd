//! The rows that a person has approved, which are the operator's own addition to its register.

use crate::RowChange;
use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_os::files::{Draft, create_folder, folder_of};
use gridsum_protocol::amendment::{Change, RosterChange};
use gridsum_protocol::{MeterId, wire};
use std::collections::HashMap;
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

const EXTENSION: &str = "rows";

/// Rows that a person approved together.
///
/// Each row holds until the next adopted row for its meter, whatever else is adopted meanwhile. It is not for good, or
/// the utility could bring back a key that has since been stolen, or go back and forth between two rows without end.
/// And it holds only in a run that leaves the row's districts about as large as the person was shown.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    /// How many amendments the history had when the person looked.
    pub seen: u64,
    /// The rows.
    pub rows: Vec<RosterChange>,
    /// The meters, in order, whose devices the register only planned. Their rows hold only while it confirms them.
    #[borsh(deserialize_with = "read_if_any")]
    pub planned: Vec<MeterId>,
}

impl Approval {
    /// Keeps only the rows that have been adopted, each as its meter's next. It then lets no row through.
    fn of_adopted(self, adopted: &[&Change]) -> Self {
        let rows = self.rows.iter().flat_map(RowChange::all_of);
        let mut open = HashMap::<_, _>::from_iter(rows.map(|row| (row.meter(), row)));
        let since = adopted.iter().skip(self.seen as usize);
        let pieces = since.filter_map(|it| if let Change::Roster(rows) = it { Some(rows) } else { None });
        let kept = pieces.flat_map(RowChange::all_of).filter(|row| open.remove(&row.meter()) == Some(*row));
        Self { rows: RowChange::pack(kept), ..self }
    }
}

/// An approval from before registers had plans ends without this list.
fn read_if_any(reader: &mut impl Read) -> std::io::Result<Vec<MeterId>> {
    let mut rest = Vec::new();
    if reader.read_to_end(&mut rest)? == 0 { Ok(Vec::new()) } else { borsh::from_slice(&rest) }
}

/// One file for each approval. They lie beside the operator's keys, because no peer could give them back.
#[derive(Clone, Debug)]
pub struct ApprovalFolder(PathBuf);

impl ApprovalFolder {
    /// The folder that belongs to this key file.
    pub fn beside(key_file: &Path) -> Self {
        Self(folder_of(key_file).join("approved-rows"))
    }

    /// Writes an approval, and returns its file. Removing that takes the approval back.
    pub fn add(&self, approval: &Approval) -> anyhow::Result<PathBuf> {
        let digest = wire::digest("gridsum/1 approval", approval).to_string();
        let path = self.0.join(format!("{}-{}.{EXTENSION}", approval.seen, &digest[..16]));
        create_folder(&self.0, 0o700)
            .and_then(|()| Draft::with(&path, 0o600, &wire::encode_versioned(approval))?.replace())
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    /// The approvals' files, in order. A file's name tells its contents, so this shows whether anything has changed.
    pub fn list(&self) -> anyhow::Result<Vec<PathBuf>> {
        let listed: std::io::Result<Vec<_>> = match self.0.read_dir() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries.and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()),
        };
        let mut paths = listed.with_context(|| format!("cannot read {}", self.0.display()))?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == EXTENSION));
        paths.sort();
        Ok(paths)
    }

    /// Reads every approval.
    pub fn read(&self) -> anyhow::Result<Vec<Approval>> {
        self.list()?.iter().map(|path| read(path)).collect()
    }

    /// Takes over the rows of a restored backup's approvals that have been `adopted`, so that those use up no allowance. The others
    /// may have been taken back, and stay aside.
    ///
    /// Each file is looked at only once. Rows that were taken back could otherwise pass unattended, and each make room for the next.
    pub fn take_over_restored(&self, adopted: &[&Change]) -> anyhow::Result<()> {
        let take_over = |path: PathBuf| {
            let mark = path.with_extension("counted");
            if !mark.exists() {
                let approval = read(&path)?.of_adopted(adopted);
                (!approval.rows.is_empty()).then(|| self.add(&approval)).transpose()?;
                let marked = Draft::with(&mark, 0o600, &[]).and_then(Draft::replace);
                marked.with_context(|| format!("cannot write {}", mark.display()))?;
            }
            Ok(())
        };
        Self(self.0.with_extension("old")).list()?.into_iter().map(take_over).fold(Ok(()), Result::and)
    }
}

fn read(path: &Path) -> anyhow::Result<Approval> {
    let approval = || anyhow::Ok(wire::decode_versioned(&std::fs::read(path)?)?);
    approval().with_context(|| format!("cannot use {}; restore it, or remove it", path.display()))
}
