//! Reads a roster file from front to back, and holds a thousand rows of it at a time.

use super::district_hasher::DistrictHasher;
use crate::roster::{DISTRICT_NAME_MAX, DISTRICTS_MAX, Enrolment, METERS_MAX, Roster, RosterError};
use crate::{Hash, wire};
use std::io::{self, ErrorKind, Read};

const CHUNK_ROWS: usize = 1024;

/// What it returns means nothing until [`Self::finish`] has found that the file is the one that was signed.
///
/// That is also why it checks no row. Each operator did so in the ceremony, before it signed the digest.
pub(super) struct RosterReader<R> {
    input: R,
    districts_left: usize,
    rows_left: usize,
    /// The rows that have been read from the file, and how many bytes of them have been handed out.
    chunk: (Vec<u8>, usize),
    district: Option<DistrictHasher>,
    digests: Vec<Hash>,
}

impl<R: Read> RosterReader<R> {
    pub fn new(mut input: R) -> Result<Self, ScanError> {
        let mut version = [0];
        input.read_exact(&mut version)?;
        // Text is told apart from a roster of another version by its count, which would be far too large.
        let districts_left = read_count(&mut input, DISTRICTS_MAX)?;
        wire::after_version(&version).map_err(RosterError::from)?;
        let chunk = Default::default();
        Ok(Self { input, districts_left, rows_left: 0, chunk, district: None, digests: Vec::new() })
    }

    /// Passes over the rest of this district, and returns the next one's name and size.
    pub fn next_district(&mut self) -> Result<Option<(String, usize)>, ScanError> {
        while self.next_chunk()? {}
        self.digests.extend(self.district.take().map(DistrictHasher::finish));
        let Some(left) = self.districts_left.checked_sub(1) else { return Ok(None) };
        let mut name = vec![0; read_count(&mut self.input, DISTRICT_NAME_MAX)?];
        self.input.read_exact(&mut name)?;
        let name = String::from_utf8(name).or(Err(ScanError::NotARoster))?;
        (self.districts_left, self.rows_left) = (left, read_count(&mut self.input, METERS_MAX)?);
        self.district = Some(DistrictHasher::new(&name, self.rows_left));
        Ok(Some((name, self.rows_left)))
    }

    /// The next meter of this district.
    pub fn next_row(&mut self) -> Result<Option<Enrolment>, ScanError> {
        if self.chunk.1 == self.chunk.0.len() && !self.next_chunk()? {
            return Ok(None);
        }
        let (bytes, taken) = &mut self.chunk;
        let row = wire::take(&mut &bytes[*taken..]).or(Err(ScanError::NotARoster))?;
        *taken += Enrolment::BYTES;
        Ok(Some(row))
    }

    /// Reads to the end, and checks that all of it was the roster with this digest.
    pub fn finish(self, digest: Hash) -> Result<(), ScanError> {
        if self.digest()? == digest { Ok(()) } else { Err(ScanError::OtherRoster) }
    }

    /// Reads to the end, and returns the digest of what was read.
    pub fn digest(mut self) -> Result<Hash, ScanError> {
        while self.next_district()?.is_some() {}
        if self.input.read(&mut [0])? > 0 {
            return Err(ScanError::NotARoster);
        }
        Ok(Roster::digest_of(&self.digests))
    }

    fn next_chunk(&mut self) -> io::Result<bool> {
        let (rows, (bytes, taken)) = (self.rows_left.min(CHUNK_ROWS), &mut self.chunk);
        bytes.resize(rows * Enrolment::BYTES, 0);
        self.input.read_exact(bytes)?;
        (self.rows_left, *taken) = (self.rows_left - rows, 0);
        self.district.iter_mut().for_each(|district| district.add_encoded(bytes));
        Ok(rows > 0)
    }
}

fn read_count(input: &mut impl Read, max: usize) -> Result<usize, ScanError> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes)?;
    Some(u32::from_le_bytes(bytes) as usize).filter(|count| *count <= max).ok_or(ScanError::NotARoster)
}

/// Why a roster file cannot be scanned.
#[derive(Debug, thiserror::Error)]
pub enum ScanError {
    /// Another kind of file, or a damaged one.
    #[error(
        "it is not a roster file, or not a whole one; \
         if it is the CSV of meters, give the roster.bin that `gridsum ceremony plan` made of it"
    )]
    NotARoster,
    /// It has another digest.
    #[error("it is not the roster that the committee file names")]
    OtherRoster,
    /// It breaks a rule of rosters.
    #[error(transparent)]
    Roster(#[from] RosterError),
    /// The file itself.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for ScanError {
    fn from(error: io::Error) -> Self {
        if error.kind() == ErrorKind::UnexpectedEof { Self::NotARoster } else { Self::Io(error) }
    }
}
