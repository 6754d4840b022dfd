//! A run on many machines, played here by processes that share only the scenario.

use crate::played::Played;
use crate::support::Turn;
use gridsum_client::now_ms;
use gridsum_fixtures::process::{Guarded, Logged, expect};
use gridsum_lab::mirror;
use gridsum_lab::testbed::Port;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

#[test]
fn machines_that_share_no_disk_make_one_record() {
    let (_turn, played) = (Turn::wait(), Played::generate("--meters 200 --all-behaviours"));
    let ports: Vec<_> = (0..22).map(|_| Port::reserve().unwrap()).collect();
    let hosts: Vec<_> = ports
        .chunks_exact(3)
        .map(|it| format!("{}:{}:{}", it[0].address(), it[1].address().port(), it[2].address().port()))
        .collect();
    let (hosts, node_url, gather) =
        (hosts.join(","), format!("http://{}", ports[0].address()), ports[21].address());
    let prepare = |index| {
        format!("lab prepare scenario --seed 9 --hosts {hosts} --index {index} --state state-{index}")
    };
    let fleet = |part| format!("fleet scenario --seed 9 --part {part}/3 --state fleet-{part}");
    for index in 0..7 {
        expect(0, &mut played.gridsum(&prepare(index)));
    }
    for part in 0..3 {
        expect(0, played.gridsum(&fleet(part)).arg("--prepare-only"));
    }

    let zero = now_ms() + 6000;
    let start = |index| {
        expect(
            0,
            &mut played
                .gridsum(&format!("{} --zero-at {zero} --dir node-{index} --threads 2", prepare(index))),
        );
        let mut node = played.gridsum(&format!("node --config node-{index}/node.toml"));
        node.env("RUNTIME_DIRECTORY", format!("node-{index}/run"));
        // A node must also outlive a log that it cannot write.
        let log = std::fs::File::options().write(true).open("/dev/full").map_or(Stdio::null(), Stdio::from);
        Guarded::start(node.stdout(Stdio::null()).stderr(log))
    };
    let _nodes: Vec<_> = (0..7).map(start).collect();
    std::thread::scope(|scope| {
        for part in 0..3 {
            let play =
                format!("{} --committee {node_url} --out part-{part} --upload http://{gather}", fleet(part));
            let mut command =
                played.gridsum(&format!("{play} {}", ["--batched", "--direct", "--gateways 1"][part]));
            scope.spawn(move || expect(0, &mut command));
        }
        let observe =
            format!("lab observe scenario --committee {node_url} --out record --gather {gather} --parts 3");
        expect(0, &mut played.gridsum(&observe));
    });

    expect(0, &mut played.gridsum("check scenario record --external-faults --local-links"));
    assert_eq!(played.text("record/outcomes-1.csv"), played.text("part-1/outcomes-1.csv"));
    let rows: usize = (0..3).map(|part| played.table(&format!("record/outcomes-{part}.csv")).len()).sum();
    assert_eq!(played.summary()["gateways"].as_array().unwrap().len(), 1);
    assert_eq!(played.summary()["readings"], rows);

    let stranger = format!("fleet scenario --part 1/50 --batched --committee {node_url} --out stranger");
    assert!(expect(3, &mut played.gridsum(&stranger)).contains("same --seed"));
}

/// The folder `node` of a worker whose peers are nowhere, and whose run begins in an hour.
fn lone_worker() -> (Played, [Port; 3]) {
    let played = Played::generate("--meters 40");
    let ports = [(); 3].map(|()| Port::reserve().unwrap());
    let own = format!("{}:{}:{}", ports[0].address(), ports[1].address().port(), ports[2].address().port());
    let others = (1..14).map(|number| format!("127.0.1.{number}:1"));
    let hosts = Vec::from_iter([own].into_iter().chain(others)).join(",");
    let prepare = format!("lab prepare scenario --hosts {hosts} --index 0 --state state --dir node");
    expect(0, &mut played.gridsum(&format!("{prepare} --zero-at {}", now_ms() + 3_600_000)));
    (played, ports)
}

#[test]
fn a_worker_restarts_from_its_slice_without_reading_the_roster_and_scans_again_if_the_slice_is_damaged() {
    let (played, _ports) = lone_worker();
    // Returns the log, up to the line that says that it serves or that it cannot.
    let start = || {
        let mut node = played.gridsum("node --config node/node.toml");
        let (_node, lines) = Guarded::logging(node.env(mirror::OFF_VARIABLE, "1"));
        lines.take_while(|line| !line.contains("serving worker=")).collect::<String>()
    };
    let damage = |path: &Path| {
        let mut bytes = std::fs::read(path).unwrap();
        let position = bytes.len() - 70;
        bytes[position] ^= 1;
        std::fs::write(path, bytes).unwrap();
    };
    assert!(start().contains("scanned=true"));
    damage(&played.path("node/roster"));
    assert!(start().contains("scanned=false"));
    let checked = played.gridsum("node --check --config node/node.toml").output().unwrap();
    assert!(String::from_utf8_lossy(&checked.stdout).contains("FAILED  the committee file, the roster"));

    damage(&played.path("node/data/slices").read_dir().unwrap().next().unwrap().unwrap().path());
    let log = start();
    assert!(!log.contains("seated") && log.contains("cannot use"), "{log}");
    damage(&played.path("node/roster"));
    assert!(start().contains("scanned=true"));
}

#[test]
fn a_damaged_roster_does_not_replace_a_sound_public_copy_and_is_not_read_again_and_again() {
    let (played, _ports) = lone_worker();
    let start = || {
        let mut node = played.gridsum("node --config node/node.toml");
        Logged::start_afresh(node.env(mirror::OFF_VARIABLE, "1"), played.path("log")).unwrap()
    };
    let until = |holds: &dyn Fn() -> bool| {
        let held = (0..1800).any(|_| {
            std::thread::sleep(Duration::from_millis(50));
            holds()
        });
        assert!(held, "{}", played.text("log"));
    };
    let public = || {
        let mut files = played.path("node/data/public/rosters").read_dir().ok()?.flatten();
        files.find(|it| !it.file_name().as_encoded_bytes().starts_with(b".")).map(|it| it.path())
    };
    let errors = || played.text("log").matches("the first roster is damaged").count();
    let node = start();
    until(&|| public().is_some() && played.text("log").contains("serving worker="));
    drop(node);

    // A file of this size, which takes no room, may be read once in 500 s.
    let sound = std::fs::read(played.path("node/roster")).unwrap();
    std::fs::remove_file(played.path("node/roster")).unwrap();
    std::fs::File::create(played.path("node/roster")).unwrap().set_len(500_000_000).unwrap();
    let _node = start();
    until(&|| errors() > 0);
    assert!(std::fs::read(public().unwrap()).unwrap() == sound, "the sound copy is gone");

    std::fs::remove_file(public().unwrap()).unwrap();
    until(&|| errors() > 1);
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(errors(), 2, "it is read again at once");
}
