//! The areas above the districts: feeders, substations and regions.
//!
//! A [`Tree`] only adds up totals that are published, so it opens no sum and shows nothing new. [`districting`] makes
//! the districts and their tree from the network's own.

pub mod districting;
mod sum;
mod tree;

pub use sum::Sum;
pub use tree::{Area, Level, Tree};
