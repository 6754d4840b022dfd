//! Files that are whole or absent, whenever the power goes.

use std::ffi::OsString;
use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use tempfile::{Builder, NamedTempFile};

const RANDOM_BYTES: usize = 6;

/// A file that is being written. It takes its name only once it is on disk, and then the name is synced too.
///
/// It has its `mode`, less the umask, from before its first byte.
#[must_use = "a draft takes its name only with `replace` or `create`"]
pub struct Draft {
    file: NamedTempFile,
    path: PathBuf,
}

impl Draft {
    /// Starts an empty file that is to be `path`. If the draft is dropped, the file is removed. A crash leaves it,
    /// as `PATH.RANDOM.draft`.
    pub fn new(path: &Path, mode: u32) -> io::Result<Self> {
        Self::start(
            path,
            mode,
            Builder::new().prefix(&stem_of(path)).rand_bytes(RANDOM_BYTES).suffix(".draft"),
        )
    }

    /// As [`Self::new`], with these bytes in it.
    pub fn with(path: &Path, mode: u32, bytes: &[u8]) -> io::Result<Self> {
        let mut draft = Self::new(path, mode)?;
        draft.write_all(bytes).map(|()| draft)
    }

    /// As [`Self::new`], for a large secret that has one writer. The draft is always `PATH.draft` and is never
    /// removed, so crashes cannot pile up copies. Its owner must erase it before starting another.
    pub fn named(path: &Path, mode: u32) -> io::Result<Self> {
        let stem = stem_of(path);
        Self::start(
            path,
            mode,
            Builder::new().prefix(&stem).rand_bytes(0).suffix("draft").disable_cleanup(true),
        )
    }

    /// Removes what crashes have left of [`Self::new`] for this path, which must have no other writer now.
    pub fn remove_abandoned(path: &Path) -> io::Result<()> {
        let stem = stem_of(path);
        for entry in folder_of(path).read_dir()? {
            let name = entry?.file_name();
            let rest = name.as_encoded_bytes().strip_prefix(stem.as_encoded_bytes());
            if rest
                .and_then(|it| it.strip_suffix(b".draft"))
                .is_some_and(|random| random.len() == RANDOM_BYTES)
            {
                std::fs::remove_file(path.with_file_name(name))?;
            }
        }
        Ok(())
    }

    /// The file so far.
    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// Gives it its name, in place of any file that has it.
    pub fn replace(self) -> io::Result<()> {
        self.file().sync_all()?;
        self.file.persist(&self.path)?;
        sync_folder_of(&self.path)
    }

    /// Gives it its name, or fails with [`ErrorKind::AlreadyExists`] and changes nothing. Of two processes, one wins.
    pub fn create(self) -> io::Result<()> {
        self.file().sync_all()?;
        match self.file.persist_noclobber(&self.path).map_err(io::Error::from) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            // The loser syncs too: it may act on a file whose writer died before this step.
            named => sync_folder_of(&self.path).and(named.map(drop)),
        }
    }

    /// Never opens a file that exists: it would keep its own mode, or might be a link to another.
    fn start(path: &Path, mode: u32, name: &Builder<'_, '_>) -> io::Result<Self> {
        let open = |draft: &Path| File::options().write(true).create_new(true).mode(mode).open(draft);
        Ok(Self { file: name.make_in(folder_of(path), open)?, path: path.into() })
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file().flush()
    }
}

/// The error inside the one that [`open_secret`] gives for a file that others can open. It has the file's mode.
#[derive(Debug)]
pub struct Exposed(u32);

impl std::fmt::Display for Exposed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "other users can open it (mode {:o}); run `chmod 600` on it", self.0)
    }
}

impl std::error::Error for Exposed {}

/// Opens a file that holds a key, unless anyone but its owner can open it too.
pub fn open_secret(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    match file.metadata()?.permissions().mode() & 0o777 {
        mode if mode & 0o077 == 0 => Ok(file),
        mode => Err(io::Error::other(Exposed(mode))),
    }
}

/// Makes a folder and any that lead to it, unless they exist, and syncs its name.
pub fn create_folder(path: &Path, mode: u32) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    sync_folder_of(path)
}

/// The folder that a path is in: for a bare name, the current one.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// How the names of a file's drafts begin.
fn stem_of(path: &Path) -> OsString {
    [path.file_name().unwrap_or_default(), ".".as_ref()].into_iter().collect()
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    /// Each file's name and text.
    fn files(folder: impl AsRef<Path>) -> Vec<String> {
        let describe = |entry: fs::DirEntry| {
            format!("{}: {}", entry.file_name().display(), fs::read_to_string(entry.path()).unwrap())
        };
        let mut files: Vec<_> = fs::read_dir(folder).unwrap().flatten().map(describe).collect();
        files.sort();
        files
    }

    #[test]
    fn the_old_file_stays_until_the_new_one_is_whole() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        Draft::with(&path, 0o644, b"old").unwrap().replace().unwrap();
        drop(Draft::with(&path, 0o644, b"half").unwrap());
        assert_eq!(files(&folder), ["file: old"]);
        let draft = Draft::with(&path, 0o644, b"new").unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"old");
        draft.replace().unwrap();
        assert_eq!(files(&folder), ["file: new"]);
    }

    #[test]
    fn of_two_that_create_a_file_the_first_to_finish_wins() {
        let folder = tempfile::tempdir().unwrap();
        let draft = |text: &str| Draft::with(&folder.path().join("file"), 0o600, text.as_bytes()).unwrap();
        let (slow, quick) = (draft("slow"), draft("quick"));
        quick.create().unwrap();
        assert_eq!(slow.create().unwrap_err().kind(), ErrorKind::AlreadyExists);
        assert_eq!(files(&folder), ["file: quick"]);
    }

    #[test]
    fn a_secret_is_never_open_to_others_even_in_place_of_a_file_that_was() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("keys/key");
        let is_private = |about: io::Result<fs::Metadata>| about.unwrap().permissions().mode() & 0o077 == 0;
        create_folder(folder_of(&path), 0o700).unwrap();
        assert!(is_private(folder_of(&path).metadata()));
        for start in [Draft::new, Draft::named] {
            fs::write(&path, "public").unwrap();
            fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
            let draft = start(&path, 0o600).unwrap();
            assert!(is_private(draft.file().metadata()));
            draft.replace().unwrap();
            assert!(is_private(path.metadata()));
        }
    }

    #[test]
    fn a_named_draft_is_left_to_be_erased_and_there_is_no_other_until_then() {
        let folder = tempfile::tempdir().unwrap();
        let draft = |text: &str| {
            let mut draft = Draft::named(&folder.path().join("pads"), 0o600)?;
            draft.write_all(text.as_bytes()).map(|()| draft)
        };
        drop(draft("broken off").unwrap());
        assert_eq!(draft("too soon").err().unwrap().kind(), ErrorKind::AlreadyExists);
        assert_eq!(files(&folder), ["pads.draft: broken off"]);
        fs::remove_file(folder.path().join("pads.draft")).unwrap();
        draft("whole").unwrap().replace().unwrap();
        assert_eq!(files(&folder), ["pads: whole"]);
    }

    #[test]
    fn a_bare_name_is_in_the_current_folder() {
        assert_eq!(folder_of(Path::new("key")), Path::new("."));
    }
}
