//! The threads that verify one shard's signatures.
//!
//! They yield to the aggregators, which in real life would not pay for meters' work. So one may be without a core
//! for a long time, at any instruction, and the shard must never wait for it: not for a lock, nor inside a channel.

use super::transmission::Transmission;
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

/// How many transmissions a thread takes at a time.
const HANDFUL: usize = 8;
/// How long it sleeps when there are none.
const NAP: Duration = Duration::from_millis(5);

/// The shard's end. The threads end when it is dropped.
pub(super) struct Verifiers {
    desk: Arc<Mutex<Desk>>,
    /// Given, but not yet on the desk.
    outgoing: VecDeque<Box<Transmission>>,
    backlog: usize,
}

#[derive(Default)]
struct Desk {
    waiting: VecDeque<Box<Transmission>>,
    verified: VecDeque<Box<Transmission>>,
}

impl Verifiers {
    pub fn start(threads: usize, niceness: i32) -> io::Result<Self> {
        let desk = Arc::default();
        for _ in 0..threads {
            let desk = Arc::downgrade(&desk);
            std::thread::Builder::new().name("verify".into()).spawn(move || work(&desk, niceness))?;
        }
        Ok(Self { desk, outgoing: VecDeque::new(), backlog: 0 })
    }

    /// How many transmissions have been given and not yet taken back.
    pub fn backlog(&self) -> usize {
        self.backlog
    }

    pub fn give(&mut self, transmission: Box<Transmission>) {
        self.backlog += 1;
        self.outgoing.push_back(transmission);
    }

    /// Passes on what was given, and takes back at most this many. If the desk is in use, both wait for the next call.
    pub fn exchange(&mut self, most: usize) -> VecDeque<Box<Transmission>> {
        let Ok(mut desk) = self.desk.try_lock() else { return VecDeque::new() };
        desk.waiting.append(&mut self.outgoing);
        let count = desk.verified.len().min(most);
        self.backlog -= count;
        desk.verified.drain(..count).collect()
    }
}

fn work(desk: &Weak<Mutex<Desk>>, niceness: i32) {
    let _ = rustix::process::nice(niceness);
    let mut hand = VecDeque::new();
    while let Some(desk) = desk.upgrade() {
        if let Ok(mut desk) = desk.lock() {
            desk.verified.append(&mut hand);
            let count = desk.waiting.len().min(HANDFUL);
            hand.extend(desk.waiting.drain(..count));
        }
        if hand.is_empty() {
            std::thread::sleep(NAP);
        }
        hand.iter_mut().for_each(|transmission| transmission.verify());
    }
}
