//! From a reading to its report and its receipt. No interval ever has two readings signed.

pub(crate) mod dealer;
pub(crate) mod outbox;
pub(crate) mod spent;
