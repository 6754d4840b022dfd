//! `gridsum audit --month`. It needs no network.

use super::{HANDOVERS, Options, PUBLIC_KEY};
use crate::remote::Connection;
use anstream::println;
use anyhow::{Context, ensure};
use gridsum_audit::record::{Contents, Outcome, Record};
use gridsum_client::now_ms;
use gridsum_gateway::HandoverFile;
use gridsum_protocol::Interval;
use gridsum_protocol::committee_chain::CommitteeChain;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::period::Per;
use gridsum_protocol::row::utc;
use jiff::civil::Date;
use serde_json::json;
use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;

/// The text names so many failures, and as many gaps.
const SHOWN_MAX: usize = 20;

pub fn run(
    options: &Options,
    folder: &Path,
    month: Date,
    connection: &Connection,
    json: bool,
) -> anyhow::Result<ExitCode> {
    let in_folder = || std::fs::read_to_string(folder.join(PUBLIC_KEY));
    let auditor = options.auditor.clone().map_or_else(in_folder, Ok).with_context(|| {
        format!(
            "{} holds no record; give the folder that `gridsum audit --follow` writes to",
            folder.display()
        )
    })?;
    let auditor = auditor.trim();
    let key = hex::FromHex::from_hex(auditor).ok().context("an auditor's key has 64 hex digits")?;
    let (committee, zone) = (connection.committee()?, crate::zone::or_local(options.tz.as_ref())?);
    let (schedule, name) = (committee.schedule(), month.strftime("%Y-%m").to_string());
    let all = schedule.intervals_in(&Per::Month.around(zone.to_timestamp(month.into())?, &zone));
    let Contents { entries, unsigned_lines } =
        Record::new(folder, &committee, PublicKey(key)).read(all.clone())?;

    // An interval is due once the next is past its cutoff.
    let (mut chain, now) = (CommitteeChain::new(committee.clone().into()), now_ms());
    HandoverFile::open(folder.join(HANDOVERS), &mut chain);
    let due = all.clone().find(|interval| now < chain.cutoff(interval + 1)).unwrap_or(all.end);
    let due = all.start..due.max(entries.last().map_or(0, |last| last.interval + 1));
    ensure!(!due.is_empty(), "no interval of {name} is due; the first began at {}", utc(schedule.start(0)));
    let with = |outcome| entries.iter().filter(move |entry| entry.outcome == outcome);
    let (intervals, passed, failed) =
        (due.end - due.start, with(Outcome::Passed).count() as u64, with(Outcome::Failed).count() as u64);
    let audited = entries.iter().filter(|entry| entry.outcome != Outcome::Missed).map(|entry| entry.interval);
    let starts = [due.start].into_iter().chain(audited.clone().map(|interval| interval + 1));
    let gaps = Vec::from_iter(starts.zip(audited.chain([due.end])).filter(|(start, end)| start < end));
    let (reports, mut offences) =
        (entries.iter().map(|entry| entry.reports).sum::<u64>(), BTreeMap::<_, u64>::new());
    entries.iter().flat_map(|entry| &entry.offences).for_each(|it| *offences.entry(it).or_default() += 1);
    let (time, unaudited) = (|interval: Interval| utc(schedule.start(interval)), intervals - passed - failed);

    if json {
        let gap = |&(first, end): &(Interval, Interval)| json!({ "first": first, "last": end - 1, "start_utc": time(first), "end_utc": time(end) });
        let report = json!({
            "month": name, "is_over": due == all, "auditor": auditor, "intervals": intervals, "passed": passed,
            "not_audited": unaudited, "reports": reports, "failed": Vec::from_iter(with(Outcome::Failed)),
            "gaps": Vec::from_iter(gaps.iter().map(gap)), "offences": offences, "unsigned_lines": unsigned_lines,
        });
        println!("{report:#}");
    } else {
        println!("The audit of {name}{}, by auditor {auditor}", if due == all { "" } else { " so far" });
        println!("  intervals    {intervals}\n  passed       {passed}\n  failed       {failed}");
        println!("  not audited  {unaudited}\n  reports      {reports}");
        for entry in with(Outcome::Failed).take(SHOWN_MAX) {
            let findings = entry.findings.join("; ").replace(char::is_control, " ");
            println!("FAILED: interval {}, from {}: {findings}.", entry.interval, time(entry.interval));
        }
        for &(first, end) in gaps.iter().take(SHOWN_MAX) {
            println!("NOT AUDITED: intervals {first} to {}, from {} to {}.", end - 1, time(first), time(end));
        }
        if gaps.len().max(failed as usize) > SHOWN_MAX {
            println!("There are more, and --json names them all.");
        }
        for (offence, count) in offences {
            println!("Evidence against {}, in {count} interval(s).", offence.replace(char::is_control, " "));
        }
        if unsigned_lines > 0 {
            println!(
                "DAMAGED: {unsigned_lines} line(s) lack this auditor's signature for this committee, and count for nothing."
            );
        }
    }
    Ok(if passed == intervals && unsigned_lines == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
