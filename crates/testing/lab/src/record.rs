//! The record of a run: plain files that anyone can check.

use crate::clock::Ms;
use crate::observer::Observed;
use crate::scenario::{DistrictLink, digits};
use anyhow::{Context, Result, ensure};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Interval, MeterId, OperatorSet, ReportId};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

/// The first line of `outcomes.csv`.
pub const OUTCOMES_HEADER: &str = "meter,interval,wh,report_id,sent_ms,outcome,outcome_ms,ackers";

/// One row of `outcomes.csv`. Its times count from the interval's close.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The meter.
    pub meter: MeterId,
    /// The interval.
    pub interval: Interval,
    /// The reading.
    pub wh: i64,
    /// The report's id.
    pub report: ReportId,
    /// When it was first sent.
    pub sent_ms: Ms,
    /// The final answer and when it came, if one did.
    pub verdict: Option<(Verdict, Ms)>,
    /// Whose acks verified.
    pub ackers: OperatorSet,
}

impl Outcome {
    /// The time from the first send to the ack that saved it.
    pub fn ack_ms(&self) -> Option<Ms> {
        self.verdict.filter(|(verdict, _)| *verdict == Verdict::Saved).map(|(_, time)| time - self.sent_ms)
    }
}

/// `summary.json`.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// What the meters saw.
    #[serde(flatten)]
    pub fleet: FleetFigures,
    /// For each interval, from its close to the first verified system total.
    pub publish_ms: Vec<Option<Ms>>,
    /// Operator 1 first. Empty when the committee ran elsewhere.
    pub aggregators: Vec<Usage>,
    /// From the start of the command to time zero.
    pub setup_s: f64,
    /// In the scenario's order.
    pub faults: Vec<Struck>,
}

/// What a fleet saw.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FleetFigures {
    /// Distinct readings sent.
    pub readings: usize,
    /// How many of them were saved.
    pub saved: usize,
    /// From the first send to the fifth ack.
    pub ack_ms: Percentiles,
    /// What cannot be worked out from the outcomes, so is missing if some part did not tell it.
    #[serde(flatten)]
    pub own: Option<OwnFigures>,
}

/// What a fleet knows of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct OwnFigures {
    /// How meters reached the committee: `relayed`, `direct`, `gateways` or `batched`.
    pub path: String,
    /// The furthest that a send fell behind its time. If this is large, the fleet needs more machine.
    pub send_lag_ms_max: Ms,
    /// The longest that a meter's final answer waited to be verified. No time in the record includes that wait.
    pub verify_lag_ms_max: Ms,
    /// Reports that were both saved and rejected, on different sends. Any is a broken promise.
    pub contradictions: usize,
    /// Bytes that meters sent. Those of datagrams include the headers of IP and UDP.
    pub meter_bytes_out: u64,
    /// Bytes that reached meters, counted in the same way.
    pub meter_bytes_in: u64,
    /// The meters' datagrams.
    pub datagrams: DatagramCounts,
    /// Those of the hacked meters that have no row, which are in none of the figures above.
    pub hacked_datagrams: u64,
    /// What whole meters sent and received for handovers and the time, which is in none of them either.
    pub upkeep_bytes: u64,
    /// The part of that which fetched handovers and announcements, and did not just ask whether there were any.
    pub handover_bytes: u64,
    /// The datagrams that they sent for all that.
    pub upkeep_datagrams: u64,
    /// How many of those meters had fetched and confirmed a handover by the end.
    pub followed_handover: usize,
    /// What each shared link was given, if anything.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<LinkUsage>,
    /// What each gateway used. Its bytes are those to and from the aggregators.
    pub gateways: Vec<Usage>,
}

impl std::ops::Add for OwnFigures {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (ours, theirs) = (self.datagrams, other.datagrams);
        Self {
            path: self.path.max(other.path),
            send_lag_ms_max: self.send_lag_ms_max.max(other.send_lag_ms_max),
            verify_lag_ms_max: self.verify_lag_ms_max.max(other.verify_lag_ms_max),
            contradictions: self.contradictions + other.contradictions,
            meter_bytes_out: self.meter_bytes_out + other.meter_bytes_out,
            meter_bytes_in: self.meter_bytes_in + other.meter_bytes_in,
            datagrams: DatagramCounts {
                sent: ours.sent + theirs.sent,
                polls: ours.polls + theirs.polls,
                resends: ours.resends + theirs.resends,
                received: ours.received + theirs.received,
                dropped: ours.dropped + theirs.dropped,
                lost: ours.lost + theirs.lost,
                duplicated: ours.duplicated + theirs.duplicated,
            },
            hacked_datagrams: self.hacked_datagrams + other.hacked_datagrams,
            upkeep_bytes: self.upkeep_bytes + other.upkeep_bytes,
            handover_bytes: self.handover_bytes + other.handover_bytes,
            upkeep_datagrams: self.upkeep_datagrams + other.upkeep_datagrams,
            followed_handover: self.followed_handover + other.followed_handover,
            links: [self.links, other.links].concat(),
            gateways: [self.gateways, other.gateways].concat(),
        }
    }
}

