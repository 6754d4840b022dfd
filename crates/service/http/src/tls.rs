//! Certificates: serving one, and making one for a trial.

use crate::Tls;
use anyhow::Context;
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio_rustls::TlsAcceptor;
use zeroize::Zeroizing;

/// The certificate in use, and where its successor will appear.
pub(crate) struct Identity {
    files: Tls,
    stamps: [Option<SystemTime>; 2],
    acceptor: TlsAcceptor,
}

impl Identity {
    pub fn load(files: Tls) -> anyhow::Result<Self> {
        Ok(Self { stamps: files.stamps(), acceptor: files.acceptor()?, files })
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        self.acceptor.clone()
    }

    /// Takes up a renewed certificate. A bad one leaves the old one in use.
    pub fn refresh(&mut self) {
        let stamps = self.files.stamps();
        if std::mem::replace(&mut self.stamps, stamps) == stamps {
            return;
        }
        match self.files.acceptor() {
            Ok(acceptor) => {
                self.acceptor = acceptor;
                tracing::info!("now serving the renewed certificate");
            }
            Err(error) => tracing::error!("still serving the old certificate: {error:#}"),
        }
    }
}

impl Tls {
    fn stamps(&self) -> [Option<SystemTime>; 2] {
        [&self.certificate, &self.key].map(|file| file.metadata().and_then(|about| about.modified()).ok())
    }

    fn acceptor(&self) -> anyhow::Result<TlsAcceptor> {
        let chain = CertificateDer::pem_file_iter(&self.certificate)
            .and_then(Iterator::collect)
            .with_context(|| format!("tls.certificate: cannot read PEM from {:?}", self.certificate))?;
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
        Ok(Arc::new(config).into())
    }
}

/// A server's certificate, from an authority that was made to sign it and nothing else. All three are PEM.
///
/// The authority's key is never stored. So a client can trust seven operators' authorities at once, and an
/// honest operator has no key to lose that could pass as another.
pub struct Issued {
    /// What clients are to trust.
    pub authority: String,
    /// What the server shows.
    pub certificate: String,
    /// The server's secret.
    pub key: Zeroizing<String>,
}

impl Issued {
    /// For these DNS names or IP addresses, from yesterday until `days` from now.
    pub fn new(hosts: &[String], days: u16) -> anyhow::Result<Self> {
        let (now, day) = (SystemTime::now(), Duration::from_secs(86_400));
        let params = |hosts: &[String], name: &str| {
            let mut params = CertificateParams::new(hosts)?;
            params.distinguished_name.push(DnType::CommonName, name);
            params.not_before = (now - day).into();
            params.not_after = (now + day * days.into()).into();
            params.use_authority_key_identifier_extension = true;
            anyhow::Ok(params)
        };
        // Some clients find an authority by its name alone, so no two may share one.
        let mut authority = params(&[], &format!("gridsum authority {:016x}", rand::random::<u64>()))?;
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
        let authority = rcgen::CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

        let mut server = params(hosts, hosts.first().context("a certificate needs a host")?)?;
        server.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let key = KeyPair::generate()?;
        let certificate = server.signed_by(&key, &authority)?.pem();
        Ok(Self { authority: authority.pem(), certificate, key: Zeroizing::new(key.serialize_pem()) })
    }
}
