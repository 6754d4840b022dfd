//! The way to PostgreSQL: whom the office trusts, what its errors repeat, and pools.

use crate::postgres::Postgres;
use crate::town;
use crate::town::Town;
use rcgen::{BasicConstraints, CertificateParams, DistinguishedName, DnType, DnValue, IsCa, Issuer, KeyPair};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio_rustls::{TlsAcceptor, rustls};

fn served() -> (Postgres, Town) {
    let postgres = Postgres::new();
    let town = town(Some(postgres.url()), &[("Harbour", 1..2)]);
    drop(town.open_office());
    (postgres, town)
}

/// The error of `office status` with this database, if it has one.
fn error(town: &Town, database: &str) -> Option<String> {
    let output = town.command("status").env("GRIDSUM_DATABASE", database).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

fn folder(postgres: &Postgres) -> String {
    postgres.url().split_once("?host=").unwrap().1.into()
}

/// Stands before the server, on the port that it returns.
fn front<F: Future<Output = std::io::Result<()>> + Send + 'static>(
    town: &Town,
    postgres: &Postgres,
    serve: impl Fn(TcpStream, UnixStream) -> F + Send + 'static,
) -> u16 {
    let listener = town.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let (port, socket) =
        (listener.local_addr().unwrap().port(), PathBuf::from(folder(postgres)).join(".s.PGSQL.5432"));
    town.runtime.spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let server = UnixStream::connect(&socket).await.unwrap();
            tokio::spawn(serve(client, server));
        }
    });
    port
}

/// An authority that has the name of a public one. Returns its certificate, and a server that it has signed for.
fn authority(name: &str) -> (String, TlsAcceptor) {
    let (mut params, key) =
        (CertificateParams::default(), KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap());
    (params.is_ca, params.distinguished_name) =
        (IsCa::Ca(BasicConstraints::Unconstrained), DistinguishedName::new());
    for (kind, text) in [
        (DnType::CountryName, "US"),
        (DnType::OrganizationName, "Internet Security Research Group"),
        (DnType::CommonName, name),
    ] {
        params.distinguished_name.push(kind, DnValue::PrintableString(text.try_into().unwrap()));
    }
    let (pem, own_key) = (params.self_signed(&key).unwrap().pem(), KeyPair::generate().unwrap());
    let own = CertificateParams::new(["db.example".to_owned()])
        .unwrap()
        .signed_by(&own_key, &Issuer::new(params, key));
    let config =
        rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config =
        config.with_single_cert(vec![own.unwrap().into()], own_key.serialize_der().try_into().unwrap());
    (pem, Arc::new(config.unwrap()).into())
}

