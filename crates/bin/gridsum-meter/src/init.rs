//! `gridsum-meter init`.

use anyhow::ensure;
use gridsum_meter::{Identity, MeterSecret};
use gridsum_protocol::label::Label;
use gridsum_protocol::roster::{Class, DISTRICT_NAME_MAX};
use serde::Deserialize;
use serde::de::IntoDeserializer;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: crate::Folder,
    /// The utility's id for the meter: a number, or one like E0043007052870318. It will be public
    #[arg(long, value_name = "ID")]
    meter: Label,
    /// The district that the meter is in
    #[arg(long, value_name = "NAME")]
    district: String,
    /// `household` (-32,768 to 32,767 Wh an interval) or `industrial` (a signed 32-bit number)
    #[arg(long, default_value = "household", value_parser = parse_class)]
    class: Class,
    /// Print the names of the columns first
    #[arg(long)]
    header: bool,
    /// Print JSON instead of CSV
    #[arg(long, conflicts_with = "header")]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { folder, meter, district, class, header, json } = args;
    ensure!(
        (1..=DISTRICT_NAME_MAX).contains(&district.len()),
        "--district must be 1 to {DISTRICT_NAME_MAX} bytes long"
    );
    let secret = MeterSecret::random(&mut rand::rng());
    let identity = Identity { meter: meter.0, district, class, secret }.establish(&folder.dir)?;
    let keys = identity.enrolment();
    let row = RosterRow {
        meter,
        district: identity.district,
        class,
        signing_key: hex::encode(keys.signing_key.0),
        exchange_key: hex::encode(keys.exchange_key.0),
    };
    if json {
        let mut row = serde_json::to_value(row)?;
        row["number"] = meter.0.to_string().into();
        println!("{row}");
    } else {
        let mut csv = gridsum_sheet::writer(std::io::stdout(), header);
        csv.serialize(row)?;
        csv.flush()?;
    }
    Ok(ExitCode::SUCCESS)
}

#[derive(serde::Serialize)]
struct RosterRow {
    meter: Label,
    district: String,
    class: Class,
    signing_key: String,
    exchange_key: String,
}

fn parse_class(text: &str) -> Result<Class, serde::de::value::Error> {
    Class::deserialize(text.into_deserializer())
}
