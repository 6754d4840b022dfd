//! Reports that come on time, while a worker has no round for them.

use super::changes::wrong_clocks::Offset;
use super::{NoLinks, start_on, unsigned_totals};
use crate::ingress::{DatagramIntake, Relay};
use crate::membership::{MembershipWriter, WorkerIdentity};
use crate::peers::{ArchiveMessage, Envelope, Inbox};
use crate::worker::{Parts, Worker};
use crate::{DiskGauge, FaultHook, NoFaults, Unmeasured};
use commonware_runtime::deterministic::{Context, Runner};
use commonware_runtime::{Blob, Clock, Handle, Runner as _, Storage, Supervisor};
use gridsum_aggregator::message::Message;
use gridsum_aggregator::relay::message::{Forward, Forwarded, ForwardedGroup, RelayMessage};
use gridsum_aggregator::{Phase, Seat};
use gridsum_crypto::Point;
use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::committee::{OPEN_INTERVALS_MAX, Terms};
use gridsum_protocol::datagram::{Credential, Request};
use gridsum_protocol::lane::{Batch, Body, Head};
use gridsum_protocol::manifest::{Item, Manifest};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::report::{Header, Report};
use gridsum_protocol::roster::{Class, Enrolment, Roster};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::signed_time::SignedTime;
use gridsum_protocol::ticket::Ticket;
use gridsum_protocol::upload::Upload;
use gridsum_protocol::{Interval, MeterId, Operator, Threshold, UnixMs, coap};
use rand::SeedableRng;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

const METERS: usize = 12;
const INTERVAL_MS: u64 = 6_000;
/// The first interval that has no round while interval 0 is undecided.
const BEYOND: Interval = 12;

/// Operator 1 of four, whose peers are silent.
struct Site {
    context: Context,
    seat: Arc<Seat>,
    meters: Arc<Vec<Dealer>>,
    worker: Arc<Worker<Context>>,
    membership_writer: MembershipWriter,
    tasks: Handle<()>,
    intake: DatagramIntake<Context, ()>,
    _relay: Relay<Context, ()>,
}

fn rehearsal() -> (Rehearsal, Roster, Vec<MeterSecret>) {
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    let secrets: Vec<_> = (0..METERS).map(|_| MeterSecret::random(&mut rng)).collect();
    let rows = secrets.iter().zip(0..).map(|(secret, id)| ("A", secret.enrolment(id, Class::Household)));
    let (roster, threshold) = (Roster::new(rows).unwrap(), Threshold::new(4).unwrap());
    let mut all = Rehearsal::new(threshold, 1, roster.digest(), |_, _| Default::default(), &mut rng);
    all.terms.schedule = Schedule::new(INTERVAL_MS, INTERVAL_MS, INTERVAL_MS / 2);
    (all, roster, secrets)
}

impl Site {
    /// It has no pads yet.
    async fn new(context: Context, disk: Arc<dyn DiskGauge>) -> Self {
        Self::with_hook(context, disk, Arc::new(NoFaults)).await
    }

    async fn with_hook(context: Context, disk: Arc<dyn DiskGauge>, hook: Arc<dyn FaultHook>) -> Self {
        Self::of(context, rehearsal(), disk, hook).await
    }

    /// With these terms changed, and with its pads.
    async fn with_terms(context: Context, change: impl FnOnce(&mut Terms)) -> Self {
        let mut parts = rehearsal();
        change(&mut parts.0.terms);
        Self::of(context, parts, Arc::new(Unmeasured), Arc::new(NoFaults)).await.with_pads()
    }

    async fn of(
        context: Context,
        (all, roster, secrets): (Rehearsal, Roster, Vec<MeterSecret>),
        disk: Arc<dyn DiskGauge>,
        hook: Arc<dyn FaultHook>,
    ) -> Self {
        let recipient = Recipient::new(&all.terms).unwrap();
        let dealer = |(secret, id)| Dealer::new(id, Class::Household, secret, &recipient);
        let meters = Arc::new(secrets.into_iter().zip(0..).map(dealer).collect());
        let seat = Arc::new(Seat::new(all.sign().unwrap(), &roster, all.operators[0].clone(), 0).unwrap());
        Self::start(context, seat, meters, disk, hook).await
    }

    async fn start(
        context: Context,
        seat: Arc<Seat>,
        meters: Arc<Vec<Dealer>>,
        disk: Arc<dyn DiskGauge>,
        hook: Arc<dyn FaultHook>,
    ) -> Self {
        let (worker, membership_writer, tasks) =
            start_on(&context, seat.clone(), Arc::new(NoLinks), disk, hook).await;
        let relay = Relay::new(worker.ingress.clone());
        let intake = DatagramIntake::new(&relay, drop).0;
        Self { context, seat, meters, worker, membership_writer, tasks, intake, _relay: relay }
    }

    /// Ends the worker, and starts another on its disk.
    async fn restart(self) -> Self {
        let (context, seat, meters) = (self.context.child("again"), self.seat.clone(), self.meters.clone());
        self.tasks.abort();
        drop(self);
        context.sleep(Duration::from_millis(100)).await;
        Self::start(context, seat, meters, Arc::new(Unmeasured), Arc::new(NoFaults)).await
    }

    fn with_pads(self) -> Self {
        (0..METERS as u32).for_each(|slot| self.seat.warm(slot));
        self
    }

    fn ticketed(&self, meter: usize, interval: Interval, wh: i64) -> (Report, Ticket) {
        let report = self.meters[meter].report(interval, wh as _).unwrap();
        let ticket = self.meters[meter].ticket_keys()[0].ticket(&report.id(), 0);
        (report, ticket)
    }

    fn send(&mut self, (report, ticket): &(Report, Ticket)) {
        self.take(Request::report(Credential { counter: 0, ticket: *ticket }, report.bytes()));
    }

    fn take(&mut self, request: Vec<u8>) {
        self.intake.take((), self.worker.now(), &coap::observe(1, b"token", request));
        self.intake.flush();
    }

