//! The last week's mean reading of each district, from which a dark one's load is worked out.

use gridsum_areas::Filler;
use gridsum_protocol::Interval;
use gridsum_protocol::totals::Publication;
use std::collections::{BTreeMap, HashMap, HashSet};

const DAYS: usize = 7;

/// It takes 4 bytes for each district and interval.
pub(crate) struct Past {
    interval_ms: u64,
    /// The oldest interval that is kept.
    pub first: Interval,
    length: usize,
    means: BTreeMap<String, Vec<f32>>,
}

impl Past {
    pub fn new(interval_ms: u64) -> Self {
        Self { interval_ms, first: 0, length: 0, means: BTreeMap::new() }
    }

    /// Intervals may come in any order.
    pub fn add(&mut self, publication: &Publication) {
        let day = Filler::day(self.interval_ms);
        let Some(mut at) = publication.interval().checked_sub(self.first).map(|it| it as usize) else {
            return;
        };
        // Dropping a day at a time copies less.
        if at >= (DAYS + 1) * day {
            let old = at - DAYS * day;
            self.means.retain(|_, means| {
                means.drain(..old.min(means.len()));
                means.iter().any(|it| !it.is_nan())
            });
            (self.first, self.length, at) =
                (self.first + old as Interval, self.length.saturating_sub(old), at - old);
        }
        self.length = self.length.max(at + 1);
        self.means.values_mut().for_each(|means| means.resize(self.length, f32::NAN));
        for total in publication.districts() {
            let (Some(name), Some(wh)) = (&total.district, total.wh()) else { continue };
            let means =
                self.means.entry(name.clone()).or_insert_with(|| Vec::with_capacity((DAYS + 1) * day));
            means.resize(self.length, f32::NAN);
            means[at] = wh as f32 / total.counted.max(1) as f32;
        }
    }

    /// The mean readings of these districts in an interval, as far as they could be told at its end.
    pub fn fill<'a>(&self, interval: Interval, dark: &HashSet<&'a str>) -> HashMap<&'a str, f64> {
        let at = interval.checked_sub(self.first).map(|it| it as usize);
        let Some(at) = at.filter(|&at| at < self.length && !dark.is_empty()) else { return HashMap::new() };
        let filler = Filler::new(self.means.values().map(|means| &means[..=at]).collect(), self.interval_ms);
        let fill =
            |(number, name): (usize, &String)| Some((*dark.get(name.as_str())?, filler.fill(number)?[at]));
        self.means.keys().enumerate().filter_map(fill).collect()
    }
}
