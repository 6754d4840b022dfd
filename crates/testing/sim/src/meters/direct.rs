//! Meters that send their own datagrams to every operator.

use super::{Air, Datagram, Origin};
use crate::machine::ORIGIN_MS;
use crate::network::{Event, Network};
use crate::plan::{Path, Plan, Sending};
use crate::stock::{Pick, Stock};
use bytes::Bytes;
use gridsum_aggregator::Peer;
use gridsum_meter::exchange::Direct;
use gridsum_protocol::Operator;
use std::sync::Arc;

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
    exchange: Option<Direct>,
    /// The alarm that is on the agenda. Any others there are stale.
    alarm_ms: u64,
}

impl Fleet {
    /// Sets an alarm for every meter of the plan that goes direct.
    pub fn new(plan: Arc<Plan>, stock: Arc<Stock>, network: Arc<Network>) -> Self {
        let mut meters = Vec::new();
        for (index, sending) in plan.sendings.iter().enumerate().filter(|(_, it)| it.path == Path::Direct) {
            let now = ORIGIN_MS + sending.at_ms;
            for &pick in &sending.reports {
                let (signed, token) = (&stock.report(pick).signed, (meters.len() as u32).to_le_bytes());
                let (committee, sent_ms) =
                    (stock.addressee(pick.interval).clone(), if sending.candid { now } else { 0 });
                let exchange = Direct::new(committee, &signed.parcel, &signed.keys, token, sent_ms, now);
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
        let due_ms = meter.exchange.as_ref().and_then(Direct::poll_timeout).map(|due| due - ORIGIN_MS);
        if let Some(due_ms) = due_ms.filter(|due_ms| meter.alarm_ms <= now_ms || *due_ms < meter.alarm_ms) {
            meter.alarm_ms = due_ms;
            self.network.schedule(due_ms, Event::Alarm(index));
        }
    }

    /// Puts a worker's response on the air.
    pub fn respond(&mut self, now_ms: u64, index: usize, bytes: Bytes) {
        for at_ms in self.air.carry(now_ms) {
            self.network.schedule(at_ms, Event::Response(index, bytes.clone()));
        }
    }

    pub fn receive(&mut self, now_ms: u64, index: usize, bytes: &[u8]) {
        let Meter { sending, pick, exchange, .. } = &mut self.meters[index];
        exchange.iter_mut().for_each(|exchange| exchange.handle(ORIGIN_MS + now_ms, bytes));
        // A real meter goes on asking, since anyone can forge a hint. Nobody does here.
        let is_refused = |it: &Direct| it.notices().refusals().count() >= self.plan.threshold.witnesses();
        let Some(over) = exchange.take_if(|it| it.poll_timeout().is_none() || is_refused(it)) else {
            return self.wake(now_ms, index);
        };
        // Checking a receipt costs as much as all else that a meter does, so one stands for its sending.
        let is_sample = self.plan.sendings[*sending].reports[0] == *pick;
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
            "{pick:?}, sent direct at {} ms, has no final answer",
            self.plan.sendings[*sending].at_ms
        ))
    }

    fn send(&mut self, now_ms: u64, index: usize, operator: Operator, bytes: Bytes) {
        let Meter { sending, pick, .. } = self.meters[index];
        let Sending { at_ms, to, others_after_ms, .. } = self.plan.sendings[sending];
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
            let replay = self.air.overhear(sent_ms, &request);
            let copies = self.air.carry(sent_ms).into_iter().map(|at_ms| (at_ms, request.clone()));
            copies.chain(replay).for_each(|(at_ms, copy)| self.network.schedule(at_ms, Event::Request(copy)));
        }
    }
}