    /// Four meters, from this one on, each send a report by another route.
    async fn send_by_each_route(&mut self, first: usize, interval: Interval) {
        self.send(&self.ticketed(first, interval, 1));

        let meter = &self.meters[first + 1];
        self.take(Request::envelope(
            &meter.parcel(interval, 1).unwrap(),
            meter.ticket_keys(),
            Operator(1),
            1,
        ));

        let (report, ticket) = self.ticketed(first + 2, interval, 1);
        let upload = Upload { interval, late: false, reports: vec![Some(report)], tickets: vec![ticket] };
        self.worker.ingress.upload(0, self.worker.ingress.stamp(), upload).await;

        self.forward(0, first + 3, interval, true).await;
    }

    /// One of its peers forwards a meter's report, with the right short ticket or a wrong one.
    async fn forward(&self, peer: usize, meter: usize, interval: Interval, is_right: bool) {
        let report = self.meters[meter].report(interval, 1).unwrap();
        let mut ticket = self.meters[meter].ticket_keys()[0].short_ticket(&report.id());
        ticket.0[3] ^= u8::from(!is_right);
        let members = vec![(Forwarded::Report(report.bytes().clone()), ticket)];
        let forward = Forward { number: 1, interval, groups: vec![ForwardedGroup::new(None, members)] };
        let peer = self.worker.membership.peer_keys()[peer];
        self.worker.ingress.receive_relayed(peer, RelayMessage::Forward(forward)).await.unwrap();
    }

    fn schedule(&self) -> Schedule {
        *self.seat.committee.schedule()
    }

    async fn wait(&self, ms: u64) {
        self.context.sleep(Duration::from_millis(ms)).await;
    }

    async fn wait_until(&self, time: UnixMs) {
        self.wait(time - self.worker.now()).await;
    }

    fn publish(&self, interval: Interval) {
        let mut totals = unsigned_totals();
        totals.signed.summary.interval = interval;
        self.worker.archive().add_totals(totals);
    }

    /// How many reports an interval's round has stored, once its admission has ended.
    async fn admitted(&self, interval: Interval) -> u64 {
        for _ in 0..100 {
            self.wait(100).await;
            if let Some(round) = self.worker.progress().get(&interval).filter(|it| it.phase >= Phase::Judging)
            {
                return round.counters.admitted;
            }
        }
        panic!("admission does not end");
    }

    async fn files(&self) -> usize {
        self.context.scan("waiting").await.unwrap_or_default().len()
    }

    /// Its peers say that their wall clocks show the same time, and that they do not trust them.
    fn hear_peers(&self, inbox: &mut Inbox<Context>) {
        let (now_ms, committee) = (self.worker.now(), self.worker.membership.first_fingerprint());
        for key in self.worker.membership.peer_keys() {
            let holdings = ArchiveMessage::Holdings {
                lacks_lists: Vec::new(),
                below: 0,
                others: Vec::new(),
                now_ms,
                trusted_ms: None,
                committee,
                time: None,
            };
            inbox.deliver(key, Envelope::Archive(holdings).encode());
        }
    }
}

#[test]
fn a_peer_has_one_wrong_try_at_a_short_ticket_while_there_is_no_round() {
    for has_pads in [false, true] {
        Runner::default().start(async |context| {
            let site = Site::new(context, Arc::new(Unmeasured)).await;
            let site = if has_pads { site.with_pads() } else { site };
            site.membership_writer.leave_seat(0);
            site.wait_until(site.schedule().close(0)).await;
            for (peer, meter, is_right) in
                [(0, 0, false), (0, 0, true), (0, 1, false), (1, 1, true), (0, 2, true)]
            {
                site.forward(peer, meter, 0, is_right).await;
            }
            site.wait_until(site.schedule().cutoff(0) + 1).await;
            site.membership_writer.take_seat(0, site.seat.clone());
            assert_eq!(site.admitted(0).await, 2);
        });
    }
}

/// The peer's copy has the meter's one place, so the meter's own is not kept.
#[test]
fn a_peers_wrong_try_in_the_round_does_not_undo_the_report_that_it_forwarded_before() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        site.wait_until(site.schedule().close(BEYOND)).await;
        site.forward(0, 0, BEYOND, true).await;
        site.send(&site.ticketed(0, BEYOND, 1));
        site.wait_until(site.schedule().cutoff(BEYOND) + 1).await;
        site.publish(0);
        while site.worker.rounds.get(BEYOND).is_none() {
            site.wait(1).await;
        }
        let round = site.worker.rounds.get(BEYOND).unwrap();
        site.forward(0, 0, BEYOND, false).await;
        assert!(site.worker.services.waiting.has_more_for(BEYOND, &round.admission), "the try came too late");
        assert_eq!(site.admitted(BEYOND).await, 1);
    });
}

#[test]
fn reports_that_came_on_time_count_though_their_round_opens_after_the_cutoff_and_late_ones_do_not() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await;
        site.membership_writer.leave_seat(0);
        site.wait_until(site.schedule().close(0)).await;
        site.send_by_each_route(0, 0).await;
        site.wait_until(site.schedule().cutoff(0) + 1).await;
        site.send_by_each_route(4, 0).await;
        assert!(site.worker.progress().is_empty());
        site.membership_writer.take_seat(0, site.seat.clone());
        assert_eq!(site.admitted(0).await, 4);
    });
}

#[test]
fn reports_wait_for_their_meters_pads_and_forgeries_take_no_place_meanwhile() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await;
        site.wait_until(site.schedule().cutoff(0) - 5).await;
        for meter in 0..METERS {
            site.send(&(site.ticketed(meter, 0, 2).0, Ticket::default()));
        }
        site.send_by_each_route(0, 0).await;
        assert_eq!(site.admitted(0).await, 4);
    });
}

#[test]
fn reports_beyond_the_horizon_outlast_a_restart_and_count_once_the_stuck_interval_is_decided() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        site.wait_until(site.schedule().close(BEYOND)).await;
        site.send_by_each_route(0, BEYOND).await;
        site.wait(1_000).await;
        let mut site = site.restart().await;
        site.send_by_each_route(4, BEYOND).await;
        site.wait_until(site.schedule().cutoff(BEYOND) + 1).await;
        site.send_by_each_route(8, BEYOND).await;
        assert!(!site.worker.progress().contains_key(&BEYOND));

        site.publish(0);
        // After a restart the round waits for its peers, so it does not show when its admission ends.
        site.wait(2_000).await;
        assert_eq!(site.worker.progress()[&BEYOND].counters.admitted, 8);
        assert!(site.files().await > 0);
        site.publish(BEYOND);
        site.wait(1_000).await;
        assert_eq!(site.files().await, 0);
    });
}

