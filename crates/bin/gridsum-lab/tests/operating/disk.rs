//! Files that are torn, rotten or from a newer program, and disks that fill up.

use crate::site::{Burst, Node, Site, refusal, until};
use crate::support::{copy_whole, gridsum};
use gridsum_client::now_ms;
use gridsum_fixtures::process::Guarded;
use gridsum_protocol::stub::decode_run;
use gridsum_public::{Folder, Item};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

#[test]
fn torn_files_of_every_kind_are_repaired_or_fetched_again() {
    survives(|bytes| bytes.truncate(bytes.len() - 1.max(bytes.len().saturating_sub(4096) / 2)));
}

#[test]
fn rotten_files_of_every_kind_are_repaired_or_fetched_again() {
    // The storage library's header takes the first page, and a journal's last page is mostly padding.
    survives(|bytes| bytes.iter_mut().skip(4100).step_by(97).for_each(|byte| *byte ^= 0x10));
}

#[test]
fn files_of_every_kind_that_are_noise_throughout_are_replaced() {
    survives(|bytes| bytes.fill_with(rand::random));
}

/// Damages all of one node's files, with one interval published and another open, and then makes it a node
/// that no quorum can do without.
fn survives(damage: fn(&mut Vec<u8>)) {
    let mut site = Site::running();
    let data = site.nodes[0].folder.data();
    let published = site.burst();
    site.assert_served(0, &published);
    let name = format!("{:016x}", published.interval);
    until("the list is on disk", || data.join("store/lists").join(&name).exists().then_some(()));
    let open = site.burst();
    site.nodes[0].kill();

    let mut kinds = BTreeSet::new();
    for (path, mut bytes) in files(&data).into_iter().filter(|(_, bytes)| !bytes.is_empty()) {
        damage(&mut bytes);
        // The pads are a link into a cache that the other nodes share.
        fs::remove_file(&path).unwrap();
        fs::write(&path, bytes).unwrap();
        let folder = path.parent().unwrap().file_name().unwrap().to_str().unwrap();
        kinds.insert(folder.split('-').next().unwrap().to_owned());
    }
    for kind in ["data", "public", "pads", "totals", "lists", "rounds", "ledger", "spool", "votes"] {
        assert!(kinds.contains(kind), "no file in {kind} was damaged");
    }

    site.start_all();
    site.assert_served(0, &published);
    site.assert_served(0, &open);
    site.nodes[1].kill();
    let after = site.burst();
    site.assert_served(0, &after);
    site.wait_ready(0);
    assert_eq!(site.metric(0, "gridsum_disk_errors_total"), Some(0.0));
}

#[test]
fn a_limit_on_file_size_stops_acks_until_it_is_lifted() {
    let site = Site::running();
    let pid = site.nodes[0].pid();
    let limit = |current| {
        prlimit(Some(pid), Resource::Fsize, Rlimit { current, ..getrlimit(Resource::Fsize) }).unwrap();
    };
    stops_acks_and_recovers(site, || limit(Some(0)), || limit(getrlimit(Resource::Fsize).current));
}

