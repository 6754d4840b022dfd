//! Lets a machine that returns know that its anchor may have vouched for another, even if the anchor has forgotten.
//!
//! Only `2f` peers have noted a spare that was vouched for, so peers alone may clear the old machine too. Hence a machine
//! notes a *permit* before it writes the cell on which all vouching rests. A process that starts with a permit out is not
//! cleared until it has read that cell. Unless the cell is as this machine left it, the start counts as a boot: the open
//! intervals need `2f + 1` peers, and those include an honest witness of whatever a spare has said.
//!
//! No machine is vouched for in its first [`STAND_IN_MS`]. So a restart that took less needs no such doubt.

use super::STAND_IN_MS;
use crate::Runtime;
use crate::membership::Membership;
use crate::storage::StoreError;
use crate::worker::services::Services;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// How often a process notes that it runs. A restart seems longer by up to this much.
const ATTEND: Duration = Duration::from_millis(250);

/// Whether this process has yet to find out if the anchor has vouched for another machine.
pub(crate) fn is_pending<E: Runtime>(services: &Services<E>) -> bool {
    !services.anchor.is_reviewed.load(SeqCst) && services.participation.has_permitted()
}

/// Takes what this process first finds: whether the anchor has run without a break, and served no other machine.
pub(super) async fn review<E: Runtime>(
    services: &Services<E>,
    membership: &Membership,
    is_as_left: bool,
) -> Result<(), StoreError> {
    let (record, monotonic_ms) = (&services.participation, services.monotonic_ms());
    let running_ms = monotonic_ms.saturating_sub(services.anchor.started_ms);
    let unattended_ms = record.unattended_ms(monotonic_ms, services.clock.witnessed_or_wall_ms(), running_ms);
    if is_pending(services) && !is_as_left && unattended_ms >= Some(STAND_IN_MS) {
        record.count_as_boot(monotonic_ms, running_ms).await?;
        // Rounds that are open must be in doubt before any can be cleared. The supervisor sees to later ones.
        let start = services.clock.trusted_ms().map(|ms| ms.saturating_sub(running_ms));
        record.doubt_through(start.and_then(|start| membership.last_opened(start)));
    }
    services.anchor.is_reviewed.store(true, SeqCst);
    Ok(())
}

/// Ends the permit of a worker whose settings no longer name an anchor.
pub(crate) async fn end_if_declined<E: Runtime>(
    services: &Services<E>,
    membership: &Membership,
) -> Result<(), StoreError> {
    if services.anchor.client.is_none() && services.participation.has_permitted() {
        review(services, membership, false).await?;
        services.participation.withdraw_permit().await?;
    }
    Ok(())
}

/// Notes again and again that this process runs. It does not wait for the anchor, which may be down.
pub(super) async fn attend<E: Runtime>(context: &E, services: &Services<E>) {
    loop {
        context.sleep(ATTEND).await;
        if services.anchor.is_reviewed.load(SeqCst) && services.participation.has_permitted() {
            // If this fails, the next start only seems to have taken longer.
            let _ = services.participation.attend(services.monotonic_ms(), services.now()).await;
        }
    }
}
