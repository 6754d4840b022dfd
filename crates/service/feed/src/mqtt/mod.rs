//! Figures to an MQTT broker.
//!
//! | topic | holds | |
//! |---|---|---|
//! | `PREFIX/LEVEL/NAME` | the present figure | retained until the next is overdue |
//! | `PREFIX/intervals` | every interval's figures, in parts | acknowledged, and resumed after a break |
//! | `PREFIX/status` | `live`, `stale` or `offline` | retained, and repeated; `live` lasts as the figures do |
//!
//! It takes MQTT 5. Only with that does the broker drop a retained figure by itself, when the feed has died.

mod connection;

use crate::figure::{Figure, Times};
use crate::follower::until;
use crate::{Backlog, Feed, Snapshot};
use anyhow::{Context, ensure};
use connection::{Connection, PING_PAUSE, Refused};
use gridsum_client::now_ms;
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{LastWill, Publish, PublishProperties};
use serde::Serialize;
use std::convert::Infallible;
use std::time::Duration;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

const RECONNECT_PAUSE: Duration = Duration::from_secs(1);
/// The last will of an earlier process, or of a second feed, replaces the status for no longer than this.
const STATUS_PAUSE: Duration = Duration::from_secs(3);
/// Another feed's status may be so late.
const HEARING_SLACK: Duration = Duration::from_secs(2);
/// A stop takes no longer than this.
const WITHDRAWAL_MAX: Duration = Duration::from_secs(10);
/// So many figures of each interval show whether the broker refuses their names. Each costs a round trip.
const NAMES_CHECKED: usize = 32;
const PART_FIGURES: usize = 250;
const PART_BYTES: usize = 40_000;
/// What a packet takes beside its topic and its figures, at most.
const PART_HEAD_BYTES: usize = 250;
/// Parts are made no smaller than this by trial.
const PART_BYTES_MIN: usize = 1000;

/// Where to publish.
#[derive(Clone)]
pub struct Broker {
    /// Its name or address.
    pub host: String,
    /// Its port.
    pub port: u16,
    /// Whom to trust, if it speaks TLS.
    pub tls: Option<rustls::ClientConfig>,
    /// A user's name and password.
    pub login: Option<(String, gridsum_client::Live<String>)>,
    /// What every topic begins with.
    pub prefix: String,
}

impl Broker {
    /// Publishes for good, through any break. `is_up` is told whether the broker takes what it is sent.
    pub async fn publish(
        self,
        feed: Feed,
        mut backlog: Backlog,
        is_up: watch::Sender<bool>,
    ) -> anyhow::Result<()> {
        ensure!(
            !self.prefix.is_empty() && self.prefix.split('/').all(|level| escaped(level) == level),
            "--mqtt-prefix must be a topic, with no wildcard"
        );
        backlog.begin().await?;
        // Two feeds of one name would throw each other out. But each must throw out its own dead connection, whose last
        // will would otherwise come after the new status.
        let (client_id, mut complaint) = (new_client_id(), String::new());
        let mut size = PartSize { bytes: PART_BYTES, has_failed: false };
        loop {
            let Err(error) = self.session(&client_id, &feed, &mut backlog, &mut size, &is_up).await;
            let error = format!("{error:#}");
            if is_up.send_replace(false) || error != complaint {
                tracing::warn!(
                    self.host,
                    self.port,
                    "cannot publish, and will keep trying; check the broker, and its user's rights: {error}"
                );
            }
            complaint = error;
            sleep(RECONNECT_PAUSE).await;
        }
    }

    /// Takes the figures back once [`Self::publish`] has been stopped, unless another feed goes on with them. Whoever is
    /// beyond a bridge of MQTT 3.1.1 knows of no expiry.
    pub async fn withdraw(&self, feed: &Feed) {
        let Some(snapshot) = feed.current() else { return };
        let withdraw = async {
            if self.hears_other_feed().await {
                return Ok(());
            }
            let session = self.open(&new_client_id()).await?;
            session.publish_figures(&snapshot, u64::MAX, None).await?;
            // Its answer shows that the broker has read them all.
            session.connection.lock().await.ping().await
        };
        if let Err(error) = timeout(WITHDRAWAL_MAX, withdraw).await.context("it is silent").flatten() {
            tracing::warn!("cannot take the figures back from the broker: {error:#}");
        }
    }

