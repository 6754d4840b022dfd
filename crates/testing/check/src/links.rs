//! The links that districts' meters share: which of them have room for their readings, and whether the run kept to them.

use crate::owed::MARGIN_MS;
use crate::record::{Outcome, Record, parts};
use crate::rule::Rule;
use crate::scenario::{Roster, Scenario};
use crate::table::{for_each_row, number, read_text};
use crate::verdict::Findings;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;

/// The sizing table: the bytes that a link must be able to carry by the cutoff, for each reading.
const RELAYED_BYTES: f64 = 1_000.0;
const GATEWAY_BYTES: f64 = 660.0;
const DIRECT_BYTES: f64 = 8_000.0;
/// One request that goes straight to a node, and its answer.
const AIMED_BYTES: f64 = 600.0;
/// A link with a shorter queue drops datagrams though it is mostly idle.
const QUEUE_MS_MIN: f64 = 1_000.0;
/// A link that had no room is quiet again this long after the cutoff.
const AFTERMATH_MS: f64 = 600_000.0;
/// No datagram with a report is shorter, nor one with an ack.
const REPORT_BYTES_MIN: u64 = 342 + 28;
const ACK_BYTES_MIN: u64 = 64 + 28;

/// One link, and what became of its readings.
#[derive(Debug, Default, Serialize)]
pub struct LinkFigures {
    /// Whose meters share it.
    pub district: String,
    /// Its rate in the scenario.
    pub kbit_s: f64,
    /// The bytes that it carried from meters.
    pub bytes_up: u64,
    /// And to them.
    pub bytes_down: u64,
    /// The datagrams that it dropped.
    pub dropped: u64,
    /// The readings that were sent over it.
    pub readings: u64,
    /// Those of them that are listed.
    pub listed: u64,
    /// Valid ones that living meters sent 3 s or more before the cutoff, each as its only one, and that are not listed.
    pub lost: u64,
    /// The intervals in which it did not meet the sizing table.
    pub overloaded: Vec<usize>,
    /// The longest time from a close to a final answer.
    pub last_answer_ms: i32,
    #[serde(skip)]
    queue_ms: f64,
}

/// By the number of their district.
pub struct SharedLinks(BTreeMap<u32, LinkFigures>);

impl SharedLinks {
    /// Reads both `links.csv`, and judges the record's.
    pub fn judge(
        scenario_dir: &Path,
        record_dir: &Path,
        scenario: &Scenario,
        record: &Record,
        findings: &mut Findings,
    ) -> Result<Self> {
        let mut links = Self::read(&scenario_dir.join("links.csv"), &scenario.roster)?;
        if !links.0.is_empty() {
            links.find_overloads(scenario, bytes_a_reading(record_dir));
            links.read_usage(record_dir, &scenario.roster, findings)?;
            links.judge_traffic(scenario, record, findings);
        }
        Ok(links)
    }

    /// Whether a district's link, if it has one, surely brings in time what was sent so long before the cutoff.
    pub fn delivers(&self, district: u32, interval: usize, retries: bool, left_ms: f64) -> bool {
        self.0.get(&district).is_none_or(|link| {
            link.overloaded.binary_search(&interval).is_err()
                && left_ms >= MARGIN_MS
                && (retries || link.dropped == 0)
        })
    }

    pub fn note_lost(&mut self, district: u32) {
        self.0.entry(district).and_modify(|link| link.lost += 1);
    }

    pub fn into_figures(self) -> Vec<LinkFigures> {
        self.0.into_values().collect()
    }

    fn read(path: &Path, roster: &Roster) -> Result<Self> {
        let mut links = BTreeMap::new();
        if path.exists() {
            for_each_row(path, ["district", "kbit_s", "queue_ms"], |[name, kbit_s, queue_ms]| {
                let &district =
                    roster.district_numbers.get(name).context("the district is not in meters.csv")?;
                let (kbit_s, queue_ms) = (amount(kbit_s)?, amount(queue_ms)?);
                ensure!(kbit_s > 0.0, "the rate is 0");
                let link = LinkFigures { district: name.into(), kbit_s, queue_ms, ..LinkFigures::default() };
                ensure!(links.insert(district, link).is_none(), "the district is listed twice");
                Ok(())
            })?;
        }
        Ok(Self(links))
    }

    /// A link has room if, from any moment on, it can carry by the cutoff all that is sent until then.
    fn find_overloads(&mut self, scenario: &Scenario, bytes_a_reading: f64) {
        let mut sends = BTreeMap::<u32, Vec<(f64, f64)>>::new();
        for (interval, readings) in scenario.readings.iter().enumerate() {
            for reading in readings {
                let district = scenario.roster.meters[&reading.meter].district;
                let bytes =
                    f64::from(reading.sends) * bytes_a_reading + f64::from(reading.aimed) * AIMED_BYTES;
                let time_ms = interval as f64 * scenario.interval_ms + f64::from(reading.send_ms);
                if self.0.contains_key(&district) {
                    sends.entry(district).or_default().push((time_ms, bytes));
                }
            }
        }
        for (district, link) in &mut self.0 {
            let mut sends = sends.remove(district).unwrap_or_default();
            sends.sort_by(|a, b| a.0.total_cmp(&b.0));
            let mut quiet_ms = f64::MIN;
            for interval in 0..scenario.intervals {
                let close_ms = interval as f64 * scenario.interval_ms;
                let cutoff_ms = close_ms + scenario.cutoff_ms;
                let (mut needed_ms, before) = (0.0, &sends[..sends.partition_point(|it| it.0 < cutoff_ms)]);
                let mut recent = before.iter().rev().take_while(|it| it.0 > close_ms - AFTERMATH_MS);
                let is_full = recent.any(|&(time_ms, bytes)| {
                    needed_ms += link.sending_ms(bytes);
                    time_ms <= cutoff_ms - MARGIN_MS && time_ms + needed_ms > cutoff_ms
                });
                if is_full || close_ms < quiet_ms || link.queue_ms < QUEUE_MS_MIN {
                    link.overloaded.push(interval);
                }
                if is_full {
                    quiet_ms = cutoff_ms + AFTERMATH_MS;
                }
            }
        }
    }

