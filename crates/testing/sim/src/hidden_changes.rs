//! Stalls that hide a change for longer than its notice, played with the real meter and nothing told to it.
//!
//! The operators are cut off from each other once they have decided on the change, and before they have its totals.
//! Meters still reach them. Every reading of the run must be on its interval's list, and in an exact total.

use crate::machine::{Machine, ORIGIN_MS, Process, moment};
use crate::succession::{NOTICE_INTERVALS, REPLACED, sign, successor};
use bytes::Bytes;
use commonware_runtime::deterministic::{self, Context};
use commonware_runtime::{Clock, Runner as _, Spawner, Supervisor};
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Seat, Tuning};
use gridsum_fixtures::{Keys, Memory};
use gridsum_meter::{Config, Device, Meter, MeterSecret, Network};
use gridsum_node::ingress::{DatagramIntake, Public, Relay};
use gridsum_node::membership::{Confirmation, MembershipWriter, Preparation, WorkerIdentity};
use gridsum_node::peers::{Envelope, Inbox, Transport};
use gridsum_node::worker::{Parts, Worker};
use gridsum_node::{BackgroundPool, Cores, NoFaults, Retention, Unmeasured};
use gridsum_protocol::amendment::{Amendment, Change, Overlap, RosterChange};
use gridsum_protocol::application::Application;
use gridsum_protocol::certificate::Ground;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::Response;
use gridsum_protocol::evidence::{Culprit, Evidence};
use gridsum_protocol::history::History;
use gridsum_protocol::keys::{OperatorSecrets, PublicKey};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::{Class, Roster};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::{Hash, Interval, MeterId, Threshold, UnixMs};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

const SCHEDULE: Schedule = Schedule::new(ORIGIN_MS + 30_000, 30_000, 24_000);
const STEP: Duration = Duration::from_millis(100);
/// These have new keys, another class, and both, in that order.
const CHANGED: [MeterId; 3] = [0, 1, 2];
/// The hosts that lie, in the runs that have liars.
const LIARS: [usize; 2] = [5, 6];

#[test]
fn a_stall_of_4_intervals_across_a_handover_loses_no_reading() {
    [Kind::Rotation, Kind::Newcomer].into_iter().for_each(|kind| assert_eq!(lost(kind, 7, 50, 4), []));
}

#[test]
fn a_stall_of_48_intervals_across_a_handover_loses_no_reading() {
    [Kind::Rotation, Kind::Newcomer].into_iter().for_each(|kind| assert_eq!(lost(kind, 4, 4, 48), []));
}

#[test]
fn a_stall_of_200_intervals_across_a_rotation_loses_no_reading() {
    assert_eq!(lost(Kind::Rotation, 4, 4, 200), []);
}

#[test]
fn a_stall_of_200_intervals_across_a_newcomers_handover_loses_no_reading() {
    assert_eq!(lost(Kind::Newcomer, 4, 4, 200), []);
}

#[test]
fn stalls_of_4_and_48_intervals_across_new_keys_and_classes_lose_no_reading() {
    assert_eq!(lost(Kind::Rows(Overlap::ForANotice, Switch::Replace), 7, 50, 4), []);
    assert_eq!(lost(Kind::Rows(Overlap::ForANotice, Switch::Replace), 4, 4, 48), []);
}

#[test]
fn a_stall_of_200_intervals_across_new_keys_and_classes_loses_no_reading() {
    assert_eq!(lost(Kind::Rows(Overlap::ForANotice, Switch::Replace), 4, 4, 200), []);
}

#[test]
fn a_device_and_its_replacement_that_both_report_through_a_stall_count_once_and_are_not_accused() {
    assert_eq!(lost(Kind::Rows(Overlap::ForANotice, Switch::RunBoth), 7, 50, 4), []);
}

#[test]
fn liars_that_pass_a_replaced_devices_reports_early_take_no_place_from_its_replacement() {
    assert_eq!(lost(Kind::Rows(Overlap::ForANotice, Switch::RunBothBesideLiars(7)), 7, 50, 4), []);
}

