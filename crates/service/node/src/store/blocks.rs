//! A file that is written once and read in small parts. Each block carries its own checksum, so a reader trusts what
//! it read without reading the rest.

use bytes::Bytes;
use commonware_runtime::{Blob, Error, ReadOptions, WriteOptions};
use std::ops::Range;

/// One page of the system's cache.
const BLOCK_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 16;
const CONTENT_BYTES: usize = BLOCK_BYTES - CHECKSUM_BYTES;
/// How much is written, or checked, in one go: a megabyte.
const RUN_BLOCKS: usize = 256;

/// Offsets and lengths are those of the contents, without the checksums.
pub(super) struct Blocks<B> {
    blob: B,
    count: usize,
}

impl<B: Blob> Blocks<B> {
    /// `size` is that of the file.
    pub fn open(blob: B, size: u64) -> Self {
        Self { blob, count: size as usize / BLOCK_BYTES }
    }

    /// Fills an empty file with these pieces, back to back, and syncs it.
    pub async fn write(blob: B, pieces: impl Iterator<Item = Vec<u8>>) -> Result<Self, Error> {
        let (mut file, mut unwritten) = (Self { blob, count: 0 }, Vec::new());
        for piece in pieces {
            unwritten.extend(piece);
            if unwritten.len() >= RUN_BLOCKS * CONTENT_BYTES {
                let rest = unwritten.split_off(unwritten.len() - unwritten.len() % CONTENT_BYTES);
                file.append(&std::mem::replace(&mut unwritten, rest)).await?;
            }
        }
        unwritten.resize(unwritten.len().next_multiple_of(CONTENT_BYTES), 0);
        file.append(&unwritten).await?;
        file.blob.sync().await?;
        Ok(file)
    }

    async fn append(&mut self, contents: &[u8]) -> Result<(), Error> {
        let mut bytes = Vec::with_capacity(contents.len() / CONTENT_BYTES * BLOCK_BYTES);
        let offset = (self.count * BLOCK_BYTES) as u64;
        for content in contents.chunks(CONTENT_BYTES) {
            bytes.extend(content);
            bytes.extend(checksum(self.count, content));
            self.count += 1;
        }
        self.blob.write_at(offset, Bytes::from(bytes), WriteOptions::default()).await
    }

    /// Reads the blocks that hold this range, and no others.
    pub async fn read(&self, range: Range<usize>) -> Result<Vec<u8>, Error> {
        let blocks = range.start / CONTENT_BYTES..range.end.div_ceil(CONTENT_BYTES);
        if blocks.end > self.count {
            return Err(Error::BlobInsufficientLength);
        }
        let (offset, length) = (blocks.start * BLOCK_BYTES, blocks.len() * BLOCK_BYTES);
        let bytes = self.blob.read_at(offset as u64, length, ReadOptions::default()).await?.coalesce();
        let mut contents = Vec::with_capacity(length);
        for (number, block) in blocks.zip(bytes.as_ref().chunks(BLOCK_BYTES)) {
            let (content, stated) = block.split_at(CONTENT_BYTES);
            if checksum(number, content) != stated {
                return Err(Error::InvalidChecksum);
            }
            contents.extend(content);
        }
        contents.drain(..range.start % CONTENT_BYTES);
        contents.truncate(range.len());
        Ok(contents)
    }

    /// Checks that the first `length` bytes can be read.
    pub async fn check(&self, length: usize) -> Result<(), Error> {
        for start in (0..length).step_by(RUN_BLOCKS * CONTENT_BYTES) {
            self.read(start..length.min(start + RUN_BLOCKS * CONTENT_BYTES)).await?;
        }
        Ok(())
    }
}

/// It covers the block's number, so that a block in the wrong place is noticed.
fn checksum(number: usize, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut checksum = [0; CHECKSUM_BYTES];
    let mut hasher = blake3::Hasher::new();
    hasher.update(content).update(&(number as u64).to_le_bytes()).finalize_xof().fill(&mut checksum);
    checksum
}
