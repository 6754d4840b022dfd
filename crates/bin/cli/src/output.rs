//! Standard output and standard error, which must not hold up a program that runs for months.
//!
//! A pipe that nobody reads, a journal that hangs and a terminal that is stopped all block a write for as long as they
//! like. So each stream gets a thread and a bounded queue, which loses its oldest lines first.

use parking_lot::{Condvar, Mutex};
use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

const QUEUE_BYTES_MAX: usize = 1 << 20;
/// A line's author waits for it to be written, so that a kill loses nothing from a sink that keeps up. But all authors
/// together wait for this long at most, and for a hundredth of the time that passes.
const WAIT_MAX: Duration = Duration::from_millis(100);
const TIME_PER_WAIT: u32 = 100;
/// At an exit, a sink has the first of these for all that is queued, and then the second for the last lines.
const EXIT_PATIENCE: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(4)];
const LAST_LINES: usize = 16;

static QUEUES: OnceLock<[Arc<Queue>; 2]> = OnceLock::new();

/// One of the two.
#[derive(Clone, Copy)]
pub enum Stream {
    /// Standard output.
    Out,
    /// Standard error.
    Error,
}

/// As the standard one, unless [`never_wait_for_output`] has been called. It does not mind a reader that has had enough.
#[macro_export]
macro_rules! println {
    ($($text:tt)*) => { $crate::Stream::Out.line(format!($($text)*)) };
}

/// The same for standard error.
#[macro_export]
macro_rules! eprintln {
    ($($text:tt)*) => { $crate::Stream::Error.line(format!($($text)*)) };
}

/// From now on no sink can block the log, a panic or this crate's macros.
pub fn never_wait_for_output() -> io::Result<()> {
    if QUEUES.get().is_some() {
        return Ok(());
    }
    // The standard library's handles have locks, which a write that is blocked would hold.
    let [out, error] = [io::stdout().as_fd(), io::stderr().as_fd()].map(|it| it.try_clone_to_owned());
    let queues = [Queue::start(File::from(out?))?, Queue::start(File::from(error?))?];
    QUEUES.get_or_init(|| queues);
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        let trace =
            (trace.status() == std::backtrace::BacktraceStatus::Captured).then(|| format!("\n{trace}"));
        eprintln!("thread '{}' {panic}{}", thread.name().unwrap_or("<unnamed>"), trace.unwrap_or_default());
        // The process may end at once.
        finish();
    }));
    Ok(())
}

/// Whether standard output has failed to take its last lines, for another reason than that its reader has had enough.
pub(crate) fn has_lost_output() -> bool {
    QUEUES.get().is_some_and(|queues| {
        let state = queues[Stream::Out as usize].state.lock();
        state.lost > 0 || state.done < state.queued
    })
}

/// Gives the last words their chance. A sink that stays blocked must not keep the process from being started again.
pub(crate) fn finish() {
    let (queues, start) = (QUEUES.get().into_iter().flatten(), Instant::now());
    queues.clone().for_each(|queue| queue.drain(start + EXIT_PATIENCE[0]));
    queues.clone().for_each(|queue| queue.state.lock().drop_until(|it| it.lines.len() <= LAST_LINES));
    queues.for_each(|queue| queue.drain(start + EXIT_PATIENCE[0] + EXIT_PATIENCE[1]));
}

impl Stream {
    /// Prints a line.
    pub fn line(self, line: String) {
        match (QUEUES.get(), self) {
            (Some(queues), _) => queues[self as usize].push(line + "\n"),
            (None, Self::Out) => anstream::println!("{line}"),
            (None, Self::Error) => _ = writeln!(io::stderr(), "{line}"),
        }
    }
}

struct Queue {
    state: Mutex<State>,
    has_line: Condvar,
    has_written: Condvar,
}

struct State {
    lines: VecDeque<String>,
    bytes: usize,
    /// How many lines have been queued, and how many of the first of them are written or lost.
    queued: u64,
    done: u64,
    /// How many were lost since that was last said.
    lost: u64,
    /// The waits so far are paid for by the time up to here.
    waited_until: Instant,
}

impl Queue {
    fn start(sink: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let (lines, bytes, queued, done, lost) = Default::default();
        let start = Instant::now();
        let waited_until = start.checked_sub(WAIT_MAX * TIME_PER_WAIT).unwrap_or(start);
        let state = Mutex::new(State { lines, bytes, queued, done, lost, waited_until });
        let queue = Arc::new(Self { state, has_line: Condvar::new(), has_written: Condvar::new() });
        let own = queue.clone();
        std::thread::Builder::new().name("output".into()).spawn(move || own.write_to(sink)).map(|_| queue)
    }

    fn push(&self, line: String) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let room = QUEUE_BYTES_MAX.saturating_sub(line.len());
        state.drop_until(|it| it.bytes <= room);
        (state.bytes, state.queued) = (state.bytes + line.len(), state.queued + 1);
        state.lines.push_back(line);
        self.has_line.notify_one();

        // All that may be waited is taken, and what is left of it is given back.
        let own = state.queued;
        let credit = (now.saturating_duration_since(state.waited_until) / TIME_PER_WAIT).min(WAIT_MAX);
        state.waited_until = state.waited_until.max(now);
        self.has_written.wait_while_until(&mut state, |it| it.done < own, now + credit);
        let left = credit.saturating_sub(now.elapsed()) * TIME_PER_WAIT;
        state.waited_until = state.waited_until.checked_sub(left).unwrap_or(now);
    }

    fn drain(&self, deadline: Instant) {
        self.has_written.wait_while_until(&mut self.state.lock(), |it| it.done < it.queued, deadline);
    }

    fn write_to(&self, mut sink: impl Write) {
        loop {
            let mut state = self.state.lock();
            self.has_line.wait_while(&mut state, |it| it.lines.is_empty());
            let line = state.lines.pop_front().unwrap_or_default();
            let number = state.queued - state.lines.len() as u64;
            state.bytes -= line.len();
            drop(state);
            let is_written =
                sink.write_all(line.as_bytes()).err().is_none_or(|it| it.kind() == io::ErrorKind::BrokenPipe);

            let mut state = self.state.lock();
            (state.done, state.lost) = (number, state.lost + u64::from(!is_written));
            let lost = if is_written { std::mem::take(&mut state.lost) } else { 0 };
            drop(state);
            self.has_written.notify_all();
            match lost {
                0 => {}
                lines if tracing::dispatcher::has_been_set() => tracing::error!(lines, "{LOST}"),
                lines => eprintln!("error: {LOST}: {lines}"),
            }
        }
    }
}

const LOST: &str = "lines of the log or of the output were lost, since they could not be written in time";

impl State {
    fn drop_until(&mut self, fits: impl Fn(&Self) -> bool) {
        while !fits(self)
            && let Some(line) = self.lines.pop_front()
        {
            (self.bytes, self.lost) = (self.bytes - line.len(), self.lost + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader};

    #[test]
    fn a_sink_that_is_blocked_costs_the_oldest_lines_and_bounded_memory() -> io::Result<()> {
        let (reader, writer) = io::pipe()?;
        let queue = Queue::start(writer)?;
        (0..40_000).for_each(|number| queue.push(format!("{number:099}\n")));
        assert!(queue.state.lock().bytes <= QUEUE_BYTES_MAX);
        let numbers = BufReader::new(reader).lines().map_while(|line| line.ok()?.parse::<u32>().ok());
        let numbers = Vec::from_iter(numbers.take_while(|number| *number < 39_999));
        assert!(numbers.is_sorted() && (10_000..20_000).contains(&numbers.len()), "{}", numbers.len());
        Ok(())
    }
}
