//! Changing the roster and the committee: the utility's part, and the part that a real node plays with its operator's
//! files. Whether rows deserve a signature is the register's to judge, and has tests of its own.

use crate::host::Host;
use crate::log;
use crate::machine::{Machine, ORIGIN_MS};
use crate::stock::{SCHEDULE, Stock};
use crate::succession::ANNOUNCEMENT;
use crate::town::Term;
use commonware_runtime::{Clock, Spawner, Supervisor};
use gridsum_node::membership::{Confirmation, MembershipWriter, Preparation};
use gridsum_node::worker::Worker;
use gridsum_protocol::Interval;
use gridsum_protocol::amendment::{Amendment, Change};
use gridsum_protocol::application::Application;
use gridsum_protocol::certificate::Ground;
use gridsum_protocol::committee::Committee;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Long enough that a restarted worker is without its roster for a moment, while rounds are due.
const PERIOD: Duration = Duration::from_millis(400);

/// How long before the close of its interval the operators approve the handover.
const APPROVING_MS: u64 = 2_500;

/// Keeps a worker in its seats, and gives it its operator's grounds. If it is the one that the utility talks to, also
/// applies for each change of the roster in turn.
pub(crate) fn start(
    machine: &Machine,
    host: &Arc<Host>,
    worker: &Arc<Worker<Machine>>,
    membership_writer: MembershipWriter,
) {
    let (host, worker) = (host.clone(), worker.clone());
    machine.child("epochs").spawn(async move |machine| {
        let mut seated = BTreeSet::from_iter(host.has_first_secrets().then_some(0));
        prepare(&worker, &membership_writer, approve(&host, &worker, &membership_writer));
        loop {
            machine.sleep(PERIOD).await;
            reseat(&host, &worker, &membership_writer, &mut seated);
            prepare(&worker, &membership_writer, approve(&host, &worker, &membership_writer));
            let applied = worker.amendments.applied();
            let confirmed = applied.map(|applied| applied.application.digest());
            membership_writer.confirm(confirmed.map(|application| Confirmation {
                application,
                head: worker.membership.configuration().history.next_place(),
                ground: Ground::Register,
                is_urgent: false,
            }));
            if host.plan.amendment_to == Some(host.index) {
                apply(&host.stock, &worker).await;
            }
        }
    });
}

/// Every operator comes to approve the handover, and some a rival too. A newcomer needs its committee from the start,
/// to find its peers, and has no signature to give.
fn approve(
    Host { plan, stock, index, .. }: &Host,
    worker: &Worker<Machine>,
    membership_writer: &MembershipWriter,
) -> Vec<Arc<Committee>> {
    let Some(handover) = plan.handover else { return Vec::new() };
    let adopted = worker.membership.configuration().history.adoptions().len();
    let rivals = stock.rivals.iter().zip(handover.backers).filter(|(_, backers)| {
        backers.contains(plan.hosts[*index].operator) && handover.rivals_at.is_some_and(|at| at <= adopted)
    });
    let rivals: Vec<_> = rivals.map(|(rival, _)| rival).collect();
    log::count("epochs.rivals_approved", rivals.len() as u64);
    let next = stock.committee(Term::HandedOver);
    let is_due = Term::after(adopted) >= Term::after(2)
        && worker.now() + APPROVING_MS >= ORIGIN_MS + SCHEDULE.close(ANNOUNCEMENT);
    let approved = rivals.into_iter().chain((is_due || plan.is_newcomer(*index)).then_some(next));
    let approved: Vec<_> = approved.cloned().collect();
    membership_writer.approve(approved.clone());
    approved
}

/// The stock's seats come with their pads, so a worker is prepared at once for every change that it knows of.
fn prepare(worker: &Worker<Machine>, membership_writer: &MembershipWriter, approved: Vec<Arc<Committee>>) {
    let history = worker.membership.configuration().history;
    let handover = |next: Arc<Committee>| (history.step_towards(&next).digest(), next);
    let applied = worker.amendments.applied().and_then(|applied| applied.application.run.last().copied());
    let changes = approved
        .into_iter()
        .map(handover)
        .chain(applied.map(|last| (last, history.committee_chain().newest().clone())));
    membership_writer.prepare(
        changes.map(|(change, committee)| Preparation { change, committee, is_patient: false }).collect(),
    );
}

/// Hands in the change of the roster that comes next, unless it waits already.
async fn apply(stock: &Stock, worker: &Worker<Machine>) {
    let head = worker.membership.configuration().history.next_place();
    let Some(Change::Roster(rows)) = stock.amendments.get(head.sequence as usize).map(Amendment::change)
    else {
        return;
    };
    if worker.amendments.applied().is_none_or(|applied| applied.application.head != head) {
        let (application, mut run) = Application::sign(ORIGIN_MS, head, [rows.clone()], &stock.utility);
        // Whatever made it fail, the next try is in a moment.
        let _ = worker.amendments.submit(application, run.remove(0)).await;
    }
}

fn reseat(
    host: &Host,
    worker: &Worker<Machine>,
    membership_writer: &MembershipWriter,
    seated: &mut BTreeSet<Interval>,
) {
    let (membership, peer) = (&worker.membership, host.plan.hosts[host.index]);
    let (needed, history) = (membership.terms_needed(worker.now()), membership.configuration().history);
    for &from in &needed {
        let holding = history.adoptions().iter().filter(|adoption| history.holds_from(adoption) <= from);
        let term = Term::after(holding.count());
        if (term == Term::HandedOver || host.has_first_secrets()) && seated.insert(from) {
            membership_writer.take_seat(from, host.stock.seat(peer, term));
        }
    }
    seated.extract_if(.., |from| !needed.contains(from)).for_each(|from| membership_writer.leave_seat(from));
    if host.has_first_secrets() && membership.committee_at(membership.oldest_live()).terms().epoch > 0 {
        log::count("epochs.secrets_erased", 1);
        log::trace(format_args!("the first epoch's secrets are erased"));
        host.erase_first_secrets();
    }
}
