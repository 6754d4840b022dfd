//! Following a handover over a link that is slow, loses datagrams or has liars at its end.

use crate::flash::Flash;
use crate::world::{World, close};
use gridsum_meter::{Address, Device, Event, Network};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::datagram::{PIECE_BYTES_MAX, Request, Response};
use gridsum_protocol::{Interval, UnixMs, coap};
use rand::{RngExt, SeedableRng};

/// The longest handover that `gridsum-meter` takes.
const LONGEST: usize = 256 << 10;

/// A meter whose answers take time.
struct Link {
    world: World,
    device: Device<Flash>,
    now: UnixMs,
    on_their_way: Vec<(UnixMs, Vec<u8>)>,
    events: Vec<Event>,
    /// The bytes of all its requests for handovers.
    asked_bytes: usize,
}

/// How long an answer takes, and what it is. `None` if it is lost.
type Reply = Option<(u64, Response)>;

impl Link {
    /// It has so many gateways, from port 11 on, or else the operators. `entropy` decides whom it asks first.
    fn new(gateways: u16, entropy: u8) -> Self {
        Self::in_world(World::new(), gateways, entropy)
    }

    fn in_world(world: World, gateways: u16, entropy: u8) -> Self {
        let gateway = |port| Address { host: "gateway.example".into(), port };
        let (direct, gateways) = (gateways == 0, (11..11 + gateways).map(gateway).collect());
        let network = Network { gateways, direct, handover_bytes_max: LONGEST, ..Network::default() };
        let device = Device::new(world.factory().1, network, [entropy; 32]);
        Self { world, device, now: 0, on_their_way: Vec::new(), events: Vec::new(), asked_bytes: 0 }
    }

    /// `reply` gets each request with its port and its honest response.
    fn run(&mut self, until: UnixMs, reply: &mut impl FnMut(u16, &Request, Response) -> Reply) {
        for _ in 0..100_000 {
            for (_, datagram) in self.on_their_way.extract_if(.., |(due, _)| *due <= self.now) {
                self.device.handle_datagram(self.now, self.now, &datagram).unwrap();
            }
            while let Some(transmit) = self.device.poll_transmit(self.now).unwrap() {
                let ((caller, request), port) =
                    (coap::read_request(&transmit.datagram).unwrap(), transmit.to.port);
                self.asked_bytes += transmit.datagram.len() * usize::from(is_for_piece(&request));
                if let Some((delay_ms, response)) = reply(port, &request, self.world.answer(port, &request)) {
                    self.on_their_way.push((
                        self.now + delay_ms,
                        self.world.respond_to((&caller, &request), &response).unwrap(),
                    ));
                }
            }
            self.events.extend(std::iter::from_fn(|| self.device.poll_event()));
            let next = self.on_their_way.iter().map(|it| it.0).fold(self.device.poll_timeout(), UnixMs::min);
            self.now = next.clamp(self.now, until);
            if next > until {
                return;
            }
        }
        panic!("it never rests")
    }

    /// Goes on to an interval's close, and returns whether its reading has its receipt within so long after that.
    fn saves(
        &mut self,
        interval: Interval,
        within_ms: u64,
        reply: &mut impl FnMut(u16, &Request, Response) -> Reply,
    ) -> bool {
        self.run(close(interval), reply);
        self.device.meter().post(self.now, interval, 420).unwrap();
        self.run(close(interval) + within_ms, reply);
        self.events.contains(&Event::Settled { interval, verdict: Verdict::Saved })
    }
}

fn is_for_piece(request: &Request) -> bool {
    matches!(request, Request::Handover(_))
}

fn denial() -> Response {
    Response::Piece { total: 0, bytes: Vec::new() }
}

/// Operators 1 and 2 say that they have the longest handover, and send each piece after so long.
fn dribbling(delay_ms: u64, honest_ms: u64) -> impl FnMut(u16, &Request, Response) -> Reply {
    move |port, request, response| match request {
        Request::Handover(wanted) if port <= 2 => {
            Some((delay_ms, Response::Piece { total: LONGEST as u32, bytes: vec![0; wanted.bytes] }))
        }
        _ => Some((honest_ms, response)),
    }
}

#[test]
fn a_meter_on_a_slow_link_follows_two_rotations_though_liars_deny_them() {
    for (round_trip_ms, gateways) in
        [1_500, 2_500, 7_000, 15_000, 40_000].into_iter().flat_map(|ms| [(ms, 0), (ms, 2)])
    {
        let mut link = Link::new(gateways, 1);
        let reply = &mut |port, request: &Request, response| {
            let denies = is_for_piece(request) && [1, 2, 11].contains(&port);
            Some((round_trip_ms, if denies { denial() } else { response }))
        };
        for adopted in [2, 20] {
            link.run(close(adopted), reply);
            link.world.hand_over(adopted);
            link.run(close(adopted + 11), reply);
            let epoch = link.world.committee_chain.newest().terms().epoch;
            assert_eq!(link.device.meter().epoch(), epoch, "{round_trip_ms} ms");
            assert!(link.saves(adopted + 13, 32_000 + round_trip_ms, reply), "{round_trip_ms} ms");
        }
    }
}