#[test]
fn a_replacement_that_reaches_three_honest_operators_counts_though_the_others_hear_the_old_device() {
    let lost = lost(Kind::Rows(Overlap::ForANotice, Switch::RunBothBesideLiars(3)), 7, 50, 4);
    assert_eq!(lost, []);
}

#[test]
fn an_overlap_that_lasts_until_the_next_change_loses_no_reading_in_a_stall_either() {
    for switch in
        [Switch::Replace, Switch::RunBoth, Switch::RunBothBesideLiars(7), Switch::RunBothBesideLiars(3)]
    {
        assert_eq!(lost(Kind::Rows(Overlap::UntilNextChange, switch), 7, 50, 4), []);
    }
    assert_eq!(lost(Kind::Rows(Overlap::UntilNextChange, Switch::Replace), 4, 4, 48), []);
}

#[test]
fn two_operators_that_ignore_meters_in_a_stall_across_a_newcomers_handover_lose_no_reading() {
    assert_eq!(lost(Kind::NewcomerBesideLiars, 7, 50, 4), []);
}

/// These two show that the stall strikes.
#[test]
fn a_meter_that_hears_no_announcement_loses_its_readings_from_the_end_of_the_notice_to_that_of_the_stall() {
    assert_eq!(lost(Kind::Unheard, 4, 4, 6).len(), 4 * (6 - NOTICE_INTERVALS as usize + 1));
}

#[test]
fn rows_that_do_not_overlap_lose_those_readings_too() {
    let lost = lost(Kind::Rows(Overlap::None, Switch::Replace), 4, 4, 6);
    assert_eq!(BTreeSet::from_iter(lost.iter().map(|(_, meter)| *meter)), CHANGED.into());
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Rotation,
    Newcomer,
    /// The liars answer no meter, so a second report needs the newcomer's word on the time.
    NewcomerBesideLiars,
    /// A rotation whose announcement is served to no meter.
    Unheard,
    Rows(Overlap, Switch),
}

impl Kind {
    fn has_newcomer(self) -> bool {
        matches!(self, Self::Newcomer | Self::NewcomerBesideLiars)
    }

    fn is_liar(self, host: usize) -> bool {
        matches!(self, Self::NewcomerBesideLiars | Self::Rows(_, Switch::RunBothBesideLiars(_)))
            && LIARS.contains(&host)
    }
}

/// What is done at a home whose row changes.
#[derive(Clone, Copy, PartialEq)]
enum Switch {
    /// The new device takes over once the change is public, holds, and whoever makes the switch has had an interval.
    Replace,
    /// The new device also runs from the start.
    RunBoth,
    /// The old device runs on in the overlap, reports first, and reads 0. The liars treat its row as the present one.
    /// The new device reaches so many hosts. If that is not all, meters report just before the cutoff.
    RunBothBesideLiars(usize),
}

/// Plays a run, and returns the readings that are on no list.
fn lost(kind: Kind, operators: usize, meters: MeterId, stall: Interval) -> Vec<(Interval, MeterId)> {
    let config = deterministic::Config::new().with_seed(stall).with_start_time(moment(0));
    let play = move |context| Run::start(context, Arc::new(Stage::new(kind, operators, meters)), stall);
    deterministic::Runner::new(config).start(async |context| play(context).await.play().await)
}

/// What is fixed before a run.
struct Stage {
    kind: Kind,
    keys: Keys,
    roster: Roster,
    /// The first epoch, and the second if there is a handover.
    epochs: Vec<(Arc<Committee>, Rehearsal)>,
    application: Option<(Application, Vec<Amendment>)>,
    /// The amendment that the stall hides.
    hidden: Hash,
}

