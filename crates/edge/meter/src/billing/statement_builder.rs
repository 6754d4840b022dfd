//! From one stay's registers to its statement: sums by band, merged where they would be too telling, and rounded.

use super::ProfilePoint;
use alloc::vec::Vec;
use gridsum_protocol::billing::{BAND_INTERVALS_MIN, BANDS_MAX, Calendar, Figure, Statement, Stay};
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Hash, MeterId};

const DAY_MS: u64 = 24 * 3_600_000;

pub(super) struct StatementBuilder<'a> {
    calendar: &'a Calendar,
    stay: Stay,
    class: Class,
    is_over_class: bool,
    import: BandSums,
    export: BandSums,
    spread: [u16; BANDS_MAX],
    metered: u16,
    /// How many timed intervals the stay's energy includes that no other statement can tell apart.
    cover: usize,
}

impl<'a> StatementBuilder<'a> {
    pub fn new(calendar: &'a Calendar, stay: Stay, class: Class) -> Self {
        let (import, export, spread, metered, cover) = Default::default();
        Self { calendar, stay, class, is_over_class: false, import, export, spread, metered, cover }
    }

    /// The fewest timed intervals that a statement may be made of. It is a whole day, since a night and the first
    /// interval of sunshine would give that interval's export.
    pub fn cover_min(&self) -> usize {
        BAND_INTERVALS_MIN.max((DAY_MS / self.calendar.interval_ms.max(1)) as usize)
    }

    /// Adds what the registers moved between two points, as far as that lies in the stay.
    pub fn add(&mut self, from: ProfilePoint, to: ProfilePoint) {
        let Some((import_wh, export_wh)) = from.moved_until(to) else { return };
        let (stay, length) = (self.calendar.intervals(self.stay), to.interval - from.interval);
        let is_gap = length > 1 || from.timed_until(to) == 0;
        // An interval that was not timed may have been longer than it seems.
        let net_wh = import_wh.checked_signed_diff(export_wh);
        let is_over_class = !is_gap && net_wh.is_none_or(|wh| !self.class.range().contains(&wh));
        // A gap covers a stay only if it holds all of it. Another stay in the gap would give its rate, and leave the rest bare.
        if from.interval <= stay.start && stay.end <= to.interval {
            self.cover = from.timed_until(to);
        }
        for interval in from.interval.max(stay.start)..to.interval.min(stay.end) {
            let Some(band) = self.calendar.band(interval) else { continue };
            for (register, wh) in [(&mut self.import, import_wh), (&mut self.export, export_wh)] {
                // The parts add up to the whole, also where a gap spans two stays.
                let part = wh / length + u64::from(interval - from.interval < wh % length);
                register.wh[band] = register.wh[band].saturating_add(part);
                // All of a gap's energy may have moved in one interval, so a gap gives no cover.
                register.moved[band] += u16::from(!is_gap && wh > 0);
            }
            self.spread[band] += u16::from(is_gap);
            self.metered += 1;
            self.is_over_class |= is_over_class;
            self.cover += usize::from(!is_gap);
        }
    }

    pub fn into_statement(self, meter: MeterId, calendar: Hash) -> Statement {
        let (bands, intervals) = (self.calendar.names.len(), self.calendar.intervals(self.stay));
        // A meter that was fitted just before the period's end, or had its clock put forward, would otherwise state one reading.
        let is_blank = self.cover < self.cover_min();
        let figures = |register: &BandSums| if is_blank { Vec::new() } else { register.figures(bands) };
        let (import, export, spread) =
            (figures(&self.import), figures(&self.export), self.spread[..bands].into());
        let unmetered = (intervals.end - intervals.start) as u16 - self.metered;
        let over_class = self.is_over_class && !is_blank;
        Statement { meter, calendar, stay: self.stay, import, export, spread, unmetered, over_class }
    }
}

#[derive(Default)]
struct BandSums {
    wh: [u64; BANDS_MAX],
    /// In how many of each band's intervals it was seen to move.
    moved: [u16; BANDS_MAX],
}

impl BandSums {
    /// Thin bands share one figure. If that is still thin it takes in a neighbour, which is chosen by its number and
    /// not by its energy, so that the choice tells nothing more.
    fn figures(&self, count: usize) -> Vec<Figure> {
        let members = |bands| Figure { bands, kwh: 0 }.bands();
        let is_thin = |bands| {
            members(bands).map(|band| usize::from(self.moved[band])).sum::<usize>() < BAND_INTERVALS_MIN
        };
        let singles = (0..count).map(|band| 1u16 << band);
        let mut merged = singles.clone().filter(|&band| is_thin(band)).fold(0, |all, band| all | band);
        if is_thin(merged) {
            let neighbours = (merged << 1 | merged >> 1) & !merged;
            merged |= singles.clone().find(|band| band & neighbours != 0).unwrap_or(0);
        }
        let figure = |bands| {
            let wh = members(bands).fold(500u64, |sum, band| sum.saturating_add(self.wh[band]));
            Figure { bands, kwh: wh / 1000 }
        };
        let is_first_merged = |band: u16| merged & (band - 1) == 0;
        let group =
            |band| if band & merged == 0 { Some(band) } else { is_first_merged(band).then_some(merged) };
        singles.filter_map(group).map(figure).collect()
    }
}
