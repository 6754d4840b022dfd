//! `gridsum office invoices`.

use super::Which;
use anyhow::{Context, ensure};
use futures::TryStreamExt;
use gridsum_office::Location;
use gridsum_office::settlement::{Bill, Summary, Tariffs};
use gridsum_protocol::label::Label;
use rayon::prelude::*;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

/// Each core writes so many invoices at a time.
const CHUNK_BILLS: usize = 256;

#[derive(clap::Args)]
pub struct Args {
    /// The prices, as docs/billing.md describes them
    #[arg(long, value_name = "FILE", env = "GRIDSUM_TARIFF")]
    tariff: PathBuf,
    #[command(flatten)]
    period: Which,
    /// Only those of the household that had this meter on the day that --period names
    #[arg(long, value_name = "ID")]
    meter: Option<Label>,
    /// Those of every household that had the meter. Give that to none of them
    #[arg(long, requires = "meter")]
    every_household: bool,
    /// Exit with 0 though merged bands that the tariff has no price for are billed at the mean of their prices
    #[arg(long, env = "GRIDSUM_ACCEPT_MEAN_PRICES", value_parser = clap::builder::BoolishValueParser::new())]
    accept_mean_prices: bool,
    /// Print one line of JSON for each invoice, which its home can check
    #[arg(long)]
    json: bool,
    /// Print a row for each line, charge and total (the default)
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

pub async fn run(args: Args, database: &Location) -> anyhow::Result<ExitCode> {
    let settlement = args.period.open(database).await?;
    let period = settlement.period();
    let tariff = Tariffs::read(&args.tariff, &settlement).await?;
    let mut summary = Summary::default();
    let mut print = |bills: Vec<Bill>| {
        let render = |(chunk, bills)| Bill::render(bills, args.json, summary.is_empty() && chunk == 0);
        for text in
            bills.par_chunks(CHUNK_BILLS).enumerate().map(render).collect::<anyhow::Result<Vec<_>>>()?
        {
            io::stdout().write_all(&text)?;
        }
        bills.iter().for_each(|bill| summary.add(bill));
        anyhow::Ok(())
    };
    match args.meter {
        Some(meter) => {
            let mut bills = settlement.invoices_of(meter.0, &tariff).await?;
            ensure!(!bills.is_empty(), "meter {meter} was not enrolled during this period");
            if !args.every_household {
                keep_one_household(&mut bills, args.period.period.and_then(|date| period.day(date)))?;
            }
            settlement.ensure_over(bills.last().map(|it| it.invoice.stay.until_day)).await?;
            for Bill { invoice, doubts, .. } in bills.iter().filter(|it| !it.doubts.is_empty()) {
                eprintln!("The invoice from {}: {}", invoice.first_day, doubts.join(" "));
            }
            print(bills)?;
        }
        None => {
            settlement.ensure_over(None).await?;
            settlement.invoices(&tariff).try_for_each(|bills| std::future::ready(print(bills))).await?;
        }
    }
    eprintln!("{} to {}: {summary}", period.first_day, period.last_day);
    if summary.mean_priced > 0 && !args.accept_mean_prices {
        eprintln!(
            "{} invoice(s) bill merged bands at the mean of their prices, which can be far off. Before you send them, \
             give the tariff a price for \"*+*\", or give --accept-mean-prices.",
            summary.mean_priced
        );
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

/// Keeps those of one meter's invoices that are for the household of this day.
fn keep_one_household(bills: &mut Vec<Bill>, day: Option<u8>) -> anyhow::Result<()> {
    let days =
        |own: &[Bill]| format!("{} to {}", own[0].invoice.first_day, own[own.len() - 1].invoice.last_day);
    let stays = Vec::from_iter(bills.chunk_by(|one, next| one.household == next.household).map(days));
    let is_for = |bill: &Bill, day| (bill.household.from_day..bill.household.until_day).contains(&day);
    // The household of the day has no invoice if the meter was not enrolled for it.
    if stays.len() > 1 || day.is_some_and(|day| bills.iter().any(|it| !is_for(it, day))) {
        let stays = stays.join(", ");
        let day = day.with_context(|| {
            format!(
                "several households had this meter: {stays}. Give a day of the one that is meant as --period"
            )
        })?;
        bills.retain(|it| is_for(it, day));
        ensure!(
            !bills.is_empty(),
            "the meter was not enrolled for the household of that day, but for {stays}"
        );
        eprintln!(
            "Several households had this meter: {stays}. This is only for that of the day in --period."
        );
    }
    Ok(())
}
