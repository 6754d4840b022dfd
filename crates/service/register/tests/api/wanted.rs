//! The utility's plan, and devices that a register plans.

use crate::operator::{Operator, enrolment, signed_for};
use gridsum_crypto::Point;
use gridsum_protocol::Interval;
use gridsum_protocol::amendment::{Change, Overlap};
use gridsum_protocol::application::Objection::*;
use gridsum_protocol::period::Moment;
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::{Enrolment, Roster};
use gridsum_protocol::row::utc;
use gridsum_register::roster_csv::WantedRoster;
use gridsum_register::{Basis, Ceiling, Miss, Plan, Register, RosterCheck, RowChange, Situation, is_swap};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;

const NOTICE: u64 = 12;

/// The numbers of keys that a file may hold.
fn usable_keys() -> impl Iterator<Item = u8> {
    (4..).filter(|keys| Point([*keys; 32]).is_usable())
}

fn new_keys() -> u8 {
    usable_keys().nth(1).unwrap()
}

fn harbour() -> Operator {
    let (mut operator, keys) = (Operator::new(&[]), usable_keys().next().unwrap());
    operator.first = Roster::new((0..200).map(|meter| ("Harbour", enrolment(meter, keys)))).unwrap();
    operator
}

/// Here an interval lasts a second.
fn line(meter: u64, keys: u8, status: &str, from: Option<Interval>) -> String {
    let from = from.map(|interval| utc(interval * 1000).to_string()).unwrap_or_default();
    format!("{meter},Harbour,household,{0},{0},{status},{from}\n", hex::encode([keys; 32]))
}

fn installed(meters: impl IntoIterator<Item = u64>) -> String {
    let keys = usable_keys().next().unwrap();
    meters.into_iter().map(|meter| line(meter, keys, "", None)).collect()
}

/// A committee that adopts whatever is due, as nodes would.
struct Town {
    operator: Operator,
    /// When each change was adopted, and the meters that overlap in it.
    adoptions: Vec<(Interval, Vec<u64>)>,
    holding_from: Vec<Interval>,
    /// The places in the history of the changes that were made at once.
    without_overlap: Vec<usize>,
    /// When the handover is adopted, if one is announced.
    handover_due: Option<Interval>,
    no_change_before: Interval,
    /// The rows that wait with the operators.
    waiting: Vec<Enrolment>,
    /// What the last plan said would not hold.
    misses: Vec<(u64, Miss)>,
    /// A file that was read earlier, and takes the place of the next.
    kept: Option<WantedRoster>,
}

impl Town {
    fn new() -> Self {
        Self {
            operator: harbour(),
            adoptions: Vec::new(),
            holding_from: Vec::new(),
            without_overlap: Vec::new(),
            handover_due: None,
            no_change_before: 0,
            waiting: Vec::new(),
            misses: Vec::new(),
            kept: None,
        }
    }

    /// Returns how many rows are due, held back and dated.
    fn sync(&mut self, file: &str, now: Interval, adopts: bool) -> anyhow::Result<[usize; 3]> {
        let (first, adopted) = (&self.operator.first, Vec::from_iter(&self.operator.adopted));
        let mut registry = Registry::new(first);
        adopted.iter().for_each(|change| registry.apply(change));
        let zone = utc(0).in_tz("UTC").unwrap().time_zone().clone();
        let second = |moment: Moment| moment.at(&zone).as_second().try_into().ok();
        let mut wanted = WantedRoster::parse(file.as_bytes(), &registry, second)?;
        if let Some(kept) = self.kept.take() {
            wanted = kept;
            wanted.keep_up_with(&registry);
        }
        let last = self.adoptions.last().map_or(0, |(at, _)| *at);
        let overlap = self.adoptions.iter().rfind(|(_, meters)| !meters.is_empty()).map(|(at, _)| *at);
        let overlap = overlap.filter(|at| at + NOTICE > last);
        self.holding_from.resize(adopted.len(), last + NOTICE);
        let overlap_of =
            |at| if self.without_overlap.contains(&at) { Overlap::None } else { Overlap::ForANotice };
        let at = Situation {
            overlaps: &Vec::from_iter((0..adopted.len()).map(overlap_of)),
            at_once: &[],
            holding_from: &self.holding_from,
            first,
            adopted: &adopted,
            adopted_in: &Vec::from_iter(self.adoptions.iter().map(|(at, _)| *at)),
            overlaps_end_due: overlap.map(|at| at + NOTICE),
            handover_due: self.handover_due,
            no_change_before: self.no_change_before,
            now,
            notice: NOTICE,
            faults: 2,
            foresight: 96,
            is_followed: true,
        };
        let mut plan = Plan::new(&wanted, &registry, &at)?;
        plan.keep_remedies(self.waiting.iter().map(|row| RowChange::Enrol("Harbour", row)));
        let swaps: Vec<_> =
            plan.due.iter().filter(|row| is_swap(&registry, **row)).map(|row| row.meter()).collect();
        let coming = self.adoptions.iter().filter(|(at, _)| at + NOTICE > now).count();
        let rows = RowChange::pack(plan.due.clone())
            .pop()
            .filter(|_| coming < 3 || !swaps.is_empty())
            .map(|it| (Change::Roster(it), swaps));
        let end = overlap.filter(|at| at + NOTICE <= now).map(|_| (Change::OverlapEnd, Vec::new()));
        self.misses = plan.misses(None);
        // For the roster, a handover is a change of nothing that goes before all others.
        let handover = self.handover_due.take_if(|due| *due <= now).map(|_| (Change::OverlapEnd, Vec::new()));
        if let Some((change, swaps)) = handover.or(rows).or(end).filter(|_| adopts) {
            self.operator.adopted.push(change);
            self.adoptions.push((now, swaps));
        }
        Ok([plan.due.len(), plan.deferred.len(), plan.dated.len()])
    }

