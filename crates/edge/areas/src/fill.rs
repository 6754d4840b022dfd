//! What a district without a total probably used, if its homes had power. `journal/dark-districts.md` has the options.
//!
//! A figure has four parts: the district's mean at that time of day on other days; a ridge regression on how far other
//! districts are from theirs; what those two miss in the hours around; and what is left at the gap's ends, which fades into
//! it. They are added, since a ratio fails where solar panels bring a total near zero. It reads nothing but public totals.

use gridsum_protocol::schedule::{QUARTER_HOUR_MS, REAL_INTERVAL_MS_MIN};
use std::array::from_fn;

/// Other districts are pooled into so many series, from the most solar to the least.
const POOLS: usize = 8;
/// More would take time, and leave the pools as they are.
const POOLED_MAX: usize = 256;
/// The pools are much alike, so without this their weights would be large and opposed.
const RIDGE: f64 = 0.02;
/// A district's level is the mean of what was missed, with weights that fall to 1/e over this share of a day.
const LEVEL_DAYS: f64 = 1.0 / 3.0;
/// So much of a day with nothing missed is added to that mean, which takes it to 0 far from any total.
const LEVEL_PRIOR_DAYS: f64 = 1.0 / 12.0;

/// Fills the gaps of districts that share a stretch of time.
pub struct Filler<'a> {
    /// Each district's mean Wh for a counted meter in each interval, and NaN where it has no total.
    means: Vec<&'a [f32]>,
    day: usize,
    pool_of: Vec<Option<usize>>,
    /// For each interval and pool, the sum of its districts' [`Filler::departures`], and how many have one.
    pools: Vec<[(f64, f64); POOLS]>,
}

impl<'a> Filler<'a> {
    /// How many intervals make a day. Those of a rehearsal stand for quarter hours.
    pub fn day(interval_ms: u64) -> usize {
        let length_ms = if interval_ms < REAL_INTERVAL_MS_MIN { QUARTER_HOUR_MS } else { interval_ms };
        (96 * QUARTER_HOUR_MS / length_ms).max(1) as usize
    }

    /// The districts' means must be of one length.
    pub fn new(means: Vec<&'a [f32]>, interval_ms: u64) -> Self {
        let pools = vec![Default::default(); means.first().map_or(0, |it| it.len())];
        let mut filler = Self { day: Self::day(interval_ms), pool_of: vec![None; means.len()], pools, means };
        let known = (0..filler.means.len()).filter(|&at| filler.means[at].iter().any(|it| !it.is_nan()));
        let step = known.clone().count().div_ceil(POOLED_MAX).max(1);
        let lowest = |at: usize| (filler.means[at].iter().copied().fold(f32::MAX, f32::min), at);
        let mut pooled = Vec::from_iter(known.step_by(step).map(lowest));
        pooled.sort_by(|one, other| one.0.total_cmp(&other.0));
        for (rank, &(_, district)) in pooled.iter().enumerate() {
            let (pool, departures) = (rank * POOLS / pooled.len(), filler.departures(district).1);
            filler.pool_of[district] = Some(pool);
            for (pools, departure) in filler.pools.iter_mut().zip(departures).filter(|it| !it.1.is_nan()) {
                pools[pool] = (pools[pool].0 + departure, pools[pool].1 + 1.0);
            }
        }
        filler
    }

    /// A district's means with no gap, unless it never has a total.
    pub fn fill(&self, district: usize) -> Option<Vec<f64>> {
        let own = self.means[district];
        let lit = Vec::from_iter((0..own.len()).filter(|&at| !own[at].is_nan()));
        lit.first()?;
        let (mut filled, departures) = self.departures(district);
        let others = Vec::from_iter((0..own.len()).map(|at| self.others(district, at, departures[at])));
        let weights = regress(lit.iter().map(|&at| (&others[at], f64::from(own[at]) - filled[at])));
        for (wh, others) in filled.iter_mut().zip(&others) {
            *wh += others.iter().zip(weights).map(|(it, weight)| it * weight).sum::<f64>();
        }

        let missed = Vec::from_iter(own.iter().zip(&filled).map(|(&own, wh)| known(f64::from(own) - wh)));
        let fade = (-1.0 / (LEVEL_DAYS * self.day as f64)).exp();
        let run = |sum: &mut (f64, f64), it: &(f64, f64)| {
            let before = (fade * sum.0, fade * sum.1);
            *sum = add(before, *it);
            Some(before)
        };
        let later = Vec::from_iter(missed.iter().rev().scan((0.0, 0.0), run));
        for (at, earlier) in missed.iter().scan((0.0, 0.0), run).enumerate() {
            let (sum, weight) = add(add(earlier, missed[at]), later[own.len() - 1 - at]);
            filled[at] += sum / (weight + LEVEL_PRIOR_DAYS * self.day as f64);
        }

        // What is left is taken for an AR(1) process, whose mean in a gap depends on the two ends alone.
        let rest = Vec::from_iter(own.iter().zip(&filled).map(|(&own, wh)| f64::from(own) - wh));
        let lagged =
            |lag| rest.iter().zip(&rest[lag..]).map(|(a, b)| a * b).filter(|it| !it.is_nan()).sum::<f64>();
        let memory = (lagged(1) / lagged(0).max(f64::MIN_POSITIVE)).clamp(0.0, 0.999);
        for at in (0..own.len()).filter(|&at| own[at].is_nan()) {
            let next = lit.partition_point(|&it| it < at);
            let [(back, before), (on, after)] = [next.wrapping_sub(1), next].map(|end| {
                lit.get(end).map_or((0.0, 0.0), |&end| (memory.powi(end.abs_diff(at) as i32), rest[end]))
            });
            let ends = back * (1.0 - on * on) * before + on * (1.0 - back * back) * after;
            filled[at] += ends / (1.0 - (back * on).powi(2));
        }
        lit.iter().for_each(|&at| filled[at] = own[at].into());
        Some(filled)
    }

