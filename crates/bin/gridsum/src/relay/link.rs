//! An operator's end. It takes nothing on trust, and bounds what the relay can make it hold.

use crate::relay::{CARDS, FILE_BYTES_MAX};
use anyhow::{Context, ensure};
use gridsum_ceremony::{Card, Exchange, Plan, Round, decode, encode};
use gridsum_client::access::Access;
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::slice_roster::{self, ScanError};
use reqwest::{Client, RequestBuilder, Response, StatusCode};
use std::io::{BufReader, Seek, Write};
use std::path::Path;
use std::time::Duration;

/// 58 million meters. A larger deployment enrols the rest later, or passes files.
const ROSTER_BYTES_MAX: usize = u32::MAX as usize;
/// All earlier committee files together: 13,000 epochs of seven operators.
const EARLIER_BYTES_MAX: usize = 64 << 20;
const EXCUSE_CHARS_MAX: usize = 300;
/// A connection that is silent for this long is given up, so that the request can be made again.
const SILENCE_MAX: Duration = Duration::from_secs(30);

/// A connection to a relay. Every call is one attempt, and can be repeated.
pub struct Link {
    client: Client,
    url: String,
}

impl Link {
    /// `url` ends with the invitation.
    pub fn new(url: &str, access: &Access) -> anyhow::Result<Self> {
        let client = access.client()?.read_timeout(SILENCE_MAX).build()?;
        Ok(Self { client, url: url.trim_end_matches('/').into() })
    }

    /// Takes a seat.
    pub async fn send_card(&self, card: &Card) -> anyhow::Result<()> {
        self.post(CARDS, encode(card)?).await
    }

    /// The plan, if there is one yet. Nothing in it has been checked.
    pub async fn plan(&self) -> anyhow::Result<Option<Plan>> {
        let bytes = self.get(Exchange::PLAN, FILE_BYTES_MAX).await?;
        Ok(bytes
            .map(|bytes| decode(&bytes).map_err(|_| RelayError::Wrong(Exchange::PLAN.into())))
            .transpose()?)
    }

    /// The first roster and the earlier committees, all of which the plan names by their digests.
    ///
    /// The roster lies in a nameless file in `folder` until its digest holds, so a false one takes no memory.
    pub async fn annexes(&self, plan: &Plan, folder: &Path) -> anyhow::Result<(Roster, Vec<Committee>)> {
        let (mut earlier, mut expected, mut room) = (Vec::new(), plan.previous, EARLIER_BYTES_MAX);
        for file in (0..plan.epoch).rev().map(Exchange::earlier_file) {
            let bytes = self.get(&file, FILE_BYTES_MAX.min(room)).await?.unwrap_or_default();
            let committee = Committee::from_toml(&String::from_utf8_lossy(&bytes)).ok();
            let committee =
                committee.filter(|c| c.fingerprint() == expected).ok_or(RelayError::Wrong(file))?;
            (expected, room) = (committee.terms().previous, room - bytes.len());
            earlier.push(committee);
        }
        earlier.reverse();
        let no_room = || format!("cannot keep the roster in {}", folder.display());
        let mut file = tempfile::tempfile_in(folder).with_context(no_room)?;
        if let Some(response) = self.open(Exchange::ROSTER).await? {
            copy(response, Exchange::ROSTER, ROSTER_BYTES_MAX, |piece| {
                file.write_all(piece).with_context(no_room)
            })
            .await?;
        }
        let from_the_start = || (&file).rewind().map(|()| BufReader::new(&file));
        let read = || {
            slice_roster::check_file(from_the_start()?, plan.first_roster)?;
            slice_roster::read_whole(from_the_start()?)
        };
        match read() {
            Ok(roster) => Ok((roster, earlier)),
            Err(ScanError::Io(error)) => Err(error).with_context(no_room),
            Err(_) => Err(RelayError::Wrong(Exchange::ROSTER.into()).into()),
        }
    }

    /// Sends an operator's file for a round, from its own copy of the exchange folder.
    pub async fn send(&self, exchange: &Exchange, round: Round, author: Operator) -> anyhow::Result<()> {
        let file = round.file(author);
        let path = exchange.0.join(&file);
        self.post(&file, std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?)
            .await
    }

    /// Adds to that copy what it lacks of a round, as far as the relay has it. A file that is there is never replaced.
    pub async fn gather(&self, exchange: &Exchange, plan: &Plan, round: Round) -> anyhow::Result<()> {
        for author in exchange.missing(plan, round) {
            if let Some(bytes) = self.get(&round.file(author), FILE_BYTES_MAX).await? {
                exchange.admit(plan, round, author, &bytes)?;
            }
        }
        Ok(exchange.complete(plan, round)?)
    }

    async fn get(&self, file: &str, bytes_max: usize) -> anyhow::Result<Option<Vec<u8>>> {
        let Some(response) = self.open(file).await? else { return Ok(None) };
        read(response, file, bytes_max).await.map(Some)
    }

    async fn open(&self, file: &str) -> anyhow::Result<Option<Response>> {
        let response = send(self.client.get(format!("{}/{file}", self.url))).await?;
        match response.status() {
            StatusCode::OK => Ok(Some(response)),
            StatusCode::NOT_FOUND => Ok(None),
            _ => Err(refusal(response).await.into()),
        }
    }

    async fn post(&self, file: &str, bytes: Vec<u8>) -> anyhow::Result<()> {
        let response = send(self.client.post(format!("{}/{file}", self.url)).body(bytes)).await?;
        if response.status().is_success() { Ok(()) } else { Err(refusal(response).await.into()) }
    }
}

/// What a relay did wrong. None of it shows the relay's own bytes unescaped.
#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    /// Worth trying again.
    #[error("the relay does not answer: {0}")]
    Unreachable(String),
    /// With the reason that it gave.
    #[error("the relay says {0:?}")]
    Refused(String),
    /// More than an honest one would send.
    #[error("the relay sent over {1} bytes for {0}")]
    Flood(String, usize),
    /// Unreadable, or not the file that the plan names.
    #[error("the relay sent a wrong {0}; unless it runs another version of gridsum, it is not to be trusted")]
    Wrong(String),
}

impl From<reqwest::Error> for RelayError {
    fn from(error: reqwest::Error) -> Self {
        Self::Unreachable(anyhow::Error::from(error).root_cause().to_string().escape_debug().to_string())
    }
}

async fn send(request: RequestBuilder) -> Result<Response, RelayError> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_server_error()
        || [StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_MANY_REQUESTS].contains(&status)
    {
        return Err(RelayError::Unreachable(status.to_string()));
    }
    Ok(response)
}

async fn read(response: Response, file: &str, bytes_max: usize) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    copy(response, file, bytes_max, |piece| Ok(bytes.write_all(piece)?)).await.map(|()| bytes)
}

async fn copy(
    mut response: Response,
    file: &str,
    bytes_max: usize,
    mut take: impl FnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (flood, mut room) = (|| RelayError::Flood(file.into(), bytes_max), bytes_max);
    ensure!(response.content_length() <= Some(bytes_max as u64), flood());
    while let Some(piece) = response.chunk().await.map_err(RelayError::from)? {
        room = room.checked_sub(piece.len()).ok_or_else(flood)?;
        take(&piece)?;
    }
    Ok(())
}

async fn refusal(response: Response) -> RelayError {
    let status = response.status().to_string();
    let body = read(response, "an error", FILE_BYTES_MAX).await.unwrap_or_default();
    let problem: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
    RelayError::Refused(
        problem["detail"].as_str().unwrap_or(&status).chars().take(EXCUSE_CHARS_MAX).collect(),
    )
}
