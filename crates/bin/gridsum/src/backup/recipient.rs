//! Where the public key is kept that backups are sealed to. Whoever can replace it chooses who opens them.

use crate::backup::node::Node;
use crate::backup::sealing::{self, Recipient};
use anyhow::{Context, bail, ensure};
use gridsum_os::files::{Draft, folder_of};
use rustix::fs::{Access, access};
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

pub const NAME: &str = "backup.recipient";

/// A node's recipient.
pub struct Chosen {
    pub recipient: Recipient,
    pub path: PathBuf,
    /// Whether it is beside root's settings. If there are none, or this process is not root, it is in the key folder.
    pub is_roots: bool,
    /// Since when it has not changed.
    pub since: SystemTime,
}

impl Chosen {
    /// One that is still in the key folder moves to root's place, if there is such a place.
    pub fn find(node: &Node) -> anyhow::Result<Self> {
        let ([own, nodes], rights) = (places(node), node.rights);
        let read_nodes = || {
            let Ok(about) = nodes.metadata() else { return Ok(None) };
            // The time of its last change is the one that its owner cannot set.
            let since =
                SystemTime::UNIX_EPOCH + Duration::new(about.ctime() as u64, about.ctime_nsec() as u32);
            Ok(Some((Recipient::read(&nodes)?, since)))
        };
        let (is_roots, found) = (own != nodes, rights.run(read_nodes)?);
        if !(is_roots && own.exists()) {
            let no_key =
                "this node has no key for backups yet; add --new-key FILE, and keep that file elsewhere";
            let (recipient, since) = found.as_ref().context(no_key)?;
            if !is_roots {
                return Ok(Self { recipient: recipient.clone(), path: own, is_roots, since: *since });
            }
            let draft = Draft::with(&own, 0o600, recipient.to_text().as_bytes());
            draft
                .and_then(|draft| draft.file().set_modified(*since).and_then(|()| draft.replace()))
                .with_context(|| format!("cannot write {}", own.display()))?;
        }
        let (recipient, since) = (Recipient::read(&own)?, File::open(&own)?.metadata()?.modified()?);
        if let Some((other, _)) = found {
            ensure!(
                other == recipient,
                "{} is not the key that root chose, which is in {}. Find out who put it there, and remove it",
                nodes.display(),
                own.display()
            );
            remove_nodes(node, &nodes)?;
        }
        Ok(Self { recipient, path: own, is_roots, since })
    }
}

/// Makes the key that opens a node's backups from now on.
///
/// The former recipient goes before the key appears. So however this ends, no later backup is sealed to a former key
/// while the new one lies ready to be taken for its own.
pub fn new_key(settings: &Path, key_file: &Path) -> anyhow::Result<()> {
    let (node, (key, recipient)) = (Node::load(settings)?, sealing::new_key()?);
    node.keep_outside(key_file)?;
    let ([own, nodes], name) = (places(&node), key_file.display());
    if key_file.symlink_metadata().is_ok() {
        match Chosen::find(&node).is_ok_and(|it| it.recipient.is_opened_by(key_file)) {
            true => bail!("{name} exists, and is the present key; leave --new-key out to keep it"),
            false => bail!("{name} exists, and backups are not sealed to it; give --new-key another name"),
        }
    }
    let cannot_write = |file: &Path| format!("cannot write {}; run this again as it is", file.display());
    let key = Draft::with(key_file, 0o600, key.as_bytes()).with_context(|| cannot_write(key_file))?;
    let rights = node.rights.at(folder_of(&own));
    let void = || {
        let draft = Draft::with(&own, 0o600, recipient.to_text().as_bytes())?;
        Ok(Draft::with(&own, 0o600, &[])?.replace().map(|()| draft)?)
    };
    let draft = rights.run(void).with_context(|| cannot_write(&own))?;
    if own != nodes {
        remove_nodes(&node, &nodes)?;
    }
    key.create().with_context(|| cannot_write(key_file))?;
    rights.run(|| Ok(draft.replace()?)).with_context(|| cannot_write(&own))
}

/// A recipient that has come out of a backup is the one that this was sealed to, however new its file is.
pub fn note_restored(settings: &Path) -> anyhow::Result<()> {
    let chosen = Chosen::find(&Node::load(settings)?)?;
    if chosen.is_roots {
        File::open(chosen.path)?.set_modified(SystemTime::UNIX_EPOCH)?;
    }
    Ok(())
}

/// Where it belongs, and its place in the key folder.
fn places(node: &Node) -> [PathBuf; 2] {
    let nodes = folder_of(&node.config.key_file).join(NAME);
    // Where the node's user could have named the folder, only a recipient that root has already put there counts.
    let is_roots = |(at, place): &(usize, PathBuf)| {
        let (folder, is_steered) =
            (folder_of(place), node.settings[..*at].iter().any(|it| node.rights.can_alter(it)));
        let is_shared = folder.metadata().is_ok_and(|it| it.mode() & 0o002 != 0);
        rustix::process::geteuid().is_root()
            && !node.rights.can_alter(place)
            && folder.canonicalize().ok() != folder_of(&nodes).canonicalize().ok()
            && (place.exists() || (!is_steered && !is_shared && access(folder, Access::WRITE_OK).is_ok()))
    };
    let own =
        node.settings.iter().map(|file| folder_of(file).join(NAME)).enumerate().find(is_roots).map(|it| it.1);
    [own.unwrap_or_else(|| nodes.clone()), nodes]
}

fn remove_nodes(node: &Node, file: &Path) -> anyhow::Result<()> {
    let remove = || match std::fs::remove_file(file) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        removed => Ok(removed?),
    };
    node.rights.run(remove).with_context(|| format!("cannot remove {}", file.display()))
}