    /// A district's usual mean for each interval, and how far it is from that, by the measure of its own swings.
    fn departures(&self, district: usize) -> (Vec<f64>, Vec<f64>) {
        let (means, mut times) = (self.means[district], vec![(0.0, 0.0); self.day]);
        for day in means.chunks(self.day) {
            times.iter_mut().zip(day).for_each(|(time, &wh)| *time = add(*time, known(wh.into())));
        }
        let all = times.iter().copied().fold((0.0, 0.0), add);
        // Only other days count, as they must for a gap.
        let usual = |(&wh, &(sum, days)): (&f32, &(f64, f64))| match known(wh.into()) {
            (wh, own) if days > own => (sum - wh) / (days - own),
            _ => all.0 / all.1,
        };
        let usual = Vec::from_iter(means.iter().zip(times.iter().cycle()).map(usual));
        let departures = means.iter().zip(&usual).map(|(&wh, usual)| f64::from(wh) - usual);
        let squares: f64 = departures.clone().filter(|it| !it.is_nan()).map(|it| it * it).sum();
        let swing = (squares / all.1).sqrt().max(1.0);
        let departures = departures.map(|it| it / swing).collect();
        (usual, departures)
    }

    /// Each pool's mean departure without this district's. One that is dark too is given that of all the others.
    fn others(&self, district: usize, at: usize, own: f64) -> [f64; POOLS] {
        let mut pools = self.pools[at];
        if let Some(pool) = self.pool_of[district].filter(|_| !own.is_nan()) {
            pools[pool] = add(pools[pool], (-own, -1.0));
        }
        let all = pools.iter().copied().fold((0.0, 0.0), add);
        let all = if all.1 > 0.0 { all.0 / all.1 } else { 0.0 };
        pools.map(|(sum, count)| if count > 0.0 { sum / count } else { all })
    }
}

/// A value as a sum and a count, to which a gap adds nothing.
fn known(wh: f64) -> (f64, f64) {
    if wh.is_nan() { (0.0, 0.0) } else { (wh, 1.0) }
}

fn add(one: (f64, f64), other: (f64, f64)) -> (f64, f64) {
    (one.0 + other.0, one.1 + other.1)
}

/// Least squares, by Gauss-Jordan elimination. The ridge makes the matrix positive definite, so it needs no pivoting.
fn regress<'a>(samples: impl Iterator<Item = (&'a [f64; POOLS], f64)>) -> [f64; POOLS] {
    let (mut matrix, mut right) = ([[0.0; POOLS]; POOLS], [0.0; POOLS]);
    for (pools, wh) in samples {
        for row in 0..POOLS {
            matrix[row] = from_fn(|column| matrix[row][column] + pools[row] * pools[column]);
            right[row] += pools[row] * wh;
        }
    }
    // The added 1 keeps the weights small while there are only a few samples.
    (0..POOLS).for_each(|at| matrix[at][at] += RIDGE * matrix[at][at] + 1.0);
    for pivot in 0..POOLS {
        for row in (0..POOLS).filter(|&row| row != pivot) {
            let factor = matrix[row][pivot] / matrix[pivot][pivot];
            matrix[row] = from_fn(|column| matrix[row][column] - factor * matrix[pivot][column]);
            right[row] -= factor * right[pivot];
        }
    }
    from_fn(|at| right[at] / matrix[at][at])
}
