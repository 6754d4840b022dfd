//! A worker without sockets, and each reason for which it drops a peer's message.

pub(crate) mod anchor;
pub(crate) mod changes;
mod disk;
mod waiting;

use super::{Parts, Worker};
use crate::membership::{MembershipWriter, WorkerIdentity, neighbours};
use crate::peers::{
    AmendmentMessage, ArchiveMessage, DropReason, EngineChannel, Envelope, Inbox, PEER_PROTOCOL, TotalsPiece,
    Transport, Waiting,
};
use crate::{BackgroundPool, Cores, DiskGauge, NoFaults, Retention, Unmeasured};
use bytes::Bytes;
use commonware_runtime::deterministic::{Context, Runner};
use commonware_runtime::{Clock, Handle, Runner as _, Supervisor};
use gridsum_aggregator::message::{Message, Order};
use gridsum_aggregator::relay::message::{Forward, ForwardedGroup, RelayMessage};
use gridsum_aggregator::{Seat, Tuning};
use gridsum_meter::MeterSecret;
use gridsum_protocol::amendment::{RUN_AMENDMENTS_MAX, RosterChange};
use gridsum_protocol::application::Application;
use gridsum_protocol::certificate::{Certificate, Motion};
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::keys::{Endorsement, Signature};
use gridsum_protocol::keys::{PublicKey, SigningKey};
use gridsum_protocol::lane::{Batch, Body, Entry, Head};
use gridsum_protocol::list::{Listed, Part};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::{Class, Enrolment, Roster};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::totals::{Outcome, Publication, Refusal, SignedSummary, Statement, Summary};
use gridsum_protocol::{Hash, Operator, ProposalDigest, ReportId, Threshold};
use gridsum_public::{Folder, Item};
use rand::SeedableRng;
use std::sync::Arc;
use std::time::Duration;

pub(crate) async fn start_with(
    context: &Context,
    seat: Arc<Seat>,
    transport: Arc<dyn Transport>,
) -> (Arc<Worker<Context>>, MembershipWriter, Handle<()>) {
    start_on(context, seat, transport, Arc::new(Unmeasured), Arc::new(NoFaults)).await
}

async fn start_on(
    context: &Context,
    identity: impl Into<WorkerIdentity>,
    transport: Arc<dyn Transport>,
    disk: Arc<dyn DiskGauge>,
    hook: Arc<dyn crate::FaultHook>,
) -> (Arc<Worker<Context>>, MembershipWriter, Handle<()>) {
    let parts = Parts { disk, hook, ..parts(identity.into(), transport) };
    Worker::start(context.child("worker"), parts).await.unwrap()
}

fn parts(identity: WorkerIdentity, transport: Arc<dyn Transport>) -> Parts {
    Parts {
        anchor: None,
        first_anchor: None,
        disk: Arc::new(Unmeasured),
        identity,
        transport,
        cores: Cores::inline(),
        background: BackgroundPool::inline(),
        tuning: Tuning::default(),
        retention: Retention::default(),
        participation: Default::default(),
        hook: Arc::new(NoFaults),
    }
}

pub(crate) struct NoLinks;

impl Transport for NoLinks {
    fn send(&self, _: &[PublicKey], _: Bytes, _: bool) {}
}