/// A short question is answered at once, but a piece and its request are a kilobyte each.
#[test]
fn a_meter_on_a_narrow_link_follows_a_rotation_though_only_the_pieces_are_slow() {
    for (piece_ms, gateways) in [5_000, 7_000, 15_000, 40_000].into_iter().flat_map(|ms| [(ms, 0), (ms, 1)]) {
        let mut link = Link::new(gateways, 1);
        let reply = &mut |port, request: &Request, response| match request {
            Request::Handover(_) if port <= 2 => Some((500, denial())),
            Request::Handover(wanted) if wanted.bytes == 0 => Some((500, response)),
            _ => Some((piece_ms, response)),
        };
        link.run(close(2), reply);
        link.world.hand_over(2);
        link.run(close(13), reply);
        assert_eq!(link.events, [Event::Handover { epoch: 1 }], "{piece_ms} ms, {gateways} gateways");
    }
}

/// The path drops what is longer than 512 bytes. No response is longer than its request.
#[test]
fn a_meter_behind_a_small_modem_follows_a_rotation_and_one_that_it_has_missed() {
    for (round_trip_ms, gateways) in [50, 600, 1_000, 7_000].into_iter().flat_map(|ms| [(ms, 0), (ms, 1)]) {
        let (mut link, mut dropped) = (Link::new(gateways, 1), 0);
        let reply = &mut |_, request: &Request, response| match request {
            Request::Handover(wanted)
                if coap::request(0, &[0; 8], Request::handover(*wanted)).len() > 512 =>
            {
                dropped += 1;
                None
            }
            _ => Some((round_trip_ms, response)),
        };
        link.run(close(2), reply);
        link.world.hand_over(2);
        assert!(link.saves(15, 60_000, reply), "{round_trip_ms} ms, {gateways} gateways");
        link.world.hand_over(20);
        link.now = close(40);
        assert!(
            link.saves(40, 60_000, reply) || round_trip_ms > 600,
            "{round_trip_ms} ms, {gateways} gateways"
        );
        assert!(link.saves(41, 60_000, reply) && dropped > 0, "{round_trip_ms} ms, {gateways} gateways");
    }
}

/// They answer each first question late, and then only the request for a small piece, as their turns end.
#[test]
fn liars_gain_no_time_by_playing_a_small_modem() {
    for entropy in 0..28 {
        let (mut link, mut questions) = (Link::new(0, entropy), [0; 3]);
        link.world.hand_over(1);
        link.now = close(30);
        let reply = &mut |port: u16, request: &Request, response| match request {
            Request::Handover(wanted) if port <= 2 => {
                let questions = &mut questions[usize::from(port)];
                *questions += usize::from(wanted.bytes == 0);
                let piece = Response::Piece { total: LONGEST as u32, bytes: vec![0; wanted.bytes] };
                (*questions % 2 == 0 && wanted.bytes < PIECE_BYTES_MAX).then_some((1_900, piece))
            }
            _ => Some((50, response)),
        };
        assert!(link.saves(30, 22_000, reply), "{entropy}");
    }
}

/// Only each question's last try is answered, for a day. The meter is then cut off, and misses a rotation.
#[test]
fn a_flood_that_takes_the_short_requests_does_not_pass_for_a_slow_link() {
    let mut link = Link::new(0, 1);
    let flood = &mut |_, request: &Request, response| match request {
        Request::Handover(wanted) if wanted.bytes < PIECE_BYTES_MAX => None,
        _ => Some((50, response)),
    };
    link.run(close(96), flood);
    link.world.hand_over(96);
    link.now = close(120);
    assert!(link.saves(120, 60_000, flood));
}

/// Its readings keep failing meanwhile, and each failure begins a new round of questions.
#[test]
fn a_meter_on_a_slow_link_that_a_rotation_has_taken_by_surprise_catches_up() {
    for round_trip_ms in [2_500, 7_000, 15_000, 40_000] {
        let (mut link, reply) = (Link::new(0, 1), &mut dribbling(round_trip_ms, round_trip_ms));
        link.world.hand_over(1);
        link.now = close(30);
        let saved = [30, 31, 32, 33].map(|interval| link.saves(interval, 32_000 + round_trip_ms, reply));
        assert!(saved[3], "{round_trip_ms} ms: {saved:?}");
    }
}

#[test]
fn a_meter_follows_a_rotation_though_a_flood_takes_every_short_request_and_half_of_the_rest() {
    for entropy in 0..20 {
        let (mut link, mut rng) = (Link::new(0, entropy), rand::rngs::StdRng::seed_from_u64(entropy.into()));
        let reply = &mut |_, request: &Request, response| match request {
            Request::Handover(wanted) if wanted.bytes < PIECE_BYTES_MAX || rng.random() => None,
            _ => Some((700, response)),
        };
        link.run(close(2), reply);
        link.world.hand_over(2);
        link.run(close(13), reply);
        assert_eq!(link.events, [Event::Handover { epoch: 1 }]);
    }
}

