//! Changes to the roster and the committee: taking them in, signing for them, putting them to the vote, and following
//! what the totals adopt.
//!
//! A *run* is a chain of amendments that is adopted as one change. A *motion* proposes one run for one interval, and a
//! *backing* is an operator's signature on a motion. A quorum of backings is a certificate.
//!
//! | step | file |
//! |---|---|
//! | The utility hands in an application, and its amendments. | `submission` |
//! | Workers derive the pads that a change needs, and say when they have them. | `readiness` |
//! | A lead worker signs for each change that its operator has grounds for. | `signing` |
//! | Workers tell each other what waits, and five signatures make a certificate. | `gossip` |
//! | A worker asks its peers for what it lacks. | `fetching` |
//! | One that is far behind takes the adopted changes without the totals between them. | `skipping` |
//! | In an interval that is stuck, five signatures show that it adopts nothing. | `abstaining` |
//! | The round hears of the certified changes that are on disk, and the totals adopt one. | here |
//!
//! Only the round of the first unsettled interval ever hears of a change. That is the rule that makes one
//! summary proof of an adoption (see [`gridsum_protocol::history`]).

mod abstaining;
mod fetching;
mod gossip;
mod pending;
mod readiness;
mod signing;
mod skipping;
mod submission;

pub(crate) use pending::Amendments;
pub use readiness::Preparation;
pub use signing::Confirmation;
pub(crate) use submission::SubmitterChannels;
pub use submission::{AmendmentSubmitter, Applied, SubmitError};

use super::{Configuration, Membership, Peers};
use crate::Runtime;
use crate::peers::heartbeats::Heartbeats;
use crate::peers::{AmendmentMessage, DropReason, Envelope, Waiting};
use crate::recovery::clock::MonotonicMs;
use crate::recovery::participation::Stance;
use crate::recovery::stance;
use crate::round::Rounds;
use crate::storage::{AmendmentStore, PendingRecord, StoreError};
use crate::worker::services::{Services, Views};
use fetching::{Asked, MissingItem};
use gridsum_aggregator::Event;
use gridsum_protocol::amendment::{Amendment, AmendmentError, Change};
use gridsum_protocol::application::{Application, POSTDATING_MS_MAX};
use gridsum_protocol::certificate::{Backing, Motion};
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::totals::SignedSummary;
use gridsum_protocol::{Hash, Interval, UnixMs};
use pending::PendingChanges;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use submission::AmendmentRequest;
use tokio::sync::{mpsc, watch};

const PERIOD: Duration = Duration::from_millis(250);
/// How long after a failure an adoption is written again.
const REWRITE_MS: u64 = 5_000;
/// How many intervals pass between two writes of the bookmark, which records how far the totals have been read.
const BOOKMARK_INTERVALS: Interval = 16;
/// How many of peers' messages may wait, and how many amendments that were handed in.
pub(crate) const QUEUE_MAX: usize = 64;

pub(crate) struct Reconfiguration<E: Runtime> {
    services: Arc<Services<E>>,
    membership: Membership,
    rounds: Rounds,
    heartbeats: Heartbeats,
    configuration: watch::Sender<Configuration>,
    peers: watch::Sender<Peers>,
    /// The application, once all its amendments are at hand.
    applied: watch::Sender<Option<Arc<Applied>>>,
    /// When the last of those amendments came.
    applied_since: UnixMs,
    /// The last application that an honest operator is known to have confirmed. It is dropped once another change is
    /// adopted in its place.
    confirmed: watch::Sender<Option<Arc<Applied>>>,
    store: AmendmentStore<E>,
    pending: PendingChanges,
    /// The pending amendments, as of the last message to peers. The router serves peers' requests from this copy.
    on_offer: watch::Sender<Amendments>,
    /// A motion that the next totals have adopted, while its amendments or its certificate have yet to be fetched.
    missing: Option<Motion>,
    /// The adoptions that the disk has refused, oldest first, and when to try again. The history holds them anyway.
    unwritten: Vec<Arc<Adoption>>,
    rewrite_ms: MonotonicMs,
    /// This worker's own signatures for the first unsettled interval.
    signed: Vec<(Motion, Backing)>,
    /// Since when this worker has served the announcement that waits for its handover.
    announced_ms: MonotonicMs,
    /// What each peer last said was waiting, and when. Signatures that do not verify have been removed.
    heard: BTreeMap<PublicKey, (MonotonicMs, Waiting)>,
    /// The one request that is out with each peer.
    asked: BTreeMap<PublicKey, Asked>,
    skipping: skipping::Skipping,
    abstaining: abstaining::Abstaining,
}

