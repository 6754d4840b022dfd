//! `gridsum mesh`.

use crate::mesh::{CUTOFF_MS_MAX, Mesh, Sending};
use anyhow::Context;
use clap::value_parser;
use jiff::SignedDuration;
use std::process::ExitCode;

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
    let timetable = format!("--window {window_s}s --cutoff {cutoff_s}s");
    if json {
        let plan = serde_json::json!({
            "window_s": window_s,
            "cutoff_s": cutoff_s,
            "meters_in_two_minutes": most,
            "kbit_s_for_two_minutes": mesh.kbit_s_min(interval_ms),
        });
        println!("{plan}");
    } else if let Some(lack) = mesh.lack_of_room(interval_ms) {
        println!("{lack}: {}.", mesh.remedy());
        if sending != Sending::Even {
            let even = Mesh { sending: Sending::Even, ..mesh }.kbit_s_min(interval_ms);
            println!("If they send evenly over the window, {even} kbit/s are enough: see --sending.");
        }
        println!("As it is, the link needs {timetable}, which is TOO LATE for those totals.");
    } else {
        println!("{meters} meters on {kbit_s} kbit/s need at least: {timetable}");
        println!(
            "That leaves totals within two minutes of the close, for which this link may have {most} meters."
        );
    }
    Ok(ExitCode::SUCCESS)
}
