//! Meters that send their own datagrams to every operator, or to a relay.

use super::{Air, Datagram, Origin};
use crate::judge::Rule;
use crate::machine::ORIGIN_MS;
use crate::network::{Event, Network};
use crate::plan::{Path, Plan, Sending};
use crate::stock::{Kind, Pick, Stock};
use bytes::Bytes;
use gridsum_aggregator::Peer;
use gridsum_meter::exchange::{Direct, Relayed};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::datagram::Request;
use gridsum_protocol::{Operator, UnixMs, coap};
use std::sync::Arc;

/// A reading that is sent this long before the cutoff must count.
const SURE_MS: u64 = 3_000;

pub(crate) struct Fleet {
    meters: Vec<Meter>,
    air: Air,
    plan: Arc<Plan>,
    stock: Arc<Stock>,
    network: Arc<Network>,
}

struct Meter {
    /// A position in the plan.
    sending: usize,
    pick: Pick,
    /// `None` once it has its answer, or has died.
    exchange: Option<Exchange>,
    /// The alarm that is on the agenda. Any others there are stale.
    alarm_ms: u64,
}

enum Exchange {
    Direct(Box<Direct>),
    Relayed(Box<Relayed>),
}

impl Fleet {
    /// Sets an alarm for every meter of the plan that sends datagrams.
    pub fn new(plan: Arc<Plan>, stock: Arc<Stock>, network: Arc<Network>) -> Self {
        let (mut meters, link) = (Vec::new(), plan.radio.link.map(|(link, _)| link));
        for (index, sending) in plan.sendings.iter().enumerate().filter(|(_, it)| it.path != Path::Upload) {
            let now = ORIGIN_MS + sending.at_ms;
            for &pick in &sending.reports {
                let (signed, token) = (&stock.report(pick).signed, (meters.len() as u32).to_le_bytes());
                let (committee, sent_ms) =
                    (stock.addressee(pick.interval).clone(), if sending.candid { now } else { 0 });
                let (parcel, keys) = (&signed.parcel, &signed.keys);
                let exchange = match sending.path {
                    Path::Relayed => Exchange::Relayed(
                        Relayed::new(committee, parcel.clone(), keys, token, sent_ms, now)
                            .on_link(link)
                            .into(),
                    ),
                    _ => Exchange::Direct(Direct::new(committee, parcel, keys, token, sent_ms, now).into()),
                };
                network.schedule(sending.at_ms, Event::Alarm(meters.len()));
                meters.push(Meter {
                    sending: index,
                    pick,
                    exchange: Some(exchange),
                    alarm_ms: sending.at_ms,
                });
            }
        }
        Self { meters, air: Air::new(plan.clone()), plan, stock, network }
    }

    /// Has a meter send what is due.
    pub fn wake(&mut self, now_ms: u64, index: usize) {
        while let Some(exchange) = &mut self.meters[index].exchange
            && let Some((operator, bytes)) = exchange.poll_transmit(ORIGIN_MS + now_ms)
        {
            self.send(now_ms, index, operator, bytes.into());
        }
        let meter = &mut self.meters[index];
        meter.exchange.take_if(|_| !self.plan.sendings[meter.sending].persistent);
        let due_ms = meter.exchange.as_ref().and_then(Exchange::poll_timeout).map(|due| due - ORIGIN_MS);
        if let Some(due_ms) = due_ms.filter(|due_ms| meter.alarm_ms <= now_ms || *due_ms < meter.alarm_ms) {
            meter.alarm_ms = due_ms;
            self.network.schedule(due_ms, Event::Alarm(index));
        }
    }

    /// Puts a worker's response on the air.
    pub fn respond(&mut self, now_ms: u64, index: usize, bytes: Bytes) {
        for at_ms in self.air.carry(now_ms, &bytes) {
            self.network.schedule(at_ms, Event::Response(index, bytes.clone()));
        }
    }

