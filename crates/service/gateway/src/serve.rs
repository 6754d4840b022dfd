//! Starting and stopping.

use crate::billing::Billing;
use crate::coap_server::{CoapServer, RequestTable};
use crate::gateway::Gateway;
use crate::{Limits, Listeners, ParcelFile, Uploaders, admin, http};
use gridsum_client::now_ms;
use gridsum_client::uplink::OfficeLink;
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

/// How long reports under way may take to finish when the gateway is stopped.
const DRAIN: Duration = Duration::from_secs(2);

/// Serves until `stop` completes, then lets the reports under way finish.
pub async fn serve(
    Listeners { public, datagrams, admin }: Listeners,
    uploaders: Uploaders,
    office: Option<OfficeLink>,
    limits: Limits,
    parcel_file: Option<ParcelFile>,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let table = Arc::new(Mutex::new(RequestTable::new(limits.receipts_max, &limits.meshes, Instant::now())));
    let gateway =
        Arc::new(Gateway::new(uploaders, Billing::new(office), limits, parcel_file, public.counts()));
    let uploaders = &gateway.uploaders;
    gateway.resume();
    uploaders.follow_handovers().await;
    let keep_parcels = async {
        match &gateway.parcel_file {
            Some(file) => file.run().await,
            None => std::future::pending().await,
        }
    };
    let closing = StopOnDrop(&gateway);
    let coap_servers =
        datagrams.into_iter().map(|socket| CoapServer::new(gateway.clone(), table.clone(), socket));
    // Blocking tasks run inside the runtime, which they must do to make the uploader for a new epoch.
    let coap_servers: Vec<_> =
        coap_servers.map(|coap_server| spawn_blocking(|| coap_server.run(DRAIN))).collect();
    let stop = async move {
        stop.await;
        drop(closing);
    };
    tokio::select! {
        served = public.serve(http::router(gateway.clone()), stop) => served?,
        served = admin.serve(admin::router(gateway.clone()), std::future::pending()) => served?,
        () = watch_operators(uploaders) => {}
        () = keep_parcels => {}
        () = watch_epochs(uploaders) => {}
        () = watch_certificates(uploaders) => {}
        () = gateway.billing.run(|| gateway.status().congested) => {}
    }
    for uploader in uploaders.all() {
        let _ = timeout(DRAIN, uploader.idle()).await;
    }
    for coap_server in coap_servers {
        coap_server.await?;
    }
    if let Some(file) = &gateway.parcel_file {
        file.save(u64::MAX).await;
    }
    Ok(())
}

/// Stops the CoAP threads when it is dropped, however serving ends.
struct StopOnDrop<'a>(&'a Gateway);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.stopping.store(true, Relaxed);
    }
}

/// Logs a wrong clock and the operators that cannot be reached, at a pace that a burst does not change.
async fn watch_operators(uploaders: &Uploaders) {
    loop {
        sleep(Duration::from_secs(30)).await;
        let own = now_ms();
        let ahead_s = own.wrapping_sub(uploaders.correct_time(own)).cast_signed() / 1000;
        if ahead_s != 0 {
            tracing::warn!(ahead_s, "this machine's clock differs from the operators', so theirs is used");
        }
        for (operator, error) in uploaders.in_use().map(|uploader| uploader.troubles()).unwrap_or_default() {
            tracing::warn!(%operator, %error, "the last request to an operator failed");
        }
    }
}

/// Takes up new authorities. And a clock that is outside the dates of the operators' certificates would reach none of them, even to be corrected.
async fn watch_certificates(uploaders: &Uploaders) {
    loop {
        sleep(Duration::from_secs(1)).await;
        uploaders.take_new_authorities();
        if uploaders.correct_certificate_clock().await {
            tracing::warn!(
                "certificates are checked by the operators' time from now on, not by this machine's clock"
            );
            uploaders.follow_handovers().await;
        }
    }
}

/// Asks for handovers often enough to learn of each in time. One is adopted at least an interval before it takes
/// effect.
async fn watch_epochs(uploaders: &Uploaders) {
    let period_ms = uploaders.follower.committee_chain().trusted().schedule().interval_ms / 3;
    loop {
        sleep(Duration::from_millis(period_ms.clamp(500, 60_000))).await;
        uploaders.follow_handovers().await;
    }
}
