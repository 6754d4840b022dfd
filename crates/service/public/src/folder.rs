//! Where each file is, and how it is read.

use crate::blocks::{self, BLOCK_BYTES, Damage};
use crate::{Index, ListFile, ReadAt};
use borsh::BorshDeserialize;
use gridsum_protocol::{Hash, Interval, Slice, wire};
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// How much of a long file is read at a time.
const PIECE_BYTES: usize = 16 * BLOCK_BYTES;
/// Lists, totals and names are hard links to the node's own files, which begin with a page of its storage library's.
pub(crate) const PREAMBLE_BYTES: u64 = 4096;

/// A public folder. It need not exist yet.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

/// One file in a public folder. Each is whole or absent, and all but four hold their contents in [`blocks`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    /// The versioned [`Index`].
    Index,
    /// The node's status as plain JSON, not in blocks. It is rewritten only while the index is up to date.
    Status,
    /// An empty file, which is there while the node refuses the data folder as another's. Nothing is served then.
    Refused,
    /// The versioned [`CommitteeChainFile`](crate::CommitteeChainFile).
    CommitteeChain,
    /// The operator's versioned opinion of the application that waits.
    Opinion,
    /// An interval's totals, which [`Folder::totals`] opens.
    Totals(Interval),
    /// The districts' names that some totals share, by the digest of this file.
    Names(Hash),
    /// An interval's inclusion list, which [`Folder::list`] opens.
    List(Interval),
    /// The stubs of the reports on that list, as one run.
    Stubs(Interval),
    /// The versioned evidence about an interval.
    Evidence(Interval),
    /// The versioned adoption with this number.
    Adoption(u32),
    /// The versioned calendar whose period ends at this interval.
    Calendar(Interval),
    /// The first roster's own file, not in blocks, by its digest.
    Roster(Hash),
    /// The operator's file of this name in the rotation to this epoch.
    Rotation(u32, &'static str),
}

/// A file's contents, read as they are asked for. No file is open between two pieces, so a reader that stalls keeps
/// neither a descriptor nor the room of a file that has been removed.
pub type Pieces = Box<dyn Iterator<Item = io::Result<Vec<u8>>> + Send>;

/// One of the node's own files, in a public folder.
pub struct LinkedFile(File);

impl Folder {
    /// The public folder at this path.
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// Its own path.
    pub fn root(&self) -> &Path {
        &self.0
    }

    /// Where an item is.
    pub fn path(&self, item: Item) -> PathBuf {
        self.0.join(match item {
            Item::Index => "index".into(),
            Item::Status => "status.json".into(),
            Item::Refused => "refused".into(),
            Item::CommitteeChain => "charter".into(),
            Item::Opinion => "opinion".into(),
            Item::Totals(interval) => format!("totals/{interval}"),
            Item::Names(digest) => format!("names/{digest}"),
            Item::List(interval) => format!("lists/{interval}"),
            Item::Stubs(interval) => format!("stubs/{interval}"),
            Item::Evidence(interval) => format!("evidence/{interval}"),
            Item::Adoption(number) => format!("adoptions/{number}"),
            Item::Calendar(end) => format!("calendars/{end}"),
            Item::Roster(digest) => format!("rosters/{digest}"),
            Item::Rotation(epoch, name) => format!("rotation/{epoch}.{name}"),
        })
    }

    /// The numbers of the files of one kind, as in `folder.numbers(Item::Totals)`.
    pub fn numbers(&self, kind: impl Fn(u64) -> Item) -> io::Result<BTreeSet<u64>> {
        let mut numbers = BTreeSet::new();
        for entry in self.path(kind(0)).with_file_name("").read_dir()? {
            let path = entry?.path();
            numbers.extend(path.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok()));
        }
        Ok(numbers)
    }

    /// All the contents of a file in blocks.
    pub fn read(&self, item: Item) -> io::Result<Vec<u8>> {
        let bytes = std::fs::read(self.path(item))?;
        check_ending(bytes.len() as u64)?;
        Ok(blocks::decode(0, &bytes)?)
    }

    /// The versioned value in a file.
    pub fn value<T: BorshDeserialize>(&self, item: Item) -> io::Result<T> {
        Ok(wire::decode_versioned(&self.read(item)?).map_err(Damage::from)?)
    }

    /// The index. An early build's lacks the byte for [`Index::standing`], and its folder has all that it ever will.
    /// What follows that byte comes in fours, so neither form can be read as the other.
    pub fn index(&self) -> io::Result<Index> {
        const BEFORE: usize = 1 + size_of::<Slice>() + 2 * size_of::<Hash>();
        let bytes = self.read(Item::Index)?;
        let early = |error| {
            let (start, rest) = bytes.split_at(BEFORE.min(bytes.len()));
            wire::decode_versioned(&[start, &[1], rest].concat()).or(Err(error))
        };
        Ok(wire::decode_versioned(&bytes).or_else(early).map_err(Damage::from)?)
    }

    /// The contents of a file that may be long.
    pub fn pieces(&self, item: Item) -> io::Result<Pieces> {
        let (path, is_in_blocks) = (self.path(item), !matches!(item, Item::Roster(_)));
        let length = path.metadata()?.len();
        if is_in_blocks {
            check_ending(length)?;
        }
        let piece = move |offset| {
            let (mut file, mut bytes) =
                (File::open(&path)?, vec![0; PIECE_BYTES.min((length - offset) as usize)]);
            file.seek(SeekFrom::Start(offset))?;
            file.read_exact(&mut bytes)?;
            if is_in_blocks { Ok(blocks::decode(offset as usize / BLOCK_BYTES, &bytes)?) } else { Ok(bytes) }
        };
        Ok(Box::new((0..length).step_by(PIECE_BYTES).map(piece)))
    }

    /// Whether a file in blocks is there, and undamaged. A read that the system refuses is an error.
    pub fn is_sound(&self, item: Item) -> io::Result<bool> {
        match self.pieces(item).and_then(|mut pieces| pieces.try_for_each(|piece| piece.map(drop))) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    /// Opens an interval's list. Its futures block on the disk, and are ready when they are first polled.
    pub async fn list(&self, interval: Interval) -> io::Result<ListFile<LinkedFile>> {
        let (file, size) = self.open_linked(Item::List(interval))?;
        ListFile::open(file, size).await
    }

    /// Opens a list, totals or names, and gives the size of the blocks.
    pub fn open_linked(&self, item: Item) -> io::Result<(LinkedFile, u64)> {
        let file = File::open(self.path(item))?;
        let size = file.metadata()?.len().saturating_sub(PREAMBLE_BYTES);
        Ok((LinkedFile(file), size))
    }
}

impl ReadAt for LinkedFile {
    type Error = io::Error;

    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.0.read_exact_at(&mut bytes, PREAMBLE_BYTES + offset).map(|()| bytes)
    }
}

/// A whole file ends in a short block.
fn check_ending(length: u64) -> Result<(), Damage> {
    if length.is_multiple_of(BLOCK_BYTES as u64) { Err(Damage::Short) } else { Ok(()) }
}
