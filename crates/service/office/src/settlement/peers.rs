//! The means over meters that are alike, from which estimates are made.
//!
//! A silent meter's owner reads its estimate on an invoice, and the mean of a few statements hides none of them. So each
//! mean is over [`METERS_MIN`] meters that add to it, and so is the difference between any two means.
//!
//! That goes for the means of two runs too. So the sums are stored, and take in new statements only that many at a time.

use super::accounts::Account;
use super::estimate::LOOK_BACK;
use super::{ByBand, Settlement};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::billing::Statement;
use gridsum_protocol::cover::METERS_MIN;
use gridsum_protocol::schedule::intervals_in;
use std::collections::{BTreeMap, BTreeSet};

/// A hacked meter can state anything, and would set its neighbours' bills. So one that averages more than this part of
/// its class's largest reading in a quarter hour is nobody's peer. For a household that is 16 kW, day and night.
const PEER_LOAD_MAX: f64 = 1.0 / 8.0;
/// Peers' use is believed to rise or fall by this factor at most.
const GROWTH_MAX: f64 = 4.0;

/// What a mean is of. Flows are import and export.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Topic {
    /// The kWh in each band, over its intervals.
    Use { flow: usize },
    /// The kWh an interval now, over the same in the period with this key, of those that stated in both.
    Growth { flow: usize, since: i64 },
}

/// The sums of each class and topic.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Peers(BTreeMap<(bool, Topic), Groups>);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Groups {
    by_district: BTreeMap<String, Ratios>,
    /// The districts that have a mean of their own.
    own: BTreeSet<String>,
    /// For the others.
    pooled: Option<Ratios>,
}

/// A numerator and a denominator for each band.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Ratios {
    /// How many have added to a numerator. A home that feeds nothing in hides nobody's export.
    meters: u32,
    sums: Vec<[Sum; 2]>,
}

/// A sum whose largest term counts only as much as the next, so that no one meter can raise it by what it says.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Sum {
    all: f64,
    /// How many terms are not 0.
    terms: u32,
    largest: [f64; 2],
}

impl Settlement {
    /// The most that a peer of this meter's class moves in an interval, on average.
    pub(super) fn peer_wh_max(&self, account: &Account) -> f64 {
        let hourly_wh = 4.0 * account.class().shift() as f64 * PEER_LOAD_MAX;
        hourly_wh / intervals_in(4, self.period.calendar.interval_ms) as f64
    }
}

impl Peers {
    pub fn add(&mut self, settlement: &Settlement, account: &Account, statement: &Statement) {
        let (kwh, intervals) = (settlement.kwh_by_band(statement), settlement.intervals(statement.stay));
        let rates = settlement.rates(statement);
        let mut all_rates = account.past.iter().flatten().chain([&rates]).flatten();
        if all_rates.any(|rate| rate * 1000.0 > settlement.peer_wh_max(account)) {
            return;
        }
        let share =
            settlement.period.metered_intervals(statement) as f64 / intervals.iter().sum::<u64>() as f64;
        let bands = 0..settlement.period.calendar.names.len();
        for flow in 0..2 {
            let terms = bands.clone().map(|band| [kwh[flow][band], intervals[band] as f64 * share]);
            self.of_district(account, Topic::Use { flow }).add(rates[flow] > 0.0, terms);
            for (age, past) in (0..LOOK_BACK).filter_map(|age| Some((age, account.past[age]?[flow]))) {
                let counts = rates[flow] > 0.0 && past > 0.0;
                let topic = Topic::Growth { flow, since: settlement.earlier[age].key() };
                self.of_district(account, topic).add(counts, [[rates[flow], past]]);
            }
        }
    }

    /// Takes in the sums of all statements so far, wherever enough of them are new.
    pub fn take_in(&mut self, now: Self) {
        for (topic, groups) in now.0 {
            self.0.entry(topic).or_default().take_in(groups.by_district);
        }
    }

    /// How a meter's peers use one flow, if it has enough.
    pub fn usage(&self, account: &Account, flow: usize) -> Option<&Ratios> {
        self.find(account, Topic::Use { flow })
    }

    /// By what factor their use has changed since an earlier period, if it has enough.
    pub fn growth(&self, account: &Account, flow: usize, since: i64) -> Option<f64> {
        let growth = self.find(account, Topic::Growth { flow, since })?.mean()?;
        Some(growth.clamp(1.0 / GROWTH_MAX, GROWTH_MAX))
    }

