//! Keeps a worker from saying `pending` of a report that it lacks.
//!
//! A meter counts those who say it as holders of its report, and sends no more copies once there are enough.

use gridsum_protocol::MeterId;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::ticket::TicketKey;

/// Whatever can look at one interval's reports.
pub trait Custodian {
    /// Whether another copy would be of no use here: this worker holds the report of the device with this key, or the
    /// cutoff has passed.
    fn needs_no_copy(&self, meter: MeterId, key: Option<TicketKey>) -> bool;
}

/// A notice that may be sent to a meter. Only [`Self::undecided`] makes one that says `pending`.
#[derive(Clone, Copy)]
pub struct Word(Notice);

impl Word {
    /// What to say of a report that has no verdict yet.
    pub fn undecided(custodian: &impl Custodian, meter: MeterId, key: Option<TicketKey>) -> Self {
        Self(if custodian.needs_no_copy(meter, key) { Notice::Pending } else { Notice::Busy })
    }

    /// What it says.
    pub fn notice(self) -> Notice {
        self.0
    }
}

impl From<Notice> for Word {
    fn from(notice: Notice) -> Self {
        Self(if notice == Notice::Pending { Notice::Busy } else { notice })
    }
}
