//! Fetches the operators' signed times by datagram, as a meter does, so that the office can pass them on.
//!
//! However many meters ask, an operator is asked once a second at most, and not at all while none does.

use crate::reader::Reader;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_connect::port::UdpPort;
use gridsum_connect::url::split;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{HOLD_MS, Request, Response};
use gridsum_protocol::signed_time::SignedTime;
use gridsum_protocol::{Operator, Slice, coap};
use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

const PAUSE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);
/// Older times are not passed on. A meter would take them for a sign that its clock is ahead.
const AGE_MAX: Duration = Duration::from_secs(5);

/// Passes on the operators' signed times.
#[derive(Clone)]
pub struct TimeRelay {
    wanted: Arc<Notify>,
    fetched: watch::Receiver<(Instant, Vec<SignedTime>)>,
}

impl TimeRelay {
    /// Starts a task that asks the committee in charge, for as long as the relay or a clone of it lives.
    pub fn start(mut reader: Reader) -> Self {
        let (wanted, (publisher, fetched)) =
            (Arc::new(Notify::new()), watch::channel((Instant::now(), Vec::new())));
        let relay = Self { wanted: wanted.clone(), fetched };
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    () = wanted.notified() => {}
                    () = publisher.closed() => return,
                }
                let (mut times, threshold) =
                    (fetch(reader.committee()).await, reader.committee().threshold());
                let may_have_handed_over = times.len() < threshold.quorum();
                times.sort_by_key(|it| Reverse(it.time_ms));
                times.truncate(threshold.witnesses());
                publisher.send_replace((Instant::now(), times));
                if may_have_handed_over {
                    reader = reader.follow().await;
                }
                sleep(PAUSE).await;
            }
        });
        relay
    }

    /// The latest `f + 1` of different operators, or all if there are fewer. It waits a moment for new ones.
    pub async fn times(&self) -> Vec<SignedTime> {
        let mut fetched = self.fetched.clone();
        if fetched.borrow_and_update().0.elapsed() >= PAUSE || fetched.borrow().1.is_empty() {
            self.wanted.notify_one();
            let _ = timeout(Duration::from_millis(HOLD_MS), fetched.changed()).await;
        }
        let (when, times) = &*fetched.borrow();
        if when.elapsed() <= AGE_MAX { times.clone() } else { Vec::new() }
    }
}

/// The first quorum's times. `f + 1` of those are honest.
async fn fetch(committee: &Committee) -> Vec<SignedTime> {
    let ask = |operator| async move {
        timeout(PATIENCE, ask_time_by_datagram(committee, operator)).await.ok().flatten()
    };
    let answers = FuturesUnordered::from_iter(committee.threshold().operators().map(ask));
    answers.filter_map(std::future::ready).take(committee.threshold().quorum()).collect().await
}

async fn ask_time_by_datagram(committee: &Committee, operator: Operator) -> Option<SignedTime> {
    let (_, authority) = split(&committee.worker(operator, Slice::default())?.url).ok()?;
    let (mut port, token) = (UdpPort::open(authority), rand::random::<[u8; 8]>());
    port.send(coap::request(rand::random(), &token, Request::time(1, false)));
    let (_, Response::Times(times)) = coap::read_response(&port.receive().await?.ok()?)? else { return None };
    // A liar that passed on another's would make one operator count as two.
    times.into_iter().next().filter(|signed| signed.verify(committee) == Some(operator))
}
