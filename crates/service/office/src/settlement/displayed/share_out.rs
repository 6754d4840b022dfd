//! Shares what each display moved over its ledger.

use super::ledger::{Ledger, Stated, StayKey};
use super::{Displayed, Row, Unstated};
use crate::settlement::accounts::kwh_max;
use crate::settlement::apportion::{Claim, apportion, by_weight};
use gridsum_protocol::roster::Class;
use std::collections::BTreeMap;

/// What some rows of one meter settle, in all periods.
#[derive(Clone, Default)]
pub(super) struct Outcome {
    pub rows: Vec<Displayed>,
    pub parts: BTreeMap<StayKey, Taken>,
    /// The import and export that are left for the other parts of the same statements.
    pub rests: BTreeMap<StayKey, [u64; 2]>,
    pub unstated: Vec<Unstated>,
    /// For each row, by its number, that comes to more or less than its statements.
    pub misfits: BTreeMap<usize, Misfit>,
}

/// The nearest that a refused row has come.
#[derive(Clone)]
pub(super) struct Misfit {
    /// What the display moved beyond that, in each flow in which rounding cannot explain it.
    pub left: Shift,
    pub parts: BTreeMap<StayKey, Taken>,
}

/// Some energy that a part is billed on top of its share of a statement, or that a row would need.
#[derive(Clone, Copy, Default)]
pub(super) struct Shift {
    /// Import and export.
    pub kwh: [i64; 2],
    /// By how much rounding may have put each off.
    pub rounding: [u64; 2],
}

pub(super) type Shifts = BTreeMap<StayKey, Shift>;

/// What a row has taken of a statement, for one of its parts.
#[derive(Clone)]
pub(super) struct Taken {
    /// Import and export.
    pub kwh: [u64; 2],
    /// By how much rounding may have put that off, or `None` if the row had other estimates to choose from.
    rounding: Option<u64>,
}

/// How much of one flow of a statement can be a row's.
struct Bounds {
    least: u64,
    likely: u64,
    most: u64,
    /// The intervals by which it shares whatever the display moved beyond the likely figures.
    weight: u64,
    /// That of the rows which left this.
    rounding: u64,
}

/// Rows with the fewest estimates go first, since what one takes of a statement tells the next what is left.
/// Among equals, one that has used a gap or has a longer one goes later, since its other statements may be off.
pub(super) fn all(rows: &[Row], shifts: &Shifts, class: Class) -> Outcome {
    let reasons = rows.iter().map(|(_, ledger)| ledger.as_ref().err().copied().unwrap_or(Displayed::Settled));
    let mut outcome = Outcome { rows: reasons.collect(), ..Outcome::default() };
    let mut open = BTreeMap::from_iter((0..).zip(rows).filter_map(|(at, (it, ledger))| {
        let (ledger, mut moved) =
            (ledger.as_ref().ok()?, Shift { kwh: it.kwh.map(|it| it as i64), rounding: [0; 2] });
        for shift in ledger.stated.iter().flat_map(|it| &it.inside).filter_map(|(key, _)| shifts.get(key)) {
            moved.kwh = [0, 1].map(|flow| moved.kwh[flow] - shift.kwh[flow]);
            moved.rounding = [0, 1].map(|flow| moved.rounding[flow] + shift.rounding[flow]);
        }
        let doubt = (moved.kwh != it.kwh.map(|it| it as i64), ledger.gaps.first().map(|it| it.intervals));
        Some((at, (moved, ledger, doubt)))
    }));
    let mut refused = Vec::new();
    while let Some((&at, &(moved, ledger, _))) =
        open.iter().min_by_key(|(_, it)| (outcome.estimates(it.1, class), it.2))
    {
        if let Err((why, misfit)) = outcome.settle(moved, ledger, class) {
            outcome.rows[at] = why;
            refused.extend((why != Displayed::BeyondClass).then_some((at, moved, ledger, misfit)));
        }
        open.remove(&at);
    }
    for (at, moved, ledger, misfit) in refused {
        // Later rows may have told more of its statements.
        let misfit = outcome.clone().settle(moved, ledger, class).err().map_or(misfit, |it| it.1);
        outcome.misfits.insert(at, misfit);
    }
    let ledgers = rows.iter().flat_map(|(_, ledger)| ledger);
    ledgers.flat_map(|it| &it.stated).for_each(|it| outcome.share_rest(it));
    outcome
}

impl Outcome {
    /// If rows have taken some parts of a statement, the others share what is left.
    fn share_rest(&mut self, stated: &Stated) {
        let (taken, open): (Vec<_>, Vec<(StayKey, u64)>) =
            stated.inside.iter().chain(&stated.outside).partition(|(key, _)| self.parts.contains_key(key));
        if taken.is_empty() {
            return;
        }
        // Their order decides the rounding, and must not depend on whose ledger this is.
        let open = BTreeMap::from_iter(open);
        let [import, export] = [0, 1].map(|flow| {
            let taken = taken.iter().map(|(key, _)| self.parts[key].kwh[flow]).sum();
            by_weight(stated.kwh[flow].saturating_sub(taken), open.values().copied().chain([stated.cut]))
        });
        self.rests.extend(open.into_keys().zip(import.into_iter().zip(export).map(<[u64; 2]>::from)));
    }

