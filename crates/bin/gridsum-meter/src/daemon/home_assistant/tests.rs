//! The rules are played in virtual time against a made-up home, and the client against a stand-in for the API.

use super::api::{ApiError, SensorValues};
use super::freshness::SensorFault;
use super::*;
use gridsum_meter::Sample;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use tokio_tungstenite::tungstenite::protocol::{Message, Role, WebSocket};

const TOLERANCE_MS: u64 = 30_000;
const INTERVAL_MS: u64 = 900_000;
const HOUR_S: u64 = 3600;

fn sensors() -> HomeAssistant {
    HomeAssistant {
        url: String::new(),
        token_file: PathBuf::new(),
        import_energy: vec!["sensor.day".into(), "sensor.night".into()],
        export_energy: vec!["sensor.export".into()],
        power: "sensor.power".into(),
        export_power: None,
        alive: None,
        outage: None,
    }
}

/// What a true meter shows in each second of an hour. Its power wavers by a watt, and its night tariff stands still.
fn home(power_w: impl Fn(u64) -> f64) -> Vec<SensorValues> {
    let (mut import_wh, mut export_wh) = (1_000_000.0, 50_000.0);
    let second = |second: u64| {
        let power_w = power_w(second) + (second % 7) as f64 / 7.0;
        import_wh += power_w.max(0.0) / 3600.0;
        export_wh -= power_w.min(0.0) / 3600.0;
        SensorValues {
            import_wh: vec![import_wh as u64, 7000],
            export_wh: vec![export_wh as u64],
            power_w,
            alive: vec![second.to_string()],
        }
    };
    (0..HOUR_S).map(second).collect()
}

fn at(now_ms: u64) -> ClockReading {
    ClockReading { now_ms, uptime_ms: now_ms, ..ClockReading::default() }
}

/// The seconds for which there was a sample, and each different fault that was told.
fn play(shown: impl Fn(usize) -> SensorValues) -> (Vec<usize>, Vec<SensorFault>) {
    let sensors = sensors();
    let mut freshness = Freshness::new(&sensors, INTERVAL_MS, TOLERANCE_MS);
    let (mut used, mut faults) = (vec![], vec![]);
    for second in 0..HOUR_S {
        match freshness.check(shown(second as usize), second * 1000, at(second * 1000 + 10)) {
            Ok(events) => used.extend(events.iter().filter_map(|event| match event {
                SourceEvent::Sample(sample, _) => Some(sample.at_ms as usize / 1000),
                _ => None,
            })),
            Err(fault) if !faults.contains(&fault) => faults.push(fault),
            Err(_) => {}
        }
    }
    (used, faults)
}

#[test]
fn samples_keep_the_pace_of_the_polls_however_often_the_sensors_change() {
    let truth = home(|second| if second / 91 % 2 == 0 { 2345.0 } else { -3210.0 });
    for update_s in [1, 10, 30, 31, 59] {
        let (used, faults) = play(|second| truth[second - second % update_s].clone());
        let steady = Vec::from_iter(used[0]..=used[used.len() - 1]);
        assert!(used == steady && used.len() > 3500 && faults.is_empty(), "{update_s} s: {faults:?}");
    }
}

#[test]
fn a_device_that_hangs_gives_no_sample_beyond_the_tolerance_until_it_is_back() {
    let (truth, hung) = (home(|_| 1234.0), 1000..2000);
    let (used, faults) = play(|second| truth[if hung.contains(&second) { 999 } else { second }].clone());
    assert_eq!(used, Vec::from_iter((1..=1029).chain(2001..3600)));
    assert_eq!(faults, [SensorFault::Stale(60)]);
}

/// It would otherwise give readings only under a load.
#[test]
fn a_sensor_for_signs_of_life_that_stands_still_gives_no_sample_whatever_the_others_do() {
    let truth = home(|_| 1234.0);
    let shown = |second: usize| SensorValues { alive: vec!["on".into()], ..truth[second].clone() };
    assert_eq!(play(shown), (vec![], vec![SensorFault::Stale(60)]));
}

#[test]
fn a_coarse_sensor_gives_no_sample_once_it_has_risen() {
    let truth = home(|_| 9000.0);
    let (used, faults) = play(|second| SensorValues {
        import_wh: truth[second].import_wh.iter().map(|wh| wh - wh % 100).collect(),
        ..truth[second].clone()
    });
    assert!(used.iter().all(|&second| truth[second].import_wh[0] < 1_000_100), "{used:?}");
    assert_eq!(faults, [SensorFault::Coarse("sensor.day".into())]);
}

