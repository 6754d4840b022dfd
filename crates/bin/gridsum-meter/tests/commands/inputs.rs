//! What `run` makes of inputs that are odd, or hold nothing. No operator is up, so readings stay in the outbox.

use gridsum_client::now_ms;
use gridsum_fixtures::played::nowhere;
use gridsum_fixtures::process::Guarded;
use gridsum_meter::home::Home;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::row::utc;
use gridsum_protocol::schedule::Schedule;
use std::io::Write;
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::time::Duration;
use tempfile::TempDir;

struct Meter {
    folder: TempDir,
    rehearsal: Rehearsal,
    /// When interval 0 began, in Unix seconds.
    start_s: u64,
}

impl Meter {
    fn new() -> Self {
        let (mut rehearsal, start_s) = (nowhere(), now_ms() / 1000 - 7200);
        rehearsal.terms.schedule = Schedule::new((start_s + 900) * 1000, 900_000, 60_000);
        Self { folder: crate::folder(&rehearsal.sign().unwrap(), 1), rehearsal, start_s }
    }

    fn command(&self, arguments: &str) -> Command {
        crate::meter(&self.folder, arguments)
    }

    /// Returns whether it succeeded, and its log. The input is the file `input`, and standard input too.
    fn run(&self, options: &str, input: impl AsRef<[u8]>) -> (bool, String) {
        let path = self.folder.path().join("input");
        std::fs::write(&path, input).unwrap();
        let mut command = self.command(&format!("run --timeout 1 {options}"));
        let output = command.stdin(std::fs::File::open(path).unwrap()).output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    }

    fn first_reading(&self) -> Option<i64> {
        let committee = self.rehearsal.sign().unwrap().into();
        Home::open(&self.folder.path().join("meter"), committee, |_| {})
            .unwrap()
            .peek(|meter| meter.reading(0))
    }

    /// Telegrams 30 s apart, from a minute before interval 0. The register rises by 1 Wh with each.
    fn recording(&self, count: u64, time: impl Fn(u64) -> String) -> String {
        let telegram = |step| {
            let time = time(self.start_s - 60 + 30 * step);
            format!("/ABC5 test\r\n\r\n0-0:1.0.0({time})\r\n1-0:1.8.0({}*Wh)\r\n!\r\n", 5001 + step)
        };
        (0..count).map(telegram).collect()
    }
}

fn winter(second: u64) -> String {
    utc((second + 3600) * 1000).strftime("%y%m%d%H%M%SW").to_string()
}

#[test]
fn a_recording_that_gives_no_reading_fails_and_says_why() {
    type Clock = fn(u64) -> String;
    let cases: [(u64, Clock, &str); 6] = [
        (40, |_| "000101010000W".into(), "clock stands still"),
        (40, |second| winter(second - 800_000_000), "the committee's intervals start at"),
        (40, |second| winter(second).replace('W', ""), "with S or W"),
        (40, |second| winter(second + 86_400), "dated in the future"),
        (20, winter, "cover no whole interval"),
        (40, |second| winter(second + 300), "within --tolerance of both its ends"),
    ];
    for (count, time, why) in cases {
        let meter = Meter::new();
        let (has_succeeded, log) = meter.run("--file input", meter.recording(count, time));
        let error = log.lines().last().unwrap();
        assert!(!has_succeeded && error.contains("gave no reading") && error.contains(why), "{why}: {log}");
    }
}

#[test]
fn rows_may_come_one_in_each_run_but_not_from_another_age() {
    let meter = Meter::new();
    let run = |second, wh| meter.run("--csv", format!("time,import_wh,export_wh\n{second},{wh}.0,0.0"));
    assert!(run(meter.start_s, 1001).0);
    run(meter.start_s + 900, 1252);
    assert_eq!(meter.first_reading(), Some(251));
    let (has_succeeded, log) = run(46_063, 1300);
    assert!(!has_succeeded && log.contains("its times end at 1970"), "{log}");
}

#[test]
fn a_transformers_ratio_multiplies_the_readings() {
    // At 200/5, this register moves in steps of 40 Wh, which would not hide a neighbour's last digit.
    for (options, expected) in [("", Some(30)), ("--ratio 50/5", Some(300)), ("--ratio 200/5", None)] {
        let meter = Meter::new();
        let (_, log) = meter.run(&format!("--file input {options}"), meter.recording(40, winter));
        assert_eq!(meter.first_reading(), expected, "{log}");
        assert_eq!(log.contains("steps of 10 Wh"), expected.is_none(), "{log}");
    }
    for ratio in ["0", "5/200", "75/10", "5/0"] {
        assert!(Meter::new().run(&format!("--csv --ratio {ratio}"), "").1.contains("a whole ratio"));
    }
}

