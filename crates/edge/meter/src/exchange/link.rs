//! A link that many meters share, such as a mesh's radio channel, and what a meter works out from it.

/// What an installer knows of a meter's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharedLink {
    /// Its rate for IP packets, both ways together.
    pub kbit_s: u32,
    /// How many meters share it.
    pub meters: u32,
}

impl SharedLink {
    /// How long it takes to carry so many bytes for each of its meters.
    pub fn time_ms(self, bytes: u32) -> u64 {
        (u64::from(self.meters) * u64::from(bytes)).saturating_mul(8) / u64::from(self.kbit_s.max(1))
    }
}
