//! The demo's meters: districts with names and characters, living through summer days an hour at a time.

use crate::fleet::{Fleet, Part};
use crate::generate::Recipe;
use crate::keys::Keys;
use crate::scenario::{Behaviour, Meter, Scenario};
use anyhow::{Result, ensure};
use gridsum_meter::Identity;
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, Threshold};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::ops::Range;
use tokio::task::spawn_blocking;

/// The hour of the day that interval 0 plays. Load climbs steeply from here, so a chart has a shape at once.
pub(super) const FIRST_HOUR: u64 = 4;

/// What a home draws in each hour of the day, in Wh.
const HOME_WH: [u16; 24] = [
    330, 280, 255, 245, 260, 340, 560, 790, 740, 620, 570, 570, 600, 570, 550, 600, 740, 960, 1130, 1160,
    1040, 860, 640, 440,
];
/// What a roof of solar panels makes under a clear sky.
const ROOF_WH: [u16; 24] =
    [0, 0, 0, 0, 0, 0, 90, 380, 900, 1520, 2080, 2460, 2600, 2480, 2130, 1600, 990, 450, 110, 0, 0, 0, 0, 0];

const STEMS: [&str; 20] = [
    "Ash", "Brook", "Clay", "Dun", "Elm", "Fern", "Glen", "Haw", "King", "Lang", "Mill", "North", "Oak",
    "Pen", "Red", "Stan", "Thorn", "Up", "West", "Yar",
];
const ENDINGS: [&str; 21] = [
    "ford", "bury", "dale", "wick", "field", "ton", "mere", "gate", "bridge", "ley", "stead", "combe",
    "worth", "moor", "by", "croft", "side", "wood", "port", "church", "vale",
];

/// A district that is to be published has this many meters, so that it still has enough when a few fail.
const DISTRICT_MIN: usize = 54;

/// Which of the meters is the visitor's. The demo sends nothing for it.
const VISITOR: usize = 0;

/// The meters, which can make their reports for any interval.
#[derive(Clone)]
pub struct Town {
    recipe: Recipe,
    sizes: Vec<usize>,
    pub(super) keys: Keys,
}

/// One interval's readings and reports, ready to be sent.
pub struct Prepared {
    pub(super) interval: Interval,
    pub(super) scenario: Scenario,
    pub(super) fleet: Fleet,
}

impl Town {
    /// A town in which a few meters die mid-send, and a few cheat. They have half of each interval to report.
    pub fn new(meters: usize, districts: Option<usize>, interval_s: f64) -> Result<Self> {
        let most = (meters / 50).min(STEMS.len() * ENDINGS.len());
        let districts = districts.unwrap_or((meters / 100).clamp(4, 400));
        ensure!((4..=most).contains(&districts), "--districts must be 4 to {most} for {meters} meters");
        let recipe = Recipe {
            meters: Some(meters),
            districts: Some(1),
            interval_s,
            cutoff_s: interval_s / 2.0,
            hostile: 0.006,
            ..Recipe::default()
        };
        let keys = Keys { seed: rand::random(), threshold: Threshold::new(7)? };
        Ok(Self { recipe, sizes: sizes(meters, districts), keys })
    }

    /// Makes an interval's reports, on all cores.
    pub async fn prepare(&self, interval: Interval) -> Result<Prepared> {
        let town = self.clone();
        let prepare = move || {
            let scenario = town.scenario(interval..interval + 1)?;
            let fleet = Fleet::prepare(&scenario, Part::WHOLE, town.keys, None)?;
            Ok(Prepared { interval, scenario, fleet })
        };
        spawn_blocking(prepare).await?
    }

    /// The visitor's meter, as the roster knows it.
    pub(super) fn visitor(&self) -> Result<Identity> {
        let scenario = self.scenario(0..1)?;
        let Meter { id, district, class } = scenario.meters[VISITOR];
        let district = scenario.districts[district].clone();
        Ok(Identity { meter: id, district, class, secret: self.keys.meter(id) })
    }

