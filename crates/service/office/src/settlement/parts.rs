//! Shares a statement among the households that lived there while its key was enrolled.

use super::Settlement;
use super::accounts::Account;
use super::apportion::{Claim, apportion, by_weight};
use gridsum_protocol::billing::{Figure, Statement, Stay};

/// One household's part of a statement.
pub(super) struct Part {
    pub stay: Stay,
    /// In how many of its intervals the statement's key was enrolled. That is never 0.
    pub keyed: u64,
    /// How many of those the figures leave out.
    pub unmetered: u64,
    /// Those, and the intervals of earlier keys.
    pub unstated: u64,
}

impl Part {
    /// How many of its intervals the figures cover, but at least one.
    pub fn metered(&self) -> u64 {
        self.keyed.saturating_sub(self.unmetered).max(1)
    }
}

/// Import and export.
pub(super) type Figures = [Vec<Figure>; 2];

impl Settlement {
    /// In order. A household that had left when the key came has none.
    pub(super) fn parts(&self, account: &Account, statement: &Statement) -> Vec<Part> {
        let intervals = |stay| self.period.calendar.intervals(stay);
        let stays = account.households(statement.stay);
        let keyed = Vec::from_iter(stays.iter().map(|&stay| account.keyed_in(&intervals(stay))));
        let unmetered = keyed.iter().sum::<u64>().saturating_sub(self.period.metered_intervals(statement));
        let unmetered = by_weight(unmetered, keyed.iter().copied());
        let part = |((stay, keyed), unmetered)| Part {
            stay,
            keyed,
            unmetered,
            unstated: account.enrolled_in(&intervals(stay)) - keyed + unmetered,
        };
        stays.into_iter().zip(keyed).zip(unmetered).map(part).filter(|it| it.keyed > 0).collect()
    }

    /// What so many intervals are of a stay, from 0 to 1.
    pub(super) fn fraction(&self, intervals: u64, stay: Stay) -> f64 {
        intervals as f64 / self.intervals(stay).iter().sum::<u64>() as f64
    }

    /// Each part's figures, by the intervals of their bands in which the key was enrolled.
    pub(super) fn share_by_time(
        &self,
        account: &Account,
        statement: &Statement,
        parts: &[Part],
    ) -> Vec<Figures> {
        if parts.len() == 1 {
            return vec![figures(statement)];
        }
        let (calendar, mut shared) = (&self.period.calendar, vec![Figures::default(); parts.len()]);
        for (flow, figure) in
            (0..).zip(figures(statement)).flat_map(|(flow, all)| all.into_iter().map(move |it| (flow, it)))
        {
            let counts = |at: &u64| {
                calendar.band(*at).is_some_and(|band| figure.bands >> band & 1 == 1)
                    && account.keyed.iter().any(|it| it.contains(at))
            };
            let mut weights = Vec::from_iter(
                parts.iter().map(|it| calendar.intervals(it.stay).filter(counts).count() as u64),
            );
            if weights.iter().all(|&it| it == 0) {
                weights = parts.iter().map(|it| it.keyed).collect();
            }
            for (own, kwh) in shared.iter_mut().zip(by_weight(figure.kwh, weights)) {
                own[flow].push(Figure { kwh, ..figure });
            }
        }
        shared
    }

    /// Each part's figures, where displays have `settled` their kWh.
    pub(super) fn share_by_display(
        &self,
        account: &Account,
        statement: &Statement,
        parts: &[Part],
        settled: &[[u64; 2]],
    ) -> Vec<Figures> {
        let mut shared = self.share_by_time(account, statement, parts);
        let whole = account
            .share(statement)
            .map_or_else(|| figures(account.uncut(statement).0), |it| it.whole.clone());
        for (flow, mut left) in whole.into_iter().enumerate() {
            for (own, settled) in shared.iter_mut().map(|it| &mut it[flow]).zip(settled) {
                // A band of which it has next to nothing is used last.
                let claim = |(own, left): (&Figure, &Figure)| Claim {
                    weight: own.kwh * 1_000_000 + 1,
                    room: left.kwh,
                };
                let kwh = apportion(settled[flow], own.iter().zip(&left).map(claim));
                for ((own, left), kwh) in own.iter_mut().zip(&mut left).zip(kwh) {
                    (own.kwh, left.kwh) = (kwh, left.kwh - kwh);
                }
            }
        }
        shared
    }
}

/// Adds energy to a part's figures, or takes some away, in the bands in which the statement has spread any.
pub(super) fn shift(figures: &mut Figures, statement: &Statement, kwh: [i64; 2]) {
    for (figures, kwh) in figures.iter_mut().zip(kwh) {
        let spread = |it: &Figure| it.bands().map(|band| u64::from(statement.spread[band])).sum::<u64>();
        // A band that has no gap is used last.
        let claim = |it: &Figure| Claim {
            weight: spread(it) * 1_000_000 + 1,
            room: if kwh < 0 { it.kwh } else { u64::MAX },
        };
        let moved = apportion(kwh.unsigned_abs(), figures.iter().map(claim));
        for (figure, moved) in figures.iter_mut().zip(moved) {
            figure.kwh = if kwh < 0 { figure.kwh - moved } else { figure.kwh + moved };
        }
    }
}

pub(super) fn figures(statement: &Statement) -> Figures {
    [statement.import.clone(), statement.export.clone()]
}

pub(super) fn total(figures: &[Figure]) -> u64 {
    figures.iter().map(|it| it.kwh).sum()
}
