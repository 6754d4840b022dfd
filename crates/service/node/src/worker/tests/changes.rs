//! What one worker makes of changes, with the test in the place of the utility and of the other operators.

mod abstaining;
mod skipping;
mod sole_anchor;
mod spares;
pub(crate) mod wrong_clocks;

use super::{parts, unsigned_totals};
use crate::Participation;
use crate::membership::{Confirmation, Discounts, MembershipWriter, Preparation};
use crate::peers::{AmendmentMessage, ArchiveMessage, Envelope, Inbox, Transport, Waiting};
use crate::storage::AmendmentStore;
use crate::worker::{Parts, Worker};
use bytes::Bytes;
use commonware_runtime::deterministic::{Context, FaultConfig, Runner};
use commonware_runtime::{Clock, Handle, Runner as _, Supervisor};
use commonware_utils::probability;
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Event, Seat};
use gridsum_protocol::amendment::{Amendment, Change, RosterChange, Rows};
use gridsum_protocol::application::Application;
use gridsum_protocol::certificate::{Ground, Motion};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use gridsum_protocol::keys::{Endorsement, PublicKey, SigningKey};
use gridsum_protocol::lane::{Batch, Body, Head};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Hash, Interval, Operator, Slice, Threshold};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use std::sync::Arc;
use std::time::Duration;

const INTERVAL_MS: u64 = 15_000;

#[test]
fn an_adoption_that_the_disk_refuses_keeps_its_files_and_is_written_later() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        let motion = it.apply(0, 1).await;
        it.certify(motion).await;
        let faults = it.context.storage_fault_config();
        *faults.write() = FaultConfig::default().open(probability!(1.0));
        it.publish(0, Some(motion.last)).await;
        assert_eq!(it.history().adoptions().len(), 1);
        *faults.write() = FaultConfig::default();
        assert_eq!(it.on_disk().await, (0, 2), "the amendment and its certificate have no other copy");

        it.wait(6_000).await;
        assert_eq!(it.on_disk().await, (1, 0));
    });
}

/// An amendment's digest leaves out its signature. So the utility can sign the same rows with its old key and its new
/// one, for the place after the handover, and leave the first copy with a worker.
#[test]
fn a_copy_of_adopted_rows_with_the_utilitys_old_key_is_fetched_again() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        let (mut next, new_key) = (it.successor(), SigningKey::from_seed(&[9; 32]));
        next.terms.utility = new_key.public();
        let head = it.history().next_place();
        let handover = Amendment::handing_over(head, next.sign().unwrap().file().clone());
        let rows = Amendment::sign(handover.next_place(), Change::Roster(removal(1)), &new_key);

        let (mut application, run) = Application::sign(0, rows.place(), [removal(1)], &it.all.utility);
        application.head = head;
        application.signature = it.all.utility.sign(&application.digest());
        it.worker.amendments.submit(application, run[0].clone()).await.unwrap();

        it.publish(0, Some(handover.digest())).await;
        it.publish(1, Some(rows.digest())).await;
        for (interval, amendment) in [(0, handover), (1, rows)] {
            it.certify(Motion { interval, head: amendment.place(), last: amendment.digest() }).await;
            it.send(AmendmentMessage::Amendment(Arc::new(amendment))).await;
        }
        assert_eq!(it.history().adoptions().len(), 2);
    });
}

/// In a stall each needs a seat of its own, with every meter's pads.
#[test]
fn no_rows_are_signed_for_while_three_adopted_changes_do_not_hold_yet() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        assert_eq!(it.keep_applying(false, 0..14).await, [0, 1, 2, 12, 13]);
    });
}

#[test]
fn no_number_of_stolen_keys_gives_a_worker_more_seats_in_a_stall() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        assert_eq!(it.keep_applying(true, 0..10).await, Vec::from_iter(0..10));
        it.wait(13 * INTERVAL_MS).await;
        assert_eq!(it.worker.membership.terms_needed(it.worker.now()), [0, 12, 13, 14, 15].into());
    });
}

