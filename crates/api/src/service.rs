//! The handlers' way to the archive, with the limits that keep readers from slowing a node's real work.

use crate::{Archive, Pieces, Problem};
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// The most threads that work for readers at once.
const READS_MAX: usize = 4;
/// A request that has waited this long for one of them is turned away.
const READ_WAIT_MAX: Duration = Duration::from_secs(10);
/// The most requests that may be held open: waits for totals, and event streams.
const WATCHERS_MAX: usize = 4096;
/// The most downloads at once. Each may keep one list in memory: 80 MB at two million meters.
const DOWNLOADS_MAX: usize = 16;
/// A download whose reader takes no chunk for this long gives up its place.
const STALL_MAX: Duration = Duration::from_secs(30);
const CHUNK_BYTES: usize = 256 << 10;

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
        open: impl FnOnce(&dyn Archive) -> Result<Pieces, Problem> + Send + 'static,
    ) -> Result<Response, Problem> {
        let place = self.downloads.clone().try_acquire_owned().map_err(|_| Problem::busy())?;
        let pieces = self.read(open).await?;
        let (sender, mut chunks) = mpsc::channel(1);
        let sending = tokio::spawn(send(pieces, sender, place));
        // A body that stops early must end in an error, or the reader would take it for all there is.
        let end = stream::once(async { sending.await?.map(|()| Vec::new()) });
        let body = stream::poll_fn(move |context| chunks.poll_recv(context)).map(Ok).chain(end);
        Ok(([(CONTENT_TYPE, "application/octet-stream")], Body::from_stream(body)).into_response())
    }
}

async fn send(
    mut pieces: Pieces,
    chunks: mpsc::Sender<Vec<u8>>,
    _place: OwnedSemaphorePermit,
) -> io::Result<()> {
    loop {
        let chunk;
        (chunk, pieces) = spawn_blocking(move || (gather(&mut pieces), pieces)).await?;
        let Some(chunk) = chunk? else { return Ok(()) };
        chunks.send_timeout(chunk, STALL_MAX).await.map_err(|_| io::ErrorKind::TimedOut)?;
    }
}

fn gather(pieces: &mut Pieces) -> io::Result<Option<Vec<u8>>> {
    let mut chunk = Vec::new();
    while chunk.len() < CHUNK_BYTES
        && let Some(piece) = pieces.next()
    {
        chunk.extend(piece?);
    }
    Ok(Some(chunk).filter(|chunk| !chunk.is_empty()))
}
