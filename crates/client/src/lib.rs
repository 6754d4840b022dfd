//! Talks to a committee over HTTP: delivers reports, and reads verified totals.

pub mod access;
pub mod reader;
