//! What a node's server can tell of how long a body has lain in its socket.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use axum::body::Body;
use axum::routing::post;
use axum::{Extension, Router};
use gridsum_http::{Application, Client, Limits, Marks, QuotaServer, TokenHash, TokenHolder};
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);
/// More than a connection may send before it has shown a token, and less than any socket's buffer.
const BODY_BYTES: usize = 10_000;

/// A server whose marks are numbers.
struct Site {
    address: String,
    marks: Marks,
    unstarted: Option<QuotaServer>,
    /// The mark of each body that it has read.
    bodies: (mpsc::UnboundedSender<u32>, mpsc::UnboundedReceiver<u32>),
}

impl Site {
    fn bind() -> Self {
        let client = Client { token_sha256: TokenHash::of(b"north"), may_upload: true };
        let clients = BTreeMap::from([("north".to_owned(), client)]);
        let server =
            QuotaServer::bind("127.0.0.1:0".parse().unwrap(), None, &clients, Limits::default()).unwrap();
        let (address, marks) = (server.url().replace("http://", ""), server.marks());
        Self { address, marks, unstarted: Some(server), bodies: mpsc::unbounded_channel() }
    }

    fn start(&mut self) {
        let bodies = self.bodies.0.clone();
        let take = async move |Extension(holder): Extension<TokenHolder>, body: Body| {
            let (_, mark) = holder.receive_marked(body, BODY_BYTES).await?;
            bodies.send(*mark.unwrap().downcast_ref().unwrap()).unwrap();
            Ok::<_, gridsum_http::Refusal>(())
        };
        let (router, is_utility) = (Router::new().route("/", post(take)), Box::new(|_: &[u8]| false));
        let application = Application { router, name: "n".into(), is_utility };
        tokio::spawn(self.unstarted.take().unwrap().serve(application, std::future::pending()));
    }

    fn set(&self, number: u32) -> Weak<u32> {
        let mark = Arc::new(number);
        self.marks.set(mark.clone());
        Arc::downgrade(&mark)
    }

    async fn send(&self, bytes: &[u8]) -> TcpStream {
        let mut socket = TcpStream::connect(&self.address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        socket.write_all(bytes).await.map(|()| socket).unwrap()
    }

    async fn next_body(&mut self) -> u32 {
        timeout(PATIENCE, self.bodies.1.recv()).await.unwrap().unwrap()
    }
}

async fn until_dropped(mark: &Weak<u32>) {
    let wait = async {
        while mark.strong_count() > 0 {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, wait).await.unwrap();
}

fn upload_by_http1() -> Vec<u8> {
    let head = format!(
        "POST / HTTP/1.1\r\nhost: a\r\nauthorization: Bearer north\r\ncontent-length: {BODY_BYTES}\r\n\r\n"
    );
    [head.as_bytes(), &[0; BODY_BYTES]].concat()
}

fn upload_by_http2() -> Vec<u8> {
    let frame = |kind: u8, flags: u8, stream: u32, payload: &[u8]| {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    };
    // These are indices into HPACK's static table: POST, http, the path `/`, the authority, and authorization.
    let headers = [&[0x83, 0x86, 0x84, 0x01, 1, b'a', 0x0f, 0x08, 12][..], b"Bearer north"].concat();
    let frames = [frame(4, 0, 0, &[]), frame(1, 4, 1, &headers), frame(0, 1, 1, &[0; BODY_BYTES])];
    [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frames.concat()].concat()
}

#[tokio::test]
async fn a_body_that_lay_unread_has_the_mark_from_before_it_came() {
    for upload in [upload_by_http1(), upload_by_http2()] {
        let mut site = Site::bind();
        let first = site.set(1);
        let _socket = site.send(&upload).await;
        site.set(2);
        assert!(first.strong_count() > 0);
        site.start();
        assert_eq!(site.next_body().await, 1);
        until_dropped(&first).await;
    }
}

#[tokio::test]
async fn a_sender_that_holds_back_its_last_byte_keeps_no_mark() {
    for upload in [upload_by_http1(), upload_by_http2()] {
        let (mut site, (most, last)) = (Site::bind(), upload.split_at(upload.len() - 1));
        let first = site.set(1);
        site.start();
        let mut socket = site.send(most).await;
        site.set(2);
        until_dropped(&first).await;
        socket.write_all(last).await.unwrap();
        assert_eq!(site.next_body().await, 2);
    }
}

#[tokio::test]
async fn neither_a_stranger_whose_bytes_are_not_read_nor_a_flood_keeps_a_mark() {
    let mut site = Site::bind();
    let first = site.set(1);
    site.start();
    let _stranger = site.send(&[b"POST / HTTP/1.1\r\na: ".as_slice(), &[b'a'; BODY_BYTES]].concat()).await;
    let (mut answers, mut flood) = site.send(&[]).await.into_split();
    tokio::spawn(async move { while answers.read(&mut [0; 4096]).await.is_ok_and(|bytes| bytes > 0) {} });
    let uploads = upload_by_http1().repeat(10);
    tokio::spawn(async move { while flood.write_all(&uploads).await.is_ok() {} });
    assert_eq!(site.next_body().await, 1);
    site.set(2);
    until_dropped(&first).await;
    while site.next_body().await != 2 {}
}
