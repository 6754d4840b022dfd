//! What a node learns from its peers in place of a record that may have gone back in time.
//!
//! A node approves a calendar only once a quorum have noted it, itself included. So two honest peers have noted
//! each calendar that the node approved before it started, and one of them may have been restored too. It therefore
//! approves only what each of its peers has noted, or what begins after all that the peer had noted when it was asked.
//!
//! A first start has nothing to learn, and a process that restarts goes by the participation record's copy in memory.
//! After a reboot, an anchor that is known to be whole does as well as all the peers.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::{PublicKey, Signature, SigningKey};
use gridsum_protocol::{Hash, Interval, wire};
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// An operator's word that it has no calendar for any interval from `end` on.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reach {
    pub(super) key: PublicKey,
    end: Interval,
    signature: Signature,
}

impl Reach {
    pub(super) fn sign(end: Interval, question: Hash, key: &SigningKey) -> Self {
        Self { key: key.public(), end, signature: key.sign(&digest(question, end)) }
    }
}

fn digest(question: Hash, end: Interval) -> Hash {
    wire::digest("gridsum/1 calendar reach", &(question, end))
}

pub(super) struct Recall {
    /// New at each start, so that no earlier answer fits it.
    pub question: Hash,
    ends: Mutex<BTreeMap<PublicKey, Interval>>,
}

impl Recall {
    pub fn new() -> Self {
        Self { question: Hash(rand::random()), ends: Mutex::default() }
    }

    /// Keeps each member's first answer, and returns whether this is one. A liar's can do no more than its silence would.
    pub fn hear(&self, reach: &Reach, committee: &Committee) -> bool {
        let (mut ends, members) = (self.ends.lock(), &committee.terms().members);
        let is_first = !ends.contains_key(&reach.key)
            && members.iter().any(|it| it.key == reach.key)
            && reach.key.verify(&digest(self.question, reach.end), &reach.signature);
        if is_first {
            ends.insert(reach.key, reach.end);
        }
        is_first
    }

    /// The answer of a peer, if it has come.
    pub fn end(&self, peer: &PublicKey) -> Option<Interval> {
        self.ends.lock().get(peer).copied()
    }
}