impl<E: Runtime> Reconfiguration<E> {
    /// Gives the worker all the history that its disk has.
    pub async fn open(
        context: E,
        views: &Views<E>,
        configuration: watch::Sender<Configuration>,
        peers: watch::Sender<Peers>,
        submitter: &SubmitterChannels,
    ) -> Result<Self, StoreError> {
        let Views { services, membership, rounds, heartbeats } = views.clone();
        let mut store = AmendmentStore::open(context).await?;
        let mut history = History::clone(&membership.configuration().history);
        let settled = store.replay(&mut history).await?;
        let mut pending = PendingChanges::default();
        let mut abstaining = abstaining::Abstaining::default();
        for kept in store.waiting().await? {
            match kept {
                PendingRecord::Amendment(amendment) => pending.insert(amendment),
                PendingRecord::Application(application) => pending.application = Some(application),
                PendingRecord::Certificate(certificate) => pending.certificates.push(certificate),
                PendingRecord::Abstentions(quorum) => _ = abstaining.quorums.insert(quorum.interval, quorum),
            }
        }
        let announced_ms =
            services.monotonic_ms().saturating_sub(signing::served_before_ms(&services, &history));
        let (signed, heard, asked, skipping) = Default::default();
        let mut this = Self {
            announced_ms,
            services,
            membership,
            rounds,
            heartbeats,
            configuration,
            peers,
            applied: submitter.applied.clone(),
            applied_since: 0,
            confirmed: submitter.confirmed.clone(),
            store,
            pending,
            on_offer: watch::Sender::default(),
            missing: None,
            unwritten: Vec::new(),
            rewrite_ms: 0,
            signed,
            heard,
            asked,
            skipping,
            abstaining,
        };
        this.skipping.unread = this.store.unread();
        this.configure(Arc::new(history), settled);
        this.settle().await;
        this.move_horizon().await;
        Ok(this)
    }

    /// Runs for ever. Peers and the utility have a queue each, and each pass of the loop serves both, so that neither
    /// can crowd out the other.
    pub async fn run(
        mut self,
        context: E,
        mut messages: mpsc::Receiver<(PublicKey, AmendmentMessage)>,
        SubmitterChannels { requests: mut submissions, .. }: SubmitterChannels,
    ) {
        let (mut held, mut approved) = (self.services.archive.held(), self.membership.approved());
        let mut tick = Box::pin(context.sleep(Duration::ZERO));
        loop {
            let (mut is_due, told) = (false, self.votable());
            tokio::select! {
                biased;
                () = &mut tick => {
                    tick.set(context.sleep(PERIOD));
                    self.relink();
                    is_due = true;
                }
                Ok(()) = approved.changed() => self.relink(),
                Ok(()) = held.changed() => {}
                Some(request) = submissions.recv() => self.submit(request).await,
                Some((from, message)) = messages.recv() => self.receive(from, message).await,
            }
            for (from, message) in std::iter::from_fn(|| messages.try_recv().ok()).take(QUEUE_MAX) {
                self.receive(from, message).await;
            }
            if self.services.monotonic_ms() >= self.rewrite_ms {
                self.write_adoptions().await;
            }
            self.skip().await;
            self.settle().await;
            self.read_skipped().await;
            self.move_horizon().await;
            if is_due {
                self.abstain(&context).await;
            }
            self.tidy().await;
            self.note_confirmation();
            self.keep_carried().await;
            let has_signed = self.sign().await;
            self.certify().await;
            // Peers hear first, so that a certificate reaches the voters no later than a proposal that rests on it.
            if is_due || has_signed || self.votable() != told {
                self.tell_peers();
                self.tell_round();
            }
            self.fetch();
            self.ask_for_outlines();
        }
    }