/// The match is exhaustive, so a new reason does not compile without its case.
#[test]
fn each_reason_for_dropping_a_message_is_counted_alone() {
    for (reason, _) in DropReason::ALL {
        Runner::default().start(async |context| {
            let mut peer = Prober::new(context).await;
            let vote = |bytes| Envelope::Engine(0, EngineChannel::Votes, vec![0; bytes].into());
            match reason {
                DropReason::Overflow => (0..33).for_each(|_| peer.send(vote(1))),
                DropReason::Unneeded => peer.send(list_piece(1)),
                DropReason::Unanswerable => {
                    peer.send(Envelope::Archive(ArchiveMessage::WantTotals { interval: 0, piece: 0 }))
                }
                DropReason::NoRound => {
                    peer.send(Envelope::Round(9, Message::WantProposal(ProposalDigest::default())))
                }
                DropReason::Misdirected => peer.inbox.deliver(PublicKey([7; 32]), vote(1).encode()),
                DropReason::OtherProtocol => peer.inbox.deliver(peer.key, vec![PEER_PROTOCOL + 1, 0].into()),
                DropReason::Undecodable => peer.inbox.deliver(peer.key, vec![PEER_PROTOCOL, 99].into()),
                DropReason::OversizedVote => peer.send(vote(17 << 10)),
                DropReason::ForgedCertificate => {
                    peer.send(Envelope::Round(0, Message::Certificate(Bytes::new())))
                }
                DropReason::ForgedTotals => peer
                    .send(Envelope::Archive(ArchiveMessage::Totals(TotalsPiece::of(&unsigned_totals(), 0)))),
                DropReason::MalformedRelay => {
                    let groups = vec![ForwardedGroup::new(None, Vec::new())];
                    peer.send(Envelope::Relay(RelayMessage::Forward(Forward {
                        number: 1,
                        interval: 0,
                        groups,
                    })))
                }
                // Only a verdict that a meter waits for is checked. See `a_forged_verdict_is_counted_alone`.
                DropReason::ForgedVerdict => return,
                DropReason::WrongList => peer.serve_a_wrong_list().await,
                DropReason::RefusedAmendment => peer.offer_a_forged_certificate().await,
            }
            peer.wait(100).await;
            let counts = DropReason::ALL.map(|(other, _)| peer.worker.metrics().drops(other));
            assert_eq!(counts, DropReason::ALL.map(|(other, _)| u64::from(other == reason)), "{reason:?}");
        });
    }
}

#[test]
fn a_peer_of_another_protocol_is_named_for_as_long_as_it_speaks_it() {
    for protocol in [PEER_PROTOCOL - 1, PEER_PROTOCOL + 1] {
        Runner::default().start(async |context| {
            let mut peer = Prober::new(context).await;
            peer.inbox.deliver(peer.key, vec![protocol, 2].into());
            peer.wait(100).await;
            let status = peer.worker.status();
            let seen: Vec<_> = status.peers.iter().map(|it| (it.up, it.other_protocol)).collect();
            assert_eq!(seen, [(false, Some(protocol)), (false, None), (false, None)]);
            let trouble = status.trouble.unwrap();
            assert!(
                trouble.contains(&format!(
                    "but operator 2 sends what claims to be protocol {protocol}; that is either junk"
                )),
                "{trouble}"
            );

            peer.wait(3_000).await;
            assert!(!peer.worker.readiness().unwrap_err().contains("speaks"));
        });
    }
}

/// The utility can hand a run to its signers alone, just before the close. The other voters must have it by the cutoff.
#[test]
fn a_run_of_the_most_and_smallest_amendments_is_served_long_before_the_cutoff() {
    Runner::default().start(async |context| {
        let mut peer = Prober::new(context).await;
        let head = peer.worker.membership.configuration().history.next_place();
        let pieces = (0..RUN_AMENDMENTS_MAX as u64).flat_map(|meter| RosterChange::split(&[meter], []));
        let (application, run) = Application::sign(0, head, pieces, &peer.utility);
        for amendment in run {
            peer.worker.amendments.submit(application.clone(), amendment).await.unwrap();
        }
        peer.wait(500).await;
        assert!(peer.worker.router.is_busy());

        // A peer's requests are served in order, so the refusal of the last shows that all the others are answered.
        for digest in application.run.into_iter().chain([Hash::default()]) {
            peer.send(Envelope::Amendment(AmendmentMessage::Want(digest)));
        }
        peer.wait(10_000).await;
        assert_eq!(peer.worker.metrics().drops(DropReason::Unanswerable), 1);
    });
}

/// A worker that is behind repeats its requests each second, and serving them may be slower than that.
#[test]
fn requests_that_wait_to_be_served_hold_up_no_heartbeat_and_their_repeats_do_not_pile_up() {
    Runner::default().start(async |context| {
        let mut peer = Prober::new(context).await;
        let requests = (0..500).map(|interval| ArchiveMessage::WantList { interval, after: 0 });
        requests.cycle().take(2_000).for_each(|request| peer.send(Envelope::Archive(request)));
        peer.send(peer.holdings(0));
        peer.wait(100).await;
        let served = |peer: &Prober| peer.worker.metrics().drops(DropReason::Unanswerable);
        assert!(peer.worker.status().peers[0].up && served(&peer) < 500);
        peer.wait(60_000).await;
        assert_eq!(served(&peer), 500);
        peer.send(Envelope::Archive(ArchiveMessage::WantList { interval: 0, after: 0 }));
        peer.wait(100).await;
        assert_eq!(served(&peer), 501, "one that has been served may be asked again");
    });
}