/// The meter has just started, or has been cut off for so long that it waits as long as it ever does.
#[test]
fn liars_that_dribble_a_handover_do_not_make_a_reading_late() {
    for (entropy, delay_ms) in (0..28).zip([1_900, 5_900].into_iter().cycle()) {
        for outage_ms in [0, 100_000, 200_000, 300_000] {
            let mut link = Link::new(0, entropy);
            link.world.hand_over(1);
            link.now = close(30) - outage_ms;
            if outage_ms > 0 {
                link.run(close(30), &mut |_, _, _| None);
            }
            assert!(link.saves(30, 60_000, &mut dribbling(delay_ms, 50)), "{entropy}, {outage_ms} ms");
        }
    }
}

#[test]
fn neither_silence_nor_liars_keep_a_meter_asking() {
    let (mut cut_off, mut lied_to, mut left_alone) = (Link::new(0, 1), Link::new(0, 1), Link::new(0, 1));
    cut_off.run(close(96), &mut |_, _, _| None);
    lied_to.run(close(96), &mut dribbling(1_900, 50));
    left_alone.run(close(96), &mut |_, _, response| Some((50, response)));
    let bytes_a_day = [cut_off, lied_to, left_alone].map(|link| link.asked_bytes);
    assert!(
        bytes_a_day.iter().zip([600_000, 200_000, 1_000]).all(|(it, most)| *it < most),
        "{bytes_a_day:?}"
    );
}

/// These ports have the retired keys, by whose handover those stay in charge. The others answer if they are `heard`.
fn beside_a_rival(liars: &[u16], heard: &[u16]) -> impl FnMut(u16, &Request, Response) -> Reply {
    let mut rival = World::new();
    rival.hand_over(1_000);
    move |port, request, response| match liars.contains(&port) {
        true => Some((10, rival.answer(port, request))),
        false => heard.contains(&port).then_some((700, response)),
    }
}

/// It has missed a rotation, and has gateway 11 and the operators.
fn behind_with_both_routes(entropy: u8) -> Link {
    let gateways = vec![Address { host: "gateway.example".into(), port: 11 }];
    let mut link = Link::new(0, entropy);
    link.device =
        Device::new(link.world.factory().1, Network { gateways, ..Network::default() }, [entropy; 32]);
    link.world.hand_over(1);
    link.now = close(20);
    link
}

#[test]
fn a_gateway_and_two_liars_with_retired_keys_take_no_meter_that_hears_three_honest_operators() {
    for entropy in 0..24 {
        let (mut link, reply) =
            (behind_with_both_routes(entropy), &mut beside_a_rival(&[11, 1, 2], &[3, 5, 7]));
        link.run(close(21), reply);
        assert_eq!(link.device.meter().committee_at(21).terms().epoch, 1, "{entropy}");
    }
}

/// Five of the meter's operators have left, and are gone.
#[test]
fn one_honest_source_keeps_a_meter_from_a_gateways_rival_handover() {
    for entropy in 0..24 {
        let mut link = behind_with_both_routes(entropy);
        link.run(close(24), &mut beside_a_rival(&[11, 1], &[4]));
        assert_eq!(link.events, [], "{entropy}");

        let mut link = Link::new(2, entropy);
        link.world.hand_over(1);
        link.run(close(4), &mut beside_a_rival(&[11], &[12]));
        assert_eq!(link.events, [], "{entropy}");
    }
}

/// The operators are gone or cannot be reached, but for two that deny the handover.
#[test]
fn a_meter_that_hears_no_honest_operator_follows_its_gateway() {
    for entropy in 0..24 {
        let mut link = behind_with_both_routes(entropy);
        link.run(close(20) + 45_000, &mut |port, _, response| match port {
            1 | 2 => Some((50, denial())),
            _ => (port == 11).then_some((50, response)),
        });
        assert_eq!(link.events, [Event::Handover { epoch: 1 }], "{entropy}");
    }
}

/// The same happens to a meter whose network forges the operators' answers.
///
/// Pins a limit: journal/bugs/bug-rival-handover-on-the-only-route.md.
#[test]
fn a_meter_that_has_heard_only_a_gateway_with_a_quorums_retired_keys_is_led_astray() {
    let mut link = behind_with_both_routes(1);
    link.run(close(22), &mut beside_a_rival(&[11], &[]));
    let is_saved = link.saves(40, 60_000, &mut |_, _, response| Some((50, response)));
    assert!(!is_saved);
}

/// The meter starts before its modem does. Nobody jams anything.
#[test]
fn turns_that_passed_while_the_link_was_down_do_not_vouch_for_a_gateway() {
    for outage_ms in (0..40).map(|step| step * 10_000) {
        let mut link = behind_with_both_routes(1);
        link.run(close(20) + outage_ms, &mut |_, _, _| None);
        link.run(close(24), &mut beside_a_rival(&[11], &[1, 2, 3, 4, 5, 6, 7]));
        assert_eq!(link.device.meter().committee_at(24).terms().epoch, 1, "{outage_ms} ms");
    }
}

