//! Sends junk as fast as the links take it: noise, damaged copies of real messages, extreme numbers, and
//! well-formed messages far beyond their limits, each kind chosen to cost its receiver the most.

use super::{Attack, Fate};
use crate::plot::Plot;
use bytes::Bytes;
use gridsum_aggregator::message::{MESSAGE_BYTES_MAX, Message, Order, Status};
use gridsum_node::peers::{ArchiveMessage, EngineChannel, Envelope, TotalsPiece};
use gridsum_protocol::compact::{CompactBatch, Form};
use gridsum_protocol::keys::{Endorsement, Signature};
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Batch, Body, Head, Proposal, Slot};
use gridsum_protocol::sums::PartialSums;
use gridsum_protocol::totals::{SignedSummary, Statement, Summary};
use gridsum_protocol::{Hash, Interval, Operator, OperatorSet, ReportId};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// Small messages for each tick and thousand meters. At the most they use up the links' own rate limit.
const SMALL_PER_THOUSAND: usize = 2;
const SMALL_MAX: usize = 70;
const REQUEST: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct Flood {
    /// The large messages for an interval, made once.
    large: Option<(Interval, Vec<Bytes>)>,
}

impl Attack for Flood {
    fn tick(&mut self, plot: &mut Plot) {
        let Some(interval) = plot.interval() else { return };
        self.large.take_if(|(made_for, _)| *made_for != interval);
        let (_, large) = self.large.get_or_insert_with(|| (interval, large(plot, interval)));
        if let Some(bytes) = large.choose(&mut plot.rng) {
            plot.lie_to_all(bytes.clone());
        }
        for _ in 0..(plot.meters() * SMALL_PER_THOUSAND / 1000).clamp(2, SMALL_MAX) {
            let interval = interval.saturating_sub(plot.rng.random_range(0..2));
            small(plot, interval).into_iter().for_each(|envelope| plot.lie_to_all(envelope.encode()));
        }
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        if plot.rank(to) == 0 && !plot.is_liar(to) {
            let mut bytes = envelope.encode().to_vec();
            let position = plot.rng.random_range(0..bytes.len());
            bytes[position] ^= 1 << plot.rng.random_range(0..8);
            plot.lie_to_all(bytes.into());
        }
        Fate::Pass
    }

    /// Among the junk are requests that need an answer, which shows that the junk around them was read.
    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        if let Envelope::Round(interval, Message::Status(status)) = envelope
            && let Some(&tip) = status.heads.get(plot.me.index()).filter(|_| !plot.is_liar(from))
            && let Some(compact) = unsigned_next(plot, tip)
        {
            plot.lie(from, &Envelope::Round(*interval, Message::Compact(compact)));
        }
        let is_reply = matches!(envelope, Envelope::Round(_, Message::Reports { request: REQUEST, .. }));
        plot.score.heard += u64::from(is_reply);
        !is_reply
    }
}

fn small(plot: &mut Plot, interval: Interval) -> Option<Envelope> {
    let extremes = [0, 1, u32::MAX - 1, u32::MAX];
    let mut extreme = || extremes[plot.rng.random_range(0..extremes.len())];
    let (number, head) =
        (extreme(), Head { batches: extreme(), entries: extreme(), digest: Hash::default() });
    let (anyone, everyone) = (Operator(plot.rng.random_range(0..20)), OperatorSet(u16::MAX));
    let heads = vec![head; plot.seat.threshold().size()];
    let order = Order { request: number, bytes: number, whole: number % 2 == 0 };
    let message = match plot.rng.random_range(0..16) {
        0 => Message::Status(Status {
            heads,
            decided: true,
            sums: everyone,
            endorsements: everyone,
            piece: 0,
            booted: false,
            cold: true,
            checking: false,
        }),
        1 => Message::Pull { author: anyone, after: number, order },
        2 => Message::Backfill { head, after: number, order },
        3 => Message::Fetch { request: REQUEST, entries: vec![plot.phantom(number, 0)] },
        4 => Message::Certificate(noise(plot, 400)),
        5 => Message::Proposal(Proposal { seals: plot.seals_with(interval, &heads, 0), amendment: None }),
        6 => {
            let batch = unsigned(anyone, head, Body::Seal(heads));
            let link = batch.link(&plot.seat.scope(interval));
            Message::Fork(Box::new([link.clone(), link]))
        }
        7 => Message::Batches(vec![unsigned(anyone, Head::default(), Body::End)]),
        8 => return plot.scene(interval).ballots.nullify(u64::MAX - u64::from(number)),
        9 => {
            let (view, digest) = (plot.rng.random_range(1..20), Hash(plot.rng.random()));
            let ballots = &plot.scene(interval).ballots;
            return ballots.support(&ballots.block(view, digest.into())).into_iter().next();
        }
        10 => {
            let channels = [EngineChannel::Votes, EngineChannel::Certificates, EngineChannel::Repair];
            return Some(Envelope::Engine(interval, *channels.choose(&mut plot.rng)?, noise(plot, 100)));
        }
        11 => Message::Compact(unsigned_short(plot, interval)?),
        12 => Message::WantIds {
            request: 0,
            after: number,
            gaps: vec![(0..plot.rng.random_range(0..100)).collect()],
        },
        13 => Message::Ids { request: number, ids: vec![ReportId::default(); plot.rng.random_range(0..3)] },
        14 => Message::Run { request: number, batches: vec![Form::Compact(unsigned_short(plot, interval)?)] },
        _ => return Some(Envelope::Archive(ArchiveMessage::WantList { interval, after: number })),
    };
    Some(Envelope::Round(interval, message))
}

