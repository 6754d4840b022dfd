//! Statements without their names, in few bytes. The blinding and the list's root are random, and take 64 of the 70.

use gridsum_protocol::list::Part;
use gridsum_protocol::totals::{Outcome, Statement};
use gridsum_protocol::wire::{self, DecodeError};

/// The flags of a statement's first byte.
const PUBLISHED: u8 = 1;
/// Its list is one part, of as many entries as it counts, so only the root follows.
const ONE_PART: u8 = 2;
const NO_PARTS: u8 = 4;

pub(super) fn encode(statements: &[Statement]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for Statement { district: _, outcome, counted, enrolled, list } in statements {
        let flags = bytes.len();
        bytes.push(0);
        put_number(&mut bytes, *counted);
        put_number(&mut bytes, *enrolled);
        match outcome {
            Outcome::Published { wh, blinding } => {
                bytes[flags] |= PUBLISHED;
                put_number(&mut bytes, ((wh << 1) ^ (wh >> 63)).cast_unsigned());
                bytes.extend(blinding);
            }
            Outcome::Refused { reason } => bytes.extend(wire::encode(reason)),
        }
        match list[..] {
            [] => bytes[flags] |= NO_PARTS,
            [Part { count, root }] if u64::from(count) == *counted => {
                bytes[flags] |= ONE_PART;
                bytes.extend(root.0);
            }
            _ => bytes.extend(wire::encode(list)),
        }
    }
    bytes
}

pub(super) fn decode(mut bytes: &[u8], names: Vec<Option<String>>) -> Result<Vec<Statement>, DecodeError> {
    let bytes = &mut bytes;
    let statement = |district| {
        let (flags, counted, enrolled) = (wire::take::<u8>(bytes)?, take_number(bytes)?, take_number(bytes)?);
        let outcome = if flags & PUBLISHED != 0 {
            let zigzag = take_number(bytes)?;
            let wh = (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed();
            Outcome::Published { wh, blinding: wire::take(bytes)? }
        } else {
            Outcome::Refused { reason: wire::take(bytes)? }
        };
        let list = match flags & (ONE_PART | NO_PARTS) {
            NO_PARTS => Vec::new(),
            ONE_PART => vec![Part { count: counted as u32, root: wire::take(bytes)? }],
            _ => wire::take(bytes)?,
        };
        Ok(Statement { district, outcome, counted, enrolled, list })
    };
    names.into_iter().map(statement).collect()
}

/// LEB128: seven bits to a byte, lowest first.
fn put_number(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

fn take_number(bytes: &mut &[u8]) -> Result<u64, DecodeError> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte: u8 = wire::take(bytes)?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(DecodeError::Malformed("a number is too long".into()))
}