    /// From when a meter's new key counts, and from when its old one does not.
    fn overlap(&self, meter: u64) -> (Interval, Interval) {
        let at = self.adoptions.iter().position(|(_, meters)| meters.contains(&meter)).unwrap();
        let from = self.adoptions[at].0 + NOTICE;
        (from, self.adoptions.iter().find(|(at, _)| *at >= from).unwrap().0 + NOTICE)
    }

    /// From when each of a meter's rows holds.
    fn holds_from(&self, meter: u64) -> Vec<Interval> {
        let names = |change: &Change| matches!(change, Change::Roster(rows) if RowChange::all_of(rows).any(|row| row.meter() == meter));
        let all = self.operator.adopted.iter().zip(&self.adoptions);
        all.filter(|(change, _)| names(change)).map(|(_, (at, _))| at + NOTICE).collect()
    }

    /// Follows a file, and returns the meters of which any plan has said that they miss their dates.
    fn follow(&mut self, file: &str, intervals: std::ops::Range<Interval>) -> BTreeMap<u64, Miss> {
        let pass = |now| self.sync(file, now, true).map(|_| self.misses.clone()).unwrap();
        intervals.flat_map(pass).collect()
    }
}

#[test]
fn both_devices_count_from_an_hour_before_a_visit_to_two_hours_after_though_other_rows_come() {
    let (mut town, mut file) = (Town::new(), installed(0..200) + &line(7, new_keys(), "planned", Some(100)));
    for now in 0..130 {
        file += &if now == 86 { line(500, new_keys(), "", None) } else { String::new() };
        let expected = match now {
            ..84 => [0, 0, 1],
            84 | 86 => [1, 0, 0],
            _ => [0, 0, 0],
        };
        assert_eq!(town.sync(&file, now, true).unwrap(), expected, "in interval {now}");
    }
    assert_eq!(town.overlap(7), (96, 108));
}

#[test]
fn a_file_that_is_followed_still_speaks_for_a_meter_that_another_command_has_moved() {
    let (mut town, file) = (Town::new(), installed(0..200));
    let read = WantedRoster::parse(file.as_bytes(), &Registry::new(&town.operator.first), |_| None).unwrap();
    assert_eq!(town.sync(&file.replacen("Harbour", "Hill", 1), 0, true).unwrap(), [1, 0, 0]);
    town.kept = Some(read);
    assert_eq!(town.sync(&file, 20, true).unwrap(), [1, 0, 0]);
    assert_eq!(town.operator.roster(), town.operator.first);
    let twice = Town::new().sync(&(file + &installed([7])), 0, false).unwrap_err();
    assert!(twice.to_string().contains("lines 8 and 201 both name meter 7"), "{twice}");
}

/// How many homes lose each number of intervals, counting that of the visit. Meters are added all the while.
fn losses(swaps: u64, liars: u64) -> BTreeMap<u64, u32> {
    let mut losses = BTreeMap::new();
    for seed in 0..14 {
        let (mut town, mut random) = (Town::new(), StdRng::seed_from_u64(seed));
        let visits = Vec::from_iter((0..swaps).map(|meter| (meter, random.random_range(40..72))));
        let mut file = installed(0..200);
        file.extend(visits.iter().map(|&(meter, visit)| line(meter, new_keys(), "", Some(visit))));
        for now in 0..100 {
            file.extend((now < 70 && random.random_bool(0.3)).then(|| line(500 + now, new_keys(), "", None)));
            town.sync(&file, now, (now + seed) % 7 >= liars).unwrap();
        }
        assert_eq!(town.sync(&file, 100, true).unwrap(), [0; 3]);
        for (meter, visit) in visits {
            let (from, until) = town.overlap(meter);
            *losses.entry(from.max(visit + 1) - until.min(visit)).or_default() += 1;
        }
    }
    println!("{swaps} swaps in a working day, {liars} liars: {losses:?}");
    losses
}

