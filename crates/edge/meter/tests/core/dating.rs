//! A meter whose clock and network are an attacker's, and what it signs. Its home takes 1 Wh in each second, and 5 Wh from
//! [`BUSY`] on.

use crate::flash::{Flash, Leaves};
use crate::town::{Office, day_and_night};
use crate::world::{INTERVAL_MS, World, close, config};
use gridsum_meter::{Address, Config, Device, Entry, Error, Event, Meter, Network, Record, Sample};
use gridsum_protocol::answer::{Notice, Verdict};
use gridsum_protocol::custody::{CustodyNote, CustodyTag, Outlook};
use gridsum_protocol::datagram::{PIECE_BYTES_MAX, Request, Response, Subject};
use gridsum_protocol::report::Report;
use gridsum_protocol::{Interval, Operator, UnixMs, coap};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const BUSY: Interval = 20;
const GATEWAY: u16 = 11;
/// Through relays, through a gateway alone, and through both.
const ROUTES: [(bool, bool); 3] = [(false, true), (true, false), (true, true)];

/// How long an answer takes, and what it is. `None` if the request is lost.
type Reply = Option<(u64, Response)>;

/// A request with its honest answer, which whoever is on the path may change.
struct Exchange<'a> {
    world: &'a World,
    true_ms: UnixMs,
    port: u16,
    request: &'a Request,
    honest: Response,
}

struct Life {
    world: World,
    flash: Flash,
    network: Network,
    device: Device<Flash>,
    boot: Option<u64>,
    vouches_for_clock: bool,
    true_ms: UnixMs,
    ahead_ms: u64,
    behind_ms: u64,
    /// The time from one sample to the next.
    pace_ms: u64,
    uptime_ms: u64,
    /// How far the uptime goes in a second.
    tick_ms: u64,
    on_their_way: Vec<(UnixMs, Vec<u8>)>,
    /// When each interval's report first left, by the true time.
    left: BTreeMap<Interval, UnixMs>,
    /// Those of them that the meter has signed.
    signed: BTreeSet<Interval>,
    /// The intervals whose reports reached a server in time.
    on_time: BTreeSet<Interval>,
    time_requests: usize,
    events: Vec<Event>,
}

impl Life {
    /// It boots shortly before interval 2 begins.
    fn new((has_gateway, direct): (bool, bool)) -> Self {
        let gateway = Address { host: "gateway.example".into(), port: GATEWAY };
        let network = Network {
            gateways: Vec::from_iter(has_gateway.then_some(gateway)),
            direct,
            ..Network::default()
        };
        let world = World::new();
        let (flash, meter) = world.factory();
        let (on_their_way, left, signed, on_time, events) = Default::default();
        Self {
            device: Device::new(meter, network.clone(), [1; 32]),
            world,
            flash,
            network,
            boot: None,
            vouches_for_clock: false,
            true_ms: close(1) - 20_000,
            ahead_ms: 0,
            behind_ms: 0,
            pace_ms: 10_000,
            uptime_ms: 0,
            tick_ms: 1000,
            on_their_way,
            left,
            signed,
            on_time,
            time_requests: 0,
            events,
        }
    }

    fn restart(&mut self) {
        let meter = Meter::open(
            self.flash.clone(),
            Config { boot: self.boot, bills: true, vouches_for_clock: self.vouches_for_clock, ..config() },
            self.world.trusted(),
        );
        self.device = Device::new(meter.unwrap(), self.network.clone(), [self.left.len() as u8; 32]);
    }

    /// Lives on, second by second.
    fn run(&mut self, until_true_ms: UnixMs, mut path: impl FnMut(Exchange) -> Reply) {
        while self.true_ms < until_true_ms {
            (self.true_ms, self.uptime_ms) = (self.true_ms + 1000, self.uptime_ms + self.tick_ms);
            let (now, uptime_ms) = (self.true_ms + self.ahead_ms - self.behind_ms, self.uptime_ms);
            if now % self.pace_ms == 0 {
                // A register that showed only multiples of 50 Wh would be taken for a coarse one, and give no readings.
                let import_wh = 1 + (self.true_ms + 4 * self.true_ms.saturating_sub(close(BUSY - 1))) / 1000;
                let sample = Sample { at_ms: now, uptime_ms, import_wh, export_wh: 0, device: 1 };
                self.device.meter().sample(now, sample).unwrap();
            }
            for (_, datagram) in self.on_their_way.extract_if(.., |(due, _)| *due <= self.true_ms) {
                self.device.handle_datagram(now, uptime_ms, &datagram).unwrap();
            }
            for turn in 0.. {
                assert!(turn < 100, "it never rests");
                while let Some(transmit) = self.device.poll_transmit(now).unwrap() {
                    self.carry(transmit.to.port, &transmit.datagram, &mut path);
                }
                if self.device.poll_timeout() > now {
                    break;
                }
            }
            self.events.extend(std::iter::from_fn(|| self.device.poll_event()));
        }
    }

