//! Who can set the time by which certificates are checked. That is one for the process, so there is only one test here.
#![allow(clippy::unwrap_used)]

use Part::{Poses, Replays, Signs};
use bytes::Bytes;
use gridsum_client::access::Access;
use gridsum_client::{Uploader, UploaderConfig, now_ms};
use gridsum_connect::certificate_clock;
use gridsum_protocol::committee::authority_hash;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::signed_time::SignedTime;
use gridsum_protocol::{Hash, Threshold, UnixMs, wire};
use http_body_util::Full;
use hyper_util::rt::{TokioExecutor, TokioIo};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

const DAY_MS: u64 = 86_400_000;

/// What answers at an operator's address.
#[derive(Clone, Copy, Debug)]
enum Part {
    Signs(UnixMs),
    /// A fresh time that was for another's nonce.
    Replays(UnixMs),
    /// With the next operator's key.
    Poses(UnixMs),
}

/// A certificate that is its own authority, and holds for 30 days either side of this time.
fn certificate(time_ms: UnixMs) -> (rcgen::Certificate, TlsAcceptor) {
    let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    [params.not_before, params.not_after] = [time_ms - 30 * DAY_MS, time_ms + 30 * DAY_MS]
        .map(|it| (UNIX_EPOCH + Duration::from_millis(it)).into());
    let key = rcgen::KeyPair::generate().unwrap();
    let certificate = params.self_signed(&key).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut server = (rustls::ServerConfig::builder_with_provider(provider))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.der().clone()], key.into())
        .unwrap();
    server.alpn_protocols = vec![b"h2".to_vec()];
    (certificate, Arc::new(server).into())
}

/// Operators whose certificates hold around `valid_ms`, and an uploader for them. With it come the tokens that they are shown.
async fn uploader(valid_ms: UnixMs, parts: [Part; 7]) -> (Uploader, Arc<AtomicUsize>) {
    let ((authority, tls), mut listeners) = (certificate(valid_ms), Vec::new());
    let (threshold, no_urls) = (Threshold::new(7).unwrap(), |_, _| Default::default());
    let mut rehearsal = Rehearsal::new(threshold, 1, Hash::default(), no_urls, &mut rand::rng());
    for member in &mut rehearsal.terms.members {
        let (listener, worker) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), &mut member.workers[0]);
        worker.upload_url = format!("https://{}", listener.local_addr().unwrap());
        member.authority = Some(authority_hash(authority.der()));
        listeners.push(listener);
    }
    let (committee, tokens) = (Arc::new(rehearsal.sign().unwrap()), Arc::<AtomicUsize>::default());
    let secrets = Arc::new(rehearsal.operators);
    for (seat, (listener, part)) in listeners.into_iter().zip(parts).enumerate() {
        let (committee, secrets, tokens, tls) =
            (committee.clone(), secrets.clone(), tokens.clone(), tls.clone());
        let answer = hyper::service::service_fn(move |request: http::Request<_>| {
            tokens.fetch_add(request.headers().contains_key(http::header::AUTHORIZATION).into(), Relaxed);
            let nonce = request.uri().query().map(|it| it.parse().unwrap());
            let (seat, time_ms, nonce) = match part {
                Signs(time_ms) => (seat, time_ms, nonce),
                Replays(time_ms) => (seat, time_ms, nonce.and(Some(Hash::default()))),
                Poses(time_ms) => ((seat + 1) % 7, time_ms, nonce),
            };
            let signed = SignedTime::sign_with(&committee, &secrets[seat].signing, time_ms, nonce.as_ref());
            std::future::ready(
                http::Response::builder().body(Full::<Bytes>::from(wire::encode_versioned(&signed))),
            )
        });
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let Ok(socket) = tls.accept(socket).await else { continue };
                let http = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
                tokio::spawn(http.serve_connection(TokioIo::new(socket), answer.clone()));
            }
        });
    }
    let access = Access { ca_pem: Some(authority.pem().into()), token: Some("secret".into()) };
    (Uploader::new(committee, UploaderConfig { access, ..UploaderConfig::default() }).unwrap(), tokens)
}

/// Asks for the operators' plain times until this holds.
async fn until(uploader: &Uploader, is_done: impl AsyncFn() -> bool) {
    let ask = async {
        while !is_done().await {
            uploader.signed_times();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), ask).await.unwrap();
}

#[tokio::test]
async fn three_operators_set_it_either_way_and_neither_replays_nor_two_liars_do() {
    for true_ms in [now_ms() + 400 * DAY_MS, now_ms() - 400 * DAY_MS] {
        // The certificates held then, too.
        let (old_ms, before_ms) = (true_ms - 20 * DAY_MS, certificate_clock::now_ms());
        let (liar, honest, replayed) = (Signs(old_ms), Signs(true_ms), Replays(old_ms));
        for rest in [
            [replayed; 5],
            [Poses(old_ms); 5],
            [honest, honest, replayed, replayed, replayed],
            [Signs(before_ms); 5],
        ] {
            let (uploader, tokens) =
                uploader(true_ms, [&[liar; 2][..], &rest].concat().try_into().unwrap()).await;
            until(&uploader, async || uploader.troubles().len() == 7).await;
            assert!(!uploader.correct_certificate_clock().await && tokens.load(Relaxed) == 0);
        }
        assert!(certificate_clock::now_ms().abs_diff(before_ms) < DAY_MS);

        let (uploader, _) = uploader(true_ms, [liar, liar, replayed, replayed, honest, honest, honest]).await;
        until(&uploader, async || uploader.correct_certificate_clock().await).await;
        assert!(certificate_clock::now_ms().abs_diff(true_ms) < DAY_MS);
    }

    // A slow clock takes certificates that have expired, but only until it is set.
    let slow_ms = certificate_clock::now_ms();
    let (uploader, tokens) = uploader(slow_ms, [Signs(slow_ms + 31 * DAY_MS); 7]).await;
    until(&uploader, async || tokens.load(Relaxed) >= 7 && uploader.correct_certificate_clock().await).await;
    until(&uploader, async || uploader.troubles().len() == 7).await;
}
