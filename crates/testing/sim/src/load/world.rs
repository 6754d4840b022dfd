//! Playing a trial: seven workers, each behind its link.

use super::city::HACKED_EVERY;
use super::cost::Cost;
use super::host::Host;
use super::{CLOSE_MS, CUTOFF_MS, City, METERS, Measure, Path, Trial, tags};
use crate::machine::elapsed_ms;
use bytes::Bytes;
use commonware_runtime::Clock;
use commonware_runtime::deterministic::Context;
use gridsum_protocol::Operator;
use parking_lot::Mutex;
use rand::RngExt;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub(super) const ONE_WAY_MS: u64 = 25;
const STEP_MS: u64 = 5;
/// A trial ends this long after the cutoff, with totals or without.
const PATIENCE_MS: u64 = 120_000;
/// Gateways' connections to each node, which come after the peers' two each.
const GATEWAYS: Range<usize> = 14..22;
/// A link drops datagrams once it has so much of them waiting.
const BUFFER_MS: u64 = 100;
const ACCIDENT_MS: u64 = 5_000;
/// CoAP's first timeout. It doubles with each try.
const RESEND_MS: Range<u64> = 2_000..3_000;
/// When hacked meters strike, so that they are just on time.
const STRIKE_MS: Range<u64> = CUTOFF_MS - 2_000..CUTOFF_MS - 100;

pub(super) enum Cargo {
    Report {
        meter: usize,
        tries: u32,
    },
    Message {
        from: Operator,
        bytes: Bytes,
        urgent: bool,
    },
    /// A message that has crossed the link, and waited for the round's thread.
    Read {
        from: Operator,
        bytes: Bytes,
    },
}

/// What is on its way to each operator, by when it gets there.
pub(super) type Agenda = Arc<Mutex<BTreeMap<u64, Vec<(Operator, Cargo)>>>>;

struct World<'a> {
    context: Context,
    trial: &'a Trial,
    city: &'a Arc<City>,
    agenda: Agenda,
    hosts: Vec<Host>,
    measure: Measure,
}

pub(super) async fn play(context: Context, trial: &Trial, city: &Arc<City>) -> Measure {
    let (agenda, mut hosts) = (Agenda::default(), Vec::new());
    for operator in city.committee.threshold().operators() {
        hosts.push(Host::start(&context, (operator, Duration::ZERO), trial, city, &agenda, None).await);
    }
    let mut world = World { context, trial, city, agenda, hosts, measure: Measure::default() };
    world.plan_sending();
    while world.measure.close_ms.is_none() && elapsed_ms(&world.context) < CLOSE_MS + CUTOFF_MS + PATIENCE_MS
    {
        world.context.sleep(Duration::from_millis(STEP_MS)).await;
        let now_ms = elapsed_ms(&world.context);
        world.have_accidents(now_ms).await;
        world.step(now_ms);
    }
    // The archive notes totals a moment before it can serve them.
    world.context.sleep(Duration::from_secs(1)).await;
    if let Some(totals) = world.hosts[city.honest[0].index()].worker.archive().totals(0).await {
        totals.verify(&city.committee).expect("a quorum signed the totals");
        let (wh, counted) = (totals.statements[0].wh(), totals.statements[0].counted);
        assert!(wh.is_none_or(|wh| wh == counted as i64), "each meter read 1 Wh");
        world.measure.counted = counted as f64 / city.parcels.len() as f64;
    }
    world.measure
}

