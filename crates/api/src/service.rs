//! The handlers' way to the archive, with the limits that keep readers from slowing a node's real work.

use crate::{Archive, Problem};
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// The most threads that work for readers at once.
const READS_MAX: usize = 4;
/// A request that has waited this long for one of them is turned away.
const READ_WAIT_MAX: Duration = Duration::from_secs(10);
/// The most requests that may be held open: waits for totals, and event streams.
const WATCHERS_MAX: usize = 4096;
/// The most downloads at once. Each holds a file and a few chunks.
const DOWNLOADS_MAX: usize = 128;
const CHUNK_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub struct Service {
    pub archive: Arc<dyn Archive>,
    reads: Arc<Semaphore>,
    watchers: Arc<Semaphore>,
    downloads: Arc<Semaphore>,
}

impl Service {
    pub fn new(archive: Arc<dyn Archive>) -> Self {
        let [reads, watchers, downloads] =
            [READS_MAX, WATCHERS_MAX, DOWNLOADS_MAX].map(Semaphore::new).map(Arc::new);
        Self { archive, reads, watchers, downloads }
    }

    /// Does work that blocks, or takes long.
    pub async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Archive) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let turn =
            timeout(READ_WAIT_MAX, self.reads.clone().acquire_owned()).await.map_err(|_| Problem::busy())?;
        let archive = self.archive.clone();
        let work = move || {
            let _turn = turn;
            work(&*archive)
        };
        spawn_blocking(work).await.map_err(Problem::internal)?
    }

    /// Leave to hold a request open.
    pub fn watcher(&self) -> Result<OwnedSemaphorePermit, Problem> {
        self.watchers.clone().try_acquire_owned().map_err(|_| Problem::busy())
    }

    /// Streams what `open` returns, no faster than the reader takes it.
    pub async fn download(
        &self,
        open: impl FnOnce(&dyn Archive) -> Result<Box<dyn Read + Send>, Problem> + Send + 'static,
    ) -> Result<Response, Problem> {
        let place = self.downloads.clone().try_acquire_owned().map_err(|_| Problem::busy())?;
        let next = async |(mut source, place): (Box<dyn Read + Send>, OwnedSemaphorePermit)| {
            let read = move || {
                let mut chunk = Vec::with_capacity(CHUNK_BYTES as usize);
                let length = source.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk)?;
                io::Result::Ok((length > 0).then(|| (Bytes::from(chunk), (source, place))))
            };
            spawn_blocking(read).await?
        };
        let chunks = futures::stream::try_unfold((self.read(open).await?, place), next);
        Ok(([(CONTENT_TYPE, "application/octet-stream")], Body::from_stream(chunks)).into_response())
    }
}
