//! Lab nodes.

use crate::scenario::{Fault, FaultKind};

/// Fails if a lab node could not act out one of these faults.
pub fn check_supported(faults: &[Fault]) -> anyhow::Result<()> {
    anyhow::ensure!(
        !faults.iter().any(|fault| matches!(fault.kind, FaultKind::Lie(_))),
        "lie faults are not built yet"
    );
    Ok(())
}
