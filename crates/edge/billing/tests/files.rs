//! Calendar files, spot prices and invoices, as a person would write them and get them wrong.

#![allow(clippy::unwrap_used)]

use gridsum_billing::file::{Compiled, Standing};
use gridsum_billing::invoice::{Discrepancy, Flow, Invoice};
use gridsum_billing::{Decimal, civil};
use gridsum_protocol::billing::{Calendar, Figure, OfficeSecret, Statement};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Hash, Threshold};
use jiff::{SignedDuration, Timestamp};
use rand_core::SeedableRng;
use serde_json::json;

/// Monday to Sunday, on which the clocks go forward.
const WEEK: &str = "time_zone = 'Europe/Brussels'\nfirst_day = 2027-03-22\nlast_day = 2027-03-28\n";
const FLAT: &str = "[[band]]\nname = 'flat'\n";
const DAY_AND_NIGHT: &str = "[[band]]\nname = 'night'\nhours = '22:00-07:00'\n[[band]]\nname = 'day'\n";
const SPOT: &str = "[spot]\nbands = 4\n";

fn has_true_midnights(calendar: &Calendar) -> bool {
    let mut starts =
        (0..=calendar.days.len()).map(|day| civil::start(calendar, calendar.midnight(day)).unwrap());
    starts.all(|start| start.start_of_day().unwrap() == start)
}

fn compiled(interval_ms: u64, text: &str, prices: &str) -> Result<Compiled, String> {
    period(0, interval_ms, text, prices)
}

fn period(number: u32, interval_ms: u64, text: &str, prices: &str) -> Result<Compiled, String> {
    let addresses = |i, _| (format!("o{i}.example:7001"), format!("https://o{i}.example"));
    let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
    let mut rehearsal = Rehearsal::new(Threshold::new(4).unwrap(), 1, Hash::default(), addresses, rng);
    rehearsal.terms.schedule = Schedule::new(1_800_000_000_000, interval_ms, 500);
    let folder = tempfile::tempdir().unwrap();
    let office = Standing::office_line(&OfficeSecret::from_seed(&[1; 32]).public());
    std::fs::write(folder.path().join("calendar.toml"), format!("{office}\n{text}")).unwrap();
    std::fs::write(folder.path().join("prices.csv"), prices).unwrap();
    let (committee, prices) = (rehearsal.sign().unwrap(), folder.path().join("prices.csv"));
    Standing::read(&folder.path().join("calendar.toml"))
        .and_then(|standing| standing.compile(number, &committee, Some(&prices)))
        .map_err(|error| error.to_string().replace(&format!("{}/", folder.path().display()), ""))
}

fn week(bands: &str) -> Calendar {
    compiled(900_000, &format!("{WEEK}{bands}"), "").unwrap().calendar
}

fn sizes(calendar: &Calendar) -> Vec<usize> {
    (0..calendar.names.len()).map(|band| calendar.bands.iter().filter(|it| *it == band).count()).collect()
}

/// Hourly, and rising through each day of UTC.
fn prices() -> Vec<String> {
    let first: Timestamp = "2027-03-21T23:00Z".parse().unwrap();
    let row = |hour| format!("{},{}.5", first + SignedDuration::from_hours(hour), hour % 24 - 3);
    ["start,price".into()].into_iter().chain((0..167).map(row)).collect()
}

#[test]
fn days_follow_the_time_zone_through_both_changes_of_the_clocks() {
    let spring = week(DAY_AND_NIGHT);
    assert_eq!(spring.days, [96, 96, 96, 96, 96, 96, 92]);
    assert_eq!(sizes(&spring), [7 * 36 - 4, 7 * 60]);
    let first_of_day = (spring.midnight(6)..).find(|interval| spring.band(*interval) == Some(1)).unwrap();
    assert_eq!(
        civil::start(&spring, first_of_day).unwrap().strftime("%F %R").to_string(),
        "2027-03-28 07:00"
    );
    assert!(has_true_midnights(&spring));
    assert!(!has_true_midnights(&Calendar { days: vec![96; 7], ..spring }));

    let october = WEEK.replace("03-22", "10-01").replace("03-28", "10-31") + FLAT;
    let autumn = compiled(900_000, &october, "").unwrap().calendar;
    assert_eq!((autumn.days[30], sizes(&autumn)), (100, vec![31 * 96 + 4]));
}

