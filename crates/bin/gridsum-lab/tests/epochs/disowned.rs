//! The utility keeps 49 meters of a district in its depot, applies for nothing, and lets one home's report through.

use crate::deployment::{Deployment, eventually, own_keys, reports, row};
use crate::stalls::metric;
use crate::support::sleep_until;
use gridsum_node::membership::ByTerm;
use gridsum_protocol::totals::Statement;
use gridsum_protocol::{Hash, wire};
use gridsum_register::{ApprovalFolder, Snapshot};
use rustix::process::Signal;
use std::ops::RangeInclusive;

const FOUR: [usize; 4] = [1, 2, 3, 4];

/// The district's statement for the first interval in which these meters are all listed.
fn statement_of(it: &Deployment, meters: RangeInclusive<u64>) -> Statement {
    statement_after(it, meters, 0)
}

/// The same, if they report no sooner than this long after each interval opens.
fn statement_after(it: &Deployment, meters: RangeInclusive<u64>, wait_ms: u64) -> Statement {
    let count = meters.clone().count() as u64;
    let (committee, mut statement) = (it.committee("epoch0"), None);
    eventually("an interval with every report on time", || {
        let interval = it.next_interval();
        let due = committee.schedule().opening(interval) + wait_ms;
        let reports = reports(&committee, interval, own_keys(meters.clone()));
        sleep_until(due);
        it.deliver(&committee, reports);
        statement = it.publication(interval).statements.into_iter().next().filter(|it| it.counted == count);
        statement.is_some()
    });
    statement.unwrap()
}

fn start(it: &mut Deployment) {
    FOUR.iter().for_each(|&operator| it.start_node((operator, 0)));
    eventually("the nodes", || FOUR.iter().all(|&operator| it.is_ready((operator, 0))));
}

#[test]
fn nodes_open_no_total_of_one_home_and_meters_in_a_depot_even_after_a_restart_without_their_register() {
    let rows = |meters: std::ops::Range<u64>| String::from_iter(meters.map(|it| row(it, "Harbour", it)));
    let mut it = Deployment::found(&FOUR, rows(1..151), "--interval 2s --cutoff 2s --notice 6");
    let gone = String::from_iter((1..=49).map(|meter| format!("{meter},,,,,removed\n")));
    it.write("register.csv", gone + &rows(50..151));
    FOUR.iter().for_each(|&operator| it.set(operator, "register = '../register.csv'"));
    start(&mut it);
    eventually("the alarms", || {
        FOUR.iter().all(|&operator| metric(&it, operator, "gridsum_districts_exposed") == 1)
    });
    let one_home = statement_of(&it, 1..=50);
    assert!(one_home.is_barred(), "{one_home:?}");
    assert_eq!(statement_of(&it, 1..=99).wh(), Some((1..=99).sum()));

    FOUR.iter().for_each(|&operator| it.kill_node((operator, 0)));
    std::fs::remove_file(it.path("register.csv")).unwrap();
    start(&mut it);
    let one_home = statement_of(&it, 1..=50);
    assert!(one_home.is_barred(), "{one_home:?}");
}

#[test]
fn a_register_that_is_cut_at_a_lines_end_acquits_no_meter_and_a_whole_line_does() {
    let rows = |meters: std::ops::Range<u64>| String::from_iter(meters.map(|it| row(it, "Harbour", it)));
    let mut it = Deployment::found(&FOUR, rows(1..151), "--interval 2s --cutoff 2s --notice 6");
    let gone = String::from_iter((1..=49).map(|meter| format!("{meter},,,,,removed\n")));
    FOUR.iter().for_each(|&operator| it.set(operator, "register = '../register.csv'"));
    // The last figure is of the meters that a register lacks, and shows that this one has been read.
    for (register, disowned, lacking) in
        [(rows(50..151) + &gone, 49, 0), (rows(50..140), 49, 11), (rows(1..149), 0, 2)]
    {
        it.write("register.csv", register);
        start(&mut it);
        eventually("the check", || {
            let figures = |operator| {
                ["disowned", "unregistered"].map(|of| metric(&it, operator, &format!("gridsum_meters_{of}")))
            };
            FOUR.iter().all(|&operator| figures(operator) == [disowned, lacking])
        });
        assert_eq!(statement_of(&it, 1..=50).is_barred(), disowned > 0);
        FOUR.iter().for_each(|&operator| it.kill_node((operator, 0)));
    }
}

