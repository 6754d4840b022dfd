//! `gridsum history`.

use crate::remote::Connection;
use anstream::{print, println};
use gridsum_protocol::amendment::{Change, Overlap};
use gridsum_protocol::committee::Terms;
use gridsum_protocol::quoted::Quoted;
use gridsum_protocol::row::utc;
use serde_json::json;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
    /// Print one line of JSON for each amendment, with every meter that it names
    #[arg(long)]
    json: bool,
    /// Print only the file of the committee that is in charge, for meters and readers that are set up from now on
    #[arg(long, conflicts_with = "json")]
    newest_committee: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (reader, history) = tokio::runtime::Runtime::new()?.block_on(args.connection.history())?;
    let first = history.committee_chain().trusted();
    if args.newest_committee {
        print!("{}", reader.with_committee_chain(history.committee_chain().clone()).committee().to_toml());
        return Ok(ExitCode::SUCCESS);
    }
    if !args.json {
        println!("From interval 0: {}", describe(first.terms()));
    }
    for adoption in history.adoptions() {
        let (interval, from) = (adoption.interval(), history.holds_from(adoption));
        let backings = &adoption.certificate.backings;
        for amendment in &adoption.amendments {
            let (sequence, change) = (amendment.place().sequence, amendment.change());
            let overlaps = amendment.overlap() != Overlap::None;
            if args.json {
                let (digest, change) = (amendment.digest(), to_json(change));
                let signed =
                    backings.iter().map(|it| json!({ "operator": it.operator, "ground": it.ground }));
                let line = json!({
                    "sequence": sequence, "digest": digest, "adopted_in": interval, "holds_from": from, "change": change,
                    "signed": Vec::from_iter(signed), "overlaps": overlaps,
                });
                println!("{line}");
                continue;
            }
            let what = match change {
                Change::Announcement(file) => {
                    let (epoch, fingerprint) = (file.terms.epoch, file.terms.fingerprint());
                    println!(
                        "Announced (amendment {sequence}, adopted in interval {interval}): epoch {epoch}, fingerprint {fingerprint}"
                    );
                    continue;
                }
                Change::Committee(file) => describe(&file.terms),
                Change::OverlapEnd => "the keys and classes that were replaced count no more".into(),
                Change::Roster(rows) => {
                    format!(
                        "{} meters enrolled, changed or moved, {} removed{}",
                        rows.enrolments().count(),
                        rows.remove.len(),
                        match amendment.overlap() {
                            Overlap::None => "",
                            Overlap::UntilNextChange =>
                                "; former keys and classes count until the next change",
                            Overlap::ForANotice => "; former keys and classes count for a notice",
                        }
                    )
                }
            };
            let start = utc(first.schedule().start(from));
            println!(
                "From interval {from} ({start}; amendment {sequence}, adopted in interval {interval}): {what}"
            );
        }
        if !args.json {
            let signed = backings.iter().map(|it| format!("{} on {}", it.operator, it.ground));
            println!("  Signed for by operator {}", Vec::from_iter(signed).join(", "));
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn describe(terms: &Terms) -> String {
    let members = (1..).zip(&terms.members).map(|(number, member)| {
        format!(
            "\n  {number:>2} {} {}, {} worker(s)",
            hex::encode(member.key.0),
            Quoted(&member.name),
            member.workers.len()
        )
    });
    format!("epoch {}, fingerprint {}{}", terms.epoch, terms.fingerprint(), members.collect::<String>())
}

fn to_json(change: &Change) -> serde_json::Value {
    match change {
        Change::Committee(file) => json!({ "committee": file }),
        Change::OverlapEnd => json!({ "overlap_end": true }),
        Change::Announcement(file) => json!({ "announcement": file }),
        Change::Roster(rows) => {
            let enrol = rows.enrolments().map(|(district, e)| {
                json!({
                    "meter": e.meter.to_string(), "district": district, "class": e.class,
                    "signing_key": e.signing_key, "exchange_key": e.exchange_key,
                })
            });
            let remove: Vec<_> = rows.remove.iter().map(ToString::to_string).collect();
            json!({ "remove": remove, "enrol": enrol.collect::<Vec<_>>() })
        }
    }
}
