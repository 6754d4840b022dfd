//! What is set aside for work that no open interval waits for: a runtime, a folder and threads of its own.

use crate::runtime::Context;
use commonware_runtime::{Runner as _, tokio as runtime};
use gridsum_http::{Crew, Party, Priority};
use std::io;
use std::path::Path;
use std::thread::JoinHandle;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// The niceness of every thread whose work no open interval waits for.
pub(crate) const NICENESS: i32 = 15;

/// The threads for each kind of caller, so that none can crowd out another.
pub struct Aside(Option<Crews>);

struct Crews {
    past: Crew,
    peers: Crew,
    amendments: Crew,
    runtime: Handle,
}

/// What is asked for. The number names who asks, so that those who want the same take fair turns.
#[derive(Clone, Copy)]
pub(crate) enum SideWork {
    /// An upload's questions about a past interval.
    Upload(u64),
    /// The same from datagrams, whose senders cannot be told apart. Together they count as the holder of a token.
    Datagrams,
    /// A peer's request for what it missed.
    CatchUp(u64),
    /// An amendment, or something that claims to be one.
    Amendment(u64),
}

impl Aside {
    /// Starts the threads, which use `runtime` for files.
    pub fn threads(runtime: &Handle) -> io::Result<Self> {
        let crew = |name, threads| Crew::start(name, threads, Priority::Low, runtime);
        let (past, peers, amendments) = (crew("past", 2)?, crew("catch-up", 1)?, crew("amendments", 1)?);
        Ok(Self(Some(Crews { past, peers, amendments, runtime: runtime.clone() })))
    }

    /// Runs work in the caller's task, as a deterministic simulation needs.
    pub fn inline() -> Self {
        Self(None)
    }

    /// The work keeps its thread while it waits, so it is charged for the disk's time too. `None` means busy.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        kind: SideWork,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let Some(crews) = &self.0 else { return Some(work.await) };
        let (crew, id) = match kind {
            SideWork::Upload(id) => (&crews.past, id),
            SideWork::Datagrams => (&crews.past, 0),
            SideWork::CatchUp(id) => (&crews.peers, id),
            SideWork::Amendment(id) => (&crews.amendments, id),
        };
        let runtime = crews.runtime.clone();
        crew.run(Party { id, is_known: matches!(kind, SideWork::Datagrams) }, move || runtime.block_on(work))
            .await
    }
}

/// A second runtime, for the sockets and files that strangers can cause to be used. It stops when this is dropped.
///
/// A runtime has one pool of threads for the disk, and one lock for opening any file in its folder.
pub(crate) struct OuterRuntime {
    pub handle: Handle,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl OuterRuntime {
    /// Also returns the way to its folder.
    pub fn start(folder: &Path) -> anyhow::Result<(Self, Context)> {
        let config = runtime::Config::new().with_storage_directory(folder).with_worker_threads(1);
        let ((started, has_started), (stop, stopped)) = (oneshot::channel(), oneshot::channel::<()>());
        let thread = std::thread::Builder::new().name("outer".into()).spawn(move || {
            runtime::Runner::new(config.with_catch_panics(true)).start(async |context| {
                let _ = started.send((Handle::current(), Context::new(context)));
                let _ = stopped.await;
            });
        })?;
        let (handle, context) =
            has_started.blocking_recv().map_err(|_| anyhow::anyhow!("cannot use {}", folder.display()))?;
        Ok((Self { handle, running: Some((stop, thread)) }, context))
    }
}

impl Drop for OuterRuntime {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}
