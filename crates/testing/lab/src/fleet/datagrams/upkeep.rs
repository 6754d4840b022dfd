//! What meters on shared links send beside their reports: questions for a handover, its pieces, and requests for the time.
//!
//! The meter library's own [`Device`] sends them. A meter has one only while it is at work, or knows more than the fleet's
//! committee, so that millions fit. Each has been running for long, and is at a random point of its routine. It asks for
//! the time as often as a real one does whose receipts all come too late to tell it.

use super::network::{Network, Server};
use super::wire::{Tally, Wire};
use crate::flash::Flash;
use crate::fleet::fates::Fates;
use crate::fleet::plan::Manner;
use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use gridsum_client::now_ms;
use gridsum_meter::exchange::Token;
use gridsum_meter::{Address, Config, Device, Meter, MeterSecret, Sample};
use gridsum_protocol::datagram::Response;
use gridsum_protocol::roster::Class;
use gridsum_protocol::{MeterId, UnixMs, coap};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const PORTS: usize = 16;
const TICK: Duration = Duration::from_millis(5);

pub(super) struct Upkeep {
    fates: Arc<Fates>,
    wire: Wire,
    servers: Vec<(Address, Server)>,
    agenda: BinaryHeap<Reverse<(UnixMs, MeterId, Task)>>,
    awake: HashMap<MeterId, Box<Awake>>,
    askers: HashMap<Token, MeterId>,
    /// The time between a meter's routine questions for a handover.
    period_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    AskForHandover,
    AskForTime,
    Timeout,
}

struct Awake {
    device: Device<Flash>,
    /// Whether it waits for its own moment to ask for the time.
    wants_time: bool,
    /// The time of its live [`Task::Timeout`].
    armed: UnixMs,
}

impl Upkeep {
    /// `None` if no living meter of the fleet is on a link.
    pub fn new(fates: &Arc<Fates>, network: &Network) -> Result<Option<Self>> {
        let (fleet, now) = (&fates.fleet, now_ms());
        let living = fleet.sends.iter().filter(|send| send.manner == Manner::Persistent);
        let meters = living.map(|send| fleet.readings[send.reading].meter);
        let mut meters: Vec<_> = meters.filter(|&meter| fleet.links.of(meter).is_some()).collect();
        meters.sort_unstable();
        meters.dedup();
        let Some(&first) = meters.first() else { return Ok(None) };

        let workers = fates.committee.terms().members.iter().flat_map(|member| &member.workers);
        let gateways = network.gateways.iter().map(|it| Address::from_authority(&it.to_string(), 0));
        let addresses = workers.map(|worker| Address::from_url(&worker.url)).chain(gateways);
        let mut upkeep = Self {
            fates: fates.clone(),
            wire: Wire::open(network, Ipv4Addr::UNSPECIFIED, PORTS)?.behind(&fleet.links),
            servers: addresses.zip(0..).filter_map(|(address, server)| Some((address?, server))).collect(),
            agenda: BinaryHeap::new(),
            awake: HashMap::default(),
            askers: HashMap::default(),
            period_ms: 0,
        };
        let (mut device, gateways) = (upkeep.boot(first, now)?, network.gateways.len().min(1));
        let next = device.meter().next_handover_poll(now, gateways);
        upkeep.period_ms = device.meter().next_handover_poll(next, gateways) - next;
        for task in [Task::AskForHandover, Task::AskForTime] {
            let period_ms = upkeep.period_ms(task);
            let first = |&meter| Reverse((now + rand::random_range(0..period_ms), meter, task));
            upkeep.agenda.extend(meters.iter().map(first));
        }
        Ok(Some(upkeep))
    }

    /// Runs until the running fleet is stopped.
    pub fn run(mut self) -> Result<Tally> {
        while !self.fates.stopped.load(Relaxed) {
            for arrival in self.wire.receive(TICK) {
                let token = coap::token(&arrival.bytes).and_then(<[u8]>::first_chunk);
                if let Some(&meter) = token.and_then(|token: &Token| self.askers.get(token))
                    && let Some(awake) = self.awake.get_mut(&meter)
                {
                    let now = now_ms();
                    // A liar's handover is an error, from which a meter goes on.
                    let _ = awake.device.handle_datagram(now, now, &arrival.bytes);
                    self.drive(meter, now)?;
                }
            }
            let now = now_ms();
            while let Some(&Reverse((due, meter, task))) = self.agenda.peek().filter(|it| it.0.0 <= now) {
                self.agenda.pop();
                self.begin(task, meter, due, now)?;
            }
            self.wire.flush();
        }
        let (mut tally, epoch) = (self.wire.close(), self.fates.committee.terms().epoch);
        let epochs = self.awake.values_mut().map(|awake| awake.device.meter().epoch());
        tally.figures.followed_handover = epochs.filter(|&newest| newest != epoch).count();
        Ok(tally)
    }

