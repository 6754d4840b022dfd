//! Registers that read too low or too high for a while, that count in coarse steps, or whose home is switched off.

use crate::clocks::{flat, import_kwh, start};
use crate::town::*;
use crate::world::{INTERVAL_MS, World, close};
use gridsum_meter::billing::Declined;
use gridsum_meter::{Entry, Loss, Power, Record, Sample, SampleNotes};
use gridsum_protocol::{Interval, UnixMs};
use std::ops::Range;

const LOAD: (u64, u64) = (251, 0);

/// Gives the meter one sample with other registers than the true ones.
fn show(home: &mut Home, at_ms: UnixMs, wrong: impl Fn(Sample) -> Sample) -> Vec<Entry> {
    let Sample { import_wh, export_wh, .. } = home.registers;
    home.registers = wrong(home.registers);
    let entries = home.sample_after(at_ms - home.now(), at_ms);
    (home.registers.import_wh, home.registers.export_wh) = (import_wh, export_wh);
    entries
}

/// Lives through these intervals with a sample at the end of each, and returns the readings.
fn readings(home: &mut Home, intervals: Range<Interval>, wrong: impl Fn(Sample) -> Sample) -> Vec<i64> {
    let entries = intervals.flat_map(|interval| {
        home.live_unseen(interval..interval + 1, |_| LOAD);
        show(home, close(interval), &wrong)
    });
    entries.filter_map(|entry| if let Entry::Reading { wh, .. } = entry { Some(wh) } else { None }).collect()
}

fn no_export(sample: Sample) -> Sample {
    Sample { export_wh: 0, ..sample }
}

#[test]
fn a_register_that_dips_for_a_second_gives_no_wrong_reading() {
    let world = World::new();
    for (after_ms, restarts) in [400_000, 31_000, 20_000, 1000].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        let mut home = Home::new(&world, 7);
        (home.config.boot, home.registers.export_wh) = (Some(1), 2444);
        home.reboot(&world);
        home.live(FIRST..FIRST + 1, |_| LOAD);
        show(&mut home, close(FIRST) + after_ms, no_export);
        (0..restarts).for_each(|_| home.reboot(&world));
        home.sample(home.now() + 1000);
        let read = readings(&mut home, FIRST + 1..FIRST + 3, |it| it);
        assert!(
            read == [251] || (restarts > 0 && read == [251, 251]),
            "a dip {after_ms} ms into the interval gave {read:?}"
        );
    }
}

#[test]
fn a_register_that_stays_down_gives_no_reading_until_it_is_back_even_across_reboots() {
    let world = World::new();
    let mut home = Home::new(&world, 7);
    home.registers.export_wh = 2444;
    home.live(FIRST..FIRST + 1, |_| LOAD);
    for first in (FIRST + 1..FIRST + 41).step_by(10) {
        assert_eq!(readings(&mut home, first..first + 10, no_export), [0; 0]);
        home.reboot(&world);
    }
    assert_eq!(readings(&mut home, FIRST + 41..FIRST + 42, no_export), [0; 0]);
    assert_eq!(readings(&mut home, FIRST + 42..FIRST + 45, |it| it), [251; 2]);
}

/// One tariff's sensor shows 0, and the other tariff counts on, until their sum has passed its old level.
#[test]
fn a_register_that_comes_back_after_it_has_counted_past_its_old_level_gives_no_wrong_reading() {
    let (world, low) = (World::new(), |it: Sample| Sample { import_wh: it.import_wh - 2444, ..it });
    for wrong in [9, 10, 11, 50, 200] {
        let mut home = Home::new(&world, 7);
        home.config.boot = Some(1);
        home.reboot(&world);
        home.live(FIRST..FIRST + 1, |_| LOAD);
        let mut read = readings(&mut home, FIRST + 1..FIRST + 1 + wrong, low);
        home.reboot(&world);
        read.extend(readings(&mut home, FIRST + 1 + wrong..FIRST + WEEK, |it| it));
        assert!(read.iter().all(|&wh| wh == 251) && read.len() as u64 >= WEEK - 6, "{wrong}: {read:?}");
        let statement = home.statement(&world, &flat(FIRST, 7));
        assert!((168..=169).contains(&import_kwh(&statement)), "{wrong}: {statement:?}");
    }
}

/// The sensors of two tariffs show 0, one after the other. The first is back long before the second.
#[test]
fn a_register_that_comes_back_in_parts_gives_no_wrong_reading() {
    let mut home = Home::after(&World::new(), 1, |_| LOAD);
    for (first, missing_wh) in (FIRST + 1..).step_by(5).zip([9000, 30_000, 21_000, 0]) {
        let low = |it: Sample| Sample { import_wh: it.import_wh - missing_wh, ..it };
        let read = readings(&mut home, first..first + 5, low);
        assert!(!read.is_empty() && read.iter().all(|&wh| wh == 251), "{missing_wh}: {read:?}");
    }
}

#[test]
fn registers_that_were_reset_silence_a_meter_for_a_day_at_most() {
    let world = World::new();
    // Import soon shows that it counts. Export may never move again.
    for (export_wh, lost) in [(98_765, 3), (0, 96)] {
        let mut home = Home::after(&world, 1, |_| LOAD);
        (home.registers.import_wh, home.registers.export_wh) = (0, export_wh);
        assert_eq!(readings(&mut home, FIRST + 1..FIRST + 101, |it| it), vec![251; 100 - lost]);
    }
}

