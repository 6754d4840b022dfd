//! The proposal that has left, and is not known to be published.
//!
//! It may have reached only liars, who could hand it to some nodes just as the others get a corrected one.

use anyhow::Context;
use gridsum_os::files::{Draft, folder_of};
use gridsum_protocol::billing::SignedCalendar;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::wire;
use std::path::{Path, PathBuf};

pub struct Pending(PathBuf);

impl Pending {
    /// A corrected standing file may have another name, so this one's is the deployment's.
    pub fn beside(standing_file: &Path, committee: &Committee) -> Self {
        Self(
            folder_of(standing_file)
                .join(format!("proposed-{:.16}.calendar", committee.terms().first_roster.to_string())),
        )
    }

    pub fn read(&self) -> anyhow::Result<Option<SignedCalendar>> {
        let bytes = match std::fs::read(&self.0) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {self}"))?,
        };
        wire::decode_versioned(&bytes).map(Some).with_context(|| {
            format!("{self} is damaged; remove it, and propose from the same standing file and prices as last time")
        })
    }

    pub fn write(&self, proposal: &SignedCalendar) -> anyhow::Result<()> {
        Draft::with(&self.0, 0o600, &wire::encode_versioned(proposal)).and_then(Draft::replace).with_context(
            || format!("cannot write {self}; keep the standing file in a folder that you can write to"),
        )
    }

    pub fn remove(&self) -> anyhow::Result<()> {
        std::fs::remove_file(&self.0).with_context(|| format!("cannot remove {self}"))
    }
}

impl std::fmt::Display for Pending {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.display().fmt(f)
    }
}
