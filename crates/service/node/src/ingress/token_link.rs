//! Carries the list of the tokens that may upload from a lead worker to its operator's others.

use crate::membership::Membership;
use crate::peers::{ArchiveMessage, DropReason, Envelope, Outbox};
use gridsum_protocol::Hash;
use gridsum_protocol::keys::PublicKey;
use tokio::sync::watch;

pub(crate) struct TokenLink {
    outbox: Outbox,
    membership: Membership,
    heard: watch::Sender<Vec<Hash>>,
}

impl TokenLink {
    pub(crate) fn new(outbox: Outbox, membership: Membership) -> Self {
        Self { outbox, membership, heard: watch::Sender::default() }
    }

    /// Sends the tags of the tokens to each of the operator's workers that this one has a link with, even one that is yet to serve.
    pub fn tell(&self, tags: &[Hash]) {
        let own = (1..).map(|slice| self.membership.key().link_key(slice).public());
        let own = Vec::from_iter(own.take_while(|key| self.membership.is_peer(key)));
        if !own.is_empty() {
            self.outbox.send(own, &Envelope::Archive(ArchiveMessage::Tokens(tags.to_vec())));
        }
    }

    /// It changes whenever the lead has spoken.
    pub fn heard(&self) -> watch::Receiver<Vec<Hash>> {
        self.heard.subscribe()
    }

    pub(crate) fn receive(&self, from: PublicKey, tags: Vec<Hash>) -> Result<(), DropReason> {
        let is_lead = self.membership.lead_link_key() == Some(from);
        is_lead.then(|| drop(self.heard.send_replace(tags))).ok_or(DropReason::Misdirected)
    }
}
