//! Answering peers' requests for batches and ids. All is in memory, so the answer goes at once and nothing is kept.

use crate::lanes::KnownBatch;
use crate::message::{Message, Order, RUN_BATCHES_MAX, RUN_BYTES_MAX, WANT_IDS_MAX, run, runs};
use crate::{Context, Handled, Lanes, Misbehaviour, Table, ensure};
use gridsum_protocol::compact::Form;
use gridsum_protocol::lane::{Body, Entry};
use gridsum_protocol::{Operator, ReportId};

/// Answers a [`Message::Pull`] with a run, here meaning consecutive batches of one lane in one message. `order` is the
/// part of the request that says how many bytes the peer wants, and whether it wants every id. If that is more
/// than a run holds, it gets several.
pub(in crate::sync) fn send_run<'a>(
    to: Operator,
    batches: impl Iterator<Item = &'a KnownBatch>,
    order: Order,
    table: &Table,
    cx: &mut Context,
) -> Handled {
    if order.bytes as usize > RUN_BYTES_MAX {
        return send_runs(to, batches, order, table, cx);
    }
    let run = run(batches.map(|batch| form(batch, order, table, cx)), order);
    send(to, vec![run], order, cx)
}

/// Answers a [`Message::Backfill`] with as many runs as its order takes, so that a far peer needs few round trips.
pub(in crate::sync) fn send_runs<'a>(
    to: Operator,
    batches: impl Iterator<Item = &'a KnownBatch>,
    order: Order,
    table: &Table,
    cx: &mut Context,
) -> Handled {
    let runs = runs(batches.map(|batch| form(batch, order, table, cx)), order);
    send(to, runs, order, cx)
}

/// Unless the peer wants every id, those of reports with `f + 1` passes are left out. Such a report is in an honest
/// lane, from which the peer will know it. A liar's inventions are not, so their ids are sent.
fn form(batch: &KnownBatch, order: Order, table: &Table, cx: &Context) -> Form {
    let passes = |entry: &Entry| table.find(entry).map_or(0, |key| table[key].passes.len());
    let is_known = |entry: &Entry| !order.whole && passes(entry) >= cx.threshold.witnesses();
    table.prefetch(batch.passes.unpack().iter().map(|key| key.0));
    // A known batch holds keys into the table in place of ids. `restore` makes it again as its author signed it.
    let whole = batch.restore(table);
    if let Body::Attested { passes, .. } = &whole.body {
        table.prefetch(passes.iter().map(|entry| entry.slot));
    }
    Form::new(whole, is_known)
}

/// Only the last run has the request's number, so that the peer does not ask again for what is on its way.
///
/// If there are no batches the run is empty, so that the peer can turn to another. The request is then counted as
/// `Unanswerable`, which is no sign of a fault: honest peers cause it too.
fn send(to: Operator, runs: Vec<Vec<Form>>, order: Order, cx: &mut Context) -> Handled {
    let handled = ensure(runs.iter().any(|run| !run.is_empty()), Misbehaviour::Unanswerable);
    for (to_come, batches) in (0..runs.len()).rev().zip(runs) {
        cx.send(to, Message::Run { request: if to_come == 0 { order.request } else { 0 }, batches });
    }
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
        let passes = if gaps.is_empty() { continue } else { batch.passes.unpack() };
        for &position in gaps {
            let key = passes.get(usize::from(position)).ok_or(Misbehaviour::MalformedRequest)?;
            ids.push(table.id(*key));
        }
    }
    ensure(ids.len() == count, Misbehaviour::Unanswerable)?;
    Ok(ids)
}
