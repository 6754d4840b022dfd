//! Amendments while two operators lie, and others are killed.

use crate::deployment::{Deployment, METERS, eventually, row, secret};
use crate::support::sleep_until;
use crate::town::Town;
use gridsum_ceremony::files::read_secrets;
use gridsum_protocol::amendment::{Place, RosterChange};
use gridsum_protocol::application::Application;
use gridsum_protocol::roster::{Class, Enrolment};
use gridsum_protocol::{Interval, MeterId, wire};
use std::sync::atomic::Ordering::Relaxed;

const SEVEN: [usize; 7] = [1, 2, 3, 4, 5, 6, 7];
const LIARS: [usize; 2] = [4, 6];

#[test]
fn the_roster_and_the_committee_change_under_liars_and_kills() {
    upheaval("filibuster", 240, "--interval 4s --cutoff 4s --notice 3");
}

/// `STRATEGY=probe METERS=36000 cargo test -p gridsum-lab-cli --test epochs -- --ignored --nocapture`
#[test]
#[ignore = "by hand: it takes minutes, on 16 idle cores"]
fn the_same_with_any_strategy_at_any_size() {
    let setting = |name, default: &str| std::env::var(name).unwrap_or(default.into());
    let size = setting("METERS", "36000").parse().unwrap();
    let late = upheaval(&setting("STRATEGY", "all"), size, "--interval 10s --cutoff 8s --notice 3");
    assert_eq!(late, 0, "this machine cannot make so many reports in time");
}

/// The roster triples. Then operator 8 replaces 7 and all get a second worker, and then they drop it again.
///
/// With each change an honest node is killed, so for a while three are faulty and nothing may be decided.
/// Returns how many readings the test was too slow to send.
fn upheaval(strategy: &str, size: MeterId, schedule: &str) -> u64 {
    let mut it = Deployment::found(&SEVEN, Town::first_rows(size), schedule);
    it.corrupt(&LIARS, strategy);
    start_on_time(&mut it);
    let (town, next) = (Town::new(&it, size), [1, 2, 3, 4, 5, 6, 8]);
    let (enrol, remove) = town.change();
    it.write("enrol.csv", enrol);
    it.write("remove.csv", remove);
    let grown = it.ceremony("epoch1", &next, 2, "--after epoch0");
    it.run(
        0,
        &format!("epoch approve epoch1/committee.toml --dir op7 --fingerprint {}", grown.fingerprint()),
    );
    eventually("the nodes", || SEVEN.into_iter().all(|operator| it.is_ready((operator, 0))));

    let enrolled = std::thread::scope(|scope| {
        let meters = scope.spawn(|| town.live());
        let _ending = Ending(&town);
        sleep_until(grown.schedule().close(it.next_interval()) + 500);
        // Operator 1 misses the amendments, and must get them in order to vote.
        it.kill_node((1, 0));
        it.apply("roster change --enrol enrol.csv --remove remove.csv");
        it.start_node((1, 0));
        it.approve_until_adopted(0);
        assert!(it.run(0, "roster show").lines().count() > town.enrolled_at_last());

        next.into_iter().for_each(|operator| it.start_node((operator, 1)));
        it.start_node((8, 0));
        let handover = it.handover("epoch1");
        it.ceremony("epoch2", &next, 1, "--after epoch1");
        kill_across_cutoff(&mut it, handover - 2, 2);
        kill_across_cutoff(&mut it, handover - 1, 3);
        kill_across_cutoff(&mut it, handover, 8);

        let handover = it.handover("epoch2");
        town.end.store(handover + 1, Relaxed);
        kill_across_cutoff(&mut it, handover - 1, 5);
        meters.join().unwrap()
    });
    assert_eq!(enrolled, town.enrolled_at_last());
    let last = town.end.load(Relaxed) - 1;
    assert_eq!(it.publication(last).signed.summary.epoch, 2);
    it.run(0, &format!("audit --interval {last}"));
    assert_lies_were_heard_and_blamed_on_liars(&it);
    town.late.into_inner()
}