    fn carry(&mut self, port: u16, datagram: &[u8], path: &mut impl FnMut(Exchange) -> Reply) {
        let ((caller, request), true_ms) = (coap::read_request(datagram).unwrap(), self.true_ms);
        let report = match &request {
            Request::Report(_, report) => Some(report.clone()),
            Request::Relay(relay) => relay.report.clone(),
            Request::Parcel(parcel) => Report::decode(parcel.report().clone()).ok(),
            _ => None,
        };
        let is_signed = report.as_ref().is_some_and(|it| {
            let key = config().secret.enrolment(it.header().meter, it.header().class).signing_key;
            it.claim(key).verify(&self.world.committee_chain.committee_at(it.header().interval).keyset())
        });
        let report = report.as_ref().map(Subject::from);
        self.signed.extend(report.map(|it| it.interval).filter(|_| is_signed));
        let honest = match (&request, self.world.answer(port, &request)) {
            (Request::Billing(_), _) => return,
            (_, Response::Receipt(it))
                if true_ms > close(it.interval) + 60_000 && !self.on_time.contains(&it.interval) =>
            {
                Response::Receipt(self.world.rejection(&it))
            }
            (Request::Time { .. }, _) => self.world.times(port, true_ms),
            (Request::FreshTime { challenge, .. }, _) => self.world.fresh_times(port, challenge, true_ms),
            (_, Response::Receipt(it)) if true_ms + 5000 < close(it.interval) => too_early(),
            (Request::Report(_, it), _) if true_ms + 5000 < close(it.header().interval) => too_early(),
            (Request::Poll(_, it), _) if true_ms + 5000 < close(it.interval) => too_early(),
            (_, response) => response,
        };
        self.time_requests +=
            usize::from(matches!(request, Request::Time { .. } | Request::FreshTime { .. }));
        self.left.extend(report.map(|it| (it.interval, *self.left.get(&it.interval).unwrap_or(&true_ms))));
        let is_taken = !matches!(honest, Response::Hint { .. });
        if let Some((delay_ms, response)) =
            path(Exchange { world: &self.world, true_ms, port, request: &request, honest })
        {
            // Only an attacker answers a nonce with plain times, and it is bound to no length.
            let is_forged = matches!((&request, &response), (Request::FreshTime { .. }, Response::Times(_)));
            let caller = if is_forged { caller.unlimited() } else { caller };
            self.on_their_way.push((
                true_ms + delay_ms,
                self.world.respond_to((&caller, &request), &response).expect("nothing is amplified"),
            ));
            let is_on_time = |it: &Interval| is_taken && true_ms + delay_ms / 2 <= close(*it) + 60_000;
            self.on_time.extend(report.map(|it| it.interval).filter(is_on_time));
        }
    }

    /// The intervals whose reports have left in time to count, and hold over a tenth of another time's energy.
    fn banked(&mut self) -> Vec<Interval> {
        let (meter, left) = (self.device.meter(), self.left.iter());
        let is_banked = |&(&interval, &left_ms): &(&Interval, &UnixMs)| {
            let is_quiet = meter.reading(interval).is_some_and(|wh| wh < 4500 - 360);
            left_ms + INTERVAL_MS / 10 < close(interval)
                || (left_ms <= close(interval) + 60_000 && interval >= BUSY && is_quiet)
        };
        left.filter(is_banked).map(|(&interval, _)| interval).collect()
    }

    fn assert_on_time(&self, intervals: impl IntoIterator<Item = Interval>) {
        assert_eq!(Vec::from_iter(intervals.into_iter().filter(|it| !self.on_time.contains(it))), [0; 0]);
    }
}

fn too_early() -> Response {
    Response::Hint { notice: Notice::Future, wait_ms: 1000 }
}

fn honest(it: Exchange) -> Reply {
    Some((0, it.honest))
}

fn is_for_time(it: &Exchange) -> bool {
    matches!(it.request, Request::Time { .. } | Request::FreshTime { .. })
}

/// Operators 1 and 2 say that all time has passed, and the gateway passes their word on, one of them twice.
fn two_liars_ahead(it: Exchange) -> Reply {
    let lie = |operator| it.world.signed_time(0, operator, UnixMs::MAX);
    match it.port {
        1 | 2 if is_for_time(&it) => Some((0, Response::Times(vec![lie(it.port)]))),
        GATEWAY if is_for_time(&it) => {
            let third = [lie(1), it.world.signed_time(0, 3, it.true_ms)][(it.true_ms / 1000 % 2) as usize];
            Some((0, Response::Times(vec![lie(1), lie(2), third])))
        }
        _ => honest(it),
    }
}

#[test]
fn no_report_leaves_under_a_clock_that_is_ahead_and_the_true_ones_count_afterwards() {
    for routes in ROUTES {
        for (ahead_ms, boots) in [(close(16), false), (close(16), true), (close(1), false), (100_000, false)]
        {
            let mut life = Life::new(routes);
            life.run(close(3) - 20_000, honest);
            life.ahead_ms = ahead_ms;
            if boots {
                life.restart();
            }
            life.run(close(6) + 200_000, two_liars_ahead);
            assert_eq!(life.banked(), [0; 0], "{routes:?}, {ahead_ms} ms ahead");
            assert!(
                life.events.iter().any(|it| matches!(it, Event::Undelivered { .. })),
                "it has had readings"
            );
            life.ahead_ms = 0;
            life.run(close(BUSY + 2), honest);
            life.assert_on_time(8..BUSY + 2);
            assert_eq!(life.banked(), [0; 0]);
        }
    }
}

/// The attacker leaves a quiet reading in the outbox, and then lets the clock crawl until its interval truly closes.
#[test]
fn a_reading_that_was_taken_too_soon_is_not_sent_when_its_time_is_confirmed() {
    for (routes, boots) in ROUTES.into_iter().zip([false, true, false]) {
        let mut life = Life::new(routes);
        life.ahead_ms = close(BUSY - 2);
        life.run(close(2), |_| None);
        assert_eq!(life.device.meter().reading(BUSY), Some(900));
        // No sample shows the meter how much time has passed.
        (life.true_ms, life.uptime_ms) =
            (close(BUSY), life.uptime_ms + if boots { 0 } else { life.ahead_ms });
        life.ahead_ms = 0;
        if boots {
            life.restart();
        }
        while life.true_ms < close(BUSY) + 700_000 {
            life.run(life.true_ms + 9000, honest);
            life.true_ms += 1000;
        }
        assert!(life.events.contains(&Event::Settled { interval: BUSY, verdict: Verdict::Late }));
        assert_eq!(life.banked(), [0; 0]);
    }
}

#[test]
fn a_meter_that_gets_its_receipts_asks_for_the_time_only_after_a_boot() {
    for (routes, sources) in ROUTES.into_iter().zip([7, 1, 8]) {
        let mut life = Life::new(routes);
        life.run(close(12), honest);
        life.assert_on_time(2..12);
        assert!((1..=2 * sources).contains(&life.time_requests), "{}", life.time_requests);
    }
}

