//! `gridsum token`.

use crate::files;
use gridsum_http::Token;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// What to call the client in the settings
    #[arg(value_parser = bare_key)]
    name: String,
    /// Let it upload reports, as a gateway does. Without this it may only read
    #[arg(long)]
    may_upload: bool,
    /// The file for the token. Hand it to the client, and keep no copy
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(
        !is_added_to_namesake(&args.name),
        "the settings have a client {} already, and a second would make them unusable; give the new token another name",
        args.name
    );
    let token = Token::generate();
    files::create(&args.out, &format!("{}\n", token.reveal()), 0o600)?;
    eprintln!(
        "Give {} to the client, and add this to the server's settings. It needs no restart:",
        args.out.display()
    );
    println!("\n[access.clients.{}]\ntoken_sha256 = \"{}\"", args.name, token.hash());
    if args.may_upload {
        println!("may_upload = true");
    }
    Ok(ExitCode::SUCCESS)
}

/// Whether standard output is a file of settings that has this client. It is open only for writing, so it is opened again.
fn is_added_to_namesake(name: &str) -> bool {
    let out = std::path::Path::new("/dev/stdout");
    let settings =
        out.is_file().then(|| std::fs::read_to_string(out).ok()?.parse::<toml::Table>().ok()).flatten();
    settings.is_some_and(|it| it.get("access").and_then(|it| it.get("clients")?.get(name)).is_some())
}

fn bare_key(name: &str) -> Result<String, &'static str> {
    let plain = !name.is_empty() && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
    plain.then(|| name.into()).ok_or("use only letters, digits, `-` and `_`")
}