#[test]
fn a_stolen_key_does_not_wait_for_an_announced_handover() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        let announcement = it.history().step_towards(&it.successor().sign().unwrap());
        it.certify(Motion { interval: 0, head: announcement.place(), last: announcement.digest() }).await;
        it.publish(0, Some(announcement.digest())).await;
        it.send(AmendmentMessage::Amendment(Arc::new(announcement))).await;
        assert_eq!(it.keep_applying(true, 1..7).await, [1, 2, 3, 4, 5, 6]);
    });
}

#[test]
fn a_second_stolen_key_in_a_notice_waits_for_no_turn() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        assert_eq!(it.keep_applying(false, 0..3).await, [0, 1, 2]);
        assert_eq!(it.keep_applying(true, 3..4).await, [3]);
        assert_eq!(it.keep_applying(true, 4..5).await, [4]);
    });
}

#[test]
fn a_worker_that_catches_up_needs_no_seat_for_each_change_that_it_missed() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        it.wait(INTERVAL_MS).await;
        for interval in 0..5 {
            let motion = it.apply(interval, interval).await;
            it.certify(motion).await;
            it.publish(interval, Some(motion.last)).await;
        }
        futures::future::join_all((5..20).map(|interval| it.publish(interval, None))).await;
        let membership = &it.worker.membership;
        assert_eq!((membership.oldest_live(), membership.configuration().settled), (0, 20));
        assert_eq!(membership.terms_needed(it.worker.now()), [0, 15, 16].into());
    });
}

#[test]
fn no_round_opens_under_a_roster_that_has_not_been_held_against_the_register() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        let checked =
            |terms: &[Interval]| Discounts::ByTerm(terms.iter().map(|it| (*it, Arc::default())).collect());
        it.grounds.disown(checked(&[0]));
        let motion = it.apply(0, 1).await;
        it.certify(motion).await;
        it.publish(0, Some(motion.last)).await;
        let from = it.committee.terms().notice_intervals;
        it.grounds.take_seat(from, it.worker.membership.seat(0).unwrap());
        it.wait(it.committee.schedule().cutoff(from) - it.worker.now()).await;
        futures::future::join_all((1..from - 1).map(|interval| it.publish(interval, None))).await;
        let has_round = |interval| it.worker.progress().contains_key(&interval);
        assert_eq!([from - 1, from].map(has_round), [true, false]);
        it.grounds.disown(checked(&[0, from]));
        it.wait(500).await;
        assert!(has_round(from));
    });
}

/// After a blackout, that round's list may be on no operator's disk.
#[test]
fn a_restart_just_after_an_epochs_last_totals_keeps_its_secrets_for_that_round() {
    Runner::default().start(async |context| {
        let record = Participation::default();
        let mut it = Scene::start(context, record.clone()).await;
        it.hand_over(&it.successor().sign().unwrap()).await;
        let last = it.committee.terms().notice_intervals - 1;
        futures::future::join_all((1..last).map(|interval| it.publish(interval, None))).await;
        it.wait(it.committee.schedule().cutoff(last) + 2_000 - it.worker.now()).await;
        it.publish(last, None).await;
        it.tasks.abort();
        let context = it.context.child("again");
        drop(it);

        let it = Scene::start(context, record).await;
        it.wait(2_000).await;
        assert_eq!(it.worker.membership.configuration().settled, last + 1);
        assert!(it.worker.membership.oldest_live() <= last);
        it.wait(120_000).await;
        assert_eq!(it.worker.membership.oldest_live(), last + 1);
    });
}

/// Such a meter keeps any other round for minutes.
#[test]
fn a_meter_that_has_taken_a_note_does_not_keep_an_epochs_secrets_beyond_ten_seconds() {
    Runner::default().start(async |context| {
        let mut rng = StdRng::seed_from_u64(1);
        let meter = gridsum_meter::MeterSecret::random(&mut rng);
        let roster = Roster::new([("A", meter.enrolment(1, gridsum_protocol::roster::Class::Household))]);
        let (roster, mut all) = (roster.unwrap(), rehearsal(1));
        all.terms.first_roster = roster.digest();
        let mut it = Scene::start_on(context, all, &roster, |parts| parts).await;
        let mut next = it.successor();
        next.terms.first_roster = roster.digest();
        it.hand_over(&next.sign().unwrap()).await;
        let last = it.committee.terms().notice_intervals - 1;
        futures::future::join_all((1..last).map(|interval| it.publish(interval, None))).await;
        it.wait(it.committee.schedule().cutoff(last) - it.worker.now()).await;
        it.worker.rounds.get(last).unwrap().admission.relayed.note_wants_note(0);
        let published = it.worker.now();
        it.publish(last, None).await;
        it.wait(published + 9_000 - it.worker.now()).await;
        assert_eq!(it.worker.membership.oldest_live(), last, "slower peers may still need the round");
        it.wait(2_000).await;
        assert_eq!(it.worker.membership.oldest_live(), last + 1);
    });
}

