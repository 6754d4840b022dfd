//! `gridsum-meter statement`.

use anyhow::{Context, bail, ensure};
use gridsum_billing::civil;
use gridsum_billing::invoice::{Estimated, Flow, Invoice, band_names};
use gridsum_billing::unbelieved::Grounds;
use gridsum_meter::Identity;
use gridsum_meter::billing::IssuedStatement;
use gridsum_meter::home::statements;
use gridsum_protocol::billing::{Calendar, Figure};
use gridsum_protocol::label::Label;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: crate::Folder,
    /// Print every statement, and not only the last period's
    #[arg(long, conflicts_with = "invoice")]
    all: bool,
    /// Check each invoice in this file of JSON against the statement for its days
    #[arg(long, value_name = "FILE")]
    invoice: Option<PathBuf>,
    /// Print each statement, or the check, as a line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    Identity::load(&args.folder.dir)?;
    let all = statements(&args.folder.dir)?;
    let (_, last) = all.last().with_context(|| {
        let folder = args.folder.dir.display();
        format!("{folder} has no statement yet; `gridsum-meter run --billing` makes one after each period")
    })?;
    if let Some(path) = &args.invoice {
        return check_file(path, &all, args.json);
    }
    for (answer, calendar) in all.iter().filter(|(_, calendar)| args.all || calendar == last) {
        print(answer, calendar, args.json)?;
    }
    Ok(ExitCode::SUCCESS)
}

/// One invoice that is wrong outweighs any that cannot be checked.
fn check_file(path: &Path, all: &[(IssuedStatement, Calendar)], json: bool) -> anyhow::Result<ExitCode> {
    let invoices = read_invoices(path)
        .with_context(|| format!("cannot use {}, which must hold invoices as JSON", path.display()))?;
    let codes =
        invoices.iter().map(|(invoice, grounds)| gridsum_cli::exit(check(invoice, grounds, all, json)));
    Ok(codes.max_by_key(|&code| (code == ExitCode::FAILURE, code != ExitCode::SUCCESS)).unwrap_or_default())
}

fn read_invoices(path: &Path) -> anyhow::Result<Vec<(Invoice, Grounds)>> {
    let text = gridsum_cli::read_text(path)?;
    let mut stream = serde_json::Deserializer::from_str(&text).into_iter::<Invoice>();
    let (mut invoices, mut start) = (Vec::<(Invoice, Grounds)>::new(), 0);
    while let Some(invoice) = stream.next().transpose()? {
        let is_apart =
            |other: &Invoice| other.last_day < invoice.first_day || invoice.last_day < other.first_day;
        ensure!(invoices.iter().all(|(other, _)| is_apart(other)), "two of them bill the same day");
        invoices
            .push((invoice, serde_json::from_str(&text[start..stream.byte_offset()]).unwrap_or_default()));
        start = stream.byte_offset();
    }
    ensure!(!invoices.is_empty(), "it is empty");
    Ok(invoices)
}