#[test]
fn nor_does_the_networks_word_from_then_that_the_operators_cannot_be_reached() {
    let mut link = behind_with_both_routes(1);
    link.device.meter().post(link.now, 20, 420).unwrap();
    link.device.send_only(20);
    link.run(link.now + 2_500, &mut |_, _, _| None);
    (1..=7)
        .for_each(|port| link.device.handle_unreachable(&Address { host: "operators.example".into(), port }));
    link.run(close(24), &mut beside_a_rival(&[11], &[1, 2, 3, 4, 5, 6, 7]));
    assert_eq!(link.device.meter().committee_at(24).terms().epoch, 1);
}

/// All seven say that they have a handover, and need longer for it than their first turns last.
#[test]
fn a_near_gateway_does_not_outrun_operators_on_a_slow_link() {
    assert_eq!([2_500, 5_000, 7_000].map(is_outrun_by_a_rival), [false; 3]);
}

/// The short questions are answered at once, and only the pieces are slow.
#[test]
fn nor_does_it_on_a_narrow_link() {
    for piece_ms in [7_000, 15_000] {
        let (mut link, mut rival) = (behind_with_both_routes(1), beside_a_rival(&[11], &[]));
        link.device.send_only(20);
        link.device.meter().post(link.now, 20, 420).unwrap();
        link.run(close(24), &mut |port, request, response| match request {
            _ if port == 11 => rival(port, request, response),
            Request::Handover(wanted) if wanted.bytes > 0 => Some((piece_ms, response)),
            _ => Some((50, response)),
        });
        assert_eq!(link.device.meter().committee_at(24).terms().epoch, 1, "{piece_ms} ms");
    }
}

/// For one round, they cannot be told from operators that are gone.
///
/// Pins a limit: journal/bugs/bug-rival-handover-on-the-only-route.md.
#[test]
fn such_a_gateway_outruns_operators_on_the_slowest_link() {
    assert!(is_outrun_by_a_rival(40_000));
}

fn is_outrun_by_a_rival(operators_round_trip_ms: u64) -> bool {
    let (mut link, mut rival) = (behind_with_both_routes(1), beside_a_rival(&[11], &[]));
    // Runs that end with their receipts never hear operators on such a link.
    link.device.recall_unheard_runs(2);
    link.run(close(24), &mut |port, request, response| match port {
        11 => rival(port, request, response),
        _ => Some((operators_round_trip_ms, response)),
    });
    assert_eq!(link.events, [Event::Handover { epoch: 1 }]);
    link.device.meter().committee_at(24).terms().epoch == 0
}

/// The way to the operators loses every long datagram.
#[test]
fn operators_that_never_finish_do_not_keep_a_meter_from_its_gateway() {
    let mut link = behind_with_both_routes(1);
    link.run(close(23), &mut |port, request, response| match request {
        Request::Handover(wanted) if port != 11 && wanted.bytes > 0 => None,
        _ => Some((50, response)),
    });
    assert_eq!(link.events, [Event::Handover { epoch: 1 }]);
}

/// Six of its operators have left, or some have and two of the rest lie. No key has leaked.
#[test]
fn a_meter_follows_the_last_honest_operator_of_its_committee_after_a_day() {
    let lies: [fn(&Request, Response) -> Reply; 3] = [
        |_, _| None,
        |_, _| Some((50, denial())),
        // The last of the new committee's signatures is spoilt. The old committee's do not cover those.
        |request, _| {
            let (Request::Handover(wanted), mut world) = (request, World::new()) else { return None };
            let mut handover = world.hand_over(1);
            handover.committee.signatures[6] = handover.committee.signatures[0];
            let whole = gridsum_protocol::wire::encode(&handover);
            let bytes = whole.iter().skip(wanted.offset as usize).take(wanted.bytes).copied().collect();
            Some((50, Response::Piece { total: whole.len() as u32, bytes }))
        },
    ];
    for (lie, entropy) in lies.into_iter().flat_map(|lie| [(lie, 0), (lie, 1), (lie, 2)]) {
        let mut link = Link::new(0, entropy);
        link.world.hand_over(1);
        link.run(close(104), &mut |port, request, response| match port {
            1 | 2 => lie(request, response),
            _ => (port == 4).then_some((50, response)),
        });
        assert_eq!(link.events, [Event::Handover { epoch: 1 }], "{entropy}");
    }
}

/// It hears one liar, is cut off for a day and a little, and then hears one honest operator as well.
#[test]
fn waiting_a_day_takes_no_meter_to_a_rival_while_one_honest_operator_is_heard() {
    for more_ms in (0..24).map(|step| step * 120_000) {
        let mut link = Link::new(0, 1);
        link.world.hand_over(1);
        link.run(close(1), &mut beside_a_rival(&[1], &[]));
        link.run(close(97) + more_ms, &mut |_, _, _| None);
        link.run(close(200), &mut beside_a_rival(&[1], &[4]));
        assert_eq!(link.events, [], "{more_ms} ms");
    }
}