#[test]
fn no_round_opens_or_is_resumed_before_a_first_check_of_the_register_and_reports_wait_for_that() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        site.membership_writer.await_register(true);
        site.wait_until(site.schedule().close(0)).await;
        site.send_by_each_route(0, 0).await;
        site.wait_until(site.schedule().cutoff(0) + 1).await;
        assert!(site.worker.progress().is_empty());
        assert!(site.worker.has_its_rounds().is_err_and(|why| why.contains("its register")));
        site.membership_writer.await_register(false);
        assert_eq!(site.admitted(0).await, 4);

        site.wait_until(site.schedule().close(1)).await;
        site.send_by_each_route(0, 1).await;
        site.wait(1_000).await;
        let mut site = site.restart().await;
        site.membership_writer.await_register(true);
        site.send_by_each_route(4, 1).await;
        site.send_by_each_route(8, 1).await;
        site.wait_until(site.schedule().cutoff(1) + 1).await;
        assert!(site.worker.progress().is_empty());
        site.membership_writer.await_register(false);
        // After a restart the round waits for its peers, so it does not show when its admission ends. It counts this run's reports.
        site.wait(2_000).await;
        assert_eq!(site.worker.progress()[&1].counters.admitted, 8);
    });
}

#[test]
fn a_long_notice_opens_only_so_many_rounds_and_the_reports_of_later_intervals_wait_for_theirs() {
    Runner::default().start(async |context| {
        let mut site = Site::with_terms(context, |terms| {
            (terms.notice_intervals, terms.schedule) = (Interval::MAX, Schedule::new(6_000, 100, 50));
        })
        .await;
        let (most, late) = (OPEN_INTERVALS_MAX, OPEN_INTERVALS_MAX + 2);
        site.wait_until(site.schedule().close(late)).await;
        site.send_by_each_route(0, late).await;
        site.wait(1_000).await;
        assert_eq!(Vec::from_iter(site.worker.progress().into_keys()), Vec::from_iter(0..most));
        assert!(site.worker.has_its_rounds().is_err_and(|why| why.contains("can open no more")));

        // Interval 0 stays undecided, and takes only its own place.
        (1..=3).for_each(|interval| site.publish(interval));
        assert_eq!(site.admitted(late).await, 4);
        assert_eq!(site.worker.progress().keys().last(), Some(&late));
    });
}

#[test]
fn a_cutoff_that_outlasts_the_notice_makes_a_worker_unready_only_once_totals_are_late() {
    Runner::default().start(async |context| {
        let site = Site::with_terms(context, |terms| {
            (terms.notice_intervals, terms.schedule) =
                (1, Schedule::new(INTERVAL_MS, INTERVAL_MS, 2 * INTERVAL_MS));
        })
        .await;
        site.wait_until(site.schedule().cutoff(0) + 1_000).await;
        assert_eq!(site.worker.has_its_rounds(), Ok(()));
        site.wait(60_000).await;
        assert!(site.worker.has_its_rounds().is_err_and(|why| why.contains("can open no more")));
    });
}

#[test]
fn a_node_that_can_open_no_more_intervals_says_why_it_waits_in_the_first() {
    Runner::default().start(async |context| {
        let site = Site::with_terms(context, |terms| {
            (terms.notice_intervals, terms.schedule) = (1, Schedule::new(INTERVAL_MS, INTERVAL_MS, 500));
        })
        .await;
        site.worker.services.anchor.note_refusal(0, "its anchor says no".into());
        site.wait_until(site.schedule().close(3)).await;
        let why = site.worker.has_its_rounds().unwrap_err();
        assert!(why.contains("can open no more") && why.ends_with("its anchor says no"), "{why}");
    });
}

#[test]
fn a_gateway_that_asks_about_tickets_beyond_the_horizon_is_told_to_send_the_good_ones() {
    Runner::default().start(async |context| {
        let site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        let (report, ticket) = site.ticketed(0, BEYOND, 1);
        let items = [0, 1].map(|meter| Item { meter, id: report.id(), ticket }).into();
        assert_eq!(
            site.worker.ingress.vet(&Manifest { interval: BEYOND, items }),
            [None, Some(Notice::Busy)]
        );
    });
}

#[test]
fn a_meter_has_one_waiting_report_and_a_strangers_flood_takes_no_place_and_no_disk() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        site.wait_until(site.schedule().close(BEYOND)).await;
        let forged = (site.ticketed(0, BEYOND, 2).0, Ticket::default());
        (0..40_000).for_each(|_| site.send(&forged));
        site.wait(300).await;
        assert_eq!(site.files().await, 0);
        assert_eq!(site.worker.services.waiting.reports_in_memory(), 1 << 15);
        for wh in 0..6 {
            site.send(&site.ticketed(0, BEYOND, wh));
            site.wait(300).await;
        }
        assert_eq!(site.files().await, 1);
        site.publish(0);
        assert_eq!(site.admitted(BEYOND).await, 1);
    });
}

#[test]
fn waiting_reports_leave_the_disks_last_room_to_the_open_rounds() {
    struct Full;

    impl DiskGauge for Full {
        fn available_bytes(&self) -> Option<u64> {
            Some(400 << 10)
        }

        fn used_bytes(&self, _: Interval) -> u64 {
            0
        }
    }

    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Full)).await.with_pads();
        site.wait_until(site.schedule().close(1)).await;
        site.send_by_each_route(0, 1).await;
        site.wait_until(site.schedule().cutoff(1) + 1).await;
        assert!(site.files().await == 0 && !site.worker.progress().contains_key(&1));
        site.publish(0);
        assert_eq!(site.admitted(1).await, 4);
    });
}

#[test]
fn after_an_outage_reports_wait_for_the_clock_and_those_of_a_quarter_of_the_meters_confirm_it() {
    Runner::default().start(async |context| {
        let now = 1_000;
        context.sleep(Duration::from_millis((now + 1) * INTERVAL_MS)).await;
        let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        let mut inbox = Inbox::new(site.context.child("inbox"), site.worker.router.clone());
        for meter in 0..METERS / 4 {
            site.hear_peers(&mut inbox);
            site.wait(500).await;
            assert!(site.worker.services.clock.trusted_ms().is_none());
            site.send(&site.ticketed(meter, now, 1));
        }
        site.wait(500).await;
        assert!(site.worker.services.clock.trusted_ms().is_some());
        assert_eq!(site.worker.services.waiting.meters_heard(now), METERS / 4);
    });
}