    pub fn receive(&mut self, now_ms: u64, index: usize, bytes: &[u8]) {
        let Meter { sending, pick, exchange, .. } = &mut self.meters[index];
        exchange.iter_mut().for_each(|exchange| exchange.handle(ORIGIN_MS + now_ms, bytes));
        // A real meter goes on asking, since anyone can forge a hint. Nobody does here.
        let is_refused =
            |it: &Exchange| it.direct().notices().refusals().count() >= self.plan.threshold.witnesses();
        let Some(over) = exchange.take_if(|it| it.poll_timeout().is_none() || is_refused(it)) else {
            return self.wake(now_ms, index);
        };
        let (over, planned) = (over.direct(), &self.plan.sendings[*sending]);
        if self.plan.owes_receipts && is_sure(&self.plan, planned, *pick) {
            crate::log::count("relays.receipts_owed", 1);
            let link_ms = self.plan.radio.link.map_or(0, |(link, _)| 3 * link.receipts_ms());
            if over.outcome() != Some(Verdict::Saved)
                || now_ms > self.plan.schedule.cutoff(pick.interval) + 5_000 + link_ms
            {
                let detail =
                    format!("{pick:?} was sent in time, and ends with {:?} at {now_ms} ms", over.outcome());
                self.network.judge.fail(Rule::OnTime, detail);
            }
        }
        // Checking a receipt costs as much as all else that a meter does, so one stands for its sending.
        let is_sample = planned.reports[0] == *pick;
        self.network.judge.settle(*pick, over.outcome(), is_sample.then(|| over.receipt()));
        crate::log::count("datagrams.exchanges_finished", 1);
    }

    /// The first meter that still waits. None is owed an answer from a committee whose time had not come: a real
    /// meter has the handover, which says when that is, before it has the committee.
    pub fn debt(&self) -> Option<String> {
        let is_owed = |interval| self.stock.addressed(interval) <= self.network.judge.term(interval).epoch();
        let mut waiting = self.meters.iter().filter(|meter| meter.exchange.is_some());
        let Meter { sending, pick, .. } = waiting.find(|meter| is_owed(meter.pick.interval))?;
        Some(format!(
            "{pick:?}, sent in datagrams at {} ms, has no final answer",
            self.plan.sendings[*sending].at_ms
        ))
    }

    fn send(&mut self, now_ms: u64, index: usize, operator: Operator, bytes: Bytes) {
        let Meter { sending, pick, .. } = self.meters[index];
        let Sending { at_ms, to, others_after_ms, path, .. } = self.plan.sendings[sending];
        let peer = Peer { operator, slice: self.stock.slice_of(pick.meter) };
        let origin = Origin { meter: Some(index), pick, request_bytes: bytes.len() };
        let has_report = bytes.ends_with(self.stock.report(pick).report.bytes());
        let (plan, epoch) = (&self.plan, self.stock.addressed(pick.interval));
        for host in
            (0..plan.hosts.len()).filter(|&host| plan.hosts[host] == peer && plan.is_member(host, epoch))
        {
            let Some(after_ms) = (if to.contains(host) { Some(0) } else { others_after_ms }) else {
                continue;
            };
            let sent_ms = now_ms.max(at_ms + after_ms);
            let request = Datagram { host, origin, bytes: bytes.clone(), has_report };
            let mut replays = Vec::from_iter(self.air.overhear(sent_ms, &request));
            if path == Path::Relayed && is_for_relay(&bytes) {
                replays.extend(self.air.hound(sent_ms, &request));
            }
            let copies = self.air.carry(sent_ms, &bytes).into_iter().map(|at_ms| (at_ms, request.clone()));
            copies
                .chain(replays)
                .for_each(|(at_ms, copy)| self.network.schedule(at_ms, Event::Request(copy)));
        }
    }
}

impl Exchange {
    fn poll_transmit(&mut self, now: UnixMs) -> Option<(Operator, Vec<u8>)> {
        match self {
            Self::Direct(direct) => direct.poll_transmit(now),
            Self::Relayed(relayed) => relayed.poll_transmit(now),
        }
    }

    fn poll_timeout(&self) -> Option<UnixMs> {
        match self {
            Self::Direct(direct) => direct.poll_timeout(),
            Self::Relayed(relayed) => relayed.poll_timeout(),
        }
    }

    fn handle(&mut self, now: UnixMs, datagram: &[u8]) {
        match self {
            Self::Direct(direct) => direct.handle(now, datagram),
            Self::Relayed(relayed) => relayed.handle(now, datagram),
        };
    }

    fn direct(&self) -> &Direct {
        match self {
            Self::Direct(direct) => direct,
            Self::Relayed(relayed) => relayed.direct(),
        }
    }
}

/// Whether a report is its meter's only one, starts in good time, and can reach every operator.
fn is_sure(plan: &Plan, sending: &Sending, pick: Pick) -> bool {
    let mut all = plan.sendings.iter().flat_map(|sending| &sending.reports);
    all.all(|other| other.meter != pick.meter || other.kind == Kind::Honest)
        && sending.to == plan.everyone()
        && sending.at_ms + SURE_MS <= plan.schedule.cutoff(pick.interval)
}

fn is_for_relay(datagram: &[u8]) -> bool {
    matches!(coap::read_request(datagram), Ok((_, Request::Relay(_))))
}
