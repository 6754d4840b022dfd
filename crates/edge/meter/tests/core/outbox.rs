//! One reading for an interval, whatever happens to the power, the storage or the clock.

use crate::flash::{Flash, Leaves};
use crate::world::{INTERVAL_MS, World, close, config};
use gridsum_meter::{Config, Device, Entry, Error, Meter, MeterSecret, Network, Record, Sample};
use gridsum_protocol::datagram::Request;
use gridsum_protocol::{Interval, UnixMs, coap};
use std::collections::BTreeMap;

/// The home takes 1 Wh a second, so each later sample near a boundary would give another reading.
fn sample(at_ms: UnixMs) -> Sample {
    Sample { at_ms, uptime_ms: at_ms, import_wh: at_ms / 1000, export_wh: 0, device: 1 }
}

#[test]
fn a_reboot_makes_the_same_report_with_the_first_time() {
    let world = World::new();
    let (flash, mut meter) = world.factory();
    meter.post(close(3), 3, -120).unwrap();
    let (first, mut meter) = (meter.report(3).unwrap(), world.boot(&flash));
    assert_eq!(meter.agenda(close(4)).map(|(interval, _)| interval).collect::<Vec<_>>(), [3]);
    meter.post(close(4), 3, -120).unwrap();
    assert_eq!(meter.report(3).unwrap(), first);
}

#[test]
fn a_receipt_ends_the_wait_and_pruning_the_reading_but_neither_allows_a_second() {
    let world = World::new();
    let (flash, mut meter) = world.factory();
    meter.post(close(3), 3, 100).unwrap();
    meter.settle(close(3), 3).unwrap();
    assert_eq!(world.boot(&flash).agenda(close(3)).count(), 0);
    assert_eq!(world.boot(&flash).post(close(3), 3, 101), Err(Error::SecondReading));
    meter.post(close(4), 4, 100).unwrap();
    assert_eq!((meter.reading(3), meter.report(3)), (None, Err(Error::NoReading)));
    assert_eq!(world.boot(&flash).post(close(4), 3, 101), Err(Error::Forgotten));
}

#[test]
fn a_refused_reading_leaves_no_trace() {
    let (flash, mut meter) = World::new().factory();
    let writes = flash.writes();
    assert_eq!(meter.post(close(3), 3, 32_768), Err(Error::OutOfRange));
    assert_eq!(meter.post(close(3), 4, 1), Err(Error::Future));
    assert_eq!(flash.writes(), writes);
    assert_eq!(meter.post(close(3), 3, 32_767), Ok(()));
}

#[test]
fn an_interval_costs_three_small_writes_and_an_outage_no_more_room_than_is_allowed() {
    let (flash, mut meter) = World::new().factory();
    meter.sample(close(0), sample(close(0))).unwrap();
    let writes = flash.writes();
    for now in (close(0)..=close(10)).step_by(10_000) {
        if let [Entry::Reading { interval, .. }] = meter.sample(now, sample(now)).unwrap()[..] {
            meter.settle(now, interval).unwrap();
        }
    }
    // One more write, once in a meter's life, notes that it counts single Wh.
    let size = |record| flash.get(record).unwrap().len();
    assert_eq!((flash.writes() - writes, size(Record::Outbox), size(Record::Spent)), (31, 239, 66));
    (11..300).for_each(|interval| meter.post(close(interval), interval, 1).unwrap());
    assert_eq!((meter.agenda(close(300)).count(), size(Record::Outbox)), (32, 1014));
}

/// Each boundary is sampled five times, with a reboot before each, and once one record is lost or goes back as well.
#[test]
fn no_power_cut_at_any_write_brings_a_second_reading() {
    cut_the_power_at_each_write(|_, device, now, interval| {
        let wh = device.meter().reading(interval);
        device.meter().post(now, interval, wh.unwrap())
    });
}

/// The reading is stored first, and its interval is spent only when the operators' word has come.
#[test]
fn nor_does_one_where_the_operators_date_the_reading() {
    cut_the_power_at_each_write(|world, device, now, interval| {
        device.send_only(interval);
        while let Some(transmit) = device.poll_transmit(now)?.filter(|_| !device.is_sending()) {
            if let (caller, Request::Time { .. }) = coap::read_request(&transmit.datagram).unwrap() {
                let response = caller.respond(&world.times(transmit.to.port, now)).unwrap();
                device.handle_datagram(now, sample(now).uptime_ms, &response)?;
            }
        }
        assert!(device.is_sending());
        Ok(())
    });
}

