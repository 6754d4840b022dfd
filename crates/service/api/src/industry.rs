//! Which districts have ever had an industrial meter. A total does not show that, and its margin depends on it.

use crate::{Archive, Missing, Pieces, Problem};
use gridsum_protocol::amendment::Change;
use gridsum_protocol::estimate::Classes;
use gridsum_protocol::history::Adoption;
use gridsum_protocol::roster::{Class, DISTRICT_NAME_MAX, Enrolment};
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
            none => none.insert((in_roster(archive.roster(&archive.committee().terms().first_roster)?)?, 0)),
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

/// Goes through a roster file row by row, since the whole may not fit in memory.
fn in_roster(pieces: Pieces) -> io::Result<Mixed> {
    let (mut file, mut names) = (Joined { pieces, piece: io::Cursor::default() }, BTreeSet::new());
    if file.array()? != [wire::VERSION] {
        return Err(io::ErrorKind::InvalidData.into());
    }
    for _district in 0..u32::from_le_bytes(file.array()?) {
        let mut name = vec![0; DISTRICT_NAME_MAX.min(u32::from_le_bytes(file.array()?) as usize)];
        file.read_exact(&mut name)?;
        let mut is_mixed = false;
        for _meter in 0..u32::from_le_bytes(file.array()?) {
            let row: Enrolment =
                wire::decode(&file.array::<{ Enrolment::BYTES }>()?).map_err(io::Error::other)?;
            is_mixed |= row.class == Class::Industrial;
        }
        names.extend(is_mixed.then(|| String::from_utf8_lossy(&name).into_owned()));
    }
    Ok(Mixed(names.into()))
}

struct Joined {
    pieces: Pieces,
    piece: io::Cursor<Vec<u8>>,
}

impl Joined {
    fn array<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.read_exact(&mut bytes).map(|()| bytes)
    }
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
