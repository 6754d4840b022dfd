//! The anchor: a small server on an operator's second machine, which remembers what the operator's node has said.
//!
//! All that a node remembers can go back in time with it, when its machine is restored, resumed or cloned. So the node
//! notes what it is about to say in a [`Cell`] at its anchor, which changes a cell only from the [`Stamp`] that the writer
//! names. All copies of a node together can then say only what one that never forgot could have said.
//!
//! An anchor can only say no. It holds no secret of the protocol, and does not look inside a cell.
//!
//! | part | job |
//! |---|---|
//! | [`Cells`] | The rules, without I/O. |
//! | `message`, [`Key`] | Requests and answers, and how they are authenticated. |
//! | [`Client`] | The node's side, over a [`Transport`]: [`Tcp`], or [`InMemory`] in tests. |
//! | `store` | The cells' file. |
//! | `tail` | What a node with an empty disk needs to go on from a cell. |
//! | `shelf` | Copies of totals and lists, each an [`Item`], which a restored node takes back. |
//! | [`Server`] | The process. |
//!
//! ```
//! # use gridsum_anchor::{Client, InMemory, Key, Owner, Refusal, Stamp, Topic};
//! # use gridsum_protocol::{Hash, keys::PublicKey};
//! # let owner = Owner { deployment: Hash([1; 32]), operator: PublicKey([2; 32]), slice: 0 };
//! # futures::executor::block_on(async {
//! let key = Key::from_bytes([7; 32]);
//! let node = Client::new(InMemory::new(key.clone()), key, owner, 0);
//! let (clone, cell) = (node.clone(), Topic::Interval(5));
//! assert!(node.write(cell, Stamp::NONE, b"vote for A".to_vec(), 0).await.is_ok());
//! assert_eq!(clone.write(cell, Stamp::NONE, b"vote for B".to_vec(), 0).await, Err(Refusal::Changed));
//! # });
//! ```

mod cells;
mod client;
mod in_memory;
mod key;
mod message;
mod metrics;
mod pace;
mod post;
mod server;
mod shelf;
mod store;
mod tail;
mod tcp;

pub use cells::{CONTENT_BYTES_MAX, Cell, Cells, Owner, Refusal, Stamp, StoreId, Topic};
pub use client::{Client, Read, Transport, Written};
pub use in_memory::InMemory;
pub use key::Key;
pub use message::{About, Start};
pub use post::Post;
pub use server::{ADMIN_PORT, PORT, SHELF_MIB, Server};
pub use shelf::Item;
pub use tail::{Edit, Place, TAIL_PIECE_BYTES_MAX};
pub use tcp::Tcp;
