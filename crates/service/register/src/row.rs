//! One row of a change to the roster.

use gridsum_protocol::MeterId;
use gridsum_protocol::amendment::RosterChange;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::{Class, Enrolment};

/// What is to become of one meter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowChange<'a> {
    /// It leaves the roster.
    Remove(MeterId),
    /// It is to be in this district, with this class and these keys.
    Enrol(&'a str, &'a Enrolment),
}

impl<'a> RowChange<'a> {
    /// The rows of a change, in the order in which they are applied and in which an opinion answers them.
    pub fn all_of(change: &'a RosterChange) -> impl Iterator<Item = Self> + Clone {
        let enrolments = change.enrolments().map(|(district, row)| Self::Enrol(district, row));
        change.remove.iter().copied().map(Self::Remove).chain(enrolments)
    }

    /// Puts rows together as pieces that each fit an amendment.
    pub fn pack(rows: impl IntoIterator<Item = Self>) -> Vec<RosterChange> {
        let (mut removals, mut enrolments) = (Vec::new(), Vec::new());
        for row in rows {
            match row {
                Self::Remove(meter) => removals.push(meter),
                Self::Enrol(district, row) => enrolments.push((district, *row)),
            }
        }
        enrolments.sort_by_key(|(district, row)| (*district, row.meter));
        RosterChange::split(&removals, enrolments)
    }

    /// Whether the roster is so already.
    pub fn is_met(self, registry: &Registry) -> bool {
        let enrolled =
            registry.find(self.meter()).and_then(|it| Some(RowChange::Enrol(it.district, it.row?)));
        self == enrolled.unwrap_or(RowChange::Remove(self.meter()))
    }

    /// Whether it makes an industrial meter a household's and keeps its key. A key that was made industrial never follows, as
    /// whether it then reported would show its load.
    pub(crate) fn lowers_class(self, old: Option<&Enrolment>) -> bool {
        matches!((self, old), (Self::Enrol(_, new), Some(old))
            if (old.class, new.class) == (Class::Industrial, Class::Household) && old.signing_key == new.signing_key)
    }

    /// Whose row it is.
    pub fn meter(self) -> MeterId {
        match self {
            Self::Remove(meter) => meter,
            Self::Enrol(_, row) => row.meter,
        }
    }

    /// The district that the meter is to be in.
    pub fn district(self) -> Option<&'a str> {
        match self {
            Self::Remove(_) => None,
            Self::Enrol(district, _) => Some(district),
        }
    }
}
