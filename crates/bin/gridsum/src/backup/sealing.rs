//! A backup's file: a line that names the format, an encapsulated key, and messages of one context of HPKE (RFC 9180) in
//! base mode, with X25519, HKDF-SHA256 and ChaCha20-Poly1305.
//!
//! Each message follows its length. The first lists the entries. Then come each entry's contents in pieces, and an empty
//! message that ends them. HPKE numbers the messages, so none can be left out or moved. Format 1 has one message, with
//! no length, whose entries hold their contents.
//!
//! HPKE's `info` is 32 random bytes that only the key and the node's recipient file hold. Root unpacks a backup, so
//! whoever stores it must not be able to make another.

use crate::backup::contents::Entry;
use anyhow::{Context, anyhow, ensure};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_CHACHA20_POLY1305 as SUITE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkeOpener, HpkePublicKey, HpkeSealer};
use std::io::{Read, Write};
use std::path::Path;
use zeroize::Zeroizing;

const FORMAT: &[u8] = b"gridsum backup 2\n";
const FORMAT_1: &[u8] = b"gridsum backup 1\n";
const PIECE_BYTES: usize = 1 << 20;
/// Room for a list of some hundred thousand files.
const MESSAGE_BYTES_MAX: u32 = 32 << 20;
const CUT_SHORT: &str = "it is cut short or damaged; copy it again";
const KEY: &str = "gridsum-backup-key-1:";
/// It ends in a checksum, since a damaged public key would still seal, and nothing would open the result.
const RECIPIENT: &str = "gridsum-backup-recipient-2:";
const UNCHECKED_RECIPIENT: &str = "gridsum-backup-recipient-1:";

/// The text of a key's file, and of its recipient's.
pub fn new_key() -> anyhow::Result<(Zeroizing<String>, Zeroizing<String>)> {
    let ((public, secret), info) = (SUITE.generate_key_pair()?, Zeroizing::new(rand::random::<[u8; 32]>()));
    let digits = |key| Zeroizing::new(format!("{}{}", hex::encode(key), hex::encode(*info)));
    let (secret, public) = (digits(secret.secret_bytes()), digits(&public.0));
    let recipient = format!("{RECIPIENT}{}{}\n", *public, checksum(&public));
    Ok((Zeroizing::new(format!("{KEY}{}\n", *secret)), Zeroizing::new(recipient)))
}

/// Whether the key opens what is sealed to the recipient.
pub fn are_a_pair(key: &Path, recipient: &Path) -> bool {
    let mut trial = Vec::new();
    Sealer::begin(recipient, &[], &mut trial).is_ok()
        && Key::read(key).is_ok_and(|key| Opener::begin(&key, &trial[..]).is_ok())
}

/// Writes a backup.
pub struct Sealer<W>(Box<dyn HpkeSealer>, W);

impl<W: Write> Sealer<W> {
    /// Each entry's contents must follow, in order.
    pub fn begin(recipient: &Path, entries: &[Entry], mut out: W) -> anyhow::Result<Self> {
        let recipient =
            read_line(recipient, RECIPIENT, recipient_digits).context("make another with --new-key")?;
        let (public, info) = recipient.split_at(32);
        let (encapsulated, context) = SUITE.setup_sealer(info, &HpkePublicKey(public.into()))?;
        out.write_all(&[FORMAT, &encapsulated.0].concat())?;
        let mut sealer = Self(context, out);
        sealer.send(&borsh::to_vec(entries)?).map(|()| sealer)
    }

    pub fn add(&mut self, mut contents: impl Read) -> anyhow::Result<()> {
        let mut piece = Zeroizing::new(vec![0; PIECE_BYTES]);
        loop {
            let length = contents.read(&mut piece)?;
            self.send(&piece[..length])?;
            if length == 0 {
                return Ok(());
            }
        }
    }

    fn send(&mut self, plain: &[u8]) -> anyhow::Result<()> {
        let sealed = self.0.seal(FORMAT, plain)?;
        let length = u32::try_from(sealed.len()).ok().filter(|length| *length <= MESSAGE_BYTES_MAX);
        self.1.write_all(&length.context("it would hold too many files")?.to_le_bytes())?;
        Ok(self.1.write_all(&sealed)?)
    }
}

/// What opens backups.
pub struct Key(Zeroizing<[u8; 64]>);

