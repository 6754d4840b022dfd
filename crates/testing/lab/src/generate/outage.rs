//! A carrier that drops meters, and returns them with their older readings.

use crate::clock::{Ms, ms_from_seconds};
use crate::scenario::{Behaviour, Row, Script};
use anyhow::{Result, bail};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// Meters register with the carrier again within this long.
const RETURN_MS: Ms = 10_000;

/// Who is cut off, and when.
#[derive(Clone, Debug, clap::Args)]
pub struct Outage {
    /// Cuts meters off between these times. They return within 10 s, with the readings that they have held.
    #[arg(long, value_name = "FROM,UNTIL", value_delimiter = ',')]
    pub outage_s: Vec<f64>,
    /// The share that is cut off, the same meters throughout.
    #[arg(long, default_value_t = 0.5, requires = "outage_s")]
    pub cut_off: f64,
    /// The share, among those, that also loses its power an interval later, and has no readings until it is back.
    #[arg(long, default_value_t = 0.0, requires = "outage_s")]
    pub powerless: f64,
}

impl Outage {
    pub(super) fn strike(
        &self,
        script: &Script,
        meters: usize,
        rows: &mut Vec<Row>,
        rng: &mut ChaCha8Rng,
    ) -> Result<()> {
        let (from_ms, until_ms) = match self.outage_s[..] {
            [] => return Ok(()),
            [from, until] if from < until => {
                (ms_from_seconds("FROM", from)?, ms_from_seconds("UNTIL", until)?)
            }
            _ => bail!("--outage-s needs two times, the earlier first"),
        };
        let draw = |_| (rng.random::<f64>(), until_ms + rng.random_range(0..RETURN_MS));
        let fates: Vec<_> = (0..meters).map(draw).collect();
        rows.retain_mut(|row| {
            let ((luck, back_ms), close_ms) = (fates[row.meter], script.close_ms(row.interval));
            let is_held = luck < self.cut_off && (from_ms..back_ms).contains(&(close_ms + row.send_ms));
            if is_held {
                row.send_ms = back_ms - close_ms;
            }
            let is_dark = (from_ms..back_ms).contains(&(close_ms - script.interval_ms));
            // Only an honest meter that lives holds its reading.
            !(luck < self.cut_off * self.powerless && is_dark) && (!is_held || row.behaviour == Behaviour::Ok)
        });
        Ok(())
    }
}