#[test]
fn another_ratio_counts_as_another_meter() {
    let meter = Meter::new();
    meter.run("--csv", format!("time,import_wh,export_wh\n{},1001,0", meter.start_s));
    let (_, log) =
        meter.run("--csv --ratio 3", format!("time,import_wh,export_wh\n{},1002,0", meter.start_s + 900));
    assert!(meter.first_reading().is_none() && log.contains("the meter was replaced"), "{log}");
}

#[test]
fn parity_bits_are_dropped_on_every_way_in() {
    let meter = Meter::new();
    let with_parity = |byte: u8| byte | (byte.count_ones() as u8 % 2) << 7;
    meter.run(
        "--file input --framing 7e1",
        Vec::from_iter(meter.recording(40, winter).bytes().map(with_parity)),
    );
    assert_eq!(meter.first_reading(), Some(30));
    assert!(meter.run("--file input --baud 9600", "").1.contains("cannot be used with"));
}

#[test]
fn a_live_input_that_holds_no_telegram_is_named_long_before_it_has_filled_a_buffer() {
    let (meter, bridge) = (Meter::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut command = meter.command(&format!("run --tcp {}", bridge.local_addr().unwrap()));
    let (_run, mut log) = Guarded::logging(&mut command);
    let mut socket = bridge.accept().unwrap().0;
    std::thread::spawn(move || {
        for _ in 0..120 {
            let _ = socket.write_all(br#"{"energy":1.5}"#);
            std::thread::sleep(Duration::from_secs(1));
        }
    });

    let warning = log.find(|line| line.contains("telegram")).unwrap();
    assert!(warning.contains("data comes, but holds no telegram: this is JSON"), "{warning}");
}

/// While `book` is a folder, it can be neither read nor replaced.
#[test]
fn a_write_that_fails_does_not_end_a_live_run() {
    let meter = Meter::new();
    let mut run = meter.command("run --csv --timeout 1");
    let (mut run, mut log) = Guarded::logging(run.stdin(Stdio::piped()).stdout(Stdio::null()));
    let mut input = run.0.stdin.take().unwrap();
    writeln!(input, "time,import_wh,export_wh").unwrap();
    // A bad row is logged once the row before it has been dealt with.
    let mut give = |after_s: u64, wh: u64| {
        writeln!(input, "{},{wh},0\nbad", meter.start_s + after_s).unwrap();
        assert!(log.any(|line| line.contains("the row has 1 values")), "it has ended");
    };
    let [book, aside] = ["meter/book", "aside"].map(|name| meter.folder.path().join(name));
    give(0, 1001);
    std::fs::rename(&book, &aside).and_then(|()| std::fs::create_dir(&book)).unwrap();
    give(900, 1420);
    std::fs::remove_dir(&book).and_then(|()| std::fs::rename(&aside, &book)).unwrap();
    give(901, 1422);
    drop(run);
    let home = Home::open(&meter.folder.path().join("meter"), meter.rehearsal.sign().unwrap().into(), |_| {});
    assert_eq!(home.unwrap().peek(|it| it.reading(0)), Some(421));
}

#[test]
fn the_reason_for_refusing_a_header_is_given_once() {
    let (succeeded, log) = Meter::new().run("--csv", "time,Import T1 kWh\n");
    assert_eq!((succeeded, log.matches("`import_wh` is missing").count()), (false, 1), "{log}");
}

/// The intervals are far shorter than the timeout, so no try is given up.
#[test]
fn a_meter_that_gets_no_answers_says_so_though_each_try_is_replaced() {
    let mut meter = Meter::new();
    meter.rehearsal.terms.schedule = Schedule::new(meter.start_s * 1000, 2_000, 2_000);
    std::fs::write(meter.folder.path().join("committee.toml"), meter.rehearsal.sign().unwrap().to_toml())
        .unwrap();
    let mut run = meter.command("run --csv --timeout 3600");
    let (mut run, mut log) = Guarded::logging(run.stdin(Stdio::piped()).stdout(Stdio::null()));
    let mut input = run.0.stdin.take().unwrap();
    writeln!(input, "time,import_wh,export_wh").unwrap();
    (0..60)
        .map(|step| now_ms() / 1000 + step)
        .for_each(|it| writeln!(input, "{it},{},0", it % 100_000).unwrap());
    let (stop, stopped) = std::sync::mpsc::channel::<()>();
    let ender = std::thread::spawn(move || {
        let _ = stopped.recv_timeout(Duration::from_secs(90));
        drop(run);
    });
    let has_said = log.any(|line| line.contains("no receipt has come yet"));
    drop(stop);
    ender.join().unwrap();
    assert!(has_said);
}
