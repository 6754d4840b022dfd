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
/// The first byte of an upload. After [`wire::VERSION`] instead, the tickets come last.
const FORMAT: u8 = 4;
const HEADER_BYTES: usize = 12;

/// `format || interval || late: bool || count: u16`, the tickets, then each report behind its length as a `u16`.
///
/// The reports are the same for all operators, so a sender keeps one copy of them. They come last, so that each can be admitted
/// once it has arrived, whatever becomes of the rest.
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
        let head = Self::encode_head(interval, late, reports.clone().map(|(_, ticket)| ticket));
        [head, Self::encode_reports(reports.map(|(report, _)| report))].concat().into()
    }

    /// Writes the part that is for one operator.
    pub fn encode_head(
        interval: Interval,
        late: bool,
        tickets: impl ExactSizeIterator<Item = Ticket>,
    ) -> Bytes {
        let header = wire::encode(&(FORMAT, interval, late, tickets.len() as u16));
        header.into_iter().chain(tickets.flat_map(|ticket| ticket.0)).collect()
    }

    /// Writes the rest.
    pub fn encode_reports<'a>(reports: impl ExactSizeIterator<Item = &'a [u8]>) -> Bytes {
        let mut bytes = Vec::with_capacity(reports.len() * (2 + REPORT_BYTES_MAX));
        for report in reports {
            bytes.extend_from_slice(&(report.len() as u16).to_le_bytes());
            bytes.extend_from_slice(report);
        }
        bytes.into()
    }

    /// The reports in what [`Self::encode_reports`] wrote, as bytes.
    pub fn split(mut reports: &[u8]) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || take_report(&mut reports))
    }

    /// Reads an upload, and computes the id of each report.
    pub fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let (interval, late, count, mut rest) = take_header(bytes)?;
        let ticket_bytes = count * size_of::<Ticket>();
        let tickets = match bytes[0] {
            FORMAT => rest.split_off(..ticket_bytes),
            _ => rest.len().checked_sub(ticket_bytes).and_then(|start| rest.split_off(start..)),
        };
        let reports = Vec::from_iter((0..count).map_while(|_| take_report(&mut rest)));
        let Some(tickets) = tickets.filter(|_| reports.len() == count && rest.is_empty()) else {
            return Err(DecodeError::Malformed(format!("it does not hold just {count} tickets and reports")));
        };
        let reports = Report::decode_all(reports.into_iter().map(|it| bytes.slice_ref(it)));
        let tickets = tickets.as_chunks().0.iter().copied().map(Ticket).collect();
        Ok(Self { interval, late, reports, tickets })
    }

    /// The interval of an upload that begins with these bytes.
    pub fn interval_of(start: &[u8]) -> Option<Interval> {
        take_header(start).ok().map(|(interval, ..)| interval)
    }

    /// The reports that are whole in the start of an upload, if any are and have their tickets.
    pub fn decode_start(start: &[u8]) -> Option<Self> {
        let (interval, late, count, mut rest) = take_header(start).ok().filter(|_| start[0] == FORMAT)?;
        let tickets = rest.split_off(..count * size_of::<Ticket>())?.as_chunks().0;
        let whole = Vec::from_iter(Self::split(rest).zip(tickets.iter().copied().map(Ticket)));
        Self::decode(&Self::encode(interval, late, whole.into_iter())).ok()
    }
}

/// The interval, the mark `late`, the count, and what follows.
fn take_header(bytes: &[u8]) -> Result<(Interval, bool, usize, &[u8]), DecodeError> {
    let mut rest = bytes.strip_prefix(&[FORMAT]).map_or_else(|| wire::after_version(bytes), Ok)?;
    let (interval, late, count): (_, _, u16) = wire::take(&mut rest)?;
    match count.into() {
        count @ 1..=UPLOAD_REPORTS_MAX => Ok((interval, late, count, rest)),
        _ => Err(DecodeError::Malformed(format!(
            "an upload holds 1 to {UPLOAD_REPORTS_MAX} reports, not {count}"
        ))),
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
