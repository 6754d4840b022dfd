//! The operator's command to seal an overdue interval without waiting for lanes to settle: the sender's side.
//!
//! The admin listener has no tokens, and is often opened to a monitoring network. So the command is signed with the
//! worker's own key, and only someone who can read the key file can give it. It names one interval of one worker, so
//! whoever overhears it can only repeat what the operator has already asked for.

use crate::Config;
use anyhow::{Context, bail};
use gridsum_ceremony::KeyFolder;
use gridsum_connect::access::Access;
use gridsum_protocol::{Hash, Interval, wire};
use std::net::{Ipv4Addr, SocketAddr};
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

/// What the command's signature is on.
pub(crate) fn digest(interval: Interval) -> Hash {
    wire::digest("gridsum/1 force seal", &interval)
}
