//! The file `class.json`, by which a household's meter follows a roster that has made it industrial, and back.
//!
//! A meter never goes below the class of its key. Whether it reports would then show whether its load fits the lower one.

use super::store::{self, StoreError};
use super::{Home, HomeError, Records};
use crate::Meter;
use gridsum_protocol::Interval;
use gridsum_protocol::roster::Class;
use serde::{Deserialize, Serialize};
use std::borrow::BorrowMut;
use std::path::Path;

const NAME: &str = "class.json";

/// When a household's meter has been industrial. A reading that may have been counted keeps the class that it was signed in.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClassChanges {
    /// In rising order: the interval from which it was industrial, that from which it was not, and so on.
    from: Vec<Interval>,
}

impl ClassChanges {
    /// The class for an interval, if it has ever changed.
    pub fn at(&self, interval: Interval) -> Option<Class> {
        let changes = self.from.partition_point(|&from| from <= interval);
        self.from.first().map(|_| if changes % 2 == 1 { Class::Industrial } else { Class::Household })
    }
}

/// Takes over what any process has stored. If that is damaged, the next refusal shows the class again.
pub(super) fn load(folder: &Path, meter: &mut Meter<Records>) -> Result<(), StoreError> {
    match store::read::<ClassChanges>(&folder.join(NAME)) {
        Ok(Some(changes)) if changes != meter.class_changes => meter.set_class_changes(changes),
        Ok(_) | Err(StoreError::Damaged(_)) => {}
        Err(error) => return Err(error),
    }
    Ok(())
}

impl<M: BorrowMut<Meter<Records>>> Home<M> {
    /// Turns to the other class, since this interval's report was refused for its own. Says whether that reading is due again.
    ///
    /// It is signed anew only if the refusal `is_proven`, so that the first report can never count.
    pub fn follow_class(&self, interval: Interval, is_proven: bool) -> Result<bool, HomeError> {
        let follow = |meter: &mut Meter<Records>| {
            let mut changes = meter.class_changes.clone();
            if changes.from.is_empty() && meter.config.class == Class::Industrial {
                return Ok(false);
            }
            let newest = meter.outbox.readings.iter().map(|it| it.interval).fold(interval, Interval::max);
            // A later change was dated by a clock that was ahead, whose readings have since been forgotten.
            changes.from.retain(|&from| from <= newest.saturating_add(1));
            let last = changes.from.last().copied();
            if last > Some(interval) {
                return Ok(false);
            }
            let other = match changes.at(interval) {
                Some(Class::Industrial) => Class::Household,
                _ => Class::Industrial,
            };
            let is_due = is_proven
                && interval == newest
                // A gateway's false word may have turned it from this interval on.
                && !changes.from.ends_with(&[interval; 2])
                && meter.reading(interval).is_some_and(|wh| other.range().contains(&wh));
            changes.from.push(if is_due { interval } else { newest.saturating_add(1) });
            let oldest = meter.outbox.readings.iter().map(|it| it.interval).fold(interval, Interval::min);
            changes.from.drain(..changes.from.partition_point(|&from| from < oldest) / 2 * 2);
            store::replace(&self.folder.join(NAME), &changes)?;
            meter.set_class_changes(changes);
            Ok::<_, StoreError>(is_due)
        };
        // Another process may have signed a later reading.
        Ok(self.with(|meter| meter.reload().map(|()| follow(meter)))??)
    }
}
