//! `gridsum-meter inspect`.

use crate::daemon::p1::{Framer, Telegram};
use anyhow::Context;
use serde_json::json;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// Room for a telegram and whatever came before it.
const READ_BYTES_MAX: u64 = 64 << 10;

#[derive(clap::Args)]
pub struct Args {
    /// A file that holds a telegram, or `-` for standard input. Only the first telegram is read
    file: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let bytes = read(&args.file).with_context(|| format!("cannot read {}", args.file.display()))?;
    match Framer::first(&bytes) {
        Ok(telegram) => {
            print(&telegram, args.json);
            Ok(ExitCode::SUCCESS)
        }
        Err(unusable) => {
            if args.json {
                println!("{}", json!({ "usable": false, "error": unusable.to_string() }));
            }
            eprintln!("{} is unusable: {unusable}", args.file.display());
            Ok(ExitCode::FAILURE)
        }
    }
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    let input: Box<dyn Read> =
        if path == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut bytes = Vec::new();
    input.take(READ_BYTES_MAX).read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn print(Telegram { model, serial, time, import_wh, export_wh, checked, .. }: &Telegram, as_json: bool) {
    if as_json {
        let line = json!({
            "usable": true, "import_wh": import_wh, "export_wh": export_wh, "model": model, "serial": serial,
            "local_time": time.map(|time| time.wall.to_string()), "summer_time": time.map(|time| time.summer),
            "checksum_verified": checked,
        });
        return println!("{line}");
    }
    let time =
        time.map(|time| format!("{} ({} time)", time.wall, if time.summer { "summer" } else { "winter" }));
    let printable = |text: &str| text.replace(char::is_control, " ");
    println!("import_wh  {import_wh}");
    println!("export_wh  {export_wh}");
    println!("model      {}", printable(model));
    println!("serial     {}", printable(serial.as_deref().unwrap_or("not sent")));
    println!("time       {}", time.as_deref().unwrap_or("not sent"));
    println!("checksum   {}", if *checked { "verified" } else { "not sent" });
}
