//! Taking amendments, spreading them, putting them to the vote, and following what the totals adopt.
//!
//! Only the round of the first unsettled interval ever hears of an amendment. That is the rule that makes one
//! summary proof of an adoption (see [`gridsum_protocol::history`]).

use super::docket::Docket;
use super::{SILENCE_MS, Standing, Worker, neighbours};
use crate::Runtime;
use crate::net::{AmendmentMessage, Envelope};
use crate::store::{Register, StoreError};
use gridsum_aggregator::Event;
use gridsum_protocol::amendment::{Amendment, AmendmentError, Change, Place, RUN_AMENDMENTS_MAX};
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::totals::SignedSummary;
use gridsum_protocol::{Hash, Interval, UnixMs};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

const PERIOD: Duration = Duration::from_millis(250);
const RETRY_MS: u64 = 2_000;
/// How many intervals pass between two bookmarks.
const BOOKMARK_INTERVALS: Interval = 16;
/// How many consents may wait, beside the utility's amendments. Each took a quorum to sign, so rivals are rare.
const CONSENTS_MAX: usize = 8;
/// More than a docket holds, with its consents and its reserved places.
const CLAIMS_MAX: usize = 2 * RUN_AMENDMENTS_MAX;
/// How many of peers' messages may wait, and how many amendments that were handed in.
pub(super) const QUEUE_MAX: usize = 64;

/// An amendment that was handed in, and who waits for the answer.
pub(super) type Submission = (Arc<Amendment>, oneshot::Sender<Result<(), SubmitError>>);

