//! The server that a node runs: what a stranger gets from it, and what one client can take from another.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

mod raw;

use axum::body::Body;
use axum::routing::post;
use axum::{Extension, Router};
use gridsum_http::{
    Application, Client, Counts, Limits, QuotaServer, Refusal, TokenHash, TokenHolder, Tokens,
};
use raw::{Link, frame};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

const MIB: usize = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(60);

/// A server on which `north` and `south` have 8 MiB and 64 connections each.
struct Running {
    address: String,
    counts: Arc<Counts>,
    handled: Arc<AtomicUsize>,
    tokens: Tokens,
}

fn bind(memory_mib: u32) -> anyhow::Result<QuotaServer> {
    let client = |name: &str| {
        (
            name.to_owned(),
            Client { token_sha256: TokenHash::of(name.as_bytes()), may_upload: name != "reader" },
        )
    };
    let limits = Limits { upload_memory_mib: NonZeroU32::new(memory_mib).unwrap(), ..Limits::default() };
    QuotaServer::bind(
        "127.0.0.1:0".parse()?,
        None,
        &BTreeMap::from(["north", "south", "reader"].map(client)),
        limits,
    )
}

impl Running {
    fn start() -> Self {
        let (server, handled) = (bind(48).unwrap(), Arc::<AtomicUsize>::default());
        let (address, counts, count) =
            (server.url().replace("http://", ""), server.counts(), handled.clone());
        let tokens = server.tokens();
        let take = async move |Extension(holder): Extension<TokenHolder>, body: Body| {
            count.fetch_add(1, Relaxed);
            holder.receive(body, 3 * MIB).await.map(|_| "taken")
        };
        let (router, is_utility) =
            (Router::new().route("/", post(take)), Box::new(|token: &[u8]| token == b"utility"));
        tokio::spawn(
            server.serve(Application { router, name: "n".into(), is_utility }, std::future::pending()),
        );
        Self { address, counts, handled, tokens }
    }

    /// Sends the head of a request over HTTP/1.1, and none of its body.
    async fn begin(&self, token: &str, length: usize) -> TcpStream {
        let authorization =
            if token.is_empty() { String::new() } else { format!("authorization: Bearer {token}\r\n") };
        let mut socket = TcpStream::connect(&self.address).await.unwrap();
        let head = format!("POST / HTTP/1.1\r\nhost: a\r\n{authorization}content-length: {length}\r\n\r\n");
        socket.write_all(head.as_bytes()).await.map(|()| socket).unwrap()
    }

    async fn status(&self, token: &str, length: usize) -> u16 {
        let (mut socket, mut line) = (self.begin(token, length).await, [0; 12]);
        let _ = socket.write_all(&vec![0; length]).await;
        socket.read_exact(&mut line).await.unwrap();
        std::str::from_utf8(&line[9..]).unwrap().parse().unwrap()
    }

