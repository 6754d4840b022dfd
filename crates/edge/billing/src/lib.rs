//! Billing as people read it. [`gridsum_protocol::billing`] has what machines exchange.
//!
//! The utility writes a calendar [`file`](mod@file), which compiles to the form that is signed. [`civil`] turns that
//! back into dates and hours. An [`invoice`] prices a statement, and a home can check it against its meter's own.

pub mod civil;
pub mod file;
pub mod invoice;
mod spot;

pub use rust_decimal::Decimal;
