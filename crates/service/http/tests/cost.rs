//! What the server costs for each request, beside plain axum. Linux only.
//!
//! `cargo test -p gridsum-http --test cost -- --ignored --nocapture`

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use axum::body::Body;
use axum::routing::post;
use axum::{Extension, Router};
use futures::StreamExt;
use gridsum_client::access::Access;
use gridsum_http::{Authority, Caller, Server, Token};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

const REQUESTS: usize = 100_000;
const REPORT: &[u8] = &[0; 701];

#[test]
#[ignore = "a benchmark"]
fn cpu_for_each_request() {
    let (folder, token) = (tempfile::tempdir().unwrap(), Token::generate());
    let authority = Authority::new(&["127.0.0.1".into()]).unwrap();
    let issued = authority.issue(1).unwrap();
    let (certificate, key) = (folder.path().join("certificate"), folder.path().join("key"));
    std::fs::write(&certificate, &issued.certificate).unwrap();
    std::fs::write(&key, &issued.key).unwrap();
    let client = format!("[access.clients.a]\ntoken_sha256 = \"{}\"\nmay_upload = true\n", token.hash());
    let tls = format!("{client}[tls]\ncertificate = {certificate:?}\nkey = {key:?}");
    let known = Access { ca_pem: Some(authority.certificate.into()), token: Some(token.reveal().into()) };
    let stranger = Access { token: None, ..known.clone() };
    for _ in 0..3 {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        measure("plain axum", &url, &stranger, async move || {
            let router = Router::new().route("/", post(async |_: bytes::Bytes| "ok"));
            axum::serve(tokio::net::TcpListener::from_std(listener).unwrap(), router).await.unwrap();
        });
        for (name, settings, access) in
            [("stranger", "", &stranger), ("token", &client, &known), ("TLS", &tls, &known)]
        {
            let address = ([127, 0, 0, 1], 0).into();
            let server = Server::bind(address, toml::from_str(settings).unwrap()).unwrap();
            measure(name, &server.url().unwrap(), access, async move || {
                let take = async |Extension(caller): Extension<Caller>, body: Body| {
                    caller.receive(body, 1000).await.map(|_| "ok")
                };
                server.serve(Router::new().route("/", post(take)), std::future::pending()).await.unwrap();
            });
        }
    }
}

/// The time on a core of the thread that serves, and of the server's own, is what counts.
fn measure(name: &str, url: &str, access: &Access, serve: impl AsyncFnOnce() + Send + 'static) {
    let (stop, stopped) = oneshot::channel::<()>();
    let server = std::thread::Builder::new().name("serving".into()).spawn(move || {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(futures::future::select(Box::pin(serve()), stopped));
    });
    let http = access.client().unwrap().http2_prior_knowledge().build().unwrap();
    let request = async |_| {
        http.post(url).body(REPORT).send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap()
    };
    Runtime::new().unwrap().block_on(async {
        request(0).await;
        futures::stream::iter(0..REQUESTS).map(request).buffer_unordered(200).count().await
    });
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let stats = threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("stat")).ok());
    let ticks = |stat: String| {
        let times = stat.rsplit(')').next().unwrap().split_whitespace().skip(11).take(2);
        times.map(|time| time.parse::<f64>().unwrap()).sum::<f64>()
    };
    let ticks: f64 =
        stats.filter(|stat| stat.contains("(serving)") || stat.contains("(uploads)")).map(ticks).sum();
    drop(stop);
    server.unwrap().join().unwrap();
    // The kernel counts in hundredths of a second.
    println!("{name:12}{:6.1} µs", ticks * 1e4 / REQUESTS as f64);
}
