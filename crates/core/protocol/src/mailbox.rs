//! What a head-end carries between a meter that it polls and a gateway: the [datagrams](crate::datagram) that they would
//! otherwise send each other.
//!
//! A mailbox is `version || parts`, with a datagram in each part. A head-end's request, and its response, are parts with a
//! mailbox in each. A part is `length: u16 || bytes`.

use crate::datagram::DATAGRAM_BYTES_MAX;
use crate::wire::DATAGRAM_VERSION;

/// Where a gateway takes them.
pub const PATH: &str = "/v1/mailboxes";
/// How many it takes in one request.
pub const MAILBOXES_MAX: usize = 1_000;
/// How many datagrams one holds.
pub const DATAGRAMS_MAX: usize = 8;
/// The room that one datagram may need.
pub const PART_BYTES_MAX: usize = 2 + DATAGRAM_BYTES_MAX;
/// No mailbox is longer.
pub const BYTES_MAX: usize = 1 + DATAGRAMS_MAX * PART_BYTES_MAX;

/// The datagrams in a mailbox, as far as it is whole.
pub fn datagrams(mailbox: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = mailbox.strip_prefix(&[DATAGRAM_VERSION]).unwrap_or_default();
    let parts = core::iter::from_fn(move || take_part(&mut rest));
    parts.take(DATAGRAMS_MAX).filter(|it| it.len() <= DATAGRAM_BYTES_MAX)
}

/// Reads the next part, if there is a whole one.
pub fn take_part<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, after) = rest.split_first_chunk()?;
    let (part, after) = after.split_at_checked(u16::from_le_bytes(*length).into())?;
    *rest = after;
    Some(part)
}

/// Writes a part, which is at most a mailbox.
pub fn part(bytes: &[u8]) -> impl Iterator<Item = u8> {
    (bytes.len() as u16).to_le_bytes().into_iter().chain(bytes.iter().copied())
}
