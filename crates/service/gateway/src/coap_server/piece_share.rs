//! Which requests for pieces of a handover are answered while uploads wait for the link.
//!
//! Each is drawn by lot, so there is no allowance that a stranger could use up, and no turn that it could take. A meter
//! starts again after three silences, and would hardly ever win for every piece. So whoever wins gets the rest too.

use gridsum_protocol::datagram::{Response, SMALL_PIECE_BYTES, Wanted};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;

/// One request in this many wins.
const ODDS: u32 = 16;
/// Places for the requests that winners will send next. A flood of a gigabit overwrites one in about 8 s.
const PLACES: usize = 1 << 16;

pub(super) struct PieceShare {
    lots: StdRng,
    hasher: RandomState,
    /// The fingerprints of those requests, or 0.
    expected: Vec<u64>,
}

impl PieceShare {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { lots: StdRng::from_seed(seed), hasher: RandomState::new(), expected: vec![0; PLACES] }
    }

    /// Whether to answer. The question whether there is a handover always is, since that takes no more than a hint.
    pub fn allows(&mut self, from: SocketAddr, wanted: Wanted) -> bool {
        let (place, fingerprint) = self.place(from, wanted);
        if *place == fingerprint {
            *place = 0;
            return true;
        }
        wanted.bytes == 0 || self.lots.random_ratio(1, ODDS)
    }

    /// Expects the request for the next piece, of the same length, if this one was whole. So short requests win nothing that is long.
    pub fn note_sent(&mut self, to: SocketAddr, wanted: Wanted, piece: &Response) {
        if matches!(piece, Response::Piece { bytes, .. } if bytes.len() == wanted.bytes.max(SMALL_PIECE_BYTES))
        {
            let offset = wanted.offset.saturating_add(wanted.bytes as u32);
            let (place, fingerprint) = self.place(to, Wanted { offset, ..wanted });
            *place = fingerprint;
        }
    }

    fn place(&mut self, address: SocketAddr, Wanted { epoch, offset, bytes }: Wanted) -> (&mut u64, u64) {
        let fingerprint = self.hasher.hash_one((address, epoch, offset, bytes));
        (&mut self.expected[fingerprint as usize % PLACES], fingerprint)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::datagram::PIECE_BYTES_MAX;

    /// Asks for a piece of a handover that has eight, and returns whether it came.
    fn ask(share: &mut PieceShare, port: u16, piece: u32) -> bool {
        let from = SocketAddr::from(([192, 0, 2, 1], port));
        let wanted = Wanted { epoch: 1, offset: piece * PIECE_BYTES_MAX as u32, bytes: PIECE_BYTES_MAX };
        let is_sent = share.allows(from, wanted) && piece < 8;
        if is_sent {
            share.note_sent(from, wanted, &Response::Piece { total: 8192, bytes: vec![0; PIECE_BYTES_MAX] });
        }
        is_sent
    }

    #[test]
    fn a_meter_that_has_three_tries_for_each_piece_gets_a_whole_handover_in_one_turn_of_six() {
        let mut share = PieceShare::new([1; 32]);
        let turn = |port: &u16| (0..8).all(|piece| (0..3).any(|_| ask(&mut share, *port, piece)));
        assert!((150..200).contains(&(0..1_000).filter(turn).count()));
    }

    #[test]
    fn a_small_piece_wins_the_next_small_one_and_nothing_longer() {
        let (mut share, from) = (PieceShare::new([1; 32]), SocketAddr::from(([192, 0, 2, 1], 1)));
        let mut wins = |bytes| {
            let piece = Response::Piece { total: 8192, bytes: vec![0; SMALL_PIECE_BYTES] };
            share.note_sent(from, Wanted { epoch: 1, offset: 0, bytes: SMALL_PIECE_BYTES }, &piece);
            share.allows(from, Wanted { epoch: 1, offset: SMALL_PIECE_BYTES as u32, bytes })
        };
        assert!((0..100).all(|_| wins(SMALL_PIECE_BYTES)));
        assert!((0..100).filter(|_| wins(PIECE_BYTES_MAX)).count() < 20);
    }

    #[test]
    fn a_stranger_that_repeats_gets_a_sixteenth_and_one_that_asks_as_a_meter_would_gets_a_third() {
        let mut share = PieceShare::new([1; 32]);
        assert!((0..16_000).filter(|_| ask(&mut share, 1, 0)).count() < 1_100);
        let mut piece = 0;
        let walk = |_: &u32| {
            let is_sent = ask(&mut share, 2, piece);
            piece = if is_sent { (piece + 1) % 8 } else { 0 };
            is_sent
        };
        assert!((0..16_000).filter(walk).count() < 6_000);
    }
}
