//! Keeps a worker from saying `pending` of a report that it lacks.
//!
//! A meter counts those who say it as holders of its report, and sends no more copies once there are enough.

use gridsum_protocol::MeterId;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::crowding::stated_wait_ms;
use gridsum_protocol::ticket::TicketKey;

/// Whatever can look at one interval's reports.
pub trait Custodian {
    /// Whether another copy would be of no use here: this worker holds the report of the device with this key, or the
    /// cutoff has passed.
    fn needs_no_copy(&self, meter: MeterId, key: Option<TicketKey>) -> bool;

    /// Whether the round is [crowded](gridsum_protocol::crowding).
    fn is_crowded(&self) -> bool {
        false
    }
}

/// A notice that may be sent to a meter. Only a look at a [`Custodian`] makes one that says `pending`.
#[derive(Clone, Copy)]
pub struct Word {
    notice: Notice,
    is_crowded: bool,
}

impl Word {
    /// What to say of a report that has no verdict yet.
    pub fn undecided(custodian: &impl Custodian, meter: MeterId, key: Option<TicketKey>) -> Self {
        match custodian.needs_no_copy(meter, key) {
            true => Self { notice: Notice::Pending, is_crowded: custodian.is_crowded() },
            false => Notice::Busy.into(),
        }
    }

    /// What a crowded worker says at once, without asking its round: only whether it has the report.
    pub fn crowded(custodian: &impl Custodian, meter: MeterId, key: Option<TicketKey>) -> Self {
        let notice = if custodian.needs_no_copy(meter, key) { Notice::Pending } else { Notice::Missing };
        Self { notice, is_crowded: true }
    }

    /// What it says.
    pub fn notice(self) -> Notice {
        self.notice
    }

    /// The wait that it states in the place of the true one.
    pub fn wait_ms(self, wait_ms: u16) -> u16 {
        stated_wait_ms(wait_ms, self.is_crowded)
    }
}

impl From<Notice> for Word {
    fn from(notice: Notice) -> Self {
        Self { notice: if notice == Notice::Pending { Notice::Busy } else { notice }, is_crowded: false }
    }
}