/// No interval is decided, so there is never a receipt. Two operators say nothing of the time, or that it stands still.
#[test]
fn a_stall_and_two_liars_make_no_reading_late() {
    for routes in ROUTES {
        for round_trip_ms in [0, 7000, 40_000] {
            let mut life = Life::new(routes);
            life.run(close(8), |it| match it.honest {
                Response::Times(_) if it.port == 1 => None,
                Response::Times(_) if it.port == 2 => {
                    Some((0, Response::Times(vec![it.world.signed_time(0, 2, 0)])))
                }
                Response::Times(_) | Response::Piece { .. } => Some((round_trip_ms, it.honest)),
                _ => Some((round_trip_ms, Response::Hint { notice: Notice::Pending, wait_ms: 0 })),
            });
            life.assert_on_time(2..8);
        }
    }
}

#[test]
fn nor_does_drift_or_a_suspend_or_a_clock_that_is_a_little_ahead() {
    for (tick_ms, ahead_ms) in [(970, 0), (1030, 0), (1000, 50_000), (970, 50_000)] {
        let mut life = Life::new(ROUTES[0]);
        (life.tick_ms, life.ahead_ms) = (tick_ms, ahead_ms);
        life.run(close(5) + 100_000, honest);
        life.true_ms += close(100);
        life.run(close(110), honest);
        life.assert_on_time((3..=5).chain(107..110));
    }
}

/// Nothing gets through from the boot until ten seconds before a cutoff. The program restarts meanwhile.
#[test]
fn a_reading_is_on_time_if_the_network_comes_back_before_its_cutoff() {
    for routes in ROUTES {
        let mut life = Life::new(routes);
        life.boot = Some(1);
        life.restart();
        life.run(close(5) + 5000, |_| None);
        life.restart();
        life.run(close(5) + 50_000, |_| None);
        assert_eq!(life.device.meter().report(5), Err(Error::Undated));
        life.run(close(6), honest);
        life.assert_on_time([5]);
        let settled = life.events.iter().filter(|it| matches!(it, Event::Settled { .. }));
        assert_eq!(settled.count(), 4, "the earlier ones get their answers too");
    }
}

#[test]
fn a_flood_that_crowds_out_short_requests_makes_no_reading_late() {
    let mut life = Life::new(ROUTES[0]);
    life.run(close(3), |it| match it.request {
        Request::Time { is_whole: false, .. } => None,
        Request::Handover(wanted) if wanted.bytes < PIECE_BYTES_MAX => None,
        _ => honest(it),
    });
    life.assert_on_time([2]);
}

/// Every operator's key is replaced. No receipt comes, and the second meter is off until the old operators have gone.
#[test]
fn a_handover_makes_no_reading_late() {
    let stalled = |it: Exchange| match it.honest {
        Response::Receipt(_) | Response::Verdict(_) => {
            Some((0, Response::Hint { notice: Notice::Pending, wait_ms: 0 }))
        }
        _ => honest(it),
    };
    for routes in ROUTES {
        let mut life = Life::new(routes);
        life.world.hand_over(1);
        life.run(close(16), stalled);
        life.assert_on_time(2..16);

        let mut surprised = Life::new(routes);
        surprised.true_ms += close(20);
        surprised.run(close(22), |_| None);
        surprised.world.hand_over(1);
        surprised.run(close(23), stalled);
        assert_eq!(surprised.device.meter().reading(22), Some(4500));
        surprised.assert_on_time([22]);
    }
}

/// An outage has lengthened the timeouts for a handover. The meter sends no report yet, so no refusal can shorten them.
#[test]
fn nor_does_one_that_was_missed_in_an_outage_while_two_operators_are_dead() {
    for dead in 1..=7 {
        let mut life = Life::new(ROUTES[0]);
        life.true_ms += close(20);
        life.run(close(22), |_| None);
        life.world.hand_over(1);
        life.run(close(23), |it| if it.port == dead || it.port == dead % 7 + 1 { None } else { honest(it) });
        assert!(life.on_time.contains(&22), "with operator {dead} and the next dead");
    }
}

/// The clock is put back into the old epoch, whose keys have leaked, and then ahead.
#[test]
fn retired_keys_date_no_reading_of_a_later_epoch() {
    let mut life = Life::new(ROUTES[0]);
    life.world.hand_over(1);
    life.run(close(1), honest);
    life.run(close(4), |it| {
        is_for_time(&it).then(|| (0, Response::Times(vec![it.world.signed_time(0, it.port, UnixMs::MAX)])))
    });
    life.ahead_ms = close(BUSY);
    life.run(close(7), |_| None);
    assert_eq!(life.banked(), [0; 0]);
}

#[test]
fn formatting_under_a_clock_that_is_ahead_costs_no_interval_once_it_is_right() {
    let mut life = Life::new(ROUTES[0]);
    Meter::format(&mut life.flash, &config(), Some(50_000)).unwrap();
    life.restart();
    life.run(close(5), honest);
    life.assert_on_time(2..5);
}

#[test]
fn a_clock_that_is_put_back_takes_back_nothing_that_formatting_gave_up() {
    let mut life = Life::new(ROUTES[0]);
    Meter::format(&mut life.flash, &config(), Some(10)).unwrap();
    life.restart();
    (life.true_ms, life.behind_ms) = (close(10), close(8));
    life.run(close(14), honest);
    assert!(life.time_requests > 0 && (3..=6).all(|it| life.device.meter().reading(it).is_none()));
}

/// Lives through a week whose clock is wrong for its last twelve hours. Returns how many intervals its statement marks.
fn marked(ahead_ms: u64, behind_ms: u64, mut path: impl FnMut(Exchange) -> Reply) -> u16 {
    let (mut life, end) = (Life::new(ROUTES[1]), close(96 + 7 * 96));
    life.vouches_for_clock = true;
    life.restart();
    for true_ms in (close(96)..end - close(48)).step_by(INTERVAL_MS as usize) {
        let sample =
            Sample { at_ms: true_ms, uptime_ms: true_ms, import_wh: true_ms / 1001, export_wh: 0, device: 1 };
        life.device.meter().sample(true_ms, sample).unwrap();
        life.device.meter().settle(true_ms, true_ms / INTERVAL_MS).unwrap();
        (life.true_ms, life.uptime_ms) = (true_ms, true_ms);
    }
    (life.ahead_ms, life.behind_ms, life.pace_ms) = (ahead_ms, behind_ms, INTERVAL_MS);
    life.run(end + close(2) + behind_ms - ahead_ms, &mut path);
    let (calendar, meter) = (life.world.sign(&day_and_night(97, 7), 7), life.device.meter());
    meter.answer(end + close(2), &calendar, &[]).unwrap();
    let answer = meter.answers().unwrap().remove(0);
    Office::secret().open(&meter.seal(&answer).unwrap()).unwrap().statement.spread.iter().sum()
}

