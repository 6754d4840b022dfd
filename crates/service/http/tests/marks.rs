//! What a node's server can tell of how long a body has lain in its socket.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use axum::body::Body;
use axum::routing::post;
use axum::{Extension, Router};
use gridsum_http::{
    Application, Authority, Client, Limits, Mark, Marks, QuotaServer, Tls, TokenHash, TokenHolder,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use std::collections::BTreeMap;
use std::sync::{Arc, Barrier, Weak};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);
/// More than a connection may send before it has shown a token, and less than any socket's buffer.
const BODY_BYTES: usize = 10_000;

type Channel<T> = (mpsc::UnboundedSender<T>, mpsc::UnboundedReceiver<T>);

/// A server whose marks are numbers.
struct Site {
    address: String,
    marks: Marks,
    unstarted: Option<QuotaServer>,
    /// The mark of each body that it has read.
    bodies: Channel<u32>,
    /// Each mark that an unfinished body has given up, and its length then.
    starts: Channel<(u32, usize)>,
    /// The server's one thread waits here twice: as a stall begins, and for its end.
    stall: Arc<Barrier>,
}

impl Site {
    fn bind() -> Self {
        Self::bind_with(None)
    }

    fn bind_with(tls: Option<Tls>) -> Self {
        let client = Client { token_sha256: TokenHash::of(b"north"), may_upload: true };
        let clients = BTreeMap::from([("north".to_owned(), client)]);
        let server =
            QuotaServer::bind("127.0.0.1:0".parse().unwrap(), tls, &clients, Limits::default()).unwrap();
        let (address, marks) = (server.url().rsplit('/').next().unwrap().into(), server.marks());
        let stall = Arc::new(Barrier::new(2));
        Self {
            address,
            marks,
            unstarted: Some(server),
            bodies: mpsc::unbounded_channel(),
            starts: mpsc::unbounded_channel(),
            stall,
        }
    }

