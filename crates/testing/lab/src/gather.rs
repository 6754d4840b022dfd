//! Bringing the outcomes of a fleet's parts to one machine, over plain HTTP.
//!
//! A part is one `PUT /outcomes/I` whose body is its `outcomes-I.csv`, with its other figures as JSON in a header.
//! Those of shared links can outgrow a header, so they go ahead in a `PUT /links/I`.
//! There is no authentication: like all of the lab, this is for a network of your own.

use crate::record::{FleetFigures, LinkUsage, OUTCOMES_HEADER, OwnFigures, Percentiles};
use anyhow::{Context, Result, ensure};
use axum::body::Body;
use axum::extract::{Path as Segment, State};
use axum::http::{HeaderMap, StatusCode};
use futures::StreamExt;
use gridsum_client::access::Access;
use gridsum_protocol::Interval;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::TcpListener;
use tokio::sync::watch;

const FIGURES_HEADER: &str = "gridsum-figures";
const LINKS_BYTES_MAX: usize = 32 << 20;
const PART_BYTES_MAX: usize = 16 << 30;

/// Receives parts. Their senders wait until [`Self::complete`] is called, so that gigabytes of outcomes never share
/// the link with the totals that are being timed.
pub struct Gatherer {
    inbox: Arc<Inbox>,
    listener: Option<TcpListener>,
}

struct Inbox {
    folder: PathBuf,
    parts: usize,
    /// Keyed by the part's number modulo `parts`, since 0 and `parts` name the same one.
    received: watch::Sender<BTreeMap<usize, (PathBuf, Option<OwnFigures>)>>,
    links: Mutex<BTreeMap<usize, Vec<LinkUsage>>>,
}

impl Gatherer {
    /// Listens for `parts` parts, and stores them in `folder`.
    pub async fn start(address: SocketAddr, parts: usize, folder: &Path) -> Result<Self> {
        ensure!(parts > 0, "a fleet has at least one part");
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let inbox = Arc::new(Inbox {
            folder: folder.to_owned(),
            parts,
            received: watch::Sender::default(),
            links: Mutex::default(),
        });
        Ok(Self { inbox, listener: Some(listener) })
    }

    /// Takes parts until every one has come, and its sender has been told so.
    pub async fn complete(&mut self) {
        let Some(listener) = self.listener.take() else { return };
        let routes = axum::Router::new().route("/outcomes/{part}", axum::routing::put(receive));
        let routes = routes.route("/links/{part}", axum::routing::put(receive_links));
        let (mut received, parts) = (self.inbox.received.subscribe(), self.inbox.parts);
        let all_received = async move { drop(received.wait_for(|received| received.len() == parts).await) };
        let serve = axum::serve(listener, routes.with_state(self.inbox.clone()));
        let _ = serve.with_graceful_shutdown(all_received).await;
    }

    /// The parts that have not come, counted from 1.
    pub fn missing(&self) -> Vec<usize> {
        let received = self.inbox.received.borrow();
        (1..=self.inbox.parts).filter(|part| !received.contains_key(&(part % self.inbox.parts))).collect()
    }

    /// The last interval that any part has an outcome for.
    pub fn last_interval(&self) -> Result<Option<Interval>> {
        let mut last = None;
        for (path, _) in self.inbox.received.borrow().values() {
            for row in csv::Reader::from_path(path)?.deserialize::<Timing>() {
                last = last.max(Some(row.with_context(|| path.display().to_string())?.interval));
            }
        }
        Ok(last)
    }

    /// The figures of the parts received, taken together.
    pub fn figures(&self) -> Result<FleetFigures> {
        let (mut readings, mut waits) = (0, Vec::new());
        let mut own = Some(OwnFigures::default());
        for (path, figures) in self.inbox.received.borrow().values() {
            own = own.zip(figures.clone()).map(|(sum, figures)| sum + figures);
            for row in csv::Reader::from_path(path)?.deserialize::<Timing>() {
                let row = row.with_context(|| path.display().to_string())?;
                readings += 1;
                waits.extend(
                    row.outcome_ms
                        .filter(|_| row.outcome == "saved")
                        .map(|ms| ms.saturating_sub(row.sent_ms)),
                );
            }
        }
        Ok(FleetFigures { readings, saved: waits.len(), ack_ms: Percentiles::of(waits), own })
    }
}

#[derive(serde::Deserialize)]
struct Timing {
    interval: Interval,
    sent_ms: i64,
    outcome: String,
    outcome_ms: Option<i64>,
}

