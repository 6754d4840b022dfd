//! Real nodes whose machines' wall clocks are stepped, underneath every library that they use.

use crate::deployment::{Deployment, METERS, eventually, reports, row};
use gridsum_fixtures::process::expect;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::status::Status;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;

const FOUR: [usize; 4] = [1, 2, 3, 4];
const DAY_MS: i64 = 86_400_000;

/// A committee of four does not outlast two nodes that stay cut off.
#[test]
fn a_clock_that_is_wrong_for_a_moment_cuts_no_node_off() {
    let it = start();
    for operator in [1, 2] {
        set_clock(&it, operator, DAY_MS / 48);
        await_jump(&it, operator);
        set_clock(&it, operator, 0);
    }
    assert_a_reading_is_saved(&it);
    eventually("every link", || FOUR.iter().all(|&op| status(&it, op).unwrap().peers.iter().all(|p| p.up)));
}

#[test]
fn a_quorum_of_clocks_that_jump_a_day_ahead_signs_no_future_interval_even_after_a_restart() {
    let (mut it, quorum) = (start(), [1, 2, 3]);
    quorum.into_iter().for_each(|operator| set_clock(&it, operator, DAY_MS));
    quorum.into_iter().for_each(|operator| await_jump(&it, operator));
    it.publication(it.next_interval());
    assert_nothing_early(&it);

    restart(&mut it, &quorum, false);
    let waits = |status: Status| status.trouble.is_some_and(|trouble| trouble.contains("wall clock"));
    eventually("the nodes to doubt their clocks", || {
        quorum.iter().all(|&op| status(&it, op).is_some_and(waits))
    });
    assert!(quorum.iter().all(|&operator| status(&it, operator).unwrap().intervals.is_empty()));
    assert_nothing_early(&it);

    quorum.into_iter().for_each(|operator| set_clock(&it, operator, 0));
    assert_a_reading_is_saved(&it);
}

#[test]
fn such_a_quorum_goes_on_after_a_restart_by_the_time_that_it_inherits() {
    let (mut it, quorum) = (start(), [1, 2, 3]);
    await_kept_times(&it);
    quorum.into_iter().for_each(|operator| set_clock(&it, operator, DAY_MS));
    quorum.into_iter().for_each(|operator| await_jump(&it, operator));
    restart(&mut it, &quorum, true);
    it.publication(it.next_interval());
    assert_nothing_early(&it);
}

/// A minute is little enough for a clock to fit the disk.
#[test]
fn a_jump_of_all_clocks_is_ignored_though_all_nodes_restart_during_it() {
    let mut it = start();
    await_kept_times(&it);
    assert_a_reading_is_saved(&it);
    FOUR.into_iter().for_each(|operator| set_clock(&it, operator, 60_000));
    restart(&mut it, &FOUR, true);
    it.publication(it.next_interval() + 1);
    assert_nothing_early(&it);
    assert_a_reading_is_saved(&it);
}

/// Two of four are `2f`. The readings reach the two others on time.
#[test]
fn machines_that_boot_during_a_jump_of_all_clocks_end_no_interval_early() {
    let mut it = start();
    await_kept_times(&it);
    assert_a_reading_is_saved(&it);
    FOUR.into_iter().for_each(|operator| set_clock(&it, operator, 30_000));
    for operator in [1, 2] {
        it.kill_node((operator, 0));
        std::fs::remove_dir_all(it.path(&format!("run/{operator}"))).unwrap();
        start_node(&mut it, operator);
    }
    it.publication(it.next_interval() + 1);
    assert_nothing_early(&it);
    assert_a_reading_is_saved(&it);
}

fn assert_nothing_early(it: &Deployment) {
    let published = FOUR.map(|operator| status(it, operator).unwrap().next);
    assert!(published.iter().all(|next| *next <= it.next_interval()), "{published:?}");
}

/// After a boot or a long stop there is no time to inherit.
fn restart(it: &mut Deployment, operators: &[usize], may_inherit: bool) {
    operators.iter().for_each(|&operator| it.kill_node((operator, 0)));
    for &operator in operators {
        if let Some(file) = kept_time(it, operator).filter(|_| !may_inherit) {
            std::fs::remove_file(file).unwrap();
        }
        start_node(it, operator);
    }
    eventually("the nodes to answer", || operators.iter().all(|&operator| status(it, operator).is_some()));
}

fn await_kept_times(it: &Deployment) {
    eventually("their time", || FOUR.iter().all(|&operator| kept_time(it, operator).is_some()));
}

fn kept_time(it: &Deployment, operator: usize) -> Option<PathBuf> {
    let files = std::fs::read_dir(it.path(&format!("run/{operator}"))).ok()?;
    files.flatten().map(|file| file.path()).find(|file| file.extension().is_some_and(|it| it == "time"))
}

fn start() -> Deployment {
    let meters = (1..=METERS).map(|meter| row(meter, "Harbour", meter)).collect();
    let mut it = Deployment::found(&FOUR, meters, "--interval 2s --cutoff 2s --notice 6");
    it.write("wall_clock.c", include_str!("wall_clock.c").into());
    let compile = ["-shared", "-fPIC", "-o", "wall_clock.so", "wall_clock.c"];
    expect(0, Command::new("cc").args(compile).current_dir(it.path("")));
    for operator in FOUR {
        set_clock(&it, operator, 0);
        start_node(&mut it, operator);
    }
    eventually("the nodes", || FOUR.iter().all(|&operator| it.is_ready((operator, 0))));
    it
}

fn start_node(it: &mut Deployment, operator: usize) {
    let (library, file) = (it.path("wall_clock.so"), it.path(&format!("clock{operator}")));
    it.start_node_with((operator, 0), &[("LD_PRELOAD", library), ("WALL_CLOCK_FILE", file)]);
}

/// The node has the file mapped, so it must never be shorter than the number.
fn set_clock(it: &Deployment, operator: usize, ahead_ms: i64) {
    let path = it.path(&format!("clock{operator}"));
    let mut file = File::options().write(true).create(true).truncate(false).open(path).unwrap();
    file.write_all(&ahead_ms.to_ne_bytes()).unwrap();
}

/// Waits until operator 4, whose clock is right, has had a message that was sent by the wrong clock.
fn await_jump(it: &Deployment, operator: usize) {
    let offset_ms = || status(it, 4)?.peers[operator - 1].clock_offset_ms;
    eventually("the jump to show", || offset_ms().is_some_and(|offset_ms| offset_ms > 1_000_000));
}

/// On a loaded machine a reading can miss a cutoff of 2 s, so the next interval is tried then.
fn assert_a_reading_is_saved(it: &Deployment) {
    let committee = it.committee("epoch0");
    eventually("a saved reading", || {
        it.deliver(&committee, reports(&committee, it.next_interval(), [(1, 1)]))[0].outcome
            == Some(Verdict::Saved)
    });
}

fn status(it: &Deployment, operator: usize) -> Option<Status> {
    serde_json::from_str(&it.ask((operator, 0), "/v1/status", None)?.1).ok()
}
