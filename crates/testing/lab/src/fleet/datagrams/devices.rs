//! A thread that plays whole meters: each is the meter library's own [`Device`], with its outbox and its questions for the
//! time and for handovers. The lab only hands it readings, whose reports were made beforehand, and carries its datagrams.

use super::cues::{Cue, cues};
use super::network::Server;
use super::wire::{Arrival, HEADER_BYTES, Tally, Wire};
use crate::clock::Ms;
use crate::flash::Flash;
use crate::fleet::fates::Fates;
use crate::fleet::plan::Send;
use crate::record::OwnFigures;
use anyhow::{Context, Result};
use gridsum_client::now_ms;
use gridsum_meter::exchange::Token;
use gridsum_meter::{Address, Config, Device, Event, Meter, Posted, signed_time_lasts_ms};
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::receipt::Votes;
use gridsum_protocol::report::Report;
use gridsum_protocol::{Interval, UnixMs, coap};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The most cues and timers that are taken before an answer is looked at.
const WAVE: usize = 64;
const TICK: Duration = Duration::from_millis(3);
/// Where a CoAP message has its token's first bytes.
const TOKEN: Range<usize> = 4..4 + size_of::<Token>();

pub(super) struct Devices {
    fates: Arc<Fates>,
    wire: Wire,
    servers: Vec<(Address, Server)>,
    homes: Vec<Home>,
    /// The last is the next.
    cues: Vec<(Ms, usize, Cue)>,
    timers: BinaryHeap<Reverse<(UnixMs, usize)>>,
    /// Many meters share a port, so their random tokens would collide. On the wire, each is its position here.
    askers: Vec<Asker>,
    /// What the wire has counted that was not about a reading.
    upkeep: OwnFigures,
}

struct Home {
    /// One of its readings.
    reading: usize,
    /// It is made at its first cue.
    device: Option<Box<Device<Flash>>>,
    unanswered: Vec<Send>,
    askers: Vec<u32>,
    is_cut_until: Ms,
    /// The time of its live timer.
    armed: UnixMs,
}

struct Asker {
    home: usize,
    token: Token,
    is_upkeep: bool,
    has_sent_report: bool,
    /// The length of its last request.
    asked_bytes: u64,
}