/// Each of three peers has the list, and answers a request after 2.6 s.
#[test]
fn a_list_is_taken_from_peers_that_are_over_a_second_away() {
    Runner::default().start(async |context| {
        let mut peer = Prober::new(context).await;
        let keys = Vec::from_iter(neighbours(&peer.seat.committee, peer.seat.me).map(|it| it.1.link_key));
        peer.worker.archive().add_totals(unsigned_totals());
        let mut on_their_way = std::collections::VecDeque::from(vec![Vec::new(); 13]);
        for _ in 0..300 {
            let heartbeat = peer.holdings(1).encode();
            keys.iter().for_each(|&key| peer.inbox.deliver(key, heartbeat.clone()));
            on_their_way.push_back(std::mem::take(&mut *peer.junk.1.lock()));
            for key in on_their_way.pop_front().unwrap() {
                peer.inbox.deliver(key, list_piece(1).encode());
            }
            peer.wait(200).await;
        }
        assert!(peer.worker.archive().has_list(0));
    });
}

/// Checking a long amendment takes a fifth of a second, and the utility can sign one whose last key is unusable.
#[test]
fn a_peer_that_was_asked_for_an_amendment_has_only_one_answer_checked() {
    Runner::default().start(async |context| {
        let mut peer = Prober::new(context).await;
        let head = peer.worker.membership.configuration().history.next_place();
        let (signing_key, exchange_key) = Default::default();
        let unusable = Enrolment { meter: 1, class: Class::Household, signing_key, exchange_key };
        let pieces = RosterChange::split(&[], [("A", unusable)]);
        let (application, run) = Application::sign(0, head, pieces, &peer.utility);
        let waiting = Waiting { application: Some(application), ..Waiting::default() };
        peer.send(Envelope::Amendment(AmendmentMessage::Waiting(Box::new(waiting))));
        peer.wait(100).await;
        for _ in 0..20 {
            peer.send(Envelope::Amendment(AmendmentMessage::Amendment(Arc::new(run[0].clone()))));
            peer.wait(50).await;
        }
        let drops = |why| peer.worker.metrics().drops(why);
        assert_eq!([DropReason::RefusedAmendment, DropReason::Unneeded].map(drops), [1, 19]);
    });
}

#[test]
fn a_peer_that_asks_without_end_gets_its_share_of_the_link_and_no_more() {
    Runner::default().start(async |context| {
        let mut peer = Prober::with_meters(context, 1_000, 900_000, Arc::new(Unmeasured)).await;
        let passes = (0..1_000).map(|slot| Entry { slot, id: ReportId([7; 32]) }).collect();
        let (scope, body) = (peer.seat.scope(0), Body::Attested { passes, fails: Vec::new() });
        let (batch, head) = Batch::sign(&scope, Operator(2), Head::default(), body, &peer.signing);
        peer.send(Envelope::Round(0, Message::Batches(vec![batch])));
        let order = Order { request: 1, bytes: 0, whole: true };
        let requests = [
            Message::Backfill { head, after: 0, order },
            Message::Pull { author: Operator(2), after: 0, order },
        ];
        for request in requests.iter().cycle().take(1_000) {
            peer.send(Envelope::Round(0, request.clone()));
            peer.wait(5).await;
        }
        // It asked for 36 MB in five seconds, and its share is a mebibyte a second.
        let sent = peer.worker.metrics().peer_sent_bytes.get();
        assert!((4 << 20..7 << 20).contains(&sent), "{sent} bytes");
    });
}

#[test]
fn the_links_are_told_of_junk_and_not_of_what_an_honest_peer_may_send_in_vain() {
    commonware_runtime::deterministic::Runner::default().start(async |context| {
        let mut prober = Prober::new(context).await;
        let reports = |interval, count| {
            Envelope::Round(interval, Message::Reports { request: 0, reports: vec![Bytes::new(); count] })
                .encode()
        };
        let junk = [reports(0, 513), Bytes::from_static(&[PEER_PROTOCOL, 0, 0])];
        for bytes in [reports(0, 512), reports(99, 1)].iter().chain(&junk) {
            prober.inbox.deliver(prober.key, bytes.clone());
        }
        prober.wait(100).await;
        assert_eq!(*prober.junk.0.lock(), junk.map(|bytes| (prober.key, bytes.len())));
    });
}

