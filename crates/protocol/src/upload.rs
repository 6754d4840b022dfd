//! An upload: the reports of one interval that a meter, or a gateway for many, sends in one request.

use crate::report::{REPORT_BYTES_MAX, Report};
use crate::wire::{self, DecodeError};
use crate::{Interval, UnixMs};
use bytes::Bytes;

/// The most reports in one upload.
pub const UPLOAD_REPORTS_MAX: usize = 4096;
/// The longest upload.
pub const UPLOAD_BYTES_MAX: usize = HEADER_BYTES + UPLOAD_REPORTS_MAX * (2 + REPORT_BYTES_MAX);
/// How long an upload may take to arrive, at either end. It is the longest that a full link keeps the door open.
///
/// An upload that waits behind others on its connection shows no progress of its own, so this is a total.
pub const UPLOAD_S_MAX: u32 = 200;
const HEADER_BYTES: usize = 19;

/// `version || interval || sent_ms || count: u16`, then each report behind its length as a `u16`.
#[derive(Clone, Debug)]
pub struct Upload {
    /// The interval of every report in it.
    pub interval: Interval,
    /// When the newest of its reports was first sent, by the sender's clock.
    ///
    /// An upload that owns up to being late is late. One that does not must still arrive before the door shuts.
    pub sent_ms: UnixMs,
    /// The reports. `None` stands for a malformed one, which costs its neighbours nothing.
    pub reports: Vec<Option<Report>>,
}

impl Upload {
    /// Writes an upload of at most [`UPLOAD_REPORTS_MAX`] reports.
    pub fn encode<'a>(
        interval: Interval,
        sent_ms: UnixMs,
        reports: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> Bytes {
        let mut bytes = wire::encode_versioned(&(interval, sent_ms, reports.len() as u16));
        bytes.reserve(reports.len() * (2 + REPORT_BYTES_MAX));
        for report in reports {
            bytes.extend_from_slice(&(report.len() as u16).to_le_bytes());
            bytes.extend_from_slice(report);
        }
        bytes.into()
    }

    /// The reports in what [`Self::encode`] wrote, as bytes.
    pub fn split(upload: &[u8]) -> impl Iterator<Item = &[u8]> {
        let mut rest = upload.get(HEADER_BYTES..).unwrap_or_default();
        std::iter::from_fn(move || take_report(&mut rest))
    }

    /// Reads an upload, and computes the id of each report.
    pub fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let mut rest = wire::after_version(bytes)?;
        let (interval, sent_ms, count): (_, _, u16) = wire::take(&mut rest)?;
        if !(1..=UPLOAD_REPORTS_MAX).contains(&usize::from(count)) {
            return Err(DecodeError::Malformed(format!(
                "an upload holds 1 to {UPLOAD_REPORTS_MAX} reports, not {count}"
            )));
        }
        let mut reports = Vec::new();
        for position in 0..count {
            let report = take_report(&mut rest).ok_or_else(|| {
                DecodeError::Malformed(format!("report {position} of {count} is cut short"))
            })?;
            reports.push(Report::decode(bytes.slice_ref(report)).ok());
        }
        if !rest.is_empty() {
            return Err(DecodeError::Malformed(format!("{} bytes follow the last report", rest.len())));
        }
        Ok(Self { interval, sent_ms, reports })
    }
}

fn take_report<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length: u16 = wire::take(rest).ok()?;
    rest.split_off(..usize::from(length))
}