    async fn until(&self, holds: impl Fn(&Self) -> bool) {
        let wait = async {
            while !holds(self) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(PATIENCE, wait).await.unwrap();
    }
}

#[tokio::test]
async fn only_a_token_that_may_upload_reaches_a_handler() {
    let it = Running::start();
    for (token, status) in [("", 401), ("west", 401), ("reader", 403)] {
        assert_eq!(it.status(token, 0).await, status);
    }
    assert_eq!(it.handled.load(Relaxed), 0);
    assert_eq!([it.status("north", 10).await, it.status("utility", 10).await], [200, 200]);
}

#[tokio::test]
async fn changed_tokens_hold_on_open_connections_unless_their_shares_do_not_fit() {
    let (it, client) = (Running::start(), |name: &str| {
        (name.to_owned(), Client { token_sha256: TokenHash::of(name.as_bytes()), may_upload: true })
    });
    let mut open = it.begin("north", 0).await;
    it.until(|it| it.handled.load(Relaxed) == 1).await;
    assert!(it.tokens.replace(&["east", "south", "west"].map(client).into(), String::new()).is_err());
    assert_eq!([it.status("north", 1).await, it.status("west", 1).await], [200, 401]);

    it.tokens.replace(&["south", "west"].map(client).into(), String::new()).unwrap();
    assert_eq!([it.status("south", 1).await, it.status("west", 1).await], [200, 200]);
    open.write_all(b"POST / HTTP/1.1\r\nhost: a\r\nauthorization: Bearer north\r\n\r\n").await.unwrap();
    let mut answers = String::new();
    timeout(PATIENCE, open.read_to_string(&mut answers)).await.unwrap().unwrap();
    assert!(answers.starts_with("HTTP/1.1 200") && answers.contains("HTTP/1.1 401"), "{answers}");
}

#[tokio::test]
async fn a_connection_draws_one_answer_that_needs_no_token() {
    let (drawn, is_utility) = (Arc::<AtomicUsize>::default(), Box::new(|_: &[u8]| false));
    let count = drawn.clone();
    let server =
        bind(48).unwrap().with_open_answer(Box::new(move |_| Some(vec![count.fetch_add(1, Relaxed) as u8])));
    let mut socket = TcpStream::connect(server.url().replace("http://", "")).await.unwrap();
    tokio::spawn(
        server.serve(
            Application { router: Router::new(), name: "n".into(), is_utility },
            std::future::pending(),
        ),
    );
    // The first byte of their headers is the method.
    let gets = unanswerable_requests(None, 50).into_iter().map(|byte| if byte == 0x83 { 0x82 } else { byte });
    socket.write_all(&Vec::from_iter(gets)).await.unwrap();
    let _ = timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.unwrap();
    assert_eq!(drawn.load(Relaxed), 1);
}

#[test]
fn the_shares_must_fit_the_memory() {
    assert!(bind(47).err().unwrap().to_string().contains("limits.upload_memory_mib must be at least 48"));
}

#[tokio::test]
async fn a_client_that_stalls_all_its_memory_and_connections_takes_none_of_anothers() {
    let (it, mut stalled) = (Running::start(), Vec::new());
    for _ in 0..4 {
        stalled.push(it.begin("north", 2 * MIB).await);
    }
    it.until(|it| it.counts.refusals(Refusal::NoRoom) > 0).await;
    for _ in 0..70 {
        stalled.push(it.begin("north", 1).await);
    }
    // All share one address here, and so its places on probation. Those are free once the 70 have been read.
    it.until(|it| it.counts.refusals(Refusal::Connections) >= 6 && it.counts.connections() == 64).await;
    assert_eq!([it.status("south", 3 * MIB).await, it.status("utility", MIB).await], [200, 200]);

    drop(stalled);
    it.until(|it| it.counts.connections() == 0).await;
    assert_eq!(it.status("north", 3 * MIB).await, 200);
}

/// A request on each of so many streams, on a connection that gives no window for any response.
fn unanswerable_requests(token: Option<&str>, count: u32) -> Vec<u8> {
    // These are indices into HPACK's static table: POST, http, the path `/`, the authority, and authorization.
    let mut headers = vec![0x83, 0x86, 0x84, 0x01, 1, b'a'];
    if let Some(value) = token.map(|token| format!("Bearer {token}")) {
        headers.extend([0x0f, 0x08, value.len() as u8].into_iter().chain(value.bytes()));
    }
    let greeting = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(4, 0, 0, &[0, 4, 0, 0, 0, 0])].concat();
    greeting.into_iter().chain((0..count).flat_map(|n| frame(1, 5, 2 * n + 1, &headers))).collect()
}

/// Sends the requests and reads all that comes, until the server closes the connection.
async fn press(it: &Running, requests: Vec<u8>) {
    let (mut reader, mut writer) = TcpStream::connect(&it.address).await.unwrap().into_split();
    let write = async {
        let _ = writer.write_all(&requests).await;
        std::future::pending::<()>().await;
    };
    let mut sink = tokio::io::sink();
    tokio::select! {
        () = write => {}
        closed = timeout(PATIENCE, tokio::io::copy(&mut reader, &mut sink)) => drop(closed.unwrap()),
    }
}