/// A vendor's cloud does this, and its values are old when they come.
#[test]
fn sensors_that_update_every_five_minutes_give_no_sample() {
    let truth = home(|_| 1234.0);
    let (used, faults) = play(|second| truth[second - second % 300].clone());
    assert_eq!((used, faults), (vec![], vec![SensorFault::Stale(60)]));
}

#[test]
fn an_answer_that_was_held_up_is_no_sample() {
    let (sensors, truth) = (sensors(), home(|_| 12_345.0));
    let mut freshness = Freshness::new(&sensors, INTERVAL_MS, TOLERANCE_MS);
    let mut is_used = |second: usize, asked_ms, answered_ms| {
        freshness.check(truth[second].clone(), asked_ms, at(answered_ms)).map(|events| !events.is_empty())
    };
    assert_eq!(is_used(0, 0, 10), Ok(false));
    assert_eq!(is_used(1, 1000, 1010), Ok(true));
    assert_ne!(is_used(2, 2000, 40_000), Ok(true));
    assert_eq!(is_used(41, 41_000, 80_000), Err(SensorFault::Slow));
}

/// Serves sensors as Home Assistant does. `sensor.rising` gains 7 Wh with each request. The meters `dsmr`, `p1` and `bare`
/// are in homes that use nothing.
fn stand_in() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (socket, requests) in listener.incoming().map(Result::unwrap).zip(0..) {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            if head[0].starts_with("GET /api/websocket ") {
                std::thread::spawn(|| serve_websocket(socket));
                continue;
            }
            let (rising, endless) = ((7 * requests).to_string(), "1".repeat(100_000));
            let sensor = match head[0].split(' ').nth(1).unwrap() {
                "/api/states/sensor.day" => Some(("1234.567", "kWh")),
                "/api/states/sensor.night" => Some(("8.2", "MWh")),
                "/api/states/sensor.export" => Some(("40", "Wh")),
                "/api/states/sensor.power" => Some(("0.25", "kW")),
                "/api/states/sensor.export_power" => Some(("1000", "W")),
                "/api/states/sensor.rising" => Some((&*rising, "Wh")),
                "/api/states/binary_sensor.calm" => Some(("off", "")),
                "/api/states/binary_sensor.dark" => Some(("on", "")),
                "/api/states/sensor.gone" | "/api/states/sensor.unplugged_energy" => {
                    Some(("unavailable", "kWh"))
                }
                "/api/states/sensor.nan" => Some(("nan", "kWh")),
                "/api/states/sensor.net" => Some(("-3.5", "kWh")),
                "/api/states/sensor.endless" => Some((&*endless, "Wh")),
                "/api/states/sensor.down_voltage" => Some(("unavailable", "V")),
                "/api/states/sensor.bare_voltage" => Some(("unknown", "V")),
                path => match path.strip_prefix("/api/states/sensor.").and_then(|id| id.split_once('_')) {
                    Some((_, "energy" | "energy_2")) => Some(("1234.567", "kWh")),
                    Some((_, "power" | "power_2")) => Some(("0", "W")),
                    Some(("dsmr", "timestamp") | ("p1", "voltage_phase_2") | ("bare", "plug_voltage")) => {
                        Some((&*rising, ""))
                    }
                    Some(
                        ("cut", "short_power_failure_count") | ("felled", "long_power_failures_detected"),
                    ) => Some((&*rising, "")),
                    Some(("calm", "power_failures_detected")) => Some(("12", "")),
                    Some(("calm", "long_power_failures_detected")) => Some(("unknown", "")),
                    Some(("dsmr" | "p1", "voltage_phase_1")) => Some(("230", "V")),
                    _ => None,
                },
            };
            let is_let_in = head.iter().any(|line| line == "authorization: Bearer secret");
            let status = if is_let_in { sensor.map_or(404, |_| 200) } else { 401 };
            let (state, unit) = sensor.unwrap_or_default();
            let body = json!({ "state": state, "attributes": { "unit_of_measurement": unit } });
            let _ = (&socket)
                .write_all(format!("HTTP/1.1 {status} \r\nconnection: close\r\n\r\n{body}").as_bytes());
        }
    });
    url
}

