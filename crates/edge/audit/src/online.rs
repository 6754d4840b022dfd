//! Feeds an audit from the operators, going round any that is down or lies.

use crate::{Audit, Published, bundle};
use futures::future::{join_all, try_join_all, try_join3};
use gridsum_client::reader::{Failure, Incomplete, ReadError, Reader, Unanswered, WorkerSource};
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::history::History;
use gridsum_protocol::report::Stub;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Interval, Slice};
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Write};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::timeout;

/// Stubs that are checked together while the next run downloads: about 5 MB.
const RUN_STUBS: usize = 32_768;
/// How long a run may take while its source is on trial.
const RUN_PATIENCE: Duration = Duration::from_secs(3);
/// Every worker is asked for evidence, and one that hangs must not hold up the audit for long.
const EVIDENCE_PATIENCE: Duration = Duration::from_secs(3);

/// An audit that has been given all that the operators have.
#[derive(Debug)]
pub struct Fetched {
    /// Ready for receipts, and to conclude.
    pub audit: Audit,
    /// Workers that failed or lied on the way. That is no flaw in the totals.
    pub complaints: Vec<ReadError>,
}

/// Why an audit could not be carried out.
#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    /// Nobody serves a piece.
    #[error("cannot fetch the {0}")]
    Unanswered(&'static str, #[source] Unanswered),
    /// The history is not known to be whole, so it cannot be held against the totals.
    #[error("the totals name a roster that does not follow from the amendments that could be had")]
    History(#[from] Incomplete),
    /// The bundle's file.
    #[error("cannot write the bundle")]
    Bundle(#[from] io::Error),
}

/// Fetches and checks everything under a verified publication, and writes it to `bundle` if there is one.
///
/// This blocks, and needs a runtime with threads of its own. From async code, call it in `spawn_blocking`.
pub fn audit(
    runtime: &Handle,
    reader: &Reader,
    publication: &Publication,
    bundle: Option<&mut dyn Write>,
) -> Result<Fetched, FetchError> {
    let reader = &reader.at(publication.interval());
    let slices = 0..reader.committee().slices();
    let sources = slices.clone().flat_map(|slice| reader.sources(slice));
    let accusers: Vec<_> =
        sources.map(|source| runtime.spawn(evidence(source, publication.interval()))).collect();

    let (published, history, first_roster) = runtime.block_on(published(reader, publication))?;
    let writer = |output| bundle::Writer::new(output, &history, &first_roster, &published);
    let bundle = bundle.map(writer).transpose()?;
    drop(first_roster);
    let mut audit = Audit::new(reader.committee(), published);
    audit.add_history(&history);
    drop(history);
    let mut download = Download { runtime, publication, bundle, audit, complaints: Vec::new() };
    for slice in slices {
        download.stubs(reader, slice)?;
    }
    download.finish(runtime.block_on(join_all(accusers)).into_iter().flatten())
}

/// The roster is made from the history, and not fetched: who is enrolled must not rest on the signers' word.
async fn published(
    reader: &Reader,
    publication: &Publication,
) -> Result<(Published, History, Roster), FetchError> {
    let unanswered = |what| move |error| FetchError::Unanswered(what, error);
    let history = async {
        let mut history =
            History::new(reader.first_committee().await.map_err(unanswered("first committee file"))?);
        reader.grow(&mut history).await;
        Ok(history)
    };
    let first = async { reader.first_roster().await.map_err(unanswered("first roster")) };
    let list = async |slice| reader.list(publication, slice).await.map_err(unanswered("list"));
    let lists = try_join_all((0..reader.committee().slices()).map(list));
    let (mut history, first, lists) = try_join3(history, first, lists).await?;
    let mut roster = history.roster_at(first.clone(), publication.interval());
    if roster.digest() != publication.signed.summary.roster {
        history = reader.complete(history).await?;
        roster = history.roster_at(first.clone(), publication.interval());
    }
    Ok((Published { publication: publication.clone(), roster, lists }, history, first))
}

async fn evidence(
    source: WorkerSource,
    interval: Interval,
) -> (WorkerSource, Result<Vec<Evidence>, ReadError>) {
    let late = || source.error(Failure::Unreachable("timed out".into()));
    let evidence =
        timeout(EVIDENCE_PATIENCE, source.evidence(Some(interval))).await.unwrap_or_else(|_| Err(late()));
    (source, evidence)
}

struct Download<'a, W> {
    runtime: &'a Handle,
    publication: &'a Publication,
    bundle: Option<bundle::Writer<W>>,
    audit: Audit,
    complaints: Vec<ReadError>,
}

impl<W: Write> Download<'_, W> {
    /// Asks one operator after another until every report on the slice's list has been seen.
    ///
    /// A liar could drip its answer for an hour. So each is first given a trial, and only if nobody is fast, as
    /// on a slow link, are the slow ones given all the time that they need.
    fn stubs(&mut self, reader: &Reader, slice: Slice) -> Result<(), FetchError> {
        let mut turns: VecDeque<_> = reader.sources(slice).map(|source| (source, RUN_PATIENCE)).collect();
        let mut errors = Vec::new();
        while self.audit.lacks_stubs(slice)
            && let Some((source, patience)) = turns.pop_front()
        {
            match self.stubs_from(&source, slice, patience)? {
                Ending::Served => {}
                Ending::Slow => turns.push_back((source, Duration::MAX)),
                Ending::Failed(error) => errors.push(error),
            }
        }
        // An honest worker serves all or nothing. Unless more than `f` served too few, it may be the liars' doing.
        let short = errors.iter().filter(|error| matches!(error.failure, Failure::Wrong(_))).count();
        let witnesses = reader.committee().threshold().witnesses().min(errors.len());
        if self.audit.lacks_stubs(slice) && short < witnesses {
            return Err(FetchError::Unanswered("reports", Unanswered(errors)));
        }
        self.complaints.extend(errors);
        Ok(())
    }

    fn stubs_from(&mut self, source: &WorkerSource, slice: Slice, patience: Duration) -> io::Result<Ending> {
        let (sender, mut runs) = mpsc::channel(1);
        let download = self.runtime.spawn(send_runs(source.clone(), self.publication.clone(), sender));
        loop {
            let Ok(run) = self.runtime.block_on(async { timeout(patience, runs.recv()).await }) else {
                download.abort();
                return Ok(Ending::Slow);
            };
            let Some(run) = run else { break };
            let taken = self.audit.add_stubs(&run);
            self.bundle.as_mut().map_or(Ok(()), |bundle| bundle.add_stubs(&taken))?;
        }
        Ok(match self.runtime.block_on(download)? {
            Err(error) => Ending::Failed(error),
            Ok(()) if !self.audit.lacks_stubs(slice) => Ending::Served,
            Ok(()) => Ending::Failed(
                source.error(Failure::Wrong("it left out or changed some listed reports".into())),
            ),
        })
    }

    fn finish(
        mut self,
        served: impl Iterator<Item = (WorkerSource, Result<Vec<Evidence>, ReadError>)>,
    ) -> Result<Fetched, FetchError> {
        let mut proofs = BTreeMap::new();
        for (source, evidence) in served {
            let evidence = evidence.map_err(|error| self.complaints.push(error)).unwrap_or_default();
            for evidence in evidence.into_iter().filter(|e| e.interval() == self.publication.interval()) {
                let offence = (evidence.accused(), evidence.kind());
                if proofs.contains_key(&offence) {
                    continue;
                }
                if !self.audit.upholds(&evidence) {
                    self.complaints
                        .push(source.error(Failure::Wrong(format!("it accuses {} falsely", offence.0))));
                    break;
                }
                self.audit.add_evidence(&evidence);
                proofs.insert(offence, evidence);
            }
        }
        if let Some(bundle) = self.bundle {
            bundle.finish(&proofs.into_values().collect::<Vec<_>>())?;
        }
        self.complaints.sort_by_key(|error| (error.operator, error.slice));
        self.complaints.dedup();
        Ok(Fetched { audit: self.audit, complaints: self.complaints })
    }
}

/// How one operator's turn at serving stubs ended.
enum Ending {
    Served,
    Slow,
    Failed(ReadError),
}

async fn send_runs(
    source: WorkerSource,
    publication: Publication,
    runs: mpsc::Sender<Vec<Stub>>,
) -> Result<(), ReadError> {
    let mut stubs = source.stubs(&publication).await?;
    let mut run = Vec::new();
    while let Some(more) = stubs.next().await? {
        run.extend(more);
        if run.len() >= RUN_STUBS && runs.send(std::mem::take(&mut run)).await.is_err() {
            return Ok(());
        }
    }
    // Nobody listens only if the audit has already failed.
    let _ = runs.send(run).await;
    Ok(())
}
