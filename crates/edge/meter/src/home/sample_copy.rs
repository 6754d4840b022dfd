//! The latest sample, in the machine's memory, where writing it each time wears nothing out. The next process of the same
//! boot judges its first sample by it.
//!
//! Without it the meter only marks more of its statements, so no failure here is an error.

use super::Records;
use super::memory_copy::MemoryCopy;
use crate::{Meter, Sample};
use gridsum_protocol::wire;

/// Stands for a record's number in the checksum. No record has it, nor has the file `floor`.
const NUMBER: u8 = u8::MAX - 1;

/// Gives a meter that has just been opened the last sample of the process before.
pub(super) fn load(meter: &mut Meter<Records>) {
    let Some(bytes) = copy_in_use(meter).and_then(MemoryCopy::read) else { return };
    let sample = bytes.get(..size_of::<[u64; 5]>()).and_then(|bytes| wire::decode(bytes).ok());
    if let Some(sample) = sample.filter(|sample| encode(meter, sample).as_ref() == Some(&bytes)) {
        meter.inherit(sample);
    }
}

pub(super) fn store(meter: &Meter<Records>) {
    if let Some(copy) = copy_in_use(meter)
        && let Some(bytes) = meter.recorder.last_sample().and_then(|sample| encode(meter, &sample))
    {
        copy.write_unsynced(&bytes);
    }
}

/// Whoever can look into the folder sees when it is written, and signs of life may come faster under a higher load.
fn copy_in_use(meter: &Meter<Records>) -> Option<&MemoryCopy> {
    let copy = meter.store.storage.sample_copy.as_ref();
    copy.filter(|copy| !meter.config.has_repeats || copy.is_out_of_sight())
}

/// The checksum covers the boot, since only its uptimes can be compared.
fn encode(meter: &Meter<Records>, sample: &Sample) -> Option<Vec<u8>> {
    let covered = wire::encode(&(sample, meter.config.boot?));
    Some(wire::encode(&(sample, meter.store.checksum(NUMBER, &covered))))
}