#[test]
fn one_forgery_does_not_keep_an_intervals_meters_in_memory_through_a_stall() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        site.wait_until(site.schedule().close(BEYOND)).await;
        site.send_by_each_route(0, BEYOND).await;
        site.send(&(site.ticketed(0, BEYOND, 2).0, Ticket::default()));
        site.wait_until(site.schedule().cutoff(BEYOND) + 100).await;
        assert_eq!(site.worker.services.waiting.meters_in_memory(), 0);
    });
}

#[test]
fn a_torn_file_of_waiting_reports_is_removed_with_the_others() {
    for sound_files in [0, 1] {
        Runner::default().start(async |context| {
            let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
            site.wait_until(site.schedule().close(BEYOND)).await;
            for meter in 0..=sound_files {
                site.send(&site.ticketed(meter, BEYOND, 1));
                site.wait(300).await;
            }
            let newest = site.context.scan("waiting").await.unwrap().into_iter().max().unwrap();
            let (file, size) = site.context.open("waiting", &newest).await.unwrap();
            file.resize(size - 1).await.unwrap();
            file.sync().await.unwrap();
            drop(file);
            let site = site.restart().await;
            site.publish(BEYOND);
            site.wait(1_000).await;
            assert_eq!(site.files().await, 0);
        });
    }
}

#[test]
fn meters_that_spread_their_reports_over_many_files_do_not_hold_up_admission() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        site.wait_until(site.schedule().opening(BEYOND)).await;
        for meter in 0..METERS {
            site.send(&site.ticketed(meter, BEYOND, 1));
            site.wait(300).await;
        }
        assert_eq!(site.files().await, METERS);
        site.publish(0);
        while site.worker.rounds.get(BEYOND).is_none() {
            site.wait(1).await;
        }
        site.wait(100).await;
        let round = site.worker.rounds.get(BEYOND).unwrap();
        assert!(!site.worker.services.waiting.has_more_for(BEYOND, &round.admission));
    });
}

#[test]
fn a_pause_while_tickets_are_checked_loses_no_report_that_waits_behind_forgeries() {
    #[derive(Default)]
    struct Pause(AtomicI64);

    impl FaultHook for Pause {
        fn skipped_ms(&self) -> i64 {
            self.0.load(Relaxed)
        }
    }

    Runner::default().start(async |context| {
        let pause = Arc::<Pause>::default();
        let mut site = Site::with_hook(context, Arc::new(Unmeasured), pause.clone()).await;
        site.wait_until(site.schedule().cutoff(0) - 5).await;
        let forged = (site.ticketed(0, 0, 2).0, Ticket::default());
        (0..10_000).for_each(|_| site.send(&forged));
        site.send_by_each_route(0, 0).await;
        site.wait(100).await;
        pause.0.store(6_000, Relaxed);
        assert_eq!(site.admitted(0).await, 4);
    });
}

#[test]
fn no_flood_of_forgeries_keeps_out_a_report_whose_meter_has_no_pads_yet() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await;
        site.wait_until(site.schedule().cutoff(0) - 5).await;
        let forged = (site.ticketed(0, 0, 2).0, Ticket::default());
        (0..70_000).for_each(|_| site.send(&forged));
        site.send(&site.ticketed(1, 0, 1));
        assert_eq!(site.admitted(0).await, 1);
    });
}

/// Without a seat no pads can be derived, so all of the flood must wait.
#[test]
fn a_flood_that_outgrows_the_memory_waits_on_the_disk_and_outlasts_a_restart() {
    for restarts in [false, true] {
        Runner::default().start(async |context| {
            let mut site = Site::new(context, Arc::new(Unmeasured)).await;
            site.membership_writer.leave_seat(0);
            site.wait_until(site.schedule().close(0)).await;
            let forged = (site.ticketed(0, 0, 2).0, Ticket::default());
            for meter in 0..6 {
                site.send(&site.ticketed(meter, 0, 1));
                (0..20_000).for_each(|_| site.send(&forged));
                site.wait(100).await;
            }
            assert!(site.worker.services.waiting.reports_in_memory() < 20_000);
            site.wait_until(site.schedule().cutoff(0) + 1).await;
            match restarts {
                true => site = site.restart().await,
                false => site.membership_writer.take_seat(0, site.seat.clone()),
            }
            // After a restart the round waits for its peers, so it does not show when its admission ends.
            site.wait(2_000).await;
            let round = &site.worker.progress()[&0];
            assert!(round.counters.admitted == 6 && (restarts || round.phase >= Phase::Judging));
            assert!(site.context.scan("unchecked").await.unwrap_or_default().is_empty());
        });
    }
}

impl Site {
    /// Takes a seat whose roster has these rows in place of its own.
    fn reseat(&mut self, rows: impl Iterator<Item = Enrolment>) {
        let roster = Roster::new(rows.map(|row| ("A", row))).unwrap();
        let seat = Seat::new(self.seat.committee.clone(), &roster, self.seat.secrets.clone(), 0);
        self.seat = Arc::new(seat.unwrap());
        self.membership_writer.take_seat(0, self.seat.clone());
    }

    /// How long after the cutoff the admission of interval 0 ends.
    async fn admission_overrun_ms(&self) -> u64 {
        while self.worker.progress().get(&0).is_none_or(|round| round.phase < Phase::Judging) {
            self.wait(10).await;
        }
        self.worker.now() - self.schedule().cutoff(0)
    }
}

fn row(meter: MeterId) -> Enrolment {
    MeterSecret::random(&mut rand::rngs::StdRng::seed_from_u64(3)).enrolment(meter, Class::Household)
}

