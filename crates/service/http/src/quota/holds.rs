//! Keeps responses that only wait from taking the room of new requests.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::Notify;

/// One client's responses that are held open. When they are charged too much, the oldest are told to end.
pub(super) struct Holds {
    bytes_max: usize,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    /// What each is charged, oldest first.
    each: BTreeMap<u64, (usize, Arc<Notify>)>,
    bytes: usize,
    begun: u64,
}

impl Holds {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self { bytes_max, held: Mutex::default() })
    }

    pub fn begin(self: &Arc<Self>, bytes: usize) -> Hold {
        let (mut held, end) = (self.held.lock(), Arc::<Notify>::default());
        while held.bytes + bytes > self.bytes_max
            && let Some((_, (freed, end))) = held.each.pop_first()
        {
            held.bytes -= freed;
            end.notify_one();
        }
        let number = held.begun;
        (held.begun, held.bytes) = (number + 1, held.bytes + bytes);
        held.each.insert(number, (bytes, end.clone()));
        Hold { holds: self.clone(), number, end }
    }
}

/// Leave to keep a response open while it has nothing to say.
pub struct Hold {
    holds: Arc<Holds>,
    number: u64,
    end: Arc<Notify>,
}

impl Hold {
    /// Completes once the response must end, since its client's later requests need the room.
    pub async fn withdrawn(self) {
        self.end.notified().await;
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut held = self.holds.held.lock();
        held.bytes -= held.each.remove(&self.number).map_or(0, |(bytes, _)| bytes);
    }
}
