//! A folder that holds a worker's present backup. Several workers and operators may share it.
//!
//! An older backup is removed only once a newer one has been read back whole, and lacks nothing that the older has. All
//! that this rests on is in the folder, so a step that was cut short is finished by the next.
//!
//! A backup is named `OPERATOR-worker-W-epoch-E-N-SUM.backup`. `N` counts up, and `SUM` is a digest of its bytes.

use crate::backup::contents;
use crate::backup::node::Node;
use crate::backup::outline::{Loss, Outline, epoch_in};
use crate::backup::sealing;
use crate::backup::snapshot::Snapshot;
use anyhow::{Context, ensure};
use rustix::fs::{Advice, fadvise};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

/// A backup whose size and times stay the same is read again so often.
const READ_PERIOD: Duration = Duration::from_secs(3600);
/// How far the clock of the folder's machine may be behind this one's.
const SKEW: Duration = Duration::from_secs(1);

/// What [`Folder::renew`] has done.
#[derive(Debug)]
pub struct Renewed {
    /// The backup that the folder now has.
    pub backup: PathBuf,
    /// The files that it holds, if it is new.
    pub files: Option<Vec<PathBuf>>,
    /// The older backups that it replaces.
    pub removed: Vec<PathBuf>,
    /// The others, and why they stay.
    pub kept: Vec<(PathBuf, Loss)>,
    /// Whether the folder would be lost along with the node.
    pub is_on_the_nodes_disk: bool,
}

pub struct Folder {
    path: PathBuf,
    /// Whether root has just made a key, which takes the place of that of the older backups.
    has_new_key: bool,
    /// As it was when its settings could last be used.
    node: Option<Node>,
    /// Where other storage has been seen to be mounted.
    mount: Option<PathBuf>,
    /// What each backup was found to be, when, and how it looked from outside then.
    read: HashMap<PathBuf, (Condition, Instant, [i64; 4])>,
}

#[derive(Clone)]
enum Condition {
    Whole(Box<Outline>),
    /// Its name has no digest. It was written at this time.
    Unknown(SystemTime),
    Damaged,
}

impl Folder {
    pub fn new(path: &Path, has_new_key: bool) -> Self {
        Self { path: path.into(), has_new_key, node: None, mount: None, read: HashMap::new() }
    }

    /// Writes a backup unless the folder has the present one, and then removes those that this replaces.
    ///
    /// The node is told that it is backed up only if all is well, so that anything else raises its alert.
    pub fn renew(&mut self, settings: &Path) -> anyhow::Result<Renewed> {
        let node =
            Node::load(settings).inspect_err(|_| self.node.iter().for_each(|last| drop(last.note(None))))?;
        let outcome = Snapshot::take(&node).and_then(|it| Ok((self.keep(&node, &it)?, it.held)));
        let is_well =
            |it: &Renewed| !it.is_on_the_nodes_disk && it.kept.iter().all(|it| it.1 == Loss::Setting);
        let noted = node.note(outcome.as_ref().ok().filter(|it| is_well(&it.0)).map(|it| it.1.as_str()));
        self.node = Some(node);
        outcome.and_then(|(renewed, _)| noted.map(|()| renewed))
    }

    fn keep(&mut self, node: &Node, snapshot: &Snapshot) -> anyhow::Result<Renewed> {
        let folder = File::open(&self.path).with_context(|| format!("cannot use {}", self.path.display()))?;
        // The lock only spares runs that overlap an error. Without it, the newest backup is still removed by nobody.
        let _ = folder.lock();
        let is_on_the_nodes_disk = self.is_on_the_nodes_disk(node)?;
        let (outline, epoch) = (&snapshot.outline, snapshot.outline.epoch());
        let own = format!("{}-worker-{}-", hex::encode(&outline.identity.0[..8]), node.config.worker);
        let path = self.path.clone();
        let list = |end| contents::files_in(&path, |name| name.starts_with(&own) && name.ends_with(end));
        let mut older = Vec::new();
        for file in list(".backup")? {
            older.push((Name::of(&file).number, file.clone(), self.condition(&file)?));
        }
        older.sort_by(|one, other| (one.0, &one.1).cmp(&(other.0, &other.1)));
        self.read.retain(|file, _| older.iter().any(|it| it.1 == *file));
        self.refuse_to_replace(&older, snapshot)?;

        let next = older.last().map_or(1, |it| it.0.saturating_add(1));
        let present = older.pop_if(|it| matches!(&it.2, Condition::Whole(it) if it.stamp == outline.stamp));
        // What a crash has left may take the room that is needed.
        list(".draft")?.iter().try_for_each(|draft| remove(draft))?;
        let (backup, files) = match present {
            Some((_, backup, _)) => (backup, None),
            None => self
                .write(snapshot, &format!("{own}epoch-{epoch}-{next}"), &folder)
                .map(|(backup, files)| (backup, Some(files)))
                .with_context(|| format!("cannot write a backup in {}", self.path.display()))?,
        };
        let (mut removed, mut kept) = (Vec::new(), Vec::new());
        for (_, file, condition) in older {
            let loss = match condition {
                Condition::Whole(older) => outline.loses(&older, node),
                Condition::Unknown(written)
                    if written + SKEW < snapshot.chosen.since && !self.has_new_key =>
                {
                    Some(Loss::Key)
                }
                Condition::Unknown(_) if snapshot.lacks_authoritys_key() => Some(Loss::Authority),
                Condition::Unknown(_) | Condition::Damaged => None,
            };
            match loss {
                Some(loss) => kept.push((file, loss)),
                None => removed.push(file),
            }
        }
        if files.is_some() || !removed.is_empty() {
            self.read.remove(&backup);
            let is_whole = matches!(self.condition(&backup)?, Condition::Whole(_));
            if !is_whole {
                remove(&backup)?;
            }
            ensure!(is_whole, "{} does not give back what is written to it", self.path.display());
            self.is_on_the_nodes_disk(node)?;
        }
        removed.iter().try_for_each(|file| remove(file))?;
        self.has_new_key = false;
        Ok(Renewed { backup, files, removed, kept, is_on_the_nodes_disk })
    }

