//! `gridsum audit`.

use crate::flapping::{self, Watched};
use crate::home::Home;
use crate::remote::{self, Remote};
use anstream::println;
use anyhow::Context;
use gridsum_audit::online::{self, Fetched};
use gridsum_audit::{Claims, Conclusion, Finding, Receipted, bundle};
use gridsum_client::reader::ReadError;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::certificate::Certificate;
use gridsum_protocol::evidence::Accusation;
use gridsum_protocol::label::Label;
use gridsum_protocol::quoted::Quoted;
use gridsum_protocol::receipt::Receipt;
use serde::de::DeserializeOwned;
use serde_json::json;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    /// Audit a file from `gridsum export`, with no network
    #[arg(long, value_name = "FILE", conflicts_with_all = ["interval", "wait", "operator"])]
    bundle: Option<PathBuf>,
    /// Check a meter's receipt (JSON, or binary from firmware) against the list; may be repeated. Its interval is the default one
    #[arg(long, value_name = "FILE")]
    receipt: Vec<PathBuf>,
    /// Warn if a receipt's meter is in another district than this [default: the one given to `gridsum-meter init`, for a receipt in its meter's folder]
    #[arg(long, value_name = "NAME", requires = "receipt")]
    district: Option<String>,
    /// Check accusations saved from an operator's /v1/evidence
    #[arg(long, value_name = "FILE")]
    evidence: Option<PathBuf>,
    #[command(flatten)]
    flapping: flapping::Options,
    #[command(flatten)]
    auditor: crate::auditor::Options,
    /// Print the conclusion as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(mut args: Args) -> anyhow::Result<ExitCode> {
    if let Some(outcome) = args.auditor.run(&args.remote.connection, args.json) {
        return outcome;
    }
    let receipts = args.receipt.iter().map(|path| read_receipt(path));
    let receipts: Vec<Receipt> = receipts.collect::<Result<_, _>>()?;
    anyhow::ensure!(
        receipts.windows(2).all(|pair| pair[0].interval == pair[1].interval),
        "the receipts are of several intervals; audit each interval by itself"
    );
    let accusations = args.evidence.as_deref().map(|path| read_json::<Vec<Accusation>>(path, "evidence"));
    let evidence = accusations.transpose()?.into_iter().flatten().map(|accusation| accusation.0).collect();
    let claims = Claims { receipts, evidence };

    let (Fetched { audit, complaints }, watched) = if let Some(path) = &args.bundle {
        let committee = args.remote.connection.committee()?;
        let read = || anyhow::Ok(bundle::audit(&committee, BufReader::new(File::open(path)?), claims)?);
        let audit = read().with_context(|| format!("cannot audit {}", path.display()))?;
        (Fetched { audit, complaints: Vec::new() }, None)
    } else {
        args.remote.default_to(claims.receipts.first().map(|receipt| receipt.interval));
        let (mut reader, runtime) =
            (args.remote.connection.reader()?.for_audit(), tokio::runtime::Runtime::new()?);
        let publication = match runtime.block_on(args.remote.publication(&mut reader)) {
            Ok(publication) => publication,
            Err(error) => return remote::no_totals(error),
        };
        // The lists are kept far longer than the reports, so they can wait.
        let fetched = online::audit(runtime.handle(), &reader, &publication, claims, None)?;
        (fetched, runtime.block_on(args.flapping.watch(&reader, publication.interval())))
    };
    let sizes = audit.district_sizes();
    let conclusion = audit.conclude();
    let is_misplaced = |it: &Finding| matches!(it, Finding::ReceiptInterval { .. });
    if let Some(finding) =
        conclusion.findings.first().filter(|_| conclusion.findings.iter().all(is_misplaced))
    {
        anyhow::bail!("{finding}");
    }
    let code = print(&conclusion, &complaints, watched.as_ref(), args.json);
    warn_of_other_districts(&args, &conclusion.receipts, &sizes);
    if let Some(watched) = watched.filter(|_| conclusion.passed()) {
        watched.ensure_complete()?;
    }
    Ok(code)
}

/// The totals are right all the same, so this fails no audit.
fn warn_of_other_districts(args: &Args, receipts: &[Receipted], sizes: &BTreeMap<String, u64>) {
    let homes = Vec::from_iter(args.receipt.iter().filter_map(|path| Home::around(path)));
    for Receipted { meter, district, .. } in receipts {
        let at_init = homes.iter().find(|home| home.meter == *meter).map(|home| &home.district);
        if let (Some(expected), Some(district)) = (args.district.as_ref().or(at_init), district)
            && gridsum_sheet::composed(expected) != gridsum_sheet::composed(district)
        {
            // The move still calls for a warning, since a large district may be full of an attacker's meters.
            let sizes = sizes.get(district).zip(sizes.get(expected)).map_or_else(String::new, compare);
            eprintln!(
                "WARNING: meter {} is enrolled in district {}, and not in {}.{sizes} \
                 Ask the utility and an operator why; `gridsum history --json` shows any move.",
                Label(*meter),
                Quoted(district),
                Quoted(expected)
            );
        }
    }
}

fn compare((new, old): (&u64, &u64)) -> String {
    let loss = if new < old { ", and a smaller district hides a home less well" } else { "" };
    format!(" It has {new} meters against {old}{loss}.")
}

