//! What is in doubt on an invoice, in words. The terminal and the settlement view both show these.

use super::notices::Notable;
use super::{Basis, Bill, Displayed};
use gridsum_billing::unbelieved::SharedBy;
use serde::Serialize;

/// A kind of invoice that somebody has to look for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mark {
    /// Display figures have decided its energy, or some of it.
    Corrected,
    /// It has display figures that could not be used.
    DisplayRefused,
    /// It may hold a register's return from a fall.
    MayBeTooHigh,
}

impl Bill {
    /// Its kinds.
    pub fn marks(&self) -> impl Iterator<Item = Mark> + use<> {
        self.notable().marks()
    }

    pub(super) fn notable(&self) -> Notable {
        Notable {
            meter: self.invoice.meter,
            basis: self.basis,
            is_carrying: self.carried_intervals.is_some(),
            is_over_class: self.over_class,
            display: self.display,
            shared_by: self.shared_by,
            forgotten_fall: self.forgotten_fall,
        }
    }

    /// A sentence for each doubt, the weightiest first. `has_gaps` says whether its statement has spread any energy.
    pub(super) fn word_doubts(&self, has_gaps: bool) -> Vec<String> {
        let mut all = Vec::from_iter(self.word_basis(has_gaps).map(String::from));
        let mut add = |holds: bool, sentence: &dyn Fn() -> String| all.extend(holds.then(sentence));
        add(self.forgotten_fall, &|| {
            "It may be too high: the meter has forgotten that a register had fallen, and may have taken its return for \
             energy. Compare it with the display."
                .into()
        });
        for (kwh, flow) in self.gap_kwh.unwrap_or_default().into_iter().zip(["import", "export"]) {
            let way = if kwh > 0 { "into it from" } else { "out of it to" };
            add(kwh != 0, &|| {
                format!(
                    "A display that was read in a gap has moved {} kWh of {flow} {way} the days before or after.",
                    kwh.abs()
                )
            });
        }
        add(self.unmetered_intervals > 0, &|| {
            format!("The statement does not cover {} interval(s).", self.unmetered_intervals)
        });
        add(self.display.is_some(), &|| match self.display.and_then(Displayed::why_refused) {
            Some(why) => format!("The display was not used: {why}."),
            None => "The meter's display has settled this invoice.".into(),
        });
        let carried = self.carried_intervals.unwrap_or(0);
        add(carried > 0, &|| {
            format!(
                "Its statement also covers {carried} intervals from before these days, whose invoices have changed."
            )
        });
        add(!self.at_stake.is_zero(), &|| {
            format!("{} {} is at stake.", self.at_stake, self.invoice.currency)
        });
        add(self.over_class, &|| {
            "This meter exceeds its class. Inspect it, or give it a new key and enrol that as industrial."
                .into()
        });
        all
    }

    fn word_basis(&self, has_gaps: bool) -> Option<&'static str> {
        Some(match (self.basis, self.shared_by) {
            (Basis::Statement, _) => return None,
            (Basis::Spread, _) if !has_gaps => return None,
            (Basis::Merged, _) => {
                "The meter merged bands whose prices differ. The tariff has no price for that, so their mean is used."
            }
            (Basis::Spread, _) => {
                "Some of the energy was spread evenly over gaps between samples, or rests on samples that are in doubt, \
                 so it may belong to other bands or days."
            }
            (Basis::Partial, _) if self.display == Some(Displayed::Settled) => {
                "The statement leaves out some intervals in which the meter was enrolled. Their energy is what the display \
                 moved beyond it, and an estimate for any that the display does not cover."
            }
            (Basis::Partial, _) => {
                "The statement leaves out some intervals in which the meter was enrolled. Their energy is estimated."
            }
            (Basis::Apportioned, Some(SharedBy::Display)) => {
                "The meter's statement covers other time too, and is shared out by what was read from the display."
            }
            (Basis::Apportioned, Some(SharedBy::Enrolment)) => {
                "The meter's statement covers other time too, and is shared out by the time in which its key was enrolled."
            }
            (Basis::Apportioned, None) => {
                "The meter's statement covers other time too, and is shared out by days."
            }
            (Basis::Display, _) => {
                "No statement with figures has come. This is what the meter's display moved beyond its statements."
            }
            (Basis::History, _) => {
                "No statement has come that can be used. This is the meter's last one, scaled by how its peers' use has changed."
            }
            (Basis::Peers, _) => {
                "No statement has come that can be used, and there is no earlier one. This is the mean of its class in its \
                 district, or of more meters if under 50 have stated there."
            }
            (Basis::Unknown, _) => {
                "No statement has come that can be used, there is no earlier one, and under 50 of its class have stated. \
                 No energy is billed, so estimate it by hand."
            }
        })
    }
}

impl Displayed {
    /// Why the figures could not be used, if so.
    pub fn why_refused(self) -> Option<&'static str> {
        match self {
            Self::Settled => None,
            Self::DaysNotBilled => Some("some of its days are on no bill"),
            Self::CutsStatement => Some("it begins or ends among a statement's days"),
            Self::BelowStatements => Some("the statements come to more"),
            Self::AboveStatements => Some("the statements come to less, and leave nothing out"),
            Self::BeyondClass => Some("it is beyond the meter's class"),
            Self::LacksFigure => Some(
                "it lacks the export or the ratio that the meter has stated; undo it, and give it with that",
            ),
        }
    }
}
