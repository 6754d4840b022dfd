//! Getting reports from peers (`fetcher`), and serving theirs (`server`).
//!
//! Most reports arrive from their meters or relays. One that a lane mentions and that does not arrive is fetched from that
//! lane's author.

mod congestion;
mod fetcher;
mod push;
mod server;
mod wanted;

pub(crate) use fetcher::{Owner, ReportFetcher};
pub(super) use push::Pusher;
pub(super) use server::ReportServer;
