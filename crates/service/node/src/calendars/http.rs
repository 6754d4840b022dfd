//! `POST /v1/calendars`, and the task that exchanges calendars with peers. The rules are in [`super`].

use super::Refusal;
use super::link::CalendarMessage;
use crate::server::node::Node;
use axum::Extension;
use axum::body::Body;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use gridsum_http::Problem;
use gridsum_http::TokenHolder;
use gridsum_protocol::billing::{CALENDAR_BYTES_MAX, SignedCalendar};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Interval, wire};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, MissedTickBehavior};

/// How often peers are reminded of a calendar.
const REMINDER_PERIOD: Duration = Duration::from_secs(10);
/// How often they are told of a published one during a handover's notice, which is all the time that newcomers have.
const LEGACY_PERIOD: Duration = Duration::from_secs(1);
/// How often peers are asked for calendars, from a start until enough have answered.
const WANT_PERIODS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));

/// Takes a billing calendar that the utility has signed. A 202 means that it lacks a quorum, and a 204 that it has one.
///
/// The node signs it too if its operator's standing file makes the same or a quorum consents, and passes it to its peers.
/// With `?dry_run=true` the body is the utility's question, and the answer is a 202 with the node's consent.
pub(crate) async fn submit(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<TokenHolder>,
    RawQuery(query): RawQuery,
    body: Body,
) -> Result<(StatusCode, Vec<u8>), Problem> {
    let signed: SignedCalendar =
        wire::decode_versioned(&caller.receive(body, CALENDAR_BYTES_MAX).await?.bytes)
            .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    let committee = newest(&node);
    let (first_interval, is_question) = (signed.calendar.first, query.as_deref() == Some("dry_run=true"));
    // Bytes that the utility has not signed get no thread, and no line in the log.
    let verified =
        if is_question { signed.verify_question(&committee) } else { signed.verify_proposal(&committee) };
    verified.map_err(|error| problem(&error.into()))?;
    let answer = in_turn(&node, move |node| {
        if is_question {
            let consent = node.calendars.consent(&signed, &committee, last_opened(node))?;
            return Ok((StatusCode::ACCEPTED, wire::encode_versioned(&consent)));
        }
        Ok((if take(node, signed)? { StatusCode::NO_CONTENT } else { StatusCode::ACCEPTED }, Vec::new()))
    });
    answer.await.map_err(|refusal| {
        let cause = std::error::Error::source(&refusal).map(ToString::to_string);
        tracing::warn!(first_interval, cause, "a calendar is refused: {refusal}");
        problem(&refusal)
    })
}

/// Runs for as long as the node serves.
pub(crate) async fn exchange(node: Arc<Node>) -> ! {
    let (mut reminders, mut turn) = (tokio::time::interval(REMINDER_PERIOD), 0usize);
    reminders.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut legacies, mut legacy_turn) = (tokio::time::interval(LEGACY_PERIOD), 0usize);
    legacies.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (start, mut next_question) = (Instant::now(), Instant::now());
    let mut next_want = start;
    loop {
        tokio::select! {
            received = node.worker.calendars.receive() => if let Some((from, message)) = received
                && let Err(refusal) = in_turn(&node, move |node| receive(node, from, message)).await
            {
                tracing::debug!("a peer's calendar is refused: {refusal}");
            },
            () = tokio::time::sleep_until(next_question) => {
                node.calendars.question(&newest(&node)).into_iter().for_each(|it| node.worker.calendars.ask(it));
                // Links take a moment to form, and a peer may be away for long.
                next_question = Instant::now() + (start.elapsed() / 2).clamp(LEGACY_PERIOD, REMINDER_PERIOD);
            }
            () = tokio::time::sleep_until(next_want) => {
                node.worker.membership.peer_keys().into_iter().for_each(|peer| want(&node, peer));
                let period = (start.elapsed() / 4).clamp(WANT_PERIODS.0, WANT_PERIODS.1);
                next_want = Instant::now() + if node.recovery.is_complete() { REMINDER_PERIOD } else { period };
            }
            _ = reminders.tick() => {
                let node = node.clone();
                let remind = move || {
                    node.calendars.reminders(turn).for_each(|it| node.worker.calendars.broadcast(&it));
                    report_wait(&node);
                    if let Err(refusal) = node.calendars.fill_anchor() {
                        tracing::debug!("the anchor may lack some calendars: {refusal}");
                    }
                };
                let _ = tokio::task::spawn_blocking(remind).await;
                turn = turn.wrapping_add(1);
            }
            _ = legacies.tick() => {
                let history = node.worker.membership.configuration().history;
                if history.committee_chain().is_newest_in_charge(last_opened(&node)) {
                    legacy_turn = 0;
                } else if let Some(signed) = node.calendars.legacy(legacy_turn) {
                    node.worker.calendars.broadcast(&signed);
                    legacy_turn = legacy_turn.wrapping_add(1);
                }
            }
        }
    }
}