/// Whoever sees that the old secrets are gone may rely on it that those who left are shut out.
#[test]
fn an_operator_that_has_left_is_no_peer_from_the_moment_at_which_its_epochs_secrets_may_go() {
    Runner::default().start(async |context| {
        let mut it = Scene::start(context, Participation::default()).await;
        let (mut next, leaver) = (it.successor(), it.committee.terms().members[3].workers[0].link_key);
        next.terms.members[3].workers[0].link_key = rehearsal(2).terms.members[3].workers[0].link_key;
        it.hand_over(&next.sign().unwrap()).await;
        let boundary = it.committee.terms().notice_intervals;
        assert!(it.worker.membership.is_peer(&leaver));
        let is_over = async {
            while it.worker.membership.oldest_live() < boundary {
                it.wait(1).await;
            }
            assert!(!it.worker.membership.is_peer(&leaver));
        };
        let publishing = futures::future::join_all((1..boundary).map(|interval| it.publish(interval, None)));
        futures::future::join(publishing, is_over).await;
    });
}

/// The second worker has fallen behind, and can learn from nobody else that its epoch is over.
#[test]
fn a_lead_still_serves_the_worker_that_was_dropped_when_their_epoch_has_ended() {
    Runner::default().start(async |context| {
        let mut it = Scene::of(context, rehearsal_with(1, 2)).await;
        let head = it.history().next_place();
        let handover = Amendment::handing_over(head, it.successor().sign().unwrap().file().clone());
        it.publish(0, Some(handover.digest())).await;
        it.certify(Motion { interval: 0, head, last: handover.digest() }).await;
        it.send(AmendmentMessage::Amendment(Arc::new(handover))).await;
        let boundary = it.committee.terms().notice_intervals;
        futures::future::join_all((1..boundary).map(|interval| it.publish(interval, None))).await;
        it.wait(60_000).await;
        let membership = &it.worker.membership;
        assert_eq!(membership.committee_at(membership.oldest_live()).slices(), 1);

        it.peer = it.all.terms.members[0].workers[1].link_key;
        let request = Envelope::Archive(ArchiveMessage::WantTotals { interval: boundary - 1, piece: 0 });
        assert!(it.worker.router.receive(it.peer, request).await.is_ok_and(|bytes| bytes > 0));
    });
}

#[test]
fn a_handover_waits_for_every_newcomer_and_for_no_member_that_stays() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        let (next, change) = prepare_for_a_newcomer(&it);
        it.wait(3_000).await;
        assert!(!it.has_signed(change, 0));

        it.peer = next.terms().members[3].workers[0].link_key;
        it.send(AmendmentMessage::Waiting(Box::new(Waiting {
            prepared: vec![change],
            ..Waiting::default()
        })))
        .await;
        assert!(it.has_signed(change, 0));
    });
}

#[test]
fn a_leader_proposes_a_change_that_it_has_signed_for_only_once_it_is_certified() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        let motion = it.apply(0, 1).await;
        it.wait(it.committee.schedule().cutoff(0) + 500 - it.worker.now()).await;
        assert!(it.has_signed(motion.last, 0));
        it.seal_for_the_peers(0).await;
        it.lead(0).await;
        it.certify(motion).await;
        it.lead(0).await;
        let mut proposed = it.signed.proposed.lock().clone();
        proposed.dedup();
        assert_eq!(proposed, [None, Some(motion.last)]);
    });
}

/// The newcomer has signed the committee file, and says nothing more. The node has waited for it as for any member.
#[test]
#[should_panic(expected = "known issue: newcomer-holds-handover")]
fn a_silent_newcomer_does_not_keep_its_handover_waiting() {
    Runner::default().start(async |context| {
        let it = Scene::new(context).await;
        let (_, change) = prepare_for_a_newcomer(&it);
        it.wait(3_000).await;
        assert!(it.has_signed(change, 0), "known issue: newcomer-holds-handover");
    });
}

