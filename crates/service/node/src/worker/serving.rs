//! Giving a peer what it missed.
//!
//! Each peer has one request under way at most, since its queue waits for the reply. None of it touches the tasks
//! that fetch for this worker, so a liar's requests cannot hold up this worker's own catching up.

use super::Worker;
use super::catch_up::PIECE_ENTRIES;
use crate::Runtime;
use crate::aside::Errand;
use crate::net::{AmendmentMessage, ArchiveMessage, Envelope};
use gridsum_protocol::amendment::AMENDMENT_BYTES_MAX;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Hash, Interval};
use std::sync::Arc;

/// Each method returns how many bytes it sent.
impl<E: Runtime> Worker<E> {
    pub(super) async fn serve_totals(self: &Arc<Self>, to: PublicKey, interval: Interval) -> usize {
        let worker = self.clone();
        let reply = async move {
            let totals = worker.archive.totals(interval).await?;
            Some(Envelope::Archive(ArchiveMessage::Totals(Publication::clone(&totals))))
        };
        self.serve(to, reply).await.unwrap_or(0)
    }

    pub(super) async fn serve_list(self: &Arc<Self>, to: PublicKey, interval: Interval, after: u32) -> usize {
        let (worker, positions) = (self.clone(), after as usize..after as usize + PIECE_ENTRIES);
        let reply = async move {
            let entries = worker.archive.lists().entries(interval, positions).await.ok()?;
            Some(Envelope::Archive(ArchiveMessage::ListPiece { interval, after, entries }))
        };
        self.serve(to, reply).await.unwrap_or(0)
    }

    /// Only the registrar has those that are yet to be adopted. They are billed as the longest that there can be.
    pub(super) async fn serve_amendment(self: &Arc<Self>, to: PublicKey, digest: Hash) -> usize {
        let history = self.standing().history;
        let reply = async move {
            let adopted = history.amendments().rfind(|amendment| amendment.digest() == digest)?;
            Some(Envelope::Amendment(AmendmentMessage::Amendment(adopted.clone())))
        };
        if let Some(sent) = self.serve(to, reply).await {
            return sent;
        }
        let _ = self.registrar.send((to, AmendmentMessage::Want(digest))).await;
        AMENDMENT_BYTES_MAX
    }

    async fn serve(
        &self,
        to: PublicKey,
        reply: impl Future<Output = Option<Envelope>> + Send + 'static,
    ) -> Option<usize> {
        let errand = Errand::CatchUp(u64::from_le_bytes(*to.0.first_chunk()?));
        let reply = self.aside.run(errand, reply).await??;
        self.outbox.send([to], &reply);
        borsh::object_length(&reply).ok()
    }
}
