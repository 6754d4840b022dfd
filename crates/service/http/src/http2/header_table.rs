//! Estimates the memory that a connection's table of headers (RFC 7541) keeps alive.
//!
//! The table holds 4 KiB of text. But the library does not copy a path, a scheme or an authority into it: such an entry
//! keeps the whole buffer that it was read into. A client that sends much between them can so keep megabytes.

/// An entry takes at least 32 of the table's 4,096 bytes.
const ENTRIES_MAX: usize = 128;
/// The library's buffers grow to twice the longest frame.
const BUFFER_BYTES_MAX: usize = 32 << 10;
/// The names in the fixed table that belong to ordinary headers, which the library does copy.
const ORDINARY_NAMES: std::ops::RangeInclusive<usize> = 15..=61;

#[derive(Default)]
pub(super) struct HeaderTable {
    /// Since the last block that may have added such an entry.
    bytes_read: usize,
    /// What the last [`ENTRIES_MAX`] of those blocks keep, as a moving sum.
    pub bytes_kept: usize,
}

impl HeaderTable {
    pub fn note_read(&mut self, bytes: usize) {
        self.bytes_read = self.bytes_read.saturating_add(bytes);
    }

    pub fn note_block(&mut self, fields: &[u8]) {
        if may_add_address(fields).unwrap_or(true) {
            let buffer = std::mem::take(&mut self.bytes_read).saturating_mul(2).min(BUFFER_BYTES_MAX);
            self.bytes_kept = self.bytes_kept - self.bytes_kept / ENTRIES_MAX + buffer;
        }
    }
}

/// `None` if the fields are malformed.
fn may_add_address(mut fields: &[u8]) -> Option<bool> {
    while let Some(first) = fields.first() {
        let (prefix_bits, has_value, is_added) = match first.leading_zeros() {
            0 => (7, false, false),
            1 => (6, true, true),
            2 => (5, false, false),
            _ => (4, true, false),
        };
        let name = integer(&mut fields, prefix_bits)?;
        if is_added && !ORDINARY_NAMES.contains(&name) {
            return Some(true);
        }
        for _ in 0..usize::from(has_value) + usize::from(has_value && name == 0) {
            let length = integer(&mut fields, 7)?;
            fields = fields.get(length..)?;
        }
    }
    Some(false)
}

fn integer(bytes: &mut &[u8], prefix_bits: u8) -> Option<usize> {
    let mask = (1 << prefix_bits) - 1;
    let mut value = usize::from(*bytes.split_off_first()?) & mask;
    if value < mask {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *bytes.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_fields_that_may_put_an_address_in_the_table_count() {
        // Indexed fields, a path and a new name that are not added, and a token that is.
        let honest = b"\x83\x86\xbe\x04\x02/A\x00\x01A\x01A\x57\x01A\x0f\x0d\x011";
        assert_eq!(may_add_address(honest), Some(false));
        // A path by the fixed table, by its name, and by an earlier entry's name.
        for path in [&b"\x44\x01/"[..], b"\x40\x05:path\x01/", b"\x7e\x01/"] {
            assert_eq!(may_add_address(&[honest, path].concat()), Some(true));
        }
        assert_eq!(may_add_address(b"\x04\x7f\xff\xff\xff\xff\xff"), None);
    }
}
