//! Reading over TLS, with tokens. What a reader believes is tested with the auditor, which has totals to serve.

#![allow(clippy::unwrap_used)]

use gridsum_client::access::{Access, AccessError};
use gridsum_client::reader::{Failure, Reader};
use gridsum_protocol::committee::{Committee, authority_hash};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::{Hash, Operator, Threshold};
use rustls::pki_types::PrivatePkcs8KeyDer;
use std::sync::Arc;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

/// Starts a committee whose workers all refuse, quoting the token that they were shown. Returns its certificate too.
async fn echoing_committee() -> (Arc<Committee>, Vec<u8>) {
    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(issued.signing_key.serialize_der());
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![issued.cert.der().clone()], key.into());
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config.unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let Ok(mut stream) = acceptor.accept(listener.accept().await.unwrap().0).await else { continue };
            let (mut lines, mut shown) = (BufReader::new(&mut stream).lines(), String::new());
            while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.is_empty()) {
                shown.extend(line.strip_prefix("authorization: "));
            }
            let response =
                format!("HTTP/1.1 401 No\r\nconnection: close\r\n\r\n{{\"detail\":\"{shown}\\u001b\"}}");
            stream.write_all(response.as_bytes()).await.unwrap();
            let _ = stream.shutdown().await;
        }
    });
    let addresses = |_, _| (String::new(), url.clone());
    let mut rehearsal =
        Rehearsal::new(Threshold::new(4).unwrap(), 1, Hash::default(), addresses, &mut rand::rng());
    // Operator 3 has an authority of its own, and operator 4 a public certificate.
    let own = Some(authority_hash(issued.cert.der()));
    for (member, authority) in rehearsal.terms.members.iter_mut().zip([own, own, Some(Hash::default()), None])
    {
        member.authority = authority;
    }
    (Arc::new(rehearsal.sign().unwrap()), issued.cert.pem().into_bytes())
}

async fn ask(reader: &Reader, operator: u8) -> Failure {
    reader.source(Operator(operator), 0).evidence(None).await.unwrap_err().failure
}

#[tokio::test]
async fn each_operator_is_shown_only_its_own_token() {
    let (committee, ca_pem) = echoing_committee().await;
    let access = Access { ca_pem: Some(ca_pem), token: Some("common".into()) };
    let reader = Reader::new(committee.clone(), &access)
        .unwrap()
        .with_tokens(
            std::collections::BTreeMap::from([(committee.terms().members[1].key, "own".into())]).into(),
        )
        .unwrap();
    assert_eq!(ask(&reader, 1).await, Failure::Refused(401, "Bearer common".into()));
    assert_eq!(ask(&reader, 2).await, Failure::Refused(401, "Bearer own".into()));
}

#[tokio::test]
async fn a_reader_shows_the_token_that_its_file_has_now() {
    let ((committee, ca_pem), file) = (echoing_committee().await, tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, "old\n").unwrap();
    let key = committee.terms().members[0].key;
    let tokens =
        gridsum_client::follow_secret(file.path(), str::trim).unwrap().map(move |it| [(key, it)].into());
    let reader = Reader::new(committee, &Access { ca_pem: Some(ca_pem), token: None }).unwrap();
    let reader = reader.with_tokens(tokens).unwrap();
    assert_eq!(ask(&reader, 1).await, Failure::Refused(401, "Bearer old".into()));
    std::fs::write(&file, "new\n").unwrap();
    let shown = async {
        while ask(&reader, 1).await != Failure::Refused(401, "Bearer new".into()) {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), shown).await.unwrap();
}

#[tokio::test]
async fn a_link_to_the_office_follows_its_files_of_authorities_and_of_its_token() {
    use gridsum_client::uplink::{OfficeLink, Transport};
    let ((committee, ca_pem), (_, former)) = (echoing_committee().await, echoing_committee().await);
    let [ca, token] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&ca, former).and_then(|()| std::fs::write(&token, "old")).unwrap();
    let link =
        OfficeLink::new(&committee.terms().members[0].workers[0].url, Transport::Http, &Access::default());
    let link = link.unwrap().with_ca_file(ca.path()).unwrap();
    let link = link.with_token(gridsum_client::follow_secret(token.path(), str::trim).unwrap()).unwrap();
    assert!(!link.post(&[]).await.unwrap_err().contains("Bearer"));
    std::fs::write(&ca, ca_pem).and_then(|()| std::fs::write(&token, "new")).unwrap();
    let shown = async {
        while !link.post(&[]).await.unwrap_err().contains("Bearer new") {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), shown).await.unwrap();
}

