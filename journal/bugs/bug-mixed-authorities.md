# mixed-authorities: the file of authorities cut off public certificates

**Fixed.** With `GRIDSUM_CA` set, operators whose certificates were from a public authority could not be reached.

**How it showed.** With the file that the guide makes, each such operator was "from an unknown authority", and `gridsum totals` exited with 3.

**Cause.** The file was used in place of the system's authorities. Python's `ca` did the same.

**Fix.** Each card says which is meant: see [posing-authority](bug-posing-authority.md). Trusting both would have let any public authority speak for a private network.

**Test.** `an_operator_with_a_public_certificate_is_reached_beside_one_that_is_its_own_authority` is the first reproduction, and failed before. Python has the same case in
`test_only_the_authority_on_its_card_passes_for_an_operator`. `a_public_authority_does_not_pass_for_an_operator_that_is_its_own` holds the other way.

**Cost.** That of posing-authority.

**Attack.** Its tests were run again, and both clients were read for a URL that loses its card on the way. None does.
