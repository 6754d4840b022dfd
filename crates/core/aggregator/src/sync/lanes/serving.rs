//! Answering peers' requests for batches and ids. All is in memory, so the answer goes at once and nothing is kept.

use crate::lanes::KnownBatch;
use crate::message::{Message, Order, RUN_BATCHES_MAX, WANT_IDS_MAX, run};
use crate::{Context, Handled, Lanes, Misbehaviour, Table, ensure};
use gridsum_protocol::compact::Form;
use gridsum_protocol::lane::Entry;
use gridsum_protocol::{Operator, ReportId};

/// Answers a peer's request with a run, here meaning consecutive batches of one lane in one message. `order` is the
/// part of the request that says how many bytes the peer wants, and whether it wants every id.
///
/// If there are no batches the run is empty, so that the peer can turn to another. The request is then counted as
/// `Unanswerable`, which is no sign of a fault: honest peers cause it too.
///
/// Unless the peer wants every id, those of reports with `f + 1` passes are left out. Such a report is in an honest
/// lane, from which the peer will know it. A liar's inventions are not, so their ids are sent.
pub(in crate::sync) fn send_run<'a>(
    to: Operator,
    batches: impl Iterator<Item = &'a KnownBatch>,
    order: Order,
    table: &Table,
    cx: &mut Context,
) -> Handled {
    let passes = |entry: &Entry| table.find(entry).map_or(0, |key| table[key].passes.len());
    let is_known = |entry: &Entry| !order.whole && passes(entry) >= cx.threshold.witnesses();
    // A known batch holds keys into the table in place of ids. `restore` makes it again as its author signed it.
    let batches = run(batches.map(|batch| Form::new(batch.restore(table), is_known)), order);
    let handled = ensure(!batches.is_empty(), Misbehaviour::Unanswerable);
    cx.send(to, Message::Run { request: order.request, batches });
    handled
}

/// The ids that a [`Message::WantIds`] asks for, from this operator's own lane.
pub(in crate::sync) fn own_ids(
    after: u32,
    gaps: &[Vec<u16>],
    lanes: &Lanes,
    table: &Table,
    cx: &Context,
) -> Result<Vec<ReportId>, Misbehaviour> {
    let (count, mut ids) = (gaps.iter().map(Vec::len).sum::<usize>(), Vec::new());
    ensure(count <= WANT_IDS_MAX, Misbehaviour::MalformedRequest)?;
    for (batch, gaps) in lanes.followed(cx.me, after).zip(gaps).take(RUN_BATCHES_MAX) {
        for &position in gaps {
            let key = batch.passes.get(usize::from(position)).ok_or(Misbehaviour::MalformedRequest)?;
            ids.push(table[*key].id);
        }
    }
    ensure(ids.len() == count, Misbehaviour::Unanswerable)?;
    Ok(ids)
}
