//! What a run of invoices comes to, and how much of it is in doubt.

use super::{Basis, Bill};
use gridsum_billing::Decimal;
use gridsum_protocol::label::Label;
use serde::Serialize;
use std::fmt;

/// So many meters that exceed their class are named. Each one's invoice says so too.
const NAMED_MAX: usize = 200;

/// Sums over invoices. As text, it is what the utility should read before it sends them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    currency: String,
    invoices: u64,
    estimates: u64,
    /// The sum of the estimated invoices.
    estimated_total: Decimal,
    /// How many bill no energy, since it cannot be estimated.
    unknown: u64,
    /// How many invoices have energy whose band, and so whose price, is not known.
    unpriced: u64,
    /// The sum of their [`Bill::at_stake`].
    at_stake: Decimal,
    /// How many have merged bands at the mean of their prices.
    #[serde(skip)]
    pub mean_priced: u64,
    /// How many invoices share their statement with earlier periods.
    #[serde(skip)]
    carrying: u64,
    /// How many have each [`Mark`](super::Mark).
    #[serde(skip)]
    marked: [u64; 3],
    /// The first meters that exceed their class, in order.
    over_class: Vec<Label>,
}

impl Summary {
    /// Takes the next invoice, in order of meter.
    pub fn add(&mut self, bill: &Bill) {
        let Bill { invoice, basis, at_stake, over_class, carried_intervals, .. } = bill;
        self.currency.clone_from(&invoice.currency);
        self.invoices += 1;
        if invoice.estimated {
            self.estimates += 1;
            self.estimated_total = self.estimated_total.saturating_add(invoice.total);
        }
        self.carrying += u64::from(carried_intervals.is_some());
        bill.marks().for_each(|mark| self.marked[mark as usize] += 1);
        self.unknown += u64::from(*basis == Basis::Unknown);
        self.mean_priced += u64::from(bill.has_mean_price);
        self.unpriced += u64::from(!at_stake.is_zero());
        self.at_stake = self.at_stake.saturating_add(*at_stake);
        let meter = Label(invoice.meter);
        if *over_class && self.over_class.len() < NAMED_MAX && self.over_class.last() != Some(&meter) {
            self.over_class.push(meter);
        }
    }

    /// Whether it has taken none.
    pub fn is_empty(&self) -> bool {
        self.invoices == 0
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            currency,
            invoices,
            estimates,
            estimated_total,
            unknown,
            unpriced,
            at_stake,
            carrying,
            marked: [settled, unused, forgetful],
            over_class,
            mean_priced: _,
        } = self;
        write!(f, "{invoices} invoice(s), of which {estimates} estimated.")?;
        if *estimates > 0 {
            write!(f, " Those come to {estimated_total} {currency}.")?;
        }
        if *unknown > 0 {
            write!(
                f,
                "\n{unknown} invoice(s) have the basis \"unknown\" and bill no energy, since their meters are silent, \
                 with no past and too few peers. Estimate those by hand."
            )?;
        }
        if *unpriced > 0 {
            write!(
                f,
                "\n{at_stake} {currency} is at stake on {unpriced} invoice(s) with energy whose band is not known. \
                 The tariff can give merged bands a price, as \"*+*\"."
            )?;
        }
        if *carrying > 0 {
            write!(
                f,
                "\n{carrying} invoice(s) share their statement with blank stays before. \
                 Run those periods again, and correct their estimates."
            )?;
        }
        if *settled > 0 {
            write!(
                f,
                "\n{settled} invoice(s) are settled by display figures. Run again the other periods that those span, or that share their statements or gaps."
            )?;
        }
        if *unused > 0 {
            write!(
                f,
                "\n{unused} invoice(s) have display figures that could not be used. With --json, their `doubts` say why."
            )?;
        }
        if *forgetful > 0 {
            write!(
                f,
                "\n{forgetful} invoice(s) have `forgotten_fall` with --json, and may be too high. \
                 Compare them with the displays."
            )?;
        }
        if !over_class.is_empty() {
            let mut meters = Vec::from_iter(over_class.iter().map(Label::to_string)).join(", ");
            if over_class.len() == NAMED_MAX {
                meters += ", and any others that `gridsum office reconcile` names";
            }
            write!(
                f,
                "\nThese meters exceed their class. Inspect them, or give them new keys and enrol those as industrial: {meters}"
            )?;
        }
        Ok(())
    }
}