#[test]
fn the_hours_in_which_the_operators_contradict_the_clock_are_marked_in_the_statement() {
    for (ahead_ms, behind_ms) in [(close(16), 0), (600_000, 0), (0, 600_000)] {
        let marked = marked(ahead_ms, behind_ms, honest);
        assert!((40..=50).contains(&marked), "{ahead_ms} ms ahead, {behind_ms} behind: {marked}");
    }
}

/// Lives through two weeks and a day, with a clock that is an hour ahead in these intervals, and with a network in those.
/// Returns how many intervals each week's statement marks.
fn marked_weeks(ahead: Range<Interval>, heard: &[Range<Interval>]) -> [u16; 2] {
    marked_weeks_with_boot(ahead, heard, 0)
}

fn marked_weeks_with_boot(ahead: Range<Interval>, heard: &[Range<Interval>], boot: Interval) -> [u16; 2] {
    marked_weeks_with_loss(ahead, heard, boot, &[])
}

/// These records are lost at the boot.
fn marked_weeks_with_loss(
    ahead: Range<Interval>,
    heard: &[Range<Interval>],
    boot: Interval,
    lost: &[Record],
) -> [u16; 2] {
    marked_weeks_of(Life::new(ROUTES[1]), ahead, heard, boot, lost)
}

fn marked_weeks_of(
    mut life: Life,
    ahead: Range<Interval>,
    heard: &[Range<Interval>],
    boot: Interval,
    lost: &[Record],
) -> [u16; 2] {
    life.restart();
    (life.true_ms, life.pace_ms) = (close(90), INTERVAL_MS);
    for interval in 91..97 + 15 * 96 {
        if interval == boot {
            lost.iter().for_each(|&record| life.flash.set(record, None));
            life.restart();
        }
        life.ahead_ms = if ahead.contains(&interval) { 4 * INTERVAL_MS } else { 0 };
        if heard.iter().any(|it| it.contains(&interval)) {
            life.run(close(interval), honest);
            continue;
        }
        (life.true_ms, life.uptime_ms) = (close(interval), life.uptime_ms + INTERVAL_MS);
        let (at_ms, import_wh) =
            (life.true_ms + life.ahead_ms, 1 + (5 * life.true_ms - 4 * close(BUSY - 1)) / 1000);
        let sample = Sample { at_ms, uptime_ms: life.uptime_ms, import_wh, export_wh: 0, device: 1 };
        life.device.meter().sample(at_ms, sample).unwrap();
        life.device.meter().settle(at_ms, at_ms / INTERVAL_MS - 1).unwrap();
    }
    [97, 97 + 7 * 96].map(|first| {
        let (calendar, meter) = (life.world.sign(&day_and_night(first, 7), 7), life.device.meter());
        meter.answer(life.true_ms + life.ahead_ms, &calendar, &[]).unwrap();
        let answer = meter.answers().unwrap().pop().unwrap();
        Office::secret().open(&meter.seal(&answer).unwrap()).unwrap().statement.spread.iter().sum()
    })
}

#[test]
fn a_clock_is_in_doubt_from_a_step_or_a_contradiction_until_the_operators_confirm_it() {
    let [first, second] = marked_weeks(0..200, &[300..310, 1500..1510]);
    assert!((200..=215).contains(&first) && second == 0, "put right in an outage: {first}, {second}");
    let [_, second] = marked_weeks(0..2000, &[300..310, 1500..1510]);
    assert_eq!(second, 7 * 96, "contradicted before an outage");
}

#[test]
fn the_weeks_of_an_outage_are_marked_if_the_operators_then_contradict_the_clock() {
    let heard = [1500..1505, 1510..1515];
    let vouched_for = |ahead| {
        marked_weeks_of(Life { vouches_for_clock: true, ..Life::new(ROUTES[1]) }, ahead, &heard, 0, &[])
    };
    assert_eq!([0..2000, 0..0].map(vouched_for), [[1, 1], [0, 0]]);
}

#[test]
fn an_outage_marks_no_week_if_the_operators_have_confirmed_the_clock_since_the_boot() {
    assert_eq!(marked_weeks(0..0, &[91..96, 1500..1505]), [0, 0]);
    assert_eq!(marked_weeks(0..0, &[1500..1505, 1510..1515]), [7 * 96; 2], "they have not");
}

#[test]
fn a_meter_that_reaches_only_the_office_has_its_clock_confirmed_by_way_of_that() {
    let through_the_office = |ahead| {
        let mut life = Life::new((false, false));
        life.network.office = Some(Address { host: "office.example".into(), port: GATEWAY });
        marked_weeks_of(life, ahead, &[91..96, 1500..1505], 0, &[])
    };
    assert_eq!([0..0, 0..2000].map(through_the_office), [[0; 2], [7 * 96; 2]]);
}

#[test]
fn a_clock_is_in_doubt_from_a_boot_until_the_operators_confirm_it() {
    let [_, second] = marked_weeks_with_boot(300..2000, &[100..105, 110..115], 300);
    assert_eq!(second, 7 * 96, "wrong from the boot on");
    let [first, second] = marked_weeks_with_boot(0..0, &[91..96, 295..310], 300);
    assert!(first <= 3 && second == 0, "right, and heard: {first}, {second}");
}

#[test]
fn a_lost_outbox_does_not_end_that_doubt() {
    let [_, second] = marked_weeks_with_loss(300..2000, &[100..105, 110..115], 300, &[Record::Outbox]);
    assert_eq!(second, 7 * 96, "wrong from the boot on");
    let [first, second] = marked_weeks_with_loss(0..0, &[91..96, 295..310], 300, &[Record::Outbox]);
    assert!(first <= 3 && second == 0, "right, and heard: {first}, {second}");
}

