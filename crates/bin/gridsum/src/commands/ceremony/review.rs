//! What an operator checks and reads before it takes part in a plan.

use super::{FIRST_COMMITTEE, Folder};
use crate::exposure::{self, Weakest};
use anyhow::ensure;
use gridsum_ceremony::{CeremonyError, Flaw, Plan, files};
use gridsum_client::now_ms;
use gridsum_protocol::committee::{Committee, Member};
use gridsum_protocol::quoted::Quoted;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::row::utc;
use jiff::SignedDuration;
use std::fmt::Write;

const DISTRICTS_PER_LINE: usize = 4;
/// Nobody reads a longer list, and it would scroll the rest of the plan away.
const DISTRICTS_SHOWN_MAX: usize = 500;
/// Of a longer one, so many of the smallest are shown.
const SMALLEST_SHOWN: usize = 40;

/// The host has checked most of this too, but may not be honest.
pub fn check(folder: &Folder, plan: &Plan, roster: &Roster, earlier: &[Committee]) -> anyhow::Result<()> {
    Flaw::check_plan(plan, roster, now_ms()).map_err(CeremonyError::from)?;
    Flaw::check_cutoff(plan, earlier.last()).map_err(CeremonyError::from)?;
    if let Some(previous) = earlier.last() {
        plan.draft()?.may_follow(previous).map_err(CeremonyError::from)?;
    }
    let path = folder.dir.join(FIRST_COMMITTEE);
    if !path.try_exists()? {
        return Ok(());
    }
    let (keys, first) = (folder.keys(), files::read_committee(&path)?);
    let continues = earlier.first().is_some_and(|committee| committee.fingerprint() == first.fingerprint());
    ensure!(continues, CeremonyError::OtherDeployment(path.display().to_string()));

    // Anyone can write a committee file that names the true one as its predecessor, so a file proves no adoption.
    // An operator outside the committee is told of no later handover, and so can check only epochs that it knows of.
    let adopted = keys.adopted()?.unwrap_or(first);
    let (epoch, fingerprint) = (adopted.terms().epoch, adopted.fingerprint());
    let is_member = adopted.operator_of(&keys.identity()?.public()).is_some();
    let claimed = if is_member { earlier.last() } else { earlier.get(epoch as usize) };
    let follows = claimed.is_some_and(|claimed| claimed.fingerprint() == fingerprint);
    ensure!(follows, CeremonyError::OtherPredecessor { epoch, fingerprint });
    Ok(())
}

/// Shows an operator the plan. Warnings come last, where no roster or list of workers can scroll them away.
pub fn show(plan: &Plan, roster: &Roster, earlier: &[Committee]) -> anyhow::Result<()> {
    eprintln!("\n{}", describe(plan, roster, earlier.last())?);
    if let Some(first) = earlier.first() {
        eprintln!(
            "The first committee's fingerprint is {}. Those who stay read it out, and a newcomer compares it.",
            first.fingerprint()
        );
    }
    if earlier.last().is_none_or(|previous| previous.terms().utility != plan.utility) {
        eprintln!(
            "Have the utility itself tell you that its key is the one above. The host could give its own."
        );
    }
    exposure::warn_of(&plan.draft()?);
    Ok(())
}

