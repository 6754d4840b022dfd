//! The real link to the `anchor`, and the operator's command to `rejoin`.

pub(crate) mod anchor;
pub(crate) mod rejoin;
