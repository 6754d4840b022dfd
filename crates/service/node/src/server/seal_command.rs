//! The operator's command to seal an overdue interval without waiting for lanes to settle: how it is sent and checked.
//!
//! The admin listener has no tokens, and is often opened to a monitoring network. So the command is signed with the
//! worker's own key, and only someone who can read the key file can give it. It names one interval of one worker, so
//! whoever overhears it can only repeat what the operator has already asked for.

use super::node::Node;
use crate::Config;
use anyhow::{Context, bail};
use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use gridsum_ceremony::KeyFolder;
use gridsum_connect::access::Access;
use gridsum_http::TokenHolder;
use gridsum_protocol::keys::Signature;
use gridsum_protocol::{Hash, Interval, wire};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Commands the running worker that has these settings to force its seal, and waits until it has obeyed.
///
/// `admin` is the address of its admin listener, if that is not where the settings say.
pub fn force_seal(config: &Config, admin: Option<SocketAddr>, interval: Interval) -> anyhow::Result<()> {
    let key = KeyFolder::around(&config.key_file).identity()?.link_key(config.worker);
    let signature = key.sign(&digest(interval));
    let mut address = admin.unwrap_or(config.admin_address());
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = Access::default().client()?.timeout(TIMEOUT).build()?;
        let request = client.post(format!("http://{address}/intervals/{interval}/force-seal"));
        let response = request.body(signature.0.to_vec()).send().await.with_context(|| {
            format!("no node answers at {address}; if its log names another `admin` address, give that with --admin")
        })?;
        if !response.status().is_success() {
            bail!("the node at {address} refused: {}", response.text().await?);
        }
        Ok(())
    })
}

/// `POST /intervals/{interval}/force-seal`, on the admin listener only. The body is the command's signature.
///
/// The text of a refusal is shown to the operator as it is.
pub(super) async fn obey(
    State(node): State<Arc<Node>>,
    Path(interval): Path<Interval>,
    Extension(caller): Extension<TokenHolder>,
    body: Body,
) -> Result<StatusCode, (StatusCode, String)> {
    let received = caller.receive(body, size_of::<Signature>()).await.ok();
    let signature = received.and_then(|received| received.bytes[..].try_into().ok()).map(Signature);
    if !signature.is_some_and(|it| node.worker.membership.link_key().verify(&digest(interval), &it)) {
        let why =
            "the command is not signed with this worker's key; check --config, and that this is its address";
        return Err((StatusCode::FORBIDDEN, why.into()));
    }
    let obeyed = node.worker.force_seal(interval).await;
    obeyed.map(|()| StatusCode::NO_CONTENT).map_err(|why| (StatusCode::CONFLICT, why.to_string()))
}

/// What the command's signature is on.
fn digest(interval: Interval) -> Hash {
    wire::digest("gridsum/1 force seal", &interval)
}
