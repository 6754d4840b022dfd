//! Asks every worker where it stands, and works out who a late total is waiting for, and whether readings arrive.
//!
//! A status is one operator's unsigned word. So nothing is held against a worker unless it says so itself, does
//! not answer, or is named by more operators than can be lying.

mod gateways;
mod readings;

pub use gateways::GatewayHealth;
pub use readings::CoverageHealth;

use crate::now_ms;
use crate::reader::Reader;
use crate::uplink::probe;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::status::{Dropped, Load, OpenInterval, PeerStatus, Phase, Status};
use gridsum_protocol::{Interval, Operator, Slice, UnixMs};
use serde::Serialize;
use std::fmt;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(5);
/// A clock that is further off than this is worth a remark.
const CLOCK_OFFSET_MAX_MS: u64 = 1_000;
/// However short the intervals, there is this long to notice an overload.
const OVERLOAD_SHOWN_MS_MIN: u64 = 300_000;

/// The state of a whole committee.
#[derive(Debug, Serialize)]
pub struct CommitteeHealth {
    /// The oldest interval whose totals are not known to be published.
    pub next: Interval,
    /// The time since its cutoff; negative before it.
    pub after_cutoff_ms: i64,
    /// Set if that is too long.
    pub late: Option<LateTotal>,
    /// Whether so few operators answered that all of them may be lying. If so, an empty `late` proves nothing.
    pub stale: bool,
    /// What the interval before `next` counted, if there is one and its totals can be had.
    pub readings: Option<CoverageHealth>,
    /// Every worker, in order.
    pub workers: Vec<WorkerHealth>,
    /// The gateways that the caller has asked about.
    pub gateways: Vec<GatewayHealth>,
    /// How many operators a total needs.
    pub quorum: usize,
}

/// Why a total is late.
#[derive(Debug, Serialize)]
pub struct LateTotal {
    /// The operators that hold it up. Each has a worker with `faults`.
    pub waiting_for: Vec<Operator>,
}

/// What is known of one worker.
#[derive(Debug, Serialize)]
pub struct WorkerHealth {
    /// Whose it is.
    pub operator: Operator,
    /// The operator's name in the committee file.
    pub name: String,
    /// Which of the operator's workers it is.
    pub worker: Slice,
    /// Its own account, if it gave one.
    pub status: Option<Status>,
    /// What seems to be wrong with it.
    pub faults: Vec<String>,
    /// Whether others are held up by it. One that only lacks its peers is a victim, and is not named.
    #[serde(skip)]
    awaited: bool,
}

impl CommitteeHealth {
    /// Asks all workers of the reader's operators at once.
    pub async fn take(reader: &Reader, late_after_ms: u64) -> Self {
        let committee = reader.committee();
        let ask = async |(operator, slice)| {
            let source = reader.source(operator, slice);
            let url = committee.worker(operator, slice).map_or("", |card| &card.url);
            let (answer, tcp, udp) = tokio::join!(
                tokio::time::timeout(PATIENCE, source.status()),
                probe::at_each_address_of(url, probe::by_tcp),
                probe::by_datagram(url)
            );
            let answer = answer.map_err(|_| format!("no answer within {} s", PATIENCE.as_secs()));
            let answer = answer.and_then(|answer| answer.map_err(|error| error.failure.to_string()));
            let mut worker = WorkerHealth::new(committee, operator, slice, answer);
            let is_up = worker.status.is_some();
            worker.faults.extend(unreached(tcp, udp).filter(|_| is_up));
            worker
        };
        let slices = |operator| (0..committee.slices()).map(move |slice| (operator, slice));
        let mut operators: Vec<_> = reader.sources(0).map(|source| source.operator()).collect();
        operators.sort_unstable();
        // The answers describe this moment, however long the last of them is waited for.
        let now = now_ms();
        let workers = futures::future::join_all(operators.into_iter().flat_map(slices).map(ask)).await;
        let mut survey = Self::new(reader.committee_chain(), committee, workers, now, late_after_ms);
        if let Some(last) = survey.next.checked_sub(1).filter(|_| !survey.stale) {
            survey.readings = CoverageHealth::fetch(reader, last).await;
        }
        survey
    }

