//! Fetches from peers the damaged files of which the node has no other copy: the first roster, and stubs.
//!
//! Each proves itself, by the committee file or by its list. It is put together in a folder of its own, and checked there.

use super::Shared;
use crate::membership::neighbours;
use crate::peers::{FILE_PIECE_BYTES, FilePiece, PublicFile};
use crate::worker::runtime::Context;
use commonware_runtime::Clock;
use futures::future::join_all;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::stub::RunReader;
use gridsum_protocol::{Interval, slice_roster};
use gridsum_public::{Folder, Item};
use rand::seq::SliceRandom;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::time::Duration;

const FOLDER_NAME: &str = "mending";
const PERIOD: Duration = Duration::from_secs(1);
/// The wait after a failure doubles up to this.
const RETRY_MAX: Duration = Duration::from_secs(60);
/// How long a peer has to say how long its copy is, and to send a piece.
const OFFER_PATIENCE: Duration = Duration::from_secs(5);
const PIECE_PATIENCE: Duration = Duration::from_secs(10);

pub(super) async fn run(context: &Context, shared: &Shared) {
    let mender = Mender { context, shared, scratch: Folder::at(shared.node.data_dir.join(FOLDER_NAME)) };
    let (roster, mut pause) = (&shared.node.first_roster, PERIOD);
    loop {
        let stubs = shared.written.lock().damaged_stubs.clone().into_iter().rev().map(PublicFile::Stubs);
        let mut has_failed = false;
        for file in roster.is_lost().then(|| PublicFile::Roster(roster.digest())).into_iter().chain(stubs) {
            match mender.mend(file).await {
                Ok(()) => tracing::info!(?file, "took a damaged file from a peer"),
                Err(error) => {
                    tracing::warn!(?file, "cannot mend a damaged file yet: {error}");
                    has_failed = true;
                }
            }
        }
        // Mostly there is none.
        let _ = fs::remove_dir_all(mender.scratch.root());
        pause = if has_failed { RETRY_MAX.min(2 * pause) } else { PERIOD };
        context.sleep(pause).await;
    }
}

struct Mender<'a> {
    context: &'a Context,
    shared: &'a Shared,
    scratch: Folder,
}

impl Mender<'_> {
    async fn mend(&self, file: PublicFile) -> io::Result<()> {
        let (Shared { node, folder, written, .. }, draft) = (self.shared, self.scratch.path(file.item()));
        for (peer, length) in self.offers(file).await {
            if self.download(peer, file, length).await? && self.is_genuine(file).await {
                if let PublicFile::Roster(_) = file {
                    node.first_roster.mend_own(&draft);
                }
                folder.link(file.item(), &draft)?;
                match file {
                    PublicFile::Roster(_) => node.first_roster.set_lost(false),
                    PublicFile::Stubs(interval) => {
                        let mut written = written.lock();
                        written.damaged_stubs.remove(&interval);
                        // If they have been pruned meanwhile, they must be again.
                        written.stubs.insert(interval);
                    }
                    PublicFile::Index | PublicFile::Evidence(_) => {}
                }
                return Ok(());
            }
        }
        Err(io::Error::other("no peer has supplied it"))
    }

    /// The peers that have the file, each with its length. None is longer than some honest peer's, so liars cannot fill the disk.
    async fn offers(&self, file: PublicFile) -> Vec<(PublicKey, u64)> {
        let membership = &self.shared.node.worker.membership;
        let (mut peers, mut committee) =
            (membership.peer_keys(), membership.committee_at(membership.oldest_live()));
        if let PublicFile::Stubs(interval) = file {
            committee = membership.committee_at(interval);
            let all = membership.place_in(&committee).into_iter().flat_map(|me| neighbours(&committee, me));
            peers =
                all.filter(|(peer, _)| peer.slice == membership.slice()).map(|(_, it)| it.link_key).collect();
        }
        let offer = |peer| async move {
            Some((peer, self.piece(peer, file, u64::MAX, OFFER_PATIENCE).await?.length))
        };
        let mut offers = Vec::from_iter(join_all(peers.into_iter().map(offer)).await.into_iter().flatten());
        offers.sort_by_key(|(_, length)| *length);
        let longest = offers.iter().nth_back(committee.threshold().faults()).map(|(_, length)| *length);
        offers.retain(|(_, length)| Some(*length) <= longest);
        offers.shuffle(&mut rand::rng());
        offers
    }

    /// Returns whether the peer has sent all of it.
    async fn download(&self, peer: PublicKey, file: PublicFile, length: u64) -> io::Result<bool> {
        let path = self.scratch.path(file.item());
        gridsum_os::files::create_folder(gridsum_os::files::folder_of(&path), 0o700)?;
        let mut draft = gridsum_os::files::Draft::new(&path, 0o600)?;
        for offset in (0..length).step_by(FILE_PIECE_BYTES as usize) {
            let is_whole = |it: &FilePiece| it.bytes.len() as u64 == FILE_PIECE_BYTES.min(length - offset);
            let Some(piece) = self.piece(peer, file, offset, PIECE_PATIENCE).await.filter(is_whole) else {
                return Ok(false);
            };
            draft.write_all(&piece.bytes)?;
        }
        draft.replace().map(|()| true)
    }

    async fn piece(
        &self,
        peer: PublicKey,
        file: PublicFile,
        offset: u64,
        patience: Duration,
    ) -> Option<FilePiece> {
        self.shared.node.worker.files.piece(peer, file, offset, self.context.sleep(patience)).await
    }

    async fn is_genuine(&self, file: PublicFile) -> bool {
        match file {
            PublicFile::Roster(digest) => File::open(self.scratch.path(file.item()))
                .is_ok_and(|it| slice_roster::check_file(it, digest).is_ok()),
            PublicFile::Stubs(interval) => self.check_stubs(interval).await.is_some(),
            // A peer's is not the same file as the node's own.
            PublicFile::Index | PublicFile::Evidence(_) => false,
        }
    }

    /// They must be those of the listed reports, each once, in any order.
    async fn check_stubs(&self, interval: Interval) -> Option<()> {
        let lists = self.shared.node.worker.archive().lists();
        let length: u32 = lists.counts(interval).ok()?.iter().sum();
        let entries = lists.entries(interval, 0..length as usize).await.ok()?;
        let mut owed = BTreeMap::from_iter(entries.into_iter().map(|it| (it.meter, it.report)));
        let mut reader = RunReader::default();
        for piece in self.scratch.pieces(Item::Stubs(interval)).ok()? {
            for stub in reader.push(&piece.ok()?).ok()? {
                owed.remove(&stub.meter).filter(|report| *report == stub.id())?;
            }
        }
        reader.finish().ok().filter(|()| owed.is_empty())
    }
}
