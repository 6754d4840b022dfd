//! An operator's files: public ones, and secret ones that only their owner can open.

use anyhow::{Context, ensure};
use gridsum_os::files::{Draft, create_folder, folder_of};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::{OperatorSecrets, SigningKey};
use gridsum_protocol::roster::Roster;
use gridsum_protocol::slice_roster;
use rustix::process::{Resource, Rlimit, setrlimit};
use std::fs::{self, File, Permissions};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use zeroize::Zeroizing;

/// Reads the file of a committee that is to run, and verifies it.
pub fn read_committee(path: &Path) -> anyhow::Result<Committee> {
    let read = || {
        let committee = Committee::from_toml(&fs::read_to_string(path)?)?;
        ensure!(
            !committee.terms().is_early(),
            "an early build made it, before cards named their authority. Its totals and exports can be verified, \
             and `gridsum mirror` serves them, but its nodes cannot be taken over: hold a new ceremony"
        );
        Ok(committee)
    };
    read().with_context(|| format!("cannot use the committee file {}", path.display()))
}

/// Reads a first roster. Whether it is the right one is for the caller to check.
pub fn read_roster(path: &Path) -> anyhow::Result<Roster> {
    let read = || anyhow::Ok(slice_roster::read_whole(BufReader::new(File::open(path)?))?);
    read().with_context(|| format!("cannot use {}", path.display()))
}

/// Writes a first roster as [`write_public`] would.
pub fn write_roster(path: &Path, roster: &Roster) -> anyhow::Result<()> {
    let fill = |draft: &mut Draft| {
        let mut file = BufWriter::with_capacity(1 << 20, draft);
        roster.write(&mut file).and_then(|()| file.flush())
    };
    write_with(path, 0o644, 0o755, fill).with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a file that anyone may read, in place of any that exists.
pub fn write_public(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    write(path, bytes, 0o644, 0o755).with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a key file that only its owner can read, in place of any that exists.
pub fn write_secrets(path: &Path, secrets: &OperatorSecrets) -> anyhow::Result<()> {
    write(path, secrets.to_toml().as_bytes(), 0o600, 0o700)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Reads a key file, unless others can open it too. Errors never quote it.
///
/// From then on the process dumps no core, which would be a copy of its secrets that nothing erases.
pub fn read_secrets(path: &Path) -> anyhow::Result<OperatorSecrets> {
    let read = || {
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
        let mut file = gridsum_os::files::open_secret(path)?;
        let length = file.metadata()?.len();
        // Room for all of it at once, so that growing leaves no copy behind.
        let mut text = Zeroizing::new(String::with_capacity(length.min(1 << 20) as usize + 1));
        file.read_to_string(&mut text)?;
        anyhow::Ok(OperatorSecrets::from_toml(&text)?)
    };
    read().with_context(|| format!("cannot use the key file {}", path.display()))
}

/// Reads a file that holds one signing key, after making it if there is none.
pub fn establish_key(path: &Path, rng: &mut impl rand_core::CryptoRng) -> anyhow::Result<SigningKey> {
    if !path.exists() {
        write_secrets(path, &OperatorSecrets { signing: SigningKey::random(rng), coalitions: Vec::new() })?;
    }
    Ok(read_secrets(path)?.signing)
}

/// Overwrites a file and removes it. That is all that a program can do: snapshots, backups and a flash disk's
/// spare blocks are out of its reach.
pub fn erase(path: &Path) -> anyhow::Result<()> {
    match overwrite_after(path, || fs::remove_file(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        erased => erased.with_context(|| format!("cannot erase {}", path.display())),
    }
}

/// As [`erase`], but leaves a key file with these secrets in its place.
pub(crate) fn erase_all_but(path: &Path, kept: &OperatorSecrets) -> anyhow::Result<()> {
    overwrite_after(path, || write(path, kept.to_toml().as_bytes(), 0o600, 0o700))
        .with_context(|| format!("cannot erase the old secrets in {}", path.display()))
}

/// The name goes first, so that a crash cannot leave a key file full of zeros.
fn overwrite_after(path: &Path, take_name: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    // A careful operator may have made it read-only. If this fails and matters, so does the next step.
    let _ = fs::set_permissions(path, Permissions::from_mode(0o600));
    let mut file = File::options().write(true).open(path)?;
    take_name()?;
    io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
    file.sync_all()
}

fn write(path: &Path, bytes: &[u8], mode: u32, folder_mode: u32) -> io::Result<()> {
    write_with(path, mode, folder_mode, |draft| draft.write_all(bytes))
}

fn write_with(
    path: &Path,
    mode: u32,
    folder_mode: u32,
    fill: impl FnOnce(&mut Draft) -> io::Result<()>,
) -> io::Result<()> {
    if !folder_of(path).exists() {
        create_folder(folder_of(path), folder_mode)?;
    }
    let mut draft = Draft::new(path, mode)?;
    fill(&mut draft)?;
    // Whatever the umask: a public file is there for others to read.
    draft.file().set_permissions(Permissions::from_mode(mode))?;
    draft.replace()
}
