//! The thread that measures what the processes use. On a starved machine one sample can take seconds.

use super::process::Process;
use crate::clock::{Clock, Ms};
use crate::gauge::Sockets;
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;

const SAMPLE_MS: Ms = 250;

/// Samples until it is finished or dropped.
pub(super) struct Sampler {
    running: Sender<()>,
    thread: JoinHandle<()>,
}

impl Sampler {
    pub fn start(clock: Clock, processes: Vec<Arc<Mutex<Process>>>) -> io::Result<Self> {
        let (running, stop) = mpsc::channel();
        let thread = std::thread::Builder::new().name("sampler".into()).spawn(move || {
            let (mut sampled_ms, mut goes_on) = (clock.now(), true);
            while goes_on {
                // One sample falls on time zero, to tell set-up from work.
                let next_ms = (sampled_ms.div_euclid(SAMPLE_MS) + 1) * SAMPLE_MS;
                goes_on = stop.recv_timeout(clock.until(next_ms)) == Err(RecvTimeoutError::Timeout);
                let sockets = Sockets::sample();
                sampled_ms = clock.now();
                processes.iter().for_each(|process| process.lock().sample(&sockets, sampled_ms >= 0));
            }
        })?;
        Ok(Self { running, thread })
    }

    /// Waits for one last sample.
    pub fn finish(self) {
        drop(self.running);
        let _ = self.thread.join();
    }
}
