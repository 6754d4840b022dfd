//! What can stop a meter.

use gridsum_meter::home::HomeError;
use gridsum_meter::store::StoreError;
use gridsum_protocol::Interval;
use std::path::PathBuf;

/// Why a meter cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum DaemonError {
    /// The meter refused, or its folder is unusable.
    #[error(transparent)]
    Home(#[from] HomeError),
    /// The disk failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// Too early.
    #[error(
        "operators take no readings for interval {interval} for another {seconds} s; check the number and the clock"
    )]
    Future {
        /// The interval.
        interval: Interval,
        /// How long until it opens.
        seconds: u64,
    },
    /// The meter was given a ceremony's own file too soon.
    #[error(
        "the committee file is of epoch {0}, which the operators have not adopted yet, so no reading could count. Give the \
         meter that ceremony's for-meters.toml, or any earlier committee file: it follows each handover by itself"
    )]
    NotAdopted(u32),
    /// Another process runs this meter.
    #[error("another `gridsum-meter run` is using {0}")]
    InUse(PathBuf),
    /// A recording, or the token for Home Assistant, cannot be read.
    #[error("cannot read {0}: {1}")]
    Input(String, std::io::Error),
    /// The socket for a head-end cannot be made.
    #[error("cannot make the mailbox {0}: {1}")]
    Mailbox(PathBuf, std::io::Error),
    /// The CSV lacks a column.
    #[error("cannot use the CSV: {0}")]
    Header(#[from] gridsum_sheet::SheetError),
    /// The CSV has rows, and all are bad.
    #[error("no row of the CSV could be used")]
    NoUsableRow,
    /// A recording or a CSV has ended.
    #[error("the input gave no reading: {0}")]
    NoReading(String),
    /// A source that is paced by use has given rows, and no sign of life.
    #[error(
        "no sign of life has come. With --paced-by-use, write an empty line every 10 s or so, for as long as the last row \
         is known to hold; without those, the reports would show the home's load"
    )]
    NoSignOfLife,
    /// Home Assistant has no sensor of the meter that is known to change whatever the load.
    #[error(
        "no sensor was found that shows the meter to be alive while the home uses nothing, so missing reports would show a \
         low load. On the meter's device page in Home Assistant, enable its timestamp or its voltage, and add \
         --alive-sensor with that sensor's id. If it has neither, read the meter's port with --serial, --tcp or --mqtt"
    )]
    NoAliveSensor,
    /// A source is paced by use, and was not said to be.
    #[error(
        "a sample comes at each step of the register, so the reports would show the home's load. Have them come at a steady \
         pace, or use --csv --paced-by-use"
    )]
    PacedByUse,
    /// Nobody takes readings any more.
    #[error("the meter was stopped")]
    Stopped,
}