/// Each rival has four honest signatures in turn, which the liars pass off as certificates.
#[test]
fn rival_committees_that_liars_pretend_to_back_stop_neither_totals_nor_the_roster() {
    let mut it = filibustered("--interval 6s --cutoff 1s --notice 6");
    it.ceremony("one", &[1, 2, 3, 4, 5, 6, 8], 1, "--after epoch0");
    eventually("the nodes", || SEVEN.into_iter().all(|operator| it.is_ready((operator, 0))));
    it.publication(it.next_interval());
    let other = it.ceremony("other", &[9, 2, 3, 4, 5, 6, 7], 1, "--after epoch0");
    let approved = it.keys(2).approved(1);
    assert!(
        approved.iter().map(|it| it.fingerprint()).eq([other.fingerprint()]),
        "it ends the earlier approval"
    );
    for rival in ["one", "other"] {
        it.run(3, &format!("epoch wait {rival}/committee.toml --wait 0"));
    }
    // Only the first unpublished interval votes on them, and later ones can be published around it.
    for interval in 0..=it.next_interval() {
        assert_eq!(it.publication(interval).signed.summary.amendment, None);
    }
    it.write("enrol.csv", row(100, "Harbour", 100));
    it.amend("roster change --enrol enrol.csv");
    assert_lies_were_heard_and_blamed_on_liars(&it);
}

/// The liars' messages pile up while a node checks one piece of a change, and that is just when the next comes.
#[test]
fn liars_that_crowd_the_registrar_do_not_keep_the_utility_out() {
    let it = filibustered("--interval 2s --cutoff 1s --notice 600");
    eventually("the nodes", || SEVEN.into_iter().all(|operator| it.is_ready((operator, 0))));
    let (utility, keys) =
        (read_secrets(&it.path("utility.key")).unwrap().signing, secret(0).enrolment(0, Class::Household));
    let head = Place { sequence: 0, previous: it.committee("epoch0").fingerprint() };
    let rows = (100..430_000).map(|meter| ("Hill", Enrolment { meter, ..keys }));
    let (application, run) = Application::sign(0, head, RosterChange::split(&[], rows), &utility);
    let run: Vec<_> = run.iter().map(|piece| wire::encode_versioned(&(&application, piece))).collect();
    let hand_in = |operator| {
        for piece in &run {
            assert_eq!(
                it.ask((operator, 0), "/v1/amendments", Some(piece.clone())),
                Some((202, String::new()))
            );
        }
    };
    std::thread::scope(|scope| {
        for operator in SEVEN.into_iter().filter(|operator| !LIARS.contains(operator)) {
            scope.spawn(move || hand_in(operator));
        }
    });
    assert!(LIARS.iter().all(|&liar| it.folder_of(liar).score(0).sent > 0), "a liar crowded nobody");
}

fn filibustered(schedule: &str) -> Deployment {
    let meters = (1..=METERS).map(|meter| row(meter, "Harbour", meter)).collect();
    let mut it = Deployment::found(&SEVEN, meters, schedule);
    it.corrupt(&LIARS, "filibuster");
    start_on_time(&mut it);
    it
}

/// The first interval opens a second or two after the ceremony has begun. A node that first starts after that needs five
/// peers' notes, and the liars give none.
fn start_on_time(it: &mut Deployment) {
    SEVEN.into_iter().for_each(|operator| it.begin_record(operator));
    SEVEN.into_iter().for_each(|operator| it.start_node((operator, 0)));
}

/// Stops the meters if the test fails, since it waits for them.
struct Ending<'a>(&'a Town);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.end.store(0, Relaxed);
        }
    }
}

/// Kills an operator's first worker in the middle of an interval's reports, until after the cutoff.
fn kill_across_cutoff(it: &mut Deployment, interval: Interval, operator: usize) {
    let schedule = *it.committee("epoch0").schedule();
    sleep_until(schedule.opening(interval) + 600);
    it.kill_node((operator, 0));
    sleep_until(schedule.cutoff(interval) + 300);
    it.start_node((operator, 0));
}

fn assert_lies_were_heard_and_blamed_on_liars(it: &Deployment) {
    let scores = LIARS.map(|liar| it.folder_of(liar).score(0));
    eprintln!("{scores:?}");
    assert!(scores.iter().any(|score| score.sent > 0 && score.heard > 0), "{scores:?}");
    for name in it.files("logs", "").iter().filter(|name| !name.starts_with(['4', '6'])) {
        let log = std::fs::read_to_string(it.path("logs").join(name)).unwrap();
        assert!(!log.contains("panicked"), "{log}");
        let mut accusations = log.lines().filter(|line| line.contains("broke the protocol"));
        assert!(accusations.all(|line| line.contains("operator=4") || line.contains("operator=6")), "{log}");
    }
}