#[tokio::test]
async fn a_stranger_has_two_kilobytes_read_and_is_then_cut_off() {
    let it = Running::start();
    press(&it, unanswerable_requests(None, 60_000)).await;
    assert!((1..150).contains(&it.counts.refusals(Refusal::NoToken)));
}

#[tokio::test]
async fn responses_that_a_client_never_takes_stay_charged_to_it() {
    let it = Running::start();
    press(&it, unanswerable_requests(Some("north"), 60_000)).await;
    assert!(it.handled.load(Relaxed) <= 8 * MIB / 4096, "{} were handled", it.handled.load(Relaxed));
    assert!(it.counts.refusals(Refusal::NoRoom) > 4096);
}

async fn link(it: &Running) -> Link {
    Link::open(TcpStream::connect(&it.address).await.unwrap()).await
}

#[tokio::test]
async fn trailers_split_headers_and_endless_settings_end_a_connection() {
    let it = Running::start();
    let trailers = link(&it).await.survives_trailers().await;
    let split = link(&it).await.survives_split_headers().await;
    assert_eq!([trailers, split, link(&it).await.survives_endless_settings().await], [false; 3]);
}

#[tokio::test]
async fn half_a_push_promise_never_reaches_the_library() {
    let it = Running::start();
    link(&it).await.send_half_a_promise().await;
    assert_eq!(it.counts.refusals(Refusal::Frames), 1);
}

/// The token may keep 9 MiB in tables.
#[tokio::test]
async fn what_http_2_keeps_after_a_request_stays_charged_until_the_connection_closes() {
    let it = Running::start();
    for is_peak in [true, false, true] {
        let mut survivors = Vec::new();
        for _ in 0..10 {
            let mut link = link(&it).await;
            let survives = match is_peak {
                true => link.survives_a_peak_of(1000).await,
                false => link.survives_scattered_hosts().await,
            };
            survivors.extend(survives.then_some(link));
        }
        assert!((3..=6).contains(&survivors.len()), "{}", survivors.len());
        drop(survivors);
        it.until(|it| it.counts.connections() == 0).await;
    }
}

/// The utility sends bursts on many connections, and `south` one request among them. The server's one thread is held until
/// all are in its sockets. Returns how many of the utility's were read before `south`'s was handled, and how many refused.
async fn read_ahead_and_refused(connections: usize, requests_each: usize) -> (usize, u64) {
    let (read, gate) = (Arc::<AtomicUsize>::default(), Arc::new(std::sync::Barrier::new(2)));
    let (counted, seen, held, ahead) = (read.clone(), read.clone(), gate.clone(), Arc::new(OnceLock::new()));
    let noted = ahead.clone();
    let note = async move || _ = noted.set(seen.load(Relaxed));
    let hold = async move || _ = [held.wait(), held.wait()];
    let router = Router::new().route("/", post(async || ()).put(hold).patch(note));
    // This is asked as soon as a request is parsed.
    let is_utility = Box::new(move |_: &[u8]| counted.fetch_add(1, Relaxed) < usize::MAX);
    let server = bind(48).unwrap();
    let (address, counts) = (server.url().replace("http://", ""), server.counts());
    tokio::spawn(server.serve(Application { router, name: "n".into(), is_utility }, std::future::pending()));
    let it = Running { address, counts, handled: Arc::default(), tokens: bind(48).unwrap().tokens() };

    let post = b"\x83\x86\x84\x0f\x08\x0eBearer utility";
    let (mut busy, mut honest) = (Vec::new(), it.begin("south", 0).await);
    assert!(honest.read(&mut [0; 1024]).await.unwrap() > 0);
    for _ in 0..connections {
        busy.push(Link::open_with(TcpStream::connect(&it.address).await.unwrap(), post).await);
    }
    let head = |method| format!("{method} / HTTP/1.1\r\nhost: a\r\nauthorization: Bearer south\r\n\r\n");
    let mut holder = TcpStream::connect(&it.address).await.unwrap();
    holder.write_all(head("PUT").as_bytes()).await.unwrap();
    gate.wait();
    read.store(0, Relaxed);
    for (index, link) in busy.iter_mut().enumerate() {
        if index == connections / 2 {
            honest.write_all(head("PATCH").as_bytes()).await.unwrap();
        }
        let burst = Vec::from_iter((0..requests_each).flat_map(|_| link.request(post)));
        link.socket.write_all(&burst).await.unwrap();
    }
    gate.wait();
    let refused = || it.counts.refusals(Refusal::NoRoom);
    it.until(|_| {
        ahead.get().is_some() && (read.load(Relaxed) == connections * requests_each || refused() > 0)
    })
    .await;
    (*ahead.get().unwrap(), refused())
}

