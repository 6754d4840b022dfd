//! Dealing to an announced committee. It shares no key with the old one, and operator `i` of each is at port `i`.

use crate::flash::Flash;
use crate::world::{World, close};
use gridsum_meter::{Device, Error, Network};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{Relay, Request, Response};
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::report::Report;
use gridsum_protocol::{Interval, UnixMs, coap};

/// The first interval that a handover can give away, after an announcement in interval 1.
const EARLIEST: Interval = 26;

/// The servers know of the announcement. `truth` has the handover too.
struct Rig {
    served: World,
    truth: World,
    flash: Flash,
    device: Device<Flash>,
    now: UnixMs,
    /// The operators that serve the announcement.
    witnesses: u16,
    /// Whether reports are told `Busy`, and not saved.
    is_stalled: bool,
    /// Whether the announced committee gives its time, besides the old one.
    has_successors_time: bool,
    /// Each report, when it was first sent.
    reports: Vec<(UnixMs, Report)>,
}

impl Rig {
    fn new() -> Self {
        let (mut served, mut truth) = (World::new(), World::new());
        served.announce(1);
        truth.hand_over(EARLIEST - 12);
        let (flash, meter) = served.factory();
        let device = Device::new(meter, Network::default(), [1; 32]);
        let (now, witnesses, reports) = (close(2), 7, Vec::new());
        Self {
            served,
            truth,
            flash,
            device,
            now,
            witnesses,
            is_stalled: true,
            has_successors_time: true,
            reports,
        }
    }

    /// Takes a reading by the clock, and returns the epochs that it is dealt to by the cutoff.
    fn report(&mut self, interval: Interval) -> Vec<u32> {
        self.run(close(interval));
        self.device.meter().post_by_clock(self.now, self.now, interval, 420).unwrap();
        self.run(close(interval) + 60_000);
        let headers = self.reports.iter().map(|(_, report)| report.header());
        headers.filter(|it| it.interval == interval).map(|it| it.epoch).collect()
    }

    fn run(&mut self, until: UnixMs) {
        for _ in 0..100_000 {
            while let Some(transmit) = self.device.poll_transmit(self.now).unwrap() {
                let (caller, request) = coap::read_request(&transmit.datagram).unwrap();
                for response in self.answer(transmit.to.port, request) {
                    self.device
                        .handle_datagram(
                            self.now,
                            self.now,
                            &self.served.respond(&caller, &response).unwrap(),
                        )
                        .unwrap();
                }
            }
            let next = self.device.poll_timeout();
            self.now = next.clamp(self.now, until);
            if next > until {
                return;
            }
        }
        panic!("it never rests")
    }

    fn answer(&mut self, port: u16, request: Request) -> Vec<Response> {
        if let Request::Report(_, report) | Request::Relay(Relay { report: Some(report), .. }) = &request
            && self.reports.iter().all(|(_, it)| it != report)
        {
            self.reports.push((self.now, report.clone()));
        }
        match request {
            Request::Time { .. } => (0..=self.has_successors_time.into())
                .map(|epoch| Response::Times(vec![self.truth.signed_time(epoch, port, self.now)]))
                .collect(),
            Request::Handover(_) if port > self.witnesses => {
                vec![Response::Piece { total: 0, bytes: Vec::new() }]
            }
            Request::Handover(wanted) => vec![self.served.committee_chain.piece(wanted)],
            _ if self.is_stalled => vec![Response::Hint { notice: Notice::Busy, wait_ms: 0 }],
            _ => vec![self.served.answer(port, &request)],
        }
    }
}

#[test]
fn a_reading_goes_to_both_committees_only_in_a_stall_and_only_once_a_handover_could_hold() {
    let mut rig = Rig::new();
    assert_eq!([EARLIEST - 1, EARLIEST].map(|interval| rig.report(interval)), [vec![0], vec![0, 1]]);
    let [(first_ms, first), (second_ms, second)] = rig.reports.last_chunk().unwrap().clone();
    assert_eq!(second_ms - first_ms, (close(EARLIEST) + 60_000 - first_ms) / 3);
    rig.is_stalled = false;
    assert_eq!(rig.report(EARLIEST + 1), [0]);

    let (evidence, config) =
        (Evidence::TwoReadings([first.stub(), second.stub()].into()), crate::world::config());
    for (_, committee) in rig.truth.committee_chain.epochs() {
        assert_eq!(
            evidence.verify_with(committee, |it| Some(config.secret.enrolment(it, config.class))),
            None
        );
    }
}

#[test]
fn an_announcement_takes_three_witnesses_and_outlasts_a_reboot() {
    let mut rig = Rig::new();
    rig.witnesses = 2;
    assert_eq!(rig.report(EARLIEST), [0]);
    rig.witnesses = 3;
    assert_eq!(rig.report(EARLIEST + 1), [0, 1]);
    (rig.witnesses, rig.device) = (0, Device::new(rig.served.boot(&rig.flash), Network::default(), [2; 32]));
    assert_eq!(rig.report(EARLIEST + 2), [0, 1]);
}

/// The old committee's keys may have been retired and stolen, and would then date any reading.
#[test]
fn no_reading_is_signed_for_the_announced_committee_on_the_old_ones_word_of_the_time() {
    let mut rig = Rig::new();
    rig.has_successors_time = false;
    assert_eq!(rig.report(EARLIEST), [0]);
    assert!(rig.device.meter().announced().is_some());
}

/// Entering an epoch takes back those of its intervals that were signed only for the one before.
#[test]
fn an_interval_that_was_signed_for_the_announced_committee_stays_spent_after_the_handover() {
    let mut rig = Rig::new();
    assert_eq!(rig.report(EARLIEST), [0, 1]);
    let (meter, later) = (rig.device.meter(), close(EARLIEST + 200));
    meter.post(later, 0, 1).unwrap();
    meter.prune(later).unwrap();
    meter.adopt(rig.truth.committee_chain.handover(1).unwrap().clone()).unwrap();
    assert_eq!((meter.announced().is_none(), meter.reading(EARLIEST)), (true, None));
    assert_eq!(meter.post(later, EARLIEST, 999), Err(Error::Forgotten));
}
