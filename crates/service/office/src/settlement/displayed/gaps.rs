//! Moves energy across a gap in a meter's samples, where a display was read inside it.
//!
//! The meter spreads a gap's energy evenly, so two statements that meet in one are off by opposite amounts. Only a row
//! that is otherwise refused moves any, and what one side of its reading loses the other gets.

use super::share_out::{self, Outcome, Shifts};
use super::spread::{Gap, Side};
use super::{Displayed, Row};
use crate::settlement::accounts::kwh_max;
use gridsum_protocol::Interval;
use gridsum_protocol::roster::Class;
use std::collections::BTreeMap;

/// Through how many settled rows a difference may be passed on. It bounds the search.
const NEIGHBOURS_MAX: usize = 2;

/// What the rows settle once energy has moved, and what has moved.
pub(super) fn settle(rows: &[Row], class: Class) -> (Outcome, Shifts) {
    let mut best = Trial::new(rows, class, Shifts::new(), BTreeMap::new());
    // Each step settles one more row, which may leave room for another.
    while let Some(better) = best.outcome.misfits.keys().find_map(|&row| best.mend(row)) {
        best = better;
    }
    (best.outcome, best.shifts)
}

#[derive(Clone)]
struct Trial<'a> {
    rows: &'a [Row<'a>],
    class: Class,
    shifts: Shifts,
    /// The import and export that have moved into the later of each two statements, by where they meet.
    crossed: BTreeMap<Interval, [i64; 2]>,
    outcome: Outcome,
}

impl<'a> Trial<'a> {
    fn new(rows: &'a [Row<'a>], class: Class, shifts: Shifts, crossed: BTreeMap<Interval, [i64; 2]>) -> Self {
        Self { outcome: share_out::all(rows, &shifts, class), rows, class, shifts, crossed }
    }

    fn is_settled(&self, row: usize) -> bool {
        self.outcome.rows[row] == Displayed::Settled
    }

    fn gaps(&self, row: usize) -> &'a [Gap] {
        self.rows[row].1.as_ref().map_or(&[], |it| &it.gaps)
    }

    /// Settles one more row, if its gaps can.
    fn mend(&self, row: usize) -> Option<Self> {
        // A neighbour that is refused too shows which gap is the real one.
        let others = self.outcome.misfits.keys().filter(|&&it| it != row).flat_map(|&it| self.gaps(it));
        let mut gaps = Vec::from_iter(self.gaps(row));
        gaps.sort_by_key(|gap| others.clone().all(|it| it.at != gap.at));
        let trial =
            [0, 1].into_iter().fold(self.clone(), |it, flow| it.push(row, &gaps, flow, NEIGHBOURS_MAX));
        trial.is_settled(row).then_some(trial)
    }

    /// Moves what a row differs by in one flow across these gaps, as far as that spoils no other row.
    fn push(mut self, row: usize, gaps: &[&Gap], flow: usize, neighbours: usize) -> Self {
        for gap in gaps {
            let Some(misfit) = self.outcome.misfits.get(&row) else { break };
            let wanted = misfit.left.kwh[flow].max(-self.billed(&gap.own)[flow]);
            // The other's own row may take more of a shared statement. If not, it can give only what it has.
            let less = gap.other.map(|it| self.billed(&it)[flow]).filter(|&has| has < wanted);
            let attempt = |kwh| {
                let mut trial = self.cross(gap, flow, kwh, misfit.left.rounding[flow])?;
                // The neighbour may have a gap at its other end too.
                if let Some(next) = self.spoilt_by(&trial).filter(|_| neighbours > 0) {
                    let onward = Vec::from_iter(self.gaps(next).iter().filter(|it| it.at != gap.at));
                    trial = trial.push(next, &onward, flow, neighbours - 1);
                }
                (self.spoilt_by(&trial).is_none() && trial.is_sound()).then_some(trial)
            };
            if let Some(trial) = [wanted].into_iter().chain(less).find_map(attempt) {
                self = trial;
            }
        }
        self
    }

    fn spoilt_by(&self, trial: &Self) -> Option<usize> {
        (0..self.rows.len()).find(|&row| self.is_settled(row) && !trial.is_settled(row))
    }

    /// Whether no part has given more than it has.
    fn is_sound(&self) -> bool {
        let sides = (0..self.rows.len()).flat_map(|row| self.gaps(row)).flat_map(Gap::sides);
        sides.flat_map(|side| self.billed(side)).all(|kwh| kwh >= 0)
    }

    /// Moves energy to a gap's own side, within the class. `None` if nothing moves.
    fn cross(&self, gap: &Gap, flow: usize, wanted: i64, rounding: u64) -> Option<Self> {
        let (mut shifts, mut crossed) = (self.shifts.clone(), self.crossed.clone());
        let (later, most) =
            (&mut crossed.entry(gap.at).or_default()[flow], kwh_max(gap.intervals, self.class) as i64);
        let sign = if gap.is_end { -1 } else { 1 };
        let before = std::mem::replace(later, (*later + sign * wanted).clamp(-most, most));
        let gained = Some(sign * (*later - before)).filter(|&kwh| kwh != 0)?;
        shifts.entry(gap.own.part).or_default().kwh[flow] += gained;
        if let Some(other) = &gap.other {
            let shift = shifts.entry(other.part).or_default();
            shift.kwh[flow] -= gained;
            shift.rounding[flow] = shift.rounding[flow].max(rounding);
        }
        Some(Self::new(self.rows, self.class, shifts, crossed))
    }

    /// What a part is billed, or would be if its row were settled.
    fn billed(&self, side: &Side) -> [i64; 2] {
        let (Outcome { misfits, parts, rests, .. }, key) = (&self.outcome, &side.part);
        let tried = misfits.values().find_map(|it| it.parts.get(key));
        let kwh = tried.or(parts.get(key)).map(|it| &it.kwh).or(rests.get(key)).unwrap_or(&side.kwh);
        let moved = self.shifts.get(key).map_or([0; 2], |it| it.kwh);
        [0, 1].map(|flow| kwh[flow] as i64 + moved[flow])
    }
}
