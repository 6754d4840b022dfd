//! What a worker's lane says of the meters that its operator's register disowns.
//!
//! Only a lead worker reads the register. It tells its other workers the very meters that its own lane began with, and keeps
//! those in the round's log for its later runs. So no worker can name an older register than its lead did.
//! Nothing waits for this. A worker that is not told before it seals names nothing, and vouches for no meter.

use crate::discounts::{self, Disowned};
use crate::lanes::Lanes;
use crate::message::{DISOWNED_METERS_MAX, DisownedPiece, Message};
use crate::params::{DISOWNED_RETRIES_MAX, DISOWNED_RETRY_METERS};
use crate::{Action, Context, Handled, Misbehaviour, Peer, Record, Seat, Uptime, ensure};
use gridsum_protocol::lane::{Body, Names, Slot};
use gridsum_protocol::{Hash, MeterId, Slice, wire};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Declarer {
    /// What the register disowns now. Only a lead worker uses it.
    pub disowned: Arc<Disowned>,
    /// What a lead worker tells each of the others.
    for_workers: BTreeMap<Slice, Telling>,
    /// What any other worker has been told, until its lane has it.
    from_lead: Option<Told>,
    /// Whether its lane is known to have it.
    has_named: bool,
}

/// One worker's list, which is sent a piece at a time, round and round.
#[derive(Default)]
struct Telling {
    pieces: Vec<DisownedPiece>,
    next: usize,
    due: Option<Uptime>,
}

/// The pieces of one list that have come, by their indexes.
struct Told {
    list: Hash,
    count: u16,
    slots: BTreeMap<u16, Vec<Slot>>,
}

impl Declarer {
    /// The batches that begin a lead worker's lane. The caller must write them at once, and then call [`Self::note_declared`].
    pub fn declare(&self, seat: &Seat) -> Vec<Body> {
        if seat.me.slice != 0 {
            return Vec::new();
        }
        let is_afar = |meter| seat.committee.slice_of(meter) != 0;
        discounts::declaration(&self.disowned, &seat.roster, is_afar)
    }

    /// Sets aside each other worker's part of what has just been declared. It follows the declaration in the log, so no
    /// later run finds a part that its lane did not begin with.
    pub fn note_declared(&mut self, seat: &Seat, cx: &mut Context) {
        let mut by_slice = vec![Vec::new(); usize::from(seat.committee.slices())];
        for &meter in self.disowned.values().flatten() {
            by_slice[usize::from(seat.committee.slice_of(meter))].push(meter);
        }
        for (slice, meters) in (0..).zip(by_slice).skip(1) {
            for piece in pieces(&meters) {
                cx.record(Record::Telling(slice, piece.clone()));
                self.add_piece(slice, piece);
            }
        }
    }

    /// Takes a piece to tell a worker, now or on replay.
    pub fn add_piece(&mut self, slice: Slice, piece: DisownedPiece) {
        self.for_workers.entry(slice).or_default().pieces.push(piece);
    }

    /// Tells a lead's other workers, again and again, since their rounds may open later or restart.
    ///
    /// A lane that began with no declaration disowns nothing. That is worth telling only if another lane declares something.
    pub fn tell_workers(&mut self, seat: &Seat, lanes: &Lanes, cx: &mut Context) {
        let declares = |author| lanes.followed(author, 0).next().map(|first| first.disowned().is_some());
        if self.for_workers.is_empty()
            && declares(cx.me) == Some(false)
            && cx.others().any(|peer| declares(peer) == Some(true))
        {
            for slice in 1..seat.committee.slices() {
                pieces(&[]).into_iter().for_each(|piece| self.add_piece(slice, piece));
            }
        }
        let now = cx.now();
        for (&slice, telling) in self.for_workers.iter_mut().filter(|(_, it)| it.due <= Some(now)) {
            let (piece, count) = (&telling.pieces[telling.next], telling.pieces.len());
            let retries =
                telling.pieces[0].meters.len().div_ceil(DISOWNED_RETRY_METERS).clamp(1, DISOWNED_RETRIES_MAX);
            cx.act(Action::Send(vec![Peer { operator: cx.me, slice }], Message::Disowned(piece.clone())));
            telling.due = Some(now + cx.tuning.retry_ms * retries as u64 / count as u64);
            telling.next = (telling.next + 1) % count;
        }
    }

    /// Takes what another of this operator's workers says is disowned.
    pub fn receive(&mut self, from: Peer, piece: DisownedPiece, seat: &Seat) -> Handled {
        ensure(
            from.slice == 0 && seat.me.slice != 0 && piece.index < piece.count,
            Misbehaviour::Misdirected,
        )?;
        if !self.has_named {
            // Pieces of two lists could leave out a meter that both have.
            self.from_lead.take_if(|told| (told.list, told.count) != (piece.list, piece.count));
            let fresh = Told { list: piece.list, count: piece.count, slots: BTreeMap::new() };
            let slots = || piece.meters.iter().filter_map(|&meter| seat.roster.slot(meter)).collect();
            self.from_lead.get_or_insert(fresh).slots.entry(piece.index).or_insert_with(slots);
        }
        Ok(())
    }

    /// The batches in which a worker names what it has been told, once in its lane. The caller must write them at once.
    ///
    /// Part of a list would vouch for the rest, so there are none until every piece has come.
    pub fn name(&mut self, seat: &Seat, lanes: &Lanes) -> Vec<Body> {
        let Some(told) = self.from_lead.take_if(|told| told.slots.len() == usize::from(told.count)) else {
            return Vec::new();
        };
        self.has_named = true;
        if lanes.followed(seat.me.operator, 0).any(|it| it.names().is_some() || it.disowned().is_some()) {
            return Vec::new();
        }
        Names::of(told.slots.into_values().flatten(), seat.roster.meters().len()).map(Body::Named).collect()
    }
}

/// There is always one. A roster has too few meters for their count to overflow.
pub(crate) fn pieces(meters: &[MeterId]) -> Vec<DisownedPiece> {
    let list = wire::digest("gridsum/1 disowned", &meters);
    let parts = Vec::from_iter(meters.chunks(DISOWNED_METERS_MAX).chain(meters.is_empty().then_some(meters)));
    let count = parts.len().try_into().unwrap_or(u16::MAX);
    (0..=u16::MAX)
        .zip(parts)
        .map(|(index, it)| DisownedPiece { list, index, count, meters: it.to_vec() })
        .collect()
}
