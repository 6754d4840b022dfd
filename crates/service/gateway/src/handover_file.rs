//! The handovers that a gateway has followed, kept across a restart.
//!
//! Following one takes `f + 1` of its outgoing operators. They may have left long before the gateway next starts.

use gridsum_os::files::Draft;
use gridsum_protocol::committee_chain::{CommitteeChain, Handover};
use gridsum_protocol::{Hash, wire};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

/// A file with every handover in a gateway's chain of committees, and then the announcement if one waits.
pub struct HandoverFile {
    path: PathBuf,
    /// The tip of the last chain that needs no writing.
    kept: Hash,
    /// What the file then held.
    bytes: Option<Vec<u8>>,
}

impl HandoverFile {
    /// Adds the file's handovers to a chain, as far as they verify. The rest must be learned again.
    pub fn open(path: PathBuf, committee_chain: &mut CommitteeChain) -> Self {
        let mut read = || {
            let trusted = committee_chain.newest().terms().epoch;
            let handovers: Vec<Handover> = match std::fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
                bytes => wire::decode_versioned(&bytes?)?,
            };
            let mut later = handovers.into_iter().filter(|it| it.committee.terms.epoch > trusted);
            anyhow::Ok(later.try_for_each(|handover| committee_chain.add_proof(handover))?)
        };
        if let Err(error) = read() {
            tracing::warn!(%error, "cannot use all of {}, so the operators will be asked again", path.display());
        }
        Self { bytes: std::fs::read(&path).ok(), path, kept: committee_chain.tip() }
    }

    /// Writes the chain's handovers, if the file lacks any. It may have been removed or damaged since it was written.
    pub fn keep(&mut self, committee_chain: &CommitteeChain) -> io::Result<()> {
        if committee_chain.tip() != self.kept || std::fs::read(&self.path).ok() != self.bytes {
            let bytes = wire::encode_versioned(&Vec::from_iter(committee_chain.proofs()));
            Draft::with(&self.path, 0o644, &bytes).and_then(Draft::replace)?;
            (self.kept, self.bytes) = (committee_chain.tip(), Some(bytes));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::Threshold;
    use gridsum_protocol::rehearsal::Rehearsal;

    #[test]
    fn a_file_that_is_lost_or_damaged_while_the_gateway_runs_is_written_again() -> anyhow::Result<()> {
        let address =
            |operator, _| (format!("127.0.0.1:{operator}"), format!("http://127.0.0.1:1{operator}"));
        let rehearsal =
            Rehearsal::new(Threshold::new(4).unwrap(), 1, Hash::default(), address, &mut rand::rng());
        let (mut chain, folder) = (CommitteeChain::new(rehearsal.sign()?.into()), tempfile::tempdir()?);
        let (path, sound) =
            (folder.path().join("handovers"), wire::encode_versioned(&Vec::<Handover>::new()));
        std::fs::write(&path, &sound)?;
        let mut file = HandoverFile::open(path.clone(), &mut chain);
        for harm in [|path| std::fs::remove_file(path), |path| std::fs::write(path, "")] {
            harm(&path).and_then(|()| file.keep(&chain))?;
            assert_eq!(std::fs::read(&path)?, sound);
        }
        Ok(())
    }
}
