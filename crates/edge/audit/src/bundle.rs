//! A bundle: one interval's public data in one file, to audit after the operators have pruned it.
//!
//! The file is [`MAGIC`], a version byte, then sections, each a 64-bit little-endian length and that many bytes:
//! the first committee file, the adoptions, the publication and the first roster, and then for each slice its
//! list, any number of runs of stubs, an empty run, and its evidence. All but the runs are Borsh. It needs no checksum, because
//! the audit checks all of it against the committee's signatures.

use crate::{Audit, Claims, EvidenceError};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::list::Listed;
use gridsum_protocol::slice_roster::{self, ScanError};
use gridsum_protocol::stub::{self, Stub};
use gridsum_protocol::totals::Publication;
use gridsum_protocol::wire;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::sync::Arc;

/// How every bundle starts.
pub const MAGIC: &[u8; 15] = b"gridsum bundle\n";
/// The version of the layout.
pub const VERSION: u8 = 4;
/// This one is read too. It has a 32-bit count before each run of stubs.
const VERSION_COUNTED: u8 = 3;

/// Audits a bundle against its own committee or an earlier one, holding one slice at a time.
pub fn audit(
    committee: &Committee,
    mut input: impl Read + Seek,
    claims: Claims,
) -> Result<Audit, BundleError> {
    let mut start = Vec::new();
    input.by_ref().take(MAGIC.len() as u64 + 1).read_to_end(&mut start)?;
    let version = match start.strip_prefix(MAGIC) {
        Some(&[version @ (VERSION | VERSION_COUNTED)]) => version,
        Some([other]) => return Err(BundleError::Version(*other)),
        _ => return Err(BundleError::NotABundle),
    };
    let first =
        Committee::new(read(&mut input, "committee")?).map_err(|error| damaged("committee", error))?;
    if first.terms().epoch > 0 {
        return Err(damaged("committee", "it is not the first"));
    }
    let mut history = History::new(Arc::new(first));
    for adoption in read::<Vec<Arc<Adoption>>>(&mut input, "adoptions")? {
        history.extend(adoption).map_err(|error| damaged("adoptions", error))?;
    }
    let publication: Publication = read(&mut input, "totals")?;
    // Each committee names the one before it, so a history that passes through the trusted one is genuine.
    let mut until_then =
        history.committee_chain().epochs().filter(|(from, _)| *from <= publication.interval());
    let is_trusted = until_then.any(|(_, other)| other.fingerprint() == committee.fingerprint());
    let epoch = publication.signed.summary.epoch;
    if !is_trusted && epoch < committee.terms().epoch {
        return Err(BundleError::Earlier(epoch));
    }
    if !is_trusted && publication.verify(committee).is_ok() {
        return Err(damaged("adoptions", "they do not lead to the committee that signed the totals"));
    }
    let committee =
        if is_trusted { history.committee_chain().committee_at(publication.interval()) } else { committee };
    let (roster_bytes, roster_start) = (length(&mut input, "roster")?, input.stream_position()?);
    let mut resume = roster_start.saturating_add(roster_bytes);
    if resume > input.seek(SeekFrom::End(0))? {
        return Err(damaged("roster", "the file ends early"));
    }
    if committee.terms().first_roster != history.committee_chain().trusted().terms().first_roster {
        return Err(damaged("roster", "it is not the one that the committee signed"));
    }
    let interval = publication.interval();
    let mut audit = Audit::new(committee, publication, claims);
    audit.add_history(&history);
    if is_trusted {
        input.seek(SeekFrom::Start(roster_start))?;
        audit.judge_other_intervals(&history, input.by_ref().take(roster_bytes))?;
    }
    for slice in 0..committee.slices() {
        input.seek(SeekFrom::Start(roster_start))?;
        let changes = history.amendments_at(interval).map(|amendment| amendment.change());
        let unusable = |error| match error {
            ScanError::Io(error) => BundleError::Io(error),
            _ => damaged("roster", "it is not the one that the committee signed"),
        };
        let roster = slice_roster::scan(input.by_ref().take(roster_bytes), changes, committee, slice)
            .map_err(unusable)?;
        input.seek(SeekFrom::Start(resume))?;
        let mut slice = audit.next_slice(roster, read(&mut input, "lists")?);
        let reports_start = input.stream_position()?;
        input.seek(SeekFrom::Start(roster_start))?;
        slice.allow_former_rows(&history, input.by_ref().take(roster_bytes)).map_err(unusable)?;
        input.seek(SeekFrom::Start(reports_start))?;
        loop {
            let stubs = read_stubs(&mut input, version)?;
            if stubs.is_empty() {
                break;
            }
            slice.add_stubs(&stubs);
        }
        read::<Vec<Evidence>>(&mut input, "evidence")?
            .iter()
            .for_each(|evidence| slice.add_evidence(evidence));
        resume = input.stream_position()?;
    }
    if input.read(&mut [0])? > 0 {
        return Err(damaged("evidence", "more follows it"));
    }
    Ok(audit)
}

