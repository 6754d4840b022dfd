//! A mirror: the process that answers readers, so that the one which holds the keys need not.
//!
//! It reads a node's [public folder](gridsum_public), and has no other tie to the node. It can run as another user, with
//! its own limits on memory and CPU, and be killed at any time. `docs/operating.md` gives the reasons.
//!
//! - `watcher` follows the folder's index, and judges whether the node is still writing it.
//! - `archive` gives the folder to [the API](crate::router), which has most of the routes.
//! - `routes` has the rest: the probes, the status, and what the node holds for the utility and for other operators.

mod archive;
mod config;
mod routes;
mod watcher;

pub use config::Config;

use anyhow::Context;
use archive::Mirror;
use gridsum_http::Server;
use gridsum_public::Folder;
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;

/// The most threads that take new connections. Readers get a quarter as many, and more of either would only cost memory.
const THREADS_MAX: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// Four times the readers' places. A mirror takes no uploads, so more would only lend their buffers to a crowd.
const CONNECTIONS_MAX: NonZeroU32 = NonZeroU32::new(16_384).unwrap();

/// Serves until it is told to stop, with SIGTERM or SIGINT. It listens only once the node has written an index.
pub fn serve(config: &Config) -> anyhow::Result<()> {
    let mut settings = config.server_settings();
    settings.limits.connections = settings.limits.connections.min(CONNECTIONS_MAX);
    settings.tls.iter().try_for_each(|tls| tls.expiry().map(drop))?;
    let folder = Folder::at(config.data_dir.join(gridsum_public::FOLDER_NAME));
    let snapshots = watcher::start(folder.clone()).context("cannot follow the public folder")?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let stop = gridsum_http::stop_signal()?;
        let server = Server::bind(config.listen, settings).context("cannot serve on `listen`")?;
        let server = server.with_threads(std::thread::available_parallelism()?.min(THREADS_MAX));
        tracing::info!(url = server.url()?, "serving readers");
        Ok(server.serve(routes::router(Arc::new(Mirror::new(folder, snapshots)))?, stop).await?)
    })
}
