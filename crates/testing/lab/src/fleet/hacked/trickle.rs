//! A gateway that holds valid reports back. Its uploads begin before the cutoff and trickle in across it, one ending
//! after another, so that a node that waits for what is under way would wait for ever. No report is whole in time.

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
/// The first reports, and the first upload, end this long after the cutoff, which clocks that are set well cannot mistake.
const FIRST_END_MS: Ms = 1000;

/// One request, and the time over which it is spread.
pub(super) struct Trickle {
    to: SocketAddr,
    request: Vec<u8>,
    times: Range<Ms>,
    /// So many bytes are spread until this time: all but the last of its first report.
    held: (Ms, usize),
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
                let later = Upload::encode_reports(reports[1..].iter().map(|it| &it.report()[..]));
                let held = (times.end + FIRST_END_MS, request.len() - later.len() - 1);
                let times = times.start..times.end + FIRST_END_MS + turn * gap_ms;
                trickles.extend(network.workers[network.worker(operator, slice)].map(|to| Trickle {
                    to,
                    request,
                    times,
                    held,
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
            let (now, (until, first)) = (start + step * STEP_MS, self.held);
            let share =
                |bytes: usize, from: Ms, to: Ms| bytes * (now.min(to) - from) as usize / (to - from) as usize;
            let due = match now < until {
                true => share(first, start, until),
                false => first + share(self.request.len() - first, until - 1, end),
            };
            if stream.write_all(&self.request[std::mem::replace(&mut sent, due)..due]).await.is_err() {
                return;
            }
        }
        let _ = stream.read_u8().await;
    }
}