    fn refuse_to_replace(
        &self,
        older: &[(u64, PathBuf, Condition)],
        snapshot: &Snapshot,
    ) -> anyhow::Result<()> {
        let Snapshot { outline, chosen, .. } = snapshot;
        for (_, file, condition) in older.iter().filter(|it| !matches!(it.2, Condition::Damaged)) {
            ensure!(
                Name::of(file).epoch <= Some(outline.epoch()),
                "{} has later keys than this node; restore it, or move it away",
                file.display()
            );
            let is_newest = older.last().is_some_and(|it| it.1 == *file);
            let is_for_another =
                matches!(condition, Condition::Whole(it) if it.recipient != outline.recipient);
            ensure!(
                !(is_newest && is_for_another) || chosen.is_roots || self.has_new_key,
                "{} is sealed to another key than {} names. Unless you have made a new key, the node's user has \
                 replaced that file. Give --new-key, or move that backup away",
                file.display(),
                chosen.path.display()
            );
        }
        Ok(())
    }

    /// It is an error once the folder has been elsewhere.
    fn is_on_the_nodes_disk(&mut self, node: &Node) -> anyhow::Result<bool> {
        let (folder, device) =
            (self.path.canonicalize()?, |path: &Path| path.metadata().ok().map(|it| it.dev()));
        let own = [&node.config.key_file, &node.settings[0], Path::new("/")].map(device);
        let is_own = own.contains(&device(&folder));
        let mount = folder.ancestors().take_while(|it| device(it) == device(&folder)).last();
        ensure!(
            self.mount.as_ref().is_none_or(|seen| !is_own && mount.is_some_and(|it| it.starts_with(seen))),
            "{} is no longer on the other machine's storage; mount that again",
            self.path.display()
        );
        self.mount = mount.filter(|_| !is_own).map(Into::into);
        Ok(is_own)
    }

    /// Its name is new, so a plain rename does. Some storage has no other.
    fn write(
        &self,
        snapshot: &Snapshot,
        start: &str,
        folder: &File,
    ) -> anyhow::Result<(PathBuf, Vec<PathBuf>)> {
        let draft =
            tempfile::Builder::new().prefix(&format!("{start}.")).suffix(".draft").tempfile_in(&self.path)?;
        ensure!(
            draft.as_file().metadata()?.dev() == folder.metadata()?.dev(),
            "its storage has just changed"
        );
        let mut out = Summing(draft.as_file(), blake3::Hasher::new());
        let files = snapshot.seal(&mut out)?;
        let backup = self.path.join(format!("{start}-{}.backup", sum(&out.1)));
        draft.as_file().sync_all()?;
        draft.persist(&backup)?;
        Ok(folder.sync_all().map(|()| (backup, files))?)
    }

    /// A file that cannot be read is an error, since it may be whole.
    fn condition(&mut self, path: &Path) -> anyhow::Result<Condition> {
        let mut read = || {
            let mut file = File::open(path)?;
            let about = file.metadata()?;
            let looks = [about.len() as i64, about.ino() as i64, about.ctime(), about.ctime_nsec()];
            if let Some((condition, ..)) =
                self.read.get(path).filter(|it| it.2 == looks && it.1.elapsed() < READ_PERIOD)
            {
                return Ok(condition.clone());
            }
            let Some(named) = Name::of(path).sum else { return about.modified().map(Condition::Unknown) };
            // Or this machine's cache would answer for the storage.
            let _ = fadvise(&file, 0, None, Advice::DontNeed);
            let mut condition = Condition::Damaged;
            if sum(blake3::Hasher::new().update_reader(&file)?) == named {
                file.rewind()?;
                let outline = sealing::outline(&file).map_err(io::Error::other)?;
                condition = Condition::Whole(borsh::from_slice(&outline)?);
            }
            self.read.insert(path.into(), (condition.clone(), Instant::now(), looks));
            Ok(condition)
        };
        read().with_context(|| format!("cannot read {}; mend its storage, or move it away", path.display()))
    }
}

/// What a backup's name says.
struct Name {
    epoch: Option<u32>,
    number: u64,
    sum: Option<String>,
}

impl Name {
    fn of(file: &Path) -> Self {
        let name = file.file_stem().unwrap_or_default().to_string_lossy();
        let rest = Vec::from_iter(name.split_once("epoch-").unwrap_or_default().1.split('-'));
        let (number, sum) = match rest[..] {
            [_, number, sum] if sum.len() == 32 => {
                number.parse::<u64>().ok().map(|it| (it, sum.into())).unzip()
            }
            _ => (None, None),
        };
        Self { epoch: epoch_in(&name), number: number.unwrap_or(0), sum }
    }
}

struct Summing<'a>(&'a File, blake3::Hasher);

impl Write for Summing<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|length| _ = self.1.update(&bytes[..*length]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

fn sum(hasher: &blake3::Hasher) -> String {
    hex::encode(&hasher.finalize().as_bytes()[..16])
}

fn remove(file: &Path) -> anyhow::Result<()> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", file.display())),
    }
}
