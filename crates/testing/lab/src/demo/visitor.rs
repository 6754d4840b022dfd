//! The one meter that the demo leaves to whoever is watching, to be played with `gridsum-meter`.

use super::Town;
use anyhow::Result;
use gridsum_meter::home::Home;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Interval, ReportId};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

/// A meter's folder with an enrolled key in it, and the shell settings that lead to it.
pub(super) struct Visitor {
    /// A file for `source`, after which `gridsum` and `gridsum-meter` are on the path and need no `--committee` or `--dir`.
    pub settings: PathBuf,
    home: Home,
}

impl Visitor {
    /// Writes both into the demo's `folder`, beside the committee file.
    pub fn welcome(folder: &Path, program: &Path, town: &Town, committee: &Committee) -> Result<Self> {
        let (home, settings) = (folder.join("meter"), folder.join("env"));
        town.visitor()?.establish(&home)?;
        let exports = format!(
            "export PATH={}:\"$PATH\" GRIDSUM_COMMITTEE={} GRIDSUM_METER_DIR={} GRIDSUM_ALLOW_LAB_KEYS=1\n",
            quoted(&stand_ins(folder, program)?),
            quoted(&folder.join("committee.toml")),
            quoted(&home),
        );
        fs::write(&settings, exports)?;
        Ok(Self { settings, home: Home::open(&home, committee.clone().into(), |_| {})? })
    }

    /// The report that the visitor has signed for an interval, if any, and its reading.
    pub fn sent(&self, interval: Interval) -> Option<(ReportId, i64)> {
        self.home
            .with(|meter| Ok(Some(meter.report(interval)?.report.id()).zip(meter.reading(interval))))
            .ok()?
    }
}

/// Makes a folder for the path, whose three programs all call `program`: it may be the only one built.
pub fn stand_ins(folder: &Path, program: &Path) -> Result<PathBuf> {
    let bin = folder.join("bin");
    fs::create_dir(&bin)?;
    for (name, command) in [("gridsum", ""), ("gridsum-meter", " meter"), ("gridsum-lab", "")] {
        fs::write(bin.join(name), format!("#!/bin/sh\nexec {}{command} \"$@\"\n", quoted(program)))?;
        fs::set_permissions(bin.join(name), Permissions::from_mode(0o755))?;
    }
    Ok(bin)
}

fn quoted(path: &Path) -> String {
    format!("'{}'", path.to_string_lossy().replace('\'', r"'\''"))
}
