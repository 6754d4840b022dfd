//! `submit`, `request` and `response`, against a gateway that saves every report and whose answers can be lost.

use crate::town;
use crate::world::{self, World};
use axum::http::{StatusCode, Uri};
use gridsum_client::now_ms;
use gridsum_fixtures::process::{Guarded, expect};
use gridsum_meter::home::Home;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::datagram::{Request, Response, Wanted};
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, coap, wire};
use std::fs;
use std::io::Write;
use std::net::{TcpListener, UdpSocket};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tempfile::TempDir;

#[derive(Clone, Copy)]
enum Answers {
    Receipts,
    Lost,
    /// Not even the time is told.
    Silence,
    Hint(Notice),
    /// The operators say that it is ten minutes earlier.
    ClockIsAhead,
    /// It turns to `Lost` at the first question for a handover.
    UntilHandover,
    /// It turns to `Receipts` once it has refused a parcel for its class.
    OneFalseRefusal,
}

struct Site {
    world: Arc<World>,
    folder: TempDir,
    gateway: String,
    answers: Arc<Mutex<Answers>>,
}

impl Site {
    fn new(world: World) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let site = Self {
            folder: crate::folder(&world.trusted(), 7),
            world: Arc::new(world),
            gateway: format!("coap://{}", socket.local_addr().unwrap()),
            answers: Arc::new(Mutex::new(Answers::Receipts)),
        };
        let (world, answers) = (site.world.clone(), site.answers.clone());
        std::thread::spawn(move || {
            let mut buffer = [0; 2048];
            while let Ok((length, from)) = socket.recv_from(&mut buffer) {
                let (caller, request) = coap::read_request(&buffer[..length]).unwrap();
                let mut answers = answers.lock().unwrap();
                let response = match (&request, *answers) {
                    (_, Answers::Silence) => continue,
                    (Request::Handover(_), Answers::UntilHandover) => {
                        *answers = Answers::Lost;
                        continue;
                    }
                    (Request::Parcel(_), Answers::OneFalseRefusal) => {
                        *answers = Answers::Receipts;
                        Response::Hint { notice: Notice::WrongClass, wait_ms: 0 }
                    }
                    (Request::Time { .. }, Answers::ClockIsAhead) => world.times(11, now_ms() - 600_000),
                    (Request::Time { .. }, _) => world.times(11, now_ms()),
                    (Request::Handover(_), _)
                    | (_, Answers::Receipts | Answers::ClockIsAhead | Answers::UntilHandover) => {
                        world.answer(11, &request)
                    }
                    (_, Answers::Hint(notice)) => Response::Hint { notice, wait_ms: 0 },
                    (_, Answers::Lost | Answers::OneFalseRefusal) => continue,
                };
                world.respond(&caller, &response).map(|bytes| socket.send_to(&bytes, from));
            }
        });

        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn output(&self, arguments: &str) -> std::process::Output {
        self.command(arguments).output().unwrap()
    }

    fn command(&self, arguments: &str) -> Command {
        crate::meter(&self.folder, arguments)
    }

    #[track_caller]
    fn run(&self, code: i32, arguments: &str) -> String {
        expect(code, &mut self.command(arguments))
    }

    #[track_caller]
    fn submit(&self, answers: Answers, code: i32, options: &str) -> String {
        *self.answers.lock().unwrap() = answers;
        let timeout_s = if matches!(answers, Answers::Receipts) { 120 } else { 4 };
        self.run(
            code,
            &format!("submit --gateway {} --no-direct --timeout {timeout_s} {options}", self.gateway),
        )
    }

    fn last_closed(&self) -> Interval {
        self.world.trusted().schedule().last_closed(now_ms()).unwrap()
    }

