//! The meter's real core, which reads a home's registers through whatever goes wrong.

use crate::town::{Office, Town, enrolment, seed};
use gridsum_fixtures::Memory;
use gridsum_meter::billing::BillingSession;
use gridsum_meter::{Config, Meter, MeterSecret, Record, Sample, Storage};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Interval, MeterId};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// Something happens ten seconds before each boundary, at it, and ten seconds after it.
pub const TICKS: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Import, export or both show 0.
    Zero([bool; 2]),
    /// Import or export is so much off.
    Offset(usize, i64),
    /// It gains so much in each of four intervals.
    Creep(usize, i64),
    /// The clock is so many intervals off.
    Clock(i64),
    /// No samples come.
    Silence,
    /// The machine is off, and boots afterwards.
    Blackout,
    /// The home's breaker is open, and the meter is told.
    SwitchedOff,
    /// From now on the registers count from so many Wh, under this serial number.
    Swap(u64, u64),
    /// A record is damaged.
    Rot(Record),
}

pub struct Device {
    /// The number from which its keys are made.
    pub keys: MeterId,
    /// The boundaries at which it is in the home.
    pub fitted: Range<Interval>,
    /// Whether it samples at each tick, or only at boundaries.
    pub is_fast: bool,
    /// Each with its ticks.
    pub faults: Vec<(Range<u64>, Fault)>,
    /// The readings that it sent between their interval's true close and its cutoff.
    pub sent: BTreeMap<Interval, i64>,
    pub meter: Meter<Memory>,
    config: Config,
    committee: Arc<Committee>,
    now: u64,
    /// How far off its clock was at the last tick.
    off_ms: u64,
    booted_ms: u64,
    serial: u64,
    /// What the registers show beyond the home's energy since the start.
    base_wh: [i64; 2],
}

impl Device {
    pub fn new(committee: &Arc<Committee>, id: MeterId, keys: MeterId, fitted: Range<Interval>) -> Self {
        let config = Config::new(id, enrolment(keys).class, MeterSecret::from_bytes(seed(keys)));
        let (mut flash, config) =
            (Memory::default(), Config { bills: true, vouches_for_clock: true, boot: Some(0), ..config });
        Meter::format(&mut flash, &config, None).unwrap();
        let meter = Meter::open(flash, config.clone(), committee.clone()).unwrap();
        Self {
            keys,
            fitted,
            is_fast: false,
            faults: Vec::new(),
            sent: BTreeMap::new(),
            meter,
            config,
            committee: committee.clone(),
            now: 0,
            off_ms: 0,
            booted_ms: 0,
            serial: keys,
            base_wh: [7_654_321, 98_765],
        }
    }

    /// Lives through the ticks around a boundary, by which the home has truly moved so much energy.
    pub fn pass(&mut self, boundary: Interval, true_wh: [i64; 2]) {
        if !self.fitted.contains(&boundary) {
            return;
        }
        let schedule = *self.committee.schedule();
        for step in 0..TICKS {
            let (tick, true_ms) =
                (boundary * TICKS + step, schedule.start(boundary) + step * 10_000 - 10_000);
            let found = self.faults.iter().find(|it| it.0.contains(&tick)).cloned();
            let parts = found.as_ref().map_or(0, |it| ((tick - it.0.start) / TICKS + 1).min(4) as i64);
            let (fault, is_last) =
                (found.as_ref().map(|it| it.1), found.is_some_and(|it| it.0.end == tick + 1));
            self.now = true_ms;
            match fault {
                Some(Fault::Clock(off)) => self.now = true_ms.saturating_add_signed(off * 900_000),
                Some(Fault::Blackout) if !is_last => continue,
                Some(Fault::Blackout) => self.boot(true_ms),
                Some(Fault::Swap(wh, serial)) if is_last => {
                    (self.base_wh, self.serial) = (true_wh.map(|it| wh as i64 - it), self.serial + serial);
                }
                Some(Fault::Rot(record)) if is_last => self.meter.storage().write(record, b"rot").unwrap(),
                _ => {}
            }
            let [import_wh, export_wh] =
                [0, 1].map(|flow| match (fault, self.base_wh[flow] + true_wh[flow]) {
                    (Some(Fault::Zero(which)), _) if which[flow] => 0,
                    (Some(Fault::Offset(which, off)), wh) if which == flow => (wh + off).max(0) as u64,
                    (Some(Fault::Creep(which, off)), wh) if which == flow => (wh + parts * off) as u64,
                    (_, wh) => wh as u64,
                });
            let (at_ms, uptime_ms) = (self.now, true_ms - self.booted_ms);
            // As in the firmware, a sample is also taken when the clock is set.
            let off_ms = at_ms.wrapping_sub(true_ms);
            let is_set = std::mem::replace(&mut self.off_ms, off_ms) != off_ms;
            if (self.is_fast || step == 1 || is_set) && fault != Some(Fault::Silence) {
                let sample = Sample { at_ms, uptime_ms, import_wh, export_wh, device: self.serial };
                self.meter.sample(at_ms, sample).unwrap();
            }
            if fault == Some(Fault::SwitchedOff) {
                self.meter.interrupt(at_ms).unwrap();
            }
            // While its clock is ahead, a device is told so, and holds back what is past its cutoff.
            if step + 1 == TICKS && self.now <= true_ms {
                self.send(boundary, self.now + 30_000);
            }
        }
    }

    /// Damages every record that holds its falls. It is then formatted, without which it would not boot.
    pub fn lose_history(&mut self, now: Interval) {
        for record in [Record::Outbox, Record::Spent, Record::Statements, Record::StatementsCopy] {
            self.meter.storage().write(record, b"rot").unwrap();
        }
        Meter::format(self.meter.storage(), &self.config, Some(now)).unwrap();
    }

    fn boot(&mut self, true_ms: u64) {
        (self.config.boot, self.booted_ms) = (Some(true_ms), true_ms);
        let flash = self.meter.storage().clone();
        self.meter = Meter::open(flash, self.config.clone(), self.committee.clone()).unwrap();
    }

    fn send(&mut self, boundary: Interval, now: u64) {
        for (interval, _) in
            Vec::from_iter(self.meter.agenda(now).filter(|it| it.1 <= now && it.0 < boundary))
        {
            if interval + 1 == boundary {
                self.sent.insert(interval, self.meter.reading(interval).unwrap());
            }
            self.meter.settle(now, interval).unwrap();
        }
    }
}

/// Runs a billing session of each device to its end. Their requests go to the office together.
pub fn hold_sessions(town: &Town, office: &Office, devices: Vec<&mut Device>, salt: u64) {
    let begin = |device: &mut Device| BillingSession::new(&mut device.meter, &salt.to_le_bytes()).unwrap();
    let mut sessions = Vec::from_iter(devices.into_iter().map(|device| (begin(device), device)));
    loop {
        sessions.retain(|(session, _)| session.request().is_some());
        let requests = Vec::from_iter(sessions.iter().filter_map(|(session, _)| session.request().cloned()));
        if requests.is_empty() {
            return;
        }
        sessions.par_iter_mut().zip(town.post(office, &requests)).for_each(
            |((session, device), response)| {
                session.handle(&mut device.meter, device.now, response).unwrap();
            },
        );
    }
}
