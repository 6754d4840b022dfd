//! A file in the machine's memory, which outlives the process and is in no backup. One is a copy of `spent`, and shows when
//! the folder has been restored. Another holds [the latest sample](super::sample_copy).
//!
//! The folder's own records are enough for all else, so no failure here is an error.

use super::identity::KEY_FILE;
use crate::MeterSecret;
use gridsum_crypto::hash_secret;
use gridsum_os::files::Draft;
use std::fs;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Where it is kept unless systemd gives the program a folder. Anyone may write there, but only to files of their own.
const SHARED_MEMORY: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// Far more than the record ever takes.
const BYTES_MAX: u64 = 4096;
const ROOT: u32 = 0;

/// Use it only under the folder's lock.
#[derive(Clone)]
pub(super) struct MemoryCopy {
    path: PathBuf,
    /// The user whose key it is.
    owner: u32,
}

impl MemoryCopy {
    /// Its name rests on the secret and the boot, so that no other user can guess it.
    pub fn new(what: &str, folder: &Path, secret: &MeterSecret) -> Option<Self> {
        let given = std::env::var_os("RUNTIME_DIRECTORY").unwrap_or_default();
        let memory = std::env::split_paths(&given).find(|path| !path.as_os_str().is_empty());
        let (folder, boot) = (folder.canonicalize().ok()?, fs::read(BOOT_ID).unwrap_or_default());
        let name =
            hash_secret("gridsum/1 spent copy", &[secret.as_bytes(), &boot, folder.as_os_str().as_bytes()]);
        let name = format!("gridsum-{what}-{}", hex::encode(&name.0[..16]));
        let path = memory.unwrap_or_else(|| SHARED_MEMORY.into()).join(name);
        Some(Self { path, owner: folder.join(KEY_FILE).metadata().ok()?.uid() })
    }

    /// Another user can see the name, and take it once the file has been removed. Such a file is never opened, since it
    /// may be endless, or have become a pipe by then.
    pub fn read(&self) -> Option<Vec<u8>> {
        let about = self.path.symlink_metadata().ok()?;
        let is_own = about.is_file() && [self.owner, ROOT].contains(&about.uid()) && about.len() <= BYTES_MAX;
        is_own.then(|| fs::read(&self.path).ok())?
    }

    /// Whether no other user can list or enter its folder.
    pub fn is_out_of_sight(&self) -> bool {
        gridsum_os::files::folder_of(&self.path).metadata().is_ok_and(|it| it.mode() & 0o077 == 0)
    }

    pub fn write(&self, bytes: &[u8]) {
        let _ = Draft::with(&self.path, 0o600, bytes).and_then(Draft::replace);
    }

    /// For what is written often, in case the folder for it is on a disk. If that fails, no older content is left.
    pub fn write_unsynced(&self, bytes: &[u8]) {
        let _ = fs::remove_file(&self.path);
        let file = fs::File::options().write(true).create_new(true).mode(0o600).open(&self.path);
        let _ = file.and_then(|mut file| file.write_all(bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_private_folder_is_out_of_sight() {
        use std::os::unix::fs::PermissionsExt;
        let folder = tempfile::tempdir().unwrap();
        let copy = MemoryCopy { path: folder.path().join("copy"), owner: ROOT };
        for mode in [0o700, 0o711, 0o750, 0o1777] {
            fs::set_permissions(folder.path(), fs::Permissions::from_mode(mode)).unwrap();
            assert_eq!(copy.is_out_of_sight(), mode == 0o700);
        }
    }

    #[test]
    fn a_file_that_another_user_has_put_in_its_place_is_not_read() {
        let folder = tempfile::tempdir().unwrap();
        let (path, owner) = (folder.path().join("copy"), folder.path().metadata().unwrap().uid());
        let copy = MemoryCopy { path: path.clone(), owner };
        copy.write(&[1; BYTES_MAX as usize + 1]);
        assert!(copy.read().is_none());
        copy.write(b"spent");
        assert_eq!(copy.read().unwrap(), b"spent");
        // Root's files are believed, so root gives this one away.
        if owner != ROOT || std::os::unix::fs::chown(&path, Some(2), None).is_ok() {
            assert!(MemoryCopy { path, owner: owner + 1 }.read().is_none());
        }
    }
}
