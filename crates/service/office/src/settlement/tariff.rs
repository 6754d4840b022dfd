//! A tariff file: a price for each band of a calendar.

use super::ByBand;
use anyhow::{Context, anyhow};
use gridsum_billing::Decimal;
use gridsum_billing::invoice::{Charge, Flow};
use gridsum_protocol::billing::{Calendar, Figure};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use toml::{Spanned, Value};

/// With these two, no product or sum on an invoice has more digits than a [`Decimal`], which would round it.
const PLACES_MAX: u32 = 8;
const PRICE_MAX: u32 = 1_000_000;
/// In the place of a band's name: every band that has no price of its own.
const OTHERS: &str = "*";
/// In the place of a band's name: every merged figure that has no price of its own, and whose bands' prices differ.
const OTHER_MERGES: &str = "*+*";
/// A mean of prices has as many decimal places as they do, and at least so many.
const MEAN_PLACES_MIN: u32 = 4;

/// Prices that fit one calendar.
#[derive(Clone, Debug)]
pub(super) struct Tariff {
    pub(super) currency: String,
    pub(super) decimals: u32,
    /// The file that lists the meters which are on other tariffs.
    pub(super) contracts: Option<String>,
    import: Prices,
    export: Prices,
    daily_charges: Vec<Charge>,
}

#[derive(Clone, Debug)]
struct Prices {
    /// By set of bands. Each single band has an entry.
    named: BTreeMap<u16, Decimal>,
    other_merges: Option<Decimal>,
}

/// What a kWh of one figure is billed at.
pub(super) struct Price {
    pub per_kwh: Decimal,
    /// How far apart the prices are between which the true one lies. It is 0 unless this one is an estimate.
    pub range: Decimal,
}

impl Tariff {
    /// Reads a tariff file. An error names the file and the line.
    pub fn read(path: &Path, calendar: &Calendar) -> anyhow::Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text, calendar).map_err(|Mistake(span, what)| {
            let line = text.get(..span.start).map_or(1, |head| head.split('\n').count());
            anyhow!("{}, line {line}: {what}", path.display())
        })
    }

    /// Nobody knows how a merged figure's energy lay among its bands. So unless the tariff gives it a price, that is
    /// estimated as if the energy had been spread evenly over their `intervals`.
    pub(super) fn price(&self, flow: Flow, figure: Figure, intervals: &ByBand<u64>) -> Price {
        let (prices, range) = (self.prices(flow), self.range(flow, figure.bands));
        let own =
            prices.named.get(&figure.bands).copied().or(prices.other_merges.filter(|_| !range.is_zero()));
        if let Some(per_kwh) = own {
            return Price { per_kwh, range: Decimal::ZERO };
        }
        let (mut sum, mut count, mut places) = (Decimal::ZERO, Decimal::ZERO, MEAN_PLACES_MIN);
        for (band, price) in prices.of_each(figure.bands) {
            // A short stay may have no interval of any of the bands.
            let weight = Decimal::from(intervals[band].max(1));
            (sum, count, places) = (sum + price * weight, count + weight, places.max(price.scale()));
        }
        let common = prices.of_each(figure.bands).next().map(|(_, price)| price).filter(|_| range.is_zero());
        Price {
            per_kwh: common.unwrap_or_else(|| sum.checked_div(count).unwrap_or_default().round_dp(places)),
            range,
        }
    }

    /// The highest price of these bands, less the lowest.
    pub(super) fn range(&self, flow: Flow, bands: u16) -> Decimal {
        let each = || self.prices(flow).of_each(bands).map(|(_, price)| price);
        each().max().unwrap_or_default() - each().min().unwrap_or_default()
    }

    pub(super) fn charges(&self, days: u8) -> Vec<Charge> {
        let charge = |daily: &Charge| Charge { amount: daily.amount * Decimal::from(days), ..daily.clone() };
        self.daily_charges.iter().map(charge).collect()
    }

    fn prices(&self, flow: Flow) -> &Prices {
        if flow == Flow::Import { &self.import } else { &self.export }
    }

    fn parse(text: &str, calendar: &Calendar) -> Result<Self, Mistake> {
        let file: File =
            toml::from_str(text).map_err(|e| Mistake(e.span().unwrap_or(0..0), e.message().into()))?;
        let code = file.currency.get_ref();
        if code.len() != 3 || !code.bytes().all(|letter| letter.is_ascii_uppercase()) {
            return Err(Mistake(file.currency.span(), "a currency is three capitals, like EUR".into()));
        }
        if let Some(decimals) = file.decimals.as_ref().filter(|decimals| *decimals.get_ref() > PLACES_MAX) {
            return Err(Mistake(decimals.span(), format!("a total has {PLACES_MAX} decimal places at most")));
        }
        let charge = |it: FileCharge| Ok(Charge { amount: money(text, &it.per_day)?, name: it.name });
        Ok(Self {
            currency: code.clone(),
            decimals: file.decimals.map_or(2, Spanned::into_inner),
            contracts: file.contracts,
            import: prices(text, &file.import, calendar)?,
            export: prices(text, &file.export, calendar)?,
            daily_charges: file.charge.into_iter().map(charge).collect::<Result<_, _>>()?,
        })
    }
}