    fn period_ms(&self, task: Task) -> u64 {
        match task {
            Task::AskForTime => gridsum_meter::signed_time_lasts_ms(self.fates.committee.schedule()),
            _ => self.period_ms,
        }
    }

    fn begin(&mut self, task: Task, meter: MeterId, due: UnixMs, now: UnixMs) -> Result<()> {
        if task == Task::Timeout {
            let is_live = self.awake.get(&meter).is_some_and(|awake| awake.armed == due);
            return if is_live { self.drive(meter, now) } else { Ok(()) };
        }
        let schedule = *self.fates.committee.schedule();
        let close = schedule.close(schedule.last_closed(due - 1).map_or(0, |last| last + 1));
        if task == Task::AskForTime && due < close {
            // A meter finds at a boundary that it will need the time.
            self.agenda.push(Reverse((close, meter, task)));
            return Ok(());
        }
        self.agenda.push(Reverse((due + self.period_ms(task), meter, task)));
        let mut awake = match self.awake.remove(&meter) {
            Some(awake) => awake,
            None => {
                let booted = if task == Task::AskForHandover { now - self.period_ms } else { now };
                Box::new(Awake { device: self.boot(meter, booted)?, wants_time: false, armed: 0 })
            }
        };
        if task == Task::AskForTime {
            let sample = Sample { at_ms: now, uptime_ms: now, import_wh: 0, export_wh: 0, device: 1 };
            awake.device.meter().sample(now, sample)?;
            awake.wants_time = true;
        }
        self.awake.insert(meter, awake);
        self.drive(meter, now)
    }

    /// A device that started at this time, asked everyone for a handover, and heard that there was none.
    fn boot(&self, meter: MeterId, time: UnixMs) -> Result<Device<Flash>> {
        let config = Config::new(meter, Class::Household, MeterSecret::from_bytes(rand::random()));
        let mut flash = Flash::default();
        Meter::format(&mut flash, &config, None)?;
        let gateway = self.wire.gateway(meter);
        let gateways = self.servers.iter().filter(|(_, server)| Some(*server) == gateway);
        let network = gridsum_meter::Network {
            gateways: gateways.map(|(address, _)| address.clone()).collect(),
            direct: gateway.is_none(),
            link: self.wire.setting(meter),
            ..Default::default()
        };
        let mut device =
            Device::new(Meter::open(flash, config, self.fates.committee.clone())?, network, rand::random());
        let denial = Response::Piece { total: 0, bytes: Vec::new() };
        while let Some(question) = device.poll_transmit(time)? {
            let caller = coap::read_request(&question.datagram).ok().map(|(caller, _)| caller);
            let answer = caller.and_then(|it| it.respond(&denial)).context("a meter asked nonsense")?;
            device.handle_datagram(time, time, &answer)?;
        }
        Ok(device)
    }

    /// Sends what is due, and puts the device away if it is done and has learned nothing.
    fn drive(&mut self, meter: MeterId, now: UnixMs) -> Result<()> {
        let Some(mut awake) = self.awake.remove(&meter) else { return Ok(()) };
        let Awake { device, wants_time, armed } = &mut *awake;
        while let Some(transmit) = device.poll_transmit(now)? {
            let token = coap::token(&transmit.datagram).and_then(<[u8]>::first_chunk).copied();
            ensure!(token.is_some(), "a meter's request has no token");
            let server = self.servers.iter().find(|(address, _)| *address == transmit.to);
            if let Some((token, &(_, server))) = token.zip(server) {
                self.askers.insert(token, meter);
                self.wire.attach(token, meter);
                self.wire.send(meter as usize, server, transmit.datagram, now);
            }
        }
        *wants_time &= !device.is_polling_time();
        let has_news = device.meter().announced().is_some()
            || device.meter().epoch() != self.fates.committee.terms().epoch;
        if has_news || *wants_time || device.is_polling_time() || device.is_polling_handovers() {
            let due = device.poll_timeout().max(now + 1);
            if std::mem::replace(armed, due) != due {
                self.agenda.push(Reverse((due, meter, Task::Timeout)));
            }
            self.awake.insert(meter, awake);
        }
        Ok(())
    }
}
