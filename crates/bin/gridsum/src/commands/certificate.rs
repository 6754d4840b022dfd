//! `gridsum certificate`.

use anyhow::{Context, ensure};
use gridsum_http::{Authority, Tls};
use gridsum_os::files::Draft;
use std::fs;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

const AUTHORITY_KEY: &str = "ca-key.pem";

#[derive(clap::Args)]
pub struct Args {
    /// A DNS name or IP address by which clients reach the server; may be repeated
    #[arg(long, value_name = "HOST", required_unless_present = "renew")]
    host: Vec<String>,
    /// The folder for certificate.pem, key.pem, ca.pem and ca-key.pem. An operator names its ca.pem on its card, with a ceremony's --authority
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// How long the certificate lasts. Its authority, ca.pem, does not expire
    #[arg(long, value_name = "N", default_value_t = 365)]
    days: u16,
    /// Replace the folder's certificate and key. Clients keep their ca.pem, and the server needs no restart
    #[arg(long, conflicts_with = "host")]
    renew: bool,
    /// With --renew: where ca-key.pem is, if it has been moved out of the folder
    #[arg(long, value_name = "FILE", requires = "renew", conflicts_with = "host")]
    ca_key: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.renew {
        renew(&args.out, &args.ca_key.unwrap_or_else(|| args.out.join(AUTHORITY_KEY)), args.days)?;
        eprintln!("Renewed for {} days. A running server takes it up within a minute.", args.days);
        return Ok(ExitCode::SUCCESS);
    }
    let tls = create(&args.host, &args.out, args.days)?;
    eprintln!(
        "Give {} to clients, let the server's user read {}, and see that its settings have this:",
        tls.authority().display(),
        tls.key.display()
    );
    let quoted = |file| std::path::absolute(file).map(|file| toml::Value::from(file.display().to_string()));
    println!("\n[tls]\ncertificate = {}\nkey = {}", quoted(tls.certificate)?, quoted(tls.key)?);
    Ok(ExitCode::SUCCESS)
}

/// Makes an authority and its first certificate in a folder that has neither.
pub fn create(hosts: &[String], folder: &Path, days: u16) -> anyhow::Result<Tls> {
    let authority = Authority::new(hosts).context("cannot make a certificate for these hosts")?;
    let (issued, tls) = (authority.issue(days)?, files_in(folder));
    let files = [
        (folder.join(AUTHORITY_KEY), &*authority.key, 0o600),
        (tls.authority(), &authority.certificate, 0o644),
        (tls.key.clone(), &*issued.key, 0o600),
        (tls.certificate.clone(), &issued.certificate, 0o644),
    ];
    for (file, ..) in &files {
        ensure!(
            !file.exists(),
            "{} exists already; use --renew, or for other hosts an empty folder",
            file.display()
        );
    }
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    files.iter().try_for_each(|(file, text, mode)| crate::files::create(file, text, *mode))?;
    Ok(tls)
}

fn renew(folder: &Path, authority_key: &Path, days: u16) -> anyhow::Result<()> {
    let tls = files_in(folder);
    let read =
        |file: &Path| fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()));
    let key =
        read(authority_key).context("a renewal needs the authority's key; --ca-key says where it is")?;
    let issued = Authority { certificate: read(&tls.authority())?, key: key.into() }.issue(days)?;
    // Both are written before either is named, so that a failure leaves a pair that still works.
    let drafts = [successor(&tls.key, &issued.key)?, successor(&tls.certificate, &issued.certificate)?];
    drafts.into_iter().try_for_each(Draft::replace).context("the renewal is half done; run it again")
}

/// It gets the old file's owner and mode: root often renews for a server that runs as another user.
fn successor(path: &Path, text: &str) -> anyhow::Result<Draft> {
    let draft = || {
        let draft = Draft::with(path, 0o600, text.as_bytes())?;
        if let Ok(old) = path.metadata() {
            fchown(draft.file(), Some(old.uid()), Some(old.gid()))?;
            draft.file().set_permissions(old.permissions())?;
        }
        std::io::Result::Ok(draft)
    };
    draft().with_context(|| format!("cannot replace {}", path.display()))
}

/// Where a folder has its certificate and key.
pub fn files_in(folder: &Path) -> Tls {
    Tls { certificate: folder.join("certificate.pem"), key: folder.join("key.pem") }
}