/// A first roster's keys are not decoded, so one may be no group element. That meter never has pads.
#[test]
fn forgeries_that_name_a_meter_with_an_unusable_key_do_not_wait_and_hold_up_no_admission() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await;
        site.reseat([Enrolment { exchange_key: Point([0xff; 32]), ..row(0) }].into_iter());
        site.seat.warm(0);
        site.wait_until(site.schedule().cutoff(0) - 500).await;
        let forged = (site.ticketed(0, 0, 2).0, Ticket::default());
        for _ in 0..4 {
            (0..40_000).for_each(|_| site.send(&forged));
            site.wait(100).await;
        }
        let overrun_ms = site.admission_overrun_ms().await;
        assert!(overrun_ms < 200, "{overrun_ms}");
        assert!(site.context.scan("unchecked").await.unwrap_or_default().is_empty());
    });
}

#[test]
#[should_panic(expected = "known issue: flood-delays-node-without-pads")]
fn a_flood_does_not_put_off_the_end_of_admission_at_a_node_that_gets_its_pads_at_the_cutoff() {
    let [quiet_ms, flooded_ms] = [0, 4].map(|bursts| {
        Runner::default().start(async |context| {
            let mut site = Site::new(context, Arc::new(Unmeasured)).await;
            site.membership_writer.leave_seat(0);
            site.wait_until(site.schedule().close(0)).await;
            let forged = (site.ticketed(0, 0, 2).0, Ticket::default());
            for _ in 0..bursts {
                (0..40_000).for_each(|_| site.send(&forged));
                site.wait(100).await;
            }
            site.wait_until(site.schedule().cutoff(0)).await;
            let site = site.with_pads();
            site.membership_writer.take_seat(0, site.seat.clone());
            site.admission_overrun_ms().await
        })
    });
    assert!(flooded_ms < quiet_ms + 2_000, "{quiet_ms} and {flooded_ms} ms");
    assert!(flooded_ms < quiet_ms + 100, "known issue: flood-delays-node-without-pads");
}

/// Here the disk keeps them from going on. So does a round that has many files to be given first.
#[test]
fn spilled_reports_stay_on_the_disk_while_those_that_were_read_back_cannot_go_on() {
    const MANY: u32 = (1 << 18) + (1 << 14);
    struct Room(AtomicI64);

    impl DiskGauge for Room {
        fn available_bytes(&self) -> Option<u64> {
            Some(self.0.load(Relaxed).cast_unsigned())
        }

        fn used_bytes(&self, _: Interval) -> u64 {
            0
        }
    }

    Runner::default().start(async |context| {
        let room = Arc::new(Room((1 << 40).into()));
        let mut site = Site::new(context, room.clone()).await.with_pads();
        let (first, pads) = (site.ticketed(0, BEYOND, 1).0, site.seat.keyring.get(0).unwrap().to_vec());
        site.membership_writer.leave_seat(0);
        site.wait_until(site.schedule().close(BEYOND)).await;
        for meter in 0..MANY {
            let header = Header { meter: meter.into(), ..*first.header() };
            let bytes = [&header.to_bytes()[..], &first.bytes()[header.to_bytes().len()..]].concat();
            let report = Report::decode(bytes.into()).unwrap();
            let ticket = site.meters[0].ticket_keys()[0].ticket(&report.id(), 0);
            site.send(&(report, ticket));
            if (meter + 1) % (1 << 14) == 0 {
                site.wait(50).await;
            }
        }
        let files = async |site: &Site| site.context.scan("unchecked").await.unwrap_or_default().len();
        assert_eq!(files(&site).await << 14, MANY as usize);

        room.0.store(0, Relaxed);
        let row = row(0);
        site.reseat((0..MANY).map(|meter| Enrolment { meter: meter.into(), ..row }));
        (0..MANY).for_each(|slot| site.seat.keyring.restore(slot, pads.clone().into()));
        site.wait(1_500).await;
        let in_memory = site.worker.services.waiting.reports_in_memory();
        assert!(in_memory > 0 && in_memory + (files(&site).await << 14) >= MANY as usize, "{in_memory}");

        room.0.store(1 << 40, Relaxed);
        site.wait(1_500).await;
        assert_eq!((files(&site).await, site.files().await << 13), (0, MANY as usize));
    });
}

#[test]
fn unchecked_reports_take_no_room_that_a_round_needs_and_go_with_their_interval() {
    struct Room(u64);

    impl DiskGauge for Room {
        fn available_bytes(&self) -> Option<u64> {
            Some(self.0)
        }

        fn used_bytes(&self, _: Interval) -> u64 {
            0
        }
    }

    for (room, files) in [(1 << 30, 0), (2 << 30, 1)] {
        Runner::default().start(async |context| {
            let mut site = Site::new(context, Arc::new(Room(room))).await;
            site.membership_writer.leave_seat(0);
            site.wait_until(site.schedule().close(0)).await;
            let forged = (site.ticketed(0, 0, 2).0, Ticket::default());
            (0..20_000).for_each(|_| site.send(&forged));
            site.wait(100).await;
            assert_eq!(site.context.scan("unchecked").await.unwrap_or_default().len(), files);
            site.publish(0);
            site.wait(1_000).await;
            assert!(site.context.scan("unchecked").await.unwrap_or_default().is_empty());
        });
    }
}

/// The stuck interval may adopt rows that give meter 0 a new key. Its old device reports too.
#[test]
fn in_a_stall_no_flood_keeps_out_a_report_that_needs_a_change_which_waits() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        let (secret, committee) =
            (MeterSecret::random(&mut rand::rngs::StdRng::seed_from_u64(2)), site.seat.committee.clone());
        let roster = Roster::new([("A", secret.enrolment(0, Class::Household))]).unwrap();
        let device = Dealer::new(0, Class::Household, secret, &Recipient::new(committee.terms()).unwrap());
        let coming = Arc::new(Seat::new(committee, &roster, site.seat.secrets.clone(), 0).unwrap());
        coming.warm(0);
        site.membership_writer.expect_seats(vec![coming.clone()]);

        site.wait_until(site.schedule().close(BEYOND)).await;
        let forged = (site.ticketed(0, BEYOND, 2).0, Ticket::default());
        (0..40_000).for_each(|_| site.send(&forged));
        site.send(&site.ticketed(0, BEYOND, 1));
        let report = device.report(BEYOND, 1).unwrap();
        site.send(&(report.clone(), device.ticket_keys()[0].ticket(&report.id(), 0)));
        site.wait_until(site.schedule().cutoff(BEYOND) + 1).await;
        site.membership_writer.take_seat(0, coming);
        site.publish(0);
        assert_eq!(site.admitted(BEYOND).await, 1);
    });
}