/// Its operator has approved nothing, since an announcement is for good. Its totals come five intervals late.
#[test]
fn a_handover_is_signed_for_only_once_its_announcement_has_been_served_for_a_whole_notice() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        let (next, schedule) = (it.successor().sign().unwrap(), *it.committee.schedule());
        let announcement = it.history().step_towards(&next);
        it.certify(Motion { interval: 0, head: announcement.place(), last: announcement.digest() }).await;
        it.wait(schedule.cutoff(5) + 2_000 - it.worker.now()).await;
        it.publish(0, Some(announcement.digest())).await;
        it.send(AmendmentMessage::Amendment(Arc::new(announcement))).await;
        let (handover, mut interval) = (it.history().step_towards(&next), 1);
        assert!(matches!(handover.change(), Change::Committee(_)));
        loop {
            it.wait((schedule.cutoff(interval) + 500).saturating_sub(it.worker.now())).await;
            if it.has_signed(handover.digest(), interval) || interval > 30 {
                break assert_eq!(interval, 5 + it.committee.terms().notice_intervals + 1);
            }
            it.publish(interval, None).await;
            interval += 1;
        }
    });
}

#[test]
fn a_leader_proposes_no_handover_that_was_not_announced() {
    Runner::default().start(async |context| {
        let mut it = Scene::new(context).await;
        let next = it.successor().sign().unwrap();
        let handover = Amendment::handing_over(it.history().next_place(), next.file().clone());
        let motion = Motion { interval: 0, head: handover.place(), last: handover.digest() };
        let certificates = vec![it.all.certify(&it.committee, motion)];
        it.wait(it.committee.schedule().cutoff(0) + 500 - it.worker.now()).await;
        it.send(AmendmentMessage::Waiting(Box::new(Waiting { certificates, ..Waiting::default() }))).await;
        it.send(AmendmentMessage::Amendment(Arc::new(handover))).await;
        assert_eq!(it.on_disk().await, (0, 2), "it has the handover and its certificate");
        it.seal_for_the_peers(0).await;
        it.lead(0).await;
        assert_eq!(it.signed.proposed.lock().last(), Some(&None));
    });
}

/// Approves a committee that has another operator 4, and has its pads. Returns it, and its amendment's digest.
fn prepare_for_a_newcomer(it: &Scene) -> (Arc<Committee>, Hash) {
    let (mut next, strangers) = (it.successor(), rehearsal(3));
    next.terms.members[3] = strangers.terms.members[3].clone();
    next.operators[3].signing = strangers.operators[3].signing.clone();
    let next = Arc::new(next.sign().unwrap());
    let change = it.history().step_towards(&next).digest();
    it.grounds.approve(vec![next.clone()]);
    it.grounds.prepare(vec![Preparation { change, committee: next.clone(), is_patient: false }]);
    (next, change)
}

/// Each takes 9 bytes of an amendment, and some 60 of memory.
#[test]
fn an_amendment_that_is_padded_with_empty_districts_is_not_kept() {
    Runner::default().start(async |context| {
        let it = Scene::new(context).await;
        let padded =
            RosterChange { enrol: vec![Rows { name: "x".into(), meters: Vec::new() }], ..removal(1) };
        let (application, mut run) =
            Application::sign(0, it.history().next_place(), [padded], &it.all.utility);
        assert!(it.worker.amendments.submit(application, run.remove(0)).await.is_err());
    });
}

/// Operator 1's worker, of four.
struct Scene {
    context: Context,
    all: Rehearsal,
    committee: Arc<Committee>,
    worker: Arc<Worker<Context>>,
    grounds: MembershipWriter,
    inbox: Inbox<Context>,
    /// Whom messages come from.
    peer: PublicKey,
    signed: Arc<Signed>,
    tasks: Handle<()>,
}