    fn new(
        committee_chain: &CommitteeChain,
        committee: &Committee,
        mut workers: Vec<WorkerHealth>,
        now: UnixMs,
        late_after_ms: u64,
    ) -> Self {
        let witnesses = committee.threshold().witnesses();
        let statuses: Vec<_> = workers.iter().filter_map(|worker| worker.status.clone()).collect();
        let mut claims: Vec<_> =
            statuses.iter().filter(|s| s.worker == 0).map(|status| status.next).collect();
        claims.sort_unstable_by(|a, b| b.cmp(a));
        let next = claims.get(witnesses - 1).or(claims.last()).copied().unwrap_or(0);
        let stale = claims.len() < witnesses.min(workers.iter().filter(|worker| worker.worker == 0).count());
        let after_cutoff_ms = now.wrapping_sub(committee_chain.cutoff(next)) as i64;
        let is_late = !claims.is_empty() && after_cutoff_ms > late_after_ms as i64;
        let peers = |worker: &WorkerHealth| -> Vec<_> {
            let (operator, slice) = (worker.operator, worker.worker);
            statuses.iter().filter(|other| other.worker == slice && other.operator != operator).collect()
        };
        workers.iter_mut().for_each(|worker| worker.check_links(&peers(worker), witnesses));
        // Without a quorum, those who are there wait for each other too, through no fault of their own.
        if is_late && holding_up(&workers).len() < witnesses {
            workers.iter_mut().for_each(|worker| worker.check_pace(&peers(worker), witnesses, next));
        }
        let waiting_for = holding_up(&workers);
        let (late, quorum) = (is_late.then_some(LateTotal { waiting_for }), committee.threshold().quorum());
        Self { next, after_cutoff_ms, late, stale, readings: None, workers, gateways: Vec::new(), quorum }
    }
}

impl WorkerHealth {
    fn new(committee: &Committee, operator: Operator, worker: Slice, answer: Result<Status, String>) -> Self {
        let name = committee.member(operator).map(|member| member.name.clone()).unwrap_or_default();
        let fault = answer.as_ref().map_or_else(|error| Some(error.clone()), |status| status.trouble.clone());
        let overload =
            answer.as_ref().ok().and_then(|it| overload(&it.dropped, it.now_ms, committee.schedule()));
        let expiry = answer.as_ref().ok().and_then(|it| it.certificate_expires_ms?.warning(it.now_ms));
        let sat_out = answer.as_ref().ok().and_then(|it| it.sitting_out.first());
        let sat_out = sat_out.map(|interval| format!("sits out interval {interval}"));
        Self {
            operator,
            name,
            worker,
            awaited: answer.is_err(),
            status: answer.ok(),
            faults: fault.into_iter().chain(sat_out).chain(overload).chain(expiry).collect(),
        }
    }

    fn check_links(&mut self, peers: &[&Status], witnesses: usize) {
        let me = (self.operator, self.worker);
        let view =
            |other: &Status| other.peers.iter().find(|peer| (peer.operator, peer.worker) == me).cloned();
        self.blame("not heard by", peers, witnesses, |other| view(other).is_some_and(|peer| !peer.up));
        let differs = |other: &Status| view(other).is_some_and(|peer| peer.other_protocol.is_some());
        let others: Vec<_> =
            peers.iter().filter(|other| differs(other)).map(|other| other.operator).collect();
        if others.len() >= witnesses {
            self.faults.push(format!("its version cannot work with that of {}", list(&others)));
        }
        let offset = |peer: PeerStatus| peer.clock_offset_ms.filter(|_| peer.up);
        let mut offsets: Vec<_> = peers.iter().filter_map(|other| offset(view(other)?)).collect();
        offsets.sort_unstable();
        let median = offsets.get(offsets.len() / 2).filter(|_| offsets.len() >= witnesses);
        if let Some(ms) = median.filter(|ms| ms.unsigned_abs() > CLOCK_OFFSET_MAX_MS) {
            self.faults.push(format!("its clock is off by {:+.1} s", *ms as f64 / 1e3));
        }
    }

