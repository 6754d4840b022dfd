# damaged-key-signs-again: one flipped bit between two tries gave a meter's signing key away

**Fixed.** A meter keeps its keys in RAM for an epoch, and may make one report again. If a bit of the signer's copy of the public key differed between two tries, whoever saw both could work out the signing key.
That opens no reading, but lets it sign as the meter.

**How it showed.** By reading what both runs of a report share, in [an attack on privacy](../attacking-privacy.md). c17f7cf5 signs in the same way.

**Cause.** The signature's challenge covers the public key, and its nonce does not. So the two tries had one nonce and two challenges.

**Fix.** The dealer has a second copy, for the label. Each run compares the two, and refuses with `Glitch` if they differ.
Putting the public key into the nonce would be neater. But it would change the bytes of every signature, and so the vectors that ports must reproduce.

**Test.** `signing_again_under_a_damaged_public_key_would_give_the_secret_away` works the key out. `nothing_is_signed_once_the_two_copies_of_the_public_key_differ` failed without the fix. It damages the label's copy, since the other is private to its crate.

**Cost.** Two comparisons of 32 bytes for a report. The firmware still meets its limits, and takes the same steps for every reading and key.
