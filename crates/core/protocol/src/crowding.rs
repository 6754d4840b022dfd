//! The word by which an operator says that it is *crowded*: its peers take its forwards, but more slowly than reports come.
//!
//! Tags of custody wait behind those forwards, so their absence says nothing about a relay. A meter that has the word stops
//! asking, and sends its report to more operators itself. The word is a reserved value under a notice's or a tag's MAC, which a
//! meter that does not know it takes for a long wait.

/// The word, as the `wait_ms` of `pending` or `missing`.
pub const CROWDED_WAIT_MS: u16 = 15_001;
/// The word, as the backlog in a tag of custody.
pub const CROWDED_BACKLOG_S: u8 = 62;

/// The `wait_ms` that a notice states. A true wait is never the word.
pub fn stated_wait_ms(wait_ms: u16, is_crowded: bool) -> u16 {
    if is_crowded { CROWDED_WAIT_MS } else { wait_ms + u16::from(wait_ms == CROWDED_WAIT_MS) }
}

/// The backlog that a tag states. A true one is never the word.
pub fn stated_backlog_s(backlog_s: u8, is_crowded: bool) -> u8 {
    if is_crowded { CROWDED_BACKLOG_S } else { backlog_s + u8::from(backlog_s == CROWDED_BACKLOG_S) }
}
