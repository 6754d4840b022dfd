//! Contents cut into blocks that each carry a checksum, so that a reader can trust one part without reading the rest.

use gridsum_protocol::wire::DecodeError;
use std::io;
use std::ops::Range;

/// The size of a block on disk, which is one page of the system's cache.
pub const BLOCK_BYTES: usize = 4096;
/// How much of the contents a full block holds.
pub const CONTENT_BYTES: usize = BLOCK_BYTES - CHECKSUM_BYTES;
const CHECKSUM_BYTES: usize = 16;

/// Why bytes that were read are not what was written.
#[derive(Debug, thiserror::Error)]
pub enum Damage {
    /// The file ends too soon.
    #[error("it is cut short")]
    Short,
    /// A block does not match its checksum.
    #[error("a checksum is wrong")]
    Checksum,
    /// The blocks are sound, and their contents are not what this program reads.
    #[error(transparent)]
    Format(#[from] DecodeError),
}

impl From<Damage> for io::Error {
    fn from(damage: Damage) -> Self {
        Self::new(io::ErrorKind::InvalidData, damage)
    }
}

/// Turns contents into blocks as they come.
#[derive(Default)]
pub struct Encoder {
    next_block: usize,
    pending: Vec<u8>,
}

impl Encoder {
    /// Adds to the contents.
    pub fn push(&mut self, contents: &[u8]) {
        self.pending.extend_from_slice(contents);
    }

    /// How much has been pushed and not yet taken.
    pub fn pending_bytes(&self) -> usize {
        self.pending.len()
    }

    /// Takes the blocks that are full.
    pub fn take_full(&mut self) -> Vec<u8> {
        let count = self.pending.len() / CONTENT_BYTES;
        let mut bytes = Vec::with_capacity((count + 1) * BLOCK_BYTES);
        for content in self.pending.chunks_exact(CONTENT_BYTES) {
            bytes.extend_from_slice(content);
            bytes.extend_from_slice(&checksum(self.next_block, content));
            self.next_block += 1;
        }
        self.pending.drain(..count * CONTENT_BYTES);
        bytes
    }

    /// Takes the rest, which ends in a short block that may be empty. That block shows a reader that the file is whole.
    pub fn finish(&mut self) -> Vec<u8> {
        let mut bytes = self.take_full();
        let checksum = checksum(self.next_block, &self.pending);
        bytes.append(&mut self.pending);
        bytes.extend_from_slice(&checksum);
        bytes
    }

    /// Takes the rest, with its last block filled with zeros. This suits contents that state their own length.
    pub fn finish_padded(&mut self) -> Vec<u8> {
        self.pending.resize(self.pending.len().next_multiple_of(CONTENT_BYTES), 0);
        self.take_full()
    }
}

/// A file in blocks. A node reads it through its runtime, which a simulation can replace, and a mirror directly.
pub trait ReadAt: Sync {
    /// Why a read failed.
    type Error: From<Damage>;

    /// Reads exactly this many bytes.
    fn read_at(
        &self,
        offset: u64,
        length: usize,
    ) -> impl Future<Output = Result<Vec<u8>, Self::Error>> + Send;
}

/// Reads the blocks that hold this range of the contents of a file of this size, and no others.
pub async fn read<F: ReadAt>(file: &F, size: u64, range: Range<usize>) -> Result<Vec<u8>, F::Error> {
    let blocks = range.start / CONTENT_BYTES..range.end.div_ceil(CONTENT_BYTES);
    if (range.end + blocks.end * CHECKSUM_BYTES) as u64 > size {
        return Err(Damage::Short.into());
    }
    let (start, end) = (blocks.start * BLOCK_BYTES, (blocks.end * BLOCK_BYTES).min(size as usize));
    let mut contents = decode(blocks.start, &file.read_at(start as u64, end - start).await?)?;
    contents.drain(..range.start % CONTENT_BYTES);
    contents.truncate(range.len());
    Ok(contents)
}

/// Checks consecutive blocks, of which the first has this number, and returns their contents.
pub fn decode(first_block: usize, bytes: &[u8]) -> Result<Vec<u8>, Damage> {
    let mut contents = Vec::with_capacity(bytes.len());
    for (number, block) in (first_block..).zip(bytes.chunks(BLOCK_BYTES)) {
        let (content, stated) = block.split_last_chunk().ok_or(Damage::Short)?;
        if checksum(number, content) != *stated {
            return Err(Damage::Checksum);
        }
        contents.extend_from_slice(content);
    }
    Ok(contents)
}

/// The checksum covers the block's number, so that a block in the wrong place is noticed.
fn checksum(number: usize, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut checksum = [0; CHECKSUM_BYTES];
    let mut hasher = blake3::Hasher::new();
    hasher.update(content).update(&(number as u64).to_le_bytes()).finalize_xof().fill(&mut checksum);
    checksum
}
