//! A committee that the lab made is refused, unless it is asked for. Tests of running committees are the lab's.

use gridsum_fixtures::played::nowhere;
use gridsum_protocol::rehearsal::lab_utility;
use tempfile::TempDir;

const REFUSAL: &str = "has lab keys";

#[test]
fn the_gateway_the_utility_and_readers_refuse_lab_keys() {
    let folder = folder();
    for arguments in [
        "gateway",
        "totals",
        "audit",
        "export --out bundle",
        "history",
        "status",
        "roster show",
        "page --out site",
    ] {
        let (code, error) = run(&folder, arguments);
        assert!(
            code == Some(3) && error.contains(REFUSAL) && error.contains("--allow-lab-keys"),
            "{arguments}: {error}"
        );
    }
    assert_eq!(run(&folder, "page --out site --allow-lab-keys").0, Some(0));
}

#[test]
fn a_node_refuses_lab_keys_before_it_reads_its_own() {
    let folder = folder();
    let start = |setting: &str| {
        let files =
            "committee = 'committee.toml'\nroster = 'roster'\nkey_file = 'absent.key'\ndata_dir = 'data'";
        let addresses = "listen = '127.0.0.1:0'\npeer_listen = '127.0.0.1:0'";
        std::fs::write(folder.path().join("node.toml"), [files, addresses, setting].join("\n")).unwrap();
        run(&folder, "node --config node.toml").1
    };
    assert!(start("").contains(REFUSAL));
    assert!(start("allow_lab_keys = true").contains("absent.key"));
}

/// A folder with a lab committee's file, at whose addresses nobody listens.
fn folder() -> TempDir {
    let mut rehearsal = nowhere();
    rehearsal.terms.utility = lab_utility().public();
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("committee.toml"), rehearsal.sign().unwrap().to_toml()).unwrap();
    folder
}

/// The exit code, and the standard error.
fn run(folder: &TempDir, arguments: &str) -> (Option<i32>, String) {
    let output =
        crate::gridsum(folder, arguments).env("GRIDSUM_COMMITTEE", "committee.toml").output().unwrap();
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}
