//! Proposals that peers have sent. The consensus engine votes on digests, so the proposals themselves travel apart.

use crate::{Context, Message};
use gridsum_protocol::lane::Proposal;
use gridsum_protocol::{Operator, ProposalDigest, Threshold};

pub(crate) struct ProposalInbox {
    /// By operator, the last proposal that it sent, with its digest. One each bounds what a liar can have kept.
    sent: Vec<Option<(ProposalDigest, Proposal)>>,
    /// The proposal that peers have been asked for since this worker's last status.
    requested: Option<ProposalDigest>,
}

impl ProposalInbox {
    pub fn new(threshold: Threshold) -> Self {
        Self { sent: vec![None; threshold.size()], requested: None }
    }

    /// Keeps a valid proposal, in case the engine names it.
    pub fn keep(&mut self, from: Operator, proposal: Proposal, cx: &Context) {
        self.sent[from.index()] = Some((proposal.digest(&cx.scope), proposal));
    }

    /// Hands over the proposal with this digest if a peer has sent it, and otherwise asks all peers for it.
    pub fn take_or_request(&mut self, wanted: ProposalDigest, cx: &mut Context) -> Option<Proposal> {
        let sent = self.sent.iter_mut().find_map(|sent| sent.take_if(|(digest, _)| *digest == wanted));
        if sent.is_none() && self.requested.replace(wanted) != Some(wanted) {
            cx.broadcast(Message::WantProposal(wanted));
        }
        sent.map(|(_, proposal)| proposal)
    }

    /// Lets the request be repeated, since it or the replies may have been lost.
    pub(super) fn allow_another_request(&mut self) {
        self.requested = None;
    }
}
