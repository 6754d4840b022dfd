//! Collects the events of a history while a run plays. A run has one thread to itself, so the tape is that thread's.

use super::event::{Event, ReportName};
use crate::stock::{Pick, Stock};
use gridsum_aggregator::{Action, Seat};
use gridsum_node::FaultHook;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::{Interval, Operator, OperatorSet, Slice};
use parking_lot::Mutex;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The events of each slice of each interval, each with its operator.
pub(super) type Tape = BTreeMap<(Interval, Slice), Vec<(u8, Event)>>;

pub(super) struct Recording {
    stock: Arc<Stock>,
    honest: OperatorSet,
    pub tape: Tape,
    /// Where reports were damaged while some were still on their way to the disk.
    pub damaged_while_unsynced: BTreeSet<(Interval, Operator)>,
}

thread_local! {
    static RECORDING: RefCell<Option<Recording>> = const { RefCell::new(None) };
}

/// Records the honest operators while `play` runs on this thread.
pub(super) fn record<T>(stock: Arc<Stock>, honest: OperatorSet, play: impl FnOnce() -> T) -> (T, Recording) {
    let (tape, damaged_while_unsynced) = Default::default();
    RECORDING.set(Some(Recording { stock, honest, tape, damaged_while_unsynced }));
    let outcome = play();
    (outcome, RECORDING.take().expect("nothing else takes the recording"))
}

/// Notes that an operator's reports have been overwritten, and whether some of them may come back for all that.
pub(crate) fn note_damage(operator: Operator, interval: Interval, has_unsynced: bool) {
    if_recording(operator, |it| {
        it.damaged_while_unsynced.extend(has_unsynced.then_some((interval, operator)))
    });
}

/// Notes a verdict as it leaves a node.
pub(crate) fn hear(operator: Operator, interval: Interval, pick: Pick, verdict: Verdict) {
    if_recording(operator, |Recording { stock, tape, .. }| {
        let report = ReportName(pick.meter, stock.report(pick).report.id());
        let event = Event::Answered { report, saved: verdict == Verdict::Saved };
        tape.entry((interval, stock.slice_of(pick.meter))).or_default().push((operator.0, event));
    });
}

/// The hook of one process that does not lie. It changes nothing, and does nothing unless a history is being recorded.
#[derive(Default)]
pub(crate) struct Recorder {
    seats: Mutex<BTreeMap<Interval, Arc<Seat>>>,
}

impl FaultHook for Recorder {
    /// A record that the log did not give back was never synced, so nothing can have come of it. It is taken off the
    /// tape. Whatever did leave the node stays, and the model refuses it if it rested on such a record.
    fn round_opened(&self, seat: &Arc<Seat>, interval: Interval, records: usize) {
        self.seats.lock().insert(interval, seat.clone());
        let me = seat.me.operator;
        if_recording(me, |recording| {
            let (events, mut seen) = (recording.tape.entry((interval, seat.me.slice)).or_default(), 0);
            events.retain(|(operator, event)| {
                if *operator != me.0 || matches!(event, Event::Answered { .. } | Event::Restarted) {
                    return true;
                }
                seen += usize::from(event.is_record());
                seen <= records
            });
            if seen > 0 {
                events.push((me.0, Event::Restarted));
            }
        });
    }

    fn action(&self, interval: Interval, action: &Action) {
        let Some(seat) = self.seats.lock().get(&interval).cloned() else { return };
        if_recording(seat.me.operator, |recording| {
            let event = match action {
                Action::Record(record) => Event::of_record(record, &seat, interval),
                Action::Counted(counted) => Some(Event::of_list(counted)),
                _ => None,
            };
            let Some(event) = event else { return };
            recording.tape.entry((interval, seat.me.slice)).or_default().push((seat.me.operator.0, event));
        });
    }
}

fn if_recording(operator: Operator, note: impl FnOnce(&mut Recording)) {
    RECORDING.with_borrow_mut(|recording| {
        recording.as_mut().filter(|recording| recording.honest.contains(operator)).map(note)
    });
}
