//! The operator's own listener: `/metrics` and the probes, without TLS or tokens, and the signed command to force a seal.

use crate::recovery::io::anchor::Anchor;
use crate::round::round_limit::places;
use crate::server::node::Node;
use crate::worker::metrics::{about, register};
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use gridsum_http::Problem;
use gridsum_http::Refusal;
use gridsum_protocol::outage::Coverage;
use gridsum_protocol::status::Status;
use gridsum_protocol::totals::Publication;
use prometheus::{Gauge, GaugeVec, IntCounterVec, Registry, TextEncoder};
use std::sync::Arc;

pub(super) fn router(node: Arc<Node>) -> Router {
    Router::new()
        .route("/readyz", get(ready))
        .route("/v1/status", get(async |State(node): State<Arc<Node>>| Json(node.status())))
        .route("/metrics", get(metrics))
        .route("/intervals/{interval}/force-seal", post(crate::server::seal_command::obey))
        .with_state(node)
}

/// Says whether the worker can save readings, and if not, why.
async fn ready(State(node): State<Arc<Node>>) -> Result<&'static str, Problem> {
    node.status().trouble.map_or(Ok("ready\n"), |why| Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why)))
}

async fn metrics(State(node): State<Arc<Node>>) -> impl IntoResponse {
    let (coverage, snapshot, status) = (node.coverage().await, Snapshot::default(), node.status());
    // All of an operator's workers have the same totals, and one alert is enough.
    if let Some((totals, coverage)) = coverage.filter(|_| status.worker == 0) {
        snapshot.add_coverage(&totals, &coverage);
    }
    snapshot.add_reach(&node, &status);
    snapshot.add_rounds(&node, &status);
    snapshot.add_changes(&node, &status);
    snapshot.add_peers(&node, &status);
    snapshot.add_machine(&node, &status);
    snapshot.add_anchor(&node.anchor);
    let anchor = node.anchor.link().map(|link| link.client.metrics()).unwrap_or_default();
    let families = [node.worker.metrics().registry.gather(), anchor, snapshot.0.gather()].concat();
    let text = TextEncoder.encode_to_string(&families).map_err(|error| error.to_string());
    ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text)
}

/// The metrics that are looked up at each scrape, so that they cost nothing in between and never go stale.
#[derive(Default)]
struct Snapshot(Registry);

impl Snapshot {
    fn add_rounds(&self, node: &Node, status: &Status) {
        let (committee, seat) =
            (node.worker.membership.committee_at(status.next), node.worker.membership.seat(status.next));
        let meters = seat.map_or(0, |seat| seat.roster.meters().len());
        let overdue_ms = status.now_ms.saturating_sub(committee.schedule().cutoff(status.next));
        let backlog: usize = node.worker.progress().values().map(|progress| progress.backlog).sum();
        let undecided = status.intervals.iter().filter(|open| !open.published).count();
        self.gauge("ready", "Whether the worker can save readings.", status.trouble.is_none().into());
        self.gauge("next_interval", "The oldest interval whose totals are missing.", status.next as f64);
        self.gauge("overdue_seconds", "Time since that interval's cutoff, or 0.", overdue_ms as f64 / 1e3);
        let help = "Intervals past their deadlines that this worker may be holding up.";
        self.gauge("held_up_intervals", help, node.worker.held_up().len() as f64);
        self.gauge("undecided_intervals", "Intervals that are open and unpublished.", undecided as f64);
        let help = "Unpublished intervals that the worker stays out of, having lost its part in them.";
        self.gauge("sat_out_intervals", help, status.sitting_out.len() as f64);
        let opened = node.worker.membership.last_opened(status.now_ms).map_or(0, |last| last + 1);
        let left = node.worker.membership.configuration().horizon().saturating_sub(opened);
        let left = left.min(places(committee.terms(), meters).saturating_sub(undecided as u64));
        let help = "How many more intervals can open before the oldest unpublished one holds up all others.";
        self.gauge("intervals_left", help, left as f64);
        let help = "The room on the disk that a stall takes, if it lasts for the notice.";
        self.gauge("stall_bytes", help, crate::storage::room::stall_bytes(committee.terms(), meters) as f64);
        self.gauge(
            "interval_seconds",
            "The length of an interval.",
            committee.schedule().interval_ms as f64 / 1e3,
        );
        self.gauge("backlog_reports", "Reports that have arrived and are not yet judged.", backlog as f64);
        if let Some(load) = status.load {
            let help = "The share of the time to the deadline that the last intervals needed.";
            self.gauge("load_ratio", help, f64::from(load.percent) / 100.0);
            self.gauge("capacity_meters", "How many meters would need all of it.", load.meters_max as f64);
        }
        self.gauge("enrolled_meters", "Meters that this worker serves.", meters as f64);
        self.gauge(
            "quorum_operators",
            "How many operators a total needs.",
            committee.threshold().quorum() as f64,
        );
        self.gauge("operators", "The size of the committee.", committee.threshold().size() as f64);
        committee
            .threshold()
            .operators()
            .for_each(|operator| node.worker.metrics().note_accusations(operator, 0));
        let history = node.worker.membership.configuration().history;
        let began =
            history.committee_chain().epochs().last().map_or(0, |(from, _)| committee.schedule().start(from));
        let help = "How long the newest committee has been in charge, with the same keys.";
        self.gauge("epoch_age_seconds", help, status.now_ms.saturating_sub(began) as f64 / 1e3);
        self.gauge("epoch", "The epoch of the first unpublished interval.", committee.terms().epoch.into());
    }

