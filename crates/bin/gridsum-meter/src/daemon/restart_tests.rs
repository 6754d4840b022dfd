//! What one run of the program hands to the next.

use crate::daemon::MeterDaemon;
use crate::daemon::clock::ClockReading;
use crate::daemon::feed::Feed;
use crate::daemon::p1::Telegram;
use crate::daemon::sample::{Sampler, TimeSource, Timing};
use gridsum_client::now_ms;
use gridsum_client::uplink::{Settings, Transport, Uplink};
use gridsum_meter::MeterSecret;
use gridsum_meter::home::{Home, Identity};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::datagram::{Request, Response};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Class;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::signed_time::{Nonces, SignedTime};
use gridsum_protocol::{Interval, ReportId, Threshold, coap};
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;
use tokio::net::UdpSocket;

fn uplink(gateway: &str) -> Uplink {
    let settings = Settings {
        gateways: vec![format!("coap://{gateway}")],
        direct: false,
        office: None,
        transport: Transport::Udp,
        access: Default::default(),
        patience: Duration::from_secs(60),
    };
    Uplink::new(settings).unwrap()
}

/// A meter's folder, and a committee whose interval 1 has just closed.
pub(crate) struct Site {
    rehearsal: Rehearsal,
    committee: Arc<Committee>,
    pub folder: TempDir,
}

impl Site {
    pub fn new() -> Self {
        let nowhere = |_, _| Default::default();
        let mut rehearsal =
            Rehearsal::new(Threshold::new(7).unwrap(), 1, Default::default(), nowhere, &mut rand::rng());
        rehearsal.terms.schedule = Schedule::new(now_ms() - 900_000, 900_000, 600_000);
        let (committee, folder) = (Arc::new(rehearsal.sign().unwrap()), tempfile::tempdir().unwrap());
        let secret = MeterSecret::from_bytes([1; 32]);
        Identity { meter: 1, district: "A".into(), class: Class::Household, secret }
            .establish(folder.path())
            .unwrap();
        Self { rehearsal, committee, folder }
    }

    pub fn daemon(&self, gateway: &str) -> MeterDaemon {
        let home = Home::open(self.folder.path(), self.committee.clone(), |_| {}).unwrap();
        MeterDaemon::new(home, uplink(gateway)).unwrap()
    }

    /// Submits a reading by the clock, and stops the program once a report has reached its gateway.
    async fn submit(&self, interval: Interval, wh: i64, is_told_the_time: bool) -> ReportId {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let mut daemon = self.daemon(&socket.local_addr().unwrap().to_string());
        let report_comes = async {
            let mut buffer = [0; 2048];
            loop {
                let (length, from) = socket.recv_from(&mut buffer).await.unwrap();
                match coap::read_request(&buffer[..length]).unwrap() {
                    (_, Request::Parcel(parcel)) => return parcel.id(),
                    (caller, Request::FreshTime { challenge, .. }) if is_told_the_time => {
                        let (signers, nonces) =
                            (self.rehearsal.operators[..3].iter(), Nonces::new([&challenge.nonce]));
                        let sign =
                            |key| SignedTime::sign_with(&self.committee, key, now_ms(), Some(&nonces.root()));
                        let times = signers.map(|it| sign(&it.signing)).collect();
                        let answer = caller
                            .respond(&Response::FreshTimes(nonces.answers(times).next().unwrap()))
                            .unwrap();
                        socket.send_to(&answer, from).await.unwrap();
                    }
                    _ => {}
                }
            }
        };
        tokio::select! {
            outcome = daemon.submit(interval, wh, crate::daemon::Dating::Now) => panic!("no report has come: {outcome:?}"),
            report = report_comes => report,
        }
    }
}

/// The gateway gives the time only to the first run, as if every operator were paused after that.
#[tokio::test]
async fn a_second_submit_sends_its_report_though_nobody_tells_the_time() {
    let site = Site::new();
    site.submit(0, 100, true).await;
    site.submit(1, 100, false).await;
}

#[tokio::test]
async fn an_interval_that_the_clock_shows_again_gets_its_first_report_whatever_is_submitted() {
    let site = Site::new();
    let first = site.submit(1, 251, true).await;
    assert_eq!([site.submit(1, 251, true).await, site.submit(1, 252, true).await], [first; 2]);
}

#[test]
fn a_clock_that_is_steadily_ahead_removes_no_reading() {
    let site = Site::new();
    let home =
        Home::open(site.folder.path(), site.committee.clone(), |it| it.keep_ms = 7 * 86_400_000).unwrap();
    (0..2).for_each(|interval| home.with(|meter| meter.post(now_ms(), interval, 100)).unwrap());
    let daemon = MeterDaemon::new(home, uplink("127.0.0.1:1")).unwrap();
    let ahead =
        ClockReading { now_ms: now_ms() + 8 * 86_400_000, steady_ms: 3_600_000, ..ClockReading::now() };
    daemon.prune_at(ahead).unwrap();
    assert_eq!(daemon.reading(0), Some(100));
}

/// The meter sends no checksums, and its dongle passes on a telegram every 30 s.
#[test]
fn the_first_telegram_after_a_restart_ends_an_interval_if_it_follows_the_last_before() {
    for (first_wh, reading) in [(2200, Some(1199)), (1200, None)] {
        let site = Site::new();
        let (schedule, start_ms) = (site.committee.schedule(), site.committee.schedule().start(1));
        let run = |telegrams: &[(u64, u64)]| {
            let home =
                Home::open(site.folder.path(), site.committee.clone(), |it| it.boot = Some(1)).unwrap();
            let timing = Timing { clock: TimeSource::Host, winter_offset_hours: 1, tolerance_ms: 30_000 };
            let (mut sampler, mut feed) = (Sampler::new(timing), Feed::new(schedule, 30_000));
            for (after_s, wh) in telegrams {
                let now_ms = start_ms - 25_000 + after_s * 1000;
                let telegram = Telegram::parse(format!("/ISk5\r\n\r\n1-0:1.8.1({wh}*Wh)\r\n!").as_bytes());
                let arrival = ClockReading { now_ms, uptime_ms: now_ms, ..ClockReading::default() };
                sampler
                    .handle(telegram, Some(arrival))
                    .map(|event| feed.handle(&home, now_ms, event).unwrap());
            }
            home.peek(|meter| meter.reading(1))
        };
        run(&[(0, 990), (30, 1001), (60, 1012), (870, 2100), (900, 2150)]);
        assert_eq!(run(&[(930, first_wh), (960, 2230), (990, 2260)]), reading);
    }
}

#[test]
fn a_power_failure_is_noticed_though_its_count_was_away_at_a_start() {
    let site = Site::new();
    let (schedule, start_ms) = (site.committee.schedule(), site.committee.schedule().start(1));
    let home = Home::open(site.folder.path(), site.committee.clone(), |_| {}).unwrap();
    let sample = |at_ms, import_wh| {
        let sample = gridsum_meter::Sample { at_ms, uptime_ms: at_ms, import_wh, export_wh: 0, device: 1 };
        home.with(|meter| meter.sample(at_ms, sample)).unwrap()
    };
    sample(start_ms, 1001);
    for count in [Some(5), None, Some(6)] {
        crate::daemon::power_failures::note(&home, [count, Some(1)], start_ms).unwrap();
    }
    assert_eq!(
        sample(schedule.close(1), 1012),
        [gridsum_meter::Entry::Lost(gridsum_meter::Loss::SwitchedOff)]
    );
}