fn cut_the_power_at_each_write(
    sign: impl Fn(&World, &mut Device<Flash>, UnixMs, Interval) -> Result<(), Error>,
) {
    let world = World::new();
    let cuts =
        (1..=16).flat_map(|n| [Leaves::Old, Leaves::New, Leaves::Half, Leaves::Nothing].map(|it| (n, it)));
    for ((number, leaves), lost) in
        cuts.flat_map(|cut| [None, Some(Record::Outbox), Some(Record::Spent)].map(|it| (cut, it)))
    {
        let ((flash, _), mut signed) = (world.factory(), BTreeMap::new());
        let cut = flash.writes() + number;
        flash.0.borrow_mut().cut = Some((cut, leaves));
        for interval in 0..=6 {
            let before = lost.map(|record| (record, flash.get(record)));
            for second in 0..5 {
                let now = close(interval) + second * 1000;
                let mut run = || {
                    // Only a meter whose uptime runs on signs across a restart, and so has a reading to sign twice.
                    let config = Config { boot: Some(1), ..config() };
                    let mut meter = Meter::open(flash.clone(), config, world.trusted())?;
                    meter.sample(now, sample(now))?;
                    let mut device = Device::new(meter, Network::default(), [1; 32]);
                    for (interval, _) in device.meter().agenda(now).collect::<Vec<_>>() {
                        let wh = device.meter().reading(interval);
                        sign(&world, &mut device, now, interval)?;
                        assert_eq!(*signed.entry(interval).or_insert(wh), wh, "{number} {leaves:?} {lost:?}");
                        device.meter().settle(now, interval)?;
                    }
                    Ok(())
                };
                assert!(matches!(run(), Ok(()) | Err(Error::Storage)));
                if let Some((record, old)) = before.clone().filter(|_| second == 2) {
                    flash.set(record, old);
                }
            }
        }
        assert!(flash.writes() >= cut, "the cut never came");
        if lost.is_none() && matches!(leaves, Leaves::Old | Leaves::New) {
            let total: i64 = signed.values().flatten().sum();
            assert!(signed.len() == 6 && (total - 6 * 900).abs() <= 1, "{number} {leaves:?}: {signed:?}");
        }
    }
}

#[test]
fn any_damage_to_one_record_is_repaired_from_the_other() {
    let world = World::new();
    for record in [Record::Outbox, Record::Spent] {
        let (flash, mut meter) = world.factory();
        let older = flash.get(record);
        meter.post(close(3), 3, 100).unwrap();
        let (whole, bytes) = (flash.0.borrow().records.clone(), flash.get(record).unwrap());
        let flipped = (0..bytes.len()).map(|at| [&bytes[..at], &[!bytes[at]], &bytes[at + 1..]].concat());
        for damaged in flipped.map(Some).chain([None, Some(Vec::new()), older]) {
            flash.0.borrow_mut().records = whole.clone();
            flash.set(record, damaged);
            let mut meter = world.boot(&flash);
            assert!(matches!(meter.post(close(3), 3, 101), Err(Error::SecondReading | Error::Forgotten)));
            assert_eq!(meter.post(close(4), 4, 101), Ok(()));
        }
    }
}

#[test]
fn without_either_record_it_signs_nothing_until_it_is_told_the_time() {
    let world = World::new();
    let open = |flash: &Flash, config| Meter::open(flash.clone(), config, world.trusted()).err();
    assert_eq!(open(&Flash::default(), config()), Some(Error::Blank));
    let (mut flash, mut meter) = world.factory();
    meter.post(close(3), 3, 100).unwrap();
    Meter::format(&mut flash, &config(), None).unwrap();
    assert_eq!(world.boot(&flash).reading(3), Some(100), "formatting keeps what is readable");
    assert_eq!(
        open(&flash, Config { secret: MeterSecret::from_bytes([8; 32]), ..config() }),
        Some(Error::Damaged)
    );

    flash.set(Record::Outbox, flash.get(Record::Spent));
    flash.set(Record::Spent, None);
    assert_eq!(open(&flash, config()), Some(Error::Damaged));
    Meter::format(&mut flash, &config(), Some(3)).unwrap();
    assert_eq!(world.boot(&flash).post(close(4), 3, 101), Err(Error::Forgotten));
    assert_eq!(world.boot(&flash).post(close(4), 4, 101), Ok(()));
}

#[test]
fn a_clock_that_was_years_ahead_or_is_set_back_costs_intervals_and_no_more() {
    let (_, mut meter) = World::new().factory();
    let mut import_wh = 0;
    let mut tick = |now| {
        import_wh += now % 7 + 1;
        let entries = meter.sample(now, Sample { import_wh, ..sample(now) }).unwrap();
        matches!(entries[..], [Entry::Reading { interval, wh }] if meter.post(now, interval, wh).is_ok())
    };
    assert_eq!([1, 2, 3].map(close).map(&mut tick), [false, true, true]);
    assert_eq!((100_000..100_200).filter(|&interval| tick(close(interval))).count(), 199);
    assert_eq!([1, 2, 3, 4, 5].map(close).map(&mut tick), [false, false, false, true, true]);
    assert_eq!([UnixMs::MAX - INTERVAL_MS, 0].map(&mut tick), [false, false]);
    assert!(meter.sample(0, Sample { at_ms: UnixMs::MAX, ..sample(0) }).is_ok());
}