/// The meters `quiet`, `hung` and `old` are of the DSMR integration, and the others of one that polls.
fn serve_websocket(mut socket: TcpStream) -> Option<()> {
    socket.write_all(b"HTTP/1.1 101 \r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n").ok()?;
    let mut socket = WebSocket::from_raw_socket(socket, Role::Server, None);
    let mut answers = vec![json!({ "type": "auth_required" })];
    loop {
        answers.iter().try_for_each(|it| socket.send(Message::text(it.to_string())).ok())?;
        let asked: Value = serde_json::from_str(socket.read().ok()?.to_text().ok()?).ok()?;
        let id = &asked["id"];
        let result = |result| json!({ "id": id, "type": "result", "success": true, "result": result });
        answers = match asked["type"].as_str()? {
            "auth" if asked["access_token"] == "secret" => vec![json!({ "type": "auth_ok" })],
            "config/entity_registry/get" => {
                let is_dsmr = ["quiet", "hung", "old"]
                    .iter()
                    .any(|it| asked["entity_id"] == format!("sensor.{it}_power"));
                vec![result(json!({ "platform": if is_dsmr { "dsmr" } else { "homewizard" } }))]
            }
            "render_template" => {
                let time = match asked["variables"]["sensor"].as_str()? {
                    "sensor.old_power" => String::new(),
                    "sensor.hung_power" => "noon".into(),
                    _ => format!("noon and {id}"),
                };
                vec![result(Value::Null), json!({ "id": id, "type": "event", "event": { "result": time } })]
            }
            "unsubscribe_events" => vec![result(Value::Null)],
            _ => return None,
        };
    }
}

fn with_token(token: &str) -> (HomeAssistant, tempfile::NamedTempFile) {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    writeln!(file, "{token}").unwrap();
    (HomeAssistant { url: stand_in(), token_file: file.path().into(), ..sensors() }, file)
}

#[test]
fn a_byte_order_mark_is_no_part_of_the_token() {
    let (source, _file) = with_token("\u{feff}secret");
    ApiClient::new(&source).unwrap().fetch(source.alive.as_slice()).unwrap();
}

#[test]
fn a_new_token_is_taken_up_without_a_restart() {
    let (source, file) = with_token("revoked");
    let client = ApiClient::new(&source).unwrap();
    assert_eq!(client.fetch(&[]), Err(ApiError::Token));
    std::fs::write(&file, "secret\n").unwrap();
    assert!((0..600).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        client.fetch(&[]).is_ok()
    }));
}

#[test]
fn values_are_read_in_any_unit_and_each_mistake_has_its_error() {
    let fetch = |source: HomeAssistant| ApiClient::new(&source).unwrap().fetch(source.alive.as_slice());
    let (source, _file) = with_token("secret");
    assert_eq!(
        fetch(HomeAssistant {
            export_power: Some("sensor.export_power".into()),
            alive: Some("sensor.power".into()),
            ..source.clone()
        }),
        Ok(SensorValues {
            import_wh: vec![1_234_567, 8_200_000],
            export_wh: vec![40],
            power_w: -750.0,
            alive: vec!["0.25".into()]
        })
    );
    for (sensor, error) in [
        ("sensor.typo", ApiError::NoSuchSensor("sensor.typo".into())),
        ("sensor.gone", ApiError::Unavailable("sensor.gone".into())),
        ("sensor.nan", ApiError::Unavailable("sensor.nan".into())),
        ("sensor.net", ApiError::Negative("sensor.net".into())),
        ("sensor.power", ApiError::Unit("sensor.power".into(), "Wh or kWh or MWh".into())),
        ("sensor.endless", ApiError::NotHomeAssistant),
    ] {
        assert_eq!(fetch(HomeAssistant { import_energy: vec![sensor.into()], ..source.clone() }), Err(error));
    }
    let (stranger, _file) = with_token("guess");
    assert_eq!(fetch(stranger), Err(ApiError::Token));
}

/// It fails if a complaint comes first.
fn first_sample(source: &HomeAssistant) -> Result<Sample, DaemonError> {
    let mut first = None;
    let ended = source.read(INTERVAL_MS, 2000, |event| match event {
        SourceEvent::Sample(sample, _) => Err(DaemonError::Stopped).inspect_err(|_| first = Some(sample)),
        SourceEvent::Skipped(why) => Err(DaemonError::NoReading(why)),
        _ => Ok(()),
    });
    first.ok_or(ended.unwrap_err())
}

#[test]
fn a_sample_is_the_sum_of_the_tariffs() {
    let (source, _file) = with_token("secret");
    let import_energy = vec!["sensor.night".into(), "sensor.rising".into()];
    let source = HomeAssistant { import_energy, alive: Some("sensor.dsmr_timestamp".into()), ..source };
    let Sample { import_wh, export_wh, .. } = first_sample(&source).unwrap();
    assert!(import_wh > 8_200_000 && (import_wh - 8_200_000) % 7 == 0 && export_wh == 40, "{import_wh}");
}