/// The stuck interval may adopt a change, so no node knows the terms of one a whole notice later.
#[test]
fn no_round_opens_a_notice_past_an_undecided_interval_in_which_no_peer_has_abstained() {
    Runner::default().start(async |context| {
        let site = Site::new(context, Arc::new(Unmeasured)).await;
        (1..BEYOND).for_each(|interval| site.publish(interval));
        site.wait_until(site.schedule().cutoff(BEYOND)).await;
        let had_opened = site.worker.progress().contains_key(&BEYOND);
        site.publish(0);
        site.wait(1_000).await;
        assert!(site.worker.progress().contains_key(&BEYOND));
        assert!(!had_opened);
    });
}

/// All clocks jump from a day before the first interval to its close, and are mended five minutes later.
#[test]
fn a_jump_into_the_first_interval_ends_no_admission_unless_a_quarter_of_the_meters_report() {
    const DAY_MS: u64 = 86_400_000;
    for reporting in [METERS / 4 - 1, METERS / 4] {
        Runner::default().start(async |context| {
            let (mut parts, clock) = (rehearsal(), Arc::new(Offset(0.into())));
            parts.0.terms.schedule = Schedule::new(DAY_MS, 900_000, 60_000);
            let mut site = Site::of(context, parts, Arc::new(Unmeasured), clock.clone()).await.with_pads();
            let mut inbox = Inbox::new(site.context.child("inbox"), site.worker.router.clone());
            site.hear_peers(&mut inbox);
            site.wait(30_000).await;
            clock.0.store((DAY_MS - site.worker.now()).cast_signed(), Relaxed);
            site.wait(1_000).await;
            (0..reporting).for_each(|meter| site.send(&site.ticketed(meter, 0, 1)));
            site.wait(300_000).await;
            let is_admitting = |site: &Site| site.worker.progress()[&0].phase == Phase::Collecting;
            assert!(site.worker.now() > site.schedule().cutoff(0));
            assert_eq!(is_admitting(&site), reporting < METERS / 4);

            clock.0.store(0, Relaxed);
            site.wait(1_000).await;
            assert!(site.worker.now() < DAY_MS);
            assert_eq!(is_admitting(&site), reporting < METERS / 4);
        });
    }
}

/// A signed time never expires. So three operators that each once started with a wrong clock would be believed together.
#[test]
fn a_worker_whose_clock_nothing_bears_out_signs_no_time_until_its_peers_show_the_same() {
    Runner::default().start(async |context| {
        context.sleep(Duration::from_millis(1_001 * INTERVAL_MS)).await;
        let site = Site::new(context, Arc::new(Unmeasured)).await;
        let mut inbox = Inbox::new(site.context.child("inbox"), site.worker.router.clone());
        site.wait(500).await;
        assert_eq!(site.worker.ingress.signed_time().time_ms, 0);
        site.hear_peers(&mut inbox);
        site.wait(500).await;
        assert!(site.worker.services.clock.trusted_ms().is_none());
        assert_eq!(site.worker.ingress.signed_time().time_ms, site.worker.now());
    });
}

async fn has_log(context: &Context) -> bool {
    context.scan("ledger-0").await.is_ok_and(|files| !files.is_empty())
}

/// Leaves a log for interval 0, and returns the parts for a start without the seat.
async fn leave_log(context: &Context) -> (Parts, Arc<Seat>) {
    let (all, roster, _) = rehearsal();
    let seat = Arc::new(Seat::new(all.sign().unwrap(), &roster, all.operators[0].clone(), 0).unwrap());
    let wait = |ms| context.sleep(Duration::from_millis(ms));
    let first = super::parts(seat.clone().into(), Arc::new(NoLinks));
    let participation = first.participation.clone();
    let (worker, _, tasks) = Worker::start(context.child("first"), first).await.unwrap();
    let (scope, signing) = (seat.scope(0), &all.operators[1].signing);
    let (end, _) = Batch::sign(&scope, Operator(2), Head::default(), Body::End, signing);
    wait(seat.committee.schedule().close(0)).await;
    let mut inbox = Inbox::new(context.child("inbox"), worker.router.clone());
    inbox.deliver(worker.membership.peer_keys()[0], Envelope::Round(0, Message::Batches(vec![end])).encode());
    wait(1_000).await;
    tasks.abort();
    drop((worker, inbox));
    wait(100).await;
    participation.note(0, 1, 0).await.unwrap();
    assert!(has_log(context).await);

    let identity = WorkerIdentity { seat: None, ..seat.clone().into() };
    let second = Parts { participation, ..super::parts(identity, Arc::new(NoLinks)) };
    (second, seat)
}

/// Its keys cannot be read at the start. Meanwhile a peer supplies the totals and the list, but not the reports.
#[test]
fn a_log_stays_until_its_round_has_opened_though_the_seat_comes_late() {
    Runner::default().start(async |context| {
        let (second, seat) = leave_log(&context).await;
        let wait = |ms| context.sleep(Duration::from_millis(ms));
        let has_log = async || has_log(&context).await;
        let (worker, membership_writer, _tasks) =
            Worker::start(context.child("second"), second).await.unwrap();
        worker.archive().add_totals(unsigned_totals());
        worker.archive().add_list(0, Arc::default());
        wait(40_000).await;
        assert!(worker.archive().is_saved(0) && has_log().await, "the log went before its round could open");
        membership_writer.take_seat(0, seat);
        wait(1_000).await;
        assert!(worker.progress().contains_key(&0));
        wait(15_000).await;
        assert!(!has_log().await);
    });
}

/// Nothing later is pruned or shed while that log is awaited. Lists are kept 24 times as long as reports.
#[test]
fn a_log_whose_seat_never_comes_goes_when_its_reports_are_due_to() {
    Runner::default().start(async |context| {
        let second = leave_log(&context).await.0;
        let kept = second.retention.reports;
        let (worker, _membership_writer, _tasks) =
            Worker::start(context.child("second"), second).await.unwrap();
        for interval in 0..=kept {
            assert!(has_log(&context).await, "{interval}");
            let mut totals = unsigned_totals();
            totals.signed.summary.interval = interval;
            worker.archive().add_totals(totals);
            worker.archive().add_list(interval, Arc::default());
            context.sleep(Duration::from_millis(INTERVAL_MS)).await;
        }
        assert!(!has_log(&context).await, "the log has outlived its reports");
        assert_eq!(worker.membership.oldest_live(), worker.membership.configuration().settled);
    });
}