#[test]
fn the_first_rule_that_fits_decides_and_rules_may_share_a_band() {
    let rules = "[[band]]\nname = 'off'\ndates = [2027-03-24]\n\
                 [[band]]\nname = 'peak'\ndays = 'mon-fri'\nhours = '07:00-09:00, 17:00-21:00'\n\
                 [[band]]\nname = 'weekend'\ndays = 'sat-mon'\n[[band]]\nname = 'off'\n";
    let calendar = week(rules);
    assert_eq!(calendar.names, ["off", "peak", "weekend"]);
    assert_eq!(sizes(&calendar), [96 + 3 * 72, 4 * 24, 72 + 96 + 92]);
}

#[test]
fn periods_follow_each_other_without_a_gap() {
    for (every, start, interval_ms, days) in [
        ("month", "", 900_000, [31, 30, 31]),
        ("14 days", "", 900_000, [14; 3]),
        ("7 days", "first_interval = 3\n", 1000, [7; 3]),
    ] {
        let text = WEEK.replace("last_day = 2027-03-28", &format!("every = '{every}'")) + start + FLAT;
        let calendars = [0, 1, 2].map(|number| period(number, interval_ms, &text, "").unwrap().calendar);
        assert_eq!(calendars.each_ref().map(|calendar| calendar.days.len()), days);
        assert!(calendars.windows(2).all(|pair| pair[0].period().end == pair[1].first));
    }
}

#[test]
fn a_date_in_a_distant_period_is_shown_for_approval_and_the_file_cannot_name_the_prices() {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let head = "office = ''\ntime_zone = 'UTC'\nfirst_day = 2027-03-01\nevery = 'month'\n";
    std::fs::write(&path, format!("{head}[[band]]\nname = 'odd'\ndates = [2029-04-30]\n{FLAT}")).unwrap();
    assert_eq!(Standing::read(&path).unwrap().distinct_periods().unwrap(), [0, 25]);
    std::fs::write(&path, format!("{head}{SPOT}prices = 'the utility.csv'\n")).unwrap();
    assert!(Standing::read(&path).is_err_and(|error| error.to_string().contains("unknown field `prices`")));
}

#[test]
fn spot_prices_make_equal_bands_from_cheap_to_dear() {
    let Compiled { calendar, mean_prices } =
        compiled(900_000, &format!("{WEEK}{SPOT}"), &prices().join("\n")).unwrap();
    assert_eq!(sizes(&calendar), [167; 4]);
    assert_eq!((calendar.bands.get(0), calendar.bands.get(95)), (Some(0), Some(3)));
    assert!(mean_prices.unwrap().is_sorted());
}

#[test]
fn prices_that_are_finer_than_the_intervals_are_averaged_over_time() {
    let first: Timestamp = "2027-03-21T23:00Z".parse().unwrap();
    let means = |interval_ms, minutes_and_prices: &[(i64, i64)]| {
        let hour = |hour: i64| {
            let row = move |&(minute, price): &(i64, i64)| {
                format!(
                    "{},{}\n",
                    first + SignedDuration::from_mins(60 * hour + minute),
                    price + 60 * (hour % 2)
                )
            };
            minutes_and_prices.iter().map(row)
        };
        let prices = String::from("start,price\n") + &String::from_iter((0..167).flat_map(hour));
        let compiled = compiled(interval_ms, &format!("{WEEK}[spot]\nbands = 2\n"), &prices).unwrap();
        compiled.mean_prices.unwrap()[0].to_string()
    };
    assert_eq!(means(3_600_000, &[(0, 70), (15, 50), (30, 30), (45, 10)]), "40");
    assert_eq!(means(3_600_000, &[(0, 70), (15, 10)]), "25");
    assert_eq!(means(1_800_000, &[(0, 30), (15, 10), (30, 25), (45, 15)]), "20");
}

#[test]
fn a_rehearsal_plays_quarter_hours_from_an_interval_of_its_choosing() {
    let text = format!("first_interval = 3\n{WEEK}{FLAT}");
    assert_eq!(compiled(1000, &text, "").unwrap().calendar.period(), 3..671);
    assert!(compiled(900_000, &text, "").unwrap_err().starts_with("calendar.toml, line 2: this is only for"));
    assert!(compiled(1000, &format!("{WEEK}{FLAT}"), "").unwrap_err().contains("first_interval"));
}