    fn check_pace(&mut self, peers: &[&Status], witnesses: usize, late: Interval) {
        let me = self.operator;
        let awaits = |other: &Status| open(other, late).is_some_and(|open| open.waiting_for.contains(&me));
        self.blame("awaited by", peers, witnesses, awaits);
    }

    fn blame(&mut self, what: &str, peers: &[&Status], witnesses: usize, says: impl Fn(&Status) -> bool) {
        let operators: Vec<_> = peers.iter().filter(|peer| says(peer)).map(|peer| peer.operator).collect();
        if operators.len() >= witnesses {
            self.faults.push(format!("{what} {}", list(&operators)));
            self.awaited = true;
        }
    }
}

/// The ways by which a server that has answered cannot be reached.
fn unreached(tcp: Result<(), String>, udp: Result<(), String>) -> impl Iterator<Item = String> {
    [("TCP", tcp), ("UDP", udp)]
        .into_iter()
        .filter_map(|(way, it)| Some(format!("over {way}: {}", it.err()?)))
}

/// Says so if the last burst, or the one before, overflowed a socket.
fn overload(dropped: &Dropped, now: UnixMs, schedule: &Schedule) -> Option<String> {
    let Dropped { datagrams, connections, last_ms } = *dropped;
    let ago_ms = now.saturating_sub(last_ms?);
    (ago_ms <= schedule.interval_ms.saturating_mul(2).max(OVERLOAD_SHOWN_MS_MIN)).then(|| {
        let ago = ago_ms / 1000;
        format!("overloaded {ago} s ago; its kernel has dropped {datagrams} datagrams and {connections} connections")
    })
}

fn holding_up(workers: &[WorkerHealth]) -> Vec<Operator> {
    let mut operators: Vec<_> = workers.iter().filter(|w| w.awaited).map(|w| w.operator).collect();
    operators.dedup();
    operators
}

fn open(status: &Status, interval: Interval) -> Option<&OpenInterval> {
    status.intervals.iter().find(|open| open.interval == interval)
}

fn list(operators: &[Operator]) -> String {
    operators.iter().map(Operator::to_string).collect::<Vec<_>>().join(", ")
}