/// Requests are counted, and not timed. One turn for each connection ahead of the honest one would read 1,600.
#[tokio::test]
async fn a_token_with_many_busy_connections_gets_only_a_few_turns_ahead_of_another() {
    let (ahead, _) = read_ahead_and_refused(200, 160).await;
    assert!(ahead < 1200, "{ahead} requests went ahead");
}

/// The share holds 6,000 of these requests, and each is over once it is handled.
#[tokio::test]
async fn a_burst_of_requests_is_handled_as_it_is_read_and_does_not_pile_up() {
    assert_eq!(read_ahead_and_refused(100, 400).await.1, 0);
}

#[tokio::test]
async fn an_upload_that_has_begun_is_not_taken_once_its_token_is_revoked() {
    let it = Running::start();
    let begun = [it.begin("north", 1).await, it.begin("south", 1).await, it.begin("utility", 1).await];
    it.until(|it| it.handled.load(Relaxed) == 3).await;
    let south = ("south".to_owned(), Client { token_sha256: TokenHash::of(b"south"), may_upload: true });
    it.tokens.replace(&[south].into(), String::new()).unwrap();
    for (mut socket, is_taken) in begun.into_iter().zip([false, true, true]) {
        let mut line = [0; 12];
        let _ = socket.write_all(&[0]).await;
        let _ = socket.read_exact(&mut line).await;
        assert_eq!(line == *b"HTTP/1.1 200", is_taken);
    }
}

#[tokio::test]
async fn responses_that_wait_in_http_1_leave_their_token_connections_for_new_requests() {
    let (server, begun) = (bind(48).unwrap(), Arc::<AtomicUsize>::default());
    let (address, counts, tokens, count) =
        (server.url().replace("http://", ""), server.counts(), server.tokens(), begun.clone());
    let wait = async move |Extension(holder): Extension<TokenHolder>| {
        let hold = holder.hold();
        count.fetch_add(1, Relaxed);
        hold.withdrawn().await;
        "pending"
    };
    let (router, is_utility) = (Router::new().route("/", post(wait)), Box::new(|_: &[u8]| false));
    tokio::spawn(server.serve(Application { router, name: "n".into(), is_utility }, std::future::pending()));
    let (it, mut sockets) = (Running { address, counts, handled: begun, tokens }, Vec::new());
    for number in 1..=48 {
        sockets.push(it.begin("north", 0).await);
        it.until(|it| it.handled.load(Relaxed) == number).await;
    }
    // Of its 64 connections, 32 may wait.
    for socket in &mut sockets[..16] {
        let mut line = [0; 12];
        timeout(PATIENCE, socket.read_exact(&mut line)).await.expect("the oldest end").unwrap();
        assert_eq!(line, *b"HTTP/1.1 200");
    }
    assert!(sockets[16..].iter().all(|socket| socket.try_read(&mut [0]).is_err()));
}
