//! `gridsum certificate`.

use crate::files::create;
use anyhow::{Context, ensure};
use gridsum_http::Issued;
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// A DNS name or IP address by which clients reach the server; may be repeated
    #[arg(long, value_name = "HOST", required = true)]
    host: Vec<String>,
    /// The folder for certificate.pem, key.pem and ca.pem. Clients take several ca.pem, joined with `cat`, as --ca
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// How long the certificate lasts. The authority's key is not kept, so a renewal brings a new ca.pem
    #[arg(long, value_name = "N", default_value_t = 365)]
    days: u16,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let issued = Issued::new(&args.host, args.days).context("cannot make a certificate for these hosts")?;
    let [key, certificate, authority] =
        ["key.pem", "certificate.pem", "ca.pem"].map(|name| args.out.join(name));
    for file in [&key, &certificate, &authority] {
        ensure!(!file.exists(), "{} exists already; choose another folder with --out", file.display());
    }
    fs::create_dir_all(&args.out).with_context(|| format!("cannot create {}", args.out.display()))?;
    create(&key, &issued.key, 0o600)?;
    create(&certificate, &issued.certificate, 0o644)?;
    create(&authority, &issued.authority, 0o644)?;
    eprintln!("Give {} to clients, and add this to the server's settings:", authority.display());
    let quoted = |file| std::path::absolute(file).map(|file| toml::Value::from(file.display().to_string()));
    println!("\n[tls]\ncertificate = {}\nkey = {}", quoted(certificate)?, quoted(key)?);
    Ok(ExitCode::SUCCESS)
}
