//! Making scenarios. The same recipe always gives the same files.

mod loads;
mod outage;
mod population;

use crate::clock::{Ms, ms_from_seconds};
use crate::fleet::Hacked;
use crate::scenario::{Behaviour, DistrictLink, Fault, Meter, Row, Scenario, Script};
use anyhow::{Result, ensure};
use gridsum_protocol::{Interval, Operator, OperatorSet, Threshold};
use loads::Loads;
use outage::Outage;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::path::PathBuf;

/// What to put in a scenario. Shares are fractions of the meters, drawn anew for each interval.
#[derive(Clone, Debug, clap::Parser)]
pub struct Recipe {
    /// How many meters [default: 10000, or one for each home in --from-csv].
    #[arg(long)]
    pub meters: Option<usize>,
    /// How many districts. Their sizes are very uneven, and a few are too small to publish
    /// [default: one for 250 meters, from 4 to 400].
    #[arg(long)]
    pub districts: Option<usize>,
    /// Makes all districts equally large, as a network's transformers nearly are.
    #[arg(long)]
    pub even: bool,
    /// No district has more meters than this. Those that are left over go to the next largest.
    #[arg(long, value_name = "METERS")]
    pub district_max: Option<usize>,
    /// Puts each district's meters on a shared link of this rate. Several rates are dealt out in turn, from the
    /// largest district, and 0 is no link.
    #[arg(long, value_name = "KBIT_S", value_delimiter = ',', group = "links")]
    pub link_kbit_s: Vec<f64>,
    /// Or on one that carries this much for each of its meters between a close and its cutoff.
    #[arg(long, value_name = "BYTES", group = "links")]
    pub link_bytes: Option<u32>,
    /// Those links drop what would wait longer than this. Several are dealt out in the same way.
    #[arg(long, value_name = "MS", value_delimiter = ',', default_value = "2000", requires = "links")]
    pub link_queue_ms: Vec<u32>,
    /// Picks the meters, their readings and their behaviour.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Takes readings from a table with a time column and one column of Wh for each home. With more meters
    /// than homes, each further copy of the homes starts a row later.
    #[arg(long, value_name = "FILE")]
    pub from_csv: Option<PathBuf>,
    /// The row of --from-csv that interval 0 uses, counted from 0.
    #[arg(long, default_value_t = 0, requires = "from_csv")]
    pub first_row: usize,
    /// How many intervals.
    #[arg(long, default_value_t = 1)]
    pub intervals: Interval,
    /// Seconds from one close to the next.
    #[arg(long, default_value_t = 60.0)]
    pub interval_s: f64,
    /// Readings are on time until this many seconds after the close.
    #[arg(long, default_value_t = 20.0)]
    pub cutoff_s: f64,
    /// When meters send.
    #[arg(long, value_enum, default_value_t = Burst::Early)]
    pub burst: Burst,
    /// How long the burst lasts [default: early 10, spread 50, last 5, sharp 30; less if the cutoff is short].
    #[arg(long)]
    pub window_s: Option<f64>,
    /// The share that dies after sending to some aggregators.
    #[arg(long, default_value_t = 0.005)]
    pub dying: f64,
    /// The share that misbehaves, taking turns at repeat, conflict, amend, bad-share, out-of-range and forged.
    #[arg(long, default_value_t = 0.0)]
    pub hostile: f64,
    /// The share that is hacked, and does its worst just before the cutoff. Half get rows: bad proofs, bad shares,
    /// a different reading for each aggregator, a reading for one only. `run --hacked` plays the other half.
    #[arg(long, default_value_t = 0.0)]
    pub hacked: f64,
    /// The share that sends 1 to 5 s after the cutoff.
    #[arg(long, default_value_t = 0.0)]
    pub late: f64,
    /// The share that sends nothing.
    #[arg(long, default_value_t = 0.0)]
    pub silent: f64,
    /// Raises --dying, --hostile, --late and --silent until every behaviour appears in every interval.
    #[arg(long)]
    pub all_behaviours: bool,
    /// Who is cut off for a while.
    #[command(flatten)]
    pub outage: Outage,
    /// Adds a fault, as in 'kind="kill", nodes=[3,6], at_s=2.5, until_s=40'. May be repeated.
    #[arg(long = "fault", value_name = "FIELDS")]
    pub faults: Vec<Fault>,
    /// How many aggregators the behaviours may name: 4, 7 or 10.
    #[arg(long, default_value_t = 7)]
    pub operators: usize,
}

