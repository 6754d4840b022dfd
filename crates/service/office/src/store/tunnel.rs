//! TLS to PostgreSQL that trusts only the authorities in `sslrootcert`, as libpq's does.
//!
//! sqlx would trust the public ones too, and takes neither a configuration nor a stream. So it connects in the clear to
//! a socket in a private folder, and this process carries each connection on.

use anyhow::{Context, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink, split};
use tokio::net::{TcpStream, UnixListener, UnixStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// PostgreSQL's code for a connection that could not be made.
pub(super) const CANNOT_CONNECT: &str = "08001";
const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f];
const CONNECT_TIME_MAX: Duration = Duration::from_secs(15);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A server, and the files by which each side knows the other.
pub(super) struct Target {
    /// What its certificate must name.
    pub name: String,
    pub address: (String, u16),
    pub authorities: String,
    /// The office's own certificate and key.
    pub identity: [Option<String>; 2],
}

/// It ends, with all its connections, when it is dropped.
pub(super) struct Tunnel {
    folder: TempDir,
    _task: JoinSet<()>,
}

impl Tunnel {
    pub fn open(target: Target) -> anyhow::Result<Self> {
        let connector = TlsConnector::from(Arc::new(target.tls()?));
        let folder =
            tempfile::Builder::new().prefix("gridsum-").permissions(Permissions::from_mode(0o700)).tempdir();
        let folder = folder.context("sslrootcert needs a temporary folder; check TMPDIR")?;
        let listener = UnixListener::bind(folder.path().join(format!(".s.PGSQL.{}", target.address.1)));
        let listener = listener.context("sslrootcert needs a socket in a temporary folder; check TMPDIR")?;
        let (target, mut task) = (Arc::new(target), JoinSet::new());
        task.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                match listener.accept().await {
                    Ok((client, _)) => {
                        drop(connections.spawn(carry(client, target.clone(), connector.clone())))
                    }
                    Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
                }
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(Self { folder, _task: task })
    }

    /// Where its socket is.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }
}

impl Target {
    fn tls(&self) -> anyhow::Result<rustls::ClientConfig> {
        let certificates = |path: &str| CertificateDer::pem_file_iter(path)?.collect::<Result<Vec<_>, _>>();
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(certificates(&self.authorities).context("cannot read sslrootcert")?);
        ensure!(!roots.is_empty(), "sslrootcert has no certificate in PEM");
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config =
            rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let config = config.with_root_certificates(roots);
        Ok(match &self.identity {
            [None, None] => config.with_no_client_auth(),
            [Some(chain), Some(key)] => config.with_client_auth_cert(
                certificates(chain).context("cannot read sslcert")?,
                PrivateKeyDer::from_pem_file(key).context("cannot read sslkey")?,
            )?,
            _ => anyhow::bail!("give sslcert and sslkey together"),
        })
    }

    async fn connect(&self, connector: TlsConnector) -> anyhow::Result<TlsStream<TcpStream>> {
        let mut server = TcpStream::connect(self.address.clone()).await?;
        server.set_nodelay(true)?;
        server.write_all(&SSL_REQUEST).await?;
        ensure!(server.read_u8().await? == b'S', "the server has no TLS");
        Ok(connector.connect(ServerName::try_from(self.name.clone())?, server).await?)
    }
}

/// It ends as soon as either side does, since the other may have fallen silent.
async fn carry(mut client: UnixStream, target: Arc<Target>, connector: TlsConnector) -> std::io::Result<u64> {
    let connect = async { tokio::time::timeout(CONNECT_TIME_MAX, target.connect(connector)).await? };
    let (mut from_client, mut to_client) = client.split();
    match connect.await {
        Ok(server) => {
            let (mut from_server, mut to_server) = split(server);
            tokio::select! {
                ended = copy(&mut from_client, &mut to_server) => ended,
                ended = copy(&mut from_server, &mut to_client) => ended,
            }
        }
        Err(why) => {
            // sqlx is told why, in the form of a server's error.
            let fields = format!("SFATAL\0C{CANNOT_CONNECT}\0M{why:#}\0\0");
            let length = (fields.len() as u32 + 4).to_be_bytes();
            to_client.write_all(&[b"E", &length[..], fields.as_bytes()].concat()).await?;
            copy(&mut from_client, &mut sink()).await
        }
    }
}
