//! Fetching a handover in pieces, from one source at a time.
//!
//! All honest sources have the same bytes up to the adoption, which comes last and names all that precedes it. So a source
//! goes on where the last one stopped, and each further witness serves only the end. If the whole then fails to verify, that
//! source serves it from the start.

use crate::exchange::Token;
use crate::network::TokenGenerator;
use alloc::vec::Vec;
use gridsum_protocol::UnixMs;
use gridsum_protocol::datagram::{PIECE_BYTES_MAX, SMALL_PIECE_BYTES};

/// A turn ends when so many of its requests in a row have had no answer.
const TRIES_MAX: u8 = 3;
/// An adoption's summary with the count of its signatures, and each of those.
const SUMMARY_BYTES: usize = 149;
const ENDORSEMENT_BYTES: usize = 65;

/// What has been fetched so far.
#[derive(Default)]
pub(crate) struct HandoverFetch {
    pub bytes: Vec<u8>,
    total: usize,
    pub turn: Option<Turn>,
}

/// One source's chance to serve the rest.
pub(crate) struct Turn {
    pub source: usize,
    /// Whether other sources have served the first bytes.
    pub is_borrowed: bool,
    /// That of the request for the next piece, once it has been sent. A late answer to an earlier try is as good.
    pub token: Option<Token>,
    /// When the last try was sent and when it times out, unless it has.
    pub open: Option<(UnixMs, UnixMs)>,
    /// How much of it is left. In haste that is time spent waiting, and otherwise bytes asked for.
    left: u64,
    tries: u8,
    /// The length of the pieces that the path is known to pass.
    piece_bytes: usize,
}

impl HandoverFetch {
    /// Gives a source its turn, unless there is no memory for its handover. `operators` is the size of the committee.
    pub fn begin(&mut self, source: usize, total: usize, operators: usize, left: u64) -> Option<()> {
        let adoption_bytes = SUMMARY_BYTES + operators * ENDORSEMENT_BYTES;
        if total.abs_diff(self.total) > operators * ENDORSEMENT_BYTES {
            self.bytes = Vec::new();
        }
        self.bytes.truncate(total.min(self.total).saturating_sub(adoption_bytes));
        self.bytes.try_reserve_exact(total - self.bytes.len()).ok()?;
        let is_borrowed = !self.bytes.is_empty();
        self.total = total;
        self.turn =
            Some(Turn { source, is_borrowed, token: None, open: None, left, tries: 0, piece_bytes: 0 });
        Some(())
    }

    /// How many bytes are still to come.
    pub fn missing(&self) -> usize {
        self.total.saturating_sub(self.bytes.len())
    }

    /// Opens the next try, and returns its token and the length to ask for. With no `timeout_ms` there is no haste.
    ///
    /// A flooded server drops short requests first, and some modems and tunnels drop long ones. So the first try is as long
    /// as needed, the second whole, and the last small. Each turn finds that out anew, so no liar can slow another's.
    pub fn ask(
        &mut self,
        (now, timeout_ms): (UnixMs, u64),
        (is_hasty, is_flooded): (bool, bool),
        tokens: &mut TokenGenerator,
    ) -> Option<(Token, usize)> {
        let (missing, turn) = (self.missing(), self.turn.as_mut()?);
        turn.tries += 1;
        let bytes = match turn.piece_bytes {
            SMALL_PIECE_BYTES => SMALL_PIECE_BYTES,
            0 if turn.tries == TRIES_MAX => SMALL_PIECE_BYTES,
            _ if turn.tries == 1 && !is_flooded => missing.min(PIECE_BYTES_MAX),
            _ => PIECE_BYTES_MAX,
        };
        turn.open = Some((now, now + if is_hasty { timeout_ms.min(turn.left) } else { timeout_ms }));
        if !is_hasty {
            turn.left = turn.left.saturating_sub(bytes as u64);
        }
        Some((*turn.token.get_or_insert_with(|| tokens.draw()), bytes))
    }

    /// Takes a piece. Every one but the last must be whole, or a liar could prolong its turn with short ones.
    pub fn take(&mut self, total: usize, piece: &[u8]) -> Option<()> {
        let (missing, turn) = (self.missing(), self.turn.as_mut()?);
        let is_whole = [PIECE_BYTES_MAX, SMALL_PIECE_BYTES].iter().any(|&it| piece.len() == missing.min(it));
        if total != self.total || !is_whole {
            return None;
        }
        (turn.piece_bytes, turn.token, turn.tries) = (turn.piece_bytes.max(piece.len()), None, 0);
        self.bytes.extend_from_slice(piece);
        Some(())
    }
}

impl Turn {
    /// Ends the open try, and returns how long that has been waited for.
    pub fn close(&mut self, now: UnixMs, is_hasty: bool) -> u64 {
        let waited_ms = self.open.take().map_or(0, |(sent, due)| now.min(due).saturating_sub(sent));
        if is_hasty {
            self.left = self.left.saturating_sub(waited_ms);
        }
        waited_ms
    }

    /// Takes back the open try, since the clock has jumped.
    pub fn repeat(&mut self) {
        self.tries -= u8::from(self.open.take().is_some());
    }

    pub fn has_run_out(&self) -> bool {
        self.open.is_none() && (self.tries == TRIES_MAX || self.left == 0)
    }
}