/// Two nodes are away, so the interval stays open. When one returns, node 0 has its lane to write to a log that exists.
#[test]
fn a_node_whose_sync_has_failed_exits_once_its_disk_works_again() {
    let mut site = Site::running();
    [1, 2].into_iter().for_each(|node| site.nodes[node].kill());
    let (interval, reports) = site.reports();
    let reports_bytes = 4096 + reports.iter().map(|it| it.report().len() as u64).sum::<u64>();
    let pending = site.send(reports);
    let log = site.nodes[0].folder.data().join(format!("store/ledger-{interval}"));
    let has_entries = |path: &PathBuf| path.metadata().is_ok_and(|about| about.len() > 4096);
    until("node 0 has a log", || paths(&log).iter().any(has_entries).then_some(()));
    // If the limit fell before the reports were written, or the log's length was noted, no sync would be tried again.
    let report_log = log.with_file_name(format!("spool-{interval}"));
    let bytes =
        || paths(&report_log).iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum::<u64>();
    let written = |path: &PathBuf| path.metadata().ok()?.modified().ok();
    let is_record = |path: &PathBuf| path.extension().is_some_and(|it| it == "participation");
    let beside_the_key =
        || fs::read_dir(site.nodes[0].folder.path()).unwrap().map(|entry| entry.unwrap().path());
    until("it has written all its reports, and noted its log", || {
        let has_all = bytes() >= reports_bytes || now_ms() > site.committee.schedule().cutoff(interval);
        let last_logged = || paths(&log).iter().filter_map(written).max();
        let logged = last_logged()?;
        std::thread::sleep(std::time::Duration::from_millis(100));
        let is_noted = written(&beside_the_key().find(is_record)?)? >= logged;
        (has_all && is_noted && last_logged() == Some(logged)).then_some(())
    });
    let pid = site.nodes[0].pid();
    let limit = |current| {
        prlimit(Some(pid), Resource::Fsize, Rlimit { current, ..getrlimit(Resource::Fsize) }).unwrap();
    };
    limit(Some(0));
    site.nodes[2].start();
    let trouble = || site.admin(0, "/readyz").map(|(_, why)| why);
    until("a sync has failed", || trouble().filter(|why| why.contains("sync failed")));
    let errors = || site.metric(0, "gridsum_disk_errors_total").expect("it stays up while the disk is full");
    let before = errors();
    until("it has tried again", || (errors() > before + 8.0).then_some(()));

    limit(getrlimit(Resource::Fsize).current);
    let exit = until("it has exited", || site.nodes[0].child.as_mut().unwrap().0.try_wait().unwrap());
    assert_eq!(exit.code(), Some(3), "systemd restarts it only after a failure");
    site.nodes[0].start();
    site.assert_served(0, &Burst::of(interval, &site.outcomes(pending)));
}

#[test]
#[ignore = "needs user namespaces"]
fn a_full_disk_stops_acks_until_it_has_room() {
    let mut site = Site::prepare("http");
    let data = site.nodes[0].folder.data();
    // The small disk exists only for a process that holds it, so that it outlasts a restart of the node.
    let (small, mut command) = (site.folder.path().join("small"), Command::new("unshare"));
    command.args([
        "-rm",
        "sh",
        "-c",
        r#"mkdir "$0" && mount -t tmpfs -o size=8m small "$0" && mkdir "$0/data" && exec cat"#,
    ]);
    let holder = Guarded::start(command.arg(&small).stdin(Stdio::piped()));
    let inside = PathBuf::from(format!("/proc/{}/root{}/data", holder.0.id(), small.display()));
    until("the small disk is there", || inside.exists().then_some(()));
    fs::remove_dir_all(&data).unwrap();
    std::os::unix::fs::symlink(&inside, &data).unwrap();
    site.start_all();
    let ballast = inside.join("ballast");
    let fill = || {
        let mut file = fs::File::options().create(true).append(true).open(&ballast).unwrap();
        std::io::copy(&mut std::io::repeat(0), &mut file).unwrap_err();
        // While these are open, the node gains no room by pruning them.
        let pinned: Vec<_> = paths(&inside).iter().filter_map(|path| fs::File::open(path).ok()).collect();
        std::io::copy(&mut std::io::repeat(0), &mut file).unwrap_err();
        pinned
    };
    stops_acks_and_recovers(site, fill, || fs::remove_file(&ballast).unwrap());
}

