//! Connections to PostgreSQL that differ from sqlx's own as libpq's do.
//!
//! sqlx would trust the public authorities beside those in `sslrootcert`, its first message has a setting that
//! PgBouncer refuses, and it waits for ever at a name's silent address. It takes neither a configuration nor a stream. So it connects in the clear to a socket in a
//! private folder, and this process carries each connection on.

use super::tls::Tls;
use anyhow::{Context, bail};
use rustls::pki_types::ServerName;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, sink, split};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;

/// PostgreSQL's code for a connection that could not be made.
pub(super) const CANNOT_CONNECT: &str = "08001";
const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f];
const CONNECT_TIME_MAX: Duration = Duration::from_secs(15);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// It concerns only the text form of floats, and sqlx reads them in binary.
const STRUCK_SETTING: &[u8] = b"extra_float_digits";

/// A server, and how each side knows the other.
pub(super) struct Target {
    /// What its certificate must name.
    pub name: String,
    pub address: (String, u16),
    /// The folder of its socket, which takes the place of that host.
    pub folder: Option<PathBuf>,
    pub tls: Tls,
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// It ends, with all its connections, when it is dropped.
pub(super) struct Tunnel {
    folder: TempDir,
    _task: JoinSet<()>,
}

impl Tunnel {
    pub fn open(target: Target) -> anyhow::Result<Self> {
        let connector = target.tls.config()?.map(|config| TlsConnector::from(Arc::new(config)));
        let folder =
            tempfile::Builder::new().prefix("gridsum-").permissions(Permissions::from_mode(0o700)).tempdir();
        let folder = folder
            .context("sslrootcert, or a pool before PostgreSQL, needs a temporary folder; check TMPDIR")?;
        let listener = UnixListener::bind(target.socket_in(folder.path()));
        let listener = listener.context(
            "sslrootcert, or a pool before PostgreSQL, needs a socket in a temporary folder; check TMPDIR",
        )?;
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
    fn socket_in(&self, folder: &Path) -> PathBuf {
        folder.join(format!(".s.PGSQL.{}", self.address.1))
    }

    async fn connect(&self, connector: Option<TlsConnector>) -> anyhow::Result<Box<dyn Stream>> {
        let mut server: Box<dyn Stream> = match &self.folder {
            Some(folder) => Box::new(UnixStream::connect(self.socket_in(folder)).await?),
            None => {
                Box::new(gridsum_client::dial::tcp(&format!("{}:{}", self.address.0, self.address.1)).await?)
            }
        };
        let Some(connector) = connector else { return Ok(server) };
        server.write_all(&SSL_REQUEST).await?;
        match server.read_u8().await? {
            b'S' => Ok(Box::new(connector.connect(ServerName::try_from(self.name.clone())?, server).await?)),
            b'N' if self.tls.is_optional() => Ok(server),
            _ => bail!("the server has no TLS"),
        }
    }
}

/// Reads sqlx's first message, which is its length, a version and pairs of strings, and leaves one pair out.
async fn startup(client: &mut (impl AsyncRead + Unpin)) -> std::io::Result<Vec<u8>> {
    let (length, version) = (client.read_u32().await?, client.read_u32().await?);
    let mut pairs = Vec::new();
    client.take(length.saturating_sub(8).into()).read_to_end(&mut pairs).await?;
    let strings = Vec::from_iter(pairs.split(|&byte| byte == 0));
    let kept = strings.chunks(2).filter(|pair| pair[0] != STRUCK_SETTING);
    let pairs = Vec::from_iter(kept.flatten().copied()).join(&0);
    Ok([&(pairs.len() as u32 + 8).to_be_bytes()[..], &version.to_be_bytes(), &pairs].concat())
}

/// It ends as soon as either side does, since the other may have fallen silent.
async fn carry(
    mut client: UnixStream,
    target: Arc<Target>,
    connector: Option<TlsConnector>,
) -> std::io::Result<u64> {
    let connect = async { tokio::time::timeout(CONNECT_TIME_MAX, target.connect(connector)).await? };
    let (mut from_client, mut to_client) = client.split();
    let first = startup(&mut from_client).await?;
    match connect.await {
        Ok(mut server) => {
            server.write_all(&first).await?;
            server.flush().await?;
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