#[test]
fn a_reading_waits_for_the_next_sample_and_is_not_sent_if_that_shows_a_leap() {
    let world = World::new();
    for (leap_wh, is_sent) in [(0, true), (1000, false)] {
        // This meter's own moment comes before the next sample does.
        let is_prompt = |home: &Home| home.meter.agenda(0).all(|(_, due)| due < close(FIRST) + 9000);
        let lived = (1..).map(|meter| {
            let mut home = Home::new(&world, meter);
            home.live(FIRST..FIRST + 1, |_| LOAD);
            home
        });
        let mut home = lived.into_iter().find(is_prompt).unwrap();
        home.meter.settle(home.now(), FIRST).unwrap();
        home.live_unseen(FIRST + 1..FIRST + 2, |_| LOAD);
        home.sample(close(FIRST + 1) - 10_000);
        show(&mut home, close(FIRST + 1), |it| Sample { import_wh: it.import_wh + leap_wh, ..it });
        let is_due = |home: &Home, now| home.meter.agenda(now).any(|(_, due)| due <= now);
        assert!(!is_due(&home, home.now() + 10_000) && is_due(&home, home.now() + 21_000));
        home.sample(home.now() + 10_000);
        assert_eq!(is_due(&home, home.now()), is_sent);
        assert_eq!(readings(&mut home, FIRST + 2..FIRST + 4, |it| it), vec![251; 1 + usize::from(is_sent)]);
    }
}

#[test]
fn a_register_that_dips_or_leaps_and_comes_back_is_not_billed_for_that() {
    let world = World::new();
    let shown: [fn(u64) -> u64; 5] = [|_| 0, |wh| wh - 5_000_000, |_| 7_660_000, |wh| wh + 9000, |wh| wh * 2];
    // In the middle of the first week or across its end, for one boundary or up to two days.
    for (from, wrong) in [(300, 1), (300, 2), (300, 6), (300, 200), (WEEK - 1, 1), (WEEK - 3, 6)] {
        for (case, shown) in shown.into_iter().enumerate() {
            let (mut home, from) = (Home::after(&world, from, |_| LOAD), FIRST + from);
            readings(&mut home, from..from + wrong, |it| Sample { import_wh: shown(it.import_wh), ..it });
            readings(&mut home, from + wrong..FIRST + 2 * WEEK, |it| it);
            for statement in home.ask(&world, &flat(FIRST, 14), &[7]).unwrap() {
                let (kwh, is_marked) = (import_kwh(&statement), statement.spread[0] > 67);
                let is_right = (168..=169).contains(&kwh) && !statement.over_class;
                assert!(is_right && (wrong > 67 || !is_marked), "{from} {wrong} {case}: {statement:?}");
            }
        }
    }
}

#[test]
fn a_register_that_is_down_when_a_period_is_stated_is_not_billed_again_in_the_next() {
    let (world, low) = (World::new(), |it: Sample| Sample { import_wh: it.import_wh - 5_000_000, ..it });
    let mut home = Home::after(&world, WEEK - 10, |_| LOAD);
    readings(&mut home, FIRST + WEEK - 10..FIRST + WEEK + 10, low);
    let first = home.statement(&world, &flat(FIRST, 7));
    readings(&mut home, FIRST + WEEK + 10..FIRST + 2 * WEEK, |it| it);
    let second = home.statement(&world, &flat(FIRST + WEEK, 7));
    for statement in [first, second] {
        assert_eq!(import_kwh(&statement), kwh([(WEEK - u64::from(statement.unmetered)) * LOAD.0]));
        assert!((1..=3).contains(&statement.unmetered));
    }
}

#[test]
fn a_period_that_ends_in_a_leap_is_not_stated_until_the_next_samples_have_come() {
    let world = World::new();
    let mut home = Home::after(&world, WEEK - 1, |_| LOAD);
    readings(&mut home, FIRST + WEEK - 1..FIRST + WEEK, |it| Sample { import_wh: 12_000_000, ..it });
    for interval in FIRST + WEEK..FIRST + WEEK + 3 {
        assert_eq!(home.ask(&world, &flat(FIRST, 7), &[]), Err(Declined::NotOver));
        readings(&mut home, interval..interval + 1, |it| it);
    }
    assert_eq!(import_kwh(&home.ask(&world, &flat(FIRST, 7), &[]).unwrap()[0]), 169);
}

/// The leap is within the class, and is over ten seconds later. The load profile learns that only at the next boundary.
#[test]
fn a_period_is_not_stated_from_a_last_sample_that_the_next_has_contradicted() {
    let (world, end) = (World::new(), FIRST + WEEK);
    for restarts in [0, 1] {
        let mut home = Home::after(&world, WEEK - 1, |_| LOAD);
        home.live_unseen(end - 1..end, |_| LOAD);
        home.sample(start(end) - 10_000);
        show(&mut home, start(end), |it| Sample { import_wh: it.import_wh + 30_000, ..it });
        home.sample(start(end) + 10_000);
        (0..restarts).for_each(|_| home.reboot(&world));
        home.sample(start(end) + 400_000);
        assert_eq!(home.ask(&world, &flat(FIRST, 7), &[]), Err(Declined::NotOver));
        readings(&mut home, end..end + 1, |it| it);
        assert_eq!(import_kwh(&home.ask(&world, &flat(FIRST, 7), &[]).unwrap()[0]), 169);
    }
}

#[test]
fn a_period_is_stated_in_the_end_though_the_last_sample_ever_was_in_doubt() {
    let world = World::new();
    let mut home = Home::after(&world, WEEK, |_| LOAD);
    readings(&mut home, FIRST + WEEK..FIRST + WEEK + 1, no_export);
    let signed = world.sign(&flat(FIRST, 7), 7);
    let answers = [1, 200].map(|waited| home.meter.answer(close(FIRST + WEEK + waited), &signed, &[]));
    assert_eq!(answers, [Err(Declined::NotOver), Ok(())]);
}

#[test]
fn a_sensor_that_flickers_does_not_wear_out_the_flash() {
    let world = World::new();
    let mut home = Home::after(&world, 1, |_| LOAD);
    let writes = home.flash.writes();
    for second in 31..870 {
        home.registers.import_wh += 1;
        show(&mut home, close(FIRST) + second * 1000, |it| if second % 3 == 0 { no_export(it) } else { it });
    }
    assert!(home.flash.writes() - writes <= 2);
}

