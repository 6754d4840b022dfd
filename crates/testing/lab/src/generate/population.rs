//! Meters and the districts that they are in.

use super::Recipe;
use super::loads::Loads;
use crate::scenario::Meter;
use anyhow::{Result, ensure};
use gridsum_protocol::roster::{Class, DISTRICTS_MAX, METERS_MAX};
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

/// Returns the districts' names and the meters.
pub(super) fn make(
    &Recipe { even, district_max, intervals, .. }: &Recipe,
    count: usize,
    districts: usize,
    loads: &Loads,
    rng: &mut ChaCha8Rng,
) -> Result<(Vec<String>, Vec<Meter>)> {
    ensure!((1..=METERS_MAX).contains(&count), "--meters must be 1 to {METERS_MAX}");
    let most = count.min(DISTRICTS_MAX);
    ensure!((1..=most).contains(&districts), "--districts must be 1 to {most}");
    let mut sizes: Vec<_> = if even {
        (0..districts).map(|it| (count + it) / districts).collect()
    } else {
        sizes(count, districts, rng)
    };
    let mut left_over = 0;
    for size in &mut sizes {
        let wanted = *size + left_over;
        *size = wanted.min(district_max.unwrap_or(count));
        left_over = wanted - *size;
    }
    ensure!(left_over == 0, "--district-max leaves no room for {left_over} meters; add --districts");
    let mut places: Vec<_> =
        sizes.iter().enumerate().flat_map(|(district, &size)| std::iter::repeat_n(district, size)).collect();
    places.shuffle(rng);
    let meter = |(position, district)| {
        let fits = (0..intervals).all(|k| Class::Household.range().contains(&loads.wh(position, k)));
        let class = if fits && !loads.is_industrial(position) { Class::Household } else { Class::Industrial };
        Meter { id: loads.id(position), district, class }
    };
    let names = (1..=districts).map(|number| format!("D{number:03}")).collect();
    Ok((names, places.into_iter().enumerate().map(meter).collect()))
}

/// Sizes follow Zipf's law, as towns' do. A few hamlets are too small to publish, though not together.
fn sizes(meters: usize, districts: usize, rng: &mut ChaCha8Rng) -> Vec<usize> {
    let room = districts >= 4 && meters >= 150 + 3 * districts;
    let hamlets = if room { (districts / 40).max(2) } else { 0 };
    let hamlets: Vec<usize> = (0..hamlets).map(|_| rng.random_range(28..48)).collect();
    let towns = districts - hamlets.len();
    let spare = meters - hamlets.iter().sum::<usize>() - towns;
    let harmonic: f64 = (1..=towns).map(|rank| 1.0 / rank as f64).sum();
    let mut sizes: Vec<_> =
        (1..=towns).map(|rank| 1 + (spare as f64 / harmonic / rank as f64) as usize).collect();
    sizes.extend(hamlets);
    sizes[0] += meters - sizes.iter().sum::<usize>();
    sizes
}
