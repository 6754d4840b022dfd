//! Why a report has not got through.

use super::Route;
use std::collections::BTreeMap;
use std::fmt::Display;

/// No route brought a final answer. The report may still be counted.
#[derive(Debug)]
pub struct Undelivered {
    /// Whether every route refused the report, so that trying again soon is pointless.
    pub refused: bool,
    /// What went wrong, and where.
    pub reasons: Vec<String>,
}

impl Display for Undelivered {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if self.refused { "refused" } else { "no final answer in time" })?;
        self.reasons.iter().try_for_each(|reason| write!(f, "; {reason}"))
    }
}

/// The last thing that went wrong in each place: on a route, or with one server.
#[derive(Default)]
pub(super) struct Trouble(tokio::sync::watch::Sender<BTreeMap<String, String>>);

impl Trouble {
    pub fn note(&self, place: impl Display, reason: impl Display) {
        self.0.send_modify(|reasons| drop(reasons.insert(place.to_string(), reason.to_string())));
    }

    pub fn forget(&self, place: impl Display) {
        self.0.send_modify(|reasons| drop(reasons.remove(&place.to_string())));
    }

    /// Waits for the first trouble with `route`.
    pub async fn with(&self, route: &Route) {
        let _ = self.0.subscribe().wait_for(|reasons| reasons.contains_key(&route.to_string())).await;
    }

    pub fn reasons(&self) -> Vec<String> {
        self.0.borrow().iter().map(|(place, reason)| format!("{place}: {reason}")).collect()
    }
}
