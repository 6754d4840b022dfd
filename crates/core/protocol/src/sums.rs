//! Partial sums: the only shares that ever leave an operator.

use crate::keys::{Signature, SigningKey};
use crate::{Hash, Interval, Operator, wire};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::Point;

/// The summed commitments of each set of meters that may be opened: the districts in order, then the pool.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Basis {
    /// The committee's fingerprint.
    pub committee: Hash,
    /// The interval.
    pub interval: Interval,
    /// `C_0` to `C_f` for each set.
    pub commitments: Vec<Vec<Point>>,
}

impl Basis {
    /// What partial sums name, so that a wrong one can be shown to be wrong.
    pub fn digest(&self) -> Hash {
        wire::digest("gridsum/1 basis", self)
    }
}

/// One operator's summed share of each set in a [`Basis`].
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartialSums {
    /// Whose.
    pub operator: Operator,
    /// The digest of the basis.
    pub basis: Hash,
    /// The value and the blinding, for each set.
    pub shares: Vec<[[u8; 32]; 2]>,
    /// The operator's signature on [`Self::digest`].
    pub signature: Signature,
}

impl PartialSums {
    /// Signs the sums.
    pub fn sign(operator: Operator, basis: Hash, shares: Vec<[[u8; 32]; 2]>, key: &SigningKey) -> Self {
        let mut sums = Self { operator, basis, shares, signature: Signature([0; 64]) };
        sums.signature = key.sign(&sums.digest());
        sums
    }

    /// What the operator signs.
    pub fn digest(&self) -> Hash {
        wire::digest("gridsum/1 sums", &(self.operator, self.basis, &self.shares))
    }
}

impl std::fmt::Debug for PartialSums {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("PartialSums").field("operator", &self.operator).finish_non_exhaustive()
    }
}