    /// Among how many estimates a row would have to choose. All unstated intervals count as one.
    fn estimates(&self, ledger: &Ledger, class: Class) -> usize {
        let is_open = |it: &&Stated| {
            [0, 1].map(|flow| self.bounds(it, flow, class)).iter().any(|it| it.least < it.most)
        };
        ledger.stated.iter().filter(is_open).count()
            + usize::from(ledger.unstated.iter().any(|it| it.weight > 0))
    }

    fn bounds(&self, stated: &Stated, flow: usize, class: Class) -> Bounds {
        let taken = Vec::from_iter(stated.outside.iter().filter_map(|(key, _)| self.parts.get(key)));
        let most = stated.kwh[flow].saturating_sub(taken.iter().map(|it| it.kwh[flow]).sum());
        let own = stated.inside.iter().map(|(_, intervals)| intervals).sum();
        if taken.len() < stated.outside.len() {
            return Bounds { least: 0, likely: 0, most, weight: own, rounding: 0 };
        }
        let likely =
            if taken.is_empty() { stated.billed[flow] } else { by_weight(most, [own, stated.cut])[0] };
        let rounding: Option<u64> = taken.iter().map(|it| it.rounding).sum();
        let least = rounding.map_or(0, |_| most.saturating_sub(kwh_max(stated.cut, class)).min(likely));
        Bounds { least, likely, most, weight: stated.cut, rounding: rounding.unwrap_or(0) }
    }

    /// It changes nothing if it fails.
    fn settle(&mut self, moved: Shift, ledger: &Ledger, class: Class) -> Result<(), (Displayed, Misfit)> {
        // Each of the display's own two figures may be cut short by up to one.
        let rounding = ledger.stated.iter().map(|it| it.figures).sum::<u64>().div_ceil(2)
            + ledger.stated.iter().map(|it| self.bounds(it, 0, class).rounding).sum::<u64>()
            + 1;
        let rounding = moved.rounding.map(|more| rounding + more);
        let shares =
            [0, 1].map(|flow| self.share(moved.kwh[flow].max(0) as u64, rounding[flow], ledger, flow, class));
        let left = [0, 1].map(|flow| moved.kwh[flow] - shares[flow].iter().sum::<u64>() as i64);
        let left = [0, 1].map(|flow| if left[flow].unsigned_abs() > rounding[flow] { left[flow] } else { 0 });
        let [import, export] = shares;
        let mut shares = import.into_iter().zip(export).map(<[u64; 2]>::from);
        let (mut parts, known) =
            (BTreeMap::new(), (self.estimates(ledger, class) <= 1).then_some(rounding[0].max(rounding[1])));
        for (stated, kwh) in ledger.stated.iter().zip(&mut shares) {
            if stated.cut > 0 || !stated.outside.is_empty() {
                let [import, export] = kwh.map(|kwh| by_weight(kwh, stated.inside.iter().map(|it| it.1)));
                for (at, &(key, _)) in stated.inside.iter().enumerate() {
                    parts.insert(key, Taken { kwh: [import[at], export[at]], rounding: known });
                }
            }
        }
        if let Some(kwh) = left.into_iter().find(|&kwh| kwh != 0) {
            let why = match kwh {
                ..0 => Displayed::BelowStatements,
                _ if ledger.unstated.iter().any(|it| it.weight > 0) => Displayed::BeyondClass,
                _ => Displayed::AboveStatements,
            };
            return Err((why, Misfit { left: Shift { kwh: left, rounding }, parts }));
        }
        self.parts.extend(parts);
        self.unstated.extend(ledger.unstated.iter().zip(shares).map(|(it, kwh)| Unstated { kwh, ..*it }));
        Ok(())
    }

    /// The kWh of one flow for each of a ledger's statements, and then for its unstated intervals. They come as
    /// near to `moved` as they can.
    fn share(&self, moved: u64, rounding: u64, ledger: &Ledger, flow: usize, class: Class) -> Vec<u64> {
        let unstated = |it: &Unstated| Bounds {
            least: 0,
            likely: 0,
            most: kwh_max(it.weight, class),
            weight: it.weight,
            rounding: 0,
        };
        let stated = ledger.stated.iter().map(|it| self.bounds(it, flow, class));
        let bounds = Vec::from_iter(stated.chain(ledger.unstated.iter().map(unstated)));
        let mut shares = Vec::from_iter(bounds.iter().map(|it| it.least));
        let steps: [fn(&Bounds) -> Claim; 2] = [
            |it| Claim { weight: it.likely - it.least, room: it.likely - it.least },
            |it| Claim { weight: it.weight, room: it.most - it.likely },
        ];
        for claim in steps {
            let more = apportion(moved.saturating_sub(shares.iter().sum()), bounds.iter().map(claim));
            shares.iter_mut().zip(more).for_each(|(share, more)| *share += more);
        }
        // What is still left shows that the display was read at the move, before the key changed.
        let left = moved.saturating_sub(shares.iter().sum());
        if left > rounding {
            let claim = |it: &Unstated| Claim { weight: it.spare, room: kwh_max(it.spare, class) };
            let more = apportion(left, ledger.unstated.iter().map(claim));
            shares[ledger.stated.len()..].iter_mut().zip(more).for_each(|(share, more)| *share += more);
        }
        shares
    }
}
