//! Whose rights a file is opened with.
//!
//! Root runs a backup, among folders and settings that the node's user can write. So whatever that user could have named
//! or replaced is opened as that user, and the kernel judges every link on the way.

use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const NO_GROUP: u32 = 65534;
/// As the kernel has it.
const LINKS_MAX: usize = 40;

/// The node's user and group, if this process is root and they are not.
#[derive(Clone, Copy, PartialEq)]
pub struct Rights(pub Option<[u32; 2]>);

impl Rights {
    /// Those of the last user but root who owns anything on the way to a file.
    pub fn of(path: &Path) -> Self {
        let owner = way_to(path).into_iter().rfind(|it| it.uid() != 0).filter(|_| geteuid().is_root());
        Self(owner.map(|it| [it.uid(), if it.gid() == 0 { NO_GROUP } else { it.gid() }]))
    }

    /// Whether the node's user can change this file, or what its name leads to.
    pub fn can_alter(self, path: &Path) -> bool {
        let is_open = |it: &Metadata| {
            let is_shared =
                it.mode() & 0o002 != 0 || (it.mode() & 0o020 != 0 && self.groups().contains(&it.gid()));
            is_shared && !it.is_symlink() && !(it.is_dir() && it.mode() & 0o1000 != 0)
        };
        self.0.is_some_and(|[user, _]| way_to(path).iter().any(|it| it.uid() == user || is_open(it)))
    }

    /// Those for a path that root has named. They are root's own, unless the node's user can alter it.
    pub fn at(self, path: &Path) -> Self {
        Self(self.0.filter(|_| self.can_alter(path)))
    }

    /// The user's groups, as far as the system's files know them.
    fn groups(self) -> Vec<u32> {
        let Some([user, own]) = self.0 else { return Vec::new() };
        let [users, groups] =
            ["/etc/passwd", "/etc/group"].map(|it| std::fs::read_to_string(it).unwrap_or_default());
        let fields = |line| Vec::from_iter(str::split(line, ':'));
        let account =
            users.lines().map(fields).find(|it| it.get(2).and_then(|id| id.parse().ok()) == Some(user));
        let Some([name, _, _, first, ..]) = account.as_deref() else { return vec![own] };
        let is_member =
            |group: &Vec<&str>| group.get(3).is_some_and(|all| all.split(',').any(|it| it == *name));
        let others = groups.lines().map(fields).filter(is_member).map(|group| group[2]);
        others.chain([*first]).filter_map(|id| id.parse().ok()).chain([own]).collect()
    }

    /// Does something with these rights alone.
    pub fn run<T: Send>(self, work: impl FnOnce() -> anyhow::Result<T> + Send) -> anyhow::Result<T> {
        let Some([user, group]) = self.0 else { return work() };
        // Linux keeps ids for each thread. The real one stays root's, so that the user can send no signal.
        let work = || {
            set_thread_groups(&Vec::from_iter(self.groups().into_iter().map(Gid::from_raw)))
                .and_then(|()| set_thread_res_gid(None, Gid::from_raw(group), None))
                .and_then(|()| set_thread_res_uid(None, Uid::from_raw(user), None))
                .map_err(|error| {
                    anyhow::anyhow!("cannot act as the node's user; install this version's unit: {error}")
                })?;
            work().map_err(|error| match is_denied(&error) {
                true => error.context(format!(
                    "user {user} owns the node's settings or its keys, so this is done with that user's rights"
                )),
                false => error,
            })
        };
        std::thread::scope(|scope| scope.spawn(work).join())
            .unwrap_or_else(|it| std::panic::resume_unwind(it))
    }
}

/// Whether a link that is not root's lies on the way to a file.
pub fn passes_anothers_link(path: &Path) -> bool {
    way_to(path).iter().any(|it| it.is_symlink() && it.uid() != 0)
}

pub fn is_denied(error: &anyhow::Error) -> bool {
    error
        .root_cause()
        .downcast_ref::<std::io::Error>()
        .is_some_and(|it| it.kind() == std::io::ErrorKind::PermissionDenied)
}

/// Each folder, link and file that a path passes, as far as they exist. It ends at a link that is not root's.
fn way_to(path: &Path) -> Vec<Metadata> {
    let (mut way, mut rest) = (Vec::new(), std::path::absolute(path).unwrap_or_default());
    'links: for _ in 0..LINKS_MAX {
        let (mut place, mut names) = (PathBuf::new(), rest.iter());
        while let Some(name) = names.next() {
            place.push(name);
            let Ok(about) = place.symlink_metadata() else { break };
            let (is_link, is_roots) = (about.is_symlink(), about.uid() == 0);
            way.push(about);
            if is_link {
                let Some(target) = place.read_link().ok().filter(|_| is_roots) else { break };
                rest = place.with_file_name("").join(target).join(names.as_path()).components().collect();
                continue 'links;
            }
        }
        break;
    }
    way
}
