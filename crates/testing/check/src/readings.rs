//! The rules about single readings: what the scenario sent, what the meter heard, and what was listed.

use crate::Links;
use crate::figures::Punctuality;
use crate::links::SharedLinks;
use crate::owed::{MARGIN_MS, Owed, TRANSIT_MS};
use crate::record::{Answer, Listing, Outcome, Record};
use crate::rule::Rule;
use crate::scenario::{Nature, Reading, Scenario};
use crate::totals::{Sum, Totals};
use crate::verdict::Findings;

/// Judges one interval's readings. Returns what each district's list adds up to in the scenario, and how
/// sharp the cutoff was.
pub fn judge(
    scenario: &Scenario,
    record: &Record,
    owed: &Owed,
    totals: &Totals,
    links: &mut SharedLinks,
    findings: &mut Findings,
) -> (Vec<Sum>, Punctuality) {
    let districts = &scenario.roster.districts;
    let mut judge = Judge {
        scenario,
        owed,
        links,
        findings,
        has_list: districts.iter().map(|name| totals.first_seen_ms(Some(name)).is_some()).collect(),
        countable_until_ms: owed.countable_until_ms.min(totals.decided_by_ms() + TRANSIT_MS),
        sums: vec![Sum::default(); districts.len()],
        punctuality: Punctuality::default(),
    };
    let mut readings = &scenario.readings[owed.interval][..];
    let mut answers = &record.answers[owed.interval][..];
    let mut listings = &record.listings[owed.interval][..];
    loop {
        let next = [
            readings.first().map(|row| row.meter),
            answers.first().map(|row| row.meter),
            listings.first().map(|row| row.meter),
        ];
        let Some(meter) = next.into_iter().flatten().min() else { return (judge.sums, judge.punctuality) };
        judge.meter(
            meter,
            take_while(&mut readings, |row| row.meter == meter),
            take_while(&mut answers, |row| row.meter == meter),
            take_while(&mut listings, |row| row.meter == meter),
        );
    }
}

struct Judge<'a> {
    scenario: &'a Scenario,
    owed: &'a Owed<'a>,
    links: &'a mut SharedLinks,
    findings: &'a mut Findings,
    /// For each district, whether a total was fetched. Without one, absence from the list means nothing.
    has_list: Vec<bool>,
    countable_until_ms: f64,
    sums: Vec<Sum>,
    punctuality: Punctuality,
}

/// Everything known about one reading.
struct Case<'a> {
    reading: &'a Reading,
    answer: Answer,
    listed: bool,
}