    fn add_changes(&self, node: &Node, status: &Status) {
        let (findings, membership) = (node.findings.borrow().clone(), &node.worker.membership);
        let fails = findings.register_error.is_some()
            || findings.assessment_error.is_some()
            || findings.roster_error.is_some()
            || membership.awaits_register();
        let help = "Whether the register, or another file that rows are judged by, cannot be used.";
        self.gauge("register_failing", help, fails.into());
        let help = "Rows that the utility has applied for, and that wait for this operator's approval.";
        self.gauge("rows_waiting", help, findings.rows_waiting as f64);
        if let Some(ceiling) = findings.ceiling {
            self.gauge("roster_rows", "Rows that were ever enrolled.", ceiling.listed as f64);
            self.gauge("roster_rows_max", "This operator's limit on those.", ceiling.rows_max as f64);
        }
        let help = "Enrolled meters that the register says are removed or moved, or have other keys.";
        self.gauge("meters_disowned", help, findings.roster.disowned() as f64);
        let help = "Districts in which the register disowns too many of the meters.";
        self.gauge("districts_exposed", help, findings.roster.exposed.len() as f64);
        let help =
            "Whether the register newly disowns a mass of meters, so that rounds wait for the operator.";
        self.gauge("disowning_unconfirmed", help, membership.awaits_confirmation().into());
        let help = "Enrolled meters that the register lacks, or gives only in part.";
        self.gauge("meters_unregistered", help, findings.roster.unregistered as f64);
        let help =
            "Whether an epoch's secrets have come or gone since `gridsum backup` last ran, or it never has.";
        self.gauge("backup_outdated", help, (!node.keys.is_backed_up()).into());
        let help = "Adopted epochs, present or coming, that have this worker as a member and whose secrets it lacks.";
        self.gauge("epochs_without_secrets", help, membership.epochs_without_seat(status.next) as f64);
    }

    fn add_coverage(&self, totals: &Publication, coverage: &Coverage) {
        let family = |name, help, labels| register(&self.0, GaugeVec::new(about(name, help), labels));
        let help = "The share of all enrolled meters that the newest totals count.";
        self.gauge("coverage_ratio", help, ratio(coverage.counted_meters, coverage.enrolled_meters));
        let ratios = family("district_coverage_ratio", "The same for each district.", &["district"]);
        for statement in totals.districts() {
            let name = statement.district.as_deref().unwrap_or_default();
            ratios.with_label_values(&[name]).set(ratio(statement.counted, statement.enrolled));
        }
        let counts = family("troubled_districts", "How many districts are in each trouble.", &["trouble"]);
        let each = family("district_trouble", "1 for each such district.", &["district", "trouble"]);
        let Coverage { silenced, thin, too_small, .. } = coverage;
        for (trouble, names) in [("silenced", silenced), ("thin", thin), ("too_small", too_small)] {
            counts.with_label_values(&[trouble]).set(names.len() as f64);
            names.iter().for_each(|name| each.with_label_values(&[name, trouble]).set(1.0));
        }
    }

