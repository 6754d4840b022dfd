//! A meter's id as people write it, such as the `E0043007052870318` on its face.
//!
//! The protocol knows a meter by a 64-bit number. An id of digits alone is that number. The ids with letters are
//! counted off, shape by shape, from [`LETTERED_FIRST`]. So no two share a number, and a number gives its id back
//! with no table. Rosters hold the numbers, so the shapes can only ever be added to, at the end.

use crate::MeterId;
use alloc::string::{String, ToString};
use core::fmt;
use core::ops::RangeInclusive;
use core::str::FromStr;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The number of the first id with letters. Any id of up to 19 digits lies below it.
pub const LETTERED_FIRST: MeterId = 17_000_000_000_000_000_000;

type Alphabet = &'static [u8];
const DIGIT: Alphabet = b"0123456789";
const LETTER: Alphabet = b"ABCDEFGHIJKLMNOPQRSTUVWXYZ";
const EITHER: Alphabet = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";

/// Each has a head, and a tail of so many characters of one alphabet.
const FAMILIES: [(&[Alphabet], Alphabet, RangeInclusive<usize>); 6] = [
    (&[], EITHER, 2..=10),
    // DSMR's equipment identifier is the longest of these.
    (&[LETTER], DIGIT, 10..=16),
    (&[LETTER; 2], DIGIT, 9..=14),
    (&[LETTER; 3], DIGIT, 8..=13),
    (&[LETTER; 4], DIGIT, 7..=11),
    // DIN 43863-5: the medium, the maker, a production block, and a serial number.
    (&[DIGIT, LETTER, LETTER, LETTER, EITHER, EITHER], DIGIT, 8..=8),
];

/// A meter's number, parsed from and shown as its id. Case does not matter, nor do a plain number's leading zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Label(pub MeterId);

impl FromStr for Label {
    type Err = LabelError;

    fn from_str(text: &str) -> Result<Self, LabelError> {
        let number = text.parse().ok().or_else(|| number_of(text.to_ascii_uppercase().as_bytes()));
        number.map(Self).ok_or_else(|| LabelError(text.chars().take(40).collect()))
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match id_of(self.0) {
            Some(id) => id.fmt(f),
            None => self.0.fmt(f),
        }
    }
}

impl TryFrom<String> for Label {
    type Error = LabelError;

    fn try_from(text: String) -> Result<Self, LabelError> {
        text.parse()
    }
}

impl From<Label> for String {
    fn from(label: Label) -> Self {
        label.to_string()
    }
}

/// Text that names no meter.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a meter id; use up to 19 digits, up to 10 letters and digits, or an id like E0043007052870318, \
     ISK1030775213859 or 1ESY1160123456, with no spaces"
)]
pub struct LabelError(String);

/// For `#[serde(with = "label")]` on a meter's number.
pub fn serialize<S: Serializer>(meter: &MeterId, serializer: S) -> Result<S::Ok, S::Error> {
    Label(*meter).serialize(serializer)
}

/// For `#[serde(with = "label")]` on a meter's number.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<MeterId, D::Error> {
    Ok(Label::deserialize(deserializer)?.0)
}

fn number_of(id: &[u8]) -> Option<MeterId> {
    // A word is a column's name or a slip, and digits alone are a number.
    if !id.iter().any(u8::is_ascii_digit) || id.iter().all(u8::is_ascii_digit) {
        return None;
    }
    shapes().filter(|shape| shape.length == id.len()).find_map(|shape| {
        let place = |index: u64, (alphabet, character): (Alphabet, &u8)| {
            Some(index * alphabet.len() as u64 + alphabet.iter().position(|each| each == character)? as u64)
        };
        Some(shape.first + shape.alphabets().zip(id).try_fold(0, place)?)
    })
}

fn id_of(number: MeterId) -> Option<String> {
    let shape = shapes().take_while(|shape| shape.first <= number).last()?;
    let (mut index, mut id) = (number - shape.first, String::new());
    for alphabet in shape.alphabets().rev() {
        id.insert(0, alphabet[(index % alphabet.len() as u64) as usize].into());
        index /= alphabet.len() as u64;
    }
    (number_of(id.as_bytes()) == Some(number)).then_some(id)
}

/// The ids of one family that have one length.
#[derive(Clone, Copy)]
struct Shape {
    head: &'static [Alphabet],
    tail: Alphabet,
    length: usize,
    first: MeterId,
}

impl Shape {
    fn alphabets(self) -> impl DoubleEndedIterator<Item = Alphabet> {
        (0..self.length).map(move |place| self.head.get(place).copied().unwrap_or(self.tail))
    }
}

fn shapes() -> impl Iterator<Item = Shape> {
    let sized = |(head, tail, lengths): (_, _, RangeInclusive<usize>)| lengths.map(move |n| (head, tail, n));
    FAMILIES.into_iter().flat_map(sized).scan(LETTERED_FIRST, |next, (head, tail, tail_length)| {
        let shape = Shape { head, tail, length: head.len() + tail_length, first: *next };
        *next += shape.alphabets().map(|alphabet| alphabet.len() as u64).product::<u64>();
        Some(shape)
    })
}