#[test]
fn each_mistake_in_a_calendar_names_its_line() {
    let good = format!("{WEEK}{DAY_AND_NIGHT}");
    for (right, wrong, expected) in [
        ("Brussels", "Brusels", "line 2: no such time zone"),
        ("2027-03-22", "2027-02-30", "line 3: "),
        ("2027-03-28", "2027-03-27", "line 4: a period has 7 to 35 days, and this has 6"),
        ("2027-03-28", "2026-03-28", "line 4: a period has 7 to 35 days"),
        ("2027", "2026", "line 3: the day starts before the committee's first interval"),
        ("'night'", "'ni ght'", "line 6: a name has"),
        ("22:00-07:00", "22:00-23:00", "line 6: the band has 28 intervals"),
        ("22:00-07:00", "22:00-25:00", "line 7: hours are written like"),
        ("hours", "hour", "line 7: unknown field `hour`"),
        ("hours = '22:00-07:00'", "days = 'monday'", "line 7: days are written like"),
        ("'day'", "'day'\ndays = 'mon-sat'", "line 9: Sun 2027-03-28 at 07:00 is in no band"),
        ("'day'\n", "'day'\n[spot]\nbands = 2", "line 6: a calendar has [[band]] or [spot]"),
    ] {
        let error = compiled(900_000, &good.replace(right, wrong), "").unwrap_err();
        assert!(error.starts_with(&format!("calendar.toml, {expected}")), "{wrong}: {error}");
    }
}

#[test]
fn prices_may_come_newest_first_and_with_a_row_twice() {
    let (mut rows, file) = (prices(), format!("{WEEK}{SPOT}"));
    let usual = compiled(900_000, &file, &rows.join("\n")).unwrap();
    rows.push(rows[9].clone());
    rows[1..].reverse();
    let turned = compiled(900_000, &file, &rows.join("\n")).unwrap();
    assert_eq!(turned.calendar.bands, usual.calendar.bands);
}

#[test]
fn each_mistake_in_the_prices_names_its_line() {
    for (row, expected) in [
        ("2027-03-22T03:00Z,cheap", "line 6: \"cheap\" is not a price"),
        ("2027-03-22T03:00,1", "line 6: \"2027-03-22T03:00\" is not a time with an offset"),
        ("2027-03-22T02:00Z,1", "line 6: line 5 gives this start another price"),
        ("2027-03-22T03:00Z,1,5", "line 6: "),
        ("2027-03-22T03:30Z,1", "line 5: no price follows for 2027-03-22T04:00+01:00"),
    ] {
        let mut rows = prices();
        rows[5] = row.into();
        let error = compiled(900_000, &format!("{WEEK}{SPOT}"), &rows.join("\n")).unwrap_err();
        assert!(error.starts_with(&format!("prices.csv, {expected}")), "{row}: {error}");
    }
}

#[test]
fn a_home_finds_whatever_is_wrong_with_an_invoice() {
    let calendar = week(DAY_AND_NIGHT);
    let (figure, stay) = (|bands, kwh| Figure { bands, kwh }, civil::whole(&calendar));
    let (import, export) = (vec![figure(1, 21), figure(2, 40)], vec![figure(3, 9)]);
    let statement = Statement {
        meter: 7,
        calendar: calendar.digest(),
        stay,
        import,
        export,
        spread: vec![0; 2],
        unmetered: 0,
        over_class: false,
        falls: Default::default(),
        has_ratio: false,
        carried: 0,
    };
    let invoice: Invoice = serde_json::from_value(json!({
        "meter": "7", "calendar": statement.calendar, "stay": stay, "estimated": false, "currency": "EUR",
        "first_day": "2027-03-22", "last_day": "2027-03-28", "total": "17.01", "anything": "else",
        "charges": [{ "name": "standing charge", "amount": "1.40" }],
        "lines": [
            { "flow": "import", "bands": ["night"], "kwh": 21, "price": "0.185", "amount": "3.885" },
            { "flow": "import", "bands": ["day"], "kwh": 40, "price": "0.302", "amount": "12.08" },
            { "flow": "export", "bands": ["night", "day"], "kwh": 9, "price": "0.04", "amount": "-0.36" },
        ],
    }))
    .unwrap();
    let check = |change: fn(&mut Invoice)| {
        let mut invoice = invoice.clone();
        change(&mut invoice);
        invoice.check(&statement, &calendar)
    };
    use Discrepancy::*;
    assert_eq!(check(|_| ()), []);
    assert_eq!(check(|it| it.meter = 8), [OtherStay]);
    assert_eq!(check(|it| it.estimated = true), [Estimated]);
    assert_eq!(check(|it| it.total += Decimal::new(1, 2)), [Total]);
    assert_eq!(check(|it| it.lines[1].kwh = 41), [Energy { number: 2, billed: 41, stated: 40 }, Amount(2)]);
    assert_eq!(check(|it| it.lines[0].price = Decimal::MAX), [Amount(1)]);
    assert_eq!(check(|it| it.lines.push(it.lines[0].clone())), [NoFigure(4), Total]);
    // The utility may estimate the price of merged bands, and unmetered energy, if it says so.
    use gridsum_billing::invoice::Estimated as What;
    assert_eq!(check(|it| (it.estimated, it.lines[2].estimated) = (true, Some(What::Price))), []);
    assert_eq!(check(|it| it.lines[2].estimated = Some(What::Price)), [EstimatedLine(3)]);
    assert_eq!(
        check(|it| (it.estimated, it.lines[0].estimated) = (true, Some(What::Price))),
        [EstimatedLine(1)]
    );
    let add_energy = |it: &mut Invoice| {
        it.lines
            .push(gridsum_billing::invoice::Line { estimated: Some(What::Energy), ..it.lines[1].clone() });
        (it.estimated, it.total) = (true, it.total + it.lines[1].amount);
    };
    assert_eq!(check(add_energy), [EstimatedLine(4)]);
    let no_credit = NoLine { flow: Flow::Export, bands: "night+day".into(), kwh: 9 };
    assert_eq!(check(|it| it.lines.truncate(2)), [no_credit, Total]);
}

