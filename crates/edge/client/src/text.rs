//! Text files as an editor or a shell on Windows saves them.

use std::io;
use std::path::Path;

/// Reads UTF-8, with or without a byte order mark, or UTF-16 with one.
pub fn read_text(path: &Path) -> io::Result<String> {
    decode(&std::fs::read(path)?).ok_or_else(|| io::Error::other("it is neither UTF-8 nor UTF-16"))
}

/// The token or the password in a file, as that is from now on. `trim` takes off what is no part of it.
pub fn follow_secret(path: &Path, trim: fn(&str) -> &str) -> io::Result<crate::Live<String>> {
    let read = move |path: &Path, old: Option<&String>| match trim(&read_text(path)?) {
        "" if old.is_some() => Err(io::Error::other("it is empty")),
        secret => Ok(secret.to_owned()),
    };
    crate::Live::follow(path, read)
        .map_err(|error| io::Error::other(format!("cannot read {}: {error}", path.display())))
}

fn decode(bytes: &[u8]) -> Option<String> {
    let utf16 = |bytes: &[u8], unit: fn([u8; 2]) -> u16| {
        let (pairs, []) = bytes.as_chunks() else { return None };
        char::decode_utf16(pairs.iter().copied().map(unit)).map(Result::ok).collect()
    };
    match bytes {
        [0xff, 0xfe, rest @ ..] => utf16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => utf16(rest, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => String::from_utf8(rest.into()).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::decode;

    #[test]
    fn each_encoding_reads_as_a_clean_file_does() {
        for bytes in [&b"{\xc3\xa9"[..], b"\xef\xbb\xbf{\xc3\xa9", b"\xff\xfe{\0\xe9\0", b"\xfe\xff\0{\0\xe9"]
        {
            assert_eq!(decode(bytes).as_deref(), Some("{\u{e9}"));
        }
        for damaged in [&b"{\xe9"[..], b"\xff\xfe{\0\xe9", b"\xff\xfe\0\xd8"] {
            assert_eq!(decode(damaged), None);
        }
    }
}
