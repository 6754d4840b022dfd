//! The rules about `summary.json`. A run whose faults never struck proves nothing.

use crate::fault::{Kind, Nodes, STRIKE_SLACK_MS};
use crate::{Figures, rule::Rule, scenario::Scenario, table::read_text, verdict::Findings};
use anyhow::{Context, Result};
use serde::{Deserialize, de::IgnoredAny};
use std::path::Path;

#[derive(Deserialize)]
struct Summary {
    readings: u64,
    saved: u64,
    #[serde(default)]
    aggregators: Vec<IgnoredAny>,
    #[serde(default)]
    faults: Vec<Strike>,
}

#[derive(Deserialize)]
struct Strike {
    kind: Kind,
    nodes: Nodes,
    struck_s: Option<f64>,
    lies_sent: Option<u64>,
}

pub fn judge(dir: &Path, scenario: &Scenario, figures: &Figures, findings: &mut Findings) -> Result<()> {
    let path = dir.join("summary.json");
    let Summary { readings, saved, aggregators, faults: mut strikes } =
        serde_json::from_str(&read_text(&path)?).with_context(|| format!("in {}", path.display()))?;

    let claimed = (readings, saved, aggregators.len());
    let found = (figures.readings, figures.outcomes["saved"], scenario.committee.size);
    findings.judge(Rule::SummaryAgrees, claimed == found, || {
        format!("readings, saved and aggregators are {claimed:?} in the summary, but should be {found:?}")
    });

    for fault in &scenario.faults {
        // A fault due before time zero may strike at any moment up to it.
        let window_ms = fault.at_ms() - STRIKE_SLACK_MS..=fault.at_ms().max(0.0) + STRIKE_SLACK_MS;
        let position = strikes.iter().position(|strike| {
            (strike.kind, strike.nodes) == (fault.kind, fault.nodes)
                && strike.struck_s.is_some_and(|struck_s| window_ms.contains(&(struck_s * 1000.0)))
        });
        let strike = position.map(|position| strikes.remove(position));
        findings.judge(Rule::FaultsStruck, strike.is_some(), || format!("{fault} did not strike on time"));
        if fault.kind == Kind::Lie {
            let lied = strike.is_some_and(|strike| strike.lies_sent > Some(0));
            findings.judge(Rule::LiarsLied, lied, || format!("{fault} sent no lie"));
        }
    }
    Ok(())
}