/// When meters send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Burst {
    /// Right after the close.
    Early,
    /// Over most of the time until the cutoff.
    Spread,
    /// Just before the cutoff.
    Last,
    /// At the boundary: 45% in the first fifteenth of the window, 90% in the first three tenths, and the rest after.
    Sharp,
}

/// What a meter is picked to do in one interval.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Plain,
    Dying,
    Hostile(usize),
    Hacked(usize),
    Late,
    Silent,
}

impl Default for Recipe {
    fn default() -> Self {
        clap::Parser::parse_from(["recipe"])
    }
}

impl Recipe {
    /// Makes the scenario.
    pub fn generate(&self) -> Result<Scenario> {
        self.generate_for(0..self.intervals)
    }

    /// Makes the same meters, with readings for these intervals only.
    pub fn generate_for(&self, intervals: std::ops::Range<Interval>) -> Result<Scenario> {
        let mut script = Script::new(self.interval_s, self.cutoff_s, self.intervals, self.faults.clone())?;
        let threshold = Threshold::new(self.operators)?;
        let window = self.window(script.cutoff_ms)?;
        let is_long = (script.cutoff_ms / 2..script.cutoff_ms).contains(&window.end);
        script.window_ms = (is_long && self.link_kbit_s.iter().any(|&it| it != 0.0)).then_some(window.end);
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed);
        let loads = match &self.from_csv {
            Some(path) => Loads::read(path, self.first_row)?,
            None => Loads::Synthetic { seed: self.seed },
        };
        let count = self.meters.unwrap_or(loads.homes().unwrap_or(10_000));
        let district_count = self.districts.unwrap_or((count / 250).clamp(4, 400).min(count));
        let (districts, meters) = population::make(self, count, district_count, &loads, rng)?;
        let mut rates = self.link_kbit_s.clone();
        if let Some(bytes) = self.link_bytes {
            rates = vec![0.0; district_count];
            meters.iter().for_each(|it| rates[it.district] += f64::from(bytes));
            rates
                .iter_mut()
                .for_each(|rate| *rate = (*rate * 8000.0 / script.cutoff_ms as f64).round() / 1000.0);
        }
        let kinds = rates.iter().cycle().zip(self.link_queue_ms.iter().cycle());
        let links = (0..district_count).zip(kinds).filter(|(_, (kbit_s, _))| **kbit_s != 0.0);
        let links = links
            .map(|(district, (&kbit_s, &queue_ms))| DistrictLink::new(district, kbit_s, queue_ms.into()));
        let links = links.collect::<Result<_>>()?;

