//! One line of JSON for each interval, on standard output.

use crate::Backlog;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::net::sockopt::{set_socket_send_buffer_size, socket_send_buffer_size};
use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::Path;

/// How often a pipe is looked at, to see whether it has been read.
const PIPE_PAUSE: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };
/// The buffer that is asked of a socket. Linux doubles it.
const SOCKET_BYTES: usize = 4096;

/// Ends when its reader does.
pub async fn print(mut backlog: Backlog) -> anyhow::Result<()> {
    backlog.begin().await?;
    // A socket does not say what its reader has taken. So a line stays owed until more has followed than that holds.
    let (held_max, mut written, mut unread) = (socket_room(), 0, VecDeque::new());
    loop {
        let snapshot = backlog.next().await?;
        let (line, note) =
            (serde_json::to_string(&*snapshot)? + "\n", backlog.path().with_extension("writing"));
        written += line.len() as u64;
        match tokio::task::spawn_blocking(move || hand_over(&line, &note)).await? {
            Err(error) if matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset) => {
                return Ok(());
            }
            handed => handed?,
        }
        unread.push_back((written, backlog.go_on(snapshot.times.interval)));
        while let Some((_, progress)) = unread.pop_front_if(|(end, _)| written - *end >= held_max) {
            backlog.keep(&progress);
        }
    }
}

/// Makes a socket's buffer small, and returns how many bytes it can then hold at most. For other outputs that is 0.
fn socket_room() -> u64 {
    // A buffer that stays large costs only more repeats after a restart.
    let _ = set_socket_send_buffer_size(io::stdout(), SOCKET_BYTES);
    // The last write may overrun it by half.
    socket_send_buffer_size(io::stdout()).map_or(0, |bytes| 2 * bytes as u64)
}

/// Returns once a file has the line on its disk, or a pipe's reader has taken it.
fn hand_over(line: &str, note: &Path) -> io::Result<()> {
    let mut out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let before = out.metadata()?;
    // A pipe or a socket cannot be read back, and may outlive this process. So a note names it while a line is written.
    let name = format!("{} {}", before.dev(), before.ino());
    let is_torn = match before.is_file() {
        true => ends_in_mid_line(before.len()),
        false => fs::read_to_string(note).is_ok_and(|noted| noted == name),
    };
    // A full disk must not stop the figures.
    let _ = fs::write(note, name);
    let written =
        out.write_all(if is_torn { b"\n" } else { b"" }).and_then(|()| out.write_all(line.as_bytes()));
    let _ = fs::remove_file(note);
    written?;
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