    /// It has a connection of its own, since some brokers hang up on a user who may not subscribe.
    async fn hears_other_feed(&self) -> bool {
        let hear = async {
            let mut connection = Connection::open(self, &new_client_id(), None).await?;
            connection.hear(&format!("{}/status", self.prefix), b"live").await
        };
        matches!(timeout(STATUS_PAUSE + HEARING_SLACK, hear).await, Ok(Ok(())))
    }

    /// Ends once no other feed is live. Until then, whatever this one calls stale would replace that one's figures.
    async fn outlast_other_feeds(&self) {
        while self.hears_other_feed().await {}
    }

    async fn open(&self, client_id: &str) -> anyhow::Result<Session<'_>> {
        let will = LastWill::new(format!("{}/status", self.prefix), "offline", QoS::AtLeastOnce, true, None);
        let connection = Mutex::new(Connection::open(self, client_id, Some(will)).await?);
        Ok(Session { connection, prefix: &self.prefix })
    }

    async fn session(
        &self,
        client_id: &str,
        feed: &Feed,
        backlog: &mut Backlog,
        size: &mut PartSize,
        is_up: &watch::Sender<bool>,
    ) -> anyhow::Result<Infallible> {
        let session = self.open(client_id).await?;
        // The present figures get the connection first.
        tokio::select! {
            biased;
            ended = session.publish_present(self, feed.clone(), is_up) => ended,
            ended = session.publish_intervals(feed, backlog, size) => ended,
            ended = session.keep_alive() => ended,
        }
    }
}

fn new_client_id() -> String {
    format!("gridsum{:016x}", rand::random::<u64>())
}

/// A broker need not name its limit on payloads. So parts are halved whenever an interval fails twice in a row.
struct PartSize {
    bytes: usize,
    has_failed: bool,
}

impl PartSize {
    fn note(&mut self, fails: bool) {
        if std::mem::replace(&mut self.has_failed, fails) && fails {
            self.bytes = PART_BYTES_MIN.max(self.bytes / 2);
        }
    }
}

/// A figure that the broker has not taken.
struct Refusal {
    message: Publish,
    why: Refused,
}

struct Session<'a> {
    connection: Mutex<Connection>,
    prefix: &'a str,
}

#[derive(Serialize)]
struct Timed<'a, T> {
    #[serde(flatten)]
    times: &'a Times,
    #[serde(flatten)]
    body: T,
}

#[derive(Serialize)]
struct Part<'a> {
    part: usize,
    parts: usize,
    figures: &'a [Figure],
}

