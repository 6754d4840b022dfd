//! The signals to one worker's process. Sending one never waits for the process, or for a disk.

use anyhow::Result;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use std::process::{Child, ExitStatus};

/// Shared by the supervisor, which strikes, and the keeper, which starts and reaps.
#[derive(Default)]
pub(super) struct Switch(Mutex<State>);

#[derive(Default)]
struct State {
    /// Forgotten before the process is reaped, so that no signal goes to a number that was given out again.
    pid: Option<Pid>,
    /// Whether that process has been stopped.
    stopped: bool,
    /// Whether there should be a process.
    on: bool,
    paused: bool,
    /// Snapshots that need the process to stay still.
    holds: usize,
}

impl Switch {
    /// Returns whether it was off, in which case a process must be started.
    pub fn turn_on(&self) -> bool {
        !std::mem::replace(&mut self.0.lock().on, true)
    }

    pub fn is_on(&self) -> bool {
        self.0.lock().on
    }

    /// Whether a start or a snapshot is still under way.
    pub fn is_behind(&self) -> bool {
        let state = self.0.lock();
        state.on && (state.pid.is_none() || state.holds > 0)
    }

    /// Sends SIGKILL, also to a process that is just being started.
    pub fn turn_off(&self) -> Result<()> {
        self.change(|state| state.on = false)
    }

    pub fn set_paused(&self, paused: bool) -> Result<()> {
        self.change(|state| state.paused = paused)
    }

    /// Stops the process until [`Self::release`], whatever becomes of a pause meanwhile.
    pub fn hold(&self) -> Result<()> {
        self.change(|state| state.holds += 1)
    }

    pub fn release(&self) -> Result<()> {
        self.change(|state| state.holds -= 1)
    }

    /// Takes charge of a new process, which gets any signal that it missed.
    pub fn attach(&self, child: &Child) -> Result<()> {
        self.change(|state| (state.pid, state.stopped) = (Some(Pid::from_child(child)), false))
    }

    /// Must come before waiting for the process.
    pub fn detach(&self) {
        self.0.lock().pid = None;
    }

    /// How the process ended, if it has although nobody killed it.
    pub fn unexpected_exit(&self, child: &mut Child) -> Option<ExitStatus> {
        let mut state = self.0.lock();
        let status = state.pid.and_then(|_| child.try_wait().ok()?)?;
        state.pid = None;
        Some(status)
    }

    fn change(&self, edit: impl FnOnce(&mut State)) -> Result<()> {
        let mut state = self.0.lock();
        edit(&mut state);
        let (Some(pid), stop) = (state.pid, state.paused || state.holds > 0) else { return Ok(()) };
        if !state.on {
            state.pid = None;
            kill_process(pid, Signal::KILL)?;
        } else if std::mem::replace(&mut state.stopped, stop) != stop {
            kill_process(pid, if stop { Signal::STOP } else { Signal::CONT })?;
        }
        Ok(())
    }
}