/// After a long stall an interval is old at once, and only its round can earn it a later date.
#[test]
fn a_log_that_is_old_at_the_start_still_waits_some_seconds_for_its_seat() {
    Runner::default().start(async |context| {
        let (second, seat) = leave_log(&context).await;
        let kept = second.retention.reports;
        let (worker, membership_writer, _tasks) =
            Worker::start(context.child("second"), second).await.unwrap();
        for interval in 0..=kept {
            let mut totals = unsigned_totals();
            totals.signed.summary.interval = interval;
            worker.archive().add_totals(totals);
            worker.archive().add_list(interval, Arc::default());
        }
        context.sleep(Duration::from_secs(20)).await;
        membership_writer.take_seat(0, seat);
        context.sleep(Duration::from_secs(1)).await;
        assert!(worker.progress().contains_key(&0));
    });
}

/// However far the others have gone on, only the totals and the list on its disk take the place of a log.
#[test]
fn a_log_that_is_far_behind_stays_until_its_totals_and_list_are_saved() {
    for has_totals in [false, true] {
        Runner::default().start(async |context| {
            let (second, seat) = leave_log(&context).await;
            let (worker, membership_writer, _tasks) =
                Worker::start(context.child("second"), second).await.unwrap();
            let publish = |interval| {
                let mut totals = unsigned_totals();
                totals.signed.summary.interval = interval;
                worker.archive().add_totals(totals);
            };
            (u64::from(!has_totals)..3 * BEYOND).for_each(publish);
            if !has_totals {
                worker.archive().add_list(0, Arc::default());
            }
            membership_writer.take_seat(0, seat);
            context.sleep(Duration::from_secs(100)).await;
            assert!(worker.progress().contains_key(&0) && has_log(&context).await, "{has_totals}");
            publish(0);
            worker.archive().add_list(0, Arc::default());
            context.sleep(Duration::from_secs(2)).await;
            assert!(worker.archive().is_saved(0) && !has_log(&context).await, "{has_totals}");
        });
    }
}

/// Its operator has signed the next committee, and it has heard no more of that. In the end the old cutoff holds.
#[test]
fn reports_wait_that_are_on_time_only_for_a_committee_whose_announcement_was_missed() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        let mut next = rehearsal().0;
        (next.terms.epoch, next.terms.previous) = (1, site.seat.committee.fingerprint());
        next.terms.schedule = Schedule::new(INTERVAL_MS, INTERVAL_MS, INTERVAL_MS);
        site.membership_writer.approve(vec![Arc::new(next.sign().unwrap())]);
        site.wait_until(site.schedule().cutoff(BEYOND) + 1_000).await;
        site.send_by_each_route(0, BEYOND).await;
        site.wait(3_000).await;
        assert!(site.files().await > 0);
        site.publish(0);
        assert_eq!(site.admitted(BEYOND).await, 0);
    });
}

/// It does not know of the adoption yet, and learns again what its operator has approved only a moment after a start.
#[test]
fn a_newcomers_waiting_reports_outlast_a_restart() {
    Runner::default().start(async |context| {
        let site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        let mut rng = rand::rngs::StdRng::seed_from_u64(2);
        let (threshold, roster) = (site.seat.threshold(), site.seat.roster.digest());
        let mut next = Rehearsal::new(threshold, 1, roster, |_, _| Default::default(), &mut rng);
        (next.terms.epoch, next.terms.previous) = (1, site.seat.committee.fingerprint());
        let (first, (report, ticket)) = (Arc::new(site.seat.committee.clone()), site.ticketed(0, BEYOND, 1));
        let (context, close_ms) = (site.context.child("newcomer"), site.schedule().close(BEYOND));
        site.tasks.abort();
        drop(site);
        let wait = |ms| context.sleep(Duration::from_millis(ms));
        wait(close_ms).await;
        for is_restart in [false, true] {
            let (first, key) = (first.clone(), next.operators[0].signing.clone());
            let identity = WorkerIdentity { first, outgoing: None, key, slice: 0, seat: None };
            let run = context.child("run").with_attribute("restart", is_restart);
            let (worker, membership_writer, tasks) =
                start_on(&run, identity, Arc::new(NoLinks), Arc::new(Unmeasured), Arc::new(NoFaults)).await;
            wait(100).await;
            membership_writer.approve(vec![Arc::new(next.sign().unwrap())]);
            if !is_restart {
                let (reports, tickets) = (vec![Some(report.clone()); 1 << 14], vec![ticket; 1 << 14]);
                let upload = Upload { interval: BEYOND, late: false, reports, tickets };
                worker.ingress.upload(0, worker.ingress.stamp(), upload).await;
            }
            wait(500).await;
            assert_eq!(context.scan("unchecked").await.unwrap_or_default().len(), 1, "{is_restart}");
            tasks.abort();
            wait(100).await;
        }
    });
}

/// The first device's report is kept by the terms that are known. Then rows are adopted that give the meter a new key.
#[test]
fn a_report_that_waits_under_old_terms_keeps_out_none_under_the_new() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        let secret = MeterSecret::random(&mut rand::rngs::StdRng::seed_from_u64(2));
        let row = secret.enrolment(0, Class::Household);
        let device =
            Dealer::new(0, Class::Household, secret, &Recipient::new(site.seat.committee.terms()).unwrap());
        site.wait_until(site.schedule().close(BEYOND)).await;
        site.send(&site.ticketed(0, BEYOND, 1));
        site.reseat([row].into_iter());
        site.seat.warm(0);
        let report = device.report(BEYOND, 1).unwrap();
        site.send(&(report.clone(), device.ticket_keys()[0].ticket(&report.id(), 0)));
        site.wait_until(site.schedule().cutoff(BEYOND) + 1).await;
        site.publish(0);
        assert_eq!(site.admitted(BEYOND).await, 1);
    });
}