/// Links that only note the junk that they are told of, and who is asked for a list.
#[derive(Default)]
struct JunkLog(parking_lot::Mutex<Vec<(PublicKey, usize)>>, parking_lot::Mutex<Vec<PublicKey>>);

impl Transport for JunkLog {
    fn send(&self, to: &[PublicKey], bytes: Bytes, _: bool) {
        if let Ok(Envelope::Archive(ArchiveMessage::WantList { .. })) = Envelope::decode(&bytes) {
            self.1.lock().extend(to);
        }
    }

    fn note_junk(&self, peer: &PublicKey, bytes: usize) {
        self.0.lock().push((*peer, bytes));
    }
}

/// Plays one peer of a worker whose interval 0 is open.
struct Prober {
    context: Context,
    worker: Arc<Worker<Context>>,
    inbox: Inbox<Context>,
    junk: Arc<JunkLog>,
    seat: Arc<Seat>,
    key: PublicKey,
    signing: SigningKey,
    utility: SigningKey,
}

impl Prober {
    async fn new(context: Context) -> Self {
        Self::with(context, 900_000, Arc::new(Unmeasured)).await
    }

    async fn with(context: Context, interval_ms: u64, disk: Arc<dyn DiskGauge>) -> Self {
        Self::with_meters(context, 0, interval_ms, disk).await
    }

    async fn with_meters(context: Context, meters: u64, interval_ms: u64, disk: Arc<dyn DiskGauge>) -> Self {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        let enrol = |meter| ("A", MeterSecret::random(&mut rng).enrolment(meter, Class::Household));
        let roster = Roster::new((0..meters).map(enrol)).unwrap();
        let mut all = Rehearsal::new(
            Threshold::new(4).unwrap(),
            1,
            roster.digest(),
            |_, _| Default::default(),
            &mut rng,
        );
        all.terms.schedule = Schedule::new(0, interval_ms, interval_ms / 15);
        let seat = Arc::new(Seat::new(all.sign().unwrap(), &roster, all.operators[0].clone(), 0).unwrap());
        let key = neighbours(&seat.committee, seat.me).next().unwrap().1.link_key;
        let junk = Arc::<JunkLog>::default();
        let (worker, ..) = start_on(&context, seat.clone(), junk.clone(), disk, Arc::new(NoFaults)).await;
        let inbox = Inbox::new(context.child("inbox"), worker.router.clone());
        let (signing, utility) = (all.operators[1].signing.clone(), all.utility);
        let prober = Self { context, worker, inbox, junk, seat, key, signing, utility };
        prober.wait(500).await;
        prober
    }

    fn send(&mut self, envelope: Envelope) {
        self.inbox.deliver(self.key, envelope.encode());
    }

    async fn wait(&self, ms: u64) {
        self.context.sleep(Duration::from_millis(ms)).await;
    }

    /// A heartbeat of a peer that has every interval below this one.
    fn holdings(&self, below: u64) -> Envelope {
        Envelope::Archive(ArchiveMessage::Holdings {
            lacks_lists: Vec::new(),
            below,
            others: Vec::new(),
            now_ms: self.worker.now(),
            trusted_ms: None,
            committee: Hash::default(),
            time: None,
        })
    }

    /// The worker gives its own round three seconds to make the list, and then asks.
    async fn serve_a_wrong_list(&mut self) {
        self.worker.archive().add_totals(unsigned_totals());
        for _ in 0..4 {
            self.send(self.holdings(1));
            self.wait(1_000).await;
        }
        self.send(list_piece(2));
    }

    async fn offer_a_forged_certificate(&mut self) {
        let place = self.worker.membership.configuration().history.next_place();
        let motion = Motion { interval: 0, head: place, last: Hash::default() };
        let forged = Certificate { motion, backings: Vec::new() };
        self.send(Envelope::Amendment(AmendmentMessage::Certificate(forged)));
    }
}

/// Its signatures are blank, since the store checks none.
pub(crate) fn proof_against(operator: u8) -> Evidence {
    let by = Endorsement { operator: Operator(operator), signature: Signature([0; 64]) };
    let summary = unsigned_totals().signed.summary;
    Evidence::TwoRoots(Box::new([(summary, by), (summary, by)]))
}