impl Judge<'_> {
    fn meter(&mut self, meter: u64, readings: &[Reading], answers: &[Answer], listings: &[Listing]) {
        let interval = self.owed.interval;
        let place = || format!("interval {interval}, meter {meter}");
        let district = self.scenario.roster.meters.get(&meter).map(|enrolled| enrolled.district);
        let cases = pair(readings, answers, listings);

        self.findings.judge(Rule::OneRowEach, cases.len() == readings.len().max(answers.len()), || {
            let sent: Vec<_> = readings.iter().map(|reading| reading.wh).collect();
            let recorded: Vec<_> = answers.iter().map(|answer| answer.wh).collect();
            format!("{}: the scenario sends {sent:?} Wh, the outcomes show {recorded:?}", place())
        });
        let saved = answers.iter().filter(|answer| answer.outcome == Outcome::Saved).count();
        self.findings.judge(Rule::CountedOnce, saved <= 1 && listings.len() <= 1, || {
            format!("{}: {saved} readings saved, {} listed", place(), listings.len())
        });
        for listing in listings {
            let case = cases.iter().find(|case| case.listed && case.answer.id == listing.id);
            self.findings.judge(Rule::ListedWasSent, case.is_some(), || {
                format!("{}: the listed id is of no reading that the scenario sent", place())
            });
            self.findings.judge(Rule::ListedInOwnDistrict, district == Some(listing.district), || {
                format!(
                    "{}: listed in {}",
                    place(),
                    self.scenario.roster.districts[listing.district as usize]
                )
            });
            let sum = &mut self.sums[listing.district as usize];
            *sum = *sum + Sum { meters: 1, wh: case.map_or(0, |case| case.reading.wh.into()) };
        }

        let has_list = district.is_some_and(|district| self.has_list[district as usize]);
        let signed_once = readings.iter().filter(|reading| reading.nature != Nature::Forged).count() == 1;
        for case in &cases {
            let (retries, sent_ms) = (case.reading.retries, f64::from(case.reading.send_ms));
            let left_ms = self.scenario.cutoff_ms - sent_ms;
            let is_early = signed_once && case.reading.nature == Nature::Valid && left_ms >= MARGIN_MS;
            if let Some(district) = district.filter(|_| is_early && retries && !case.listed) {
                self.links.note_lost(district);
            }
            let is_carried = district.is_none_or(|it| self.links.delivers(it, interval, retries, left_ms));
            self.reading(case, has_list, signed_once, is_carried && self.scenario.links != Links::Slow);
        }
    }

    fn reading(&mut self, case: &Case, has_list: bool, signed_once: bool, is_carried: bool) {
        let &Case { reading, answer, listed } = case;
        let (owed, outcome) = (self.owed, answer.outcome);
        let (sent_ms, send_ms) = (f64::from(answer.sent_ms), f64::from(reading.send_ms));
        let cutoff_ms = self.scenario.cutoff_ms;
        let (saved, valid) = (outcome == Outcome::Saved, reading.nature == Nature::Valid);
        let late = sent_ms > self.countable_until_ms;
        let countable = valid && signed_once;
        let in_good_time =
            |sent_ms| countable && owed.reached(reading, sent_ms).count() >= owed.committee.witnesses();
        let must_arrive = |sent_ms| is_carried && in_good_time(sent_ms);
        // An honest node's ack proves arrival, however late the send or slow the link.
        let witnesses = answer.ackers.filter(|node| !owed.untrusted.contains(node)).count();
        let on_time = must_arrive(sent_ms) || (countable && witnesses >= owed.committee.witnesses());
        let answer_owed = reading.retries && owed.completion;
        let uncounted = has_list && !listed;

        if sent_ms <= cutoff_ms - MARGIN_MS && ((countable && reading.retries) || in_good_time(sent_ms)) {
            self.punctuality.add_early(listed);
        } else if sent_ms > cutoff_ms && listed {
            self.punctuality.add_late_counted(sent_ms - cutoff_ms);
        }
        // A fleet that falls behind must not turn a reading that is owed a place into one that is not.
        let held_back = (send_ms <= cutoff_ms - TRANSIT_MS && sent_ms > cutoff_ms)
            || (uncounted && !on_time && must_arrive(send_ms));

        let mut rule = |rule, applies: bool, holds: bool| {
            if applies {
                self.findings.judge(rule, holds, || case.describe(owed.interval));
            }
        };
        rule(Rule::SentOnSchedule, true, sent_ms >= send_ms - TRANSIT_MS && !held_back);
        rule(Rule::DownIsSilent, true, !answer.ackers.iter().any(|node| owed.is_gone(node, sent_ms)));
        rule(Rule::SavedIsFiveAcks, true, saved == (answer.ackers.count() >= owed.committee.quorum()));
        rule(Rule::SavedIsCounted, saved && has_list, listed);
        rule(Rule::OnTimeIsSaved, on_time && answer_owed, saved);
        rule(Rule::RejectedNotCounted, outcome.is_rejection(), !listed);
        rule(Rule::LateNotCounted, late, !listed && !saved);
        rule(Rule::LateIsTold, late && answer_owed && countable, outcome == Outcome::Late);
        rule(Rule::UncountedIsTold, uncounted && answer_owed && countable, outcome == Outcome::Late);
        rule(Rule::FinalAnswer, answer_owed, outcome != Outcome::None);
        let reason_is_true = match outcome {
            Outcome::Invalid => !valid,
            Outcome::Conflict => !signed_once,
            _ => !on_time && f64::from(answer.outcome_ms) >= owed.first_cutoff_ms - TRANSIT_MS,
        };
        rule(Rule::TrueReason, outcome.is_rejection() && reading.nature != Nature::Forged, reason_is_true);
        rule(Rule::InvalidNotCounted, !valid, !listed && !saved);
        rule(Rule::OnTimeIsCounted, on_time && has_list, listed);
    }
}

impl Case<'_> {
    fn describe(&self, interval: usize) -> String {
        let Reading { meter, wh, send_ms, nature, .. } = self.reading;
        let Answer { sent_ms, outcome, ackers, .. } = self.answer;
        let listed = if self.listed { "listed" } else { "not listed" };
        format!(
            "interval {interval}, meter {meter}: {wh} Wh ({nature:?}), due at {send_ms} ms, sent at {sent_ms} \
             ms, outcome {}, acked by {ackers:?}, {listed}",
            outcome.name()
        )
    }
}

/// Finds each reading's row by its value. A forger may send the meter's own value, even under its id, and then
/// only the outcomes tell the rows apart: the better one goes to the genuine reading, which comes first.
fn pair<'a>(readings: &'a [Reading], answers: &[Answer], listings: &[Listing]) -> Vec<Case<'a>> {
    let is_listed = |answer: &Answer| listings.iter().any(|listing| listing.id == answer.id);
    let mut unpaired = answers.to_vec();
    let mut cases: Vec<Case> = Vec::new();
    for reading in readings {
        let rank = |answer: &Answer| {
            let off_schedule_ms = answer.sent_ms.abs_diff(reading.send_ms);
            (!is_listed(answer), answer.outcome != Outcome::Saved, off_schedule_ms)
        };
        let candidates = unpaired.iter().enumerate().filter(|(_, answer)| answer.wh == reading.wh);
        let Some((position, _)) = candidates.min_by_key(|(_, answer)| rank(answer)) else { continue };
        let answer = unpaired.swap_remove(position);
        let is_copy = |case: &Case| case.answer.id == answer.id && case.reading.wh == reading.wh;
        let listed = is_listed(&answer) && !cases.iter().any(is_copy);
        cases.push(Case { reading, answer, listed });
    }
    cases
}

fn take_while<'a, T>(rows: &mut &'a [T], belongs: impl Fn(&T) -> bool) -> &'a [T] {
    let (taken, rest) = rows.split_at(rows.iter().take_while(|row| belongs(row)).count());
    *rows = rest;
    taken
}
