//! Finding telegrams in a stream of bytes that may start anywhere and hold anything.

use super::checksum::Algorithm;
use super::{Telegram, Unusable, foreign};

/// The longest real telegrams, Hungary's, are under 3 KB.
const TELEGRAM_BYTES_MAX: usize = 16 << 10;
/// A slash with its even parity bit. 7E1 is as long on the wire as 8N1, so a port or a bridge may pass such bits on.
const SLASH_WITH_PARITY: u8 = b'/' | 0x80;

/// Cuts a stream into telegrams, holding at most one.
#[derive(Default)]
pub struct Framer {
    /// The bytes as they came.
    buffer: Vec<u8>,
    /// Whether the buffer starts with a telegram's first line.
    inside: bool,
    line_start: usize,
    /// How the last checksum was made.
    algorithm: Option<Algorithm>,
}

impl Framer {
    /// Takes one byte, and returns the telegram that it ends, or the reason to discard what came before it.
    pub fn push(&mut self, byte: u8) -> Option<Result<Telegram, Unusable>> {
        let character = self.character(byte);
        if self.trailer().is_some() && b"\r\n\0\x03/".contains(&character) {
            let telegram = self.finish();
            self.buffer.push(byte);
            return Some(telegram);
        }
        self.buffer.push(byte);
        if let Some(&start) = self.buffer.last_chunk().filter(|it| starts_telegram(it))
            && !(self.inside && self.line_start == 0)
        {
            self.buffer.truncate(self.buffer.len() - start.len());
            let before = self.inside.then(|| Err(self.trouble()));
            (self.buffer, self.inside, self.line_start) = (start.into(), true, 0);
            return before;
        }
        let is_digit = |byte: &u8| self.character(*byte).is_ascii_hexdigit();
        let has_checksum = self.trailer().is_some_and(|it| it.len() == 4 && it.iter().all(is_digit));
        if has_checksum || self.buffer.len() > TELEGRAM_BYTES_MAX {
            return Some(self.finish());
        }
        if matches!(character, b'\r' | b'\n') {
            self.line_start = self.buffer.len();
        }
        None
    }

    /// Ends the stream: returns a telegram that lacks only its last line break, or says what is there instead.
    pub fn finish(&mut self) -> Result<Telegram, Unusable> {
        let text = self.text();
        let result = match self.trailer() {
            Some(_) if self.has_parity() && self.buffer.iter().any(|byte| byte.count_ones() % 2 == 1) => {
                Err(Unusable::Parity)
            }
            Some(_) => Telegram::parse_after(&text, &mut self.algorithm)
                .map_err(|unusable| foreign::recognise(&text).unwrap_or(unusable)),
            None => Err(self.trouble()),
        };
        *self = Self { algorithm: self.algorithm, ..Self::default() };
        result
    }

    /// Reads the first telegram in `bytes`.
    pub fn first(bytes: &[u8]) -> Result<Telegram, Unusable> {
        let mut framer = Self::default();
        bytes.iter().find_map(|&byte| framer.push(byte)).unwrap_or_else(|| framer.finish())
    }

    /// Whether a message ends with a good telegram that only waits for its line break.
    pub(crate) fn lacks_last_line_break(message: &[u8]) -> bool {
        let mut framer = Self::default();
        message.iter().for_each(|&byte| drop(framer.push(byte)));
        framer.finish().is_ok()
    }

    /// How many bytes have come since the last telegram ended, or the present one began.
    pub(crate) fn held(&self) -> usize {
        self.buffer.len()
    }

    /// Why what it holds is no telegram.
    pub(crate) fn trouble(&self) -> Unusable {
        foreign::recognise(&self.text()).unwrap_or(if self.inside {
            Unusable::CutShort
        } else {
            Unusable::NoTelegram
        })
    }

    /// What follows the `!`, once the last line has begun.
    fn trailer(&self) -> Option<&[u8]> {
        let (first, rest) = self.buffer[self.line_start..].split_first()?;
        (self.inside && self.character(*first) == b'!').then_some(rest)
    }

    fn text(&self) -> Vec<u8> {
        self.buffer.iter().map(|&byte| self.character(byte)).collect()
    }

    fn character(&self, byte: u8) -> u8 {
        if self.has_parity() { byte & 0x7f } else { byte }
    }

    fn has_parity(&self) -> bool {
        self.inside && self.buffer.first() == Some(&SLASH_WITH_PARITY)
    }
}

/// The maker's three letters and a character for the speed follow the slash, which no unit such as m3/h has.
fn starts_telegram(start: &[u8; 5]) -> bool {
    let has_parity = start[0] == SLASH_WITH_PARITY && start.iter().all(|byte| byte.count_ones() % 2 == 0);
    let [slash, maker @ .., speed] = start.map(|byte| if has_parity { byte & 0x7f } else { byte });
    slash == b'/' && maker.iter().all(u8::is_ascii_alphabetic) && speed.is_ascii_alphanumeric()
}
