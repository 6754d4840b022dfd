//! Sending a far peer, unasked, the reports that perhaps only this operator has.
//!
//! To fetch one takes up to five crossings of the link: the batch, the request for its ids and the reply, and the same for its
//! reports. Peers cannot wait that long for a far operator before they seal. A push takes one crossing.

use crate::message::{FETCH_REPORTS_MAX, PUSH, PUSHES_MAX};
use crate::sync::{Local, Statuses};
use crate::{Key, Owner, Task, Uptime};
use gridsum_protocol::OperatorSet;
use std::collections::VecDeque;

#[derive(Default)]
pub(in crate::sync) enum Pusher {
    #[default]
    BeforeTheEnd,
    /// By then, a near peer will have said that it has so many batches of this operator's lane. It asks for what it lacks.
    /// These peers have yet to be looked at. One that is held back must wait.
    Due(Uptime, u32, OperatorSet),
}

impl Pusher {
    /// Adds the jobs that read those reports, once it is time.
    pub fn tick(&mut self, tasks: &mut VecDeque<(Owner, Task)>, statuses: &Statuses, local: &Local) {
        let Local { table, cx, .. } = local;
        let own = local.lanes.lane(cx.me);
        let (batches, free) = match self {
            Self::BeforeTheEnd if own.has_ended() => {
                return *self =
                    Self::Due(cx.now() + cx.tuning.retry_ms, own.head().batches, cx.others().collect());
            }
            Self::Due(at, batches, peers) if cx.now() >= *at && local.state.stage.takes_part() => {
                let free = OperatorSet(peers.0 & !local.state.held_back.0);
                peers.0 &= !free.0;
                (*batches, free)
            }
            _ => return,
        };
        let is_behind =
            |peer: &_| statuses.latest(*peer).is_some_and(|it| it.heads[cx.me.index()].batches < batches);
        let far = statuses.alive(cx).iter().filter(|peer| free.contains(*peer));
        let far = Vec::from_iter(far.filter(is_behind));
        if far.is_empty() {
            return;
        }
        let is_lone = |&key: &Key| {
            table[key].passes.contains(cx.me) && table[key].passes.len() < cx.threshold.witnesses()
        };
        let most = PUSHES_MAX * FETCH_REPORTS_MAX;
        let lone = Vec::from_iter(table.keys().filter(is_lone).take(most + 1));
        // Any more are a late burst, which peers have too, and whose passes need the link.
        for keys in lone.chunks(FETCH_REPORTS_MAX).filter(|_| lone.len() <= most) {
            let serve = |to| Task::Serve { to, request: PUSH, reports: table.locate(keys.iter().copied()) };
            tasks.extend(far.iter().map(|&to| (Owner::Peer(to), serve(to))));
        }
    }
}
