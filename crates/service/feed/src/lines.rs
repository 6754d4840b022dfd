//! One line of JSON for each interval, on standard output.

use crate::Backlog;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt};

/// How often a pipe is looked at, to see whether it has been read.
const PIPE_PAUSE: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };

/// Ends when its reader does.
pub async fn print(mut backlog: Backlog) -> anyhow::Result<()> {
    backlog.begin().await?;
    loop {
        let snapshot = backlog.next().await?;
        let line = serde_json::to_string(&*snapshot)? + "\n";
        match tokio::task::spawn_blocking(move || hand_over(&line)).await? {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
            written => written?,
        }
        backlog.strike(snapshot.times.interval);
    }
}

/// Returns once a file has the line on its disk, or a pipe's reader has taken it.
fn hand_over(line: &str) -> io::Result<()> {
    let mut out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let before = out.metadata()?;
    if before.is_file() && ends_in_mid_line(before.len()) {
        out.write_all(b"\n")?;
    }
    out.write_all(line.as_bytes())?;
    // With no event asked for, only a reader that has gone ends the wait early.
    let wait = || poll(&mut [PollFd::new(&out, PollFlags::empty())], Some(&PIPE_PAUSE));
    while before.file_type().is_fifo() && ioctl_fionread(&out)? > 0 {
        if retry_on_intr(wait)? > 0 && ioctl_fionread(&out)? > 0 {
            return Err(ErrorKind::BrokenPipe.into());
        }
    }
    if before.is_file() { out.sync_data() } else { Ok(()) }
}

/// As after a full disk. Standard output itself is open only for writing.
fn ends_in_mid_line(length: u64) -> bool {
    let mut last = *b"\n";
    let read = File::open("/dev/stdout").and_then(|file| file.read_at(&mut last, length.saturating_sub(1)));
    read.is_ok() && last != *b"\n"
}