fn read_receipt(path: &Path) -> anyhow::Result<Receipt> {
    let binary = std::fs::read(path).ok().and_then(|bytes| Receipt::decode_stored(&bytes).ok());
    binary.map_or_else(|| read_json(path, "a receipt"), Ok)
}

fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> anyhow::Result<T> {
    let read = || anyhow::Ok(serde_json::from_str(&gridsum_cli::read_text(path)?)?);
    read().with_context(|| format!("cannot read {what} from {}", path.display()))
}

/// Prints a conclusion, and returns the exit code that goes with it.
pub fn print(
    conclusion: &Conclusion,
    complaints: &[ReadError],
    watched: Option<&Watched>,
    json: bool,
) -> ExitCode {
    if json {
        println!("{:#}", to_json(conclusion, complaints, watched));
    } else {
        complaints.iter().for_each(|complaint| eprintln!("note: {complaint}"));
        watched.inspect(|watched| watched.print());
        print_text(conclusion);
    }
    if conclusion.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn print_text(conclusion: &Conclusion) {
    let Conclusion { publication, signers, reports, .. } = conclusion;
    for Receipted { meter, verdict, district } in &conclusion.receipts {
        let (meter, district) = (Label(*meter), Quoted(district.as_deref().unwrap_or_default()));
        match verdict {
            Verdict::Saved => println!(
                "Receipt: meter {meter}'s report was saved, and is on the list of district {district}."
            ),
            _ => println!(
                "Receipt: meter {meter}'s report was rejected ({verdict:?}), and is not on the list."
            ),
        }
    }
    for offence in &conclusion.offences {
        println!(
            "Evidence: {} broke the protocol in interval {} ({}).",
            offence.culprit, offence.interval, offence.kind
        );
    }
    conclusion.findings.iter().for_each(|finding| println!("Wrong: {finding}."));
    if conclusion.findings_omitted > 0 {
        println!("... and {} more.", conclusion.findings_omitted);
    }

    let interval = publication.interval();
    if !conclusion.passed() {
        return println!("Interval {interval} FAILED the audit.");
    }
    if !conclusion.has_reports {
        return println!(
            "{} operators signed the list of interval {interval}. They no longer keep its reports, so its sums were not checked.",
            signers.len()
        );
    }
    let refused = publication.districts().iter().filter(|statement| statement.wh().is_none()).count();
    let system = publication.statements.last().and_then(|statement| statement.wh());
    println!("Interval {interval} passed the audit.");
    println!("  signatures  {} operators signed the totals", signers.len());
    println!("  reports     {reports} listed, each once, enrolled, and signed by its meter");
    println!("  districts   {} add up, {refused} rightly refused", publication.districts().len() - refused);
    println!("  system      {}", system.map_or("rightly refused".into(), |wh| format!("adds up to {wh} Wh")));
    print_grounds(&conclusion.certificates);
}

/// A deployment may adopt a change in every interval, so the text only counts the signatures. The JSON has each.
fn print_grounds(certificates: &[Certificate]) {
    let mut counts = BTreeMap::<_, usize>::new();
    for backing in certificates.iter().flat_map(|certificate| &certificate.backings) {
        *counts.entry(backing.ground).or_default() += 1;
    }
    if !counts.is_empty() {
        println!("  changes     {} hold; `gridsum history` shows who signed for each", certificates.len());
    }
    for (ground, count) in counts {
        println!("              {count} signature(s) by an operator on {ground}");
    }
}

fn to_json(
    conclusion: &Conclusion,
    complaints: &[ReadError],
    watched: Option<&Watched>,
) -> serde_json::Value {
    let receipts = conclusion
        .receipts
        .iter()
        .map(|it| json!({ "meter": it.meter.to_string(), "outcome": it.verdict, "district": it.district }));
    let evidence = conclusion.offences.iter().map(|offence| {
        json!({ "interval": offence.interval, "kind": offence.kind, "accused": offence.culprit.to_string() })
    });
    let changes = conclusion.certificates.iter().map(|Certificate { motion, backings }| {
        let signed = backings.iter().map(|it| json!({ "operator": it.operator, "ground": it.ground }));
        json!({ "adopted_in": motion.interval, "digest": motion.last, "signed": Vec::from_iter(signed) })
    });
    json!({
        "interval": conclusion.publication.interval(),
        "passed": conclusion.passed(),
        "sums_checked": conclusion.has_reports,
        "signers": conclusion.signers.iter().collect::<Vec<_>>(),
        "reports": conclusion.reports,
        "system_net_wh": conclusion.publication.statements.last().and_then(|statement| statement.wh()),
        "changes": changes.collect::<Vec<_>>(),
        "receipts": receipts.collect::<Vec<_>>(),
        "evidence": evidence.collect::<Vec<_>>(),
        "flapping": watched.map(Watched::to_json),
        "findings": conclusion.findings.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "findings_omitted": conclusion.findings_omitted,
        "notes": complaints.iter().map(ToString::to_string).collect::<Vec<_>>(),
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_smaller_district_is_called_so() {
        assert_eq!(super::compare((&66, &64)), " It has 66 meters against 64.");
        assert!(super::compare((&64, &66)).contains("smaller"));
    }
}
