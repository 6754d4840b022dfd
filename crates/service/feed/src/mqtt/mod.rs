//! Figures to an MQTT broker.
//!
//! | topic | holds | |
//! |---|---|---|
//! | `PREFIX/LEVEL/NAME` | the present figure | retained until the next is overdue |
//! | `PREFIX/intervals` | every interval's figures, in parts | acknowledged, and resumed after a break |
//! | `PREFIX/status` | `live`, `stale` or `offline` | retained |
//!
//! It takes MQTT 5. Only with that does the broker drop a retained figure by itself, when the feed has died.

mod connection;

use crate::figure::{Figure, Times};
use crate::follower::until;
use crate::{Backlog, Feed, Snapshot};
use anyhow::{Context, ensure};
use connection::{Connection, PING_PAUSE};
use gridsum_client::now_ms;
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{LastWill, Publish, PublishProperties};
use serde::Serialize;
use std::convert::Infallible;
use std::time::Duration;
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;

const RECONNECT_PAUSE: Duration = Duration::from_secs(1);
/// About 40 kB, which every broker takes.
const PART_FIGURES: usize = 250;

/// Where to publish.
pub struct Broker {
    /// Its name or address.
    pub host: String,
    /// Its port.
    pub port: u16,
    /// Whom to trust, if it speaks TLS.
    pub tls: Option<rustls::ClientConfig>,
    /// A user's name and password.
    pub login: Option<(String, String)>,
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
        let (client_id, mut complaint) = (format!("gridsum{:016x}", rand::random::<u64>()), String::new());
        loop {
            let Err(error) = self.session(&client_id, &feed, &mut backlog, &is_up).await;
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

    async fn session(
        &self,
        client_id: &str,
        feed: &Feed,
        backlog: &mut Backlog,
        is_up: &watch::Sender<bool>,
    ) -> anyhow::Result<Infallible> {
        let will = LastWill::new(format!("{}/status", self.prefix), "offline", QoS::AtLeastOnce, true, None);
        let connection = Mutex::new(Connection::open(self, client_id, will).await?);
        let session = Session { connection, prefix: &self.prefix };
        // The present figures get the connection first.
        tokio::select! {
            biased;
            ended = session.publish_present(feed.clone(), is_up) => ended,
            ended = session.publish_intervals(backlog) => ended,
            ended = session.keep_alive() => ended,
        }
    }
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
        mut feed: Feed,
        is_up: &watch::Sender<bool>,
    ) -> anyhow::Result<Infallible> {
        loop {
            let snapshot =
                feed.newest.wait_for(Option::is_some).await?.clone().context("there are no figures")?;
            let (now, fresh) = (now_ms(), &snapshot.fresh);
            self.publish_figures(&snapshot, now).await?;
            let status = if snapshot.is_fresh(now) { "live" } else { "stale" };
            self.deliver("status", true, status.into()).await?;
            if !is_up.send_replace(true) {
                tracing::info!("publishing to the broker");
            }
            let change = [*fresh.start(), *fresh.end()].into_iter().find(|&moment| moment >= now);
            tokio::select! {
                changed = feed.newest.changed() => changed?,
                () = until(change.unwrap_or(u64::MAX)) => {}
            }
        }
    }

    /// These are not acknowledged, since each new connection sends them all again.
    async fn publish_figures(&self, snapshot: &Snapshot, now: u64) -> anyhow::Result<()> {
        let (times, is_fresh) = (&snapshot.times, snapshot.is_fresh(now));
        let mut connection = self.connection.lock().await;
        for figure in &snapshot.figures {
            let topic = format!("{}/{}/{}", self.prefix, figure.level, escaped(&figure.name));
            let stale = (!is_fresh).then(|| figure.stale());
            let payload = serde_json::to_vec(&Timed { times, body: stale.as_ref().unwrap_or(figure) })?;
            // Some brokers take 0 for no expiry.
            let left_s =
                (snapshot.fresh.end().saturating_sub(now_ms()) / 1000).clamp(1, u32::MAX.into()) as u32;
            let properties = PublishProperties {
                message_expiry_interval: is_fresh.then_some(left_s),
                ..Default::default()
            };
            let message = Publish::new(topic, QoS::AtMostOnce, payload, Some(properties));
            connection.queue(Publish { retain: true, ..message }).await?;
        }
        Ok(())
    }

    async fn publish_intervals(&self, backlog: &mut Backlog) -> anyhow::Result<Infallible> {
        loop {
            let snapshot = backlog.next().await?;
            let parts = snapshot.figures.len().div_ceil(PART_FIGURES);
            for (part, figures) in (1..).zip(snapshot.figures.chunks(PART_FIGURES)) {
                let payload = serde_json::to_vec(&Timed {
                    times: &snapshot.times,
                    body: Part { part, parts, figures },
                })?;
                self.deliver("intervals", false, payload).await?;
            }
            backlog.strike(snapshot.times.interval);
        }
    }

    /// Returns once the broker has taken it.
    async fn deliver(&self, topic: &str, is_retained: bool, payload: Vec<u8>) -> anyhow::Result<()> {
        let message = Publish::new(format!("{}/{topic}", self.prefix), QoS::AtLeastOnce, payload, None);
        self.connection.lock().await.deliver(Publish { retain: is_retained, ..message }).await
    }

    async fn keep_alive(&self) -> anyhow::Result<Infallible> {
        loop {
            sleep(PING_PAUSE).await;
            self.connection.lock().await.ping().await?;
        }
    }
}

/// A name as one level of a topic. What would part levels, match others, or make a broker hang up is percent-encoded.
fn escaped(name: &str) -> String {
    let is_noncharacter = |c| matches!(c, '\u{fdd0}'..='\u{fdef}') || u32::from(c) & 0xfffe == 0xfffe;
    let mut level = String::with_capacity(name.len());
    for c in name.chars() {
        if matches!(c, '/' | '+' | '#' | '%') || c.is_control() || is_noncharacter(c) {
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
