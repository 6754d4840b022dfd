//! Putting a liar around a worker.

use crate::log;
use crate::machine::{Machine, ORIGIN_MS, elapsed_ms};
use crate::plan::{Plan, Role};
use crate::stock::Stock;
use commonware_runtime::{Clock, Spawner, Supervisor};
use gridsum_liars::{Liar, Orders, Strategy};
use gridsum_node::{NoTap, Tap};
use gridsum_protocol::Operator;
use std::sync::Arc;
use std::time::Duration;

/// What an operator's worker is to be tapped with. A liar is kept going by a task on its machine.
pub(crate) fn tap(machine: &Machine, plan: &Plan, stock: &Stock, operator: Operator) -> Arc<dyn Tap> {
    let Role::Liar(strategy) = plan.role(operator) else { return Arc::new(NoTap) };
    let liars = plan.operators(|role| matches!(role, Role::Liar(_)));
    let keys = liars.iter().map(|liar| (liar, stock.secrets[liar.index()].signing.clone())).collect();
    let liar = Arc::new(Liar::new(plan.seed));
    let tap = liar.clone();
    machine.child("liar").spawn(move |machine| lie(machine, liar, Orders { strategy, keys }));
    tap
}

async fn lie(machine: Machine, liar: Arc<Liar>, orders: Orders) {
    let name = match orders.strategy {
        Strategy::Equivocate => "lies.equivocate",
        Strategy::BadSums => "lies.bad_sums",
        Strategy::AckAndDrop => "lies.ack_and_drop",
        Strategy::Censor => "lies.censor",
        Strategy::Phantom => "lies.phantom",
        Strategy::Probe => "lies.probe",
        Strategy::Stall => "lies.stall",
        Strategy::Flood => "lies.flood",
        Strategy::Filibuster => "lies.filibuster",
        Strategy::Shun => "lies.shun",
        Strategy::All => "lies.all",
    };
    // A flood at full rate would cost more than all the other seeds together.
    let period_ms = gridsum_liars::TICK_MS * if orders.strategy == Strategy::Flood { 25 } else { 2 };
    loop {
        let score = liar.tick(ORIGIN_MS + elapsed_ms(machine.world()), Some(&orders));
        log::count(name, score.sent);
        log::count("lies.seen_to_arrive", score.heard);
        machine.sleep(Duration::from_millis(period_ms)).await;
    }
}