#[test]
fn a_meter_that_shows_whole_kwh_gives_no_reading_and_is_billed() {
    let world = World::new();
    for step_wh in [100, 1000] {
        let mut home = Home::unseen(&world, 7);
        // The registers of its tariffs may add up to any number, so only a movement shows the step.
        let coarse = |it: Sample| Sample { import_wh: it.import_wh / step_wh * step_wh + 1, ..it };
        show(&mut home, start(FIRST) - 400_000, coarse);
        home.registers.import_wh += step_wh;
        show(&mut home, start(FIRST), coarse);
        assert_eq!(readings(&mut home, FIRST..FIRST + 300, coarse), [0; 0]);
        // One wrong sample shows nothing either.
        show(&mut home, close(FIRST + 299) + 400_000, |it| Sample { import_wh: it.import_wh + 9999, ..it });
        show(&mut home, close(FIRST + 299) + 410_000, coarse);
        assert_eq!(readings(&mut home, FIRST + 300..FIRST + WEEK, coarse), [0; 0]);
        assert_eq!(show(&mut home, close(FIRST + WEEK), coarse), [Entry::Lost(Loss::Coarse)]);
        let statement = home.statement(&world, &flat(FIRST, 7));
        assert!((168..=169).contains(&import_kwh(&statement)) && statement.spread[0] < 9);
    }
}

/// Until it moves, it gives the samples of a fine register in a home that uses nothing.
///
/// Pins a limit: journal/bugs/bug-steps-found-late.md.
#[test]
fn one_whose_value_looks_fine_reads_zero_until_it_first_moves() {
    let mut home = Home::unseen(&World::new(), 7);
    let coarse = |it: Sample| Sample { import_wh: it.import_wh / 1000 * 1000 + 1, export_wh: 0, ..it };
    show(&mut home, start(FIRST), coarse);
    let read = readings(&mut home, FIRST..FIRST + 300, coarse);
    assert!([0, 0].starts_with(&read) && !read.is_empty(), "{read:?}");
}

#[test]
fn a_meter_that_has_counted_finely_gives_readings_across_reboots_until_it_is_replaced() {
    let world = World::new();
    let mut home = Home::unseen(&world, 7);
    // Its last values show no step by themselves.
    (home.registers.import_wh, home.registers.export_wh) = (7_653_999, 0);
    home.sample(start(FIRST) - 400_000);
    home.registers.import_wh += 1;
    home.sample(start(FIRST) - 390_000);
    for (device, entry) in [(1, Entry::Reading { interval: FIRST, wh: 0 }), (2, Entry::Lost(Loss::Coarse))] {
        home.reboot(&world);
        home.registers.device = device;
        home.sample(start(FIRST + 2 * device - 2));
        assert_eq!(home.sample_after(INTERVAL_MS, start(FIRST + 2 * device - 1)), [entry]);
    }
}

#[test]
fn an_interval_in_which_the_home_was_switched_off_gives_no_reading_even_across_a_restart() {
    let world = World::new();
    let mut home = Home::new(&world, 7);
    home.config.boot = Some(1);
    home.reboot(&world);
    home.live(FIRST..FIRST + 1, |_| LOAD);
    home.meter.interrupt(home.now() + 2000).unwrap();
    home.reboot(&world);
    assert_eq!(home.sample_after(INTERVAL_MS, close(FIRST + 1)), [Entry::Lost(Loss::SwitchedOff)]);
    assert_eq!(readings(&mut home, FIRST + 2..FIRST + 3, |it| it), [251]);

    // The sample before the outage stands for a boundary, so the outage may lie on either side of that.
    home.sample(close(FIRST + 3) - 5000);
    home.meter.interrupt(close(FIRST + 4)).unwrap();
    let entries = home.sample_after(INTERVAL_MS + 5000, close(FIRST + 4));
    assert_eq!(entries, [Entry::Lost(Loss::SwitchedOff); 2]);
}

/// Only one interval of the week has its supply. The statement would be that interval's reading.
#[test]
fn intervals_without_supply_are_billed_and_hide_nothing_in_a_statement() {
    let world = World::new();
    for (supplied, stated) in [(1, 0), (100, 0), (600, 1800)] {
        let mut home = Home::after(&world, supplied, |_| (3000, 0));
        for interval in FIRST + supplied..FIRST + WEEK {
            home.meter.interrupt(home.now()).unwrap();
            home.sample(close(interval));
        }
        let statement = home.statement(&world, &flat(FIRST, 7));
        assert_eq!((import_kwh(&statement), statement.unmetered), (stated, 0));
    }
}

/// `gridsum-meter` of 1bd5d95f wrote these. It had made one reading, and then its export had fallen from 2,444 Wh to 0.
#[test]
fn the_records_of_1bd5d95f_are_read_with_their_reading_and_their_fall() {
    let outbox = "0301e0da03779b010000e0da03779b010000a32ea781f8ffffffa7cd7400000000000000000000000000c7b64b660b0c1f1f\
        016ec295a5bfbe168f010000000100000000000000fb00000000000000c7bf7ef5a20100000303739981f8ffffff016ec295\
        a5bfbe168f0000000001c7b64b660b0c1f1fa7cd74000000000000000000000000000001000000c7b64b660b0c1f1f018c09\
        0000000000008c09000000000000000000000000000001000000000000000000000000000000000000000001000000000001\
        6ec295a5bfbe168f01e0da03779b010000a32ea781f8ffffff00000000000000000001000100fb00000000000000fb000000\
        010000000000000000000001000000000000000000000000005600b1a6ed2f11123375cc4cdff0d9b0";
    let spent = "0300000000010000000000000000000000008c090000000000008c09000000000000e785e1d647f75e5c755b62cc43fa4e1d";
    let secret = hex::decode("c6e35dc19526834f6210abea35286f778ea455a326d3563276d3519f6c478f3d").unwrap();
    let (world, next) = (World::new(), 1_963_588);
    let mut home = Home::unseen(&world, 7);
    home.config.secret = gridsum_meter::MeterSecret::from_bytes(secret.try_into().unwrap());
    home.flash.set(Record::Outbox, hex::decode(outbox).ok());
    home.flash.set(Record::Spent, hex::decode(spent).ok());
    home.reboot(&world);
    assert_eq!(home.meter.reading(1), Some(251));
    home.registers =
        Sample { import_wh: 7_654_823, export_wh: 2444, device: Sample::device_of(""), ..home.registers };
    assert_eq!(readings(&mut home, next..next + 5, no_export), [0; 0]);
    assert_eq!(readings(&mut home, next + 5..next + 8, |it| it), [251; 2]);
}

