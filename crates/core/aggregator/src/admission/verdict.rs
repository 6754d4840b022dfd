//! What an operator may tell a meter, and when.

use crate::{Context, Key, Stage, Table, Verification};
use gridsum_protocol::answer::{Answer, Notice, Verdict};
use gridsum_protocol::lane::{Entry, Slot};

/// The final answer on a report, if one can be given yet.
///
/// A meter with two rows is answered from the list, but for an ack under its present row. Only the list shows whether a
/// report under the former row has had to yield. And a question need not show which row it is about.
pub(super) fn final_answer(entry: &Entry, stage: Stage, table: &Table, cx: &Context) -> Option<Answer> {
    let answer_in_slot = |entry: &Entry| answer_in_slot(entry.slot, table.find(entry), stage, table, cx);
    let answer = answer_in_slot(entry)?;
    let (Some(twin), Answer::Verdict(verdict)) = (table.twin(entry.slot), answer) else {
        return Some(answer);
    };
    if stage < Stage::Listed {
        let is_present = entry.slot < twin;
        return (verdict == Verdict::Saved && is_present).then_some(answer);
    }
    match (verdict, answer_in_slot(&Entry { slot: twin, ..*entry })?) {
        (_, other @ Answer::Verdict(Verdict::Saved)) | (Verdict::Late, other @ Answer::Verdict(_)) => {
            Some(other)
        }
        _ => Some(answer),
    }
}

/// Whether this is the one report that the round stores for its meter, and nothing is known against it. While admission is open
/// such a report is due, so the lane cannot end without its verdict. A round that is recovering may yet sit the interval out.
pub(super) fn has_custody(entry: &Entry, stage: Stage, table: &Table, cx: &Context) -> bool {
    let Some(key) = table.find(entry).filter(|_| stage.takes_part()) else { return false };
    table.keys_of(entry.slot).all(|it| table[it].is_stored() == (it == key))
        && table[key].verification != Verification::Forged
        && !table[key].is_invalid(cx.threshold)
}

/// [`final_answer`] for a candidate. That seldom needs its id, which would have to come from memory.
#[inline]
pub(super) fn final_answer_on(key: Key, stage: Stage, table: &Table, cx: &Context) -> Option<Answer> {
    match table.twin(table.slot(key)) {
        None => answer_in_slot(table.slot(key), Some(key), stage, table, cx),
        Some(_) => final_answer(&table.entry(key), stage, table, cx),
    }
}

/// The answer as far as one slot shows it.
///
/// An ack before the list promises that this operator's seal will reach the certificate, so none is given between the
/// seal and the list, and none that rests on a provisional pass. A rejection before the list is only for a report that can
/// never count: it is bad, or every operator has passed a *rival*, which is another report of the same meter. A quorum
/// would not do, since the others, the liars and one operator that has been restored could make a second.
#[inline]
fn answer_in_slot(slot: Slot, key: Option<Key>, stage: Stage, table: &Table, cx: &Context) -> Option<Answer> {
    let threshold = cx.threshold;
    let candidate = key.map(|key| &table[key]);
    if candidate.is_some_and(|candidate| candidate.verification == Verification::Forged) {
        return Some(Answer::Notice(Notice::BadSignature));
    }
    let mut rivals = table.keys_of(slot).filter(|rival| Some(*rival) != key);
    match (stage, candidate) {
        (Stage::Recovering, _) => None,
        (Stage::Listed, _) if key.is_some_and(|key| table.inclusion(key).listed) => Some(Verdict::Saved),
        (Stage::Saving, _) if key.is_some_and(|key| table.is_firm(key, threshold)) => Some(Verdict::Saved),
        (Stage::Saving | Stage::Sealed | Stage::Decided, Some(candidate))
            if candidate.is_certified(threshold) =>
        {
            None
        }
        (_, Some(candidate)) if candidate.is_invalid(threshold) => Some(Verdict::Invalid),
        (Stage::Listed, _) if rivals.any(|rival| table.inclusion(rival).listed || table[rival].is_held()) => {
            Some(Verdict::Conflict)
        }
        (Stage::Listed, _) => Some(Verdict::Late),
        _ => rivals.any(|rival| table[rival].passes.len() == threshold.size()).then_some(Verdict::Conflict),
    }
    .map(Answer::Verdict)
}