        let mut rows = Vec::new();
        for interval in intervals {
            rng.set_stream(interval + 1);
            rng.set_word_pos(0);
            for (position, role) in self.roles(count, rng)?.into_iter().enumerate() {
                let (wh, send_ms) = (loads.wh(position, interval), self.send_ms(&window, rng));
                let row = Row { meter: position, interval, wh, send_ms, behaviour: Behaviour::Ok };
                match role {
                    Role::Plain => rows.push(row),
                    Role::Silent => {}
                    Role::Late => {
                        rows.push(Row { send_ms: script.cutoff_ms + rng.random_range(1000..5000), ..row });
                    }
                    Role::Dying => {
                        rows.push(Row { behaviour: Behaviour::Partial(some(threshold, rng)), ..row })
                    }
                    Role::Hostile(turn) => rows.extend(hostile(turn, row, &meters[position], threshold, rng)),
                    Role::Hacked(turn) => {
                        let row = Row { send_ms: rng.random_range(Hacked::window(script.cutoff_ms)), ..row };
                        rows.extend(hacked(turn, row, &meters[position], threshold, rng));
                    }
                }
            }
        }
        self.outage.strike(&script, count, &mut rows, &mut ChaCha8Rng::seed_from_u64(!self.seed))?;
        Ok(Scenario { script, districts, meters, rows, links })
    }

    fn window(&self, cutoff_ms: Ms) -> Result<std::ops::Range<Ms>> {
        let usual_ms = match self.burst {
            Burst::Early => (cutoff_ms / 2).min(10_000),
            Burst::Spread => (cutoff_ms * 5 / 6).min(50_000),
            Burst::Last => (cutoff_ms / 2).min(5_000),
            Burst::Sharp => (cutoff_ms / 2).min(30_000),
        };
        let length_ms = self.window_s.map_or(Ok(usual_ms), |s| ms_from_seconds("--window-s", s))?.max(1);
        ensure!(length_ms <= cutoff_ms, "--window-s must not be longer than --cutoff-s");
        Ok(if self.burst == Burst::Last { cutoff_ms - length_ms..cutoff_ms } else { 0..length_ms })
    }

    fn send_ms(&self, window: &std::ops::Range<Ms>, rng: &mut ChaCha8Rng) -> Ms {
        if self.burst != Burst::Sharp {
            return rng.random_range(window.clone());
        }
        let (peak_end, burst_end) = (window.end / 15, window.end * 3 / 10);
        let (from, to) = match rng.random_range(0..100) {
            0..45 => (0, peak_end),
            45..90 => (peak_end, burst_end),
            _ => (burst_end, window.end),
        };
        rng.random_range(from..to.max(from + 1))
    }

    /// Deals out exact numbers of each role, so that a small scenario has what was asked for too.
    fn roles(&self, meters: usize, rng: &mut ChaCha8Rng) -> Result<Vec<Role>> {
        let shares = [self.dying, self.hostile, self.hacked, self.late, self.silent];
        ensure!(shares.iter().all(|share| (0.0..=1.0).contains(share)), "a share must be between 0 and 1");
        let count = |share: f64, least: usize| {
            let least = if self.all_behaviours { least.max(meters / 1000) } else { 0 };
            0..((share * meters as f64).round() as usize).max(least)
        };
        let mut roles: Vec<_> = (count(self.dying, 6).map(|_| Role::Dying))
            .chain(count(self.hostile, 12).map(Role::Hostile))
            .chain((0..(self.hacked * meters as f64).round() as usize).map(Role::Hacked))
            .chain(count(self.late, 2).map(|_| Role::Late))
            .chain(count(self.silent, 2).map(|_| Role::Silent))
            .collect();
        ensure!(roles.len() <= meters, "the shares ask for {} meters, of {meters}", roles.len());
        roles.resize(meters, Role::Plain);
        rand::seq::SliceRandom::shuffle(roles.as_mut_slice(), rng);
        Ok(roles)
    }
}

fn hostile(turn: usize, row: Row, meter: &Meter, threshold: Threshold, rng: &mut ChaCha8Rng) -> Vec<Row> {
    let other_wh = row.wh + rng.random_range(1..1000) * if row.wh > 0 { -1 } else { 1 };
    let with = |behaviour| vec![Row { behaviour, ..row }];
    match turn % 6 {
        0 => with(Behaviour::Repeat(rng.random_range(1..=3))),
        1 => with(Behaviour::Conflict(some(threshold, rng), other_wh)),
        2 => with(Behaviour::Amend(rng.random_range(1..2000), other_wh)),
        3 => with(Behaviour::BadShare(some(threshold, rng))),
        4 => {
            let range = meter.class.range();
            let wh = [range.end() + 1, range.start() - 1, i64::MAX, -1 << 40][turn / 6 % 4];
            vec![Row { wh, behaviour: Behaviour::OutOfRange, ..row }]
        }
        _ => vec![Row { wh: other_wh, send_ms: row.send_ms / 2, behaviour: Behaviour::Forged, ..row }, row],
    }
}

