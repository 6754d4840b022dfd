//! A bundle: one interval's public data in one file, to audit after the operators have pruned it.
//!
//! The file is [`MAGIC`], a version byte, then sections, each a 32-bit little-endian length and that many bytes
//! of Borsh: the handovers between committees, the publication, the roster file, the lists, any number of runs of
//! stubs, an empty run, and the evidence. It needs no checksum, because
//! the audit checks all of it against the committee's signatures.

use crate::{Audit, Published};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::charter::{Charter, Handover};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::report::Stub;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::wire;
use std::io::{self, Read, Write};
use std::sync::Arc;

/// How every bundle starts.
pub const MAGIC: &[u8; 15] = b"gridsum bundle\n";
/// The version of the layout.
pub const VERSION: u8 = 2;

/// Audits a bundle against its own committee or an earlier one, holding one run of stubs at a time.
pub fn audit(committee: &Committee, mut input: impl Read) -> Result<Audit, BundleError> {
    let mut start = Vec::new();
    input.by_ref().take(MAGIC.len() as u64 + 1).read_to_end(&mut start)?;
    match start.strip_prefix(MAGIC) {
        Some([VERSION]) => {}
        Some([other]) => return Err(BundleError::Version(*other)),
        _ => return Err(BundleError::NotABundle),
    }
    let mut charter = Charter::new(Arc::new(committee.clone()));
    let handovers: Vec<Handover> = read(&mut input, "handovers")?;
    for handover in handovers.into_iter().filter(|h| h.committee.terms.epoch > committee.terms().epoch) {
        charter.extend(handover).map_err(|error| damaged("handovers", error))?;
    }
    let publication: Publication = read(&mut input, "totals")?;
    let committee = charter.committee_at(publication.interval());
    let roster = Roster::decode(&section(&mut input, "roster")?).map_err(|error| damaged("roster", error))?;
    let lists = read(&mut input, "lists")?;
    let mut audit = Audit::new(committee, Published { publication, roster, lists });
    loop {
        let stubs: Vec<Stub> = read(&mut input, "reports")?;
        if stubs.is_empty() {
            break;
        }
        audit.add_stubs(&stubs);
    }
    read::<Vec<Evidence>>(&mut input, "evidence")?.iter().for_each(|evidence| audit.add_evidence(evidence));
    if input.read(&mut [0])? > 0 {
        return Err(damaged("evidence", "more follows it"));
    }
    Ok(audit)
}

/// Writes a bundle.
#[derive(Debug)]
pub struct Writer<W>(W);

impl<W: Write> Writer<W> {
    /// Writes everything that comes before the reports.
    pub fn new(mut output: W, handovers: &[&Handover], published: &Published) -> io::Result<Self> {
        output.write_all(MAGIC)?;
        output.write_all(&[VERSION])?;
        let mut writer = Self(output);
        writer.write(handovers)?;
        writer.write(&published.publication)?;
        published.roster.encode().serialize(&mut writer.0)?;
        writer.write(&published.lists)?;
        Ok(writer)
    }

    /// Writes one run of stubs.
    pub fn add_stubs(&mut self, stubs: &[&Stub]) -> io::Result<()> {
        if stubs.is_empty() { Ok(()) } else { self.write(stubs) }
    }

    /// Ends the bundle.
    pub fn finish(mut self, evidence: &[Evidence]) -> io::Result<()> {
        self.write(&Vec::<Stub>::new())?;
        self.write(evidence)?;
        self.0.flush()
    }

    fn write(&mut self, value: &(impl BorshSerialize + ?Sized)) -> io::Result<()> {
        wire::encode(value).serialize(&mut self.0)
    }
}

/// Why a bundle cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum BundleError {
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
    /// The file itself.
    #[error(transparent)]
    Io(#[from] io::Error),
}

fn read<T: BorshDeserialize>(input: &mut impl Read, name: &'static str) -> Result<T, BundleError> {
    wire::decode(&section(input, name)?).map_err(|error| damaged(name, error))
}

/// Borsh grows the vector as bytes arrive, so a false length cannot choose an allocation.
fn section(input: &mut impl Read, name: &'static str) -> Result<Vec<u8>, BundleError> {
    Vec::deserialize_reader(input).map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => damaged(name, "the file ends early"),
        _ => error.into(),
    })
}

fn damaged(section: &'static str, reason: impl ToString) -> BundleError {
    BundleError::Damaged { section, reason: reason.to_string() }
}
