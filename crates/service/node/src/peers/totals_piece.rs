//! Totals travel between workers in pieces, since the largest are ten times as long as a message may be.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_crypto::merkle;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::totals::{Publication, SignedSummary, Statement};
use gridsum_protocol::{Hash, Interval};
pub(crate) use gridsum_public::PIECE_STATEMENTS;

/// Some of an interval's statements. Each piece proves itself, so a worker keeps nothing on a peer's word, and can
/// take each from whichever peer is first.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TotalsPiece {
    /// The root of all the statements, and the signatures on it.
    pub signed: SignedSummary,
    /// How many pieces come before this one.
    pub index: u32,
    /// The statements.
    pub statements: Vec<Statement>,
    /// From the root of these statements to the signed one.
    pub path: Vec<Hash>,
}

impl TotalsPiece {
    /// Cuts out a piece, or the last one if there are not so many.
    pub fn of(totals: &Publication, index: u32) -> Self {
        let pieces = totals.statements.chunks(PIECE_STATEMENTS);
        let index = (index as usize).min(pieces.len().saturating_sub(1));
        let path = merkle::path(&Vec::from_iter(pieces.clone().map(Statement::root)), index);
        let statements = pieces.clone().nth(index).unwrap_or_default().to_vec();
        Self { signed: totals.signed.clone(), index: index as u32, statements, path }
    }

    /// The interval.
    pub fn interval(&self) -> Interval {
        self.signed.summary.interval
    }

    /// How many pieces the totals have, if this one is genuine.
    pub fn count(&self) -> usize {
        (self.signed.summary.statements as usize).div_ceil(PIECE_STATEMENTS)
    }

    /// Whether a quorum of this committee signed totals that have these statements at this place.
    pub fn is_genuine(&self, committee: &Committee) -> bool {
        let root =
            merkle::climb(Statement::root(&self.statements), self.index as usize, self.count(), &self.path);
        root == Some(self.signed.summary.root) && self.signed.verify(committee).is_ok()
    }
}
