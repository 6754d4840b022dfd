//! `println!` panics if it cannot write, as on a full disk. That is an ordinary error, and no bug.

use std::any::Any;
use std::panic::{self, AssertUnwindSafe};

/// How the standard library's panic starts, and anstream's.
const MESSAGE: &str = "failed printing to stdout";

/// Runs a command, and turns that one panic into its error.
pub(crate) fn as_error<T>(command: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let (report, thread) = (panic::take_hook(), std::thread::current().id());
    panic::set_hook(Box::new(move |info| {
        if message(info.payload()).is_none() || std::thread::current().id() != thread {
            report(info);
        }
    }));
    panic::catch_unwind(AssertUnwindSafe(command)).unwrap_or_else(|payload| match message(&*payload) {
        Some(message) => Err(anyhow::anyhow!("{message}")),
        None => panic::resume_unwind(payload),
    })
}

fn message(payload: &(dyn Any + Send)) -> Option<&String> {
    payload.downcast_ref::<String>().filter(|message| message.starts_with(MESSAGE))
}