fn list_piece(meter: u64) -> Envelope {
    let entries = vec![Listed { meter, report: ReportId::default() }];
    Envelope::Archive(ArchiveMessage::ListPiece { interval: 0, after: 0, counts: vec![1], entries })
}

/// Interval 0's, whose list is meter 1.
fn unsigned_totals() -> Publication {
    let list = vec![Part::of(&[Listed { meter: 1, report: ReportId::default() }])];
    let outcome = Outcome::Refused { reason: Refusal::TooFewMeters };
    let district = Statement { district: Some("A".into()), outcome, counted: 1, enrolled: 1, list };
    let statements = vec![district.clone(), Statement { district: None, list: Vec::new(), ..district }];
    let (committee, roster, root) = (Hash::default(), Hash::default(), Statement::root(&statements));
    let summary = Summary { committee, epoch: 0, interval: 0, roster, amendment: None, statements: 2, root };
    Publication { signed: SignedSummary { summary, signatures: Vec::new() }, statements }
}

/// The round takes nothing, as when it replays its log.
#[test]
fn a_peer_can_queue_only_megabytes_for_a_round_that_is_held_up() {
    use gridsum_aggregator::message::MESSAGE_BYTES_MAX;
    let queued = |message: Message| {
        Runner::default().start(async |context| {
            let mut peer = Prober::new(context).await;
            let (events, queue) = tokio::sync::mpsc::channel(256);
            let (router, round) = (&peer.worker.router, peer.worker.rounds.get(0).unwrap());
            let held_up = crate::round::RoundHandle { events, ..(*round).clone() };
            let rounds = crate::round::Rounds(tokio::sync::watch::channel([(0, Arc::new(held_up))].into()).1);
            peer.inbox = Inbox::new(peer.context.child("held_up"), Arc::new(router.with_rounds(rounds)));
            let bytes = Envelope::Round(0, message).encode();
            for _ in 0..30 {
                peer.inbox.deliver(peer.key, bytes.clone());
                peer.wait(50).await;
            }
            (queue.len(), !peer.junk.0.lock().is_empty())
        })
    };
    let want = |lists| Message::WantIds { request: 0, after: 0, gaps: vec![Vec::new(); lists] };
    assert_eq!([512, 500_000].map(|lists| queued(want(lists))), [(30, false), (2, true)]);
    let ids = vec![ReportId::default(); MESSAGE_BYTES_MAX / 32 - 1];
    assert_eq!(queued(Message::Ids { request: 0, ids }), (9, false));
}

impl crate::peers::Router<Context> {
    fn with_rounds(&self, rounds: crate::round::Rounds) -> Self {
        Self {
            peer_nonces: Default::default(),
            withheld: tokio::sync::watch::Sender::default().subscribe(),
            rounds,
            services: self.services.clone(),
            membership: self.membership.clone(),
            ingress: self.ingress.clone(),
            to_catch_up: self.to_catch_up.clone(),
            to_backfill: self.to_backfill.clone(),
            to_lives: self.to_lives.clone(),
            to_reconfiguration: self.to_reconfiguration.clone(),
            to_calendars: self.to_calendars.clone(),
            files: self.files.clone(),
            tokens: self.tokens.clone(),
            on_offer: self.on_offer.clone(),
            version_mismatches: self.version_mismatches.clone(),
        }
    }
}

#[test]
fn a_peer_is_sent_no_proof_of_an_offence_that_it_holds() {
    Runner::default().start(async |context| {
        let (peer, root) = (Prober::new(context).await, tempfile::tempdir().unwrap());
        let (files, proofs) = (&peer.worker.files, [2, 3, 4].map(proof_against));
        let folder = files.folder.get_or_init(|| Folder::at(root.path()));
        std::fs::create_dir_all(folder.path(Item::Evidence(0)).parent().unwrap()).unwrap();
        folder.write_value(Item::Evidence(0), &proofs.to_vec()).unwrap();
        let held = vec![(2, proofs[0].kind().into()), (3, "fork".into())];
        let sent = files.read_evidence(0, held).unwrap().bytes;
        assert_eq!(gridsum_protocol::wire::decode::<Vec<Evidence>>(&sent).unwrap(), proofs[1..]);
    });
}
