//! What a utility would hold for a scenario, so that `gridsum roster change` can be run against the lab's nodes.

use crate::keys::Keys;
use crate::scenario::Scenario;
use anyhow::Result;
use gridsum_ceremony::files::write_secrets;
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::rehearsal::lab_utility;
use std::path::Path;

/// Writes the utility's key as `utility.key`, and every meter's row of the roster in `roster.csv`.
pub fn write(scenario: &Scenario, keys: Keys, folder: &Path) -> Result<()> {
    let secrets = OperatorSecrets { signing: lab_utility(), coalitions: Vec::new() };
    write_secrets(&folder.join("utility.key"), &secrets)?;

    let enrolments = crate::provisions::rows(&scenario.meters, keys);
    let mut table = csv::Writer::from_path(folder.join("roster.csv"))?;
    table.write_record(["meter", "district", "class", "signing_key", "exchange_key"])?;
    for (meter, row) in scenario.meters.iter().zip(enrolments) {
        let [signing_key, exchange_key] = [row.signing_key.0, row.exchange_key.0].map(hex::encode);
        table.serialize((
            row.meter,
            &scenario.districts[meter.district],
            row.class,
            signing_key,
            exchange_key,
        ))?;
    }
    Ok(table.flush()?)
}
