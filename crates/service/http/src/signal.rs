//! Being told to stop.

use std::io;
use tokio::signal::unix::{SignalKind, signal};

/// Completes on Ctrl-C or SIGTERM. Call it inside a runtime.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
