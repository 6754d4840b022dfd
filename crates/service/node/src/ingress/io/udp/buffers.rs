//! Sizes the sockets for first copies by the roster, so that they keep what comes during a pause.

use crate::worker::runtime::Context;
use commonware_runtime::Clock;
use gridsum_os::udp::Socket;
use std::time::Duration;
use sysinfo::System;

/// The kernel counts 1.3 KB for a report, so the unmarked repeats of older meters fit too.
const BYTES_PER_METER: usize = 8 << 10;
/// A flood that outruns its reader keeps a socket full, and admission ends only once that is read. So much takes it 3 s.
const SOCKET_BYTES_MAX: usize = 512 << 20;
/// Together they take at most one part in this many of the memory, which leaves the machine's other sockets their room.
const MEMORY_PARTS: usize = 10;
const PERIOD: Duration = Duration::from_secs(1);

pub(super) async fn run(context: Context, firsts: Vec<Socket>, meters: impl Fn() -> usize) {
    let mut system = System::new();
    system.refresh_memory();
    let memory_bytes = system.cgroup_limits().map_or(system.total_memory(), |it| it.total_memory);
    let mut has_warned = false;
    loop {
        if !fit(&firsts, meters(), memory_bytes as usize) && !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(
                "the UDP sockets cannot keep every meter's report through a pause: run `sysctl -w net.core.rmem_max={}`",
                SOCKET_BYTES_MAX / 2
            );
        }
        context.sleep(PERIOD).await;
    }
}

/// Returns whether the kernel granted enough. It doubles what it is asked for. No buffer shrinks.
pub(super) fn fit(firsts: &[Socket], meters: usize, memory_bytes: usize) -> bool {
    let all = (meters * BYTES_PER_METER).min(memory_bytes / MEMORY_PARTS);
    let asked = (all / firsts.len()).min(SOCKET_BYTES_MAX) / 2;
    for socket in firsts.iter().filter(|it| it.receive_buffer_bytes() < asked) {
        let _ = socket.set_receive_buffer_bytes(asked);
    }
    firsts.iter().all(|it| it.receive_buffer_bytes() >= asked)
}