#[test]
fn a_clock_that_is_set_forward_does_not_end_the_wait_for_more_operators() {
    let (mut link, reply) = (Link::new(0, 1), &mut beside_a_rival(&[1], &[]));
    link.run(close(1), reply);
    link.now = close(500);
    link.run(close(520), reply);
    assert_eq!(link.events, []);
}

#[test]
fn two_liars_do_not_make_a_meter_late_that_slept_through_twelve_rotations() {
    for (entropy, second_liar) in (0..7).flat_map(|entropy| (2..=4).map(move |liar| (entropy, liar))) {
        let (mut link, mut dribble) = (Link::new(0, entropy), dribbling(1_900, 50));
        (0..12).for_each(|rotation| drop(link.world.hand_over(1 + 14 * rotation)));
        link.now = close(200);
        let reply = &mut |port, request: &Request, response| {
            dribble(if [1, second_liar].contains(&port) { 1 } else { 7 }, request, response)
        };
        assert!(link.saves(200, 60_000, reply), "{entropy}, {second_liar}");
    }
}

/// The starts and distances between the liars at which a meter, twelve rotations behind, misses its first cutoff.
/// `lie` gets the epoch that is asked for, the true piece and a false one.
fn late_starts(lie: impl Fn(u32, Response, Reply) -> Reply) -> Vec<(u8, u16)> {
    let is_late = |&(entropy, second_liar): &(u8, u16)| {
        let (mut link, mut dribble) = (Link::new(0, entropy), dribbling(1_900, 50));
        (0..12).for_each(|rotation| drop(link.world.hand_over(1 + 14 * rotation)));
        link.now = close(200);
        let reply = &mut |port, request: &Request, response| match request {
            Request::Handover(wanted) if [1, second_liar].contains(&port) => {
                lie(wanted.epoch, response, dribble(1, request, denial()))
            }
            _ => Some((50, response)),
        };
        let is_late = !link.saves(200, 60_000, reply);
        assert!(link.saves(201, 60_000, reply), "it has not caught up by the next close");
        is_late
    };
    (0..7).flat_map(|entropy| (2..=4).map(move |liar| (entropy, liar))).filter(is_late).collect()
}

#[test]
fn two_liars_that_dribble_only_some_handovers_do_not_make_a_meter_late_either() {
    for period in [2, 3] {
        let late =
            late_starts(|epoch, piece, junk| if epoch % period == 0 { junk } else { Some((50, piece)) });
        assert_eq!(late, [], "{period}");
    }
}

#[test]
fn two_liars_that_serve_true_handovers_slowly_do_not_make_a_meter_late_either() {
    let late = late_starts(|_, piece, _| Some((1_900, piece)));
    assert_eq!(late, []);
}

/// They gain nothing by being only a little slow, or by serving some handovers at once.
#[test]
fn nor_do_liars_that_choose_their_pace() {
    for piece_ms in [300, 600, 1_000] {
        assert_eq!(late_starts(|_, piece, _| Some((piece_ms, piece))), [], "{piece_ms} ms");
    }
    let late = late_starts(|epoch, piece, _| Some((if epoch % 3 == 1 { 1 } else { 1_900 }, piece)));
    assert_eq!(late, []);
}

/// One liar serves slowly. The other does too, or denies, is silent or dribbles. The rest are unequally far away.
#[test]
fn nor_do_liars_that_differ_beside_operators_that_differ() {
    for (entropy, second_liar) in (0..7).flat_map(|entropy| (2..=7).map(move |liar| (entropy, liar))) {
        for lie in 0..4 {
            let (mut link, mut dribble) = (Link::new(0, entropy), dribbling(1_900, 50));
            (0..12).for_each(|rotation| drop(link.world.hand_over(1 + 14 * rotation)));
            link.now = close(200);
            let reply = &mut |port, request: &Request, response| match lie {
                _ if !is_for_piece(request) || ![1, second_liar].contains(&port) => {
                    Some(([20, 50, 120][usize::from(port % 3)], response))
                }
                1 if port > 1 => Some((10, denial())),
                2 if port > 1 => None,
                3 if port > 1 => dribble(1, request, response),
                _ => Some((1_900, response)),
            };
            assert!(link.saves(200, 60_000, reply), "{entropy}, {second_liar}, {lie}");
        }
    }
}