    /// Takes `links.csv`, or else the parts of it that fleets have left.
    fn read_usage(&mut self, dir: &Path, roster: &Roster, findings: &mut Findings) -> Result<()> {
        let (whole, mut rows) = (dir.join("links.csv"), BTreeMap::<u32, Vec<bool>>::new());
        let files = if whole.exists() { vec![whole] } else { parts(dir, "links")? };
        let columns = ["district", "kbit_s", "bytes_up", "bytes_down", "dropped", "busy_s"];
        for path in &files {
            for_each_row(path, columns, |[name, kbit_s, up, down, dropped, busy_s]| {
                let district = roster.district_numbers.get(name);
                let Some((&district, link)) = district.and_then(|it| Some((it, self.0.get_mut(it)?))) else {
                    findings
                        .judge(Rule::LinksPlayed, false, || format!("{name} has no link in the scenario"));
                    return Ok(());
                };
                let (up, down): (u64, u64) = (number(up)?, number(down)?);
                link.bytes_up = link.bytes_up.saturating_add(up);
                link.bytes_down = link.bytes_down.saturating_add(down);
                link.dropped = link.dropped.saturating_add(number(dropped)?);
                let busy_ms = link.sending_ms(up as f64 + down as f64);
                let adds_up = (amount(busy_s)? * 1000.0 - busy_ms).abs() <= 100.0 + busy_ms / 100.0;
                rows.entry(district).or_default().push(adds_up && amount(kbit_s)? == link.kbit_s);
                Ok(())
            })?;
        }
        for (district, link) in &self.0 {
            let holds = rows.get(district).is_some_and(|it| it.len() <= files.len() && !it.contains(&false));
            findings.judge(Rule::LinksPlayed, holds, || {
                format!(
                    "{}: not one row, with {} kbit/s and the time that its bytes take",
                    link.district, link.kbit_s
                )
            });
        }
        Ok(())
    }

    fn judge_traffic(&mut self, scenario: &Scenario, record: &Record, findings: &mut Findings) {
        for listing in record.listings.iter().flatten() {
            self.0.entry(listing.district).and_modify(|link| link.listed += 1);
        }
        // When each saved reading left, and when its answer came.
        let mut saved = BTreeMap::<u32, Vec<(f64, f64)>>::new();
        for (interval, answers) in record.answers.iter().enumerate() {
            let since_zero = |ms| interval as f64 * scenario.interval_ms + f64::from(ms);
            for answer in answers {
                let Some(meter) = scenario.roster.meters.get(&answer.meter) else { continue };
                let Some(link) = self.0.get_mut(&meter.district) else { continue };
                link.readings += 1;
                link.last_answer_ms = link.last_answer_ms.max(answer.outcome_ms);
                if answer.outcome == Outcome::Saved {
                    let times = (since_zero(answer.sent_ms), since_zero(answer.outcome_ms));
                    saved.entry(meter.district).or_default().push(times);
                }
            }
        }
        for (district, link) in &self.0 {
            let mut saved = saved.remove(district).unwrap_or_default();
            saved.sort_by(|a, b| a.1.total_cmp(&b.1));
            let first_ms = saved.iter().map(|it| it.0).fold(f64::MAX, f64::min);
            let each_ms = link.sending_ms((REPORT_BYTES_MIN + ACK_BYTES_MIN) as f64);
            let is_possible =
                saved.iter().zip(0..).all(|(it, before)| it.1 >= first_ms + f64::from(before) * each_ms);
            let is_counted = link.bytes_up >= link.listed * REPORT_BYTES_MIN
                && link.bytes_down >= saved.len() as u64 * ACK_BYTES_MIN;
            findings.judge(Rule::LinksCarriedAll, is_possible && is_counted, || match is_counted {
                true => format!("{}: readings were saved faster than its link can carry them", link.district),
                false => {
                    format!("{}: its link carried too few bytes for {} readings", link.district, link.listed)
                }
            });
        }
    }
}

impl LinkFigures {
    pub(crate) fn sending_ms(&self, bytes: f64) -> f64 {
        bytes * 8.0 / self.kbit_s
    }
}

/// By the path that the summary names. Without one, it is that of real meters.
fn bytes_a_reading(record_dir: &Path) -> f64 {
    #[derive(Deserialize)]
    struct Summary {
        path: String,
    }
    let text = read_text(&record_dir.join("summary.json")).unwrap_or_default();
    match serde_json::from_str(&text).map(|it: Summary| it.path).as_deref() {
        Ok("gateways" | "batched") => GATEWAY_BYTES,
        Ok("direct") => DIRECT_BYTES,
        _ => RELAYED_BYTES,
    }
}

fn amount(text: &str) -> Result<f64> {
    let amount = text.parse().ok().filter(|amount: &f64| amount.is_finite() && *amount >= 0.0);
    amount.with_context(|| format!("`{text}` is not a number, from 0 up"))
}