    pub fn on_offer(&self) -> watch::Receiver<Amendments> {
        self.on_offer.subscribe()
    }

    /// Says which workers to keep links with.
    pub fn relink(&self) {
        self.peers.send_if_modified(|peers| self.membership.refresh(peers));
    }

    /// Reads the totals in order, and adopts what they name.
    async fn settle(&mut self) {
        let Configuration { mut history, mut settled, .. } = self.membership.configuration();
        let archive = &self.services.clone().archive;
        while archive.is_published(settled)
            && let Some(signed) = archive.summary(settled).await
        {
            if let Some(last) = signed.summary.amendment {
                let Some(longer) = self.adopt(&history, last, &signed).await else { return };
                history = longer;
            }
            settled += 1;
            self.configure(history.clone(), settled);
            if settled.is_multiple_of(BOOKMARK_INTERVALS)
                && self.unwritten.is_empty()
                && self.skipping.unread.is_none()
            {
                // A failure is harmless: without the bookmark, the next start only reads more totals.
                let _ = self.store.mark(settled, &history).await;
            }
        }
    }

    /// Returns the history with the change that these totals adopt. If its certificate or an amendment is not at hand,
    /// this returns `None` and leaves the motion in `missing`, to be fetched.
    async fn adopt(&mut self, history: &History, last: Hash, proof: &SignedSummary) -> Option<Arc<History>> {
        let (mut history, interval) = (history.clone(), proof.summary.interval);
        let motion = *self.missing.insert(Motion { interval, head: history.next_place(), last });
        let certificate = self.pending.certificate(&motion)?.clone();
        let amendments = self.pending.run(motion.head, last).ok()?;
        // A digest leaves out all signatures. So a copy that came before a committee may have the old utility key's, and
        // one from an outline may have none.
        let stale = Vec::from_iter(amendments.iter().filter(|it| check_adopted(it, &history).is_err()));
        if !stale.is_empty() {
            stale.into_iter().for_each(|amendment| self.pending.remove(&amendment.digest()));
            return None;
        }
        let adoption = Arc::new(Adoption { proof: proof.clone(), certificate, amendments });
        history.extend(adoption.clone()).inspect_err(|error| self.raise(error)).ok()?;
        self.missing = None;
        let (amendments, epoch) =
            (adoption.amendments.len(), history.committee_chain().last_fixed().terms().epoch);
        if adoption.is_announcement() {
            self.announced_ms = self.services.monotonic_ms();
            tracing::info!(interval, epoch, "announced");
        } else {
            tracing::info!(
                interval,
                amendments,
                epoch,
                holds_from = history.holds_from(&adoption),
                "adopted"
            );
        }
        // An adoption that cannot be written is still followed.
        self.unwritten.push(adoption);
        self.write_adoptions().await;
        Some(Arc::new(history))
    }

    /// Writes the adoptions that are only in memory. No peer need have them on disk, so it never gives up.
    async fn write_adoptions(&mut self) {
        while let Some(adoption) = self.unwritten.first() {
            if let Err(error) = self.store.adopt(adoption).await {
                self.rewrite_ms = self.services.monotonic_ms() + REWRITE_MS;
                return self.raise(&error);
            }
            self.unwritten.remove(0);
        }
    }

