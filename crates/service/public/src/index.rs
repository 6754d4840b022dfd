//! The two files that describe the rest: which files there are, and which committees signed them.

use crate::Held;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::committee::{Committee, CommitteeFile};
use gridsum_protocol::committee_chain::{CommitteeChain, Handover};
use gridsum_protocol::{Hash, Interval, Slice};
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

/// What the folder holds. The node rewrites it after each change, so a mirror need watch no other file.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Index {
    /// The slice whose lists and stubs these are.
    pub slice: Slice,
    /// The worker's link key, by which it knows its own mirror.
    pub link_key: [u8; 32],
    /// The [tip](CommitteeChain::tip) of the committee chain.
    pub newest_committee: Hash,
    /// What it shows that the folder lacks something.
    pub standing: Standing,
    /// The intervals that have totals.
    pub totals: Held,
    /// Lists of earlier intervals are no longer kept.
    pub lists_floor: Interval,
    /// Stubs of earlier intervals are no longer kept.
    pub stubs_floor: Interval,
    /// The intervals whose list the node has and is still writing.
    pub lists_pending: BTreeSet<Interval>,
    /// The intervals whose stubs it is still writing.
    pub stubs_pending: BTreeSet<Interval>,
    /// How many adoptions the node knows of.
    pub adoptions: u32,
    /// How many of those it has written. The rest will follow.
    pub adoptions_written: u32,
    /// The interval at which each calendar's period ends.
    pub calendars: BTreeSet<Interval>,
    /// The intervals about which there is evidence.
    pub evidence: BTreeSet<Interval>,
}

/// How a folder compares with those of its node's peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// It has not been level since the node started, so that it lacks something shows nothing.
    #[default]
    CatchingUp,
    /// It has lately had all the totals and adoptions that `2f` peers claimed.
    Level,
    /// It was level once. Since then the node has lost its peers, or fallen behind them.
    Adrift,
}

/// The first committee and every handover since, and then the announcement if one waits.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CommitteeChainFile {
    first: CommitteeFile,
    handovers: Vec<Handover>,
}

impl CommitteeChainFile {
    /// What is written for a committee chain.
    pub fn of(committee_chain: &CommitteeChain) -> Self {
        Self {
            first: committee_chain.trusted().file().clone(),
            handovers: committee_chain.proofs().cloned().collect(),
        }
    }

    /// Checks each committee against the one before it.
    pub fn verify(self) -> io::Result<CommitteeChain> {
        let mut committee_chain =
            CommitteeChain::new(Arc::new(Committee::new(self.first).map_err(io::Error::other)?));
        for handover in self.handovers {
            committee_chain.add_proof(handover).map_err(io::Error::other)?;
        }
        Ok(committee_chain)
    }
}