impl Session<'_> {
    async fn publish_present(
        &self,
        broker: &Broker,
        mut feed: Feed,
        is_up: &watch::Sender<bool>,
    ) -> anyhow::Result<Infallible> {
        let mut refusal = None;
        loop {
            let (snapshot, now) = (feed.newest.borrow_and_update().clone(), now_ms());
            let is_fresh = snapshot.as_ref().is_some_and(|it| it.is_fresh(now));
            let changes = snapshot.as_ref().map_or([u64::MAX; 2], |it| [*it.fresh.start(), *it.fresh.end()]);
            let change = changes.into_iter().find(|&moment| moment >= now).unwrap_or(u64::MAX);
            if !is_fresh {
                tokio::select! {
                    changed = feed.newest.changed() => { changed?; continue }
                    () = until(change) => continue,
                    () = broker.outlast_other_feeds() => {}
                }
            }
            let last = refusal.take();
            if let Some(snapshot) = &snapshot {
                refusal = self.publish_figures(snapshot, now, last.as_ref()).await?;
            }
            if let Some(Refusal { message, why }) = refusal.as_ref().filter(|_| last.is_none()) {
                let topic = String::from_utf8_lossy(&message.topic);
                tracing::warn!(
                    "some figures do not go out; check the rights of the broker's user: {topic}: {why}"
                );
            }
            let live = snapshot.as_deref().filter(|_| is_fresh && refusal.is_none());
            loop {
                self.publish_status(live.filter(|_| feed.stuck.is_closed())).await?;
                if !is_up.send_replace(refusal.is_none()) && refusal.is_none() {
                    tracing::info!("publishing to the broker");
                }
                let pause = async {
                    let others = async {
                        if !is_fresh {
                            broker.outlast_other_feeds().await
                        }
                    };
                    tokio::join!(sleep(STATUS_PAUSE), others);
                };
                tokio::select! {
                    changed = feed.newest.changed() => break changed?,
                    () = until(change) => break,
                    () = pause => {}
                }
                // Rights may have been given, and then all the figures go again.
                if let Some(Refusal { message, .. }) = &refusal {
                    match self.connection.lock().await.deliver(message.clone()).await {
                        Ok(_) => break,
                        Err(error) if error.is::<Refused>() => {}
                        Err(error) => return Err(error),
                    }
                }
            }
        }
    }

    /// `live` are the figures, if they are fresh and nothing is held up.
    async fn publish_status(&self, live: Option<&Snapshot>) -> anyhow::Result<()> {
        let status = self.retained("status", if live.is_some() { "live" } else { "stale" }.into(), live);
        self.connection.lock().await.deliver(status).await.map(drop)
    }

    /// Each new connection sends them all again. So only some are acknowledged, after the rest have gone: the first of each
    /// level, a few others in turn, and the one that was refused last. Returns such a refusal.
    async fn publish_figures(
        &self,
        snapshot: &Snapshot,
        now: u64,
        last: Option<&Refusal>,
    ) -> anyhow::Result<Option<Refusal>> {
        let (times, is_fresh, count) = (&snapshot.times, snapshot.is_fresh(now), snapshot.figures.len());
        let (mut connection, mut level, mut checked) = (self.connection.lock().await, None, Vec::new());
        let turn = times.interval as usize % count.max(1) * NAMES_CHECKED;
        for (at, figure) in snapshot.figures.iter().enumerate() {
            let topic = format!("{}/{}", figure.level, escaped(&figure.name));
            let stale = (!is_fresh).then(|| figure.stale());
            let payload = serde_json::to_vec(&Timed { times, body: stale.as_ref().unwrap_or(figure) })?;
            let message = self.retained(&topic, payload, is_fresh.then_some(snapshot));
            if level.replace(figure.level) != Some(figure.level)
                || (at + turn) % count < NAMES_CHECKED
                || last.is_some_and(|it| it.message.topic == message.topic)
            {
                checked.push(message);
            } else {
                connection.queue(message).await?;
            }
        }
        let mut refusal = None;
        for message in checked {
            if let Err(error) = connection.deliver(message.clone()).await {
                refusal.get_or_insert(Refusal { message, why: error.downcast()? });
            }
        }
        Ok(refusal)
    }

    /// A message that the broker keeps: for good, or until these figures are overdue.
    fn retained(&self, topic: &str, payload: Vec<u8>, lasts_as: Option<&Snapshot>) -> Publish {
        // Some brokers take 0 for no expiry.
        let left_s =
            |it: &Snapshot| (it.fresh.end().saturating_sub(now_ms()) / 1000).clamp(1, u32::MAX.into()) as u32;
        let properties =
            PublishProperties { message_expiry_interval: lasts_as.map(left_s), ..Default::default() };
        let message =
            Publish::new(format!("{}/{topic}", self.prefix), QoS::AtMostOnce, payload, Some(properties));
        Publish { retain: true, ..message }
    }

    async fn publish_intervals(
        &self,
        feed: &Feed,
        backlog: &mut Backlog,
        size: &mut PartSize,
    ) -> anyhow::Result<Infallible> {
        let topic = format!("{}/intervals", self.prefix);
        loop {
            let (snapshot, mut stuck, mut unheard) = (backlog.next().await?, None, None);
            loop {
                let outcome = self.publish_parts(&topic, &snapshot, backlog, size.bytes).await;
                size.note(
                    outcome.as_ref().is_err_and(|it| !it.downcast_ref().is_some_and(Refused::is_for_rights)),
                );
                match outcome {
                    Ok(true) => break,
                    Ok(false) => {
                        stuck = None;
                        if unheard.replace(feed.unheard.subscribe()).is_none() {
                            tracing::warn!(
                                "{topic} has lost its subscriber, so the intervals wait for it; \
                                 if it is gone for good, remove mqtt.json from --state and restart"
                            );
                        }
                    }
                    Err(error) => {
                        let refusal = error.downcast::<Refused>()?;
                        if stuck.replace(feed.stuck.subscribe()).is_none() {
                            tracing::warn!(
                                "{topic} does not go out; check the rights of the broker's user: {refusal}"
                            );
                        }
                    }
                }
                sleep(RECONNECT_PAUSE).await;
            }
            backlog.strike(snapshot.times.interval);
        }
    }

    /// Returns whether all were delivered.
    async fn publish_parts(
        &self,
        topic: &str,
        snapshot: &Snapshot,
        backlog: &mut Backlog,
        bytes_max: usize,
    ) -> anyhow::Result<bool> {
        let named = self.connection.lock().await.packet_bytes_max;
        let limit = bytes_max.min(named.map_or(usize::MAX, |it| it as usize));
        let all = cut_into_parts(&snapshot.figures, limit.saturating_sub(topic.len() + PART_HEAD_BYTES))?;
        for (part, &figures) in (1..).zip(&all) {
            let body = Part { part, parts: all.len(), figures };
            let payload = serde_json::to_vec(&Timed { times: &snapshot.times, body })?;
            let message = Publish::new(topic, QoS::AtLeastOnce, payload, None);
            if !backlog.is_delivered(self.connection.lock().await.deliver(message).await?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn keep_alive(&self) -> anyhow::Result<Infallible> {
        loop {
            sleep(PING_PAUSE).await;
            self.connection.lock().await.ping().await?;
        }
    }
}

/// Runs of figures that take at most so many bytes as JSON, unless one alone takes more.
fn cut_into_parts(figures: &[Figure], bytes_max: usize) -> serde_json::Result<Vec<&[Figure]>> {
    let (mut parts, mut first, mut bytes) = (Vec::new(), 0, 0);
    for (at, figure) in figures.iter().enumerate() {
        let own = serde_json::to_vec(figure)?.len() + 1;
        if at > first && (bytes + own > bytes_max || at - first == PART_FIGURES) {
            parts.push(&figures[first..at]);
            (first, bytes) = (at, 0);
        }
        bytes += own;
    }
    parts.push(&figures[first..]);
    Ok(parts)
}

/// A name as one level of a topic. What would part levels, match others, or make a broker hang up is percent-encoded.
/// RabbitMQ parts levels at dots too.
fn escaped(name: &str) -> String {
    let is_noncharacter = |c| matches!(c, '\u{fdd0}'..='\u{fdef}') || u32::from(c) & 0xfffe == 0xfffe;
    let mut level = String::with_capacity(name.len());
    for c in name.chars() {
        if matches!(c, '/' | '.' | '+' | '#' | '%') || c.is_control() || is_noncharacter(c) {
            level.extend(c.to_string().bytes().map(|byte| format!("%{byte:02X}")));
        } else {
            level.push(c);
        }
    }
    level
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_stays_one_level_of_a_topic_and_no_two_share_one() {
        assert_eq!(super::escaped("Zürich 1/2 +#\n\u{ffff}"), "Zürich 1%2F2 %2B%23%0A%EF%BF%BF");
        assert_ne!(super::escaped("a%2Fb"), super::escaped("a/b"));
    }
}
