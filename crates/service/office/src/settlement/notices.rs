//! What the utility must hear of a period's energy, whether it takes that from the invoices or from the export.

use super::accounts::Account;
use super::usage::Usage;
use super::{Basis, Displayed, Mark, Settlement};
use gridsum_billing::unbelieved::SharedBy;
use gridsum_protocol::MeterId;
use gridsum_protocol::label::Label;
use serde::Serialize;
use std::fmt;

/// So many meters of each kind are named.
const NAMED_MAX: usize = 200;

/// Counts of the households that somebody has to look at. As text, each sentence begins a new line.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Notices {
    /// How many are billed no energy, since it cannot be estimated.
    unknown: u64,
    /// The first of their meters, in order.
    #[serde(skip)]
    unknown_meters: Vec<Label>,
    /// How many share their statement with earlier periods.
    #[serde(skip)]
    carrying: u64,
    /// How many have each [`Mark`].
    #[serde(skip)]
    marked: [u64; 3],
    /// The first meters that exceed their class, in order.
    over_class: Vec<Label>,
}

/// What is notable about one household's energy.
pub(super) struct Notable {
    pub meter: MeterId,
    pub basis: Basis,
    pub is_carrying: bool,
    pub is_over_class: bool,
    pub display: Option<Displayed>,
    pub shared_by: Option<SharedBy>,
    pub forgotten_fall: bool,
}

impl Notable {
    pub fn marks(&self) -> impl Iterator<Item = Mark> + use<> {
        let is_corrected =
            self.display == Some(Displayed::Settled) || self.shared_by == Some(SharedBy::Display);
        let is_refused = self.display.is_some_and(|it| it != Displayed::Settled);
        [
            (is_corrected, Mark::Corrected),
            (is_refused, Mark::DisplayRefused),
            (self.forgotten_fall, Mark::MayBeTooHigh),
        ]
        .into_iter()
        .filter_map(|(holds, mark)| holds.then_some(mark))
    }
}

impl Settlement {
    pub(super) fn notable(&self, account: &Account, usage: &Usage) -> Notable {
        Notable {
            meter: account.meter,
            basis: usage.basis,
            is_carrying: usage.statement.is_some_and(|it| it.carried > 0),
            is_over_class: account.is_over_class,
            display: usage.displayed,
            shared_by: usage.shared_by,
            forgotten_fall: usage.statement.is_some_and(|it| self.may_hold_return(account, it)),
        }
    }
}

impl Notices {
    /// Takes the next household, in order of meter.
    pub(super) fn add(&mut self, household: &Notable) {
        let (meter, is_unknown) = (Label(household.meter), household.basis == Basis::Unknown);
        self.unknown += u64::from(is_unknown);
        self.carrying += u64::from(household.is_carrying);
        household.marks().for_each(|mark| self.marked[mark as usize] += 1);
        for (holds, named) in
            [(is_unknown, &mut self.unknown_meters), (household.is_over_class, &mut self.over_class)]
        {
            if holds && named.len() < NAMED_MAX && named.last() != Some(&meter) {
                named.push(meter);
            }
        }
    }
}

impl fmt::Display for Notices {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { unknown, unknown_meters, carrying, marked: [settled, unused, forgetful], over_class } =
            self;
        let names = |meters: &[Label], others: &str| {
            let others = (meters.len() == NAMED_MAX).then(|| format!("and any others that {others}"));
            Vec::from_iter(meters.iter().map(Label::to_string).chain(others)).join(", ")
        };
        if *unknown > 0 {
            write!(
                f,
                "\n{unknown} invoice(s) have the basis \"unknown\" and bill no energy, since their meters are silent, \
                 with no past and too few peers. Estimate those by hand: {}",
                names(unknown_meters, "have that basis in the CSV")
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
                "\n{unused} invoice(s) have display figures that could not be used. In `invoices --json`, their `doubts` say why."
            )?;
        }
        if *forgetful > 0 {
            write!(
                f,
                "\n{forgetful} invoice(s) have `forgotten_fall` in `invoices --json`, and may be too high. \
                 Compare them with the displays."
            )?;
        }
        if !over_class.is_empty() {
            write!(
                f,
                "\nThese meters exceed their class. Inspect them, or give them new keys and enrol those as industrial: {}",
                names(over_class, "`gridsum office reconcile` names")
            )?;
        }
        Ok(())
    }
}