/// Such a record ends after the spent intervals.
#[test]
fn the_outbox_of_an_earlier_version_is_read() {
    let world = World::new();
    let mut home = Home::after(&world, 1, |_| LOAD);
    home.vouch(FIRST);
    let content = home.flash.get(Record::Outbox).unwrap()[..100].to_vec();
    let parts: [&[u8]; 3] = [home.config.secret.as_bytes(), &[Record::Outbox.number()], &content];
    let checksum = gridsum_crypto::hash_secret("gridsum/1 record", &parts).0;
    home.flash.set(Record::Outbox, Some([&content, &checksum[..16]].concat()));
    home.reboot(&world);
    assert_eq!(home.meter.reading(FIRST), Some(251));
}

/// Pins a limit: journal/bugs/bug-last-digit.md.
#[test]
fn a_meter_that_counts_in_tens_gives_its_readings_unchanged() {
    let world = World::new();
    let mut neighbour = Home::unseen(&world, 7);
    let tens = |it: Sample| Sample { import_wh: it.import_wh / 10 * 10, ..it };
    show(&mut neighbour, start(FIRST), tens);
    let read = readings(&mut neighbour, FIRST..FIRST + 20, tens);
    assert!(!read.is_empty() && read.iter().all(|wh| wh % 10 == 0), "{read:?}");
}

/// A meter behind a current transformer counts in steps of the transformer's ratio.
#[test]
fn a_meter_that_counts_in_steps_of_over_10_wh_gives_no_reading() {
    for step_wh in [250, 70, 40, 25, 15, 12, 10, 8] {
        let read = readings_in_steps(step_wh, 0);
        assert_eq!(read.is_empty(), step_wh > 10, "in steps of {step_wh}: {read:?}");
    }
}

/// This register moves by 250 Wh in every interval, as a fine one does under 1 kW.
///
/// Pins a limit: journal/bugs/bug-steps-found-late.md.
#[test]
fn a_coarse_register_with_an_odd_offset_gives_readings_until_its_load_changes() {
    let read = readings_in_steps(250, 1);
    assert!(read.iter().all(|&wh| wh == 250) && !read.is_empty(), "{read:?}");
    let mut home = Home::unseen(&World::new(), 7);
    assert!(!readings_under_a_changing_load(&mut home, FIRST..FIRST + 96, 250).is_empty());
    assert_eq!(readings_under_a_changing_load(&mut home, FIRST + 96..FIRST + 192, 250), [0; 0]);
}

/// Lives through these intervals under a load that changes, and returns the readings of a register with these steps.
fn readings_under_a_changing_load(home: &mut Home, intervals: Range<Interval>, step_wh: u64) -> Vec<i64> {
    let steps = |it: Sample| Sample { import_wh: it.import_wh / step_wh * step_wh + 1, ..it };
    let read = intervals.flat_map(|interval| {
        home.registers.import_wh += interval % 3 * 307;
        readings(home, interval..interval + 1, steps)
    });
    read.collect()
}

#[test]
fn a_register_whose_changing_movements_share_a_step_of_over_10_wh_gives_no_more_readings_whatever_its_offset()
{
    let world = World::new();
    for step_wh in [250, 40, 20, 13, 11, 10, 7, 1] {
        let mut home = Home::unseen(&world, 7);
        readings_under_a_changing_load(&mut home, FIRST..FIRST + 18, step_wh);
        let read = readings_under_a_changing_load(&mut home, FIRST + 18..FIRST + 40, step_wh);
        assert_eq!(read.len(), if step_wh > 10 { 0 } else { 22 }, "in steps of {step_wh}: {read:?}");
    }
}

#[test]
fn coarse_steps_are_remembered_across_reboots_and_dips_and_until_the_meter_is_replaced() {
    let world = World::new();
    let mut home = Home::unseen(&world, 7);
    readings_under_a_changing_load(&mut home, FIRST..FIRST + 20, 250);
    home.reboot(&world);
    assert_eq!(readings_under_a_changing_load(&mut home, FIRST + 20..FIRST + 30, 250), [0; 0]);
    readings(&mut home, FIRST + 30..FIRST + 31, |it| Sample { import_wh: 0, ..it });
    assert_eq!(readings_under_a_changing_load(&mut home, FIRST + 31..FIRST + 45, 250), [0; 0]);

    home.registers.device += 1;
    assert_eq!(readings(&mut home, FIRST + 45..FIRST + 50, |it| it), [251; 4]);
}

#[test]
fn a_fine_register_goes_on_giving_readings_under_a_steady_load_or_none() {
    let mut home = Home::unseen(&World::new(), 7);
    home.sample(start(FIRST));
    assert_eq!(readings(&mut home, FIRST..FIRST + 100, |it| it), [251; 100]);
    for interval in FIRST + 100..FIRST + 200 {
        assert_eq!(home.sample_after(INTERVAL_MS, close(interval)), [Entry::Reading { interval, wh: 0 }]);
    }
}