fn idle_meter(source: &HomeAssistant, energy: &str, power: &str) -> HomeAssistant {
    let (import_energy, power) = (vec![format!("sensor.{energy}")], format!("sensor.{power}"));
    HomeAssistant { import_energy, export_energy: vec![], power, ..source.clone() }
}

#[test]
fn a_home_that_uses_nothing_is_sampled_by_its_meters_own_clock_or_voltages() {
    let (source, _file) = with_token("secret");
    for (device, signs) in [("dsmr", &["timestamp"][..]), ("p1", &["voltage_phase_1", "voltage_phase_2"])] {
        let meter = idle_meter(&source, &format!("{device}_energy"), &format!("{device}_power"));
        assert_eq!(first_sample(&meter).unwrap().import_wh, 1_234_567);
        let signs = signs.iter().map(|name| format!("sensor.{device}_{name}")).collect();
        assert_eq!(meter.find_alive(&ApiClient::new(&meter).unwrap()), Ok(signs));
    }
}

#[test]
fn a_meter_with_no_sign_of_life_of_its_own_is_refused_whatever_its_load() {
    let (source, _file) = with_token("secret");
    let idle =
        [("bare_energy", "bare_power"), ("dsmr_energy_2", "dsmr_power_2"), ("p1_energy", "dsmr_power")];
    for (energy, power) in idle.into_iter().chain([("rising", "power")]) {
        let ended = first_sample(&idle_meter(&source, energy, power));
        assert!(matches!(ended, Err(DaemonError::NoAliveSensor)), "{power}: {ended:?}");
    }
    for (energy, power) in [("gone", "power"), ("down_energy", "down_power")] {
        let starting = first_sample(&idle_meter(&source, energy, power));
        assert!(matches!(starting, Err(DaemonError::NoReading(_))), "it waits for a sensor: {starting:?}");
    }
}

#[test]
fn a_dsmr_meter_with_neither_clock_nor_voltage_is_sampled_while_its_telegrams_come() {
    let (source, _file) = with_token("secret");
    let [quiet, hung, old] = ["quiet", "hung", "old"]
        .map(|it| first_sample(&idle_meter(&source, &format!("{it}_energy"), &format!("{it}_power"))));
    assert_eq!(quiet.unwrap().import_wh, 1_234_567);
    assert!(matches!(&hung, Err(DaemonError::NoReading(why)) if why.contains("stale")), "{hung:?}");
    assert!(matches!(old, Err(DaemonError::NoAliveSensor)), "{old:?}");
}

#[test]
fn a_power_failure_or_an_outage_sensor_interrupts_the_samples() {
    let (source, _file) = with_token("secret");
    // A letter for each event up to the second sample, or to a complaint.
    let told = |device: &str, outage: Option<&str>| {
        let meter = idle_meter(&source, &format!("{device}_energy"), &format!("{device}_power"));
        let (alive, mut told) = (Some("sensor.rising".into()), String::new());
        let meter = HomeAssistant { alive, outage: outage.map(Into::into), ..meter };
        let _ = meter.read(INTERVAL_MS, TOLERANCE_MS, |event| {
            told += match event {
                SourceEvent::Sample(..) => "s",
                SourceEvent::Interrupted => "I",
                SourceEvent::PowerFailures([Some(12), Some(0)]) => "c",
                SourceEvent::Skipped(_) => "!",
                _ => "",
            };
            if told.contains('!') || told.matches('s').count() == 2 {
                Err(DaemonError::Stopped)
            } else {
                Ok(())
            }
        });
        told
    };
    assert_eq!([told("bare", None), told("calm", Some("binary_sensor.calm"))], ["ss", "css"]);
    for told in [told("cut", None), told("felled", None), told("bare", Some("binary_sensor.dark"))] {
        assert!(told.ends_with("IsIIs"), "{told}");
    }
    for (unusable, expected) in [("sensor.gone", "I!"), ("sensor.typo", "!"), ("sensor.day", "I!")] {
        assert_eq!(told("bare", Some(unusable)), expected);
    }
    // The meter's own sensors are away while it has no supply.
    assert_eq!(
        ["dark", "calm"].map(|it| told("unplugged", Some(&format!("binary_sensor.{it}")))),
        ["I!", "!"]
    );
}