/// The first liar answers at once, with a handover that is of no use. Its turn would lead on to the slow one's each time.
#[test]
fn nor_does_a_quick_liar_that_spoils_its_handovers_beside_a_slow_one() {
    for (entropy, is_rival) in (0..14).flat_map(|entropy| [(entropy, false), (entropy, true)]) {
        let (mut link, mut served) = (Link::new(0, entropy), Vec::new());
        for rotation in 0..12 {
            let mut rival = World::new();
            (0..rotation).for_each(|earlier| drop(rival.hand_over(1 + 14 * earlier)));
            let mut spoilt = link.world.hand_over(1 + 14 * rotation);
            spoilt.committee.signatures[6] = spoilt.committee.signatures[0];
            let handover = if is_rival { rival.hand_over(2 + 14 * rotation) } else { spoilt };
            served.push(gridsum_protocol::wire::encode(&handover));
        }
        link.now = close(200);
        let reply = &mut |port, request: &Request, response| match (port, request) {
            (3, Request::Handover(wanted)) => {
                let whole = served.get(wanted.epoch as usize - 1)?;
                let bytes = whole.iter().skip(wanted.offset as usize).take(wanted.bytes).copied().collect();
                Some((1, Response::Piece { total: whole.len() as u32, bytes }))
            }
            (4, Request::Handover(_)) => Some((1_900, response)),
            _ => Some((50, response)),
        };
        assert!(link.saves(200, 60_000, reply), "{entropy}, {is_rival}");
    }
}

/// Whether a meter that is twelve rotations behind is on time at every start, beside two that serve at their own pace.
fn is_on_time_beside(liars_ms: u64, round_trip_ms: u64) -> bool {
    (0..7).all(|entropy| {
        let mut link = Link::new(0, entropy);
        (0..12).for_each(|rotation| drop(link.world.hand_over(1 + 14 * rotation)));
        link.now = close(200);
        link.saves(200, 60_000, &mut |port, request, response| {
            let is_slow = is_for_piece(request) && [1, 4].contains(&port);
            Some((if is_slow { liars_ms } else { round_trip_ms }, response))
        })
    })
}

#[test]
fn two_slow_liars_do_not_make_a_meter_late_that_has_little_time_to_spare() {
    assert!(is_on_time_beside(350, 350));
    assert!(is_on_time_beside(1_900, 350));
}

#[test]
fn nor_one_whose_link_is_slower_still() {
    assert!(is_on_time_beside(500, 500));
    assert!(is_on_time_beside(1_900, 500));
}

/// The gateway and two liars are near, and serve their rival at once. A piece from the others takes seven seconds.
#[test]
fn quick_rivals_do_not_keep_a_meter_from_the_short_question() {
    for entropy in 0..14 {
        let (mut link, mut rival) = (behind_with_both_routes(entropy), beside_a_rival(&[11, 1, 2], &[]));
        let mut asked = Vec::new();
        link.run(close(20) + 60_000, &mut |port, request, response| match request {
            Request::Handover(wanted) if (3..=7).contains(&port) && wanted.epoch == 1 => {
                assert!(wanted.bytes == 0 || asked.contains(&port), "{entropy}");
                asked.push(port);
                Some((if wanted.bytes == 0 { 50 } else { 7_000 }, response))
            }
            _ => rival(port, request, response),
        });
    }
}

/// A reading waits for the time. The gateway lies, and all seven operators are honest, seven seconds away.
#[test]
fn a_time_that_does_not_verify_does_not_let_a_gateway_outrun_operators_on_a_slow_link() {
    let taken = |is_forging: bool| {
        let is_taken = |&entropy: &u8| {
            let (mut link, mut rival) = (behind_with_both_routes(entropy), beside_a_rival(&[11], &[]));
            let forged = link.world.times(11, link.now);
            link.device.meter().post_by_clock(link.now, link.now, 20, 420).unwrap();
            link.run(close(21), &mut |port, request, response| match (port, request) {
                (11, Request::Time { .. }) if is_forging => Some((10, forged.clone())),
                (_, Request::Time { .. }) => None,
                (11, _) => rival(port, request, response),
                _ => Some((7_000, response)),
            });
            assert!(link.events.contains(&Event::Handover { epoch: 1 }));
            link.device.meter().committee_at(21).terms().epoch == 0
        };
        (0..8).filter(is_taken).count()
    };
    assert_eq!(taken(false), 0);
    assert_eq!(taken(true), 0);
}

/// Whether a gateway with retired keys takes a meter whose clock is stepped after each such pause, for ten minutes.
/// All seven operators are honest, and answer.
fn is_taken_by_steps(round_trip_ms: u64, pause_ms: u64, step_ms: i64) -> bool {
    let (mut link, mut rival) = (behind_with_both_routes(1), beside_a_rival(&[11], &[]));
    let reply = &mut |port, request: &Request, response| match port {
        11 => rival(port, request, response),
        _ => Some((round_trip_ms, response)),
    };
    for _ in 0..600_000 / pause_ms {
        link.run(link.now + pause_ms, reply);
        link.run(link.now, reply);
        link.now = link.now.saturating_add_signed(step_ms);
        link.on_their_way.iter_mut().for_each(|(due, _)| *due = due.saturating_add_signed(step_ms));
    }
    link.run(link.now + close(1), reply);
    assert!(link.events.contains(&Event::Handover { epoch: 1 }));
    link.device.meter().committee_at(21).terms().epoch == 0
}

