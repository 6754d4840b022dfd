//! A worker's copy of its own slice of a roster, so that its time to start does not depend on how many other slices
//! there are.
//!
//! A slice cannot be checked against the roster's digest. So the worker writes the copy only after it has hashed the
//! whole roster, and signs it with its operator's key. A copy that is damaged or planted fails that signature, and is
//! ignored.

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_os::files::Draft;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::{PublicKey, Signature, SigningKey};
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::{Hash, Slice, wire};
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

const FOLDER: &str = "slices";
const BUFFER_BYTES: usize = 256 << 10;

/// Names one slice of one roster, by everything that determines its contents.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct SliceFile {
    first_roster: Hash,
    /// The digest of the last amendment that holds, which stands for all before it.
    amendment: Option<Hash>,
    slice: Slice,
    slices: Slice,
}

impl SliceFile {
    /// `None` if there is only one slice: that is the whole roster, and a copy of it would gain nothing.
    pub fn new(committee: &Committee, amendment: Option<Hash>, slice: Slice) -> Option<Self> {
        let (first_roster, slices) = (committee.terms().first_roster, committee.slices());
        (slices > 1).then_some(Self { first_roster, amendment, slice, slices })
    }

    /// Where it is in a data folder.
    pub fn path(&self, data_dir: &Path) -> PathBuf {
        data_dir.join(FOLDER).join(wire::digest("gridsum/1 slice file", self).to_string())
    }

    /// Writes it: the version, the slice, and a signature on both and on this name.
    pub fn write(&self, data_dir: &Path, roster: &SliceRoster, key: &SigningKey) -> io::Result<()> {
        fs::create_dir_all(data_dir.join(FOLDER))?;
        let mut draft = Draft::new(&self.path(data_dir), 0o644)?;
        let mut output = BufWriter::with_capacity(BUFFER_BYTES, Hashed::new(&mut draft));
        (wire::VERSION, roster).serialize(&mut output)?;
        let content = output.into_inner()?.digest();
        key.sign(&self.signed(content)).serialize(&mut draft)?;
        draft.replace()
    }

    /// Reads it, if it is there and this operator wrote it.
    pub fn read(&self, data_dir: &Path, key: &PublicKey) -> Option<SliceRoster> {
        let mut file = File::open(self.path(data_dir)).ok()?;
        let length = file.metadata().ok()?.len().checked_sub(size_of::<Signature>() as u64)?;
        let mut input = BufReader::with_capacity(BUFFER_BYTES, Hashed::new((&file).take(length)));
        let (version, roster) = <(u8, SliceRoster)>::deserialize_reader(&mut input).ok()?;
        let content = input.get_ref().digest();
        let signature = borsh::from_reader(&mut file).ok()?;
        (version == wire::VERSION && key.verify(&self.signed(content), &signature)).then_some(roster)
    }

    fn signed(&self, content: Hash) -> Hash {
        wire::digest("gridsum/1 slice of a roster", &(self, content))
    }
}

/// Every copy in a data folder, and any draft that a crash has left.
pub(crate) fn list(data_dir: &Path) -> io::Result<Vec<PathBuf>> {
    crate::storage::io::data_dir::list(&data_dir.join(FOLDER))
}

/// Removes every other copy and draft.
pub(crate) fn remove_except(data_dir: &Path, in_use: &[SliceFile]) -> anyhow::Result<()> {
    let is_unused = |path: &PathBuf| in_use.iter().all(|file| file.path(data_dir) != *path);
    let remove =
        |path: PathBuf| fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()));
    list(data_dir)?.into_iter().filter(is_unused).try_for_each(remove)
}

/// Hashes all that is read or written through it.
struct Hashed<T>(T, blake3::Hasher);

impl<T> Hashed<T> {
    fn new(inner: T) -> Self {
        Self(inner, blake3::Hasher::new())
    }

    fn digest(&self) -> Hash {
        Hash(self.1.finalize().into())
    }
}

impl<T: Read> Read for Hashed<T> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.0.read(bytes).inspect(|&length| _ = self.1.update(&bytes[..length]))
    }
}

impl<T: Write> Write for Hashed<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|&length| _ = self.1.update(&bytes[..length]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_crypto::Point;
    use gridsum_protocol::roster::{Class, Enrolment, Roster};

    #[test]
    fn a_copy_that_is_damaged_misplaced_or_anothers_is_not_read() {
        let (point, class) = (Point([1; 32]), Class::Household);
        let row = |meter| ("a", Enrolment { meter, class, signing_key: point, exchange_key: point });
        let roster = SliceRoster::new(&Roster::new([1, 2].map(row)).unwrap(), |meter| meter == 2);
        let file = SliceFile { first_roster: roster.digest(), amendment: None, slice: 1, slices: 2 };
        let (folder, key) = (tempfile::tempdir().unwrap(), SigningKey::from_seed(&[1; 32]));
        let read = |file: SliceFile, bytes: &[u8]| {
            fs::write(file.path(folder.path()), bytes).unwrap();
            file.read(folder.path(), &key.public()).map(|roster| wire::encode(&roster))
        };
        let written = |key| {
            file.write(folder.path(), &roster, key).unwrap();
            fs::read(file.path(folder.path())).unwrap()
        };
        let sound = written(&key);
        assert_eq!(read(file, &sound), Some(wire::encode(&roster)));

        assert_eq!(read(file, &written(&SigningKey::from_seed(&[2; 32]))), None);
        assert_eq!(read(SliceFile { amendment: Some(Hash::default()), ..file }, &sound), None);
        assert_eq!(read(SliceFile { slices: 3, ..file }, &sound), None);
        assert_eq!(read(file, &[&sound[..], &[0]].concat()), None);
        for position in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[position] ^= 1;
            assert_eq!((read(file, &flipped), read(file, &sound[..position])), (None, None));
        }
    }
}
