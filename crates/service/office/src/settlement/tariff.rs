//! A tariff file: a price for each band of a calendar.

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

/// Prices that fit one calendar.
#[derive(Clone, Debug)]
pub struct Tariff {
    pub(super) currency: String,
    pub(super) decimals: u32,
    /// For import and export, by set of bands. Each single band has an entry.
    prices: [BTreeMap<u16, Decimal>; 2],
    daily_charges: Vec<Charge>,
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

    /// For merged bands with no price of their own, the home gets the best of theirs: it did not choose the merge.
    pub(super) fn price(&self, flow: Flow, figure: Figure) -> Decimal {
        let prices = &self.prices[usize::from(flow == Flow::Export)];
        let each = figure.bands().filter_map(|band| prices.get(&(1 << band)));
        let best = || if flow == Flow::Import { each.min() } else { each.max() };
        prices.get(&figure.bands).or_else(best).copied().unwrap_or_default()
    }

    pub(super) fn charges(&self, days: u8) -> Vec<Charge> {
        let charge = |daily: &Charge| Charge { amount: daily.amount * Decimal::from(days), ..daily.clone() };
        self.daily_charges.iter().map(charge).collect()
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
            prices: [prices(text, &file.import, calendar)?, prices(text, &file.export, calendar)?],
            daily_charges: file.charge.into_iter().map(charge).collect::<Result<_, _>>()?,
        })
    }
}

struct Mistake(Range<usize>, String);

type Prices = Spanned<BTreeMap<String, Spanned<Value>>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    currency: Spanned<String>,
    decimals: Option<Spanned<u32>>,
    import: Prices,
    export: Prices,
    #[serde(default)]
    charge: Vec<FileCharge>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileCharge {
    name: String,
    per_day: Spanned<Value>,
}

fn prices(text: &str, table: &Prices, calendar: &Calendar) -> Result<BTreeMap<u16, Decimal>, Mistake> {
    let mut prices = BTreeMap::new();
    for (key, value) in table.get_ref().iter().filter(|(key, _)| *key != OTHERS) {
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
    let others = table.get_ref().get(OTHERS).map(|value| money(text, value)).transpose()?;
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
    Ok(prices)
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