/// With a second node down, no reading can be saved without the one that cannot write.
fn stops_acks_and_recovers<T>(mut site: Site, fill: impl FnOnce() -> T, empty: impl FnOnce()) {
    let before = site.burst();
    (0..4).for_each(|node| site.assert_served(node, &before));
    site.nodes[1].kill();
    let (interval, reports) = site.reports();
    let count = |node, series| site.metric(node, series).unwrap();
    let saved = r#"gridsum_answers_total{answer="saved"}"#;
    let acks = |site: &Site| [0, 2, 3].map(|node| site.metric(node, saved).unwrap());
    let (mut acked, filling) = (acks(&site), fill());

    let pending = site.send(reports);
    until("it has failed several times", || (count(0, "gridsum_disk_errors_total") >= 8.0).then_some(()));
    let (_, why) = until("it is not ready", || site.admin(0, "/readyz").filter(|(status, _)| *status == 503));
    assert!(why.contains("data folder") && why.contains("room"), "{why}");
    assert!(site.nodes[0].log().contains("nothing is acked"));
    // The errors alone do not show that the reports have had time to arrive.
    let cutoff = site.committee.schedule().cutoff(interval);
    until("the cutoff has passed", || (now_ms() > cutoff).then_some(()));
    assert_eq!(acks(&site), acked);
    site.assert_served(0, &before);

    drop(filling);
    empty();
    // On a busy machine an earlier interval was still writing its log. Then the node exits, and systemd restarts it.
    until("it has caught up", || {
        if site.nodes[0].child.as_mut()?.0.try_wait().unwrap().is_some() {
            until("it has said why it exited", || site.nodes[0].log().find("a log whose sync failed"));
            site.nodes[0].start();
            acked[0] = 0.0;
        }
        site.metric(0, "gridsum_next_interval").filter(|next| *next > interval as f64)
    });
    let during = Burst::of(interval, &site.outcomes(pending));
    site.assert_served(0, &during);
    let after = site.burst();
    site.assert_served(0, &after);
    site.wait_ready(0);
    assert!(acks(&site).iter().zip(acked).all(|(now, then)| *now > then), "the counters do count acks");
}

#[test]
fn data_from_a_newer_program_is_refused_and_left_alone() {
    let mut site = Site::running();
    let data = site.nodes[0].folder.data();
    let totals = data.join("store/totals");
    // A sound file: the storage library's page, and one block, which has the version and the rest, and then a checksum.
    let checksum_of = |value: &[u8]| blake3::hash(&[value, &[0; 8]].concat()).as_bytes()[..16].to_vec();
    let sound = |interval: u64| {
        let bytes = fs::read(totals.join(format!("{interval:016x}"))).ok()?;
        let (value, checksum) = bytes.get(4096..)?.split_last_chunk::<16>()?;
        (checksum_of(value) == checksum).then_some(bytes)
    };
    // Intervals can be published in any order.
    let mut bytes = until("totals are on disk", || sound(1).and(sound(0)));
    kill_process(site.nodes[0].pid(), Signal::TERM).unwrap();
    assert!(site.nodes[0].child.take().unwrap().0.wait().unwrap().success(), "SIGTERM is a clean stop");

    let refused = |words: &str| {
        let before = files(&data);
        let error = refusal(&mut site.nodes[0].command());
        assert!(error.contains(words) && error.to_lowercase().contains("upgrade gridsum"), "{error}");
        assert!(files(&data) == before, "the folder was changed");
    };
    let label = fs::read(data.join("FORMAT")).unwrap();
    fs::write(data.join("FORMAT"), "gridsum data, format 99\n").unwrap();
    refused("format 99");
    fs::write(data.join("FORMAT"), label).unwrap();

    let (value, checksum) = bytes[4096..].split_last_chunk_mut::<16>().unwrap();
    value[0] = 200;
    checksum.copy_from_slice(&checksum_of(value));
    fs::write(totals.join(format!("{:016x}", 1000)), bytes).unwrap();
    refused("version 200");
}

#[test]
fn evidence_that_rots_in_the_store_comes_back_from_its_public_copy() {
    let mut site = Site::running();
    let (interval, data) = (site.cheat(), site.nodes[0].folder.data());
    until("the round is retired", || (!data.join(format!("store/ledger-{interval}")).exists()).then_some(()));
    let url = format!("http://{}/v1/evidence?interval={interval}", site.nodes[0].public.address());
    let file = data.join(format!("store/evidence/{interval:016x}"));
    let sound = fs::read(&file).unwrap();
    for restarts in [true, false] {
        let mut rotten = sound.clone();
        rotten[sound.len() - 40] ^= 1;
        if restarts {
            site.nodes[0].kill();
        }
        fs::write(&file, rotten).unwrap();
        site.start_all();
        until("it is mended", || fs::read(&file).ok().filter(|now| now.get(4096..) == sound.get(4096..)));
        until("it is served", || {
            site.get(&Default::default(), &url).filter(|(_, body)| body.contains("two_readings"))
        });
    }
}

