//! An invoice for each household's stay.

use super::accounts::Account;
use super::{Settlement, Tariff};
use anyhow::Context;
use futures::{Stream, TryStreamExt};
use gridsum_billing::Decimal;
use gridsum_billing::invoice::{Flow, Invoice, Line, band_names};
use gridsum_protocol::MeterId;
use gridsum_protocol::billing::{Figure, Statement, Stay};
use gridsum_protocol::label::Label;
use jiff::ToSpan;
use jiff::civil::Date;
use serde::Serialize;

/// An invoice, and what the utility may want to know besides. A home can check its JSON as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Bill {
    /// What the home is to pay, and for what.
    #[serde(flatten)]
    pub invoice: Invoice,
    /// Where the meter stood at the end of the period.
    pub district: String,
    /// Where its energy comes from.
    pub basis: Basis,
    /// Intervals of the statement that the meter knew nothing of. Their energy is not billed.
    pub unmetered_intervals: u16,
}

/// Where an invoice's energy comes from. All but the first are marked as estimates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Basis {
    /// The meter's statement for these very days.
    Statement,
    /// A share of a statement that covers several households.
    Apportioned,
    /// The meter's last statement, scaled.
    History,
    /// The mean of its class in its district.
    Peers,
}

impl Settlement {
    /// Every invoice of the period, a page at a time in order of meter.
    pub fn invoices<'a>(&'a self, tariff: &'a Tariff) -> impl Stream<Item = anyhow::Result<Vec<Bill>>> + 'a {
        self.accounts().and_then(move |page| async move {
            let mut bills = Vec::new();
            for account in &page {
                bills.extend(self.bills(account, tariff).await?);
            }
            Ok(bills)
        })
    }

    /// One meter's invoices, in order. There are none if it was not enrolled during the period.
    pub async fn invoices_of(&self, meter: MeterId, tariff: &Tariff) -> anyhow::Result<Vec<Bill>> {
        match self.account(meter).await? {
            Some(account) => self.bills(&account, tariff).await,
            None => Ok(Vec::new()),
        }
    }

    async fn bills(&self, account: &Account, tariff: &Tariff) -> anyhow::Result<Vec<Bill>> {
        let mut bills = Vec::new();
        for statement in &account.statements {
            for stay in account.households(statement.stay) {
                let basis = if stay == statement.stay { Basis::Statement } else { Basis::Apportioned };
                let figures = [&statement.import, &statement.export]
                    .map(|figures| figures.iter().map(|it| self.share(*it, statement, stay)).collect());
                let bill = self.bill(account, stay, basis, figures, tariff)?;
                bills.push(Bill { unmetered_intervals: statement.unmetered, ..bill });
            }
        }
        for silence in self.silences(account) {
            for stay in account.households(silence) {
                let estimate = self.estimator().await?.estimate(self, account, stay);
                bills.push(self.bill(account, stay, estimate.basis, estimate.figures, tariff)?);
            }
        }
        bills.sort_by_key(|bill| bill.invoice.stay.from_day);
        Ok(bills)
    }

    /// A household's part of a figure, by intervals. Running sums are rounded, so the parts add up to the figure.
    fn share(&self, figure: Figure, statement: &Statement, stay: Stay) -> Figure {
        if stay == statement.stay {
            return figure;
        }
        let intervals_until = |until_day| {
            let intervals = self.intervals(Stay { until_day, ..statement.stay });
            figure.bands().map(|band| intervals[band]).sum::<u64>()
        };
        let all = intervals_until(statement.stay.until_day);
        let kwh_until = |day| match day == statement.stay.until_day {
            true => figure.kwh,
            false => (figure.kwh * intervals_until(day) + all / 2) / all.max(1),
        };
        Figure { kwh: kwh_until(stay.until_day) - kwh_until(stay.from_day), ..figure }
    }

    fn bill(
        &self,
        account: &Account,
        stay: Stay,
        basis: Basis,
        figures: [Vec<Figure>; 2],
        tariff: &Tariff,
    ) -> anyhow::Result<Bill> {
        let overflow = || format!("the invoice of meter {} is too large", Label(account.meter));
        let mut lines = Vec::new();
        for (flow, figures) in [Flow::Import, Flow::Export].into_iter().zip(figures) {
            for figure in figures.into_iter().filter(|it| flow == Flow::Import || it.kwh > 0) {
                let (bands, price) = (band_names(figure, &self.period.calendar), tariff.price(flow, figure));
                let amount = flow.amount(figure.kwh, price).with_context(overflow)?;
                lines.push(Line { flow, bands, kwh: figure.kwh, price, amount });
            }
        }
        let charges = tariff.charges(stay.until_day - stay.from_day);
        let date = |day: u8| self.period.first_day.checked_add(i32::from(day).days());
        let invoice = Invoice {
            meter: account.meter,
            calendar: self.period.digest,
            stay,
            first_day: date(stay.from_day)?,
            last_day: date(stay.until_day - 1)?,
            estimated: basis != Basis::Statement,
            currency: tariff.currency.clone(),
            total: Invoice::sum(&lines, &charges, tariff.decimals).with_context(overflow)?,
            lines,
            charges,
        };
        Ok(Bill { invoice, district: account.district.clone(), basis, unmetered_intervals: 0 })
    }
}

/// One line, charge or total of an invoice, as a row of CSV.
#[derive(Clone, Debug, Serialize)]
pub struct CsvRow<'a> {
    meter: Label,
    district: &'a str,
    first_day: Date,
    last_day: Date,
    estimated: bool,
    basis: Basis,
    kind: &'static str,
    item: String,
    kwh: Option<u64>,
    price: Option<Decimal>,
    amount: Decimal,
    currency: &'a str,
}

impl Bill {
    /// A line of JSON for each, or else their rows of CSV, which the first of a file begins with a header.
    pub fn render(bills: &[Self], json: bool, is_first: bool) -> anyhow::Result<Vec<u8>> {
        let mut text = Vec::new();
        if json {
            for bill in bills {
                serde_json::to_writer(&mut text, bill)?;
                text.push(b'\n');
            }
            return Ok(text);
        }
        let mut csv = csv::WriterBuilder::new().has_headers(is_first).from_writer(text);
        bills.iter().flat_map(Self::csv_rows).try_for_each(|row| csv.serialize(row))?;
        Ok(csv.into_inner()?)
    }

    /// A row for each line and each charge, and then one for the total.
    pub fn csv_rows(&self) -> impl Iterator<Item = CsvRow<'_>> {
        let Invoice {
            meter,
            first_day,
            last_day,
            estimated,
            ref currency,
            ref lines,
            ref charges,
            total,
            ..
        } = self.invoice;
        let (district, basis) = (&*self.district, self.basis);
        let row = move |kind, item, kwh, price, amount| CsvRow {
            meter: Label(meter),
            district,
            first_day,
            last_day,
            estimated,
            basis,
            kind,
            item,
            kwh,
            price,
            amount,
            currency,
        };
        let lines = lines.iter().map(move |line| {
            let kind = if line.flow == Flow::Import { "import" } else { "export" };
            row(kind, line.bands.join("+"), Some(line.kwh), Some(line.price), line.amount)
        });
        let charges =
            charges.iter().map(move |charge| row("charge", charge.name.clone(), None, None, charge.amount));
        lines.chain(charges).chain([row("total", String::new(), None, None, total)])
    }
}
