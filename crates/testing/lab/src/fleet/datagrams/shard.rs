//! A thread that plays its share of the meters: first sends, then answers, then timers, a few of each in turn.

use super::transmission::Transmission;
use super::verifiers::Verifiers;
use super::wire::{Arrival, Tally, Wire};
use crate::clock::Ms;
use crate::fleet::fates::Fates;
use crate::fleet::plan::Send;
use gridsum_client::now_ms;
use gridsum_protocol::UnixMs;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The most meters that are started, or woken, in one turn. It takes about two milliseconds.
const WAVE_METERS: usize = 64;
/// A shard that has caught up rests this long, so that it finds datagrams in batches.
const TICK: Duration = Duration::from_millis(1);
/// How soon an idle shard notices that it is stopped, or that a verifier is done.
const IDLE_MS: u64 = 10;
/// With fewer transmissions than this at the verifiers, one more is soon back.
const BACKLOG_SHORT: usize = 16;
/// What is kept of the datagrams that come for a transmission while it is at a verifier.
const MISSED_MAX: usize = 16;
/// Separate devices never stall together. If this thread does, making up for it at once would overflow the machine's
/// own queue, which holds some 20 ms of sends. So it makes up for this much of a stall gradually.
const ARREARS_MS_MAX: u64 = 200;
const TURN_MS_MAX: u64 = 6;

pub(super) struct Shard {
    fates: Arc<Fates>,
    /// In order of time.
    sends: Vec<Send>,
    /// One for each send that has started.
    slots: Vec<Slot>,
    /// The slots that are due in each millisecond. A transmission may also have stale entries, which are skipped.
    timers: BTreeMap<UnixMs, Vec<usize>>,
    wire: Wire,
    verifiers: Verifiers,
    /// When the last turn began.
    turned: UnixMs,
    /// Every send that was due by this time may start.
    released: UnixMs,
}

enum Slot {
    /// With the time of its entry among the timers.
    Flying(Box<Transmission>, UnixMs),
    /// With what has come meanwhile.
    Verifying(Vec<Arrival>),
    Done,
}

impl Shard {
    pub fn new(fates: Arc<Fates>, sends: Vec<Send>, wire: Wire, verifiers: Verifiers) -> Self {
        let (slots, timers) = (Vec::with_capacity(sends.len()), BTreeMap::new());
        Self { fates, sends, slots, timers, wire, verifiers, turned: 0, released: now_ms() }
    }

    /// Runs until the running fleet is stopped.
    pub fn run(mut self) -> Tally {
        crate::fleet::be_punctual();
        let mut timeout = Duration::ZERO;
        while !self.fates.stopped.load(Relaxed) {
            let arrivals = self.wire.receive(timeout);
            let received = arrivals.len();
            let started = self.start_due();
            arrivals.into_iter().for_each(|arrival| self.receive(arrival));
            let woken = self.wake_due();
            let returned = self.take_back();
            timeout = Duration::ZERO;
            match [started, received, woken, returned].into_iter().max().unwrap_or(0) {
                0 => timeout = self.idle_time(),
                WAVE_METERS.. => {}
                _ => std::thread::sleep(TICK),
            }
        }
        self.wind_up()
    }

    fn start_due(&mut self) -> usize {
        let (before, now) = (self.slots.len(), now_ms());
        // Sends are released at up to twice the speed of the clock, and a stall counts as one long turn.
        let step_ms = 2 * now.saturating_sub(std::mem::replace(&mut self.turned, now)).min(TURN_MS_MAX);
        self.released = (self.released + step_ms).clamp(now - ARREARS_MS_MAX, now);
        while let Some(&send) = self.sends.get(self.slots.len())
            && self.slots.len() - before < WAVE_METERS
            && send.at_ms <= self.fates.clock.at(self.released)
        {
            let now = now_ms();
            let transmission = Transmission::start(&self.fates, send, self.slots.len(), &mut self.wire, now);
            self.slots.push(Slot::Done);
            self.place(Box::new(transmission), None, now);
        }
        self.wire.flush();
        self.slots.len() - before
    }

    fn receive(&mut self, arrival: Arrival) {
        let Some(slot) = arrival.asker.and_then(|slot| self.slots.get_mut(slot)) else {
            return;
        };
        match std::mem::replace(slot, Slot::Done) {
            Slot::Flying(mut transmission, armed) => {
                let (operator, now) = (self.wire.network.operator(arrival.from), arrival.time);
                transmission.receive(arrival, operator);
                self.place(transmission, Some(armed), now);
            }
            Slot::Verifying(mut missed) => {
                missed.extend(Some(arrival).filter(|_| missed.len() < MISSED_MAX));
                *slot = Slot::Verifying(missed);
            }
            Slot::Done => {}
        }
    }

