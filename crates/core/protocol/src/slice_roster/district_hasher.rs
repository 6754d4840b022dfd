//! Works out a district's digest as its rows go by.

use crate::roster::{DISTRICT_TAG, Enrolment};
use crate::{Hash, wire};
use borsh::BorshSerialize;

/// BLAKE3 is several times faster on long inputs.
const PENDING_BYTES_MAX: usize = 64 << 10;

pub(super) struct DistrictHasher {
    hasher: blake3::Hasher,
    pending: Vec<u8>,
}

impl DistrictHasher {
    /// It must then be given exactly `size` rows.
    pub fn new(name: &str, size: usize) -> Self {
        let pending = [DISTRICT_TAG.as_bytes(), &[0], &wire::encode(&(name, size as u32))].concat();
        Self { hasher: blake3::Hasher::new(), pending }
    }

    pub fn add(&mut self, row: &Enrolment) {
        row.serialize(&mut self.pending).expect("a vector accepts every write");
        self.absorb();
    }

    pub fn add_encoded(&mut self, rows: &[u8]) {
        self.pending.extend_from_slice(rows);
        self.absorb();
    }

    pub fn finish(mut self) -> Hash {
        Hash(self.hasher.update(&self.pending).finalize().into())
    }

    fn absorb(&mut self) {
        while self.pending.len() >= PENDING_BYTES_MAX {
            self.hasher.update(self.pending.drain(..PENDING_BYTES_MAX).as_slice());
        }
    }
}
