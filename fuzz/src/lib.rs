//! What the fuzz targets do. Each module has `run`, which must never panic, and `seeds`, which are sound inputs.
//!
//! Where a target covers several decoders, the first byte of the input picks one. Whatever decodes is then put
//! to use, since a value that is accepted and panics later is no better than a decoder that panics.

pub mod billing;
pub mod datagrams;
pub mod disk;
pub mod envelopes;
pub mod files;
pub mod published;
pub mod relay;
pub mod round;
mod stage;
pub mod telegrams;
pub mod uploads;
mod world;

/// An input for the decoder with this number.
fn seed(decoder: u8, bytes: impl AsRef<[u8]>) -> Vec<u8> {
    [&[decoder], bytes.as_ref()].concat()
}