impl fmt::Display for CommitteeHealth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name_width =
            self.workers.iter().map(|worker| worker.name.chars().count()).max().unwrap_or(0).max(4);
        writeln!(f, "operator  worker  {:name_width$}  {:10}  saved  load  trouble", "name", "step")?;
        for WorkerHealth { operator, name, worker, status, faults, .. } in &self.workers {
            let round = status.as_ref().and_then(|status| open(status, self.next));
            let (step, saved) = match (status, round) {
                (_, Some(round)) => (round.phase.to_string(), format!("{}%", round.saved_percent)),
                (Some(status), None) if status.next > self.next => (Phase::Done.to_string(), "-".into()),
                (Some(_), None) => ("idle".into(), "-".into()),
                (None, None) => ("?".into(), "-".into()),
            };
            let load =
                status.as_ref().and_then(|it| it.load).map_or("-".into(), |it| format!("{}%", it.percent));
            let line = format!(
                "{operator:<8}  {worker:<6}  {name:name_width$}  {step:10}  {saved:>5}  {load:>4}  {}",
                faults.join("; ")
            );
            writeln!(f, "{}", line.trim_end())?;
        }
        self.gateways.iter().try_for_each(|gateway| writeln!(f, "{gateway}"))?;
        if self.stale && self.late.is_none() {
            return Ok(());
        }
        writeln!(f)?;
        self.readings.iter().try_for_each(|readings| write!(f, "{readings}"))?;
        let loads =
            self.workers.iter().filter_map(|it| Some((it.status.as_ref()?.load?, it.operator, it.worker)));
        if let Some((Load { percent, meters_max }, operator, worker)) =
            loads.max_by_key(|(it, ..)| it.percent)
        {
            let advice =
                if percent >= Load::WARNING_PERCENT { " Give it more cores, or add workers." } else { "" };
            writeln!(
                f,
                "Operator {operator}'s worker {worker} is the busiest: it needs {percent}% of the time to the \
                 deadline, and could carry about {meters_max} meters.{advice}"
            )?;
        }
        let (next, seconds) = (self.next, self.after_cutoff_ms.unsigned_abs() / 1000);
        let Some(LateTotal { waiting_for }) = &self.late else {
            let when = if self.after_cutoff_ms < 0 {
                format!("is in {seconds} s")
            } else {
                format!("was {seconds} s ago")
            };
            return writeln!(f, "No total is late. Interval {next} is next; its cutoff {when}.");
        };
        writeln!(f, "Interval {next} is LATE: its cutoff was {seconds} s ago.")?;
        match &waiting_for[..] {
            [] => writeln!(f, "No operator stands out. The earliest step above is where the time goes."),
            [one] => writeln!(f, "Waiting for operator {one}. A total needs {} operators.", self.quorum),
            many => {
                writeln!(f, "Waiting for operators {}. A total needs {} operators.", list(many), self.quorum)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::rehearsal::Rehearsal;
    use gridsum_protocol::{Hash, Threshold};

    /// Who is named when these operators each say that they wait for operator 7, and that its clock and version are off.
    /// Operators 1 and 2 also claim totals that do not exist, and those that are `down` do not answer.
    fn named(
        accusers: &[u8],
        down: &[u8],
    ) -> Result<(Vec<Operator>, Vec<String>), Box<dyn std::error::Error>> {
        let threshold = Threshold::new(7)?;
        let nowhere = |_, _| Default::default();
        let committee = Rehearsal::new(threshold, 1, Hash::default(), nowhere, &mut rand::rng()).sign()?;
        let worker = |operator: Operator| {
            let accuses = accusers.contains(&operator.0);
            let waiting_for = if accuses { vec![Operator(7)] } else { Vec::new() };
            let round = OpenInterval {
                interval: 0,
                phase: Phase::Sealed,
                waiting_for,
                after_cutoff_ms: 0,
                saved_percent: 0,
                backlog_percent: 0,
                published: false,
            };
            let clock_offset_ms = Some(if accuses { 9_000 } else { 0 });
            let peer = PeerStatus {
                operator: Operator(7),
                worker: 0,
                up: true,
                silent_ms: None,
                clock_offset_ms,
                next: None,
                other_protocol: accuses.then_some(2),
            };
            let status = Status {
                operator,
                worker: 0,
                version: String::new(),
                now_ms: 0,
                trouble: None,
                dropped: Dropped::default(),
                load: None,
                certificate_expires_ms: None,
                next: if operator.0 <= 2 { 99 } else { 0 },
                intervals: vec![round],
                sitting_out: Vec::new(),
                peers: vec![peer],
            };
            WorkerHealth::new(
                &committee,
                operator,
                0,
                if down.contains(&operator.0) { Err("down".into()) } else { Ok(status) },
            )
        };
        let now = committee.schedule().cutoff(0) + 60_000;
        let mut survey = CommitteeHealth::new(
            &CommitteeChain::new(committee.clone().into()),
            &committee,
            threshold.operators().map(worker).collect(),
            now,
            10_000,
        );
        Ok((survey.late.ok_or("it is late")?.waiting_for, survey.workers.remove(6).faults))
    }

    #[test]
    fn two_liars_can_neither_frame_an_operator_nor_hide_a_late_total()
    -> Result<(), Box<dyn std::error::Error>> {
        assert_eq!(named(&[1, 2], &[])?, (vec![], vec![]));
        let (waiting_for, faults) = named(&[1, 2, 3, 4], &[])?;
        assert_eq!(waiting_for, [Operator(7)]);
        assert_eq!(
            faults,
            [
                "its version cannot work with that of 1, 2, 3, 4",
                "its clock is off by +9.0 s",
                "awaited by 1, 2, 3, 4"
            ]
        );
        Ok(())
    }

    #[test]
    fn without_a_quorum_only_the_absent_are_named() -> Result<(), Box<dyn std::error::Error>> {
        assert_eq!(named(&[1, 2, 3], &[4, 5, 6])?.0, [4, 5, 6].map(Operator));
        Ok(())
    }
}
