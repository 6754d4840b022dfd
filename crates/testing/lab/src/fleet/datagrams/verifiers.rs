//! The threads that verify one shard's signatures.
//!
//! They yield to the aggregators, which in real life would not pay for meters' work. So one may be without a core
//! for a long time, at any instruction, and the shard must never wait for it: not for a lock, nor inside a channel.

use super::transmission::Transmission;
use crate::fleet::fates::Fates;
use gridsum_protocol::receipt::ShortReceipt;
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

/// How many transmissions a thread takes at a time. Their receipts share one sum of points.
const HANDFUL: usize = 64;
/// How long it sleeps when there are none.
const NAP: Duration = Duration::from_millis(5);

/// The shard's end. The threads end when it is dropped.
pub(super) struct Verifiers {
    queues: Arc<Mutex<SharedQueues>>,
    /// Given, but not yet in the shared queues.
    outgoing: VecDeque<Box<Transmission>>,
    backlog: usize,
}

#[derive(Default)]
struct SharedQueues {
    waiting: VecDeque<Box<Transmission>>,
    verified: VecDeque<Box<Transmission>>,
}

impl Verifiers {
    pub fn start(fates: &Arc<Fates>, threads: usize, niceness: i32) -> io::Result<Self> {
        let queues = Arc::default();
        for _ in 0..threads {
            let (queues, fates) = (Arc::downgrade(&queues), fates.clone());
            std::thread::Builder::new()
                .name("verify".into())
                .spawn(move || work(&fates, &queues, niceness))?;
        }
        Ok(Self { queues, outgoing: VecDeque::new(), backlog: 0 })
    }

    /// How many transmissions have been given and not yet taken back.
    pub fn backlog(&self) -> usize {
        self.backlog
    }

    pub fn give(&mut self, transmission: Box<Transmission>) {
        self.backlog += 1;
        self.outgoing.push_back(transmission);
    }

    /// Passes on what was given, and takes back at most this many. If the queues are in use, both wait for the next call.
    pub fn exchange(&mut self, most: usize) -> VecDeque<Box<Transmission>> {
        let Ok(mut queues) = self.queues.try_lock() else { return VecDeque::new() };
        queues.waiting.append(&mut self.outgoing);
        let count = queues.verified.len().min(most);
        self.backlog -= count;
        queues.verified.drain(..count).collect()
    }
}

fn work(fates: &Fates, queues: &Weak<Mutex<SharedQueues>>, niceness: i32) {
    let _ = rustix::process::nice(niceness);
    let mut hand = VecDeque::new();
    while let Some(queues) = queues.upgrade() {
        if let Ok(mut queues) = queues.lock() {
            queues.verified.append(&mut hand);
            let count = queues.waiting.len().min(HANDFUL);
            hand.extend(queues.waiting.drain(..count));
        }
        if hand.is_empty() {
            std::thread::sleep(NAP);
        }
        ShortReceipt::verify_ahead(&fates.committee, hand.iter().flat_map(|it| it.short_receipts(fates)));
        hand.iter_mut().for_each(|transmission| transmission.verify());
    }
}