    fn add_reach(&self, node: &Node, status: &Status) {
        let reachable = about("reachable", "Whether the worker can reach itself at the address on its card.");
        let reachable = register(&self.0, GaugeVec::new(reachable, &["path"]));
        for probe in &*node.probes.lock() {
            reachable.with_label_values(&[probe.path]).set(probe.outcome.is_ok().into());
        }
        if let Some(expiry) = status.certificate_expires_ms {
            let help = "When the certificate in use expires.";
            self.gauge("certificate_expiry_timestamp_seconds", help, expiry.0 as f64 / 1e3);
        }
    }

    fn add_anchor(&self, anchor: &Anchor) {
        let help = "Whether the settings neither name an anchor nor decline one.";
        self.gauge("anchor_missing", help, matches!(anchor, Anchor::Missing).into());
        if let Some(link) = anchor.link() {
            self.gauge("anchor_up", "Whether the anchor answers in time.", (!link.is_unreachable()).into());
            let help = "Whether the anchor has set a damaged store aside, which is still there.";
            self.gauge("anchor_damaged", help, link.is_damaged().into());
        }
    }

    fn add_peers(&self, node: &Node, status: &Status) {
        let family =
            |name, help| register(&self.0, GaugeVec::new(about(name, help), &["peer", "peer_worker"]));
        let up = family("peer_up", "Whether a peer has spoken in the last few seconds.");
        let clock =
            family("peer_clock_offset_seconds", "How far a peer's clock is ahead, less the transit time.");
        let intervals = family("peer_lag_intervals", "How many more totals this worker has than a peer.");
        let reports = family("peer_lag_reports", "How far a peer's lane trails the median lane, at worst.");
        let rounds = node.worker.progress();
        for peer in &status.peers {
            let labels = [peer.operator.to_string(), peer.worker.to_string()];
            up.with_label_values(&labels).set(peer.up.into());
            if let Some(offset_ms) = peer.clock_offset_ms.filter(|_| peer.up) {
                clock.with_label_values(&labels).set(offset_ms as f64 / 1e3);
            }
            if let Some(next) = peer.next {
                intervals.with_label_values(&labels).set(status.next.saturating_sub(next) as f64);
            }
            if peer.worker == status.worker {
                let lags =
                    rounds.values().filter_map(|round| lag(&round.lane_entries, peer.operator.index()));
                reports.with_label_values(&labels).set(lags.max().unwrap_or(0).into());
            }
        }
    }

    fn add_machine(&self, node: &Node, status: &Status) {
        let build = about("build_info", "The program, and whose worker this is.");
        register(&self.0, GaugeVec::new(build, &["version", "operator", "worker"]))
            .with_label_values(&[
                status.version.clone(),
                status.operator.to_string(),
                status.worker.to_string(),
            ])
            .set(1.0);
        self.gauge("connections", "Open connections for uploads.", node.callers.connections() as f64);
        let refusals = about("refusals_total", "Requests and connections turned away.");
        let refusals = register(&self.0, IntCounterVec::new(refusals, &["reason"]));
        for (refusal, reason) in Refusal::ALL {
            refusals.with_label_values(&[reason]).inc_by(node.callers.refusals(refusal));
        }
        let drops = about("kernel_drops_total", "What the kernel dropped unread.");
        let drops = register(&self.0, IntCounterVec::new(drops, &["kind"]));
        for (kind, count) in status.dropped.by_kind() {
            drops.with_label_values(&[kind]).inc_by(count);
        }
        if let Ok(disk) = rustix::fs::statvfs(&node.data_dir) {
            let bytes = |blocks| blocks as f64 * disk.f_frsize as f64;
            self.gauge("disk_available_bytes", "Room left where the data folder is.", bytes(disk.f_bavail));
            self.gauge("disk_size_bytes", "The size of the file system that holds it.", bytes(disk.f_blocks));
        }
        #[cfg(target_os = "linux")]
        let _ = self.0.register(Box::new(prometheus::process_collector::ProcessCollector::for_self()));
    }

    fn gauge(&self, name: &str, help: &str, value: f64) {
        register(&self.0, Gauge::with_opts(about(name, help))).set(value);
    }
}

/// Where there are no meters, none is missing.
fn ratio(counted: u64, enrolled: u64) -> f64 {
    if enrolled == 0 { 1.0 } else { counted as f64 / enrolled as f64 }
}

/// The longest lane may be a liar's, so the median is the measure.
fn lag(lanes: &[u32], index: usize) -> Option<u32> {
    let mut sorted = lanes.to_vec();
    sorted.sort_unstable();
    Some(sorted.get(lanes.len() / 2)?.saturating_sub(*lanes.get(index)?))
}