/// What a shared link was given in a whole run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LinkUsage {
    /// Its position among the scenario's.
    pub number: usize,
    /// Carried from meters, with the headers of IP and UDP.
    pub bytes_up: u64,
    /// Carried to meters.
    pub bytes_down: u64,
    /// Datagrams that found the queue full, either way.
    pub dropped: u64,
}

/// How many datagrams meters sent and received.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DatagramCounts {
    /// All that they sent.
    pub sent: u64,
    /// Those of them that asked for an answer, and carried no report.
    pub polls: u64,
    /// Those that carried a report again.
    pub resends: u64,
    /// All that reached them.
    pub received: u64,
    /// Lost at the fleet's own sockets, either way. If there are any, the fleet needs more machine.
    pub dropped: u64,
    /// Lost on purpose, either way, by a lossy path.
    pub lost: u64,
    /// Delivered twice by such a path.
    pub duplicated: u64,
}

/// The spread of some waits. All zero if there are none.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Percentiles {
    /// The median.
    pub p50: Ms,
    /// Only one in a hundred is longer.
    pub p99: Ms,
    /// The longest.
    pub max: Ms,
}

impl Percentiles {
    /// By nearest rank.
    pub fn of(mut waits: Vec<Ms>) -> Self {
        waits.sort_unstable();
        let rank = |percent: usize| (waits.len() * percent).div_ceil(100).saturating_sub(1);
        let at = |percent| waits.get(rank(percent)).copied().unwrap_or_default();
        Self { p50: at(50), p99: at(99), max: at(100) }
    }
}

/// What one gateway used, or one aggregator over all its workers and restarts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Processor time after time zero.
    pub cpu_s: f64,
    /// The sum of its workers' peaks.
    pub peak_rss_mb: f64,
    /// Received after time zero, without the headers of IP, TCP and UDP.
    pub bytes_in: u64,
    /// Sent, counted in the same way.
    pub bytes_out: u64,
    /// The sum of the largest sizes of its data folders.
    pub disk_bytes: u64,
    /// Datagrams that the kernel dropped at its sockets.
    pub datagrams_dropped: u64,
}

impl std::ops::Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let round = |value: f64| (value * 1000.0).round() / 1000.0;
        Self {
            cpu_s: round(self.cpu_s + other.cpu_s),
            peak_rss_mb: round(self.peak_rss_mb + other.peak_rss_mb),
            bytes_in: self.bytes_in + other.bytes_in,
            bytes_out: self.bytes_out + other.bytes_out,
            disk_bytes: self.disk_bytes + other.disk_bytes,
            datagrams_dropped: self.datagrams_dropped + other.datagrams_dropped,
        }
    }
}

/// What became of a fault.
#[derive(Clone, Debug, Serialize)]
pub struct Struck {
    /// Its kind.
    pub kind: &'static str,
    /// Its victims.
    pub nodes: Vec<u8>,
    /// When it really struck, unless the run ended first.
    pub struck_s: Option<f64>,
    /// When it really ended, if it did.
    pub ended_s: Option<f64>,
    /// For liars, how many lies they told.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lies_sent: Option<u64>,
    /// For liars, how many messages from honest aggregators showed that a lie had reached them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lies_heard: Option<u64>,
}

/// Makes a folder for a record. An earlier record in it is removed, lest it pass for that of a run that fails.
pub fn begin(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    for name in ["outcomes.csv", "totals.jsonl", "included.csv", "summary.json", "committee.toml"] {
        let _ = fs::remove_file(folder.join(name));
    }
    if folder.join("links.csv").exists() {
        ensure_apart(folder)?;
        fs::remove_file(folder.join("links.csv"))?;
    }
    Ok(())
}

/// A scenario and a record each have a `links.csv`.
pub(crate) fn ensure_apart(folder: &Path) -> Result<()> {
    let is_scenario = ["scenario.toml", "links.csv"].iter().all(|name| folder.join(name).exists());
    ensure!(
        !is_scenario,
        "a record in {} would replace the scenario's links.csv; choose another --out",
        folder.display()
    );
    Ok(())
}

/// Writes `committee.toml`. A flood may be waiting for it, so it appears whole.
pub fn write_committee(folder: &Path, committee: &Committee) -> Result<()> {
    let draft = folder.join(".committee.toml");
    write(&draft, |file| Ok(file.write_all(committee.to_toml().as_bytes())?))?;
    Ok(fs::rename(draft, folder.join("committee.toml"))?)
}