/// A peer that has lost its evidence goes by the index that it first reads.
#[test]
fn the_first_index_after_a_start_names_all_evidence() {
    let mut site = Site::running();
    let (interval, public) = (site.cheat(), Folder::at(site.nodes[0].folder.data().join("public")));
    site.nodes[0].kill();
    let copies = interval + 1_000..interval + 1_400;
    for copy in copies.clone() {
        fs::copy(public.path(Item::Evidence(interval)), public.path(Item::Evidence(copy))).unwrap();
    }
    fs::remove_file(public.path(Item::Index)).unwrap();
    site.start_all();
    let index = until("there is an index", || public.index().ok());
    assert!(index.evidence.contains(&interval));
    assert_eq!(index.evidence.range(copies).count(), 400);
}

#[test]
fn another_workers_folder_of_an_earlier_format_keeps_its_label() {
    let site = Site::prepare("http");
    let (data, label) = (site.nodes[0].folder.data(), "gridsum data, format 3\n");
    fs::write(data.join("FORMAT"), label).unwrap();
    fs::write(data.join("worker-1-00.owner"), "").unwrap();
    assert!(refusal(&mut site.nodes[0].command()).contains("another worker"));
    assert_eq!(fs::read_to_string(data.join("FORMAT")).unwrap(), label);
}

#[test]
fn the_only_copies_of_the_roster_and_of_stubs_come_back_from_peers() {
    let mut site = Site::prepare("http");
    site.nodes.iter().for_each(|node| node.configure("[retention]\nreports = 120"));
    site.start_all();
    let (burst, data) = (site.burst(), site.nodes[0].folder.data());
    let (stubs, public) = (Item::Stubs(burst.interval), Folder::at(data.join("public")));
    let has_stubs = |node: &Node| Folder::at(node.folder.data().join("public")).path(stubs).exists();
    until("two peers have the stubs", || {
        (site.nodes[1..].iter().filter(|it| has_stubs(it)).count() >= 2).then_some(())
    });
    site.assert_served(0, &burst);
    let own = gridsum_node::Config::load(&site.nodes[0].folder.config()).unwrap().roster;
    let roster = public.path(Item::Roster(site.committee.terms().first_roster));
    let sound = until("the roster is public", || fs::read(&roster).ok());
    site.nodes[0].kill();

    let mut rotten = sound.clone();
    rotten[sound.len() - 40] ^= 1;
    [&own, &roster].iter().for_each(|file| fs::remove_file(file).unwrap());
    fs::write(&own, &rotten).unwrap();
    fs::hard_link(&own, &roster).unwrap();
    fs::write(public.path(stubs), "rot").unwrap();
    site.start_all();
    until("the stubs are mended", || public.is_sound(stubs).unwrap().then_some(()));
    assert_eq!(decode_run(&public.read(stubs).unwrap()).unwrap().len(), burst.saved.len());
    assert!(fs::read(&roster).unwrap() == sound);
    site.nodes[1].kill();
    let after = site.burst();
    site.assert_served(0, &after);
}

#[test]
fn stubs_that_vanish_while_a_node_is_down_come_back_from_peers() {
    let mut site = Site::prepare("http");
    site.nodes.iter().for_each(|node| node.configure("[retention]\nreports = 120"));
    site.start_all();
    let (burst, data) = (site.burst(), site.nodes[0].folder.data());
    let stubs = |node: &Node| Folder::at(node.folder.data().join("public")).path(Item::Stubs(burst.interval));
    until("all have the stubs", || site.nodes.iter().all(|it| stubs(it).exists()).then_some(()));
    until("the reports are gone", || {
        (!data.join(format!("store/spool-{}", burst.interval)).exists()).then_some(())
    });
    site.nodes[0].kill();
    fs::remove_file(stubs(&site.nodes[0])).unwrap();
    site.start_all();
    until("they are back", || stubs(&site.nodes[0]).exists().then_some(()));
}

