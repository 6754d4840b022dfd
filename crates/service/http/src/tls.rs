//! Serving a certificate, and taking up its successor.

use crate::Tls;
use anyhow::Context;
use gridsum_protocol::status::Expiry;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use sha2::{Digest, Sha256};
use std::path::PathBuf;
use std::sync::Arc;
use tokio_rustls::TlsAcceptor;
use zeroize::Zeroizing;

type Digests = [Option<[u8; 32]>; 2];

/// The certificate in use, and where its successor will appear.
pub(crate) struct Identity {
    files: Tls,
    /// Of the files when they were last read. A renewal may leave their times as they were.
    digests: Digests,
    acceptor: TlsAcceptor,
    expiry: Expiry,
    /// The last one that was logged. It changes once a day.
    warning: Option<String>,
    /// Why the files could not be taken up at the last try, which has been logged.
    failure: Option<String>,
}

impl Identity {
    pub fn load(files: Tls) -> anyhow::Result<Self> {
        let (digests, (acceptor, expiry)) = (files.digests(), files.read()?);
        Ok(Self { files, digests, acceptor, expiry, warning: None, failure: None })
    }

    pub fn expiry(&self) -> Expiry {
        self.expiry
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        self.acceptor.clone()
    }

    /// Takes up a renewed certificate, or says that one is due.
    pub fn refresh(&mut self) {
        self.reload();
        let now = gridsum_os::clock::wall_ms();
        let warning = self.expiry.warning(now);
        match &warning {
            Some(new) if warning != self.warning && self.expiry.has_passed(now) => tracing::error!("{new}"),
            Some(new) if warning != self.warning => tracing::warn!("{new}"),
            _ => {}
        }
        self.warning = warning;
    }

    /// A bad certificate leaves the old one in use, and is tried again.
    fn reload(&mut self) {
        let digests = self.files.digests();
        if std::mem::replace(&mut self.digests, digests) == digests && self.failure.is_none() {
            return;
        }
        match self.files.read() {
            Ok(renewed) => {
                (self.acceptor, self.expiry) = renewed;
                self.failure = None;
                tracing::info!("now serving the renewed certificate");
            }
            Err(error) => {
                let failure = format!("{error:#}");
                if self.failure.replace(failure.clone()).as_ref() != Some(&failure) {
                    tracing::error!("still serving the old certificate: {failure}");
                }
            }
        }
    }
}

impl Tls {
    /// Where a private authority's certificate is kept: beside the server's own.
    pub fn authority(&self) -> PathBuf {
        self.certificate.with_file_name("ca.pem")
    }

    /// Reads both files as a server would, and says how long they will do.
    pub fn expiry(&self) -> anyhow::Result<Expiry> {
        Ok(self.read()?.1)
    }

    fn digests(&self) -> Digests {
        [&self.certificate, &self.key]
            .map(|file| Some(Sha256::digest(&*Zeroizing::new(std::fs::read(file).ok()?)).into()))
    }

    fn read(&self) -> anyhow::Result<(TlsAcceptor, Expiry)> {
        let chain: Vec<_> = CertificateDer::pem_file_iter(&self.certificate)
            .and_then(Iterator::collect)
            .with_context(|| format!("tls.certificate: cannot read PEM from {:?}", self.certificate))?;
        // A chain is good only for as long as all of it is.
        let expiry = chain.iter().map(expiry).min().flatten();
        let expiry =
            expiry.with_context(|| format!("tls.certificate: {:?} is not X.509", self.certificate))?;
        let key = std::fs::read(&self.key).map(Zeroizing::new);
        let key = key.with_context(|| format!("tls.key: cannot read {:?}", self.key))?;
        // The parser's errors may quote the file.
        let key = PrivateKeyDer::from_pem_slice(&key).ok();
        let key = key.with_context(|| format!("tls.key: {:?} holds no private key in PEM", self.key))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .context("tls.certificate and tls.key do not make a pair")?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok((Arc::new(config).into(), expiry))
    }
}

fn expiry(certificate: &CertificateDer<'_>) -> Option<Expiry> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let seconds = u64::try_from(certificate.validity().not_after.timestamp()).unwrap_or(0);
    Some(Expiry(seconds.saturating_mul(1000)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs::{self, File};
    use std::time::SystemTime;

    #[test]
    fn a_renewal_that_could_not_be_read_is_tried_again_though_its_time_is_the_same() -> anyhow::Result<()> {
        let (folder, authority) = (tempfile::tempdir()?, crate::Authority::new(&["127.0.0.1".into()])?);
        let tls = Tls { certificate: folder.path().join("certificate"), key: folder.path().join("key") };
        let put = |certificate: &str, key: &str, stamp| {
            [(&tls.certificate, certificate), (&tls.key, key)].into_iter().try_for_each(|(file, text)| {
                fs::write(file, text)?;
                File::open(file)?.set_modified(SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(stamp))
            })
        };
        let (old, new) = (authority.issue(1)?, authority.issue(100)?);
        put(&old.certificate, &old.key, 1)?;
        let mut identity = Identity::load(tls.clone())?;
        let first = identity.expiry();
        // No mode keeps root from a file, so an empty one stands for one that cannot be read.
        put(&new.certificate, "", 2)?;
        identity.refresh();
        assert_eq!(identity.expiry(), first);
        put(&new.certificate, &new.key, 2)?;
        identity.refresh();
        assert!(identity.expiry() > first);
        // Tools that build images give all files one time.
        put(&old.certificate, &old.key, 2)?;
        identity.refresh();
        assert_eq!(identity.expiry(), first);
        Ok(())
    }
}
