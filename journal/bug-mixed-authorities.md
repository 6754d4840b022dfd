# mixed-authorities: the file of authorities cuts off public certificates

**Open.** With `GRIDSUM_CA` set, operators whose certificates are from a public authority cannot be reached. Add the system's authorities to that file.

**How it showed.** With the file that the guide makes, each such operator was "from an unknown authority", and `gridsum totals` exited with 3.

**Cause.** The file is used in place of the system's authorities. Python's `ca` does the same.

**Tried.** Not yet. Trusting both would let any public authority speak for a private network. The fix of [posing-authority](bug-posing-authority.md)
mends this too.

**Test.** `an_operator_with_a_public_certificate_is_reached_beside_one_that_is_its_own_authority` is expected to fail.

**Cost.** None yet.