#[test]
fn a_home_loses_only_the_interval_of_the_visit_however_crowded_the_day() {
    for swaps in [1, 3, 10, 50] {
        assert_eq!(Vec::from_iter(losses(swaps, 0).into_keys()), [1]);
    }
}

#[test]
fn liars_that_leave_changes_out_cost_a_home_at_most_an_interval_each() {
    for swaps in [1, 3, 10, 50] {
        assert!(losses(swaps, 2).into_keys().all(|lost| lost <= 3));
    }
}

#[test]
fn a_meter_that_the_file_lacks_goes_at_once_and_a_dated_one_comes_or_goes_at_its_date() {
    let mut town = Town::new();
    let file = installed(1..200) + &line(1, 0, "removed", Some(50)) + &line(500, new_keys(), "", Some(60));
    for now in 0..80 {
        town.sync(&file, now, true).unwrap();
    }
    assert_eq!(Vec::from_iter(town.adoptions.iter().map(|(at, _)| at + NOTICE)), [NOTICE, 50, 60]);
    assert_eq!(
        [0, 1, 2, 500].map(|it| town.operator.roster().find(it).is_some()),
        [false, false, true, true]
    );
}

#[test]
fn a_roll_out_with_more_dates_than_nodes_allow_changes_enrols_no_home_late() {
    let dated = (0..6).map(|it| line(500 + it, new_keys(), "", Some(16 + 2 * it)));
    let mut town = Town::new();
    assert_eq!(town.follow(&(installed(0..200) + &String::from_iter(dated)), 0..40), [].into());
    assert_eq!(Vec::from_iter((500..506).flat_map(|it| town.holds_from(it))), [16, 18, 20, 20, 20, 20]);
}

#[test]
fn a_removal_that_gets_no_turn_is_never_early_and_is_named_from_the_first_plan_on() {
    let file = installed(0..200) + &String::from_iter((0..4).map(|it| line(it, 0, "removed", Some(50 + it))));
    let mut town = Town::new();
    assert_eq!(town.follow(&file, 0..1), [(3, Miss::Late(53, 62))].into());
    town.follow(&file, 1..70);
    assert_eq!(Vec::from_iter((0..4).flat_map(|it| town.holds_from(it))), [50, 51, 52, 62]);
}

/// Swaps, new homes, removals and undated rows fall at random in a working day, as does a handover.
#[test]
fn no_mix_of_dated_rows_loses_a_reading_and_each_late_one_is_named() {
    for seed in 0..30 {
        let (mut town, mut random) = (Town::new(), StdRng::seed_from_u64(seed));
        town.handover_due = Some(random.random_range(20..70));
        let [swaps, homes, removals] = [0, 500, 100].map(|first| {
            let count = random.random_range(0..12);
            Vec::from_iter((first..first + count).map(|meter| (meter, random.random_range(40..72))))
        });
        let (mut file, mut missed) = (installed(0..200), BTreeMap::new());
        file.extend(swaps.iter().chain(&homes).map(|&(meter, date)| line(meter, new_keys(), "", Some(date))));
        file.extend(removals.iter().map(|&(meter, date)| line(meter, 0, "removed", Some(date))));
        for now in 0..110 {
            file.extend((now < 70 && random.random_bool(0.2)).then(|| line(900 + now, new_keys(), "", None)));
            missed.extend(town.follow(&file, now..now + 1));
        }
        assert_eq!(town.sync(&file, 110, true).unwrap(), [0; 3]);
        for (meter, visit) in swaps {
            let (from, until) = town.overlap(meter);
            assert!(
                (from..until).contains(&visit) && until < from + 2 * NOTICE,
                "seed {seed}, meter {meter}"
            );
        }
        for (meter, date) in homes {
            assert!(town.holds_from(meter)[0] <= date, "seed {seed}, meter {meter}");
        }
        for (meter, date) in removals {
            let from = town.holds_from(meter)[0];
            assert!(
                from == date || (from > date && missed.contains_key(&meter)),
                "seed {seed}, meter {meter}"
            );
        }
    }
}

#[test]
fn a_line_holds_until_its_meters_dated_one_though_the_roster_is_as_that_says() {
    let (mut town, away) = (Town::new(), installed([0]).replace("Harbour", "Hill"));
    let back = line(0, usable_keys().next().unwrap(), "", Some(60));
    let temporary = line(500, new_keys(), "", None) + &line(500, 0, "removed", Some(50));
    assert_eq!(town.follow(&(installed(1..200) + &away + &back + &temporary), 0..80), [].into());
    assert_eq!([500, 0].map(|meter| town.holds_from(meter)), [[NOTICE, 50], [NOTICE, 60]]);
}

