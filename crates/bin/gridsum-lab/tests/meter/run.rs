//! `gridsum-meter run`: registers from each kind of source end up in a published total.

use crate::support::{Running, gridsum, sleep_until};
use crate::{Daemon, Home, OTHERS_WH, committee, total};
use gridsum_client::now_ms;
use gridsum_fixtures::process::expect;
use gridsum_lab::keys::Keys;
use gridsum_lab::scenario::Script;
use gridsum_lab::testbed::Port;
use gridsum_protocol::{Hash, Threshold};
use rustix::pty::{self, OpenptFlags};
use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::ops::RangeInclusive;
use std::process::Command;
use std::thread::{scope, sleep};
use std::time::Duration;

/// Each home takes 7 Wh a second and gives back 2, for the 60 seconds of interval 0.
const HOME_WH: i64 = 5 * 60;
/// The telegrams of interval 0 are played once it has closed, so they reach the port a minute late.
const LIVE: &str = "--tolerance 600";

#[test]
#[ignore = "needs Mosquitto"]
fn telegrams_and_csv_end_up_in_the_total() {
    let running = committee();
    let close = running.testbed.committee().schedule().close(0);
    let last = close.div_ceil(1000);
    let span = Span { first: last - 60, last };
    sleep_until(close);
    scope(|scope| {
        scope.spawn(|| through_a_terminal_with_a_restart(&running, span));
        scope.spawn(|| through_a_socket_that_drops(&running, span));
        scope.spawn(|| through_a_broker_that_restarts(&running, span));
        scope.spawn(|| from_a_file(&running, span));
        scope.spawn(|| from_csv(&running, span));
    });
    assert_eq!(total(&running), (OTHERS_WH + 5 * HOME_WH, 55));
}

/// An old meter sends neither a time nor a checksum. No operator is up, so its readings stay in the outbox.
#[test]
fn an_old_meter_goes_by_the_hosts_clock() {
    let folder = tempfile::tempdir().unwrap();
    let keys = Keys { seed: 0, threshold: Threshold::new(4).unwrap() };
    let script = Script::new(1.0, 0.5, 1, Vec::new()).unwrap();
    let nowhere = |_, _| gridsum_ceremony::Endpoints::new("127.0.0.1:2".into(), "http://127.0.0.1:1".into());
    let committee = script.committee(keys, now_ms(), Hash::default(), 1, nowhere).unwrap();
    let home = Home { folder: folder.path().join("meter"), committee: folder.path().join("committee.toml") };
    fs::write(&home.committee, committee.to_toml()).unwrap();
    expect(0, gridsum("meter init --meter 1 --district North --dir").arg(&home.folder));

    let (port, device) = terminal();
    let mut meter =
        Daemon::start(home.meter(&format!("run --serial {device} --baud 9600 --framing 7e1 --timeout 1")));
    scope(|scope| {
        let listener = scope.spawn(|| meter.wait_for("stays in the outbox"));
        // Import and export rise together, so whichever telegrams are chosen, the net is nothing.
        for wh in (0..).take_while(|_| !listener.is_finished()) {
            let text = format!("/ABC5 old\r\n\r\n1-0:1.8.1({}*Wh)\r\n1-0:2.8.1({wh}*Wh)\r\n!\r\n", wh + 500);
            let with_parity: Vec<_> =
                text.bytes().map(|byte| byte | (byte.count_ones() as u8 % 2) << 7).collect();
            (&port).write_all(&with_parity).unwrap();
            sleep(Duration::from_millis(50));
        }
    });
    let kept = gridsum_meter::home::Home::open(&home.folder, committee.into(), |_| {}).unwrap();
    assert_eq!(kept.peek(|meter| meter.reading(meter.agenda(now_ms()).last()?.0)), Some(0));
}

/// A pseudo-terminal: the end that a meter writes to, and the name of the other.
fn terminal() -> (File, String) {
    let port = pty::openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
    pty::unlockpt(&port).unwrap();
    let device = pty::ptsname(&port, Vec::new()).unwrap().into_string().unwrap();
    (port.into(), device)
}

/// The Unix seconds whose telegrams stand for the start and the end of interval 0.
#[derive(Clone, Copy)]
struct Span {
    first: u64,
    last: u64,
}

fn through_a_terminal_with_a_restart(running: &Running, span: Span) {
    let ((port, device), home) = (terminal(), Home::new(running, 51));
    let play = |text: &str| (&port).write_all(text.as_bytes()).unwrap();
    let boot = || {
        // What is sent before the port is open is lost, so send damaged telegrams until one is noticed.
        let mut meter = Daemon::start(home.meter(&format!("run --serial {device} {LIVE}")));
        scope(|scope| {
            let listener = scope.spawn(|| meter.wait_for("checksum is wrong"));
            while !listener.is_finished() {
                play(&telegram(span.first, "AA").replace("1.8.1(0", "1.8.1(9"));
                sleep(Duration::from_millis(100));
            }
        });
        meter
    };
    let mut meter = boot();
    play(&telegrams(span.first - 3..=span.first + 10, "AA"));
    play("/ABC5 the power goes\r\n/ABC5");
    meter.wait_for("cut short");
    drop(meter);

    let mut meter = boot();
    assert!(expect(3, &mut home.meter("run --csv")).contains("another `gridsum-meter run`"));
    play(&telegrams(span.last - 10..=span.last, "AA"));
    meter.wait_for("interval 0: saved");
    assert!(home.folder.join("receipts/0.json").exists());
}

