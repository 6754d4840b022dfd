//! The folder through which a proposed calendar and its signatures are passed around. Nothing in it is trusted.

use anyhow::Context;
use gridsum_ceremony::files::write_public;
use gridsum_protocol::billing::{Approval, Calendar, SignedCalendar};
use gridsum_protocol::committee::{Committee, Member};
use gridsum_protocol::{Operator, wire};
use std::path::PathBuf;

const PROPOSAL: &str = "calendar.bin";

pub struct Exchange(pub PathBuf);

impl Exchange {
    pub fn proposal(&self) -> anyhow::Result<SignedCalendar> {
        let path = self.0.join(PROPOSAL);
        let read = || anyhow::Ok(wire::decode_versioned(&std::fs::read(&path)?)?);
        read().with_context(|| format!("cannot use {}; `gridsum calendar propose` makes it", path.display()))
    }

    pub fn put_proposal(&self, proposal: &SignedCalendar) -> anyhow::Result<()> {
        write_public(&self.0.join(PROPOSAL), &wire::encode_versioned(proposal))
    }

    pub fn put_approval(&self, operator: Operator, approval: &Approval) -> anyhow::Result<PathBuf> {
        let path = self.approval_path(operator);
        write_public(&path, &serde_json::to_vec(approval)?).map(|()| path)
    }

    /// The approvals that hold. Any other file is passed over, so that one operator cannot spoil the rest's.
    pub fn approvals(&self, calendar: &Calendar, committee: &Committee) -> Vec<Approval> {
        let digest = calendar.digest();
        let read = |(operator, member): (Operator, &Member)| {
            let approval: Approval =
                serde_json::from_slice(&std::fs::read(self.approval_path(operator)).ok()?).ok()?;
            (approval.key == member.key && member.key.verify(&digest, &approval.signature))
                .then_some(approval)
        };
        committee.threshold().operators().zip(&committee.terms().members).filter_map(read).collect()
    }

    fn approval_path(&self, operator: Operator) -> PathBuf {
        self.0.join(format!("approval-{operator}.json"))
    }
}
