//! Carries files of the public folder between a worker and its peers. The publisher checks them, and puts them in place.

use crate::net::{ArchiveMessage, DropReason, Envelope, FILE_PIECE_BYTES, FilePiece, Outbox, PublicFile};
use gridsum_protocol::keys::PublicKey;
use gridsum_public::{Folder, Item};
use parking_lot::Mutex;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use tokio::sync::oneshot;

pub(crate) struct FileLink {
    outbox: Outbox,
    /// A simulated worker has none.
    pub folder: OnceLock<Folder>,
    awaited: Mutex<Vec<Request>>,
}

struct Request {
    place: (PublicKey, PublicFile, u64),
    reply: oneshot::Sender<FilePiece>,
}

impl PublicFile {
    pub(crate) fn item(self) -> Item {
        match self {
            Self::Roster(digest) => Item::Roster(digest),
            Self::Stubs(interval) => Item::Stubs(interval),
            Self::Index => Item::Index,
            Self::Evidence(interval) => Item::Evidence(interval),
        }
    }
}

impl FileLink {
    pub(super) fn new(outbox: Outbox) -> Self {
        Self { outbox, folder: OnceLock::new(), awaited: Mutex::default() }
    }

    /// Asks a peer for a piece, and waits until the `timeout`. Only the reply's place has been checked.
    pub async fn piece(
        &self,
        peer: PublicKey,
        file: PublicFile,
        offset: u64,
        timeout: impl Future<Output = ()>,
    ) -> Option<FilePiece> {
        let (reply, replied) = oneshot::channel();
        self.awaited.lock().retain(|it| !it.reply.is_closed());
        self.awaited.lock().push(Request { place: (peer, file, offset), reply });
        self.outbox.send([peer], &Envelope::Archive(ArchiveMessage::WantFile(file, offset)));
        tokio::select! {
            biased;
            piece = replied => piece.ok(),
            () = timeout => None,
        }
    }

    pub(super) fn receive(&self, from: PublicKey, piece: FilePiece) -> Result<(), DropReason> {
        let is_for_it = |it: &mut Request| it.place == (from, piece.file, piece.offset);
        let request = self.awaited.lock().extract_if(.., is_for_it).next();
        request.and_then(|it| it.reply.send(piece).ok()).ok_or(DropReason::Unneeded)
    }

    /// Reads a piece for a peer. This blocks.
    pub fn read(&self, file: PublicFile, offset: u64) -> Option<FilePiece> {
        let opened = std::fs::File::open(self.folder.get()?.path(file.item())).ok()?;
        let length = opened.metadata().ok()?.len();
        let mut bytes = vec![0; FILE_PIECE_BYTES.min(length.saturating_sub(offset)) as usize];
        opened.read_exact_at(&mut bytes, offset).ok()?;
        Some(FilePiece { file, length, offset, bytes: bytes.into() })
    }
}
