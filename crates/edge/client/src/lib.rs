//! Talks to a committee: delivers reports, and reads verified totals.
//!
//! A [`reader`] fetches what is published, and believes only what a quorum signed. An [`uplink`] carries one meter's
//! datagrams, and an [`uploader`] uploads many at once, as a gateway does. A [`survey`] asks how the operators are doing.
//!
//! # Example
//!
//! Reads one district's total. Of the seven operators that stand in here, two serve a false one.
//!
//! ```
//! use gridsum_client::access::Access;
//! use gridsum_client::reader::{Reader, Which};
//! use gridsum_protocol::{Operator, committee::Committee};
//! use std::sync::Arc;
//! # #[path = "../tests/support/stand_ins.rs"]
//! # mod stand_ins;
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let committee_toml = stand_ins::serve()?;
//! let committee = Arc::new(Committee::from_toml(&committee_toml)?);
//! let reader = Reader::new(committee, &Access::default())?;
//!
//! let total = reader.total(Which::Interval(0), Some("Harbour")).await?;
//! assert_eq!((total.statement.wh(), total.statement.counted), (Some(21_000), 50));
//!
//! let liar = reader.only(Operator(1));
//! assert!(liar.total(Which::Interval(0), Some("Harbour")).await.is_err());
//! # Ok(())
//! # }
//! ```

mod follower;
mod link;
mod operator_clients;
pub mod reader;
mod server_text;
pub mod survey;
mod text;
pub mod uplink;
pub mod uploader;

pub use follower::HandoverFollower;
pub use gridsum_connect::live::Live;
pub use gridsum_connect::{access, dial};
pub use gridsum_os::clock::wall_ms as now_ms;
pub use link::{LinkError, Traffic};
pub use text::{follow_secret, read_text};
pub use uploader::{Delivery, SendOptions, SignedTimes, UploadTags, Uploader, UploaderConfig};