/// Writes `outcomes.csv`, or a part of it.
pub fn write_outcomes(path: &Path, outcomes: impl Iterator<Item = Outcome>) -> Result<()> {
    write(path, |file| {
        writeln!(file, "{OUTCOMES_HEADER}")?;
        for Outcome { meter, interval, wh, report, sent_ms, verdict, ackers } in outcomes {
            let name = match verdict {
                Some((Verdict::Saved, _)) => "saved",
                Some((Verdict::Late, _)) => "late",
                Some((Verdict::Conflict, _)) => "conflict",
                Some((Verdict::Invalid, _)) => "invalid",
                None => "none",
            };
            let time = verdict.map(|(_, time)| time.to_string()).unwrap_or_default();
            let (report, ackers) = (hex::encode(report.0), digits(ackers));
            writeln!(file, "{meter},{interval},{wh},{report},{sent_ms},{name},{time},{ackers}")?;
        }
        Ok(())
    })
}

/// Writes `links.csv`, or a part of it, if there are links and the fleet has told of them.
pub fn write_links(
    path: &Path,
    links: &[DistrictLink],
    districts: &[String],
    fleet: &FleetFigures,
) -> Result<()> {
    let Some(own) = fleet.own.as_ref().filter(|_| !links.is_empty()) else { return Ok(()) };
    let mut sums = vec![(0, 0, 0); links.len()];
    for usage in &own.links {
        let sum =
            sums.get_mut(usage.number).context("a part of the fleet played another scenario's links")?;
        *sum = (sum.0 + usage.bytes_up, sum.1 + usage.bytes_down, sum.2 + usage.dropped);
    }
    write(path, |file| {
        let mut writer = csv::Writer::from_writer(file);
        writer.write_record(["district", "kbit_s", "bytes_up", "bytes_down", "dropped", "busy_s"])?;
        for (link, (up, down, dropped)) in links.iter().zip(sums) {
            let busy_s = format!("{:.3}", (up + down) as f64 / 125.0 / link.kbit_s);
            writer.serialize((
                &districts[link.district],
                link.kbit_s.to_string(),
                up,
                down,
                dropped,
                busy_s,
            ))?;
        }
        Ok(writer.flush()?)
    })
}

/// Writes `totals.jsonl` and `included.csv`.
pub fn write_observed(folder: &Path, intervals: &[Observed]) -> Result<()> {
    write(&folder.join("totals.jsonl"), |file| write_totals(file, intervals))?;
    write(&folder.join("included.csv"), |file| write_included(file, intervals))
}

/// Writes `summary.json`.
pub fn write_summary(folder: &Path, summary: &Summary) -> Result<()> {
    write(&folder.join("summary.json"), |file| {
        Ok(writeln!(file, "{}", serde_json::to_string_pretty(summary)?)?)
    })
}

fn write_totals(file: &mut impl Write, intervals: &[Observed]) -> Result<()> {
    #[derive(Serialize)]
    struct Line<'a> {
        interval: Interval,
        district: Option<&'a str>,
        status: &'static str,
        wh: Option<i64>,
        meters: u64,
        signers: &'a [u8],
        from: u8,
        seen_ms: Ms,
    }
    for sighting in intervals.iter().flat_map(|observed| &observed.sightings) {
        let signatures = &sighting.publication.signed.signatures;
        let mut signers: Vec<_> = signatures.iter().map(|signature| signature.operator.0).collect();
        signers.sort_unstable();
        for statement in &sighting.publication.statements {
            let line = Line {
                interval: sighting.publication.interval(),
                district: statement.district.as_deref(),
                status: if statement.wh().is_some() { "published" } else { "refused" },
                wh: statement.wh(),
                meters: statement.counted,
                signers: &signers,
                from: sighting.from.0,
                seen_ms: sighting.seen_ms,
            };
            serde_json::to_writer(&mut *file, &line)?;
            writeln!(file)?;
        }
    }
    Ok(())
}

fn write_included(file: &mut impl Write, intervals: &[Observed]) -> Result<()> {
    let mut writer = csv::Writer::from_writer(file);
    writer.write_record(["interval", "district", "meter", "report_id"])?;
    for observed in intervals {
        let Some(first) = observed.sightings.first() else { continue };
        for (position, statement) in first.publication.districts().iter().enumerate() {
            for listed in observed.lists.iter().filter_map(|districts| districts.get(position)).flatten() {
                let interval = first.publication.interval();
                writer.serialize((
                    interval,
                    &statement.district,
                    listed.meter,
                    hex::encode(listed.report.0),
                ))?;
            }
        }
    }
    Ok(writer.flush()?)
}

fn write(path: &Path, fill: impl FnOnce(&mut BufWriter<File>) -> Result<()>) -> Result<()> {
    let write = || {
        let mut file = BufWriter::with_capacity(1 << 20, File::create(path)?);
        fill(&mut file)?;
        anyhow::Ok(file.flush()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
