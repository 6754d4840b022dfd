//! HTTP/2 by hand, for what no library would send, and the attacks that both servers must withstand.

use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const ACK: u8 = 1;
/// Indices into HPACK's static table: GET, http, the path `/`; and then the token `north`.
const REQUEST: &[u8] = b"\x82\x86\x84\x0f\x08\x0cBearer north";

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// A connection that has shown a token, and gives no window for any response.
pub struct Link {
    pub socket: TcpStream,
    pub stream: u32,
}

impl Link {
    pub async fn open(socket: TcpStream) -> Self {
        Self::open_with(socket, REQUEST).await
    }

    pub async fn open_with(socket: TcpStream, fields: &[u8]) -> Self {
        let mut link = Self { socket, stream: 1 };
        let greeting =
            [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0])];
        let request = link.request(fields);
        assert!(link.survives(&[greeting.concat(), request].concat()).await);
        link
    }

    pub fn request(&mut self, fields: &[u8]) -> Vec<u8> {
        self.stream += 2;
        frame(HEADERS, END_HEADERS | END_STREAM, self.stream, fields)
    }

    /// Whether the server reads these frames, and goes on.
    pub async fn survives(&mut self, frames: &[u8]) -> bool {
        self.is_answered_with(&[frames, &frame(PING, 0, 0, &[0; 8])].concat(), (PING, ACK), 1).await
    }

    /// Sends bytes, and returns whether so many frames of this kind and with these flags come before the server hangs up.
    async fn is_answered_with(&mut self, bytes: &[u8], wanted: (u8, u8), mut count: usize) -> bool {
        let (mut reader, mut writer) = self.socket.split();
        let read = async {
            while count > 0 {
                let mut head = [0; 9];
                reader.read_exact(&mut head).await?;
                reader.read_exact(&mut vec![0; usize::from(head[1]) << 8 | usize::from(head[2])]).await?;
                count -= usize::from((head[3], head[4]) == wanted);
            }
            Ok(())
        };
        let exchange = async { tokio::try_join!(read, writer.write_all(bytes)).is_ok() };
        timeout(Duration::from_secs(60), exchange).await.expect("an answer, or a hang-up")
    }

    /// The library would keep them, parsed, for as long as the response cannot be sent.
    pub async fn survives_trailers(mut self) -> bool {
        let opening = frame(HEADERS, END_HEADERS, 101, REQUEST);
        assert!(self.survives(&opening).await);
        self.survives(&frame(HEADERS, END_HEADERS | END_STREAM, 101, b"\x00\x01a\x00")).await
    }

    /// The library would keep the first half, parsed, for as long as the second does not come.
    pub async fn survives_split_headers(mut self) -> bool {
        const CONTINUATION: u8 = 9;
        let halves = [frame(HEADERS, END_STREAM, 101, REQUEST), frame(CONTINUATION, END_HEADERS, 101, &[])];
        self.survives(&halves.concat()).await
    }

    /// No client may push, but the library parses the headers of a promise to their end before it says so.
    /// The ping is only there to end the connection in either case.
    pub async fn send_half_a_promise(mut self) {
        const PUSH_PROMISE: u8 = 5;
        let half = frame(PUSH_PROMISE, 0, 101, &[&[0, 0, 0, 2], REQUEST].concat());
        assert!(!self.survives(&half).await);
    }

    /// Each would make the library visit every open request.
    pub async fn survives_endless_settings(mut self) -> bool {
        self.survives(&frame(SETTINGS, 0, 0, &[]).repeat(1000)).await
    }

    /// Has so many requests open at once, and then cancels them. The library's tables stay as large.
    pub async fn survives_a_peak_of(&mut self, requests: usize) -> bool {
        let first = self.stream + 2;
        let opening = Vec::from_iter((0..requests).flat_map(|_| self.request(REQUEST)));
        let cancel = |stream| frame(RESET, 0, stream, &[0, 0, 0, 8]);
        let ending = Vec::from_iter((first..=self.stream).step_by(2).flat_map(cancel));
        self.is_answered_with(&opening, (HEADERS, END_HEADERS), requests).await
            && self.survives(&ending).await
    }

    /// Puts a hundred hosts in the table of headers, each from a buffer of its own, which the library then keeps.
    pub async fn survives_scattered_hosts(&mut self) -> bool {
        const UNKNOWN: u8 = 0xfa;
        let fields = [b"\x41\x01a", REQUEST].concat();
        let scattered = |_| [frame(UNKNOWN, 0, 0, &[0; 16_000]), self.request(&fields)].concat();
        let frames = Vec::from_iter((0..100).flat_map(scattered));
        self.survives(&frames).await
    }
}
