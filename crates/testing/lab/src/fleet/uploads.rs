//! Meters whose reports share uploads, as if a gateway sat beside them all.

use super::fates::Fates;
use super::plan::{Manner, Send};
use crate::clock::Ms;
use anyhow::Result;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use gridsum_client::uploader::{Batching, PendingDelivery};
use gridsum_client::{SendOptions, Uploader, UploaderConfig, now_ms};
use gridsum_protocol::UnixMs;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::runtime::Handle;

/// Sends that are due together are started in waves of at most this many, with one look at the clock.
const WAVE_SENDS: usize = 512;

/// Plays these sends through the uploader that it returns.
pub(super) fn launch(fates: &Arc<Fates>, sends: Vec<Send>, batching: Batching) -> Result<Uploader> {
    let config = UploaderConfig { batching, ..UploaderConfig::default() };
    let uploader = Uploader::new(fates.committee.clone(), config)?;
    let dispatcher =
        Dispatcher { fates: fates.clone(), uploader: uploader.clone(), runtime: Handle::current() };
    // A thread of its own, because the timers of a busy runtime would be late.
    std::thread::Builder::new().name("dispatch".into()).spawn(move || dispatcher.run(&sends))?;
    Ok(uploader)
}

struct Dispatcher {
    fates: Arc<Fates>,
    uploader: Uploader,
    runtime: Handle,
}

impl Dispatcher {
    fn run(&self, mut rest: &[Send]) {
        super::be_punctual();
        while rest.first().is_some_and(|next| self.wait_until(next.at_ms)) {
            let now = now_ms();
            let is_due = |send: &&Send| send.at_ms <= self.fates.clock.at(now);
            let wave;
            (wave, rest) = rest.split_at(rest.iter().take(WAVE_SENDS).take_while(is_due).count());
            let started: Vec<_> = wave.iter().map(|&send| (send, self.start(send, now))).collect();
            // Spawning from outside the runtime wakes a thread each time, so that is done once for the wave.
            self.runtime.spawn(await_answers(self.fates.clone(), started));
        }
    }

    /// Returns false if the running fleet was stopped first.
    fn wait_until(&self, time: Ms) -> bool {
        while !self.fates.stopped.load(Relaxed) {
            match self.fates.clock.until(time) {
                Duration::ZERO => return true,
                left => std::thread::sleep(left.min(Duration::from_millis(100))),
            }
        }
        false
    }

    fn start(&self, send: Send, now: UnixMs) -> PendingDelivery {
        let options = match send.manner {
            Manner::Persistent => SendOptions::default(),
            Manner::Once(operators) | Manner::Dying(operators) => SendOptions::once_to(operators),
        };
        let parcel = self.fates.fleet.reports[send.reading].parcel.clone();
        self.uploader.deliver(parcel, options.first_sent(self.fates.begin(send, now)))
    }
}

async fn await_answers(fates: Arc<Fates>, started: Vec<(Send, PendingDelivery)>) {
    let answer = |(send, delivery): (Send, PendingDelivery)| delivery.map(move |delivery| (send, delivery));
    let mut meters: FuturesUnordered<_> = started.into_iter().map(answer).collect();
    while let Some((send, delivery)) = meters.next().await {
        fates.end(send, delivery.votes, delivery.finished_ms);
    }
}
