//! What it takes to be let in: whom to trust for TLS, and which token to show.

use crate::certificate_clock;
use crate::connection::CONNECT_TIMEOUT;
use gridsum_protocol::Hash;
use gridsum_protocol::committee::authority_hash;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use std::error::Error;
use std::sync::Arc;

/// How to connect to workers. The default trusts the system's certificate authorities and shows no token.
#[derive(Clone, Default)]
pub struct Access {
    /// Certificate authorities in PEM. For an operator, only the one that its card names is trusted. For any other
    /// server all are, instead of the system's.
    pub ca_pem: Option<Vec<u8>>,
    /// A bearer token. Every operator that is asked sees it.
    pub token: Option<String>,
}

impl Access {
    /// Starts an HTTP client for a server that is no operator's.
    pub fn client(&self) -> Result<reqwest::ClientBuilder, AccessError> {
        self.client_with(self.tls()?)
    }

    /// Starts an HTTP client for an operator whose card names this authority.
    pub fn operator_client(&self, authority: Option<Hash>) -> Result<reqwest::ClientBuilder, AccessError> {
        self.client_with(self.operator_tls(authority)?)
    }

    /// Starts an HTTP client that shows no token and takes any certificate, for answers that prove themselves.
    pub fn unchecked_client() -> reqwest::ClientBuilder {
        let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
        builder().tls_danger_accept_invalid_certs(true)
    }

    fn client_with(&self, tls: rustls::ClientConfig) -> Result<reqwest::ClientBuilder, AccessError> {
        let headers: HeaderMap =
            self.authorization()?.map(|value| (AUTHORIZATION, value)).into_iter().collect();
        Ok(builder().tls_backend_preconfigured(tls).default_headers(headers))
    }

    /// The same, with no token: for a server that has no use for it, and must not learn it.
    pub fn anonymous(&self) -> Self {
        Self { ca_pem: self.ca_pem.clone(), token: None }
    }

    /// The TLS settings for a server that is no operator's.
    pub fn tls(&self) -> Result<rustls::ClientConfig, AccessError> {
        trusting(if self.ca_pem.is_some() { self.authorities()? } else { public_authorities() })
    }

    /// The TLS settings for an operator whose card names this authority. If the file lacks it, they trust nobody.
    pub fn operator_tls(&self, authority: Option<Hash>) -> Result<rustls::ClientConfig, AccessError> {
        let mut all = self.authorities()?;
        let Some(named) = authority else { return trusting(public_authorities()) };
        all.retain(|certificate| authority_hash(certificate) == named);
        trusting(all)
    }

    /// The header that shows the token.
    pub fn authorization(&self) -> Result<Option<HeaderValue>, AccessError> {
        self.token.as_deref().map(bearer).transpose()
    }

    /// Those of `ca_pem`.
    pub fn authorities(&self) -> Result<Vec<CertificateDer<'static>>, AccessError> {
        let Some(pem) = &self.ca_pem else { return Ok(Vec::new()) };
        Some(authorities_in(pem)).filter(|all| !all.is_empty()).ok_or(AccessError::Ca)
    }
}

/// It takes `http` and `https`, and follows no redirect: a liar could aim one anywhere.
///
/// Nor does it decompress, even in a program whose other dependencies have turned that on.
fn builder() -> reqwest::ClientBuilder {
    crate::any_address::install(reqwest::Client::builder())
        .redirect(reqwest::redirect::Policy::none())
        .no_gzip()
        .no_brotli()
        .no_deflate()
        .no_zstd()
        .no_proxy()
        .connect_timeout(CONNECT_TIMEOUT)
}

/// The certificates in a file of PEM. Each is read by itself, so that what one operator put there spoils no other's.
pub fn authorities_in(pem: &[u8]) -> Vec<CertificateDer<'static>> {
    // With its first dashes it could overlap another marker, and so take the dashes of the part before or after.
    const BEGIN: &str = "BEGIN CERTIFICATE-----";
    const END: &str = "-----END CERTIFICATE-----";
    let read = |text: &str| {
        CertificateDer::from_pem_slice(format!("-----{BEGIN}{}{END}\n", text.split_once(END)?.0).as_bytes())
            .ok()
    };
    String::from_utf8_lossy(pem).split(BEGIN).skip(1).filter_map(read).collect()
}

/// A system without any can still reach plain HTTP.
fn public_authorities() -> Vec<CertificateDer<'static>> {
    rustls_native_certs::load_native_certs().certs
}

/// TLS settings that offer HTTP/2 and HTTP/1.1.
fn trusting(authorities: Vec<CertificateDer<'static>>) -> Result<rustls::ClientConfig, AccessError> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    let mut config =
        rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .map_err(|error| AccessError::Client(error.to_string()))?
            .with_root_certificates(roots)
            .with_no_client_auth();
    config.time_provider = Arc::new(certificate_clock::Provider);
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(config)
}

/// The header that shows a token. It is kept out of logs.
pub fn bearer(token: &str) -> Result<HeaderValue, AccessError> {
    let mut value = HeaderValue::try_from(format!("Bearer {token}")).map_err(|_| AccessError::Token)?;
    value.set_sensitive(true);
    Ok(value)
}

impl std::fmt::Debug for Access {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Access").finish_non_exhaustive()
    }
}

/// Why an HTTP client cannot be made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    /// Not PEM, or no certificate in it.
    #[error("the CA file must hold one or more certificates in PEM")]
    Ca,
    /// Not fit for a header.
    #[error("the token may hold only printable characters")]
    Token,
    /// The HTTP library refused.
    #[error("cannot set up an HTTP client: {0}")]
    Client(String),
}

/// What to tell a person if [`is_unknown_issuer`].
pub const UNKNOWN_ISSUER: &str = "its certificate is from an unknown authority; clients take an operator's ca.pem as --ca or GRIDSUM_CA, if its \
     card names that, and any other as --utility-ca";

/// Why a request failed, in words for a person.
pub fn cause(error: &reqwest::Error) -> String {
    if is_unknown_issuer(error) {
        return UNKNOWN_ISSUER.into();
    }
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    causes.last().map(ToString::to_string).unwrap_or_default()
}

/// Whether a connection failed because nobody who is trusted has issued the server's certificate.
pub fn is_unknown_issuer(error: &(dyn Error + 'static)) -> bool {
    // An `io::Error` does not give what it wraps as its source.
    let mut causes =
        std::iter::successors(Some(error), |&error| match error.downcast_ref::<std::io::Error>() {
            Some(wrapper) => wrapper.get_ref().map(|inner| inner as _),
            None => error.source(),
        });
    let unknown = rustls::Error::from(rustls::CertificateError::UnknownIssuer);
    causes.any(|cause| cause.downcast_ref() == Some(&unknown))
}
