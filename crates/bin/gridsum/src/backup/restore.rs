//! Puts a backup's files back. It destroys none that it finds, and can be run again if it is cut short.

use crate::backup::contents::{APPROVALS, Entry, Kind};
use crate::backup::rights::{Rights, passes_anothers_link};
use crate::backup::sealing::{self, Key, Opener};
use anyhow::{Context, ensure};
use gridsum_ceremony::KeyFolder;
use gridsum_os::files::{Draft, create_folder, folder_of};
use std::fs::{self, File, Permissions};
use std::io::{self, Seek};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Component, Path, PathBuf};

/// What a restore has done.
#[derive(Debug, Default)]
pub struct Restored {
    /// The node's settings.
    pub settings: PathBuf,
    /// The backup's files, as they now lie.
    pub files: Vec<PathBuf>,
    /// Where other files of those names were moved to.
    pub moved_aside: Vec<PathBuf>,
    /// The old register, which is not in use.
    pub old_register: Option<PathBuf>,
    /// The folder of the old approvals of rows. They may have been taken back since, and are not in use.
    pub old_approvals: Option<PathBuf>,
    /// The old standing file, likewise.
    pub old_standing_file: Option<PathBuf>,
    /// The files of coming committees, for which the node signs only once they are approved again.
    pub old_committees: Vec<PathBuf>,
}

/// Restores a backup to where its files were, or to the same places below `root`.
pub fn restore(backup: &Path, key: &Path, root: Option<&Path>) -> anyhow::Result<Restored> {
    let (mut opener, entries, digests) =
        open(backup, key).with_context(|| format!("cannot use {}", backup.display()))?;
    let place = |entry: &Entry| {
        let names = Path::new(&entry.path).components().filter(|it| matches!(it, Component::Normal(_)));
        PathBuf::from_iter(root.unwrap_or(Path::new("/")).components().chain(names))
    };
    let identity = entries.last().filter(|it| it.kind == Kind::Identity).context("the backup has no key")?;
    let key_file = place(identity);
    ensure!(
        !key_file.exists(),
        "{} exists, and may be newer than the backup. To go back all the same, stop the node and move that file away. To \
         look into the backup, add --root FOLDER",
        key_file.display()
    );
    // The node's user is whoever owns its folder here.
    let node = key_file.ancestors().find_map(|folder| folder.metadata().ok()).map(|it| [it.uid(), it.gid()]);
    let rights = Rights(Rights::of(&key_file).0.filter(|_| root.is_none()));
    let node = rights.0.or(node).filter(|_| rustix::process::geteuid().is_root());
    ensure!(
        root.is_some() || !identity.is_nodes[0] || node.is_none_or(|[user, _]| user != 0),
        "no folder above {} belongs to the node's user; install the package first, which makes both",
        key_file.display()
    );
    let mut restored = Restored::default();
    let (approvals, keys) = (key_file.with_file_name(APPROVALS), KeyFolder::around(&key_file));
    for (entry, digest) in entries.iter().zip(digests) {
        let mut path = place(entry);
        if let Ok(name) = path.strip_prefix(&approvals) {
            let aside = restored.old_approvals.insert(approvals.with_extension("old"));
            path = aside.iter().chain(name).collect();
        } else if path == keys.standing_file() {
            path = restored.old_standing_file.insert(path.with_added_extension("old")).clone();
        } else if entry.kind == Kind::Identity {
            restored.old_committees = rights.run(|| keys.suspend_approvals())?;
        }
        let put = || {
            let Some(mut draft) = restored.make_way(entry, path.clone(), digest, node)? else {
                return opener.contents(entry, io::sink());
            };
            opener.contents(entry, &mut draft)?;
            anyhow::Ok(draft.create()?)
        };
        // That user may have left links in its folders. But root's own files there must stay root's.
        let is_below = Rights::of(folder_of(&path)).0.map(|[user, _]| user) == rights.0.map(|[user, _]| user);
        let is_roots =
            !entry.is_nodes[0] && !path.starts_with(folder_of(&key_file)) && !passes_anothers_link(&path);
        let is_nodes = is_below && !is_roots;
        Rights(rights.0.filter(|_| is_nodes))
            .run(put)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    if root.is_none() {
        // Without this, the backup that was restored is only kept for longer.
        let _ = crate::backup::recipient::note_restored(&restored.settings);
    }
    Ok(restored)
}

/// Reads a backup to its end, so that nothing is written unless all of it is genuine. Returns it ready to be read
/// again, with the digest of each entry's contents.
fn open(backup: &Path, key: &Path) -> anyhow::Result<(Opener<File>, Vec<Entry>, Vec<blake3::Hash>)> {
    let mut file = File::open(backup)?;
    if file.rewind().is_err() {
        let mut pipe = std::mem::replace(&mut file, tempfile::tempfile()?);
        io::copy(&mut pipe, &mut file)
            .context("cannot keep it in a temporary file; give a file in place of a pipe")?;
        file.rewind()?;
    }
    sealing::format_of(&file)?;
    let key = Key::read(key)?;
    let begin = || {
        (&file).rewind()?;
        Opener::begin(&key, file.try_clone()?)
    };
    let digests = {
        let (mut opener, entries) = begin()?;
        let digest = |entry| {
            let mut hasher = blake3::Hasher::new();
            opener.contents(entry, &mut hasher).map(|()| hasher.finalize())
        };
        let digests = entries.iter().map(digest).collect::<anyhow::Result<_>>()?;
        opener.end().map(|()| digests)?
    };
    begin().map(|(opener, entries)| (opener, entries, digests))
}

impl Restored {
    /// Returns the draft that is to take the entry's contents, if it needs one.
    fn make_way(
        &mut self,
        entry: &Entry,
        mut path: PathBuf,
        digest: blake3::Hash,
        node: Option<[u32; 2]>,
    ) -> io::Result<Option<Draft>> {
        let own = |file: &File| {
            let [user, group] = [0, 1].map(|at| node.map(|ids| ids[at]).filter(|_| entry.is_nodes[at]));
            fchown(file, user, group)?;
            file.set_permissions(Permissions::from_mode(entry.mode))
        };
        match entry.kind {
            Kind::Folder | Kind::Participation if path.exists() => return Ok(None),
            Kind::Folder => {
                // The next run goes by the owner of any folder that it finds.
                let draft = path.with_added_extension("draft");
                create_folder(&draft, 0o700).and_then(|()| own(&File::open(&draft)?))?;
                fs::rename(draft, &path)?;
                return File::open(folder_of(&path))?.sync_all().map(|()| None);
            }
            Kind::Register => path = self.old_register.insert(path.with_added_extension("old")).clone(),
            Kind::Settings => self.settings = path.clone(),
            _ => {}
        }
        self.files.push(path.clone());
        Draft::remove_abandoned(&path)?;
        if File::open(&path).and_then(|it| Ok(blake3::Hasher::new().update_reader(it)?.finalize())).ok()
            == Some(digest)
        {
            return Ok(None);
        }
        if path.symlink_metadata().is_ok() {
            let mut aside = path.clone();
            while aside.symlink_metadata().is_ok() {
                aside.add_extension("before-restore");
            }
            fs::rename(&path, &aside)?;
            self.moved_aside.push(aside);
        }
        let draft = Draft::new(&path, 0o600)?;
        own(draft.file()).map(|()| Some(draft))
    }
}