    /// Forgets what can no longer be adopted.
    ///
    /// An application whose place other rows have taken is kept, since an operator may yet approve its rows.
    async fn tidy(&mut self) {
        let Configuration { history, settled, .. } = self.membership.configuration();
        let (head, utility) = (history.next_place(), history.committee_chain().last_fixed().terms().utility);
        self.signed.retain(|(motion, _)| motion.interval == settled);
        // Certificates for later intervals are kept. After a start, the disk may hold fewer totals than it did when
        // they were written.
        self.pending.certificates.retain(|certificate| certificate.motion.interval >= settled);
        let adopted = history.amendments().rfind(|it| matches!(it.change(), Change::Roster(_)));
        self.pending.application.take_if(|application| {
            application.head != head
                && (application.run.last().copied() == adopted.map(|it| it.signed_digest())
                    || !utility.verify(&application.digest(), &application.signature))
        });
        let applied = self.pending.application.clone().zip(self.pending.applied_run());
        let before = self.applied.borrow().clone();
        let is_new = before.as_ref().map(|it| &it.application) != applied.as_ref().map(|(it, _)| it);
        if is_new {
            self.applied_since = self.services.now();
        }
        if is_new || before.is_some_and(|it| it.head != head) {
            let applied = applied.map(|(application, run)| Applied {
                application,
                head,
                next: history.carry(&run),
                run,
            });
            self.applied.send_replace(applied.map(Arc::new));
        }
        let confirmed = self.confirmed.borrow().as_ref().and_then(|it| it.last());
        let lasts = self.wanted_motions().into_iter().map(|motion| motion.last);
        self.pending.retain(head, lasts.chain(confirmed));

        let PendingChanges { application, certificates, .. } = &self.pending;
        let others = application.iter().map(Application::digest);
        let mut others: BTreeSet<_> =
            others.chain(certificates.iter().map(PendingRecord::name_of_certificate)).collect();
        others.extend(self.abstaining.quorums.values().map(PendingRecord::name_of_abstentions));
        // Until an adoption is written, the files that it was made from are its only copy.
        for Adoption { certificate, amendments, .. } in self.unwritten.iter().map(Arc::as_ref) {
            others.insert(PendingRecord::name_of_certificate(certificate));
            others.extend(amendments.iter().map(|amendment| amendment.digest()));
        }
        let waits = |name: &Hash| self.pending.get(name).is_some() || others.contains(name);
        self.store.retain(waits).await.unwrap_or_else(|error| self.raise(&error));
    }

    /// Writes a confirmed run to disk in the form in which it would be adopted, if it has been carried.
    async fn keep_carried(&mut self) {
        let confirmed = self.confirmed.borrow().clone();
        for amendment in confirmed.and_then(|it| it.next.clone()).unwrap_or_default() {
            if amendment.is_carried()
                && self.pending.get(&amendment.digest()).is_none()
                && self.services.monotonic_ms() >= self.rewrite_ms
            {
                if let Err(error) = self.store.add(&PendingRecord::Amendment(amendment.clone())).await {
                    self.rewrite_ms = self.services.monotonic_ms() + REWRITE_MS;
                    return self.raise(&error);
                }
                self.pending.insert(amendment);
            }
        }
    }

    async fn submit(&mut self, AmendmentRequest { application, amendment, reply }: AmendmentRequest) {
        let take = async {
            if !application.run.contains(&amendment.digest())
                || !matches!(amendment.change(), Change::Roster(_))
                || amendment.is_carried()
            {
                return Err(AmendmentError::NotAppliedFor.into());
            }
            if self.membership.configuration().history.amendments().rev().any(|it| *it == amendment) {
                return Ok(());
            }
            self.admit_application(application).await?;
            self.admit_amendment(amendment).await
        };
        drop(reply.send(take.await));
    }

    async fn admit_application(&mut self, application: Application) -> Result<(), SubmitError> {
        if self.pending.application.as_ref() == Some(&application) {
            return Ok(());
        }
        let history = self.membership.configuration().history;
        application.check(history.committee_chain().last_fixed())?;
        if !history.takes_rows_for(application.head) {
            return Err(AmendmentError::OutOfPlace(history.next_place().sequence).into());
        }
        if application.issued_ms > self.services.now().saturating_add(POSTDATING_MS_MAX) {
            return Err(AmendmentError::Postdated.into());
        }
        if self.pending.application.as_ref().is_some_and(|kept| !application.replaces(kept)) {
            return Err(AmendmentError::Replaced.into());
        }
        self.store.add(&PendingRecord::Application(application.clone())).await?;
        tracing::info!(amendments = application.run.len(), "the utility has applied to change the roster");
        self.pending.application = Some(application);
        Ok(())
    }

