//! The demo's second act: a week is billed. It is played in the background, during the first.

use futures::StreamExt;
use futures::channel::mpsc;
use gridsum_lab::demo::on_half_of_the_cores;
use gridsum_lab::week::{Played, Week};
use gridsum_office::settlement::{Bill, Tariffs};
use gridsum_office::{Location, Settlement, View};
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;

/// Starts at once, and says nothing before its `cue`. Returns the settlement view, which is not yet being served.
pub async fn show(folder: &Path, cue: impl Future<Output = ()>) -> anyhow::Result<View> {
    let program = std::env::current_exe()?;
    let week = Week { program: program.clone(), folder: folder.into(), households: None, is_hourly: true };
    // A week has a line for each day.
    let (news, heard) = mpsc::unbounded();
    let tell = async {
        cue.await;
        println!(
            "\nBills need no readings either. Here is a whole week in a smaller town, with its own aggregators:\n"
        );
        heard.for_each(async |line: String| println!("  {line}")).await;
        Ok(())
    };
    let play = on_half_of_the_cores(async move || {
        week.play(move |line| drop(news.unbounded_send(line.to_owned()))).await
    });
    let (Played { database, tariff, solar_meter }, ()) = tokio::try_join!(play, tell)?;

    let location = Location::parse(&database.to_string_lossy())?;
    let settlement = Settlement::open(&location.open().await?, None).await?;
    let prices = Tariffs::read(&tariff, &settlement).await?;
    settlement.invoices_of(solar_meter, &prices).await?.iter().for_each(show_bill);

    println!(
        "\nStatements must add up to the signed totals. One meter in Hill stated half of what it used:\n"
    );
    let table = Command::new(program).args(["office", "reconcile", "--database"]).arg(&database).output()?;
    String::from_utf8_lossy(&[table.stdout, table.stderr].concat())
        .lines()
        .for_each(|line| println!("  {line}"));
    View::bind((Ipv4Addr::LOCALHOST, 0).into(), Default::default(), location, tariff)
}

fn show_bill(Bill { invoice, district, .. }: &Bill) {
    println!(
        "\nThe bill of a solar home in {district}, {} to {}. No finer figure of its use reached the utility:\n",
        invoice.first_day, invoice.last_day
    );
    for line in &invoice.lines {
        let (flow, bands) = (line.flow, line.bands.join(" + "));
        println!("  {flow}  {bands:12} {:>4} kWh at {}  {:>9}", line.kwh, line.price, line.amount);
    }
    invoice.charges.iter().for_each(|charge| println!("  {:39}  {:>7}", charge.name, charge.amount));
    println!("  {:39}  {:>7} {}", "total", invoice.total, invoice.currency);
}