    /// The recipe says how meters behave; where they live and what they read is settled here.
    pub(super) fn scenario(&self, intervals: Range<Interval>) -> Result<Scenario> {
        let mut scenario = self.recipe.generate_for(intervals)?;
        // The two lists' lengths have no common factor, so no name repeats.
        let name = |rank| format!("{}{}", STEMS[rank * 7 % STEMS.len()], ENDINGS[rank % ENDINGS.len()]);
        scenario.districts = (0..self.sizes.len()).map(name).collect();
        let places = self.sizes.iter().enumerate().flat_map(|(rank, &size)| std::iter::repeat_n(rank, size));
        scenario.meters.iter_mut().zip(places).for_each(|(meter, district)| meter.district = district);
        scenario.rows.retain(|row| row.meter != VISITOR);

        let solar_shares: Vec<_> = (0..self.sizes.len()).map(solar_share).collect();
        let is_reading = |behaviour| !matches!(behaviour, Behaviour::OutOfRange | Behaviour::Forged);
        for row in scenario.rows.iter_mut().filter(|row| is_reading(row.behaviour)) {
            let meter = &scenario.meters[row.meter];
            row.wh = reading(meter.id, meter.class, solar_shares[meter.district], FIRST_HOUR + row.interval);
        }
        Ok(scenario)
    }
}

/// Largest first, by Zipf's law. The last few are hamlets, too small to publish, though not together.
fn sizes(meters: usize, districts: usize) -> Vec<usize> {
    let hamlets: Vec<_> = (0..(districts / 40).max(2)).map(|hamlet| 28 + hamlet * 7 % 19).collect();
    let (towns, housed) = (districts - hamlets.len(), meters - hamlets.iter().sum::<usize>());
    let least = DISTRICT_MIN.min(housed / towns);
    let harmonic: f64 = (1..=towns).map(|rank| 1.0 / rank as f64).sum();
    let extra = |rank: usize| ((housed - least * towns) as f64 / harmonic / rank as f64) as usize;
    let mut sizes: Vec<_> = (1..=towns).map(|rank| least + extra(rank)).collect();
    sizes[0] += housed - sizes.iter().sum::<usize>();
    [sizes, hamlets].concat()
}

/// The share of a district's roofs that have panels. Most have few, and some export at noon.
fn solar_share(district: usize) -> f64 {
    0.02 + 0.5 * ChaCha8Rng::seed_from_u64(district as u64).random::<f64>().powi(4)
}

/// A meter's net Wh in the hour that starts so many hours after the first midnight.
pub(crate) fn reading(meter: u64, class: Class, solar_share: f64, hours: u64) -> i64 {
    let (day, hour) = (hours / 24, (hours % 24) as usize);
    let mut rng = ChaCha8Rng::seed_from_u64(meter);
    let (appetite, has_panels) = (rng.random_range(0.4..1.6), rng.random_bool(solar_share));
    rng.set_stream(hours + 1);
    let use_wh = appetite * rng.random_range(0.5..1.5);
    let sunshine = [1.0, 0.55, 0.85][day as usize % 3];
    let net_wh = match class {
        Class::Industrial => use_wh * if (7..18).contains(&hour) { 22_000.0 } else { 7000.0 },
        Class::Household => {
            let made_wh = if has_panels { sunshine * f64::from(ROOF_WH[hour]) } else { 0.0 };
            use_wh * f64::from(HOME_WH[hour]) - made_wh
        }
    };
    net_wh as i64
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn every_meter_has_a_district_with_a_name_of_its_own() {
        for (meters, districts) in [(200, 4), (2000, 20), (20_000, 400)] {
            let town = Town::new(meters, Some(districts), 8.0).unwrap();
            let names: BTreeSet<_> = town.scenario(0..1).unwrap().districts.into_iter().collect();
            assert_eq!((town.sizes.iter().sum::<usize>(), names.len()), (meters, districts));
        }
    }

    #[test]
    fn the_day_has_two_peaks_and_a_solar_dip() {
        let scenario = Town::new(2000, None, 8.0).unwrap().scenario(0..24).unwrap();
        let load = |hour: u64| -> i64 {
            let honest = scenario.rows.iter().filter(|row| row.behaviour == Behaviour::Ok);
            honest.filter(|row| row.interval == hour - FIRST_HOUR).map(|row| row.wh).sum()
        };
        assert!(load(4) < load(7) && load(12) < load(7) && load(7) < load(19));
    }
}
