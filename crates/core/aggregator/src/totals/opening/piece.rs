//! One piece of the sets, on its way from peers' shares to its openings.

use super::steps::{Added, Step};
use crate::{Context, Misbehaviour};
use gridsum_crypto::Share;
use gridsum_protocol::sums::PartialSums;
use gridsum_protocol::{Operator, OperatorSet};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct Piece {
    pub added: Option<Arc<Added>>,
    /// The peers whose sums have come, whether checked or not.
    pub heard: OperatorSet,
    /// Each peer's first signed sums, until they are checked.
    pub unchecked: BTreeMap<Operator, PartialSums>,
    /// How many are being checked.
    pub checking: usize,
    /// The operators whose shares fit the commitments.
    pub good: OperatorSet,
    /// The first `f + 1` of those, until they are opened.
    shares: Vec<(Operator, Vec<Share>)>,
    pub openings: Option<Vec<Share>>,
}

impl Piece {
    pub fn add_good(&mut self, operator: Operator, shares: Vec<Share>, cx: &Context) {
        self.good.insert(operator);
        if self.good.len() <= cx.threshold.witnesses() {
            self.shares.push((operator, shares));
        }
    }

    /// Its next step, as piece `piece`. Sums that it does not need are checked only for evidence, and only with
    /// `check_spare`. Those of `spoilers` are never checked.
    pub fn next_step(
        &mut self,
        piece: usize,
        check_spare: bool,
        spoilers: OperatorSet,
        cx: &mut Context,
    ) -> Option<Step> {
        let (added, witnesses) = (self.added.as_ref()?, cx.threshold.witnesses());
        if self.shares.len() == witnesses {
            return Some(Step::Open {
                piece,
                added: added.clone(),
                shares: std::mem::take(&mut self.shares),
            });
        }
        while self.good.len() + self.checking < witnesses || check_spare {
            let (operator, sums) = self.unchecked.pop_first()?;
            if sums.basis != added.mine.basis {
                cx.blame(Misbehaviour::ForeignSums);
            } else if !spoilers.contains(operator) {
                self.checking += 1;
                return Some(Step::Check { piece, added: added.clone(), sums });
            }
        }
        None
    }
}
