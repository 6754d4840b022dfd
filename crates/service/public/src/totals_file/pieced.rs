//! A file in blocks that has a head, and then pieces which can be read one by one.

use crate::blocks::{self, Damage, Encoder, ReadAt};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::wire::{self, DecodeError};

/// The first byte of the contents. Totals of format 3 are one versioned value.
const FORMAT: u8 = 4;
/// That byte, and the length of the head.
const PREFIX_BYTES: usize = 5;

pub(super) struct Pieced<F, H> {
    file: F,
    size: u64,
    pub head: H,
    /// Where in the contents the first piece starts.
    start: usize,
    lengths: Vec<u32>,
}

pub(super) fn encode(head: &impl BorshSerialize, pieces: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
    let (pieces, mut encoder) = (Vec::from_iter(pieces), Encoder::default());
    let lengths = Vec::from_iter(pieces.iter().map(|piece| piece.len() as u32));
    encoder.push(&wire::encode(&(FORMAT, wire::encode(&(head, lengths)))));
    pieces.iter().for_each(|piece| encoder.push(piece));
    encoder.finish()
}

impl<F: ReadAt, H: BorshDeserialize> Pieced<F, H> {
    pub async fn open(file: F, size: u64) -> Result<Self, F::Error> {
        let prefix = blocks::read(&file, size, 0..PREFIX_BYTES).await?;
        let (format, length): (u8, u32) = wire::decode(&prefix).map_err(Damage::from)?;
        if format != FORMAT {
            return Err(Damage::Format(DecodeError::Version(format)).into());
        }
        let start = PREFIX_BYTES + length as usize;
        let head = blocks::read(&file, size, PREFIX_BYTES..start).await?;
        let (head, lengths) = wire::decode(&head).map_err(Damage::from)?;
        Ok(Self { file, size, head, start, lengths })
    }

    pub async fn piece(&self, index: usize) -> Result<Vec<u8>, F::Error> {
        let length = *self.lengths.get(index).ok_or(Damage::Short)? as usize;
        let start = self.start + self.lengths[..index].iter().map(|length| *length as usize).sum::<usize>();
        blocks::read(&self.file, self.size, start..start + length).await
    }
}