    /// Checks an amendment, and writes it to disk. That comes before it is signed or voted for, so that whoever needs
    /// an adopted amendment can get it.
    async fn admit_amendment(&mut self, amendment: Arc<Amendment>) -> Result<(), SubmitError> {
        if self.pending.get(&amendment.digest()) == Some(&amendment) {
            return Ok(());
        }
        amendment.check(self.membership.configuration().history.basis_of(&amendment))?;
        if self.pending.get(&amendment.digest()).is_none() {
            self.store.add(&PendingRecord::Amendment(amendment.clone())).await?;
            self.pending.insert(amendment);
        }
        Ok(())
    }

    async fn receive(&mut self, from: PublicKey, message: AmendmentMessage) {
        let handled: Result<(), DropReason> = match message {
            AmendmentMessage::Waiting(waiting) => self.hear(from, *waiting).await,
            // The router answers these.
            AmendmentMessage::Want(_) | AmendmentMessage::WantOutline(_) => Err(DropReason::Misdirected),
            AmendmentMessage::Outline(outline) => self.take_outline(from, *outline),
            AmendmentMessage::WantCertificate(motion) => self.serve(from, MissingItem::Certificate(motion)),
            AmendmentMessage::Amendment(amendment) => self.take_amendment(from, amendment).await,
            AmendmentMessage::Certificate(certificate) => self.take_certificate(certificate).await,
            AmendmentMessage::Abstentions(theirs) => self.take_abstentions(from, theirs).await,
        };
        handled.unwrap_or_else(|why| self.services.metrics().note_drop(why));
    }

    /// The changes that this worker would vote for: those that are certified, are on disk and continue the history.
    ///
    /// Changes of committee come first. An announcement is what revokes a stolen utility key, so the thief's rows must never
    /// keep it waiting. The end of an overlap comes last, since any other change ends it too.
    fn votable(&self) -> Vec<Hash> {
        let Configuration { history, settled, .. } = self.membership.configuration();
        let (mut committees, mut rows, mut ends) = (Vec::new(), Vec::new(), Vec::new());
        for Motion { interval, head, last } in self.pending.certificates.iter().map(|it| it.motion) {
            let is_next =
                interval == settled && head == history.next_place() && self.skipping.unread.is_none();
            match self.pending.run(head, last).ok().filter(|_| is_next).as_deref() {
                Some([only]) if !history.is_in_turn(only, settled) => {}
                Some([only]) if *only.change() == Change::OverlapEnd => ends.push(last),
                Some([only]) if !matches!(only.change(), Change::Roster(_)) => committees.push(last),
                Some(_) => rows.push(last),
                None => {}
            }
        }
        [committees, rows, ends].concat()
    }

    fn tell_round(&self) {
        let (Configuration { history, settled, .. }, certified) =
            (self.membership.configuration(), self.votable());
        if let Some(round) = self.rounds.get(settled).filter(|_| !certified.is_empty())
            && stance::is_open(&self.services, &self.membership, Stance::Votes, settled)
        {
            let until = history.committee_chain().adoption_deadline(settled);
            let _ = round.events.try_send(Event::Amendments { certified, until });
        }
    }

    fn send(&self, to: impl IntoIterator<Item = PublicKey>, message: AmendmentMessage) {
        self.services.outbox.send(to, &Envelope::Amendment(message));
    }

    fn raise(&self, error: &dyn std::fmt::Display) {
        self.services.round_alarm.raise(Some(self.membership.configuration().settled), error);
    }
}

/// Checks a copy of an adopted amendment, but for its rows. A quorum has checked those, and a worker that is catching up
/// has many to read.
fn check_adopted(amendment: &Amendment, history: &History) -> Result<(), AmendmentError> {
    let basis = history.basis_of(amendment);
    match amendment.change() {
        Change::Roster(_) => amendment.check_warrant(basis),
        _ => amendment.check(basis).map(drop),
    }
}