    fn wake_due(&mut self) -> usize {
        let (now, mut woken) = (now_ms(), 0);
        while let Some(mut first) = self.timers.first_entry()
            && let due = *first.key()
            && due <= now
            && woken < WAVE_METERS
        {
            let Some(slot) = first.get_mut().pop() else {
                first.remove();
                continue;
            };
            match std::mem::replace(&mut self.slots[slot], Slot::Done) {
                Slot::Flying(mut transmission, armed) if armed == due => {
                    woken += 1;
                    self.fates.note_lag((now - due) as Ms);
                    transmission.retransmit(&mut self.wire, now);
                    // One of the answers that it holds may be bad, and then that operator must be asked again.
                    if transmission.has_unverified() && self.verifiers.backlog() < BACKLOG_SHORT {
                        self.verify(transmission);
                    } else {
                        self.place(transmission, None, now);
                    }
                }
                other => self.slots[slot] = other,
            }
        }
        self.wire.flush();
        woken
    }

    fn take_back(&mut self) -> usize {
        let transmissions = self.verifiers.exchange(4 * WAVE_METERS);
        let count = transmissions.len();
        transmissions.into_iter().for_each(|transmission| self.resume(transmission));
        count
    }

    fn resume(&mut self, mut transmission: Box<Transmission>) {
        let now = now_ms();
        let lag_ms_max = &mut self.wire.tally.figures.verify_lag_ms_max;
        match std::mem::replace(&mut self.slots[transmission.slot], Slot::Done) {
            Slot::Verifying(missed) if transmission.next_due(now).is_some() => {
                for arrival in missed {
                    let operator = self.wire.network.operator(arrival.from);
                    transmission.receive(arrival, operator);
                }
            }
            _ => *lag_ms_max = (*lag_ms_max).max(now.saturating_sub(transmission.answered_ms) as Ms),
        }
        self.place(transmission, None, now);
    }

    /// Puts a transmission where it belongs after a change. `armed` is the time of its live timer, if it has one.
    fn place(&mut self, transmission: Box<Transmission>, armed: Option<UnixMs>, now: UnixMs) {
        let due = transmission.next_due(now).filter(|_| !self.fates.stopped.load(Relaxed));
        match due {
            _ if transmission.seems_decided(self.fates.committee.threshold()) => self.verify(transmission),
            None if transmission.has_unverified() => self.verify(transmission),
            None => self.fates.end(transmission.send, transmission.votes(), transmission.answered_ms),
            // Waking early does no harm, so a timer is set again only to bring it forward.
            Some(due) => {
                // A timer in the past would come first again and again, and keep all other meters waiting.
                let (slot, due) = (transmission.slot, due.max(now));
                let armed = armed.filter(|armed| *armed <= due).unwrap_or_else(|| {
                    self.timers.entry(due).or_default().push(slot);
                    due
                });
                self.slots[slot] = Slot::Flying(transmission, armed);
            }
        }
    }

    fn verify(&mut self, transmission: Box<Transmission>) {
        self.slots[transmission.slot] = Slot::Verifying(Vec::new());
        self.verifiers.give(transmission);
    }

    fn idle_time(&self) -> Duration {
        let send = self
            .sends
            .get(self.slots.len())
            .map(|send| self.fates.clock.zero.saturating_add_signed(send.at_ms));
        let timer = self.timers.keys().next().copied();
        let now = now_ms();
        let due = [send, timer, self.wire.next_due()].into_iter().flatten().fold(now + IDLE_MS, UnixMs::min);
        Duration::from_millis(due.saturating_sub(now))
    }

    /// Ends every transmission with the answers that it has.
    fn wind_up(mut self) -> Tally {
        for slot in 0..self.slots.len() {
            match std::mem::replace(&mut self.slots[slot], Slot::Done) {
                Slot::Flying(transmission, _) => self.place(transmission, None, now_ms()),
                other => self.slots[slot] = other,
            }
        }
        while self.verifiers.backlog() > 0 {
            if self.take_back() == 0 {
                std::thread::sleep(TICK);
            }
        }
        self.wire.close()
    }
}