impl Devices {
    /// Each of `meters` has one meter's sends, in order of interval. The fleet begins with interval `first`.
    pub fn new<'a>(
        fates: &Arc<Fates>,
        meters: impl Iterator<Item = &'a [Send]>,
        first: Interval,
        wire: Wire,
    ) -> Self {
        let (mut homes, mut all) = (Vec::new(), Vec::new());
        for (sends, home) in meters.zip(0..) {
            let own = cues(&fates.fleet, fates.committee.schedule(), first, sends);
            all.extend(own.into_iter().map(|(time, cue)| (time, home, cue)));
            let (reading, unanswered, askers) = (sends[0].reading, Vec::new(), Vec::new());
            homes.push(Home { reading, device: None, unanswered, askers, is_cut_until: Ms::MIN, armed: 0 });
        }
        all.sort_by_key(|cue| cue.0);
        all.reverse();
        let workers = fates.committee.terms().members.iter().flat_map(|member| &member.workers);
        let gateways = wire.network.gateways.iter().map(|it| Address::from_authority(&it.to_string(), 0));
        let addresses = workers.map(|worker| Address::from_url(&worker.url)).chain(gateways);
        let servers = addresses.zip(0..).filter_map(|(address, server)| Some((address?, server))).collect();
        let (timers, askers, upkeep) = Default::default();
        Self { fates: fates.clone(), wire, servers, homes, cues: all, timers, askers, upkeep }
    }

    /// Runs until the running fleet is stopped.
    pub fn run(mut self) -> Result<Tally> {
        crate::fleet::be_punctual();
        while !self.fates.stopped.load(Relaxed) {
            let timeout = if self.take_due()? { Duration::ZERO } else { TICK };
            for arrival in self.wire.receive(timeout) {
                self.receive(arrival)?;
                // Verifying many answers takes long, and must not keep other meters from sending.
                self.take_due()?;
            }
            self.wire.flush();
        }
        let (mut tally, upkeep, epoch) = (self.wire.close(), self.upkeep, self.fates.committee.terms().epoch);
        let figures = &mut tally.figures;
        figures.datagrams.sent -= upkeep.upkeep_datagrams;
        figures.datagrams.received -= upkeep.datagrams.received;
        figures.meter_bytes_out -= upkeep.meter_bytes_out;
        figures.meter_bytes_in -= upkeep.meter_bytes_in;
        figures.upkeep_bytes = upkeep.meter_bytes_out + upkeep.meter_bytes_in;
        (figures.upkeep_datagrams, figures.handover_bytes) = (upkeep.upkeep_datagrams, upkeep.handover_bytes);
        let epochs = self.homes.iter_mut().filter_map(|home| Some(home.device.as_mut()?.meter().epoch()));
        figures.followed_handover = epochs.filter(|&newest| newest != epoch).count();
        Ok(tally)
    }

    /// Takes the cues that are due, and then the timers. Returns whether more are.
    fn take_due(&mut self) -> Result<bool> {
        let mut done = 0;
        while done < WAVE {
            let now = now_ms();
            if let Some((_, home, cue)) = self.cues.pop_if(|cue| cue.0 <= self.fates.clock.at(now)) {
                self.take(cue, home, now)?;
            } else if let Some(&Reverse((due, home))) = self.timers.peek().filter(|it| it.0.0 <= now) {
                self.timers.pop();
                if self.homes[home].armed == due {
                    self.drive(home, now)?;
                }
            } else {
                break;
            }
            done += 1;
        }
        if done > 0 {
            self.wire.flush();
        }
        Ok(done == WAVE)
    }

    fn take(&mut self, cue: Cue, index: usize, now: UnixMs) -> Result<()> {
        let mut device = match (self.homes[index].device.take(), cue) {
            (Some(mut old), Cue::Boot) => {
                self.boot(index, Some(std::mem::take(old.meter().storage())), now)?
            }
            (None, Cue::Boot) => self.boot(index, None, now)?,
            (None, _) => self.long_running(index, now)?,
            (Some(device), _) => device,
        };
        let (home, Fates { fleet, committee, clock, .. }) = (&mut self.homes[index], &*self.fates);
        match cue {
            Cue::Post(send) => {
                let (reading, signed) = (fleet.readings[send.reading], &fleet.reports[send.reading]);
                self.fates.begin(send, now.max(clock.zero.saturating_add_signed(send.at_ms)));
                let (report, meter) = (Report::decode(signed.parcel.report().clone())?, device.meter());
                meter.storage().prepared.push(Posted {
                    report,
                    ticket_keys: signed.keys.clone(),
                    first_sent_ms: now,
                });
                let close = committee.schedule().close(reading.interval);
                meter.post_by_clock(close, close, reading.interval, reading.wh)?;
                home.unanswered.push(send);
            }
            Cue::Outage(until_ms) => home.is_cut_until = until_ms,
            Cue::Boot => {}
        }
        home.device = Some(device);
        self.drive(index, now)
    }

    /// Its uptime is the Unix time.
    fn boot(&self, home: usize, flash: Option<Flash>, now: UnixMs) -> Result<Box<Device<Flash>>> {
        let reading = self.fates.fleet.readings[self.homes[home].reading];
        let config = Config::new(reading.meter, reading.class, self.fates.fleet.keys.meter(reading.meter));
        let (is_new, mut flash) = (flash.is_none(), flash.unwrap_or_default());
        if is_new {
            Meter::format(&mut flash, &config, None)?;
        }
        let gateway = self.wire.gateway(reading.meter);
        let gateways = self.servers.iter().filter(|(_, server)| Some(*server) == gateway);
        let network = gridsum_meter::Network {
            gateways: gateways.map(|(address, _)| address.clone()).collect(),
            direct: gateway.is_none(),
            link: self.wire.setting(reading.meter),
            ..Default::default()
        };
        let mut meter = Meter::open(flash, config, self.fates.committee.clone())?;
        meter.rehearse_time(now, None);
        Ok(Box::new(Device::new(meter, network, rand::random())))
    }

    /// One that has heard that there is no handover, and whose word on the time is of any age that still dates a reading.
    fn long_running(&self, home: usize, now: UnixMs) -> Result<Box<Device<Flash>>> {
        let (mut device, schedule) = (self.boot(home, None, now)?, self.fates.committee.schedule());
        let close = schedule.close(self.fates.fleet.readings[self.homes[home].reading].interval);
        let heard = close.saturating_sub(rand::random_range(0..signed_time_lasts_ms(schedule)));
        device.meter().rehearse_time(now, Some(heard));
        let denial = Response::Piece { total: 0, bytes: Vec::new() };
        while let Some(question) = device.poll_transmit(now)? {
            let caller = coap::read_request(&question.datagram).ok().map(|(caller, _)| caller);
            let answer = caller.and_then(|it| it.respond(&denial)).context("a meter asked nonsense")?;
            device.handle_datagram(now, now, &answer)?;
        }
        Ok(device)
    }

    fn receive(&mut self, Arrival { time, asker, mut bytes, .. }: Arrival) -> Result<()> {
        let Some(asker) = asker.and_then(|number| self.askers.get(number)) else { return Ok(()) };
        let (index, now, length) = (asker.home, now_ms(), bytes.len() as u64 + HEADER_BYTES);
        if asker.is_upkeep {
            self.upkeep.datagrams.received += 1;
            self.upkeep.meter_bytes_in += length;
            if let Some((_, Response::Piece { total: 1.., .. })) = coap::read_response(&bytes) {
                self.upkeep.handover_bytes += asker.asked_bytes + length;
            }
        }
        let (home, clock) = (&mut self.homes[index], self.fates.clock);
        let Some(device) = home.device.as_mut().filter(|_| clock.at(now) >= home.is_cut_until) else {
            return Ok(());
        };
        bytes.get_mut(TOKEN).into_iter().for_each(|token| token.copy_from_slice(&asker.token));
        // A liar's handover is an error, from which a meter goes on.
        let _ = device.handle_datagram(now, now, &bytes);
        while let Some(event) = device.poll_event() {
            let (Event::Settled { interval, .. }, Some(receipt)) = (event, device.receipt()) else {
                continue;
            };
            let mut votes = Votes::default();
            receipt.verdicts().for_each(|(operator, verdict)| votes.add(operator, verdict));
            for send in home
                .unanswered
                .extract_if(.., |it| self.fates.fleet.readings[it.reading].interval == interval)
            {
                self.fates.name(send.reading, receipt.report);
                self.fates.end(send, votes, time.max(clock.zero.saturating_add_signed(send.at_ms)));
            }
            device.meter().storage().prepared.retain(|it| it.report.header().interval != interval);
        }
        self.drive(index, now)
    }

    /// Sends what is due, and sets the timer.
    fn drive(&mut self, index: usize, now: UnixMs) -> Result<()> {
        let (home, now) = (&mut self.homes[index], now.max(now_ms()));
        let (Some(device), meter) = (&mut home.device, self.fates.fleet.readings[home.reading].meter) else {
            return Ok(());
        };
        // The call that takes up a report sends nothing, and asks for another at once.
        for _ in 0..2 {
            while let Some(mut transmit) = device.poll_transmit(now)? {
                let server = self.servers.iter().find(|(address, _)| *address == transmit.to);
                let Some(&(_, server)) = server.filter(|_| self.fates.clock.at(now) >= home.is_cut_until)
                else {
                    continue;
                };
                let (token, bytes) =
                    (Token::try_from(&transmit.datagram[TOKEN])?, transmit.datagram.len() as u64);
                let (is_upkeep, is_report) =
                    match coap::read_request(&transmit.datagram).ok().context("a meter asked nonsense")?.1 {
                        Request::Handover(_) | Request::Time { .. } | Request::FreshTime { .. } => {
                            (true, false)
                        }
                        Request::Relay(relay) => (false, relay.report.is_some()),
                        request => (false, matches!(request, Request::Report(..) | Request::Parcel(_))),
                    };
                let known = home.askers.iter().rfind(|&&it| self.askers[it as usize].token == token).copied();
                let number = known.unwrap_or(self.askers.len() as u32);
                if known.is_none() {
                    self.askers.push(Asker {
                        home: index,
                        token,
                        is_upkeep,
                        has_sent_report: false,
                        asked_bytes: 0,
                    });
                    self.wire.attach(number.to_le_bytes(), meter);
                    home.askers.push(number);
                }
                let (asker, counts) =
                    (&mut self.askers[number as usize], &mut self.wire.tally.figures.datagrams);
                asker.asked_bytes = bytes + HEADER_BYTES;
                if asker.is_upkeep {
                    self.upkeep.upkeep_datagrams += 1;
                    self.upkeep.meter_bytes_out += asker.asked_bytes;
                } else if is_report {
                    counts.resends += u64::from(std::mem::replace(&mut asker.has_sent_report, true));
                } else {
                    counts.polls += 1;
                }
                transmit.datagram[TOKEN].copy_from_slice(&number.to_le_bytes());
                self.wire.send(index, server, transmit.datagram, now);
            }
            if device.poll_timeout() > now {
                break;
            }
        }
        let due = device.poll_timeout().max(now + 1);
        if std::mem::replace(&mut home.armed, due) != due {
            self.timers.push(Reverse((due, index)));
        }
        Ok(())
    }
}
