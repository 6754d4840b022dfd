//! Changing the roster: the utility's part, and the part that a real node's usher plays with its files.

use crate::machine::Machine;
use crate::plan::Plan;
use crate::stock::{Stock, Term};
use commonware_runtime::{Clock, Spawner, Supervisor};
use gridsum_node::worker::Worker;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Long enough that a restarted worker is without its roster for a moment, while rounds are due.
const PERIOD: Duration = Duration::from_millis(400);

/// Keeps a worker in its seats. If it is the one that the utility talks to, also hands it the amendment.
pub(crate) fn start(
    machine: &Machine,
    plan: &Plan,
    stock: &Arc<Stock>,
    host: usize,
    worker: &Arc<Worker<Machine>>,
) {
    let (peer, stock, worker) = (plan.hosts[host], stock.clone(), worker.clone());
    let mut unsubmitted = plan.amendment_to == Some(host);
    machine.child("usher").spawn(async move |machine| {
        let mut seated = BTreeSet::from([0]);
        loop {
            machine.sleep(PERIOD).await;
            let needed = worker.terms_needed();
            for &term in needed.difference(&seated) {
                worker.take_seat(term, stock.seat(peer, if term == 0 { Term::First } else { Term::Amended }));
            }
            seated.difference(&needed).for_each(|&term| worker.leave_seat(term));
            seated = needed;
            unsubmitted = unsubmitted && worker.submit(stock.amendment.clone()).await.is_err();
        }
    });
}
