//! Finding out whether another machine has served in this worker's name since this one last did.
//!
//! A machine that has stayed up cannot see that by itself. So each boot has a [`Life`], and each peer keeps on disk the
//! one that the worker last *claimed*.
//!
//! - A worker that has **moved** to another machine claims its life at once, and waits until `2f + 1` peers have noted it.
//!   So does one that is in doubt, for the intervals that it doubts.
//! - Any other first only asks, and waits until `2f` peers name a life that it has had. Those include an honest one of any
//!   `2f + 1`. It claims nothing until then, since that would wipe out what they know.
//! - If `f + 1` name another, it has moved. One that starts late with no record must be noted too, and so must
//!   one on time while the [first anchor](super::FirstAnchor) could vouch for another. A clock that was never
//!   set shows a start on time too, so one that is far before the first interval must be borne out by peers.
//!
//! The anchor may stand in for the last of the `2f + 1`. But a machine that this record does not know may have had another
//! anchor, and only one honest peer of the `2f` need have heard of it. So a worker asks each peer before it claims, and
//! claims [another form](Life::after_stranger) of its life in place of a strange one. Such a note does not count towards the
//! `2f`, until the anchor's cell has been broken off.
//!
//! Two such sets meet only within one committee. So each epoch has its own clearance, and a machine that has ever moved
//! must be noted again when the members change.

use super::anchoring::permit;
use super::clock::MonotonicMs;
use crate::membership::{Membership, neighbours};
use crate::peers::{ArchiveMessage, DropReason, Envelope, LivesMessage};
use crate::storage::StoreError;
use crate::worker::services::Services;
use crate::{Life, Participation, Runtime};
use gridsum_aggregator::Standing;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Interval, UnixMs};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// How many of peers' messages may wait.
pub(crate) const QUEUE_MAX: usize = 16;
/// How often a peer is told again, until it has noted this worker's life.
const PERIOD: Duration = Duration::from_millis(100);
/// A note takes a sync that rounds may wait behind. So the wait for a peer's next one doubles each time, between these.
const NOTE_MS: (u64, u64) = (50, 30_000);

/// How far it is known that this machine is the last to have served.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Clearance {
    /// Too few peers have answered.
    #[default]
    Asking,
    /// The same, but some have named a life that it has not had.
    Challenged,
    /// It may not be the first machine, and too few peers have noted that.
    Moving,
    Cleared,
    /// `2f + 1` peers have noted its life too.
    Noted,
}

impl Clearance {
    /// A clone of a machine takes itself for the same one after a boot. So one that is in doubt must be noted too.
    pub fn suffices_for(self, standing: Standing) -> bool {
        self >= if standing == Standing::InDoubt { Self::Noted } else { Self::Cleared }
    }
}

/// The clearances of this process. Only a move lowers them.
#[derive(Default)]
pub(crate) struct Clearing(Mutex<Clearances>);

#[derive(Default)]
struct Clearances {
    by_epoch: BTreeMap<u32, Clearance>,
    /// What it has in every epoch, because its operator says so or because no machine can have served before.
    least: Clearance,
    /// The epochs in which `2f` peers have noted its life, and had known of no strange one.
    nearly_noted: BTreeSet<u32>,
    /// Whether `f + 1` peers have named a life that it has not had, or fewer have and it costs nothing to believe them.
    has_rival: bool,
}

impl Clearing {
    pub fn clearance(&self, committee: &Committee) -> Clearance {
        let Clearances { by_epoch, least, .. } = &*self.0.lock();
        by_epoch.get(&committee.terms().epoch).copied().unwrap_or_default().max(*least)
    }

    /// Whether it waits for more peers than any restart does.
    pub fn is_doubtful(&self, committee: &Committee) -> bool {
        matches!(self.clearance(committee), Clearance::Challenged | Clearance::Moving)
    }

    /// Whether one more note would clear it even if it is in doubt.
    pub fn lacks_one_note_at_most(&self, committee: &Committee) -> bool {
        self.0.lock().nearly_noted.contains(&committee.terms().epoch)
    }

    pub fn has_rival(&self) -> bool {
        self.0.lock().has_rival
    }

    /// Takes the operator's word.
    pub fn waive(&self) {
        self.0.lock().least = Clearance::Cleared;
    }

