//! Lets a lead worker vote for a change in an interval, or abstain there, and never both.
//!
//! A round's logs cannot see to that, since it is a worker that has lost them whose word is needed. So each stance is noted
//! in the participation record and at the anchor before it is taken. Either may forbid one. And one of them must be known
//! to have forgotten nothing of the interval, on the grounds on which a round would rely on it. Peers cannot confirm that,
//! since an abstention has no witnesses.

use super::participation::{Stance, Stances};
use super::{anchoring, sitting_out};
use crate::membership::Membership;
use crate::storage::StoreError;
use crate::worker::services::Services;
use crate::{Runtime, round};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_anchor::{Client, Refusal, Start, Topic};
use gridsum_protocol::{Interval, wire};
use std::sync::Arc;
use std::time::Duration;

/// How often the anchor is asked whether it still has the cell.
const REFILL: Duration = Duration::from_secs(10);
const CLOCK_POLL: Duration = Duration::from_millis(100);

/// The content of the cell.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Noted {
    stances: Stances,
    /// The first interval that opened after the cell was begun. In earlier ones a program may have voted that noted nothing.
    whole_from: Interval,
}

/// Notes a stance, and returns whether it may be taken. This waits for as long as the anchor is down.
pub(crate) async fn take<E: Runtime>(
    services: &Services<E>,
    membership: &Membership,
    stance: Stance,
    interval: Interval,
) -> Result<bool, StoreError> {
    if services.outbox.hook.is_reckless() {
        return Ok(true);
    }
    let _turn = services.stance_turn.lock().await;
    let recorded = services.participation.stances().with(stance, interval);
    let Some(mut stances) = recorded.filter(|_| is_open(services, membership, stance, interval)) else {
        return Ok(false);
    };
    let mut is_vouched = false;
    if let Some(client) = &services.anchor.client {
        let change = |held: Stances| held.joined(stances).with(stance, interval);
        let Some((noted, start)) = write(services, membership, client, change).await else {
            return Ok(false);
        };
        stances = noted.stances;
        is_vouched = interval >= noted.whole_from
            && services.anchor.vouches(membership.opening(interval), start)
            && may_be_vouched(services, membership, interval);
    }
    services.participation.note_stances(stances).await?;
    Ok(is_vouched || record_suffices(services, membership, stance, interval))
}

/// Whether the worker can expect to know its past in an interval. Only [`take`] lets it act.
pub(crate) fn is_open<E: Runtime>(
    services: &Services<E>,
    membership: &Membership,
    stance: Stance,
    interval: Interval,
) -> bool {
    record_suffices(services, membership, stance, interval) || may_be_vouched(services, membership, interval)
}

/// An operator who accepts the risk of rejoining does so for the round. No abstention rests on that.
fn record_suffices<E: Runtime>(
    services: &Services<E>,
    membership: &Membership,
    stance: Stance,
    interval: Interval,
) -> bool {
    if services.clock.trusted_ms().is_none() {
        return false;
    }
    sitting_out::review_doubt(services, membership);
    let past = round::past(services, &membership.committee_at(interval), interval);
    past.is_cleared
        && match services.participation.has_rejoined(interval) {
            true => stance == Stance::Votes,
            false => !services.participation.is_doubted(interval),
        }
}

fn may_be_vouched<E: Runtime>(services: &Services<E>, membership: &Membership, interval: Interval) -> bool {
    !services.lives.has_rival() && anchoring::may_stand_in(services, membership, interval)
}

/// Changes the cell, unless `change` or the anchor refuses. Returns what it now holds, and when that anchor started.
async fn write<E: Runtime>(
    services: &Services<E>,
    membership: &Membership,
    client: &Client,
    change: impl Fn(Stances) -> Option<Stances>,
) -> Option<(Noted, Start)> {
    loop {
        let cell = client.read(Topic::STANCES).await.cell;
        let held = match cell.version {
            0 => blank(services, membership),
            _ => wire::decode_versioned(&cell.content).ok()?,
        };
        let noted = Noted { stances: change(held.stances)?, ..held };
        match client.write(Topic::STANCES, cell.stamp(), wire::encode_versioned(&noted), 0).await {
            Ok(written) => return Some((noted, written.about.start(services.now()))),
            Err(Refusal::Changed) => {}
            Err(_) => return None,
        }
    }
}

fn blank<E: Runtime>(services: &Services<E>, membership: &Membership) -> Noted {
    let whole_from = membership.last_opened(services.now()).map_or(0, |last| last + 1);
    Noted { stances: services.participation.stances(), whole_from }
}

/// Begins the cell, so that it can speak for the intervals to come, and fills it again if the anchor has gone back.
pub(crate) async fn keep_cell<E: Runtime>(
    context: E,
    services: Arc<Services<E>>,
    membership: Membership,
    client: Client,
) {
    while services.clock.trusted_ms().is_none() {
        context.sleep(CLOCK_POLL).await;
    }
    loop {
        let turn = services.stance_turn.lock().await;
        let (cell, recorded) = (client.read(Topic::STANCES).await.cell, services.participation.stances());
        let held = wire::decode_versioned::<Noted>(&cell.content).map(|it| it.stances);
        if !held.is_ok_and(|held| held.joined(recorded) == held) {
            write(&services, &membership, &client, |held| Some(held.joined(recorded))).await;
        }
        drop(turn);
        context.sleep(REFILL).await;
    }
}
