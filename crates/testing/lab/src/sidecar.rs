//! A child that a lab node keeps running, and that dies with it. So a node is still started by one command and killed by
//! one signal.

use anyhow::Result;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

/// The pause before a child is started again. It doubles while children exit at once.
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(3);

/// Runs a tethered command again whenever it exits, for as long as this process lasts, and tells of each one's id.
pub(crate) fn keep_running(mut command: Command, on_start: impl Fn(u32) + Send + 'static) -> Result<()> {
    command.args(std::env::args_os().filter(|argument| argument == "--log-json")).stdin(Stdio::null());
    let (has_started, first_start) = std::sync::mpsc::channel();
    let keep = move || {
        let mut pause = PAUSE_MIN;
        loop {
            let started = Instant::now();
            let child = command.spawn();
            let _ = has_started.send(());
            if let Ok(mut child) = child {
                on_start(child.id());
                let _ = child.wait();
            }
            pause = if started.elapsed() > PAUSE_MAX { PAUSE_MIN } else { PAUSE_MAX.min(2 * pause) };
            std::thread::sleep(pause);
        }
    };
    std::thread::spawn(keep);
    // A child that is starting holds a copy of every socket and file, so the node opens its own afterwards.
    Ok(first_start.recv()?)
}
