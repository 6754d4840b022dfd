//! The socket at which the meter's own DLMS server, or whatever else a head-end talks to, reaches the mailboxes.
//!
//! A client that sends nothing is given the requests. Whatever one sends is the answers. Either then shuts its half of the
//! connection, and reads to the end.

use gridsum_protocol::mailbox::BYTES_MAX;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// What a client has sent, and where its reply goes.
pub(crate) type Call = (Vec<u8>, oneshot::Sender<Vec<u8>>);

pub(crate) struct Mailbox {
    calls: mpsc::Receiver<Call>,
    /// What [`Self::ready`] has received.
    pub call: Option<Call>,
}

impl Mailbox {
    /// Takes the place of a socket that an earlier run has left, and of nothing else.
    pub fn bind(path: &Path) -> std::io::Result<Self> {
        let is_socket = path.symlink_metadata().is_ok_and(|it| it.file_type().is_socket());
        if is_socket && std::os::unix::net::UnixStream::connect(path).is_err() {
            std::fs::remove_file(path)?;
        }
        let (listener, (caller, calls)) = (UnixListener::bind(path)?, mpsc::channel(1));
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((client, _)) => drop(tokio::spawn(timeout(PATIENCE, serve(client, caller.clone())))),
                    Err(_) => sleep(RETRY_PAUSE).await,
                }
            }
        });
        Ok(Self { calls, call: None })
    }

    /// Waits for a call. It is cancel-safe.
    pub async fn ready(&mut self) {
        if self.call.is_none() {
            self.call = self.calls.recv().await;
        }
    }
}

async fn serve(mut client: UnixStream, caller: mpsc::Sender<Call>) -> Option<()> {
    let (mut sent, (replier, reply)) = (Vec::new(), oneshot::channel());
    (&mut client).take(BYTES_MAX as u64).read_to_end(&mut sent).await.ok()?;
    tokio::io::copy(&mut client, &mut tokio::io::sink()).await.ok()?;
    caller.send((sent, replier)).await.ok()?;
    client.write_all(&reply.await.ok()?).await.ok()
}
