//! The meters that have picked the node as their relay.

use super::{NODE, Stage};
use crate::clock::Clock;
use crate::fleet::{Signed, Wire};
use anyhow::{Context, Result, ensure};
use gridsum_client::now_ms;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::coap;
use gridsum_protocol::datagram::{Request, Subject};
use gridsum_protocol::lane::Slot;
use gridsum_protocol::receipt::{Receipt, ShortReceipt};
use std::collections::{HashSet, VecDeque};
use std::net::Ipv4Addr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// Enough to spread over the node's sockets.
const PORTS: usize = 16;
const RESEND: Duration = Duration::from_secs(5);

pub(super) struct Meters<'a> {
    stage: &'a Stage,
    wire: Wire,
    unanswered: HashSet<Slot, foldhash::fast::RandomState>,
    /// When each datagram was sent, and its counter.
    sent: VecDeque<(Instant, Slot, u32)>,
}

impl<'a> Meters<'a> {
    pub fn new(stage: &'a Stage) -> Result<Self> {
        stage.script.seat.committee.remember_receipts(1 << 18);
        let wire = Wire::open(&stage.network, Ipv4Addr::LOCALHOST, PORTS)?;
        Ok(Self { stage, wire, unanswered: HashSet::default(), sent: VecDeque::new() })
    }

    pub fn play(mut self, steps: Vec<Vec<Slot>>, clock: Clock) -> Result<()> {
        let mut sent = 0;
        while !self.stage.is_over.load(Relaxed) {
            while let Some(slots) =
                steps.get(sent).filter(|_| clock.until(0).is_zero() && self.stage.may_send(sent))
            {
                slots.iter().for_each(|&slot| self.send(slot, 1));
                sent += 1;
            }
            self.turn()?;
            std::thread::sleep(Duration::from_millis(2));
        }
        Ok(())
    }

    fn send(&mut self, slot: Slot, counter: u32) {
        let Signed { parcel, keys } = self.stage.script.report(slot);
        let datagram =
            coap::observe(slot as u16, &slot.to_le_bytes(), Request::envelope(parcel, keys, NODE, counter));
        self.wire.send(slot as usize, NODE.index(), datagram, now_ms());
        self.unanswered.insert(slot);
        self.sent.push_back((Instant::now(), slot, counter));
    }

    /// Takes the receipts that have come, and sends what is due.
    fn turn(&mut self) -> Result<()> {
        let (committee, mut receipts) = (&self.stage.script.seat.committee, Vec::new());
        while let arrivals = self.wire.receive(Duration::ZERO)
            && !arrivals.is_empty()
        {
            for arrival in arrivals {
                receipts.extend(self.receive(&arrival.bytes)?);
            }
        }
        ShortReceipt::verify_ahead(
            committee,
            receipts.iter().filter_map(|it| Some((it.short.clone()?, it.subject()))),
        );
        for receipt in receipts {
            ensure!(receipt.verify(committee)? == Verdict::Saved, "a receipt does not verify as saved");
            self.stage.acked.fetch_add(1, Relaxed);
        }
        let now = Instant::now();
        while let Some((_, slot, counter)) = self.sent.pop_front_if(|(at, ..)| *at + RESEND <= now) {
            if self.unanswered.contains(&slot) {
                self.stage.resent.fetch_add(1, Relaxed);
                self.send(slot, counter + 1);
            }
        }
        self.wire.flush();
        Ok(())
    }

    /// Returns a meter's first receipt.
    fn receive(&mut self, datagram: &[u8]) -> Result<Option<Receipt>> {
        let Some((token, response)) = coap::read_response(datagram) else { return Ok(None) };
        let slot = Slot::from_le_bytes(token[..].try_into()?);
        if !response.is_receipt() || !self.unanswered.remove(&slot) {
            return Ok(None);
        }
        let parcel = &self.stage.script.report(slot).parcel;
        let subject = Subject { interval: 0, meter: parcel.meter(), id: parcel.id() };
        response.into_receipt(parcel.epoch(), subject).map(Some).context("a receipt is for another report")
    }
}
