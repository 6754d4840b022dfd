//! Where an operator's register comes from: a file, or a URL.

use crate::Config;
use anyhow::{Context, ensure};
use bytes::{Buf, Bytes};
use futures::stream::{self, BoxStream, StreamExt};
use gridsum_connect::access::Access;
use gridsum_protocol::quoted::shown_url;
use gridsum_register::Register;
use std::io::{self, Read};
use std::path::PathBuf;
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::time::{Instant, timeout_at};

/// Enough for some sixty million meters. A server that sends without end must not take the node's memory, and the lines
/// that fit in this take 2.3 GB at most.
const DOWNLOAD_BYTES_MAX: u64 = 12 << 30;
/// A download has this long, and a second more for each so many bytes that come.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(300);
const BYTES_PER_SECOND_MIN: u64 = 10_000_000;

pub(crate) enum RegisterSource {
    File(PathBuf),
    Url(String),
}

impl RegisterSource {
    pub fn of(config: &Config) -> anyhow::Result<Option<Self>> {
        let Some(register) = &config.register else { return Ok(None) };
        ensure!(!config.take_utilitys_word, "set `register` or `take_utilitys_word`, and not both");
        if !is_url(register) {
            return Ok(Some(Self::File(register.into())));
        }
        let url: axum::http::Uri = register.parse().context("`register` is not a valid URL")?;
        let is_local = matches!(url.host(), Some("127.0.0.1" | "[::1]" | "localhost"));
        ensure!(
            url.scheme_str() == Some("https") || (url.scheme_str() == Some("http") && is_local),
            "`register` must be a file or an https URL, since whoever can alter it chooses what this node signs"
        );
        Ok(Some(Self::Url(register.clone())))
    }

    /// Reads it whole. This blocks, and must not be called on a runtime's thread.
    pub fn read(&self) -> anyhow::Result<Register> {
        match self {
            Self::File(path) => Register::read(path),
            Self::Url(url) => {
                let register = Download::start(url).and_then(Register::parse);
                register.with_context(|| format!("cannot use the register {}", shown_url(url)))
            }
        }
    }
}

pub(crate) fn is_url(register: &str) -> bool {
    register.contains("://")
}

/// A response that is read as it comes.
struct Download {
    chunks: BoxStream<'static, io::Result<Bytes>>,
    chunk: Bytes,
    runtime: Runtime,
    began: Instant,
    bytes: u64,
}

impl Download {
    const TOO_LONG: &str = "it is over 12 GiB; fetch it to a file instead";

    fn start(url: &str) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (began, request) = (Instant::now(), Access::default().client()?.build()?.get(url));
        let response =
            runtime.block_on(async { timeout_at(began + DOWNLOAD_TIMEOUT, request.send()).await })?;
        let response = response.map_err(|error| error.without_url())?;
        ensure!(response.status() == 200, "its server answered {}", response.status());
        ensure!(response.content_length() <= Some(DOWNLOAD_BYTES_MAX), Self::TOO_LONG);
        let chunks = stream::try_unfold(response, |mut response| async {
            let chunk = response.chunk().await.map_err(|error| io::Error::other(error.without_url()))?;
            Ok(chunk.map(|chunk| (chunk, response)))
        });
        Ok(Self { chunks: chunks.fuse().boxed(), chunk: Bytes::new(), runtime, began, bytes: 0 })
    }
}

impl Read for Download {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.is_empty() {
            let deadline =
                self.began + DOWNLOAD_TIMEOUT + Duration::from_secs(self.bytes / BYTES_PER_SECOND_MIN);
            let next = self.runtime.block_on(async { timeout_at(deadline, self.chunks.next()).await });
            let next =
                next.map_err(|_| io::Error::other("its server is too slow; fetch it to a file instead"))?;
            let Some(chunk) = next.transpose()? else { return Ok(0) };
            (self.bytes, self.chunk) = (self.bytes + chunk.len() as u64, chunk);
            if self.bytes > DOWNLOAD_BYTES_MAX {
                return Err(io::Error::other(Self::TOO_LONG));
            }
        }
        (&mut self.chunk).reader().read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_register::RowChange;
    use std::io::Write;

    /// Reads a register from a server that gives this one response.
    fn read(response: &'static str) -> anyhow::Result<Register> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let url = format!("http://user:secret@{}/meters.csv?token=secret", listener.local_addr()?);
        std::thread::spawn(move || {
            let (mut stream, _) = listener.accept()?;
            let _ = stream.read(&mut [0; 4096])?;
            stream.write_all(response.as_bytes())
        });
        RegisterSource::Url(url).read()
    }

    #[test]
    fn a_register_that_its_server_does_not_give_whole_is_an_error_that_hides_its_secrets() {
        let whole = read("HTTP/1.1 200 OK\r\ncontent-length: 23\r\n\r\nmeter,status\n7,removed\n").unwrap();
        assert_eq!(whole.confirms(RowChange::Remove(7)), Ok(()));
        for response in [
            "HTTP/1.1 200 OK\r\ncontent-length: 99\r\n\r\nmeter,status\n7,removed\n",
            "HTTP/1.1 200 OK\r\ncontent-length: 20000000000\r\n\r\nmeter,status\n7,removed\n",
            "HTTP/1.1 206 Partial Content\r\ncontent-length: 23\r\n\r\nmeter,status\n7,removed\n",
            "HTTP/1.1 302 Found\r\nlocation: http://elsewhere.example/\r\ncontent-length: 0\r\n\r\n",
            "HTTP/1.1 200 OK\r\ncontent-length: 13\r\n\r\n<html>Sign in",
        ] {
            let error = format!("{:#}", read(response).unwrap_err());
            assert!(
                error.contains("cannot use the register http://") && !error.contains("secret"),
                "{error}"
            );
        }
    }
}
