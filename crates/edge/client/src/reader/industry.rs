//! Which districts have ever had an industrial meter. A total does not show that, and its margin depends on it.

use super::{Incomplete, Reader, Unanswered};
use gridsum_protocol::amendment::Change;
use gridsum_protocol::history::History;
use gridsum_protocol::roster::Class;
use gridsum_protocol::slice_roster::districts_with_industry;
use std::collections::BTreeSet;
use std::io::{self, BufReader, Seek};

/// What has been read of the roster. The first one is downloaded once, and after that only the changes.
#[derive(Default)]
pub struct Industry(Option<(BTreeSet<String>, History)>);

/// Why the roster could not be read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum NoRoster {
    #[error("cannot fetch the first roster")]
    First(#[from] Unanswered),
    #[error("cannot fetch the history")]
    History(#[from] Incomplete),
    #[error("cannot keep the first roster in a temporary file")]
    File(#[from] io::Error),
}

impl Industry {
    /// The names of those districts. The answer holds for every interval that was published before the call.
    pub async fn districts(&mut self, reader: &Reader) -> Result<&BTreeSet<String>, NoRoster> {
        let reader = reader.follow().await;
        let (names, history) = match &mut self.0 {
            Some(known) => known,
            none => {
                let history = History::new(reader.first_committee().await?);
                let (mut file, digest) =
                    (reader.first_roster_file(0).await??, reader.committee.terms().first_roster);
                let scan = move || {
                    file.rewind()?;
                    districts_with_industry(BufReader::new(file), digest).map_err(io::Error::other)
                };
                none.insert((tokio::task::spawn_blocking(scan).await.map_err(io::Error::other)??, history))
            }
        };
        let known = history.amendments().count();
        *history = reader.complete(history.clone()).await?;
        for amendment in history.amendments().skip(known) {
            let Change::Roster(rows) = amendment.change() else { continue };
            let industrial = rows.enrolments().filter(|(_, row)| row.class == Class::Industrial);
            names.extend(industrial.map(|(name, _)| name.into()));
        }
        Ok(names)
    }
}
