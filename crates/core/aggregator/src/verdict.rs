//! What an operator may tell a meter, and when.

use crate::table::{Judgement, Table};
use gridsum_protocol::Threshold;
use gridsum_protocol::answer::{Answer, Notice, Verdict};
use gridsum_protocol::lane::Entry;

/// How far a round has got, as far as meters are concerned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Its disk may be old, so it says nothing.
    Recovering,
    /// Certified reports are acked.
    Saving,
    /// An ack promises that this operator's seal will reach the certificate, so none follows the seal.
    Sealed,
    /// The list answers everything.
    Listed,
}

impl Stage {
    /// The final answer on a report, if one can be given yet.
    pub fn answer(self, table: &Table, entry: &Entry, threshold: Threshold) -> Option<Answer> {
        if table.find(entry).is_some_and(|key| table[key].judgement == Judgement::Forged) {
            return Some(Answer::Notice(Notice::BadSignature));
        }
        self.verdict(table, entry, threshold).map(Answer::Verdict)
    }

    /// A rejection is only for what can never count.
    fn verdict(self, table: &Table, entry: &Entry, threshold: Threshold) -> Option<Verdict> {
        let key = table.find(entry);
        let candidate = key.map(|key| &table[key]);
        let mut rivals = table.keys_of(entry.slot).filter(|rival| Some(*rival) != key);
        match (self, candidate) {
            (Self::Recovering, _) => None,
            (Self::Listed, _) if key.is_some_and(|key| table.marks(key).listed) => Some(Verdict::Saved),
            (Self::Saving, Some(candidate)) if candidate.is_certified(threshold) => Some(Verdict::Saved),
            (Self::Sealed, Some(candidate)) if candidate.is_certified(threshold) => None,
            (_, Some(candidate)) if candidate.is_invalid(threshold) => Some(Verdict::Invalid),
            (Self::Listed, _) if rivals.any(|rival| table.marks(rival).listed || table[rival].is_held()) => {
                Some(Verdict::Conflict)
            }
            (Self::Listed, _) => Some(Verdict::Late),
            _ => rivals.any(|rival| table[rival].is_certified(threshold)).then_some(Verdict::Conflict),
        }
    }
}