    fn find(&self, account: &Account, topic: Topic) -> Option<&Ratios> {
        let groups = self.0.get(&(account.is_industrial, topic))?;
        groups
            .by_district
            .get(&account.district)
            .filter(|_| groups.own.contains(&account.district))
            .or(groups.pooled.as_ref())
    }

    fn of_district(&mut self, account: &Account, topic: Topic) -> &mut Ratios {
        let groups = self.0.entry((account.is_industrial, topic)).or_default();
        groups.by_district.entry(account.district.clone()).or_default()
    }
}

impl Groups {
    /// Pools the districts with too few meters. If together they still have too few, they get the mean of the others
    /// and are left out of it, or its difference from those districts' own means would show them.
    fn take_in(&mut self, mut now: BTreeMap<String, Ratios>) {
        let (taken, none) = (&mut self.by_district, Ratios::default());
        for (district, sums) in &now {
            if sums.is_well_past(taken.get(district).unwrap_or(&none)) {
                taken.insert(district.clone(), sums.clone());
                self.own.insert(district.clone());
            }
        }
        now.retain(|district, _| !self.own.contains(district));
        let sum = |all: &BTreeMap<String, Ratios>, is_own: bool| {
            let parts = all.iter().filter(|(district, _)| self.own.contains(*district) == is_own);
            parts.map(|(_, sums)| sums).fold(Ratios::default(), Ratios::merge)
        };
        // A pool that is not renewed stays as it was, since its change would show the part of a district that has left it.
        let (pool, earlier) = (sum(&now, false), sum(taken, false));
        if pool.is_well_past(&earlier) {
            taken.retain(|district, _| self.own.contains(district));
            taken.extend(now);
            self.pooled = Some(pool);
        } else if !earlier.is_enough() {
            self.pooled = Some(sum(taken, true)).filter(Ratios::is_enough);
        }
    }
}

impl Ratios {
    /// Over all bands.
    pub fn mean(&self) -> Option<f64> {
        let [part, whole] = [0, 1].map(|side| self.sums.iter().map(|it| it[side].get()).sum());
        ratio(part, whole)
    }

    /// How an interval of each band compares with the mean.
    pub fn shape(&self) -> ByBand<f64> {
        let mean = self.mean().unwrap_or(0.0);
        let of_band = |[part, whole]: &[Sum; 2]| ratio(part.get(), whole.get() * mean);
        std::array::from_fn(|band| self.sums.get(band).and_then(of_band).unwrap_or(1.0))
    }

    /// The same, as if nothing had moved in the bands to which too few have added. By night only a few batteries feed in.
    pub fn shape_of_many(&self) -> ByBand<f64> {
        let of_many =
            |&[part, whole]: &[Sum; 2]| [if part.terms < METERS_MIN { Sum::default() } else { part }, whole];
        Self { meters: self.meters, sums: self.sums.iter().map(of_many).collect() }.shape()
    }

    /// Whether the difference from earlier sums hides each meter in it, also in a band that only some add to.
    fn is_well_past(&self, earlier: &Self) -> bool {
        let hides = |(now, before): (&[Sum; 2], &[Sum; 2])| {
            let (now, before) = (now[0].terms, before[0].terms);
            before < METERS_MIN || now == before || now >= before + METERS_MIN
        };
        self.meters >= earlier.meters + METERS_MIN && self.sums.iter().zip(&earlier.sums).all(hides)
    }

    fn is_enough(&self) -> bool {
        self.meters >= METERS_MIN
    }

    fn add(&mut self, counts: bool, terms: impl IntoIterator<Item = [f64; 2]>) {
        let alone = |term| Sum { all: term, terms: u32::from(term > 0.0), largest: [term, 0.0] };
        let sums = terms.into_iter().map(|pair| pair.map(alone)).collect();
        *self = std::mem::take(self).merge(&Self { meters: counts.into(), sums });
    }

    fn merge(mut self, other: &Self) -> Self {
        self.meters += other.meters;
        self.sums.resize(other.sums.len(), Default::default());
        for (sum, other) in self.sums.iter_mut().flatten().zip(other.sums.iter().flatten()) {
            let ([first, second], [other_first, other_second]) = (sum.largest, other.largest);
            (sum.all, sum.terms) = (sum.all + other.all, sum.terms + other.terms);
            sum.largest = [first.max(other_first), first.min(other_first).max(second).max(other_second)];
        }
        self
    }
}

impl Sum {
    fn get(&self) -> f64 {
        self.all - (self.largest[0] - self.largest[1])
    }
}

fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}
