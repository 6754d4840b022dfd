//! Days between two periods that have no calendar.
//!
//! Whether one is still to come only the utility knows, and it may learn that after the next calendar is published.
//! So meters wait before a hole until the calendar comes, or the utility gives the days up. They do not wait
//! before one that is too short for a calendar, but that is named all the same until it is given up.

use super::{Period, Store};
use anyhow::Context;
use gridsum_billing::hole::Hole;
use jiff::civil::Date;

/// The setting that gives a hole up. A calendar that comes all the same leaves other holes, which are judged afresh.
fn setting(hole: &Hole) -> String {
    format!("given up {} to {}", hole.intervals.start, hole.intervals.end)
}

impl Store {
    /// The holes between these periods that have not been given up, in order.
    pub async fn holes(&self, periods: &[Period]) -> anyhow::Result<Vec<Hole>> {
        let mut holes = Vec::new();
        for (before, after) in periods.iter().zip(periods.iter().skip(1)) {
            if let Some(hole) = Hole::between(&before.calendar, &after.calendar)?
                && self.setting(&setting(&hole)).await?.is_none()
            {
                holes.push(hole);
            }
        }
        Ok(holes)
    }

    /// Lets meters pass the hole that includes this day. They can then never state its days.
    pub async fn give_up(&self, day: Date) -> anyhow::Result<Hole> {
        let hole = self.holes(&self.periods().await?).await?.into_iter().find(|it| it.days.contains(&day));
        let hole = hole.with_context(|| {
            format!("no meter waits for a calendar of {day}; `gridsum office status` names the days that they wait for")
        })?;
        let mut writer = self.level_writer().await?;
        writer.set_for_good(&[setting(&hole)], hole.to_string()).await?;
        writer.commit().await?;
        Ok(hole)
    }
}
