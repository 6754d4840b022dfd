# The office trusted public authorities beside `sslrootcert`

**Fixed.** If `sslrootcert` is given and the server is verified, only that file's authorities are trusted.

**Found by** a review of the journal's own admissions against the promises.

**How it showed.** By reading sqlx. Whoever had a public certificate for the database's name could pose as it, and was sent the statements.

**Cause.** sqlx adds the file to its own list, and takes neither a TLS configuration nor a stream.

**Fix.** The office does that TLS itself.

| option | why not, or why |
|---|---|
| A patched sqlx | The project would have to keep a whole crate, for one line. |
| The system's roots, with `SSL_CERT_FILE` set to the file | It takes `unsafe`, and changes whom the process trusts for the operators. |
| A relay on a loopback port | Any local user could borrow the office's client certificate. |
| **A relay on a socket in a private folder** | It is used only for such connections. |

**Test.** `sslrootcert_is_trusted_in_place_of_the_public_authorities`. No test has a public authority's key, so its server has a certificate under such an authority's name. The earlier program knows that name, and fails only at the signature.

**Cost.** It needs a temporary folder. `verify-ca` still checks the name, which libpq does not.