#[test]
fn a_dated_line_that_was_adopted_hides_no_removal_and_no_new_date() {
    let (mut town, swap) = (Town::new(), |date| line(0, new_keys(), "planned", Some(date)));
    assert_eq!(town.follow(&(installed(0..200) + &swap(30)), 0..20), [].into());
    assert_eq!(town.follow(&(installed(0..200) + &swap(300)), 20..21), [(0, Miss::Early(300))].into());
    let gone = line(0, 0, "removed", None) + &installed(1..200) + &swap(30);
    assert_eq!(town.follow(&gone, 40..41), [(0, Miss::Contradicted(1, 201))].into());

    // The same lines are in order where the meter has been removed, and then comes back.
    let mut town = Town::new();
    assert_eq!((town.follow(&gone, 0..31), town.holds_from(0)), ([].into(), vec![NOTICE, 30]));
    // After that, the removal may be a new one.
    assert_eq!(town.follow(&gone, 31..40), [(0, Miss::Contradicted(1, 201))].into());
    assert_eq!(town.holds_from(0), [NOTICE, 30]);
}

#[test]
fn a_first_heading_may_have_a_digit_and_other_columns_may_have_dates() {
    let rows = (0..200).map(|meter| format!("871{meter},{meter},Harbour,2031-01-01\n"));
    let file = "EAN18,meter,district,inspection\n".to_owned() + &String::from_iter(rows);
    assert_eq!(Town::new().sync(&file, 0, true).unwrap(), [0; 3]);
}

#[test]
fn a_row_that_only_ends_an_overlap_needs_no_grounds_and_takes_nothing_of_the_allowance() {
    let (mut operator, same) = (harbour(), [(7, Some(("Harbour", usable_keys().next().unwrap())))]);
    assert_eq!(operator.offer(Basis::UtilitysWord, &same), [Some(NoChange)]);
    operator.ending_overlaps.insert(7);
    assert_eq!(operator.offer(Basis::Nothing, &[(7, Some(("Harbour", 2)))]), [Some(NoRegister)]);
    assert_eq!(operator.offer(Basis::Nothing, &same), [None]);
    assert_eq!(signed_for(&operator.offer(Basis::UtilitysWord, &crate::operator::removals(10..30))), 10);
}

#[test]
fn a_file_of_districts_alone_keeps_classes_and_keys() {
    let rows = (0..200).map(|meter| format!("{meter};{}\r\n", if meter < 3 { "Hill" } else { "Harbour" }));
    let file = "\u{feff}Meter;District\r\n".to_owned() + &String::from_iter(rows);
    assert_eq!(Town::new().sync(&file, 0, true).unwrap(), [3, 0, 0]);
}

fn refusal(town: &mut Town, file: &str) -> String {
    format!("{:#}", town.sync(file, 0, false).unwrap_err())
}

#[test]
fn a_removal_of_the_old_device_is_not_taken_for_one_of_the_meter() {
    let (old, others) = (usable_keys().next().unwrap(), installed(1..200));
    let file =
        |keys| others.clone() + &line(0, keys, "installed", None) + &line(0, old, "removed", Some(100));
    assert!(
        refusal(&mut Town::new(), &file(new_keys()))
            .contains("line 201 would remove meter 0, but has another")
    );
    assert_eq!(Town::new().sync(&file(old), 0, false).unwrap(), [0, 0, 1]);
}

#[test]
fn a_word_for_no_value_is_no_new_district() {
    let file = |name| installed(1..200) + &installed([0]).replace("Harbour", name);
    for name in ["NULL", "\\N", "#N/A", "nan"] {
        assert!(refusal(&mut Town::new(), &file(name)).contains("line 200: the district of meter 0 is"));
    }
    let (mut town, keys) = (Town::new(), usable_keys().next().unwrap());
    town.operator.first = Roster::new((0..200).map(|meter| ("NA", enrolment(meter, keys)))).unwrap();
    assert_eq!(town.sync(&installed(0..200).replace("Harbour", "NA"), 0, false).unwrap(), [0; 3]);
}

#[test]
fn an_id_that_a_spreadsheet_has_rounded_takes_no_meter_out() {
    let (id, rounded) = (871_687_120_000_000_011, 871_687_120_000_000_000);
    let (mut town, keys) = (Town::new(), usable_keys().next().unwrap());
    town.operator.first =
        Roster::new((0..200).chain([id]).map(|it| ("Harbour", enrolment(it, keys)))).unwrap();
    assert!(refusal(&mut town, &installed((0..200).chain([rounded]))).contains("has a spreadsheet rounded"));
    for lone in [line(rounded, new_keys(), "planned", Some(100)), line(rounded, keys, "removed", Some(100))] {
        assert!(
            refusal(&mut town, &(installed(0..200) + &lone)).contains("has a spreadsheet rounded"),
            "{lone}"
        );
    }
    let another = installed(0..200) + &line(rounded, new_keys(), "", None);
    assert_eq!(town.sync(&another, 0, false).unwrap(), [2, 0, 0]);
}

#[test]
fn a_removal_that_is_cut_off_before_its_date_is_refused() {
    let lines = installed(1..200) + "0,,,,,removed";
    let file = format!("meter,district,class,signing_key,exchange_key,status,from\n{lines}");
    assert!(refusal(&mut Town::new(), &file).contains("line 201 ends early"));
    for whole in [file + ",", lines] {
        assert_eq!(Town::new().sync(&whole, 0, false).unwrap(), [1, 0, 0]);
    }
}

