//! `gridsum-meter init`.

use anyhow::ensure;
use gridsum_meter::{Identity, MeterSecret};
use gridsum_protocol::MeterId;
use gridsum_protocol::roster::{Class, DISTRICT_NAME_MAX};
use serde::Deserialize;
use serde::de::IntoDeserializer;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: crate::Folder,
    /// The meter's number, from the utility
    #[arg(long, value_name = "NUMBER")]
    meter: MeterId,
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
    let identity = Identity { meter, district, class, secret }.establish(&folder.dir)?;
    let keys = identity.enrolment();
    let row = RosterRow {
        meter: meter.to_string(),
        district: identity.district,
        class,
        signing_key: hex::encode(keys.signing_key.0),
        exchange_key: hex::encode(keys.exchange_key.0),
    };
    if json {
        println!("{}", serde_json::to_string(&row)?);
    } else {
        let mut csv = csv::WriterBuilder::new().has_headers(header).from_writer(std::io::stdout());
        csv.serialize(row)?;
        csv.flush()?;
    }
    Ok(ExitCode::SUCCESS)
}

#[derive(serde::Serialize)]
struct RosterRow {
    meter: String,
    district: String,
    class: Class,
    signing_key: String,
    exchange_key: String,
}

fn parse_class(text: &str) -> Result<Class, serde::de::value::Error> {
    Class::deserialize(text.into_deserializer())
}
