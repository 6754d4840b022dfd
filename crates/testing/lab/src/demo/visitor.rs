//! The one meter that the demo leaves to whoever is watching, to be played with `gridsum meter`.

use super::Town;
use anyhow::{Context, Result};
use gridsum_meter::Outbox;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Hash, Interval};
use std::path::{Path, PathBuf};

/// A meter's folder with an enrolled key in it, and the shell settings that lead to it.
pub(super) struct Visitor {
    /// A file for `source`, after which `gridsum` is on the path and needs no `--committee` or `--dir`.
    pub settings: PathBuf,
    outbox: Outbox,
}

impl Visitor {
    /// Writes both into the demo's `folder`, beside the committee file.
    pub fn welcome(folder: &Path, program: &Path, town: &Town, committee: &Committee) -> Result<Self> {
        let (home, settings) = (folder.join("meter"), folder.join("env"));
        let outbox = Outbox::open(&home, &town.visitor()?.establish(&home)?, committee)?;
        let exports = format!(
            "export PATH={}:\"$PATH\" GRIDSUM_COMMITTEE={} GRIDSUM_METER_DIR={}\n",
            quoted(program.parent().context("the program is in no folder")?),
            quoted(&folder.join("committee.toml")),
            quoted(&home),
        );
        std::fs::write(&settings, exports)?;
        Ok(Self { settings, outbox })
    }

    /// The report that the visitor has signed for an interval, if any, and its reading.
    pub fn sent(&self, interval: Interval) -> Option<(Hash, i64)> {
        Some((self.outbox.posted(interval).ok()?.report.id(), self.outbox.reading(interval).ok()?))
    }
}

fn quoted(path: &Path) -> String {
    format!("'{}'", path.to_string_lossy().replace('\'', r"'\''"))
}
