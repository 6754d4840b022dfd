//! What a request costs a server before its body.

use axum::http::Request;

/// The most that a request's headers may take.
pub(crate) const HEADER_BYTES_MAX: usize = 16 << 10;
/// About what an open request takes in memory, and each of its headers besides its text.
const REQUEST_BYTES: usize = 4096;
const HEADER_BYTES: usize = 96;

/// The memory that a request holds. It is counted after parsing, since one byte on the wire can stand for a whole header.
/// The address is counted twice, as routing copies it.
pub(crate) fn overhead<B>(request: &Request<B>) -> usize {
    let headers =
        request.headers().iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
    let address = request.uri().path_and_query().map_or(0, |address| address.as_str().len());
    REQUEST_BYTES + 2 * address + headers.sum::<usize>()
}
