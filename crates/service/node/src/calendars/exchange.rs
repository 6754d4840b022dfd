//! The task that exchanges calendars with peers.

use super::Refusal;
use super::link::CalendarMessage;
use crate::server::node::Node;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::SignedCalendar;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::PublicKey;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, MissedTickBehavior};

/// How often peers are reminded of a calendar.
const REMINDER_PERIOD: Duration = Duration::from_secs(10);
/// How often they are told of a published one during a handover's notice, which is all the time that newcomers have.
const LEGACY_PERIOD: Duration = Duration::from_secs(1);
/// How often peers are asked for calendars, from a start until enough have answered.
const WANT_PERIODS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));

/// Runs for as long as the node serves.
pub(crate) async fn run(node: Arc<Node>) -> ! {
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
                next_want = Instant::now() + if node.fetcher.is_complete() { REMINDER_PERIOD } else { period };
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
    node.worker.calendars.send([peer], &CalendarMessage::Want(node.fetcher.want(peer, &node.calendars)));
}

fn take_offer(
    node: &Node,
    peer: PublicKey,
    from: Interval,
    signed: Option<&SignedCalendar>,
) -> Result<(), Refusal> {
    let Node { worker, fetcher, calendars, .. } = node;
    let counterparts = worker.calendars.counterparts(worker.archive().front());
    let Some(counterparts) = counterparts.filter(|_| fetcher.awaits(peer, from)) else { return Ok(()) };
    match signed {
        None => fetcher.take_end(peer, &counterparts),
        // A worker that is behind may take a retired committee for the newest.
        Some(_) if worker.level_with_peers().is_none() => {}
        Some(signed) => {
            let history = worker.membership.configuration().history;
            fetcher.take(peer, signed, calendars, history.committee_chain(), &counterparts)?;
            if !fetcher.awaits(peer, from) {
                want(node, peer);
            }
        }
    }
    Ok(())
}

/// Returns whether it is published.
pub(super) fn take(node: &Node, signed: SignedCalendar) -> Result<bool, Refusal> {
    let (history, now) = (node.worker.membership.configuration().history, last_opened(node));
    node.calendars.inherit(&signed, history.committee_chain(), now)?;
    let taken = node.calendars.take(signed, history.committee_chain().newest(), now)?;
    taken.news.iter().for_each(|news| node.worker.calendars.broadcast(news));
    Ok(taken.is_published)
}

/// Callers take turns, so that together they hold one thread.
pub(super) async fn in_turn<T: Send + 'static>(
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

pub(super) fn newest(node: &Node) -> Arc<Committee> {
    node.worker.membership.configuration().history.committee_chain().newest().clone()
}

pub(super) fn last_opened(node: &Node) -> Interval {
    node.worker.membership.last_opened(node.worker.now()).unwrap_or(0)
}