#[test]
fn a_file_that_may_not_mean_what_it_says_is_refused_with_its_line() {
    let (mut town, all) = (Town::new(), installed(0..200));
    let swap = line(7, new_keys(), "", None);
    let header = "meter,district,class,signing_key,exchange_key,status,";
    for (file, why) in [
        (String::new(), "names no meter"),
        (all.clone() + "500,Har", "line 201 ends early"),
        (all.clone() + "500,Harbour,,,", "line 201: meter 500 is not enrolled yet"),
        (all.clone() + &swap, "lines 8 and 201 both name meter 7"),
        (all.clone() + &line(500, 0, "", None), "line 201, column `signing_key`: the key is unusable"),
        (all.clone() + &line(7, new_keys(), "planned", None), "needs a time in the column `from`"),
        (all.clone() + &swap.replace('\n', "2027-03-15\n"), "a swap needs its time of day"),
        (all.clone() + &swap.replace('\n', "03/04/2027 10:30\n"), "expected a time like"),
        (all.clone() + &swap.replace('\n', "2027-03-15 00:00:00.000\n"), "as in 2027-03-15T10:30"),
        (all.clone() + &swap.replace('\n', "1900-01-01 00:00:00.000\n"), "may stand for an empty date"),
        (all.clone() + &swap.replace('\n', "0001-01-01T00:00:00\n"), "may stand for an empty date"),
        (all.clone() + &swap.replace('\n', "1899-12-30 10:30:00\n"), "may stand for an empty date"),
        (all.clone() + "7,,,,,removed,1900-01-01\n", "line 201, column `from`: that is before"),
        (format!("{header}effective_date\n7,,,,,removed,2027-03-15\n"), "the column \"effective_date\""),
        (format!("{header}Datum\n{}", swap.replace('\n', "15.03.2027 10:30\n")), "the column \"Datum\""),
        (format!("{header}valid from\n{all}"), "name it `from`"),
    ] {
        let error = format!("{:#}", town.sync(&file, 0, true).unwrap_err());
        assert!(error.contains(why), "{error}");
    }
    town.sync(&(installed(2..200) + &line(1, new_keys(), "", None)), 0, true).unwrap();
    town.sync(&installed(2..200), 1, true).unwrap();
    let stale = town.sync(&(installed(2..200) + &line(1, new_keys(), "", None)), 2, true);
    assert!(stale.unwrap_err().to_string().contains("gives meter 1 a key that has been replaced or removed"));
}

fn planning(meters: std::ops::Range<u64>) -> Register {
    let planned = String::from_iter(meters.map(|meter| line(meter, 2, "planned", None)));
    Register::parse((installed(0..200) + &planned).as_bytes()).unwrap()
}

#[test]
fn a_planned_device_is_enrolled_unattended_but_gives_no_cover_until_the_register_says_it_is_installed() {
    let (mut operator, register) = (harbour(), planning(7..8));
    let check = |operator: &Operator, register: &Register| {
        RosterCheck::of(&Registry::new(&operator.roster()), register, operator.rule)
    };
    assert_eq!(check(&operator, &register), RosterCheck::default(), "the old device still counts");
    assert_eq!(
        operator.offer(Basis::Register(&register), &[(7, Some(("Harbour", 3)))]),
        [Some(NotAsRegistered)]
    );
    assert_eq!(operator.offer(Basis::Register(&register), &[(7, Some(("Harbour", 2)))]), [None]);
    let in_the_van = check(&operator, &register);
    assert_eq!(*in_the_van.discounts(), [("Harbour".into(), [7].into())].into());
    assert_eq!(in_the_van.disowned(), 0, "nobody is paged for it");

    let fitted = installed((0..200).filter(|meter| *meter != 7)) + &line(7, 2, "installed", None);
    assert_eq!(check(&operator, &Register::parse(fitted.as_bytes()).unwrap()), RosterCheck::default());
}

#[test]
fn no_approval_puts_over_5_percent_of_a_district_in_the_utilitys_van() {
    let (mut operator, register) = (harbour(), planning(0..199));
    let rows = Vec::from_iter((0..199).map(|meter| (meter, Some(("Harbour", 2)))));
    assert_eq!(signed_for(&operator.offer(Basis::Register(&register), &rows)), 10);
    operator.approve(&rows[10..]);
    assert_eq!(operator.offer(Basis::Register(&register), &rows[10..]), [Some(Disowned); 189]);
    assert_eq!(operator.offer(Basis::Register(&register), &rows[10..11]), [Some(Disowned)]);
}

