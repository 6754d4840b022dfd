//! Waiting for the other parties.

use crate::relay::RelayError;
use gridsum_ceremony::CeremonyError;
use jiff::SignedDuration;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, clap::Args)]
pub struct Patience {
    /// How long to wait for each step of the others. The same command then carries on where it stopped
    #[arg(long, value_name = "DURATION", default_value = "24h")]
    wait: SignedDuration,
}

impl Patience {
    /// Repeats an attempt for as long as somebody is missing or the relay is away, and says when the reason changes.
    pub async fn until<T>(self, mut attempt: impl AsyncFnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let (mut pause, mut reason) = (PAUSE_MIN, String::new());
        let attempts = async {
            loop {
                let latest = match attempt().await {
                    Err(error) if is_transient(&error) => format!("{error:#}"),
                    outcome => return outcome,
                };
                if latest != reason {
                    eprintln!("... {latest}");
                }
                reason = latest;
                sleep(pause).await;
                pause = PAUSE_MAX.min(pause + PAUSE_MIN);
            }
        };
        let outcome = timeout(self.wait.unsigned_abs(), attempts).await;
        let reason = if reason.is_empty() { "the relay does not answer".into() } else { reason };
        outcome.unwrap_or_else(|_| Err(CeremonyError::GaveUp(reason).into()))
    }
}

/// Marks any error as one to wait out.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
pub struct Passing(pub anyhow::Error);

fn is_transient(error: &anyhow::Error) -> bool {
    error.is::<Passing>()
        || matches!(error.downcast_ref(), Some(CeremonyError::Waiting(..)))
        || matches!(error.downcast_ref(), Some(RelayError::Unreachable(_)))
}