#[tokio::test]
async fn a_connection_to_one_operator_is_not_taken_for_another_at_the_same_address() {
    let (committee, ca_pem) = echoing_committee().await;
    let reader = Reader::new(committee, &Access { ca_pem: Some(ca_pem), token: None }).unwrap();
    for other in [3, 4] {
        assert!(matches!(ask(&reader, 1).await, Failure::Refused(..)));
        assert!(
            matches!(ask(&reader, other).await, Failure::Unreachable(why) if why.contains("unknown authority"))
        );
    }
}

#[tokio::test]
async fn what_a_liar_puts_in_the_file_of_authorities_spoils_no_others() {
    let (committee, honest) = echoing_committee().await;
    let begin = "-----BEGIN CERTIFICATE-----\n";
    let whole = |text| format!("{begin}{text}\n-----END CERTIFICATE-----");
    for junk in [begin.into(), whole("AAAA"), whole("?"), "-----BEGIN X-----\n".into(), "no new line".into()]
    {
        let ca_pem = Some([junk.as_bytes(), &honest, junk.as_bytes(), &[0xff]].concat());
        let reader = Reader::new(committee.clone(), &Access { ca_pem, token: None }).unwrap();
        assert!(matches!(ask(&reader, 1).await, Failure::Refused(..)), "{junk}");
    }
}

#[tokio::test]
async fn a_certificate_from_another_authority_is_refused() {
    let ((committee, _), (_, other_pem)) = (echoing_committee().await, echoing_committee().await);
    for ca_pem in [None, Some(other_pem)] {
        let reader = Reader::new(committee.clone(), &Access { ca_pem, token: None }).unwrap();
        assert!(matches!(ask(&reader, 1).await, Failure::Unreachable(why) if why.contains("certificate")));
    }
    let junk = Access { ca_pem: Some(b"junk".into()), token: None };
    assert_eq!(Reader::new(committee, &junk).unwrap_err(), AccessError::Ca);
}

/// A marker begins and ends with five dashes, so a liar's last line can run on into the first of the next part.
#[tokio::test]
async fn a_liars_unfinished_line_takes_nothing_from_the_next_authority_in_the_file() {
    let (committee, honest) = echoing_committee().await;
    let whole = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n";
    for cut in 0..whole.len() {
        let (before, after) = whole.as_bytes().split_at(cut);
        let ca_pem = Some([whole.as_bytes(), before, honest.trim_ascii_end(), after].concat());
        let reader = Reader::new(committee.clone(), &Access { ca_pem, token: None }).unwrap();
        assert!(matches!(ask(&reader, 1).await, Failure::Refused(..)), "{}", &whole[..cut]);
    }
}

#[tokio::test]
async fn an_authority_that_is_added_to_the_file_later_is_trusted_for_its_own_operator_alone() {
    let ((committee, pem), file) = (echoing_committee().await, tempfile::NamedTempFile::new().unwrap());
    let reader = Reader::new(committee, &Access::default()).unwrap().with_ca_file(Some(file.path().into()));
    assert!(matches!(ask(&reader, 1).await, Failure::Unreachable(_)));
    std::fs::write(file.path(), pem).unwrap();
    assert!(matches!(ask(&reader, 1).await, Failure::Refused(..)));
    for other in [3, 4] {
        assert!(matches!(ask(&reader, other).await, Failure::Unreachable(_)));
    }
}

#[test]
fn a_url_that_cannot_be_used_is_not_quoted_with_its_secrets() {
    use gridsum_client::uplink::{OfficeLink, Transport};
    for url in ["http://user:SECRET SECRET@127.0.0.1:1", "127.0.0.1:1/x?token=SECRET"] {
        let error = OfficeLink::new(url, Transport::Http, &Access::default()).unwrap_err();
        assert!(error.contains("127.0.0.1:1") && !error.contains("SECRET"), "{error}");
    }
}