impl Stage {
    fn new(kind: Kind, operators: usize, meters: MeterId) -> Self {
        let keys = Keys { seed: 0, threshold: Threshold::new(operators).unwrap() };
        let roster =
            Roster::new((0..meters).map(|it| ("A", keys.meter(it).enrolment(it, Class::Household)))).unwrap();
        let url = |host: usize| format!("coap://sites.example:{host}");
        let mut first =
            keys.rehearsal(roster.digest(), 1, |operator, _| (String::new(), url(operator.index())));
        (first.terms.schedule, first.terms.notice_intervals) = (SCHEDULE, NOTICE_INTERVALS);
        let head = History::new(sign(&first)).next_place();
        if let Kind::Rows(overlap, _) = kind {
            let row = |meter| {
                let Config { secret, class, .. } = replacement(keys, meter);
                ("A", secret.enrolment(meter, class))
            };
            let rows = RosterChange::split(&[], CHANGED.map(row));
            let application = Application::sign_with(overlap, ORIGIN_MS, head, rows, &first.utility);
            let (hidden, epochs) = (application.1[0].digest(), vec![(sign(&first), first)]);
            return Self { kind, keys, roster, epochs, application: Some(application), hidden };
        }
        let (mut next, replaced) = (successor(&first, Keys { seed: 1, ..keys }), REPLACED.index());
        next.terms.members[replaced].workers[0].url = url(operators);
        if !kind.has_newcomer() {
            next.terms.members[replaced] = first.terms.members[replaced].clone();
            next.operators[replaced].signing = first.operators[replaced].signing.clone();
        }
        let file = sign(&next).file().clone();
        let hidden =
            Amendment::handing_over(Amendment::announcing(head, file.clone()).next_place(), file).digest();
        Self {
            kind,
            keys,
            roster,
            epochs: vec![(sign(&first), first), (sign(&next), next)],
            application: None,
            hidden,
        }
    }

    /// A host's secrets in an epoch, if it is a member. Its number is also its port.
    fn secrets(&self, host: usize, epoch: u32) -> Option<&OperatorSecrets> {
        let (committee, rehearsal) = self.epochs.get(epoch as usize)?;
        let is_its = |member: &gridsum_protocol::committee::Member| {
            member.workers[0].url.ends_with(&format!(":{host}"))
        };
        committee.terms().members.iter().position(is_its).map(|index| &rehearsal.operators[index])
    }

    fn seat(
        &self,
        host: usize,
        committee: &Committee,
        roster: &Roster,
        former: Option<Roster>,
    ) -> Option<Arc<Seat>> {
        let (secrets, whole) =
            (self.secrets(host, committee.terms().epoch)?, |it| SliceRoster::new(it, |_| true));
        let (mut present, mut former) = (whole(roster), former.as_ref().map(whole));
        if let Some(former) = former.as_mut().filter(|_| self.kind.is_liar(host)) {
            let rows = former.meters().to_vec();
            let extents = vec![("A".into(), rows.len() as u64, rows.len() as u32)];
            let preferred = SliceRoster::assemble(roster.digest(), extents, rows).unwrap();
            *former = std::mem::replace(&mut present, preferred);
        }
        let replaced = former.map(|former| former.replaced_in(&present));
        let seat = Seat::with_slice(committee.clone(), present, secrets.clone(), 0).unwrap();
        let seat = replaced.into_iter().try_fold(seat, Seat::with_former).unwrap();
        (0..seat.roster.meters().len() as u32).for_each(|slot| seat.warm(slot));
        Some(Arc::new(seat))
    }

    /// Does for a worker what a node does with its operator's files.
    async fn supply(
        self: Arc<Self>,
        machine: Machine,
        host: usize,
        worker: Arc<Worker<Machine>>,
        writer: MembershipWriter,
    ) {
        let (last, mut seated) = (&self.epochs[self.epochs.len() - 1].0, BTreeSet::new());
        let mut registry = gridsum_protocol::registry::Registry::new(&self.roster);
        self.application.iter().for_each(|(_, run)| registry.apply(run[0].change()));
        writer.expect_seats(Vec::from_iter(self.seat(host, last, &registry.roster(), None)));
        writer.approve(Vec::from_iter(self.epochs.get(1).map(|(next, _)| next.clone())));
        let change = match &self.application {
            Some((application, run)) => {
                worker.amendments.submit(application.clone(), run[0].clone()).await.unwrap();
                writer.confirm(Some(Confirmation {
                    head: application.head,
                    application: application.digest(),
                    ground: Ground::Register,
                    is_urgent: false,
                }));
                self.hidden
            }
            None => worker.membership.configuration().history.step_towards(last).digest(),
        };
        writer.prepare(vec![Preparation { change, committee: last.clone(), is_patient: false }]);
        loop {
            let history = worker.membership.configuration().history;
            let roster = |term| history.roster_at(self.roster.clone(), term);
            for term in
                worker.membership.terms_needed(worker.now()).into_iter().filter(|it| seated.insert(*it))
            {
                let committee = history.committee_chain().committee_at(term);
                let seat = self.seat(host, committee, &roster(term), history.former_term(term).map(roster));
                writer.take_seat(term, seat.unwrap());
            }
            machine.sleep(2 * STEP).await;
        }
    }
}