#[test]
fn short_intervals_get_the_bands_of_their_quarter_hours() {
    let month = "time_zone = 'Europe/Brussels'\nfirst_day = 2027-10-01\nevery = 'month'\n";
    for text in [format!("{month}{DAY_AND_NIGHT}"), format!("{WEEK}{SPOT}")] {
        let compiled = |minutes: u64| compiled(minutes * 60_000, &text, &prices().join("\n")).unwrap();
        let quarters = compiled(15);
        for (Compiled { calendar, mean_prices }, block) in [(compiled(1), 15), (compiled(5), 3)] {
            let expected = quarters.calendar.bands.iter().flat_map(|band| vec![Some(band); block]);
            assert!(calendar.period().map(|it| calendar.band(it)).eq(expected));
            assert_eq!((calendar.band(calendar.period().end), &mean_prices), (None, &quarters.mean_prices));
            assert!(calendar.fits_a_meter() && has_true_midnights(&calendar));
        }
    }
}

#[test]
fn a_band_of_short_intervals_needs_whole_quarter_hours_and_fifty_of_them() {
    let peak = |minutes: u64, hours| {
        let text = format!("{WEEK}[[band]]\nname = 'peak'\nhours = '{hours}'\n{FLAT}");
        compiled(minutes * 60_000, &text, "").err().unwrap_or_default()
    };
    assert!(peak(1, "17:00-18:45").contains("line 6: the band has 735 intervals, and with fewer than 750"));
    assert!(peak(5, "17:00-18:45").contains("147 intervals, and with fewer than 150"));
    assert!(peak(10, "17:00-18:40").contains("70 intervals, and with fewer than 75"));
    assert!(peak(5, "17:05-21:00").contains("line 7: meters bill by the quarter hour"));
    assert_eq!([peak(1, "17:00-19:00"), peak(10, "17:00-18:50"), peak(15, "17:05-21:00")], [""; 3]);
}

#[test]
fn a_price_that_may_be_in_thousands_or_is_no_value_is_refused_with_its_line() {
    let compile = |separator: &str, mark: &str, price: &str| {
        let mut rows =
            Vec::from_iter(prices().iter().map(|it| it.replace(',', separator).replace('.', mark)));
        rows[19] = format!("{}{separator}{price}", rows[19].split_once(separator).unwrap().0);
        compiled(900_000, &format!("{WEEK}{SPOT}"), &rows.join("\n"))
    };
    for (separator, mark, price) in
        [("\t", ",", "1.234"), (";", ".", "1,234"), (";", ",", "1.234"), (";", ",", "NaN")]
    {
        assert!(
            compile(separator, mark, price).is_err_and(|why| why.starts_with("prices.csv, line 20:")),
            "{price}"
        );
    }
    assert!(compile("\t", ".", "1.234").is_ok() && compile(";", ",", "1,234").is_ok());
}
