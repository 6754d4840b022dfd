//! Who sends each report, and who passes it without waiting for the node.

use super::NODE;
use crate::fleet::{Fleet, Signed};
use anyhow::{Result, ensure};
use bytes::Bytes;
use gridsum_aggregator::Seat;
use gridsum_aggregator::relay::message::{Forward, Forwarded, ForwardedGroup, RelayMessage};
use gridsum_crypto::{Clue, dealing};
use gridsum_node::peers::Envelope;
use gridsum_protocol::datagram::relay_group_reports;
use gridsum_protocol::lane::Slot;
use gridsum_protocol::{Operator, OperatorSet, ReportId};
use rand::SeedableRng;
use rand::seq::SliceRandom;

/// About so many reports are sent at a time.
pub(super) const STEP_READINGS: usize = 4096;
/// As in a real relay's forward during a burst.
const FORWARD_REPORTS: usize = 128;

pub(super) struct Script {
    /// The node's.
    pub seat: Seat,
    /// By slot.
    reports: Vec<Signed>,
    pub ids: Vec<ReportId>,
    /// In the order of sending. Operators take turns to relay them.
    groups: Vec<Vec<Slot>>,
    /// By line.
    first_checkers: Vec<OperatorSet>,
}

impl Script {
    /// Meters send in no order, and relays form full groups of one line, as in a burst.
    pub fn new(seat: Seat, fleet: Fleet) -> Result<Self> {
        let mut reports = fleet.into_reports();
        reports.sort_by_cached_key(|it| seat.find(it.parcel.meter()).ok());
        let slots =
            reports.iter().map(|it| seat.find(it.parcel.meter()).ok().filter(|_| it.parcel.interval() == 0));
        ensure!(
            slots.eq((0..seat.slots() as Slot).map(Some)),
            "each meter must have one reading, of interval 0"
        );
        let (mut lines, mut rng) =
            (vec![Vec::new(); seat.lines()], rand_chacha::ChaCha20Rng::seed_from_u64(0));
        (0..seat.slots() as Slot).for_each(|slot| lines[seat.line(slot)].push(slot));
        lines.iter_mut().for_each(|line| line.shuffle(&mut rng));
        let size = relay_group_reports(seat.threshold());
        let mut groups: Vec<_> = lines.iter().flat_map(|line| line.chunks(size)).map(Vec::from).collect();
        groups.shuffle(&mut rng);
        let checkers =
            |line: &Vec<_>| line.first().map(|&slot| seat.first_checkers(0, slot)).unwrap_or_default();
        let (first_checkers, ids) =
            (lines.iter().map(checkers).collect(), reports.iter().map(|it| it.parcel.id()).collect());
        Ok(Self { seat, reports, ids, groups, first_checkers })
    }

    pub fn readings(&self) -> usize {
        self.reports.len()
    }

    pub fn report(&self, slot: Slot) -> &Signed {
        &self.reports[slot as usize]
    }

    /// Whether a peer passes a report only after the node has, since it waits for the node to check the signature.
    pub fn awaits_node(&self, peer: Operator, slot: Slot) -> bool {
        let first = self.first_checkers[self.seat.line(slot)];
        first.contains(NODE) && !first.contains(peer)
    }

    /// One stand-in's part of each step.
    pub fn steps(&self, peer: Operator) -> Vec<Step> {
        let (operators, size) = (self.seat.threshold().size(), relay_group_reports(self.seat.threshold()));
        let (groups, mut numbers) = (Vec::from_iter(self.groups.iter().enumerate()), 0..);
        let step = |groups: &[(usize, &Vec<Slot>)]| {
            let relayed: Vec<_> =
                groups.iter().filter(|(turn, _)| turn % operators == peer.index()).collect();
            let forward = |(groups, number): (&[&(usize, &Vec<Slot>)], u64)| {
                let groups = groups.iter().map(|(turn, slots)| self.group(*turn as u64, slots)).collect();
                Envelope::Relay(RelayMessage::Forward(Forward { number, interval: 0, groups })).encode()
            };
            let slots = groups.iter().flat_map(|(_, slots)| *slots).copied();
            Step {
                forwards: relayed.chunks(FORWARD_REPORTS / size).zip(&mut numbers).map(forward).collect(),
                forwards_so_far: numbers.start,
                passes: slots.filter(|&slot| !self.awaits_node(peer, slot)).collect(),
            }
        };
        groups.chunks(STEP_READINGS / size).map(step).collect()
    }

    /// For each step, one stand-in's share of the meters that have picked the node as their relay.
    pub fn meters(&self, peer: Operator) -> Vec<Vec<Slot>> {
        let (operators, size) = (self.seat.threshold().size(), relay_group_reports(self.seat.threshold()));
        let mut steps = vec![Vec::new(); self.groups.len().div_ceil(STEP_READINGS / size)];
        let groups = self.groups.iter().enumerate().skip(operators * (peer.index() - 1));
        for (turn, slots) in groups.step_by(operators * (operators - 1)) {
            steps[turn / (STEP_READINGS / size)].extend(slots);
        }
        steps
    }

    fn group(&self, serial: u64, slots: &[Slot]) -> ForwardedGroup {
        let reports = slots.iter().map(|&slot| &self.report(slot).parcel.report()[..]);
        let member = |(&slot, clue): (&Slot, Clue)| {
            let Signed { parcel, keys } = self.report(slot);
            let clued = [&parcel.report()[..], &clue].concat();
            (Forwarded::Report(clued.into()), keys[NODE.index()].short_ticket(&parcel.id()))
        };
        ForwardedGroup::new(
            Some(serial),
            slots.iter().zip(dealing::clues(reports, self.seat.threshold())).map(member),
        )
    }
}

/// What one stand-in sends at a time.
pub(super) struct Step {
    pub forwards: Vec<Bytes>,
    /// With those of earlier steps.
    pub forwards_so_far: u64,
    /// The reports, of all relays, that it passes soon after.
    pub passes: Vec<Slot>,
}