/// A pulse counter is set to match the display, or a meter is given a coarser resolution under the same serial number.
#[test]
fn a_coarse_register_that_once_moved_finely_gives_no_more_readings() {
    let mut home = Home::unseen(&World::new(), 7);
    readings_under_a_changing_load(&mut home, FIRST..FIRST + 3, 1);
    // The next value is higher, so that no fall gives the change away.
    home.registers.import_wh += 250;
    assert_eq!(readings_under_a_changing_load(&mut home, FIRST + 3..FIRST + 63, 250).len(), 60);
    readings_under_a_changing_load(&mut home, FIRST + 63..FIRST + 80, 250);
    assert_eq!(readings_under_a_changing_load(&mut home, FIRST + 80..FIRST + 200, 250), [0; 0]);
    assert_eq!(readings_under_a_changing_load(&mut home, FIRST + 200..FIRST + 210, 1).len(), 10);
}

/// The readings of a counter of so many pulses to the kWh, whose register is rounded down to whole Wh.
fn readings_of_pulses(home: &mut Home, intervals: Range<Interval>, rate: u64) -> Vec<i64> {
    let pulses = |it: Sample| Sample { import_wh: it.import_wh * rate / 1000 * 1000 / rate, ..it };
    let read = intervals.flat_map(|interval| {
        home.registers.import_wh += interval % 3 * 307;
        readings(home, interval..interval + 1, pulses)
    });
    read.collect()
}

#[test]
fn a_register_whose_coarse_step_is_no_whole_number_gives_no_reading() {
    let world = World::new();
    for rate in (1..=90).chain([100, 120, 150, 375, 800, 1000]) {
        let mut home = Home::unseen(&world, 7);
        readings_of_pulses(&mut home, FIRST..FIRST + 80, rate);
        let read = readings_of_pulses(&mut home, FIRST + 80..FIRST + 210, rate);
        // Steps of about a kWh do not change the reading in each interval, so they take longer to find.
        let is_coarse = read.len() < if rate < 4 { 40 } else { 1 };
        assert!(if rate <= 90 { is_coarse } else { read.len() == 130 }, "at {rate} to the kWh: {read:?}");
    }
}

#[test]
fn a_counter_of_coarse_pulses_gives_readings_again_once_it_is_made_finer() {
    let mut home = Home::unseen(&World::new(), 7);
    readings_of_pulses(&mut home, FIRST..FIRST + 80, 16);
    assert_eq!(readings_of_pulses(&mut home, FIRST + 80..FIRST + 90, 16), [0; 0]);
    readings_of_pulses(&mut home, FIRST + 90..FIRST + 93, 1000);
    assert_eq!(readings_of_pulses(&mut home, FIRST + 93..FIRST + 103, 1000).len(), 10);
}

/// In how many of 200 intervals a register that counts single Wh gives no reading under this load.
fn lost_under(watts: u64) -> usize {
    let mut home = Home::unseen(&World::new(), 7);
    let steady = |passed: u64| move |it| Sample { import_wh: 7_654_321 + passed * watts / 4, ..it };
    show(&mut home, start(FIRST), steady(0));
    let entries = (0..200).flat_map(|it| show(&mut home, close(FIRST + it), steady(it + 1)));
    200 - entries.filter(|it| matches!(it, Entry::Reading { .. })).count()
}

#[test]
fn a_fine_register_under_a_steady_load_keeps_giving_readings() {
    assert_eq!(lost_under(252), 0);
    assert_eq!([50, 250].map(lost_under), [0; 2]);
    assert_eq!([150, 350, 450].map(lost_under), [0; 3]);
}

/// Under 500 W it moves by 120 and 130 Wh in turn, and its few values within a kWh fit 84 pulses to that.
#[test]
fn so_does_a_register_that_counts_in_tens() {
    let world = World::new();
    for watts in [250, 333, 500, 667, 750] {
        let mut home = Home::unseen(&world, 7);
        let lost = (0..=400).flat_map(|passed| {
            let import_wh = (7_654_321 + passed * watts / 4) / 10 * 10;
            show(&mut home, start(FIRST + passed), |it| Sample { import_wh, ..it })
        });
        let lost = lost.skip_while(|it| matches!(it, Entry::Lost(_))).map(|it| matches!(it, Entry::Lost(_)));
        let lost = Vec::from_iter(lost);
        assert!(lost.len() > 390 && !lost.contains(&true), "under {watts} W");
    }
}

fn readings_in_steps(step_wh: u64, offset_wh: u64) -> Vec<i64> {
    let mut neighbour = Home::unseen(&World::new(), 7);
    let steps = |it: Sample| Sample { import_wh: it.import_wh / step_wh * step_wh + offset_wh, ..it };
    show(&mut neighbour, start(FIRST), steps);
    readings(&mut neighbour, FIRST..FIRST + 20, steps)
}

/// The breaker is opened, and nothing tells the meter's program.
#[test]
#[should_panic(expected = "known issue: unseen-outage")]
fn a_home_that_is_switched_off_unseen_gives_no_reading() {
    let mut home = Home::after(&World::new(), 4, |_| LOAD);
    let entries = home.sample_after(INTERVAL_MS, close(FIRST + 4));
    assert!(!matches!(entries[..], [Entry::Reading { wh: 0, .. }]), "known issue: unseen-outage");
}

/// Lives on for four intervals at 1 Wh a second, with a sample in every tenth. `shown` is given the seconds since the
/// start, and the true import. Returns the readings that are sent.
fn sent_with_frequent_samples(home: &mut Home, shown: impl Fn(u64, u64) -> u64) -> Vec<i64> {
    let mut sent = Vec::new();
    for second in (0..=3700).step_by(10) {
        let now = start(FIRST) + second * 1000;
        show(home, now, |it| Sample { import_wh: shown(second, it.import_wh), ..it });
        home.registers.import_wh += 10;
        for (interval, _) in Vec::from_iter(home.meter.agenda(now).filter(|it| it.1 <= now)) {
            sent.extend(home.meter.reading(interval).filter(|_| now <= close(interval) + 60_000));
            home.meter.settle(now, interval).unwrap();
        }
    }
    sent
}