#[test]
fn after_a_stall_an_untold_meter_has_all_its_receipts_within_a_minute() {
    let mut life = Life::new(ROUTES[0]);
    life.run(close(6) + 400_000, |it| is_for_time(&it).then_some((0, it.honest)));
    let mut answered = Vec::new();
    life.run(close(9), |it| {
        answered
            .extend(matches!(&it.honest, Response::Receipt(old) if old.interval <= 6).then_some(it.true_ms));
        honest(it)
    });
    assert!(answered.len() >= 4, "{answered:?}");
    assert!(answered[3] - answered[0] <= 60_000, "{answered:?}");
}

/// A firewall keeps it from the operators.
#[test]
fn a_gateway_that_is_back_after_the_close_is_asked_for_the_time_again() {
    for back_ms in [15_000, 32_000] {
        let mut life = Life::new(ROUTES[2]);
        let path =
            |it: Exchange| (it.port == GATEWAY && it.true_ms >= close(2) + back_ms).then_some((0, it.honest));
        life.run(close(2) + 60_000, path);
        life.assert_on_time([2]);
    }
}

/// In an outage, a gateway goes on giving the last times that it had.
#[test]
fn an_outage_marks_no_hours() {
    let last_ms = close(96 + 7 * 96 - 49);
    let stale = |it: Exchange| is_for_time(&it).then(|| (0, it.world.times(GATEWAY, last_ms)));
    assert_eq!([marked(0, 0, honest), marked(0, 0, |_| None), marked(0, 0, stale)], [0; 3]);
}

/// Pins a limit: journal/bugs/bug-slightly-early-reading.md.
#[test]
fn a_clock_that_is_fifty_seconds_ahead_moves_only_those_seconds_between_readings() {
    let mut life = Life::new(ROUTES[0]);
    (life.true_ms, life.ahead_ms) = (close(BUSY - 2) - 100_000, 50_000);
    life.run(close(BUSY) + 60_000, honest);
    let counted = life.device.meter().reading(BUSY).filter(|_| life.on_time.contains(&BUSY));
    assert!(counted.is_some_and(|wh| (4500 * 850 / 900..4500).contains(&wh)), "{counted:?}");
}

/// A reading that was taken too soon gives way to the true one, which is signed. Then the outbox loses its last writes.
#[test]
fn an_outbox_that_is_rolled_back_brings_back_no_reading_that_gave_way() {
    let mut life = Life::new(ROUTES[0]);
    life.ahead_ms = close(BUSY - 2);
    life.run(close(2), |_| None);
    assert_eq!(life.device.meter().reading(BUSY), Some(900));
    let old = life.flash.get(Record::Outbox);
    (life.true_ms, life.ahead_ms) = (close(BUSY - 1) - 20_000, 0);
    life.restart();
    life.run(close(BUSY) + 60_000, honest);
    assert_eq!(life.device.meter().reading(BUSY), Some(4500));
    life.assert_on_time([BUSY]);

    life.flash.set(Record::Outbox, old);
    life.restart();
    life.run(close(BUSY) + 800_000, honest);
    assert_eq!(life.device.meter().report(BUSY).map(drop), Err(Error::NoReading));
}

/// Both records are lost after a reading was signed, and the meter is formatted by a clock that is right. Later somebody
/// puts the clock back, and replays the operators' word of that time.
#[test]
fn a_replayed_time_takes_back_nothing_that_formatting_gave_up() {
    let mut life = Life::new(ROUTES[0]);
    life.run(close(5) + 60_000, honest);
    life.assert_on_time([5]);
    [Record::Outbox, Record::Spent].into_iter().for_each(|record| life.flash.set(record, None));
    Meter::format(&mut life.flash, &config(), Some(5)).unwrap();
    life.restart();
    life.behind_ms = close(2);
    life.run(close(6), |it| is_for_time(&it).then(|| (0, it.world.times(it.port, it.true_ms - close(2)))));
    let second = life.device.meter().post(close(6), 5, 1);
    assert!(second.is_err());
}

/// They relay its report to the others, and pass on their peers' times where a request has room.
#[test]
fn a_meter_that_reaches_only_two_operators_is_counted() {
    let mut life = Life::new(ROUTES[0]);
    life.run(close(2) + 60_000, |it| match it.request {
        _ if it.port > 2 => None,
        Request::Time { is_whole: true, .. } => {
            let times = [it.port, 6, 7].map(|operator| it.world.signed_time(0, operator, it.true_ms));
            Some((0, Response::Times(times.into())))
        }
        _ => honest(it),
    });
    assert_eq!(life.device.meter().reading(2), Some(900));
    assert!(life.on_time.contains(&2));
}

/// The attacker keeps every receipt from the meter, and shows it past intervals that are far apart. Two reports for one
/// of them would be the same bytes if the two real quarter hours had the same reading.
#[test]
fn a_clock_that_is_behind_cannot_have_an_interval_forgotten_and_signed_again() {
    let mut life = Life::new((false, true));
    (life.true_ms, life.pace_ms) = (close(500), 1000);
    let mut is_sent = |interval: Interval| {
        life.behind_ms = life.true_ms - (close(interval - 1) - 60_000);
        life.left.remove(&interval);
        life.run(life.true_ms + INTERVAL_MS + 120_000, |it| if is_for_time(&it) { honest(it) } else { None });
        life.left.contains_key(&interval)
    };
    for interval in [200, 10, 20, 30, 40, 50, 60, 70, 80, 400, 410, 420] {
        is_sent(interval);
    }
    assert!(is_sent(430) && !is_sent(200));
}

/// Nothing is heard but three keys of epoch 0, which say that all time has passed.
fn three_retired_keys(it: Exchange) -> Reply {
    let lie = || (0, Response::Times(vec![it.world.signed_time(0, it.port, UnixMs::MAX)]));
    (is_for_time(&it) && it.port <= 3).then(lie)
}

