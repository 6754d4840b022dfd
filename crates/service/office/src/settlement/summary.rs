//! What a run of invoices comes to, and how much of it is in doubt.

use super::{Bill, Notices};
use gridsum_billing::Decimal;
use serde::Serialize;
use std::fmt;

/// Sums over invoices. As text, it is what the utility should read before it sends them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    currency: String,
    invoices: u64,
    estimates: u64,
    /// The sum of the estimated invoices.
    estimated_total: Decimal,
    /// How many invoices have energy whose band, and so whose price, is not known.
    unpriced: u64,
    /// The sum of their [`Bill::at_stake`].
    at_stake: Decimal,
    /// How many have merged bands at the mean of their prices.
    #[serde(skip)]
    pub mean_priced: u64,
    #[serde(flatten)]
    notices: Notices,
}

impl Summary {
    /// Takes the next invoice, in order of meter.
    pub fn add(&mut self, bill: &Bill) {
        let Bill { invoice, at_stake, .. } = bill;
        self.currency.clone_from(&invoice.currency);
        self.invoices += 1;
        if invoice.estimated {
            self.estimates += 1;
            self.estimated_total = self.estimated_total.saturating_add(invoice.total);
        }
        self.notices.add(&bill.notable());
        self.mean_priced += u64::from(bill.has_mean_price);
        self.unpriced += u64::from(!at_stake.is_zero());
        self.at_stake = self.at_stake.saturating_add(*at_stake);
    }

    /// Whether it has taken none.
    pub fn is_empty(&self) -> bool {
        self.invoices == 0
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { currency, invoices, estimates, estimated_total, unpriced, at_stake, mean_priced, notices } =
            self;
        write!(f, "{invoices} invoice(s), of which {estimates} estimated.")?;
        if *estimates > 0 {
            write!(f, " Those come to {estimated_total} {currency}.")?;
        }
        if *unpriced > 0 {
            write!(
                f,
                "\n{at_stake} {currency} is at stake on {unpriced} invoice(s) with energy whose band is not known."
            )?;
        }
        if *mean_priced > 0 {
            write!(f, " The tariff can give merged bands a price, as \"*+*\".")?;
        }
        notices.fmt(f)
    }
}