/// Writes a bundle.
#[derive(Debug)]
pub struct Writer<W>(W);

impl<W: Write> Writer<W> {
    /// Writes everything that comes before the slices.
    pub fn new(
        mut output: W,
        history: &History,
        mut first_roster: impl Read + Seek,
        publication: &Publication,
    ) -> io::Result<Self> {
        output.write_all(MAGIC)?;
        output.write_all(&[VERSION])?;
        let mut writer = Self(output);
        writer.write(history.committee_chain().trusted().file())?;
        writer.write(history.adoptions())?;
        writer.write(publication)?;
        first_roster.seek(SeekFrom::End(0))?.serialize(&mut writer.0)?;
        first_roster.rewind()?;
        io::copy(&mut first_roster, &mut writer.0)?;
        Ok(writer)
    }

    /// Begins the next slice, with its part of each district's list.
    pub fn begin_slice(&mut self, list: &[Vec<Listed>]) -> io::Result<()> {
        self.write(list)
    }

    /// Writes one run of stubs, which are of one wire format.
    pub fn add_stubs(&mut self, stubs: &[&Stub]) -> io::Result<()> {
        if stubs.is_empty() { Ok(()) } else { self.write_section(&stub::encode_run(stubs.iter().copied())) }
    }

    /// Ends the slice, with the evidence that concerns it. After the last, the bundle is whole.
    pub fn end_slice(&mut self, evidence: &[Evidence]) -> io::Result<()> {
        self.write_section(&[])?;
        self.write(evidence)?;
        self.0.flush()
    }

    fn write_section(&mut self, bytes: &[u8]) -> io::Result<()> {
        (bytes.len() as u64).serialize(&mut self.0)?;
        self.0.write_all(bytes)
    }

    fn write(&mut self, value: &(impl BorshSerialize + ?Sized)) -> io::Result<()> {
        (borsh::object_length(value)? as u64).serialize(&mut self.0)?;
        value.serialize(&mut self.0)
    }
}

/// Why a bundle cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum BundleError {
    /// The committee file can neither verify nor refute it.
    #[error("it is of epoch {0}, which is before that of the committee file; audit it with an older file")]
    Earlier(u32),
    /// Some other file.
    #[error("this is not a bundle; `gridsum export` makes one")]
    NotABundle,
    /// Made by an older or a newer program.
    #[error(
        "bundle version {0} is unknown (this program reads version {VERSION}); use the gridsum that made it"
    )]
    Version(u8),
    /// Cut short or changed.
    #[error("the bundle is damaged in its {section}: {reason}")]
    Damaged {
        /// Where.
        section: &'static str,
        /// How.
        reason: String,
    },
    /// The evidence that the auditor brought.
    #[error(transparent)]
    Evidence(#[from] EvidenceError),
    /// The file itself.
    #[error(transparent)]
    Io(#[from] io::Error),
}

fn read<T: BorshDeserialize>(input: &mut impl Read, name: &'static str) -> Result<T, BundleError> {
    wire::decode(&section(input, name)?).map_err(|error| damaged(name, error))
}

fn read_stubs(input: &mut impl Read, version: u8) -> Result<Vec<Stub>, BundleError> {
    let bytes = section(input, "reports")?;
    let (mut run, unreadable) = (&bytes[..], |error| damaged("reports", error));
    let count =
        (version == VERSION_COUNTED).then(|| wire::take::<u32>(&mut run)).transpose().map_err(unreadable)?;
    let stubs = stub::decode_run(run).map_err(unreadable)?;
    if count.is_some_and(|count| count as usize != stubs.len()) {
        return Err(damaged("reports", "their count is wrong"));
    }
    Ok(stubs)
}

/// The vector grows as bytes arrive, so a false length cannot choose an allocation.
fn section(input: &mut impl Read, name: &'static str) -> Result<Vec<u8>, BundleError> {
    let (length, mut bytes) = (length(input, name)?, Vec::new());
    if (input.take(length).read_to_end(&mut bytes)? as u64) < length {
        return Err(damaged(name, "the file ends early"));
    }
    Ok(bytes)
}

fn length(input: &mut impl Read, name: &'static str) -> Result<u64, BundleError> {
    u64::deserialize_reader(input).map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => damaged(name, "the file ends early"),
        _ => error.into(),
    })
}

fn damaged(section: &'static str, reason: impl ToString) -> BundleError {
    BundleError::Damaged { section, reason: reason.to_string() }
}
