//! A thousand addresses at once, and callers who do not take their responses.

use crate::{BODY_BYTES_MAX, Stage, is_served, last_words, stall_on, until};
use axum::Router;
use axum::routing::{get, post};
use bytes::Bytes;
use gridsum_client::access::Access;
use gridsum_http::Refusal;
use parking_lot::RwLock;
use std::future::{Ready, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const MIB: usize = 1 << 20;

/// A response of 1 MiB, which holds a clone of the counter for as long as it is in memory.
struct Tracked(Vec<u8>, #[expect(dead_code, reason = "it is only counted")] Arc<()>);

impl AsRef<[u8]> for Tracked {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

fn tracked(alive: &Arc<()>, made: &Arc<AtomicUsize>) -> impl Fn() -> Ready<Bytes> + Clone + use<> {
    let (alive, made) = (Arc::downgrade(alive), made.clone());
    move || {
        made.fetch_add(1, Relaxed);
        ready(Bytes::from_owner(Tracked(vec![0; MIB], alive.upgrade().unwrap())))
    }
}

async fn ask(stage: &Stage, host: u16, path: &str) -> TcpStream {
    let mut socket = stage.connect_from(host).await;
    let _ = socket.write_all(format!("GET {path} HTTP/1.1\r\nhost: a\r\n\r\n").as_bytes()).await;
    socket
}

#[tokio::test]
async fn a_thousand_addresses_that_stall_their_uploads_keep_nobody_out() {
    let stage = Stage::new("[limits]\nupload_memory_mib = 16\nupload_s = 600");
    let mut hoard = Vec::new();
    for host in 0..1000 {
        hoard.push(stall_on(stage.connect_from(host).await, 30_000).await);
    }
    // No more than 560 of them fit.
    until(async || stage.counts.refusals(Refusal::Displaced) >= 1000 - 560).await;
    for _ in 0..10 {
        assert_eq!(stage.status(&Access::default(), BODY_BYTES_MAX).await, 200);
    }
}

#[tokio::test]
async fn responses_that_nobody_takes_fill_one_pool_and_keep_nobody_out() {
    let (alive, made) = (Arc::new(()), Arc::new(AtomicUsize::new(0)));
    let stage = Stage::with(
        "[limits]\nread_memory_mib = 16",
        Router::new().route("/large", get(tracked(&alive, &made))),
    );
    let mut hoard = Vec::new();
    for host in 0..1000 {
        hoard.push(ask(&stage, host, "/large").await);
    }
    until(async || made.load(Relaxed) == 1000 && Arc::strong_count(&alive) <= 1 + 16).await;
    assert_eq!(stage.status(&Access::default(), BODY_BYTES_MAX).await, 200);
    let http = Access::default().client().unwrap().build().unwrap();
    let response = http.get(format!("{}/large", stage.url)).send().await.unwrap();
    assert_eq!(response.bytes().await.unwrap().len(), MIB);
}

#[tokio::test]
async fn answers_to_uploads_that_nobody_takes_hold_little_of_the_uploads_memory() {
    let (alive, made) = (Arc::new(()), Arc::new(AtomicUsize::new(0)));
    let stage = Stage::with("", Router::new().route("/large", post(tracked(&alive, &made))));
    let mut hoard = Vec::new();
    for host in 0..300 {
        let mut socket = stage.connect_from(host).await;
        socket.write_all(b"POST /large HTTP/1.1\r\nhost: a\r\ncontent-length: 0\r\n\r\n").await.unwrap();
        hoard.push(socket);
    }
    until(async || made.load(Relaxed) == 300 && Arc::strong_count(&alive) <= 1 + 64).await;
    assert_eq!(stage.status(&Access::default(), BODY_BYTES_MAX).await, 200);
}

#[tokio::test]
async fn readers_cannot_take_the_connections_that_uploads_need() {
    let routes = Router::new().route("/wait", get(std::future::pending::<()>));
    let stage = Stage::with("[limits]\nconnections = 400\nidle_s = 600", routes);
    let mut gateway = stage.connect_from(2000).await;
    assert!(is_served(&mut gateway).await);
    let mut readers = Vec::new();
    for host in 0..1000 {
        readers.push(ask(&stage, host, "/wait").await);
    }
    until(async || stage.counts.refusals(Refusal::Evicted) >= 900 && stage.counts.connections() <= 101).await;
    assert!(is_served(&mut gateway).await);
    assert_eq!(stage.status(&Access::default(), 1).await, 200);
}

#[tokio::test]
async fn readers_who_hold_all_their_threads_hold_none_that_uploads_need() {
    let (lock, entered) = (Arc::new(RwLock::new(())), Arc::new(AtomicUsize::new(0)));
    let (shared, count) = (lock.clone(), entered.clone());
    let block = async move || {
        count.fetch_add(1, Relaxed);
        drop(shared.read());
    };
    let stage = Stage::with("", Router::new().route("/block", get(block)));
    let (release, released) = std::sync::mpsc::channel::<()>();
    let (locked, is_locked) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || (lock.write(), locked.send(()), released.recv()).2);
    is_locked.await.unwrap();
    let mut readers = Vec::new();
    for host in 0..300 {
        readers.push(ask(&stage, host, "/block").await);
    }
    until(async || entered.load(Relaxed) > 0).await;
    assert!(is_served(&mut stage.connect_from(1000).await).await);
    drop(release);
}

#[tokio::test]
async fn a_full_server_closes_silent_connections_even_if_nobody_hoards() {
    let stage = Stage::new("[limits]\nconnections = 16\nidle_s = 600");
    let mut silent = Vec::new();
    for host in 0..16 {
        silent.push(stage.connect_from(host).await);
    }
    assert!(is_served(&mut stage.connect_from(16).await).await);
}

/// No address hoards, and no connection is silent.
#[tokio::test]
async fn a_crowd_that_keeps_every_connection_busy_shuts_nobody_out() {
    let stage = Stage::new("[limits]\nconnections = 64");
    for host in 0..100 {
        let mut socket = stage.connect_from(host).await;
        assert!(is_served(&mut socket).await);
        tokio::spawn(async move {
            while is_served(&mut socket).await {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        });
    }
    assert!(stage.counts.refusals(Refusal::Evicted) > 0);
}

#[tokio::test]
async fn readers_with_one_connection_each_shut_no_newcomer_out() {
    let routes = Router::new().route("/wait", get(std::future::pending::<()>)).route("/", get(async || ()));
    let (stage, mut readers) = (Stage::with("[limits]\nconnections = 400", routes), Vec::new());
    for host in 0..200 {
        readers.push(ask(&stage, host, "/wait").await);
    }
    until(async || stage.counts.refusals(Refusal::Evicted) >= 200 - 93).await;
    let mut newcomer = ask(&stage, 2000, "/").await;
    for _ in 0..3 {
        assert!(newcomer.read(&mut [0; 1024]).await.is_ok_and(|length| length > 0));
        newcomer.write_all(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
    }
}

/// A response without a body ends its request, and would wait in the HTTP/2 library where no pool counts it.
#[tokio::test]
async fn a_connection_that_takes_no_responses_is_no_longer_read() {
    const REQUESTS: u32 = 60_000;
    let handled = Arc::new(AtomicUsize::new(0));
    let count = handled.clone();
    let stage = Stage::with("", Router::new().route("/", get(async move || _ = count.fetch_add(1, Relaxed))));
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    for stream in (1..2 * REQUESTS).step_by(2) {
        bytes.extend([&[0, 0, 3, 1, 5][..], &stream.to_be_bytes(), b"\x82\x86\x84"].concat());
    }
    let mut socket = stage.connect_from(0).await;
    let standstill = async {
        let mut before = 0;
        while before == 0 || before < handled.load(Relaxed) {
            before = handled.load(Relaxed);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        () = standstill => {}
        () = async { socket.write_all(&bytes).await.unwrap(); std::future::pending().await } => {}
    }
    assert!(handled.load(Relaxed) < REQUESTS as usize / 2, "{handled:?}");
}

#[tokio::test]
async fn headers_that_are_too_long_are_refused() {
    let stage = Stage::new("");
    let words = last_words(ask(&stage, 0, &format!("/{}", "a".repeat(40_000))).await).await;
    assert!(words.is_empty() || words.starts_with("HTTP/1.1 431"), "{words}");
}

/// Readers have 100 places here, and the crowd brings 300 connections that wait.
#[tokio::test]
async fn a_crowd_of_newcomers_cuts_no_download_that_is_moving() {
    let endless = || futures::stream::repeat_with(|| std::io::Result::Ok(vec![0; 16 << 10]));
    let routes = Router::new().route("/endless", get(async move || axum::body::Body::from_stream(endless())));
    let stage = Stage::with("[limits]\nconnections = 400", routes.route("/", get(async || ())));
    let (mut download, mut crowd) = (ask(&stage, 2000, "/endless").await, Vec::new());
    for host in 0..300 {
        // That is more than all the buffers on the way hold.
        download.read_exact(&mut vec![0; MIB / 4]).await.expect("the download goes on");
        crowd.push(ask(&stage, host, "/").await);
        assert!(crowd[usize::from(host)].read(&mut [0; 1024]).await.unwrap() > 0);
    }
    assert!(stage.counts.refusals(Refusal::Evicted) >= 200);
}

#[tokio::test]
async fn a_crowd_without_tokens_cuts_off_no_reader_that_has_one() {
    let (access, client) = crate::client();
    let settings = format!("[limits]\nconnections = 400\n[access]\nanonymous_reads = false\n{client}");
    let stage = Stage::with(&settings, Router::new().route("/", get(async || ())));
    let request =
        format!("GET / HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {}\r\n\r\n", access.token.unwrap());
    let (mut reader, mut crowd) = (stage.connect_from(2000).await, Vec::new());
    for host in 0..300 {
        if host % 299 == 0 {
            reader.write_all(request.as_bytes()).await.unwrap();
            let mut response = [0; 1024];
            assert!(reader.read(&mut response).await.is_ok() && response.starts_with(b"HTTP/1.1 200"));
        }
        crowd.push(ask(&stage, host, "/").await);
        assert!(crowd[usize::from(host)].read(&mut [0; 1024]).await.unwrap() > 0);
    }
    assert!(stage.counts.refusals(Refusal::Evicted) >= 200);
}

/// Pins a limit: journal/bugs/bug-crowd-outnumbers-places.md
///
/// There are 100 places for readers. The first two's answers are not ready until the crowd has come.
#[tokio::test]
async fn a_crowd_that_outnumbers_the_places_closes_a_waiting_reader_only_if_it_has_no_token() {
    let (ready, asked) = (Arc::new(tokio::sync::SetOnce::new()), Arc::new(AtomicUsize::new(0)));
    let (wait, count, (access, client)) = (ready.clone(), asked.clone(), crate::client());
    let slow = async move || (count.fetch_add(1, Relaxed), wait.wait().await, "totals").2;
    let routes = Router::new().route("/slow", get(slow)).route("/wait", get(std::future::pending::<()>));
    let stage = Stage::with(&format!("[limits]\nconnections = 400\nidle_s = 600\n{client}"), routes);
    let (mut stranger, mut holder) = (ask(&stage, 2000, "/slow").await, stage.connect_from(2001).await);
    let request =
        format!("GET /slow HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {}\r\n\r\n", access.token.unwrap());
    holder.write_all(request.as_bytes()).await.unwrap();
    until(async || asked.load(Relaxed) == 2).await;
    let mut crowd = Vec::new();
    for host in 0..200 {
        crowd.push(ask(&stage, host, "/wait").await);
    }
    until(async || stage.counts.refusals(Refusal::Evicted) >= 100).await;
    ready.set(()).unwrap();
    let mut answer = [0; 64];
    assert!(holder.read(&mut answer).await.is_ok() && answer.starts_with(b"HTTP/1.1 200"));
    assert_eq!(stranger.read(&mut answer).await.unwrap_or(0), 0);
}
