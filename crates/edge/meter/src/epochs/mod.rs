//! The committees that a meter reports to, and how it follows the handover from one to the next.

pub(crate) mod committees;
mod handover_fetch;
pub(crate) mod handover_offers;
pub(crate) mod handover_poller;
mod handover_search;
pub(crate) mod successor;