fn hacked(turn: usize, row: Row, meter: &Meter, threshold: Threshold, rng: &mut ChaCha8Rng) -> Vec<Row> {
    let to =
        |operator: Operator| Row { behaviour: Behaviour::Partial([operator].into_iter().collect()), ..row };
    match turn % 8 {
        0 => vec![Row { wh: meter.class.range().end() + 1, behaviour: Behaviour::OutOfRange, ..row }],
        2 => vec![Row { behaviour: Behaviour::BadShare(some(threshold, rng)), ..row }],
        4 => threshold.operators().map(|operator| Row { wh: operator.0.into(), ..to(operator) }).collect(),
        6 => threshold.operators().choose(rng).map(to).into_iter().collect(),
        _ => Vec::new(),
    }
}

/// At least one operator, and not all.
fn some(threshold: Threshold, rng: &mut ChaCha8Rng) -> OperatorSet {
    let count = rng.random_range(1..threshold.size());
    threshold.operators().sample(rng, count).into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn a_scenario_is_uneven_complete_and_repeatable() {
        let recipe = Recipe { meters: Some(20_000), all_behaviours: true, ..Recipe::default() };
        let scenario = recipe.generate().unwrap();
        assert_eq!(scenario, recipe.generate().unwrap());
        assert_ne!(scenario, Recipe { seed: 1, ..recipe }.generate().unwrap());

        let mut sizes = vec![0; scenario.districts.len()];
        scenario.meters.iter().for_each(|meter| sizes[meter.district] += 1);
        assert!(sizes.iter().all(|&size| size > 0) && sizes[0] > 2000);
        assert!(sizes.iter().filter(|&&size| size < 50).sum::<usize>() > 50, "the small ones form a pool");
        let name = |row: &Row| row.behaviour.to_string().split(':').next().unwrap().to_owned();
        assert_eq!(scenario.rows.iter().map(name).collect::<BTreeSet<_>>().len(), 8);

        let folder = tempfile::tempdir().unwrap();
        scenario.write(folder.path()).unwrap();
        assert_eq!(Scenario::load(folder.path(), Threshold::new(7).unwrap()).unwrap().rows, scenario.rows);
    }

    #[test]
    fn any_number_of_meters_fits_any_number_of_districts() {
        for (meters, districts) in [(1, 1), (5, 5), (60, 4), (100, 99), (537, 4), (1000, 400)] {
            let recipe = Recipe { meters: Some(meters), districts: Some(districts), ..Recipe::default() };
            let scenario = recipe.generate().unwrap();
            let used: BTreeSet<_> = scenario.meters.iter().map(|meter| meter.district).collect();
            assert_eq!((scenario.meters.len(), used.len()), (meters, districts));
        }
    }

    #[test]
    fn uneven_meshes_get_their_rates_in_turn_and_none_is_too_large() {
        let options = "recipe --meters 5000 --districts 5 --district-max 2000 --link-kbit-s 150,0,50";
        let scenario = <Recipe as clap::Parser>::parse_from(options.split(' ')).generate().unwrap();
        let size = |district| scenario.meters.iter().filter(|meter| meter.district == district).count();
        assert_eq!((scenario.meters.len(), size(0), size(1)), (5000, 2000, 2000));
        assert!(size(2) < 1000 && size(4) < 50);
        let links = Vec::from_iter(scenario.links.iter().map(|link| (link.district, link.kbit_s)));
        assert_eq!(links, [(0, 150.0), (2, 50.0), (3, 150.0)]);
    }

    #[test]
    fn the_last_burst_ends_at_the_cutoff() {
        let recipe = Recipe { meters: Some(500), cutoff_s: 60.0, burst: Burst::Last, ..Recipe::default() };
        assert!(recipe.generate().unwrap().rows.iter().all(|row| (55_000..60_000).contains(&row.send_ms)));
    }
}