    fn is_waived(&self) -> bool {
        self.0.lock().least == Clearance::Cleared
    }

    fn raise(&self, committee: &Committee, to: Clearance) {
        let by_epoch = &mut self.0.lock().by_epoch;
        let clearance = by_epoch.entry(committee.terms().epoch).or_default();
        *clearance = to.max(*clearance);
    }
}

/// The adopted committees in which the worker may yet take part, each with its first interval.
pub(crate) fn committees(membership: &Membership, record: &Participation) -> Vec<(Interval, Arc<Committee>)> {
    let (oldest, configuration) = (membership.oldest_live().max(record.floor()), membership.configuration());
    let chain = configuration.history.committee_chain();
    let epoch = chain.committee_at(oldest).terms().epoch;
    let is_ahead = |it: &Committee| it.terms().epoch >= epoch && membership.place_in(it).is_some();
    // One that has lost its data does not know its committee until it has read enough totals.
    let known = chain.epochs().filter(|_| oldest < configuration.horizon());
    known.filter(|(_, it)| is_ahead(it)).map(|(first, it)| (first, it.clone())).collect()
}

pub(crate) struct LifeKeeper<E: Runtime> {
    services: Arc<Services<E>>,
    membership: Membership,
    started_ms: MonotonicMs,
    /// Whether this process has put the record in doubt, as the worker may have served elsewhere until now.
    has_moved: bool,
    peers: BTreeMap<PublicKey, PeerLives>,
}

struct PeerLives {
    /// What it last said.
    said: LivesMessage,
    /// When its next claim may be noted, and the wait that follows.
    next_note: (MonotonicMs, u64),
}

impl<E: Runtime> LifeKeeper<E> {
    pub fn new(services: Arc<Services<E>>, membership: Membership) -> Self {
        let (started_ms, peers) = (services.monotonic_ms(), BTreeMap::new());
        Self { started_ms, has_moved: false, services, membership, peers }
    }

    pub async fn run(mut self, context: E, mut messages: mpsc::Receiver<(PublicKey, LivesMessage)>) {
        let mut tick = Box::pin(context.sleep(Duration::ZERO));
        loop {
            let (claim, mut asker, mut newcomer) = (self.claim(), None, None);
            let is_tick = tokio::select! {
                biased;
                () = &mut tick => true,
                Some((from, said)) = messages.recv() => {
                    if said.committee != self.membership.first_fingerprint() {
                        self.services.metrics().note_drop(DropReason::Misdirected);
                        continue;
                    }
                    let is_new = !self.peers.contains_key(&from);
                    self.peers.entry(from).or_insert(PeerLives { said, next_note: (0, NOTE_MS.0) }).said = said;
                    asker = said.asks.then_some(from);
                    newcomer = is_new.then_some(from);
                    false
                }
            };
            // A write that fails is tried again. Rounds fail on the same disk, and raise the alarm.
            let _ = self.note_claims().await;
            let _ = self.review().await;
            asker.into_iter().for_each(|asker| self.tell(asker, false));
            if is_tick {
                tick.set(context.sleep(PERIOD));
            }
            if is_tick || self.claim() != claim {
                let peers = self.membership.peer_keys();
                self.peers.retain(|peer, _| peers.contains(peer));
                let lacks =
                    |peer: &PublicKey| self.claim_at(peer).is_none_or(|life| self.named(peer) != Some(life));
                peers.into_iter().filter(lacks).for_each(|peer| self.tell(peer, true));
            } else if let Some(peer) =
                newcomer.filter(|it| self.claim_at(it).is_some_and(|life| self.named(it) != Some(life)))
            {
                self.tell(peer, true);
            }
        }
    }

    fn claim(&self) -> Option<Life> {
        self.services.participation.life().filter(|_| self.may_claim())
    }

    fn may_claim(&self) -> bool {
        let Clearances { by_epoch, least, .. } = &*self.services.lives.0.lock();
        self.has_moved || by_epoch.values().chain([least]).any(|it| *it >= Clearance::Moving)
    }

