//! A file that the storage library writes, and that any thread can read by itself.
//!
//! The library hands each read to another thread, and the answer back. Waking those two costs as much as reading a hundred
//! reports, and leaves the bytes in another core's cache.

use crate::Runtime;
use bytes::Bytes;
use commonware_runtime::{Blob, Error, ReadOptions};
use std::fs::File;
use std::io;

pub(super) struct SharedFile<B> {
    pub blob: B,
    /// The same file as the system has it, with the length of the library's header. A simulated disk has none.
    plain: Option<(File, u64)>,
}

impl<B: Blob> SharedFile<B> {
    /// Opens or creates a file, and returns it with its length.
    pub async fn open<E: Runtime<Blob = B>>(
        storage: &E,
        folder: &str,
        name: &[u8],
    ) -> Result<(Self, u64), Error> {
        let (blob, length) = storage.open(folder, name).await?;
        let plain = storage.root().map(|root| {
            let file = File::open(root.join(folder).join(hex::encode(name)))?;
            let header = file.metadata()?.len().saturating_sub(length);
            io::Result::Ok((file, header))
        });
        Ok((Self { blob, plain: plain.transpose()? }, length))
    }

    /// On a real disk this blocks the thread, and is ready when first polled.
    pub async fn read(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        let Some((file, header)) = &self.plain else {
            return Ok(self
                .blob
                .read_at(offset, length, ReadOptions::default())
                .await?
                .coalesce()
                .freeze()
                .into());
        };
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let position = offset.checked_add(header + bytes.len() as u64).ok_or(Error::OffsetOverflow)?;
            match rustix::io::pread(file, rustix::buffer::spare_capacity(&mut bytes), position) {
                Ok(0) => return Err(Error::BlobInsufficientLength),
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(error) => return Err(io::Error::from(error).into()),
            }
        }
        bytes.truncate(length);
        Ok(bytes.into())
    }
}
