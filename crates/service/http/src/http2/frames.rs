//! Follows the frames that a client sends, and finds those that end its connection.

use super::header_table::HeaderTable;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEAD_BYTES: usize = 9;
/// The library ends a connection that announces a longer one.
const PAYLOAD_BYTES_MAX: usize = 16 << 10;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const END_HEADERS: u8 = 0x04;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;
/// Each can make the library visit every open request. A client that tunes its windows sends about twenty.
const SETTINGS_MAX: usize = 64;

/// A frame that no client of ours needs, and that would cost the server far more than its sender.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Needless {
    /// The library would keep them, at 40 times their size, for as long as the response is not taken.
    #[error("no route takes trailers")]
    Trailers,
    /// The library would keep the first part in the same way. The longest headers that are allowed fit in one frame.
    #[error("a request's headers must come in one frame")]
    SplitHeaders,
    /// The library refuses one too, but only at the end of its headers, and keeps them until then.
    #[error("a client may not push")]
    Push,
    #[error("the settings change too often")]
    Settings,
}

#[derive(Default)]
pub(super) struct Frames {
    /// How much of HTTP/2's preface has come.
    greeted: usize,
    is_http1: bool,
    head: [u8; HEAD_BYTES],
    head_filled: usize,
    payload_left: usize,
    /// What has come of the present frame, if that is one of headers.
    block: Option<Vec<u8>>,
    stream_max: u32,
    settings: usize,
    payload_max: usize,
    header_table: HeaderTable,
}

impl Frames {
    /// The most that can be read without passing the head of the next frame.
    pub fn bytes_wanted(&self) -> usize {
        match self.is_http1 {
            true => usize::MAX,
            false => PREFACE.len() - self.greeted + self.payload_left + HEAD_BYTES - self.head_filled,
        }
    }

    /// What the buffers for reading may hold. They grow to twice the longest frame, and stay so.
    pub fn buffer_bytes(&self) -> usize {
        2 * self.payload_max + self.header_table.bytes_kept
    }

    /// Takes the next bytes of the connection, and returns how many frames begin in them.
    pub fn scan(&mut self, mut bytes: &[u8]) -> Result<usize, Needless> {
        let mut begun = 0;
        while !bytes.is_empty() && !self.is_http1 {
            if self.greeted < PREFACE.len() {
                let part = take(&mut bytes, PREFACE.len() - self.greeted);
                self.is_http1 = !PREFACE[self.greeted..].starts_with(part);
                self.greeted += part.len();
            } else if self.payload_left > 0 {
                let part = take(&mut bytes, self.payload_left);
                self.payload_left -= part.len();
                self.block.iter_mut().for_each(|block| block.extend_from_slice(part));
                if let Some(block) = self.block.take_if(|_| self.payload_left == 0) {
                    self.header_table.note_block(fields(&block, self.head[4]));
                }
            } else {
                let part = take(&mut bytes, HEAD_BYTES - self.head_filled);
                self.head[self.head_filled..][..part.len()].copy_from_slice(part);
                self.head_filled = (self.head_filled + part.len()) % HEAD_BYTES;
                if self.head_filled == 0 {
                    self.begin_frame()?;
                    begun += 1;
                }
            }
        }
        Ok(begun)
    }

    fn begin_frame(&mut self) -> Result<(), Needless> {
        let [high, middle, low, kind, flags, stream @ ..] = self.head;
        let stream = u32::from_be_bytes(stream) & (u32::MAX >> 1);
        self.payload_left = u32::from_be_bytes([0, high, middle, low]) as usize;
        self.payload_max = self.payload_max.max(self.payload_left.min(PAYLOAD_BYTES_MAX));
        self.header_table.note_read(HEAD_BYTES + self.payload_left);
        self.block = (kind == HEADERS).then(Vec::new);
        match kind {
            // Each request has a higher number than the one before.
            HEADERS if stream <= self.stream_max => return Err(Needless::Trailers),
            HEADERS if flags & END_HEADERS == 0 => return Err(Needless::SplitHeaders),
            HEADERS => self.stream_max = stream,
            PUSH_PROMISE => return Err(Needless::Push),
            SETTINGS if self.settings == SETTINGS_MAX => return Err(Needless::Settings),
            SETTINGS => self.settings += 1,
            _ => {}
        }
        Ok(())
    }
}

fn take<'a>(bytes: &mut &'a [u8], length_max: usize) -> &'a [u8] {
    let part;
    (part, *bytes) = bytes.split_at(length_max.min(bytes.len()));
    part
}

/// A frame of headers without its padding and its priority. The library refuses one that is too short for those.
fn fields(payload: &[u8], flags: u8) -> &[u8] {
    let is_padded = flags & PADDED != 0;
    let padding = payload.first().filter(|_| is_padded).map_or(0, |length| usize::from(*length));
    let start = usize::from(is_padded) + if flags & PRIORITY != 0 { 5 } else { 0 };
    payload.get(start..payload.len().saturating_sub(padding)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    }

    /// The outcome, which must not depend on how the bytes are cut.
    fn scan(bytes: &[u8]) -> Result<usize, Needless> {
        let in_pieces = |length| {
            let mut frames = Frames::default();
            bytes.chunks(length).map(|piece| frames.scan(piece)).sum::<Result<usize, _>>()
        };
        (1..40).for_each(|length| assert_eq!(in_pieces(length), in_pieces(bytes.len())));
        in_pieces(1)
    }

    #[test]
    fn needless_frames_are_found_wherever_the_bytes_are_cut() {
        let request = |stream| frame(HEADERS, END_HEADERS, stream, b"\x82\x86\x84");
        let honest =
            [PREFACE, &frame(SETTINGS, 0, 0, &[]), &request(3), &frame(0, 0, 3, &request(1))].concat();
        let after = |more: &[u8]| scan(&[&honest, more].concat());
        assert_eq!(after(&request(5)), Ok(4));
        for stream in [1, 3, 3 | 1 << 31] {
            assert_eq!(after(&request(stream)), Err(Needless::Trailers));
        }
        assert_eq!(after(&frame(HEADERS, 0, 5, b"\x82")), Err(Needless::SplitHeaders));
        assert_eq!(after(&frame(SETTINGS, 0, 0, &[]).repeat(SETTINGS_MAX)), Err(Needless::Settings));
    }

    #[test]
    fn a_body_over_http_1_is_not_taken_for_frames() {
        assert_eq!(
            scan(&[b"POST / HTTP/1.1\r\n\r\n", PREFACE, &frame(HEADERS, 0, 0, &[]).repeat(9)].concat()),
            Ok(0)
        );
    }
}
