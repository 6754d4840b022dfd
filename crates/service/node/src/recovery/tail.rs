//! What a round leaves in its cell's tail at the anchor, and takes back when it has lost its disk.
//!
//! A piece travels in the very write that first names it in the cell. That write may be refused, or never arrive, and the
//! worker may then rightly sign something else. So pieces are encrypted, under a key that the anchor does not have.

use crate::consensus::votes;
use crate::consensus::votes::Artifact;
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_aggregator::message::MESSAGE_BYTES_MAX;
use gridsum_aggregator::{Seat, Tails};
use gridsum_anchor::{Edit, Place, TAIL_PIECE_BYTES_MAX};
use gridsum_protocol::lane::Batch;
use gridsum_protocol::{Interval, Operator, wire};
use std::collections::BTreeMap;
use std::sync::Arc;
use zeroize::Zeroizing;

const VOTES_TRACK: u8 = 0;
/// The track of this operator's lane, which the other lanes' follow.
const OWN_TRACK: u8 = 1;
/// A write takes further batches of other lanes until it has so many bytes of them, and leaves the rest to later ones. Liars
/// choose how many those are, and must not hold the cell up with them.
const OTHERS_BYTES: usize = 1 << 20;

const _: () =
    assert!(MESSAGE_BYTES_MAX <= TAIL_PIECE_BYTES_MAX, "a batch goes in a message with room to spare");

#[derive(BorshSerialize, BorshDeserialize)]
enum Piece {
    Batch(Batch),
    Artifact(Artifact),
}

/// The pieces that the anchor lacks.
pub(crate) struct Unsent {
    me: Operator,
    floors: Vec<Place>,
    pieces: BTreeMap<Place, Arc<Piece>>,
}

/// Those that go with one write.
pub(crate) struct Parcel {
    floors: Vec<Place>,
    pieces: Vec<(Place, Arc<Piece>)>,
}

impl Unsent {
    pub fn new(me: Operator) -> Self {
        Self { me, floors: Vec::new(), pieces: BTreeMap::new() }
    }

    pub fn add_tails(&mut self, Tails { witnessed, batches }: Tails) {
        for batch in batches {
            let place = self.place(batch.author.index(), batch.previous.batches);
            self.pieces.insert(place, Arc::new(Piece::Batch(batch)));
        }
        self.floors =
            witnessed.into_iter().enumerate().map(|(lane, count)| self.place(lane, count)).collect();
        for &floor in &self.floors {
            self.pieces.extract_if(Place { number: 0, ..floor }..floor, |_, _| true).for_each(drop);
        }
    }

    pub fn add_artifact(&mut self, artifact: Artifact) {
        let place = Place { track: VOTES_TRACK, number: u64::from_le_bytes(votes::id(&artifact.bytes)) };
        self.pieces.insert(place, Arc::new(Piece::Artifact(artifact)));
    }

    fn place(&self, lane: usize, batches_before: u32) -> Place {
        let track = if lane == self.me.index() { OWN_TRACK } else { OWN_TRACK + 1 + lane as u8 };
        Place { track, number: batches_before.into() }
    }

    /// Whether a write is due for these alone. A certificate goes with the vote that it leads to, and must not hold that up.
    pub fn has_batches(&self) -> bool {
        self.pieces.last_key_value().is_some_and(|(place, _)| place.track != VOTES_TRACK)
    }

    /// The next pieces. They stay here until the anchor has taken them.
    pub fn parcel(&self) -> Parcel {
        let mut bytes = 0;
        let fitting = self.pieces.iter().take_while(|(place, piece)| {
            let has_room = bytes < OTHERS_BYTES;
            if place.track > OWN_TRACK {
                bytes += borsh::object_length(&***piece).unwrap_or_default();
            }
            has_room
        });
        let pieces = fitting.map(|(place, piece)| (*place, piece.clone())).collect();
        Parcel { floors: self.floors.clone(), pieces }
    }

    pub fn note_taken(&mut self, parcel: Parcel) {
        parcel.pieces.iter().for_each(|(place, _)| _ = self.pieces.remove(place));
    }
}

