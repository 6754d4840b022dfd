//! A real link to one worker, with no worker behind it. The lab plays that worker's peers over these.

use crate::peers::{Links, Transport};
use crate::worker::runtime::Context;
use anyhow::{Context as _, Result, bail};
use bytes::Bytes;
use commonware_runtime::{Runner as _, tokio as runtime};
use gridsum_protocol::keys::{PublicKey, SigningKey};
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use tokio::sync::{oneshot, watch};

/// It runs on threads of its own until it is dropped.
pub struct BareLink {
    peer: PublicKey,
    transport: Arc<dyn Transport>,
    received: Mutex<mpsc::Receiver<Bytes>>,
    _stop: oneshot::Sender<()>,
}

impl BareLink {
    /// Listens with this link key, and keeps a link with the worker at `address`.
    pub fn open(key: SigningKey, listen: SocketAddr, peer: PublicKey, address: &str) -> Result<Self> {
        let ((deliver, received), (opened, transport)) = (mpsc::channel(), mpsc::channel());
        let ((_stop, stopped), peers) =
            (oneshot::channel(), watch::Sender::new([(peer, address.into())].into()));
        let serve = async move |context| {
            let context = Context::new(context);
            match Links::open(&context, &key, listen) {
                Ok(links) => {
                    let _ = opened.send(Ok(links.transport()));
                    let deliver = move |_, bytes| _ = deliver.send(bytes);
                    let linked = links.run(context, peers.subscribe(), |_, it| Some(it.clone()), deliver);
                    tokio::select! { _ = linked => {}, _ = stopped => {} }
                }
                Err(error) => _ = opened.send(Err(error)),
            }
        };
        let config = runtime::Config::new().with_worker_threads(1);
        std::thread::Builder::new().spawn(|| runtime::Runner::new(config).start(serve))?;
        Ok(Self {
            peer,
            transport: transport.recv().context("the link failed")??,
            received: received.into(),
            _stop,
        })
    }

    /// As [`Transport::send`].
    pub fn send(&self, bytes: Bytes, urgent: bool) {
        self.transport.send(&[self.peer], bytes, urgent);
    }

    /// Waits at most this long for a message, and returns all that have come.
    pub fn receive(&self, timeout: Duration) -> Result<Vec<Bytes>> {
        let received = self.received.lock();
        match received.recv_timeout(timeout) {
            Err(RecvTimeoutError::Disconnected) => bail!("the link failed"),
            first => Ok(first.into_iter().chain(received.try_iter()).collect()),
        }
    }
}
