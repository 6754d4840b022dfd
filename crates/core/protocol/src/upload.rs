//! An upload: the reports of one interval that a gateway, or a meter without UDP, sends in one HTTP request.

use crate::Interval;
use crate::note::UploadTag;
use crate::report::{REPORT_BYTES_MAX, Report};
use crate::ticket::Ticket;
use crate::wire::{self, DecodeError};
use bytes::Bytes;

/// The most reports in one upload.
pub const UPLOAD_REPORTS_MAX: usize = 4096;
/// The longest upload.
pub const UPLOAD_BYTES_MAX: usize =
    HEADER_BYTES + UPLOAD_REPORTS_MAX * (2 + REPORT_BYTES_MAX + size_of::<Ticket>());
/// How long an upload may take to arrive, at either end.
///
/// An upload that waits behind others on its connection shows no progress of its own, so this is a total.
pub const UPLOAD_S_MAX: u32 = 200;
/// The response to an upload gives the operator's time in this header, in milliseconds since 1970.
pub const TIME_HEADER: &str = "gridsum-time-ms";
/// An upload that has this header is answered with one of the same name, which has an [`UploadTag`] for each report.
pub const TAGS_HEADER: &str = "gridsum-tags";
/// It has no more than so many.
pub const TAGGED_REPORTS_MAX: usize = 1024;
const HEADER_BYTES: usize = 12;

/// `version || interval || late: bool || count: u16`, each report behind its length as a `u16`, then their tickets.
///
/// Only the tickets differ between operators. They come last, so a sender keeps one copy of the rest.
#[derive(Clone, Debug)]
pub struct Upload {
    /// The interval of every report in it.
    pub interval: Interval,
    /// Its sender knows that it has missed the cutoff, and only wants the verdicts. This can make nothing on time.
    pub late: bool,
    /// The reports. `None` stands for a malformed one, which costs its neighbours nothing.
    pub reports: Vec<Option<Report>>,
    /// One for each report.
    pub tickets: Vec<Ticket>,
}

impl Upload {
    /// Writes an upload of at most [`UPLOAD_REPORTS_MAX`] reports.
    pub fn encode<'a>(
        interval: Interval,
        late: bool,
        reports: impl ExactSizeIterator<Item = (&'a [u8], Ticket)> + Clone,
    ) -> Bytes {
        let start = Self::encode_reports(interval, late, reports.clone().map(|(report, _)| report));
        [start, Self::encode_tickets(reports.map(|(_, ticket)| ticket))].concat().into()
    }

    /// Writes the part that is the same for all operators.
    pub fn encode_reports<'a>(
        interval: Interval,
        late: bool,
        reports: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> Bytes {
        let mut bytes = wire::encode_versioned(&(interval, late, reports.len() as u16));
        bytes.reserve(reports.len() * (2 + REPORT_BYTES_MAX));
        for report in reports {
            bytes.extend_from_slice(&(report.len() as u16).to_le_bytes());
            bytes.extend_from_slice(report);
        }
        bytes.into()
    }

    /// Writes the rest.
    pub fn encode_tickets(tickets: impl Iterator<Item = Ticket>) -> Bytes {
        tickets.flat_map(|ticket| ticket.0).collect()
    }

    /// The reports in what [`Self::encode_reports`] wrote, as bytes.
    pub fn split(upload: &[u8]) -> impl Iterator<Item = &[u8]> {
        let mut rest = upload.get(HEADER_BYTES..).unwrap_or_default();
        std::iter::from_fn(move || take_report(&mut rest))
    }

    /// Reads an upload, and computes the id of each report.
    pub fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let mut rest = wire::after_version(bytes)?;
        let (interval, late, count): (_, _, u16) = wire::take(&mut rest)?;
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
            reports.push(bytes.slice_ref(report));
        }
        if rest.len() != reports.len() * size_of::<Ticket>() {
            let found = rest.len();
            return Err(DecodeError::Malformed(format!("{count} tickets of 8 bytes cannot fill {found}")));
        }
        let tickets = rest.as_chunks().0.iter().copied().map(Ticket).collect();
        Ok(Self { interval, late, reports: Report::decode_all(reports), tickets })
    }
}

/// Writes the value of [`TAGS_HEADER`], which is hexadecimal.
pub fn write_tags(tags: &[UploadTag]) -> String {
    tags.iter().map(|[a, b, c]| format!("{a:02x}{b:02x}{c:02x}")).collect()
}

/// Reads it, as far as it is well formed.
pub fn read_tags(value: &[u8]) -> impl Iterator<Item = UploadTag> {
    value.as_chunks::<6>().0.iter().map_while(|digits| {
        let [_, tag @ ..] = u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?.to_be_bytes();
        Some(tag)
    })
}

fn take_report<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length: u16 = wire::take(rest).ok()?;
    rest.split_off(..usize::from(length))
}
