//! Who can set the time by which certificates are checked. That is one for the process, so there is only one test here.
#![allow(clippy::unwrap_used)]

use gridsum_client::access::Access;
use gridsum_client::{Uploader, UploaderConfig, now_ms};
use gridsum_connect::certificate_clock;
use gridsum_protocol::committee::authority_hash;
use gridsum_protocol::datagram::Response;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::signed_time::SignedTime;
use gridsum_protocol::{Hash, Threshold, UnixMs, coap};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio::net::{TcpListener, UdpSocket};
use tokio_rustls::TlsAcceptor;

const DAY_MS: u64 = 86_400_000;

/// What answers at an operator's addresses.
#[derive(Clone, Copy)]
struct Part {
    signed_ms: UnixMs,
    date_ms: UnixMs,
    is_of_its_authority: bool,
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

/// Operators whose certificates hold around `true_ms`, and an uploader that has failed to reach them. With it come, for each
/// request that they get, whether it had a token.
async fn refused_uploader(true_ms: UnixMs, parts: [Part; 7]) -> (Uploader, Arc<Mutex<Vec<bool>>>) {
    let ((authority, genuine), (_, stranger)) = (certificate(true_ms), certificate(true_ms));
    let mut sockets = Vec::new();
    for _ in parts {
        sockets.push((
            UdpSocket::bind("127.0.0.1:0").await.unwrap(),
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
        ));
    }
    let (threshold, no_urls) = (Threshold::new(7).unwrap(), |_, _| Default::default());
    let mut rehearsal = Rehearsal::new(threshold, 1, Hash::default(), no_urls, &mut rand::rng());
    for (member, (udp, tcp)) in rehearsal.terms.members.iter_mut().zip(&sockets) {
        let worker = &mut member.workers[0];
        [worker.url, worker.upload_url] =
            [udp.local_addr(), tcp.local_addr()].map(|it| format!("https://{}", it.unwrap()));
        member.authority = Some(authority_hash(authority.der()));
    }
    let (committee, requests) = (Arc::new(rehearsal.sign().unwrap()), Arc::<Mutex<Vec<bool>>>::default());
    for (((udp, tcp), part), secrets) in sockets.into_iter().zip(parts).zip(rehearsal.operators) {
        let times = Response::Times(vec![SignedTime::sign(&committee, &secrets.signing, part.signed_ms)]);
        tokio::spawn(async move {
            let mut bytes = [0; 1500];
            while let Ok((length, from)) = udp.recv_from(&mut bytes).await {
                let (caller, _) = coap::read_request(&bytes[..length]).unwrap();
                udp.send_to(&caller.respond(&times).unwrap(), from).await.unwrap();
            }
        });
        let (tls, requests) =
            (if part.is_of_its_authority { &genuine } else { &stranger }.clone(), requests.clone());
        tokio::spawn(async move {
            let date = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_millis(part.date_ms));
            while let Ok((socket, _)) = tcp.accept().await {
                let Ok(socket) = tls.accept(socket).await else { continue };
                let Ok(mut connection) = h2::server::handshake(socket).await else { continue };
                let (requests, date) = (requests.clone(), date.clone());
                tokio::spawn(async move {
                    while let Some(Ok((request, mut respond))) = connection.accept().await {
                        requests.lock().push(request.headers().contains_key(http::header::AUTHORIZATION));
                        let response = http::Response::builder().header(http::header::DATE, &date);
                        drop(respond.send_response(response.body(()).unwrap(), true));
                    }
                });
            }
        });
    }
    let access = Access { ca_pem: Some(authority.pem().into()), token: Some("secret".into()) };
    let uploader = Uploader::new(committee, UploaderConfig { access, ..UploaderConfig::default() }).unwrap();
    let refused = async {
        while uploader.troubles().len() < 7 {
            uploader.signed_times();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), refused).await.unwrap();
    (uploader, requests)
}

/// Asks until `answers` requests have got through, or the clock is set. Returns whether it is.
async fn is_set(true_ms: UnixMs, parts: [Part; 7], answers: usize) -> bool {
    let (uploader, requests) = refused_uploader(true_ms, parts).await;
    for _ in 0..20 {
        let is_set = uploader.correct_certificate_clock().await;
        let seen = std::mem::take(&mut *requests.lock());
        assert!(!seen.contains(&true), "a token was shown");
        if is_set || seen.len() == answers {
            return is_set;
        }
    }
    panic!("the operators were not asked");
}

#[tokio::test]
async fn a_quorum_sets_it_either_way_and_neither_replays_nor_four_operators_do() {
    for true_ms in [now_ms() + 400 * DAY_MS, now_ms() - 400 * DAY_MS] {
        let honest = Part { signed_ms: true_ms, date_ms: true_ms, is_of_its_authority: true };
        // The certificates held then, too.
        let old_ms = true_ms - 20 * DAY_MS;
        let replayed = Part { signed_ms: old_ms, ..honest };
        let liar = Part { date_ms: old_ms, ..replayed };
        let impostor = Part { is_of_its_authority: false, ..liar };
        let outdated = Part { signed_ms: DAY_MS, date_ms: DAY_MS, ..honest };
        let before_ms = certificate_clock::now_ms();
        for (rest, answers) in [(replayed, 7), (honest, 7), (impostor, 4)] {
            assert!(!is_set(true_ms, [liar, liar, liar, liar, rest, rest, rest], answers).await);
        }
        assert!(!is_set(true_ms, [outdated; 7], 0).await);
        assert!(certificate_clock::now_ms().abs_diff(before_ms) < DAY_MS);

        assert!(is_set(true_ms, [liar, liar, honest, honest, honest, honest, honest], usize::MAX).await);
        assert!(certificate_clock::now_ms().abs_diff(true_ms) < DAY_MS);
    }
}
