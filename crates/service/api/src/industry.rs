//! Which districts have ever had an industrial meter. A total does not show that, and its margin depends on it.

use crate::{Archive, Missing, Pieces, Problem};
use gridsum_protocol::amendment::Change;
use gridsum_protocol::estimate::Classes;
use gridsum_protocol::history::Adoption;
use gridsum_protocol::roster::Class;
use gridsum_protocol::slice_roster::districts_with_industry;
use gridsum_protocol::wire;
use std::collections::BTreeSet;
use std::io::{self, Read};
use std::sync::{Arc, Mutex, PoisonError};

/// The names of those districts.
#[derive(Clone, Default)]
pub struct Mixed(Arc<BTreeSet<String>>);

impl Mixed {
    /// What is known of the meters of a district, or of the system's.
    pub fn classes(&self, district: Option<&str>) -> Classes {
        Classes::new(district.map_or(self.0.is_empty(), |name| !self.0.contains(name)))
    }
}

/// What has been read so far, and of how many adoptions. The first roster is read once, for the first reader who asks.
#[derive(Default)]
pub struct Industry(Mutex<Option<(Mixed, u32)>>);

impl Industry {
    /// Reads what is new in the archive. It blocks.
    pub fn mixed(&self, archive: &dyn Archive) -> Result<Mixed, Problem> {
        self.update(archive).map_err(|missing| missing.problem("the roster, which homes_only needs"))
    }

    fn update(&self, archive: &dyn Archive) -> Result<Mixed, Missing> {
        let mut known = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (mixed, adoptions) = match &mut *known {
            Some(known) => known,
            none => none.insert((in_first_roster(archive)?, 0)),
        };
        loop {
            let bytes = match archive.adoption(*adoptions) {
                Err(Missing::Absent) => return Ok(mixed.clone()),
                pieces => pieces?.collect::<io::Result<Vec<_>>>()?.concat(),
            };
            let adoption: Adoption = wire::decode_versioned(&bytes).map_err(io::Error::other)?;
            for amendment in &adoption.amendments {
                let Change::Roster(rows) = amendment.change() else { continue };
                let industrial = rows.enrolments().filter(|(_, row)| row.class == Class::Industrial);
                industrial.for_each(|(name, _)| _ = Arc::make_mut(&mut mixed.0).insert(name.into()));
            }
            *adoptions += 1;
        }
    }
}

/// Goes through the file row by row, since the whole may not fit in memory.
fn in_first_roster(archive: &dyn Archive) -> Result<Mixed, Missing> {
    let digest = archive.committee().terms().first_roster;
    let file = Joined { pieces: archive.roster(&digest)?, piece: io::Cursor::default() };
    Ok(Mixed(districts_with_industry(file, digest).map_err(io::Error::other)?.into()))
}

struct Joined {
    pieces: Pieces,
    piece: io::Cursor<Vec<u8>>,
}

impl Read for Joined {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while self.piece.position() >= self.piece.get_ref().len() as u64
            && let Some(next) = self.pieces.next()
        {
            self.piece = io::Cursor::new(next?);
        }
        self.piece.read(out)
    }
}
