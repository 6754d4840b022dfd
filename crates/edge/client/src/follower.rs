//! Following a committee from one epoch to the next.
//!
//! A handover proves itself against the committee before it, so it may come from anyone. The worst that a
//! source can do is to deny that there is one.

use crate::access::{Access, AccessError};
use crate::reader::Failure;
use crate::reader::body::Body;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridsum_protocol::charter::Charter;
use gridsum_protocol::committee::Committee;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;

/// Ten operators with 64 workers each take under a quarter of this.
const HANDOVER_BYTES_MAX: usize = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(5);

/// Keeps a gateway's list of committees up to date, by asking for handovers.
pub struct HandoverFollower {
    charter: Mutex<Arc<Charter>>,
    http: reqwest::Client,
    gateways: Vec<String>,
    direct: bool,
}

impl HandoverFollower {
    /// Will ask these gateways, and with `direct` the operators too. Handovers are public, so it shows no token.
    pub fn new(
        charter: Charter,
        access: &Access,
        gateways: Vec<String>,
        direct: bool,
    ) -> Result<Self, AccessError> {
        let client = access.anonymous().client()?.pool_max_idle_per_host(0);
        let http = client.build().map_err(|error| AccessError::Client(error.to_string()))?;
        Ok(Self { charter: Mutex::new(Arc::new(charter)), http, gateways, direct })
    }

    /// The committees that are known so far.
    pub fn charter(&self) -> Arc<Charter> {
        self.charter.lock().clone()
    }

    /// Asks the gateways, and if they have nothing new the operators. Returns whether there is a new epoch.
    pub async fn refresh(&self) -> bool {
        self.learn(|_| self.gateways.clone()).await || (self.direct && self.learn(operator_urls).await)
    }

    async fn learn(&self, urls: impl Fn(&Committee) -> Vec<String>) -> bool {
        let (followed, _) = follow(&self.http, self.charter(), urls).await;
        let mut known = self.charter.lock();
        let is_new = followed.newest().terms().epoch > known.newest().terms().epoch;
        if is_new {
            *known = followed;
        }
        is_new
    }
}

/// Extends a charter for as long as any of `urls` has the next handover. Returns it, and how many said that there is none.
pub(crate) async fn follow(
    http: &reqwest::Client,
    mut charter: Arc<Charter>,
    urls: impl Fn(&Committee) -> Vec<String>,
) -> (Arc<Charter>, usize) {
    loop {
        let mut denials = 0;
        match tokio::time::timeout(PATIENCE, next(http, &charter, urls(charter.newest()), &mut denials)).await
        {
            Ok(Some(longer)) => charter = Arc::new(longer),
            _ => return (charter, denials),
        }
    }
}

pub(crate) fn operator_urls(committee: &Committee) -> Vec<String> {
    committee.terms().members.iter().filter_map(|member| Some(member.workers.first()?.url.clone())).collect()
}

/// Stops at a quorum of denials, so that operators that are down cost no time.
async fn next(
    http: &reqwest::Client,
    charter: &Charter,
    urls: Vec<String>,
    denials: &mut usize,
) -> Option<Charter> {
    let epoch = charter.newest().terms().epoch.checked_add(1)?;
    let fetch = |url: String| async move {
        let request = http.get(format!("{}/v1/epochs/{epoch}", url.trim_end_matches('/')));
        let handover = Body::open(request, Duration::ZERO, HANDOVER_BYTES_MAX).await?.json().await?;
        let mut longer = charter.clone();
        longer.extend(handover).map(|()| longer).map_err(Failure::wrong)
    };
    let mut running: FuturesUnordered<_> = urls.into_iter().map(fetch).collect();
    while *denials < charter.newest().threshold().quorum() {
        match running.next().await? {
            Ok(longer) => return Some(longer),
            Err(failure) => *denials += usize::from(matches!(failure, Failure::Absent(_))),
        }
    }
    None
}