/// A folder in the file's place fails the write, as a full disk does.
#[test]
fn a_snapshot_of_the_register_that_could_not_be_written_is_written_once_it_can_be() {
    let rows = String::from_iter((1..4).map(|it| row(it, "Harbour", it)));
    let mut it = Deployment::found(&FOUR, rows.clone(), "--interval 2s --cutoff 2s --notice 6");
    it.write("register.csv", rows);
    FOUR.iter().for_each(|&operator| it.set(operator, "register = '../register.csv'"));
    start(&mut it);
    let (log, snapshot) = (it.path("logs/1"), it.path("op1/data/register-snapshot"));
    eventually("the first snapshot", || snapshot.is_file());
    it.kill_node((1, 0));
    std::fs::remove_file(&snapshot).unwrap();
    std::fs::create_dir(&snapshot).unwrap();
    it.start_node((1, 0));
    let failed = || std::fs::read_to_string(&log).unwrap().contains("register-snapshot: ");
    eventually("the failure", || failed() && it.is_ready((1, 0)));
    let later = it.next_interval() + 2;
    eventually("the node to settle", || it.next_interval() > later);
    std::fs::remove_dir(&snapshot).unwrap();
    eventually("the snapshot", || snapshot.is_file());
}

/// Its lane for an interval before the removal may begin only now, and beside liars its count then decides.
#[test]
fn a_node_that_was_down_while_a_removal_took_effect_keeps_its_counts_for_the_intervals_before() {
    let rows = |meters: std::ops::Range<u64>| String::from_iter(meters.map(|it| row(it, "Harbour", it)));
    let mut it = Deployment::found(&FOUR, rows(1..151), "--interval 2s --cutoff 2s --notice 6");
    let gone = String::from_iter((1..=5).map(|meter| format!("{meter},,,,,removed\n")));
    // It lacks one meter, so a node warns after the first check of each run.
    it.write("register.csv", gone + &rows(6..150));
    FOUR.iter().for_each(|&operator| it.set(operator, "register = '../register.csv'"));
    start(&mut it);
    let (log, counts) = (it.path("logs/1"), it.path("op1/data/register-snapshot"));
    let warnings = || std::fs::read_to_string(&log).unwrap().matches("the register lacks").count();
    eventually("the first check", || warnings() > 0);
    let said = std::fs::read_to_string(&log).unwrap();
    assert!(said.contains("5 enrolled meter(s) are removed") && !said.contains("1, 2, 3, 4, 5"), "{said}");
    let named = std::fs::read_to_string(it.path("op1/data/disowned-meters.txt")).unwrap();
    assert_eq!(named, "1\n2\n3\n4\n5\n");

    it.write("gone.csv", (1..=5).map(|meter| format!("{meter}\n")).collect());
    let holds_from = it.amend("roster change --remove gone.csv");
    FOUR.iter().for_each(|&operator| it.kill_node((operator, 0)));
    // On a machine that is too slow for this, no interval from before the removal is left open.
    let is_in_time = it.next_interval() < holds_from;
    eventually("the removal to hold", || !is_in_time || it.next_interval() > holds_from + 1);
    let before = std::fs::read(&counts).unwrap();
    it.start_node((1, 0));
    eventually("the check after the restart", || std::fs::read(&counts).unwrap() != before);
    let (snapshot, ..): (Snapshot, ByTerm, Hash) =
        wire::decode_versioned(&std::fs::read(&counts).unwrap()).unwrap();
    let is_kept = || snapshot.terms[&0].disowned["Harbour"] == (1..=5).collect();
    assert!(!is_in_time || is_kept(), "the removed meters are cover again");
}

#[test]
fn workers_hear_from_their_leads_which_meters_are_disowned_and_discount_only_those_that_are_listed() {
    let rows = |meters: std::ops::Range<u64>| String::from_iter(meters.map(|it| row(it, "Harbour", it)));
    let mut it =
        Deployment::found_with_workers(&FOUR, 2, rows(1..111), "--interval 2s --cutoff 2s --notice 6");
    let gone = String::from_iter((1..=40).map(|meter| format!("{meter},,,,,removed\n")));
    it.write("register.csv", gone + &rows(41..111));
    FOUR.iter().for_each(|&operator| it.set(operator, "register = '../register.csv'"));
    let places = FOUR.map(|operator| [(operator, 0), (operator, 1)]).concat();
    places.iter().for_each(|&place| it.start_node(place));
    eventually("the nodes", || places.iter().all(|&place| it.is_ready(place)));
    eventually("the alarms", || {
        FOUR.iter().all(|&operator| metric(&it, operator, "gridsum_districts_exposed") == 1)
    });
    // Just after a start, a lead may begin its lane before it has read its register.
    eventually("a total of 50 homes", || statement_after(&it, 21..=90, 3_000).wh() == Some((21..=90).sum()));
    let too_few = statement_after(&it, 21..=89, 3_000);
    assert!(too_few.is_barred(), "{too_few:?}");
}

