//! Hacked meters' datagrams. Their answers are read, and ignored.

use super::{Act, HACKED_AFTERMATH_MS};
use crate::clock::{Clock, Ms};
use crate::fleet::Signed;
use crate::fleet::datagrams::{Tally, Wire};
use gridsum_client::now_ms;
use gridsum_protocol::coap;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{Credential, Request, poll_digest};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A meter that polls asks every operator this often, whatever it is told.
const POLL_MS: Ms = 500;
const WAVE_ACTS: usize = 256;

pub(super) fn run(
    committee: &Committee,
    reports: &[Signed],
    acts: Vec<Act>,
    mut wire: Wire,
    stopped: &AtomicBool,
) -> Tally {
    crate::fleet::be_punctual();
    let clock = Clock { zero: committee.schedule().first_close_ms };
    // When, which act, and the counter of its datagrams. The first carry the report, and the rest are polls.
    let mut agenda: BinaryHeap<_> =
        acts.iter().enumerate().map(|(act, it)| Reverse((it.at_ms, act, 1))).collect();
    while !stopped.load(Relaxed) {
        let (now, mut done) = (now_ms(), 0);
        while let Some(&Reverse((due_ms, act, counter))) = agenda.peek()
            && due_ms <= clock.at(now)
            && done < WAVE_ACTS
        {
            agenda.pop();
            done += 1;
            let Act { report, to, polls, .. } = acts[act];
            let Signed { parcel, keys } = &reports[report];
            let token = (act as u32).to_le_bytes();
            wire.attach(token, parcel.meter());
            for operator in to.iter() {
                let credential = |ticketed: gridsum_protocol::Hash| Credential {
                    counter,
                    ticket: keys[operator.index()].ticket(&ticketed, counter),
                };
                let payload = match counter {
                    1 => Request::report(credential(parcel.id().into()), parcel.report()),
                    _ => {
                        Request::poll(credential(poll_digest(parcel.interval(), &parcel.id())), parcel.into())
                    }
                };
                let worker = wire.network.worker(operator, committee.slice_of(parcel.meter()));
                wire.send(act / 32, worker, coap::request(counter as u16, &token, payload), now);
            }
            let next_ms = clock.at(now) + POLL_MS;
            if polls
                && next_ms < clock.at(committee.schedule().cutoff(parcel.interval())) + HACKED_AFTERMATH_MS
            {
                agenda.push(Reverse((next_ms, act, counter + 1)));
            }
        }
        let heard = wire.receive(Duration::ZERO).len();
        wire.flush();
        if done.max(heard) < WAVE_ACTS {
            std::thread::sleep(Duration::from_millis(2));
        }
    }
    wire.close()
}
