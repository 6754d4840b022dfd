//! Names what a port or a dongle sends in the place of telegrams.

use super::Unusable;

/// Fewer bytes may be a glitch on the line.
const BINARY_BYTES_MIN: usize = 16;

pub(super) fn recognise(bytes: &[u8]) -> Option<Unusable> {
    // An idle line gives 00, and Hungarian meters fill their message with FF. Of ciphertext, six bytes in ten are the rest.
    let is_text = |byte: &u8| byte.is_ascii_graphic() || b" \t\r\n\0\xff".contains(byte);
    let binary = bytes.iter().filter(|byte| !is_text(byte)).count();
    let is_binary = binary >= BINARY_BYTES_MIN && 5 * binary > bytes.len();
    // Polish meters send a plain first line before the ciphertext.
    let first_line = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let has_header = first_line.starts_with(b"/") && first_line.iter().all(is_text);
    // DLMS's general global ciphering, as in Luxembourg and Austria: a tag, and a title that starts with the maker.
    let is_ciphered = |it: &[u8]| it.starts_with(b"\xdb\x08") && it[2..].iter().all(u8::is_ascii_uppercase);
    if (is_binary && has_header) || bytes.starts_with(b"\xdb\x08") || bytes.windows(5).any(is_ciphered) {
        Some(Unusable::Encrypted)
    } else if is_binary {
        Some(Unusable::Binary)
    } else {
        bytes.windows(2).any(|pair| pair == b"\":").then_some(Unusable::Json)
    }
}