/// The registers suddenly disown all but one of so many meters.
fn after_a_mass_disowning(meters: u64, answer: impl Fn(&Deployment)) -> Statement {
    let gone = String::from_iter((1..meters).map(|meter| format!("{meter},,,,,removed\n")));
    after_an_export(meters, gone + &row(meters, "Harbour", meters), answer)
}

/// The registers suddenly say this of so many meters, and all of those report. Returns that interval's statement, once the
/// operators have restarted, and then done this.
fn after_an_export(meters: u64, register: String, answer: impl Fn(&Deployment)) -> Statement {
    let rows = |meters: RangeInclusive<u64>| String::from_iter(meters.map(|it| row(it, "Harbour", it)));
    let mut it = Deployment::found(&FOUR, rows(1..=meters), "--interval 4s --cutoff 8s --notice 6");
    it.write("sound.csv", rows(1..=meters));
    it.write("register.csv", register);
    FOUR.iter().for_each(|&operator| it.set(operator, "register = '../register.csv'"));
    let start = |it: &mut Deployment| {
        FOUR.iter().for_each(|&operator| it.start_node((operator, 0)));
        let waits = |operator| it.path(&format!("op{operator}/data/disowned-meters.unconfirmed")).exists();
        eventually("the checks", || FOUR.into_iter().all(waits));
    };
    start(&mut it);
    FOUR.iter().for_each(|&operator| it.kill_node((operator, 0)));
    std::fs::remove_file(it.path("register.csv")).unwrap();
    start(&mut it);

    let (committee, interval) = (it.committee("epoch0"), it.next_interval() + 2);
    let reports = reports(&committee, interval, own_keys(1..=meters));
    std::thread::scope(|scope| {
        scope.spawn(|| it.deliver(&committee, reports));
        let overdue = committee.schedule().cutoff(interval) + 3_000;
        sleep_until(overdue);
        assert_eq!(FOUR.map(|operator| metric(&it, operator, "gridsum_disowning_unconfirmed")), [1; 4]);
        it.run(3, &format!("totals --interval {interval}"));
        answer(&it);
    });
    it.publication(interval).statements.remove(0)
}

#[test]
fn totals_wait_in_a_mass_disowning_and_show_no_home_once_the_operators_confirm_it() {
    let one_home = after_a_mass_disowning(1100, |it| {
        for operator in FOUR {
            let file = it.path(&format!("op{operator}/data/disowned-meters"));
            std::fs::rename(file.with_extension("unconfirmed"), file).unwrap();
        }
    });
    assert!(one_home.is_barred() && one_home.counted == 1100, "{one_home:?}");
}

#[test]
fn a_bad_export_leaves_no_meter_disowned_that_the_last_good_one_lacks() {
    let whole = after_a_mass_disowning(120, |it| it.write("register.csv", row(120, "Harbour", 120)));
    assert_eq!(whole.wh(), Some((1..=120).sum()));
}

#[test]
fn a_bad_export_that_all_operators_share_costs_no_total_and_no_reading_once_it_is_mended() {
    let whole = after_a_mass_disowning(1100, |it| {
        std::fs::rename(it.path("sound.csv"), it.path("register.csv")).unwrap()
    });
    assert_eq!((whole.counted, whole.wh()), (1100, Some((1..=1100).sum())));
}

#[test]
fn nor_does_it_in_a_small_town() {
    let whole = after_a_mass_disowning(60, |it| {
        std::fs::rename(it.path("sound.csv"), it.path("register.csv")).unwrap()
    });
    assert_eq!((whole.counted, whole.wh()), (60, Some((1..=60).sum())));
}

#[test]
fn nor_does_one_that_respells_every_district() {
    let respelt = String::from_iter((1..=60).map(|it| row(it, "HARBOUR", it)));
    let whole = after_an_export(60, respelt, |it| {
        std::fs::rename(it.path("sound.csv"), it.path("register.csv")).unwrap()
    });
    assert_eq!((whole.counted, whole.wh()), (60, Some((1..=60).sum())));
}

