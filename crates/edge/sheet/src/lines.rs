//! Text in which every line ends in LF, and no row is endless.

use std::io::{self, Read};

/// The most that a row may take, together with any empty rows before it. A row takes many times its size in memory.
const ROW_BYTES_MAX: usize = 1 << 20;

/// Turns CR and CR LF into LF, and ends the last line. It never waits for a byte after a line's end.
pub(crate) struct Lines<R> {
    input: R,
    last: u8,
    row_bytes: usize,
    has_ended: bool,
}

impl<R> Lines<R> {
    pub fn new(input: R) -> Self {
        Self { input, last: b'\n', row_bytes: 0, has_ended: false }
    }

    pub fn start_row(&mut self) {
        self.row_bytes = 0;
    }

    /// Whether more was asked for after the last line's end.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }
}

impl<R: Read> Read for Lines<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut kept = 0;
        while kept == 0 && !self.has_ended && !buffer.is_empty() {
            let mut count = self.input.read(buffer)?;
            if count == 0 {
                self.has_ended = matches!(self.last, b'\r' | b'\n');
                (buffer[0], count) = (b'\n', usize::from(!self.has_ended));
            }
            for at in 0..count {
                let byte = buffer[at];
                if (std::mem::replace(&mut self.last, byte), byte) != (b'\r', b'\n') {
                    buffer[kept] = if byte == b'\r' { b'\n' } else { byte };
                    kept += 1;
                }
            }
        }
        self.row_bytes += kept;
        if self.row_bytes > ROW_BYTES_MAX {
            return Err(io::Error::other(
                "a row is over 1 MiB long; is this CSV, with its quotation marks closed?",
            ));
        }
        Ok(kept)
    }
}
