//! Changing the roster: the utility's and the operators' part, and the part that a real node's epochs thread plays with its files.

use crate::machine::Machine;
use crate::plan::Plan;
use crate::stock::Stock;
use crate::town::Term;
use commonware_runtime::{Clock, Spawner, Supervisor};
use gridsum_node::worker::{Seating, Worker};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Long enough that a restarted worker is without its roster for a moment, while rounds are due.
const PERIOD: Duration = Duration::from_millis(400);

/// Keeps a worker in its seats. If it is the one that the utility talks to, also hands it the change, and then
/// the consent.
pub(crate) fn start(
    machine: &Machine,
    plan: &Plan,
    stock: &Arc<Stock>,
    host: usize,
    worker: &Arc<Worker<Machine>>,
    seating: Seating,
) {
    let (peer, stock, worker) = (plan.hosts[host], stock.clone(), worker.clone());
    let mut submitted = if plan.amendment_to == Some(host) { 0 } else { stock.amendments.len() };
    machine.child("epochs").spawn(async move |machine| {
        let mut seated = BTreeSet::from([0]);
        loop {
            machine.sleep(PERIOD).await;
            let needed = worker.membership.terms_needed(worker.now());
            for &term in needed.difference(&seated) {
                let history = worker.membership.configuration().history;
                let holding =
                    history.adoptions().iter().filter(|adoption| history.holds_from(adoption) <= term);
                seating.take_seat(term, stock.seat(peer, Term::after(holding.count())));
            }
            seated.difference(&needed).for_each(|&term| seating.leave_seat(term));
            seated = needed;
            if let Some(next) = stock.amendments.get(submitted) {
                submitted += usize::from(worker.amendments.submit(next.clone()).await.is_ok());
            }
        }
    });
}