/// What the worker has told its peers.
#[derive(Default)]
struct Signed {
    backed: Mutex<Vec<Motion>>,
    abstained: Mutex<Vec<Interval>>,
    /// The change in each of its proposals.
    proposed: Mutex<Vec<Option<Hash>>>,
    /// Its requests for outlines and totals, and whom each is for.
    asked: Mutex<Vec<(PublicKey, Envelope)>>,
}

impl Transport for Signed {
    fn send(&self, to: &[PublicKey], bytes: Bytes, _: bool) {
        match Envelope::decode(&bytes) {
            Ok(Envelope::Amendment(AmendmentMessage::Waiting(waiting))) => {
                self.backed.lock().extend(waiting.backings.iter().map(|(motion, _)| *motion));
            }
            Ok(Envelope::Amendment(AmendmentMessage::Abstentions(it))) => {
                let own = it.signatures.iter().find(|it| it.operator == Operator(1));
                self.abstained.lock().extend(own.map(|_| it.interval));
            }
            Ok(Envelope::Round(_, Message::Proposal(it))) => self.proposed.lock().push(it.amendment),
            Ok(
                request @ (Envelope::Archive(ArchiveMessage::WantTotals { .. })
                | Envelope::Amendment(AmendmentMessage::WantOutline(_) | AmendmentMessage::Want(_))),
            ) => self.asked.lock().push((to[0], request)),
            _ => {}
        }
    }
}

impl Scene {
    async fn new(context: Context) -> Self {
        Self::of(context, rehearsal(1)).await
    }

    async fn of(context: Context, all: Rehearsal) -> Self {
        let scene = Self::start_of(context, all, Participation::default()).await;
        scene.wait(500).await;
        scene
    }

    async fn start(context: Context, participation: Participation) -> Self {
        Self::start_of(context, rehearsal(1), participation).await
    }

    async fn start_of(context: Context, all: Rehearsal, participation: Participation) -> Self {
        Self::start_with(context, all, |parts| Parts { participation, ..parts }).await
    }

    async fn start_with(context: Context, all: Rehearsal, change: impl FnOnce(Parts) -> Parts) -> Self {
        Self::start_on(context, all, &empty_roster(), change).await
    }

    async fn start_on(
        context: Context,
        all: Rehearsal,
        roster: &Roster,
        change: impl FnOnce(Parts) -> Parts,
    ) -> Self {
        let (committee, signed) = (Arc::new(all.sign().unwrap()), Arc::new(Signed::default()));
        let seat = Seat::new(Committee::clone(&committee), roster, all.operators[0].clone(), 0);
        let parts = change(parts(Arc::new(seat.unwrap()).into(), signed.clone()));
        let (worker, grounds, tasks) = Worker::start(context.child("worker"), parts).await.unwrap();
        let inbox = Inbox::new(context.child("inbox"), worker.router.clone());
        let peer = all.terms.members[1].workers[0].link_key;
        Self { context, all, committee, worker, grounds, inbox, peer, signed, tasks }
    }

    /// The same members, with new coalition keys.
    fn successor(&self) -> Rehearsal {
        let mut next = rehearsal(1);
        next.terms.coalition_keys = rehearsal(2).terms.coalition_keys;
        (next.terms.epoch, next.terms.previous) = (1, self.committee.fingerprint());
        next
    }

    /// Applies to remove a meter, and gives the worker grounds and pads for that.
    async fn apply(&self, interval: Interval, meter: u64) -> Motion {
        self.apply_as(false, interval, meter).await
    }

    /// Applies in each interval, and has adopted what is signed for. Returns the intervals in which it was.
    async fn keep_applying(
        &mut self,
        is_urgent: bool,
        intervals: std::ops::Range<Interval>,
    ) -> Vec<Interval> {
        let mut signed_in = Vec::new();
        for interval in intervals {
            let motion = self.apply_as(is_urgent, interval, self.history().next_place().sequence).await;
            self.wait((self.committee.schedule().close(interval) + 100).saturating_sub(self.worker.now()))
                .await;
            let is_signed = self.has_signed(motion.last, interval);
            if is_signed {
                signed_in.push(interval);
                self.certify(motion).await;
            }
            self.publish(interval, is_signed.then_some(motion.last)).await;
        }
        signed_in
    }

