//! A backup's file: a line that names the format, an outline, an encapsulated key, and messages of one context of HPKE (RFC 9180) in
//! base mode, with X25519, HKDF-SHA256 and ChaCha20-Poly1305.
//!
//! The outline and each message follow their lengths. The outline can be read without the key, and the first message is
//! bound to it. That lists the entries. Then come each entry's contents in pieces, and an empty
//! message that ends them. HPKE numbers the messages, so none can be left out or moved. Format 2 has no outline. Nor has
//! format 1, which has one message, with no length, whose entries hold their contents.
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

const FORMAT: &[u8] = b"gridsum backup 3\n";
/// The messages after the first are bound to this in format 3 too.
const FORMAT_2: &[u8] = b"gridsum backup 2\n";
const FORMAT_1: &[u8] = b"gridsum backup 1\n";
const PIECE_BYTES: usize = 1 << 20;
/// Room for a list of some hundred thousand files.
const MESSAGE_BYTES_MAX: u32 = 32 << 20;
const CUT_SHORT: &str = "it is cut short or damaged; copy it again";
const KEY: &str = "gridsum-backup-key-1:";
/// It ends in a checksum, since a damaged public key would still seal, and nothing would open the result.
const RECIPIENT: &str = "gridsum-backup-recipient-2:";
const UNCHECKED_RECIPIENT: &str = "gridsum-backup-recipient-1:";

/// What backups are sealed to.
#[derive(Clone, PartialEq)]
pub struct Recipient(Zeroizing<[u8; 64]>);

/// The text of a key's file, and its recipient.
pub fn new_key() -> anyhow::Result<(Zeroizing<String>, Recipient)> {
    let ((public, secret), mut recipient) = (SUITE.generate_key_pair()?, Zeroizing::new([0; 64]));
    recipient[..32].copy_from_slice(&public.0);
    rand::fill(&mut recipient[32..]);
    let digits = [secret.secret_bytes(), &recipient[32..]].map(|part| Zeroizing::new(hex::encode(part)));
    Ok((Zeroizing::new(format!("{KEY}{}{}\n", *digits[0], *digits[1])), Recipient(recipient)))
}

impl Recipient {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        read_line(path, RECIPIENT, recipient_digits).map(Self).context("make another with --new-key")
    }

    pub fn to_text(&self) -> Zeroizing<String> {
        let digits = Zeroizing::new(hex::encode(&self.0[..]));
        Zeroizing::new(format!("{RECIPIENT}{}{}\n", *digits, checksum(&digits)))
    }

    /// Whether the key in this file opens what is sealed to it.
    pub fn is_opened_by(&self, key: &Path) -> bool {
        let mut trial = Vec::new();
        Sealer::begin(self, &[], &[], &mut trial).is_ok()
            && Key::read(key).is_ok_and(|key| Opener::begin(&key, &trial[..]).is_ok())
    }
}

/// Writes a backup.
pub struct Sealer<W>(Box<dyn HpkeSealer>, W);

impl<W: Write> Sealer<W> {
    /// Each entry's contents must follow, in order.
    pub fn begin(
        recipient: &Recipient,
        outline: &[u8],
        entries: &[&Entry],
        mut out: W,
    ) -> anyhow::Result<Self> {
        let (public, info) = recipient.0.split_at(32);
        let (encapsulated, context) = SUITE.setup_sealer(info, &HpkePublicKey(public.into()))?;
        out.write_all(&[FORMAT, &length_of(outline)?, outline, &encapsulated.0].concat())?;
        let mut sealer = Self(context, out);
        sealer.send(&[FORMAT, outline].concat(), &borsh::to_vec(entries)?).map(|()| sealer)
    }

    pub fn add(&mut self, mut contents: impl Read) -> anyhow::Result<()> {
        let mut piece = Zeroizing::new(vec![0; PIECE_BYTES]);
        loop {
            let length = contents.read(&mut piece)?;
            self.send(FORMAT_2, &piece[..length])?;
            if length == 0 {
                return Ok(());
            }
        }
    }

    fn send(&mut self, bound_to: &[u8], plain: &[u8]) -> anyhow::Result<()> {
        let sealed = self.0.seal(bound_to, plain)?;
        self.1.write_all(&length_of(&sealed)?)?;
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

/// The line that a backup starts with.
pub fn format_of(file: impl Read) -> anyhow::Result<&'static [u8]> {
    let line = take(file, FORMAT.len() as u64)?;
    ensure!(line.starts_with(b"gridsum backup "), "`gridsum backup` did not write it");
    let format = [FORMAT, FORMAT_2, FORMAT_1].into_iter().find(|format| **format == line);
    format.context("a later version of gridsum wrote it; restore it with that")
}

/// Only the key shows whether it is genuine.
pub fn outline(mut file: impl Read) -> anyhow::Result<Vec<u8>> {
    ensure!(format_of(&mut file)? == FORMAT, "it has no outline");
    message(file)
}

/// Reads a backup. All that it gives is genuine, but only [`Self::end`] shows that the file is whole.
pub struct Opener<R> {
    /// Format 1 has no message after the first.
    context: Option<Box<dyn HpkeOpener>>,
    file: R,
}

impl<R: Read> Opener<R> {
    pub fn begin(key: &Key, mut file: R) -> anyhow::Result<(Self, Vec<Entry>)> {
        let format = format_of(&mut file)?;
        let outline = if format == FORMAT { message(&mut file)? } else { Vec::new() };
        let (is_format_1, encapsulated) = (format == FORMAT_1, take(&mut file, 32)?);
        ensure!(encapsulated.len() == 32, CUT_SHORT);
        let (secret, info) = key.0.split_at(32);
        let context = SUITE.setup_opener(&EncapsulatedSecret(encapsulated), info, &secret.to_vec().into());
        let other_key = |_| anyhow!("it is for another key, or is damaged; check --key, or copy it again");
        let mut context = context.map_err(other_key)?;
        let sealed = if is_format_1 { take(&mut file, u64::MAX)? } else { message(&mut file)? };
        let plain = Zeroizing::new(context.open(&[format, &outline].concat(), &sealed).map_err(other_key)?);
        drop(sealed);
        Ok((Self { context: (!is_format_1).then_some(context), file }, borsh::from_slice(&plain)?))
    }

    /// Gives the contents of the next entry.
    pub fn contents(&mut self, entry: &Entry, mut out: impl Write) -> anyhow::Result<()> {
        let Some(context) = &mut self.context else { return Ok(out.write_all(&entry.bytes)?) };
        loop {
            let piece = context.open(FORMAT_2, &message(&mut self.file)?).ok().context(CUT_SHORT)?;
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

fn length_of(message: &[u8]) -> anyhow::Result<[u8; 4]> {
    let length = u32::try_from(message.len()).ok().filter(|length| *length <= MESSAGE_BYTES_MAX);
    Ok(length.context("it would hold too many files")?.to_le_bytes())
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
