//! The public folder: all that a worker has published, as plain files.
//!
//! A node writes the folder, and `gridsum mirror` serves it from another process that holds no secret. The folder is
//! the only thing that the two share, and nothing in it flows back into a round. `docs/mirror.md` specifies it.
//!
//! - [`Folder`] and [`Item`] say where each file is, and read and write it.
//! - [`Index`] says which files there are.
//! - [`ListFile`] answers questions about an inclusion list without reading all of it.
//! - [`blocks`] is the checksummed encoding under all of them.

pub mod blocks;
mod folder;
mod held;
mod index;
mod list_file;
mod writer;

pub use blocks::Damage;
pub use folder::{Folder, Item, LinkedList, Pieces};
pub use held::Held;
pub use index::{CommitteeChainFile, Index};
pub use list_file::{ListFile, ListHead, ReadAt, encode_list};
pub use writer::Writer;

/// Its name in a node's data folder.
pub const FOLDER_NAME: &str = "public";