fn large(plot: &mut Plot, interval: Interval) -> Vec<Bytes> {
    let bytes = (plot.meters() * 50).clamp(4096, MESSAGE_BYTES_MAX - 4096);
    let (everyone, junk) = (OperatorSet(u16::MAX), Hash::default());
    let heads = vec![Head::default(); bytes / 40];
    let messages = [
        Message::Status(Status {
            heads,
            decided: false,
            sums: everyone,
            endorsements: everyone,
            piece: 0,
            booted: false,
            cold: true,
            checking: false,
        }),
        Message::Fetch { request: 0, entries: vec![plot.phantom(0, 0); bytes / 36] },
        Message::Reports { request: 1, reports: vec![noise(plot, 700); bytes / 704] },
        Message::Certificate(noise(plot, bytes)),
        Message::Sums(0, PartialSums::sign(plot.me, junk, vec![[[0; 32]; 2]; bytes / 64], plot.key())),
    ];
    let others = [
        Envelope::Engine(interval, EngineChannel::Certificates, noise(plot, bytes)),
        Envelope::Archive(ArchiveMessage::Holdings {
            lacks_lists: Vec::new(),
            below: 0,
            others: (0..bytes as u64 / 8).collect(),
            now_ms: 0,
            trusted_ms: Some(0),
            committee: plot.seat.committee.fingerprint(),
            time: None,
        }),
        Envelope::Archive(ArchiveMessage::Totals(oversigned(plot, interval, bytes / 65))),
    ];
    let envelopes = messages.into_iter().map(|message| Envelope::Round(interval, message)).chain(others);
    envelopes.map(|envelope| envelope.encode()).chain([noise(plot, bytes)]).collect()
}

/// Totals that are in order but for their signatures, each of which takes a full check to refuse.
fn oversigned(plot: &Plot, interval: Interval, signatures: usize) -> TotalsPiece {
    let summary = Summary {
        committee: plot.seat.committee.fingerprint(),
        epoch: plot.seat.committee.terms().epoch,
        interval: interval + 1,
        roster: plot.seat.roster.digest(),
        amendment: None,
        statements: 1,
        root: Statement::root(&[]),
    };
    let endorsement = Endorsement { operator: plot.me, signature: plot.key().sign(&Hash::default()) };
    let signed = SignedSummary { summary, signatures: vec![endorsement; signatures] };
    TotalsPiece { signed, index: 0, statements: Vec::new(), path: Vec::new() }
}

fn unsigned(author: Operator, previous: Head, body: Body) -> Batch {
    Batch { author, previous, body, signature: Signature([1; 64]) }
}

/// Phantoms with all their ids, on the tip that a peer has reported. So it reconstructs them, and finds the signature wrong.
fn unsigned_next(plot: &Plot, tip: Head) -> Option<CompactBatch> {
    let passes: Vec<_> = (0..plot.meters().min(32) as Slot).map(|slot| plot.phantom(slot, 0)).collect();
    let ids = (0..).zip(passes.iter().map(|entry| entry.id)).collect();
    let batch = unsigned(plot.me, tip, Body::Attested { passes, fails: Vec::new() });
    Some(CompactBatch { ids, ..CompactBatch::new(&batch, |_| true)? })
}

/// Phantoms at or just beyond the tip of the lane, where a receiver works on them and keeps them waiting.
fn unsigned_short(plot: &mut Plot, interval: Interval) -> Option<CompactBatch> {
    let me = plot.me;
    let mut previous = *plot.scene(interval).heads.get(me.index())?;
    previous.batches += plot.rng.random_range(0..4);
    let count = plot.rng.random_range(0..=plot.meters().min(BATCH_ENTRIES_MAX));
    let passes = (0..count as Slot).map(|slot| plot.phantom(slot, 0)).collect();
    CompactBatch::new(&unsigned(me, previous, Body::Attested { passes, fails: Vec::new() }), |_| true)
}

fn noise(plot: &mut Plot, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    plot.rng.fill_bytes(&mut bytes);
    bytes.into()
}