impl Prices {
    fn of_each(&self, bands: u16) -> impl Iterator<Item = (usize, Decimal)> {
        Figure { bands, kwh: 0 }.bands().filter_map(|band| Some((band, *self.named.get(&(1 << band))?)))
    }
}

struct Mistake(Range<usize>, String);

type FilePrices = Spanned<BTreeMap<String, Spanned<Value>>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    currency: Spanned<String>,
    decimals: Option<Spanned<u32>>,
    contracts: Option<String>,
    import: FilePrices,
    export: FilePrices,
    #[serde(default)]
    charge: Vec<FileCharge>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileCharge {
    name: String,
    per_day: Spanned<Value>,
}

fn prices(text: &str, table: &FilePrices, calendar: &Calendar) -> Result<Prices, Mistake> {
    let mut prices = BTreeMap::new();
    for (key, value) in table.get_ref().iter().filter(|(key, _)| *key != OTHERS && *key != OTHER_MERGES) {
        let add = |bands: u16, name: &str| match calendar.names.iter().position(|it| it == name.trim()) {
            Some(band) => Ok(bands | 1 << band),
            None => Err(Mistake(
                value.span(),
                format!("the calendar has no band {name:?}, but {}", calendar.names.join(", ")),
            )),
        };
        if prices.insert(key.split('+').try_fold(0, add)?, money(text, value)?).is_some() {
            return Err(Mistake(value.span(), format!("{key:?} has a price already")));
        }
    }
    let wildcard = |key: &str| table.get_ref().get(key).map(|value| money(text, value)).transpose();
    let others = wildcard(OTHERS)?;
    for (band, name) in calendar.names.iter().enumerate() {
        let price = prices.get(&(1 << band)).copied().or(others);
        let missing = || {
            Mistake(
                table.span(),
                format!("band {name:?} has no price; give it one, or all others one as {OTHERS:?}"),
            )
        };
        prices.insert(1 << band, price.ok_or_else(missing)?);
    }
    Ok(Prices { named: prices, other_merges: wildcard(OTHER_MERGES)? })
}

/// Reads the digits as they are written, since TOML would make 0.1 a binary fraction.
fn money(text: &str, value: &Spanned<Value>) -> Result<Decimal, Mistake> {
    let digits = value.get_ref().as_str().or(text.get(value.span())).unwrap_or_default();
    let fits = |it: &Decimal| it.scale() <= PLACES_MAX && it.abs() < PRICE_MAX.into();
    Decimal::from_str_exact(digits).ok().filter(fits).ok_or_else(|| {
        Mistake(
            value.span(),
            format!(
                "a price is a number like 0.302, below {PRICE_MAX}, with {PLACES_MAX} decimal places at most"
            ),
        )
    })
}