/// Meter 199 is the home. A node that cannot read its register discounts nothing new.
#[test]
fn an_approval_of_planned_devices_holds_only_while_the_register_confirms_them() {
    let (mut operator, planned, cancelled) = (harbour(), planning(0..199), planning(0..0));
    let rows = Vec::from_iter((0..199).map(|meter| (meter, Some(("Harbour", 2)))));
    operator.approve_by(Basis::Register(&planned), &rows);
    let signed = |operator: &Operator, basis| signed_for(&operator.assess(basis, &rows).objections);
    let bases = [Basis::UnreadableRegister, Basis::Register(&cancelled)];
    assert_eq!(bases.map(|basis| signed(&operator, basis)), [0, 0]);
    let fitted = crate::operator::register(&rows);
    assert_eq!(signed(&operator, Basis::Register(&fitted)), 199);

    // A person who is told that nothing confirms a row can still approve it.
    operator.approve_by(Basis::UnreadableRegister, &rows[20..21]);
    operator.approve_by(Basis::Register(&planned), &rows);
    assert_eq!(signed(&operator, Basis::UnreadableRegister), 1);
}

#[test]
fn an_approval_lets_a_planned_device_past_a_spent_allowance() {
    let (mut operator, register) = (harbour(), planning(50..51));
    let gone = crate::operator::removals(0..10);
    operator.offer(Basis::UtilitysWord, &gone);
    let (basis, row) = (Basis::Register(&register), [(50, Some(("Harbour", 2)))]);
    assert_eq!(operator.offer(basis, &row), [Some(OverLimit)]);
    operator.approve_by(basis, &row);
    assert_eq!(operator.offer(basis, &row), [None]);
}

#[test]
fn a_dated_line_s_empty_fields_keep_those_of_the_meter_s_other_line() {
    let mut town = Town::new();
    let moved = installed([0]).replace("Harbour", "Hill");
    let file = installed(1..200) + &moved + &line(0, new_keys(), "planned", Some(14)).replace("Harbour", "");
    for now in 0..40 {
        town.sync(&file, now, true).unwrap();
    }
    let roster = town.operator.roster();
    let record = Registry::new(&roster).find(0).unwrap();
    assert_eq!((record.district, record.row), ("Hill", Some(&enrolment(0, new_keys()))));
}

#[test]
fn a_planned_line_is_not_enrolled_at_once_by_a_command_that_knows_no_dates() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let header = "meter,district,class,signing_key,exchange_key,status,from\n".to_owned();
    std::fs::write(&file, header + &line(7, new_keys(), "planned", Some(100))).unwrap();
    let error = gridsum_register::roster_csv::read_rows(file.path()).err().expect("it is taken");
    assert!(format!("{error:#}").contains("line 2: a planned meter"), "{error:#}");
}

#[test]
fn a_planned_line_confirms_no_new_meter_no_removed_one_and_no_move() {
    let operator = harbour();
    let lines = [
        installed(1..200),
        line(0, 0, "removed", None),
        line(0, 2, "planned", None),
        line(500, 2, "planned", None),
        line(1, 2, "planned", None).replace("Harbour", "Hill"),
    ];
    let register = Register::parse(lines.concat().as_bytes()).unwrap();
    let rows = [(0, Some(("Harbour", 2))), (500, Some(("Harbour", 2))), (1, Some(("Hill", 2)))];
    assert_eq!(
        operator.assess(Basis::Register(&register), &rows).objections,
        [NotAsRegistered, Unregistered, NotAsRegistered].map(Some)
    );
}

#[test]
fn the_ceiling_is_warned_of_while_a_tenth_is_left() {
    let warning = |first| Ceiling::new(first, [].into_iter(), Some(1000)).warning();
    assert_eq!(warning(899), None);
    assert!(warning(900).unwrap().starts_with("900 rows have been enrolled, of the 1000"));
}

#[test]
fn a_visit_or_a_removal_that_is_put_off_a_little_is_named_until_its_new_date() {
    let swap = |date| installed(0..200) + &line(0, new_keys(), "planned", Some(date));
    let mut town = Town::new();
    assert_eq!(town.follow(&swap(30), 0..30), [].into());
    let end = town.holds_from(0)[0] + NOTICE;
    assert_eq!(town.follow(&swap(end), 30..31), [].into());
    for now in [31, end + 2] {
        assert_eq!(town.follow(&swap(end + 3), now..now + 1), [(0, Miss::Early(end + 3))].into());
    }
    assert_eq!(town.follow(&swap(end + 3), end + 3..end + 4), [].into());

    let removal = |date| installed(0..200) + &line(0, 0, "removed", Some(date));
    let mut town = Town::new();
    assert_eq!(town.follow(&removal(30), 0..28), [].into());
    assert_eq!(town.follow(&removal(34), 28..29), [(0, Miss::Early(34))].into());
}

/// Meter 0's swap was adopted for interval 30, and its old device was enrolled again in 28.
fn with_an_undone_swap() -> Town {
    let mut town = Town::new();
    town.follow(&(installed(0..200) + &line(0, new_keys(), "planned", Some(30))), 0..28);
    let old = enrolment(0, usable_keys().next().unwrap());
    town.operator
        .adopted
        .extend(RowChange::pack([RowChange::Enrol("Harbour", &old)]).pop().map(Change::Roster));
    town.adoptions.push((28, vec![0]));
    town
}

