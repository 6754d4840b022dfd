//! Every message verifies when it is honest, and not when it is changed.

#![allow(clippy::unwrap_used)]

mod billing;
mod bulk;
mod carried;
mod committee;
mod datagrams;
mod decoders;
mod evidence;
mod history;
mod labels;
mod outages;
mod overlaps;
mod privacy;
mod prover_vectors;
mod receipts;
mod refused_vectors;
mod report_vectors;
mod slices;
mod stubs;
mod totals;
mod vectors;
mod world;
