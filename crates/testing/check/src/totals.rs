//! The rules about one interval's totals.

use crate::METERS_MIN;
use crate::fault::{Kind, Nodes};
use crate::owed::{CLOSING_MS, DEADLINE_MS, Owed};
use crate::record::{Record, Status, Total};
use crate::rule::Rule;
use crate::scenario::Scenario;
use crate::verdict::Findings;
use std::{collections::HashMap, ops::Add};

/// Every copy of every total that was fetched for one interval, by district. `None` is the system.
pub struct Totals<'a> {
    owed: &'a Owed<'a>,
    copies: HashMap<Option<&'a str>, Vec<&'a Total>>,
}

impl<'a> Totals<'a> {
    pub fn new(record: &'a Record, owed: &'a Owed) -> Self {
        let mut copies: HashMap<_, Vec<_>> = HashMap::new();
        for total in &record.totals[owed.interval] {
            copies.entry(total.district.as_deref()).or_default().push(total);
        }
        Self { owed, copies }
    }

    pub fn first_seen_ms(&self, district: Option<&str>) -> Option<f64> {
        self.copies.get(&district)?.iter().map(|total| total.seen_ms).reduce(f64::min)
    }

    /// The list was fixed by the time that any total was seen.
    pub fn decided_by_ms(&self) -> f64 {
        self.copies.values().flatten().map(|total| total.seen_ms).fold(f64::INFINITY, f64::min)
    }

    /// When an observer first had every total, if it ever did.
    pub fn last_seen_ms(&self, scenario: &Scenario) -> Option<f64> {
        let districts = &scenario.roster.districts;
        (districts.iter())
            .try_fold(self.first_seen_ms(None)?, |last, name| Some(last.max(self.first_seen_ms(Some(name))?)))
    }

    pub fn judge(&self, scenario: &Scenario, sums: &[Sum], findings: &mut Findings) {
        let roster = &scenario.roster;
        let (mut large, mut pool, mut dark) = (Sum::default(), Sum::default(), Sum::default());
        for ((name, size), &sum) in roster.districts.iter().zip(&roster.sizes).zip(sums) {
            let is_dark = sum.meters * 100 < u64::from(scenario.coverage_min_percent) * size;
            self.judge_total(scenario, Some(name), sum, is_dark, findings);
            let part = match sum.meters {
                _ if is_dark => &mut dark,
                METERS_MIN.. => &mut large,
                _ => &mut pool,
            };
            *part = *part + sum;
        }
        // With a district's total missing, so is its list, and the system's sum cannot be known.
        if self.first_seen_ms(None).is_some() {
            findings.judge(Rule::ListsComplete, self.last_seen_ms(scenario).is_some(), || {
                format!("{}: published, but some district has no total", self.place(None))
            });
        }
        let covers_pool = pool.meters >= METERS_MIN || large.meters == 0;
        let (covered, left_out) = if covers_pool { (large + pool, dark) } else { (large, dark + pool) };
        self.judge_total(scenario, None, covered, false, findings);

        if left_out.meters > 0 {
            for total in self.copies(None).iter().filter(|total| total.status == Status::Published) {
                findings.judge(Rule::NoSubtraction, total.wh.map(i128::from) == Some(covered.wh), || {
                    format!(
                        "{}: is not the sum of what may be opened, and {} listed meters may not",
                        self.place(None),
                        left_out.meters
                    )
                });
            }
        }
    }

    /// A district is dark if it lists less than its coverage.
    fn judge_total(
        &self,
        scenario: &Scenario,
        district: Option<&str>,
        sum: Sum,
        is_dark: bool,
        findings: &mut Findings,
    ) {
        let owed = self.owed;
        let first_seen_ms = self.first_seen_ms(district);
        let struck = |by: fn(Kind) -> bool| owed.faults(f64::MIN, f64::MAX).any(|fault| by(fault.kind));
        let (partitioned, crashed) = (struck(|kind| kind == Kind::Partition), struck(Kind::silences));

        let seen = || match first_seen_ms {
            Some(ms) => format!("{}: first seen {ms} ms after the close", self.place(district)),
            None => format!("{}: never seen", self.place(district)),
        };
        if owed.closing {
            let closed_by_ms = scenario.cutoff_ms + CLOSING_MS;
            findings.judge(Rule::DeadlineUnmoved, first_seen_ms.is_some_and(|ms| ms <= closed_by_ms), seen);
        }
        if owed.deadline {
            findings.judge(Rule::Deadline, first_seen_ms.is_some_and(|ms| ms <= DEADLINE_MS), seen);
        } else if owed.completion {
            let rule = if partitioned { Rule::PublishedAfterHealing } else { Rule::PublishedAfterRecovery };
            findings.judge(rule, first_seen_ms.is_some(), seen);
        }

        let copies = self.copies(district);
        for total in copies {
            let published = total.status == Status::Published;
            let statement = |total: &Total| (total.status, total.wh, total.meters);
            let signers = Nodes::try_from(total.signers.clone())
                .and_then(|it| owed.committee.among(it))
                .unwrap_or_default();
            let exact = total.wh.map(i128::from) == Some(sum.wh);
            // A refused system total covers nobody, so it may count its list as empty.
            let counts_nobody = district.is_none() && !published && total.meters == 0;
            let mut rule = |rule, applies: bool, holds: bool| {
                if applies {
                    findings.judge(rule, holds, || self.describe(total, sum));
                }
            };
            rule(Rule::DownIsSilent, true, !owed.is_gone(total.from, total.seen_ms));
            rule(Rule::SplitDelays, partitioned, !owed.is_split_until(total.seen_ms));
            rule(Rule::FiveSigners, true, signers.count() >= owed.committee.quorum());
            rule(Rule::ExactSum, published, exact);
            rule(Rule::ListLength, true, total.meters == sum.meters || counts_nobody);
            rule(Rule::OneTotal, true, statement(total) == statement(copies[0]));
            rule(Rule::DarkIsRefused, is_dark, !published && total.wh.is_none());
            rule(Rule::SmallIsRefused, sum.meters < METERS_MIN, !published && total.wh.is_none());
            rule(Rule::LargeIsPublished, sum.meters >= METERS_MIN && !is_dark, published);
            rule(Rule::RightUnderPartition, published && partitioned, exact);
            rule(Rule::RightAfterCrash, published && crashed, exact);
        }
    }

    fn copies(&self, district: Option<&'a str>) -> &[&Total] {
        self.copies.get(&district).map_or(&[], Vec::as_slice)
    }

    fn place(&self, district: Option<&str>) -> String {
        format!("interval {}, {}", self.owed.interval, district.unwrap_or("the system"))
    }

    fn describe(&self, total: &Total, sum: Sum) -> String {
        let Total { status, meters, signers, from, seen_ms, .. } = total;
        let value = total.wh.map_or("no value".into(), |wh| format!("{wh} Wh"));
        format!(
            "{}: node {from} served {status:?}, {value}, {meters} meters, signers {signers:?} at {seen_ms} ms; \
             the list holds {} Wh from {} meters",
            self.place(total.district.as_deref()),
            sum.wh,
            sum.meters
        )
    }
}

/// A list's length and what its readings add up to, too wide to overflow.
#[derive(Clone, Copy, Default)]
pub struct Sum {
    pub meters: u64,
    pub wh: i128,
}

impl Add for Sum {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { meters: self.meters + other.meters, wh: self.wh + other.wh }
    }
}