/// Harbour has so many meters. The registers have the first 50 in a depot, and say that any others are removed.
fn with_harbour_in_a_depot(meters: u64) -> Deployment {
    let rows = |meters: RangeInclusive<u64>, name| String::from_iter(meters.map(|it| row(it, name, it)));
    let (hill, schedule) = (rows(101..=170, "Hill"), "--interval 2s --cutoff 2s --notice 6");
    let mut it = Deployment::found(&FOUR, rows(1..=meters, "Harbour") + &hill, schedule);
    let removed = String::from_iter((51..=meters).map(|meter| format!("{meter},,,,,removed\n")));
    it.write("register.csv", rows(1..=50, "Depot") + &removed + &hill);
    FOUR.iter().for_each(|&operator| it.set(operator, "register = '../register.csv'"));
    start(&mut it);
    eventually("the alarms", || {
        FOUR.iter().all(|&operator| metric(&it, operator, "gridsum_districts_exposed") == 1)
    });
    it
}

#[test]
fn a_district_that_has_gone_to_a_depot_shows_no_home_that_the_registers_call_removed() {
    let one_home = statement_of(&with_harbour_in_a_depot(51), 1..=51);
    assert!(one_home.is_barred(), "{one_home:?}");
}

fn awaits_register(it: &Deployment, operator: usize) -> bool {
    let answer = it.ask((operator, 0), "/readyz", None);
    answer.is_some_and(|(status, why)| status == 503 && why.contains("first read its register"))
}

/// Three registers are missing. The fourth is a pipe, which hangs as a lost mount does.
#[test]
fn nor_any_home_while_they_have_never_been_read() {
    let rows = |meters: std::ops::Range<u64>| String::from_iter(meters.map(|it| row(it, "Harbour", it)));
    let mut it = Deployment::found(&FOUR, rows(1..151), "--interval 4s --cutoff 8s --notice 6");
    let register = String::from_iter((1..=49).map(|meter| format!("{meter},,,,,removed\n"))) + &rows(50..151);
    it.write("late.csv", register);
    assert!(std::process::Command::new("mkfifo").arg(it.path("hung.csv")).status().unwrap().success());
    (1..=3).for_each(|operator| it.set(operator, "register = '../register.csv'"));
    it.set(4, "register = '../hung.csv'");
    FOUR.iter().for_each(|&operator| it.start_node((operator, 0)));
    let is_told =
        |operator| awaits_register(&it, operator) && metric(&it, operator, "gridsum_register_failing") == 1;
    eventually("the nodes to say why they wait", || FOUR.into_iter().all(is_told));

    let (committee, interval) = (it.committee("epoch0"), it.next_interval() + 1);
    let reports = reports(&committee, interval, own_keys(1..=50));
    std::thread::scope(|scope| {
        scope.spawn(|| it.deliver(&committee, reports));
        let overdue = committee.schedule().cutoff(interval) + 3_000;
        sleep_until(overdue);
        it.run(3, &format!("totals --interval {interval}"));
        std::fs::copy(it.path("late.csv"), it.path("register.new")).unwrap();
        std::fs::rename(it.path("register.new"), it.path("register.csv")).unwrap();
    });
    let one_home = it.publication(interval).statements.remove(0);
    assert!(one_home.is_barred() && one_home.counted == 50, "{one_home:?}");
    assert_eq!(statement_of(&it, 1..=99).wh(), Some((1..=99).sum()));

    eventually("the fourth to wait on", || is_told(4));
    std::fs::write(it.path("hung.csv"), std::fs::read(it.path("late.csv")).unwrap()).unwrap();
    eventually("its register", || it.is_ready((4, 0)));
}

#[test]
fn a_node_that_has_never_read_its_register_tries_again_before_the_next_interval() {
    let rows = String::from_iter((1..=50).map(|it| row(it, "Harbour", it)));
    let mut it = Deployment::found(&FOUR, rows.clone(), "--interval 15m --cutoff 60s --notice 6");
    it.set(1, "register = '../register.csv'");
    eventually("the first interval", || it.next_interval() > 0);
    it.start_node((1, 0));
    let log = it.path("logs/1");
    eventually("a failure", || std::fs::read_to_string(&log).unwrap().contains("cannot use the register"));
    it.write("register.new", rows);
    std::fs::rename(it.path("register.new"), it.path("register.csv")).unwrap();
    eventually("the check", || it.path("op1/data/disowned-meters").exists());
    assert_eq!(it.next_interval(), 1);
}

#[test]
fn nor_a_new_home_that_is_approved_while_they_cannot_be_read() {
    let mut it = with_harbour_in_a_depot(50);
    FOUR.iter().for_each(|&operator| it.kill_node((operator, 0)));
    std::fs::remove_file(it.path("register.csv")).unwrap();
    start(&mut it);
    it.write("home.csv", row(51, "Harbour", 51));
    let holds_from = it.amend("roster change --enrol home.csv");
    eventually("the change to hold", || it.next_interval() >= holds_from);
    let one_home = statement_of(&it, 1..=51);
    assert!(one_home.is_barred(), "{one_home:?}");
}

