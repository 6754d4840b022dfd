//! The checksum after a telegram's `!`.

use super::Unusable;
use crc::Crc;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Algorithm {
    /// CRC-16/ARC, as DSMR prescribes.
    Arc,
    /// CRC-16/X-25, which Holley's meters use.
    X25,
}

impl Algorithm {
    fn checksum(self, bytes: &[u8]) -> u16 {
        static ARC: Crc<u16> = Crc::<u16>::new(&crc::CRC_16_ARC);
        static X25: Crc<u16> = Crc::<u16>::new(&crc::CRC_16_IBM_SDLC);
        if self == Self::Arc { ARC.checksum(bytes) } else { X25.checksum(bytes) }
    }
}

/// Returns whether there is a checksum. Some meters leave out its leading zeros.
///
/// A damaged telegram may match the other algorithm by chance. So one that differs in that from the `last` is refused.
pub(super) fn verify(body: &[u8], trailer: &[u8], last: &mut Option<Algorithm>) -> Result<bool, Unusable> {
    if trailer.is_empty() {
        return Ok(false);
    }
    let (stated, as_sent) = (String::from_utf8_lossy(trailer), with_line_ends_as_sent(body));
    let number = u16::from_str_radix(&stated, 16).ok();
    let matches = |it: &Algorithm| [&as_sent, body].iter().any(|text| Some(it.checksum(text)) == number);
    let expected = *last;
    if let Some(found) = expected.into_iter().chain([Algorithm::Arc, Algorithm::X25]).find(matches) {
        *last = Some(found);
        if expected.is_none_or(|expected| expected == found) {
            return Ok(true);
        }
    }
    let computed = expected.unwrap_or(Algorithm::Arc).checksum(&as_sent);
    Err(Unusable::Checksum { stated: stated.chars().take(8).collect(), computed })
}

/// The meter sent CR LF, whatever an editor or a terminal has made of it since.
fn with_line_ends_as_sent(mut body: &[u8]) -> Vec<u8> {
    let mut text = Vec::with_capacity(body.len());
    loop {
        body = match body {
            [] => return text,
            [b'\r', b'\r', b'\n', rest @ ..] | [b'\r', b'\n', rest @ ..] | [b'\r' | b'\n', rest @ ..] => {
                text.extend(b"\r\n");
                rest
            }
            [byte, rest @ ..] => {
                text.push(*byte);
                rest
            }
        };
    }
}