/// What an anchor has given back.
#[derive(Default)]
pub(crate) struct Returned {
    pub batches: Vec<Batch>,
    pub artifacts: Vec<Artifact>,
}

/// One round's key. Copies of a worker draw the same random numbers, so the mode is one in which a nonce may repeat.
pub(crate) struct TailKey(LessSafeKey);

impl TailKey {
    pub fn new(seat: &Seat, interval: Interval) -> Self {
        let (seed, scope) = (seat.secrets.signing.seed(), wire::encode(&seat.scope(interval)));
        let key = Zeroizing::new(gridsum_crypto::hash_secret("gridsum/1 tail key", &[&*seed, &scope]).0);
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &*key).expect("the key has 32 bytes")))
    }

    pub fn seal(&self, parcel: &Parcel) -> Edit {
        let seal = |(place, piece): &(Place, Arc<Piece>)| {
            let mut bytes = wire::encode(&**piece);
            let sealed = self.0.seal_in_place_append_tag(nonce(*place), Aad::empty(), &mut bytes);
            (*place, sealed.map(|()| bytes).expect("a piece is far below the cipher's limit"))
        };
        Edit { floors: parcel.floors.clone(), pieces: parcel.pieces.iter().map(seal).collect() }
    }

    /// Passes over whatever this worker has not sealed for this round.
    pub fn open(&self, pieces: Vec<(Place, Vec<u8>)>) -> Returned {
        let mut returned = Returned::default();
        for (place, mut bytes) in pieces {
            let opened = self.0.open_in_place(nonce(place), Aad::empty(), &mut bytes).ok();
            match opened.and_then(|bytes| wire::decode(bytes).ok()) {
                Some(Piece::Batch(batch)) => returned.batches.push(batch),
                Some(Piece::Artifact(artifact)) => returned.artifacts.push(artifact),
                None => {}
            }
        }
        returned
    }
}

fn nonce(place: Place) -> Nonce {
    let mut nonce = [place.track; NONCE_LEN];
    nonce[..8].copy_from_slice(&place.number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::worker::tests::anchor::anchored;
    use gridsum_protocol::keys::Signature;
    use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Body, Entry, Head};

    fn batch(author: u8, batches: u32) -> Batch {
        let passes = vec![Entry { slot: 0, id: Default::default() }; BATCH_ENTRIES_MAX];
        let (previous, signature) = (Head { batches, ..Head::default() }, Signature([9; 64]));
        Batch {
            author: Operator(author),
            previous,
            body: Body::Attested { passes, fails: Vec::new() },
            signature,
        }
    }

    #[test]
    fn an_anchor_can_neither_read_a_piece_nor_change_it_nor_give_it_to_another_round() {
        let (seat, mut unsent) = (anchored().0, Unsent::new(Operator(1)));
        unsent.add_tails(Tails { witnessed: Vec::new(), batches: vec![batch(1, 0)] });
        let (key, later) = (TailKey::new(&seat, 0), TailKey::new(&seat, 1));
        let mut pieces = key.seal(&unsent.parcel()).pieces;
        assert!(pieces[0].1.windows(64).all(|it| it != [9; 64]));
        assert_eq!([&key, &later].map(|it| it.open(pieces.clone()).batches), [vec![batch(1, 0)], vec![]]);
        pieces[0].1[99] ^= 1;
        assert_eq!(key.open(pieces).batches, []);
    }

    #[test]
    fn a_write_takes_all_of_the_own_lane_that_peers_lack_and_only_some_of_the_others() {
        let mut unsent = Unsent::new(Operator(2));
        let batches = (0..40).flat_map(|at| [batch(1, at), batch(2, at)]).collect();
        unsent.add_tails(Tails { witnessed: vec![0, 3], batches });
        let tracks = |parcel: &Parcel| Vec::from_iter(parcel.pieces.iter().map(|(place, _)| place.track));
        let first = unsent.parcel();
        assert_eq!(tracks(&first), [vec![OWN_TRACK; 37], vec![2; 4]].concat());
        unsent.note_taken(first);
        assert_eq!(unsent.parcel().pieces[0].0, Place { track: 2, number: 4 });
    }
}