    /// Whether its claim may replace a strange life. The committee that has cleared it may be one that has since ended.
    fn may_overwrite(&self) -> bool {
        let (membership, lives) = (&self.membership, &self.services.lives);
        let is_cleared = |(_, it): &(_, Arc<Committee>)| lives.clearance(it) >= Clearance::Cleared;
        let is_certain =
            membership.last_opened(self.services.now()) < Some(membership.configuration().horizon());
        self.has_moved
            || lives.is_waived()
            || is_certain && committees(membership, &self.services.participation).iter().all(is_cleared)
    }

    /// The life that a peer has last named as this worker's.
    fn named(&self, peer: &PublicKey) -> Option<Life> {
        self.peers.get(peer).map(|it| it.said.yours)
    }

    /// What a peer is to note.
    fn claim_at(&self, peer: &PublicKey) -> Option<Life> {
        let (record, life, named) = (&self.services.participation, self.claim()?, self.named(peer)?);
        let is_plain = record.is_plainly_own(named) || self.services.anchor.is_broken_off();
        (record.has_had(named) || self.may_overwrite()).then_some(if is_plain {
            life
        } else {
            life.after_stranger()
        })
    }

    fn tell(&self, peer: PublicKey, asks: bool) {
        let (yours, claim) = (self.services.participation.life_of(&peer), self.claim_at(&peer));
        let committee = self.membership.first_fingerprint();
        let message = ArchiveMessage::Lives(LivesMessage { claim, yours, asks, committee });
        self.services.outbox.send([peer], &Envelope::Archive(message));
    }

    async fn note_claims(&mut self) -> Result<(), StoreError> {
        let (record, now) = (&self.services.participation, self.services.monotonic_ms());
        let mut claims = Vec::new();
        for (peer, PeerLives { said, next_note: (due, wait_ms) }) in &mut self.peers {
            if let Some(life) = said.claim.filter(|life| now >= *due && *life != record.life_of(peer)) {
                (*due, *wait_ms) = (now + *wait_ms, NOTE_MS.1.min(2 * *wait_ms));
                claims.push((*peer, life));
            }
        }
        if claims.is_empty() { Ok(()) } else { record.note_lives(claims, &self.membership.peer_keys()).await }
    }

    async fn review(&mut self) -> Result<(), StoreError> {
        let services = self.services.clone();
        let (record, lives) = (&services.participation, &services.lives);
        permit::end_if_declined(&services, &self.membership).await?;
        // It is asked first, since the clock may be set between the two questions.
        let may_be_unset = services.clock.may_be_unset(self.membership.opening(0));
        if !lives.is_waived() && (record.is_blank() || record.is_first_machine()) && self.has_never_served() {
            let first_anchor = self.start().and_then(|start| services.anchor.first_at(start));
            if !record.is_blank() || first_anchor.is_none() {
                if may_be_unset {
                    return Ok(());
                }
                record.begin_on_time().await?;
                lives.waive();
            } else if permit::is_pending(&services) {
                return Ok(());
            } else if record.is_anchor_as_left() {
                // The voucher writes it to the cell, and so uses the first anchor up.
                return record.begin_life(services.monotonic_ms()).await;
            }
        }
        let committees = committees(&self.membership, record);
        if !self.has_moved && !lives.is_waived() {
            // Whether another machine may have served depends on when this process started. No round opens meanwhile.
            if self.start().is_none() && committees.iter().any(|(_, it)| record.is_unknown_to(it)) {
                return Ok(());
            }
            self.look_for_a_move(&committees).await?;
        }
        for (_, committee) in &committees {
            let found = match self.naming(committee, |life| record.has_had(life)) {
                _ if self.has_moved && record.is_unknown_to(committee) => Clearance::Moving,
                own if own >= 2 * committee.threshold().faults() && !record.is_unknown_to(committee) => {
                    Clearance::Cleared
                }
                own if own >= 2 * committee.threshold().faults() => Clearance::Moving,
                own if own < self.naming(committee, |_| true) => Clearance::Challenged,
                _ => Clearance::Asking,
            };
            lives.raise(committee, found);
        }
        let knows_no_other = |(_, it): &(_, Arc<Committee>)| {
            lives.clearance(it) >= Clearance::Cleared
                || self.naming(it, |life| record.has_had(life)) >= 2 * it.threshold().faults()
        };
        if !committees.is_empty() && committees.iter().all(knows_no_other) {
            record.note_no_other_machine();
        }
        // A boot that never reaches its anchor says nothing, so it must not put the anchor's cell out of date.
        let (is_due, is_pending) =
            (self.may_claim() && record.life().is_none(), permit::is_pending(&services));
        record.note_claim_held_back(is_due && is_pending);
        if is_due && !is_pending {
            record.begin_life(services.monotonic_ms()).await?;
        }
        let claim = self.claim();
        for (_, committee) in &committees {
            let plain = self.naming(committee, |life| Some(life) == claim);
            let notes = plain + self.naming(committee, |life| Some(life) == claim.map(Life::after_stranger));
            if plain >= 2 * committee.threshold().faults() {
                lives.0.lock().nearly_noted.insert(committee.terms().epoch);
            }
            let is_noted = notes >= committee.threshold().quorum();
            if is_noted && notes > plain && self.is_past_its_start() {
                lives.0.lock().has_rival = true;
            }
            if is_noted || lives.is_waived() {
                record.end_move(committee).await?;
            }
            if is_noted {
                lives.raise(committee, Clearance::Noted);
            }
        }
        Ok(())
    }

