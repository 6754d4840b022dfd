//! Which period a meter is called for: the next that it has not answered for, or one whose statements the office lacks.
//!
//! A meter keeps its last statements, and sends them again when it is called again. The office cannot tell that its
//! database was restored, so it always goes by what the database holds, and not only by what the meter says.

use crate::Intake;
use crate::moves::Moves;
use crate::store::{Period, Stated};
use gridsum_protocol::billing::{Call, Enquiry, Refusal, Response};
use gridsum_protocol::{Interval, UnixMs};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::Once;
use tokio::task::spawn_blocking;

/// A meter keeps six statements, so no more periods than that can be called for again.
const RECALLED_PERIODS_MAX: usize = 6;
/// A new statement can push an old one out of the meter, so the old go first. But the meter may be unable to answer
/// for them, so one enquiry in so many is given to the period that is due.
const DUE_TURN: u8 = 4;
const DAY_MS: u64 = 86_400_000;

impl Intake {
    /// The response to each enquiry, or none if all are to wait.
    pub(crate) async fn calls(
        &self,
        enquiries: Vec<Enquiry>,
        periods: &[Period],
        now: UnixMs,
    ) -> anyhow::Result<Vec<Response>> {
        if enquiries.is_empty() {
            return Ok(Vec::new());
        }
        // No statement can be opened for a calendar that names another key. Meters wait until that is found or given up.
        let keyless = self.store.keyless(periods, &self.keys).await?;
        if let Some((_, advice)) = keyless.first() {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| tracing::error!("{advice}"));
        }
        let known_until = self.store.roster_known_until().await?;
        let is_called = |it: &&Period| self.is_called(it, now) && it.calendar.period().end <= known_until;
        let called = Vec::from_iter(periods.iter().filter(is_called));
        // A meter holds its own last periods, however many have become due since.
        let passed = |it: &Enquiry| called.partition_point(|period| period.calendar.period().end <= it.from);
        let recent = |passed: usize| &called[passed.saturating_sub(RECALLED_PERIODS_MAX)..passed];
        let (mut by_passed, mut stated) = (BTreeMap::<_, Vec<_>>::new(), Stated::new());
        enquiries.iter().for_each(|it| by_passed.entry(passed(it)).or_default().push(it.meter));
        for (passed, meters) in by_passed {
            stated.extend(self.store.stated(recent(passed), meters.into_iter()).await?);
        }
        let lacking = |enquiry: &Enquiry| lacking(recent(passed(enquiry)), &stated, enquiry);
        let is_due = |it: &Enquiry| called.last().is_some_and(|last| last.calendar.period().end > it.from);
        // Nearly all enquiries come when nothing is due, and those need no further look-up.
        let meters = enquiries.iter().filter(|it| is_due(it) || !lacking(it).is_empty());
        let meters = Vec::from_iter(meters.map(|it| it.meter));
        if meters.is_empty() {
            return Ok(Vec::new());
        }
        let (rows, moves) =
            (self.store.sound_enrolments(&meters).await?, Moves::of(&self.store, &meters).await?);
        let holes = self.store.holes(periods).await?;
        let call = |&enquiry: &Enquiry| {
            let Some(rows) = rows.get(&enquiry.meter) else {
                return if is_due(&enquiry) { Err(Refusal::UnknownMeter) } else { Ok(None) };
            };
            // A meter cuts a period only once, so it waits until its moves are known again.
            if moves.is_damaged(enquiry.meter) {
                return Ok(None);
            }
            let can_state = |period: &&Period| rows.to_call(period).is_some();
            let pending = called.iter().copied().filter(|period| period.calendar.period().end > enquiry.from);
            // A meter never goes back, so it is not called past days whose calendar may still come.
            let next_hole = holes.iter().find(|hole| hole.has_room() && enquiry.from < hole.intervals.end);
            let is_before_hole =
                |it: &&Period| next_hole.is_none_or(|hole| it.calendar.first < hole.intervals.start);
            let due = { pending }.find(can_state).filter(is_before_hole);
            let due = due.filter(|due| {
                // That includes a period whose statements it holds, since new ones would push them out.
                let earliest_end = enquiry.from.saturating_add(1).min(enquiry.oldest_held);
                let is_before =
                    |it: &Period| (earliest_end..=due.calendar.first).contains(&it.calendar.period().end);
                !keyless.iter().any(|(period, _)| is_before(period) && can_state(period))
            });
            // The nonce is the meter's own, and differs in each session. So each period gets its turn.
            let again = Vec::from_iter(lacking(&enquiry).into_iter().filter(can_state));
            let again = again.get(usize::from(enquiry.nonce[0]) % again.len().max(1)).copied();
            let chosen =
                if enquiry.nonce[1] % DUE_TURN == DUE_TURN - 1 { due.or(again) } else { again.or(due) };
            Ok(chosen.and_then(|period| {
                let call = Call {
                    calendar: period.digest,
                    moves: moves.to_call(enquiry.meter, period),
                    household_from: moves
                        .household_from(enquiry.meter, period, periods)
                        .max(carries_from(rows.since(period)?, period)),
                };
                Some((self.secret_of(period)?.clone(), enquiry, call, rows.to_call(period)?.exchange_key))
            }))
        };
        let calls = Vec::from_iter(enquiries.iter().map(call));
        let sign = || {
            let signed = calls.into_par_iter().map(|call| match call {
                Ok(Some((secret, enquiry, call, key))) => secret
                    .call(&enquiry, call, &key)
                    .map_or(Response::Refused(Refusal::UnknownMeter), Response::Call),
                Ok(None) => Response::Wait,
                Err(why) => Response::Refused(why),
            });
            signed.collect()
        };
        Ok(spawn_blocking(sign).await?)
    }
}

/// Of the last periods that the meter is past, those that it may still hold and the office does not hold in full.
///
/// Anyone can make an enquiry and see whether a call comes back, so this must not depend on what a statement says.
fn lacking<'a>(recent: &[&'a Period], stated: &Stated, enquiry: &Enquiry) -> Vec<&'a Period> {
    let is_lacking = |period: &&Period| {
        period.calendar.period().end >= enquiry.oldest_held
            && stated
                .get(&(period.key(), enquiry.meter))
                .is_none_or(|&days| days < period.calendar.days.len())
    };
    recent.iter().copied().filter(is_lacking).collect()
}

/// The earliest interval whose energy a meter may carry, if it has been enrolled `since` this one.
///
/// Time without enrolment takes its share of the next statement, and is billed to nobody. The meter may have spent it
/// on a shelf or a test bench, and no statement tells a bench from a home. So a day of it is carried at most.
fn carries_from(since: Interval, period: &Period) -> Interval {
    since.saturating_sub(DAY_MS / period.calendar.interval_ms.max(1))
}
