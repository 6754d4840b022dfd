//! A parcel: a report with its ticket for each operator. It is all that a gateway needs to deliver it.

use crate::report::{REPORT_BYTES_MAX, Report};
use crate::shared::{Bytes, part_of};
use crate::ticket::{Ticket, TicketKey};
use crate::wire::{self, DecodeError};
use crate::{Hash, Interval, MeterId, Operator, ReportId};
use alloc::boxed::Box;
use alloc::vec::Vec;

/// No parcel's encoding is longer.
pub const PARCEL_BYTES_MAX: usize = 2 + TICKETS_MAX * size_of::<Ticket>() + REPORT_BYTES_MAX;
/// The size of the largest committee.
const TICKETS_MAX: usize = 10;

/// `version || tickets || report`. It keeps no more of the report than delivery takes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel {
    epoch: u32,
    meter: MeterId,
    interval: Interval,
    id: ReportId,
    tickets: Box<[Ticket]>,
    report: Bytes,
}

impl Parcel {
    /// Tickets a report, given its meter's key for each operator in turn.
    pub fn new(report: &Report, keys: &[TicketKey]) -> Self {
        Self::with_tickets(report, keys.iter().map(|key| key.ticket(&report.id(), 0)).collect())
    }

    /// Takes the tickets as they are.
    pub fn with_tickets(report: &Report, tickets: Box<[Ticket]>) -> Self {
        let header = report.header();
        let (epoch, meter, interval) = (header.epoch, header.meter, header.interval);
        Self { epoch, meter, interval, id: report.id(), tickets, report: report.bytes().clone() }
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let rest = &mut wire::after_version(bytes)?;
        let count = usize::from(wire::take::<u8>(rest)?);
        if !(1..=TICKETS_MAX).contains(&count) {
            return Err(DecodeError::Malformed("there is not one ticket for each operator".into()));
        }
        let tickets = (0..count).map(|_| wire::take(rest)).collect::<Result<_, _>>()?;
        Ok(Self::with_tickets(&Report::decode(part_of(bytes, rest))?, tickets))
    }

    /// The parcel as it travels.
    pub fn encode(&self) -> Vec<u8> {
        [&[wire::VERSION, self.tickets.len() as u8][..], &wire::encode_each(&self.tickets), &self.report]
            .concat()
    }

    /// Names the parcel. It covers the tickets, so a copy with spoiled ones is another parcel.
    pub fn digest(&self) -> Hash {
        wire::digest("gridsum/1 parcel", &(self.id, &self.tickets))
    }

    /// The epoch that the report is for.
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// Whose report it is.
    pub fn meter(&self) -> MeterId {
        self.meter
    }

    /// The interval that the report is for.
    pub fn interval(&self) -> Interval {
        self.interval
    }

    /// The report's id.
    pub fn id(&self) -> ReportId {
        self.id
    }

    /// The report as it travels.
    pub fn report(&self) -> &Bytes {
        &self.report
    }

    /// An operator's ticket. One that is missing is as good as a wrong one.
    pub fn ticket(&self, operator: Operator) -> Ticket {
        self.tickets.get(operator.index()).copied().unwrap_or_default()
    }
}