/// Why a worker does not take an amendment.
#[derive(Debug, thiserror::Error)]
pub enum SubmitError {
    /// No honest worker with the same history would.
    #[error(transparent)]
    Refused(#[from] AmendmentError),
    /// Worth trying again.
    #[error("too many amendments are waiting; try again once some have been adopted")]
    Full,
    /// The disk.
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub(super) struct Registrar<E: Runtime> {
    worker: Arc<Worker<E>>,
    register: Register<E>,
    docket: Docket,
    /// An amendment that the next totals adopt, and that has yet to be fetched.
    missing: Option<Hash>,
    /// What each peer last said that it holds and would vote for, and when.
    claims: BTreeMap<PublicKey, (UnixMs, Vec<(Hash, bool)>)>,
    /// The one request that is out with each peer.
    asked: BTreeMap<PublicKey, (UnixMs, Hash)>,
}

impl<E: Runtime> Registrar<E> {
    /// Gives the worker all the history that its disk has.
    pub async fn open(context: E, worker: Arc<Worker<E>>) -> Result<Self, StoreError> {
        let mut register = Register::open(context).await?;
        let mut history = History::clone(&worker.standing().history);
        let settled = register.replay(&mut history).await;
        let mut docket = Docket::default();
        register.waiting().await.into_iter().for_each(|amendment| docket.insert(Arc::new(amendment)));
        docket.prune(history.next_place());
        *worker.tenure.standing.write() = Standing { history: Arc::new(history), settled };
        let (claims, asked) = Default::default();
        let mut registrar = Self { worker, register, docket, missing: None, claims, asked };
        registrar.settle().await;
        Ok(registrar)
    }

    /// Peers and the utility have a queue each, and each turn serves both, so that neither can crowd out the other.
    pub async fn run(
        mut self,
        context: E,
        mut messages: mpsc::Receiver<(PublicKey, AmendmentMessage)>,
        mut submissions: mpsc::Receiver<Submission>,
    ) {
        let mut held = self.worker.archive.held();
        let mut tick = Box::pin(context.sleep(Duration::ZERO));
        loop {
            tokio::select! {
                biased;
                () = &mut tick => {
                    tick.set(context.sleep(PERIOD));
                    self.worker.relink();
                    self.canvass();
                }
                Ok(()) = held.changed() => self.warn_of_unapproved(),
                Some((amendment, reply)) = submissions.recv() => drop(reply.send(self.submit(amendment).await)),
                Some((from, message)) = messages.recv() => self.receive(from, message).await,
            }
            for (from, message) in std::iter::from_fn(|| messages.try_recv().ok()).take(QUEUE_MAX) {
                self.receive(from, message).await;
            }
            self.settle().await;
            self.fetch();
        }
    }

    /// Reads the totals in order, and adopts what they name.
    async fn settle(&mut self) {
        let Standing { mut history, mut settled } = self.worker.standing();
        let archive = &self.worker.clone().archive;
        while archive.is_published(settled)
            && let Some(totals) = archive.totals(settled).await
        {
            if let Some(last) = totals.signed.summary.amendment {
                let Some(longer) = self.adopt(&history, last, &totals.signed).await else { return };
                history = longer;
            }
            settled += 1;
            *self.worker.tenure.standing.write() = Standing { history: history.clone(), settled };
            if settled.is_multiple_of(BOOKMARK_INTERVALS) {
                // Without it, the next start only reads more.
                let _ = self.register.mark(settled, &history).await;
            }
        }
    }

    async fn adopt(&mut self, history: &History, last: Hash, proof: &SignedSummary) -> Option<Arc<History>> {
        let run = self.docket.run(history.next_place(), last);
        self.missing = run.as_ref().err().copied();
        let adoption = Arc::new(Adoption { proof: proof.clone(), amendments: run.ok()? });
        let (mut history, interval) = (history.clone(), adoption.interval());
        history.extend(adoption.clone()).inspect_err(|e| self.worker.complain(Some(interval), e)).ok()?;
        let (amendments, epoch) = (adoption.amendments.len(), history.charter().newest().terms().epoch);
        tracing::info!(interval, amendments, epoch, holds_from = history.holds_from(&adoption), "adopted");
        // The utility must not be able to shake off a consent by taking its place.
        let stands = |a: &&Arc<Amendment>| a.consent().is_some_and(|c| history.check_consent(c).is_ok());
        let consents = self.docket.iter().filter(stands).map(|a| moved(a, history.next_place()));
        let consents: Vec<_> = consents.collect();
        self.docket.prune(history.next_place());
        // What cannot be written is fetched again after the next start.
        let saved = async {
            self.register.adopt(&adoption).await?;
            for consent in consents {
                self.register.add(&consent).await?;
                self.docket.insert(consent);
            }
            self.register.retain(|digest| self.docket.get(digest).is_some()).await
        };
        saved.await.unwrap_or_else(|error| self.worker.complain(Some(interval), &error));
        Some(Arc::new(history))
    }

    /// Whoever hands in a consent need not win a race with the utility for the next place.
    async fn submit(&mut self, amendment: Arc<Amendment>) -> Result<(), SubmitError> {
        if amendment.consent().is_none() || self.find(&amendment.digest()).is_some() {
            return self.admit(amendment).await;
        }
        self.admit(moved(&amendment, self.worker.standing().history.next_place())).await
    }

    /// An amendment is on disk before it is voted for, so whoever needs an adopted one can get it.
    async fn admit(&mut self, amendment: Arc<Amendment>) -> Result<(), SubmitError> {
        let (standing, digest) = (self.worker.standing(), amendment.digest());
        let (newest, next) = (standing.history.charter().newest(), standing.history.next_place());
        if self.find(&digest).is_some_and(|known| known == amendment) {
            return Ok(());
        }
        if !self.docket.has_room_for(&amendment, next) {
            return Err(AmendmentError::OutOfPlace(next.sequence).into());
        }
        amendment.check(newest)?;
        if self.docket.get(&digest).is_some() {
            return Ok(());
        }
        let before = self.docket.run(next, amendment.place().previous).unwrap_or_default();
        standing.history.check_volume(before.iter().chain([&amendment]).map(Arc::as_ref))?;
        if let Some(consent) = amendment.consent() {
            standing.history.check_consent(consent)?;
            if self.docket.consents() >= CONSENTS_MAX {
                return Err(SubmitError::Full);
            }
        } else if self.docket.changes() >= RUN_AMENDMENTS_MAX {
            // Committees that nobody approves must not keep all else out.
            let unapproved = self.docket.following(next).into_iter().find(|waiting| !self.approves(waiting));
            if let Some(unapproved) = unapproved.filter(|_| self.approves(&amendment)) {
                self.docket.remove(&unapproved.digest());
                self.register.retain(|digest| self.docket.get(digest).is_some()).await?;
            } else if !self.has_reserved_place(&amendment, next) {
                return Err(SubmitError::Full);
            }
        }
        self.register.add(&amendment).await?;
        tracing::info!(sequence = amendment.place().sequence, %digest, "took an amendment");
        self.docket.insert(amendment);
        Ok(())
    }

    /// A handover is what revokes a stolen utility key, so the thief must not be able to leave it no room. Each approved
    /// file makes one amendment at the next place, which bounds these.
    fn has_reserved_place(&self, amendment: &Amendment, next: Place) -> bool {
        let Change::Committee(file) = amendment.change() else { return false };
        amendment.place() == next && self.worker.tenure.approved.read().iter().any(|it| *it.file() == **file)
    }

    async fn receive(&mut self, from: PublicKey, message: AmendmentMessage) {
        let history = self.worker.standing().history;
        match message {
            AmendmentMessage::Waiting { after, mut amendments } => {
                amendments.truncate(if after == history.next_place().previous { CLAIMS_MAX } else { 0 });
                self.claims.insert(from, (self.worker.now(), amendments));
            }
            AmendmentMessage::Want(digest) => {
                if let Some(amendment) = self.find(&digest) {
                    self.send([from], AmendmentMessage::Amendment(amendment));
                }
            }
            AmendmentMessage::Amendment(amendment) => {
                let digest = amendment.digest();
                if self.missing == Some(digest) && amendment.check_warrant(history.charter().newest()).is_ok()
                {
                    self.docket.insert(amendment);
                } else if self.asked.get(&from).is_some_and(|(_, asked)| *asked == digest)
                    && let Err(error) = self.admit(amendment).await
                {
                    tracing::debug!(%error, "a peer sent an amendment that cannot be taken");
                }
            }
        }
    }

    /// Tells peers what waits here, and the round what to propose and vote for.
    fn canvass(&self) {
        let Standing { history, settled } = self.worker.standing();
        let (next, may_hand_over) = (history.next_place(), history.charter().is_newest_in_charge(settled));
        let backs = |a: &Amendment| {
            self.approves(a) && (may_hand_over || !matches!(a.change(), Change::Committee(_)))
        };
        let amendments: Vec<_> = self.docket.following(next).iter().map(|a| (a.digest(), backs(a))).collect();
        if amendments.is_empty() {
            return;
        }
        let accept: Vec<_> =
            amendments.iter().filter(|(_, backed)| *backed).map(|(digest, _)| *digest).collect();
        self.send(self.worker.peer_keys(), AmendmentMessage::Waiting { after: next.previous, amendments });

        let Some(round) = self.worker.rounds.read().get(&settled).cloned() else { return };
        // A proposal that lacks the votes would cost every interval a failed view or more.
        let has_votes = |digest: &&Hash| {
            let voters = neighbours(&round.seat.committee, round.seat.me).filter(|(peer, worker)| {
                let claims = self.claims.get(&worker.link_key);
                peer.slice == 0 && claims.is_some_and(|(_, claims)| claims.contains(&(**digest, true)))
            });
            voters.count() + 1 >= round.seat.threshold().quorum()
        };
        // A consent goes before all else, or the utility could keep it waiting for ever.
        let is_consent = |digest: &&Hash| self.docket.get(digest).is_some_and(|a| a.consent().is_some());
        let consent = accept.iter().filter(has_votes).find(is_consent);
        let is_roster =
            |digest: &Hash| self.docket.get(digest).is_some_and(|a| matches!(a.change(), Change::Roster(_)));
        let (rosters, committees): (Vec<_>, Vec<_>) =
            accept.iter().filter(has_votes).copied().partition(is_roster);
        let propose = consent.or(in_turn(settled, rosters.last(), &committees)).copied();
        let _ = round.events.try_send(Event::Amendments { propose, accept });
    }

    /// An amendment is asked of up to `f + 1` peers at once, and the next time of others first.
    fn fetch(&mut self) {
        let (now, settled) = (self.worker.now(), self.worker.standing().settled);
        self.claims.retain(|_, (heard, _)| now.abs_diff(*heard) < SILENCE_MS);
        if self.missing.is_none() && self.claims.is_empty() {
            return;
        }
        let lacks = |digest: &Hash| self.find(digest).is_none();
        let mut asked = self.asked.clone();
        asked.retain(|_, (when, digest)| now.abs_diff(*when) < RETRY_MS && lacks(digest));
        let mut peers = self.worker.peer_keys();
        let turn = (now / RETRY_MS).checked_rem(peers.len() as u64).unwrap_or(0);
        peers.rotate_left(turn as usize);
        for peer in peers {
            let has_totals = self.worker.contacts.lock().get(&peer).is_some_and(|c| c.held.contains(settled));
            let claims = self.claims.get(&peer).filter(|_| self.docket.changes() <= RUN_AMENDMENTS_MAX);
            let offered = claims.and_then(|(_, claims)| claims.iter().map(|(digest, _)| *digest).find(lacks));
            let Some(digest) = self.missing.filter(|_| has_totals).or(offered) else { continue };
            let askees = asked.values().filter(|(_, asked)| *asked == digest).count();
            if !asked.contains_key(&peer)
                && askees < self.worker.committee_at(settled).threshold().witnesses()
            {
                asked.insert(peer, (now, digest));
                self.send([peer], AmendmentMessage::Want(digest));
            }
        }
        self.asked = asked;
    }

    fn warn_of_unapproved(&self) {
        if self.docket.iter().any(|amendment| !self.approves(amendment)) {
            tracing::warn!("the utility has named a committee that this operator has not approved");
        }
    }

    fn approves(&self, amendment: &Amendment) -> bool {
        let Change::Committee(file) = amendment.change() else { return true };
        self.worker.tenure.approved.read().iter().any(|committee| *committee.terms() == file.terms)
    }

    fn find(&self, digest: &Hash) -> Option<Arc<Amendment>> {
        let history = self.worker.standing().history;
        self.docket.get(digest).or_else(|| history.amendments().rfind(|a| a.digest() == *digest)).cloned()
    }

    fn send(&self, to: impl IntoIterator<Item = PublicKey>, message: AmendmentMessage) {
        self.worker.outbox.send(to, &Envelope::Amendment(message));
    }
}

/// The same consent, with the same signatures, for another place.
fn moved(consent: &Amendment, place: Place) -> Arc<Amendment> {
    Arc::new(Amendment::new(place, consent.change().clone(), consent.warrant().clone()))
}

/// Neither kind may always go first. A thief with the utility's key can always have a change of the roster waiting, and
/// liars can always pretend to back a committee that lacks the votes.
fn in_turn<'a, T>(interval: Interval, roster: Option<&'a T>, committees: &'a [T]) -> Option<&'a T> {
    let committee =
        (interval / 2).checked_rem(committees.len() as u64).map(|turn| &committees[turn as usize]);
    if interval.is_multiple_of(2) { committee.or(roster) } else { roster.or(committee) }
}

#[cfg(test)]
mod tests {
    use super::in_turn;

    #[test]
    fn nothing_that_waits_can_keep_another_from_its_turn() {
        let turns = |roster, committees| Vec::from_iter((0..4).flat_map(|k| in_turn(k, roster, committees)));
        assert_eq!(turns(Some(&'r'), &['a', 'b']), [&'a', &'r', &'b', &'r']);
        assert_eq!(turns(Some(&'r'), &[]), [&'r'; 4]);
        assert_eq!(turns(None, &['a']), [&'a'; 4]);
    }
}