async fn receive(
    State(inbox): State<Arc<Inbox>>,
    Segment(part): Segment<usize>,
    headers: HeaderMap,
    body: Body,
) -> (StatusCode, String) {
    let figures = headers.get(FIGURES_HEADER).and_then(|json| serde_json::from_slice(json.as_bytes()).ok());
    match inbox.store(part, figures, body).await {
        Ok(()) => (StatusCode::OK, String::new()),
        Err(error) => (StatusCode::BAD_REQUEST, format!("{error:#}")),
    }
}

async fn receive_links(
    State(inbox): State<Arc<Inbox>>,
    Segment(part): Segment<usize>,
    body: Body,
) -> (StatusCode, String) {
    let json = axum::body::to_bytes(body, LINKS_BYTES_MAX).await.unwrap_or_default();
    match serde_json::from_slice(&json) {
        Ok(links) if part <= inbox.parts => {
            inbox.links.lock().insert(part, links);
            (StatusCode::OK, String::new())
        }
        _ => (StatusCode::BAD_REQUEST, format!("these are not the links of one of {} parts", inbox.parts)),
    }
}

impl Inbox {
    async fn store(&self, part: usize, mut figures: Option<OwnFigures>, body: Body) -> Result<()> {
        ensure!(part <= self.parts, "there is no part {part} of {}", self.parts);
        let mut draft = tempfile::NamedTempFile::new_in(&self.folder)?;
        let (mut chunks, mut bytes, mut head) = (body.into_data_stream(), 0, Vec::<u8>::new());
        while let Some(chunk) = chunks.next().await.transpose()? {
            bytes += chunk.len();
            ensure!(bytes <= PART_BYTES_MAX, "the part is too large");
            head.extend(chunk.iter().take(OUTCOMES_HEADER.len() - head.len()));
            draft.write_all(&chunk)?;
        }
        ensure!(head == OUTCOMES_HEADER.as_bytes(), "this is not a table of outcomes");
        let path = self.folder.join(format!("outcomes-{part}.csv"));
        draft.persist(&path)?;
        if let Some((figures, links)) = figures.as_mut().zip(self.links.lock().get(&part)) {
            figures.links.clone_from(links);
        }
        self.received.send_modify(|received| _ = received.insert(part % self.parts, (path, figures)));
        Ok(())
    }
}

/// Sends a part's outcomes to the gatherer at `url`, and keeps trying for as long as `patience`.
pub async fn upload(
    url: &str,
    part: usize,
    file: &Path,
    figures: &OwnFigures,
    patience: Duration,
) -> Result<()> {
    let (http, body) =
        (Access::default().client()?.build()?, bytes::Bytes::from(tokio::fs::read(file).await?));
    let [links_url, url] =
        ["links", "outcomes"].map(|it| format!("{}/{it}/{part}", url.trim_end_matches('/')));
    let links = serde_json::to_string(&figures.links)?;
    let rest = serde_json::to_string(&OwnFigures { links: Vec::new(), ..figures.clone() })?;
    let deadline = Instant::now() + patience;
    loop {
        let sending = async {
            if !figures.links.is_empty() {
                let response = http.put(&links_url).body(links.clone()).timeout(patience).send().await?;
                if !response.status().is_success() {
                    return Ok(response);
                }
            }
            http.put(&url).header(FIGURES_HEADER, &rest).body(body.clone()).timeout(patience).send().await
        };
        match sending.await {
            Ok(response) if response.status().is_success() => return Ok(()),
            Ok(response) => anyhow::bail!("{url} refused the outcomes: {}", response.text().await?),
            Err(error) if Instant::now() > deadline => {
                return Err(error).context("cannot upload the outcomes");
            }
            Err(_) => tokio::time::sleep(Duration::from_millis(rand::random_range(200..1000))).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_part_with_34_000_links_is_gathered() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let mut gatherer = Gatherer::start("127.0.0.1:0".parse()?, 1, folder.path()).await?;
        let url = format!("http://{}", gatherer.listener.as_ref().context("it listens")?.local_addr()?);
        let file = folder.path().join("part");
        std::fs::write(&file, OUTCOMES_HEADER)?;
        let figures = OwnFigures { links: vec![LinkUsage::default(); 34_000], ..OwnFigures::default() };
        let gathered = futures::FutureExt::map(gatherer.complete(), Ok);
        tokio::try_join!(upload(&url, 1, &file, &figures, Duration::from_secs(60)), gathered)?;
        assert_eq!(gatherer.figures()?.own.map(|own| own.links.len()), Some(34_000));
        Ok(())
    }
}