#[test]
fn an_operators_own_roster_is_mended_from_a_public_copy() {
    let site = Site::running();
    let own = gridsum_node::Config::load(&site.nodes[0].folder.config()).unwrap().roster;
    let public = |node: &Node| {
        Folder::at(node.folder.data().join("public")).path(Item::Roster(site.committee.terms().first_roster))
    };
    until("the roster is public", || site.nodes.iter().all(|it| public(it).exists()).then_some(()));
    let sound = fs::read(&own).unwrap();
    let mut rotten = sound.clone();
    rotten[sound.len() - 40] ^= 1;
    fs::write(own.with_extension("rotten"), &rotten).unwrap();
    fs::rename(own.with_extension("rotten"), &own).unwrap();
    until("it is mended", || fs::read(&own).ok().filter(|now| *now == sound));
}

#[test]
fn a_flipped_bit_makes_a_data_folder_neither_a_copy_nor_a_newer_programs() {
    let mut site = Site::prepare("http");
    site.nodes[0].start();
    until("it is up", || site.admin(0, "/healthz"));
    site.nodes[0].kill();
    let data = site.nodes[0].folder.data();
    for file in ["FORMAT", "place"].map(|name| data.join(name)) {
        let mut bytes = fs::read(&file).unwrap();
        *bytes.iter_mut().find(|it| it.is_ascii_digit()).unwrap() ^= 1;
        fs::write(file, bytes).unwrap();
    }
    let fails = |node: &Node, claim: &str| {
        let said = gridsum("node --check --config").arg(node.folder.config()).output().unwrap();
        String::from_utf8_lossy(&said.stdout).contains(&format!("FAILED  {claim}"))
    };
    let is_refused = fails(&site.nodes[0], "the data folder");
    fs::rename(&data, site.nodes[1].folder.data().with_file_name("other")).unwrap();
    assert_eq!([is_refused, fails(&site.nodes[1], "no other worker's data")], [false; 2]);
}

#[test]
fn the_check_fails_beside_a_copy_of_another_data_folder_but_not_beside_the_folder_itself() {
    let mut site = Site::prepare("http");
    site.nodes[0].start();
    until("it is up", || site.admin(0, "/healthz"));
    site.nodes[0].kill();
    let (other, beside) = (site.nodes[0].folder.data(), site.nodes[1].folder.data().with_file_name("other"));
    let complains = || {
        let said = gridsum("node --check --config").arg(site.nodes[1].folder.config()).output().unwrap();
        String::from_utf8_lossy(&said.stdout).contains("FAILED  no other worker's data")
    };
    copy_whole(&other, &beside);
    assert!(complains());
    fs::remove_dir_all(&beside).unwrap();
    fs::rename(&other, &beside).unwrap();
    assert!(!complains());
}

#[test]
#[ignore = "needs user namespaces"]
fn the_check_fails_for_keys_on_a_disk_that_is_read_only() {
    let site = Site::prepare("http");
    let config = site.nodes[0].folder.config();
    let key_file = gridsum_node::Config::load(&config).unwrap().key_file;
    let script =
        r#"mount --bind "$1" "$1" && mount -o remount,bind,ro "$1" && exec "$2" node --check --config "$3""#;
    let mut check = std::process::Command::new("unshare");
    check.args(["-rm", "sh", "-c", script, "sh"]).arg(key_file.parent().unwrap());
    let said = check.arg(gridsum("node").get_program()).arg(config).output().unwrap();
    assert!(String::from_utf8_lossy(&said.stdout).contains("FAILED  it can note its votes"), "{said:?}");
}

#[test]
fn a_second_process_on_one_data_folder_is_refused() {
    let mut site = Site::prepare("http");
    site.nodes[0].start();
    until("it is up", || site.admin(0, "/healthz"));
    let mut second = site.nodes[1].command();
    let error = refusal(second.env("GRIDSUM_NODE_DATA_DIR", site.nodes[0].folder.data()));
    assert!(error.contains("data_dir") && error.contains("another process"), "{error}");
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    paths(folder).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn paths(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { paths(&path) } else { vec![path] }).collect()
}