#[test]
fn a_clock_that_is_put_back_again_and_again_does_not_let_a_gateway_outrun_the_operators() {
    for (round_trip_ms, pause_ms) in [(1_500, 4_500), (7_000, 6_500)] {
        let taken = [0, -2_000].map(|step_ms| is_taken_by_steps(round_trip_ms, pause_ms, step_ms));
        assert_eq!(taken, [false; 2], "{round_trip_ms} ms");
    }
}

#[test]
fn nor_does_one_that_is_put_forward() {
    for step_ms in [2_000, 4_000, 6_000, 10_000, 30_000, 200_000] {
        assert!(!is_taken_by_steps(1_500, 4_500, step_ms), "{step_ms} ms");
    }
}

/// Each step comes while the meter sleeps, so that the first call after it brings an operator's answer.
#[test]
fn nor_does_one_that_is_put_forward_just_before_a_piece_comes() {
    let is_taken = |(pause_ms, step_ms): (u64, u64)| {
        let (mut link, mut rival) = (behind_with_both_routes(1), beside_a_rival(&[11], &[]));
        let reply = &mut |port, request: &Request, response| match port {
            11 => rival(port, request, response),
            _ => Some((1_500, response)),
        };
        for _ in 0..40 {
            link.run(link.now + pause_ms, reply);
            let Some(due) = link.on_their_way.iter().map(|(due, _)| *due).max() else { continue };
            link.now = due + step_ms;
            link.run(link.now, reply);
        }
        link.run(link.now + close(1), reply);
        assert!(link.events.contains(&Event::Handover { epoch: 1 }));
        link.device.meter().committee_at(21).terms().epoch == 0
    };
    let steps = [(1_000, 3_600_000), (2_000, 200_000), (2_000, 3_600_000), (3_500, 200_000)];
    assert_eq!(steps.map(is_taken), [false; 4]);
}

/// Its clock gains, and is put back by two seconds twice a day. No key has leaked.
#[test]
fn a_meter_whose_clock_is_corrected_follows_the_last_honest_operator_within_a_week() {
    let follows = |step_ms: u64| {
        let mut link = Link::new(0, 1);
        link.world.hand_over(1);
        for half_days in 1..=14 {
            let reply = &mut |port, _: &Request, response| (port == 4).then_some((50, response));
            link.run(close(48 * half_days), reply);
            link.run(link.now, reply);
            link.now -= step_ms;
        }
        link.events == [Event::Handover { epoch: 1 }]
    };
    assert!(follows(0));
    assert!(follows(2_000));
}

#[test]
fn a_meter_that_starts_anew_twice_a_day_follows_the_last_honest_operator_within_a_week() {
    let (mut link, (flash, _)) = (Link::new(0, 1), World::new().factory());
    let trusted = link.world.trusted();
    link.world.hand_over(1);
    for half_days in 1..=14 {
        let meter =
            gridsum_meter::Meter::open(flash.clone(), crate::world::config(), trusted.clone()).unwrap();
        link.device =
            Device::new(meter, Network { handover_bytes_max: LONGEST, ..Network::default() }, [1; 32]);
        link.run(close(48 * half_days), &mut |port, _, response| (port == 4).then_some((50, response)));
    }
    assert!(link.events == [Event::Handover { epoch: 1 }]);
}

/// Each run lasts three minutes, as that of `submit` does. The liar is heard in every run, and operator 4 in one a day.
#[test]
fn a_wait_that_outlasts_the_program_takes_a_day_and_starts_again_at_each_rival() {
    let followed_at = |liars: &[u16], honest_every: u64| {
        let (mut link, (flash, _)) = (Link::new(0, 1), World::new().factory());
        link.world.hand_over(1);
        let mut replies = [beside_a_rival(liars, &[]), beside_a_rival(liars, &[4])];
        (0..200).step_by(2).find(|&interval| {
            link.device = Device::new(link.world.boot(&flash), Network::default(), [interval as u8; 32]);
            link.now = close(interval);
            link.run(link.now + 180_000, &mut replies[usize::from(interval % honest_every == 0)]);
            !link.events.is_empty()
        })
    };
    assert!(matches!(followed_at(&[], 2), Some(96..=100)));
    assert_eq!(followed_at(&[1], 90), None);
}

/// The starts at which a meter, three rotations behind, is led to a rival of the third. The gateway and the liars have
/// only the keys for that one. Until then the gateway is silent, and the liars deny.
fn starts_taken_at_the_third_handover(liars: &[u16], round_trip_ms: u64) -> Vec<u8> {
    let mut rival = World::new();
    for adopted in [1, 15, 1_000] {
        rival.hand_over(adopted);
    }
    let is_taken = |&entropy: &u8| {
        let mut link = behind_with_both_routes(entropy);
        for adopted in [15, 29] {
            link.world.hand_over(adopted);
        }
        link.now = close(60);
        link.run(close(66), &mut |port, request, response| match request {
            Request::Handover(wanted) if port == 11 || liars.contains(&port) => match wanted.epoch {
                3 => Some((10, rival.answer(port, request))),
                _ => (port != 11).then(|| (10, denial())),
            },
            _ => Some((round_trip_ms, response)),
        });
        assert_eq!(link.device.meter().epoch(), 3);
        link.device.meter().committee_at(66).terms().epoch != 3
    };
    (0..14).filter(is_taken).collect()
}

