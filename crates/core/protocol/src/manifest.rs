//! A manifest: how a gateway asks an operator which parcels are junk, for a fifteenth of the bytes of sending them.

use crate::answer::Notice;
use crate::parcel::Parcel;
use crate::ticket::Ticket;
use crate::upload::UPLOAD_REPORTS_MAX;
use crate::{Interval, MeterId, Operator, ReportId};
use borsh::{BorshDeserialize, BorshSerialize};

/// The longest manifest, which names as many reports as an upload can hold. Its answer is shorter.
pub const MANIFEST_BYTES_MAX: usize = 13 + UPLOAD_REPORTS_MAX * size_of::<Item>();

/// Reports of one interval, each with the receiving operator's ticket. Naming a report delivers nothing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The interval of every report in it.
    pub interval: Interval,
    /// The reports.
    pub items: Vec<Item>,
}

/// One report in a [`Manifest`].
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Item {
    /// Whose it is.
    pub meter: MeterId,
    /// Its id.
    pub id: ReportId,
    /// As in an upload.
    pub ticket: Ticket,
}

/// For each item, what is wrong with it, if anything.
pub type Objections = Vec<Option<Notice>>;

impl Manifest {
    /// Names parcels of this interval for one operator.
    pub fn new(interval: Interval, parcels: &[Parcel], operator: Operator) -> Self {
        let item = |it: &Parcel| Item { meter: it.meter(), id: it.id(), ticket: it.ticket(operator) };
        Self { interval, items: parcels.iter().map(item).collect() }
    }
}
