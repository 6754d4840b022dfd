//! A PostgreSQL server of a test's own, reached by a socket in its folder.

use rustix::process::{Pid, Signal, geteuid, kill_process};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

pub struct Postgres {
    server: Option<Child>,
    folder: tempfile::TempDir,
}

impl Postgres {
    pub fn new() -> Self {
        // `$TMPDIR` may be closed to another user, or too long for a socket's path.
        let mut it = Self { server: None, folder: tempfile::tempdir_in("/tmp").unwrap() };
        if geteuid().is_root() {
            std::os::unix::fs::chown(it.folder.path(), Some(NOBODY), None).unwrap();
        }
        let made = it.command("initdb -D data -U office -A trust -E UTF8 --no-locale --no-sync").status();
        assert!(made.unwrap().success());
        it.start();
        it
    }

    pub fn url(&self) -> String {
        format!("postgres://office@localhost:5432/postgres?host={}", self.folder.path().display())
    }

    /// Commits are set not to wait for the log, which the office has to override.
    pub fn start(&mut self) {
        let folder = self.folder.path().display();
        let options = "-c listen_addresses= -c synchronous_commit=off -c wal_writer_delay=10s -c log_min_messages=panic";
        let mut server =
            self.command(&format!("postgres -D data -p 5432 -k {folder} {options}")).spawn().unwrap();
        while !self.command(&format!("pg_isready -p 5432 -h {folder}")).status().unwrap().success() {
            assert_eq!(server.try_wait().unwrap(), None, "PostgreSQL did not start");
            std::thread::sleep(Duration::from_millis(20));
        }
        self.server = Some(server);
    }

    /// Every process exits at once, and what is only in their memory is lost.
    pub fn crash(&mut self) {
        if let Some(mut server) = self.server.take() {
            kill_process(Pid::from_child(&server), Signal::QUIT).unwrap();
            server.wait().unwrap();
        }
    }

    fn command(&self, line: &str) -> Command {
        let mut words = line.split(' ');
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(self.folder.path()).stdout(Stdio::null());
        if geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.crash();
    }
}
