//! Which sample stands for a boundary, when the clock comes by it twice or the source drops out there.

use crate::world::{World, close, config};
use gridsum_meter::{Config, Device, Entry, Meter, Network, Sample};

/// The register counts the true seconds, as the uptime does.
fn sample(true_ms: u64, ahead_ms: u64) -> Sample {
    Sample {
        at_ms: true_ms + ahead_ms,
        uptime_ms: true_ms,
        import_wh: true_ms / 1000 + 1,
        export_wh: 0,
        device: 1,
    }
}

/// The clock is a minute ahead, until just after it has shown the close of interval 2.
#[test]
fn no_energy_lies_between_two_readings_when_the_clock_comes_by_their_boundary_twice() {
    for restarts in [false, true] {
        let world = World::new();
        let flash = world.factory().0;
        let open =
            || Meter::open(flash.clone(), Config { boot: Some(1), ..config() }, world.trusted()).unwrap();
        let (mut meter, mut signed) = (open(), Vec::new());
        for true_ms in (close(1) - 100_000..=close(4)).step_by(5000) {
            let sample = sample(true_ms, if true_ms <= close(2) - 55_000 { 60_000 } else { 0 });
            if restarts && true_ms == close(2) - 20_000 {
                meter = open();
            }
            for entry in meter.sample(sample.at_ms, sample).unwrap() {
                if let Entry::Reading { interval, wh } = entry {
                    meter.post(sample.at_ms, interval, wh).unwrap();
                    meter.settle(sample.at_ms, interval).unwrap();
                    signed.push((interval, wh));
                }
            }
        }
        assert_eq!(signed, [(2, 900), (4, 900)]);
    }
}

#[test]
fn a_recording_that_has_grown_and_is_played_again_goes_on_where_it_ended() {
    let world = World::new();
    let (flash, config) = (world.factory().0, Config { boot: Some(1), keep_ms: u64::MAX, ..config() });
    for last in 2..6 {
        let mut meter = Meter::open(flash.clone(), config.clone(), world.trusted()).unwrap();
        for true_ms in (close(1) - 100_000..=close(last)).step_by(5000) {
            meter.sample(close(last), sample(true_ms, 0)).unwrap();
        }
        assert_eq!(meter.reading(last), Some(900));
        meter.post(close(last), last, 900).unwrap();
    }
}

#[test]
fn a_source_that_drops_out_just_before_a_close_has_its_reading_before_the_cutoff() {
    let mut device = Device::new(World::new().factory().1, Network::default(), [1; 32]);
    for true_ms in (close(1) - 100_000..close(2)).step_by(5000) {
        device.meter().sample(true_ms, sample(true_ms, 0)).unwrap();
    }
    let mut now = close(2);
    while now <= close(2) + 31_000 {
        assert!(now > close(2) + 30_000 || device.meter().reading(2).is_none());
        while device.poll_transmit(now).unwrap().is_some() {}
        now = device.poll_timeout().max(now + 1);
    }
    assert_eq!(device.meter().reading(2), Some(895));
    for true_ms in (close(2) + 100_000..=close(3)).step_by(5000) {
        device.meter().sample(true_ms, sample(true_ms, 0)).unwrap();
    }
    assert_eq!(device.meter().reading(3), Some(905));
}
