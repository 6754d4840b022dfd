//! The public folder: all that a worker has published, as plain files.
//!
//! A node writes the folder, and `gridsum mirror` serves it from another process that holds no secret. The folder is
//! the only thing that the two share, and nothing in it flows back into a round. `journal/mirror.md` specifies it.
//!
//! - [`Folder`] and [`Item`] say where each file is, and read and write it.
//! - [`Index`] says which files there are.
//! - [`ListFile`] and [`TotalsFile`] answer questions about a list or about totals without reading all of them.
//! - [`blocks`] is the checksummed encoding under all of them.

pub mod blocks;
mod folder;
mod held;
mod index;
mod list_file;
mod public_totals;
mod recent_totals;
mod totals_file;
mod writer;

pub use blocks::{Damage, ReadAt};
pub use folder::{Folder, Item, LinkedFile, Pieces};
pub use held::Held;
pub use index::{CommitteeChainFile, Index, Standing};
pub use list_file::{ListFile, ListHead, encode_list};
pub use public_totals::PublicTotals;
pub use recent_totals::RecentTotals;
pub use totals_file::{EncodedTotals, NamesFile, PIECE_STATEMENTS, TotalsFile};
pub use writer::Writer;

/// Its name in a node's data folder.
pub const FOLDER_NAME: &str = "public";