#[test]
fn a_swap_that_was_undone_is_made_again_at_its_new_date() {
    let (mut town, swap) = (with_an_undone_swap(), line(0, new_keys(), "planned", Some(100)));
    let file = installed(0..200) + &swap + &line(500, new_keys(), "", None);
    assert_eq!(town.follow(&file, 29..130), [].into());
    assert_eq!((town.holds_from(0), town.holds_from(500)), (vec![26, 40, 96], vec![41]));
}

#[test]
fn no_old_file_makes_an_undone_swap_again_and_none_brings_back_a_key_that_was_ended_at_once() {
    let is_refused = |town: &mut Town, keys, from| {
        let outcome = town.sync(&(installed(1..200) + &line(0, keys, "", from)), 29, false);
        outcome.is_err_and(|error| error.to_string().contains("a key that has been replaced"))
    };
    let mut town = with_an_undone_swap();
    assert_eq!(
        [None, Some(27), Some(100)].map(|from| is_refused(&mut town, new_keys(), from)),
        [true, true, false]
    );
    town.without_overlap.push(town.operator.adopted.len() - 1);
    assert!(is_refused(&mut town, new_keys(), Some(100)));

    town.operator.adopted.pop();
    town.adoptions.pop();
    assert!(
        is_refused(&mut town, usable_keys().next().unwrap(), Some(100)),
        "no swap to that key was undone"
    );
}

#[test]
fn a_date_to_come_in_another_column_stops_a_removal_however_it_is_written() {
    // Noon on 9 January 2027.
    const NOW: Interval = 1_799_496_000;
    let is_refused = |date: &&str| {
        let file = format!("meter;status;effective_date\n7;removed;{date}\n");
        Town::new()
            .sync(&file, NOW, false)
            .inspect_err(|it| assert!(it.to_string().contains("to come")))
            .is_err()
    };
    let coming = "20270208|20270208103000|20270109T164800Z|08-FEB-27|08-FEB-2027|02/08/27|08.02.27|27-02-08|8 mei 2027|\
        Monday, February 8th, 2027|2027/01/09 16:48|Jan 9 2027 4:48PM|09-JAN-27 04.48.00.000000 PM|\
        2027-01-09T10:00-05:00|2027-01-09 16:48:00 UTC|31-DEC-27";
    assert_eq!(coming.split('|').find(|date| !is_refused(date)), None);
    let others = "20260208|45120315|99991231|9999-12-31|31.12.9999|31.12.99|28.03.19|28-MAR-19|2027/01/09|\
        2027/01/09 09:15|Jan 9 2027 12:30 AM|871234567890123456|12 High Street|2.1.7|NULL|0000-00-00";
    assert_eq!(others.split('|').find(is_refused), None);
}

#[test]
fn only_a_run_that_ends_former_keys_at_once_is_urgent() {
    let is_urgent = |operator: &Operator, row| operator.assess(Basis::UtilitysWord, &[row]).is_urgent;
    let (mut operator, same) = (harbour(), (7, Some(("Harbour", usable_keys().next().unwrap()))));
    let rows = [(7, Some(("Harbour", 2))), (500, Some(("Harbour", 2))), (7, None)];
    assert_eq!(rows.map(|row| is_urgent(&operator, row)), [false; 3]);
    operator.overlap = Overlap::None;
    assert_eq!(rows.map(|row| is_urgent(&operator, row)), [true, false, false]);
    operator.ending_overlaps.insert(7);
    assert!(is_urgent(&operator, same));
}

#[test]
fn a_lone_visit_that_is_planned_just_after_three_changes_may_be_an_hour_early() {
    let (mut town, mut file) = (Town::new(), installed(0..200));
    for now in [2, 4, 6] {
        file += &line(500 + now, new_keys(), "", None);
        town.follow(&file, now..now + 1);
    }
    town.follow(&(file + &line(7, new_keys(), "planned", Some(27))), 7..60);
    assert!(town.overlap(7).0 <= 27 - 4);
}

