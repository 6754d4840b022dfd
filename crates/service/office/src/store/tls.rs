//! What each `sslmode` asks of a [tunnel](super::tunnel).

use anyhow::{Context, bail, ensure};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use sqlx::postgres::PgSslMode;
use std::sync::Arc;

pub(super) struct Tls {
    pub mode: PgSslMode,
    /// The file of those that are trusted in place of the public ones.
    pub authorities: Option<String>,
    /// The office's own certificate and key.
    pub identity: [Option<String>; 2],
}

impl Tls {
    /// Whether a server without TLS will do.
    pub fn is_optional(&self) -> bool {
        matches!(self.mode, PgSslMode::Prefer)
    }

    /// `None` if TLS is not asked for.
    pub fn config(&self) -> anyhow::Result<Option<ClientConfig>> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let any = AnyServer(provider.signature_verification_algorithms);
        let config = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let config = match self.mode {
            PgSslMode::Disable | PgSslMode::Allow => return Ok(None),
            PgSslMode::Prefer | PgSslMode::Require => {
                config.dangerous().with_custom_certificate_verifier(Arc::new(any))
            }
            PgSslMode::VerifyCa | PgSslMode::VerifyFull => config.with_root_certificates(self.roots()?),
        };
        Ok(Some(match &self.identity {
            [None, None] => config.with_no_client_auth(),
            [Some(chain), Some(key)] => config.with_client_auth_cert(
                certificates(chain).context("cannot read sslcert")?,
                PrivateKeyDer::from_pem_file(key).context("cannot read sslkey")?,
            )?,
            _ => bail!("give sslcert and sslkey together"),
        }))
    }

    fn roots(&self) -> anyhow::Result<RootCertStore> {
        let Some(path) = &self.authorities else {
            // They are those that sqlx trusts.
            return Ok(RootCertStore::from_iter(webpki_roots::TLS_SERVER_ROOTS.iter().cloned()));
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates(path).context("cannot read sslrootcert")?);
        ensure!(!roots.is_empty(), "sslrootcert has no certificate in PEM");
        Ok(roots)
    }
}

fn certificates(path: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    Ok(CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?)
}

/// `prefer` and `require` encrypt, but take any certificate.
#[derive(Debug)]
struct AnyServer(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signed, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signed, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
