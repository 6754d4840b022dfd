//! A token that goes while its holder's responses are under way.

use crate::{PATIENCE, client, until};
use axum::Router;
use axum::body::Body;
use axum::routing::get;
use futures::{StreamExt, stream};
use gridsum_client::access::Access;
use gridsum_http::{Server, Settings};
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::time::timeout;

#[tokio::test]
async fn a_revoked_token_loses_its_streams_and_its_waits_and_no_other_does() {
    let ((gone, lines), (kept, other_lines)) = (client(), client());
    let (file, other_lines) = (tempfile::NamedTempFile::new().unwrap(), other_lines.replace(".a]", ".b]"));
    std::fs::write(&file, lines + &other_lines).unwrap();
    let settings = Settings::load(Some(file.path()), "UNUSED_").unwrap();
    let (server, waiting) =
        (Server::bind(([127, 0, 0, 1], 0).into(), settings).unwrap(), Arc::<AtomicUsize>::default());
    let (url, count, (say, said)) =
        (server.url().unwrap(), waiting.clone(), tokio::sync::watch::channel(false));
    let events = async move || {
        let mut said = said.clone();
        let event = async move { said.wait_for(|it| *it).await.map(|_| "event") };
        Body::from_stream(stream::once(event).chain(stream::pending()))
    };
    let wait = async move || {
        count.fetch_add(1, Relaxed);
        pending::<()>().await;
    };
    let router = Router::new().route("/v1/events", get(events)).route("/v1/wait", get(wait));
    tokio::spawn(server.serve(router, pending()));
    let ask = |access: &Access, path| {
        access.client().unwrap().build().unwrap().get(format!("{url}/v1/{path}")).send()
    };
    let (mut cut, mut open) = (ask(&gone, "events").await.unwrap(), ask(&kept, "events").await.unwrap());
    let wait = tokio::spawn(ask(&gone, "wait"));
    until(async || waiting.load(Relaxed) == 1).await;

    std::fs::write(&file, other_lines).unwrap();
    assert!(timeout(PATIENCE, cut.chunk()).await.expect("the stream ends").is_err());
    assert_eq!(timeout(PATIENCE, wait).await.expect("the wait ends").unwrap().unwrap().status(), 401);
    say.send(true).unwrap();
    assert_eq!(open.chunk().await.unwrap().unwrap(), "event");
}
