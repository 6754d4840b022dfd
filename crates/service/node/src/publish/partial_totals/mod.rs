//! Totals of which only the first pieces have come from peers.

use crate::peers::{DropReason, PIECE_STATEMENTS, TotalsPiece};
use gridsum_protocol::Interval;
use gridsum_protocol::totals::Publication;
use std::collections::BTreeMap;

/// How many intervals' totals are asked for, and put together, at once.
pub(crate) const TOTALS_WINDOW: usize = 16;

#[derive(Default)]
pub(crate) struct PartialTotals(BTreeMap<Interval, Publication>);

impl PartialTotals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The piece of an interval's totals to ask for next.
    pub fn next_piece(&self, interval: Interval) -> u32 {
        self.0.get(&interval).map_or(0, |totals| totals.statements.len() / PIECE_STATEMENTS) as u32
    }

    /// Takes a verified piece, if it is the next one of its interval. Returns the totals if it was their last.
    ///
    /// A liar can send genuine pieces of any interval unasked, so only [`TOTALS_WINDOW`] intervals are kept. Those are
    /// the oldest, as they are needed first.
    pub fn add(&mut self, piece: TotalsPiece) -> Result<Option<Publication>, DropReason> {
        let interval = piece.interval();
        let is_rival = self.0.get(&interval).is_some_and(|it| it.signed.summary != piece.signed.summary);
        if piece.index != self.next_piece(interval) || is_rival {
            return Err(DropReason::Unneeded);
        }
        let empty = Publication { signed: piece.signed, statements: Vec::new() };
        let mut totals = self.0.remove(&interval).unwrap_or(empty);
        totals.statements.extend(piece.statements);
        if totals.statements.len() == totals.signed.summary.statements as usize {
            return Ok(Some(totals));
        }
        self.0.insert(interval, totals);
        if self.0.len() > TOTALS_WINDOW {
            self.0.pop_last();
        }
        Ok(None)
    }

    /// Forgets the intervals whose totals have come in another way.
    pub fn retain(&mut self, is_needed: impl Fn(Interval) -> bool) {
        self.0.retain(|interval, _| is_needed(*interval));
    }
}

#[cfg(test)]
mod tests;
