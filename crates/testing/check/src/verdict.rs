//! The result of a check: how often each rule applied, how often it broke, and where.

use crate::{Figures, Rule};
use serde::Serialize;
use std::fmt;

pub(crate) const EXAMPLES_MAX: usize = 5;

/// The judgement of one record. It displays as a table.
#[derive(Debug, Serialize)]
pub struct Verdict {
    /// Whether no rule broke.
    pub passed: bool,
    /// One finding for each rule, in the order of the promises.
    pub rules: Vec<Finding>,
    /// What the run measured.
    pub figures: Figures,
}

/// How one rule fared.
#[derive(Debug, Serialize)]
pub struct Finding {
    /// `P1` to `P10`, or `run` for a rule about the record itself.
    pub promise: &'static str,
    /// The rule.
    pub rule: Rule,
    /// The cases that the rule applied to. Zero means that the run did not test it.
    pub checked: u64,
    /// The cases that broke it.
    pub violations: u64,
    /// The first few of those.
    pub examples: Vec<String>,
}

impl Verdict {
    pub(crate) fn new(Findings(rules): Findings, figures: Figures) -> Self {
        Self { passed: rules.iter().all(|finding| finding.violations == 0), rules, figures }
    }

    /// The rules that broke.
    pub fn broken(&self) -> impl Iterator<Item = &Finding> {
        self.rules.iter().filter(|finding| finding.violations > 0)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "     {:<25} {:>10} {:>10}", "rule", "checked", "violations")?;
        for Finding { promise, rule, checked, violations, .. } in &self.rules {
            let result = match (checked, violations) {
                (0, _) => "-",
                (_, 0) => "ok",
                _ => "FAIL",
            };
            writeln!(f, "{promise:<4} {:<25} {checked:>10} {violations:>10}  {result}", rule.name())?;
        }
        writeln!(
            f,
            "P4 is judged only by what was published: a record does not show what aggregators saw.\n"
        )?;
        writeln!(f, "{}", self.figures)?;
        for Finding { promise, rule, examples, .. } in self.broken() {
            writeln!(f, "{promise} {}: {}", rule.name(), rule.statement())?;
            examples.iter().try_for_each(|example| writeln!(f, "    {example}"))?;
        }
        match self.broken().count() {
            0 => write!(f, "PASS"),
            count => write!(f, "\nFAIL: {count} of {} rules broken", self.rules.len()),
        }
    }
}

/// The findings so far, in the order of [`Rule::ALL`].
pub(crate) struct Findings(Vec<Finding>);

impl Findings {
    pub fn new() -> Self {
        let empty = |&rule: &Rule| Finding {
            promise: rule.promise(),
            rule,
            checked: 0,
            violations: 0,
            examples: vec![],
        };
        Self(Rule::ALL.iter().map(empty).collect())
    }

    pub fn judge(&mut self, rule: Rule, holds: bool, example: impl FnOnce() -> String) {
        let finding = &mut self.0[rule as usize];
        finding.checked += 1;
        finding.violations += u64::from(!holds);
        if !holds && finding.examples.len() < EXAMPLES_MAX {
            finding.examples.push(example());
        }
    }

    /// Adds cases that were judged elsewhere.
    pub fn count(&mut self, rule: Rule, held: u64, broken: u64) {
        let finding = &mut self.0[rule as usize];
        finding.checked += held + broken;
        finding.violations += broken;
    }
}
