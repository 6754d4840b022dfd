//! Polls that a relay keeps to itself until its own round has the answer.
//!
//! To forward them sooner would take cores from the verification that they wait for, and to refuse them would bring more.

use super::{FOLLOW_UP, Host, RelayRequest};

/// So many take some 100 MB. A poll that finds no room has had its notice, and its meter asks again.
const PARKED_MAX: usize = 1 << 19;

/// Each poll, with when it was first looked at.
pub(super) struct Parking<A>(Vec<(Option<u64>, RelayRequest<A>)>);

impl<A> Parking<A> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn add(&mut self, poll: RelayRequest<A>) {
        if self.0.len() < PARKED_MAX {
            self.0.push((None, poll));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes out the polls that can now be answered, and forgets those whose meters can no longer be reached.
    pub fn take_ready(&mut self, host: &impl Host, now_ms: u64) -> Vec<RelayRequest<A>> {
        self.0.retain_mut(|(since_ms, _)| {
            now_ms < *since_ms.get_or_insert(now_ms) + FOLLOW_UP.as_millis() as u64
        });
        let waits =
            |poll: &RelayRequest<A>| poll.parked.is_some_and(|slot| host.is_in_backlog(poll.interval, slot));
        let ready = self.0.extract_if(.., |(_, poll)| !waits(poll));
        let ready = ready.map(|(_, poll)| RelayRequest { parked: None, ..poll }).collect();
        self.0.shrink_to(2 * self.0.len());
        ready
    }
}
