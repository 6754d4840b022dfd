//! What a node signs for by itself, and what it leaves to a person.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

mod approvals;
mod disowned;
mod limits;
mod operator;
mod registers;
mod renaming;
mod restores;
mod snapshots;
mod utility_alone;
mod wanted;