/// Lives on from there to the week's end.
fn assert_billed_but_for_two_intervals(world: &World, home: &mut Home) {
    home.live_unseen(FIRST + 4..FIRST + 5, |_| (790, 0));
    home.live(FIRST + 5..FIRST + WEEK, |_| (900, 0));
    let statement = home.statement(world, &flat(FIRST, 7));
    assert_eq!((import_kwh(&statement), statement.unmetered), (kwh([(WEEK - 2) * 900]), 2));
}

#[test]
fn a_leap_that_outlasts_the_cutoff_gives_no_wrong_reading() {
    let mut home = Home::new(&World::new(), 7);
    let sent = sent_with_frequent_samples(&mut home, |second, wh| {
        wh + 5000 * u64::from((1700..2000).contains(&second))
    });
    assert_eq!(sent, [900]);
}

/// What it shows while it is frozen is what an idle home would.
#[test]
fn a_register_that_thaws_does_not_put_the_energy_of_earlier_intervals_in_a_reading() {
    let mut home = Home::new(&World::new(), 7);
    let first_wh = home.registers.import_wh;
    let sent =
        sent_with_frequent_samples(
            &mut home,
            |second, wh| if second < 2000 { first_wh + second.min(10) } else { wh },
        );
    assert_eq!(sent, [10, 0, 900]);
}

#[test]
fn a_first_sample_that_is_too_low_is_in_no_reading_and_no_bill() {
    let world = World::new();
    for (low_wh, is_replacement) in [(2444, false), (20_000, true), (7_654_321, false)] {
        let mut home = if is_replacement { Home::new(&world, 7) } else { Home::unseen(&world, 7) };
        home.registers.device = 2;
        let sent = sent_with_frequent_samples(&mut home, |second, wh| wh - low_wh * u64::from(second == 0));
        assert_eq!(sent, [900; 3]);
        assert_billed_but_for_two_intervals(&world, &mut home);
    }
}

/// No other sample comes before the cutoff, and a home that used so much would give the same ones.
/// See journal/bugs/bug-uncontradicted-sample.md.
#[test]
fn a_leap_within_the_class_at_an_intervals_only_sample_is_reported_as_the_register_shows_it() {
    let mut home = Home::after(&World::new(), 4, |_| LOAD);
    let read =
        readings(&mut home, FIRST + 4..FIRST + 5, |it| Sample { import_wh: it.import_wh + 5000, ..it });
    let is_sent = home.meter.agenda(home.now()).any(|it| it.0 == FIRST + 4 && it.1 < home.now() + 60_000);
    assert_eq!((read, is_sent), (vec![5251], true));
    assert_eq!(readings(&mut home, FIRST + 5..FIRST + 6, |it| it), [0; 0], "the fall back is no reading");
}

/// The register is too high from the week's last evening until the next morning, by a little or by more than the class.
/// The meter may be replaced before the call.
#[test]
fn a_leap_that_a_fall_undoes_after_the_period_is_not_stated_as_exact() {
    for (leap_wh, device) in [(1500, 1), (2500, 1), (20_000, 1), (40_000, 1), (2500, 2)] {
        let (world, load, end) = (World::new(), |_| (1000, 0), FIRST + WEEK);
        let mut home = Home::after(&world, WEEK - 20, load);
        home.live(end - 20..end + 40, |at| (1000 + if at == end - 20 { leap_wh } else { 0 }, 0));
        home.registers.import_wh -= leap_wh - 1000;
        home.live(end + 41..end + 60, load);
        home.registers.device = device;
        home.live(end + 61..end + 96, load);
        let statement = home.statement(&world, &calendar(FIRST, &[96; 7], |_| 0));
        let is_right = figures(&statement.import) == [(1, WEEK)];
        assert!((is_right || statement.spread[0] > 0) && !statement.over_class, "{leap_wh}: {statement:?}");
    }
}

/// The export register leaps and falls back. It is in doubt until it rises, and the meter is replaced before that.
#[test]
fn a_leap_that_has_fallen_back_is_not_stated_though_its_meter_is_replaced_soon_after() {
    // With the longer wait the profile holds the fall, and the leap must not be taken off twice.
    for (leap_wh, wait) in [(100_000_000, 20), (20_000, 20), (100_000_000, 120)] {
        let (world, load) = (World::new(), |_| (1000, 0));
        let mut home = Home::after(&world, 100, |_| (1000, 100));
        home.live(FIRST + 100..FIRST + 110, |at| (1000, if at == FIRST + 100 { leap_wh } else { 0 }));
        home.registers.export_wh -= leap_wh;
        home.live(FIRST + 111..FIRST + 110 + wait, load);
        home.registers.device = 2;
        home.live(FIRST + 111 + wait..FIRST + WEEK, load);
        let statement = home.statement(&world, &calendar(FIRST, &[96; 7], |_| 0));
        assert!(statement.unmetered > 0 && statement.spread[0] > 0);
        assert_eq!(figures(&statement.export), [(1, 10)], "{leap_wh}, {wait}");
    }
}

/// No one step is as large as the fall. The week ends above the value that the register falls to, or below it.
#[test]
fn a_leap_that_came_in_parts_is_not_stated_as_exact() {
    for (part_wh, after) in [(5000, 4), (5000, 40)] {
        let (world, load, end) = (World::new(), |_| (1000, 0), FIRST + WEEK);
        let mut home = Home::after(&world, WEEK - 20, load);
        home.live(end - 20..end + after, |at| (1000 + if at < end - 16 { part_wh } else { 0 }, 0));
        home.registers.import_wh -= 4 * part_wh - 1000;
        home.live(end + after + 1..end + 96, load);
        let statement = home.statement(&world, &calendar(FIRST, &[96; 7], |_| 0));
        let is_right = figures(&statement.import) == [(1, WEEK)];
        assert!(is_right || statement.spread[0] > 0, "{after}: {statement:?}");
    }
}