impl World<'_> {
    fn plan_sending(&mut self) {
        for meter in 0..self.city.parcels.len() {
            let mut at_ms = self.context.random_range(self.trial.sending_ms.clone());
            for host in &self.hosts {
                let is_first = host.operator == self.city.honest[0];
                match self.trial.path {
                    Path::Scattered => at_ms = self.context.random_range(self.trial.sending_ms.clone()),
                    Path::Hoarded if meter.is_multiple_of(HACKED_EVERY) => match is_first {
                        true => at_ms = self.context.random_range(STRIKE_MS),
                        false => continue,
                    },
                    Path::Bypassing if is_first && meter % 7 < 2 => continue,
                    _ => {}
                }
                self.plan(CLOSE_MS + at_ms + ONE_WAY_MS, host.operator, Cargo::Report { meter, tries: 0 });
            }
        }
    }

    async fn have_accidents(&mut self, now_ms: u64) {
        let from_ms = CLOSE_MS + self.trial.sending_ms.start.midpoint(self.trial.sending_ms.end);
        for (&accident, &victim) in self.trial.accidents.iter().zip(&self.city.honest[1..]) {
            let host = &mut self.hosts[victim.index()];
            host.suffer(accident, (from_ms..from_ms + ACCIDENT_MS).contains(&now_ms));
            if host.needs_restart(now_ms) {
                *host = Host::start(
                    &self.context,
                    (victim, Duration::ZERO),
                    self.trial,
                    self.city,
                    &self.agenda,
                    Some(host),
                )
                .await;
                self.measure.restarts += 1;
            }
        }
    }

    fn step(&mut self, now_ms: u64) {
        let due: Vec<_> = self.agenda.lock().extract_if(..=now_ms, |_, _| true).flat_map(|it| it.1).collect();
        due.into_iter().for_each(|(to, cargo)| self.arrive(now_ms, to, cargo));
        self.city.committee.threshold().operators().for_each(|to| self.carry(now_ms, to));
        if now_ms < CLOSE_MS + CUTOFF_MS && now_ms % 100 < STEP_MS {
            self.measure.behind = self.measure.behind.max(self.behind());
        }
        let has_totals = |operator: &Operator| self.hosts[operator.index()].worker.archive().is_published(0);
        let is_done = self.city.honest.iter().all(has_totals);
        self.measure.close_ms = is_done.then(|| now_ms.saturating_sub(CLOSE_MS + CUTOFF_MS));
    }

    fn behind(&self) -> f64 {
        let entries = |reader: Operator, author: Operator| {
            let progress = self.hosts[reader.index()].worker.progress();
            progress.get(&0).map_or(0, |it| it.lane_entries[author.index()])
        };
        let lag =
            |&author: &Operator| entries(author, author).saturating_sub(entries(self.city.honest[0], author));
        f64::from(self.city.honest.iter().map(lag).max().unwrap_or(0)) / self.city.parcels.len() as f64
    }

    fn arrive(&mut self, now_ms: u64, to: Operator, cargo: Cargo) {
        let (host, scale) = (&mut self.hosts[to.index()], self.city.scale());
        match cargo {
            Cargo::Read { from, bytes } if self.trial.path == Path::TwoFaced => {
                host.inbox.deliver(self.city.link_key(from), tags::shorten(bytes, scale))
            }
            Cargo::Read { from, bytes } => host.inbox.deliver(self.city.link_key(from), bytes),
            Cargo::Message { from, ref bytes, urgent } => {
                host.link.push(2 * from.index() + usize::from(urgent), Cost::of(bytes, scale).bytes, cargo)
            }
            Cargo::Report { meter, tries }
                if self.trial.path == Path::Datagrams && host.link.backlog_ms(GATEWAYS) > BUFFER_MS =>
            {
                let at_ms = now_ms + (self.context.random_range(RESEND_MS) << tries);
                if at_ms <= CLOSE_MS + CUTOFF_MS {
                    self.plan(at_ms, to, Cargo::Report { meter, tries: tries + 1 });
                }
            }
            Cargo::Report { meter, .. } => {
                let bytes = self.city.parcels[meter].report().len() as u64 * scale;
                host.link.push(GATEWAYS.start + meter % GATEWAYS.len(), bytes, cargo);
            }
        }
    }

    fn carry(&mut self, now_ms: u64, to: Operator) {
        let mut meters = Vec::new();
        for cargo in self.hosts[to.index()].link.carry(STEP_MS) {
            match cargo {
                Cargo::Report { meter, .. } => meters.push(meter),
                Cargo::Message { from, bytes, .. } | Cargo::Read { from, bytes } => {
                    let cost = Cost::of(&bytes, self.city.scale());
                    if to == self.city.honest[0] {
                        let is_liar = self.trial.liars.is_some() && self.city.suspects.contains(&from);
                        let kind = if is_liar { "from liars" } else { cost.kind };
                        *self.measure.bytes.entry(kind).or_default() += cost.bytes as f64 / METERS as f64;
                    }
                    let at_ms = self.hosts[to.index()].schedule(now_ms, from, cost.thread_us);
                    self.plan(at_ms, to, Cargo::Read { from, bytes });
                }
            }
        }
        self.hosts[to.index()].upload(now_ms, (self.city, self.trial.path), &meters);
    }

    fn plan(&self, at_ms: u64, to: Operator, cargo: Cargo) {
        self.agenda.lock().entry(at_ms).or_default().push((to, cargo));
    }
}
