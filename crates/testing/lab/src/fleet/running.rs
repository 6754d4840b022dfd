//! A fleet at work: sending each report on time, and noting what becomes of it.

use super::datagrams::{Datagrams, Network, Tally};
use super::fates::Fates;
use super::hacked::{Hacked, Raid};
use super::{Fleet, uploads};
use crate::record::{FleetFigures, Outcome, OwnFigures, Percentiles, Usage};
use anyhow::{Result, ensure};
use gridsum_client::Uploader;
use gridsum_client::uploader::Batching;
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Committee;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// How long the end waits for answers to senders that do not retry.
const PARTING: Duration = Duration::from_secs(2);

/// How a fleet's reports travel.
#[derive(Clone, Debug)]
pub enum Route {
    /// Many in each upload, over a few connections.
    Batched(Batching),
    /// Each meter sends its own: to one of the network's gateways if it has any, and otherwise to every operator.
    Datagrams(Network),
    /// Batched, but for the meters on shared links. Those send datagrams to the network's gateways, which batch them.
    Mixed(Batching, Network),
}

impl Route {
    fn name(&self) -> &'static str {
        match self {
            Self::Batched(_) | Self::Mixed(..) => "batched",
            Self::Datagrams(network) if !network.gateways.is_empty() => "gateways",
            Self::Datagrams(network) if network.relayed => "relayed",
            Self::Datagrams(_) => "direct",
        }
    }
}

impl Default for Route {
    fn default() -> Self {
        Self::Batched(Batching::default())
    }
}

/// A fleet that has been launched. Dropping it stops the sends.
pub struct RunningFleet {
    fates: Arc<Fates>,
    path: &'static str,
    uploader: Option<Uploader>,
    datagrams: Option<Datagrams>,
    raid: Option<Raid>,
    /// Empty until it is stopped.
    tally: Tally,
}

impl RunningFleet {
    /// Starts the fleet's timetable.
    pub fn launch(fleet: Fleet, committee: Arc<Committee>, route: Route) -> Result<Self> {
        ensure!(
            committee.keyset() == fleet.keyset,
            "the committee has other keys than this fleet; give both the same --seed and --operators"
        );
        let fates = Arc::new(Fates::new(fleet, committee));
        let (Fleet { sends, readings, links, .. }, path) = (&fates.fleet, route.name());
        let mut running_fleet = Self {
            fates: fates.clone(),
            path,
            uploader: None,
            datagrams: None,
            raid: None,
            tally: Tally::default(),
        };
        match route {
            Route::Batched(batching) => {
                running_fleet.uploader = Some(uploads::launch(&fates, sends.clone(), batching)?)
            }
            Route::Datagrams(network) => {
                running_fleet.datagrams = Some(Datagrams::launch(&fates, sends, &network)?)
            }
            Route::Mixed(batching, network) => {
                let (linked, rest): (Vec<_>, _) =
                    sends.iter().partition(|send| links.of(readings[send.reading].meter).is_some());
                running_fleet.datagrams = Some(Datagrams::launch(&fates, &linked, &network)?);
                running_fleet.uploader = Some(uploads::launch(&fates, rest, batching)?);
            }
        }
        Ok(running_fleet)
    }

    /// Has hacked meters play beside the fleet, until it is stopped.
    pub fn add_hacked(&mut self, hacked: Hacked, network: &Network) -> Result<()> {
        self.raid = Some(hacked.launch(&self.fates.committee, network, &self.fates.fleet.links)?);
        Ok(())
    }

    /// How many readings are saved so far.
    pub fn saved(&self) -> usize {
        self.fates.saved.load(Relaxed)
    }

    /// Waits until all is sent, and every living meter has its final answer.
    pub async fn finished(&self) {
        let drained = async |count: &AtomicUsize| {
            while count.load(Relaxed) > 0 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        drained(&self.fates.unfinished).await;
        let _ = tokio::time::timeout(PARTING, drained(&self.fates.unheard)).await;
    }

    /// Waits until slow operators have had their uploads too, which a process that exits would cut off.
    pub async fn idle(&self) {
        if let Some(uploader) = &self.uploader {
            uploader.idle().await;
        }
    }

    /// Ends the sends, verifies the answers that have come, and counts the datagrams.
    pub fn stop(&mut self) -> Result<()> {
        self.fates.stopped.store(true, Relaxed);
        if let Some(raid) = self.raid.take() {
            let Tally { figures, operators } = raid.stop()?;
            self.tally.operators = operators;
            self.tally.figures.hacked_datagrams = figures.datagrams.sent;
        }
        if let Some(datagrams) = self.datagrams.take() {
            self.tally = datagrams.join()? + std::mem::take(&mut self.tally);
        }
        Ok(())
    }

    /// What has become of each reading that was sent.
    pub fn outcomes(&self) -> impl Iterator<Item = Outcome> {
        self.fates.outcomes()
    }

    /// The datagrams that an operator got from this fleet and sent to it, which its kernel does not count.
    pub fn datagrams_at(&self, operator: Operator) -> Usage {
        self.tally.operators.get(operator.index()).copied().unwrap_or_default()
    }

    /// The fleet's figures so far.
    pub fn figures(&self) -> FleetFigures {
        let uploads = self.uploader.as_ref().map(Uploader::traffic).unwrap_or_default();
        let waits: Vec<_> = self.outcomes().filter_map(|outcome| outcome.ack_ms()).collect();
        let rest = OwnFigures {
            send_lag_ms_max: self.fates.lag_ms_max.load(Relaxed),
            contradictions: self.fates.contradictions.load(Relaxed),
            meter_bytes_out: uploads.sent,
            meter_bytes_in: uploads.received,
            path: self.path.into(),
            links: self.fates.fleet.links.usage(),
            ..OwnFigures::default()
        };
        FleetFigures {
            readings: self.outcomes().count(),
            saved: waits.len(),
            ack_ms: Percentiles::of(waits),
            own: Some(self.tally.figures.clone() + rest),
        }
    }
}

impl Drop for RunningFleet {
    fn drop(&mut self) {
        self.fates.stopped.store(true, Relaxed);
    }
}