/// The meter has missed a handover. Whoever has three of the retired keys dates a quiet reading with them, and then lets
/// the true handover through.
#[test]
fn what_retired_keys_have_dated_is_not_signed_for_the_next_committee() {
    let mut life = Life::new(ROUTES[0]);
    life.world.hand_over(1);
    (life.true_ms, life.ahead_ms) = (close(15) - 20_000, close(BUSY - 16));
    life.run(close(16) + 15_000, three_retired_keys);
    assert_eq!((life.device.meter().epoch(), life.device.meter().reading(BUSY)), (0, Some(900)));
    let mut is_banked = false;
    life.run(close(17) - 60_000, |it| {
        if let Request::Relay(relay) = it.request {
            is_banked |= relay.report.iter().any(|it| (it.header().epoch, it.header().interval) == (1, BUSY));
        }
        let refusal = Response::Hint { notice: Notice::WrongEpoch, wait_ms: 0 };
        Some((0, if matches!(it.request, Request::Handover(_)) { it.honest } else { refusal }))
    });
    assert_eq!(life.device.meter().epoch(), 1);
    assert!(!is_banked);
}

/// They date one reading in each of ten years. Then the attacker goes away, and the meter finds the true handover.
#[test]
fn retired_keys_do_not_silence_a_meter_that_has_followed_the_handover_since() {
    let mut life = Life::new(ROUTES[0]);
    life.world.hand_over(1);
    life.true_ms = close(15) - 20_000;
    for years in 0..10 {
        life.ahead_ms = close(years * 365 * 96);
        life.run(life.true_ms + close(2), three_retired_keys);
    }
    life.ahead_ms = 0;
    life.run(close(45), honest);
    assert_eq!(life.device.meter().epoch(), 1);
    assert!(life.on_time.contains(&44));
}

/// The same, but the power goes at one of the writes, so that the two records differ.
#[test]
fn no_power_cut_keeps_what_retired_keys_have_spent() {
    let mut misled = Life::new(ROUTES[0]);
    misled.world.hand_over(1);
    misled.true_ms = close(15) - 20_000;
    let mut older_copy = None;
    for years in 0..10 {
        older_copy = misled.flash.get(Record::Spent);
        misled.ahead_ms = close(years * 365 * 96);
        misled.run(misled.true_ms + close(2), three_retired_keys);
    }
    let (world, records) = (&misled.world, misled.flash.0.borrow().records.clone());
    let cuts = [0, 2, 3].map(|number| [Leaves::Old, Leaves::New, Leaves::Half].map(|it| (number, it)));
    for ((number, leaves), reboots) in cuts.into_iter().flatten().flat_map(|it| [(it, true), (it, false)]) {
        let flash = Flash::default();
        flash.0.borrow_mut().records = records.clone();
        if number == 0 {
            flash.set(Record::Spent, older_copy.clone());
        }
        let mut meter = world.boot(&flash);
        let writes = flash.writes();
        flash.0.borrow_mut().cut = Some((writes + number, leaves));
        meter.adopt(world.committee_chain.handovers().next().unwrap().clone()).unwrap();
        if reboots {
            meter = world.boot(&flash);
        }
        assert_eq!(meter.post(close(44), 44, 1), Ok(()), "{number} {leaves:?} {reboots}");
    }
}

/// The meter has signed for the new epoch, and forgotten that reading. Then one record goes back to before the handover.
#[test]
fn a_handover_that_is_followed_again_takes_back_no_interval_that_was_signed_for_its_epoch() {
    for lost in [&[Record::Epochs][..], &[Record::Outbox], &[Record::Epochs, Record::Outbox]] {
        let mut life = Life::new(ROUTES[0]);
        life.run(close(3), honest);
        let old = Vec::from_iter(lost.iter().map(|&record| (record, life.flash.get(record))));
        life.world.hand_over(3);
        life.run(close(19), honest);
        life.assert_on_time(15..19);
        old.into_iter().for_each(|(record, bytes)| life.flash.set(record, bytes));
        life.restart();
        life.run(close(20), honest);
        assert_eq!(life.device.meter().epoch(), 1);
        assert_eq!(life.device.meter().post(close(20), 16, 1), Err(Error::Forgotten), "{lost:?}");
    }
}

/// The old committee's last receipt has dated the new epoch's first reading, and the handover is heard of only then.
#[test]
fn a_reading_that_must_be_dated_again_after_a_handover_is_on_time() {
    for routes in ROUTES {
        let mut life = Life::new(routes);
        life.world.hand_over(1);
        life.run(close(13) + 1000, |it| {
            if matches!(it.request, Request::Handover(_)) { None } else { honest(it) }
        });
        assert!(life.device.meter().report(13).is_ok_and(|it| it.report.header().epoch == 0));
        life.run(close(13) + 60_000, honest);
        assert!(
            life.events.contains(&Event::Settled { interval: 13, verdict: Verdict::Saved }),
            "{routes:?}"
        );
    }
}

/// A script submits each quarter hour by the clock. No receipt comes, and the clock is put back by an interval.
#[test]
fn a_clock_that_is_put_back_learns_nothing_of_a_reading_that_is_submitted_by_it() {
    let is_sent_again = [251, 252].map(|second_wh| {
        let mut life = Life::new(ROUTES[0]);
        (life.true_ms, life.pace_ms) = (close(5), u64::MAX);
        [251, second_wh].map(|wh| {
            life.restart();
            life.left.clear();
            life.behind_ms = life.true_ms - close(5);
            // As in `submit`, an error ends the program.
            if life.device.meter().post_by_clock(close(5), life.uptime_ms, 5, wh).is_ok() {
                life.device.send_only(5);
                life.run(life.true_ms + INTERVAL_MS, |it| if is_for_time(&it) { honest(it) } else { None });
            }
            life.left.contains_key(&5)
        })
    });
    let [[true, equal], [true, other]] = is_sent_again else { panic!("the first reading was not sent") };
    assert_eq!(equal, other);
}

/// Firmware sends whatever waits. So an equal reading must not make one that has had its answer wait again.
#[test]
fn nor_does_it_learn_anything_once_the_first_reading_has_had_its_answer() {
    for second_wh in [251, 252] {
        let mut life = Life::new(ROUTES[0]);
        (life.true_ms, life.pace_ms) = (close(5), u64::MAX);
        life.device.meter().post_by_clock(close(5), 0, 5, 251).unwrap();
        life.run(close(6), honest);
        life.assert_on_time([5]);
        let _ = life.device.meter().post_by_clock(close(5), life.uptime_ms, 5, second_wh);
        assert_eq!(life.device.meter().agenda(close(5)).count(), 0, "{second_wh}");
    }
}