#[test]
fn a_clock_that_is_a_year_ahead_for_a_moment_loses_no_waiting_reading() {
    let (_, mut meter) = World::new().factory();
    (3..=5).for_each(|interval| meter.post(close(interval), interval, 100).unwrap());
    meter.sample(close(40_000), sample(close(40_000))).unwrap();
    meter.post(close(40_000), 6, 100).unwrap();
    assert_eq!(Vec::from_iter(meter.agenda(close(6)).map(|(interval, _)| interval)), [6, 5, 4, 3]);
}

#[test]
fn a_waiting_reading_is_dealt_anew_after_a_handover_which_outlasts_a_reboot() {
    let mut world = World::new();
    let (flash, mut meter) = world.factory();
    (12..=13).for_each(|interval| meter.post(close(13), interval, 100).unwrap());
    let (before, first, second) = (meter.report(12).unwrap(), world.hand_over(1), world.hand_over(20));
    let mut forged = first.clone();
    forged.committee.terms.members[0].workers[0].url.push('0');
    assert_eq!([forged, second.clone()].map(|it| meter.adopt(it)), [Err(Error::Committee); 2]);
    meter.adopt(first).unwrap();

    let mut meter = world.boot(&flash);
    assert_eq!((meter.report(12).unwrap(), meter.report(13).unwrap().report.header().epoch), (before, 1));
    assert_eq!(meter.post(close(13), 13, 101), Err(Error::SecondReading));
    meter.adopt(second).unwrap();
    assert_eq!(world.boot(&flash).epoch(), 2);
}

#[test]
fn readings_that_a_wrong_clock_has_dated_remove_no_other() {
    let (_, mut meter) = World::new().factory();
    meter.post(close(5), 5, 500).unwrap();
    for interval in 1000..1003 {
        meter.post_by_clock(close(interval), 0, interval, 6).unwrap();
    }
    // These are the right intervals, by the word of a caller that knows better than the clock.
    for interval in 6..9 {
        meter.post(close(1000 + interval), interval, 7).unwrap();
    }
    assert_eq!(meter.reading(5), Some(500));
}

#[test]
fn nor_do_those_whose_intervals_the_caller_took_from_that_clock() {
    let jumps: [&[Interval]; 3] = [&[1000, 1001, 1002], &[1000, 2000, 3000, 4000], &[1000, 6, 2000, 2001, 7]];
    for (intervals, is_dated) in jumps.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (_, mut meter) = World::new().factory();
        match is_dated {
            true => meter.post(close(5), 5, 500).unwrap(),
            false => drop(meter.post_by_clock(close(5), 0, 5, 500).unwrap()),
        }
        intervals.iter().for_each(|&interval| meter.post(close(interval), interval, 6).unwrap());
        assert_eq!(meter.reading(5), Some(500), "{intervals:?}");
    }
}

#[test]
fn a_meter_that_never_hears_the_operators_still_forgets_its_readings_even_after_a_jump() {
    let world = World::new();
    for (step, jump) in [(1, 0), (4, 0), (96, 0), (1, 1000), (96, 1000)] {
        let config = Config { keep_ms: 2 * 96 * INTERVAL_MS, readings_max: 1000, ..config() };
        let mut meter = Meter::open(world.factory().0, config, world.trusted()).unwrap();
        let intervals = Vec::from_iter([5].into_iter().chain((5 + step..=5 + 5 * 96).step_by(step as usize)));
        let named = |interval| if interval > 5 { interval + jump } else { interval };
        intervals.iter().for_each(|&it| meter.post(close(named(it)), named(it), 6).unwrap());
        let oldest = intervals.into_iter().find(|&it| meter.reading(named(it)).is_some());
        assert_eq!(oldest, Some(5 + 3 * 96), "{step} {jump}");
    }
}

/// Pins a limit: journal/bugs/bug-sparse-readings-never-age.md.
/// On a machine that is off between them, they look like jumps of the clock.
#[test]
fn only_the_uptime_ages_readings_that_are_over_a_day_apart() {
    let world = World::new();
    let first_after_thirty = |step: Interval| {
        let config = Config { keep_ms: 2 * 96 * INTERVAL_MS, readings_max: 1000, ..config() };
        let mut meter = Meter::open(world.factory().0, config, world.trusted()).unwrap();
        (0..=30).map(|n| 5 + n * step).for_each(|it| meter.post(close(it), it, 6).unwrap());
        meter.reading(5)
    };
    assert_eq!(first_after_thirty(96), None);
    assert_eq!(first_after_thirty(97), Some(6));
}

#[test]
fn no_reading_of_one_deployment_is_signed_for_another() {
    let (world, next) = (World::new(), World::beginning_at(close(20)));
    let (flash, mut meter) = world.factory();
    meter.post(close(5), 5, 54).unwrap();
    let signed = Meter::open(flash.clone(), config(), next.trusted()).and_then(|mut it| it.report(5));
    assert_eq!(signed.err(), Some(Error::OtherDeployment));
    assert_eq!(world.boot(&flash).reading(5), Some(54));
}
