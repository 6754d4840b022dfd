# A revoked token kept its stream of totals

**Fixed.** What a token has under way ends with the token.

**Found by** two independent tests of d9c22dcf.

**How it showed.** At a mirror that serves no strangers, a reader's lines were deleted. Its new requests got 401, and its open `/v1/events` brought every total for the 270 s that it was watched.

**Cause.** A token was judged only as a request began, and that response has no end.

**Fix.** At a mirror, a gateway or an office, each right of each token is cancelled when a new version of the settings takes it away. A request that waits then gets 401, and a body breaks off with an error, so that no part of a download passes for the whole. Closing the connection would have been simpler, but behind a proxy it carries other readers.

At a node every request ends by itself, and a lead's ruling can take a token away too. So the token is looked up again before each piece of a body, in either direction.

**Tests.** `a_revoked_token_loses_its_streams_and_its_waits_and_no_other_does` and `an_upload_that_has_begun_is_not_taken_once_its_token_is_revoked`.

**Cost.** At a node, one more SHA-256 for each request, and a look-up for each piece.