impl Key {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let key = read_line(path, KEY, |line| line.strip_prefix(KEY));
        key.map(Self).context("--key must be the file that `gridsum backup --new-key` made")
    }
}

/// Whether a file starts as a backup does, and if so whether it is of format 1.
pub fn is_format_1(file: impl Read) -> anyhow::Result<bool> {
    let line = take(file, FORMAT.len() as u64)?;
    ensure!(line.starts_with(b"gridsum backup "), "`gridsum backup` did not write it");
    ensure!(
        [FORMAT, FORMAT_1].contains(&&line[..]),
        "a later version of gridsum wrote it; restore it with that"
    );
    Ok(line == FORMAT_1)
}

/// Reads a backup. All that it gives is genuine, but only [`Self::end`] shows that the file is whole.
pub struct Opener<R> {
    /// Format 1 has no message after the first.
    context: Option<Box<dyn HpkeOpener>>,
    file: R,
}

impl<R: Read> Opener<R> {
    pub fn begin(key: &Key, mut file: R) -> anyhow::Result<(Self, Vec<Entry>)> {
        let (is_format_1, encapsulated) = (is_format_1(&mut file)?, take(&mut file, 32)?);
        ensure!(encapsulated.len() == 32, CUT_SHORT);
        let (secret, info) = key.0.split_at(32);
        let context = SUITE.setup_opener(&EncapsulatedSecret(encapsulated), info, &secret.to_vec().into());
        let other_key = |_| anyhow!("it is for another key, or is damaged; check --key, or copy it again");
        let mut context = context.map_err(other_key)?;
        let (format, sealed) =
            if is_format_1 { (FORMAT_1, take(&mut file, u64::MAX)?) } else { (FORMAT, message(&mut file)?) };
        let plain = Zeroizing::new(context.open(format, &sealed).map_err(other_key)?);
        drop(sealed);
        Ok((Self { context: (!is_format_1).then_some(context), file }, borsh::from_slice(&plain)?))
    }

    /// Gives the contents of the next entry.
    pub fn contents(&mut self, entry: &Entry, mut out: impl Write) -> anyhow::Result<()> {
        let Some(context) = &mut self.context else { return Ok(out.write_all(&entry.bytes)?) };
        loop {
            let piece = context.open(FORMAT, &message(&mut self.file)?).ok().context(CUT_SHORT)?;
            match Zeroizing::new(piece) {
                end if end.is_empty() => return Ok(()),
                piece => out.write_all(&piece)?,
            }
        }
    }

    pub fn end(self) -> anyhow::Result<()> {
        take(self.file, 1)?.is_empty().then_some(()).context(CUT_SHORT)
    }
}

fn message(mut file: impl Read) -> anyhow::Result<Vec<u8>> {
    let length = take(&mut file, 4)?.try_into().ok().map(u32::from_le_bytes);
    let length = length.filter(|length| *length <= MESSAGE_BYTES_MAX).context(CUT_SHORT)?;
    let mut sealed = Vec::with_capacity(length as usize);
    file.take(length.into()).read_to_end(&mut sealed)?;
    (sealed.len() == length as usize).then_some(sealed).context(CUT_SHORT)
}

fn take(file: impl Read, bytes_max: u64) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.take(bytes_max).read_to_end(&mut bytes).map(|_| bytes)
}

fn checksum(digits: &str) -> String {
    hex::encode(&blake3::hash(digits.as_bytes()).as_bytes()[..8])
}

fn recipient_digits(line: &str) -> Option<&str> {
    line.strip_prefix(UNCHECKED_RECIPIENT).or_else(|| {
        let (digits, sum) = line.strip_prefix(RECIPIENT)?.split_at_checked(128)?;
        (checksum(digits) == sum).then_some(digits)
    })
}

fn read_line(
    path: &Path,
    label: &str,
    digits: fn(&str) -> Option<&str>,
) -> anyhow::Result<Zeroizing<[u8; 64]>> {
    let read = || {
        let (text, mut bytes) = (Zeroizing::new(std::fs::read_to_string(path)?), Zeroizing::new([0; 64]));
        let digits = digits(text.trim_start_matches('\u{feff}').trim()).unwrap_or_default();
        ensure!(
            hex::decode_to_slice(digits, &mut *bytes).is_ok(),
            "it is damaged, or is not one line of `{label}` and hex digits"
        );
        Ok(bytes)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}