/// The sample at the week's end is too high by less than an interval's energy, and the next one shows it.
#[test]
fn a_boundarys_sample_that_the_next_one_undercuts_is_not_stated_as_exact() {
    let (world, load, end) = (World::new(), |_| (5000, 0), FIRST + WEEK);
    let mut home = Home::after(&world, WEEK - 1, load);
    home.live_unseen(end - 1..end, load);
    let true_wh = home.registers.import_wh;
    for (at_ms, off_wh) in [(start(end) - 1000, 0), (start(end), 4000), (start(end) + 1000, 0)] {
        home.registers.import_wh = true_wh + off_wh;
        home.sample(at_ms);
    }
    home.live_unseen(end..end + 1, load);
    home.live(end + 1..end + WEEK, load);
    for first in [FIRST, end] {
        let statement = home.ask(&world, &calendar(first, &[96; 7], |_| 0), &[]).unwrap().pop().unwrap();
        assert!(figures(&statement.import) == [(1, 5 * WEEK)] || statement.spread[0] > 0, "{statement:?}");
    }
}

/// A failing meter's last samples are too low, by more than any step. That takes nothing off its statement.
#[test]
fn a_dip_just_before_a_meter_is_replaced_costs_no_energy() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let mut home = Home::after(&world, 100, load);
    home.live_unseen(FIRST + 100..FIRST + 150, load);
    home.live(FIRST + 150..FIRST + 160, load);
    home.registers.import_wh -= 40_000;
    home.sample(start(FIRST + 161));
    home.registers.device = 2;
    home.live(FIRST + 162..FIRST + WEEK, load);
    let statement = home.statement(&world, &calendar(FIRST, &[96; 7], |_| 0));
    assert_eq!((figures(&statement.import), statement.unmetered), (vec![(1, WEEK - 2)], 2));
}

/// A new meter's register begins at 0, and is reset on the sixth day.
#[test]
fn a_reset_to_a_value_that_the_profile_holds_costs_only_its_own_intervals() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let mut home = Home::new(&world, 7);
    home.registers.import_wh = 0;
    home.live(FIRST..FIRST + 500, load);
    home.registers.import_wh = 0;
    home.live(FIRST + 501..FIRST + WEEK, load);
    let statement = home.statement(&world, &calendar(FIRST, &[96; 7], |_| 0));
    let accounted = figures(&statement.import)[0].1 + u64::from(statement.unmetered);
    assert!(accounted == WEEK, "{statement:?}");
}

/// The register is put back to the value with which the week began, which is over half of its level.
///
/// Pins a limit: journal/bugs/bug-shallow-reset.md.
#[test]
fn a_reset_to_over_half_the_level_loses_the_energy_between_and_marks_the_statement() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let mut home = Home::new(&world, 7);
    home.registers.import_wh = 1_000_000;
    home.live(FIRST..FIRST + 500, load);
    home.registers.import_wh = 1_000_000;
    home.live(FIRST + 501..FIRST + WEEK, load);
    let statement = home.statement(&world, &flat(FIRST, 7));
    let accounted = import_kwh(&statement) + u64::from(statement.unmetered);
    assert!(accounted < WEEK && statement.spread != [0, 0], "{statement:?}");
}

/// It is reset on the second day, has a gap, and counts back past its old level.
#[test]
fn a_reset_is_not_taken_for_a_dip_once_the_register_is_back_at_its_old_level() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let mut home = Home::new(&world, 7);
    home.registers.import_wh = 20_000;
    home.live(FIRST..FIRST + 100, load);
    home.registers.import_wh = 0;
    home.live(FIRST + 101..FIRST + 120, load);
    home.live_unseen(FIRST + 120..FIRST + 150, load);
    home.live(FIRST + 150..FIRST + WEEK, load);
    let statement = home.statement(&world, &flat(FIRST, 7));
    assert_eq!(import_kwh(&statement) + u64::from(statement.unmetered), WEEK, "{statement:?}");
}

/// The second sample is the wrong one, and the third shows that.
#[test]
fn a_second_sample_that_is_too_high_costs_one_reading_and_is_not_billed() {
    let world = World::new();
    for high_wh in [2444, 7_654_321] {
        let mut home = Home::unseen(&world, 7);
        let sent = sent_with_frequent_samples(&mut home, |second, wh| wh + high_wh * u64::from(second == 10));
        assert_eq!(sent, [900; 3]);
        assert_billed_but_for_two_intervals(&world, &mut home);
    }
}

#[test]
fn a_restart_does_not_forget_a_leap() {
    let world = World::new();
    let mut home = Home::new(&world, 7);
    home.config.boot = Some(1);
    home.reboot(&world);
    home.live(FIRST..FIRST + 1, |_| LOAD);
    home.registers.import_wh += 5000;
    home.sample(home.now() + 10_000);
    home.reboot(&world);
    assert_eq!(readings(&mut home, FIRST + 1..FIRST + 3, |it| it), [251]);
}

/// The readings of four intervals of a home that uses nothing, from its meter's first sample on.
fn readings_of_a_still_register(import_wh: u64, power: Power) -> Vec<Entry> {
    let mut home = Home::unseen(&World::new(), 7);
    let entries = (0..=4).map(|passed| start(FIRST + passed)).flat_map(|at_ms| {
        let sample = Sample { at_ms, uptime_ms: at_ms, import_wh, export_wh: 0, device: 1 };
        home.meter.sample_with(at_ms, sample, SampleNotes { is_repeat: false, power }).unwrap()
    });
    entries.collect()
}

#[test]
fn a_home_that_uses_nothing_is_counted_from_its_first_interval_if_its_value_is_fine_or_its_power_zero() {
    let zeros = Vec::from_iter((FIRST..FIRST + 4).map(|interval| Entry::Reading { interval, wh: 0 }));
    for import_wh in [1001, 1005, 5_000_010, 7_654_321] {
        assert_eq!(readings_of_a_still_register(import_wh, Power::Counted), zeros, "{import_wh}");
    }
    for import_wh in [0, 1250, 7_654_000] {
        assert_eq!(readings_of_a_still_register(import_wh, Power::Counted), [Entry::Lost(Loss::Coarse); 4]);
        assert_eq!(readings_of_a_still_register(import_wh, Power::Idle), zeros, "{import_wh}");
    }
}