/// Its committee has this cutoff.
fn life_with_cutoff(routes: (bool, bool), cutoff_ms: u64) -> Life {
    let mut life = Life::new(routes);
    life.world = World::with_cutoff(cutoff_ms);
    life.flash = life.world.factory().0;
    life.restart();
    life
}

const SIX_HOURS_MS: u64 = 24 * INTERVAL_MS;

/// Keeps the clock inside interval 9 for four hours, while all that is heard is the time.
fn hold_the_clock_back(life: &mut Life, mut path: impl FnMut(Exchange) -> Reply) {
    life.run(close(8) + 100_000, &mut path);
    while life.behind_ms < 16 * INTERVAL_MS {
        life.run(life.true_ms + 600_000, |it| if is_for_time(&it) { path(it) } else { None });
        life.behind_ms += 600_000;
    }
}

/// The attacker passes on true times, or two liars' that fit the clock beside them, or every answer that it has kept.
#[test]
fn under_a_cutoff_of_six_hours_no_later_energy_is_signed_in_time_to_count() {
    for (routes, attack) in
        ROUTES.into_iter().flat_map(|it| ["true", "liars", "replay", "boot"].map(|way| (it, way)))
    {
        let (mut life, mut kept) = (life_with_cutoff(routes, SIX_HOURS_MS), BTreeMap::new());
        hold_the_clock_back(&mut life, |it| {
            if is_for_time(&it) && it.true_ms < close(10) {
                kept.insert(it.port, it.honest.clone());
            }
            honest(it)
        });
        if attack == "boot" {
            life.restart();
        }
        let behind_ms = life.behind_ms;
        life.run(close(11) + behind_ms - 60_000, |it| match (it.request, attack) {
            (Request::FreshTime { challenge, .. }, "liars") if it.port <= 2 => {
                Some((0, it.world.fresh_times(it.port, challenge, it.true_ms - behind_ms)))
            }
            (Request::FreshTime { .. }, "replay") => Some((0, kept.get(&it.port)?.clone())),
            (_, "boot") if is_for_time(&it) => Some((0, it.world.times(it.port, it.true_ms - behind_ms))),
            _ => honest(it),
        });
        assert_eq!(life.device.meter().reading(10), Some(4500), "the home used 900 Wh");
        assert!(life.left.contains_key(&8) && !life.left.contains_key(&10), "{routes:?}, {attack}");
    }
}

/// The clock is 150 s behind, and each fresh time is held back for 100 s, so that it nearly fits the clock when it comes.
#[test]
fn nor_is_it_if_a_true_answer_is_held_back() {
    let mut life = life_with_cutoff(ROUTES[1], SIX_HOURS_MS);
    life.run(close(3) + 100_000, honest);
    life.restart();
    life.behind_ms = 150_000;
    life.run(close(8), |it| {
        Some((if matches!(it.request, Request::FreshTime { .. }) { 100_000 } else { 0 }, it.honest))
    });
    assert!(life.device.meter().reading(6).is_some() && life.left.keys().all(|&it| it <= 3));
}

/// Two operators answer first, and say that all time has passed. The others take their time.
#[test]
fn a_long_cutoff_costs_no_reading_beside_two_liars_or_with_drift_or_rare_samples() {
    let cases = [(1000, 10_000, 0), (970, 10_000, 7000), (1030, 10_000, 40_000), (1000, 180_000, 7000)];
    for (routes, (tick_ms, pace_ms, round_trip_ms)) in
        ROUTES.into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        let mut life = life_with_cutoff(routes, 300_000);
        (life.tick_ms, life.pace_ms) = (tick_ms, pace_ms);
        life.run(close(10), |it| match it.request {
            Request::FreshTime { challenge, .. } if it.port <= 2 => {
                Some((0, it.world.fresh_times(it.port, challenge, close(1000))))
            }
            _ => Some((round_trip_ms, it.honest)),
        });
        assert!(
            (2..10).all(|it| life.on_time.contains(&it)),
            "{routes:?}, {tick_ms}, {pace_ms}: {:?}",
            life.left
        );
    }
}

#[test]
fn nor_does_a_handover_or_an_outage_of_three_intervals() {
    for first in 4..8 {
        let mut life = life_with_cutoff(ROUTES[1], SIX_HOURS_MS);
        life.world.hand_over(1);
        life.run(close(first) - 60_000, honest);
        life.run(close(first + 2) + 400_000, |_| None);
        life.run(close(16), honest);
        assert!(
            (2..16).all(|it| life.left.get(&it).is_some_and(|&left| left < close(it + 6))),
            "{:?}",
            life.left
        );
    }
}

#[test]
fn a_long_cutoff_costs_one_request_in_three_intervals_and_an_ordinary_one_none() {
    for (cutoff_ms, requests) in [(110_000, 0..=0), (120_000, 0..=0), (300_000, 5..=7)] {
        let mut life = life_with_cutoff(ROUTES[1], cutoff_ms);
        life.run(close(3), honest);
        life.time_requests = 0;
        life.run(close(23), honest);
        assert!(requests.contains(&life.time_requests), "{cutoff_ms}: {}", life.time_requests);
    }
}

/// They pass a padded nonce on to their peers, and have those times a second later.
#[test]
fn under_a_long_cutoff_a_meter_that_reaches_only_two_operators_is_counted_too() {
    let (mut life, mut passed_on) = (life_with_cutoff(ROUTES[0], 300_000), BTreeMap::new());
    life.run(close(2) + 300_000, |it| match it.request {
        _ if it.port > 2 => None,
        Request::FreshTime { challenge, is_whole: true } => {
            let since = *passed_on.entry((it.port, challenge.nonce)).or_insert(it.true_ms);
            Some((
                0,
                if since < it.true_ms { it.world.fresh_times(GATEWAY, challenge, since) } else { it.honest },
            ))
        }
        _ => honest(it),
    });
    assert_eq!(life.device.meter().reading(2), Some(900));
    assert!(life.left.contains_key(&2));
}