    async fn apply_as(&self, is_urgent: bool, interval: Interval, meter: u64) -> Motion {
        let head = self.history().next_place();
        let (application, mut run) = Application::sign(0, head, [removal(meter)], &self.all.utility);
        let (last, committee) = (run[0].digest(), self.committee.clone());
        self.grounds.confirm(Some(Confirmation {
            application: application.digest(),
            head,
            ground: Ground::Register,
            is_urgent,
        }));
        self.grounds.prepare(vec![Preparation { change: last, committee, is_patient: false }]);
        self.worker.amendments.submit(application, run.remove(0)).await.unwrap();
        Motion { interval, head, last }
    }

    async fn certify(&mut self, motion: Motion) {
        self.send(AmendmentMessage::Certificate(self.all.certify(&self.committee, motion))).await;
    }

    async fn publish(&self, interval: Interval, amendment: Option<Hash>) {
        self.worker.archive().add_totals(self.totals(interval, amendment));
        self.wait(500).await;
    }

    fn totals(&self, interval: Interval, amendment: Option<Hash>) -> gridsum_protocol::totals::Publication {
        let mut totals = unsigned_totals();
        let summary = &mut totals.signed.summary;
        (summary.committee, summary.interval, summary.amendment) =
            (self.committee.fingerprint(), interval, amendment);
        let (digest, signers) =
            (summary.digest(), self.committee.threshold().operators().zip(&self.all.operators));
        let signatures =
            signers.map(|(operator, it)| Endorsement { operator, signature: it.signing.sign(&digest) });
        totals.signed.signatures = signatures.collect();
        totals
    }

    async fn send(&mut self, message: AmendmentMessage) {
        self.inbox.deliver(self.peer, Envelope::Amendment(message).encode());
        self.wait(500).await;
    }

    /// Each of the other three ends an empty lane, and seals it.
    async fn seal_for_the_peers(&mut self, interval: Interval) {
        let scope = self.worker.membership.seat(interval).unwrap().scope(interval);
        for author in (2..=4).map(Operator) {
            let key = &self.all.operators[author.index()].signing;
            let (end, head) = Batch::sign(&scope, author, Head::default(), Body::End, key);
            let mut heads = vec![Head::default(); 4];
            heads[author.index()] = head;
            let (seal, _) = Batch::sign(&scope, author, head, Body::Seal(heads), key);
            let from = self.all.terms.members[author.index()].workers[0].link_key;
            self.inbox.deliver(from, Envelope::Round(interval, Message::Batches(vec![end, seal])).encode());
        }
        self.wait(500).await;
    }

    /// Asks for a proposal, as the engine does.
    async fn lead(&self, interval: Interval) {
        assert!(self.worker.rounds.get(interval).unwrap().events.send(Event::Lead).await.is_ok());
        self.wait(500).await;
    }

    fn has_signed(&self, last: Hash, interval: Interval) -> bool {
        self.signed.backed.lock().iter().any(|motion| (motion.last, motion.interval) == (last, interval))
    }

    fn history(&self) -> Arc<History> {
        self.worker.membership.configuration().history
    }

    /// How many adoptions a start would find, and how many files of waiting changes.
    async fn on_disk(&self) -> (usize, usize) {
        let mut store = AmendmentStore::open(self.context.child("restarted")).await.unwrap();
        let mut history = History::new(self.committee.clone());
        store.replay(&mut history).await.unwrap();
        (history.adoptions().len(), store.waiting().await.unwrap().len())
    }

    async fn wait(&self, ms: u64) {
        self.context.sleep(Duration::from_millis(ms)).await;
    }
}

fn rehearsal(seed: u64) -> Rehearsal {
    rehearsal_with(seed, 1)
}

fn rehearsal_with(seed: u64, workers: Slice) -> Rehearsal {
    let (threshold, mut rng) = (Threshold::new(4).unwrap(), StdRng::seed_from_u64(seed));
    let mut all =
        Rehearsal::new(threshold, workers, empty_roster().digest(), |_, _| Default::default(), &mut rng);
    all.terms.schedule = Schedule::new(INTERVAL_MS, INTERVAL_MS, 1_000);
    all
}

fn empty_roster() -> Roster {
    Roster::new([]).unwrap()
}

fn removal(meter: u64) -> RosterChange {
    RosterChange { remove: vec![meter], enrol: Vec::new() }
}