/// No test has a public authority's key. But whoever trusts one finds its name known, and only then the signature bad.
#[test]
#[ignore = "needs PostgreSQL"]
fn sslrootcert_is_trusted_in_place_of_the_public_authorities() {
    let (postgres, town) = served();
    let [own, public] = ["Our own", "ISRG Root X2"].map(|name| {
        let (pem, acceptor) = authority(name);
        town.write(&format!("{}.pem", &name[..3]), &pem);
        front(&town, &postgres, move |mut client, mut server| {
            let acceptor = acceptor.clone();
            async move {
                client.read_u64().await?;
                client.write_u8(b'S').await?;
                copy_bidirectional(&mut acceptor.accept(client).await?, &mut server).await.map(drop)
            }
        })
    });
    for mode in ["require", "verify-ca", "verify-full"] {
        let rest =
            format!("hostaddr=127.0.0.1 user=office dbname=postgres sslrootcert=Our.pem sslmode={mode}");
        let error = |host, port| error(&town, &format!("host={host} port={port} {rest}"));
        assert_eq!(error("db.example", own), None);
        assert!(error("other.example", own).unwrap().contains("not valid for name"));
        let said = error("db.example", public).unwrap();
        assert!(said.contains("UnknownIssuer"), "{said}");
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn no_error_repeats_a_password_that_was_given_as_a_name_or_as_an_argument() {
    let (postgres, town) = served();
    for (text, why) in [
        ("postgres://office%3Ahunter2@/postgres?host=HOST", "user"),
        ("host=HOST user=office dbname=hunter2", "no such database"),
        ("host=HOST user=office dbname=postgres options=hunter2", "read its log"),
    ] {
        let said = error(&town, &text.replace("HOST", &folder(&postgres))).unwrap();
        assert!(said.contains(why) && !said.contains("hunter2"), "{said}");
    }
    for arguments in
        ["status --database user=u password=hunter2", "--database user=u password=hunter2 status"]
    {
        assert!(!town.run(2, arguments).1.contains("hunter2"));
    }
}

/// A pool that hands out connections by the transaction loses whatever was set for the session, as this trigger does.
#[test]
#[ignore = "needs PostgreSQL"]
fn each_commit_waits_for_the_disk_though_its_session_has_lost_its_settings() {
    let (_postgres, town) = served();
    town.execute(
        "CREATE TABLE seen (setting TEXT);
         CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             INSERT INTO seen VALUES (current_setting('synchronous_commit'));
             RESET synchronous_commit;
             RETURN NULL;
         END $$;
         CREATE TRIGGER look AFTER UPDATE ON settings FOR EACH ROW EXECUTE FUNCTION look()",
    );
    town.runtime.block_on(async {
        let store = gridsum_office::Store::open(&town.database).await.unwrap();
        for _ in 0..20 {
            store.claim(town.committee.terms().first_roster).await.unwrap();
        }
        store.pool().close().await;
    });
    assert_eq!(crate::select(&town, &["setting", "COUNT(*)"], "seen GROUP BY setting"), ["on 20"]);
}

/// Like PgBouncer by default, the pool takes only a few settings in a connection's first message.
#[test]
#[ignore = "needs PostgreSQL"]
fn the_office_connects_through_a_pool_that_takes_few_startup_parameters() {
    const TAKEN: [&str; 6] =
        ["user", "database", "application_name", "client_encoding", "DateStyle", "TimeZone"];
    let (postgres, town) = served();
    let through = |ignored: &'static str| {
        let port = front(&town, &postgres, move |mut client, mut server| async move {
            let length = client.read_u32().await?;
            let mut first = vec![0; length as usize - 4];
            client.read_exact(&mut first).await?;
            let text = String::from_utf8_lossy(&first[4..]);
            if text.split('\0').step_by(2).all(|name| TAKEN.contains(&name) || ["", ignored].contains(&name))
            {
                server.write_all(&[&length.to_be_bytes(), &first[..]].concat()).await?;
                copy_bidirectional(&mut client, &mut server).await?;
            }
            Ok(())
        });
        error(&town, &format!("postgres://office@127.0.0.1:{port}/postgres?sslmode=disable"))
    };
    assert_eq!(through("extra_float_digits"), None);
    assert_eq!(through(""), None);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn each_sslmode_is_as_strict_beside_such_a_pool() {
    const REFUSAL: &[u8] = b"E\0\0\0\x17SFATAL\0C08P01\0Mno\0\0";
    async fn pool(
        mut client: impl AsyncRead + AsyncWrite + Unpin,
        mut server: UnixStream,
    ) -> std::io::Result<()> {
        let length = client.read_u32().await?;
        let mut first = vec![0; length as usize - 4];
        client.read_exact(&mut first).await?;
        if String::from_utf8_lossy(&first).contains("extra_float_digits") {
            client.write_all(REFUSAL).await?;
            return client.shutdown().await;
        }
        server.write_all(&[&length.to_be_bytes(), &first[..]].concat()).await?;
        copy_bidirectional(&mut client, &mut server).await.map(drop)
    }
    let ((postgres, town), (pem, acceptor)) = (served(), authority("Our own"));
    town.write("own.pem", &pem);
    // Its first connection is refused before any TLS, so that whatever is checked, the tunnel checks it.
    let through = |has_tls: bool, settings: &str| {
        let (acceptor, is_first) = (acceptor.clone(), AtomicBool::new(!settings.contains("own.pem")));
        let port = front(&town, &postgres, move |mut client, server| {
            let (acceptor, is_first) = (acceptor.clone(), is_first.swap(false, Ordering::Relaxed));
            async move {
                client.read_u64().await?;
                if is_first {
                    return Ok(());
                }
                client.write_u8(if has_tls { b'S' } else { b'N' }).await?;
                if has_tls {
                    pool(acceptor.accept(client).await?, server).await
                } else {
                    pool(client, server).await
                }
            }
        });
        error(
            &town,
            &format!("host=db.example hostaddr=127.0.0.1 port={port} user=office dbname=postgres {settings}"),
        )
    };
    for settings in ["sslmode=prefer", "sslmode=require", "sslmode=verify-full sslrootcert=own.pem"] {
        assert_eq!(through(true, settings), None, "{settings}");
    }
    assert_eq!(through(false, "sslmode=prefer"), None);
    assert!(through(true, "sslmode=verify-full").unwrap().contains("UnknownIssuer"));
    for settings in ["sslmode=require", "sslmode=verify-full"] {
        assert!(through(false, settings).unwrap().contains("has no TLS"), "{settings}");
    }
}