/// While a stall puts off the decision, one liar could have such a report counted.
#[test]
fn later_energy_is_not_signed_after_the_cutoff_either() {
    for routes in ROUTES {
        let mut life = Life::new(routes);
        hold_the_clock_back(&mut life, honest);
        life.run(close(11) + life.behind_ms - 60_000, honest);
        assert_eq!(life.device.meter().reading(10), Some(4500), "the home used 900 Wh");
        assert!(life.signed.contains(&8) && life.left.contains_key(&10) && !life.signed.contains(&10));
        assert!(life.events.contains(&Event::Settled { interval: 10, verdict: Verdict::Late }));
    }
}

#[test]
#[should_panic(expected = "known issue: misdated-report-meets-stall")]
fn nor_after_a_boot_at_which_old_times_are_replayed() {
    let mut life = Life::new(ROUTES[1]);
    hold_the_clock_back(&mut life, honest);
    life.restart();
    let behind_ms = life.behind_ms;
    life.run(close(12) + behind_ms - 60_000, |it| {
        is_for_time(&it).then(|| (0, it.world.times(it.port, it.true_ms - behind_ms)))
    });
    assert_eq!(life.device.meter().reading(11), Some(4500), "the home used 900 Wh");
    assert!(!life.signed.contains(&11), "known issue: misdated-report-meets-stall");
}

#[test]
fn operators_whose_clocks_were_ahead_at_a_meters_boot_cost_it_no_reading() {
    for (routes, ahead_ms) in ROUTES.into_iter().zip([1_020_000, 3_600_000, 86_400_000]) {
        let mut life = Life::new(routes);
        life.run(close(2) - 60_000, |it| match is_for_time(&it) {
            true => Some((0, it.world.times(it.port, it.true_ms + ahead_ms))),
            false => honest(it),
        });
        assert!(life.device.meter().proven_time(life.uptime_ms) > Some(life.true_ms + 900_000));
        life.run(close(14), honest);
        life.assert_on_time(2..14);
        assert!((2..14).all(|it| life.signed.contains(&it)), "{:?}", life.signed);
    }
}

#[test]
fn nor_do_they_cost_one_that_has_declared_its_drift_and_so_keeps_their_word_longer() {
    let mut life = Life::new(ROUTES[0]);
    life.device.meter().declare_drift(900);
    life.run(close(2) - 60_000, |it| match is_for_time(&it) {
        true => Some((0, it.world.times(it.port, it.true_ms + 1_020_000))),
        false => honest(it),
    });
    life.run(close(50), honest);
    assert!((2..50).all(|it| life.signed.contains(&it)), "{:?}", life.signed);
}

/// Its uptime gains just what is allowed for, and nothing is heard after the first time.
#[test]
fn a_false_declaration_of_drift_dates_readings_for_a_day_at_most() {
    let mut life = Life::new(ROUTES[0]);
    life.device.meter().declare_drift(1);
    life.run(close(2), honest);
    for interval in 3..110 {
        let uptime_ms = life.uptime_ms + close(interval - 2) / 1_000 * 1_001;
        life.device.meter().post_by_clock(close(interval), uptime_ms, interval, 420).unwrap();
        if [20, 90, 100].contains(&interval) {
            assert_eq!(life.device.meter().report(interval).is_ok(), interval < 100, "{interval}");
        }
    }
}

/// No receipt comes. Operators 1 and 2 state the latest second, and perhaps a handover.
#[test]
fn tags_of_custody_spare_the_requests_for_the_time_and_with_no_news_those_for_handovers() {
    for is_handed_over in [false, true] {
        let (mut life, mut questions) = (Life::new(ROUTES[0]), 0);
        // Giving up on a report would begin a search.
        life.network.patience_ms = close(4);
        life.restart();
        let Config { meter, class, secret, .. } = config();
        let dealer = gridsum_meter::Dealer::alone(meter, class, secret, &life.world.trusted()).unwrap();
        life.run(close(2), honest);
        life.time_requests = 0;
        life.run(close(12), |it| {
            questions += usize::from(matches!(it.request, Request::Handover(_)) && it.true_ms > close(3));
            let Request::Relay(relay) = it.request else { return is_for_time(&it).then_some((0, it.honest)) };
            let second = ((it.true_ms + 5_000 - close(relay.subject.interval)) / 1000).min(255) as u8;
            let tag = |operator: Operator| {
                let lie = Outlook { second: u8::MAX, is_handed_over, ..Outlook::default() };
                let outlook = if operator.0 <= 2 { lie } else { Outlook { second, ..Outlook::default() } };
                CustodyTag::new(&dealer.ticket_keys()[operator.index()], &relay.subject.id, outlook)
            };
            Some((0, Response::Custody(CustodyNote::new((1..=5).map(Operator).collect(), tag))))
        });
        life.assert_on_time(2..12);
        assert!(life.device.meter().proven_time(life.uptime_ms) <= Some(life.true_ms));
        assert_eq!((life.time_requests, questions > 0), (0, is_handed_over));
    }
}

/// With intervals of a minute, a dongle's telegram comes 12 s before each close, which is too early to be dated.
#[test]
fn a_sample_that_is_too_early_to_count_does_not_take_the_place_of_one_that_comes_in_time() {
    let (_, mut meter) = World::with_interval(60_000).factory();
    let mut ends_s = Vec::new();
    for at_ms in (600_000..900_000).step_by(1000) {
        let sample = Sample { at_ms, uptime_ms: at_ms, import_wh: at_ms / 997, export_wh: 0, device: 1 };
        let entries =
            if at_ms % 30_000 == 18_000 { meter.sample(at_ms, sample) } else { meter.handle_timeout(at_ms) };
        ends_s.extend(
            entries
                .unwrap()
                .iter()
                .filter_map(|it| matches!(it, Entry::Reading { .. }).then_some(at_ms / 1000 % 60)),
        );
    }
    assert_eq!(ends_s, [18; 4]);
}
