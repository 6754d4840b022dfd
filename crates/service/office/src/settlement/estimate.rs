//! What a meter probably used while it stated nothing: its own last statement, scaled by how its peers' use has changed since.
//!
//! An estimate uses statements alone. Taking the others' from the district's total would be closer, but would
//! charge one home for everyone's rounding and for every lie, and would be its statement without its guards.

use super::accounts::Account;
use super::peers::{Peers, Ratios};
use super::{Basis, ByBand, Settlement};
use anyhow::Context;
use futures::TryStreamExt;
use gridsum_protocol::billing::{Figure, Statement, Stay};
use gridsum_protocol::wire;

/// How many periods back a meter's last statement is looked for.
pub(super) const LOOK_BACK: usize = 3;
const IMPORT: usize = 0;
const EXPORT: usize = 1;

/// Makes estimates from the statements of one period.
pub(super) struct Estimator(Peers);

/// The energy of a stay, or of a part of it.
pub(super) struct Estimate {
    pub basis: Basis,
    /// Import and export, with a figure for each band.
    pub figures: [Vec<Figure>; 2],
}

impl Settlement {
    /// Reads every statement of the period, the first time that it is called.
    pub(super) async fn estimator(&self) -> anyhow::Result<&Estimator> {
        let add = |mut peers: Peers, page: Vec<Account>| {
            for account in &page {
                account.statements.last().into_iter().for_each(|latest| peers.add(self, account, latest));
            }
            std::future::ready(Ok(peers))
        };
        let gather = async || {
            let now = self.accounts().try_fold(Peers::default(), add).await?;
            let peers = self.remember(now).await.context(
                "cannot store the means that estimates are made of; this command must be able to write to the database and the journal",
            )?;
            Ok(Estimator(peers))
        };
        self.estimator.get_or_try_init(gather).await
    }

    /// The means of the last run, with whatever of `now` can be taken in. They are stored before any is used.
    async fn remember(&self, now: Peers) -> anyhow::Result<Peers> {
        // They are stored twice, since a row can go from the table with no checksum to show it.
        let names = ["means", "means again"].map(|it| format!("{it} {}", self.period.key()));
        let mut writer = self.store.level_writer().await?;
        let stored = [writer.get(&names[0]).await?, writer.get(&names[1]).await?];
        let mut peers = match stored.iter().flatten().next() {
            Some(text) => wire::decode_versioned(&hex::decode(text)?)?,
            None => Peers::default(),
        };
        peers.take_in(now);
        let text = hex::encode(wire::encode_versioned(&peers));
        if stored.iter().any(|stored| stored.as_ref() != Some(&text)) {
            writer.set_for_good(&names, text).await?;
        }
        writer.commit().await?;
        Ok(peers)
    }

    /// A statement's mean import and export, in kWh an interval.
    pub(super) fn rates(&self, statement: &Statement) -> [f64; 2] {
        let metered = self.period.metered_intervals(statement) as f64;
        [&statement.import, &statement.export]
            .map(|it| it.iter().map(|it| it.kwh).sum::<u64>() as f64 / metered)
    }

    /// A statement's import and export in each band. A merged figure is shared by the bands' numbers of intervals.
    pub(super) fn kwh_by_band(&self, statement: &Statement) -> [ByBand<f64>; 2] {
        let intervals = self.intervals(statement.stay);
        [&statement.import, &statement.export].map(|figures| {
            let mut kwh = ByBand::default();
            for figure in figures {
                // A short stay may have no interval of a band.
                let weight = |band: usize| (intervals[band] as f64).max(f64::EPSILON);
                let all: f64 = figure.bands().map(weight).sum();
                figure.bands().for_each(|band| kwh[band] = figure.kwh as f64 * (weight(band) / all));
            }
            kwh
        })
    }
}

impl Estimator {
    /// `share` is the part of the stay's intervals that is to be estimated, from 0 to 1.
    pub fn estimate(&self, settlement: &Settlement, account: &Account, stay: Stay, share: f64) -> Estimate {
        let own = account
            .statements
            .iter()
            .find(|it| (it.stay.from_day..it.stay.until_day).contains(&stay.from_day))
            .filter(|_| account.keyed_in(&settlement.period.calendar.intervals(stay)) > 0);
        self.estimate_beside(own.map(|it| settlement.rates(it)), settlement, account, stay, share)
    }

    /// The same, given the household's `own` import and export in the rest of the stay, in kWh an interval.
    pub fn estimate_beside(
        &self,
        own: Option<[f64; 2]>,
        settlement: &Settlement,
        account: &Account,
        stay: Stay,
        share: f64,
    ) -> Estimate {
        let peers = [0, 1].map(|flow| self.0.usage(account, flow));
        // The invoice would show a former household's statement to the new one.
        let mut own_past = (0..LOOK_BACK).filter(|&age| stay.from_day < account.past_until[age]);
        let last = own_past.find_map(|age| Some((age, account.past[age]?)));
        let (basis, rates) = match (last, peers[IMPORT].and_then(Ratios::mean), own) {
            (Some((age, rates)), ..) => (
                Basis::History,
                [0, 1].map(|flow| {
                    rates[flow] * self.0.growth(account, flow, settlement.earlier[age].key()).unwrap_or(1.0)
                }),
            ),
            // Nothing shows that this home feeds in, so it gets no credit.
            (None, Some(mean), _) => (Basis::Peers, [mean, 0.0]),
            (None, None, Some(own)) => (Basis::Partial, own),
            (None, None, None) => (Basis::Unknown, [0.0; 2]),
        };
        let shapes = [peers[IMPORT].map(Ratios::shape), peers[EXPORT].map(Ratios::shape_of_many)];
        let shapes = shapes.map(|shape| shape.unwrap_or([1.0; _]));
        let intervals = settlement.intervals(stay);
        let figures = [0, 1].map(|flow| {
            let figure = |band: usize| {
                let rate = (rates[flow] * shapes[flow][band]).min(account.class().shift() as f64 / 1000.0);
                Figure { bands: 1 << band, kwh: (rate * intervals[band] as f64 * share).round() as u64 }
            };
            (0..settlement.period.calendar.names.len()).map(figure).collect()
        });
        Estimate { basis, figures }
    }
}