#[test]
fn one_with_a_round_value_and_no_power_is_counted_once_its_standstill_shows_that_it_uses_next_to_nothing() {
    let world = World::new();
    for (import_wh, silent) in [(7_654_450, 4), (1250, 124), (7_653_000, 299), (0, 2687)] {
        let mut home = Home::unseen(&world, 7);
        let (still, first) = (|it: Sample| Sample { import_wh, export_wh: 0, ..it }, FIRST + silent);
        show(&mut home, start(FIRST), still);
        assert_eq!(readings(&mut home, FIRST..first, still), [0; 0], "{import_wh}");
        assert_eq!(readings(&mut home, first..first + 2, still), [0; 2], "{import_wh}");
        home.reboot(&world);
        assert_eq!(readings(&mut home, first + 2..first + 5, still), [0; 2], "{import_wh}");
        let moved = |it: Sample| Sample { import_wh: import_wh + 1000, ..still(it) };
        assert_eq!(readings(&mut home, first + 5..first + 400, moved), [0; 0], "{import_wh}");
    }
}

#[test]
fn a_coarse_movement_ends_that_even_across_reboots_and_falls() {
    let world = World::new();
    let mut home = Home::unseen(&world, 7);
    home.live(FIRST..FIRST + 1, |_| (0, 0));
    assert_eq!(home.meter.reading(FIRST), Some(0));
    home.live(FIRST + 1..FIRST + 4, |at| (1000 * u64::from(at == FIRST + 1), 0));
    home.reboot(&world);
    home.registers.import_wh -= 1;
    home.live(FIRST + 5..FIRST + 12, |_| (0, 0));
    assert!((FIRST + 1..FIRST + 12).all(|interval| home.meter.reading(interval).is_none()));
}

/// A dongle's total may drop so at each midnight. The register is idle, and so cannot show that it counts.
#[test]
fn a_slight_fall_of_an_idle_register_costs_two_intervals() {
    let world = World::new();
    for (depth_wh, import_wh) in [1, 8, 10, 100].into_iter().flat_map(|it| [(it, 330), (it, 0)]) {
        for is_export in [true, import_wh > 0] {
            let mut home = Home::after(&world, 3, |_| LOAD);
            for night in (FIRST + 3..).step_by(96).take(7) {
                let Sample { import_wh: import, export_wh: export, .. } = &mut home.registers;
                *if is_export { export } else { import } -= depth_wh;
                home.sample(start(night) + 10_000);
                let read = (night..night + 96).flat_map(|interval| {
                    home.registers.import_wh += import_wh;
                    home.sample_after(close(interval) - home.now(), close(interval))
                });
                let read = Vec::from_iter(read.filter(|it| matches!(it, Entry::Reading { .. })));
                let right =
                    (night + 2..night + 96).map(|interval| Entry::Reading { interval, wh: import_wh as i64 });
                assert_eq!(
                    read,
                    Vec::from_iter(right),
                    "{depth_wh} Wh, {import_wh} Wh, {is_export}, {night}"
                );
            }
        }
    }
}

/// The lost reading would show when the sun came out.
#[test]
fn the_first_use_after_a_fall_of_one_step_costs_no_reading() {
    let mut home = Home::after(&World::new(), 3, |_| LOAD);
    home.registers.export_wh -= 1;
    readings(&mut home, FIRST + 3..FIRST + 9, |it| it);
    home.registers.export_wh += 51;
    assert_eq!(readings(&mut home, FIRST + 9..FIRST + 11, |it| it), [200, 251]);
}

/// A sensor says nothing for ten minutes, in which the home uses 900 Wh. It tells of those, and then falls back to its old value.
#[test]
fn a_repeat_is_no_second_witness_to_a_wrong_value() {
    let mut home = Home::after(&World::new(), 3, |_| LOAD);
    let Sample { at_ms, uptime_ms, import_wh, .. } = home.registers;
    home.registers.import_wh += 900;
    let repeats = (10..=600).step_by(10).map(|second| (second, 0, true));
    for (second, more_wh, is_repeat) in repeats.chain([(610, 900, false), (620, 0, false)]) {
        let (at_ms, uptime_ms) = (at_ms + second * 1000, uptime_ms + second * 1000);
        let sample = Sample { at_ms, uptime_ms, import_wh: import_wh + more_wh, ..home.registers };
        home.meter.sample_with(at_ms, sample, SampleNotes { is_repeat, ..Default::default() }).unwrap();
    }
    let mut read =
        readings(&mut home, FIRST + 3..FIRST + 4, |it| Sample { import_wh: it.import_wh - 900, ..it });
    read.extend(readings(&mut home, FIRST + 4..FIRST + 8, |it| it));
    assert!(!read.is_empty() && read.iter().all(|&wh| wh == 251), "{read:?}");
}

/// The register is updated every hour.
#[test]
fn a_register_that_lags_gives_no_reading_and_its_energy_is_billed_with_a_mark() {
    let (world, mut entries) = (World::new(), Vec::new());
    let mut home = Home::new(&world, 7);
    for passed in 0..=WEEK {
        let (at_ms, import_wh) = (start(FIRST + passed), 7_654_321 + passed / 4 * 1000 + passed / 4 % 2);
        let power = if passed % 4 == 0 { Power::Counted } else { Power::Uncounted };
        home.registers = Sample { at_ms, uptime_ms: at_ms, import_wh, ..home.registers };
        entries.extend(
            home.meter.sample_with(at_ms, home.registers, SampleNotes { is_repeat: false, power }).unwrap(),
        );
    }
    assert_eq!(entries, [Entry::Lost(Loss::Lag); WEEK as usize]);
    let statement = home.statement(&world, &flat(FIRST, 7));
    assert!(import_kwh(&statement) == 168 && statement.spread[0] > 0, "{statement:?}");
}
