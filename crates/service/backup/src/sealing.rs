//! A backup's file: a line that names the format, an encapsulated key, and one message of HPKE (RFC 9180) in base mode,
//! with X25519, HKDF-SHA256 and ChaCha20-Poly1305.
//!
//! HPKE's `info` is 32 random bytes that only the key and the node's recipient file hold. Root unpacks a backup, so
//! whoever stores it must not be able to make another.

use crate::contents::Entry;
use anyhow::{Context, anyhow, ensure};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_CHACHA20_POLY1305 as SUITE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};
use std::io::Write;
use std::path::Path;
use zeroize::Zeroizing;

const FORMAT: &[u8] = b"gridsum backup 1\n";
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
    seal(recipient, &[], &mut trial).is_ok() && open(key, &trial).is_ok()
}

pub fn seal(recipient: &Path, entries: &[Entry], out: &mut impl Write) -> anyhow::Result<()> {
    let recipient =
        read_line(recipient, RECIPIENT, recipient_digits).context("make another with --new-key")?;
    let (public, info) = recipient.split_at(32);
    let mut plain = Zeroizing::new(Vec::with_capacity(borsh::object_length(entries)?));
    borsh::to_writer(&mut *plain, entries)?;
    let (encapsulated, sealed) = SUITE.seal(info, FORMAT, &plain, &HpkePublicKey(public.into()))?;
    Ok([FORMAT, &encapsulated.0, &sealed].iter().try_for_each(|part| out.write_all(part))?)
}

/// Returns nothing of a backup unless all of it is genuine.
pub fn open(key: &Path, file: &[u8]) -> anyhow::Result<Vec<Entry>> {
    ensure!(file.starts_with(b"gridsum backup "), "`gridsum backup` did not write it");
    let rest =
        file.strip_prefix(FORMAT).context("a later version of gridsum wrote it; restore it with that")?;
    let (encapsulated, sealed) = rest.split_at_checked(32).context("it is cut short; copy it again")?;
    let key = read_line(key, KEY, |line| line.strip_prefix(KEY))
        .context("--key must be the file that `gridsum backup --new-key` made")?;
    let (secret, info) = key.split_at(32);
    let plain =
        SUITE.open(&EncapsulatedSecret(encapsulated.into()), info, FORMAT, sealed, &secret.to_vec().into());
    let plain =
        plain.map_err(|_| anyhow!("it is for another key, or is damaged; check --key, or copy it again"))?;
    Ok(borsh::from_slice(&Zeroizing::new(plain))?)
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