/// Without a seat no ticket can be checked, and there are too few reports to fill a file.
#[test]
fn reports_that_wait_unchecked_outlast_a_restart() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await;
        site.membership_writer.leave_seat(0);
        site.wait_until(site.schedule().close(0)).await;
        site.send_by_each_route(0, 0).await;
        site.wait_until(site.schedule().cutoff(0) + 1).await;
        let site = site.restart().await;
        site.wait(2_000).await;
        assert_eq!(site.worker.progress()[&0].counters.admitted, 4);
    });
}

/// Meter 0 is in an overlap, and a change waits that would give it a third device.
#[test]
fn a_report_under_a_former_row_keeps_out_none_that_needs_a_change_which_waits() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await;
        let (first, secret) = (site.seat.clone(), MeterSecret::from_bytes([3; 32]));
        let seat = |row| {
            Seat::new(first.committee.clone(), &Roster::new([("A", row)]).unwrap(), first.secrets.clone(), 0)
        };
        let (present, coming) =
            (seat(row(0)).unwrap(), Arc::new(seat(secret.enrolment(0, Class::Household)).unwrap()));
        let replaced = first.roster.replaced_in(&present.roster);
        let present = Arc::new(present.with_former(replaced).unwrap());
        [&present, &coming].into_iter().for_each(|seat| seat.warm(0));
        site.membership_writer.take_seat(0, present);
        site.membership_writer.expect_seats(vec![coming.clone()]);

        site.wait_until(site.schedule().close(BEYOND)).await;
        site.send(&site.ticketed(0, BEYOND, 1));
        let device =
            Dealer::new(0, Class::Household, secret, &Recipient::new(first.committee.terms()).unwrap());
        let report = device.report(BEYOND, 1).unwrap();
        site.send(&(report.clone(), device.ticket_keys()[0].ticket(&report.id(), 0)));
        site.wait_until(site.schedule().cutoff(BEYOND) + 1).await;
        site.membership_writer.take_seat(0, coming);
        site.publish(0);
        assert_eq!(site.admitted(BEYOND).await, 1);
    });
}

/// The worker has missed the change that enrols these meters.
#[test]
fn reports_that_the_known_terms_refuse_outlast_a_restart_and_count_under_the_true_ones() {
    Runner::default().start(async |context| {
        let mut site = Site::new(context, Arc::new(Unmeasured)).await.with_pads();
        let whole = site.seat.clone();
        site.reseat(whole.roster.meters()[4..].iter().copied());
        site.wait_until(site.schedule().close(BEYOND)).await;
        site.send_by_each_route(0, BEYOND).await;
        site.wait_until(site.schedule().cutoff(BEYOND) + 100).await;
        let site = site.restart().await;
        site.wait(1_000).await;
        site.membership_writer.take_seat(0, whole);
        site.publish(0);
        site.wait(2_000).await;
        assert_eq!(site.worker.progress()[&BEYOND].counters.admitted, 4);
        assert!(site.context.scan("doubtful").await.unwrap_or_default().is_empty());
    });
}

/// Operator 2's time is far ahead, and operator 3's is on another root.
#[test]
fn a_worker_has_its_peers_sign_a_padded_nonce_for_a_meter_that_hears_nobody_else() {
    Runner::default().start(async |context| {
        let site = Site::new(context, Arc::new(Unmeasured)).await;
        let mut inbox = Inbox::new(site.context.child("inbox"), site.worker.router.clone());
        site.wait(5_000).await;
        use gridsum_protocol::datagram::Response;
        use gridsum_protocol::signed_time::{Nonces, ShortTime};
        let (committee, all, nonce) = (&site.seat.committee, rehearsal().0, gridsum_protocol::Hash([7; 32]));
        let signers = |is_whole| match &site
            .worker
            .answer_public(&[crate::ingress::Public::FreshTime { nonce, is_whole }])[..]
        {
            [Response::FreshTimes(fresh)] => {
                let verify =
                    |it: &ShortTime| it.expand(committee).verify_with(committee, fresh.root(&nonce).as_ref());
                Vec::from_iter(fresh.times.iter().map(|it| verify(it).unwrap().0))
            }
            _ => panic!("it is no answer"),
        };
        assert_eq!(signers(true), [1]);
        let (root, now_ms) = (Nonces::new([&nonce]).root(), site.worker.now());
        for (index, time_ms, signed) in [(1, u64::MAX, root), (2, now_ms, nonce), (3, now_ms + 50, root)] {
            let time =
                SignedTime::sign_with(committee, &all.operators[index].signing, time_ms, Some(&signed));
            let reply = Envelope::Archive(ArchiveMessage::FreshTime(root, time));
            inbox.deliver(committee.terms().members[index].workers[0].link_key, reply.encode());
        }
        site.wait(1_000).await;
        assert_eq!([true, false].map(signers), [vec![1, 4], vec![1]]);
    });
}

/// Operator 2 claims the latest time, by a forgery or by operator 4's word. Operator 3's clock is behind.
#[test]
fn a_worker_passes_on_enough_of_its_peers_times_for_a_meter_that_hears_nobody_else() {
    Runner::default().start(async |context| {
        let site = Site::new(context, Arc::new(Unmeasured)).await;
        let mut inbox = Inbox::new(site.context.child("inbox"), site.worker.router.clone());
        site.wait(5_000).await;
        let (all, ..) = rehearsal();
        let (committee, now_ms) = (&site.seat.committee, site.worker.now());
        let sign =
            |index: usize, time_ms| SignedTime::sign(committee, &all.operators[index].signing, time_ms);
        let (behind, true_time) = (sign(2, 1), sign(3, now_ms));
        for lie in [SignedTime { time_ms: u64::MAX, ..sign(1, 0) }, sign(3, now_ms + 1)] {
            for (member, time) in committee.terms().members[1..].iter().zip([lie, behind, true_time]) {
                let holdings = ArchiveMessage::Holdings {
                    lacks_lists: Vec::new(),
                    below: 0,
                    others: Vec::new(),
                    now_ms,
                    trusted_ms: None,
                    committee: committee.fingerprint(),
                    time: Some(time),
                };
                inbox.deliver(member.workers[0].link_key, Envelope::Archive(holdings).encode());
            }
            site.wait(1_000).await;
            let own = site.worker.ingress.signed_time();
            assert_eq!(site.worker.signed_times(3), [own, true_time]);
            assert_eq!(site.worker.signed_times(1), [own]);
        }
    });
}