/// The device that takes over at one of [`CHANGED`].
fn replacement(keys: Keys, meter: MeterId) -> Config {
    let secret =
        if meter == CHANGED[1] { keys.meter(meter) } else { MeterSecret::from_bytes([meter as u8; 32]) };
    Config::new(meter, if meter == CHANGED[0] { Class::Household } else { Class::Industrial }, secret)
}

fn reading(interval: Interval, meter: MeterId) -> i64 {
    (interval * 7 + meter * 13) as i64 - 100
}

/// The links between workers.
struct Links {
    hidden: Hash,
    stall: Interval,
    clock: Context,
    inboxes: Mutex<BTreeMap<PublicKey, mpsc::UnboundedSender<(PublicKey, Bytes)>>>,
    /// The last interval for which the hidden change was proposed, and whether that was then decided.
    adopting: Mutex<Option<(Interval, bool)>>,
}

impl Links {
    /// The interval that has decided on the hidden change.
    fn stalled(&self) -> Option<Interval> {
        self.adopting.lock().filter(|(_, is_decided)| *is_decided).map(|(interval, _)| interval)
    }

    fn now(&self) -> UnixMs {
        ORIGIN_MS + crate::machine::elapsed_ms(&self.clock)
    }
}

struct Port(Arc<Links>, PublicKey);

impl Transport for Port {
    fn send(&self, to: &[PublicKey], bytes: Bytes, _: bool) {
        let Self(links, from) = self;
        if let (None, Ok(Envelope::Round(interval, message))) = (links.stalled(), Envelope::decode(&bytes)) {
            let mut adopting = links.adopting.lock();
            match message {
                Message::Proposal(it) if it.amendment == Some(links.hidden) => {
                    *adopting = Some((interval, false))
                }
                Message::Sums(..) | Message::Endorsed(..) if *adopting == Some((interval, false)) => {
                    *adopting = Some((interval, true))
                }
                _ => {}
            }
        }
        if links
            .stalled()
            .is_none_or(|interval| links.now() > SCHEDULE.cutoff(interval + links.stall) + 1_000)
        {
            let inboxes = links.inboxes.lock();
            to.iter()
                .filter_map(|key| inboxes.get(key))
                .for_each(|inbox| drop(inbox.send((*from, bytes.clone()))));
        }
    }
}

/// A response, and whom it is for. A device's address is its position.
type Datagram = (usize, Vec<u8>);
/// A worker, and its socket.
type Site = (Arc<Worker<Machine>>, DatagramIntake<Machine, usize>);

struct Run {
    stage: Arc<Stage>,
    links: Arc<Links>,
    sites: Vec<Site>,
    /// The first devices, and then those that replace some.
    devices: Vec<Device<Memory>>,
    responses: Arc<Mutex<Vec<Datagram>>>,
}

impl Run {
    async fn start(context: Context, stage: Arc<Stage>, stall: Interval) -> Self {
        let (inboxes, adopting) = Default::default();
        let links =
            Arc::new(Links { hidden: stage.hidden, stall, clock: context.child("links"), inboxes, adopting });
        let first = stage.roster.districts()[0]
            .meters
            .iter()
            .map(|it| Config::new(it.meter, it.class, stage.keys.meter(it.meter)));
        let replacements =
            CHANGED.iter().filter(|_| stage.application.is_some()).map(|it| replacement(stage.keys, *it));
        let device = |(config, entropy): (Config, u8)| {
            let mut flash = Memory::default();
            Meter::format(&mut flash, &config, None).unwrap();
            Device::new(
                Meter::open(flash, config, stage.epochs[0].0.clone()).unwrap(),
                Network::default(),
                [entropy; 32],
            )
        };
        let devices = first.chain(replacements).zip(0..).map(device).collect();
        let mut run =
            Self { stage: stage.clone(), links, sites: Vec::new(), devices, responses: Arc::default() };
        for host in 0..stage.keys.threshold.size() + usize::from(stage.kind.has_newcomer()) {
            let process = Arc::new(Process::new(host, Arc::default()));
            run.add_site(Machine::new(context.child("host").with_attribute("host", host), process), host)
                .await;
        }
        run
    }

