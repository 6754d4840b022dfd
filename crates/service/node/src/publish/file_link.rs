//! Carries files of the public folder between a worker and its peers. The publisher checks them, and puts them in place.

use crate::peers::{
    ArchiveMessage, DropReason, Envelope, FILE_PIECE_BYTES, FilePiece, Offence, Outbox, PublicFile,
};
use crate::storage::EVIDENCE_PER_INTERVAL_MAX;
use gridsum_protocol::evidence::{Culprit, Evidence};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Interval, wire};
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
    pub(crate) fn new(outbox: Outbox) -> Self {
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
        self.ask((peer, file, offset), ArchiveMessage::WantFile(file, offset), timeout).await
    }

    /// The same for a peer's proofs of other offences than those `held`.
    pub async fn evidence(
        &self,
        peer: PublicKey,
        (interval, held): (Interval, &[Evidence]),
        timeout: impl Future<Output = ()>,
    ) -> Option<FilePiece> {
        let request = ArchiveMessage::WantEvidence(interval, held.iter().map(offence).collect());
        self.ask((peer, PublicFile::Evidence(interval), 0), request, timeout).await
    }

    async fn ask(
        &self,
        place: (PublicKey, PublicFile, u64),
        request: ArchiveMessage,
        timeout: impl Future<Output = ()>,
    ) -> Option<FilePiece> {
        let (reply, replied) = oneshot::channel();
        self.awaited.lock().retain(|it| !it.reply.is_closed());
        self.awaited.lock().push(Request { place, reply });
        self.outbox.send([place.0], &Envelope::Archive(request));
        tokio::select! {
            biased;
            piece = replied => piece.ok(),
            () = timeout => None,
        }
    }

    pub(crate) fn receive(&self, from: PublicKey, piece: FilePiece) -> Result<(), DropReason> {
        let is_for_it = |it: &mut Request| it.place == (from, piece.file, piece.offset);
        let request = self.awaited.lock().extract_if(.., is_for_it).next();
        request.and_then(|it| it.reply.send(piece).ok()).ok_or(DropReason::Unneeded)
    }

    /// Reads a piece for a peer. This blocks.
    pub(crate) fn read(&self, file: PublicFile, offset: u64) -> Option<FilePiece> {
        let opened = std::fs::File::open(self.folder.get()?.path(file.item())).ok()?;
        let length = opened.metadata().ok()?.len();
        let mut bytes = vec![0; FILE_PIECE_BYTES.min(length.saturating_sub(offset)) as usize];
        opened.read_exact_at(&mut bytes, offset).ok()?;
        Some(FilePiece { file, length, offset, bytes: bytes.into() })
    }

    /// Reads the proofs that a peer lacks. Three liars' wrong sums and all other proofs of an interval take half of a piece. This blocks.
    pub(crate) fn read_evidence(&self, interval: Interval, held: Vec<Offence>) -> Option<FilePiece> {
        let held = (held.len() <= EVIDENCE_PER_INTERVAL_MAX).then_some(held)?;
        let mut proofs: Vec<Evidence> = self.folder.get()?.value(Item::Evidence(interval)).ok()?;
        proofs.retain(|proof| !held.contains(&offence(proof)));
        let bytes = Some(wire::encode(&proofs)).filter(|it| it.len() as u64 <= FILE_PIECE_BYTES)?;
        let (file, length) = (PublicFile::Evidence(interval), bytes.len() as u64);
        Some(FilePiece { file, length, offset: 0, bytes: bytes.into() })
    }
}

fn offence(proof: &Evidence) -> Offence {
    match proof.accused() {
        Culprit::Operator(operator) => (operator.0.into(), proof.kind().into()),
        Culprit::Meter(meter) => (meter, proof.kind().into()),
    }
}
