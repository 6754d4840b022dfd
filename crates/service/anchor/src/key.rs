//! The secret that an operator's nodes share with its anchor.

use anyhow::{Context, ensure};
use gridsum_os::files::Draft;
use std::io::{ErrorKind, Read};
use std::path::Path;
use zeroize::Zeroizing;

pub(crate) const MAC_BYTES: usize = blake3::OUT_LEN;
/// Begins the one line of a key file, so that no other key is taken for this one.
const PREFIX: &str = "gridsum-anchor-";

/// Authenticates requests and answers. Whoever has it can stop the operator's node or stand in for its anchor, but can
/// neither sign nor read anything in the protocol.
#[derive(Clone)]
pub struct Key(Zeroizing<[u8; 32]>);

/// Keeps one kind of MAC from passing for another.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Connection,
    Request,
    Answer,
}

impl Key {
    /// A key with these secret bytes.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    /// Reads a key file, which is made if there is none.
    pub fn establish(path: &Path) -> anyhow::Result<Self> {
        let fresh = Self::from_bytes(rand::random());
        match fresh.write(path) {
            Ok(()) => Ok(fresh),
            Err(_) if path.exists() => Self::read(path),
            Err(error) => Err(error).with_context(|| format!("cannot write {}", path.display())),
        }
    }

    /// Writes a key file, or fails if there is one.
    pub fn write(&self, path: &Path) -> std::io::Result<()> {
        let digits = Zeroizing::new(hex::encode(self.0.as_slice()));
        Draft::with(path, 0o600, Zeroizing::new([PREFIX, &digits, "\n"].concat()).as_bytes())?.create()
    }

    /// Reads a key file, which must be closed to other users.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let name = path.display();
        let file = gridsum_os::files::open_secret(path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => anyhow::anyhow!(
                "there is no {name}. A node and its anchor each need a copy of one key: copy the other's, or make \
                 the first with `gridsum key anchor {name}`"
            ),
            _ => anyhow::anyhow!("cannot read {name}: {error}"),
        })?;
        let mut bytes = Zeroizing::new(Vec::with_capacity(1024));
        file.take(512).read_to_end(&mut bytes).with_context(|| format!("cannot read {name}"))?;
        let text = str::from_utf8(&bytes).unwrap_or_default().trim_start_matches('\u{feff}').trim();
        let mut key = Self::from_bytes([0; 32]);
        let digits = text.strip_prefix(PREFIX).unwrap_or_default();
        ensure!(
            hex::decode_to_slice(digits, key.0.as_mut_slice()).is_ok(),
            "{name} is not an anchor's key, which is one line: {PREFIX} and 64 hexadecimal digits"
        );
        Ok(key)
    }

    /// Two of these are compared in constant time.
    pub(crate) fn mac(&self, purpose: Purpose, subject: &[u8], message: &[u8]) -> blake3::Hash {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_keyed(&self.0));
        hasher.update(&[purpose as u8]).update(&(subject.len() as u64).to_le_bytes());
        hasher.update(subject).update(message).finalize()
    }
}

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Key(..)")
    }
}
