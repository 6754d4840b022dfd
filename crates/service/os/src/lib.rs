//! What gridsum asks of the operating system: its two clocks, whole files, and datagrams in batches.

pub mod clock;
pub mod files;
#[cfg(feature = "udp")]
pub mod tcp;
#[cfg(feature = "udp")]
pub mod udp;