    /// Puts the record in doubt if another machine may have served, in any committee that has not cleared this one.
    async fn look_for_a_move(&mut self, committees: &[(Interval, Arc<Committee>)]) -> Result<(), StoreError> {
        let services = self.services.clone();
        let (record, lives) = (&services.participation, &services.lives);
        let (mut has_moved, mut is_late) = (record.is_moving(), false);
        for (first, committee) in committees.iter().filter(|(_, it)| lives.clearance(it) < Clearance::Cleared)
        {
            let threshold = committee.threshold();
            let has_rival = self.naming(committee, |life| !record.has_had(life)) >= threshold.witnesses();
            lives.0.lock().has_rival |= has_rival;
            has_moved |= has_rival;
            if record.is_blank() {
                is_late |= self.naming(committee, |life| record.has_had(life)) >= 2 * threshold.faults();
            } else if record.is_unknown_to(committee) {
                // An earlier machine could have served there, unless this process is older than the epoch.
                has_moved |= self.start().is_none_or(|start| start >= self.membership.opening(*first));
            }
        }
        if !has_moved && !is_late {
            return Ok(());
        }
        // Rounds that are open must be in doubt before any can be cleared. The supervisor sees to later ones.
        lives.0.lock().by_epoch.clear();
        lives.0.lock().nearly_noted.clear();
        record.doubt_through(services.clock.trusted_ms().and_then(|ms| self.membership.last_opened(ms)));
        match has_moved {
            true => record.begin_move(services.monotonic_ms()).await?,
            false => record.begin_late(services.monotonic_ms()).await?,
        }
        self.has_moved = true;
        Ok(())
    }

    /// How many of a committee's other operators name such a life.
    fn naming(&self, committee: &Committee, test: impl Fn(Life) -> bool) -> usize {
        let Some(me) = self.membership.place_in(committee) else { return 0 };
        let peers = neighbours(committee, me).filter(|(peer, _)| peer.operator != me.operator);
        peers.filter_map(|(_, worker)| self.named(&worker.link_key)).filter(|life| test(*life)).count()
    }

    /// When this process started, once the clock is trusted.
    fn start(&self) -> Option<UnixMs> {
        let running_ms = self.services.monotonic_ms().saturating_sub(self.started_ms);
        self.services.clock.trusted_ms().map(|ms| ms.saturating_sub(running_ms))
    }

    /// Whether every interval that had opened when this process started is over, so that none needs the anchor's word.
    fn is_past_its_start(&self) -> bool {
        self.start()
            .is_some_and(|start| self.membership.last_opened(start) < Some(self.membership.oldest_live()))
    }

    /// Whether this process started before the worker's first interval opened, when no machine can have served.
    fn has_never_served(&self) -> bool {
        let had_no_place = |interval: Interval| {
            interval < self.membership.configuration().horizon()
                && self.membership.place_in(&self.membership.committee_at(interval)).is_none()
        };
        let is_new = |opened| {
            had_no_place(opened) && had_no_place(self.membership.configuration().settled.min(opened))
        };
        self.start().is_some_and(|start| self.membership.last_opened(start).is_none_or(is_new))
    }
}
