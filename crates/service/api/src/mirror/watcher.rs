//! The thread that follows the public folder.

use axum::body::Bytes;
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_public::{CommitteeChainFile, Folder, Index, Item};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fd::OwnedFd;
use rustix::fs::inotify;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::watch;

/// A node rewrites its status four times a second. After this long without a change, it is taken to be down.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// How often the folder is read if the kernel reports no change, and if it cannot be asked to report them.
const PERIOD: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };
const BLIND_PERIOD: Duration = Duration::from_millis(20);

/// What was last read from the folder.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub index: Arc<Index>,
    pub committee_chain: Arc<CommitteeChain>,
    /// Whether the node has found the folder to be another's.
    pub is_refused: bool,
    status: Bytes,
    /// When the status was last seen to change. Its own time is not used, so no clock has to be right.
    status_changed: Option<Instant>,
}

impl Snapshot {
    /// The node's status, unless the node has stopped writing it. Only while there is one is the index known to be complete.
    pub fn status(&self) -> Option<Bytes> {
        self.status_changed
            .is_some_and(|changed| changed.elapsed() < SILENCE_MAX)
            .then(|| self.status.clone())
    }

    /// The status is read first, so that the index is at least as new as the status which vouches for it.
    fn read(folder: &Folder, last: Option<&Self>) -> io::Result<Self> {
        let status = Bytes::from(std::fs::read(folder.path(Item::Status)).unwrap_or_default());
        let index = folder.index()?;
        let committee_chain = match last {
            Some(last) if last.committee_chain.tip() == index.newest_committee => {
                last.committee_chain.clone()
            }
            _ => Arc::new(folder.value::<CommitteeChainFile>(Item::CommitteeChain)?.verify()?),
        };
        let status_changed = last.and_then(|last| match last.status == status || status.is_empty() {
            true => last.status_changed.filter(|_| !status.is_empty()),
            false => Some(Instant::now()),
        });
        let is_refused = folder.path(Item::Refused).exists();
        Ok(Self { index: Arc::new(index), committee_chain, is_refused, status, status_changed })
    }
}

/// Waits until the folder can be read, and then follows it. The channel signals only when the index changes.
pub(crate) fn start(folder: Folder) -> io::Result<watch::Receiver<Snapshot>> {
    let mut watcher = Watcher::new(folder);
    let first = loop {
        match watcher.read(None) {
            Some(snapshot) => break snapshot,
            None => watcher.wait(),
        }
    };
    let (sender, receiver) = watch::channel(first);
    std::thread::Builder::new().name("watcher".into()).spawn(move || {
        while !sender.is_closed() {
            watcher.wait();
            let last = sender.borrow().clone();
            if let Some(snapshot) = watcher.read(Some(&last)) {
                sender.send_if_modified(|old| std::mem::replace(old, snapshot).index != old.index);
            }
        }
    })?;
    Ok(receiver)
}

struct Watcher {
    folder: Folder,
    /// There is none if the user has as many as the kernel allows.
    inotify: Option<OwnedFd>,
    is_failing: bool,
}

impl Watcher {
    fn new(folder: Folder) -> Self {
        let inotify = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC).ok();
        Self { folder, inotify, is_failing: false }
    }

    /// Of a run of failures, only the first is logged.
    fn read(&mut self, last: Option<&Snapshot>) -> Option<Snapshot> {
        let snapshot = Snapshot::read(&self.folder, last);
        let was_failing = std::mem::replace(&mut self.is_failing, snapshot.is_err());
        if let (Err(error), false) = (&snapshot, was_failing) {
            tracing::info!(%error, "waiting for the node to write {}", self.folder.root().display());
        }
        snapshot.ok()
    }

    /// Returns when a file at the top of the folder has been replaced, or after a while.
    fn wait(&self) {
        // The watch is added each time, since the folder may have been made anew.
        let watch = |inotify: &&OwnedFd| {
            inotify::add_watch(inotify, self.folder.root(), inotify::WatchFlags::MOVED_TO).is_ok()
        };
        let Some(inotify) = self.inotify.as_ref().filter(watch) else {
            return std::thread::sleep(BLIND_PERIOD);
        };
        let _ = poll(&mut [PollFd::new(inotify, PollFlags::IN)], Some(&PERIOD));
        while rustix::io::read(inotify, &mut [0; 1024]).is_ok() {}
    }
}