fn check(
    invoice: &Invoice,
    grounds: &Grounds,
    all: &[(IssuedStatement, Calendar)],
    json: bool,
) -> anyhow::Result<ExitCode> {
    let covers = |(answer, calendar): &&(IssuedStatement, Calendar)| {
        civil::dates(calendar, answer.statement.stay).is_ok_and(|dates| dates.contains(&invoice.first_day))
    };
    let (answer, calendar) = all
        .iter()
        .find(covers)
        .with_context(|| format!("the meter has made no statement for {}", invoice.first_day))?;
    ensure!(
        !(answer.statement.is_blank() && invoice.estimated),
        "the meter saw too little of those days to give figures, so there is nothing to check the estimate against. \
         Their energy is in this household's next statement with figures, which `--all` prints"
    );
    let wrong: Vec<_> = invoice.check(&answer.statement, calendar).iter().map(ToString::to_string).collect();
    if let Some(doubt) = grounds.doubt(invoice, &answer.statement, calendar).filter(|_| !wrong.is_empty()) {
        bail!(
            "cannot tell whether the invoice is right: {doubt}. Ask the utility why, and when the meter was \
             enrolled, removed or given another key. `--all` prints what the meter stated"
        );
    }
    let added = invoice.lines.iter().filter(|line| line.estimated == Some(Estimated::Energy));
    let added = added.fold(0u64, |sum, line| sum.saturating_add(line.kwh));
    ensure!(
        !wrong.is_empty() || !grounds.doubts_estimate(invoice, &answer.statement, calendar),
        "cannot tell whether the invoice is right: it has the meter's figures, and adds {added} kWh for {} intervals \
         that were not metered. Compare that with the display, or ask the utility what it rests on",
        answer.statement.unmetered
    );
    if json {
        println!("{}", json!({ "matches": wrong.is_empty(), "discrepancies": wrong }));
    } else {
        print(answer, calendar, false)?;
        wrong.iter().for_each(|what| println!("WRONG in the invoice: {what}."));
        if wrong.is_empty() {
            let (total, currency) = (invoice.total, invoice.currency.escape_debug());
            let energy = match invoice.stay == answer.statement.stay && answer.statement.carried == 0 {
                true => "this energy".into(),
                false => {
                    format!("the share of this energy for {} to {}", invoice.first_day, invoice.last_day)
                }
            };
            match added {
                0 => println!("The invoice bills just {energy}, and adds up to {total} {currency}."),
                kwh => println!(
                    "The invoice bills {energy} and an estimate of {kwh} kWh for the unmetered intervals, \
                     and adds up to {total} {currency}."
                ),
            }
            if invoice.estimated {
                println!(
                    "It is marked as an estimate, since the statement leaves some energy or its band open."
                );
            }
            println!("Compare its prices and charges with your contract.");
        }
    }
    Ok(if wrong.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn print(
    IssuedStatement { statement, receipt, .. }: &IssuedStatement,
    calendar: &Calendar,
    json: bool,
) -> anyhow::Result<()> {
    let (first_day, last_day) = civil::dates(calendar, statement.stay)?.into_inner();
    let spread: u32 = statement.spread.iter().copied().map(u32::from).sum();
    if json {
        let named = |figures: &[Figure]| {
            Vec::from_iter(
                figures.iter().map(|it| json!({ "bands": band_names(*it, calendar), "kwh": it.kwh })),
            )
        };
        let line = json!({
            "meter": statement.meter.to_string(), "calendar": statement.calendar, "stay": statement.stay,
            "first_day": first_day, "last_day": last_day,
            "import": named(&statement.import), "export": named(&statement.export),
            "spread_intervals": spread, "unmetered_intervals": statement.unmetered,
            "over_class": statement.over_class, "carried_intervals": statement.carried, "receipt": receipt,
        });
        println!("{line}");
        return Ok(());
    }
    println!("Meter {}, {first_day} to {last_day} ({}):", Label(statement.meter), calendar.time_zone);
    for (flow, figures) in [(Flow::Import, &statement.import), (Flow::Export, &statement.export)] {
        for figure in figures {
            println!("  {flow} {:>8} kWh  {}", figure.kwh, band_names(*figure, calendar).join(" + "));
        }
    }
    if spread > 0 {
        println!("  {spread} intervals lay in gaps between samples. Their energy was spread evenly.");
    }
    if statement.unmetered > 0 {
        println!("  {} intervals were not metered, and are in no figure.", statement.unmetered);
    }
    if statement.carried > 0 && !statement.is_blank() {
        println!(
            "  The figures include the energy of {} earlier intervals, whose statements were blank.",
            statement.carried
        );
    }
    if statement.over_class {
        println!(
            "  Some readings were beyond this meter's class, and are in no total. Their energy is in the figures."
        );
    }
    match receipt {
        Some(_) => println!("The utility has signed for this statement."),
        None => println!("The utility has not signed for this statement yet. The meter goes on sending it."),
    }
    Ok(())
}