/// These nodes lose their data folders, and read this register once, before they hear of any change.
fn wipe(it: &mut Deployment, wiped: &[usize], register: String) {
    let others =
        Vec::from_iter(FOUR.into_iter().filter(|it| !wiped.contains(it)).map(|operator| (operator, 0)));
    it.write("register.csv", register);
    for &operator in wiped {
        it.kill_node((operator, 0));
        std::fs::remove_dir_all(it.path(&format!("op{operator}/data"))).unwrap();
        it.set(operator, "register = '../register.csv'");
    }
    others.iter().for_each(|&place| it.signal(place, Signal::STOP));
    others.iter().for_each(|&place| it.await_stop(place));
    wiped.iter().for_each(|&operator| it.start_node((operator, 0)));
    let has_checked = |operator| it.path(&format!("op{operator}/data/disowned-meters")).exists();
    eventually("the first checks", || wiped.iter().all(has_checked));
    std::fs::remove_file(it.path("register.csv")).unwrap();
    others.iter().for_each(|&place| it.signal(place, Signal::CONT));
}

#[test]
fn a_wiped_node_is_not_ready_before_it_has_checked_the_meters_that_were_enrolled_later() {
    let rows = String::from_iter((1..=60).map(|it| row(it, "Harbour", it)));
    let mut it = Deployment::found(&FOUR, rows.clone(), "--interval 2s --cutoff 2s --notice 3");
    start(&mut it);
    it.write("later.csv", row(61, "Harbour", 61));
    let holds_from = it.amend("roster change --enrol later.csv");
    it.publication(holds_from);

    wipe(&mut it, &[1], rows + "61,,,,,removed\n");
    eventually("the node", || it.is_ready((1, 0)));
    assert_eq!(metric(&it, 1, "gridsum_meters_disowned"), 1);
}

/// Twelve homes have new devices, so the register disowns them under the first roster.
#[test]
fn wiped_nodes_disown_no_meter_for_a_row_that_has_since_been_changed() {
    let rows = |meters: RangeInclusive<u64>, name| String::from_iter(meters.map(|it| row(it, name, it)));
    let swapped = String::from_iter((1..=12).map(|it| row(it, "Harbour", it + 100)));
    let mut it =
        Deployment::found(&FOUR, swapped + &rows(13..=60, "Harbour"), "--interval 2s --cutoff 2s --notice 3");
    start(&mut it);
    it.write("swaps.csv", rows(1..=12, "Harbour"));
    let holds_from = it.amend("roster change --enrol swaps.csv --at-once");
    it.publication(holds_from);

    // A restore sets approvals aside. Three of the four have approved the swaps.
    let approvals = |it: &Deployment| {
        [1, 2, 3]
            .map(|op| ApprovalFolder::beside(&it.path(&format!("op{op}/keys/operator.key"))).read().unwrap())
    };
    let approved = approvals(&it);
    assert!(approved.iter().any(|it| !it.is_empty()));
    for folder in
        [1, 2, 3].map(|op| it.path(&format!("op{op}/keys/approved-rows"))).iter().filter(|it| it.exists())
    {
        std::fs::rename(folder, folder.with_extension("old")).unwrap();
    }
    wipe(&mut it, &[1, 2, 3], rows(1..=60, "Harbour"));
    eventually("the approvals of adopted rows", || approvals(&it) == approved);
    eventually("the nodes", || FOUR.iter().all(|&operator| it.is_ready((operator, 0))));
    assert_eq!(statement_of(&it, 1..=60).wh(), Some((1..=60).sum()));
}

#[test]
fn a_district_that_is_renamed_has_its_total_before_and_after() {
    let rows = |name| String::from_iter((1..=60).map(|it| row(it, name, it)));
    let mut it = Deployment::found(&FOUR, rows("Harbour"), "--interval 2s --cutoff 2s --notice 3");
    let header = "meter,district,class,signing_key,exchange_key,status,also\n".to_owned();
    it.write("register.csv", header + &rows("Port").replace('\n', ",,Harbour\n"));
    FOUR.iter().for_each(|&operator| it.set(operator, "register = '../register.csv'"));
    start(&mut it);
    let total = |it: &Deployment| Some(statement_of(it, 1..=60)).map(|it| (it.wh(), it.district.unwrap()));
    assert_eq!(total(&it), Some((Some(1830), "Harbour".into())));
    it.write("renaming.csv", rows("Port"));
    it.publication(it.amend("roster change --enrol renaming.csv"));
    assert_eq!(total(&it), Some((Some(1830), "Port".into())));
}