/// Only the node's own operator can end this wait, if the peers stay away.
fn report_wait(node: &Node) {
    let (peers, gauge) =
        (node.calendars.awaited(&newest(node)), &node.worker.metrics().calendar_awaited_peers);
    if !peers.is_empty() && gauge.get() != peers.len() as i64 {
        tracing::warn!(
            ?peers,
            "a calendar waits for these operators; if they stay away, see \"A calendar waits\" in docs/runbooks.md"
        );
    }
    gauge.set(peers.len() as i64);
}

fn receive(node: &Node, from: PublicKey, message: CalendarMessage) -> Result<(), Refusal> {
    match message {
        CalendarMessage::Calendar(signed) => _ = take(node, *signed)?,
        CalendarMessage::Question(question) => {
            if let Some(reach) = node.calendars.reach(question) {
                node.worker.calendars.send([from], &CalendarMessage::Reach(reach));
            }
        }
        CalendarMessage::Reach(reach) => node.calendars.hear(&reach, &newest(node)),
        CalendarMessage::Want(interval) => {
            let offer =
                CalendarMessage::Offer(interval, node.calendars.published_from(interval).map(Box::new));
            node.worker.calendars.send([from], &offer);
        }
        CalendarMessage::Offer(interval, signed) => take_offer(node, from, interval, signed.as_deref())?,
    }
    Ok(())
}

fn want(node: &Node, peer: PublicKey) {
    node.worker.calendars.send([peer], &CalendarMessage::Want(node.recovery.want(peer, &node.calendars)));
}

fn take_offer(
    node: &Node,
    peer: PublicKey,
    from: Interval,
    signed: Option<&SignedCalendar>,
) -> Result<(), Refusal> {
    let Node { worker, recovery, calendars, .. } = node;
    let counterparts = worker.calendars.counterparts(worker.archive().front());
    let Some(counterparts) = counterparts.filter(|_| recovery.awaits(peer, from)) else { return Ok(()) };
    match signed {
        None => recovery.take_end(peer, &counterparts),
        // A worker that is behind may take a retired committee for the newest.
        Some(_) if worker.level_with_peers().is_none() => {}
        Some(signed) => {
            let history = worker.membership.configuration().history;
            recovery.take(peer, signed, calendars, history.committee_chain(), &counterparts)?;
            if !recovery.awaits(peer, from) {
                want(node, peer);
            }
        }
    }
    Ok(())
}

/// Returns whether it is published.
fn take(node: &Node, signed: SignedCalendar) -> Result<bool, Refusal> {
    let (history, now) = (node.worker.membership.configuration().history, last_opened(node));
    node.calendars.inherit(&signed, history.committee_chain(), now)?;
    let taken = node.calendars.take(signed, history.committee_chain().newest(), now)?;
    taken.news.iter().for_each(|news| node.worker.calendars.broadcast(news));
    Ok(taken.is_published)
}

/// Callers take turns, so that together they hold one thread.
async fn in_turn<T: Send + 'static>(
    node: &Arc<Node>,
    work: impl FnOnce(&Node) -> Result<T, Refusal> + Send + 'static,
) -> Result<T, Refusal> {
    let (turn, node) = (node.calendar_turn.clone().lock_owned().await, node.clone());
    let work = move || {
        let _turn = turn;
        work(&node)
    };
    tokio::task::spawn_blocking(work).await.map_err(std::io::Error::other)?
}

fn newest(node: &Node) -> Arc<Committee> {
    node.worker.membership.configuration().history.committee_chain().newest().clone()
}

fn last_opened(node: &Node) -> Interval {
    node.worker.membership.last_opened(node.worker.now()).unwrap_or(0)
}

fn problem(refusal: &Refusal) -> Problem {
    let status = match refusal {
        Refusal::RivalPublished(_) | Refusal::RivalSigned(_) => StatusCode::CONFLICT,
        Refusal::Disk(_) | Refusal::Unanchored => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::UNPROCESSABLE_ENTITY,
    };
    Problem::new(status, refusal.to_string())
}
