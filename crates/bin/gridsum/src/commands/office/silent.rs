//! `gridsum office silent`.

use super::table::{self, Format};
use anyhow::{Context, bail};
use futures::TryStreamExt;
use gridsum_office::Location;
use gridsum_protocol::row::nearest_district;
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// Only meters that have not been counted for this long, as in 2h or 3d [default: all that the newest list lacks]
    #[arg(long = "for", value_name = "DURATION", value_parser = crate::duration::parse)]
    length: Option<Duration>,
    /// Only this district's
    #[arg(long, value_name = "NAME")]
    district: Option<String>,
    #[command(flatten)]
    format: Format,
}

pub async fn run(Args { length, district, format }: Args, database: &Location) -> anyhow::Result<ExitCode> {
    let store = database.open().await?;
    let (newest, start) = store.newest_list().await?.context(
        "the office has read no list of counted meters yet; start `gridsum office run`, or read its log",
    )?;
    let known = store.listed_districts().await?;
    let find = |name: String| match known
        .iter()
        .find(|it| gridsum_sheet::composed(it) == gridsum_sheet::composed(&name))
    {
        Some(found) => Ok(found.as_str()),
        None => {
            let guess = nearest_district(&name, known.iter().map(String::as_str));
            bail!(
                "there is no district {name:?}{}",
                guess.map(|it| format!("; is it {it:?}?")).unwrap_or_default()
            )
        }
    };
    let rows = store.silent(length.unwrap_or_default().as_secs(), district.map(find).transpose()?);
    let rows: Vec<_> = rows.try_collect().await?;
    if !rows.is_empty() {
        format.print(&rows, table::silent)?;
    }
    eprintln!("{} meter(s), by the list of interval {newest}, which began at {start}.", rows.len());
    if let behind @ 2.. = store.next_interval().await?.saturating_sub(newest + 1) {
        eprintln!("warning: the office has yet to read {behind} later lists. If that lasts, read its log.");
    }
    Ok(ExitCode::SUCCESS)
}