fn through_a_socket_that_drops(running: &Running, span: Span) {
    let bridge = TcpListener::bind("127.0.0.1:0").unwrap();
    let arguments = format!("run --tcp {} {LIVE}", bridge.local_addr().unwrap());
    let mut meter = Daemon::start(Home::new(running, 52).meter(&arguments));
    for seconds in [span.first..=span.first + 20, span.last - 5..=span.last] {
        let text = telegrams(seconds, "AA") + "/ABC5 half of one";
        bridge.accept().unwrap().0.write_all(text.as_bytes()).unwrap();
    }
    meter.wait_for("interval 0: saved");
}

/// The broker is a real mosquitto, which `scripts/test --all` installs.
fn through_a_broker_that_restarts(running: &Running, span: Span) {
    let (home, reserved) = (Home::new(running, 57), Port::reserve().unwrap());
    let port = reserved.address().port();
    let tool = |line: &str| {
        let (mut command, path) = (Command::new("env"), std::env::var("PATH").unwrap() + ":/usr/sbin");
        command.args(line.split(' ')).env("PATH", path).current_dir(&home.folder);
        command
    };
    let settings = format!("listener {port} 127.0.0.1\npassword_file users\nuser root\nlog_type all\n");
    fs::write(home.folder.join("broker.conf"), settings).unwrap();
    fs::write(home.folder.join("password"), "secret\n").unwrap();
    expect(0, &mut tool("mosquitto_passwd -c -b users home secret"));
    let start_broker = || {
        let mut broker = Daemon::start(tool("mosquitto -c broker.conf"));
        broker.wait_for("running");
        broker
    };
    let publish = |flags: &str, message: &str| {
        expect(
            0,
            tool(&format!("mosquitto_pub -h 127.0.0.1 -p {port} -u home -P secret -q 1 {flags} -m"))
                .arg(message),
        );
    };
    let start_meter = |user| {
        let source = format!("--mqtt 127.0.0.1:{port} --mqtt-topic p1/raw --mqtt-user {user}");
        let mut command = home.meter(&format!("run {source} --mqtt-password-file password {LIVE}"));
        command.current_dir(&home.folder);
        Daemon::start(command)
    };

    let mut broker = start_broker();
    start_meter("stranger").wait_for("NotAuthorized");
    // Were this taken, it would stand for the start of the interval, and the total would be wrong.
    publish("-t p1/raw -r", &telegram(span.first, "AA"));
    let mut meter = start_meter("home");
    broker.wait_for("Sending SUBACK");
    publish("-t p1/raw", telegram(span.first + 1, "AA").trim_end());
    // Two telegrams that are a round minute apart may not show that the registers count finely.
    publish("-t p1/raw", &telegram(span.first + 2, "AA"));
    publish("-t p1/raw", "/ABC5 half\r\n/ABC5 of one\r\n");
    meter.wait_for("cut short");
    drop(broker);

    let mut broker = start_broker();
    broker.wait_for("Sending SUBACK");
    let last = telegram(span.last + 1, "AA");
    [&last[..50], &last[50..]].into_iter().for_each(|piece| publish("-t p1/raw", piece));
    meter.wait_for("interval 0: saved");
}

fn from_a_file(running: &Running, span: Span) {
    let replay = |code, meter, text: String| {
        let home = Home::new(running, meter);
        fs::write(home.folder.join("recording"), text).unwrap();
        expect(code, home.meter("run --file recording").current_dir(&home.folder))
    };
    let whole = telegrams(span.first..=span.last, "AA");
    assert!(replay(0, 53, whole.clone()).contains("interval 0: saved"));
    assert!(replay(0, 53, whole).contains("interval 0: saved"), "the same recording gives the same reading");

    let swapped = telegram(span.first, "AA") + &telegram(span.last, "BB");
    assert!(replay(3, 55, swapped).contains("the meter was replaced"));
    assert!(replay(3, 56, telegrams(span.first + 40..=span.last, "AA")).contains("gave no reading"));
}

fn from_csv(running: &Running, span: Span) {
    let mut meter = Daemon::start(Home::new(running, 54).meter("run --csv"));
    let rows = format!("time,import_wh,export_wh\n{},1000,50\noops\n{},1420,170\n", span.first, span.last);
    meter.child.0.stdin.take().unwrap().write_all(rows.as_bytes()).unwrap();
    meter.wait_for("line 3");
    meter.wait_for("interval 0: saved");
    assert!(meter.child.0.wait().unwrap().success());
}

fn telegrams(seconds: RangeInclusive<u64>, serial: &str) -> String {
    seconds.map(|second| telegram(second, serial)).collect()
}

/// What a Dutch meter says at this Unix second, on summer time.
fn telegram(second: u64, serial: &str) -> String {
    let time = gridsum_protocol::row::utc((second + 7200) * 1000).strftime("%y%m%d%H%M%S");
    let kwh =
        |wh_a_second| format!("{:012}.{:03}*kWh", second * wh_a_second / 1000, second * wh_a_second % 1000);
    let body = format!(
        "/ABC5 test\r\n\r\n1-3:0.2.8(50)\r\n0-0:1.0.0({time}S)\r\n0-0:96.1.1({serial})\r\n\
         1-0:1.8.1({})\r\n1-0:1.8.2({})\r\n1-0:2.8.1({})\r\n1-0:2.8.2({})\r\n!",
        kwh(4),
        kwh(3),
        kwh(2),
        kwh(0)
    );
    format!("{body}{:04X}\r\n", crc::Crc::<u16>::new(&crc::CRC_16_ARC).checksum(body.as_bytes()))
}
