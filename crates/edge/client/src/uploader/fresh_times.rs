//! Has the operators sign the time with meters' nonces. Those that come within a moment share one request to each.

use super::{Uploader, UploaderState};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_protocol::datagram::PIECE_BYTES_MAX;
use gridsum_protocol::signed_time::{FreshTimes, Nonces, SignedTime};
use gridsum_protocol::{Hash, Operator, wire};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const GATHER: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(5);
/// Times that lie so close together are not worth improving on.
const SPREAD_MS: u64 = 2000;

/// The path among so many fits the datagram of a small modem.
const FEW_NONCES_MAX: usize = 64;
/// So many requests may wait whose answers must be short. They share their signatures with fewer others.
const SHORT_MAX: usize = 4 * FEW_NONCES_MAX;

/// So many of the others may, in trees of [`FreshTimes::GATEWAY_NONCES_MAX`]. A tree costs only one request to each operator,
/// and to fill half of these all the time takes more than a link of 1 Gbit/s carries.
const LONG_MAX: usize = 16 * FreshTimes::GATEWAY_NONCES_MAX;

type Waiting = (Hash, Box<dyn FnOnce(FreshTimes) + Send>);

/// The nonces that wait for the next requests, each with what takes its answer.
#[derive(Default)]
pub(super) struct Gathered {
    short: Vec<Waiting>,
    long: Vec<Waiting>,
}

impl Uploader {
    /// Gives `reply` the answer to a nonce, which has fewer than `f + 1` times if no more came. It may take `room` bytes.
    ///
    /// If that is too little, or too many nonces wait already, `reply` is dropped. Half of the places are kept for requests
    /// that were padded in full, so that a flood costs its sender as much as one of parcels.
    pub fn fresh_times(&self, nonce: Hash, room: usize, reply: impl FnOnce(FreshTimes) + Send + 'static) {
        let fits = |nonces| room >= FreshTimes::bytes_max(nonces, self.committee().threshold().witnesses());
        let Gathered { short, long } = &mut *self.0.nonces.lock();
        let is_first = short.is_empty() && long.is_empty();
        let (waiting, places) = match FreshTimes::GATEWAY_NONCES_MAX {
            _ if room >= PIECE_BYTES_MAX => (long, LONG_MAX),
            most if fits(most) => (long, LONG_MAX / 2),
            _ if fits(FEW_NONCES_MAX) => (short, SHORT_MAX),
            _ => return,
        };
        if waiting.len() < places {
            waiting.push((nonce, Box::new(reply)));
        }
        if is_first {
            self.0.runtime.spawn(self.0.clone().gather_nonces());
        }
    }
}

impl UploaderState {
    async fn gather_nonces(self: Arc<Self>) {
        sleep(GATHER).await;
        let Gathered { short, long } = std::mem::take(&mut *self.nonces.lock());
        for (mut waiting, most) in [(short, FEW_NONCES_MAX), (long, FreshTimes::GATEWAY_NONCES_MAX)] {
            while !waiting.is_empty() {
                let group = waiting.split_off(waiting.len().saturating_sub(most));
                self.runtime.spawn(self.clone().answer_nonces(group));
            }
        }
    }

    async fn answer_nonces(self: Arc<Self>, gathered: Vec<Waiting>) {
        let (nonces, threshold) =
            (Nonces::new(gathered.iter().map(|(nonce, _)| nonce)), self.committee.threshold());
        let mut answers = FuturesUnordered::from_iter(
            threshold.operators().map(|it| self.ask_fresh_time(it, nonces.root())),
        );
        let mut times = Vec::new();
        while let Some(answer) = answers.next().await {
            times.extend(answer);
            if closest(&mut times, threshold.witnesses()).is_some_and(|it| spread_ms(it) <= SPREAD_MS) {
                break;
            }
        }
        let times = closest(&mut times, threshold.witnesses()).map(<[_]>::to_vec).unwrap_or(times);
        gathered.into_iter().zip(nonces.answers(times)).for_each(|((_, reply), answer)| reply(answer));
    }

    async fn ask_fresh_time(&self, operator: Operator, root: Hash) -> Option<SignedTime> {
        let link = self.routes[operator.index()].clocks.first()?.as_ref().ok()?;
        let answer =
            timeout(PATIENCE, link.fetch(wire::encode_versioned(&root).into(), 1 + SignedTime::BYTES));
        let signed: SignedTime = wire::decode_versioned(&answer.await.ok()?.ok()?).ok()?;
        // A liar that passed on another's would make one operator count as two.
        (signed.verify_with(&self.committee, Some(&root)) == Some(operator)).then_some(signed)
    }
}

/// A meter takes the earliest of `f + 1` times for its floor and the latest for its ceiling. One of them is honest, so liars
/// loosen neither by more than their spread.
fn closest(times: &mut [SignedTime], count: usize) -> Option<&[SignedTime]> {
    times.sort_by_key(|it| it.time_ms);
    times.windows(count).min_by_key(|it| spread_ms(it))
}

fn spread_ms(sorted: &[SignedTime]) -> u64 {
    sorted.last().zip(sorted.first()).map_or(0, |(last, first)| last.time_ms - first.time_ms)
}
