//! Meters behind current or voltage transformers, which show a fraction of the energy.

use crate::daemon::sample::SourceEvent;
use gridsum_meter::Sample;
use std::str::FromStr;

/// By how much the meter's figures are multiplied. It is whole, so that the registers' steps can still be seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ratio(u32);

impl Default for Ratio {
    fn default() -> Self {
        Self(1)
    }
}

impl FromStr for Ratio {
    type Err = &'static str;

    /// Reads `40`, or `200/5` as on a transformer's plate.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (primary, secondary) = text.split_once(['/', ':']).unwrap_or((text, "1"));
        match (primary.trim().parse::<u32>(), secondary.trim().parse()) {
            (Ok(primary @ 1..), Ok(secondary)) if primary.is_multiple_of(secondary) => {
                Ok(Self(primary / secondary))
            }
            _ => Err("expected a whole ratio of 1 or more, such as 40 or 200/5"),
        }
    }
}

impl Ratio {
    pub(crate) fn scale(self, event: SourceEvent) -> SourceEvent {
        let scaled = |sample: Sample| {
            let [import_wh, export_wh] =
                [sample.import_wh, sample.export_wh].map(|wh| wh.saturating_mul(self.0.into()));
            // Registers at two ratios must not be subtracted, so another ratio is like another meter.
            Sample { import_wh, export_wh, device: sample.device ^ u64::from(self.0 - 1), ..sample }
        };
        match event {
            SourceEvent::Sample(sample, ahead) => SourceEvent::Sample(scaled(sample), ahead),
            SourceEvent::FirstUnchecked(sample) => SourceEvent::FirstUnchecked(scaled(sample)),
            SourceEvent::Power(watts) => SourceEvent::Power(watts.saturating_mul(self.0.into())),
            event => event,
        }
    }
}