#[test]
fn another_device_for_an_adopted_swap_leaves_the_one_on_the_wall_as_the_former() {
    let [old, first, second] = [0, 1, 2].map(|at| usable_keys().nth(at).unwrap());
    let file = |keys, date| installed(0..200) + &line(0, keys, "planned", Some(date));
    let swapped = |until| {
        let mut town = Town::new();
        town.follow(&file(first, 30), 0..until);
        town
    };
    let enrols = |town: &Town, keys: &[u8]| {
        let change = |&keys| RowChange::pack([RowChange::Enrol("Harbour", &enrolment(0, keys))]).remove(0);
        town.operator.adopted == Vec::from_iter(keys.iter().map(change).map(Change::Roster))
    };
    let mut town = swapped(15);
    assert_eq!(town.follow(&file(second, 30), 15..25), [].into());
    assert!(enrols(&town, &[first, old, second]));
    assert_eq!(town.holds_from(0), [26, 27, 28]);

    let mut town = swapped(15);
    town.without_overlap.push(0);
    town.follow(&file(second, 30), 15..25);
    assert!(enrols(&town, &[first, second]), "a key that was ended at once does not come back");

    // By now the first new device may be on the wall, so a person must decide.
    assert_eq!(swapped(31).follow(&file(second, 45), 31..32), [(0, Miss::Early(45))].into());

    // The same if the file lacks the old device's row.
    let (mut town, lone) = (swapped(15), installed(1..200) + &line(0, second, "planned", Some(30)));
    assert_eq!(town.follow(&lone, 15..17), [(0, Miss::Early(30))].into());
    assert!(enrols(&town, &[first]));
}

/// Liars put off the first adoption by up to two intervals.
#[test]
fn the_device_on_the_wall_stays_the_former_if_another_is_planned_just_a_notice_ahead() {
    let [first, second] = [1, 2].map(|at| usable_keys().nth(at).unwrap());
    let file = |keys| installed(0..200) + &line(0, keys, "planned", Some(30));
    for delay in 0..=2 {
        let mut town = Town::new();
        town.follow(&file(first), 0..18);
        for now in 18..25 {
            town.sync(&file(second), now, now >= 18 + delay).unwrap();
        }
        assert_eq!(town.holds_from(0), [26, 30 + delay, 31 + delay]);
    }
}

#[test]
fn an_undated_line_that_never_held_is_named_beside_a_dated_one_that_does() {
    let (mut town, third) = (Town::new(), usable_keys().nth(2).unwrap());
    let moved = line(2, usable_keys().next().unwrap(), "", Some(30)).replace("Harbour", "Hill");
    let dated = line(0, 0, "removed", Some(30)) + &line(1, new_keys(), "", Some(30)) + &moved;
    assert_eq!(town.follow(&(installed(0..200) + &dated), 0..50), [].into());
    let later =
        line(0, third, "", None) + &line(1, third, "", None) + &installed([2]).replace("Harbour", "Mill");
    let named = [0, 1, 2].map(|meter| (meter, Miss::Contradicted(meter + 1, meter + 201)));
    assert_eq!(town.follow(&(later + &installed(3..200) + &dated), 50..51), named.into());
}

#[test]
fn a_meters_only_line_is_named_if_it_is_put_off_after_its_adoption() {
    let file = |date| {
        let lines = [(0, "removed"), (1, "planned"), (500, "")]
            .map(|(it, status)| line(it, new_keys(), status, Some(date)));
        installed(2..200) + &lines.concat()
    };
    let mut town = Town::new();
    assert_eq!(town.follow(&file(30), 0..25), [].into());
    assert_eq!(town.follow(&file(126), 25..26), [(0, Miss::Early(126)), (1, Miss::Early(126))].into());
}

#[test]
fn no_row_is_handed_in_while_that_would_cut_a_stored_overlap_short() {
    let mut town = Town { no_change_before: 10, ..Town::new() };
    let file = installed(0..200) + &line(500, new_keys(), "", None) + &line(0, new_keys(), "", Some(24));
    assert_eq!(town.follow(&file, 0..20), [].into());
    assert_eq!([500, 0].map(|meter| town.holds_from(meter)), [[22], [22]]);
}

#[test]
fn the_old_row_that_a_person_hands_in_for_a_visit_that_is_put_off_is_not_taken_back() {
    let (mut town, swap) =
        (Town::new(), |date| installed(0..200) + &line(0, new_keys(), "planned", Some(date)));
    town.follow(&swap(30), 0..20);
    town.waiting = vec![enrolment(0, usable_keys().next().unwrap()), enrolment(1, new_keys())];
    assert_eq!(town.sync(&swap(126), 20, true).unwrap(), [1, 0, 0]);
    assert_eq!(town.holds_from(0), [26, 32]);
}

#[test]
fn a_file_with_a_former_key_is_refused_though_swaps_leave_that_row_no_turn() {
    let swaps = String::from_iter((1..5).map(|it| line(it, new_keys(), "planned", Some(40 + 4 * it))));
    let (mut town, mut was_held_back) = (Town::new(), false);
    let sound = line(0, new_keys(), "", None) + &installed(1..200) + &swaps;
    town.follow(&sound, 0..14);
    for now in 14..60 {
        let outcome = town.sync(&(installed(0..200) + &swaps), now, false);
        assert!(outcome.is_err_and(|it| it.to_string().contains("a key that has been replaced")), "in {now}");
        let addition = line(500, new_keys(), "", None);
        was_held_back |= town.sync(&(sound.clone() + &addition), now, false).unwrap()[1] > 0;
        town.sync(&sound, now, true).unwrap();
    }
    assert!(was_held_back, "an undated row always had a turn");
}