    fn start(&mut self) {
        let (bodies, starts) = (self.bodies.0.clone(), self.starts.0.clone());
        let take = async move |Extension(holder): Extension<TokenHolder>, body: Body| {
            let passing = |start: &[u8], old: &Mark, _: Option<&Mark>| {
                starts.send((*old.downcast_ref().unwrap(), start.len())).unwrap_or(())
            };
            let (_, mark) = holder.receive_marked(body, BODY_BYTES, passing).await?;
            bodies.send(*mark.unwrap().downcast_ref().unwrap()).unwrap();
            Ok::<_, gridsum_http::Refusal>(())
        };
        let barrier = self.stall.clone();
        let stall = async move || {
            barrier.wait();
            barrier.wait();
            // From then on, the machine is so busy that each turn of a connection comes after a tick.
            tokio::spawn(async {
                loop {
                    std::thread::sleep(Duration::from_millis(12));
                    tokio::task::yield_now().await;
                }
            });
        };
        let router = Router::new().route("/", post(take)).route("/stall", post(stall));
        let is_utility = Box::new(|_: &[u8]| false);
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

    /// Starts the server with mark 1, and stalls it with a connection by HTTP/2 that has shown its token.
    async fn start_and_stall<S: AsyncWrite + Unpin>(
        &mut self,
        secure: impl AsyncFn(TcpStream) -> S,
    ) -> [S; 2] {
        self.set(1);
        self.start();
        let mut gateway = secure(self.send(&[]).await).await;
        write(&mut gateway, &upload_by_http2()).await;
        assert_eq!(self.next_body().await, 1);
        let mut staller = secure(self.send(&[]).await).await;
        write(&mut staller, b"POST /stall HTTP/1.1\r\nhost: a\r\nauthorization: Bearer north\r\n\r\n").await;
        self.stall.wait();
        [gateway, staller]
    }

    /// Ends the stall, and returns the marks of the next bodies.
    async fn resume(&mut self, bodies: u32) -> Vec<u32> {
        self.stall.wait();
        let mut marks = Vec::new();
        for _ in 0..bodies {
            marks.push(self.next_body().await);
        }
        marks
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

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn request(stream: u32, body: &[u8]) -> Vec<u8> {
    // These are indices into HPACK's static table: POST, http, the path `/`, the authority, and authorization.
    let headers = [&[0x83, 0x86, 0x84, 0x01, 1, b'a', 0x0f, 0x08, 12][..], b"Bearer north"].concat();
    [frame(1, 4, stream, &headers), frame(0, 1, stream, body)].concat()
}

fn upload_by_http2() -> Vec<u8> {
    [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frame(4, 0, 0, &[]), request(1, &[0; BODY_BYTES])].concat()
}

/// Short uploads that follow the first, and take several turns to read.
fn backlog(uploads: u32) -> Vec<u8> {
    (1..=uploads).flat_map(|number| request(2 * number + 1, &[0; 100])).collect()
}

async fn write(socket: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) {
    socket.write_all(bytes).await.unwrap();
    socket.flush().await.unwrap();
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

/// Mark 7 stands for any time after a cutoff. A ping that is late must not make late what lies before it.
#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_the_kernel_proves_to_have_come_later_has_a_later_mark() {
    let (upload, ping) = (request(3, &[0; 100]), frame(6, 0, 0, &[0; 8]));
    for (before, after, is_new, mark) in [
        (&[][..], &upload[..], false, 7),
        (&upload, &ping, false, 1),
        (&[], &upload_by_http1(), true, 7),
        (&upload_by_http1(), b"POST", true, 1),
    ] {
        let mut site = Site::bind();
        let [mut gateway, _staller] = site.start_and_stall(async |it| it).await;
        site.set(1);
        if is_new && !before.is_empty() {
            gateway = site.send(&[]).await;
        }
        write(&mut gateway, before).await;
        let cutoff = std::time::Instant::now() + Duration::from_millis(500);
        site.marks.date_with(move |_, came| (came > cutoff).then(|| Arc::new(7u32) as Mark));
        sleep(Duration::from_secs(2)).await;
        if is_new && before.is_empty() {
            gateway = site.send(&[]).await;
        }
        // A new connection's bytes may come in any number of segments.
        for piece in after.chunks(1_000) {
            write(&mut gateway, piece).await;
        }
        site.set(8);
        assert_eq!(site.resume(1).await, [mark], "{} bytes and {}", before.len(), after.len());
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

/// Pins a limit: journal/bugs/bug-upload-cut-short.md. The frame of HTTP/2 in which the cut lies has not arrived.
#[tokio::test]
async fn the_start_of_a_body_has_the_mark_from_before_it_came_even_if_its_sender_has_hung_up() {
    let mut by_http2 = upload_by_http2();
    by_http2.truncate(by_http2.len() - BODY_BYTES - 9);
    by_http2.extend([frame(0, 0, 1, &[0; 4_000]), frame(0, 1, 1, &[0; 6_000])].concat());
    for ((upload, arrived), hangs_up) in
        [(upload_by_http1(), 7_000), (by_http2, 4_000)].iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut site = Site::bind();
        site.set(1);
        let _socket = Some(site.send(&upload[..upload.len() - 3_000]).await).filter(|_| !hangs_up);
        site.set(2);
        site.start();
        assert_eq!(timeout(PATIENCE, site.starts.1.recv()).await.unwrap(), Some((1, *arrived)));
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

#[tokio::test]
async fn a_connection_that_is_many_marks_behind_is_not_taken_for_idle() {
    let mut site = Site::bind();
    let [mut gateway, _staller] = site.start_and_stall(async |socket| socket).await;
    (2..=40).for_each(|number| drop(site.set(number)));
    write(&mut gateway, &backlog(1)).await;
    site.set(41);
    assert_eq!(site.resume(1).await, [40]);
}

#[tokio::test]
async fn nor_is_one_that_takes_many_turns_for_one_record_of_tls() {
    let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::new(&["127.0.0.1".into()]).unwrap());
    let (certificate, key) = (folder.path().join("certificate"), folder.path().join("key"));
    let issued = authority.issue(1).unwrap();
    std::fs::write(&certificate, issued.certificate).unwrap();
    std::fs::write(&key, &issued.key).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.certificate.as_bytes()).unwrap()).unwrap();
    let client =
        rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let client = client
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let client = tokio_rustls::TlsConnector::from(Arc::new(client));

    let mut site = Site::bind_with(Some(Tls { certificate, key }));
    let secure = async |socket| client.connect("127.0.0.1".try_into().unwrap(), socket).await.unwrap();
    let [mut gateway, _staller] = site.start_and_stall(secure).await;
    write(&mut gateway, &backlog(80)).await;
    site.set(2);
    assert_eq!(site.resume(80).await, [1; 80]);
}

#[tokio::test]
async fn a_pause_that_begins_just_after_a_mark_makes_no_body_later() {
    let mut site = Site::bind();
    let [mut gateway, _staller] = site.start_and_stall(async |socket| socket).await;
    write(&mut gateway, &backlog(80)).await;
    site.set(2);
    sleep(Duration::from_millis(3_100)).await;
    site.set(3);
    assert_eq!(site.resume(80).await, [1; 80]);
}

/// A gateway hangs up on a node that has been silent for 20 s.
#[tokio::test]
async fn bodies_that_lay_unread_are_taken_though_their_sender_has_hung_up() {
    for uploads in [1, 80] {
        let mut site = Site::bind();
        let [mut gateway, _staller] = site.start_and_stall(async |socket| socket).await;
        write(&mut gateway, &backlog(uploads)).await;
        drop(gateway);
        site.set(2);
        assert_eq!(site.resume(uploads).await, vec![1; uploads as usize]);
    }
}

/// The thread that sets the marks runs, and the server's does not.
#[tokio::test]
async fn a_body_keeps_its_mark_however_long_the_server_is_starved() {
    let mut site = Site::bind();
    let [mut gateway, _staller] = site.start_and_stall(async |socket| socket).await;
    write(&mut gateway, &backlog(80)).await;
    (2..20).for_each(|number| drop(site.set(number)));
    assert_eq!(site.resume(80).await, [1; 80]);
}
