//! Finding telegrams in a stream of bytes that may start anywhere and hold anything.

use super::{Telegram, Unusable};

/// The longest real telegrams, Hungary's, are under 3 KB.
const TELEGRAM_BYTES_MAX: usize = 16 << 10;
/// Starts a DLMS frame under general global ciphering, as in Luxembourg and Austria.
const ENCRYPTED_START: [u8; 2] = [0xdb, 0x08];

/// Cuts a stream into telegrams, holding at most one.
#[derive(Default)]
pub struct Framer {
    buffer: Vec<u8>,
    /// Whether the buffer starts with a telegram's first line.
    inside: bool,
    line_start: usize,
}

impl Framer {
    /// Takes one byte, and returns the telegram that it ends, or the reason to discard what came before it.
    pub fn push(&mut self, byte: u8) -> Option<Result<Telegram, Unusable>> {
        self.buffer.push(byte);
        // The maker's three letters and a character for the speed follow the slash, which no unit such as m3/h has.
        if let [.., b'/', a, b, c, speed] = self.buffer[..]
            && [a, b, c].iter().all(u8::is_ascii_alphabetic)
            && speed.is_ascii_alphanumeric()
            && !(self.inside && self.line_start == 0)
        {
            let was_inside = self.inside;
            *self = Self { buffer: vec![b'/', a, b, c, speed], inside: true, line_start: 0 };
            return was_inside.then_some(Err(Unusable::CutShort));
        }
        if self.buffer.len() > TELEGRAM_BYTES_MAX || (byte == b'\n' && self.is_in_last_line()) {
            return Some(self.finish());
        }
        if byte == b'\n' {
            self.line_start = self.buffer.len();
        }
        None
    }

    /// Ends the stream: returns a telegram that lacks only its last line break, or says what is there instead.
    pub fn finish(&mut self) -> Result<Telegram, Unusable> {
        let rest = std::mem::take(self);
        if rest.is_in_last_line() {
            Telegram::parse(&rest.buffer)
        } else if rest.buffer.windows(2).any(|pair| pair == ENCRYPTED_START) {
            Err(Unusable::Encrypted)
        } else {
            Err(if rest.inside { Unusable::CutShort } else { Unusable::NoTelegram })
        }
    }

    /// Reads the first telegram in `bytes`.
    pub fn first(bytes: &[u8]) -> Result<Telegram, Unusable> {
        let mut framer = Self::default();
        bytes.iter().find_map(|&byte| framer.push(byte)).unwrap_or_else(|| framer.finish())
    }

    fn is_in_last_line(&self) -> bool {
        self.inside && self.buffer.get(self.line_start) == Some(&b'!')
    }
}
