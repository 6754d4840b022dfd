//! The threads that read datagrams and send them on.
//!
//! A reading is on time only once it has reached the operators, so any time that these threads wait for a core is taken
//! from its meter's window. They therefore run ahead of the rest of the machine, as a node's readers of datagrams do.

use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Runtime};

/// The most threads that the uploader gets. So many can do more than the CoAP threads can give them, and each further
/// one would only hold memory.
const THREADS_MAX: usize = 6;
/// How far their niceness is below that of the process.
const PRECEDENCE: i32 = 10;

/// The runtime to [`serve`](crate::serve()) on. Where it may not raise a priority, its threads compete as equals.
pub fn runtime() -> std::io::Result<Runtime> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    // A new thread inherits its parent's niceness, so this is set and not added to.
    let niceness = getpriority_process(None)? - PRECEDENCE;
    let raise = move || _ = setpriority_process(None, niceness);
    Builder::new_multi_thread().worker_threads(threads).on_thread_start(raise).enable_all().build()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_threads_that_relay_run_as_far_ahead_of_the_machine_as_is_allowed() {
        let niceness = || getpriority_process(None).unwrap();
        let usual = niceness();
        let allowed =
            std::thread::spawn(move || (setpriority_process(None, usual - PRECEDENCE), niceness()).1);
        let runtime = runtime().unwrap();
        let both = async move { [niceness(), tokio::task::spawn_blocking(niceness).await.unwrap()] };
        assert_eq!(runtime.block_on(runtime.spawn(both)).unwrap(), [allowed.join().unwrap(); 2]);
        assert_eq!(niceness(), usual);
    }
}
