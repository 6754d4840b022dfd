//! Finds secrets in text, in any of the ways that a careless line of code would print them.

use aho_corasick::AhoCorasick;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE, Engine};

/// So much of a secret is looked for: too long to turn up by chance, and short enough to catch an excerpt.
const EXCERPT_BYTES: usize = 9;

/// Each form of each secret, with what it is.
#[derive(Default)]
pub struct Needles(Vec<(Vec<u8>, &'static str)>);

impl Needles {
    pub fn add_bytes(&mut self, what: &'static str, secret: &[u8]) {
        let start = &secret[..EXCERPT_BYTES];
        let reversed: Vec<_> = start.iter().rev().copied().collect();
        let (decimal, escaped) =
            (format!("{start:?}"), format!("{:?}", axum::body::Bytes::copy_from_slice(start)));
        let mut forms =
            vec![hex::encode(start), hex::encode(reversed), escaped[2..escaped.len() - 1].to_owned()];
        for list in [decimal, format!("{start:x?}"), format!("{start:02x?}")] {
            forms.push(list.trim_matches(['[', ']']).to_owned());
        }
        // Inside a longer value, the secret may start anywhere in a group of three.
        for excerpt in secret.windows(EXCERPT_BYTES).take(3) {
            forms.extend([BASE64_STANDARD.encode(excerpt), BASE64_URL_SAFE.encode(excerpt)]);
        }
        self.0.extend(forms.iter().map(String::as_bytes).chain([start]).map(|form| (plain(form), what)));
    }

    pub fn add_text(&mut self, what: &'static str, secret: &str) {
        self.0.push((plain(secret.as_bytes()), what));
    }

    /// It needs ten digits, or it would be found in ports and times.
    pub fn add_number(&mut self, what: &'static str, secret: i64) {
        assert!(secret >= 1_000_000_000);
        self.add_text(what, &secret.to_string());
        self.add_bytes(what, &i128::from(secret).to_le_bytes());
    }

    /// What each secret that is found is, with the text that leads up to it.
    pub fn search(&self, text: &[u8]) -> Vec<String> {
        let (text, searcher) = (plain(text), AhoCorasick::new(self.0.iter().map(|(form, _)| form)).unwrap());
        let describe = |found: aho_corasick::Match| {
            let context = String::from_utf8_lossy(&text[found.start().saturating_sub(150)..found.end()]);
            format!("{}: ...{context}", self.0[found.pattern().as_usize()].1)
        };
        searcher.find_iter(&text).map(describe).collect()
    }
}

/// Without the case, the spaces and the backslashes, which differ between formats and grow in a JSON log.
fn plain(text: &[u8]) -> Vec<u8> {
    text.iter()
        .filter(|byte| !byte.is_ascii_whitespace() && **byte != b'\\')
        .map(u8::to_ascii_lowercase)
        .collect()
}

#[test]
fn a_secret_is_found_however_it_is_printed() {
    let (secret, wh) = (*blake3::hash(b"secret").as_bytes(), 1_234_567_891);
    let mut needles = Needles::default();
    needles.add_bytes("a key", &secret);
    needles.add_number("a reading", wh);
    let framed = [&[1][..], &secret].concat();
    for leak in [
        hex::encode(secret),
        hex::encode_upper(secret),
        format!("{secret:?}"),
        format!("{secret:#?}"),
        format!("{secret:x?}"),
        serde_json::json!(secret).to_string(),
        serde_json::json!(format!("{:?}", axum::body::Bytes::from(framed.clone()))).to_string(),
        BASE64_STANDARD.encode(framed),
        format!("wh=-{wh}"),
        format!("{:?}", gridsum_crypto::scalar_from_i64(wh)),
    ] {
        assert!(!needles.search(format!("before {leak} after").as_bytes()).is_empty(), "{leak}");
    }
    assert!(needles.search(hex::encode(blake3::hash(b"public").as_bytes()).as_bytes()).is_empty());
}
