use super::*;

const SCRIPT: &str = "interval_s = 2.5\ncutoff_s = 4\nintervals = 2\n";
const METERS: &str =
    "meter,district,class\n18446744073709551615,\"Zürich, \"\"Nord\"\"\",household\n7,B,industrial\n";

fn load(script: &str, meters: &str, rows: &str) -> Result<Scenario> {
    let folder = tempfile::tempdir()?;
    fs::write(folder.path().join("scenario.toml"), script)?;
    fs::write(folder.path().join("meters.csv"), meters)?;
    fs::write(folder.path().join("readings.csv"), format!("meter,interval,wh,send_ms,behaviour\n{rows}"))?;
    Scenario::load(folder.path(), Threshold::new(7)?)
}

#[track_caller]
fn assert_refused(result: Result<Scenario>, expected: &[&str]) {
    let error = format!("{:#}", result.unwrap_err());
    assert!(expected.iter().all(|part| error.contains(part)), "{error}");
}

#[test]
fn every_behaviour_and_fault_survives_a_round_trip() {
    let faults = [
        "kind = 'kill'\nuntil_s = 40\nworker = 1",
        "kind = 'wipe'",
        "kind = 'rollback'\nsnapshot_s = -1",
        "kind = 'pause'",
        "kind = 'partition'",
        "kind = 'isolate'",
        "kind = 'slow'\ndelay_ms = 80",
        "kind = 'skew'\noffset_ms = -3000",
        "kind = 'lie'\nstrategy = 'ack-and-drop'",
    ];
    let script = faults.map(|fault| format!("[[fault]]\nat_s = 2.5\nnodes = [3, 6]\n{fault}\n")).concat();
    let rows = "7,0,-5,10.7,ok\n7,0,1,0,forged\n7,1,1,9000,repeat:3\n7,1,1,0,partial:135\n\
                7,1,1,0,conflict:2:-9\n7,1,1,0,amend:50:-9\n7,1,1,0,bad-share:7\n\
                18446744073709551615,1,-9223372036854775808,0,out-of-range\n";
    let scenario = load(&format!("{SCRIPT}{script}"), METERS, rows).unwrap();
    assert_eq!(scenario.districts[0], "Zürich, \"Nord\"");
    assert_eq!(scenario.last_work_ms(), 2500 + 9000 + 3000);
    assert_eq!(scenario.deadline_ms(), 220_000);

    let folder = tempfile::tempdir().unwrap();
    scenario.write(folder.path()).unwrap();
    assert_eq!(Scenario::load(folder.path(), Threshold::new(7).unwrap()).unwrap(), scenario);
}

#[test]
fn a_bad_row_is_named_by_file_and_line() {
    for (row, expected) in [
        ("8,0,1,0,ok", "meter 8 is not in meters.csv"),
        ("7,2,1,0,ok", "interval 2 is not played"),
        ("7,0,x,0,ok", "wh \"x\""),
        ("7,0,1,NaN,ok", "send_ms"),
        ("7,0,1,0", "4 fields, not 5"),
        ("7,0,1,0,okay", "expected ok"),
        ("7,0,1,0,partial:18", "names aggregator 8"),
        ("7,0,1,0,amend:5:4000000000", "outside the meter's class"),
        ("7,0,1,0,out-of-range", "inside the meter's class"),
    ] {
        let result = load(SCRIPT, METERS, &format!("7,0,1,0,ok\n{row}\n"));
        assert_refused(result, &["readings.csv, line 3", expected]);
    }
    assert_refused(load(SCRIPT, &format!("{METERS}7,C,household\n"), ""), &["meters.csv, line 4", "twice"]);
    assert_refused(load(SCRIPT, "meter,class\n", ""), &["meters.csv, line 1", "district"]);
}

#[test]
fn links_survive_a_round_trip_lengthen_the_wait_and_are_checked() {
    let (folder, plain) = (tempfile::tempdir().unwrap(), load(SCRIPT, METERS, "").unwrap());
    let reload = || Scenario::load(folder.path(), Threshold::new(7).unwrap());
    let with = |rows: &str| {
        plain.write(folder.path()).unwrap();
        fs::write(folder.path().join("links.csv"), format!("\u{feff}district,kbit_s,queue_ms\r\n{rows}"))
            .unwrap();
        reload()
    };
    let scenario = with("B, 9.6,2000.0\r\n").unwrap();
    assert_eq!(scenario.links, [DistrictLink { district: 1, kbit_s: 9.6, queue_ms: 2000 }]);
    assert_eq!(scenario.deadline_ms() - scenario.last_work_ms(), 900_000);
    for written in [&scenario, &plain] {
        written.write(folder.path()).unwrap();
        assert_eq!(&reload().unwrap(), written);
    }
    for (rows, expected) in [
        ("C,150,0", "is not in meters.csv"),
        ("B,150,0\nB,50,0", "listed twice"),
        ("B,0,0", "rate"),
        ("B,NaN,0", "rate"),
        ("B,fast,0", "not a number"),
        ("B,150,-1", "queue_ms"),
    ] {
        assert_refused(with(rows), &["links.csv, line", expected]);
    }
}

#[test]
fn a_bad_script_is_explained() {
    for (fault, expected) in [
        ("kind = 'melt'\nnodes = [1]", "no kind of fault"),
        ("kind = 'slow'\nnodes = [1]", "needs delay_ms"),
        ("kind = 'kill'\nnodes = [8]", "names aggregator 8"),
        ("kind = 'kill'\nnodes = [1]\nuntil_s = 0", "before at_s"),
        ("kind = 'kill'\nnodes = [1]\nuntil = 9", "unknown field"),
    ] {
        let result = load(&format!("{SCRIPT}[[fault]]\nat_s = 1\n{fault}"), METERS, "");
        assert_refused(result, &["scenario.toml", expected]);
    }
    assert_refused(load("interval_s = 0\ncutoff_s = 1\nintervals = 1", METERS, ""), &["interval_s"]);
}

#[test]
fn the_timetable_has_the_scenario_s_window() {
    let with = |line: &str| load(&format!("{SCRIPT}{line}"), METERS, "");
    let windows = ["", "window_s = 3"].map(|line| with(line).unwrap().script.schedule(0).window_ms);
    assert_eq!(windows, [2_000, 3_000]);
    assert_refused(with("window_s = 4"), &["window_s"]);
}