/// The turns that failed early were short, as the meter did not know its link yet.
#[test]
fn on_a_slow_link_sources_that_have_failed_do_not_pass_for_the_quickest() {
    assert_eq!(starts_taken_at_the_third_handover(&[1], 20_000), [0u8; 0]);
}

#[test]
fn nor_do_such_a_gateway_and_two_near_liars_outrun_operators_there() {
    for round_trip_ms in [1_000, 7_000, 40_000] {
        assert_eq!(
            starts_taken_at_the_third_handover(&[1, 2], round_trip_ms),
            [0u8; 0],
            "{round_trip_ms} ms"
        );
    }
}

/// Whether a meter that has missed a rotation follows it within four hours. It takes its readings by its clock.
/// The liars are near, and deny the handover. They have no keys but their own.
fn follows_beside_near_deniers(gateways: u16, liars: &[u16], round_trip_ms: u64) -> bool {
    follows_in(World::new, gateways, liars, round_trip_ms)
}

fn follows_in(world: fn() -> World, gateways: u16, liars: &[u16], round_trip_ms: u64) -> bool {
    let (mut link, mut signers) = (Link::in_world(world(), gateways, 1), world());
    link.world.hand_over(1);
    signers.hand_over(1);
    link.now = close(30);
    (30..46).any(|interval| {
        link.device.meter().post_by_clock(link.now, link.now, interval, 420).unwrap();
        link.run(close(interval + 1), &mut |port, request, response| {
            let delay_ms = if liars.contains(&port) { 50 } else { round_trip_ms };
            match request {
                Request::Handover(_) if liars.contains(&port) => Some((delay_ms, denial())),
                Request::Time { .. } => Some((delay_ms, signers.times(port, close(interval)))),
                _ => Some((delay_ms, response)),
            }
        });
        link.device.meter().epoch() == 1
    })
}

#[test]
fn two_near_liars_do_not_hide_a_handover_that_far_operators_serve() {
    assert!(follows_beside_near_deniers(0, &[], 13_000));
    assert!(follows_beside_near_deniers(0, &[1, 4], 13_000));
}

#[test]
fn a_near_gateway_does_not_hide_a_handover_that_a_far_one_serves() {
    assert!(follows_beside_near_deniers(2, &[], 7_000));
    assert!(follows_beside_near_deniers(2, &[11], 7_000));
}

/// Each time that does not verify used to make the meter's timeouts short again.
#[test]
fn two_near_liars_do_not_hide_a_handover_on_the_slowest_link() {
    assert!(follows_beside_near_deniers(0, &[], 40_000));
    assert!(follows_beside_near_deniers(0, &[1, 4], 40_000));
    assert!(follows_beside_near_deniers(2, &[11], 40_000));
}

/// The cutoff is a minute before the next close, which leaves the timeouts no time to grow in between.
#[test]
fn nor_do_they_where_some_reading_is_nearly_always_in_a_hurry() {
    assert!(follows_in(|| World::with_cutoff(840_000), 0, &[1, 4], 40_000));
    assert!(follows_in(|| World::with_cutoff(840_000), 2, &[11], 40_000));
}

/// Only the liars are heard until the close, or until a little after it. They deny the handover, and then dribble one.
#[test]
fn liars_that_refuse_all_through_an_outage_do_not_make_the_next_reading_late() {
    for (entropy, back_ms) in (0..14).flat_map(|entropy| [(entropy, 0), (entropy, 5_000)]) {
        let (mut link, mut signers, mut dribble) =
            (Link::new(0, entropy), World::new(), dribbling(5_900, 50));
        link.world.hand_over(1);
        signers.hand_over(1);
        link.now = close(29);
        for (interval, until) in [(29, close(30)), (30, close(30) + back_ms)] {
            link.device.meter().post_by_clock(link.now, link.now, interval, 420).unwrap();
            link.run(until, &mut |port, request, _| match request {
                _ if port > 2 => None,
                Request::Time { .. } => Some((50, signers.times(port, close(interval)))),
                _ => Some((50, denial())),
            });
        }
        link.run(close(30) + 60_000, &mut |port, request, response| match request {
            Request::Time { .. } => Some((50, signers.times(port, close(30) + back_ms))),
            _ => dribble(port, request, response),
        });
        let saved = Event::Settled { interval: 30, verdict: Verdict::Saved };
        assert!(link.events.contains(&saved), "{entropy}, {back_ms} ms");
    }
}
