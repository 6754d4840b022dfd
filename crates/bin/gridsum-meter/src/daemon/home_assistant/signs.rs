//! Names the sensors of a meter that change whatever the load, or count its power failures. Nothing here does I/O.
//!
//! The REST API tells only an administrator which device an entity belongs to, and this program is to be none. But Home
//! Assistant makes an entity's id of its device's name and its own. A sensor of another device would hide that the meter
//! has hung, so only exact names are taken, and none if the device's name is in doubt.

use super::HomeAssistant;

/// What integrations call the meter's clock. It needs no other sign beside it.
const CLOCKS: &[&str] = &["timestamp"];
/// Each of these may stand for a minute, so all that the meter has are watched.
const MAINS: &[&str] = &[
    "voltage",
    "voltage_l1",
    "voltage_l2",
    "voltage_l3",
    "voltage_phase_1",
    "voltage_phase_2",
    "voltage_phase_3",
    "voltage_phase_l1",
    "voltage_phase_l2",
    "voltage_phase_l3",
    "frequency",
];

/// What the integrations DSMR and HomeWizard call the count of all power failures, and of the long ones.
const COUNTERS: [&[&str]; 2] = [
    &["short_power_failure_count", "power_failures_detected"],
    &["long_power_failure_count", "long_power_failures_detected"],
];

/// The ids that each count could have.
pub(super) fn counters(sensors: &HomeAssistant) -> Vec<Vec<String>> {
    ids(sensors, COUNTERS)
}

/// The ids that signs of life would have, in groups of which the first that exists is to be used.
pub(super) fn candidates(sensors: &HomeAssistant) -> Vec<Vec<String>> {
    ids(sensors, [CLOCKS, MAINS])
}

fn ids(sensors: &HomeAssistant, groups: [&[&str]; 2]) -> Vec<Vec<String>> {
    let Some(device) = device_name(sensors) else { return Vec::new() };
    groups.map(|names| names.iter().map(|name| format!("{device}_{name}")).collect()).into()
}

/// The longest run of words that all the meter's ids begin with.
fn device_name(sensors: &HomeAssistant) -> Option<&str> {
    let HomeAssistant { import_energy, export_energy, power, export_power, .. } = sensors;
    // A second device of the same name gets a number after each id. Without that, the id is the first device's.
    if power.rsplit('_').next()?.parse::<u32>().is_ok() {
        return None;
    }
    let others = || import_energy.iter().chain(export_energy).chain(export_power);
    let (end, _) =
        power.rmatch_indices('_').find(|&(end, _)| others().all(|id| id.starts_with(&power[..=end])))?;
    Some(&power[..end])
}
