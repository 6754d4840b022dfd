//! Whose certificates a reader accepts at an operator's address, with the file of authorities that the guide has it make.

use axum::Router;
use gridsum_http::{Authority, Server};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::{Hash, Threshold};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

fn authority(host: &str) -> Authority {
    Authority::new(&[host.into()]).unwrap()
}

/// Whether a reader sends its request for operator 1 to a server whose certificate is from `issuer`.
fn is_asked(issuer: &Authority, system: &Authority, file: Option<&[&Authority]>) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| {
        std::fs::write(folder.path().join(name), text).map(|()| folder.path().join(name)).unwrap()
    };
    let issued = issuer.issue(1).unwrap();
    let (certificate, key) = (write("certificate", &issued.certificate), write("key", &issued.key));
    let settings = toml::from_str(&format!("[tls]\ncertificate = {certificate:?}\nkey = {key:?}")).unwrap();
    let server = Server::bind(([127, 0, 0, 1], 0).into(), settings).unwrap();
    let urls = |_, _| (String::new(), server.url().unwrap());
    let committee = Rehearsal::new(Threshold::new(7).unwrap(), 1, Hash::default(), urls, &mut rand::rng());
    write("committee.toml", &committee.sign().unwrap().to_toml());

    let (runtime, asked) = (tokio::runtime::Runtime::new().unwrap(), Arc::<AtomicBool>::default());
    let note = asked.clone();
    let router = Router::new().fallback(async move || note.store(true, Relaxed));
    runtime.spawn(server.serve(router, std::future::pending()));
    let mut command = crate::command(folder.path(), "totals --operator 1");
    command.env("SSL_CERT_FILE", write("system.pem", &system.certificate));
    if let Some(file) = file {
        let joined = String::from_iter(file.iter().map(|it| it.certificate.as_str()));
        command.env("GRIDSUM_CA", write("authorities.pem", &joined));
    }
    command.output().unwrap();
    asked.load(Relaxed)
}

/// Operator 7 has sent its own authority, and behind it one for operator 1's host.
#[test]
#[should_panic(expected = "known issue: posing-authority")]
fn one_operators_authority_does_not_pass_for_another_operator() {
    let [honest, liars_own, rogue, public] =
        ["127.0.0.1", "127.0.0.7", "127.0.0.1", "127.0.0.9"].map(authority);
    assert!(is_asked(&honest, &public, Some(&[&honest, &liars_own])));
    assert!(
        !is_asked(&rogue, &public, Some(&[&honest, &liars_own, &rogue])),
        "known issue: posing-authority"
    );
}

#[test]
#[should_panic(expected = "known issue: mixed-authorities")]
fn an_operator_with_a_public_certificate_is_reached_beside_one_that_is_its_own_authority() {
    let [public, private] = ["127.0.0.1", "127.0.0.7"].map(authority);
    assert!(is_asked(&public, &public, None));
    assert!(is_asked(&public, &public, Some(&[&private])), "known issue: mixed-authorities");
}
