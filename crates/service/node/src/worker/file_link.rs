//! Carries files of the public folder between a worker and its peers. The publisher checks them, and puts them in place.

use crate::net::{ArchiveMessage, DropReason, Envelope, FILE_PIECE_BYTES, FilePiece, Outbox, PublicFile};
use gridsum_protocol::keys::PublicKey;
use gridsum_public::{Folder, Item};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use tokio::sync::oneshot;

pub(crate) struct FileLink {
    outbox: Outbox,
    /// A simulated worker has none.
    pub folder: OnceLock<Folder>,
    /// The last request to each peer.
    awaited: Mutex<BTreeMap<PublicKey, Request>>,
}

struct Request {
    place: (PublicFile, u64),
    reply: oneshot::Sender<FilePiece>,
}

impl PublicFile {
    pub(crate) fn item(self) -> Item {
        match self {
            Self::Roster(digest) => Item::Roster(digest),
            Self::Stubs(interval) => Item::Stubs(interval),
        }
    }
}

impl FileLink {
    pub(super) fn new(outbox: Outbox) -> Self {
        Self { outbox, folder: OnceLock::new(), awaited: Mutex::default() }
    }

    /// Asks a peer for a piece. The reply may never come, and only its place has been checked.
    pub fn ask(&self, peer: PublicKey, file: PublicFile, offset: u64) -> oneshot::Receiver<FilePiece> {
        let (reply, replied) = oneshot::channel();
        self.awaited.lock().insert(peer, Request { place: (file, offset), reply });
        self.outbox.send([peer], &Envelope::Archive(ArchiveMessage::WantFile(file, offset)));
        replied
    }

    pub(super) fn receive(&self, from: PublicKey, piece: FilePiece) -> Result<(), DropReason> {
        let is_for_it = |_: &_, it: &mut Request| it.place == (piece.file, piece.offset);
        let request = self.awaited.lock().extract_if(from..=from, is_for_it).next();
        request.and_then(|(_, it)| it.reply.send(piece).ok()).ok_or(DropReason::Unneeded)
    }

    /// Reads a piece for a peer. This blocks.
    pub(super) fn read(&self, file: PublicFile, offset: u64) -> Option<FilePiece> {
        let opened = std::fs::File::open(self.folder.get()?.path(file.item())).ok()?;
        let length = opened.metadata().ok()?.len();
        let mut bytes = vec![0; FILE_PIECE_BYTES.min(length.saturating_sub(offset)) as usize];
        opened.read_exact_at(&mut bytes, offset).ok()?;
        Some(FilePiece { file, length, offset, bytes: bytes.into() })
    }
}