/// The plan as an operator should read it before taking part.
pub fn describe(plan: &Plan, roster: &Roster, previous: Option<&Committee>) -> anyhow::Result<String> {
    let Plan { epoch, schedule, notice_intervals, meters_min, coverage_min_percent, .. } = plan;
    let duration = |ms: u64| SignedDuration::from_millis(ms as i64);
    let note = |changed: bool| if changed && previous.is_some() { "  NEW" } else { "" };
    let before = previous.map_or(&[][..], |previous| &previous.terms().members);
    let mut text = format!("Plan for epoch {epoch}, with fingerprint {}\n", plan.fingerprint());
    let [every, cutoff, window] =
        [schedule.interval_ms, schedule.cutoff_ms, schedule.window_ms].map(duration);
    let retimed = note(previous.is_none_or(|previous| previous.schedule() != schedule));
    let grid =
        if Flaw::check_grid(schedule).is_ok() { "" } else { "  OFF THE GRID of whole intervals in UTC" };
    describe_roster(roster, &mut text)?;
    writeln!(text, "  closes      {}, then every {every:#}{grid}", utc(schedule.first_close_ms))?;
    writeln!(
        text,
        "  cutoff      {cutoff:#} after each close; meters send in the first {window:#}{retimed}"
    )?;
    if schedule.has_long_cutoff() {
        writeln!(
            text,
            "              LONG: meters that ask for no fresh times can be made to sign readings up to that late"
        )?;
    }
    writeln!(text, "  notice      {notice_intervals} intervals")?;
    writeln!(
        text,
        "  minimum     {meters_min} meters, and {coverage_min_percent}% of those enrolled in a district"
    )?;
    let new_utility = previous.is_none_or(|previous| previous.terms().utility != plan.utility);
    writeln!(text, "  utility     {}{}", hex::encode(plan.utility.0), note(new_utility))?;
    for (operator, card) in plan.seats() {
        let Member { name, key, authority, workers, .. } = &card.member;
        let old = before.iter().find(|member| member.key == *key);
        let way = if card.commitment.is_some() { "" } else { ", by files" };
        let number = operator.0;
        writeln!(
            text,
            "  operator {number:<2} {}  {}{way}{}",
            hex::encode(key.0),
            Quoted(name),
            note(old.is_none())
        )?;
        for worker in workers {
            let moved = note(old.is_some_and(|old| !old.workers.contains(worker)));
            writeln!(text, "              {}, peers at {}{moved}", worker.url, worker.peer_address)?;
            writeln!(text, "                uploads at {}", worker.upload_url)?;
        }
        let changed = note(old.is_some_and(|old| old.authority != *authority));
        let authority = authority.map_or("any public one".into(), |hash| hash.to_string());
        writeln!(text, "              certificate authority: {authority}{changed}")?;
    }
    for gone in before.iter().filter(|member| plan.cards.iter().all(|card| card.member.key != member.key)) {
        writeln!(text, "  LEAVES      {}  {}", hex::encode(gone.key.0), Quoted(&gone.name))?;
    }
    writeln!(text, "{}", weakest(plan, roster)?)?;
    if let Some(previous) = previous {
        writeln!(
            text,
            "Those are the first roster's sizes. `gridsum roster show` lists the meters as they are now."
        )?;
        writeln!(text, "{}", exposure::changes(previous.terms(), &plan.draft()?))?;
    }
    Ok(text)
}

pub fn weakest(plan: &Plan, roster: &Roster) -> anyhow::Result<Weakest> {
    Ok(Weakest::of(
        plan.draft()?.rule(),
        roster.districts().iter().map(|d| (d.name.as_str(), d.meters.len() as u64)),
    ))
}

/// The districts with its meters, so that a misspelt or invented one can be seen.
fn describe_roster(roster: &Roster, text: &mut String) -> std::fmt::Result {
    let meters: usize = roster.districts().iter().map(|district| district.meters.len()).sum();
    writeln!(text, "  roster      {meters} meter(s) in {} district(s)", roster.districts().len())?;
    let mut shown = Vec::from_iter(roster.districts());
    if shown.len() > DISTRICTS_SHOWN_MAX {
        shown.sort_by_key(|district| district.meters.len());
        shown.truncate(SMALLEST_SHOWN);
        writeln!(
            text,
            "              These are the smallest. --register checks every row against your own."
        )?;
    }
    for line in shown.chunks(DISTRICTS_PER_LINE) {
        let sizes =
            line.iter().map(|district| format!("{} in {}", district.meters.len(), Quoted(&district.name)));
        writeln!(text, "              {}", Vec::from_iter(sizes).join(", "))?;
    }
    Ok(())
}
