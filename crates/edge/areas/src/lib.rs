//! The areas above the districts: feeders, substations and regions.
//!
//! A [`Tree`] only adds up totals that are published, so it opens no sum and shows nothing new. [`districting`] makes
//! the districts and their tree from the network's own, and a [`Filler`] gives a dark district a figure from the others.

pub mod districting;
mod file;
mod fill;
mod sum;
mod tree;
mod watched;

pub use file::{Areas, Placing};
pub use fill::Filler;
pub use sum::Sum;
pub use tree::{Area, Level, Tree};
pub use watched::Watched;
