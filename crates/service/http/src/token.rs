//! Bearer tokens. A server keeps only their hashes, so its settings are no secret.

use crate::Refusal;
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

/// A secret that one client shows to one server.
pub struct Token(Zeroizing<String>);

impl Token {
    /// 256 random bits, which is why a fast hash is enough to store it.
    pub fn generate() -> Self {
        Self(Zeroizing::new(format!("gridsum_{}", hex::encode(rand::random::<[u8; 32]>()))))
    }

    /// What follows `Authorization: Bearer`.
    pub fn reveal(&self) -> &str {
        &self.0
    }

    /// What the server keeps.
    pub fn hash(&self) -> TokenHash {
        TokenHash::of(self.0.as_bytes())
    }
}

/// The SHA-256 of a token's text, as `printf %s "$token" | sha256sum` prints it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenHash(#[serde(with = "hex")] [u8; 32]);

impl TokenHash {
    /// The hash of a token.
    pub fn of(token: &[u8]) -> Self {
        Self(Sha256::digest(token).into())
    }
}

impl std::fmt::Display for TokenHash {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// The token that a request shows, if it shows any.
pub(crate) fn shown_in(headers: &HeaderMap) -> Result<Option<&[u8]>, Refusal> {
    let Some(authorization) = headers.get(AUTHORIZATION) else { return Ok(None) };
    match authorization.as_bytes().split_at_checked("Bearer ".len()) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case(b"Bearer ") => Ok(Some(token)),
        _ => Err(Refusal::BadToken),
    }
}
