//! A gateway that holds valid reports back. Its uploads begin before the cutoff and trickle in across it, one ending
//! after another, so that a node that waits for what is under way would wait for ever.

use super::HACKED_AFTERMATH_MS;
use crate::clock::{Clock, Ms};
use crate::fleet::Network;
use crate::flood::post;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::upload::Upload;
use std::net::SocketAddr;
use std::ops::Range;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const UPLOAD_REPORTS: usize = 32;
/// Some bytes go this often.
const STEP_MS: Ms = 100;
/// The first upload ends this long after the cutoff, which clocks that are set well cannot mistake.
const FIRST_END_MS: Ms = 1000;

/// One request, and the time over which it is spread.
pub(super) struct Trickle {
    to: SocketAddr,
    request: Vec<u8>,
    times: Range<Ms>,
}

/// Takes reports of one interval to every operator. `times` runs from the first byte to the cutoff.
pub(super) fn plan(
    committee: &Committee,
    network: &Network,
    reports: &[&Parcel],
    times: Range<Ms>,
) -> Vec<Trickle> {
    let mut trickles = Vec::new();
    for slice in 0..committee.slices() {
        let reports: Vec<_> = reports.iter().filter(|it| committee.slice_of(it.meter()) == slice).collect();
        let uploads = reports.chunks(UPLOAD_REPORTS);
        let gap_ms = (HACKED_AFTERMATH_MS - FIRST_END_MS) / uploads.len().max(1) as Ms;
        for (reports, turn) in uploads.zip(0..) {
            for operator in committee.threshold().operators() {
                let ticketed = reports.iter().map(|parcel| (&parcel.report()[..], parcel.ticket(operator)));
                let request = post(&Upload::encode(reports[0].interval(), false, ticketed));
                let times = times.start..times.end + FIRST_END_MS + turn * gap_ms;
                trickles.extend(network.workers[network.worker(operator, slice)].map(|to| Trickle {
                    to,
                    request,
                    times,
                }));
            }
        }
    }
    trickles
}

impl Trickle {
    /// A node may hang up on it, which is no failure.
    pub async fn send(self, clock: Clock) {
        let Range { start, end } = self.times;
        clock.sleep_until(start).await;
        let Ok(mut stream) = TcpStream::connect(self.to).await else { return };
        let _ = stream.set_nodelay(true);
        let (steps, mut sent) = ((end - start) / STEP_MS + 1, 0);
        for step in 1..=steps {
            clock.sleep_until(start + step * STEP_MS).await;
            let due = self.request.len() * step as usize / steps as usize;
            if stream.write_all(&self.request[std::mem::replace(&mut sent, due)..due]).await.is_err() {
                return;
            }
        }
        let _ = stream.read_u8().await;
    }
}