    async fn add_site(&mut self, machine: Machine, host: usize) {
        let stage = self.stage.clone();
        let key = stage.secrets(host, 0).or(stage.secrets(host, 1)).unwrap().signing.clone();
        let link_key = key.link_key(0).public();
        let parts = Parts {
            anchor: None,
            first_anchor: None,
            identity: WorkerIdentity {
                first: stage.epochs[0].0.clone(),
                outgoing: None,
                key,
                slice: 0,
                seat: None,
            },
            transport: Arc::new(Port(self.links.clone(), link_key)),
            cores: Cores::inline(),
            background: BackgroundPool::inline(),
            tuning: Tuning::default(),
            retention: Retention::default(),
            disk: Arc::new(Unmeasured),
            participation: Default::default(),
            hook: Arc::new(NoFaults),
        };
        let (worker, writer, _) = Worker::start(machine.child("worker"), parts).await.unwrap();

        let (sender, mut messages) = mpsc::unbounded_channel();
        self.links.inboxes.lock().insert(link_key, sender);
        let mut inbox = Inbox::new(machine.child("inbox"), worker.router.clone());
        machine.child("link").spawn(async move |_| {
            while let Some((from, bytes)) = messages.recv().await {
                inbox.deliver(from, bytes);
            }
        });

        let (responses, server, is_unheard) =
            (self.responses.clone(), worker.clone(), stage.kind == Kind::Unheard);
        let send = move |batch: Vec<Datagram>| responses.lock().extend(batch);
        let answer = move |wanted| match wanted {
            Public::Piece(it) if is_unheard && it.announced_epoch().is_some() => {
                Response::Piece { total: 0, bytes: Vec::new() }
            }
            Public::Piece(it) => server.membership.configuration().history.committee_chain().piece(it),
            time => server.answer_public(&[time]).remove(0),
        };
        let (relay, send_public, send_receipts) =
            (Relay::new(worker.ingress.clone()), send.clone(), send.clone());
        let (intake, responder) = DatagramIntake::new(&relay, move |asked| {
            send_public(
                asked
                    .into_iter()
                    .filter_map(|it| Some((it.from, it.caller.respond(&answer(it.wanted))?)))
                    .collect(),
            );
        });
        machine.child("responder").spawn(|_| responder.run(send));
        machine.child("relay").spawn(|context| relay.run(context, send_receipts));
        self.sites.push((worker.clone(), intake));
        machine.child("epochs").spawn(move |machine| stage.supply(machine, host, worker, writer));
    }

