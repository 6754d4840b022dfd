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
const RECIPIENT: &str = "gridsum-backup-recipient-1:";

/// The text of a key's file, and of its recipient's.
pub fn new_key() -> anyhow::Result<(Zeroizing<String>, Zeroizing<String>)> {
    let ((public, secret), info) = (SUITE.generate_key_pair()?, Zeroizing::new(rand::random::<[u8; 32]>()));
    let line = |label, key| Zeroizing::new(format!("{label}{}{}\n", hex::encode(key), hex::encode(*info)));
    Ok((line(KEY, secret.secret_bytes()), line(RECIPIENT, &public.0)))
}

pub fn seal(recipient: &Path, entries: &[Entry], out: &mut impl Write) -> anyhow::Result<()> {
    let recipient = read_line(recipient, RECIPIENT).context("make another with --new-key")?;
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
    let key = read_line(key, KEY).context("--key must be the file that `gridsum backup --new-key` made")?;
    let (secret, info) = key.split_at(32);
    let plain =
        SUITE.open(&EncapsulatedSecret(encapsulated.into()), info, FORMAT, sealed, &secret.to_vec().into());
    let plain =
        plain.map_err(|_| anyhow!("it is for another key, or is damaged; check --key, or copy it again"))?;
    Ok(borsh::from_slice(&Zeroizing::new(plain))?)
}

fn read_line(path: &Path, label: &str) -> anyhow::Result<Zeroizing<[u8; 64]>> {
    let read = || {
        let (text, mut bytes) = (Zeroizing::new(std::fs::read_to_string(path)?), Zeroizing::new([0; 64]));
        let digits = text.trim_start_matches('\u{feff}').trim().strip_prefix(label).unwrap_or_default();
        ensure!(hex::decode_to_slice(digits, &mut *bytes).is_ok(), "expected `{label}` and 128 hex digits");
        Ok(bytes)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}
