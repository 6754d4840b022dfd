//! Checks the journal in which Simplex records its own votes, before Simplex opens it.

use super::{RoundFolder, StoreError, is_damage};
use crate::Runtime;
use commonware_codec::{EncodeSize, Read, Write};
use commonware_runtime::ReadOptions;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_storage::journal::Error;
use commonware_storage::journal::segmented::variable::{Config, Journal};
use commonware_utils::{NZU16, NZUsize};
use gridsum_protocol::Interval;

/// The cache that the journal is written and read through.
pub(crate) fn page_cache() -> CacheRef {
    CacheRef::new(NZU16!(4084), NZUsize!(8))
}

/// Whether the journal is undamaged. The engine would only panic at one that is not.
pub(crate) async fn is_sound<E: Runtime>(context: E, interval: Interval) -> Result<bool, StoreError> {
    match read_through(context, interval).await {
        Err(error) if is_damage(&error) => {
            tracing::warn!(interval, %error, "the record of votes is damaged");
            Ok(false)
        }
        read => Ok(read.map(|()| true)?),
    }
}

async fn read_through<E: Runtime>(context: E, interval: Interval) -> Result<(), Error> {
    let config = Config {
        partition: RoundFolder::Votes.name(interval),
        compression: None,
        codec_config: (),
        page_cache: page_cache(),
        write_buffer: NZUsize!(1 << 14),
    };
    let journal = Journal::<E, Anything>::init(context, config).await?;
    let mut items = journal.replay(0, 0, NZUsize!(1 << 14), ReadOptions::default()).await?;
    while let Some(item) = items.next().await {
        item?;
    }
    items.finish().map(drop)
}

/// A type that decodes from any bytes. It lets the journal be read through for its pages' checksums alone.
struct Anything;

impl Read for Anything {
    type Cfg = ();

    fn read_cfg(bytes: &mut impl commonware_codec::Buf, (): &()) -> Result<Self, commonware_codec::Error> {
        bytes.advance(bytes.remaining());
        Ok(Self)
    }
}

impl Write for Anything {
    fn write(&self, _: &mut impl bytes::BufMut) {}
}

impl EncodeSize for Anything {
    fn encode_size(&self) -> usize {
        0
    }
}