    /// Meters report until the stall, and any overlap, have been over for an interval.
    async fn play(mut self) -> Vec<(Interval, MeterId)> {
        let (mut interval, mut is_switched) = (0, false);
        while self.links.stalled().is_none_or(|it| interval <= it + self.links.stall + NOTICE_INTERVALS + 4) {
            assert!(interval < 20 || self.links.stalled().is_some(), "the change is never decided on");
            self.run_until(SCHEDULE.close(interval)).await;
            let first_devices = self.stage.roster.districts()[0].meters.len();
            if matches!(self.stage.kind, Kind::Rows(_, Switch::RunBothBesideLiars(_))) && is_switched {
                let now = self.links.now();
                for meter in CHANGED {
                    self.devices[meter as usize].meter().post_by_clock(now, now, interval, 0).unwrap();
                }
                self.run_until(now + SCHEDULE.cutoff_ms / 2).await;
            }
            if matches!(self.stage.kind, Kind::Rows(_, Switch::RunBothBesideLiars(..7))) && is_switched {
                self.run_until(SCHEDULE.cutoff(interval) - 1_100).await;
            }
            let now = self.links.now();
            for (index, meter) in self.devices.iter_mut().map(Device::meter).enumerate() {
                let is_in_use = match self.stage.kind {
                    Kind::Rows(_, Switch::RunBoth) if index >= first_devices => true,
                    Kind::Rows(..) if CHANGED.contains(&meter.id()) => {
                        is_switched == (index >= first_devices)
                    }
                    _ => true,
                };
                if is_in_use {
                    meter.post_by_clock(now, now, interval, reading(interval, meter.id())).unwrap();
                }
            }
            interval += 1;
            is_switched = self.history().terms().next().is_some_and(|from| from <= interval);
        }
        let end = SCHEDULE.cutoff(interval + self.links.stall + 20);
        while !self.sites[0].0.archive().has_list(interval - 1)
            || self.sites[0].0.membership.configuration().settled < interval
        {
            assert!(self.links.now() < end, "the totals never catch up");
            self.run_until(self.links.now() + 1_000).await;
        }
        self.judge(interval).await
    }

    async fn run_until(&mut self, end: UnixMs) {
        let first_devices = self.stage.roster.districts()[0].meters.len();
        while let now = self.links.now()
            && now < end
        {
            for (index, datagram) in std::mem::take(&mut *self.responses.lock()) {
                self.devices[index].handle_datagram(now, now, &datagram).unwrap();
            }
            for (index, device) in self.devices.iter_mut().enumerate() {
                while let Some(transmit) = device.poll_transmit(now).unwrap() {
                    let host = usize::from(transmit.to.port);
                    let arrives = match self.stage.kind {
                        Kind::NewcomerBesideLiars => !LIARS.contains(&host),
                        Kind::Rows(_, Switch::RunBothBesideLiars(hosts)) => {
                            index < first_devices || host < hosts
                        }
                        _ => true,
                    };
                    if arrives {
                        self.sites[host].1.take(index, now, &transmit.datagram);
                    }
                }
            }
            self.sites.iter_mut().for_each(|(_, intake)| intake.flush());
            self.links.clock.sleep(STEP).await;
        }
    }

    fn history(&self) -> Arc<History> {
        self.sites[0].0.membership.configuration().history
    }

    async fn judge(&self, intervals: Interval) -> Vec<(Interval, MeterId)> {
        let (history, stalled, archive) =
            (self.history(), self.links.stalled().unwrap(), self.sites[0].0.archive());
        assert_eq!(history.terms().next(), Some(stalled + NOTICE_INTERVALS), "the stall hid no change");
        if matches!(self.stage.kind, Kind::Rows(Overlap::ForANotice | Overlap::UntilNextChange, _)) {
            assert_eq!(history.amendments().next_back().map(|it| it.change()), Some(&Change::OverlapEnd));
            assert_eq!(history.former_term(intervals - 1), None, "the former rows still count");
        }
        for (worker, _) in &self.sites {
            for interval in worker.archive().intervals_with_evidence(..) {
                let is_liar = |it| matches!(it, Culprit::Operator(it) if self.stage.kind.is_liar(it.index()));
                assert!(worker.archive().evidence(interval).await.iter().map(Evidence::accused).all(is_liar));
            }
        }
        let (meters, mut lost) = (self.stage.roster.districts()[0].meters.len() as MeterId, Vec::new());
        for interval in 0..intervals {
            let totals = archive.totals(interval).await.unwrap();
            totals.verify(history.committee_chain().committee_at(interval)).unwrap();
            // The oldest lists are pruned after the longest stall.
            for meter in (0..meters).filter(|_| totals.districts()[0].counted < meters) {
                if archive.lists().listed(interval, meter).await.unwrap().is_none() {
                    lost.push((interval, meter));
                }
            }
            let sum = (0..meters).map(|meter| reading(interval, meter)).sum();
            let is_whole = totals.districts()[0].counted >= 50;
            assert_eq!(totals.districts()[0].wh(), is_whole.then_some(sum), "interval {interval}");
        }
        lost
    }
}