    fn await_close(&self) {
        let last = self.last_closed();
        while self.last_closed() == last {
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// The readings of the last thousand intervals.
    fn readings(&self) -> Vec<i64> {
        let (home, last) = (self.home(), self.last_closed());
        home.peek(|meter| (last - 1000..=last).filter_map(|interval| meter.reading(interval)).collect())
    }

    fn home(&self) -> Home {
        Home::open(&self.path("meter"), self.world.trusted(), |_| {}).unwrap()
    }

    /// Does what a head-end and its meter do for one reading.
    #[track_caller]
    fn carry(&self, code: i32, interval: Interval) {
        let options = format!("--interval {interval} --handovers handovers");
        self.run(0, &format!("request {options} --wh 420 --out request"));
        let request = Request::decode(&fs::read(self.path("request")).unwrap().into()).unwrap();
        fs::write(self.path("response"), wire::encode_datagram(&self.world.answer(11, &request))).unwrap();
        self.run(code, &format!("response {options} response"));
    }

    fn leave_handovers(&self, epochs: &[u32]) {
        let encoded =
            epochs.iter().flat_map(|&it| wire::encode(self.world.committee_chain.handover(it).unwrap()));
        fs::write(self.path("handovers"), Vec::from_iter(encoded)).unwrap();
    }
}

/// Its last interval closed two hours ago, and the next takes decades.
fn slow_world() -> World {
    World::with_interval(now_ms() / 2 - 3_600_000)
}

#[test]
fn a_retry_after_later_intervals_have_closed_counts_once() {
    let site = Site::new(World::with_interval(2000));
    site.submit(Answers::Lost, 3, "--wh 1000");
    site.submit(Answers::Lost, 3, "--wh 1000");
    site.submit(Answers::Receipts, 0, "--wh 1000");
    site.submit(Answers::Receipts, 0, "--wh 30");
    site.await_close();
    site.submit(Answers::Receipts, 0, "--wh 30");
    assert_eq!(site.readings(), [1000, 30, 30]);
}

#[test]
fn a_reading_that_is_never_retried_holds_up_only_the_next() {
    let site = Site::new(World::with_interval(2000));
    site.submit(Answers::Lost, 3, "--wh 1000");
    assert!(site.submit(Answers::Receipts, 1, "--wh 30").contains("give --at"));
    site.await_close();
    site.submit(Answers::Receipts, 0, "--wh 40");
    assert_eq!(site.readings(), [1000, 40]);
}

#[test]
fn a_reading_that_can_get_no_answer_holds_up_no_later_one_for_good() {
    let site = Site::new(World::with_interval(2000));
    site.submit(Answers::Receipts, 0, "--wh 5");
    site.await_close();
    site.submit(Answers::Lost, 3, "--wh 1000");
    site.submit(Answers::Hint(Notice::Unknown), 2, "--wh 1000");
    site.await_close();
    site.submit(Answers::Receipts, 0, "--wh 40");
    assert_eq!(site.readings(), [5, 1000, 40]);
}

#[test]
#[should_panic(expected = "known issue: submit-drops-next-reading")]
fn a_script_that_neither_retries_nor_names_its_time_has_the_next_reading_sent() {
    let site = Site::new(World::with_interval(2000));
    site.submit(Answers::Lost, 3, "--wh 1000");
    *site.answers.lock().unwrap() = Answers::Receipts;
    let told = site.output(&format!("submit --gateway {} --no-direct --wh 30", site.gateway));
    let (code, readings) = (told.status.code(), site.readings());
    let is_explained = String::from_utf8_lossy(&told.stderr).contains("taken for its retry");
    assert!(
        matches!((code, &readings[..], is_explained), (Some(1), [1000], true) | (Some(0), [1000, 30], _)),
        "{told:?}"
    );
    assert!(readings == [1000, 30], "known issue: submit-drops-next-reading");
}

#[test]
fn a_command_after_one_that_was_killed_is_not_said_to_be_saved_unless_it_is_sent() {
    let site = Site::new(World::with_interval(2000));
    *site.answers.lock().unwrap() = Answers::Lost;
    let command = |wh: i64| format!("submit --gateway {} --no-direct --wh {wh}", site.gateway);
    let mut first = Guarded::start(&mut site.command(&command(1000)));
    while site.readings().is_empty() {
        assert_eq!(first.0.try_wait().unwrap(), None);
        std::thread::sleep(Duration::from_millis(20));
    }
    drop(first);
    site.await_close();
    *site.answers.lock().unwrap() = Answers::Receipts;
    let (code, readings) = (site.output(&command(30)).status.code(), site.readings());
    assert!(
        matches!((code, &readings[..]), (Some(1), [1000]) | (Some(0), [1000, 30])),
        "{code:?}, {readings:?}"
    );
}

#[test]
fn a_submit_that_is_killed_in_its_stay_has_told_its_outcome_and_awaits_no_retry() {
    let site = Site::new(slow_world());
    *site.answers.lock().unwrap() = Answers::UntilHandover;
    let options = format!("--gateway {} --no-direct --link-kbit-s 15 --link-meters 10", site.gateway);
    let mut submit =
        site.command(&format!("submit {options} --wh 100")).stdout(Stdio::piped()).spawn().unwrap();
    while matches!(*site.answers.lock().unwrap(), Answers::UntilHandover) {
        assert_eq!(submit.try_wait().unwrap(), None, "it has not stayed");
        std::thread::sleep(Duration::from_millis(20));
    }
    submit.kill().unwrap();
    assert!(String::from_utf8(submit.wait_with_output().unwrap().stdout).unwrap().contains("saved"));
    assert!(!site.path("meter/unanswered.json").exists());
}

#[test]
fn on_its_only_gateways_word_a_meter_changes_its_class_but_signs_no_reading_anew() {
    let site = Site::new(World::with_interval(2000));
    let last = site.last_closed();
    let reading = |age: u64, wh: i64| format!("--interval {} --wh {wh}", last - age);
    let first_report = || site.home().with(|meter| meter.report(last - 3)).unwrap().report;
    site.submit(Answers::Lost, 3, &reading(3, 5));
    let first = first_report();
    site.submit(Answers::Hint(Notice::WrongClass), 3, &reading(3, 5));
    site.submit(Answers::Receipts, 0, &reading(2, 40_000));
    assert_eq!(first_report(), first);

    site.submit(Answers::Hint(Notice::WrongClass), 3, &reading(1, 6));
    assert!(site.submit(Answers::Receipts, 1, &reading(0, 40_000)).contains("outside this meter's class"));
    assert_eq!(first_report(), first);
}

#[test]
fn it_takes_that_word_though_no_try_lasts_long_enough_to_be_given_up() {
    for is_running in [true, false] {
        let site = Site::new(World::with_interval(2000));
        *site.answers.lock().unwrap() = Answers::Hint(Notice::WrongClass);
        let start = |command: &str| {
            let line = format!("{command} --gateway {} --no-direct --timeout 3600", site.gateway);
            Guarded::start(site.command(&line).stdin(Stdio::piped()).stdout(Stdio::null()))
        };
        let mut programs = Vec::from_iter(is_running.then(|| start("run --csv --tolerance 1")));
        for run in &programs {
            writeln!(run.0.stdin.as_ref().unwrap(), "time,import_wh,export_wh").unwrap();
        }
        let has_followed = (0..30).any(|_| {
            site.await_close();
            let last = site.last_closed();
            match is_running {
                true => {
                    let (close_s, wh) = (site.world.trusted().schedule().close(last) / 1000, last * 7);
                    writeln!(programs[0].0.stdin.as_ref().unwrap(), "{close_s},{wh},0").unwrap();
                }
                false => programs.push(start(&format!("submit --wh 7 --interval {last}"))),
            }
            site.path("meter/class.json").exists()
        });

        assert!(has_followed, "{is_running}");
    }
}

#[test]
fn a_false_refusal_that_a_receipt_follows_changes_no_class() {
    for (world, age) in [(slow_world(), 0), (World::with_interval(2000), 100)] {
        let site = Site::new(world);
        *site.answers.lock().unwrap() = Answers::OneFalseRefusal;
        let interval = site.last_closed() - age;
        site.run(0, &format!("submit --gateway {} --no-direct --interval {interval} --wh 7", site.gateway));
        assert!(matches!(*site.answers.lock().unwrap(), Answers::Receipts));
        assert!(!site.path("meter/class.json").exists());
    }
}

#[test]
fn a_meter_that_cannot_reach_the_operators_takes_its_gateways_word_on_its_class() {
    let silent = [(); 7].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let site = Site::new(World::at(silent.each_ref().map(|it| it.local_addr().unwrap())));
    *site.answers.lock().unwrap() = Answers::Hint(Notice::WrongClass);
    let options = format!("--gateway {} --timeout 4 --interval {}", site.gateway, site.last_closed());
    site.run(3, &format!("submit {options} --wh 7"));
    assert!(site.path("meter/class.json").exists());
}

#[test]
fn if_that_word_was_false_the_operators_refusal_costs_no_reading() {
    let site = Site::new(World::with_interval(2000));
    let (home, last) = (site.home(), site.last_closed());
    home.follow_class(last - 1, false).unwrap();
    home.with(|meter| meter.post(now_ms(), last, 7)).unwrap();
    assert!(home.follow_class(last, true).unwrap(), "it is due again");
    assert_eq!(home.peek(|meter| meter.class_at(last)), Class::Household);
    assert!(!home.follow_class(last, true).unwrap(), "but only once");
}

#[test]
fn behind_a_head_end_a_meter_follows_its_new_class() {
    let site = Site::new(World::with_interval(2000));
    let last = site.last_closed();
    site.run(0, &format!("request --interval {} --wh 420 --out request", last - 1));
    let refusal = Response::Hint { notice: Notice::WrongClass, wait_ms: 0 };
    fs::write(site.path("response"), wire::encode_datagram(&refusal)).unwrap();
    for _ in 0..2 {
        site.run(3, &format!("response --interval {} response", last - 1));
    }
    let classes = site.home().peek(|meter| [last - 1, last].map(|it| meter.class_at(it)));
    assert_eq!(classes, [Class::Household, Class::Industrial]);
}

#[test]
fn a_change_of_class_that_a_wrong_clock_has_dated_holds_up_no_later_one() {
    let site = Site::new(World::with_interval(2000));
    let (home, last) = (site.home(), site.last_closed());
    home.follow_class(last + 1_000_000, false).unwrap();
    home.follow_class(last, false).unwrap();
    assert_eq!(site.home().peek(|meter| meter.class_at(last + 1)), Class::Industrial);
}

#[test]
fn a_reading_that_another_process_has_signed_keeps_its_class() {
    let site = Site::new(World::with_interval(2000));
    let (stale, last) = (site.home(), site.last_closed());
    site.submit(Answers::Receipts, 0, &format!("--wh 7 --interval {last}"));
    stale.follow_class(last - 1, false).unwrap();
    let classes = site.home().peek(|meter| [last, last + 1].map(|it| meter.class_at(it)));
    assert_eq!(classes, [Class::Household, Class::Industrial]);
}

/// Pins a limit: journal/bugs/bug-lower-class-silences-meter.md
#[test]
fn an_industrial_meter_is_refused_under_a_households_row_and_says_so_until_the_row_is_mended() {
    let site = Site::new(World::with_interval(2000));
    fs::remove_dir_all(site.path("meter")).unwrap();
    site.run(0, "init --meter 7 --district North --class industrial");
    let last = site.last_closed();
    let said = site.submit(Answers::Hint(Notice::WrongClass), 3, &format!("--wh 7 --interval {}", last - 1));
    assert!(said.contains("class"), "{said}");
    site.home().follow_class(last, true).unwrap();
    assert_eq!(site.home().peek(|meter| meter.class_at(last + 1)), Class::Industrial);
    site.submit(Answers::Receipts, 0, &format!("--wh 40000 --interval {last}"));
}

#[test]
fn readings_that_name_their_time_count_once_whether_or_not_they_are_repeated() {
    let site = Site::new(World::with_interval(2000));
    let first = format!("--wh 1000 --at {}", now_ms() / 1000);
    site.submit(Answers::Lost, 3, &first);
    site.submit(Answers::Receipts, 0, &format!("--wh 30 --at {}", now_ms() / 1000));
    site.submit(Answers::Receipts, 0, &first);
    let home = site.home();
    let all = (site.last_closed() - 1000..site.last_closed() + 4)
        .filter_map(|it| home.peek(|meter| meter.reading(it)));
    assert_eq!(Vec::from_iter(all), [1000, 30]);
}

#[test]
fn to_name_the_time_waives_no_check_of_the_clock() {
    let site = Site::new(World::with_interval(2000));
    let said = site.submit(Answers::ClockIsAhead, 3, &format!("--wh 700 --at {}", now_ms() / 1000));
    assert!(said.contains("have not confirmed"), "{said}");
}

#[test]
fn a_retry_that_leaves_out_the_interval_of_its_first_try_counts_once() {
    let site = Site::new(World::with_interval(2000));
    for wh in [50, 60] {
        site.submit(Answers::Lost, 3, &format!("--wh {wh} --interval {}", site.last_closed()));
    }
    site.submit(Answers::Receipts, 0, "--wh 60");
    assert_eq!(site.readings(), [50, 60]);
}

#[test]
fn a_later_reading_that_names_its_interval_leaves_a_retry_its_own() {
    let site = Site::new(World::with_interval(2000));
    site.submit(Answers::Lost, 3, "--wh 1000");
    let later = format!("--wh 30 --interval {}", site.last_closed());
    site.submit(Answers::Lost, 3, &later);
    site.submit(Answers::Receipts, 0, &later);
    site.submit(Answers::Receipts, 0, "--wh 1000");
    assert_eq!(site.readings(), [1000, 30]);
}

#[test]
fn only_a_try_that_has_been_noted_asks_for_a_retry() {
    let site = Site::new(World::with_interval(2000));
    let without_committee = |code| {
        fs::rename(site.path("committee.toml"), site.path("away")).unwrap();
        assert!(site.submit(Answers::Receipts, code, "--wh 700").contains("committee.toml"));
        fs::rename(site.path("away"), site.path("committee.toml")).unwrap();
    };
    without_committee(2);
    site.submit(Answers::Lost, 3, "--wh 700");
    without_committee(3);
    site.submit(Answers::Receipts, 0, "--wh 700");
    assert_eq!(site.readings(), [700]);
}

#[test]
fn an_interval_that_a_wrong_clock_has_chosen_is_never_advised_and_holds_up_one_command() {
    let site = Site::new(World::with_interval(2000));
    let said = site.submit(Answers::ClockIsAhead, 3, "--wh 700")
        + &site.submit(Answers::ClockIsAhead, 2, "--wh 700");
    assert!(said.split("--interval ").skip(1).all(|it| !it.starts_with(char::is_numeric)), "{said}");
    site.submit(Answers::Receipts, 0, "--wh 1");
}

#[test]
fn a_retry_after_the_clock_has_been_put_back_is_no_new_reading() {
    let site = Site::new(World::with_interval(2000));
    let (ahead, ahead_ms) = (site.last_closed() + 1800, now_ms() + 3_600_000);
    site.home().with(|meter| meter.post_by_clock(ahead_ms, 0, ahead, 700)).unwrap();
    let note = serde_json::json!({ "interval": ahead, "until": null });
    gridsum_meter::store::replace(&site.path("meter/unanswered.json"), &note).unwrap();
    site.submit(Answers::Lost, 2, "--wh 700");
    site.await_close();
    site.submit(Answers::Receipts, 0, "--wh 1");
    assert_eq!(site.readings(), [1]);
}

#[test]
fn a_counted_reading_is_never_said_not_to_count_whatever_is_damaged() {
    for (is_book_damaged, is_receipt_damaged, code) in [(true, false, 0), (false, true, 3), (true, true, 3)] {
        let site = Site::new(slow_world());
        site.submit(Answers::Receipts, 0, "--wh 100");
        let receipt = format!("meter/receipts/{}.json", site.last_closed());
        for name in [is_book_damaged.then_some("meter/book"), is_receipt_damaged.then_some(&receipt)] {
            name.inspect(|name| fs::write(site.path(name), "").unwrap());
        }
        site.submit(Answers::Receipts, code, "--wh 100");
        site.submit(Answers::Receipts, if is_book_damaged { 3 } else { 1 }, "--wh 101");
    }
}

#[test]
fn a_saved_receipt_outlasts_a_change_of_class_and_any_rejection() {
    let site = Site::new(World::new());
    site.submit(Answers::Receipts, 0, "--interval 5 --wh 500");
    let (saved, key) = (site.home().receipt(5).unwrap().unwrap(), site.path("meter/key.json"));
    fs::write(&key, fs::read_to_string(&key).unwrap().replace("household", "industrial")).unwrap();
    site.submit(Answers::Lost, 0, "--interval 5 --wh 500");
    site.home().keep(now_ms(), &site.world.rejection(&saved)).unwrap();
    assert_eq!(site.home().receipt(5).unwrap(), Some(saved));
}

#[test]
fn a_meter_behind_a_head_end_follows_the_handovers_that_it_is_left() {
    let mut world = World::new();
    for interval in [10, 30, 50] {
        world.hand_over(interval);
    }
    let site = Site::new(world);
    site.carry(0, 20);
    site.leave_handovers(&[1]);
    site.carry(0, 21);
    fs::write(site.path("handovers"), "junk").unwrap();
    site.carry(0, 22);
    site.carry(3, 62);
    site.leave_handovers(&[1, 2, 3]);
    site.carry(0, 62);
}

#[test]
fn so_does_one_whose_committee_has_yet_to_take_over() {
    let mut world = World::new();
    world.hand_over(10);
    let site = Site::new(world);
    fs::write(site.path("committee.toml"), site.world.committee_chain.newest().to_toml()).unwrap();
    site.carry(3, 21);
    site.leave_handovers(&[1 + Wanted::PREDECESSOR]);
    site.carry(0, 21);
    site.carry(0, 22);
}

#[test]
fn request_and_response_remove_old_receipts_and_readings() {
    let site = Site::new(World::new());
    let last = site.last_closed();
    let (old, recent) = (last - 900, last - 100);
    for interval in [old, recent] {
        site.home().with(|meter| meter.post(world::close(interval), interval, 420)).unwrap();
    }
    for interval in [old, recent, last - 1, last] {
        site.carry(0, interval);
    }
    let is_kept = |interval| {
        [site.home().peek(|it| it.reading(interval).is_some()), site.home().receipt_path(interval).exists()]
    };
    assert_eq!([old, recent].map(is_kept), [[false; 2], [true; 2]]);
}

#[test]
fn a_saved_reading_is_still_called_saved_after_two_handovers() {
    let mut world = World::new();
    for interval in [10, 30] {
        world.hand_over(interval);
    }
    let site = Site::new(world);
    site.carry(0, 5);
    site.leave_handovers(&[1, 2]);
    site.carry(0, 62);
    *site.answers.lock().unwrap() = Answers::Hint(Notice::Unknown);
    let again = site
        .output(&format!("submit --gateway {} --no-direct --timeout 4 --interval 5 --wh 420", site.gateway));
    assert!(again.status.success(), "{again:?}");
}

#[test]
fn and_one_that_had_no_answer_then_still_gets_it() {
    let mut world = World::new();
    for interval in [10, 30] {
        world.hand_over(interval);
    }
    let site = Site::new(world);
    site.run(0, "request --interval 5 --wh 420 --out request");
    site.leave_handovers(&[1, 2]);
    site.carry(0, 62);
    site.carry(0, 63);
    site.run(0, &format!("submit --gateway {} --no-direct --timeout 30 --interval 5 --wh 420", site.gateway));
}

#[test]
fn a_meter_that_is_refused_by_http_asks_for_its_committees_predecessor() {
    let mut world = World::new();
    world.hand_over(10);
    let (site, listener) = (Site::new(world), TcpListener::bind("127.0.0.1:0").unwrap());
    fs::write(site.path("committee.toml"), site.world.committee_chain.newest().to_toml()).unwrap();
    let (address, (tell, told)) = (listener.local_addr().unwrap(), std::sync::mpsc::channel());
    // It answers as a gateway does that refuses a report for its epoch.
    let refuse = async move |uri: Uri| {
        tell.send(format!("{} ", uri.path())).unwrap();
        let status =
            if uri.path() == "/v1/relay" { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::NOT_FOUND };
        let (title, detail) = (status.canonical_reason(), Notice::WrongEpoch.to_string());
        (
            status,
            serde_json::json!({ "title": title, "status": status.as_u16(), "detail": detail }).to_string(),
        )
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    listener.set_nonblocking(true).unwrap();
    runtime.spawn(async {
        axum::serve(
            tokio::net::TcpListener::from_std(listener).unwrap(),
            axum::Router::new().fallback(refuse),
        )
        .await
    });
    site.run(
        3,
        &format!("submit --gateway http://{address} --transport http --timeout 10 --interval 21 --wh 420"),
    );
    let asked = String::from_iter(told.try_iter());
    assert!(asked.contains("/v1/relay"), "{asked}");
    assert!(asked.contains(&format!("/v1/epochs/{} ", 1 + Wanted::PREDECESSOR)), "{asked}");
}

/// A household moves out after the first of three weeks. The office has yet to sign for the last.
#[test]
fn a_home_erases_its_statements_but_for_those_that_must_still_be_sent() {
    use gridsum_meter::{Identity, Record, Storage};
    use town::{FIRST, WEEK, day_and_night};
    let site = Site::new(World::new());
    let mut lived = town::Home::after(&site.world, 3 * WEEK + 2, town::plain);
    fs::remove_dir_all(site.path("meter")).unwrap();
    let (secret, district) = (lived.config.secret.clone(), "North".into());
    Identity { meter: 7, district, class: Class::Household, secret }.establish(&site.path("meter")).unwrap();
    fs::create_dir(site.path("meter/statements")).unwrap();
    for week in 0..3 {
        let signed = site.world.sign(&day_and_night(FIRST + week * WEEK, 7), 7);
        let name = format!("meter/statements/{}.calendar", signed.calendar.digest());
        fs::write(site.path(&name), wire::encode_versioned(&signed)).unwrap();
        lived.ask(&site.world, &signed.calendar, &[]).unwrap();
        let mut office = town::Office::new(signed, &[]);
        if week < 2 {
            assert_eq!(lived.run_session(0, |request| office.answer(request)), None);
        }
    }
    for record in [Record::Statements, Record::StatementsCopy] {
        let bytes = lived.flash.get(record).unwrap();
        site.home().with(|meter| Ok(meter.storage().write(record, &bytes)?)).unwrap();
    }
    let left = || {
        site.home().copy_statements().unwrap();
        site.run(0, "statement --all --json").lines().count()
    };
    assert_eq!(left(), 3);
    site.run(0, "erase-statements --before 1970-01-09");
    assert_eq!(left(), 2);
    assert!(site.run(1, "erase-statements").contains("yet to sign"));
    assert_eq!(left(), 1);
}

impl Site {
    /// Starts a command whose reading the operators do not date, and waits until that is in the outbox.
    fn start_undated(&self, command: &str, input: &str, wh: i64) -> std::process::Child {
        *self.answers.lock().unwrap() = Answers::Silence;
        let line = format!("{command} --gateway {} --no-direct --timeout 600", self.gateway);
        let mut command = self.command(&line);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        while !self.readings().contains(&wh) {
            assert_eq!(child.try_wait().unwrap(), None);
            std::thread::sleep(Duration::from_millis(20));
        }
        child
    }

    /// Two rows at the ends of an interval, between which so much is used.
    fn rows(&self, interval: Interval, wh: i64) -> String {
        let schedule = *self.world.trusted().schedule();
        let [start, close] = [schedule.start(interval), schedule.close(interval)].map(|it| it / 1000);
        format!("time,import_wh,export_wh\n{start},1001,0\n{close},{},0\n", 1001 + wh)
    }
}

#[test]
fn a_command_whose_reading_another_has_replaced_does_not_say_that_it_is_saved() {
    for is_running in [false, true] {
        let site = Site::new(World::with_interval(2000));
        let interval = site.last_closed();
        let close_s = site.world.trusted().schedule().close(interval) / 1000;
        let first = match is_running {
            true => site.start_undated("run --csv", &site.rows(interval, 23), 23),
            false => site.start_undated(&format!("submit --wh 23 --at {}", close_s - 4), "", 23),
        };
        site.home().with(|meter| meter.post(now_ms(), interval, 7)).unwrap();
        *site.answers.lock().unwrap() = Answers::Receipts;
        let told = first.wait_with_output().unwrap();
        assert!(
            told.status.code() == Some(1) && !String::from_utf8_lossy(&told.stdout).contains("saved"),
            "{told:?}"
        );
        assert_eq!(site.readings(), [7]);
    }
}

#[test]
fn a_run_whose_reading_another_command_has_delivered_tells_what_the_receipt_says() {
    for (wh, code) in [(23, 0), (7, 1)] {
        let site = Site::new(World::with_interval(2000));
        let interval = site.last_closed();
        let mut run =
            site.command(&format!("run --csv --gateway {} --no-direct --timeout 600", site.gateway));
        *site.answers.lock().unwrap() = Answers::Silence;
        let mut run = run.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        run.stdin.as_ref().unwrap().write_all(site.rows(interval, 23).as_bytes()).unwrap();
        while site.readings().is_empty() {
            assert_eq!(run.try_wait().unwrap(), None);
            std::thread::sleep(Duration::from_millis(20));
        }
        let home = site.home();
        home.with(|meter| meter.post(now_ms(), interval, wh)).unwrap();
        let parcel = home.with(|meter| meter.report(interval)).unwrap().parcel();
        let Response::Receipt(receipt) = site.world.answer(11, &Request::Parcel(parcel)) else { panic!() };
        home.keep(now_ms(), &receipt).unwrap();
        // With this the run reads the outbox again.
        writeln!(run.stdin.as_ref().unwrap(), "outage").unwrap();
        let told = run.wait_with_output().unwrap();
        assert_eq!(told.status.code(), Some(code), "{told:?}");
        assert_eq!(String::from_utf8_lossy(&told.stdout).contains(": saved"), code == 0, "{told:?}");
    }
}

#[test]
fn a_recording_whose_reading_the_meter_refuses_is_no_success() {
    let site = Site::new(World::with_interval(2000));
    let interval = site.last_closed() - 5;
    site.submit(Answers::Receipts, 0, &format!("--wh 7 --interval {interval}"));
    fs::write(site.path("rows"), site.rows(interval, 23)).unwrap();
    let mut run = site.command(&format!("run --csv --gateway {} --no-direct", site.gateway));
    let said = expect(1, run.stdin(fs::File::open(site.path("rows")).unwrap()));
    assert!(said.contains("already signed a different reading"), "{said}");
}

#[test]
fn one_whose_first_intervals_are_forgotten_is_a_success_if_a_later_reading_is_saved() {
    for (given_up, code) in [(0, 0), (1, 3)] {
        let site = Site::new(World::with_interval(2000));
        let (first, home) = (site.last_closed() - 5, site.home());
        let config = gridsum_meter::Identity::load(&site.path("meter")).unwrap();
        let config = gridsum_meter::Config::new(config.meter, config.class, config.secret);
        home.with(|meter| gridsum_meter::Meter::format(meter.storage(), &config, Some(first + given_up)))
            .unwrap();
        let last_s = site.world.trusted().schedule().close(first + 1) / 1000;
        fs::write(site.path("rows"), format!("{}{last_s},1031,0\n", site.rows(first, 23))).unwrap();
        let mut run = site.command(&format!("run --csv --gateway {} --no-direct", site.gateway));
        expect(code, run.stdin(fs::File::open(site.path("rows")).unwrap()));
    }
}

/// The committee in the meter's file is only announced.
fn site_with_early_file(mut world: World) -> Site {
    world.announce(10);
    let site = Site::new(world);
    fs::write(site.path("committee.toml"), site.world.committee_chain.last_fixed().to_toml()).unwrap();
    site
}

#[test]
fn a_file_that_the_operators_have_not_adopted_is_refused_at_the_start_before_any_reading_is_lost() {
    let sockets = [(); 7].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let site = site_with_early_file(World::at(sockets.each_ref().map(|it| it.local_addr().unwrap())));
    for (socket, operator) in sockets.into_iter().zip(1..) {
        let world = site.world.clone();
        std::thread::spawn(move || {
            let mut buffer = [0; 2048];
            while let Ok((length, from)) = socket.recv_from(&mut buffer) {
                let (caller, request) = coap::read_request(&buffer[..length]).unwrap();
                world.respond(&caller, &world.answer(operator, &request)).map(|it| socket.send_to(&it, from));
            }
        });
    }
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("run --tcp {}", silent.local_addr().unwrap());
    let mut run = Guarded::start(site.command(&line).stderr(fs::File::create(site.path("log")).unwrap()));
    let ended = (0..3000).find_map(|_| {
        std::thread::sleep(Duration::from_millis(20));
        run.0.try_wait().unwrap()
    });
    assert!(ended.is_some_and(|it| !it.success()), "{ended:?}");
    assert!(fs::read_to_string(site.path("log")).unwrap().contains("have not adopted"));
}

#[test]
fn behind_a_gateway_it_is_refused_at_the_first_reading_which_an_earlier_file_then_saves() {
    let site = site_with_early_file(World::new());
    assert!(site.submit(Answers::Receipts, 3, "--interval 11 --wh 420").contains("have not adopted"));
    fs::write(site.path("committee.toml"), site.world.trusted().to_toml()).unwrap();
    site.submit(Answers::Receipts, 0, "--interval 11 --wh 420");
}
