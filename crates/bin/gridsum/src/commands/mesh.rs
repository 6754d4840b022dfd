//! `gridsum mesh`.

use crate::mesh::{Mesh, Sending};
use anyhow::Context;
use clap::value_parser;
use jiff::SignedDuration;
use std::process::ExitCode;

/// The longest that leaves totals within two minutes of the close.
const CUTOFF_MS_MAX: u64 = 110_000;

#[derive(clap::Args)]
pub struct Args {
    /// How many meters share the link
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    meters: u32,
    /// What it carries of IP packets, both ways together. That is less than the radio's rate
    #[arg(long, value_name = "KBIT/S", value_parser = value_parser!(u32).range(1..))]
    kbit_s: u32,
    /// The meters use a gateway that knows this rate, and not the operators' relays
    #[arg(long)]
    gateway: bool,
    /// When they first send
    #[arg(long, value_name = "WHEN", value_enum, default_value_t)]
    sending: Sending,
    /// The length of an interval
    #[arg(long, value_name = "DURATION", default_value = "15m")]
    interval: SignedDuration,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(Args { meters, kbit_s, gateway, sending, interval, json }: Args) -> anyhow::Result<ExitCode> {
    let mesh = Mesh { kbit_s, meters, has_gateway: gateway, sending };
    let interval_ms = interval.as_millis().try_into().ok().context("--interval cannot be negative")?;
    mesh.check_interval(interval_ms)?;
    let (window_s, cutoff_s) = (mesh.window_ms() / 1000, mesh.cutoff_ms() / 1000);
    let most = mesh.meters_max(interval_ms, CUTOFF_MS_MAX);
    if json {
        let plan =
            serde_json::json!({ "window_s": window_s, "cutoff_s": cutoff_s, "meters_in_two_minutes": most });
        println!("{plan}");
    } else {
        println!(
            "{meters} meters on {kbit_s} kbit/s need at least: --window {window_s}s --cutoff {cutoff_s}s"
        );
        let verdict = if mesh.cutoff_ms() <= CUTOFF_MS_MAX { "leaves" } else { "is TOO LATE for" };
        println!(
            "That {verdict} totals within two minutes of the close, for which this link may have {most} meters."
        );
        if sending != Sending::Even {
            let even_s = Mesh { sending: Sending::Even, ..mesh }.cutoff_ms() / 1000;
            println!("If they send evenly over the window, a cutoff of {even_s}s is enough: see --sending.");
        }
    }
    Ok(ExitCode::SUCCESS)
}
